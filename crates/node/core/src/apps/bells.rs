//! The mail that waits here for residents whose phones can be rung.

use std::collections::BTreeMap;

use harbor_bundle::bell::{MailKind, Waiting};
use harbor_bundle::{Call, Kind, Lane, Mailbox, ResidentKey};
use harbor_store::Disk;

use crate::context::Context;
use crate::custody::{Place, Sender};

/// What each bundle was found to be at the last look, by its fingerprint, so that none is read twice.
#[derive(Default)]
pub struct Sorted(BTreeMap<u32, Option<Waiting>>);

impl Sorted {
    /// It goes through the whole index, which has no order by mailbox.
    pub(crate) fn look<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        readers: &BTreeMap<Mailbox, Vec<ResidentKey>>,
    ) -> Vec<(ResidentKey, Waiting)> {
        let theirs = cx.custody.index.iter().filter(|(_, entry)| {
            matches!(entry.place, Place::Mailbox | Place::Visiting(_))
                && entry.lane != Lane::Receipt
                && readers.contains_key(&entry.to)
        });
        let (before, mut found) = (std::mem::take(&mut self.0), Vec::new());
        for (key, entry) in Vec::from_iter(theirs) {
            let known = before.get(&entry.fingerprint.0).copied();
            let waiting = known.unwrap_or_else(|| {
                let envelope = cx.custody.bundle(cx.now, key)?.envelope;
                let kind = match envelope.kind {
                    _ if envelope.sealed.starts_with(&Call::TO_CALLER) => MailKind::Answer,
                    Kind::Receipt | Kind::UrgentReceipt => return None,
                    Kind::Emergency => MailKind::Emergency,
                    _ => MailKind::Other,
                };
                Some(Waiting { kind, id: harbor_sync::print(&envelope.sealed) })
            });
            self.0.insert(entry.fingerprint.0, waiting);
            // An app that is attached has until the next look to take it, as its page may be frozen.
            let Some(waiting) = waiting.filter(|_| known.is_some() || !cx.directory.is_attended(entry.to))
            else {
                continue;
            };
            let unserved =
                readers[&entry.to].iter().filter(|it| !cx.custody.offers().has_served(key, Sender::of(it)));
            found.extend(unserved.map(|&reader| (reader, waiting)));
        }
        found
    }
}
