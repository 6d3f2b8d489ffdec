//! A modem with a small allowance spends it on bundles, and waits for a neighbour that has none left.

use std::time::Duration;

use harbor_bundle::{Kind, Standing};
use harbor_region::{Channel, Link, Medium, NodeKind};

use crate::rig::{Rig, id, node, region, secs};

const HOUR_S: u64 = 3600;

/// Short frames with a long preamble, so that a poll costs nearly as much as a piece: 15 frames in 10 minutes.
fn starve(channel: &mut Channel) {
    (channel.duty, channel.duty_window) = (0.01, secs(600));
    (channel.frame_bytes, channel.overhead) = (32, Duration::from_millis(300));
}

/// Nodes in a row that hear only their neighbours. The first is a gateway, with fiber to a relay.
fn row_from_gateway(seed: u64, members: &[usize], window: Duration) -> Rig {
    let mut region = region(&[members]);
    starve(&mut region.channels[0]);
    (region.channels[0].range_km, region.channels[0].duty_window) = (Some(1.5), window);
    region.nodes[0].kind = NodeKind::Gateway;
    region.nodes.push(node(members.len(), NodeKind::Relay));
    let (name, a, b, delay) = ("fiber".into(), id(0), id(members.len()), Duration::ZERO);
    region.links.push(Link {
        name,
        a,
        b,
        medium: Medium::Fiber,
        rate_bps: 1 << 30,
        delay,
        loss: 0.0,
        window: None,
    });
    let mut rig = Rig::new(region, seed);
    let (now, reach) = (rig.now, (0..=members.len()).map(|node| node == members.len()).collect::<Vec<_>>());
    rig.radio(0).set_reach(now, &reach);
    rig
}

#[test]
fn most_frames_through_a_relay_that_is_short_of_duty_carry_bundles() {
    for seed in 0..10 {
        let mut rig = row_from_gateway(seed, &[0, 1, 2], secs(600));
        rig.send_texts(0, 2, 30);
        rig.send_texts(2, 0, 30);
        rig.finish(secs(12 * HOUR_S));
        // Each text takes 64 bytes on each of two hops, in pieces of 28.
        let needed = 60 * 2 * 64 / 28;
        assert!(rig.frames.len() < 2 * needed, "{} frames for {needed}", rig.frames.len());
    }
}

#[test]
fn an_emergency_that_needs_more_than_one_allowance_goes_on_where_it_stopped() {
    let mut rig = row_from_gateway(1, &[0, 1], secs(400));
    rig.send(0, 1, Kind::Emergency, 350);
    rig.finish(secs(HOUR_S));
    assert!(rig.hosts[0].returned.is_empty());
}

#[test]
fn a_neighbour_that_has_spent_its_duty_is_not_taken_for_dead() {
    for kind in [Kind::Emergency, Kind::Normal] {
        let mut rig = Rig::pair(1, starve);
        (0..4).for_each(|_| _ = rig.send(1, 0, Kind::Emergency, 120));
        rig.run(secs(60));
        rig.send(0, 1, kind, 20);
        rig.finish(secs(2 * HOUR_S));
        assert!(rig.hosts[0].returned.is_empty(), "{kind:?}");
    }
}

#[test]
fn a_dead_neighbour_is_given_up_on_and_its_probes_leave_duty_for_others() {
    let mut region = region(&[&[0, 1, 2]]);
    starve(&mut region.channels[0]);
    let mut rig = Rig::new(region, 1);
    rig.send_texts(1, 0, 3);
    rig.finish(secs(HOUR_S));
    rig.kill(1);
    rig.send(0, 1, Kind::Normal, 20);
    assert!(rig.run_until(secs(HOUR_S), |rig| !rig.hosts[0].returned.is_empty()));
    let frames = rig.frames.len();
    rig.run(secs(HOUR_S));
    assert!(rig.frames.len() - frames <= 15, "{} frames in an hour", rig.frames.len() - frames);
}

#[test]
fn a_slow_disk_costs_no_second_answer() {
    let mut rig = Rig::pair(1, starve);
    rig.hosts[1].disk_delay = Duration::from_millis(400);
    let frames = rig.frames.len();
    rig.send(0, 1, Kind::Normal, 10);
    rig.finish(secs(60));
    assert_eq!(rig.frames.len() - frames, 2);
}

#[test]
fn a_text_passes_second_copies_of_old_emergencies_and_not_of_new_ones() {
    for (age_s, passes) in [(60, false), (2 * HOUR_S, true)] {
        let mut rig = Rig::pair(1, starve);
        for _ in 0..10 {
            let mut copy = rig.bundle(1, Kind::Emergency, 60);
            (copy.age, copy.route.standing) = (secs(age_s), Standing::Repair);
            rig.submit(0, copy);
        }
        let text = rig.send(0, 1, Kind::Normal, 60);
        rig.finish(secs(3 * HOUR_S));
        assert_eq!(rig.wait_of(text) < Some(secs(60)), passes);
    }
}

#[test]
fn fiber_that_comes_and_goes_takes_little_duty() {
    let mut rig = row_from_gateway(1, &[0, 1], secs(600));
    let frames = rig.frames.len();
    for minute in 0..60 {
        let now = rig.now;
        rig.radio(0).set_reach(now, &[true, false, minute % 2 == 1]);
        rig.send(1, 0, Kind::Receipt, 1);
        rig.run(secs(60));
    }
    let notices = rig.frames[frames..].iter().filter(|frame| frame.sender == 0 && frame.frame.len() == 12);
    assert!((1..=7).contains(&notices.count()));
}
