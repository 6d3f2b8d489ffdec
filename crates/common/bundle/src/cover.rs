//! The usual forms of the clear bytes that an envelope begins with. They mean nothing to a node, but they are far from
//! random, so a carrier may say them in fewer bits. The client's `wire` defines them.

use crate::{Envelope, Kind};

/// First bytes below this hold a handle and a number in a nibble each.
const MEDIUM: u8 = 0xC0;
const EXTRAS: u8 = 0xE0;
const RANGE: u8 = 0xF1;
const FIRST_CONTACT: u8 = 0xF5;
const IS_NAMED: u16 = 1 << Stamp::MARK_BITS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cover {
    /// Four flags.
    pub extras: u8,
    pub handle: u8,
    /// How many messages of its conversation come before those that it has or confirms.
    pub before: u8,
    /// How many it has or confirms, beyond one.
    pub more: u8,
    pub veil: Option<[u8; Self::VEIL_BYTES]>,
    /// Only a text has one.
    pub stamp: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub mark: u16,
    /// Two bits about its parent, and a name.
    pub start: Option<(u8, u32)>,
}

impl Stamp {
    pub const MARK_BITS: u32 = 15;
    pub const NAME_BITS: u32 = 22;

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mark = u16::from_be_bytes(take(bytes)?);
        let start = if mark & IS_NAMED == 0 { None } else { Some(take(bytes)?) };
        let start = start.map(|[high, middle, low]| u32::from_be_bytes([0, high, middle, low]));
        let start = start.map(|it| ((it >> Self::NAME_BITS) as u8, it % (1 << Self::NAME_BITS)));
        Some(Self { mark: mark % IS_NAMED, start })
    }

    fn bytes(self) -> impl Iterator<Item = u8> {
        let start = self.start.map(|(parent, name)| u32::from(parent) << Self::NAME_BITS | name);
        let mark = self.mark | start.map_or(0, |_| IS_NAMED);
        let start = start.into_iter().flat_map(|it| it.to_be_bytes().into_iter().skip(1));
        mark.to_be_bytes().into_iter().chain(start)
    }
}

impl Cover {
    pub const VEIL_BYTES: usize = 66;
    /// At least a tag follows it.
    pub const LEAST_REST_BYTES: usize = 16;

    /// An emergency's would save nothing, as it travels alone and may begin with a key.
    pub fn suits(kind: Kind) -> bool {
        matches!(kind, Kind::Normal | Kind::Receipt | Kind::UrgentReceipt)
    }

    /// With the bytes that follow it.
    pub fn of(Envelope { kind, sealed, .. }: &Envelope) -> Option<(Self, &[u8])> {
        let mut rest = &sealed[..];
        let extras = if matches!(rest, [0xE1..=0xEF, ..]) { rest.split_off_first()? - EXTRAS } else { 0 };
        let (more, (handle, last), veil) = match *rest {
            [EXTRAS, form @ FIRST_CONTACT..=u8::MAX, ..] if *kind == Kind::Normal => {
                rest = &rest[2..];
                (0, (form - FIRST_CONTACT, 0), Some(take(&mut rest)?))
            }
            [RANGE, more @ 1..=u8::MAX, ..] => {
                rest = &rest[2..];
                (more, take_address(&mut rest)?, None)
            }
            _ => (0, take_address(&mut rest)?, None),
        };
        let stamp = if *kind == Kind::Normal { Some(Stamp::take(&mut rest)?) } else { None };
        let before = last.checked_sub(more)?;
        (Self::suits(*kind) && rest.len() >= Self::LEAST_REST_BYTES)
            .then_some((Self { extras, handle, before, more, veil, stamp }, rest))
    }

    /// Undoes [`Self::of`]. Any other fields give some bytes too.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::from_iter((self.extras > 0).then_some(EXTRAS | self.extras));
        if let Some(veil) = self.veil {
            bytes.extend([EXTRAS, FIRST_CONTACT.wrapping_add(self.handle)].into_iter().chain(veil));
        } else {
            bytes.extend([RANGE, self.more].into_iter().filter(|_| self.more > 0));
            let last = self.before.wrapping_add(self.more);
            if is_short(self.handle, last) {
                bytes.push(self.handle << 4 | last);
            } else {
                bytes.extend([MEDIUM | self.handle, last.wrapping_add(1)]);
            }
        }
        bytes.extend(self.stamp.into_iter().flat_map(Stamp::bytes));
        bytes
    }
}

fn is_short(handle: u8, before_last: u8) -> bool {
    handle < MEDIUM >> 4 && before_last < 16
}

/// A handle, and one less than the last message's number.
fn take_address(bytes: &mut &[u8]) -> Option<(u8, u8)> {
    match take(bytes)? {
        [short @ 0..MEDIUM] => Some((short >> 4, short % 16)),
        [medium @ MEDIUM..EXTRAS] => {
            let [number @ 1..0x80] = take(bytes)? else { return None };
            Some((medium - MEDIUM, number - 1)).filter(|&(handle, last)| !is_short(handle, last))
        }
        _ => None,
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
