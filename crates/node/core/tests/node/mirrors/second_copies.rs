//! Every saved message that waits has a second copy, however it came there and whatever else waits.

use std::time::Duration;

use harbor_bundle::{Envelope, Instant, Kind};
use harbor_stack::{Input, SecondFolder};
use harbor_store::MemoryDisk;

use crate::rig::*;

/// Ann is attached at node 0, and Bob lives there and is away.
fn neighbours(rig: &mut Rig) -> (usize, usize) {
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    (ann, bob)
}

pub fn leave_file(rig: &mut Rig, bytes: usize) -> (usize, Envelope) {
    let (ann, bob) = neighbours(rig);
    let file = rig.seal(ann, bob, Kind::Bulk, bytes);
    rig.submit(ann, &file, None, false);
    rig.run_s(1);
    assert!(rig.apps[ann].has_saved(&file));
    rig.detach(ann);
    (bob, file)
}

pub fn is_shown(rig: &mut Rig, bob: usize, node: usize, mail: &Envelope) -> bool {
    rig.apps[bob].heard.clear();
    rig.attach(bob, node);
    rig.run_s(30);
    rig.apps[bob].copies_of(mail) > 0
}

#[test]
fn a_mirror_whose_sync_spans_its_wards_return_keeps_its_copy() {
    for (stall_s, outlives_stall) in [(2, true), (2, false), (30, false)] {
        let mut rig = Rig::line(&[64; 2]);
        let (ann, bob) = neighbours(&mut rig);
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(1);
        rig.detach(ann);
        rig.cut(0);
        rig.run_s(55);
        rig.stall_disk(1);
        while rig.tally(1, "sent_for_ward") == 0 {
            rig.run_ms(100);
        }
        rig.restore(0);
        while rig.held(1) > 0 {
            rig.run_ms(100);
        }
        rig.run_s(4 + stall_s);
        if outlives_stall {
            rig.free_disk(1);
            rig.run_s(100);
        }
        rig.kill(0);
        rig.run_s(100);
        rig.free_disk(1);
        assert!(is_shown(&mut rig, bob, 1, &text), "{stall_s} {outlives_stall}");
    }
}

#[test]
fn a_text_that_was_brought_from_another_gateway_keeps_its_copy_through_a_restart() {
    for restart_s in [1, 45] {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, (_, bob)) = (rig.resident(2), neighbours(&mut rig));
        rig.kill(2);
        rig.attach(ann, 0);
        let text = rig.seal(ann, bob, Kind::Normal, 100);
        rig.submit(ann, &text, None, true);
        rig.run_s(restart_s);
        rig.restart(0);
        rig.run_s(70);
        rig.wipe(0);
        assert!(is_shown(&mut rig, bob, 0, &text), "{restart_s}");
    }
}

#[test]
fn a_text_that_an_app_has_declined_keeps_its_copy() {
    for restarts in [false, true] {
        let mut rig = Rig::line(&[64; 2]);
        let (bob, twin) = rig.twins(0);
        // No node may know of Bob.
        rig.kill(1);
        rig.wipe(0);
        rig.start(1, MemoryDisk::default());
        rig.run_s(10);
        rig.attach(twin, 0);
        let ann = rig.resident(0);
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(5);
        assert_eq!(rig.apps[twin].copies_of(&text), 1);
        restarts.then(|| rig.restart(0));
        rig.run_s(70);
        rig.wipe(0);
        assert!(is_shown(&mut rig, bob, 0, &text), "{restarts}");
    }
}

#[test]
fn a_text_that_was_submitted_again_has_a_copy_where_it_waits_for_a_window() {
    let window = format!("{WIFI}\nevery_s = 1000\nfor_s = 100\noffset_s = 500");
    let mut rig = Rig::new(region(&[64; 4], &[(0, 1, WIFI), (1, 2, WIFI), (1, 3, &window)]));
    let (ann, bob) = (rig.resident(0), rig.resident(3));
    let text = rig.seal(ann, bob, Kind::Normal, 100);
    rig.cut(2);
    rig.run_s(20);
    rig.submit(ann, &text, None, true);
    rig.run_s(30);
    assert_eq!(rig.held(1), 1);
    rig.kill(0);
    rig.run_s(75);
    rig.wipe(1);
    rig.run_s(100);
    rig.restore(2);
    rig.run_s(1500);
    assert!(rig.apps[bob].copies_of(&text) > 0);
}

#[test]
fn videos_that_fill_half_a_gateway_outlive_it() {
    for is_wiped in [true, false] {
        let mut rig = Rig::line(&[64; 2]);
        let videos = [(); 4].map(|()| leave_file(&mut rig, 8_000_000));
        rig.run_s(60);
        rig.kill(0);
        is_wiped.then(|| rig.start(0, MemoryDisk::default()));
        rig.run_s(200);
        let node = usize::from(!is_wiped);
        assert_eq!(rig.status(node).in_mailboxes, 4);
        assert!(videos.iter().all(|(bob, video)| is_shown(&mut rig, *bob, node, video)));
    }
}

/// Runs a lone node together with its second folder.
fn run_with(rig: &mut Rig, folder: &mut SecondFolder<MemoryDisk>, seconds: u64) {
    for _ in 0..50 * seconds {
        let (now, now_ms): (Instant, _) = (rig.now, rig.now.as_micros() / 1000);
        while let Some(letter) = rig.node(0).poll_second_folder() {
            folder.handle_letter(now, &letter);
        }
        let store = folder.store_mut();
        if store.drive(now_ms) {
            store.disk_mut().begin_sync();
            let is_synced = store.disk_mut().finish_sync();
            store.handle_sync(now_ms, is_synced);
        }
        folder.poll_letters(now).into_iter().for_each(|letter| rig.give(0, Input::SecondFolder(letter)));
        rig.run_ms(20);
    }
}

#[test]
fn the_second_folder_goes_by_the_nodes_present_quota() {
    let mut rig = Rig::line(&[16]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 1 << 20, 1).unwrap();
    let (bob, video) = leave_file(&mut rig, 8_000_000);
    run_with(&mut rig, &mut folder, 30);
    rig.wipe(0);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 16 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 30);
    assert!(is_shown(&mut rig, bob, 0, &video));
}

/// Leaves the shortest texts at node 0 until it refuses them. Returns their recipients.
fn fill_with_short_texts(rig: &mut Rig) -> Vec<usize> {
    let mut recipients = Vec::new();
    while !rig.status(0).store.refuses_texts {
        let (ann, bob) = neighbours(rig);
        for _ in 0..100 {
            let text = rig.seal(ann, bob, Kind::Normal, 20);
            rig.submit(ann, &text, None, false);
        }
        rig.run_s(1);
        rig.detach(ann);
        recipients.push(bob);
    }
    recipients
}

#[test]
fn a_second_folder_holds_a_whole_store_of_the_shortest_texts() {
    let mut rig = Rig::line(&[1]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 1 << 20, 1).unwrap();
    fill_with_short_texts(&mut rig);
    run_with(&mut rig, &mut folder, 20);
    let held = rig.held(0);
    rig.wipe(0);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 1 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 20);
    assert_eq!(rig.held(0), held);
}

#[test]
fn a_full_mirror_keeps_its_copies_through_its_wards_restart() {
    for writes_at_once in [false, true] {
        let mut rig = Rig::line(&[1, 1]);
        let recipients = fill_with_short_texts(&mut rig);
        rig.run_s(100);
        let before_bytes = rig.status(1).mirrored_bytes;
        assert!(rig.tally(0, "mirror_was_full") > 0 && before_bytes > 500_000);
        rig.restart(0);
        let ann = rig.resident(0);
        for _ in 0..300 {
            writes_at_once.then(|| rig.post(ann, recipients[0], Kind::Emergency));
            rig.run_ms(200);
            assert!(rig.status(1).mirrored_bytes > before_bytes / 100 * 99, "{writes_at_once} {:?}", rig.now);
        }
    }
}

#[test]
fn a_second_folder_that_is_short_of_room_gives_up_only_what_the_node_can_read() {
    for is_corrupt in [false, true] {
        let mut rig = Rig::line(&[64]);
        let mut folder = SecondFolder::open(MemoryDisk::default(), 64 << 20, 1).unwrap();
        let (bob, photo) = leave_file(&mut rig, 900_000);
        run_with(&mut rig, &mut folder, 10);
        assert!(folder.store_mut().disk().used_bytes() > 900_000);
        is_corrupt.then(|| rig.node(0).disk_mut().corrupt(1));
        folder.store_mut().disk_mut().set_capacity(Some(20 << 20));
        let (cai, dan) = neighbours(&mut rig);
        rig.post(cai, dan, Kind::Normal);
        run_with(&mut rig, &mut folder, 30);
        rig.attach(bob, 0);
        run_with(&mut rig, &mut folder, 30);
        assert!(folder.store_mut().disk().size_bytes() < 100_000);
        assert!(rig.apps[bob].copies_of(&photo) > 0 || is_shown(&mut rig, bob, 0, &photo));
    }
}

#[test]
fn a_second_folder_gives_up_files_first_and_only_as_much_as_it_must() {
    let mut rig = Rig::line(&[64]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 64 << 20, 1).unwrap();
    let (ann, bob) = neighbours(&mut rig);
    let plea = rig.post(ann, bob, Kind::Emergency);
    let [(dan, photo), _] = [500_000, 3_000_000].map(|bytes| leave_file(&mut rig, bytes));
    run_with(&mut rig, &mut folder, 20);
    folder.store_mut().disk_mut().set_capacity(Some(34 << 20));
    run_with(&mut rig, &mut folder, 100);
    assert!(folder.store_mut().disk().size_bytes() < 2 << 20);
    rig.wipe(0);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 64 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 20);
    assert!(is_shown(&mut rig, bob, 0, &plea) && is_shown(&mut rig, dan, 0, &photo));
}

#[test]
fn the_only_mirror_sends_on_a_video_that_takes_half_of_its_store() {
    let [roomy, cramped] = [64, 16].map(|mib| {
        let mut rig = Rig::line(&[64, mib, 64]);
        let disk = rig.kill(2);
        let (bob, video) = leave_file(&mut rig, 8_000_000);
        rig.run_s(100);
        rig.kill(0);
        rig.start(2, disk);
        rig.attach(bob, 2);
        rig.run_s(600);
        rig.apps[bob].copies_of(&video) > 0
    });
    assert!(roomy, "the control");
    assert!(cramped, "the video stays at the mirror");
}

#[test]
fn a_photo_gets_a_copy_across_a_slow_link() {
    let [quick, slow] = [256_000, 19_200].map(|rate_bps| {
        let link = format!("carrier = 'satellite'\nrate_bps = {rate_bps}\ndelay_ms = 300");
        let mut rig = Rig::new(region(&[64; 2], &[(0, 1, &link)]));
        leave_file(&mut rig, 500_000);
        rig.run_s(3600);
        rig.status(1).mirrored_bytes > 500_000
    });
    assert!(quick, "the control");
    assert!(slow, "the photo has no copy");
}

#[test]
fn a_second_folders_copies_age_through_its_restarts() {
    let mut rig = Rig::line(&[64]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 64 << 20, 1).unwrap();
    let (bob, text) = leave_file(&mut rig, 100);
    run_with(&mut rig, &mut folder, 10);
    rig.run_s(86_400);
    run_with(&mut rig, &mut folder, 10);
    // Both processes begin again at zero, and the node has lost its store.
    let mut rig = Rig::line(&[64]);
    rig.wipe(0);
    neighbours(&mut rig);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 64 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 10);
    assert!(is_shown(&mut rig, bob, 0, &text));
    assert!((86_400..86_500).contains(&rig.apps[bob].deliveries()[0].age.as_secs()));
}

#[test]
fn a_text_that_is_saved_just_after_an_unnoticed_cut_is_in_the_second_folder() {
    let mut rig = Rig::line(&[64; 2]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 64 << 20, 1).unwrap();
    let (ann, bob) = neighbours(&mut rig);
    run_with(&mut rig, &mut folder, 5);
    rig.cut(0);
    let text = rig.post(ann, bob, Kind::Normal);
    run_with(&mut rig, &mut folder, 1);
    assert!(rig.apps[ann].has_saved(&text));
    rig.wipe(0);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 64 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 10);
    assert!(is_shown(&mut rig, bob, 0, &text));
}

#[test]
fn a_second_folder_that_opens_late_hands_back_only_what_was_not_released() {
    let mut rig = Rig::line(&[64]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 64 << 20, 1).unwrap();
    let (ann, bob) = neighbours(&mut rig);
    let [cancelled, kept] = [(); 2].map(|()| rig.post(ann, bob, Kind::Normal));
    run_with(&mut rig, &mut folder, 5);
    rig.restart(0);
    rig.attach(ann, 0);
    rig.node(0).disk_mut().set_capacity(Some(0));
    rig.release(ann, cancelled.id());
    rig.run_s(100);
    rig.node(0).disk_mut().set_capacity(None);
    rig.run_s(30);
    rig.restart(0);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 64 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 10);
    assert!(is_shown(&mut rig, bob, 0, &kept) && rig.apps[bob].copies_of(&cancelled) == 0);
}

#[test]
fn the_last_text_before_a_restart_stays_released_although_its_time_was_rounded_up() {
    let mut rig = Rig::line(&[64]);
    let mut folder = SecondFolder::open(MemoryDisk::default(), 64 << 20, 1).unwrap();
    let (ann, bob) = neighbours(&mut rig);
    rig.now += Duration::from_micros(500);
    let cancelled = rig.post(ann, bob, Kind::Normal);
    run_with(&mut rig, &mut folder, 1);
    rig.restart(0);
    rig.attach(ann, 0);
    rig.release(ann, cancelled.id());
    rig.run_s(5);
    let mut folder = SecondFolder::open(folder.store_mut().disk().as_synced(), 64 << 20, 2).unwrap();
    run_with(&mut rig, &mut folder, 10);
    assert!(!is_shown(&mut rig, bob, 0, &cancelled));
}
