//! Radio frames: as they are, under the channel's check, and as a batch, a deputy's batch or news under the right tag.

#![no_main]

use std::sync::LazyLock;

use harbor_fuzz::{CHANNEL, MAP, ME, Rig, pair_key, pieces};
use harbor_radio::{ModemEvent, WIRE_VERSION};
use harbor_stack::Input;

static LINK_KEY: LazyLock<[u8; 32]> =
    LazyLock::new(|| keyed(&pair_key("harbor radio link"), &[&[WIRE_VERSION, 0, 0]]));
static MAST_KEY: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let pair = MAP.keys[2].pair_with(&MAP.keys[ME.index()].public());
    keyed(&pair.derive("harbor radio link"), &[&[WIRE_VERSION, 0, 2]])
});
static FRAME_KEY: LazyLock<[u8; 32]> = LazyLock::new(|| {
    let gossip = blake3::derive_key("harbor radio gossip", MAP.keys[0].gossip());
    keyed(&gossip, &[b"frame", &[WIRE_VERSION], b"air"])
});

fn keyed(key: &[u8; 32], parts: &[&[u8]]) -> [u8; 32] {
    blake3::keyed_hash(key, &parts.concat()).into()
}

fn checked(frame: &[u8]) -> Vec<u8> {
    let has_news = frame.first().is_some_and(|first| first >> 7 == 1);
    [frame, &keyed(&FRAME_KEY, &[frame])[..if has_news { 4 } else { 2 }]].concat()
}

/// A whole batch from member 0 to member 1, with a nonce of zero.
fn batch(lane: u8, packed: &[u8]) -> Vec<u8> {
    let tag = keyed(&keyed(&LINK_KEY, &[b"batch", &[lane, 0, 0], packed]), &[]);
    checked(&[&[0, 0xC4 | lane << 3, 0, 0], packed, &tag[..4]].concat())
}

/// A whole batch of emergencies from member 2 to member 0, which member 1 may take as its deputy.
fn deputy_batch(packed: &[u8]) -> Vec<u8> {
    let [high, low, ..] = keyed(&keyed(&MAST_KEY, &[b"batch", &[0, 0, 0], packed]), &[b"deputy"]);
    // The rest of a nonce of zero, the flag for a deputy, its short tag, and a bit of padding.
    let rest = ((1 << 16 | u32::from(u16::from_be_bytes([high, low]))) << 1).to_be_bytes();
    checked(&[&[0x08, 0x44], &rest[..], packed, &[0; 4]].concat())
}

/// A frame of only news, from member 0.
fn news(serial: u32, body: &[u8]) -> Vec<u8> {
    // The flag for news, both addresses, the kind of frame and the serial, and then the length's code.
    let (head, length) = ((1 << 12 | 0b0111) << 32 | u64::from(serial), body.len() as u64 + 16);
    let length_bits = 2 * length.ilog2() - 3;
    let header = (head << length_bits | length) << (64 - 45 - length_bits);
    checked(&[&header.to_be_bytes()[..(45 + length_bits as usize).div_ceil(8)], body].concat())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut rig = Rig::empty();
    for (serial, (form, body)) in (1..).zip(pieces(input).filter_map(<[u8]>::split_first)) {
        let frame = match form % 9 {
            lane @ 0..5 => batch(lane, body),
            5 => news(serial, body),
            6 => checked(body),
            7 => deputy_batch(body),
            _ => body.to_vec(),
        };
        rig.give(Input::Modem(CHANNEL, ModemEvent::Heard(frame.into(), None)));
    }
    rig.finish();
});
