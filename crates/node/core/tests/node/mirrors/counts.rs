//! "Saved" says on how many machines a message is known to be.

use harbor_bundle::{Envelope, Kind};

use super::second_copies::is_shown;
use crate::rig::*;

/// Ann stays at node 0, and has written to Bob, who lives there and is away.
fn leave_text(rig: &mut Rig) -> (usize, usize, Envelope) {
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_ms(500);
    (ann, bob, text)
}

/// No bit leaves the gateway between the cut and its loss, so only the word is left to choose.
#[test]
fn a_text_that_is_saved_just_after_an_unnoticed_cut_is_said_to_be_on_one_machine() {
    for (is_cut, machines) in [(false, 2), (true, 1)] {
        let mut rig = Rig::line(&[64; 2]);
        is_cut.then(|| rig.cut(0));
        let (ann, bob, text) = leave_text(&mut rig);
        assert_eq!(rig.apps[ann].counts_of(&text), [machines]);
        rig.wipe(0);
        rig.restore(0);
        rig.run_s(80);
        assert_eq!(is_shown(&mut rig, bob, 0, &text), machines == 2);
    }
}

/// To its guest, a virtual machine's disk in memory syncs like any other, and is empty after its host's reboot.
#[test]
fn a_lone_node_says_one_machine_whatever_its_disk_outlasts() {
    for outlasts in [true, false] {
        let mut rig = Rig::line(&[64]);
        let (ann, bob, text) = leave_text(&mut rig);
        rig.run_s(100);
        assert_eq!(rig.apps[ann].counts_of(&text), [1]);
        if outlasts {
            rig.restart(0)
        } else {
            rig.wipe(0)
        }
        assert_eq!(is_shown(&mut rig, bob, 0, &text), outlasts);
    }
}

#[test]
fn the_count_follows_a_mirror_that_comes_goes_and_returns() {
    let mut rig = Rig::line(&[64; 2]);
    rig.cut(0);
    let (ann, _, text) = leave_text(&mut rig);
    rig.run_s(30);
    assert_eq!(rig.apps[ann].counts_of(&text), [1]);
    rig.restore(0);
    rig.run_s(30);
    assert_eq!(rig.apps[ann].counts_of(&text), [1, 2]);
    let disk = rig.kill(1);
    rig.run_s(30);
    assert_eq!(rig.apps[ann].counts_of(&text), [1, 2, 1]);
    rig.start(1, disk);
    rig.run_s(30);
    assert_eq!(rig.apps[ann].counts_of(&text), [1, 2, 1, 2]);
}

#[test]
fn a_mirror_that_is_back_and_stores_nothing_does_not_count() {
    let mut rig = Rig::line(&[64; 2]);
    rig.cut(0);
    let (ann, _, text) = leave_text(&mut rig);
    rig.run_s(30);
    rig.stall_disk(1);
    rig.restore(0);
    rig.run_s(100);
    assert_eq!(rig.apps[ann].counts_of(&text), [1]);
    rig.free_disk(1);
    rig.run_s(100);
    assert_eq!(rig.apps[ann].counts_of(&text), [1, 2]);
}

#[test]
fn a_text_that_the_next_node_has_taken_is_on_two_machines() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(100);
    assert_eq!(rig.apps[ann].counts_of(&text), [2]);
}

#[test]
fn a_home_that_has_taken_a_text_and_is_destroyed_stops_counting() {
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]));
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    rig.detach(bob);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    // Its mirror goes too, so that nobody sends the text on.
    [1, 2].into_iter().for_each(|node| drop(rig.kill(node)));
    rig.run_s(30);
    assert_eq!(rig.apps[ann].counts_of(&text), [2, 1]);
}

/// A node doesn't read a disk that hangs, so it can't know whether its own record is sound.
#[test]
fn a_gateway_whose_disk_hangs_does_not_count_itself() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob, text) = leave_text(&mut rig);
    rig.stall_disk(0);
    rig.post(ann, bob, Kind::Normal);
    rig.run_s(40);
    assert_eq!(rig.apps[ann].counts_of(&text), [2, 1]);
    rig.free_disk(0);
    rig.run_s(30);
    assert_eq!(rig.apps[ann].counts_of(&text), [2, 1, 2]);
}

#[test]
fn a_mirror_whose_disk_is_really_full_keeps_its_copy_and_still_counts() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, _, text) = leave_text(&mut rig);
    rig.node(1).disk_mut().set_capacity(Some(0));
    rig.resident(1);
    rig.run_s(60);
    assert!(rig.status(1).mirrored_bytes > 0);
    assert_eq!(rig.apps[ann].counts_of(&text), [2]);
}
