//! The copy that a home keeps of what it has forwarded to a shelter.

use harbor_bundle::{Class, Envelope};

use crate::rig::Rig;

/// Bob lives at node 0, and was last seen at node 2. Ann's node 1 lies between.
fn mail_waits_at_a_shelter(class: Class, bytes: usize) -> (Rig, usize, Envelope) {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(1), rig.resident(0));
    rig.attach(bob, 2);
    rig.detach(bob);
    rig.run_s(5);
    let mail = rig.send(ann, bob, class, bytes).unwrap();
    rig.run_s(300);
    (rig, bob, mail)
}

#[test]
fn mail_of_each_class_outlasts_the_gateway_before_its_shelter_and_a_restart_of_its_home() {
    for (class, bytes) in [(Class::Emergency, 100), (Class::Normal, 100), (Class::Bulk, 500_000)] {
        for restarts in [false, true] {
            let (mut rig, bob, mail) = mail_waits_at_a_shelter(class, bytes);
            rig.kill(1);
            restarts.then(|| rig.restart(0));
            rig.attach(bob, 0);
            rig.run_s(30);
            assert!(rig.apps[bob].copies_of(&mail) > 0, "{class:?}, {restarts}");
        }
    }
}

#[test]
fn a_home_keeps_nothing_once_the_mail_is_taken_there_or_at_the_shelter() {
    for node in [0, 2] {
        let (mut rig, bob, mail) = mail_waits_at_a_shelter(Class::Normal, 100);
        assert_eq!(rig.held(0), 1);
        rig.attach(bob, node);
        rig.run_s(2);
        assert_eq!((rig.apps[bob].copies_of(&mail), rig.held(0)), (1, 0), "{node}");
    }
}

#[test]
fn nor_if_the_shelters_word_overtakes_a_slow_disk() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.attach(bob, 2);
    rig.run_s(5);
    rig.stall_disk(2);
    let text = rig.send(ann, bob, Class::Normal, 100).unwrap();
    rig.run_s(1);
    rig.free_disk(2);
    rig.run_s(1);
    assert_eq!((rig.apps[bob].copies_of(&text), rig.held(1)), (1, 0));
}
