//! An IP link: TCPCL, BPv7 and the payload, and the bundles, link state and notes that a neighbour sends.

#![no_main]

use bytes::Bytes;
use harbor_fuzz::{NEIGHBOUR, Neighbour, Rig, pieces};
use harbor_region::LinkId;
use harbor_stack::Input;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((rounds, input)) = input.split_first() else { return };
    let mut rig = Rig::empty();
    let mut neighbour = Neighbour::dial(&mut rig, NEIGHBOUR, LinkId(0));
    // The input takes over at any point of the handshake, or after it.
    (0..rounds % 8).for_each(|_| neighbour.exchange(&mut rig, &[]));
    for (form, body) in pieces(input).filter_map(<[u8]>::split_first) {
        match form % 4 {
            0 => _ = rig.give(Input::Stream(neighbour.received(Bytes::copy_from_slice(body)))),
            3 => {
                neighbour.shelf.add(rig.now, body);
                neighbour.exchange(&mut rig, &[]);
            }
            form => {
                neighbour.shelf.news = Some(Bytes::copy_from_slice(body));
                neighbour.exchange(&mut rig, if form == 1 { &[] } else { body });
            }
        }
    }
    rig.finish();
});
