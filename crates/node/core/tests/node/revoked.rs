//! A node that has been revoked may have the only copy of saved mail, and may be a thief's.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Kind;
use harbor_bundle::app::{Submit, ToNode};
use harbor_region::{NodeId, Plan};
use harbor_stack::{Atlas, Input};

use crate::rig::{Rig, WIFI, region};

impl Rig {
    /// Every other node that is up gets the plan.
    fn revoke(&mut self, revoked: usize) {
        let old = self.plan.clone();
        let keys =
            old.region.node_ids().map(|node| old.key(node).copied().filter(|_| node != NodeId::at(revoked)));
        self.plan = Arc::new(Plan::new(old.region.clone(), keys.collect()));
        for node in (0..old.region.nodes.len()).filter(|&node| node != revoked) {
            self.give(node, Input::Plan(self.plan.clone(), Arc::new(Atlas::new(&self.plan)), Vec::new()));
        }
    }
}

#[test]
fn mail_outlives_a_gateway_that_is_destroyed_as_its_mirror_is_revoked_whichever_end_dials() {
    for (a, b) in [(1, 2), (2, 1)] {
        let mut rig = Rig::new(region(&[64; 3], &[(0, 1, WIFI), (a, b, WIFI)]));
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let sizes =
            [(Kind::Emergency, 150), (Kind::Bulk, 3_000_000)].into_iter().chain([(Kind::Normal, 200); 600]);
        let mail = Vec::from_iter(sizes.map(|(kind, bytes)| rig.seal(ann, bob, kind, bytes)));
        mail.iter().for_each(|it| rig.submit(ann, it, None, false));
        rig.run_s(10);
        assert!(mail.iter().all(|it| rig.apps[ann].counts_of(it).last() == Some(&2)));
        rig.kill(0);
        rig.revoke(1);
        rig.run_s(3600);
        rig.attach(bob, 2);
        rig.run_s(60);
        assert!(mail.iter().all(|it| rig.apps[bob].copies_of(it) == 1), "{a} dials");
        assert_eq!(rig.tally(2, "taken_from_revoked"), mail.len() as u64);
    }
}

#[test]
fn a_revoked_node_is_sent_nothing_and_leaves_no_more_than_its_store_holds() {
    let mut rig = Rig::line(&[64, 1]);
    let (ann, thief) = (rig.resident(0), rig.resident(1));
    rig.revoke(1);
    rig.run_s(60);
    let text = rig.post(ann, thief, Kind::Emergency);
    for _ in 0..10 {
        let flood = [(); 40].map(|()| rig.seal(thief, ann, Kind::Normal, 8000));
        flood.iter().for_each(|it| rig.submit(thief, it, None, false));
        rig.run_s(60);
        flood.iter().for_each(|it| rig.release(thief, it.id()));
    }
    assert_eq!(rig.apps[thief].copies_of(&text), 0);
    assert!(rig.status(0).links.iter().chain(&rig.status(1).links).all(|link| !link.up));
    assert_eq!(rig.apps[ann].deliveries().len(), (1 << 20) / 8024);
}

#[test]
fn a_revoked_nodes_emergency_is_not_urgent_and_leaves_the_room_of_texts() {
    let mut rig = Rig::line(&[1, 64]);
    let (ann, thief) = (rig.resident(0), rig.resident(1));
    rig.revoke(1);
    rig.run_s(5);
    rig.post(thief, ann, Kind::Emergency);
    rig.run_s(60);
    assert!(matches!(rig.apps[ann].deliveries()[..], [delivery] if !delivery.urgent));
    for _ in 0..200 {
        let reader = rig.absent_resident(crate::rig::key_number(rig.apps.len() as u32), 0);
        let flood = rig.seal(thief, reader, Kind::Normal, 8000);
        rig.submit(thief, &flood, None, false);
    }
    rig.run_s(600);
    assert!((40..55).contains(&rig.held(0)), "{}", rig.held(0));
    let text = rig.post(ann, thief, Kind::Normal);
    rig.run_s(1);
    assert!(rig.apps[ann].has_saved(&text));
}

#[test]
fn a_copy_that_a_thief_has_aged_does_not_stand_for_the_true_one() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob, thief) = (rig.resident(0), rig.resident(1), rig.resident(2));
    rig.detach(bob);
    rig.revoke(2);
    rig.run_s(5);
    let envelope = rig.seal(ann, bob, Kind::Normal, 100);
    let age = envelope.lifetime.duration() - Duration::from_secs(600);
    let (request, again, seen_at, train, reader) = Default::default();
    rig.say(
        thief,
        ToNode::Submit(Submit { request, envelope: envelope.clone(), age, again, seen_at, train, reader }),
    );
    rig.run_s(60);
    assert_eq!(rig.tally(1, "taken_from_revoked"), 1);
    rig.submit(ann, &envelope, None, false);
    rig.run_s(5);
    rig.kill(0);
    rig.run_s(900);
    rig.attach(bob, 1);
    assert!(rig.apps[bob].copies_of(&envelope) > 0);
}
