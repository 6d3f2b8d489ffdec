//! Brings a frame up to the least size that a TNC takes: a marker, and then zeros.
//!
//! Direwolf counts only frames that begin with two AX.25 addresses, which it knows by the low bits of 14 bytes. So for it
//! those bits are moved to two bytes that follow. The first of these is even, which makes an I frame, and no APRS packet.

use bytes::Bytes;
use harbor_modem::Spec;
use harbor_region::ModemKind;

const MARKER: u8 = 0x80;
const ADDRESS_BYTES: usize = 7;
const HEAD_BYTES: usize = 2 * ADDRESS_BYTES;

pub fn pad(frame: &[u8], spec: &Spec) -> Vec<u8> {
    let mut padded = [frame, &[MARKER]].concat();
    if spec.kind == ModemKind::Direwolf {
        padded.resize(padded.len().max(HEAD_BYTES), 0);
        let take_bits = |bits: u8, byte: &mut u8| (bits | std::mem::replace(byte, *byte & !1) & 1) << 1;
        let addresses = padded[..HEAD_BYTES].chunks_mut(ADDRESS_BYTES);
        let moved = Vec::from_iter(addresses.map(|address| address.iter_mut().fold(0, take_bits)));
        padded[HEAD_BYTES - 1] |= 1;
        padded.splice(HEAD_BYTES..HEAD_BYTES, moved);
    }
    padded.resize(padded.len().max(spec.least_bytes), 0);
    padded
}

/// Whether Direwolf counts it.
pub fn has_addresses(frame: &[u8]) -> bool {
    frame.iter().position(|byte| byte & 1 == 1) == Some(HEAD_BYTES - 1)
}

/// `None` for another program's frame, unless it happens to end as ours do.
pub fn strip(padded: &Bytes, spec: &Spec) -> Option<Bytes> {
    let padded = if spec.kind == ModemKind::Direwolf { without_addresses(padded)? } else { padded.clone() };
    let end = padded.iter().rposition(|&byte| byte != 0).filter(|&end| end > 0 && padded[end] == MARKER)?;
    Some(padded.slice(..end))
}

fn without_addresses(padded: &[u8]) -> Option<Bytes> {
    let (head, rest) = padded.split_first_chunk::<HEAD_BYTES>().filter(|_| has_addresses(padded))?;
    let (moved, rest) = rest.split_first_chunk::<2>()?;
    let low_bit = |place: usize| moved[place / ADDRESS_BYTES] >> (ADDRESS_BYTES - place % ADDRESS_BYTES) & 1;
    let head = head.iter().enumerate().map(|(place, byte)| byte & !1 | low_bit(place));
    Some(head.chain(rest.iter().copied()).collect())
}
