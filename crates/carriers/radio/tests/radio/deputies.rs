//! A lost frame costs an emergency no repeat: a twin takes what its addressee missed, and an unread answer is asked after.

use harbor_bundle::Kind;
use harbor_carrier::ContactState;
use harbor_region::ModemKind;

use crate::rig::{Rig, region, secs};

/// Every answer is shorter than this, and every emergency longer.
const SEALED_BYTES: usize = 50;

/// From 0 to 3 by way of 1, whose twin is 2.
fn bridges(kind: ModemKind, seed: u64, loss: f64) -> Rig {
    let mut region = region(&[&[0, 1, 2], &[1, 2, 3]]);
    region.channels.iter_mut().for_each(|channel| channel.loss = loss);
    region.equip(kind);
    Rig::new(region, seed)
}

fn emergencies_from(rig: &Rig, member: usize) -> usize {
    rig.frames.iter().filter(|sent| sent.sender == member && sent.frame.len() > SEALED_BYTES).count()
}

#[test]
fn a_twin_takes_the_emergency_that_its_addressee_missed() {
    for kind in [ModemKind::Sx1262, ModemKind::MeshCore] {
        let mut rig = bridges(kind, 1, 0.0);
        rig.garbles = |node, _| node == 1;
        rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
        rig.finish(secs(3));
        assert_eq!((rig.hosts[1].arrived.len(), rig.hosts[2].arrived.len()), (0, 1), "{kind:?}");
        assert_eq!(rig.frames.iter().filter(|sent| sent.frame.len() > SEALED_BYTES).count(), 2, "{kind:?}");
    }
}

#[test]
fn a_twin_that_senses_the_answer_takes_nothing_even_if_it_is_never_told_of_that_frame() {
    for kind in [ModemKind::Sx1262, ModemKind::MeshCore] {
        for disk_ms in [1, 10, 500] {
            let mut rig = bridges(kind, 1, 0.0);
            rig.hosts[1].disk_delay = secs(disk_ms) / 1000;
            rig.meddler = Some(Box::new(|node, frame, _| {
                Vec::from_iter((node != 2 || frame.len() > SEALED_BYTES).then_some(frame))
            }));
            rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
            rig.finish(secs(10));
            rig.run(secs(10));
            assert!(rig.hosts[2].arrived.is_empty(), "{kind:?}, {disk_ms} ms");
        }
    }
}

#[test]
fn a_dead_addressee_is_found_out_though_its_twin_answers_for_it() {
    let mut rig = bridges(ModemKind::Sx1262, 1, 0.0);
    rig.kill(1);
    for _ in 0..3 {
        rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
        rig.finish(secs(2));
    }
    assert!(rig.run_until(secs(30), |rig| rig.hosts[0].found(1, ContactState::Down).is_some()));
}

#[test]
fn a_twin_takes_nothing_that_an_insider_has_altered() {
    let mut rig = bridges(ModemKind::Sx1262, 1, 0.0);
    rig.kill(1);
    let (insider, mut byte) = (rig.insider(), 0);
    rig.meddler = Some(Box::new(move |_, frame, _| {
        let mut frame = frame.to_vec();
        byte += 1;
        let place = frame.len().saturating_sub(8 + byte % SEALED_BYTES);
        frame[place] ^= 1;
        vec![insider(&frame)]
    }));
    rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
    rig.run(secs(30));
    assert!(emergencies_from(&rig, 0) > 3 && rig.hosts[2].arrived.is_empty());
}

#[test]
fn an_answer_that_could_not_be_read_is_asked_after_and_holds_up_nothing() {
    let mut rig = Rig::pair_of(ModemKind::Sx1262, 1, 0.0);
    rig.garbles = |node, _| node == 0;
    rig.send(0, 1, Kind::Emergency, SEALED_BYTES);
    rig.run(secs(1) / 10);
    let second = rig.send(0, 1, Kind::Emergency, SEALED_BYTES);
    assert!(rig.run_until(secs(1), |rig| rig.wait_of(second).is_some()));
    assert!(rig.hosts[0].handed.is_empty());
    rig.garbles = |_, _| false;
    rig.finish(secs(5));
    assert_eq!((emergencies_from(&rig, 0), rig.hosts[1].arrived.len()), (2, 2));
}

#[test]
fn noise_in_the_place_of_an_answer_costs_an_emergency_only_a_question() {
    let mut rig = Rig::pair_of(ModemKind::Sx1262, 1, 0.0);
    rig.garbles = |node, _| node == 1;
    rig.send(0, 1, Kind::Emergency, SEALED_BYTES);
    rig.run_until(secs(1), |rig| emergencies_from(rig, 0) == 1);
    rig.run(secs(75) / 1000);
    let now = rig.now;
    rig.radio(0).handle_modem(now, harbor_region::ChannelId(0), harbor_radio::ModemEvent::Garbled);
    rig.garbles = |_, _| false;
    rig.finish(secs(2));
    assert_eq!(rig.hosts[0].returned.len(), 1);
    assert!(rig.hosts[0].passed.is_empty());
}

#[test]
fn twins_on_lossy_channels_lose_nothing_and_seldom_both_take_one() {
    for seed in 0..5 {
        let mut rig = bridges(ModemKind::Sx1262, seed, 0.2);
        for _ in 0..100 {
            rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
            rig.run(secs(3));
        }
        rig.finish(secs(60));
        let [first, twin] = [1, 2].map(|node| rig.hosts[node].arrived.len());
        assert!(twin > 5 && first + twin < 110, "{first} and {twin}");
    }
}

#[test]
fn a_twin_takes_nothing_while_wrong_tags_keep_coming() {
    let mut rig = bridges(ModemKind::Sx1262, 1, 0.0);
    rig.garbles = |node, _| node == 1;
    rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
    rig.finish(secs(3));
    let mut frame = rig.frames.iter().find(|sent| sent.frame.len() > SEALED_BYTES).unwrap().frame.to_vec();
    for _ in 0..20 {
        frame[20] = frame[20].wrapping_add(1);
        rig.inject(2, rig.as_insider(&frame));
    }
    for (pause_s, taken) in [(5, 1), (3600, 2)] {
        rig.run(secs(pause_s));
        rig.kill(0);
        rig.hosts[0].queues.held.clear();
        rig.start(0);
        rig.send(0, 3, Kind::Emergency, SEALED_BYTES);
        rig.run(secs(3));
        assert_eq!(rig.hosts[2].arrived.len(), taken);
        rig.kill(0);
    }
}
