//! What a USB stick takes from a node, and what the node says when it can't.

use bytes::Bytes;
use harbor_bundle::{Class, Kind, Lane};
use harbor_file::{Input, Output, Request};
use harbor_store::Faults;

use crate::rig::{FIBER, Rig, WIFI, region};

fn ask(rig: &mut Rig, node: usize, request: Request) -> Output {
    rig.give(node, harbor_stack::Input::File(request));
    let poll = |_| {
        rig.run_ms(10);
        rig.node(node).poll_file_answer()
    };
    (0..6000).find_map(poll).expect("an answer within a minute")
}

/// One node's own files, and how many bundles it couldn't read.
fn export(rig: &mut Rig, node: usize, to: usize) -> (Vec<Bytes>, u64) {
    ask(rig, node, Request::Here(Input::Export { to: format!("n{to}"), all: false }));
    let mut files = Vec::new();
    loop {
        match ask(rig, node, Request::Here(Input::Next(Lane::Bulk))) {
            Output::File { contents, .. } => files.push(contents),
            Output::Finished { unreadable } => return (files, unreadable),
            other => panic!("{other:?}"),
        }
    }
}

pub fn carry(rig: &mut Rig, from: usize, to: usize) {
    for file in export(rig, from, to).0 {
        ask(rig, to, Request::Here(Input::Import(file)));
    }
    rig.run_s(1);
}

#[test]
fn a_stick_tells_an_evacuees_home_where_she_is_and_takes_her_mail_back() {
    let mut rig = Rig::new(region(&[16, 16], &[(0, 1, FIBER)]));
    let (ana, ben) = (rig.resident(0), rig.resident(0));
    rig.cut(0);
    rig.run_s(60);
    rig.attach(ana, 1);
    rig.run_s(60);
    carry(&mut rig, 1, 0);
    let sent = rig.post(ben, ana, Kind::Emergency);
    rig.run_s(5);
    carry(&mut rig, 0, 1);
    assert_eq!(rig.apps[ana].copies_of(&sent), 1);
}

#[test]
fn a_stick_takes_what_is_bound_for_an_heir_whether_that_has_it_or_is_full() {
    // The home is the first node, and its heir the second.
    let mut rig = Rig::new(region(&[16, 1, 16], &[(1, 2, WIFI), (0, 2, FIBER)]));
    let (ana, ben) = (rig.resident(2), rig.resident(0));
    rig.cut(1);
    rig.run_s(60);
    let sent = Vec::from_iter((0..4).map(|_| rig.send(ana, ben, Class::Bulk, 200_000).unwrap()));
    rig.run_s(5);
    assert!((1..4).contains(&rig.held(1)), "the heir has {}", rig.held(1));
    carry(&mut rig, 2, 0);
    assert!(sent.iter().all(|photo| rig.apps[ben].copies_of(photo) == 1));
}

#[test]
fn an_export_counts_what_it_cannot_read() {
    let mut rig = Rig::new(region(&[16, 16], &[(0, 1, FIBER)]));
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    (0..9).for_each(|_| drop(rig.post(ana, ben, Kind::Normal)));
    rig.run_s(60);
    rig.node(0).disk_mut().set_faults(Faults { reads: true, ..Faults::default() });
    assert_eq!(export(&mut rig, 0, 1).1, 9);
}

#[test]
fn an_import_at_a_hung_disk_says_so() {
    let mut rig = Rig::new(region(&[16, 16], &[(0, 1, FIBER)]));
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.post(ana, ben, Kind::Emergency);
    rig.run_s(60);
    let file = export(&mut rig, 0, 1).0.remove(0);
    rig.stall_disk(1);
    let answer = ask(&mut rig, 1, Request::Here(Input::Import(file)));
    assert_eq!(answer, Output::Imported { kept: 0, left: vec![0], is_failing: true });
}

#[test]
fn an_emergency_that_was_copied_for_a_stick_is_listed_as_that_and_hides_no_other() {
    let mut rig = Rig::new(region(&[16, 16], &[(0, 1, FIBER)]));
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.run_s(60);
    let sent = rig.post(ana, ben, Kind::Emergency);
    rig.run_s(60);
    carry(&mut rig, 0, 1);
    assert_eq!(rig.apps[ben].copies_of(&sent), 1);
    rig.run_s(600);
    let now = rig.now;
    let stuck = rig.node(0).stuck_emergency(now).unwrap();
    assert_eq!(
        stuck.reason,
        "no link or radio leads there, but it was copied for a stick 10 min ago, with no word since"
    );
    assert!(
        harbor_node::Stuck::explain(stuck.hindrance as u8)
            .ends_with("copied for a stick, with no word since")
    );

    rig.post(ana, ben, Kind::Emergency);
    rig.run_s(60);
    let now = rig.now;
    assert_eq!(rig.node(0).stuck_emergency(now).unwrap().reason, "no link or radio leads there");
}

#[test]
fn an_emergency_that_was_copied_for_a_stick_is_listed_as_that_after_a_restart() {
    let mut rig = Rig::new(region(&[16, 16], &[(0, 1, FIBER)]));
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.run_s(60);
    let sent = rig.post(ana, ben, Kind::Emergency);
    rig.run_s(60);
    carry(&mut rig, 0, 1);
    for minutes in [10, 21] {
        rig.restart(0);
        rig.run_s(630);
        let now = rig.now;
        let stuck = rig.node(0).stuck_emergency(now).unwrap();
        assert_eq!(stuck.hindrance, harbor_node::Hindrance::Stick);
        let words = |said| format!("it was copied for a stick at least {said} min ago, with no word since");
        assert!((1..=minutes).any(|said| stuck.reason.ends_with(&words(said))), "{}", stuck.reason);
    }
    rig.attach(ana, 0);
    rig.release(ana, sent.id());
    rig.run_s(60);
    // A removal is durable only with the next sync.
    rig.post(ana, ben, Kind::Normal);
    rig.run_s(1);
    let (mut left, config) = (0, harbor_store::Config { quota_bytes: u64::MAX, seed: 0 });
    let disk = rig.kill(0);
    harbor_store::Store::open(disk, config, |_, record| left += u32::from(record[0] == 0x1c)).unwrap();
    assert_eq!(left, 0, "the remark goes with its emergency");
}
