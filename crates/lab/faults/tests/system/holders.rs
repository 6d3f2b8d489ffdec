//! Every text has a holder one step behind, who sends it on in its old place if the one ahead dies.

use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, StartDisk, What};
use harbor_sim::Outcome;

use crate::story::*;

const TEXTS: u64 = 24;
const CY: ResidentId = ResidentId(3);

/// Ann writes at 20 s. Cy, at this home, writes to Bob too for the next half hour.
fn chatter(mut story: Story, cys_home: u16) -> Story {
    story.crowd = vec![cys_home];
    (0..TEXTS).for_each(|_| _ = story.send(20, [ANN, BOB], 1000));
    (1..30).for_each(|minute| _ = story.send(60 * minute, [CY, BOB], 500));
    story
}

/// Nodes 1 and 2 relay from Ann's channel to Bob's, which is so slow that her texts wait there for 10 minutes.
fn two_relays() -> Story {
    let mut story = Story::new([0, 3], &[], &[&[0, 1, 2], &[1, 2, 3]]);
    (story.region.channels[1].rate_bps, story.region.channels[1].duty) = (400, 1.0);
    chatter(story, 0)
}

fn count(outcome: &Outcome, name: &str) -> u64 {
    outcome.summary.counts.get(name).copied().unwrap_or(0)
}

/// How many of others' texts were shown before Ann's last.
fn overtakers(outcome: &Outcome) -> usize {
    let senders = outcome.history.iter().rev().filter_map(|event| match event.what {
        What::Shown { place, .. } => Some(place.from),
        _ => None,
    });
    senders.skip_while(|&from| from != ANN).filter(|&from| from != ANN).count()
}

#[test]
fn a_dead_gateways_texts_do_not_wait_behind_all_that_is_written_later() {
    let mut story = chatter(Story::new([0, 2], &[(0, 1, WIFI)], &[&[0, 1, 2]]), 1);
    story.at(25, Action::Kill(vec![NodeId(0)]));
    story.go(30, ANN, 1);
    assert!(overtakers(&story.play(HOUR_S, &["unshown=0"])) <= 2);
}

#[test]
fn the_hop_before_sends_on_what_a_dead_relay_held() {
    let sent = [1, 2].map(|relay| {
        let mut story = two_relays();
        story.at(22, Action::Move { resident: ANN, node: None });
        story.at(400, Action::Kill(vec![NodeId(relay)]));
        let outcome = story.play(HOUR_S, &["unshown=0"]);
        assert!(overtakers(&outcome) <= 15, "{} passed them", overtakers(&outcome));
        count(&outcome, "sent_for_relay")
    });
    assert!((1..=TEXTS + 10).contains(&(sent[0] + sent[1])), "{sent:?}");
}

#[test]
fn nothing_is_sent_for_a_relay_that_only_restarts_or_that_dies_with_nothing_left() {
    for (relay, outage_s) in [1, 2].into_iter().flat_map(|relay| [(relay, [400, 420]), (relay, [3000, 7000])])
    {
        let mut story = two_relays();
        story.outage(relay, outage_s);
        (0..10).for_each(|_| _ = story.send(3100, [ANN, BOB], 1000));
        assert_eq!(count(&story.play(2 * HOUR_S, &["unshown=0"]), "sent_for_relay"), 0, "{outage_s:?}");
    }
}

/// Ann's node has only a radio. Node 1 has a mirror and a backlog that is older than her texts.
#[test]
fn texts_with_no_holder_go_first_only_while_nodes_are_dying() {
    let [calm, stormy] = [false, true].map(|has_died| {
        let mut story = Story::new([0, 3], &[(1, 2, WIFI)], &[&[0, 1, 3, 4]]);
        story.crowd = vec![1; 8];
        story.region.channels[0].duty = 1.0;
        if has_died {
            story.at(5, Action::Kill(vec![NodeId(4)]));
            story.at(5, Action::Move { resident: CAI, node: None });
            [ANN, BOB].into_iter().for_each(|witness| _ = story.send(10, [witness, CAI], 20));
        }
        (0..200).for_each(|text| _ = story.send(600, [ResidentId(3 + text % 8), BOB], 1000));
        (0..TEXTS).for_each(|_| _ = story.send(660, [ANN, BOB], 1000));
        let outcome = story.play(HOUR_S, &[]);
        assert_eq!(count(&outcome, "hurried") > 0, has_died);
        overtakers(&outcome)
    });
    assert!(stormy < calm, "{stormy} and {calm}");
}

#[test]
fn an_app_is_the_holder_behind_a_node_that_has_no_mirror() {
    for dies in [false, true] {
        let mut story = chatter(Story::new([0, 2], &[], &[&[0, 1, 2]]), 1);
        dies.then(|| story.at(25, Action::Kill(vec![NodeId(0)])));
        story.go(30, ANN, 1);
        let outcome = story.play(HOUR_S, &["unshown=0"]);
        assert!(overtakers(&outcome) <= 6, "{} passed them", overtakers(&outcome));
        assert_eq!(count(&outcome, "sent_for_relay") > 0, dies);
    }
}

/// Bob stays at Ann's node, where others' texts take all the duty for over an hour.
#[test]
fn a_shelter_with_a_backlog_tells_of_its_visitors_again_only_after_a_loss() {
    let batches = |texts, has_outage: bool| {
        let mut story = Story::new([0, 1], &[], &[&[0, 1, 2]]);
        story.crowd = vec![0; 8];
        story.go(5, BOB, 0);
        (0..texts).for_each(|text| _ = story.send(600, [ResidentId(3 + text % 8), CAI], 1000));
        if has_outage {
            story.outage(1, [100, 400]);
            story.crowd.push(1);
            [ANN, CAI].into_iter().for_each(|witness| _ = story.send(110, [witness, ResidentId(11)], 20));
        }
        story.send(2900, [ANN, BOB], 20);
        count(&story.play(3000, &[]), "note_batches")
    };
    let [idle, busy, stormy] = [batches(0, false), batches(200, false), batches(200, true)];
    assert!(busy < idle && busy < stormy, "{idle}, {busy} and {stormy}");
}

#[test]
fn shadows_outlast_a_new_plan() {
    let sent = [1, 2].map(|relay| {
        let mut story = two_relays();
        story.at(22, Action::Move { resident: ANN, node: None });
        story.at(380, Action::Publish { from: CY, revoke: Vec::new() });
        story.at(400, Action::Kill(vec![NodeId(relay)]));
        let outcome = story.play(HOUR_S, &["unshown=0"]);
        assert!(overtakers(&outcome) <= 15, "{} passed them", overtakers(&outcome));
        count(&outcome, "sent_for_relay")
    });
    assert!(sent[0] + sent[1] > 0, "{sent:?}");
}

#[test]
fn the_hop_before_sends_on_what_a_relay_held_that_is_wiped_and_soon_back() {
    for relay in [1, 2].map(NodeId) {
        let mut story = two_relays();
        story.at(22, Action::Move { resident: ANN, node: None });
        story.at(400, Action::Kill(vec![relay]));
        story.at(420, Action::Start { nodes: vec![relay], disk: StartDisk::Empty });
        let passed = overtakers(&story.play(24 * HOUR_S, &["unshown=0"]));
        assert!(passed <= 15, "her texts wait for a repair, and {passed} pass them");
    }
}

#[test]
fn a_relay_that_restarts_is_sent_little_again_and_still_has_its_holder() {
    for (relay, dies) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut story = two_relays();
        story.at(22, Action::Move { resident: ANN, node: None });
        story.outage(relay, [110, 115]);
        dies.then(|| story.at(500, Action::Kill(vec![NodeId::numbered(relay)])));
        let outcome = story.play(24 * HOUR_S, &["unshown=0"]);
        assert!(overtakers(&outcome) <= 15, "{} pass her texts", overtakers(&outcome));
        assert!(dies || count(&outcome, "sent_for_relay") < TEXTS / 3);
    }
}

#[test]
fn the_texts_of_a_gateway_that_dies_with_its_mirror_keep_their_place() {
    let [control, passed] = [false, true].map(|dies_too| {
        let mut story = chatter(Story::new([0, 3], &[(0, 1, WIFI)], &[&[0, 1, 2, 3]]), 2);
        (0..60).for_each(|turn| _ = story.send(60 + 30 * turn, [CY, BOB], 1000));
        story.at(25, Action::Kill(vec![NodeId(0)]));
        story.go(30, ANN, 2);
        dies_too.then(|| story.at(55, Action::Kill(vec![NodeId(1)])));
        overtakers(&story.play(24 * HOUR_S, &["unshown=0"]))
    });
    assert!(control <= 2 * TEXTS as usize, "the control: {control}");
    assert!(passed <= 2 * TEXTS as usize, "her texts wait behind later ones, and {passed} pass them");
}

/// The relay's disk is put back to when it held only the first of her texts, so its manifest seems to say that the rest have gone on.
#[test]
fn the_hop_before_sends_on_what_a_relay_lost_by_a_rollback() {
    for (relay, kept_s) in [1, 2].into_iter().flat_map(|relay| [30, 40, 60, 80].map(|at| (NodeId(relay), at)))
    {
        let mut story = two_relays();
        story.at(22, Action::Move { resident: ANN, node: None });
        story.at(kept_s, Action::Snapshot(vec![relay]));
        story.at(400, Action::Kill(vec![relay]));
        story.at(420, Action::Start { nodes: vec![relay], disk: StartDisk::Snapshot });
        let passed = overtakers(&story.play(24 * HOUR_S, &["unshown=0"]));
        assert!(passed <= 15, "her texts wait for a repair, and {passed} pass them");
    }
}
