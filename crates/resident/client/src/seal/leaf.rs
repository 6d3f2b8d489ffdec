//! The keys of one number. An app that has gone back in time uses a number twice, so it has more than one.
//!
//! A message's stamp chooses a *branch*, and some that version 4 sealed have the plain key. To forget one of
//! them leaves the others, which open nothing that has been read.

use serde::{Deserialize, Serialize};

use super::{Key, Ratchet, Secret};

/// Each bit costs the recipient a secret for each message, and halves the chance that two drafts share a key.
const BRANCH_BITS: u8 = 16;

/// Follows from a message's stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch(pub u16);

#[derive(Clone, Serialize, Deserialize)]
pub struct Leaf {
    plain: Option<Key>,
    branches: Ratchet,
}

impl Leaf {
    pub(super) fn new(secret: &Secret) -> Self {
        let branches = Ratchet::bounded(BRANCH_BITS, Secret(secret.tag(b"branches", &[])));
        Self { plain: Some(Self::plain_key(secret)), branches }
    }

    fn plain_key(secret: &Secret) -> Key {
        Key::derive(secret, b"message")
    }

    pub fn key(&self, branch: Option<Branch>) -> Option<Key> {
        match branch {
            Some(branch) => self.branches.step(branch.0.into()).map(|step| Self::plain_key(step.secret())),
            None => self.plain.clone(),
        }
    }

    pub fn forget(&mut self, branch: Option<Branch>) {
        match branch.map(|branch| self.branches.step(branch.0.into())) {
            Some(Some(step)) => drop(self.branches.advance(step)),
            Some(None) => {}
            None => self.plain = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_left_of_a_leaf_has_every_key_but_those_that_were_used() {
        let branches = [0, 1, 0x8000, 0xFFFF].map(|index| Some(Branch(index)));
        let all = Vec::from_iter(branches.into_iter().chain([None]));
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
