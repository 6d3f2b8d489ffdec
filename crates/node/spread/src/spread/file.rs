//! The newest plan and the live alerts, as a file to carry by hand.
//!
//! It is `HARBORN`, a digit for the version, and each bulletin with its id and age in postcard. Version 2 ends with a hash
//! of all that under the key which the region's nodes share, as no signature covers an age.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_region::NodeKeys;

use super::Spread;
use crate::bulletin::Bulletin;
use crate::shelf::Rejection;

const MAGIC: &[u8; 8] = b"HARBORN2";
const FIRST_MAGIC: &[u8; 8] = b"HARBORN1";

fn tag(keys: &NodeKeys, bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key("harbor bulletins file 2", keys.gossip()), bytes)
}

impl Spread {
    pub fn export(&mut self, now: Instant, keys: &NodeKeys) -> Bytes {
        let plan = self.shelf.plans.whole();
        let all = plan.iter().chain(self.shelf.alerts.in_order(now).map(|held| &held.bulletin));
        let entries = Vec::from_iter(all.map(|it| (it.id, it.age(now).as_secs() as u32, &it.packed)));
        let body = postcard::to_extend(&entries, MAGIC.to_vec()).expect("a vector always has room");
        [&body, &tag(keys, &body).as_bytes()[..]].concat().into()
    }

    /// Returns how many were new, or `None` if it is no such file or a part of it is damaged or forged.
    pub fn import(&mut self, now: Instant, keys: &NodeKeys, file: &[u8]) -> Option<usize> {
        let (magic, rest) =
            file.split_first_chunk().filter(|(magic, _)| [MAGIC, FIRST_MAGIC].contains(magic))?;
        let (entries, rest): (Vec<(BulletinId, u32, Bytes)>, _) = postcard::take_from_bytes(rest).ok()?;
        let has_true_ages = magic == MAGIC && tag(keys, &file[..file.len() - rest.len()]) == *rest;
        let (mut new, mut is_whole) = (0, has_true_ages || magic == FIRST_MAGIC && rest.is_empty());
        for (id, age_s, packed) in entries {
            // A false age would end the alert for good. So one that no key vouches for can only put it off.
            let age = Duration::from_secs(if has_true_ages { age_s.into() } else { 0 });
            let bulletin = Bulletin::new(now, id, packed, age);
            if !has_true_ages && self.shelf.is_needless_at(&bulletin, age_s) {
                continue;
            }
            let taken = self.shelf.take(now, bulletin);
            match self.pass_on(now, taken, None) {
                Ok(()) => new += 1,
                Err(why) => is_whole &= !matches!(why, Rejection::Damaged | Rejection::Forged),
            }
        }
        is_whole.then_some(new)
    }
}
