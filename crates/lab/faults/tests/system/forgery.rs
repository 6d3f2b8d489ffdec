//! Forgeries are rejected and counted, nothing false is shown, and the true messages still arrive.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_bundle::app::{ToApp, ToNode};
use harbor_faults::{Forger, Target};
use harbor_region::NodeId;
use harbor_scenario::{Action, Body, Summary};
use harbor_sim::Tap;

use crate::valley::{ANN, BOB, CAI, CITY, DEE, TOWN, Valley};

/// Ten minutes of talk over every carrier, with two moves, so that every kind of bundle travels.
fn talk() -> Valley {
    let mut valley = Valley::default();
    let pairs = [[ANN, BOB], [BOB, ANN], [CAI, DEE], [ANN, CAI], [DEE, ANN]];
    let kinds = [(Class::Normal, 60), (Class::Emergency, 40), (Class::Normal, 700)];
    for turn in 0..60 {
        let (class, bytes) = kinds[turn % kinds.len()];
        valley.send(1 + 10 * turn as u64, pairs[turn % pairs.len()], class, Body::Bytes(bytes));
    }
    valley.at(200, Action::Move { resident: DEE, node: Some(CITY) });
    valley.at(400, Action::Move { resident: ANN, node: Some(TOWN) });
    valley
}

fn dropped(summary: &Summary, prefix: &str) -> u64 {
    summary.drops.iter().filter(|(reason, _)| reason.starts_with(prefix)).map(|(_, count)| count).sum()
}

fn withstands(target: Target, reason: &str) {
    for seed in 1..=3 {
        let mut forger = Forger::new(target, 0.25, Duration::from_secs(900), seed);
        let summary = talk().play(seed, &mut forger).summary;
        assert!(forger.forgeries() > 20 && dropped(&summary, reason) > 5, "{:?}", summary.drops);
    }
}

#[test]
fn forged_frames_cost_only_time() {
    withstands(Target::Frames, "radio_foreign");
}

#[test]
fn forged_link_bytes_cost_only_time() {
    withstands(Target::LinkBytes, "stream_");
}

#[test]
fn forged_messages_and_receipts_cost_only_time() {
    withstands(Target::Deliveries, "app_unopened");
}

/// For two minutes the town hears an invented "stored" in place of each frame.
struct FalseCustody(u64);

impl Tap for FalseCustody {
    fn heard(
        &mut self,
        at: Duration,
        _: harbor_region::ChannelId,
        by: NodeId,
        frames: &mut Vec<bytes::Bytes>,
    ) {
        if by == TOWN && (1..120).contains(&at.as_secs()) {
            // The head of a text's "stored" from member 1 to member 0, and guesses at its tag and check.
            self.0 += 1;
            let answer = [[0x04, 0x05, 0x80].as_slice(), &self.0.to_be_bytes()[2..]].concat();
            *frames = vec![answer.into()];
        }
    }

    fn status(&mut self, at: Duration, node: NodeId, status: &harbor_stack::Status) {
        if node == TOWN && (2..120).contains(&at.as_secs()) {
            assert_eq!((status.store.bundles, status.kept_for_repair), (1, 0), "the town let go at {at:?}");
        }
    }
}

#[test]
fn an_invented_acknowledgement_releases_nothing() {
    let (mut valley, mut forger) = (Valley::default(), FalseCustody(0));
    valley.send(1, [CAI, DEE], Class::Normal, Body::Bytes(40));
    valley.play(1, &mut forger);
    assert!(forger.0 > 5);
}

/// Puts Ann's key on Cai's attachments, and counts the mail that is handed out while she is away.
#[derive(Default)]
struct Impostor {
    victim: Option<harbor_bundle::ResidentKey>,
    handed_out: u64,
}

impl Tap for Impostor {
    fn to_node(&mut self, at: Duration, node: NodeId, packet: &mut ToNode) {
        match packet {
            ToNode::Attach(attach) if node == CITY && at.is_zero() => self.victim = Some(attach.key),
            ToNode::Attach(attach) if (1..100).contains(&at.as_secs()) => {
                attach.key = self.victim.expect("Ann came first")
            }
            _ => {}
        }
    }

    fn to_app(&mut self, at: Duration, _: NodeId, packet: &mut ToApp) {
        self.handed_out += u64::from(at.as_secs() < 200 && matches!(packet, ToApp::Deliver(_)));
    }
}

#[test]
fn nobody_collects_anothers_mail() {
    let (mut valley, mut impostor) = (Valley::default(), Impostor::default());
    valley.at(1, Action::Move { resident: ANN, node: None });
    valley.send(2, [BOB, ANN], Class::Normal, Body::Bytes(40));
    valley.at(30, Action::Move { resident: CAI, node: Some(CITY) });
    valley.at(200, Action::Move { resident: ANN, node: Some(CITY) });
    let summary = valley.play(1, &mut impostor).summary;
    assert!(dropped(&summary, "bad_attach_proof") > 0);
    assert_eq!(impostor.handed_out, 0);
}
