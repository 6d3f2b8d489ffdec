//! The residents whose notes go to every node: all of them, until too many have moved.
//!
//! From then on gossip *covers* only the keys whose first byte is below a *breadth*, which nodes lower together. So what a node
//! keeps and hears of strangers has a bound, and two nodes' digests still agree. Any other note goes only to those who need it.

use crate::custody::Sender;

const FULL_BREADTH: u16 = 256;
/// About 2 MiB of memory, and under a megabyte for a node that has lost them all.
const MOST_NOTES: u32 = 8192;

pub struct Coverage {
    breadth: u16,
    notes: u32,
    /// By a key's first byte: the number of notes here, and the digest of the signed ones.
    sums: Vec<(u32, u128)>,
}

impl Default for Coverage {
    fn default() -> Self {
        Self { breadth: FULL_BREADTH, notes: 0, sums: Vec::new() }
    }
}

impl Coverage {
    pub fn covers(&self, id: Sender) -> bool {
        self.covers_hint(id.0[0].into())
    }

    /// A hint is the start of a key, with its first byte lowest.
    pub fn covers_hint(&self, hint: u16) -> bool {
        hint % FULL_BREADTH < self.breadth
    }

    /// `None` while it is full.
    pub fn breadth(&self) -> Option<u8> {
        self.breadth.try_into().ok()
    }

    /// Equal on two nodes that know the same signed notes of those who are covered.
    pub fn digest(&self) -> u128 {
        self.sums.iter().take(self.breadth.into()).fold(0, |all, (_, digest)| all ^ digest)
    }

    /// Counts a note that has come (1) or gone (-1), by its digest.
    pub(super) fn count(&mut self, id: Sender, note: Option<u128>, change: i32) {
        let Some(note) = note else { return };
        self.notes = self.notes.saturating_add_signed(change);
        self.sums.resize(FULL_BREADTH.into(), (0, 0));
        let (count, digest) = &mut self.sums[usize::from(id.0[0])];
        (*count, *digest) = (count.saturating_add_signed(change), *digest ^ note);
    }

    /// A lower breadth, if this one has too many notes.
    pub(super) fn narrower(&self) -> Option<u8> {
        let notes: u32 = self.sums.iter().take(self.breadth.into()).map(|(count, _)| count).sum();
        (notes > MOST_NOTES).then_some((self.breadth * 3 / 4) as u8)
    }

    /// Whether this node knows of so many moves that the region probably has too many for gossip.
    pub(super) fn has_many(&self) -> bool {
        self.notes > MOST_NOTES / 4
    }

    pub(super) fn widen(&mut self) {
        self.breadth = FULL_BREADTH;
    }

    /// False if it is that narrow already.
    pub(super) fn narrow(&mut self, breadth: u8) -> bool {
        let before = self.breadth;
        self.breadth = before.min(breadth.into());
        self.breadth < before
    }
}
