//! What a closed app costs on the air.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{ChannelId, NodeId};
use harbor_scenario::{Action, Paths, ResidentId, StartDisk, What};
use harbor_sim::Outcome;

use crate::fairness::shown_s;
use crate::story::*;

/// Ann lives on an island of three gateways. Bob lives at the far end of another, and so does Cai.
fn islands() -> Story {
    Story::new([0, 4], &[(0, 1, WIFI), (1, 2, WIFI), (3, 4, WIFI)], &[&[0, 3]])
}

fn close(story: &mut Story, at_s: u64, resident: ResidentId) {
    story.at(at_s, Action::Move { resident, node: None });
    story.steps.last_mut().expect("that step").at += Duration::from_millis(100);
}

fn count(outcome: &Outcome, name: &str) -> u64 {
    outcome.summary.counts.get(name).copied().unwrap_or(0)
}

#[test]
fn nothing_that_has_arrived_is_repeated_for_a_sender_who_has_closed() {
    for to in [BOB, CAI] {
        let mut story = islands();
        for (class, bytes) in [(Class::Normal, 40), (Class::Bulk, 4000), (Class::Normal, 40)] {
            story.send_as(class, 60, [ANN, to], bytes);
        }
        story.send_as(Class::Emergency, 60, [ANN, BOB], 40);
        close(&mut story, 60, ANN);
        story.go(24 * HOUR_S, ANN, 0);
        let outcome = story.play(25 * HOUR_S, &["unshown=0", "unsettled=0"]);
        assert_eq!(count(&outcome, "released_by_receipt"), 4);
        assert_eq!(outcome.summary.air_bytes.get("repair").unwrap_or(&0), &0);
    }
}

#[test]
fn every_gateway_that_a_sender_passed_hears_of_the_receipt() {
    let mut story = islands();
    close(&mut story, 30, BOB);
    story.send(60, [ANN, BOB], 40);
    [1, 0, 2, 0].into_iter().zip(7..).for_each(|(node, turn)| story.go(10 * turn, ANN, node));
    close(&mut story, 110, ANN);
    story.go(120, BOB, 4);
    let outcome = story.play(60 * HOUR_S, &["unshown=0"]);
    assert_eq!([count(&outcome, "released_from_afar"), count(&outcome, "repairs_by_radio")], [2, 0]);
}

/// Bob is closed for nearly two hours, and Ann for good. Returns how often her ten texts are sent again.
fn repairs_for_closed_recipient(faults: impl FnOnce(&mut Story), back_at: u16) -> u64 {
    let mut story = islands();
    close(&mut story, 30, BOB);
    (0..10).for_each(|_| _ = story.send(60, [ANN, BOB], 40));
    close(&mut story, 70, ANN);
    faults(&mut story);
    story.go(2 * HOUR_S - 600, BOB, back_at);
    count(&story.play(3 * HOUR_S, &["unshown=0"]), "repairs_by_radio")
}

#[test]
fn one_probe_serves_all_of_a_closed_recipients_mail() {
    assert_eq!(repairs_for_closed_recipient(|_| {}, 4), 1);
}

#[test]
fn mail_that_a_lost_homes_mirror_has_is_not_sent_again() {
    assert_eq!(repairs_for_closed_recipient(|story| story.at(HOUR_S, Action::Kill(vec![NodeId(4)])), 3), 1);
}

#[test]
fn mail_that_is_lost_with_a_home_and_its_mirror_is_sent_again() {
    let lose_both = |story: &mut Story| {
        story.at(HOUR_S, Action::Kill(vec![NodeId(3), NodeId(4)]));
        story.at(HOUR_S + 5, Action::Start { nodes: vec![NodeId(3)], disk: StartDisk::Empty });
    };
    assert!(repairs_for_closed_recipient(lose_both, 3) >= 10);
}

/// A copy has not passed the node at which it waits, and this one has no mirror. Its outages are so short that a
/// neighbour's text has it found down only in some.
#[test]
fn mail_that_is_lost_with_a_lone_homes_disk_is_there_for_a_short_visit() {
    let shown = (24..40).filter(|outage_s| {
        let (mut story, lost_s) = (Story::new([0, 2], &[], &[&[0, 1, 2]]), 3 * HOUR_S);
        story.crowd = vec![1];
        close(&mut story, 30, BOB);
        story.send(60, [ANN, BOB], 40);
        close(&mut story, 70, ANN);
        story.at(lost_s, Action::Kill(vec![NodeId(2)]));
        story.send(lost_s, [ResidentId(3), CAI], 40);
        story.at(lost_s + outage_s, Action::Start { nodes: vec![NodeId(2)], disk: StartDisk::Empty });
        story.go(lost_s + HOUR_S, BOB, 2);
        let outcome = story.play(lost_s + HOUR_S + 60, &[]);
        let is_anns = |what: &What| matches!(what, What::Shown { place, .. } if place.from == ANN);
        outcome.history.iter().any(|it| is_anns(&it.what))
    });
    assert_eq!(shown.count(), 16);
}

/// Every disk but that of the gateway which Ann passed is replaced, too quickly for anyone to notice.
#[test]
fn an_old_text_that_its_sender_only_brought_by_is_tried_before_it_expires() {
    let (mut story, at_s) = (Story::new([0, 3], &[], &[&[0, 1, 2, 3]]), 40 * HOUR_S);
    close(&mut story, 30, BOB);
    story.send(60, [ANN, BOB], 40);
    story.go(at_s, ANN, 1);
    story.go(at_s + 60, ANN, 2);
    close(&mut story, at_s + 120, ANN);
    let nodes = [0, 2, 3].map(NodeId).to_vec();
    story.at(at_s + 180, Action::Kill(nodes.clone()));
    story.at(at_s + 181, Action::Start { nodes, disk: StartDisk::Empty });
    story.go(at_s + 200, BOB, 3);
    story.play(72 * HOUR_S, &["unshown=0"]);
}

/// Bob's home is down for a second, which nobody notices. He is back a minute later, and stays. Returns how long after the
/// outage Ann's text is shown, if ever.
fn wait_after_unnoticed_outage_s(at_s: u64, disk: StartDisk) -> Option<u64> {
    let mut story = Story::new([0, 2], &[], &[&[0, 1, 2]]);
    close(&mut story, 30, BOB);
    story.send(60, [ANN, BOB], 40);
    close(&mut story, 70, ANN);
    story.at(at_s, Action::Kill(vec![NodeId(2)]));
    story.at(at_s + 1, Action::Start { nodes: vec![NodeId(2)], disk });
    story.go(at_s + 60, BOB, 2);
    let shown_s = shown_s(&story.play(at_s + 12 * HOUR_S, &[]), ANN);
    (shown_s < u64::MAX).then(|| shown_s - at_s)
}

#[test]
fn a_lone_home_that_is_wiped_unnoticed_soon_has_its_mail_again() {
    let wait_s =
        |hour, disk| wait_after_unnoticed_outage_s(hour * HOUR_S, disk).expect("a text that is shown");
    assert!(wait_s(3, StartDisk::Kept) < 600, "the control");
    // No one probe can come soon after all of these.
    let waits_s = [3, 5, 7].map(|hour| wait_s(hour, StartDisk::Empty));
    assert!(waits_s.iter().all(|&it| it < HOUR_S), "the text waits for a probe: {waits_s:?} s");
}

/// The text lives for 72 hours, and its origin has it throughout.
#[test]
fn a_text_outlives_an_unnoticed_wipe_in_its_last_hours() {
    let times_s = [67 * HOUR_S, 69 * HOUR_S, 71 * HOUR_S + 1800];
    assert!(wait_after_unnoticed_outage_s(times_s[2], StartDisk::Kept).is_some(), "the control");
    let waits_s = times_s.map(|at_s| wait_after_unnoticed_outage_s(at_s, StartDisk::Empty));
    assert!(waits_s.iter().all(Option::is_some), "the text expires unshown: {waits_s:?}");
}

/// Ann's text waits at Bob's home, two channels away, until `faults` and his return at `back_s`. Returns when it is shown.
fn shown_beyond_a_relay_s(faults: impl FnOnce(&mut Story), back_s: u64) -> u64 {
    let mut story = Story::new([0, 2], &[], &[&[0, 1], &[1, 2]]);
    close(&mut story, 30, BOB);
    story.at(40, Action::Snapshot(vec![NodeId(2)]));
    story.send(60, [ANN, BOB], 40);
    close(&mut story, 70, ANN);
    faults(&mut story);
    story.go(back_s, BOB, 2);
    shown_s(&story.play(back_s + 12 * HOUR_S, &[]), ANN)
}

fn restart(story: &mut Story, at_s: u64, nodes: &[u32], disk: StartDisk) {
    let nodes = Vec::from_iter(nodes.iter().copied().map(NodeId));
    story.at(at_s, Action::Kill(nodes.clone()));
    story.at(at_s + 1, Action::Start { nodes, disk });
}

#[test]
fn a_distant_origin_hears_of_each_rollback_though_the_relay_has_restarted_meanwhile() {
    let faults = |story: &mut Story| {
        restart(story, 12 * HOUR_S, &[2], StartDisk::Snapshot);
        restart(story, 13 * HOUR_S, &[1], StartDisk::Kept);
        restart(story, 14 * HOUR_S, &[2], StartDisk::Snapshot);
        restart(story, 14 * HOUR_S + 200, &[2], StartDisk::Empty);
    };
    assert!(shown_beyond_a_relay_s(faults, 14 * HOUR_S + 300) < 14 * HOUR_S + 900);
}

#[test]
fn a_text_gets_a_last_copy_though_nobody_is_left_to_tell_of_its_loss() {
    for at_s in [67 * HOUR_S, 69 * HOUR_S, 71 * HOUR_S + 2700] {
        let shown_s =
            shown_beyond_a_relay_s(|story| restart(story, at_s, &[1, 2], StartDisk::Empty), at_s + 60);
        assert!(shown_s < 72 * HOUR_S + 60, "wiped at {at_s} s");
    }
}

#[test]
fn a_home_that_is_wiped_with_its_relay_soon_has_its_mail_again() {
    for at_s in [3, 5, 7].map(|hour| hour * HOUR_S) {
        let shown_s =
            shown_beyond_a_relay_s(|story| restart(story, at_s, &[1, 2], StartDisk::Empty), at_s + 60);
        assert!(shown_s < u64::MAX, "the text is lost");
        assert!(shown_s < at_s + HOUR_S, "the text waits for a probe");
    }
}

/// Its origin misses the news. One text goes as a probe, and Ann's closed app can't say that it was answered.
#[test]
fn a_home_that_is_wiped_while_its_origin_is_off_soon_has_all_its_mail_again() {
    let last_shown_s = |is_origin_off| {
        let mut story = Story::new([0, 2], &[(0, 1, FIBER)], &[&[1, 2]]);
        close(&mut story, 30, BOB);
        (60..63).for_each(|at_s| _ = story.send(at_s, [ANN, BOB], 40));
        close(&mut story, 70, ANN);
        if is_origin_off {
            story.outage(0, [150, 195]);
        }
        restart(&mut story, 150, &[2], StartDisk::Empty);
        story.go(225, BOB, 2);
        let history = story.play(12 * HOUR_S, &["unshown=0"]).history;
        history.iter().rfind(|it| matches!(it.what, What::Shown { .. })).expect("a text").at.as_secs()
    };
    assert!(last_shown_s(false) < 900, "the control");
    let shown_s = last_shown_s(true);
    assert!(shown_s < 900, "the others wait for a later probe, at {shown_s} s");
}

/// Bob's home loses the text, and then its probe. Each time the channel is out for a minute, so nobody hears its hello.
#[test]
fn a_text_that_is_lost_twice_unnoticed_soon_comes_again() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
    close(&mut story, 30, BOB);
    story.send(60, [ANN, BOB], 40);
    close(&mut story, 70, ANN);
    for at_s in [200, HOUR_S] {
        let paths = Paths { links: Vec::new(), channels: vec![ChannelId(0)] };
        story.at(at_s - 1, Action::Cut { paths: paths.clone(), from: None });
        story.at(at_s + 60, Action::Restore(paths));
        restart(&mut story, at_s, &[1], StartDisk::Empty);
    }
    story.go(HOUR_S + 120, BOB, 1);
    let wait_s = shown_s(&story.play(24 * HOUR_S, &["unshown=0"]), ANN) - HOUR_S;
    assert!(wait_s < 1800, "it waits {wait_s} s for a later probe");
}

/// As above, but Ann's node restarts too while the channel is out, and so forgets the run that Bob's home was in.
#[test]
fn a_text_that_is_lost_twice_while_its_origin_restarts_too_soon_comes_again() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
    close(&mut story, 30, BOB);
    story.send(60, [ANN, BOB], 40);
    close(&mut story, 70, ANN);
    for at_s in [200, HOUR_S] {
        let paths = Paths { links: Vec::new(), channels: vec![ChannelId(0)] };
        story.at(at_s - 1, Action::Cut { paths: paths.clone(), from: None });
        story.at(at_s + 60, Action::Restore(paths));
        restart(&mut story, at_s, &[1], StartDisk::Empty);
        restart(&mut story, at_s, &[0], StartDisk::Kept);
    }
    story.go(HOUR_S + 120, BOB, 1);
    let wait_s = shown_s(&story.play(24 * HOUR_S, &["unshown=0"]), ANN) - HOUR_S;
    assert!(wait_s < 1800, "it waits {wait_s} s for a later probe");
}

/// The text rots at Bob's home, and so does its probe. To its origin, that would look like a closed app.
#[test]
fn a_text_that_rots_twice_at_a_home_with_only_a_radio_soon_comes_again() {
    let [once, twice] = [&[200][..], &[200, HOUR_S]].map(|times_s| {
        let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
        close(&mut story, 30, BOB);
        story.send(60, [ANN, BOB], 4000);
        close(&mut story, 70, ANN);
        times_s.iter().for_each(|&at_s| story.at(at_s, Action::Corrupt(vec![NodeId(1)])));
        story.go(HOUR_S + 120, BOB, 1);
        shown_s(&story.play(24 * HOUR_S, &["unshown=0"]), ANN) - HOUR_S
    });
    assert!(once < 1800, "the control");
    assert!(twice < 1800, "it waits {twice} s for a later probe");
}

#[test]
#[should_panic(expected = "her receipt never comes")]
fn known_issue_a_gateway_whose_disk_is_full_gets_its_receipts_by_radio() {
    let [sound, full] = [false, true].map(|is_full| {
        let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
        story.at(1, Action::Move { resident: BOB, node: None });
        story.send(5, [ANN, BOB], 100);
        let fill = Action::Disk { nodes: vec![NodeId(0)], state: harbor_scenario::DiskState::Full };
        is_full.then(|| story.at(60, fill));
        story.go(70, CAI, 0);
        story.go(300, BOB, 1);
        story.play(HOUR_S, &[]).history.iter().any(|it| matches!(it.what, What::Delivered { .. }))
    });
    assert!(sound, "the control");
    assert!(full, "her receipt never comes");
}
