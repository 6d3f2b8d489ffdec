//! The keys that only a sender who has gone back in time can need. None of them has opened anything.
//!
//! Such a sender uses a number twice, or leaves a ratchet, while messages of the life that they have forgotten are still
//! on their way. Nobody could seal those again. The keys are kept apart from the conversation's record, which each
//! message rewrites, and are read only when nothing else fits.

use harbor_bundle::{Instant, Lifetime};
use serde::{Deserialize, Serialize};

use super::Client;
use crate::seal::{Branch, Leaf, Ratchet};
use crate::state::{Conversation, Table};
use crate::{Error, Storage};

/// What is left of a number stays until the one that is this much later has come.
const KEPT_NUMBERS: u32 = 1024;
/// So many are kept however old they are, as time on a node that is down doesn't age a message.
const LEAST_RETIRED: usize = 16;
/// Within the longest lifetime. Each makes a forgery cost one more decryption.
const MOST_RETIRED: usize = 256;

/// Of a number that a message has come with.
#[derive(Default, Serialize, Deserialize)]
struct Used {
    /// Only version 4 wrote this and `drafts`.
    series: u64,
    number: u32,
    /// With their ratchets' ids.
    leaves: Vec<(u64, Leaf)>,
    /// The branch of each draft that has had it, and the length of its body.
    drafts: Vec<([u8; 3], u32)>,
}

/// With when each was last added to, and in that order.
type Retired = Vec<(Instant, Ratchet)>;

fn row_of(handle: u32, number: u32) -> u64 {
    u64::from(handle) * u64::from(KEPT_NUMBERS) + u64::from(number % KEPT_NUMBERS)
}

fn count_recent(retired: &Retired, now: Instant) -> usize {
    retired.iter().filter(|&&(at, _)| at <= now && now - at <= Lifetime::LONGEST.duration()).count()
}

impl<S: Storage> Client<S> {
    fn used(&self, handle: u32, number: u32) -> Result<Vec<Used>, Error> {
        self.records.get_or_default(Table::Used, row_of(handle, number))
    }

    fn retired(&self, handle: u32) -> Result<Retired, Error> {
        self.records.get_or_default(Table::Retired, handle.into())
    }

    /// The leaves of this number that its inbox no longer has, with their ratchets' ids.
    pub(super) fn spare_leaves(&self, handle: u32, number: u32) -> Result<Vec<(u64, Leaf)>, Error> {
        let used = self.used(handle, number)?.into_iter().filter(|used| used.number == number);
        let retired = self.retired(handle)?.into_iter().rev();
        let unused = retired.filter_map(|(_, ratchet)| Some((ratchet.id, ratchet.step(number)?.leaf())));
        Ok(used.flat_map(|used| used.leaves).chain(unused).collect())
    }

    /// Wherever it is kept.
    pub(super) fn leaf_of(
        &self,
        conversation: &Conversation,
        ratchet: u64,
        number: u32,
    ) -> Result<Option<Leaf>, Error> {
        let in_use = conversation.inbox.ratchets.iter().find(|it| it.id == ratchet);
        if let Some(step) = in_use.and_then(|it| it.step(number)) {
            return Ok(Some(step.leaf()));
        }
        let spare = self.spare_leaves(conversation.handle, number)?;
        Ok(spare.into_iter().find(|(id, _)| *id == ratchet).map(|(_, leaf)| leaf))
    }

    pub(super) fn knows_ratchet(&self, conversation: &Conversation, id: u64) -> Result<bool, Error> {
        Ok(conversation.inbox.ratchets.iter().any(|it| it.id == id)
            || self.retired(conversation.handle)?.iter().any(|(_, it)| it.id == id))
    }

    /// A new ratchet retires others, and none may be forgotten while a message of it may be on its way.
    pub(super) fn has_room_for_ratchet(
        &self,
        now: Instant,
        conversation: &Conversation,
    ) -> Result<bool, Error> {
        Ok(count_recent(&self.retired(conversation.handle)?, now) + conversation.inbox.ratchets.len()
            < MOST_RETIRED)
    }

    /// Deletes the key that a message has opened with, unless that was a lasting one.
    pub(super) fn spend_key(
        &mut self,
        now: Instant,
        conversation: &mut Conversation,
        number: u32,
        ratchet: Option<u64>,
        branch: Option<Branch>,
    ) -> Result<(), Error> {
        let (handle, (mut leaf, left)) = (conversation.handle, conversation.inbox.take_leaf(number, ratchet));
        self.retire(now, handle, left)?;
        let Some(ratchet) = ratchet else { return Ok(()) };
        if leaf.is_none() {
            let mut retired = self.retired(handle)?;
            leaf = retired.iter_mut().filter(|(_, it)| it.id == ratchet).find_map(|(_, it)| it.take(number));
            self.records.put(Table::Retired, handle.into(), &retired);
        }
        let mut all = self.used(handle, number)?;
        all.extend(leaf.map(|leaf| Used { number, leaves: vec![(ratchet, leaf)], ..Used::default() }));
        let latest = all.iter().map(|used| used.number).max();
        all.retain(|used| used.number == number || Some(used.number) == latest);
        let leaves = all.iter_mut().filter(|used| used.number == number).flat_map(|used| &mut used.leaves);
        leaves.filter(|(of, _)| *of == ratchet).for_each(|(_, leaf)| leaf.forget(branch));
        self.records.put(
            Table::Used,
            row_of(handle, number),
            &&all[all.len().saturating_sub(LEAST_RETIRED)..],
        );
        Ok(())
    }

    /// Keeps what an inbox has let go of.
    pub(super) fn retire(&mut self, now: Instant, handle: u32, parts: Vec<Ratchet>) -> Result<(), Error> {
        if parts.is_empty() {
            return Ok(());
        }
        let mut retired = self.retired(handle)?;
        // Version 4 kept no times.
        retired.iter_mut().for_each(|(at, _)| *at = now.min(*at));
        for mut part in parts {
            let earlier = Vec::from_iter(retired.extract_if(.., |(_, it)| it.id == part.id));
            earlier.into_iter().for_each(|(_, earlier)| part.join(earlier));
            retired.push((now, part));
        }
        let first =
            retired.len().saturating_sub(count_recent(&retired, now).clamp(LEAST_RETIRED, MOST_RETIRED));
        self.records.put(Table::Retired, handle.into(), &&retired[first..]);
        Ok(())
    }

    /// Whether this draft came under version 4 with this series and number, in another envelope.
    pub(super) fn has_draft_come(
        &self,
        handle: u32,
        stand: (u64, u32),
        draft: ([u8; 3], u32),
    ) -> Result<bool, Error> {
        Ok(self
            .used(handle, stand.1)?
            .iter()
            .any(|it| (it.series, it.number) == stand && it.drafts.contains(&draft)))
    }
}
