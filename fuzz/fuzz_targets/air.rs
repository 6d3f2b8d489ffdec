//! Radio frames: as they are, and as a batch or a status under the right tag.

#![no_main]

use std::sync::LazyLock;

use harbor_fuzz::{CHANNEL, MAP, Rig, pair_key, pieces};
use harbor_stack::Input;
use harbor_radio::{ModemEvent, WIRE_VERSION};

static LINK_KEY: LazyLock<[u8; 32]> =
    LazyLock::new(|| keyed(&pair_key("harbor radio link"), &[&[WIRE_VERSION, 0, 0]]));

fn keyed(key: &[u8; 32], parts: &[&[u8]]) -> [u8; 32] {
    blake3::keyed_hash(key, &parts.concat()).into()
}

/// One piece from member 0 to member 1, which is the last and polls.
fn batch(track: u8, body: &[u8]) -> Vec<u8> {
    let tag = keyed(&keyed(&LINK_KEY, &[b"batch", &[track], body]), &[]);
    [&[0, 0x60 | track << 3, 1, 0], body, &tag[..4]].concat()
}

fn status(body: &[u8]) -> Vec<u8> {
    let key = blake3::derive_key("harbor radio gossip", MAP.keys[0].gossip());
    [&[0, 0xC0], body, &keyed(&key, &[&[0; 3], body])[..4]].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut rig = Rig::empty();
    for (form, body) in pieces(input).filter_map(<[u8]>::split_first) {
        let frame = match form % 6 {
            track @ 0..4 => batch(track, body),
            4 => status(body),
            _ => body.to_vec(),
        };
        rig.give(Input::Modem(CHANNEL, ModemEvent::Heard(frame.into())));
    }
    rig.finish();
});
