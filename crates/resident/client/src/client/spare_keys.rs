//! The keys that only a sender who has gone back in time can need. None of them has opened anything.
//!
//! Such a sender uses a number twice, or goes back to a ratchet that they had left, while messages of the life that they
//! have forgotten are still on their way. Nobody could seal those again. The keys are kept apart from the
//! conversation's record, which each message rewrites, and are read only when nothing else fits.

use serde::{Deserialize, Serialize};

use super::Client;
use crate::seal::{Branch, Leaf, Ratchet};
use crate::state::{Conversation, Series, Table};
use crate::{Error, Storage};

/// What is left of a number stays until the one that is this much later has come.
const KEPT_NUMBERS: u32 = 1024;
/// Twice the renewals in the longest lifetime. Each makes a forgery cost one more decryption.
const MOST_RETIRED: usize = 16;

/// Of a number that a message has come with.
#[derive(Default, Serialize, Deserialize)]
struct Used {
    series: u64,
    number: u32,
    /// With their ratchets' ids.
    leaves: Vec<(u64, Leaf)>,
    /// The branch of each draft that has had it, and the length of its body.
    drafts: Vec<(Branch, u32)>,
}

/// With their series. The one that was added to last comes last.
type Retired = Vec<(u64, Ratchet)>;

fn row_of(handle: u32, number: u32) -> u64 {
    u64::from(handle) * u64::from(KEPT_NUMBERS) + u64::from(number % KEPT_NUMBERS)
}

impl<S: Storage> Client<S> {
    /// The leaves of this number that its series no longer has, with their ratchets' ids.
    pub(super) fn spare_leaves(
        &self,
        handle: u32,
        series: u64,
        number: u32,
    ) -> Result<Vec<(u64, Leaf)>, Error> {
        let used: Vec<Used> = self.records.get_or_default(Table::Used, row_of(handle, number))?;
        let used = used.into_iter().filter(|used| (used.series, used.number) == (series, number));
        let retired: Retired = self.records.get_or_default(Table::Retired, handle.into())?;
        let retired = retired.iter().rev().filter(|(of, _)| *of == series);
        let unused = retired.filter_map(|(_, ratchet)| Some((ratchet.id, ratchet.step(number)?.leaf())));
        Ok(used.flat_map(|used| used.leaves).chain(unused).collect())
    }

    /// Wherever it is kept.
    pub(super) fn leaf_of(
        &self,
        handle: u32,
        series: &Series,
        ratchet: u64,
        number: u32,
    ) -> Result<Option<Leaf>, Error> {
        if let Some(step) = series.ratchets.iter().find(|it| it.id == ratchet).and_then(|it| it.step(number))
        {
            return Ok(Some(step.leaf()));
        }
        let spare = self.spare_leaves(handle, series.id, number)?;
        Ok(spare.into_iter().find(|(id, _)| *id == ratchet).map(|(_, leaf)| leaf))
    }

    /// Deletes the key that a message of the series at this index has opened with, unless that was a lasting one.
    pub(super) fn spend_key(
        &mut self,
        conversation: &mut Conversation,
        (index, number): (usize, u32),
        ratchet: Option<u64>,
        branch: Option<Branch>,
    ) -> Result<(), Error> {
        let (handle, series) = (conversation.handle, &mut conversation.inbox.series[index]);
        let (mut leaf, left) = series.take_leaf(number, ratchet);
        let id = series.id;
        self.retire(handle, id, left)?;
        let Some(ratchet) = ratchet else { return Ok(()) };
        if leaf.is_none() {
            let mut retired: Retired = self.records.get_or_default(Table::Retired, handle.into())?;
            let found = retired.iter_mut().find(|(of, it)| (*of, it.id) == (id, ratchet));
            leaf = found.and_then(|(_, it)| it.take(number));
            self.records.put(Table::Retired, handle.into(), &retired);
        }
        self.change_used(conversation, (id, number), |used| {
            used.leaves.extend(leaf.map(|leaf| (ratchet, leaf)));
            used.leaves.iter_mut().filter(|(of, _)| *of == ratchet).for_each(|(_, leaf)| leaf.forget(branch));
        })
    }

    /// Keeps what a series has let go of.
    pub(super) fn retire(&mut self, handle: u32, series: u64, parts: Vec<Ratchet>) -> Result<(), Error> {
        if parts.is_empty() {
            return Ok(());
        }
        let mut retired: Retired = self.records.get_or_default(Table::Retired, handle.into())?;
        for mut part in parts {
            let earlier = retired.extract_if(.., |(of, it)| (*of, it.id) == (series, part.id)).next();
            earlier.into_iter().for_each(|(_, earlier)| part.join(earlier));
            retired.push((series, part));
        }
        self.records.put(
            Table::Retired,
            handle.into(),
            &&retired[retired.len().saturating_sub(MOST_RETIRED)..],
        );
        Ok(())
    }

    /// Whether this draft has come with this series and number before, in another envelope.
    pub(super) fn has_draft_come(
        &self,
        handle: u32,
        (series, number): (u64, u32),
        draft: (Branch, u32),
    ) -> Result<bool, Error> {
        let used: Vec<Used> = self.records.get_or_default(Table::Used, row_of(handle, number))?;
        Ok(used
            .iter()
            .any(|used| (used.series, used.number) == (series, number) && used.drafts.contains(&draft)))
    }

    pub(super) fn note_draft(
        &mut self,
        conversation: &Conversation,
        place: (u64, u32),
        draft: (Branch, u32),
    ) -> Result<(), Error> {
        self.change_used(conversation, place, |used| {
            used.drafts.retain(|other| *other != draft);
            used.drafts.push(draft);
        })
    }

    fn change_used(
        &mut self,
        Conversation { handle, inbox, .. }: &Conversation,
        (series, number): (u64, u32),
        change: impl FnOnce(&mut Used),
    ) -> Result<(), Error> {
        let row = row_of(*handle, number);
        let mut all: Vec<Used> = self.records.get_or_default(Table::Used, row)?;
        let mut used = all.extract_if(.., |used| used.series == series).next().unwrap_or_default();
        if used.number > number {
            return Ok(());
        }
        if used.number < number {
            used = Used { series, number, ..Used::default() };
        }
        change(&mut used);
        all.retain(|other| other.series >= inbox.series[0].id);
        all.push(used);
        self.records.put(Table::Used, row, &all);
        Ok(())
    }
}
