//! A peer without our session extension gets no custody, and can't speak for a neighbour.

use bytes::Bytes;
use harbor_bundle::Kind;
use harbor_carrier::{Carrier, ContactState, Event, Ticket, Verdict};
use harbor_physics::End;
use harbor_region::{LinkId, NodeKeys, Plan};
use harbor_stream::{Connection, Foreign, Input, Output};

use crate::pair::*;

const CONNECTION: Connection = Connection(1);
const FOREIGN: Foreign = Foreign { links: &[LINK], ..Foreign::NONE };
const XFER_SEGMENT: u8 = 1;
const XFER_ACK: u8 = 2;
const KEEPALIVE: u8 = 4;

/// Gives the side these bytes, and returns what it writes.
fn converse(side: &mut Side, bytes: &[u8]) -> Vec<u8> {
    converse_at(0, side, bytes)
}

fn converse_at(second: u64, side: &mut Side, bytes: &[u8]) -> Vec<u8> {
    let now = harbor_bundle::Instant::ZERO + seconds(1000 + second);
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
    let now = harbor_bundle::Instant::ZERO + seconds(1000);
    if is_foreign {
        side.streams.set_plan(now, &side.plan, FOREIGN);
        while side.streams.poll_event().is_some() {}
    }
    side.streams.handle(now, Input::Opened { connection: CONNECTION, dialled: Some(LINK) });
    converse(&mut side, &relays_greeting());
    side
}

fn relays_greeting() -> Vec<u8> {
    let limits = [1024_u64, 65_536].map(u64::to_be_bytes).concat();
    [b"dtn!\x04\x00\x07\x00\x3c", &limits[..], b"\x00\x07ipn:9.0\0\0\0\0"].concat()
}

#[test]
fn a_plain_peer_is_refused_unless_the_operator_expects_it() {
    let side = meet_relay(Pair::new(FIBER).a, false);
    assert_eq!((side.state(), side.faults("stranger")), (ContactState::Down, 1));
}

/// What a relay answers to these bytes, and what it passes on: the segments.
fn relay(mut bytes: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let (mut answers, mut segments, mut transfer_bytes) = (Vec::new(), Vec::new(), 0);
    while let [kind, rest @ ..] = bytes {
        let mut length = [0, 0, 18, 10, 1][usize::from(*kind)];
        if *kind == XFER_SEGMENT {
            let head = if rest[0] & 2 == 0 { 18 } else { 22 };
            length =
                head + u64::from_be_bytes(bytes[head - 8..head].try_into().expect("eight bytes")) as usize;
            transfer_bytes = length - head + if rest[0] & 2 == 0 { transfer_bytes } else { 0 };
            assert!(length - head <= 1024 && transfer_bytes <= 65_536, "over the relay's limits");
            answers.extend([&[XFER_ACK], &rest[..9], &[0; 8]].concat());
            segments.extend(&bytes[..length]);
        }
        bytes = &bytes[length..];
    }
    (answers, segments)
}

/// Two sides, and a relay that keeps what is for each until it is collected.
struct Relayed {
    second: u64,
    sides: [Side; 2],
    waiting: [Vec<u8>; 2],
}

impl Relayed {
    fn new() -> Self {
        let pair = Pair::new(FIBER);
        Self {
            second: 0,
            sides: [pair.a, pair.b].map(|side| meet_relay(side, true)),
            waiting: Default::default(),
        }
    }

    fn send(&mut self, kind: Kind, bytes: usize) -> Ticket {
        self.sides[0].offer(harbor_bundle::Instant::ZERO, bundle(kind, bytes))
    }

    /// Nothing crosses while the relay `is_holding`.
    fn run(&mut self, seconds: u64, is_holding: bool) {
        for end in (0..2 * seconds).map(|turn| (turn % 2) as usize) {
            self.second += u64::from(end == 0);
            let mut input = if is_holding { Vec::new() } else { std::mem::take(&mut self.waiting[end]) };
            input.push(KEEPALIVE);
            while !input.is_empty() {
                let (answers, segments) = relay(&converse_at(self.second, &mut self.sides[end], &input));
                self.waiting[1 - end].extend(segments);
                input = answers;
            }
        }
    }
}

#[test]
fn a_copy_is_released_by_the_neighbour_and_never_by_the_relay() {
    let mut link = Relayed::new();
    let ticket = link.send(Kind::Bulk, 5000);
    link.run(2, true);
    assert_eq!(link.sides[0].fates, []);
    link.run(2, false);
    assert_eq!(link.sides[1].arrived[0].1, link.sides[0].held.bundles[&ticket]);
    assert_eq!(link.sides[0].fates, [Event::Handed(ticket)]);

    link.sides[1].verdict = |_| Some(Verdict::Full);
    let refused = link.send(Kind::Normal, 50);
    link.run(60, false);
    assert_eq!(link.sides[0].fates[1..], [Event::Refused(refused)]);
    assert_eq!(link.sides[0].states.len(), 1);
}

#[test]
fn each_of_the_relays_segments_is_acknowledged() {
    let mut link = Relayed::new();
    link.send(Kind::Bulk, 5000);
    link.run(1, true);
    let segments = std::mem::take(&mut link.waiting[1]);
    let (expected, answers) = (relay(&segments).0, converse_at(1, &mut link.sides[1], &segments));
    assert!(expected.len() >= 6 * 18);
    for (expected, answer) in expected.chunks(18).zip(answers[..expected.len()].chunks(18)) {
        assert_eq!(answer[..10], expected[..10]);
    }
}

#[test]
fn a_silent_far_side_gives_back_what_went_in_and_leaves_a_last_resort() {
    let mut link = Relayed::new();
    link.run(10, false);
    let swallowed = link.send(Kind::Emergency, 50);
    link.run(8, true);
    assert_eq!(link.sides[0].state(), ContactState::Unheard);
    let left = link.send(Kind::Normal, 50);
    link.run(1, true);
    assert_eq!(link.sides[0].fates, [Event::Returned(swallowed), Event::Relayed(left)]);
    link.run(3, false);
    assert_eq!((link.sides[0].state(), link.sides[1].arrived.len()), (ContactState::Foreign, 2));
}

#[test]
fn a_repeated_confirmation_neither_hides_a_cut_nor_releases_another_sessions_bundle() {
    let mut link = Relayed::new();
    link.send(Kind::Normal, 50);
    link.run(1, false);
    let recorded = link.waiting[0].clone();
    for _ in 0..10 {
        link.waiting = [recorded.clone(), Vec::new()];
        link.run(1, false);
        link.waiting[0].clear();
    }
    assert_eq!(link.sides[0].state(), ContactState::Unheard);

    let pair = Pair::new(FIBER);
    let mut rebooted = meet_relay(Side::new(&pair.plan, End::A, &pair.keys[0], 1, pair.now), true);
    rebooted.offer(pair.now, bundle(Kind::Normal, 60));
    converse(&mut rebooted, &[]);
    converse(&mut rebooted, &recorded);
    assert_eq!(rebooted.fates, []);
}

#[test]
fn a_file_over_the_relays_limit_crosses_in_pieces() {
    let mut link = Relayed::new();
    let tickets = [200_000, 5000].map(|bytes| link.send(Kind::Bulk, bytes));
    link.run(10, false);
    assert_eq!(link.sides[0].fates, tickets.map(Event::Handed));
    assert_eq!(link.sides[1].arrived[0].1, link.sides[0].held.bundles[&tickets[0]]);
}

#[test]
fn a_bundle_that_the_relay_lost_is_given_back() {
    let mut link = Relayed::new();
    let ticket = link.send(Kind::Normal, 50);
    link.run(1, true);
    link.waiting[1].clear();
    link.run(20, false);
    assert_eq!(link.sides[0].fates, [Event::Returned(ticket)]);
}

#[test]
fn a_bundle_that_the_relay_only_delays_is_sent_once() {
    for delay_s in [9, 25] {
        let mut link = Relayed::new();
        let mut delayed = std::collections::VecDeque::from(vec![[Vec::new(), Vec::new()]; delay_s]);
        let mut run = |link: &mut Relayed, seconds| {
            for _ in 0..seconds {
                link.second += 1;
                let due = delayed.pop_front().unwrap();
                let [from_a, from_b] = [0, 1].map(|end| {
                    let (mut input, mut passed) = ([&due[end][..], &[KEEPALIVE]].concat(), Vec::new());
                    while !input.is_empty() {
                        let (answers, segments) =
                            relay(&converse_at(link.second, &mut link.sides[end], &input));
                        passed.extend(segments);
                        input = answers;
                    }
                    passed
                });
                delayed.push_back([from_b, from_a]);
            }
        };
        run(&mut link, 60);
        let ticket = link.send(Kind::Bulk, 5000);
        run(&mut link, 60);
        assert_eq!(link.sides[0].fates, [Event::Handed(ticket)]);
        assert_eq!(link.sides[1].arrived.len(), 1);
    }
}

#[test]
fn a_forged_or_reflected_bundle_is_dropped_and_the_relay_is_not_blamed() {
    let pair = Pair::new(FIBER);
    let impostor = Side::new(&pair.plan, End::A, &NodeKeys::new([9; 32], [0; 32]), 0, pair.now);
    let (mut impostor, mut b) = (meet_relay(impostor, true), meet_relay(pair.b, true));
    let transfers = [&mut impostor, &mut b].map(|side| {
        side.offer(pair.now, bundle(Kind::Normal, 50));
        converse(side, &[])
    });
    assert!(transfers.iter().all(|transfer| converse(&mut b, transfer)[0] == XFER_ACK));
    assert_eq!((b.arrived.len(), b.faults("forged"), b.state()), (0, 2, ContactState::Foreign));
}

#[test]
fn the_relay_is_asked_to_keep_a_piece_for_as_long_as_its_bundle() {
    let mut link = Relayed::new();
    let ticket = link.send(Kind::Bulk, 200_000);
    link.run(1, true);
    let lifetime = link.sides[0].held.bundles[&ticket].envelope.lifetime.duration();
    let in_cbor = minicbor::to_vec(lifetime.as_millis() as u64).expect("a number has an encoding");
    assert!((60_000..70_000).contains(&link.waiting[1].len()), "the first piece alone has left");
    assert!(link.waiting[1].windows(in_cbor.len()).any(|bytes| bytes == in_cbor));
}

#[test]
fn a_neighbour_that_missed_our_new_key_is_sent_the_plan_once() {
    let pair = Pair::new(FIBER);
    let renewed = NodeKeys::new([9; 32], *pair.keys[0].gossip());
    let plan = Plan::new(region(FIBER), vec![Some(renewed.public()), Some(pair.keys[1].public())]);
    let a = Side::new(&plan.into(), End::A, &renewed, 0, pair.now);
    let sides = [a, pair.b].map(|side| meet_relay(side, true));
    let mut link = Relayed { second: 0, sides, waiting: Default::default() };
    let signed = Bytes::from_iter((0..100_000).map(|at| (at % 251) as u8));
    link.sides[0].streams.set_signed_plan(2, signed.clone());
    link.sides[1].streams.set_signed_plan(1, Bytes::from_static(b"old"));
    link.run(30, false);
    assert_eq!(link.sides.each_mut().map(|side| side.streams.poll_plan()), [None, Some(signed)]);
    link.run(300, false);
    assert_eq!(link.sides[1].streams.poll_plan(), None);
}

#[test]
fn a_link_is_foreign_again_once_its_far_end_is_reinstated() {
    let pair = Pair::new(FIBER);
    let revoked = Plan::new(region(FIBER), vec![Some(pair.keys[0].public()), None]);
    let mut side = meet_relay(pair.a, true);
    for plan in [&revoked, &pair.plan] {
        side.streams.set_plan(pair.now, plan, FOREIGN);
    }
    assert_eq!(meet_relay(side, false).state(), ContactState::Foreign);
}

#[test]
fn a_neighbour_of_release_0_3_hands_nothing_over_and_is_named_until_it_is_upgraded() {
    // An emergency from end `a`, in version 4.
    const TRANSFER: &[u8] = b"\x01\x03\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\xa1\x9f\x89\x07\x04\x02\x82\x02\x82\x02\x19HR\
        \x82\x02\x82\x01\x19HR\x82\x01\0\x82\0\x1b#\"\xa8NQ\x92\x88p\x1a\x0f\xa0\0\0D\x17U\x99\xf1\x86\x07\x02\0\x02C\x19\x05\xdcD/\
        \x8e\x92\xbf\x86\n\x03\0\x02D\x82\x18\xff\0Dm\x81\xc1f\x86\x01\x01\0\x02XL\x04\x9fU\x98s\xcbH\x122)\x9c\xd5t1Q\xacK\
        \0\0\0\0\0\0\0\0%\xae\xebT\x13\x0b\x83\x9f{4\x87\0\x93\x82\x9c<\x01\xe1/.\x92\x7f\xba\xed\xe3\x03\xeb\xd9\xb5\xa0`Aj\
        \x08\x81\x08\xe2\x8c\xf9N\x17$~L,\x87\xa2A\"\xbb\\D[/\xbb\xfc\xff";
    let mut link = Relayed::new();
    let b = &mut link.sides[1];
    assert_eq!(converse(b, TRANSFER)[0], XFER_ACK);
    assert_eq!((b.arrived.len(), b.streams.other_version(LINK)), (0, Some(4)));
    link.run(5, false);
    assert_eq!(link.sides[1].streams.other_version(LINK), None);
}

/// Hardy would offer the same bundle for ever.
#[test]
fn the_relay_is_never_sent_a_refusal_that_is_meant_for_the_neighbour() {
    let mut link = Relayed::new();
    link.sides[1].verdict = |_| Some(Verdict::Full);
    let ticket = link.send(Kind::Normal, 50);
    let transfer = converse(&mut link.sides[0], &[]);
    let answer = converse(&mut link.sides[1], &transfer);
    assert_eq!(answer[0], XFER_ACK);
    converse(&mut link.sides[0], &relay(&answer).1);
    assert_eq!(link.sides[0].fates, [Event::Refused(ticket)]);
}

#[test]
fn a_bundle_that_the_relay_gives_to_another_links_session_arrives_on_its_own_link() {
    arrives_by_the_session_of_a_link_to(2);
}

#[test]
fn so_does_one_where_both_links_lead_to_one_neighbour() {
    arrives_by_the_session_of_a_link_to(1);
}

#[test]
fn with_three_links_to_one_neighbour_only_what_none_opens_counts_as_forged() {
    let (mut region, now) = (fork(1).0.region.clone(), harbor_bundle::Instant::ZERO + seconds(1000));
    region.links.push(harbor_region::Link { name: "third".into(), ..region.links[0].clone() });
    let ((plan, keys), links) = (harbor_region::Plan::with_seeded_keys(region, 1), [0, 1, 2].map(LinkId));
    let plan = std::sync::Arc::new(plan);
    let mut b = meet_relay(Side::new(&plan, End::B, &keys[1], 0, now), true);
    b.offer(now, bundle(Kind::Emergency, 50));
    let transfer = converse(&mut b, &[]);

    let mut a = Side::new(&plan, End::A, &keys[0], 0, now);
    a.streams.set_plan(now, &plan, Foreign { links: &links, ..FOREIGN });
    for link in &links[1..] {
        let connection = Connection(u64::from(link.0) + 1);
        a.streams.handle(now, Input::Opened { connection, dialled: Some(*link) });
        a.streams.handle(now, Input::Received { connection, bytes: relays_greeting().into() });
    }
    a.streams.handle(now, Input::Received { connection: Connection(2), bytes: transfer.into() });
    let mut a = meet_relay(a, false);
    assert_eq!((a.arrived.len(), a.faults("forged")), (1, 0));

    let (_, strangers) = harbor_region::Plan::with_seeded_keys(plan.region.clone(), 2);
    let mut stranger = meet_relay(Side::new(&plan, End::B, &strangers[1], 0, now), true);
    stranger.offer(now, bundle(Kind::Emergency, 50));
    converse(&mut a, &converse(&mut stranger, &[]));
    assert_eq!((a.arrived.len(), a.faults("forged")), (1, 1));
}

fn arrives_by_the_session_of_a_link_to(far_end: usize) {
    let ((plan, keys), now) = (fork(far_end), harbor_bundle::Instant::ZERO + seconds(1000));
    let mut b = meet_relay(Side::new(&plan, End::B, &keys[1], 0, now), true);
    let ticket = b.offer(now, bundle(Kind::Emergency, 50));
    let transfer = converse(&mut b, &[]);

    let (mut a, connection, other) = (Side::new(&plan, End::A, &keys[0], 0, now), Connection(2), LinkId(1));
    a.streams.set_plan(now, &plan, Foreign { links: &[LINK, other], ..FOREIGN });
    a.streams.handle(now, Input::Opened { connection, dialled: Some(other) });
    for bytes in [relays_greeting(), transfer] {
        a.streams.handle(now, Input::Received { connection, bytes: bytes.into() });
    }
    // Its own link has had no session until now.
    let mut a = meet_relay(a, false);
    assert_eq!((a.arrived.len(), a.faults("forged")), (1, 0));

    let again = b.offer(now, b.held.bundles[&ticket].clone());
    a.streams.handle(now, Input::Received { connection, bytes: converse(&mut b, &[]).into() });
    converse(&mut b, &relay(&converse(&mut a, &[])).1);
    assert_eq!(b.fates, [Event::Handed(again)]);
}

#[test]
fn a_piece_for_a_slow_relay_is_only_seconds_long() {
    let mut side = meet_relay(Pair::new(SLOW).a, true);
    side.offer(harbor_bundle::Instant::ZERO, bundle(Kind::Bulk, 150_000));
    assert!((1200..6000).contains(&converse(&mut side, &[]).len()));
}

#[test]
fn a_slow_relays_answers_may_wait_behind_a_long_bundle_that_it_is_bringing() {
    let mut side = meet_relay(Pair::new(SLOW).a, true);
    side.offer(harbor_bundle::Instant::ZERO, bundle(Kind::Normal, 50));
    for second in (0..120).step_by(8) {
        let (flags, extensions) = if second == 0 { (2, 4) } else { (0, 0) };
        let segment =
            [&[XFER_SEGMENT, flags], &vec![0; 8 + extensions][..], &9600_u64.to_be_bytes(), &[0; 9600]];
        converse_at(second, &mut side, &segment.concat());
    }
    assert_eq!((side.faults("stalled"), side.faults("silent")), (0, 0));
}
