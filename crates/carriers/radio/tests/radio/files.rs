//! Files take many turns, so neither a fade nor a change of mind may waste them.

use harbor_bundle::Kind;
use harbor_carrier::ContactState::Down;

use crate::rig::{Rig, secs};

fn set_faded(rig: &mut Rig, is_faded: bool) {
    (0..2).for_each(|member| rig.airs[0].air.set_cut_from(rig.now, member, is_faded));
}

#[test]
fn a_file_goes_on_from_where_a_fade_stopped_it_even_if_its_receiver_restarts() {
    for restarts in [false, true] {
        let mut rig = Rig::pair(1, |channel| (channel.duty, channel.loss) = (1.0, 0.0));
        rig.send(0, 1, Kind::Bulk, 30_000);
        for spell in 0..8 {
            rig.run(secs(35));
            set_faded(&mut rig, true);
            rig.run(secs(25));
            if restarts && spell == 0 {
                rig.kill(1);
                rig.start(1);
            }
            set_faded(&mut rig, false);
        }
        assert!(rig.hosts[0].found(1, Down).is_some());
        assert_eq!(rig.hosts[1].delivered.len(), 1);
    }
}

#[test]
fn a_file_that_its_node_no_longer_wants_sent_comes_off_the_air() {
    let mut rig = Rig::pair(1, |channel| channel.duty = 1.0);
    rig.send(0, 1, Kind::Bulk, 500_000);
    rig.run(secs(30));
    rig.hosts[0].queues.held.clear();
    let next = rig.send(0, 1, Kind::Bulk, 600);
    assert!(rig.run_until(secs(60), |rig| rig.wait_of(next).is_some()));
}

#[test]
fn a_way_that_passes_only_short_frames_stays_down_for_longer_each_time() {
    let mut rig = Rig::pair(1, |channel| (channel.duty, channel.loss) = (1.0, 0.0));
    rig.meddler = Some(Box::new(|_, frame, _| if frame.len() > 40 { Vec::new() } else { vec![frame] }));
    rig.send(0, 1, Kind::Emergency, 100);
    for _ in 0..60 {
        rig.send(1, 0, Kind::Receipt, 16);
        rig.run(secs(5));
    }
    let downs = rig.hosts[0].changes.iter().filter(|change| change.2 == Down).count();
    assert!((2..=8).contains(&downs), "{downs}");
    rig.meddler = None;
    rig.finish(secs(120));
}

/// The bytes that the first node has put on the air.
fn air_bytes(rig: &mut Rig) -> u64 {
    let now = rig.now;
    rig.radio(0).stats(now).air_bytes.values().sum()
}

#[test]
fn a_file_goes_on_after_others_of_its_lane_have_gone_first() {
    for others in 1..=5 {
        let mut rig = Rig::pair(1, |channel| (channel.duty, channel.loss) = (1.0, 0.0));
        rig.send(0, 1, Kind::Bulk, 30_000);
        rig.run(secs(70));
        let (_, (since, file)) = rig.hosts[0].queues.held.pop_first().unwrap();
        for _ in 0..others {
            let other = rig.send(0, 1, Kind::Bulk, 2000);
            assert!(rig.run_until(secs(120), |rig| rig.wait_of(other).is_some()));
        }
        let (before, now) = (air_bytes(&mut rig), rig.now);
        rig.hosts[0].hold(since, file, now);
        rig.finish(secs(300));
        assert!(air_bytes(&mut rig) - before < 20_000, "it started again after {others}");
    }
}

/// With what it last gave to keep.
fn restart(rig: &mut Rig, node: usize, remnants: &[u8]) {
    rig.kill(node);
    let held = std::mem::take(&mut rig.hosts[node].queues.held);
    rig.start(node);
    let now = rig.now;
    rig.radio(node).restore_remnants(now, remnants);
    held.into_values().for_each(|(since, bundle)| rig.hosts[node].hold(since, bundle, now));
}

fn run_and_keep(rig: &mut Rig, seconds: u64, files: &mut [Vec<u8>; 2]) {
    for _ in 0..seconds {
        rig.run(secs(1));
        for (node, file) in files.iter_mut().enumerate() {
            let now = rig.now;
            rig.radio(node).poll_remnants(now).into_iter().for_each(|newer| *file = newer);
        }
    }
}

#[test]
fn a_file_crosses_although_either_node_or_both_restart_every_70_s() {
    for (seed, nodes) in (0..10).zip([&[0][..], &[1], &[0, 1]].into_iter().cycle()) {
        let (mut rig, mut files) = (Rig::pair(seed, |channel| channel.duty = 1.0), Default::default());
        rig.send(0, 1, Kind::Bulk, 60_000);
        for _ in 0..8 {
            run_and_keep(&mut rig, 70, &mut files);
            nodes.iter().for_each(|&node| restart(&mut rig, node, &files[node]));
        }
        assert_eq!(rig.hosts[1].delivered.len(), 1, "with restarts of {nodes:?}");
    }
}

#[test]
fn an_answer_to_an_earlier_handover_releases_no_restored_file() {
    let (mut rig, mut files) = (Rig::pair(1, |channel| channel.duty = 1.0), Default::default());
    let file = rig.bundle(1, Kind::Bulk, 15_000);
    rig.submit(0, file.clone());
    run_and_keep(&mut rig, 31, &mut files);
    rig.finish(secs(120));
    // The file comes back to its sender, whose neighbour still remembers that batch.
    let now = rig.now;
    rig.hosts[0].hold(now, file, now);
    restart(&mut rig, 0, &files[0]);
    assert!(rig.run_until(secs(600), |rig| rig.hosts[0].handed.len() == 2));
    assert_eq!(rig.hosts[1].delivered.len(), 2);
}

/// The last answer is lost, and the batch is given up. The neighbour may hand the file back before it is resumed.
#[test]
fn an_answer_to_an_earlier_handover_releases_no_shelved_file() {
    let mut rig = Rig::pair(1, |channel| (channel.duty, channel.loss) = (1.0, 0.0));
    rig.send(0, 1, Kind::Bulk, 15_000);
    assert!(rig.run_until(secs(300), |rig| !rig.hosts[1].arrived.is_empty()));
    set_faded(&mut rig, true);
    assert!(rig.run_until(secs(600), |rig| !rig.hosts[0].returned.is_empty()));
    set_faded(&mut rig, false);
    assert!(rig.run_until(secs(900), |rig| !rig.hosts[0].handed.is_empty()));
    assert_eq!(rig.hosts[1].delivered.len(), 2);
}

#[test]
fn remnants_of_version_2_are_read_unless_they_are_damaged() {
    let samples: [&[u8]; 2] =
        [include_bytes!("../remnants-2-sent"), include_bytes!("../remnants-2-received")];
    for (node, sample) in samples.into_iter().enumerate() {
        let mut rig = Rig::pair(1, |_| {});
        let now = rig.now;
        let (none, mut damaged) = (rig.radio(node).remnants(now), sample.to_vec());
        damaged[sample.len() - 1] ^= 1;
        rig.radio(node).restore_remnants(now, &damaged);
        assert_eq!(rig.radio(node).remnants(now), none);
        rig.radio(node).restore_remnants(now, sample);
        assert_eq!(rig.radio(node).remnants(now), sample);
    }
}

/// These are the samples that 0.4.0 wrote after 31 s, when 9 kB of this file had crossed.
#[test]
fn a_file_starts_again_and_arrives_whole_after_the_remnants_of_version_1() {
    let mut rig = Rig::pair(1, |_| {});
    let mut file = rig.bundle(1, Kind::Bulk, 15_000);
    file.envelope.sealed = [&[0x65], &file.envelope.sealed[1..]].concat().into();
    rig.submit(0, file.clone());
    (0..2).for_each(|node| rig.kill(node));
    rig.run(secs(31));
    restart(&mut rig, 0, include_bytes!("../remnants-1-sent"));
    restart(&mut rig, 1, include_bytes!("../remnants-1-received"));
    rig.finish(secs(120));
    assert_eq!(rig.hosts[1].delivered.len(), 1);
    assert!(air_bytes(&mut rig) as usize >= file.envelope.sealed.len());
}
