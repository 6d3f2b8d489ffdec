//! Keeping alerts on the device. A node gives them again at each attachment, so one that a full device has no room for
//! is shown all the same, and written later. Only this app's own must be on disk before anybody hears of them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::{Details, Signed};
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Instant, ResidentKey};

use super::{Alerts, Hearing, Note, Term};
use crate::client::Client;
use crate::state::{Records, Table};
use crate::{Error, Event, RecordKey, Storage};

/// A device that had no room may have some by then.
const WRITE_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Unwritten {
    /// The alerts that have come, changed or gone.
    ids: BTreeSet<BulletinId>,
    /// For those that have yet to be told of.
    pub events: Vec<Event>,
    /// Set while the last write has failed, and nothing has changed since.
    retry_at: Option<Instant>,
}

impl Unwritten {
    pub fn add(&mut self, id: BulletinId) {
        self.ids.insert(id);
        self.retry_at = None;
    }
}

fn row(id: BulletinId) -> u64 {
    id.0.iter().fold(0, |row, &byte| row << 8 | u64::from(byte))
}

impl Alerts {
    pub fn load<S: Storage>(records: &Records<S>, keys: &[RecordKey]) -> Result<Self, Error> {
        let mut alerts = Self::default();
        for row in Table::Alert.rows(keys) {
            let (key, bytes, mut note): (ResidentKey, Bytes, Note) = records.get(Table::Alert, row)?;
            type Start = (ResidentKey, Bytes, Note, Option<Term>, u32);
            if let Ok((.., term, moved_s)) = records.get::<Start>(Table::Alert, row) {
                (note.term, note.moved_s) = (term, moved_s);
                note.hearing =
                    records.get::<(Start, _)>(Table::Alert, row).map(|it| it.1).unwrap_or_default();
                note.is_read_as_end =
                    records.get::<(Start, Hearing, bool)>(Table::Alert, row).is_ok_and(|it| it.2);
                note.issued_in =
                    records.get::<(Start, Hearing, bool, _)>(Table::Alert, row).ok().and_then(|it| it.3);
                type Middle = (Start, Hearing, bool, Option<(u64, Instant)>);
                if let Ok((_, is_in_question, details)) =
                    records.get::<(Middle, bool, Details)>(Table::Alert, row)
                {
                    note.is_in_question = is_in_question;
                    note.ended.iter_mut().for_each(|ended| ended.details = details.clone());
                }
            }
            // A damaged one is no reason to keep a resident from their messages, and their node has another copy.
            if let Some(signed) =
                Signed::open(bytes, [key]).ok().filter(|signed| alerts.ledger.admits(signed))
            {
                alerts.ledger.insert(signed, note);
            }
        }
        Ok(alerts)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.retry_at.into_iter().chain(self.unwritten.retry_at).min()
    }
}

impl<S: Storage> Client<S> {
    /// Has the next commit keep all alerts as they are now.
    pub(super) fn put_alerts(&mut self) {
        for id in std::mem::take(&mut self.alerts.unwritten.ids) {
            match self.alerts.ledger.iter().find(|(signed, _)| signed.id == id) {
                Some((signed, note @ Note { term, moved_s, hearing, .. })) => {
                    let record = (
                        signed.thread.key,
                        signed.bytes(),
                        note,
                        term,
                        moved_s,
                        hearing,
                        note.is_read_as_end,
                        note.issued_in,
                        note.is_in_question,
                        note.ended.as_ref().map(|ended| ended.details.clone()).unwrap_or_default(),
                    );
                    self.records.put(Table::Alert, row(id), &record)
                }
                None => self.records.remove(Table::Alert, row(id)),
            }
        }
    }

    /// Call it once all else is committed, as this commit may fail.
    pub(in crate::client) fn commit_alerts(&mut self, now: Instant) {
        self.tell_of_revived_alerts(now);
        let unwritten = &mut self.alerts.unwritten;
        if unwritten.retry_at.is_some_and(|at| now < at) {
            return;
        }
        let (ids, events) = (unwritten.ids.clone(), std::mem::take(&mut unwritten.events));
        unwritten.retry_at = None;
        self.put_alerts();
        if !ids.is_empty() && self.records.commit(self.clock.as_deref_mut(), &events).is_err() {
            self.alerts.unwritten = Unwritten { ids, events: Vec::new(), retry_at: Some(now + WRITE_PAUSE) };
        }
        events.into_iter().for_each(|event| self.events.push(event));
    }
}
