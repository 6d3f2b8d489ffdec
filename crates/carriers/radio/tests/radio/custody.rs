//! A sender lets go only of what is on its neighbour's disk, through slow disks and restarts.

use std::time::Duration;

use harbor_bundle::Kind;
use harbor_radio::ModemEvent;
use harbor_region::ChannelId;
use rand::RngExt;

use crate::rig::{Rig, region, secs};

#[test]
fn custody_waits_for_a_slow_disk_and_costs_no_second_copy() {
    for delay in [0, 6, 8, 39, 41, 500, 4000, 30_000].map(Duration::from_millis) {
        for kind in [Kind::Emergency, Kind::Normal] {
            let mut rig = Rig::pair(1, |_| {});
            rig.hosts[1].disk_delay = delay;
            rig.send(0, 1, kind, 100);
            assert!(rig.run_until(secs(10), |rig| !rig.hosts[1].arrived.is_empty()));
            rig.run(delay);
            assert!(rig.hosts[0].handed.is_empty());
            rig.finish(secs(10));
            assert_eq!(rig.hosts[1].arrived.len(), 1, "{kind:?} with a disk of {delay:?}");
        }
    }
}

#[test]
fn a_slow_disk_on_a_lossy_channel_only_delays() {
    for (seed, delay_ms) in (0..).zip([50, 2000, 20_000].repeat(10)) {
        let mut rig = Rig::pair(seed, |channel| channel.loss = 0.2);
        rig.hosts[1].disk_delay = Duration::from_millis(delay_ms);
        rig.send_mixture(0, 1);
        rig.send_texts(0, 1, 300);
        rig.finish(secs(1800));
    }
}

#[test]
fn a_disk_that_never_answers_gets_no_custody() {
    let mut rig = Rig::pair(1, |_| {});
    rig.hosts[1].disk_delay = Duration::MAX;
    rig.send_mixture(0, 1);
    rig.run(secs(1800));
    assert!(rig.hosts[0].handed.is_empty() && rig.hosts[0].returned.is_empty());
    assert!(!rig.hosts[0].passed.is_empty());

    rig.kill(1);
    rig.hosts[1].disk_delay = Duration::ZERO;
    rig.start(1);
    rig.finish(secs(900));
}

#[test]
fn a_refusal_returns_just_that_bundle() {
    for (seed, (frame_bytes, delay_ms)) in (0..).zip([(200, 2), (200, 3000), (32, 2), (32, 3000), (2048, 2)])
    {
        let mut rig = Rig::pair(seed, |channel| channel.frame_bytes = frame_bytes);
        rig.hosts[1].disk_delay = Duration::from_millis(delay_ms);
        rig.hosts[1].refuses = |bundle| bundle.envelope.sealed.len() == 9;
        let mut refused = Vec::new();
        for place in 0..50 {
            let is_refused = [0, 7, 8, 30, 49].contains(&place);
            let id = rig.send(0, 1, Kind::Normal, 8 + usize::from(is_refused));
            refused.extend(is_refused.then_some(id));
        }
        rig.run(secs(120));
        let sender = &rig.hosts[0];
        assert_eq!(sender.handed.len(), 45);
        assert!(refused.iter().all(|id| sender.returned.contains(id)));
        assert!(sender.returned.iter().all(|id| refused.contains(id)));

        rig.hosts[1].refuses = |_| false;
        rig.finish(secs(600));
    }
}

#[test]
fn a_neighbour_too_full_for_texts_still_takes_emergencies() {
    let mut rig = Rig::pair(1, |_| {});
    rig.hosts[1].refuses = |bundle| bundle.envelope.kind != Kind::Emergency;
    rig.send_texts(0, 1, 30);
    rig.run(secs(3600));

    let emergency = rig.send(0, 1, Kind::Emergency, 100);
    assert!(rig.run_until(secs(2), |rig| rig.wait_of(emergency).is_some()));
}

#[test]
fn a_released_bundle_is_not_sent() {
    let mut rig = Rig::pair(1, |_| {});
    rig.send_texts(0, 1, 500);
    rig.run(Duration::ZERO);
    let last_ticket = *rig.hosts[0].queues.held.keys().nth(199).expect("a ticket");
    rig.hosts[0].queues.held.retain(|&ticket, _| ticket <= last_ticket);
    rig.run(secs(600));
    assert_eq!((rig.hosts[0].handed.len(), rig.hosts[1].arrived.len()), (200, 200));
    assert_eq!(rig.hosts[0].deadline(), None);
}

#[test]
fn either_end_may_restart_at_any_point() {
    // An exchange takes under 25 s, and the step is shorter than the shortest frame.
    for (seed, at_ms) in (0..).zip((0..25_000).step_by(41)) {
        for node in [0, 1] {
            let mut rig = Rig::pair(seed, |_| {});
            rig.hosts[1].disk_delay = Duration::from_millis([2, 300][seed as usize % 2]);
            rig.send_mixture(0, 1);
            rig.run(Duration::from_millis(at_ms));
            rig.kill(node);
            rig.run(secs([0, 1, 40][seed as usize % 3]));
            rig.start(node);
            rig.finish(secs(300));
        }
    }
}

#[test]
fn a_chain_of_nodes_that_keep_restarting_loses_nothing() {
    for seed in 0..40 {
        let mut region = region(&[&[0, 1, 2], &[1, 2, 3], &[3, 4]]);
        region.channels.iter_mut().for_each(|channel| channel.loss = 0.1);
        let mut rig = Rig::new(region, seed);
        for _ in 0..30 {
            let (from, node) = (rig.rng.random_range(0..5), rig.rng.random_range(0..5));
            let to = (from + rig.rng.random_range(1..5)) % 5;
            let [up, down] = [(); 2].map(|()| Duration::from_millis(rig.rng.random_range(0..15_000)));
            rig.send_texts(from, to, 5);
            rig.send(from, to, Kind::Emergency, 100);
            rig.run(up);
            rig.kill(node);
            rig.run(down);
            rig.start(node);
        }
        rig.finish(secs(1800));
    }
}

#[test]
fn a_modem_that_is_unplugged_returns_the_bundles_that_awaited_word_of_custody() {
    let mut rig = Rig::pair(1, |_| {});
    rig.hosts[1].disk_delay = secs(20);
    let text = rig.send(0, 1, Kind::Normal, 100);
    rig.run(secs(5));
    assert_eq!(rig.hosts[1].arrived.len(), 1);
    let now = rig.now;
    rig.radio(0).handle_modem(now, ChannelId(0), ModemEvent::Detached);
    rig.drive(0);
    assert_eq!(rig.hosts[0].returned, [text]);
    assert!(rig.hosts[0].passed.is_empty());
}

#[test]
fn a_restarted_sender_whose_nonce_is_remembered_gets_through() {
    for (seed, kind) in (0..).zip([Kind::Emergency, Kind::Normal, Kind::Bulk].repeat(4)) {
        let mut rig = Rig::pair(seed, |_| {});
        for life in 0..2 {
            rig.kill(0);
            rig.start_with_seed(0, seed);
            rig.send(0, 1, kind, 300);
            // The second life's batch loses a fragment, so only its nonce tells it from the first's.
            let mut has_lost = life == 0;
            rig.meddler = Some(Box::new(move |_, frame, _| {
                let is_lost = frame.len() > 190 && !std::mem::replace(&mut has_lost, true);
                if is_lost { Vec::new() } else { vec![frame] }
            }));
            rig.finish(secs(60));
        }
    }
}
