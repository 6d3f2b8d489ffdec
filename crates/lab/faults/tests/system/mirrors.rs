//! A backlog for the radio outlives its gateway, and is not sent twice.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeId};
use harbor_scenario::{
    Action, Body, DiskState, Message, MessageId, Paths, ResidentId, StartDisk, Step, What,
};

use crate::story::*;
use crate::stranded::load_open;

const TEXTS: u64 = 60;

/// Ann leaves about 4 minutes of air at node 0, whose mirror is node 1, and her phone dies.
fn backlog(channels: &[&[u16]]) -> Story {
    let mut story = Story::new([0, 2], &[(0, 1, WIFI)], channels);
    (0..TEXTS).for_each(|_| _ = story.send(20, [ANN, BOB], 1000));
    story.at(22, Action::Move { resident: ANN, node: None });
    story
}

/// How many the mirror sent, and how many Bob got twice.
fn play(story: Story) -> [u64; 2] {
    let summary = story.play(3 * HOUR_S, &["unshown=0"]).summary;
    [summary.counts.get("sent_for_ward"), summary.drops.get("app_duplicate")]
        .map(|it| it.copied().unwrap_or(0))
}

#[test]
fn a_cut_link_doubles_nothing_and_a_death_during_it_loses_nothing() {
    for channels in [&[&[0, 1, 2][..]][..], &[&[0, 2], &[1, 2]]] {
        for dies in [false, true] {
            let mut story = backlog(channels);
            story.at(
                25,
                Action::Cut { paths: Paths { links: vec![LinkId(0)], channels: Vec::new() }, from: None },
            );
            dies.then(|| story.at(60, Action::Kill(vec![NodeId(0)])));
            assert_eq!(play(story)[0] > 0, dies);
        }
    }
}

#[test]
fn a_gateway_that_comes_back_does_not_send_what_its_mirror_has() {
    let mut story = backlog(&[&[0, 1, 2]]);
    story.outage(0, [25, 3 * HOUR_S - 200]);
    let [sent, doubled] = play(story);
    assert!(sent > TEXTS - 5 && doubled < 5, "{sent} {doubled}");
}

/// Ann's text waits for Bob at node 0, which loses its disk twice. Its mirror has had a copy from the start.
fn lose_a_disk_twice(mirrors_disk: DiskState) {
    let mut story = Story::new([0, 0], &[(0, 1, FIBER)], &[]);
    story.at(10, Action::Move { resident: BOB, node: None });
    story.send(20, [ANN, BOB], 1000);
    story.at(25, Action::Move { resident: ANN, node: None });
    story.at(30, Action::Disk { nodes: vec![NodeId(1)], state: mirrors_disk });
    // This makes the mirror sync.
    story.send(35, [CAI, BOB], 100);
    for at_s in [200, 400] {
        story.at(at_s, Action::Kill(vec![NodeId(0)]));
        story.at(at_s + 5, Action::Start { nodes: vec![NodeId(0)], disk: StartDisk::Empty });
    }
    story.at(500, Action::Disk { nodes: vec![NodeId(1)], state: DiskState::Healthy });
    story.go(HOUR_S, BOB, 0);
    story.play(24 * HOUR_S, &["unshown=0"]);
}

#[test]
fn a_text_outlives_two_losses_of_its_gateways_disk() {
    lose_a_disk_twice(DiskState::Healthy);
}

/// The mirror can take no new copy in place of the one that it has handed back.
#[test]
fn a_text_outlives_two_losses_of_its_gateways_disk_while_its_mirrors_hangs() {
    lose_a_disk_twice(DiskState::Slow(Duration::from_secs(600)));
}

#[test]
fn a_copy_does_not_wait_behind_those_of_mail_that_is_less_urgent_or_crosses_anyway() {
    for (class, others_home) in [(Class::Emergency, 0), (Class::Emergency, 1), (Class::Normal, 1)] {
        let mut story =
            Story::new([0, 0], &[(0, 1, "carrier = 'satellite', rate_bps = 9600, delay_ms = 300")], &[]);
        story.crowd = vec![0, others_home];
        let others = [ResidentId(3), ResidentId(4)];
        [BOB, others[1]].into_iter().for_each(|resident| story.at(1, Action::Move { resident, node: None }));
        (0..600).for_each(|_| _ = story.send(30, others, 200));
        story.send_as(class, 40, [ANN, BOB], 100);
        story.at(42, Action::Move { resident: ANN, node: None });
        story.at(42, Action::Move { resident: others[0], node: None });
        story.at(80, Action::Kill(vec![NodeId(0)]));
        story.go(90, BOB, 1);
        let history = story.play(300, &[]).history;
        let is_shown =
            history.iter().any(|it| matches!(&it.what, What::Shown { place, .. } if place.to == BOB));
        assert!(is_shown, "{class:?} {others_home}");
    }
}

/// A photo fills the link meanwhile. Either the video is being copied, or it is being handed back to a wiped gateway.
#[test]
fn a_texts_copy_passes_a_videos_on_a_busy_slow_link() {
    for (rate_bps, is_handed_back) in [(64_000, false), (128_000, false), (64_000, true)] {
        let link = format!("carrier = 'wifi', rate_bps = {rate_bps}, delay_ms = 5");
        let mut story = Story::new([0, 0], &[(0, 1, &link)], &[]);
        story.crowd = vec![0, 0];
        let [dee, eve] = [3, 4].map(ResidentId);
        [BOB, eve].into_iter().for_each(|resident| story.at(1, Action::Move { resident, node: None }));
        story.send_as(Class::Bulk, if is_handed_back { 10 } else { 1000 }, [dee, eve], 2_000_000);
        if is_handed_back {
            story.at(980, Action::Kill(vec![NodeId(0)]));
            story.at(981, Action::Start { nodes: vec![NodeId(0)], disk: StartDisk::Empty });
        }
        story.send_as(Class::Bulk, 1000, if is_handed_back { [CAI, dee] } else { [dee, CAI] }, 1_000_000);
        (1010..1030).for_each(|at_s| _ = story.send(at_s, [ANN, BOB], 40));
        story.at(1030, Action::Move { resident: ANN, node: None });
        story.at(1032, Action::Kill(vec![NodeId(0)]));
        story.go(1040, BOB, 1);
        let history = story.play(1300, &[]).history;
        let shown =
            history.iter().filter(|it| matches!(&it.what, What::Shown { place, .. } if place.to == BOB));
        assert_eq!(shown.count(), 20, "{rate_bps} {is_handed_back}");
    }
}

#[test]
fn a_mirror_with_a_slow_disk_keeps_what_it_has_handed_back() {
    ["mirror_hung", "mirror_slow_wrongly_passes"].into_iter().for_each(crate::stranded::play_open);
}

#[test]
fn a_ward_and_its_mirror_do_not_both_give_up_custody() {
    crate::stranded::play_open("211004176");
}

/// Its record is corrupted while it waits for the radio.
#[test]
fn a_saved_message_gets_to_a_second_disk_among_many_rollbacks() {
    crate::stranded::play_open("one_disk_41");
}

/// A node doesn't read a disk that fails, so it can't find that its mirror now has the only copy.
fn damage_texts_while_their_disk_is(state: DiskState) {
    let mut script = load_open("700509");
    let [from, to] = [ResidentId(1), ResidentId(4)];
    let (nodes, lifetime) = (vec![script.scenario.home(from)], Message::DEFAULT_LIFETIME);
    let text = |n| Message {
        id: MessageId::Number(n),
        from,
        to,
        class: Class::Normal,
        body: Body::Bytes(200),
        lifetime,
    };
    let mut steps = vec![(0, Action::Move { resident: to, node: None })];
    steps.extend((0..10).map(|n| (10, Action::Send(text(n)))));
    steps.extend([(100, Action::Disk { nodes: nodes.clone(), state }), (101, Action::Send(text(10)))]);
    steps.extend((0..10).map(|_| (200, Action::Corrupt(nodes.clone()))));
    steps.extend([
        (600, Action::Disk { nodes, state: DiskState::Healthy }),
        (3000, Action::Move { resident: to, node: Some(script.scenario.home(to)) }),
        (3000 + 86_400, Action::End),
    ]);
    let steps = steps.into_iter().map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action });
    script.scenario = script.scenario.with_steps(steps.collect());
    script.play().unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn a_text_that_is_damaged_on_a_hung_disk_soon_has_two_copies_again() {
    damage_texts_while_their_disk_is(DiskState::Slow(Duration::from_secs(2400)));
}

#[test]
fn a_text_that_is_damaged_on_a_full_disk_soon_has_two_copies_again() {
    damage_texts_while_their_disk_is(DiskState::Full);
}
