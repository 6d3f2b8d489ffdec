//! A saved message outlives the loss of one disk.

mod accounts;
mod counts;
mod files;
mod lists;
mod rolls;
mod second_copies;

use harbor_bundle::app::{ToApp, ToNode};
use harbor_bundle::{Class, Envelope, Kind};
use harbor_store::MemoryDisk;

use crate::rig::*;

fn waiting_mail(rig: &mut Rig, home: usize) -> (usize, [Envelope; 3]) {
    mail_waiting_at(rig, 0, home)
}

/// Ann leaves an emergency, a text and a photo at node 0 for Bob, who lives at `home` and was last at `node`.
fn mail_waiting_at(rig: &mut Rig, node: usize, home: usize) -> (usize, [Envelope; 3]) {
    let (ann, bob) = (rig.resident(0), rig.resident(home));
    rig.attach(bob, node);
    rig.detach(bob);
    let mail = [(Kind::Emergency, 100), (Kind::Normal, 8000), (Kind::Bulk, 900_000)].map(|(kind, bytes)| {
        let envelope = rig.seal(ann, bob, kind, bytes);
        rig.submit(ann, &envelope, None, false);
        envelope
    });
    rig.run_s(5);
    assert!(mail.iter().all(|envelope| rig.apps[ann].has_saved(envelope)));
    rig.detach(ann);
    (bob, mail)
}

fn collects(rig: &mut Rig, (bob, mail): &(usize, [Envelope; 3]), node: usize) {
    rig.attach(*bob, node);
    rig.run_s(5);
    assert_eq!(mail.each_ref().map(|envelope| rig.apps[*bob].copies_of(envelope) > 0), [true; 3]);
}

fn triangle(storage_mib: [u32; 3]) -> Rig {
    Rig::new(region(&storage_mib, &[(0, 1, WIFI), (0, 2, WIFI), (1, 2, WIFI)]))
}

#[test]
fn a_mirror_whose_answers_are_overdue_is_still_given_an_emergency() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    rig.stall_disk(1);
    rig.post(ann, bob, Kind::Normal);
    rig.run_s(5);
    let plea = rig.post(ann, bob, Kind::Emergency);
    rig.run_s(1);
    rig.kill(0);
    rig.free_disk(1);
    rig.attach(bob, 1);
    rig.run_s(30);
    assert!(rig.apps[bob].copies_of(&plea) > 0);
}

#[test]
fn a_mirror_that_has_refused_a_long_text_still_gets_a_short_one_and_an_emergency() {
    let mut rig = Rig::line(&[64, 1]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    while rig.tally(0, "mirror_was_full") == 0 {
        rig.send(ann, bob, Class::Normal, 8000).unwrap();
        rig.run_ms(100);
    }
    let mail = [Kind::Normal, Kind::Emergency].map(|kind| rig.post(ann, bob, kind));
    rig.run_s(1);
    rig.detach(ann);
    rig.wipe(0);
    rig.run_s(20);
    rig.attach(bob, 0);
    rig.run_s(5);
    assert_eq!(mail.map(|envelope| rig.apps[bob].copies_of(&envelope) > 0), [true; 2]);
}

#[test]
fn mail_that_is_corrupted_while_it_waits_is_soon_on_two_disks_again() {
    for (damaged, seed) in [0, 1].into_iter().flat_map(|node| (0..3).map(move |seed| (node, seed))) {
        let mut rig = Rig::line(&[64; 2]);
        let mail = waiting_mail(&mut rig, 0);
        rig.node(damaged).disk_mut().corrupt(seed);
        rig.run_s(80);
        rig.wipe(1 - damaged);
        rig.run_s(20);
        collects(&mut rig, &mail, 0);
    }
}

#[test]
fn a_gateway_gets_its_mail_back_each_time_that_it_is_wiped_or_rolled_back() {
    for (home, is_wiped) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut rig = Rig::line(&[64; 2]);
        rig.resident(0);
        let old = if is_wiped { MemoryDisk::default() } else { rig.node(0).disk_mut().as_written() };
        let mail = waiting_mail(&mut rig, home);
        for _ in 0..2 {
            rig.kill(0);
            rig.restart(1);
            rig.start(0, old.as_written());
            rig.run_s(20);
        }
        collects(&mut rig, &mail, 0);
        assert_eq!([0, 1].map(|node| rig.status(node).mirrored_bytes), [0; 2]);
    }
}

#[test]
fn mail_outlives_its_gateway_and_then_the_mirror_that_took_it_over() {
    let mut rig = triangle([64; 3]);
    let mail = waiting_mail(&mut rig, 0);
    rig.kill(0);
    rig.run_s(10);
    assert_eq!(rig.tally(1, "sent_for_ward"), 1, "only the emergency goes at once");
    rig.run_s(70);
    assert_eq!(rig.tally(1, "sent_for_ward"), 3);
    rig.kill(1);
    rig.run_s(80);
    collects(&mut rig, &mail, 2);
    assert!(rig.apps[mail.0].deliveries().iter().all(|delivery| delivery.age.as_secs() >= 160));
}

#[test]
fn a_mirror_that_is_wiped_gone_hung_or_full_is_made_up_for() {
    let fill = |rig: &mut Rig| {
        for _ in 0..12 {
            let (from, to) = (rig.resident(1), rig.resident(1));
            rig.detach(to);
            for _ in 0..8 {
                let text = rig.seal(from, to, Kind::Normal, 8000);
                rig.submit(from, &text, None, false);
            }
        }
    };
    let faults: [fn(&mut Rig); 4] =
        [|rig| rig.wipe(1), |rig| drop(rig.kill(1)), fill, |rig| rig.stall_disk(1)];
    // A disk that hangs later still has its copies.
    for (fault, comes_first) in faults.iter().flat_map(|fault| [(fault, true), (fault, false)]).take(7) {
        let mut rig = triangle([64, 1, 64]);
        comes_first.then(|| fault(&mut rig));
        let mail = waiting_mail(&mut rig, 0);
        (!comes_first).then(|| fault(&mut rig));
        rig.run_s(20);
        rig.wipe(0);
        rig.run_s(20);
        collects(&mut rig, &mail, 0);
    }
}

#[test]
fn saved_waits_for_the_second_disk_but_not_for_long() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    rig.stall_disk(1);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_ms(200);
    assert!(!rig.apps[ann].has_saved(&text));
    rig.run_ms(60);
    assert!(rig.apps[ann].has_saved(&text));
}

#[test]
fn what_was_released_is_neither_handed_back_nor_sent_on() {
    for restarts in [false, true] {
        let mut rig = Rig::line(&[64; 2]);
        let (_, mail) = waiting_mail(&mut rig, 0);
        restarts.then(|| rig.restart(0));
        rig.run_s(20);
        rig.attach(0, 0);
        mail.iter().for_each(|envelope| rig.release(0, envelope.id()));
        rig.kill(0);
        rig.run_s(100);
        rig.start(0, MemoryDisk::default());
        rig.run_s(60);
        assert_eq!((rig.held(0), rig.held(1), rig.status(1).mirrored_bytes), (0, 0, 0));
    }
}

#[test]
fn a_flood_of_changes_to_a_roster_costs_a_slow_link_little_and_its_last_outlives_the_gateway() {
    let link = "carrier = 'satellite'\nrate_bps = 19_200\ndelay_ms = 300";
    let mut rig = Rig::new(crate::rig::region(&[64; 2], &[(0, 1, link)]));
    let ann = rig.resident(0);
    rig.run_s(30);
    let list = |number: u16| {
        bytes::Bytes::from(
            [&harbor_bundle::app::list_header(0)[..], &number.to_be_bytes()[..], &[7; 5000]].concat(),
        )
    };
    let before_bytes = rig.link_bytes;
    for number in 0..300 {
        rig.say(ann, ToNode::Deposit { sealed: list(number), replaces: false });
        rig.run_ms(100);
    }
    rig.run_s(60);
    assert!(rig.link_bytes - before_bytes < 25_000, "{}", rig.link_bytes - before_bytes);
    rig.wipe(0);
    rig.run_s(60);
    rig.attach(ann, 0);
    assert!(rig.apps[ann].heard.contains(&ToApp::Deposit(list(299))));
}

#[test]
fn a_roster_of_any_size_comes_back_to_a_wiped_gateway() {
    for bytes in [100, 90_000] {
        let mut rig = Rig::line(&[64; 2]);
        let (ann, sealed) = (rig.resident(0), bytes::Bytes::from(vec![7; bytes]));
        rig.say(ann, ToNode::Deposit { sealed: sealed.clone(), replaces: true });
        rig.run_s(1);
        rig.wipe(0);
        rig.run_s(20);
        rig.attach(ann, 0);
        assert!(rig.apps[ann].heard.contains(&ToApp::Deposit(sealed)));
    }
}

#[test]
fn a_first_copy_comes_back_although_its_sender_has_left_one_for_repair_since() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    rig.attach(ann, 1);
    rig.cut(0);
    rig.wipe(0);
    rig.attach(ann, 0);
    rig.submit(ann, &text, None, true);
    rig.run_ms(50);
    assert_eq!(rig.status(0).kept_for_repair, 1);
    rig.restore(0);
    rig.run_s(8);
    assert_eq!((rig.status(0).in_mailboxes, rig.tally(0, "repairs_by_ip")), (1, 0));
}

#[test]
fn two_holders_hand_back_one_file_at_once() {
    let mut rig = triangle([64; 3]);
    let mail = waiting_mail(&mut rig, 0);
    let first = rig.kill(1);
    rig.run_s(30);
    let second = rig.kill(2);
    rig.wipe(0);
    rig.start(1, first);
    rig.start(2, second);
    rig.run_s(100);
    assert_eq!([1, 2].map(|node| rig.tally(node, "sent_for_ward")), [0; 2], "one was left unanswered");
    collects(&mut rig, &mail, 0);
}

#[test]
fn mail_outlives_its_origins_disk_and_an_hour_later_that_of_the_node_where_it_waits() {
    for (home, is_destroyed) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut rig = triangle([64; 3]);
        let mail = mail_waiting_at(&mut rig, 1, home);
        rig.run_s(3600);
        rig.wipe(0);
        rig.restart(1);
        rig.run_s(3600);
        if is_destroyed {
            drop(rig.kill(1))
        } else {
            rig.wipe(1)
        }
        rig.run_s(80);
        collects(&mut rig, &mail, 2);
    }
}

#[test]
fn mail_that_a_full_home_refuses_outlives_its_origins_disk_and_then_its_relays() {
    let mut rig = Rig::line(&[64, 64, 1]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    rig.detach(bob);
    let mail = Vec::from_iter((0..100).map(|_| rig.seal(ann, bob, Kind::Normal, 8000)));
    mail.iter().for_each(|text| rig.submit(ann, text, None, false));
    rig.run_s(60);
    assert!(mail.iter().all(|text| rig.apps[ann].has_saved(text)) && rig.held(1) > 0);
    rig.detach(ann);
    for node in [0, 1] {
        rig.wipe(node);
        rig.run_s(600);
    }
    rig.attach(bob, 2);
    rig.run_s(600);
    assert!(mail.iter().all(|text| rig.apps[bob].copies_of(text) > 0));
}

#[test]
fn third_copies_leave_room_for_mail_that_has_no_second() {
    let mut rig = Rig::line(&[64, 1]);
    for _ in 0..4 {
        let (from, to) = (rig.resident(1), rig.resident(0));
        rig.detach(to);
        for _ in 0..60 {
            let text = rig.seal(from, to, Kind::Normal, 1000);
            rig.submit(from, &text, None, false);
        }
    }
    rig.run_s(30);
    assert!(rig.status(1).mirrored_bytes > 100_000);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let text = rig.seal(ann, bob, Kind::Normal, 8000);
    rig.submit(ann, &text, None, false);
    rig.run_s(1);
    rig.detach(ann);
    rig.wipe(0);
    rig.run_s(20);
    rig.attach(bob, 0);
    rig.run_s(5);
    assert!(rig.apps[bob].copies_of(&text) > 0);
}

#[test]
fn copies_that_may_be_the_last_leave_room_for_an_emergency() {
    let mut rig = Rig::line(&[64, 1]);
    let flood = |rig: &mut Rig, node, (kind, bytes), senders, each| {
        for _ in 0..senders {
            let (from, to) = (rig.resident(node), rig.resident(node));
            rig.detach(to);
            for _ in 0..each {
                let text = rig.seal(from, to, kind, bytes);
                rig.submit(from, &text, None, false);
                rig.run_ms(5);
            }
        }
    };
    flood(&mut rig, 0, (Kind::Normal, 1000), 10, 20);
    rig.run_s(5);
    rig.kill(0);
    rig.run_s(20);
    flood(&mut rig, 1, (Kind::Normal, 1000), 40, 20);
    flood(&mut rig, 1, (Kind::Emergency, 200), 1, 1500);
    rig.run_s(120);
    let (ann, bob) = (rig.resident(1), rig.resident(1));
    rig.detach(bob);
    let call = rig.send(ann, bob, Class::Emergency, 200).unwrap();
    rig.run_s(5);
    assert!(rig.apps[ann].has_saved(&call));
}

#[test]
fn a_mirror_whose_disk_only_hung_takes_files_again_at_once() {
    let mut rig = Rig::line(&[64; 2]);
    rig.stall_disk(1);
    rig.resident(1);
    rig.run_s(70);
    rig.free_disk(1);
    rig.run_s(70);
    let mail = waiting_mail(&mut rig, 0);
    rig.wipe(0);
    rig.run_s(20);
    collects(&mut rig, &mail, 0);
}

#[test]
fn a_wiped_gateway_does_not_count_on_the_node_that_a_visitor_left_long_ago() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(1), rig.resident(0));
    rig.detach(bob);
    rig.attach(ann, 0);
    rig.cut(0);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    rig.wipe(0);
    rig.attach(ann, 0);
    rig.submit(ann, &text, None, true);
    rig.run_ms(50);
    assert_eq!(rig.status(0).in_mailboxes, 1);
}

#[test]
fn a_third_copy_that_gave_way_on_a_full_disk_serves_until_it_has_left_that_disk() {
    for wipes in 0..3 {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, bob) = (rig.resident(2), rig.resident(0));
        rig.detach(bob);
        let text = rig.post(ann, bob, Kind::Normal);
        rig.run_s(5);
        rig.kill(2);
        rig.node(1).disk_mut().set_capacity(Some(0));
        rig.resident(1);
        rig.run_s(25);
        assert!(rig.tally(1, "copy_gave_way") > 0 && rig.status(1).mirrored_bytes == 0);
        for _ in 0..wipes {
            rig.wipe(0);
            rig.run_s(20);
        }
        (wipes == 0).then(|| rig.kill(0));
        rig.run_s(20);
        rig.node(1).disk_mut().set_capacity(None);
        rig.run_s(80);
        rig.attach(bob, 1);
        rig.run_s(5);
        assert!(rig.apps[bob].copies_of(&text) > 0, "{wipes}");
    }
}
