//! The labels of lines whose lifetime some clock says has passed.

use std::ops::Range;

use harbor_bundle::ResidentKey;
use harbor_client::{Lateness, MessageId, OverdueBy};

use super::{Revisions, Spelt, Store};
use crate::api::Overdue;

impl Store {
    pub(super) fn label_message(
        &self,
        id: MessageId,
        lateness: Lateness,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET state = iif(state = 'expired' AND NOT ?, 'saved', state), overdue = ?,
            revision = ? WHERE label = ?";
        self.run(sql, (lateness.is_reported(), label(lateness), revisions.take(), id.0.cast_signed()))
    }

    pub(super) fn label_gap(
        &self,
        from: &ResidentKey,
        positions: Range<u64>,
        lateness: Lateness,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        self.cut_out_gap(from, &positions, revisions)?;
        let sql = "SELECT id FROM message WHERE contact = ? AND pos >= ? AND pos < ?
            AND state IN ('pending', 'missing')";
        let params = (hex::encode(from.0), positions.start.cast_signed(), positions.end.cast_signed());
        self.rows(sql, params, |row| row.get::<_, i64>(0))?.into_iter().try_for_each(|id| {
            let sql =
                "UPDATE message SET state = iif(state = 'missing' AND NOT ?, 'pending', state), overdue = ?,
                revision = ? WHERE id = ?";
            self.run(sql, (lateness.is_reported(), label(lateness), revisions.take(), id))
        })
    }
}

fn label(lateness: Lateness) -> Option<Spelt<Overdue>> {
    match lateness {
        Lateness::Unconfirmed => return Some(Spelt(Overdue::Unconfirmed)),
        Lateness::Untimed => return Some(Spelt(Overdue::Untimed)),
        _ => {}
    }
    Some(Spelt(match lateness.overdue_by()? {
        OverdueBy::Device => Overdue::Device,
        OverdueBy::Gateway => Overdue::Gateway,
        OverdueBy::DeviceAndGateway => Overdue::DeviceAndGateway,
        OverdueBy::Date | OverdueBy::LeastDate => Overdue::Date,
        OverdueBy::Age | OverdueBy::LeastAge => Overdue::Age,
    }))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use harbor_bundle::{Class, Instant};
    use harbor_client::{Body, Card, Draft, Event, Storage, StorageError, Writes};

    use super::*;

    #[test]
    fn a_presumed_end_is_labelled_and_can_be_undone() -> Result<(), StorageError> {
        use crate::api::State::{Delivered, Expired, Missing, Pending, Received, Saved};
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let (from, id, body) = (ResidentKey([1; 32]), MessageId(1), Body::pack(Class::Normal, b"text"));
        let to = Card { key: from, home: harbor_region::NodeId(0) };
        let draft = Draft { id, to, body: body.clone(), lifetime: Draft::DEFAULT_LIFETIME };
        let mut after = |events: &[Event]| -> Result<Vec<_>, StorageError> {
            store.commit(Writes::new(), events)?;
            Ok(store.messages(&from, None, 10)?.iter().map(|line| (line.state, line.overdue)).collect())
        };
        let both = |lateness| {
            [Event::Overdue { id, lateness }, Event::GapOverdue { from, positions: 1..101, lateness }]
        };
        let (presumed, by) =
            (Lateness::Presumed(OverdueBy::DeviceAndGateway), Some(Overdue::DeviceAndGateway));

        after(&[
            Event::Queued { draft, at: Instant::ZERO },
            Event::Accepted { id, pos: 1 },
            Event::Pending { from, positions: 1..101 },
        ])?;
        after(&[Event::Expired { id, pos: None }, Event::Missing { from, positions: 1..101 }])?;
        assert_eq!(after(&both(presumed))?, [(Expired, by), (Missing, by)]);
        assert_eq!(after(&both(Lateness::InTime))?, [(Saved, None), (Pending, None)]);
        let by = Some(Overdue::Device);
        assert_eq!(after(&both(Lateness::Overdue(OverdueBy::Device)))?, [(Saved, by), (Pending, by)]);
        let lines =
            after(&[Event::Delivered { id }, Event::Shown { from, pos: 50, body, age: Duration::ZERO }])?;
        assert_eq!(lines, [(Delivered, None), (Pending, by), (Received, None), (Pending, by)]);
        Ok(())
    }
}
