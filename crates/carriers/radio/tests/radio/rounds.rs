//! Taking turns on a channel where some member hears all others.

use std::f64::consts::TAU;

use bytes::Bytes;
use harbor_bundle::{Bundle, BundleId, Kind};
use harbor_carrier::ContactState::Suspect;
use harbor_physics::Transmission;
use harbor_region::ModemKind;

use crate::rig::{MODEMS, Rig, region, secs};

const NOISE: &[u8] = &[7; 12];

/// Nodes 0 and 1 hear everyone. The others stand round them, and each is hidden from the far side.
fn town(members: usize, kind: ModemKind, seed: u64) -> Rig {
    let mut region = region(&[&Vec::from_iter(0..members)]);
    for (number, node) in region.nodes.iter_mut().enumerate() {
        let (angle, km) = (TAU * 0.618 * number as f64, if number < 2 { 0.5 } else { 5.0 });
        (node.x_km, node.y_km) = (km * angle.cos(), km * angle.sin());
    }
    (region.channels[0].range_km, region.channels[0].loss) = (Some(8.0), 0.05);
    region.equip(kind);
    let mut rig = Rig::new(region, seed);
    rig.run(secs(60));
    rig
}

/// One from each house, to each hub in turn.
fn all_send(rig: &mut Rig, kind: Kind) -> Vec<BundleId> {
    (2..rig.hosts.len()).map(|house| rig.send(house, house % 2, kind, 60)).collect()
}

fn send_aged(rig: &mut Rig, from: usize, count: usize, age_s: u64) -> Vec<BundleId> {
    let send = |_| {
        let mut bundle = rig.bundle(0, Kind::Normal, 60);
        bundle.age = secs(age_s);
        rig.submit(from, bundle)
    };
    (0..count).map(send).collect()
}

fn have_come(rig: &Rig, ids: &[BundleId]) -> usize {
    ids.iter().filter(|&&id| rig.wait_of(id).is_some()).count()
}

#[test]
fn a_hundred_urgent_senders_at_once_do_not_jam_any_kind_of_modem() {
    for (modem, kind) in MODEMS.into_iter().flat_map(|it| [(it, Kind::Emergency), (it, Kind::UrgentReceipt)])
    {
        let mut rig = town(102, modem, 1);
        let before = rig.frames.len();
        all_send(&mut rig, kind);
        rig.finish(secs(900));
        let frames = rig.frames.len() - before;
        assert!(frames < 2500, "{frames} frames for {kind:?} on {modem:?}");
    }
}

#[test]
fn a_crowd_is_served_while_one_hub_is_dead_and_after_both_restart() {
    for seed in 0..4 {
        let mut rig = town(62, ModemKind::Sx1262, seed);
        let sent = all_send(&mut rig, Kind::Emergency);
        rig.run(secs(8));
        rig.kill(0);
        let to_the_other = Vec::from_iter(sent.into_iter().skip(1).step_by(2));
        assert!(rig.run_until(secs(90), |rig| have_come(rig, &to_the_other) == 30));
        all_send(&mut rig, Kind::Emergency);
        rig.kill(1);
        (0..2).for_each(|hub| rig.start(hub));
        rig.finish(secs(200));
    }
}

#[test]
fn an_emergency_waits_for_no_lap_once_the_crowd_has_gone() {
    let mut rig = town(102, ModemKind::Sx1262, 1);
    all_send(&mut rig, Kind::Emergency);
    rig.finish(secs(400));
    rig.run(secs(30));
    let sent = Vec::from_iter((2..22).map(|house| {
        let id = rig.send(house, 0, Kind::Emergency, 60);
        rig.finish(secs(20));
        id
    }));
    let late = sent.iter().filter(|&&id| rig.wait_of(id) > Some(secs(1))).count();
    assert!(late <= 5, "{late}");
}

#[test]
fn a_long_queue_of_old_texts_is_not_held_to_an_even_share_of_the_turns() {
    for seed in 0..4 {
        let mut rig = town(42, ModemKind::Sx1262, seed);
        let newer = Vec::from_iter((3..42).flat_map(|house| send_aged(&mut rig, house, 100, 0)));
        let older = send_aged(&mut rig, 2, 800, 1000);
        assert!(rig.run_until(secs(900), |rig| rig.hosts[2].queues.held.is_empty()));
        assert_eq!(have_come(&rig, &older), 800);
        // With even shares, all of those would have gone first.
        assert!(have_come(&rig, &newer) < newer.len() * 3 / 4);
    }
}

#[test]
fn a_begun_batch_of_newer_texts_holds_up_no_older_ones() {
    for seed in 0..8 {
        let mut rig = town(22, ModemKind::Sx1262, seed);
        send_aged(&mut rig, 2, 100, 0);
        // These cut its turn short.
        for _ in 0..3 {
            rig.run(secs(1));
            rig.send(2, 1, Kind::Emergency, 50);
        }
        let others = Vec::from_iter((3..22).flat_map(|house| send_aged(&mut rig, house, 200, 500)));
        let oldest = send_aged(&mut rig, 2, 20, 1000);
        assert!(rig.run_until(secs(3000), |rig| have_come(rig, &oldest) == oldest.len()));
        assert!(have_come(&rig, &others) < others.len() / 2, "newer texts went first, seed {seed}");
    }
}

#[test]
fn nobody_goes_on_waiting_for_the_old_texts_of_a_member_that_has_died() {
    let mut rig = town(102, ModemKind::Sx1262, 1);
    send_aged(&mut rig, 2, 800, 1000);
    rig.run(secs(30));
    rig.kill(2);
    let newer = Vec::from_iter((3..102).flat_map(|house| send_aged(&mut rig, house, 40, 0)));
    let before = rig.frames.len();
    assert!(rig.run_until(secs(900), |rig| rig.hosts[0].delivered.len() >= newer.len() / 2));
    let silent_laps =
        rig.frames[before..].windows(2).filter(|two| two[1].start - two[0].end > secs(1)).count();
    assert!(silent_laps < 15, "{silent_laps}");
}

fn all_in_earshot(kind: ModemKind) -> Rig {
    let mut region = region(&[&Vec::from_iter(0..152)]);
    region.equip(kind);
    let mut rig = Rig::new(region, 1);
    rig.run(secs(90));
    rig
}

/// Whether each of these houses gets a bundle through, while node 1's place sends the frame every second.
fn is_heard_through(mut rig: Rig, frame: &Bytes, kind: Kind) -> bool {
    rig.kill(1);
    let interrupt = |rig: &mut Rig| {
        rig.shout(1, frame.clone());
        rig.run(secs(1));
    };
    (0..12).for_each(|_| interrupt(&mut rig));
    [30, 61, 92, 123, 140].into_iter().all(|house| {
        let id = rig.send(house, 0, kind, 60);
        (0..120).any(|_| {
            interrupt(&mut rig);
            rig.wait_of(id).is_some()
        })
    })
}

#[test]
fn a_request_that_is_replayed_more_than_once_a_lap_shuts_out_no_emergency() {
    let replays = [(Kind::Emergency, 0), (Kind::Emergency, 10), (Kind::Normal, 0)];
    for modem in [ModemKind::Sx1262, ModemKind::MeshCore] {
        for (kind, age_s) in replays {
            for mut rig in [all_in_earshot(modem), town(152, modem, 1)] {
                rig.run(secs(200));
                let before = rig.frames.len();
                for _ in 0..30 {
                    let bundle = Bundle { age: secs(age_s), ..rig.bundle(0, kind, 60) };
                    rig.submit(2, bundle);
                }
                rig.finish(secs(300));
                let is_request = |it: &&Transmission| it.sender == 2 && it.frame.len() < 12;
                let request = rig.frames[before..].iter().find(is_request).unwrap().frame.clone();
                rig.run(secs(100));
                assert!(is_heard_through(rig, &request, Kind::Emergency), "{modem:?}, {kind:?}");
            }
        }
    }
}

#[test]
fn noise_that_comes_more_than_once_a_lap_shuts_out_no_text_where_all_hear_each_other() {
    let mut rig = all_in_earshot(ModemKind::Sx1262);
    rig.garbles = |_, frame| frame == NOISE;
    assert!(is_heard_through(rig, &Bytes::from_static(NOISE), Kind::Normal));
}

#[test]
fn steady_noise_shuts_out_no_text_among_hidden_members() {
    let mut rig = town(152, ModemKind::Sx1262, 1);
    rig.garbles = |_, frame| frame == NOISE;
    assert!(is_heard_through(rig, &Bytes::from_static(NOISE), Kind::Normal), "a text never left");
}

#[test]
fn an_emergency_for_a_dead_hub_waits_for_no_lap_and_nor_does_its_second_way() {
    for (modem, house) in MODEMS.into_iter().flat_map(|it| [(it, 2), (it, 41), (it, 80)]) {
        let mut rig = town(102, modem, house as u64);
        rig.run(secs(200));
        rig.kill(0);
        let before = rig.frames.len();
        rig.send(house, 0, Kind::Emergency, 60);
        assert!(rig.run_until(secs(600), |rig| rig.hosts[house].found(0, Suspect).is_some()));
        rig.hosts[house].queues.held.clear();
        let id = rig.send(house, 1, Kind::Emergency, 60);
        assert!(rig.run_until(secs(600), |rig| rig.wait_of(id).is_some()));
        // Twelve misses take most of this.
        let took = rig.now - rig.frames[before].start;
        assert!(took < secs(if modem == ModemKind::RNode { 40 } else { 15 }), "{took:?} on {modem:?}");
    }
}
