//! Telling the node that it may let go of a message.
//!
//! A node keeps its copy until it is told, so a word that may not have been heard is said once more. A message's envelopes
//! are released together, when it is settled, as until then any of them may be the only one that its recipient can reach.
//!
//! Nodes pass a release back to those that the app has left, but only once. So it is also said to each on our return.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_bundle::{BundleId, Instant};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Client;
use crate::state::{Outgoing, OwnCall, Records, Table};
use crate::{Error, MessageId, RecordKey, Storage};

/// If a link lasts this long after a release, that has reached the node's disk.
const HEARD_AFTER: Duration = Duration::from_secs(60);
/// Past this the oldest that has been said is taken as heard. If it was not, its copy stays until it expires.
const MOST_IN_DOUBT: usize = 1024;
/// The same for copies at nodes that we have left, to which we may never return.
const MOST_LEFT: usize = 1024;

#[derive(Serialize, Deserialize)]
struct Release {
    bundle: BundleId,
    stage: Stage,
}

#[derive(Serialize, Deserialize)]
enum Stage {
    /// Until this replacement is released.
    Waiting(BundleId),
    Unsaid,
    Said,
    Left(Left),
}

/// A copy that may be at a node that we have left.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Left {
    at: NodeId,
    is_released: bool,
}

#[derive(Default)]
pub struct Releases {
    /// By replacement, the row and the envelope that it replaces.
    waiting: BTreeMap<BundleId, (u64, BundleId)>,
    /// The rows of releases that the node may not have heard, oldest first, each with when it was said on this attachment.
    in_doubt: VecDeque<(u64, BundleId, Option<Instant>)>,
    /// Oldest first.
    left: VecDeque<(u64, BundleId, Left)>,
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
                Stage::Left(left) => releases.left.push_back((row, bundle, left)),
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

    pub(super) fn call_carried_by(&self, bundle: BundleId) -> Option<MessageId> {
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
            for (row, _, left) in self.releases.left.iter_mut().filter(|(_, it, _)| *it == bundle) {
                left.is_released = true;
                self.records.put(Table::Release, *row, &Release { bundle, stage: Stage::Left(*left) });
            }
            self.link.postponed.remove(&bundle);
            self.tell_node(ToNode::Release(bundle));
            next = self.take_replaced(bundle);
        }
        while self.link.is_attached() && self.releases.in_doubt.len() > MOST_IN_DOUBT {
            self.releases.in_doubt.pop_front().inspect(|&(row, ..)| self.records.remove(Table::Release, row));
        }
    }

    /// For an envelope that is submitted again after its release, as a call may be.
    pub(super) fn forget_release(&mut self, bundle: BundleId) {
        self.take_left(|it, _| it == bundle);
        self.releases.in_doubt.retain(|&(row, released, _)| {
            if released == bundle {
                self.records.remove(Table::Release, row);
            }
            released != bundle
        });
    }

    pub(super) fn release_with(&mut self, bundle: BundleId, replacement: BundleId) {
        // What is sealed for a stand-in may be sealed again more than once, and come out the same.
        if self.releases.waiting.contains_key(&replacement) {
            return;
        }
        let row = self.put_release(bundle, Stage::Waiting(replacement));
        self.releases.waiting.insert(replacement, (row, bundle));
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

    /// For a move away from this node. Calls are left out: they take little room, and may be wanted again.
    pub(super) fn leave_copies(&mut self, at: NodeId) {
        let mut unsettled = self.outbox.unexpired(Instant::ZERO);
        unsettled.sort_by_key(|(_, message)| message.body_bytes);
        let sealed = unsettled.iter().filter_map(|(_, message)| Some(message.sealed?.bundle));
        let wanted = self.releases.waiting.values().map(|&(_, bundle)| bundle).chain(sealed);
        let released = self.releases.in_doubt.iter().map(|&(_, bundle, _)| bundle);
        let released = released.filter(|&bundle| self.call_carried_by(bundle).is_none());
        // The largest come last, and so are forgotten last.
        let copies = Vec::from_iter(released.map(|it| (it, true)).chain(wanted.map(|it| (it, false))));
        for &(bundle, is_released) in &copies[copies.len().saturating_sub(MOST_LEFT)..] {
            if self.releases.left.iter().all(|&(_, it, left)| (it, left.at) != (bundle, at)) {
                let left = Left { at, is_released };
                let row = self.put_release(bundle, Stage::Left(left));
                self.releases.left.push_back((row, bundle, left));
            }
        }
        let excess = self.releases.left.len().saturating_sub(MOST_LEFT);
        self.releases.left.drain(..excess).for_each(|(row, ..)| self.records.remove(Table::Release, row));
    }

    /// Forgets these copies, and returns those of them that were released.
    fn take_left(&mut self, is_it: impl Fn(BundleId, NodeId) -> bool) -> Vec<BundleId> {
        let mut released = Vec::new();
        self.releases.left.retain(|&(row, bundle, left)| {
            let is_taken = is_it(bundle, left.at);
            if is_taken {
                self.records.remove(Table::Release, row);
                released.extend(left.is_released.then_some(bundle));
            }
            !is_taken
        });
        released
    }

    /// For a new attachment.
    pub(super) fn repeat_releases(&mut self, node: NodeId) -> Result<(), Error> {
        let in_doubt = std::mem::take(&mut self.releases.in_doubt);
        let missed = self.take_left(|_, at| at == node);
        missed.iter().for_each(|&bundle| self.release(bundle));
        for (row, ..) in in_doubt {
            let Release { bundle, stage } = self.records.get(Table::Release, row)?;
            self.records.remove(Table::Release, row);
            match stage {
                _ if missed.contains(&bundle) => {}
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
