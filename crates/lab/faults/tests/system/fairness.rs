//! Who gets the air: a sender's excess delays only their own mail, and bulk takes what is left.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_bundle::app::ToNode;
use harbor_region::NodeId;
use harbor_scenario::{Action, Event, MessageId, Reason, ResidentId, StartDisk, What};
use harbor_sim::{Outcome, Tap};

use crate::story::{ANN, BOB, CAI, HOUR_S, Story, WIFI};

/// Ann and the crowd live at node 0, one radio hop from Bob and Cai.
fn one_hop(crowd: usize) -> Story {
    let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
    story.crowd = vec![0; crowd];
    story
}

const HOG: ResidentId = ResidentId(3);

pub fn delivered_s(outcome: &Outcome, id: MessageId) -> u64 {
    let delivered = What::Delivered { id };
    outcome.history.iter().find(|event| event.what == delivered).map_or(u64::MAX, |event| event.at.as_secs())
}

/// When this sender's first message is shown.
pub fn shown_s(outcome: &Outcome, from: ResidentId) -> u64 {
    let is_shown = |it: &&Event| matches!(it.what, What::Shown { place, .. } if place.from == from);
    outcome.history.iter().find(is_shown).map_or(u64::MAX, |event| event.at.as_secs())
}

fn refusal(outcome: &Outcome, of: &MessageId) -> Option<(Reason, Option<Duration>)> {
    outcome.history.iter().find_map(|event| match &event.what {
        What::Refused { id, reason, retry_after } if id == of => Some((*reason, *retry_after)),
        _ => None,
    })
}

/// An altered app, which makes each large envelope two hours old and says that it has no leave.
struct Backdater;

impl Tap for Backdater {
    fn to_node(&mut self, _: Duration, _: NodeId, packet: &mut ToNode) {
        if let ToNode::Submit(submit) = packet
            && submit.envelope.sealed.len() > 1000
        {
            (submit.age, submit.request) = (Duration::from_secs(2 * HOUR_S), None);
        }
    }
}

#[test]
fn a_megabyte_of_texts_delays_anothers_by_one_burst_at_most() {
    let mut story = one_hop(1);
    (0..128).for_each(|_| _ = story.send(10, [HOG, CAI], 8000));
    let [early, late] = [20, 2 * HOUR_S].map(|at_s| story.send(at_s, [ANN, BOB], 20));
    let outcome = story.play(3 * HOUR_S, &[]);
    assert!(delivered_s(&outcome, early) < 600 && delivered_s(&outcome, late) < 2 * HOUR_S + 300);
}

#[test]
fn nor_can_they_be_sent_through_a_home_that_an_ip_path_reaches() {
    let mut story = Story::new([0, 2], &[(0, 1, WIFI)], &[&[1, 2]]);
    story.crowd = vec![0, 1];
    story.go(5, ResidentId(4), 2);
    (0..128).for_each(|n| _ = story.send(60 + n, [HOG, ResidentId(4)], 8000));
    let text = story.send(2 * HOUR_S, [ANN, BOB], 20);
    let outcome = story.play(3 * HOUR_S, &[]);
    assert!(delivered_s(&outcome, text) < 2 * HOUR_S + 300);
    assert!(outcome.summary.air_bytes.get("repair").is_none_or(|&bytes| bytes < 20_000));
}

#[test]
fn a_claimed_age_earns_no_earlier_turn() {
    let mut story = one_hop(8);
    (0..100).for_each(|_| _ = story.send(10, [ANN, BOB], 100));
    (3..11).for_each(|hog| _ = story.send(12, [ResidentId(hog), CAI], 8000));
    let outcome = story.play_through(&mut Backdater, 3 * HOUR_S, &[]);
    let shown = outcome.history.iter().filter_map(|event| match event.what {
        What::Shown { place, .. } => Some(place.from == ANN),
        _ => None,
    });
    assert_eq!(shown.collect::<Vec<_>>(), [vec![true; 100], vec![false; 8]].concat());
}

/// Each text's sender and its position in their conversation, in the order in which they are shown.
fn arrivals(story: Story) -> Vec<(ResidentId, u64)> {
    let history = story.play(6 * HOUR_S, &["unshown=0"]).history;
    let shown = history.iter().filter_map(|event| match event.what {
        What::Shown { place, .. } => Some((place.from, place.pos)),
        _ => None,
    });
    shown.collect()
}

#[test]
fn first_texts_pass_a_backlog_of_later_ones() {
    let mut story = one_hop(20);
    (0..20).for_each(|_| _ = story.send(10, [ANN, BOB], 1200));
    (3..23).for_each(|sender| _ = story.send(12, [ResidentId(sender), CAI], 60));
    assert!(arrivals(story)[30..].iter().all(|&(sender, _)| sender == ANN));
}

#[test]
fn cheap_texts_pass_dear_ones_but_not_within_a_conversation() {
    // The first backlog is about as long as a text may wait for its train, and the second twice that.
    for senders in [3, 6] {
        let mut story = one_hop(senders as usize + 1);
        (0..4 * senders).for_each(|n| _ = story.send(10, [ResidentId(4 + n % senders), CAI], 4000));
        [20, 3000, 20].into_iter().for_each(|bytes| _ = story.send(12, [HOG, CAI], bytes));
        (0..3).for_each(|_| _ = story.send(13, [ANN, BOB], 20));
        let shown = arrivals(story);
        assert!(
            shown[shown.len() - senders as usize..].iter().all(|&(sender, _)| sender != ANN),
            "{shown:?}"
        );
        assert!(shown.iter().filter(|&&(sender, _)| sender == HOG).is_sorted(), "{shown:?}");
    }
}

/// Short texts keep the air full for two hours.
#[test]
fn a_dear_text_does_not_starve_behind_cheap_ones() {
    let mut story = one_hop(200);
    (0..7200).for_each(|at_s| _ = story.send(10 + u64::from(at_s), [ResidentId(3 + at_s % 200), CAI], 20));
    let [_, dear] = [20, 8000].map(|bytes| story.send(600, [ANN, BOB], bytes));
    let history = story.play(2 * HOUR_S + 10, &[]).history;
    let is_shown =
        |it: &&Event| matches!(it.what, What::Shown { place, .. } if (place.from, place.pos) == (ANN, 2));
    assert!(history.iter().find(is_shown).is_some_and(|event| event.at.as_secs() < 1500), "{dear:?}");
}

#[test]
fn a_first_call_gets_through_a_flood_of_keys_at_its_own_gateway() {
    let mut story = one_hop(200);
    for call in 0..2000 {
        story.send_as(Class::Emergency, 10 + u64::from(call), [ResidentId(3 + call % 200), CAI], 199);
    }
    let call = story.send_as(Class::Emergency, 1500, [ANN, BOB], 50);
    assert!(delivered_s(&story.play(HOUR_S, &[]), call) < 1530);
}

#[test]
fn photos_go_while_the_air_has_room_and_again_at_the_retry_time() {
    let photos = |retry_s: Option<u64>| {
        let mut story = one_hop(0);
        let mut ids: Vec<_> = (0..40).map(|n| story.send_as(Class::Bulk, 10 + n, [ANN, BOB], 8000)).collect();
        ids.extend(retry_s.map(|at_s| story.send_as(Class::Bulk, at_s, [ANN, BOB], 8000)));
        let outcome = story.play(12 * HOUR_S, &["unshown=0"]);
        ids.iter().map(|id| refusal(&outcome, id)).collect::<Vec<_>>()
    };
    let refusals = photos(None);
    assert_eq!(refusals[..5], [None; 5]);
    let Some((Reason::Overload, Some(retry_after))) = refusals[39] else { panic!("{refusals:?}") };
    assert_eq!(photos(Some(50 + retry_after.as_secs()))[40], None);
}

#[test]
fn the_repairs_of_a_photo_hold_up_no_texts_repair() {
    let mut story = one_hop(0);
    [BOB, CAI].into_iter().for_each(|resident| story.at(5, Action::Move { resident, node: None }));
    story.send_as(Class::Bulk, 10, [ANN, CAI], 30_000);
    let text = story.send(HOUR_S, [ANN, BOB], 20);
    story.at(HOUR_S + 60, Action::Kill(vec![NodeId(1)]));
    story.at(HOUR_S + 61, Action::Start { nodes: vec![NodeId(1)], disk: StartDisk::Empty });
    story.go(HOUR_S + 62, BOB, 1);
    assert!(delivered_s(&story.play(2 * HOUR_S, &[]), text) < HOUR_S + 900);
}

#[test]
fn a_file_too_large_for_the_radios_gets_no_retry_time_and_goes_within_a_shelter() {
    let mut story = one_hop(0);
    story.region.nodes.iter_mut().for_each(|node| node.storage_bytes = 64 << 20);
    let far = story.send_as(Class::Bulk, 10, [ANN, BOB], 1 << 20);
    story.go(20, BOB, 0);
    let near = story.send_as(Class::Bulk, 30, [ANN, BOB], 8 << 20);
    let outcome = story.play(100, &[]);
    assert_eq!(refusal(&outcome, &far), Some((Reason::Overload, None)));
    assert!(delivered_s(&outcome, near) < 40);
}

/// The flood is the same in both stories, as the further keys send nothing.
#[test]
#[should_panic(expected = "idle keys lengthen the wait")]
fn known_issue_idle_keys_put_no_more_of_a_flood_ahead_of_a_text() {
    let [usual_s, swollen_s] = [0, 1210].map(|idle_keys| {
        let mut story = one_hop(590 + idle_keys);
        (3..593).for_each(|key| _ = story.send(60, [ResidentId(key), CAI], 1700));
        story.send(600, [ANN, BOB], 1700);
        shown_s(&story.play(48 * HOUR_S, &["unshown=0"]), ANN) - 600
    });
    assert!(swollen_s < usual_s * 5 / 4, "idle keys lengthen the wait from {usual_s} s to {swollen_s} s");
}

/// As many real newcomers would give the gateway the same bytes. So hers takes its turn, and all are shown.
#[test]
fn a_newcomers_emergency_waits_no_longer_than_the_short_ones_from_new_keys_before_it() {
    let mut story = one_hop(600);
    (4..603).for_each(|key| _ = story.send_as(Class::Emergency, 60, [ResidentId(key), CAI], 8));
    story.send_as(Class::Emergency, 65, [HOG, BOB], 20);
    let outcome = story.play(12 * HOUR_S, &["unshown=0"]);
    let last_s = (4..603).map(|key| shown_s(&outcome, ResidentId(key))).max().expect("there are some");
    assert!(shown_s(&outcome, HOG) < last_s + 30, "it waits for more than those before it");
}
