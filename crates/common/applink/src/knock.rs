//! Waiting at a crowded door.
//!
//! A node that has no time for a handshake says *wait*, and the app then *knocks* now and again. Each knock is answered with
//! another wait, until the handshake's own answer comes. So the node knows who is still there, and the app that its node is.
//!
//! A knock says whether the app has an emergency. It is a hash under a secret of the app's ephemeral key and the node's own, so
//! to anyone else it is random bytes, and links no two connections.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::{NodeId, NodeKeys, Plan, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{LinkError, VERSION, noise};

const CONTEXT: &str = "harbor app link knock 1";
/// It is shorter than any record that has a tag.
const KNOCK_BYTES: usize = 13;
/// The answer to a handshake has a key, and so is longer.
const LARGEST_WAIT_BYTES: usize = 32;
/// Between a wait and the next knock. It is drawn at random, so that a knock for a new emergency looks like any other.
const PAUSES_MS: [u64; 2] = [100, 16_000];

#[derive(Serialize, Deserialize)]
struct Wait {
    node: NodeId,
    /// Tells a node of the app's own county from a host's of that number.
    key_start: [u8; 4],
    /// A knock that was overheard is of no use on another connection, where it would show what it says.
    nonce: [u8; 8],
}

pub(crate) fn is_knock(record: &[u8]) -> bool {
    record.len() == KNOCK_BYTES
}

pub(crate) fn is_wait(record: &[u8]) -> bool {
    (2..=LARGEST_WAIT_BYTES).contains(&record.len()) && record[0] == VERSION
}

fn knock(secret: &[u8; 32], nonce: [u8; 8], number: u32, has_emergency: bool) -> Vec<u8> {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    hasher.update(&nonce).update(&number.to_le_bytes()).update(&[has_emergency.into()]);
    [&[VERSION], &hasher.finalize().as_bytes()[..KNOCK_BYTES - 1]].concat()
}

/// A node's side of one app's wait.
pub struct Doorstep {
    wait: Wait,
    ephemeral: PublicKey,
    secret: Option<[u8; 32]>,
    knocks: u32,
}

impl Doorstep {
    /// `None` if that is no first record of this version. `seed` must be fresh randomness.
    pub fn new(seed: [u8; 32], node: NodeId, key: &PublicKey, first_record: &[u8]) -> Option<Self> {
        let ephemeral = PublicKey(first_record.strip_prefix(&[VERSION])?.try_into().ok()?);
        let wait = Wait { node, key_start: *key.0.first_chunk()?, nonce: *seed.first_chunk()? };
        Some(Self { wait, ephemeral, secret: None, knocks: 0 })
    }

    /// Send it at first, and after each knock.
    pub fn wait(&self) -> Vec<u8> {
        postcard::to_extend(&self.wait, vec![VERSION]).expect("a vector always has room")
    }

    /// Whether the app has an emergency.
    pub fn hear(&mut self, keys: &NodeKeys, record: &[u8]) -> Result<bool, LinkError> {
        is_knock(record).then_some(()).ok_or(LinkError::Malformed)?;
        let secret = self.secret.get_or_insert_with(|| keys.pair_with(&self.ephemeral).derive(CONTEXT));
        self.knocks = self.knocks.checked_add(1).ok_or(LinkError::Malformed)?;
        Ok(record == knock(secret, self.wait.nonce, self.knocks, true))
    }
}

/// An app's side.
pub(crate) struct Knocker {
    seed: [u8; 32],
    /// From the first wait.
    secret: Option<([u8; 32], [u8; 8])>,
    knocks: u32,
    /// Unless the last has yet to be answered.
    pub due: Option<Instant>,
    has_told_emergency: bool,
}

impl Knocker {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { seed, secret: None, knocks: 0, due: None, has_told_emergency: false }
    }

    pub fn hear<'a>(
        &mut self,
        now: Instant,
        record: &[u8],
        plans: impl Iterator<Item = &'a Plan>,
    ) -> Result<(), LinkError> {
        let Wait { node, key_start, nonce } =
            postcard::from_bytes(&record[1..]).map_err(|_| LinkError::Malformed)?;
        let seed = self.seed;
        self.secret.get_or_insert_with(|| {
            let key = plans.filter_map(|plan| plan.key(node)).find(|key| key.0.starts_with(&key_start));
            // A stranger can read nothing in the knocks.
            (key.map_or(seed, |key| noise::ephemeral(seed).pair_with(key).derive(CONTEXT)), nonce)
        });
        let draw =
            blake3::derive_key("harbor app link pause 1", &[&seed[..], &self.knocks.to_le_bytes()].concat());
        let pause_ms =
            PAUSES_MS[0] + u64::from(u16::from_le_bytes([draw[0], draw[1]])) % (PAUSES_MS[1] - PAUSES_MS[0]);
        self.due = Some(now + Duration::from_millis(if self.knocks == 0 { 0 } else { pause_ms }));
        Ok(())
    }

    pub fn poll(&mut self, now: Instant, has_emergency: bool) -> Option<Vec<u8>> {
        self.due.take_if(|due| *due <= now || has_emergency && !self.has_told_emergency)?;
        let (secret, nonce) = self.secret?;
        (self.knocks, self.has_told_emergency) = (self.knocks + 1, has_emergency);
        Some(knock(&secret, nonce, self.knocks, has_emergency))
    }
}
