//! The lines that stand for messages which have not come.
//!
//! One message can reveal a gap of 65,536, so a long gap is one line, at the last of its positions. It keeps
//! an id free for each of the others, and is cut up as they arrive.

use std::ops::Range;

use harbor_bundle::ResidentKey;

use super::{Revisions, Spelt, Store};
use crate::api::State;

/// Up to this length, a gap has a line for each message.
const SHORT_GAP: u64 = 16;

impl Store {
    /// Puts the lines at these positions directly above the first of `below` that the resident has not cleared.
    pub(super) fn lift(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        below: &[Range<u64>],
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.cut_out_gap(from, &positions, revisions)?;
        for stretch in below {
            self.cut_gap(from, stretch.start, revisions)?;
            let Some(&next) = self.lines_at(from, stretch.clone())?.first() else { continue };
            return self.lines_at(from, positions)?.into_iter().try_for_each(|id| {
                self.run("UPDATE message SET revision = ? WHERE id = ?", (revisions.take(), id))?;
                self.put_above(from, id, next)
            });
        }
        Ok(())
    }

    fn lines_at(&self, from: &ResidentKey, positions: Range<u64>) -> rusqlite::Result<Vec<i64>> {
        let sql = "SELECT id FROM message WHERE contact = ? AND pos >= ? AND pos < ? ORDER BY pos";
        self.rows(
            sql,
            (hex::encode(from.0), positions.start.cast_signed(), positions.end.cast_signed()),
            |row| row.get(0),
        )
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

    /// That its messages were blocked, or stand elsewhere, may be known only after a gap was given up.
    pub(super) fn explain_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        state: State,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        [State::Pending, State::Missing, State::Elsewhere]
            .into_iter()
            .try_for_each(|old| self.change_gap(from, positions.clone(), (old, state), revisions))
    }

    /// What is said of these positions may be true of only a part of a long gap.
    pub(super) fn cut_out_gap(
        &self,
        from: &ResidentKey,
        positions: &Range<u64>,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.split_gap(from, positions.start, &[positions.start - 1], revisions)?;
        self.split_gap(from, positions.end - 1, &[positions.end - 1], revisions)
    }

    pub(super) fn change_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        (old, state): (State, State),
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.cut_out_gap(from, &positions, revisions)?;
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
        let sql = "SELECT id, pos, count, place IS NOT NULL FROM message WHERE contact = ? AND pos >= ? ORDER BY pos LIMIT 1";
        let pos = pos.cast_signed();
        let read = |row: &rusqlite::Row<'_>| <(i64, i64, i64, bool)>::try_from(row);
        let line = self.rows(sql, (hex::encode(from.0), pos), read)?.pop();
        let Some((id, last, count, is_lifted)) =
            line.filter(|&(_, last, count, _)| count > 1 && last - count < pos)
        else {
            return Ok(());
        };
        let sql = "INSERT INTO message (id, contact, pos, count, state, overdue, awaited_in, at_ms, written_at_ms, revision)
            SELECT id - pos + ?2, contact, ?2, ?3, state, overdue, awaited_in, at_ms, written_at_ms, ?4 FROM message WHERE id = ?1
            ON CONFLICT DO UPDATE SET count = ?3, revision = ?4";
        let mut before = last - count;
        let ends = after.iter().map(|end| end.cast_signed()).chain([last]);
        let parts = ends.map(|end| (end, end - std::mem::replace(&mut before, end)));
        let mut parts = parts.filter(|&(_, count)| count > 0);
        parts.try_for_each(|(end, count)| {
            self.run(sql, (id, end, count, revisions.take()))?;
            if is_lifted && end < last { self.put_above(from, id - last + end, id) } else { Ok(()) }
        })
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
        let above =
            |positions, pos| Event::Above { from, positions, below: std::iter::once(pos..pos + 1).collect() };
        let gap = |positions| Event::Pending { from, positions };
        for events in [
            vec![gap(1..21), shown(21)],
            vec![shown(22), above(22..23, 1)],
            vec![gap(23..53), above(23..53, 1), shown(53), above(53..54, 1)],
            vec![shown(30), shown(1), shown(54)],
            vec![gap(55..2055), above(55..2055, 40), shown(2055), above(2055..2056, 40)],
        ] {
            store.commit(Writes::new(), &events)?;
        }
        let lines = store.messages(&from, None, 100)?.into_iter();
        let lines = Vec::from_iter(lines.map(|line| line.text.unwrap_or(format!("{}?", line.count))));
        assert_eq!(
            lines,
            ["22", "7?", "30", "9?", "2000?", "2055", "1?", "12?", "53", "1", "19?", "21", "54"]
        );
        Ok(())
    }

    fn shown(from: ResidentKey, pos: u64) -> Event {
        let body = Body::pack(Class::Normal, pos.to_string().as_bytes());
        Event::Shown { from, pos, body, age: Duration::ZERO }
    }

    #[test]
    fn lines_that_prove_to_be_older_move_up_and_count_as_changed() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let from = ResidentKey([1; 32]);
        let shown = |pos| shown(from, pos);
        let gap = Event::Pending { from, positions: 4..44 };
        store.commit(
            Writes::new(),
            &[shown(1), shown(2), Event::Forked { from, pos: 3 }, gap, shown(44), shown(45)],
        )?;
        let seen = store.changes(None, 0)?.last().map_or(0, |line| line.revision);
        let moves = [
            Event::Above { from, positions: 24..46, below: vec![2..3, 4..24] },
            Event::Vacant { from, positions: 3..4 },
        ];
        store.commit(Writes::new(), &moves)?;
        let lines = store.messages(&from, None, 100)?.into_iter().filter(|line| line.state != State::Vacant);
        let lines = Vec::from_iter(lines.map(|line| line.text.unwrap_or(format!("{}?", line.count))));
        assert_eq!(lines, ["1", "20?", "44", "45", "2", "20?"]);
        assert!(store.changes(None, seen)?.into_iter().filter_map(|line| line.text).eq(["44", "45"]));
        Ok(())
    }

    #[test]
    fn late_texts_keep_their_order_although_the_lines_around_them_were_cleared() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let from = ResidentKey([1; 32]);
        let shown = |pos| shown(from, pos);
        let gap = [Event::Pending { from, positions: 2..4 }, Event::Missing { from, positions: 2..4 }];
        for events in [&[shown(1)][..], &gap, &[shown(4)]] {
            store.commit(Writes::new(), events)?;
        }
        (0..2).try_for_each(|_| store.clear(&from, i64::MAX, false))?;
        assert!(store.messages(&from, None, 100)?.is_empty());
        let above = Event::Above { from, positions: 6..7, below: vec![4..5, 5..6] };
        store.commit(Writes::new(), &[shown(5), shown(3), shown(2), shown(6), above])?;
        let texts = store.messages(&from, None, 100)?.into_iter().filter_map(|line| line.text);
        assert_eq!(Vec::from_iter(texts), ["2", "3", "6", "5"]);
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
        let [silent, heard] = [1, 2].map(|fill| ResidentKey([fill; 32]));
        for key in [silent, heard] {
            let card = Card { key, home: harbor_region::NodeId(0) };
            let contact = Contact { card, name: String::new(), trust: Trust::Accepted, is_walk_up: false };
            store.commit(
                Writes::new(),
                &[Event::Contact(contact), Event::Pending { from: key, positions: 1..2 }],
            )?;
        }
        let body = Body::pack(Class::Normal, b"text");
        let events = [Event::Returned, Event::Shown { from: heard, pos: 2, body, age: Duration::ZERO }];
        store.commit(Writes::new(), &events)?;
        for (from, state) in [(silent, Missing), (heard, Elsewhere)] {
            store.commit(Writes::new(), &[Event::Missing { from, positions: 1..2 }])?;
            assert_eq!(store.messages(&from, None, 10)?[0].state, state);
        }
        Ok(())
    }
}
