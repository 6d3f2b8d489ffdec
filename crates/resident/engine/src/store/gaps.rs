//! The lines that stand for messages which have not come.
//!
//! One message can reveal a gap of 65,536, so a long gap is one line, at the last of its positions. It keeps
//! an id free for each of the others, and is cut up as they arrive.
//! Ids are also kept free where a contact was restored, for messages that they have forgotten.

use std::ops::Range;

use harbor_bundle::ResidentKey;

use super::events::Place;
use super::{Revisions, Spelt, Store};
use crate::api::State;

/// Up to this length, a gap has a line for each message.
const SHORT_GAP: u64 = 16;
/// The ids that are kept free above a seam. Further lines stay at the end.
const SEAM_ROOM: i64 = 1024;

impl Store {
    pub(super) fn leave_room(&self) -> rusqlite::Result<()> {
        let sql = "INSERT INTO sqlite_sequence SELECT 'message', 0
            WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = 'message')";
        self.run(sql, [])?;
        self.run("UPDATE sqlite_sequence SET seq = seq + ? WHERE name = 'message'", [SEAM_ROOM])
    }

    /// Moves lines that nobody has seen yet into the room above the position `before`.
    pub(super) fn lift(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        before: u64,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let (contact, last) = (hex::encode(from.0), positions.end - 1);
        let sql =
            "SELECT id - pos + ?2 FROM (SELECT id, pos, count FROM message WHERE contact = ?1 AND pos >= ?2
            ORDER BY pos LIMIT 1) WHERE pos - count < ?2";
        let id_at = |pos: u64| self.value::<i64>(sql, (&contact, pos.cast_signed()));
        let Some(seam) = id_at(before)? else { return Ok(()) };
        if id_at(last)?.is_none() {
            // Its message follows in this commit.
            self.put(from, Place::Theirs { pos: last }, State::Pending, revisions.take())?;
        }
        let above =
            self.value::<i64>("SELECT id FROM message WHERE id < ? ORDER BY id DESC LIMIT 1", [seam])?;
        let first = above.unwrap_or(0).max(seam - SEAM_ROOM - 1) + 1;
        if first + (last - positions.start).cast_signed() >= seam {
            return Ok(());
        }
        let sql = "UPDATE message SET id = ?2 + pos - ?3 WHERE contact = ?1 AND pos BETWEEN ?3 AND ?4";
        self.run(sql, (&contact, first, positions.start.cast_signed(), last.cast_signed()))
    }

    pub(super) fn open_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        state: State,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let length = positions.end - positions.start;
        let count = if length > SHORT_GAP { length } else { 1 };
        let sql = "INSERT INTO message (id, contact, pos, count, state, at_ms, written_at_ms, revision)
            VALUES (coalesce((SELECT seq FROM sqlite_sequence WHERE name = 'message'), 0) + ?3, ?1, ?2, ?3, ?4, ?5, ?5, ?6)";
        positions.rev().step_by(count as usize).collect::<Vec<_>>().into_iter().rev().try_for_each(|last| {
            let (last, count, now_ms) = (last.cast_signed(), count.cast_signed(), self.now_ms.get());
            self.run(sql, (hex::encode(from.0), last, count, Spelt(state), now_ms, revisions.take()))
        })
    }

    pub(super) fn close_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        state: State,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.change_gap(from, positions, (State::Pending, state), revisions)
    }

    /// A block may have taken only a part of a gap, and it may be known only after the gap was given up.
    pub(super) fn discard_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.split_gap(from, positions.start, &[positions.start - 1], revisions)?;
        self.split_gap(from, positions.end - 1, &[positions.end - 1], revisions)?;
        [State::Pending, State::Missing, State::Elsewhere, State::Superseded]
            .into_iter()
            .try_for_each(|old| self.change_gap(from, positions.clone(), (old, State::Discarded), revisions))
    }

    pub(super) fn change_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        (old, state): (State, State),
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let sql = "SELECT id FROM message WHERE contact = ? AND pos >= ? AND pos < ? AND state = ?";
        let params =
            (hex::encode(from.0), positions.start.cast_signed(), positions.end.cast_signed(), Spelt(old));
        for id in self.rows(sql, params, |row| row.get::<_, i64>(0))? {
            self.run(
                "UPDATE message SET state = ?, overdue = NULL, revision = ? WHERE id = ?",
                (Spelt(state), revisions.take(), id),
            )?;
        }
        Ok(())
    }

    /// Gives a position its own line, if it is inside a long gap.
    pub(super) fn cut_gap(
        &self,
        from: &ResidentKey,
        pos: u64,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.split_gap(from, pos, &[pos - 1, pos], revisions)
    }

    /// Cuts the long gap that this position is in, if any, after each of these rising positions.
    fn split_gap(
        &self,
        from: &ResidentKey,
        pos: u64,
        after: &[u64],
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let sql = "SELECT id, pos, count FROM message WHERE contact = ? AND pos >= ? ORDER BY pos LIMIT 1";
        let pos = pos.cast_signed();
        let read = |row: &rusqlite::Row<'_>| <(i64, i64, i64)>::try_from(row);
        let line = self.rows(sql, (hex::encode(from.0), pos), read)?.pop();
        let Some((id, last, count)) = line.filter(|&(_, last, count)| count > 1 && last - count < pos) else {
            return Ok(());
        };
        let sql = "INSERT INTO message (id, contact, pos, count, state, overdue, at_ms, written_at_ms, revision)
            SELECT id - pos + ?2, contact, ?2, ?3, state, overdue, at_ms, written_at_ms, ?4 FROM message WHERE id = ?1
            ON CONFLICT DO UPDATE SET count = ?3, revision = ?4";
        let mut before = last - count;
        let ends = after.iter().map(|end| end.cast_signed()).chain([last]);
        let parts = ends.map(|end| (end, end - std::mem::replace(&mut before, end)));
        let mut parts = parts.filter(|&(_, count)| count > 0);
        parts.try_for_each(|(last, count)| self.run(sql, (id, last, count, revisions.take())))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use harbor_bundle::Class;
    use harbor_client::{Body, Card, Contact, Event, Storage, StorageError, Trust, Writes};

    use super::*;

    #[test]
    fn a_long_gap_is_one_line_until_messages_arrive_inside_it() -> Result<(), StorageError> {
        use State::{Missing, Pending, Received};
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let from = ResidentKey([1; 32]);
        let shown =
            |pos| Event::Shown { from, pos, body: Body::pack(Class::Normal, b"text"), age: Duration::ZERO };
        let mut after = |events: &[Event]| -> Result<Vec<_>, StorageError> {
            store.commit(Writes::new(), events)?;
            Ok(store.messages(&from, None, 100)?.iter().map(|line| (line.state, line.count)).collect())
        };
        let lines = after(&[Event::Pending { from, positions: 1..65_537 }, shown(65_537)])?;
        assert_eq!(lines, [(Pending, 65_536), (Received, 1)]);
        let lines = after(&[
            shown(1),
            shown(65_536),
            shown(100),
            Event::Missing { from, positions: 2..100 },
            shown(3),
        ])?;
        let expected =
            [(Received, 1), (Missing, 1), (Received, 1), (Missing, 96), (Received, 1), (Pending, 65_435)];
        assert_eq!((&lines[..6], &lines[6..]), (&expected[..], &[(Received, 1); 2][..]));
        Ok(())
    }

    #[test]
    fn what_a_restored_contact_had_forgotten_stands_above_their_new_lines() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let from = ResidentKey([1; 32]);
        let shown = |pos: u64| {
            let body = Body::pack(Class::Normal, pos.to_string().as_bytes());
            Event::Shown { from, pos, body, age: Duration::ZERO }
        };
        let earlier = |positions| Event::Earlier { from, positions, before: 1 };
        let gap = |positions| Event::Pending { from, positions };
        for events in [
            vec![Event::Seam { from }, gap(1..21), shown(21)],
            vec![earlier(22..23), shown(22)],
            vec![gap(23..53), earlier(23..54), shown(53)],
            vec![shown(30), shown(1), shown(54)],
            // There is no room for so many.
            vec![gap(55..2055), earlier(55..2056), shown(2055)],
        ] {
            store.commit(Writes::new(), &events)?;
        }
        let lines = store.messages(&from, None, 100)?.into_iter();
        let lines = Vec::from_iter(lines.map(|line| line.text.unwrap_or(format!("{}?", line.count))));
        assert_eq!(lines, ["22", "7?", "30", "22?", "53", "1", "19?", "21", "54", "2000?", "2055"]);
        Ok(())
    }

    #[test]
    fn only_the_part_of_a_gap_that_a_block_took_is_discarded() -> Result<(), StorageError> {
        use State::{Discarded, Missing};
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let from = ResidentKey([1; 32]);
        let events = [
            Event::Pending { from, positions: 1..101 },
            Event::Discarded { from, positions: 11..31 },
            Event::Missing { from, positions: 1..101 },
            Event::Discarded { from, positions: 61..101 },
        ];
        store.commit(Writes::new(), &events)?;
        let lines =
            Vec::from_iter(store.messages(&from, None, 100)?.iter().map(|line| (line.state, line.count)));
        assert_eq!(lines, [(Missing, 10), (Discarded, 20), (Missing, 30), (Discarded, 40)]);
        Ok(())
    }

    #[test]
    fn a_gap_from_before_a_restore_turns_missing_unless_the_other_device_has_confirmed_it()
    -> Result<(), StorageError> {
        use State::{Elsewhere, Missing};
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let [restored, silent, heard] = [1, 2, 3].map(|fill| ResidentKey([fill; 32]));
        for key in [restored, silent, heard] {
            let card = Card { key, home: harbor_region::NodeId(0) };
            let contact = Contact { card, name: String::new(), trust: Trust::Accepted, is_walk_up: false };
            store.commit(
                Writes::new(),
                &[Event::Contact(contact), Event::Pending { from: key, positions: 1..2 }],
            )?;
        }
        let body = Body::pack(Class::Normal, b"text");
        let events = [
            Event::Superseded { from: restored, positions: 1..2 },
            Event::Returned,
            Event::Shown { from: heard, pos: 2, body, age: Duration::ZERO },
        ];
        store.commit(Writes::new(), &events)?;
        for (from, state) in [(restored, Missing), (silent, Missing), (heard, Elsewhere)] {
            store.commit(Writes::new(), &[Event::Missing { from, positions: 1..2 }])?;
            assert_eq!(store.messages(&from, None, 10)?[0].state, state);
        }
        Ok(())
    }
}
