//! The keys of one number. An app that has gone back in time uses a number twice, so it has more than one.
//!
//! A message's stamp chooses a *branch*, and no two stamps choose the same. To forget one key leaves the others, which
//! open nothing that has been read.
//!
//! The tree has 65,536 *boughs*. Version 5 sealed with a bough's own key, and version 4 with that or the plain one. Now each
//! bough divides: one half is for its one bare stamp, and the other has a key for each stamp with a name.

use serde::{Deserialize, Serialize};

use super::ratchet::Step;
use super::{Key, Ratchet, Secret};

const BOUGH_BITS: u8 = 16;
/// With the bough's, these are all the bits of a mark and a name. Each costs the reader of a named message a secret.
const TWIG_BITS: u8 = 21;

/// A bough, or a place on one. The places are numbered above all boughs, so one tree keeps both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch(u64);

#[derive(Clone, Serialize, Deserialize)]
pub struct Leaf {
    plain: Option<Key>,
    branches: Ratchet,
}

impl Branch {
    pub fn bough(index: u16) -> Self {
        Self(index.into())
    }

    /// A bare stamp has no twig.
    pub fn on_bough(index: u16, twig: Option<u32>) -> Self {
        let place = twig.map_or(0, |twig| (1 << TWIG_BITS) + u64::from(twig) % (1 << TWIG_BITS));
        Self((u64::from(index) + 1) << (TWIG_BITS + 1) | place)
    }

    /// `None` if it is one itself.
    pub fn its_bough(self) -> Option<Self> {
        (self.0 >> (TWIG_BITS + 1)).checked_sub(1).map(Self)
    }

    /// Of the part of the tree that is its key.
    fn height(self) -> u8 {
        let is_bare = self.its_bough().is_some() && self.0 & 1 << TWIG_BITS == 0;
        if is_bare { TWIG_BITS } else { 0 }
    }
}

impl Leaf {
    pub(super) fn new(secret: &Secret) -> Self {
        let branches = Ratchet::bounded(0, BOUGH_BITS, Secret(secret.tag(b"branches", &[])));
        Self { plain: Some(Self::plain_key(secret)), branches }
    }

    fn plain_key(secret: &Secret) -> Key {
        Key::derive(secret, b"message")
    }

    pub fn key(&self, branch: Option<Branch>) -> Option<Key> {
        let Some(branch) = branch else { return self.plain.clone() };
        let step = |tree: &Ratchet| tree.step_to(branch.0, branch.height());
        let step = step(&self.branches).or_else(|| step(&self.divided(branch)?.1))?;
        Some(Self::plain_key(step.secret()))
    }

    pub fn forget(&mut self, branch: Option<Branch>) {
        let Some(branch) = branch else { return self.plain = None };
        if let Some((bough, parts)) = self.divided(branch) {
            self.branches.advance(bough);
            self.branches.join(parts);
        }
        if let Some(step) = self.branches.step_to(branch.0, branch.height()) {
            self.branches.advance(step);
        }
    }

    /// The branch's bough and all that is on it, if it is still whole.
    fn divided(&self, branch: Branch) -> Option<(Step, Ratchet)> {
        let bough = branch.its_bough().filter(|it| it.its_bough().is_none())?;
        let step = self.branches.step_to(bough.0, 0)?;
        let parts = Ratchet::bounded((bough.0 + 1) << (TWIG_BITS + 1), TWIG_BITS + 1, step.secret().clone());
        Some((step, parts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_of_a_leaf_has_every_key_but_those_that_were_used() {
        let twigs = [Some(0), None, Some(1), Some((1 << TWIG_BITS) - 1)];
        let places = [0, 0xFFFF].into_iter().flat_map(|index| twigs.map(|it| Branch::on_bough(index, it)));
        let all = Vec::from_iter(places.chain([1, 0x8000].map(Branch::bough)).map(Some).chain([None]));
        let mut leaf = Leaf::new(&Secret([7; 32]));
        let bytes = |leaf: &Leaf, branch| leaf.key(branch).map(|key| crate::wire::encode(&key));
        let mut keys = Vec::from_iter(all.iter().map(|&branch| bytes(&leaf, branch)));
        assert_eq!(std::collections::BTreeSet::from_iter(keys.iter().flatten()).len(), all.len());
        for (index, &used) in all.iter().enumerate() {
            leaf.forget(used);
            keys[index] = None;
            assert_eq!(Vec::from_iter(all.iter().map(|&branch| bytes(&leaf, branch))), keys);
        }
    }
}
