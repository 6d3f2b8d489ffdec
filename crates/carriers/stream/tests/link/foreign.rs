//! A peer without our session extension gets no custody, and can't speak for a neighbour.

use bytes::Bytes;
use harbor_bundle::Kind;
use harbor_carrier::ContactState;
use harbor_carrier::Event;
use harbor_physics::End;
use harbor_region::NodeKeys;
use harbor_stream::{Connection, Input, Output};

use crate::pair::*;

const CONNECTION: Connection = Connection(1);
const XFER_ACK: u8 = 2;
const XFER_REFUSE: u8 = 3;

/// Gives the side these bytes, and returns what it writes.
fn converse(side: &mut Side, bytes: &[u8]) -> Vec<u8> {
    let now = harbor_bundle::Instant::ZERO + seconds(1000);
    side.streams
        .handle(now, Input::Received { connection: CONNECTION, bytes: Bytes::copy_from_slice(bytes) });
    // The second drive sends the answers to what the first one settled.
    side.drive(now);
    side.drive(now);
    let outputs = std::iter::from_fn(|| side.streams.poll_output());
    outputs
        .flat_map(|output| if let Output::Write { bytes, .. } = output { bytes } else { Bytes::new() })
        .collect()
}

/// The side dials a plain TCPCLv4 node, which takes segments of 1,024 bytes and transfers of 65,536.
fn meet_relay(mut side: Side, is_foreign: bool) -> Side {
    if is_foreign {
        side.streams.set_foreign(LINK);
    }
    let now = harbor_bundle::Instant::ZERO + seconds(1000);
    side.streams.handle(now, Input::Opened { connection: CONNECTION, dialled: Some(LINK) });
    let limits = [1024_u64, 65_536].map(u64::to_be_bytes).concat();
    converse(&mut side, &[b"dtn!\x04\x00\x07\x00\x3c", &limits[..], b"\x00\x07ipn:9.0\0\0\0\0"].concat());
    side
}

#[test]
fn a_plain_peer_is_refused_unless_the_operator_expects_it() {
    let side = meet_relay(Pair::new(FIBER).a, false);
    assert_eq!((side.state(), side.faults("stranger")), (ContactState::Down, 1));
}

#[test]
fn a_plain_acknowledgement_only_says_relayed() {
    let pair = Pair::new(FIBER);
    let (mut a, mut b) = (meet_relay(pair.a, true), meet_relay(pair.b, true));
    let ticket = a.offer(pair.now, bundle(Kind::Bulk, 5000));
    let too_long = a.offer(pair.now, bundle(Kind::Bulk, 70_000));
    let answers = converse(&mut b, &converse(&mut a, &[]));
    assert_eq!((answers[0], answers.len()), (XFER_ACK, 6 * 18), "one for each segment, and no mark");
    assert_eq!(b.arrived[0].1, a.held.bundles[&ticket]);
    converse(&mut a, &answers);
    assert_eq!(a.fates, [Event::Returned(too_long), Event::Relayed(ticket)]);
}

#[test]
fn a_forged_or_reflected_bundle_is_refused_and_the_relay_is_not_blamed() {
    let pair = Pair::new(FIBER);
    let impostor = Side::new(&pair.plan, End::A, &NodeKeys::new([9; 32], [0; 32]), 0, pair.now);
    let (mut impostor, mut b) = (meet_relay(impostor, true), meet_relay(pair.b, true));
    let transfers = [&mut impostor, &mut b].map(|side| {
        side.offer(pair.now, bundle(Kind::Normal, 50));
        converse(side, &[])
    });
    assert!(transfers.iter().all(|transfer| converse(&mut b, transfer)[0] == XFER_REFUSE));
    assert_eq!((b.arrived.len(), b.faults("forged"), b.state()), (0, 2, ContactState::Up));
}
