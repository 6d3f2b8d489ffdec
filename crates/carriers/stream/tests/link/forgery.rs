//! Nothing that a stranger or a meddler on the path writes has any effect but to end a connection.

use bytes::Bytes;
use harbor_bundle::Kind;
use harbor_carrier::ContactState;
use harbor_carrier::{Event, Verdict};
use harbor_physics::End;
use harbor_region::{NodeKeys, Plan};
use harbor_stream::{Connection, Foreign, Input, Output};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::pair::*;

fn written_by(pair: &Pair, end: End) -> Vec<u8> {
    pair.writes.iter().filter(|write| write.0 == end).flat_map(|write| write.2.to_vec()).collect()
}

#[test]
fn a_node_without_the_key_is_refused_at_either_end() {
    for end in End::BOTH {
        let mut pair = Pair::new(FIBER);
        let impostor =
            Side::new(&pair.plan, end, &NodeKeys::new([9; 32], *pair.keys[0].gossip()), 0, pair.now);
        *(if end == End::A { &mut pair.a } else { &mut pair.b }) = impostor;
        pair.run(seconds(10));
        assert!(pair.a.states.is_empty() && pair.b.states.is_empty());
        assert!(pair.a.faults("forged") > 0);
    }
}

#[test]
fn a_new_plan_ends_only_the_session_of_a_revoked_node() {
    let mut pair = Pair::up(FIBER);
    pair.b.streams.set_plan(pair.now, &pair.plan, Foreign::NONE);
    pair.run(seconds(5));
    assert!(pair.b.states.iter().all(|&(_, state)| state == ContactState::Up));

    let revoked = Plan::new(region(FIBER), vec![None, Some(pair.keys[1].public())]);
    pair.b.streams.set_plan(pair.now, &revoked, Foreign::NONE);
    pair.run(seconds(5));
    assert_eq!((pair.a.state(), pair.b.state()), (ContactState::Down, ContactState::Down));
    assert_eq!([&pair.a, &pair.b].map(|side| side.streams.outlets().count()), [1, 0]);
    pair.send(Kind::Normal, 50);
    pair.run(seconds(5));
    assert!(pair.b.arrived.is_empty() && pair.b.streams.poll_outlet().is_none());
}

#[test]
fn nobody_between_two_nodes_can_make_their_link_an_outlet() {
    let mut pair = Pair::new(FIBER);
    // A SESS_INIT ends with whether its writer has revoked the other.
    pair.meddler = Box::new(|_, bytes| {
        if bytes[0] == 7 {
            *bytes.last_mut().unwrap() = 1;
        }
    });
    pair.run(seconds(5));
    assert!(pair.a.faults("forged") > 0 && pair.b.streams.outlets().count() == 0);
}

#[test]
fn a_recorded_session_proves_nothing_and_leaves_the_true_one_alone() {
    let mut pair = Pair::up(FIBER);
    pair.send(Kind::Normal, 50);
    pair.run(seconds(1));
    let (connection, bytes) = (Connection(900), written_by(&pair, End::A).into());
    pair.b.streams.handle(pair.now, Input::Opened { connection, dialled: None });
    pair.b.streams.handle(pair.now, Input::Received { connection, bytes });
    pair.run(seconds(1));
    assert_eq!((pair.b.faults("forged"), pair.b.arrived.len(), pair.b.states.len()), (1, 1, 1));
}

#[test]
fn a_repeated_transfer_arrives_once() {
    let mut pair = Pair::up(FIBER);
    pair.meddler = Box::new(|_, bytes| bytes.extend(bytes.clone()));
    pair.send(Kind::Normal, 50);
    pair.run(millis(5));
    assert_eq!((pair.b.arrived.len(), pair.b.faults("out_of_turn")), (1, 1));
}

#[test]
fn a_forged_acknowledgement_releases_nothing() {
    let mut pair = Pair::up(FIBER);
    pair.b.verdict = |_| Some(Verdict::Full);
    // Turns the XFER_REFUSE that opens the write into an XFER_ACK of the same transfer.
    pair.meddler = Box::new(|_, bytes| {
        if bytes[0] == 3 {
            bytes[..2].copy_from_slice(&[2, 3]);
            bytes.splice(10..10, 200_u64.to_be_bytes());
        }
    });
    let ticket = pair.send(Kind::Normal, 50);
    pair.run(seconds(1));
    assert_eq!((&pair.a.fates[..], pair.a.states.len()), (&[Event::Refused(ticket)][..], 1));
}

#[test]
fn forged_heartbeats_do_not_hide_a_dead_peer_for_ever() {
    let mut pair = Pair::up(FIBER);
    pair.meddler = Box::new(|_, bytes| *bytes = vec![4]);
    let ticket = pair.send(Kind::Normal, 50);
    pair.run(seconds(32));
    assert_eq!(pair.a.fates, [Event::Returned(ticket)]);
}

#[test]
fn random_damage_never_alters_a_bundle_or_releases_one_that_was_not_kept() {
    let mut handed = 0;
    for seed in 0..300 {
        let mut pair = Pair::new(FIBER);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        pair.meddler = Box::new(move |_, bytes| {
            let place = rng.random_range(0..bytes.len());
            match rng.random_range(0..40) {
                0 => bytes[place] ^= 1 << rng.random_range(0..8),
                1 => bytes.truncate(place),
                2 => bytes.insert(place, rng.random()),
                3 => bytes.extend_from_within(..place),
                _ => {}
            }
        });
        let is_even = |bundle: &harbor_bundle::Bundle| bundle.envelope.sealed.len().is_multiple_of(2);
        pair.b.verdict = |bundle| {
            Some(if bundle.envelope.sealed.len().is_multiple_of(2) { Verdict::Kept } else { Verdict::Full })
        };
        for size in 0..20 {
            pair.run(millis(500));
            pair.send(Kind::Normal, size);
            pair.a.held.tell(Bytes::from_static(b"news"));
        }
        assert!(pair.b.control.iter().all(|message| message == "news"));
        assert!(
            pair.b.arrived.iter().all(|(_, bundle)| pair.a.held.bundles.values().any(|sent| sent == bundle))
        );
        for fate in &pair.a.fates {
            if let Event::Handed(ticket) = fate {
                let sent = &pair.a.held.bundles[ticket];
                assert!(
                    is_even(sent) && pair.b.arrived.iter().any(|arrived| arrived.1 == *sent),
                    "seed {seed}"
                );
                handed += 1;
            }
        }
    }
    assert!(handed > 500, "only {handed} got through");
}

#[test]
fn idle_strangers_are_bounded_and_do_not_keep_a_neighbour_out() {
    let mut pair = Pair::new(FIBER);
    for number in 1000..2000 {
        pair.b.streams.handle(pair.now, Input::Opened { connection: Connection(number), dialled: None });
    }
    let closed = std::iter::from_fn(|| pair.b.streams.poll_output());
    assert_eq!(closed.filter(|output| matches!(output, Output::Close { .. })).count(), 1000 - 256);
    pair.run_until(millis(50), Pair::is_up).unwrap();
    pair.run(seconds(6));
    assert_eq!(pair.b.faults("crowded") + pair.b.faults("handshake_timeout"), 1000);
}

#[test]
fn another_version_or_a_critical_extension_is_turned_down_with_the_rfcs_reason() {
    let critical_item = [0, 0, 0, 5, 1, 0x80, 1, 0, 0];
    let insistent = [&b"dtn!\x04\x00\x07"[..], &[0; 20], &critical_item].concat();
    for (opening, answer) in [
        (&b"GET / HTTP/1.1"[..], &b""[..]),
        (b"dtn!\x03\x00", b"dtn!\x04\x00\x05\x00\x02"),
        (&insistent, b"dtn!\x04\x00\x05\x00\x04"),
    ] {
        let mut pair = Pair::new(FIBER);
        let (connection, bytes) = (Connection(900), Bytes::copy_from_slice(opening));
        pair.b.streams.handle(pair.now, Input::Opened { connection, dialled: None });
        pair.b.streams.handle(pair.now, Input::Received { connection, bytes });
        let mut said = Vec::new();
        while let Some(Output::Write { bytes, .. }) = pair.b.streams.poll_output() {
            said.extend(bytes);
        }
        assert_eq!(said, answer);
    }
}

#[test]
fn a_neighbour_of_another_release_is_named_as_such_until_it_is_upgraded() {
    let mut pair = Pair::new(FIBER);
    // The dialler's SESS_INIT ends with its wire version, and 34 bytes about its key.
    pair.meddler = Box::new(|end, bytes| {
        if end == End::A && bytes[0] == 7 {
            *bytes.iter_mut().nth_back(34).unwrap() = 9;
        }
    });
    pair.run(seconds(3));
    assert_eq!((pair.b.state(), pair.b.streams.other_version(LINK)), (ContactState::Down, Some(9)));

    pair.meddler = Box::new(|_, _| {});
    pair.run(seconds(10));
    assert_eq!((pair.b.state(), pair.b.streams.other_version(LINK)), (ContactState::Up, None));
}

#[test]
fn forged_heartbeats_keep_no_emergency_on_a_cut_link() {
    let mut pair = Pair::up(FIBER);
    let connection = pair.writes.last().expect("a heartbeat").1;
    pair.set_cut(true);
    pair.send(Kind::Emergency, 100);
    for _ in 0..100 {
        pair.a.streams.handle(pair.now, Input::Received { connection, bytes: Bytes::from_static(&[4]) });
        pair.run(millis(50));
    }
    let states = Vec::from_iter(pair.a.states.iter().map(|change| change.1));
    assert_eq!(states, [ContactState::Up, ContactState::Suspect]);
}

#[test]
#[should_panic(expected = "the cut link is still up")]
fn known_issue_forged_heartbeats_keep_no_text_on_a_cut_link() {
    let mut pair = Pair::up(FIBER);
    let connection = pair.writes.last().expect("a heartbeat").1;
    pair.set_cut(true);
    pair.send(Kind::Normal, 100);
    for _ in 0..400 {
        pair.a.streams.handle(pair.now, Input::Received { connection, bytes: Bytes::from_static(&[4]) });
        pair.run(millis(50));
    }
    assert_ne!(pair.a.state(), ContactState::Up, "the cut link is still up");
}
