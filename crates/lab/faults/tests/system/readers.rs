//! The check that tells a message's reader from her twins.

use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_bundle::{Kind, ReaderCheck, ResidentKey};
use harbor_region::NodeId;
use harbor_scenario::Action;
use harbor_sim::Tap;

use crate::story::{ANN, BOB, Story, WIFI};

/// The keys that have attached, and whether each submitted text had its reader's check.
#[derive(Default)]
struct Checks(Vec<ResidentKey>, Vec<bool>);

impl Tap for Checks {
    fn to_node(&mut self, _: Duration, _: NodeId, packet: &mut ToNode) {
        match packet {
            ToNode::Attach(attach) => self.0.push(attach.key),
            ToNode::Submit(it) if it.envelope.kind == Kind::Normal => {
                let reader = self.0.iter().find(|key| key.mailbox(it.envelope.to.home) == it.envelope.to);
                self.1.push(
                    it.reader.is_some()
                        && it.reader == reader.map(|key| ReaderCheck::of(it.envelope.id(), key)),
                );
            }
            _ => {}
        }
    }
}

#[test]
fn an_app_gives_its_readers_check_with_a_text_and_again_at_its_next_gateway() {
    let (mut story, mut checks) = (Story::new([0, 1], &[(0, 1, WIFI), (1, 2, WIFI)], &[]), Checks::default());
    story.at(10, Action::Move { resident: BOB, node: None });
    story.send(20, [ANN, BOB], 20);
    story.go(30, ANN, 2);
    story.go(40, BOB, 1);
    story.play_through(&mut checks, 600, &["unshown=0", "unsettled=0"]);
    assert_eq!(checks.1, [true, true]);
}
