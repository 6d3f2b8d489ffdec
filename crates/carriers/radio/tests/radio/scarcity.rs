//! A modem with a small allowance spends it on bundles, and waits for a neighbour that has none left.

use std::time::Duration;

use harbor_bundle::{Deferral, Kind};
use harbor_modem::Statement;
use harbor_radio::ModemEvent;
use harbor_region::{Channel, ChannelId};

use crate::rig::{Rig, region, secs};

const HOUR_S: u64 = 3600;

/// Short frames with a long preamble, so that a poll costs nearly as much as a piece: 15 frames in 10 minutes.
fn starve(channel: &mut Channel) {
    (channel.duty, channel.duty_window) = (0.01, secs(600));
    (channel.frame_bytes, channel.overhead) = (32, Duration::from_millis(300));
}

/// Nodes in a row that hear only their neighbours.
fn row(seed: u64, members: &[usize], window: Duration) -> Rig {
    let mut region = region(&[members]);
    starve(&mut region.channels[0]);
    (region.channels[0].range_km, region.channels[0].duty_window) = (Some(1.5), window);
    Rig::new(region, seed)
}

#[test]
fn most_frames_through_a_relay_that_is_short_of_duty_carry_bundles() {
    for seed in 0..10 {
        let mut rig = row(seed, &[0, 1, 2], secs(600));
        for bytes in 45..75 {
            rig.send(0, 2, Kind::Normal, bytes);
            rig.send(2, 0, Kind::Normal, bytes);
        }
        rig.finish(secs(12 * HOUR_S));
        // Each text takes about 64 bytes on each of two hops, in fragments of 27.
        let needed = 60 * 2 * 64 / 27;
        assert!(rig.frames.len() < 2 * needed, "{} frames for {needed}", rig.frames.len());
    }
}

#[test]
fn an_emergency_that_needs_more_than_one_allowance_goes_on_where_it_stopped() {
    let mut rig = row(1, &[0, 1], secs(400));
    rig.send(0, 1, Kind::Emergency, 350);
    rig.finish(secs(HOUR_S));
    assert!(rig.hosts[0].has_given_none_back());
}

#[test]
fn a_neighbour_that_has_spent_its_duty_is_not_taken_for_dead() {
    for kind in [Kind::Emergency, Kind::Normal] {
        let mut rig = Rig::pair(1, starve);
        (0..4).for_each(|_| _ = rig.send(1, 0, Kind::Emergency, 120));
        rig.run(secs(60));
        rig.send(0, 1, kind, 20);
        rig.finish(secs(2 * HOUR_S));
        assert!(rig.hosts[0].has_given_none_back(), "{kind:?}");
    }
}

#[test]
fn a_neighbour_that_dies_with_its_duty_spent_is_soon_given_up_on() {
    for seed in 0..5 {
        let mut rig = Rig::pair(seed, |channel| channel.duty = 0.01);
        for _ in 0..120 {
            rig.send(1, 0, Kind::Emergency, 100);
            rig.run(secs(1));
        }
        rig.kill(1);
        let emergency = rig.send(0, 1, Kind::Emergency, 20);
        assert!(rig.run_until(secs(150), |rig| rig.hosts[0].returned == [emergency]), "seed {seed}");
    }
}

#[test]
fn emergencies_for_dead_neighbours_leave_duty_for_a_live_one_where_losses_come_in_runs() {
    let mut region = region(&[&[0, 1, 2, 3, 4]]);
    let channel = &mut region.channels[0];
    (channel.duty, channel.loss, channel.burst) = (0.01, 0.05, 3.0);
    let mut rig = Rig::new(region, 1);
    for dead in 1..4 {
        rig.kill(dead);
        rig.send(0, dead, Kind::Emergency, 120);
    }
    rig.run(secs(180));
    assert_eq!(rig.hosts[0].returned.len(), 3);
    let text = rig.send(0, 4, Kind::Normal, 40);
    assert!(rig.run_until(secs(150), |rig| rig.wait_of(text).is_some()));
}

#[test]
fn a_text_takes_the_duty_that_a_deferred_backlog_has_left() {
    let mut rig = Rig::pair(1, |channel| channel.duty = 0.01);
    for _ in 0..300 {
        let mut bundle = rig.bundle(1, Kind::Normal, 100);
        bundle.route.deferral = Deferral::at_least(secs(2 * HOUR_S));
        rig.submit(0, bundle);
    }
    rig.run(secs(60));
    for has_new_plan in [false, true, false] {
        if has_new_plan {
            let now = rig.now;
            let Some(ModemEvent::Duty(statement)) = rig.radio(0).statements(now, ChannelId(0)).next() else {
                panic!("no duty")
            };
            rig.kill(0);
            rig.start(0);
            rig.radio(0).handle_modem(now, ChannelId(0), ModemEvent::Duty(statement));
        }
        let text = rig.send(0, 1, Kind::Normal, 40);
        assert!(rig.run_until(secs(60), |rig| rig.wait_of(text).is_some()));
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
fn a_modem_that_has_lost_its_record_keeps_what_it_has_for_emergencies() {
    let mut rig = Rig::pair(1, |channel| channel.duty = 0.1);
    let (now, statement) = (rig.now, Statement { allowance: Some(secs(18)), lumps: Vec::new() });
    rig.radio(0).handle_modem(now, ChannelId(0), ModemEvent::Duty(statement));
    rig.send_texts(0, 1, 200);
    rig.run(secs(300));
    let emergencies: Vec<_> = (0..50).map(|_| rig.send(0, 1, Kind::Emergency, 100)).collect();
    assert!(rig.run_until(secs(60), |rig| emergencies.iter().all(|&id| rig.wait_of(id).is_some())));
    assert_eq!(rig.hosts[1].delivered.len(), emergencies.len());
}

#[test]
fn only_a_modem_that_has_lost_its_record_says_hello_again() {
    let [sound, lost] = [324, 18].map(|allowance_s| {
        let mut rig = Rig::pair(1, |channel| channel.duty = 0.1);
        let (now, statement) = (rig.now, Statement { allowance: Some(secs(allowance_s)), lumps: Vec::new() });
        rig.radio(0).handle_modem(now, ChannelId(0), ModemEvent::Duty(statement));
        let hello_bytes = |rig: &mut Rig| rig.radio(0).stats(now).air_bytes.get("news").copied().unwrap_or(0);
        let at_start = hello_bytes(&mut rig);
        rig.watch_hearing(0);
        rig.run(secs(3600));
        (hello_bytes(&mut rig) - at_start) / (at_start / 2)
    });
    assert_eq!([sound, lost], [0, 2]);
}

#[test]
fn duty_is_kept_from_receipts_only_while_the_channel_carries_texts() {
    for others_go_on in [false, true] {
        let mut region = region(&[&[0, 1, 2]]);
        region.channels[0].duty = 0.1;
        let mut rig = Rig::new(region, 1);
        rig.send_texts(0, 1, 200);
        rig.finish(secs(60));
        let receipt = rig.send(0, 1, Kind::Receipt, 18);
        for _ in 0..6 {
            rig.send_texts(2, 1, if others_go_on { 40 } else { 0 });
            rig.run(secs(20));
        }
        assert_eq!(rig.wait_of(receipt).is_none(), others_go_on);
    }
}

#[test]
fn a_long_queue_leaves_no_duty_idle_but_the_reserves() {
    let mut rig = Rig::pair(1, |channel| {
        (channel.duty, channel.duty_window) = (0.01, secs(600));
        (channel.frame_bytes, channel.overhead) = (51, Duration::from_millis(60));
    });
    rig.run(secs(300));
    (0..40).for_each(|_| _ = rig.send(0, 1, Kind::Normal, 2000));
    rig.run(secs(12 * HOUR_S));
    // All that texts may spend is about 1,700 frames, with their answers.
    assert!(rig.frames.len() > 1550, "{} frames", rig.frames.len());
}
