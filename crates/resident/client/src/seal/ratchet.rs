//! A hash ratchet in the shape of a tree, like the secret tree of MLS (RFC 9420).
//!
//! Each number's keys are a leaf. Taking a leaf replaces its ancestor by the siblings on the way down,
//! so that leaf is gone and all others remain. Unlike a chain, it reaches any number in at most 64
//! hashes, and keeps a few secrets for a gap of any length. Subtrees double in size along an endless
//! spine, so a short conversation keeps only two or three secrets.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Leaf, Secret};

#[derive(Clone, Serialize, Deserialize)]
pub struct Ratchet {
    /// Names the handshake that it came from. A later one has a higher id.
    pub id: u64,
    /// In rising order, and disjoint.
    nodes: Vec<Node>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Node {
    first: u64,
    /// It covers 2^height numbers. On the spine, its left child does.
    height: u8,
    on_spine: bool,
    secret: Secret,
}

/// A leaf, and the change that forgets it. A forged message must leave the ratchet as it was.
pub struct Step {
    node: Node,
    index: usize,
    siblings: Vec<Node>,
}

impl Step {
    pub fn leaf(&self) -> Leaf {
        Leaf::new(self.secret())
    }

    pub(super) fn secret(&self) -> &Secret {
        &self.node.secret
    }
}

impl Node {
    fn numbers(&self) -> Range<u64> {
        self.first..if self.on_spine { u64::MAX } else { self.first + (1 << self.height) }
    }

    fn children(&self) -> Option<[Self; 2]> {
        let left_height = if self.on_spine { self.height } else { self.height.checked_sub(1)? };
        let [left, right] = self.secret.split();
        Some([
            Self { first: self.first, height: left_height, on_spine: false, secret: left },
            Self {
                first: self.first + (1 << left_height),
                height: left_height + u8::from(self.on_spine),
                on_spine: self.on_spine,
                secret: right,
            },
        ])
    }
}

impl Ratchet {
    /// Has a key for every number from `first` on.
    pub fn new(id: u64, first: u32, root: Secret) -> Self {
        Self { id, nodes: vec![Node { first: first.into(), height: 0, on_spine: true, secret: root }] }
    }

    /// For 2^height numbers.
    pub(super) fn bounded(first: u64, height: u8, root: Secret) -> Self {
        Self { id: 0, nodes: vec![Node { first, height, on_spine: false, secret: root }] }
    }

    pub fn step(&self, number: u32) -> Option<Step> {
        self.step_to(number.into(), 0)
    }

    /// To the subtree of this height that has the number.
    pub(super) fn step_to(&self, number: u64, height: u8) -> Option<Step> {
        let index = self.nodes.partition_point(|node| node.numbers().end <= number);
        let mut node = self.nodes.get(index).filter(|node| node.first <= number)?.clone();
        let mut siblings = Vec::new();
        while (node.on_spine || node.height > height)
            && let Some([left, right]) = node.children()
        {
            let (toward, away) = if number < right.first { (left, right) } else { (right, left) };
            siblings.push(away);
            node = toward;
        }
        siblings.sort_unstable_by_key(|sibling| sibling.first);
        Some(Step { node, index, siblings })
    }

    /// Forgets one number's leaf, and returns it.
    pub fn take(&mut self, number: u32) -> Option<Leaf> {
        let step = self.step(number)?;
        Some(Leaf::new(&self.advance(step)))
    }

    /// The same for the latest step.
    pub(super) fn advance(&mut self, step: Step) -> Secret {
        self.nodes.splice(step.index..=step.index, step.siblings);
        step.node.secret
    }

    /// Splits off one number, if it has it, and every subtree that holds only later ones.
    pub fn end_at(&mut self, number: u32) -> Self {
        if let Some(Step { node, index, siblings }) = self.step(number) {
            self.nodes[index] = node;
            self.join(Self { id: self.id, nodes: siblings });
        }
        self.split_off(|numbers| numbers.start >= number.into())
    }

    /// Splits off the subtrees whose numbers are all of no more use.
    pub fn split_off(&mut self, is_spent: impl Fn(Range<u64>) -> bool) -> Self {
        Self { id: self.id, nodes: self.nodes.extract_if(.., |node| is_spent(node.numbers())).collect() }
    }

    /// Both must be parts of one ratchet.
    pub fn join(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.nodes.sort_unstable_by_key(|node| node.first);
    }

    pub fn is_spent(&self) -> bool {
        self.nodes.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use harbor_bundle::{Kind, Lifetime, Mailbox};
    use harbor_region::NodeId;
    use rand::SeedableRng;
    use rand::seq::SliceRandom;

    use super::*;
    use crate::seal::{Binding, Print};

    fn take(ratchet: &mut Ratchet, number: u32) -> Option<bytes::Bytes> {
        let binding = Binding {
            to: Mailbox { home: NodeId(0), hint: 0 },
            kind: Kind::Normal,
            lifetime: Lifetime::DEFAULT,
            header: &[],
            series: 0,
            digest: Print::default(),
            is_dated: true,
        };
        Some(ratchet.take(number)?.key(None)?.seal(&binding, b""))
    }

    #[test]
    fn each_key_is_the_same_in_any_order_and_is_given_once() {
        let mut sender = Ratchet::new(1, 5, Secret([7; 32]));
        let mut recipient = sender.clone();
        let mut keys: Vec<_> = (5..600).map(|number| (number, take(&mut sender, number).unwrap())).collect();
        keys.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        for (number, key) in &keys {
            assert_eq!(take(&mut recipient, *number).as_ref(), Some(key));
            assert_eq!(take(&mut recipient, *number), None);
        }
        assert_eq!(
            keys.iter().map(|(_, key)| key).collect::<std::collections::BTreeSet<_>>().len(),
            keys.len()
        );
        assert!(take(&mut recipient, 4).is_none() && recipient.nodes.len() <= 10);
    }

    #[test]
    fn the_furthest_number_takes_at_most_64_hashes() {
        assert!(Ratchet::new(1, 1, Secret([7; 32])).step(u32::MAX).unwrap().siblings.len() < 64);
    }
}
