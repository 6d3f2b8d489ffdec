//! Finds whose a text is, by the code at its start.
//!
//! That the ledger has only one writer to a number proves nothing: it may have been put back from a copy, and another
//! office may share the number. So a text with no code is held, and its writer says with one short reply whom it is for.

use std::collections::BTreeSet;

use harbor_desktop::api::Fate;

use super::Office;
use crate::ledger::Postcard;
use crate::way::Arrival;
use crate::{DAY_S, now_s, number_of, wording};

/// A text with no code. One whose code is unknown stays for as long as the inbox keeps any.
const HELD_S: i64 = 3 * DAY_S;
/// Two computers' clocks may differ by this much.
const CLOCK_SLACK_S: i64 = 60;

impl Office {
    /// False if it is kept. `all` has the texts that wait.
    pub(super) fn take_text(
        &mut self,
        from: &str,
        arrival: &Arrival,
        all: &[Arrival],
    ) -> anyhow::Result<bool> {
        if self.take_wish(from, arrival)? {
            return Ok(true);
        }
        let Some((code, mark, words)) = wording::split_code(&arrival.words) else {
            // Anyone can claim a postcard under any name, so only one that an office has sent is named.
            let writers = self.writers_to(from, |it| {
                it.fate == Some(Fate::Handed)
                    && !it.is_recalled
                    && it.written_s <= arrival.at_s + CLOCK_SLACK_S
            })?;
            match &writers[..] {
                [] => self.disown(from, arrival, wording::NO_CODE)?,
                _ => _ = self.reply(from, arrival, &wording::whose(arrival, &writers))?,
            }
            return Ok(now_s() - arrival.at_s > HELD_S);
        };
        // One with no fate may have gone, just before a crash.
        let writers = self.writers_to(from, |it| matches!(it.fate, None | Some(Fate::Handed)))?;
        let named = Vec::from_iter(writers.iter().filter(|it| wording::code(it).eq_ignore_ascii_case(code)));
        let writer = match named[..] {
            [writer] => writer,
            [] => return self.disown(from, arrival, wording::UNPLACED).and(Ok(false)),
            _ => return self.reply(from, arrival, wording::SHARED_CODE),
        };
        let is_meant = |it: &&Arrival| {
            it.from == arrival.from && wording::split_code(&it.words).is_none() && wording::mark(it) == mark
        };
        match (&Vec::from_iter(all.iter().filter(is_meant))[..], words) {
            ([held], _) => {
                // She may want it to go to a second resident too.
                let number = number_of(&[&held.number.to_string(), &writer.resident]);
                if !self.pass_in(writer, &Arrival { number, ..(*held).clone() }, &held.words)? {
                    return Ok(false);
                }
            }
            (_, "") => return self.reply(from, arrival, &wording::no_words(writer)),
            _ => {}
        }
        Ok(words.is_empty() || self.pass_in(writer, arrival, words)?)
    }

    /// Each one's latest postcard, the latest first.
    fn writers_to(&self, address: &str, counts: impl Fn(&Postcard) -> bool) -> anyhow::Result<Vec<Postcard>> {
        let (mut writers, mut seen) =
            (self.ledger.postcards("address = ? ORDER BY taken_s DESC", [address])?, BTreeSet::new());
        writers.retain(|it| counts(it) && seen.insert(it.resident.clone()));
        Ok(writers)
    }
}
