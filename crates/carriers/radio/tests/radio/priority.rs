//! Emergencies pass everything else, in the queue, on the channel and in the duty allowance.

use std::time::Duration;

use harbor_bundle::{Bundle, Kind};
use harbor_region::ModemKind;

use crate::rig::{Rig, region, secs};

#[test]
fn an_emergency_overtakes_a_long_turn_from_any_member_at_any_moment() {
    for (seed, at_ms) in (0..).zip((0..25_000).step_by(173)) {
        for (from, to) in [(0, 1), (1, 0), (2, 1), (2, 0)] {
            let mut rig = Rig::new(region(&[&[0, 1, 2, 3]]), seed);
            rig.send(0, 1, Kind::Bulk, 30_000);
            rig.send_texts(3, 2, 200);
            rig.run(Duration::from_millis(at_ms));
            let emergency = rig.send(from, to, Kind::Emergency, 100);
            // Five full frames' time: it may wait for one or two, and collide once.
            let is_prompt = rig.run_until(secs(3), |rig| rig.wait_of(emergency).is_some());
            assert!(is_prompt, "from {from} to {to} at {at_ms} ms");
        }
    }
}

#[test]
fn an_emergency_that_collides_with_a_turn_cuts_in_again() {
    for seed in 0..100 {
        let mut rig = Rig::new(region(&[&[0, 1, 2]]), seed);
        rig.send(0, 1, Kind::Bulk, 30_000);
        let frames = rig.frames.len();
        assert!(rig.run_until(secs(10), |rig| rig.frames.len() == frames + 5));
        // The turn's next frame has begun, and can't be sensed yet.
        rig.run(Duration::from_millis(15));
        let emergency = rig.send(2, 1, Kind::Emergency, 100);
        assert!(rig.run_until(secs(3), |rig| rig.wait_of(emergency).is_some()));
    }
}

#[test]
fn emergencies_from_every_member_at_once_all_arrive() {
    for seed in 0..20 {
        let mut rig = Rig::new(region(&[&(0..16).collect::<Vec<_>>()]), seed);
        (1..16).for_each(|from| _ = rig.send(from, 0, Kind::Emergency, 100));
        rig.finish(secs(60));
    }
}

#[test]
fn a_text_passes_bulk_that_is_under_way() {
    let mut rig = Rig::pair(1, |_| {});
    let bulk = rig.send(0, 1, Kind::Bulk, 100_000);
    rig.run(secs(10));
    let text = rig.send(0, 1, Kind::Normal, 60);
    assert!(rig.run_until(secs(30), |rig| rig.wait_of(text).is_some()));
    assert_eq!(rig.wait_of(bulk), None);
    rig.finish(secs(600));
}

#[test]
fn a_steady_trickle_of_emergencies_does_not_shut_texts_out() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    let texts = rig.send_texts(2, 1, 300);
    for _ in 0..300 {
        rig.send(0, 1, Kind::Emergency, 100);
        rig.run(secs(5));
    }
    assert!(texts.into_iter().all(|text| rig.wait_of(text).is_some()));
}

#[test]
fn texts_leave_duty_for_emergencies_and_go_on_in_the_next_hour() {
    for (seed, duty) in (0..).zip([0.01, 0.1].repeat(3)) {
        let mut rig = Rig::pair(seed, |channel| (channel.duty, channel.loss) = (duty, 0.05));
        let count = (duty * 25_000.0) as usize;
        rig.send_texts(0, 1, count);
        rig.send_texts(1, 0, count);
        rig.run(secs(1800));
        assert!(
            rig.hosts.iter().all(|host| !host.queues.held.is_empty()),
            "the texts want more than the allowance"
        );
        for from in [0, 1].repeat(5) {
            let emergency = rig.send(from, 1 - from, Kind::Emergency, 100);
            assert!(rig.run_until(secs(5), |rig| rig.wait_of(emergency).is_some()));
            rig.run(secs(60));
        }
        rig.finish(secs(3 * 3600));
    }
}

#[test]
fn a_node_that_forgot_what_it_spent_goes_on_once_its_modem_does() {
    let mut rig = Rig::pair(1, |channel| channel.duty = 0.01);
    rig.send_texts(0, 1, 400);
    rig.run(secs(600));
    rig.kill(0);
    rig.start(0);
    rig.finish(secs(4 * 3600));
}

#[test]
fn a_reply_does_not_wait_for_a_photo_that_is_coming_the_other_way() {
    for seed in 0..20 {
        let mut rig = Rig::pair(seed, |_| {});
        rig.send(0, 1, Kind::Bulk, 100_000);
        rig.run(secs(10 + seed));
        let reply = rig.send(1, 0, Kind::Normal, 60);
        assert!(rig.run_until(secs(10), |rig| rig.wait_of(reply).is_some()));
    }
}

#[test]
fn of_several_senders_the_one_with_the_oldest_texts_mostly_goes_first() {
    let mut rig = Rig::new(region(&[&[0, 1, 2, 3, 4]]), 1);
    for (from, age_s) in [(1, 100), (2, 2000), (3, 200), (4, 300)].repeat(600) {
        let text = Bundle { age: secs(age_s), ..rig.bundle(0, Kind::Normal, 60) };
        rig.submit(from, text);
    }
    assert!(rig.run_until(secs(900), |rig| rig.hosts[2].queues.held.is_empty()));
    assert!(rig.hosts[0].delivered.len() < 900, "{}", rig.hosts[0].delivered.len());
}

#[test]
fn receipts_and_bulk_leave_duty_for_texts_and_use_idle_air() {
    let mut rig = Rig::pair(1, |channel| channel.duty = 0.1);
    (0..100).for_each(|_| _ = rig.send(0, 1, Kind::Bulk, 4000));
    rig.run(secs(600));
    assert!(rig.airs[0].air.totals().airtime > secs(180));
    let texts = rig.send_texts(0, 1, 300);
    assert!(rig.run_until(secs(200), |rig| texts.iter().all(|&text| rig.wait_of(text).is_some())));
}

#[test]
fn urgent_receipts_do_not_slow_emergencies_however_many_wait() {
    let mut rig = Rig::new(region(&[&[0, 1, 2, 3]]), 1);
    (0..3000).for_each(|count| _ = rig.send(count % 3, 3, Kind::UrgentReceipt, 20));
    for from in [0, 1, 2].repeat(20) {
        let emergency = rig.send(from, 3, Kind::Emergency, 50);
        assert!(rig.run_until(secs(2), |rig| rig.wait_of(emergency).is_some()));
        rig.run(secs(1));
    }
}

#[test]
fn a_lone_emergencys_receipt_waits_for_no_company() {
    let mut rig = Rig::pair(1, |_| {});
    rig.send(0, 1, Kind::Emergency, 100);
    rig.finish(secs(1));
    rig.send(1, 0, Kind::UrgentReceipt, 20);
    rig.finish(secs(2));
}

#[test]
fn old_texts_are_not_starved_between_two_senders_that_cannot_hear_each_other() {
    let mean_wait_s = |age: Duration| {
        let waits = (0..8).map(|seed| {
            let mut region = region(&[&[0, 1, 2, 3, 4, 5]]);
            region.channels[0].range_km = Some(1.5);
            // The middle sender's neighbour is off the row, and hears only it.
            (region.nodes[5].x_km, region.nodes[5].y_km) = (2.0, 1.4);
            region.equip(ModemKind::Sx1262);
            let mut rig = Rig::new(region, seed);
            rig.run(secs(2 * 3600));
            let mut old = Vec::new();
            for _ in 0..10 {
                for _ in 0..30 {
                    let bundle = rig.bundle(5, Kind::Normal, 60);
                    old.push(rig.submit(2, Bundle { age, ..bundle }));
                }
                rig.run(secs(1));
                rig.send_texts(1, 0, 400);
                rig.send_texts(3, 4, 400);
                rig.run(secs(30));
            }
            rig.finish(secs(3600));
            old.iter().filter_map(|&id| rig.wait_of(id)).max().unwrap().as_secs()
        });
        waits.sum::<u64>() / 8
    };
    let [as_new, old] = [secs(300), secs(1800)].map(mean_wait_s);
    assert!(2 * old < as_new, "{old} s against {as_new} s");
}
