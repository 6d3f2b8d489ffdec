//! The key that calls are sealed to. Every dispatcher in the plan can work out its secret, and nobody else but
//! the operator.
//!
//! It has *generations*, and a new one begins whenever a dispatcher is removed. Each one's secret is the hash of
//! the next, so those who stay can open a call from an app with an old plan, and the one who left can open no new one.
//! A new operator's key begins a new chain, and a [`Bridge`] leads from there to the old one.

use std::collections::BTreeSet;
use std::iter::successors;

use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use x25519_dalek::x25519;

use super::Plan;
use crate::{Desk, OperatorKey};

/// The generations in one chain of hashes. Signing costs as many hashes, and the next chain is unrelated.
const CHAIN: u32 = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Dispatch {
    generation: u32,
    /// An Ed25519 public key, as residents have. There is none without a desk.
    key: Option<[u8; 32]>,
    /// For each desk, the secret under a mask that only its own key can work out.
    shares: Vec<[u8; 32]>,
    /// They are a section of their own.
    #[serde(skip)]
    pub(crate) bridges: BTreeSet<Bridge>,
}

/// The last secret of a replaced key's chain, for whoever has the first that its successor has used.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Bridge {
    /// Stands for that first secret.
    from: [u8; 8],
    masked: [u8; 32],
}

impl Bridge {
    fn start(secret: &[u8; 32]) -> [u8; 8] {
        let hash = blake3::derive_key("harbor call bridge start 1", secret);
        std::array::from_fn(|index| hash[index])
    }

    /// Masks or unmasks. A key replaces only one other, so no mask is used twice.
    fn cross(from: &[u8; 32], secret: [u8; 32]) -> [u8; 32] {
        xor(secret, blake3::derive_key("harbor call bridge 1", from))
    }
}

impl OperatorKey {
    /// Gives a plan that is never signed, as in the simulator, the key for calls that signing would.
    pub fn entrust(&self, plan: &mut Plan) {
        plan.dispatch = self.dispatch_for(plan);
    }

    /// Lets this new key's dispatchers open the calls that were sealed under `old`. Call it once, before its first plan.
    pub fn inherit_calls(&self, old: &Self, plan: &mut Plan) {
        let [ours, theirs] = [self, old].map(|key| key.call_secret(plan.dispatch.generation));
        plan.dispatch
            .bridges
            .insert(Bridge { from: Bridge::start(&ours), masked: Bridge::cross(&ours, theirs) });
    }

    fn call_secret(&self, generation: u32) -> [u8; 32] {
        let chain = [self.signing.as_bytes(), &(generation / CHAIN).to_be_bytes()[..]].concat();
        let last = blake3::derive_key("harbor call chain 1", &chain);
        (generation % CHAIN..CHAIN).fold(last, |later, _| earlier(&later))
    }

    pub(crate) fn dispatch_for(&self, plan: &Plan) -> Dispatch {
        let (generation, desks) = (plan.dispatch.generation, &plan.region.desks);
        let bridges = plan.dispatch.bridges.clone();
        if desks.is_empty() {
            return Dispatch { generation, bridges, ..Dispatch::default() };
        }
        let secret = self.call_secret(generation);
        let role = SigningKey::from_bytes(&secret);
        let key = role.verifying_key().to_bytes();
        let share = |desk: &Desk| masked(secret, &role, &desk.key, [&key, &desk.key]).unwrap_or_default();
        Dispatch { generation, key: Some(key), shares: desks.iter().map(share).collect(), bridges }
    }
}

impl Plan {
    /// `None` if the plan lists no desk, or was signed before there were calls.
    pub fn call_key(&self) -> Option<[u8; 32]> {
        self.dispatch.key
    }

    /// For a dispatcher, the secret of [`Self::call_key`] and then those that came before it.
    pub fn call_secrets(&self, dispatcher: &SigningKey) -> impl Iterator<Item = [u8; 32]> + use<> {
        let mine = dispatcher.verifying_key().to_bytes();
        let latest = self.region.desks.iter().position(|desk| desk.key == mine).and_then(|place| {
            let key = self.dispatch.key?;
            masked(*self.dispatch.shares.get(place)?, dispatcher, &key, [&key, &mine])
        });
        let mut bridges = self.dispatch.bridges.clone();
        let before = move |&(secret, place): &([u8; 32], u32)| match bridges
            .extract_if(.., |bridge| bridge.from == Bridge::start(&secret))
            .next()
        {
            Some(bridge) => Some((Bridge::cross(&secret, bridge.masked), place)),
            None => Some((earlier(&secret), place.checked_sub(1)?)),
        };
        successors(latest.zip(Some(self.dispatch.generation % CHAIN)), before).map(|(secret, _)| secret)
    }

    /// Call before signing a plan that replaces `latest`, so that a dispatcher who has gone is shut out.
    pub fn follow_desks_of(&mut self, latest: &Self) {
        self.dispatch.generation = self.dispatch.generation.max(self.least_generation_after(latest));
        self.dispatch.bridges.extend(latest.dispatch.bridges.iter().cloned());
    }

    /// Whether calls would be sealed to a key that `earlier` had put out of use, or that a dispatcher of it who has gone holds.
    pub(super) fn reuses_call_key_of(&self, earlier: &Self) -> bool {
        self.dispatch.generation < self.least_generation_after(earlier)
    }

    fn least_generation_after(&self, earlier: &Self) -> u32 {
        let has_gone = |old: &Desk| self.region.desks.iter().all(|desk| desk.key != old.key);
        earlier.dispatch.generation.saturating_add(earlier.region.desks.iter().any(has_gone).into())
    }
}

fn earlier(later: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("harbor call generation 1", later)
}

/// Masks or unmasks. Each pair of keys masks only ever the one secret. `None` if theirs is unusable.
fn masked(secret: [u8; 32], mine: &SigningKey, theirs: &[u8; 32], pair: [&[u8; 32]; 2]) -> Option<[u8; 32]> {
    let theirs = VerifyingKey::from_bytes(theirs).ok().filter(|key| !key.is_weak())?;
    let shared = x25519(mine.to_scalar_bytes(), theirs.to_montgomery().to_bytes());
    let mask = blake3::derive_key("harbor call share 1", &[shared, *pair[0], *pair[1]].concat());
    Some(xor(secret, mask))
}

fn xor(secret: [u8; 32], mask: [u8; 32]) -> [u8; 32] {
    std::array::from_fn(|index| secret[index] ^ mask[index])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, Region};

    fn dispatcher(number: u8) -> SigningKey {
        SigningKey::from_bytes(&[number; 32])
    }

    fn plan(numbers: &[u8], latest: Option<&Plan>) -> Plan {
        let key = |number| dispatcher(number).verifying_key().to_bytes();
        let desk = |&number: &u8| Desk { name: number.to_string(), key: key(number), home: NodeId(0) };
        let mut plan =
            Plan::unkeyed(Region { desks: numbers.iter().map(desk).collect(), ..Region::default() });
        latest.into_iter().for_each(|latest| plan.follow_desks_of(latest));
        OperatorKey::new([7; 32]).entrust(&mut plan);
        plan
    }

    fn keys_held(plan: &Plan, number: u8) -> Vec<Option<[u8; 32]>> {
        let public = |secret| Some(SigningKey::from_bytes(&secret).verifying_key().to_bytes());
        plan.call_secrets(&dispatcher(number)).map(public).collect()
    }

    #[test]
    fn only_a_removal_changes_the_key_and_a_newcomer_holds_the_earlier_ones() {
        let first = plan(&[1, 2], None);
        let grown = plan(&[1, 2, 3], Some(&first));
        let last = plan(&[1, 3, 4], Some(&grown));
        assert!(first.call_key() == grown.call_key() && grown.call_key() != last.call_key());
        assert_eq!(keys_held(&grown, 2), [first.call_key()]);
        assert_eq!(keys_held(&last, 4), [last.call_key(), first.call_key()]);
        assert!(keys_held(&last, 2).is_empty() && plan(&[], Some(&last)).call_key().is_none());
    }

    #[test]
    fn a_newcomer_holds_the_keys_from_before_each_new_operators_key_and_one_who_left_holds_no_later_one() {
        let first = plan(&[1, 2], None);
        let (mut latest, mut old) = (plan(&[1], Some(&first)), OperatorKey::new([7; 32]));
        let mut keys = vec![latest.call_key(), first.call_key()];
        for number in [3, 4] {
            let new = OperatorKey::new([number; 32]);
            new.inherit_calls(&old, &mut latest);
            new.entrust(&mut latest);
            keys.insert(0, latest.call_key());
            let mut next = plan(&[number], Some(&latest));
            new.entrust(&mut next);
            keys.insert(0, next.call_key());
            assert_eq!(keys_held(&next, number), keys);
            assert!(keys_held(&next, 1).is_empty());
            (latest, old) = (next, new);
        }
    }
}
