//! Bundles arrive unchanged, whatever they are and whatever the channel does to frames.

use std::time::Duration;

use harbor_bundle::{Bundle, Counting, Deferral, Kind, Lifetime, Route, Standing};
use harbor_region::{NodeKind, Region};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{Rig, id, node, region, secs};

/// Spread evenly over the powers of two, with both ends likely.
fn any_size(rig: &mut Rig, most: usize) -> usize {
    let size = rig.rng.random_range(0..=most) >> rig.rng.random_range(0..=most.ilog2());
    *[0, most, size, size, size, size].choose(&mut rig.rng).expect("a size")
}

/// For node 1, with any of so many nodes as its home.
fn any_bundle(rig: &mut Rig, nodes: usize) -> Bundle {
    let kind = *Kind::ALL.choose(&mut rig.rng).expect("a kind");
    let size = any_size(rig, kind.largest_sealed_bytes().min(10_000));
    let mut bundle = rig.bundle(1, kind, size);
    bundle.age = Duration::from_millis(any_size(rig, 4_000_000_000) as u64);
    if rig.rng.random() {
        bundle.envelope.to.home = id(any_size(rig, nodes - 1));
        bundle.envelope.lifetime = Lifetime(rig.rng.random());
    }
    let (rng, route) = (&mut rig.rng, &mut bundle.route);
    (route.standing, route.overland) = (*Standing::ALL.choose(rng).expect("a standing"), rng.random());
    if rng.random() {
        (route.deferral, route.budget.metered) = (Deferral(rng.random_range(0..40)), rng.random_range(0..16));
        (route.redirects, route.budget.links) = (rng.random_range(0..4), rng.random());
    }
    bundle
}

fn check_any_bundles(region: Region, seed: u64, count: usize) {
    let nodes = region.nodes.len();
    let mut rig = Rig::new(region, seed);
    let (sent, sent_at): (Vec<_>, _) = ((0..count).map(|_| any_bundle(&mut rig, nodes)).collect(), rig.now);
    for bundle in &sent {
        rig.submit(0, bundle.clone());
    }
    rig.finish(secs(3600));
    assert_eq!(rig.hosts[1].arrived.len(), count);
    for (at, from, bundle) in &rig.hosts[1].arrived {
        let original = sent.iter().find(|sent| sent.envelope == bundle.envelope).expect("its original");
        let budget = harbor_bundle::Budget { links: u8::MAX, ..original.route.budget };
        assert_eq!((*from, &bundle.route), (id(0), &Route { budget, ..original.route.clone() }));
        let least = original.age.mul_f64(0.98).saturating_sub(secs(5));
        assert!((least..=original.age + (*at - sent_at)).contains(&bundle.age), "{:?}", bundle.age);
    }
}

#[test]
fn any_bundle_arrives_once_and_unchanged_at_any_frame_size() {
    for (seed, frame_bytes) in (0..).zip([32, 33, 47, 64, 131, 132, 200, 255, 256, 1000, 2048].repeat(4)) {
        let mut region = region(&[&[0, 1]]);
        region.channels[0].frame_bytes = frame_bytes;
        check_any_bundles(region, seed, 60);
    }
}

#[test]
fn any_home_in_a_large_region_is_named_exactly() {
    let mut region = region(&[&[0, 1]]);
    let kind = |number| if number % 7 == 0 { NodeKind::Gateway } else { NodeKind::Radio };
    region.nodes.extend((2..5000).map(|number| node(number, kind(number))));
    check_any_bundles(region, 1, 400);
}

#[test]
fn a_large_bundle_crosses_a_lossy_channel_at_any_frame_size() {
    for (seed, frame_bytes) in (0..).zip([32, 200, 2048]) {
        let mut rig = Rig::pair(seed, |channel| (channel.frame_bytes, channel.loss) = (frame_bytes, 0.05));
        rig.send(0, 1, Kind::Bulk, 200_000);
        rig.finish(secs(3600));
        assert!(rig.airs[0].air.totals().bytes < 300_000, "only what was lost is resent");
    }
}

#[test]
fn every_length_around_a_frames_end_arrives() {
    let mut rig = Rig::pair(1, |channel| channel.frame_bytes = 32);
    for bytes in (0..130).chain(3500..3650) {
        rig.send(0, 1, Kind::Normal, bytes);
        rig.finish(secs(120));
    }
}

#[test]
fn loss_only_delays() {
    for (seed, (loss, burst)) in (0..).zip([(0.05, 1.0), (0.3, 1.0), (0.5, 1.0), (0.2, 8.0)].repeat(25)) {
        let mut rig = Rig::pair(seed, |channel| (channel.loss, channel.burst) = (loss, burst));
        rig.send_mixture(0, 1);
        rig.send_mixture(1, 0);
        rig.finish(secs(1800));
    }
}

#[test]
fn loss_far_beyond_the_plans_only_delays() {
    for seed in 0..25 {
        let mut rig = Rig::pair(seed, |_| {});
        rig.airs[0].air.set_loss(rig.now, 0.4);
        rig.send_mixture(0, 1);
        rig.finish(secs(3600));
    }
}

#[test]
fn duplicated_frames_deliver_nothing_twice() {
    for seed in 0..20 {
        let mut rig = Rig::pair(seed, |_| {});
        rig.meddler = Some(Box::new(|_, frame, rng| vec![frame; rng.random_range(1..4)]));
        rig.send_mixture(0, 1);
        rig.finish(secs(600));
        assert_eq!(rig.hosts[1].arrived.len(), rig.hosts[0].handed.len());
    }
}

#[test]
fn the_rest_of_a_dead_batch_does_not_age_a_new_one() {
    for seed in 0..40 {
        let mut rig = Rig::pair(seed, |_| {});
        // The receiver misses the batch's start, and the sender dies before it can resend that.
        let frames = rig.frames.len();
        rig.airs[0].air.set_cut(rig.now, true);
        rig.send(0, 1, Kind::Normal, 700);
        assert!(rig.run_until(secs(10), |rig| rig.frames.len() == frames + 2));
        rig.airs[0].air.set_cut(rig.now, false);
        assert!(rig.run_until(secs(10), |rig| rig.frames.len() == frames + 3));
        rig.hosts[0].queues.held.clear();
        rig.kill(0);
        rig.run(secs(86_400));
        rig.start(0);
        let text = rig.send(0, 1, Kind::Normal, 60);
        assert!(rig.run_until(secs(60), |rig| rig.wait_of(text).is_some()));
        assert!(rig.hosts[1].delivered[0].1.age < secs(60));
    }
}

#[test]
fn two_nodes_whose_polls_cross_do_not_keep_answering_at_once() {
    for (seed, at_ms) in (0..).zip((0..600).step_by(7)) {
        let mut rig = Rig::pair(seed, |channel| channel.overhead = Duration::from_millis(300));
        rig.send(0, 1, Kind::Normal, 60);
        rig.run(Duration::from_millis(at_ms + 20));
        rig.send(1, 0, Kind::Normal, 60);
        let frames = rig.frames.len();
        rig.finish(secs(120));
        assert!(rig.frames[frames..].iter().all(|frame| !frame.collided), "at {at_ms} ms");
    }
}

#[test]
fn two_nodes_that_start_long_turns_at_one_instant_fall_out_of_step() {
    for (seed, duty) in (0..).zip([1.0, 0.0005].repeat(40)) {
        let mut rig = Rig::pair(seed, |channel| {
            (channel.rate_bps, channel.frame_bytes) = (50_000, 32);
            (channel.overhead, channel.duty) = (Duration::from_millis(5), duty);
        });
        rig.send_texts(0, 1, 12);
        rig.run(Duration::from_millis(seed / 2));
        rig.send_texts(1, 0, 12);
        rig.finish(secs(60));
        assert!(rig.hosts.iter().all(|host| host.has_given_none_back()));
    }
}

/// A clean channel has no chance losses to break a pattern in which every turn spoils another.
#[test]
fn nodes_with_long_bundles_for_each_other_never_stay_in_step() {
    let mut jammed = 0;
    for seed in 0..1500 {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut region = region(&[&[0, 1, 2, 3][..dice.random_range(2..5)]]);
        let (channel, count) = (&mut region.channels[0], region.nodes.len());
        channel.rate_bps = *[3000, 9600, 50_000].choose(dice).unwrap();
        channel.frame_bytes = *[32, 51, 127, 255].choose(dice).unwrap();
        channel.overhead = Duration::from_millis(*[5, 5, 40, 300].choose(dice).unwrap());
        let is_hidden = dice.random_bool(0.3);
        channel.range_km = is_hidden.then_some(1.5);
        let mut rig = Rig::new(region, seed);
        for from in 0..count {
            let to =
                *[from ^ 1, from + 1].choose(dice).filter(|&&to| to < count).unwrap_or(&from.abs_diff(1));
            rig.send(from, to, Kind::Normal, dice.random_range(20..6000));
            rig.run(Duration::from_millis(dice.random_range(0..1500)));
        }
        rig.finish(secs(3600));
        // A hidden sender is now and then jammed for long enough to give up.
        if rig.hosts.iter().any(|host| !host.has_given_none_back()) {
            jammed += 1;
            assert!(is_hidden && count > 2 && jammed <= 5);
        }
    }
}

#[test]
fn an_age_stays_whole_however_long_its_batch_waits_to_be_sent_again() {
    for (seed, kind) in (0..6).zip([Kind::Normal, Kind::Emergency, Kind::Bulk].repeat(2)) {
        let mut rig = Rig::pair(seed, |it| (it.loss, it.duty, it.duty_window) = (0.3, 0.01, secs(600)));
        let sent_at = rig.now;
        for number in 0..150 {
            let mut bundle = rig.bundle(1, kind, 60 + number);
            (bundle.route.counting, bundle.age) = (Counting::Whole, secs(36_000 + number as u64));
            rig.submit(0, bundle);
        }
        rig.finish(secs(200_000));
        for (at, _, bundle) in &rig.hosts[1].arrived {
            let truth = secs(36_000 + bundle.envelope.sealed.len() as u64 - 60) + (*at - sent_at);
            assert_eq!(bundle.route.counting, Counting::Whole);
            assert!(truth - bundle.age < secs(60), "{kind:?}: {:?} of {truth:?}", bundle.age);
        }
    }
}
