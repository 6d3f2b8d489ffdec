//! The order of a conversation's lines. It is that of their ids, but for a line that was put in above another.
//!
//! A *place* is a fraction in hexadecimal digits, so there is always one between two others, and no other line has to move.

use harbor_bundle::ResidentKey;

use super::Store;

/// As the index `message_in_order` has it.
pub(super) const PLACE: &str = "coalesce(place, printf('%012x', id))";

/// For `low < high`. It never ends in a zero, which would leave no room above it.
fn between(low: &str, high: &str) -> String {
    let digit = |place: &str, at: usize| char::from(*place.as_bytes().get(at)?).to_digit(16);
    let (mut place, mut is_below_high) = (String::new(), false);
    loop {
        let least = digit(low, place.len()).unwrap_or(0);
        let most = digit(high, place.len()).filter(|_| !is_below_high).unwrap_or(16);
        place.extend(char::from_digit(least.midpoint(most), 16));
        if least + 1 < most {
            return place;
        }
        is_below_high = least < most;
    }
}

impl Store {
    /// An id that no line has stands where one with that id would.
    pub(super) fn place_of(&self, id: i64) -> rusqlite::Result<String> {
        let stored = self.value("SELECT place FROM message WHERE id = ?", [id])?;
        Ok(stored.flatten().unwrap_or_else(|| format!("{:012x}", id.clamp(0, (1 << 48) - 1))))
    }

    /// Each new line gets a higher id than this.
    pub fn number_lines_from(&self, id: i64) -> rusqlite::Result<()> {
        match self.value::<i64>("SELECT seq FROM sqlite_sequence WHERE name = 'message'", [])? {
            None => self.run("INSERT INTO sqlite_sequence VALUES ('message', ?)", [id]),
            Some(last) if last < id => {
                self.run("UPDATE sqlite_sequence SET seq = ? WHERE name = 'message'", [id])
            }
            Some(_) => Ok(()),
        }
    }

    /// Puts a line directly above another of its conversation.
    pub(super) fn put_above(&self, contact: &ResidentKey, id: i64, below: i64) -> rusqlite::Result<()> {
        let high = self.place_of(below)?;
        let sql = format!(
            "SELECT {PLACE} FROM message WHERE contact = ? AND {PLACE} < ? AND id != ? ORDER BY 1 DESC LIMIT 1"
        );
        let low: String = self.value(&sql, (hex::encode(contact.0), &high, id))?.unwrap_or_default();
        self.run("UPDATE message SET place = ? WHERE id = ?", (between(&low, &high), id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_always_a_place_between_two_others() {
        let ways: [fn(usize) -> usize; 3] =
            [|_| 1, |count| count - 1, |count| 1 + count * 7919 % 613 % (count - 1)];
        for choose in ways {
            let mut places = ["", "000000000001", "00000000000f", "000000000010"].map(String::from).to_vec();
            for _ in 0..1000 {
                let index = choose(places.len());
                places.insert(index, between(&places[index - 1], &places[index]));
            }
            assert!(places.is_sorted_by(|a, b| a < b));
        }
    }
}
