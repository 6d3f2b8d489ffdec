//! The copies that ride on a truck. They are records of their own, so no part of the node routes, counts or repairs them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Envelope, Instant, Lane};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::dock::{Item, Name};
use super::stops::Stops;
use crate::context::Context;
use crate::custody::{Fingerprint, Record};

/// A neighbour at the stop that it is for, in two bytes, and then a bundle's record.
const CARGO_V1: u8 = 0x1e;
const HEADER_BYTES: usize = 3;
pub const MOST_COPIES: usize = 200_000;
/// Of the store: for files, for all but emergencies and their receipts, and for all. The rest is for unloading, and for its own mail.
const SHARES_PERCENT: [u64; 3] = [25, 35, 40];
/// Its sources offer a copy until a receipt ends it, and some until it expires. It is taken again after this, as repair.
const TAKE_AGAIN_AFTER: Duration = Duration::from_hours(6);
/// What is in custody when the truck drives off may go the wrong way, so little is unloaded ahead of the links.
const QUEUED_BYTES: u64 = 256 << 10;

struct Copy {
    key: Key,
    lane: Lane,
    bytes: u64,
    stop: NodeId,
    /// On the store's clock.
    expires: Duration,
}

#[derive(Default)]
pub struct Cargo {
    copies: BTreeMap<Name, Copy>,
    bytes: u64,
    /// Records whose removal a crash has undone.
    superseded: Vec<Key>,
    /// Those that can go on from here, the most urgent first.
    arrived: VecDeque<Name>,
    unloaded: BTreeMap<Name, Instant>,
}

fn decode(bytes: &[u8]) -> Option<(NodeId, Record, &[u8])> {
    let (stop, rest) = bytes.strip_prefix(&[CARGO_V1])?.split_first_chunk()?;
    let (record, sealed) = Record::decode_header(rest)?;
    Some((NodeId::numbered(u16::from_be_bytes(*stop)), record, sealed))
}

impl Cargo {
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        let Some((stop, Record { bundle, fingerprint, written, .. }, _)) = decode(bytes) else {
            return false;
        };
        let expires = written + bundle.envelope.lifetime.duration().saturating_sub(bundle.age);
        let copy = Copy { key, lane: bundle.lane(), bytes: bytes.len() as u64, stop, expires };
        self.bytes += copy.bytes;
        if let Some(twin) = self.copies.insert((fingerprint.0, bundle.route.target), copy) {
            self.bytes -= twin.bytes;
            self.superseded.push(twin.key);
        }
        true
    }

    pub fn wants<D: Disk>(&self, cx: &Context<D>, item: &Item) -> bool {
        let share = SHARES_PERCENT[usize::from(item.lane != Lane::Bulk) + usize::from(item.lane.is_urgent())];
        self.bytes + u64::from(item.sealed_bytes) <= cx.custody.planned_quota_bytes() / 100 * share
            && (self.copies.len() < MOST_COPIES || item.lane.is_urgent())
            && !self.copies.contains_key(&item.name)
            && self.unloaded.get(&item.name).is_none_or(|&at| cx.now - at >= TAKE_AGAIN_AFTER)
    }

    pub fn stow<D: Disk>(&mut self, cx: &mut Context<D>, item: &Item, bundle: Bundle, stop: NodeId) {
        let id = bundle.envelope.id();
        let is_sound =
            (Fingerprint::of(id).0, bundle.route.target) == item.name && bundle.envelope.is_within_limits();
        if !is_sound || !self.wants(cx, item) {
            return;
        }
        let [high, low] = stop.number().to_be_bytes();
        let header: [u8; HEADER_BYTES] = [CARGO_V1, high, low];
        let bytes = [&header[..], &cx.custody.record_of(cx.now, id, bundle).encode()].concat();
        if let Ok(key) = cx.custody.store_mut().put(&bytes) {
            self.replay(key, &bytes);
            cx.tally.count("loaded");
        }
    }

    /// Finds those that can go on from here.
    pub fn review<D: Disk>(&mut self, cx: &Context<D>, stops: &Stops) {
        if !stops.is_parked() {
            self.arrived.clear();
        } else if self.arrived.is_empty() {
            let has_arrived =
                |it: &(&Name, &Copy)| stops.is_neighbour(it.1.stop) || cx.routes.reaches(it.0.1);
            let mut arrived = Vec::from_iter(self.copies.iter().filter(has_arrived));
            arrived.sort_by_key(|(_, copy)| (copy.lane, copy.expires));
            self.arrived = arrived.into_iter().map(|(&name, _)| name).collect();
        }
    }

    pub fn unload<D: Disk>(&mut self, cx: &mut Context<D>) {
        if self.arrived.is_empty() || cx.custody.has_unrouted() {
            return;
        }
        let by_link = |peer| !cx.routes.own_links_to(peer).is_empty();
        let queues = cx.routes.all_queues().filter(|queue| by_link(queue.contact.peer));
        let mut queued: u64 = queues.map(|queue| queue.sealed_bytes).sum();
        while queued < QUEUED_BYTES
            && let Some(name) = self.arrived.pop_front()
        {
            let Some(&Copy { key, bytes, .. }) = self.copies.get(&name) else { continue };
            queued += bytes;
            match read(cx, key) {
                // The next review finds it again.
                Some(bundle) if cx.take_in(bundle.clone()).is_none() => continue,
                Some(_) => {
                    self.unloaded.insert(name, cx.now);
                    cx.tally.count("unloaded");
                }
                None => {}
            }
            self.copies.remove(&name);
            self.bytes -= bytes;
            cx.custody.store_mut().remove(key);
        }
    }

    pub fn tidy<D: Disk>(&mut self, cx: &mut Context<D>) {
        let uptime = cx.custody.clock.uptime(cx.now);
        for (_, copy) in self.copies.extract_if(.., |_, copy| copy.expires <= uptime) {
            self.bytes -= copy.bytes;
            self.superseded.push(copy.key);
        }
        self.superseded.drain(..).for_each(|key| cx.custody.store_mut().remove(key));
        let is_too_many = self.unloaded.len() > 2 * MOST_COPIES;
        self.unloaded.retain(|_, &mut at| cx.now - at < TAKE_AGAIN_AFTER && !is_too_many);
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn counts(&self) -> [u64; Lane::ALL.len()] {
        let mut counts = [0; Lane::ALL.len()];
        self.copies.values().for_each(|copy| counts[copy.lane as usize] += 1);
        counts
    }
}

/// `None` if it is damaged or has expired. Its age has a break, as the truck may have been switched off.
fn read<D: Disk>(cx: &mut Context<D>, key: Key) -> Option<Bundle> {
    let bytes: Bytes = cx.custody.store_mut().get(key).ok()?;
    let (_, Record { bundle, written, .. }, sealed) = decode(&bytes)?;
    let age = bundle.age + cx.custody.clock.uptime(cx.now).saturating_sub(written);
    let envelope = Envelope { sealed: bytes.slice_ref(sealed), ..bundle.envelope };
    (age < envelope.lifetime.duration()).then_some(Bundle { envelope, age, route: bundle.route })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        const SAMPLE: &[u8] =
            b"\x1e\x01\x2c\x03\0mark\0\0\0\0\x13\x88\0\0\x07\xd0\0\x07\x01\x02\0\x09\x01\x78\0\0\0\0\0sealed";
        let (_, record, sealed) = decode(SAMPLE).unwrap();
        assert_eq!(sealed, b"sealed");
        assert_eq!([&record.encode(), sealed].concat(), SAMPLE[HEADER_BYTES..]);

        let mut cargo = Cargo::default();
        assert!(cargo.replay(Key(3), SAMPLE));
        let copy = &cargo.copies[&(u32::from_be_bytes(*b"mark"), NodeId(9))];
        assert_eq!((copy.key, copy.stop, copy.lane), (Key(3), NodeId(300), Lane::Text));
        // It was written at 5 s, when it was 2 s old, and lives for 2^18 s.
        assert_eq!(copy.expires, Duration::from_secs(3 + (1 << 18)));
    }
}
