//! Bundles cross, in order of urgency, and custody passes only once they are on disk.

use bytes::Bytes;
use harbor_bundle::{Kind, Standing};
use harbor_carrier::{Carrier, Event, Verdict};
use harbor_stream::LARGEST_CONTROL_BYTES;

use crate::pair::*;

#[test]
fn every_kind_crosses_whole_in_both_directions() {
    let mut pair = Pair::up(WIFI);
    let sent: Vec<_> = Kind::ALL
        .into_iter()
        .flat_map(|kind| [0, kind.largest_sealed_bytes()].map(|size| bundle(kind, size)))
        .collect();
    for bundle in &sent {
        pair.a.offer(pair.now, bundle.clone());
        pair.b.offer(pair.now, bundle.clone());
    }
    pair.run(seconds(15));
    for side in [&pair.a, &pair.b] {
        assert_eq!(side.arrived.len(), sent.len());
        assert!(sent.iter().all(|bundle| side.arrived.iter().any(|arrived| arrived.1 == *bundle)));
        assert!(side.held.bundles.keys().all(|&ticket| side.fates.contains(&Event::Handed(ticket))));
    }
}

#[test]
fn custody_passes_only_once_the_node_has_settled() {
    let mut pair = Pair::up(FIBER);
    pair.b.verdict = |_| None;
    let [first, second] = [pair.send(Kind::Emergency, 50), pair.send(Kind::Normal, 50)];
    pair.run(seconds(5));
    assert_eq!((pair.a.fates.len(), pair.a.states.len()), (0, 1), "a slow disk is not a cut");

    pair.b.streams.settle(pair.now, pair.b.unsettled[1], Verdict::Full);
    pair.b.streams.settle(pair.now, pair.b.unsettled[0], Verdict::Kept);
    pair.run(millis(10));
    assert_eq!(pair.a.fates, [Event::Handed(first), Event::Refused(second)]);
}

#[test]
fn a_verdict_on_an_ended_session_settles_nothing_in_the_next() {
    let mut pair = Pair::up(FIBER);
    pair.b.verdict = |_| None;
    let first = pair.send(Kind::Normal, 50);
    pair.run_until(seconds(40), |pair| !pair.a.fates.is_empty()).unwrap();
    assert_eq!(pair.a.faults("stalled"), 1);
    pair.run(seconds(1));
    pair.send(Kind::Normal, 60);
    pair.run(seconds(1));
    pair.b.streams.settle(pair.now, pair.b.unsettled[0], Verdict::Kept);
    pair.run(seconds(1));
    assert_eq!((pair.b.unsettled.len(), &pair.a.fates[..]), (2, &[Event::Returned(first)][..]));
}

#[test]
fn an_emergency_passes_a_photo_on_a_slow_link() {
    for (link, limit) in [(WIFI, millis(400)), (SATELLITE, millis(1200))] {
        let mut pair = Pair::up(link);
        pair.send(Kind::Bulk, 8 << 20);
        pair.run(seconds(3));
        pair.send(Kind::Emergency, 200);
        pair.run_until(limit, |pair| !pair.b.arrived.is_empty()).unwrap();
        assert_eq!(pair.b.arrived[0].1.envelope.kind, Kind::Emergency);
    }
}

#[test]
fn a_repair_yields_to_first_copies_of_its_kind() {
    use Standing::{Fresh, Repair};
    let mut pair = Pair::up(FIBER);
    let order = [
        (Kind::Emergency, Fresh),
        (Kind::Emergency, Repair),
        (Kind::Normal, Fresh),
        (Kind::Normal, Repair),
        (Kind::Bulk, Fresh),
    ];
    for (kind, standing) in order.into_iter().rev() {
        let mut sent = bundle(kind, 50);
        sent.route.standing = standing;
        pair.a.offer(pair.now, sent);
    }
    pair.run(seconds(1));
    assert!(pair.b.arrived.iter().map(|(_, bundle)| (bundle.envelope.kind, bundle.route.standing)).eq(order));
}

#[test]
fn the_window_keeps_a_long_link_busy() {
    let mut pair = Pair::up(SATELLITE);
    pair.set_loss(0.0);
    pair.send(Kind::Bulk, 1 << 20);
    let floor = seconds(8 << 20) / 256_000;
    pair.run_until(floor * 11 / 10, |pair| !pair.a.fates.is_empty()).unwrap();
}

#[test]
fn what_a_full_peer_refuses_holds_up_nothing_else() {
    let mut pair = Pair::up(FIBER);
    pair.b.verdict =
        |bundle| Some(if bundle.envelope.sealed.len() == 50 { Verdict::Full } else { Verdict::Kept });
    for kind in [Kind::Normal, Kind::Emergency].repeat(10) {
        let refused = pair.send(Kind::Normal, 50);
        pair.run(millis(10));
        let other = pair.send(kind, 60);
        pair.run(millis(10));
        assert_eq!(std::mem::take(&mut pair.a.fates), [Event::Refused(refused), Event::Handed(other)]);
    }
}

#[test]
fn a_dead_link_returns_every_ticket_that_it_took_once() {
    let mut pair = Pair::up(WIFI);
    let mut tickets = vec![pair.send(Kind::Bulk, 1 << 20)];
    pair.run(millis(50));
    pair.set_cut(true);
    tickets.extend((0..4096).map(|_| pair.send(Kind::Normal, 100)));
    tickets.push(pair.send(Kind::Emergency, 100));
    pair.run(seconds(4));
    tickets.push(pair.send(Kind::Normal, 100));
    pair.run(seconds(1));
    tickets.retain(|ticket| !pair.a.held.waiting.iter().any(|waiting| waiting.contains(ticket)));
    assert!(tickets.len() > 1 && pair.a.fates.len() == tickets.len());
    assert!(tickets.iter().all(|&ticket| pair.a.fates.contains(&Event::Returned(ticket))));
}

#[test]
fn a_void_ticket_is_forgotten() {
    let mut pair = Pair::up(FIBER);
    let [void, live] = [pair.send(Kind::Normal, 1), pair.send(Kind::Normal, 2)];
    pair.a.held.bundles.remove(&void);
    pair.run(seconds(1));
    assert_eq!((pair.b.arrived.len(), &pair.a.fates[..]), (1, &[Event::Handed(live)][..]));
}

#[test]
fn control_messages_keep_their_order() {
    let mut pair = Pair::up(WIFI);
    let messages: Vec<_> =
        (0..=20).map(|step| Bytes::from(vec![7; LARGEST_CONTROL_BYTES * step / 20])).collect();
    messages.iter().for_each(|message| pair.a.held.tell(message.clone()));
    pair.run(seconds(3));
    assert_eq!(pair.b.control, messages);
}

#[test]
fn a_receipt_does_not_wait_for_a_whole_backlog_of_texts() {
    let mut pair = Pair::up(FIBER);
    (0..200).for_each(|_| _ = pair.send(Kind::Normal, 4000));
    pair.send(Kind::Receipt, 20);
    pair.run(seconds(5));
    let place = pair.b.arrived.iter().position(|(_, bundle)| bundle.envelope.kind == Kind::Receipt);
    assert_eq!((place, pair.b.arrived.len()), (Some(8), 201));
}

#[test]
fn many_receipts_go_in_one_turn_among_long_texts() {
    let mut pair = Pair::up(FIBER);
    (0..200).for_each(|_| _ = pair.send(Kind::Normal, 4000));
    (0..20).for_each(|_| _ = pair.send(Kind::Receipt, 20));
    pair.run(seconds(5));
    let last = pair.b.arrived.iter().rposition(|(_, bundle)| bundle.envelope.kind == Kind::Receipt);
    assert_eq!((last, pair.b.arrived.len()), (Some(27), 220));
}
