//! Messages that were let go on the word of someone whom nothing shows to be their reader.
//!
//! Anyone can make a key with another's hint, and a node that has lost its disk may know only him. The air carries no
//! [`ReaderCheck`], so what has come that way is kept until it expires, for any other claimant who turns up. These records are no
//! bundles: they have a small room of their own, which no other mail can push them out of.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{Call, Kind, Lane, Mailbox, ReaderCheck, Route, Standing};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use crate::context::Context;
use crate::custody::record::UNPROVEN_V1;
use crate::custody::{Course, Entry, Fingerprint, Record, Role, Second, Sender, Stage};

const QUOTA_DIVISOR: u64 = 32;
/// For mail whose app gave no check, which is rare. It has its own room, so only a flood by air can push out what the air brought.
const UNSAID_BYTES: u64 = 16 << 10;
/// About 5 MiB of memory.
const MOST_RECORDS: usize = 1 << 16;
/// That is most of an hour on the air.
const LARGEST_BYTES: u32 = 1 << 20;
/// Any more of a mailbox's claimants are shown it again.
const MOST_SERVED: usize = 16;

type Name = (Mailbox, u32);
/// Whether it has come by air, and its expiry. In each room the soonest to expire gives way.
type Worth = (bool, Second);

#[derive(Default)]
pub struct Unproven {
    held: BTreeMap<Name, (Key, Worth, u32)>,
    by_worth: BTreeSet<(Worth, Name)>,
    bytes: [u64; 2],
    /// Records that are yet to be removed.
    needless: Vec<Key>,
}

/// Those who have had their turn, and the rest of the record, which is a bundle's.
fn decode(record: &[u8]) -> Option<(Vec<Sender>, &[u8])> {
    let (&count, rest) = record.strip_prefix(&[UNPROVEN_V1])?.split_first()?;
    let (served, rest) = rest.split_at_checked(usize::from(count) * size_of::<Sender>())?;
    Some((served.as_chunks().0.iter().copied().map(Sender).collect(), rest))
}

pub fn is_reader(check: Option<ReaderCheck>, Fingerprint(id): Fingerprint, who: Sender) -> Option<bool> {
    check?.names(id.to_be_bytes(), who.0)
}

impl Unproven {
    /// Takes up a record at the start. False if it is of another type.
    pub fn replay(&mut self, key: Key, bytes: &[u8]) -> bool {
        let record = decode(bytes).and_then(|(_, rest)| Record::decode_header(rest));
        record.inspect(|(record, _)| self.hold(key, record, bytes.len())).is_some()
    }

    fn hold(&mut self, key: Key, record: &Record, bytes: usize) {
        let name = (record.bundle.envelope.to, record.fingerprint.0);
        let worth = (record.bundle.route.reader.is_none(), record.entry().expires);
        let double = self.forget(name);
        self.needless.extend(double);
        self.held.insert(name, (key, worth, bytes as u32));
        self.by_worth.insert((worth, name));
        self.bytes[usize::from(worth.0)] += bytes as u64;
    }

    fn forget(&mut self, name: Name) -> Option<Key> {
        let (key, worth, bytes) = self.held.remove(&name)?;
        self.by_worth.remove(&(worth, name));
        self.bytes[usize::from(worth.0)] -= u64::from(bytes);
        Some(key)
    }

    /// For a bundle that is about to be left to these claimants.
    pub fn keep<D: Disk>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry, served: &[Sender]) {
        // An origin has its own copy, and a receipt is made again.
        if entry.role != Role::Transit
            || matches!(entry.first_lane(), Lane::Receipt | Lane::UrgentReceipt)
            || cx.custody.sealed_bytes(key, entry) > LARGEST_BYTES
        {
            return;
        }
        let Some(bundle) = cx.custody.peek(cx.now, key) else { return };
        let is_proven = |&who| is_reader(bundle.route.reader, entry.fingerprint, who) == Some(true);
        let fits = bundle.envelope.sealed.len() as u64 <= room_bytes(cx, bundle.route.reader.is_none());
        let is_message = !matches!(bundle.envelope.kind, Kind::Receipt | Kind::UrgentReceipt);
        // The plan says who may take a call.
        if !fits || !is_message || served.iter().any(is_proven) || Call::of(&bundle.envelope).is_some() {
            return;
        }
        let record = cx.custody.record_of(cx.now, bundle.envelope.id(), bundle);
        let served = &served[..served.len().min(MOST_SERVED)];
        let mut bytes = vec![UNPROVEN_V1, served.len() as u8];
        bytes.extend(served.iter().flat_map(|who| who.0).chain(record.encode()));
        if let Ok(key) = cx.custody.store_mut().unhurried(|store| store.put(&bytes)) {
            self.hold(key, &record, bytes.len());
            self.trim(cx);
        }
    }

    /// Takes custody again of all that a claimant of this mailbox has had no turn at.
    pub fn note_arrival<D: Disk>(&mut self, cx: &mut Context<D>, to: Mailbox) {
        for (&(_, id), &(key, ..)) in self.held.range((to, 0)..=(to, u32::MAX)) {
            if cx.custody.index.with_fingerprint(Fingerprint(id)).all(|(_, it)| it.role != Role::Transit) {
                revive(cx, key, to);
            }
        }
    }

    pub fn trim<D: Disk>(&mut self, cx: &mut Context<D>) {
        let second = cx.custody.clock.second(cx.now);
        let first_name = (Mailbox { home: NodeId(0), hint: 0 }, 0);
        for is_by_air in [false, true] {
            let (rank, room_bytes) =
                (((is_by_air, Second::default()), first_name), room_bytes(cx, is_by_air));
            while let Some(&((room, expires), name)) = self.by_worth.range(rank..).next()
                && room == is_by_air
                && (expires <= second
                    || self.bytes[usize::from(room)] > room_bytes
                    || self.held.len() > MOST_RECORDS)
            {
                let key = self.forget(name);
                self.needless.extend(key);
            }
        }
        self.needless.drain(..).for_each(|key| cx.custody.store_mut().remove(key));
    }
}

fn room_bytes<D: Disk>(cx: &Context<D>, is_by_air: bool) -> u64 {
    let bytes = if cx.custody.is_disk_full() { 0 } else { cx.custody.planned_quota_bytes() / QUOTA_DIVISOR };
    if is_by_air { bytes } else { UNSAID_BYTES.min(bytes / 4) }
}

fn revive<D: Disk>(cx: &mut Context<D>, key: Key, to: Mailbox) -> Option<()> {
    let bytes = cx.custody.store_mut().get(key).ok()?;
    let (served, rest) = decode(&bytes)?;
    let is_home = to.home == cx.me;
    cx.directory.claimants(to).find(|it| (is_home || it.at == cx.me) && !served.contains(&it.id))?;
    let Record { mut bundle, written, .. } = Record::decode(&bytes.slice_ref(rest))?;
    bundle.age += cx.custody.clock.uptime(cx.now).saturating_sub(written);
    (bundle.age < bundle.envelope.lifetime.duration()).then_some(())?;
    // It is most likely needless, so it yields to first copies.
    let course = Course::to(cx.me, if is_home { Stage::Open } else { Stage::Copy });
    bundle.route = Route { standing: Standing::Repair, reader: bundle.route.reader, ..course.route() };
    let key = cx.take_in(bundle)?;
    served.into_iter().for_each(|who| cx.custody.offers_mut().serve(key, who, true));
    cx.tally.count("offered_to_twin");
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_version_1_is_read() {
        const SAMPLE: &[u8] =
            b"\x13\x01claimant\x03\0mark\0\0\0\0\x13\x88\0\0\x07\xd0\0\x07\x01\x02\0\x09\x01\x78\0\0\0\0\0sealed";
        let (served, rest) = decode(SAMPLE).unwrap();
        let record = Record::decode(&rest.into()).unwrap();
        assert_eq!(served, [Sender(*b"claimant")]);
        assert_eq!((&record.bundle.envelope.sealed[..], &record.encode()[..]), (&b"sealed"[..], rest));

        let mut unproven = Unproven::default();
        assert!(unproven.replay(Key(3), SAMPLE));
        let name = (Mailbox { home: NodeId(7), hint: 0x0102 }, u32::from_be_bytes(*b"mark"));
        // It came by air, and was written at 5 s, when it was 2 s old.
        let worth = (
            true,
            Second::after(harbor_bundle::Lifetime(120).duration() + std::time::Duration::from_secs(3)),
        );
        assert_eq!(unproven.held[&name], (Key(3), worth, 45));
    }
}
