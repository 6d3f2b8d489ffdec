//! A node whose battery runs low takes no new files, is gone round, and hands its mail over.

use harbor_bundle::app::Refusal;
use harbor_bundle::{Class, Kind};
use harbor_stack::{Input, Machine, Reserve};

use crate::rig::{Rig, WIFI, region};

impl Rig {
    fn set_reserve(&mut self, node: usize, reserve: Reserve) {
        self.give(node, Input::Machine(Machine { reserve, ..Machine::default() }));
        self.run_s(2);
    }
}

#[test]
fn a_low_gateway_refuses_only_files_and_only_until_it_is_charged() {
    let mut rig = Rig::line(&[64; 2]);
    let (ana, bob) = (rig.resident(0), rig.resident(1));
    for reserve in [Reserve::Low, Reserve::Last] {
        rig.set_reserve(0, reserve);
        assert!(matches!(rig.send(ana, bob, Class::Bulk, 50_000), Err(Refusal::LowBattery { .. })));
        let sent = [Class::Normal, Class::Emergency].map(|class| rig.send(ana, bob, class, 50).unwrap());
        rig.run_s(2);
        assert!(sent.iter().all(|it| rig.apps[ana].has_saved(it) && rig.apps[bob].copies_of(it) > 0));
    }
    rig.set_reserve(0, Reserve::Ample);
    let file = rig.send(ana, bob, Class::Bulk, 50_000).unwrap();
    rig.run_s(5);
    assert_eq!(rig.apps[bob].copies_of(&file), 1);
}

#[test]
fn mail_goes_round_a_low_relay_and_through_it_if_there_is_no_other_way() {
    let links = [(0, 1, WIFI), (1, 4, WIFI), (0, 2, WIFI), (2, 3, WIFI), (3, 4, WIFI)];
    let mut rig = Rig::new(region(&[64; 5], &links));
    let (ana, bob) = (rig.resident(0), rig.resident(4));
    let passes_the_relay = |rig: &mut Rig| {
        let (before, text) = (rig.tally(1, "received"), rig.post(ana, bob, Kind::Normal));
        rig.run_s(10);
        assert_eq!(rig.apps[bob].copies_of(&text), 1);
        rig.tally(1, "received") > before
    };
    assert!(passes_the_relay(&mut rig));
    rig.set_reserve(1, Reserve::Low);
    assert!(!passes_the_relay(&mut rig));
    rig.set_reserve(1, Reserve::Ample);
    assert!(passes_the_relay(&mut rig));
    rig.cut(3);
    rig.run_s(10);
    for reserve in [Reserve::Low, Reserve::Last] {
        rig.set_reserve(1, reserve);
        assert!(passes_the_relay(&mut rig), "{reserve:?}");
    }
}

/// Bob is away from his home, node 2, whose heir and mirror is node 1.
#[test]
fn a_home_in_its_last_minutes_leaves_nothing_to_wait_for_when_it_goes_dark() {
    let has_both_at_once = |reserve| {
        let mut rig = Rig::line(&[64; 3]);
        let (ana, bob) = (rig.resident(0), rig.resident(2));
        rig.detach(bob);
        let early = rig.post(ana, bob, Kind::Normal);
        rig.run_s(10);
        rig.set_reserve(2, reserve);
        let late = rig.post(ana, bob, Kind::Normal);
        rig.run_s(60);
        rig.detach(ana);
        rig.wipe(0);
        rig.kill(2);
        rig.run_s(5);
        rig.attach(bob, 1);
        rig.run_s(5);
        [early, late].iter().all(|text| rig.apps[bob].copies_of(text) > 0)
    };
    assert_eq!([Reserve::Ample, Reserve::Last].map(has_both_at_once), [false, true]);
}

#[test]
fn a_home_that_outlives_its_last_minutes_gets_its_residents_mail_back() {
    let mut rig = Rig::line(&[64; 3]);
    let (ana, bob) = (rig.resident(0), rig.resident(2));
    rig.detach(bob);
    let early = rig.post(ana, bob, Kind::Normal);
    rig.run_s(10);
    rig.set_reserve(2, Reserve::Last);
    let late = rig.post(ana, bob, Kind::Normal);
    rig.run_s(600);
    rig.set_reserve(2, Reserve::Low);
    rig.attach(bob, 2);
    rig.run_s(10);
    assert!([early, late].iter().all(|text| rig.apps[bob].copies_of(text) > 0));
}

#[test]
fn a_home_in_its_last_minutes_serves_an_app_that_attaches() {
    let mut rig = Rig::line(&[64; 3]);
    let (ana, bob) = (rig.resident(0), rig.resident(2));
    rig.detach(bob);
    rig.set_reserve(2, Reserve::Last);
    let early = rig.post(ana, bob, Kind::Normal);
    rig.run_s(60);
    rig.attach(bob, 2);
    let late = rig.post(ana, bob, Kind::Normal);
    rig.run_s(20);
    assert!([early, late].iter().all(|text| rig.apps[bob].copies_of(text) > 0));
}
