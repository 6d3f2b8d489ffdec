//! Texts to one person share an envelope while the radio is busy, whatever happens to their origin meanwhile.

use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, StartDisk, What};
use harbor_sim::Tap;

use crate::story::{ANN, BOB, CAI, HOUR_S, Story};

/// A neighbour fills the air for a minute or two, and then Ann writes Bob 40 short texts.
fn chat_behind_a_backlog() -> Story {
    chat_in_texts_of(20)
}

fn chat_in_texts_of(bytes: usize) -> Story {
    let mut story = Story::new([0, 1], &[], &[&[0, 1]]);
    story.crowd = vec![0; 2];
    (0..8).for_each(|n| _ = story.send(10, [ResidentId(3 + n % 2), CAI], 5000));
    (0..40).for_each(|n| _ = story.send(15 + n / 2, [ANN, BOB], bytes));
    story
}

/// An altered app, which changes what it offers.
struct Offers(fn(&mut Option<harbor_bundle::app::Train>));

impl Tap for Offers {
    fn to_node(&mut self, _: Duration, _: NodeId, packet: &mut ToNode) {
        if let ToNode::Submit(submit) = packet {
            self.0(&mut submit.train);
        }
    }
}

/// The bytes on the air, and the second at which Bob has the last text.
fn cost(tap: &mut dyn Tap) -> (u64, u64) {
    let outcome = chat_behind_a_backlog().play_through(tap, HOUR_S, &["unshown=0", "unsettled=0"]);
    let last = outcome.history.iter().rfind(|event| matches!(event.what, What::Shown { .. }));
    (outcome.summary.air_bytes.values().sum(), last.expect("all are shown").at.as_secs())
}

#[test]
fn they_take_less_air_and_come_within_a_turn_of_when_they_would_have() {
    let [(apart, apart_s), (joined, joined_s)] = [cost(&mut Offers(|train| *train = None)), cost(&mut ())];
    assert!(
        joined + 38 * 17 < apart && joined_s < apart_s + 14,
        "{joined} B, {joined_s} s; {apart} B, {apart_s} s"
    );
}

#[test]
fn a_train_that_is_longer_than_its_texts_is_not_sent() {
    let mut padder = Offers(|train| train.iter_mut().for_each(|train| train.sealed = vec![0; 1500].into()));
    let play = |tap: &mut dyn Tap| {
        let summary = chat_in_texts_of(5).play_through(tap, HOUR_S, &["unshown=0", "unsettled=0"]).summary;
        (summary.counts.get("trains").copied().unwrap_or(0), summary.air_bytes.values().sum::<u64>())
    };
    let [(trains, padded), (_, apart)] = [play(&mut padder), play(&mut Offers(|train| *train = None))];
    assert_eq!(trains, 0);
    assert!(padded < apart + 200, "{padded} B against {apart} B");
    assert!(play(&mut ()).0 > 0);
}

#[test]
fn they_arrive_though_their_sender_has_gone_and_their_node_loses_power() {
    for at_s in (36..140).step_by(8) {
        let mut story = chat_behind_a_backlog();
        story.at(35, Action::Move { resident: ANN, node: None });
        story.at(at_s, Action::Kill(vec![NodeId(0)]));
        story.at(at_s + 5, Action::Start { nodes: vec![NodeId(0)], disk: StartDisk::Kept });
        story.play(600, &["unshown=0"]);
    }
}
