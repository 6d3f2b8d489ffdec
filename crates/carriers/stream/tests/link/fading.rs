//! Lines that carry far less than the plan says, as one does in a fade, and a long one while TCP gathers speed.

use bytes::Bytes;
use harbor_bundle::Kind;

use crate::pair::*;

fn line(rate_bps: u32) -> String {
    format!("carrier = 'wifi'\nrate_bps = {rate_bps}\ndelay_ms = 5\nloss = 0.0")
}

#[test]
fn an_answer_that_queues_behind_a_photo_is_no_stall() {
    let mut pair = Pair::up(&line(10_000_000));
    pair.set_line(&line(30_000));
    pair.send(Kind::Bulk, 500_000);
    pair.run(seconds(1));
    pair.b.held.tell(Bytes::from_static(b"news"));
    pair.run_until(seconds(200), |pair| !pair.a.fates.is_empty()).unwrap();
    assert_eq!((pair.a.states.len(), pair.b.states.len(), pair.b.arrived.len()), (1, 1, 1));
}

#[test]
fn a_hung_disk_ends_the_session_although_its_node_keeps_talking() {
    let mut pair = Pair::up(FIBER);
    pair.b.verdict = |_| None;
    pair.send(Kind::Normal, 50);
    for _ in 0..40 {
        pair.b.held.tell(Bytes::from_static(b"news"));
        pair.run(seconds(1));
    }
    assert_eq!((pair.a.fates.len(), pair.b.faults("stalled")), (1, 1));
}

#[test]
fn after_a_session_that_ended_under_a_photo_the_next_sends_only_what_the_line_takes() {
    for (rate_bps, limit) in [(30_000, seconds(150)), (10_000_000, seconds(2))] {
        let mut pair = Pair::up(&line(10_000_000));
        pair.set_cut(true);
        let photo = pair.send(Kind::Bulk, 400_000);
        pair.run(seconds(5));
        pair.set_line(&line(rate_bps));
        pair.run_until(seconds(10), Pair::is_up).unwrap();
        let again = pair.a.held.bundles[&photo].clone();
        pair.a.offer(pair.now, again);
        pair.run(limit / 10);
        pair.send(Kind::Emergency, 100);
        let has_come = |kind| move |pair: &Pair| pair.b.arrived.iter().any(|it| it.1.envelope.kind == kind);
        assert!(pair.run_until(seconds(2), has_come(Kind::Emergency)).is_some(), "at {rate_bps} bit/s");
        assert!(pair.run_until(limit, has_come(Kind::Bulk)).is_some(), "at {rate_bps} bit/s");
    }
}

#[test]
fn texts_do_not_hold_back_a_photo_that_starts_small() {
    let mut pair = Pair::up("carrier = 'satellite'\nrate_bps = 10000000\ndelay_ms = 300\nloss = 0.0");
    pair.set_cut(true);
    pair.send(Kind::Bulk, 400_000);
    pair.run(seconds(10));
    pair.set_cut(false);
    pair.run_until(seconds(20), Pair::is_up).unwrap();
    for turn in 0..1500 {
        pair.send(Kind::Normal, 200);
        (turn == 50).then(|| pair.send(Kind::Bulk, 400_000));
        pair.run(millis(20));
    }
    assert!(pair.b.arrived.iter().any(|it| it.1.envelope.kind == Kind::Bulk));
}
