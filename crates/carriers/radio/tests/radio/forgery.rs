//! Frames that were altered, replayed or invented cost only time. The hosts check the custody and
//! the contents of all that gets through.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Kind;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::rig::{Rig, id, region, secs};

fn mutated(frame: &[u8], rng: &mut ChaCha8Rng) -> Bytes {
    let mut bytes = frame.to_vec();
    // Most of the structure is in the first few bytes.
    let reach = if rng.random() { bytes.len() } else { bytes.len().min(8) };
    let place = rng.random_range(0..reach);
    match rng.random_range(0..6) {
        0 => bytes[place] ^= 1 << rng.random_range(0..8),
        1 => bytes[place] = rng.random(),
        2 => bytes.truncate(place),
        3 => bytes.insert(place, rng.random()),
        4 => drop(bytes.splice(place..place, [0xff, 0xff, 0xff, 0xff, 0x0f])),
        _ => bytes.extend_from_within(place..),
    }
    bytes.into()
}

/// Rich in small numbers, so that it often names real members.
fn invented(rng: &mut ChaCha8Rng) -> Bytes {
    let length = rng.random_range(0..300) >> rng.random_range(0..6);
    (0..length).map(|_| if rng.random() { rng.random() } else { rng.random_range(0..3) }).collect()
}

/// Every frame of an honest exchange in both directions, with refusals and a slow disk.
fn recording(rig: &mut Rig) -> Vec<Bytes> {
    rig.hosts[0].disk_delay = secs(1);
    rig.hosts[1].refuses = |bundle| bundle.envelope.to.hint % 4 == 0;
    rig.send_mixture(0, 1);
    rig.send_mixture(1, 0);
    rig.run(secs(100));
    rig.hosts[1].refuses = |_| false;
    rig.finish(secs(600));
    rig.frames.iter().map(|transmission| transmission.frame.clone()).collect()
}

#[test]
fn altered_frames_deliver_nothing_altered() {
    for seed in 0..100 {
        let mut rig = Rig::pair(seed, |_| {});
        let insider = rig.insider();
        rig.meddler = Some(Box::new(move |_, frame, rng| match rng.random_range(0..8) {
            0 => vec![insider(&mutated(&frame, rng))],
            1 => vec![insider(&mutated(&frame, rng)), frame],
            2 => vec![frame.clone(), insider(&mutated(&frame, rng))],
            _ => vec![frame],
        }));
        rig.send_mixture(0, 1);
        rig.send_mixture(1, 0);
        rig.run(secs(200));
        rig.meddler = None;
        rig.finish(secs(900));
    }
}

#[test]
fn no_frame_but_the_true_answer_releases_custody() {
    for seed in 0..20 {
        let mut rig = Rig::new(region(&[&[0, 1, 2]]), seed);
        let (old, handed) = (recording(&mut rig), rig.hosts[0].handed.len());
        rig.kill(1);
        rig.send_mixture(0, 1);
        for _ in 0..3000 {
            let frame = old.choose(&mut rig.rng).expect("a frame");
            let frames = [frame.clone(), mutated(frame, &mut rig.rng), invented(&mut rig.rng)];
            frames.into_iter().for_each(|frame| rig.inject(0, rig.as_insider(&frame)));
            rig.run(Duration::from_millis(50));
        }
        assert_eq!(rig.hosts[0].handed.len(), handed);
        rig.start(1);
        rig.finish(secs(900));
    }
}

#[test]
fn an_old_answer_does_not_release_a_second_handover_of_the_same_bundle() {
    let mut rig = Rig::pair(1, |_| {});
    let bundle = rig.bundle(1, Kind::Emergency, 100);
    rig.submit(0, bundle.clone());
    rig.finish(secs(10));
    let answer = rig.frames.last().expect("an answer").frame.clone();
    rig.kill(1);
    for _ in 0..20 {
        rig.kill(0);
        rig.start(0);
        rig.hosts[0].queues.held.clear();
        rig.submit(0, bundle.clone());
        rig.run(Duration::from_millis(350));
        rig.inject(0, answer.clone());
    }
    assert_eq!(rig.hosts[0].handed.len(), 1);
}

#[test]
fn a_batch_means_nothing_to_a_third_node_or_to_its_sender() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    let before = rig.frames.len();
    rig.send(0, 1, Kind::Emergency, 100);
    rig.finish(secs(10));
    let frame = rig.frames[before].frame.clone();
    // The first byte ends with the sender's address, and the second starts with the addressee's.
    for (from, to) in [(0, 2), (2, 1), (1, 0)] {
        let header = [frame[0] & 0xE0 | from << 2 | to >> 1, frame[1] & 0x7F | to << 7];
        let forged = rig.as_insider(&[&header, &frame[2..]].concat());
        rig.inject(to.into(), forged);
        let now = rig.now;
        assert_eq!(rig.radio(to.into()).stats(now).drops["forged batch"], 1);
    }
    assert_eq!(rig.hosts.iter().map(|host| host.arrived.len()).collect::<Vec<_>>(), [0, 1, 0]);
}

#[test]
fn arbitrary_bytes_are_counted_and_traffic_outlasts_them() {
    for (seed, frame_bytes) in (0..).zip([32, 200, 2048].repeat(5)) {
        let mut rig = Rig::pair(seed, |channel| channel.frame_bytes = frame_bytes);
        rig.send_mixture(0, 1);
        for _ in 0..5000 {
            let (node, frame) = (rig.rng.random_range(0..2), invented(&mut rig.rng));
            rig.inject(node, frame.clone());
            rig.inject(node, rig.as_insider(&frame));
            rig.run(Duration::from_millis(10));
        }
        rig.finish(secs(900));
        let now = rig.now;
        let drops = rig.radio(1).stats(now).drops;
        assert!(
            ["foreign frame", "malformed frame", "unknown sender"].iter().all(|&why| drops.contains_key(why)),
            "{drops:?}"
        );
    }
}

#[test]
fn a_revoked_node_that_keeps_its_old_plan_hands_nothing_over() {
    let mut rig = Rig::new(region(&[&[0, 1, 2]]), 1);
    rig.revoke(0);
    rig.kill(1);
    rig.start(1);
    let [refused, by_old_plan] = [1, 2].map(|to| rig.send(0, to, Kind::Emergency, 40));
    let honest = rig.send(2, 1, Kind::Emergency, 40);
    rig.run(secs(300));
    assert!(rig.wait_of(refused).is_none() && !rig.hosts[0].handed.contains(&refused));
    assert!(rig.wait_of(by_old_plan).is_some() && rig.wait_of(honest).is_some());
}

#[test]
fn a_bundle_that_the_receivers_plan_has_no_place_for_costs_only_itself() {
    let mut rig = Rig::pair(1, |_| {});
    rig.extend_plan();
    rig.kill(0);
    rig.start(0);
    let (mut strange_home, mut too_long) =
        (rig.bundle(1, Kind::Emergency, 50), rig.bundle(1, Kind::Emergency, 400));
    (strange_home.envelope.to.home, too_long.age) = (id(2), secs(1));
    let bad = [rig.submit(0, strange_home), rig.submit(0, too_long), rig.send(0, 2, Kind::Emergency, 50)];
    let honest: Vec<_> = (0..20).map(|_| rig.send(0, 1, Kind::Emergency, 40)).collect();
    rig.run(secs(20));
    assert!(honest.into_iter().all(|id| rig.wait_of(id).is_some()));
    assert!(bad.iter().all(|id| rig.hosts[0].returned.contains(id)) && rig.hosts[1].arrived.len() == 20);
}

#[test]
fn another_networks_frames_change_nothing() {
    let foreign = recording(&mut Rig::pair(2, |_| {}));
    let play = |is_shared: bool| {
        let mut rig = Rig::pair(1, |_| {});
        rig.send_mixture(0, 1);
        for frame in &foreign {
            (0..2).filter(|_| is_shared).for_each(|node| rig.inject(node, frame.clone()));
            rig.run(Duration::from_millis(200));
        }
        rig.finish(secs(120));
        rig.frames.iter().map(|sent| sent.frame.clone()).collect::<Vec<_>>()
    };
    assert_eq!(play(true), play(false));
}

#[test]
fn an_answer_with_a_guessed_tag_is_read_and_releases_nothing() {
    let mut rig = Rig::pair(1, |_| {});
    rig.kill(1);
    rig.send(0, 1, Kind::Normal, 40);
    rig.run(Duration::from_millis(300));
    for guess in 0..1000u32 {
        // The head of a text's "stored" from member 1 to member 0, its tag, no next turn, and room for the check.
        let answer = [&[0x04, 0x05][..], &guess.to_be_bytes(), &[0; 3]].concat();
        rig.inject(0, rig.as_insider(&answer));
    }
    let now = rig.now;
    assert_eq!(rig.radio(0).stats(now).drops, [("stale answer".into(), 1000)].into());
    assert!(rig.hosts[0].handed.is_empty());
}

#[test]
fn a_brief_answer_with_a_guessed_tag_releases_nothing() {
    let mut rig = Rig::pair(1, |_| {});
    rig.send(0, 1, Kind::Emergency, 40);
    rig.finish(secs(10));
    assert_eq!(rig.frames.last().expect("an answer").frame.len(), 6);
    rig.kill(1);
    rig.send(0, 1, Kind::Emergency, 40);
    rig.run(Duration::from_millis(250));
    // Each guess is tried with every check, so one of them is addressed to the sender.
    for (guess, check) in (0..4u64).flat_map(|guess| (0..1 << 14).map(move |check| (guess, check))) {
        let answer = (1 << 47 | guess << 14 | check).to_be_bytes();
        rig.inject(0, Bytes::copy_from_slice(&answer[2..]));
    }
    let now = rig.now;
    assert_eq!(rig.radio(0).stats(now).drops["stale answer"], 4);
    assert_eq!(rig.hosts[0].handed.len(), 1);
}

#[test]
fn among_many_guesses_even_the_right_answer_counts_only_after_its_poll() {
    for guesses in [10, 200u32] {
        let mut rig = Rig::pair(1, |channel| channel.loss = 0.0);
        rig.hosts[1].disk_delay = secs(22);
        let text = rig.send(0, 1, Kind::Normal, 40);
        rig.run(secs(21));
        for guess in 0..guesses {
            let answer = [&[0x04, 0x05][..], &guess.to_be_bytes(), &[0; 3]].concat();
            rig.inject(0, rig.as_insider(&answer));
        }
        assert!(rig.run_until(secs(60), |rig| rig.wait_of(text).is_some()));
        rig.run(secs(1));
        assert_eq!(rig.hosts[0].handed.is_empty(), guesses == 200);
        rig.run(secs(60));
        assert_eq!(rig.hosts[0].handed, [text]);
    }
}
