//! A restored app reads those whom its backup lacks, without waiting hours for their own app to ask.

use harbor_region::NodeId;
use harbor_scenario::{Action, StartDisk, What};

use crate::story::*;

/// Cai, whom only a radio reaches, first writes to Bob after his backup. Then Bob's device is lost.
fn lost_device(links: &[(u16, u16, &str)], last_at: u16) -> Story {
    let mut story = Story::new([0, 0], links, &[&[0, 1, 2, 3]]);
    story.at(10, Action::BackupApp(BOB));
    story.go(20, BOB, last_at);
    story.send(100, [CAI, BOB], 40);
    story.at(400, Action::Move { resident: BOB, node: None });
    story
}

/// Her next text is sent after the restore, or is waiting by then.
fn restored_at(mut story: Story, node: u16, sent_s: u64) {
    story.at(700, Action::RestoreApp(BOB));
    story.go(701, BOB, node);
    story.send(sent_s, [CAI, BOB], 40);
    story.play(1100, &["unshown=0"]);
}

#[test]
fn a_roster_outlasts_a_restart_of_its_node() {
    for sent_s in [600, 800] {
        let mut story = lost_device(&[(0, 1, FIBER)], 0);
        story.outage(0, [450, 460]);
        restored_at(story, 0, sent_s);
    }
}

#[test]
fn a_roster_follows_an_app_that_is_restored_at_another_node() {
    let wired = [(0, 1, FIBER), (1, 2, FIBER)];
    for (links, last_at, node) in [(&wired[..], 0, 1), (&wired, 1, 0), (&wired, 1, 2), (&[], 0, 1)] {
        for sent_s in [600, 800] {
            restored_at(lost_device(links, last_at), node, sent_s);
        }
    }
}

/// The same, with no limit for the checker, so that a broken promise fails with other words.
fn reads_soon_at(mut story: Story, node: u16) {
    story.at(700, Action::RestoreApp(BOB));
    story.go(701, BOB, node);
    story.send(800, [CAI, BOB], 40);
    let history = story.play(1700, &[]).history;
    let is_shown = history.iter().any(|it| it.at.as_secs() >= 800 && matches!(it.what, What::Shown { .. }));
    assert!(is_shown, "the restored app has not read her text in 15 minutes");
}

#[test]
fn a_restored_app_reads_a_newer_contact_although_its_last_node_was_wiped() {
    let mut story = lost_device(&[(0, 1, FIBER)], 0);
    story.at(450, Action::Kill(vec![NodeId(0)]));
    story.at(460, Action::Start { nodes: vec![NodeId(0)], disk: StartDisk::Empty });
    reads_soon_at(story, 0);
}

#[test]
fn a_restored_app_reads_a_newer_contact_although_its_last_node_is_out_of_reach() {
    let mut story = lost_device(&[(0, 1, FIBER)], 0);
    story.at(450, Action::Kill(vec![NodeId(0)]));
    reads_soon_at(story, 1);
}

#[test]
fn a_restored_app_reads_a_newer_contact_although_only_radio_reaches_its_last_node() {
    for node in [0, 1] {
        reads_soon_at(lost_device(&[(0, 1, FIBER)], 2), node);
    }
}

#[test]
fn a_text_is_only_late_if_no_disk_with_the_roster_is_left() {
    let mut story = lost_device(&[], 0);
    story.at(450, Action::Kill(vec![NodeId(0)]));
    story.at(700, Action::RestoreApp(BOB));
    story.go(701, BOB, 1);
    story.send(800, [CAI, BOB], 40);
    story.play(24 * HOUR_S, &["unshown=0"]);
}

#[test]
#[should_panic(expected = "the restored app has not read her text")]
fn known_issue_a_restored_app_soon_reads_a_newer_contact_though_no_disk_with_the_roster_is_left() {
    let mut story = lost_device(&[], 0);
    story.at(450, Action::Kill(vec![NodeId(0)]));
    reads_soon_at(story, 1);
}
