//! Telling the node that it may let go of a message.
//!
//! A node keeps its copy until it is told, so a word that may not have been heard is said once more. An envelope that
//! has been sealed anew is released only when its replacement is saved, as until then it may be the only copy.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_bundle::{BundleId, Instant};
use serde::{Deserialize, Serialize};

use super::Client;
use crate::state::{Outgoing, OwnCall, Records, Table};
use crate::{Error, MessageId, RecordKey, Storage};

/// If a link lasts this long after a release, that has reached the node's disk.
const HEARD_AFTER: Duration = Duration::from_secs(60);
/// Past this the oldest is taken as heard. If it was not, its copy stays until it expires.
const MOST_IN_DOUBT: usize = 1024;

#[derive(Serialize, Deserialize)]
struct Release {
    bundle: BundleId,
    stage: Stage,
}

#[derive(Serialize, Deserialize)]
enum Stage {
    /// Until this replacement is saved or released.
    Waiting(BundleId),
    Unsaid,
    Said,
}

#[derive(Default)]
pub struct Releases {
    /// By replacement, the row and the envelope that it replaces.
    waiting: BTreeMap<BundleId, (u64, BundleId)>,
    /// The other rows, oldest first, each with when it was said on this attachment.
    in_doubt: VecDeque<(u64, BundleId, Option<Instant>)>,
    next_row: u64,
}

impl Releases {
    pub fn load<S: Storage>(records: &Records<S>, keys: &[RecordKey]) -> Result<Self, Error> {
        let mut releases = Self::default();
        for row in Table::Release.rows(keys) {
            let Release { bundle, stage } = records.get(Table::Release, row)?;
            releases.next_row = releases.next_row.max(row + 1);
            match stage {
                Stage::Waiting(replacement) => _ = releases.waiting.insert(replacement, (row, bundle)),
                Stage::Unsaid | Stage::Said => releases.in_doubt.push_back((row, bundle, None)),
            }
        }
        Ok(releases)
    }
}

impl<S: Storage> Client<S> {
    /// The message or call that this bundle carries, while the app waits to hear that its node has saved it.
    pub fn message_in(&self, bundle: BundleId) -> Option<MessageId> {
        let is_it = |message: &Outgoing| message.sealed.is_some_and(|sealed| sealed.bundle == bundle);
        let message = if self.link.repeated.contains(&bundle) {
            self.outbox.unexpired(Instant::ZERO).into_iter().map(|(_, message)| message).find(is_it)
        } else {
            self.outbox.unaccepted(&bundle).and_then(|serial| self.outbox.get(serial))
        };
        message.map(|message| message.id).or_else(|| self.call_carried_by(bundle))
    }

    fn call_carried_by(&self, bundle: BundleId) -> Option<MessageId> {
        let has_it = |call: &&OwnCall| {
            call.sealed.iter().chain(&call.pursuit.earlier).any(|sealed| sealed.envelope.id() == bundle)
        };
        self.calls.own.values().find(has_it).map(|call| call.draft.id)
    }

    /// For a message that is settled or given up.
    pub(super) fn release(&mut self, bundle: BundleId) {
        let mut next = Some(bundle);
        while let Some(bundle) = next {
            let row =
                self.put_release(bundle, if self.link.is_attached() { Stage::Said } else { Stage::Unsaid });
            self.releases.in_doubt.push_back((row, bundle, None));
            self.link.postponed.remove(&bundle);
            self.tell_node(ToNode::Release(bundle));
            next = self.take_replaced(bundle);
        }
        while self.releases.in_doubt.len() > MOST_IN_DOUBT {
            self.releases.in_doubt.pop_front().inspect(|&(row, ..)| self.records.remove(Table::Release, row));
        }
    }

    /// For a message that is given up on a guess. Its copies stay until their nodes have counted its lifetime.
    pub(super) fn leave_to_expire(&mut self, bundle: BundleId) {
        self.link.postponed.remove(&bundle);
        let mut next = Some(bundle);
        while let Some(bundle) = next {
            next = self.take_replaced(bundle);
        }
    }

    /// For an envelope that is submitted again after its release, as a call may be.
    pub(super) fn forget_release(&mut self, bundle: BundleId) {
        self.releases.in_doubt.retain(|&(row, released, _)| {
            if released == bundle {
                self.records.remove(Table::Release, row);
            }
            released != bundle
        });
    }

    pub(super) fn release_once_saved(&mut self, bundle: BundleId, replacement: BundleId) {
        let row = self.put_release(bundle, Stage::Waiting(replacement));
        self.releases.waiting.insert(replacement, (row, bundle));
    }

    pub(super) fn release_replaced(&mut self, saved: BundleId) {
        self.take_replaced(saved).inspect(|&bundle| self.release(bundle));
    }

    fn take_replaced(&mut self, replacement: BundleId) -> Option<BundleId> {
        let (row, bundle) = self.releases.waiting.remove(&replacement)?;
        self.records.remove(Table::Release, row);
        Some(bundle)
    }

    fn put_release(&mut self, bundle: BundleId, stage: Stage) -> u64 {
        let row = self.releases.next_row;
        self.releases.next_row += 1;
        self.records.put(Table::Release, row, &Release { bundle, stage });
        row
    }

    /// For a new attachment.
    pub(super) fn repeat_releases(&mut self) -> Result<(), Error> {
        for (row, ..) in std::mem::take(&mut self.releases.in_doubt) {
            let Release { bundle, stage } = self.records.get(Table::Release, row)?;
            self.records.remove(Table::Release, row);
            match stage {
                Stage::Unsaid => self.release(bundle),
                _ => self.tell_node(ToNode::Release(bundle)),
            }
        }
        Ok(())
    }

    /// It sets no deadline, as saying one again does no harm.
    pub(super) fn forget_heard_releases(&mut self, now: Instant) {
        if !self.link.is_attached() {
            return;
        }
        let in_doubt = &mut self.releases.in_doubt;
        in_doubt.iter_mut().rev().take_while(|(.., at)| at.is_none()).for_each(|(.., at)| *at = Some(now));
        while let Some((row, ..)) =
            in_doubt.pop_front_if(|(.., at)| at.is_some_and(|at| at + HEARD_AFTER <= now))
        {
            self.records.remove(Table::Release, row);
        }
        if in_doubt.is_empty() {
            in_doubt.shrink_to_fit();
        }
    }
}
