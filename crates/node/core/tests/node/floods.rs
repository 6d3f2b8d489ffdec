//! A crowd that writes faster than the mirror copies, and one that comes back with all its texts waiting.

use harbor_bundle::app::{ToApp, ToNode};
use harbor_bundle::{Class, Envelope, Kind};
use harbor_region::NodeId;

use crate::rig::{Rig, key_number, region};

const MODEST: &str = "carrier = 'wifi'\nrate_bps = 2000000\ndelay_ms = 5";

/// Each app asks at once, and submits its text when it is admitted.
struct Flood {
    unadmitted: Vec<(usize, Envelope)>,
    submitted: Vec<(usize, Envelope)>,
}

impl Flood {
    fn begin(rig: &mut Rig, apps: u32) -> Self {
        let reader = rig.absent_resident(key_number(1 << 20), 0);
        let apps = Vec::from_iter((0..apps).map(|_| rig.resident(0)));
        let unadmitted =
            Vec::from_iter(apps.into_iter().map(|app| (app, rig.seal(app, reader, Kind::Normal, 1000))));
        for &(app, Envelope { to, lifetime, .. }) in &unadmitted {
            rig.say(app, ToNode::Admit { request: 1, class: Class::Normal, body_bytes: 1000, to, lifetime });
        }
        Self { unadmitted, submitted: Vec::new() }
    }

    fn run_ms(&mut self, rig: &mut Rig, millis: u64) {
        for _ in 0..millis / 5 {
            rig.run_ms(5);
            let is_admitted =
                |(app, _): &mut (usize, _)| rig.apps[*app].heard.contains(&ToApp::Admitted { request: 1 });
            for (app, text) in Vec::from_iter(self.unadmitted.extract_if(.., is_admitted)) {
                rig.submit(app, &text, Some(1), false);
                self.submitted.push((app, text));
            }
        }
    }

    fn first_counted(&self, rig: &Rig, machines: u8) -> usize {
        self.submitted
            .iter()
            .filter(|(app, text)| rig.apps[*app].counts_of(text).first() == Some(&machines))
            .count()
    }
}

#[test]
fn a_flood_waits_for_admission_and_is_saved_on_two_machines_while_an_emergency_passes() {
    let mut rig = Rig::new(region(&[64; 2], &[(0, 1, MODEST)]));
    let (ann, bob) = (rig.resident(0), rig.absent_resident(key_number(1 << 21), 0));
    let mut flood = Flood::begin(&mut rig, 2000);
    flood.run_ms(&mut rig, 50);
    let call = rig.send(ann, bob, Class::Emergency, 100).unwrap();
    flood.run_ms(&mut rig, 50);
    assert!(rig.apps[ann].has_saved(&call) && !flood.unadmitted.is_empty());
    flood.run_ms(&mut rig, 20_000);
    assert_eq!(flood.first_counted(&rig, 1) + flood.first_counted(&rig, 2), 2000);
    assert!(flood.first_counted(&rig, 1) < 100, "{}", flood.first_counted(&rig, 1));
}

#[test]
fn a_flood_does_not_wait_for_a_mirror_that_has_died() {
    let mut rig = Rig::new(region(&[64; 2], &[(0, 1, MODEST)]));
    let mut flood = Flood::begin(&mut rig, 2000);
    rig.cut(0);
    flood.run_ms(&mut rig, 600);
    assert_eq!(flood.first_counted(&rig, 1), 2000);
}

#[test]
fn a_flood_under_standing_leave_takes_turns_too_and_what_is_released_meanwhile_stays_gone() {
    let mut rig = Rig::new(region(&[64; 2], &[(0, 1, MODEST)]));
    let reader = rig.absent_resident(key_number(1 << 20), 0);
    let apps = Vec::from_iter((0..2000).map(|_| rig.resident(0)));
    let submitted =
        Vec::from_iter(apps.into_iter().map(|app| (app, rig.seal(app, reader, Kind::Normal, 1000))));
    submitted.iter().for_each(|(app, text)| rig.submit(*app, text, Some(1), false));
    rig.release(submitted[1999].0, submitted[1999].1.id());
    rig.run_s(20);
    let flood = Flood { unadmitted: Vec::new(), submitted };
    assert!(flood.first_counted(&rig, 2) > 1900, "{}", flood.first_counted(&rig, 2));
    assert_eq!(rig.status(0).in_mailboxes, 1999);
}

#[test]
fn a_standing_leave_ends_when_a_home_goes_out_of_reach_or_the_store_fills() {
    let mut rig = Rig::line(&[4; 2]);
    let (ann, bob) = (rig.resident(0), rig.absent_resident(key_number(1 << 20), 0));
    let covered =
        |rig: &Rig| [0, 1].map(|home| rig.apps[ann].leave.as_ref().is_some_and(|it| it.covers(NodeId(home))));
    assert_eq!(covered(&rig), [true; 2]);
    rig.cut(0);
    rig.run_s(30);
    assert_eq!(covered(&rig), [false; 2]);
    rig.send(ann, bob, Class::Normal, 100).unwrap();
    assert_eq!(covered(&rig), [true, false]);
    rig.send(ann, bob, Class::Bulk, 1_100_000).unwrap();
    rig.run_s(1);
    assert_eq!(covered(&rig), [false; 2]);
}

#[test]
fn a_digest_is_answered_for_each_text_and_is_invited_only_by_a_node_that_holds_some() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.absent_resident(key_number(1 << 20), 0));
    let is_invited = |rig: &Rig| rig.apps[ann].heard.iter().any(|it| matches!(it, ToApp::Holding { .. }));
    let (held, lost) = (rig.post(ann, bob, Kind::Normal), rig.seal(ann, bob, Kind::Normal, 100));
    rig.run_s(1);
    assert!(!is_invited(&rig));
    rig.restart(0);
    rig.attach(ann, 0);
    rig.say(ann, ToNode::Digest(vec![lost.id(), held.id()]));
    rig.run_s(1);
    assert!(is_invited(&rig) && rig.apps[ann].heard.contains(&ToApp::Lacks(lost.id())));
    assert_eq!([&held, &lost].map(|it| rig.apps[ann].counts_of(it).len()), [2, 0]);
}
