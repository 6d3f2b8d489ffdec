//! A truck's letters: its questions to a node that holds mail, and the answers that it loads from.
//!
//! Its stops are whole nodes, as it reaches only one that tells of its links. The letters come by a third link, in a stop's name.

#![no_main]

use bytes::Bytes;
use harbor_fuzz::{FARM, MAST, ME, NEIGHBOUR, Neighbour, Rig, pieces};
use harbor_region::{LinkId, NodeId};
use harbor_stack::{Input, Output};
use harbor_store::MemoryDisk;
use harbor_stream::{self as stream, Connection};

/// A router's topic for what it only carries, and the kind of gossip that is a letter.
const LETTER: [u8; 2] = [1, 6];
const TO_DOCK: u8 = 6;
const STOP: Connection = Connection(9);
/// Of 50 ms each. By then a truck knows where it is, and has asked its first question.
const SETTLING_ROUNDS: usize = 86;
const HANDSHAKE_ROUNDS: usize = 8;

fn stop_at(rig: &mut Rig, node: NodeId, link: LinkId, rounds: usize) {
    let carry = |to: &mut Rig, said: Vec<Output>| {
        let written = said.into_iter().filter_map(|output| match output {
            Output::Stream(stream::Output::Write { connection: STOP, bytes }) => Some(bytes),
            _ => None,
        });
        to.give(Input::Stream(stream::Input::Received {
            connection: STOP,
            bytes: written.flatten().collect(),
        }))
    };
    let mut far = Rig::open_as(node, MemoryDisk::default(), rig.now).expect("an empty disk opens");
    rig.give(Input::Stream(stream::Input::Closed { connection: STOP }));
    rig.give(Input::Stream(stream::Input::Opened { connection: STOP, dialled: None }));
    let mut said = far.give(Input::Stream(stream::Input::Opened { connection: STOP, dialled: Some(link) }));
    for _ in 0..rounds {
        said = carry(&mut far, carry(rig, said));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut rig = Rig::empty();
    stop_at(&mut rig, FARM, LinkId(2), SETTLING_ROUNDS);
    stop_at(&mut rig, NEIGHBOUR, LinkId(0), SETTLING_ROUNDS - HANDSHAKE_ROUNDS);
    let mut mast = Neighbour::dial(&mut rig, MAST, LinkId(3));
    (0..HANDSHAKE_ROUNDS).for_each(|_| mast.exchange(&mut rig, &[]));
    for (form, body) in pieces(input).filter_map(<[u8]>::split_first) {
        if form % 3 == 2 {
            mast.shelf.add(rig.now, body);
        } else {
            let (address, stamp) = ((ME, 1u8), ([0u8; 8], 0u32));
            let letter = (LETTER, address, NEIGHBOUR, stamp, TO_DOCK + form % 3, body);
            mast.shelf.news = postcard::to_allocvec(&letter).ok().map(Bytes::from);
        }
        mast.exchange(&mut rig, &[]);
    }
    stop_at(&mut rig, FARM, LinkId(2), SETTLING_ROUNDS);
    rig.finish();
});
