//! A node's records on disk. The first byte names a record's type and that type's version.
//!
//! A bundle's header has a fixed size, so the record's length gives the size of its sealed bytes.

use std::time::Duration;

use bitflags::bitflags;
use bytes::{Buf, BufMut, Bytes};
use harbor_bundle::{
    Bundle, Counting, Deferral, Envelope, Kind, Lifetime, Mailbox, ReaderCheck, ResidentKey, Route, Standing,
    Trail,
};
use harbor_region::NodeId;

use super::{Course, Entry, Fingerprint, Marks, Place, Role, Second};

const BUNDLE_V1: u8 = 1;
pub const RESIDENT_V1: u8 = 2;
const BUNDLE_V2: u8 = 3;
const READING_V1: u8 = 4;
/// The start of a resident's key, and sealed bytes that their app has left here.
pub const DEPOSIT_V1: u8 = 8;
/// The same, with its resident's home.
pub const DEPOSIT_V2: u8 = 32;
/// An open call that a dispatcher's app had left here. This and the next are only read.
pub const STANDBY_V1: u8 = 9;
/// What became of such a call.
pub const SETTLED_V1: u8 = 10;
/// An inert copy that is held for another node.
pub const COPY_V1: u8 = 11;
/// A call that a desk has shown.
pub const CALL_V1: u8 = 14;
/// An alert or a step between plans, which the stack reads and writes.
pub const BULLETIN_V1: u8 = 16;
/// A bundle that names a node abroad or has come from there. Its header is that of version 2, and then the long part.
const LONG_BUNDLE_V1: u8 = 17;

/// A release that a mirror may have missed.
pub const RELEASE_V1: u8 = 18;
/// A count, so many claimants who have had their turn at a message, and that bundle's record.
pub const UNPROVEN_V1: u8 = 19;

const HEADER_BYTES: usize = 29;
const REDIRECTS_AT: usize = HEADER_BYTES - 3;
/// Version 1 had an exit after the target, and a count of heirs in the deferral's place. Routes need neither now.
const EXIT_BYTES: usize = 2;
/// The codes of the home's county and the target's, and the borders that it has crossed.
const LONG_PART_BYTES: usize = 5;
const SENDER_BYTES: usize = 8;

/// Milliseconds of uptime. Six bytes last 8,000 years.
const UPTIME_BYTES: usize = 6;

bitflags! {
    /// The second byte of a bundle's record.
    #[derive(Clone, Copy, PartialEq, Eq)]
    struct Flags: u8 {
        const HAS_SENDER = 1;
        const OVERLAND = 2;
        const RETURNED = 4;
        const STANDS_ALONE = 8;
        const WAITS_FOR_AIR = 16;
        const PASSES_ALONE = 32;
        const INHERITED = 64;
        const HAS_READER = 128;
    }
}

/// Why a bundle that was let into a crowded store does not count against other mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exemption {
    None,
    WaitsForAir,
    PassesAlone,
    Inherited,
}

/// The start of a sender's key: too long for anyone to make a key that matches it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sender(pub [u8; SENDER_BYTES]);

impl Sender {
    pub fn of(key: &ResidentKey) -> Self {
        Self(std::array::from_fn(|place| key.0[place]))
    }

    pub fn mailbox(self, home: NodeId) -> Mailbox {
        Mailbox { home, hint: u16::from_le_bytes([self.0[0], self.0[1]]) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its age is as of `written`.
    pub bundle: Bundle,
    pub fingerprint: Fingerprint,
    pub written: Duration,
    /// Present if an app submitted it here.
    pub sender: Option<Sender>,
    /// It is exposed, and another node has let go of a copy on its word. So a mirror's word that it has sent one ends nothing.
    pub has_returned: bool,
    /// No other node is known to keep it for repair. With a sender, that means that she brought it from another gateway.
    pub stands_alone: bool,
    pub exemption: Exemption,
    pub is_first_version: bool,
}

pub const fn header_bytes(has_sender: bool) -> usize {
    HEADER_BYTES + if has_sender { SENDER_BYTES } else { 0 }
}

/// Of the record that would be written for it now.
pub fn fresh_header_bytes(entry: &Entry) -> usize {
    header_bytes(entry.is_own())
        + if is_long(entry.to, entry.course.target, entry.trail) { LONG_PART_BYTES } else { 0 }
}

fn is_long(to: Mailbox, target: NodeId, trail: Trail) -> bool {
    to.home.is_abroad() || target.is_abroad() || trail.is_imported()
}

pub fn header_bytes_of(entry: &Entry) -> usize {
    header_bytes(entry.is_own())
        + if entry.marks.is_first_version() { EXIT_BYTES } else { 0 }
        + if entry.has_long_header { LONG_PART_BYTES } else { 0 }
}

/// The record of the store's clock.
pub fn encode_reading(uptime: Duration) -> Vec<u8> {
    let mut out = vec![READING_V1];
    out.put_uint(uptime.as_millis() as u64, UPTIME_BYTES);
    out
}

pub fn decode_reading(bytes: &[u8]) -> Option<Duration> {
    let mut fields = bytes.strip_prefix(&[READING_V1]).filter(|fields| fields.len() == UPTIME_BYTES)?;
    Some(Duration::from_millis(fields.get_uint(UPTIME_BYTES)))
}

impl Record {
    pub fn has_long_header(&self) -> bool {
        let Bundle { envelope, route, .. } = &self.bundle;
        is_long(envelope.to, route.target, route.trail)
    }

    fn flags(&self) -> Flags {
        let mut flags = match self.exemption {
            Exemption::None => Flags::empty(),
            Exemption::WaitsForAir => Flags::WAITS_FOR_AIR,
            Exemption::PassesAlone => Flags::PASSES_ALONE,
            Exemption::Inherited => Flags::INHERITED,
        };
        flags.set(Flags::HAS_SENDER, self.sender.is_some());
        flags.set(Flags::OVERLAND, self.bundle.route.overland);
        flags.set(Flags::RETURNED, self.has_returned);
        flags.set(Flags::STANDS_ALONE, self.stands_alone);
        flags.set(Flags::HAS_READER, self.bundle.route.reader.is_some());
        flags
    }

    pub fn encode(&self) -> Vec<u8> {
        let Bundle { envelope, route, age } = &self.bundle;
        let mut out = Vec::with_capacity(header_bytes(true) + envelope.sealed.len());
        out.put_u8(if self.has_long_header() { LONG_BUNDLE_V1 } else { BUNDLE_V2 });
        out.put_u8(self.flags().bits());
        out.put_u32(self.fingerprint.0);
        // Rounded up, so that nothing expires early.
        out.put_uint(self.written.as_micros().div_ceil(1000) as u64, UPTIME_BYTES);
        out.put_u32(age.as_millis().try_into().unwrap_or(u32::MAX));
        out.put_u16(envelope.to.home.number());
        out.put_u16(envelope.to.hint);
        out.put_u16(route.target.number());
        out.put_slice(&[envelope.kind as u8, envelope.lifetime.0, route.standing as u8]);
        out.put_slice(&[route.deferral.0, route.counting.beside(route.redirects)]);
        out.put_slice(&route.reader.map_or([0; 2], |check| check.0));
        if self.has_long_header() {
            for node in [envelope.to.home, route.target] {
                out.put_u16((node.0 >> u16::BITS) as u16);
            }
            out.put_u8(route.trail.crossings);
        }
        out.extend(self.sender.iter().flat_map(|sender| sender.0));
        out.put_slice(&envelope.sealed);
        out
    }

    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let (mut record, sealed) = Self::decode_header(bytes)?;
        record.bundle.envelope.sealed = bytes.slice_ref(sealed);
        Some(record)
    }

    /// Only the run that wrote a record has counted all the time since.
    pub fn decode_in_run(bytes: &Bytes, unbroken_after: Duration) -> Option<Self> {
        let mut record = Self::decode(bytes)?;
        if record.written > unbroken_after && !record.is_first_version {
            record.bundle.route.counting = Counting::split(bytes[REDIRECTS_AT]).0;
        }
        Some(record)
    }

    /// The record with its sealed bytes left out, and those bytes.
    pub fn decode_header(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let &[version @ (BUNDLE_V1 | BUNDLE_V2 | LONG_BUNDLE_V1), flags, ..] = bytes else { return None };
        let (flags, is_first_version) = (Flags::from_bits_retain(flags), version == BUNDLE_V1);
        let exit_bytes = if is_first_version { EXIT_BYTES } else { 0 };
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES + exit_bytes)?;
        let mut fields = &header[2..];
        let fingerprint = Fingerprint(fields.get_u32());
        let written = Duration::from_millis(fields.get_uint(UPTIME_BYTES));
        let age = Duration::from_millis(fields.get_u32().into());
        let mut to = Mailbox { home: NodeId::numbered(fields.get_u16()), hint: fields.get_u16() };
        let mut target = NodeId::numbered(fields.get_u16());
        let [kind, lifetime, standing, deferral, redirects, reader @ ..]: [u8; 7] =
            fields[exit_bytes..].try_into().ok()?;
        let reader = flags.contains(Flags::HAS_READER).then_some(ReaderCheck(reader));
        let (long_part, rest) =
            if version == LONG_BUNDLE_V1 { rest.split_first_chunk()? } else { (&[0; LONG_PART_BYTES], rest) };
        let mut long_part = long_part.as_slice();
        for node in [&mut to.home, &mut target] {
            node.0 |= u32::from(long_part.get_u16()) << u16::BITS;
        }
        let trail = Trail { crossings: long_part.get_u8(), ..Trail::NONE };
        let (sender, sealed) = match flags.contains(Flags::HAS_SENDER) {
            false => (None, rest),
            true => rest.split_first_chunk().map(|(sender, sealed)| (Some(Sender(*sender)), sealed))?,
        };
        let kind =
            *Kind::ALL.get(usize::from(kind)).filter(|&&kind| kind != Kind::Note || sender.is_none())?;
        let standing = *Standing::ALL.get(usize::from(standing))?;
        let (deferral, overland) =
            (Deferral(if is_first_version { 0 } else { deferral }), flags.contains(Flags::OVERLAND));
        let (_, redirects) = Counting::split(redirects);
        let bundle = Bundle {
            envelope: Envelope { to, kind, lifetime: Lifetime(lifetime), sealed: Bytes::new() },
            route: Route { redirects, standing, deferral, overland, trail, reader, ..Route::to(target) },
            age,
        };
        Some((
            Self {
                bundle,
                fingerprint,
                written,
                sender,
                has_returned: flags.contains(Flags::RETURNED),
                stands_alone: flags.contains(Flags::STANDS_ALONE),
                exemption: match flags & (Flags::WAITS_FOR_AIR | Flags::PASSES_ALONE | Flags::INHERITED) {
                    Flags::WAITS_FOR_AIR => Exemption::WaitsForAir,
                    Flags::PASSES_ALONE => Exemption::PassesAlone,
                    Flags::INHERITED => Exemption::Inherited,
                    _ => Exemption::None,
                },
                is_first_version,
            },
            sealed,
        ))
    }

    pub fn entry(&self) -> Entry {
        let Bundle { envelope, route, age } = &self.bundle;
        let role = match (envelope.kind, self.sender) {
            (Kind::Note, _) => Role::Note,
            (_, None) => Role::Transit,
            (Kind::Receipt | Kind::UrgentReceipt, Some(_)) => Role::OwnReceipt,
            (Kind::Emergency | Kind::Normal | Kind::Bulk, Some(_)) => Role::OwnMessage,
        };
        Entry {
            fingerprint: self.fingerprint,
            to: envelope.to,
            lane: self.bundle.lane(),
            lifetime: envelope.lifetime,
            expires: Second::after(self.written + envelope.lifetime.duration().saturating_sub(*age)),
            role,
            course: Course::of(route),
            marks: Marks::of(envelope.kind, route, self.is_first_version),
            deferral: route.deferral,
            tries: 0,
            place: Place::Queued,
            trail: route.trail,
            has_long_header: self.has_long_header(),
            goes_round: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_bytes_are_refused_or_read_back_the_same() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut accepted = 0;
        for _ in 0..50_000 {
            // Small bytes are often valid tags, kinds and standings.
            let mut bytes: Vec<_> =
                (0..rng.random_range(0..60)).map(|_| rng.random::<u8>() >> rng.random_range(0..8)).collect();
            let form = if bytes.len() % 2 == 0 { BUNDLE_V2 } else { LONG_BUNDLE_V1 };
            bytes.iter_mut().take(rng.random_range(0..2)).for_each(|tag| *tag = form);
            let Some(record) = Record::decode(&bytes.into()) else { continue };
            let record = Record { is_first_version: false, ..record };
            let encoded = record.encode();
            assert_eq!(encoded.len(), header_bytes_of(&record.entry()) + record.bundle.envelope.sealed.len());
            assert_eq!(Record::decode(&encoded.into()), Some(record));
            accepted += 1;
        }
        assert!(accepted > 500);
    }
}
