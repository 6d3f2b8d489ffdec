//! A node whose disk is full, read-only or hung passes emergencies, and other mail goes round it.

use harbor_bundle::app::{ToApp, ToNode};
use harbor_bundle::{Envelope, Kind};
use harbor_region::NodeId;
use harbor_store::Faults;

use crate::rig::{Rig, WIFI, region};

const SLOW: &str = "carrier = 'wifi'\nrate_bps = 256000\ndelay_ms = 5";

#[derive(Clone, Copy, Debug)]
enum Fault {
    Full,
    ReadOnly,
    Hung,
}

const FAULTS: [Fault; 3] = [Fault::Full, Fault::ReadOnly, Fault::Hung];

impl Rig {
    /// A newcomer's record is the write that meets the fault.
    fn break_disk(&mut self, node: usize, fault: Fault) {
        match fault {
            Fault::Full => self.node(node).disk_mut().set_capacity(Some(0)),
            Fault::ReadOnly => {
                self.node(node).disk_mut().set_faults(Faults { writes: true, ..Faults::default() })
            }
            Fault::Hung => self.stall_disk(node),
        }
        self.resident(node);
        self.run_s(25);
        assert!(self.status(node).store.failing, "{fault:?}");
    }

    fn mend_disk(&mut self, node: usize) {
        self.node(node).disk_mut().set_capacity(None);
        self.node(node).disk_mut().set_faults(Faults::default());
        self.free_disk(node);
        self.run_s(15);
        assert!(!self.status(node).store.failing);
    }

    fn call(&mut self, node: usize, to: usize) -> Envelope {
        let caller = self.resident(node);
        self.post(caller, to, Kind::Emergency)
    }
}

#[test]
fn any_number_of_emergencies_cross_a_failing_relay_and_are_seldom_sent_twice() {
    for fault in FAULTS {
        let mut rig = Rig::new(region(&[64; 4], &[(0, 1, SLOW), (1, 2, SLOW), (2, 3, SLOW)]));
        let bob = rig.resident(3);
        rig.break_disk(2, fault);
        let calls = Vec::from_iter((0..200).map(|_| rig.call(0, bob)));
        rig.run_s(2);
        assert!(calls.iter().all(|call| rig.apps[bob].copies_of(call) > 0), "{fault:?}");
        assert_eq!(rig.held(1), 200, "the node before still has custody");
        let before = rig.tally(1, "held_for_failing_neighbour");
        rig.run_s(600);
        assert!(rig.tally(1, "held_for_failing_neighbour") - before < 200 * 20, "{fault:?}");

        rig.mend_disk(2);
        assert_eq!([rig.held(1), rig.held(2)], [0, 0], "{fault:?}");
    }
}

#[test]
fn a_photo_that_does_not_fit_the_disk_keeps_out_no_emergency_nor_its_receipt() {
    let mut rig = Rig::line(&[64]);
    let [ann, bob, cyd] = [(); 3].map(|()| rig.resident(0));
    rig.detach(cyd);
    rig.node(0).disk_mut().set_capacity(Some(1 << 20));
    let photo = rig.seal(ann, cyd, Kind::Bulk, 2 << 20);
    rig.submit(ann, &photo, None, false);
    rig.run_s(5);
    assert!(rig.status(0).store.failing);
    rig.detach(bob);
    let (call, repeated) = (rig.post(ann, bob, Kind::Emergency), rig.seal(ann, bob, Kind::Emergency, 100));
    rig.submit(ann, &repeated, None, true);
    rig.run_s(1);
    rig.attach(bob, 0);
    assert_eq!([&call, &repeated].map(|it| rig.apps[bob].copies_of(it)), [1, 1]);
    assert!(!rig.apps[ann].has_saved(&call));

    rig.detach(ann);
    let receipt = rig.post(bob, ann, Kind::UrgentReceipt);
    rig.run_s(1);
    rig.attach(ann, 0);
    assert_eq!(rig.apps[ann].copies_of(&receipt), 1);
}

#[test]
fn texts_go_round_a_failing_home_and_emergencies_still_reach_it() {
    for fault in FAULTS {
        let mut rig = Rig::line(&[64; 2]);
        let (moved, stayed, bob) = (rig.resident(0), rig.resident(0), rig.resident(1));
        rig.break_disk(0, fault);
        rig.attach(moved, 1);
        let (text, waiting) = (rig.post(bob, moved, Kind::Normal), rig.post(bob, stayed, Kind::Normal));
        let call = rig.post(bob, stayed, Kind::Emergency);
        rig.run_s(2);
        assert_eq!(
            (rig.apps[moved].copies_of(&text), rig.apps[stayed].copies_of(&call)),
            (1, 1),
            "{fault:?}"
        );
        rig.mend_disk(0);
        assert!(rig.apps[stayed].copies_of(&waiting) > 0, "{fault:?}");
    }
}

#[test]
fn a_text_waits_at_home_for_one_who_was_last_at_a_failing_shelter() {
    for fault in FAULTS {
        let mut rig = Rig::line(&[64; 2]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.attach(ann, 1);
        rig.detach(ann);
        rig.break_disk(1, fault);
        let text = rig.post(bob, ann, Kind::Normal);
        rig.run_s(60);
        rig.attach(ann, 0);
        rig.run_s(1);
        assert_eq!(rig.apps[ann].copies_of(&text), 1, "{fault:?}");
    }
}

#[test]
fn a_text_reaches_a_neighbour_whose_home_is_behind_a_failing_relay() {
    let mut rig = Rig::line(&[64; 3]);
    let (ann, bob) = (rig.resident(2), rig.resident(0));
    rig.attach(ann, 0);
    rig.break_disk(1, Fault::ReadOnly);
    let text = rig.post(bob, ann, Kind::Normal);
    rig.run_s(2);
    assert_eq!(rig.apps[ann].copies_of(&text), 1);
}

#[test]
fn an_app_is_told_for_as_long_as_its_gateway_can_save_nothing() {
    let mut rig = Rig::line(&[64]);
    let ann = rig.resident(0);
    let is_told = |rig: &mut Rig| {
        rig.say(ann, ToNode::AskOutlook(NodeId(0)));
        rig.run_ms(10);
        rig.apps[ann].heard.last() == Some(&ToApp::Failing)
    };
    assert!(!is_told(&mut rig));
    rig.break_disk(0, Fault::Hung);
    assert!(is_told(&mut rig));
    rig.mend_disk(0);
    assert!(!is_told(&mut rig));
}

#[test]
fn a_sender_is_asked_once_for_what_the_disk_will_not_read() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.cut(0);
    rig.run_s(5);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(1);
    rig.node(0).disk_mut().set_faults(Faults { reads: true, ..Faults::default() });
    rig.restore(0);
    rig.run_s(10);
    assert_eq!(rig.apps[ann].heard.last(), Some(&ToApp::Detached));
    rig.attach(ann, 0);
    rig.submit(ann, &text, None, true);
    rig.run_s(1);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
    rig.run_s(3600);
    let recalls = rig.apps[ann].heard.iter().filter(|&word| *word == ToApp::Detached).count();
    assert!(recalls == 1 && rig.tally(0, "store_failed_read") < 100, "{recalls} {:?}", rig.status(0).drops);
}

#[test]
fn a_photo_goes_round_a_failing_relay_however_slow_the_other_way() {
    let mut rig = Rig::new(region(&[64; 4], &[(0, 1, WIFI), (1, 3, WIFI), (0, 2, SLOW), (2, 3, SLOW)]));
    let (ann, bob) = (rig.resident(0), rig.resident(3));
    rig.break_disk(1, Fault::ReadOnly);
    let photo = rig.seal(ann, bob, Kind::Bulk, 300_000);
    rig.submit(ann, &photo, None, false);
    rig.run_s(30);
    assert!(rig.apps[bob].copies_of(&photo) > 0);
}

#[test]
fn a_photo_that_does_not_fit_the_disk_is_left_with_its_bringer_and_texts_are_saved() {
    for senders_node in [0, 1] {
        let mut rig = Rig::line(&[64; 2]);
        let (ann, bob, cyd) = (rig.resident(senders_node), rig.resident(0), rig.resident(0));
        rig.detach(cyd);
        rig.node(0).disk_mut().set_capacity(Some(1 << 20));
        let photo = rig.seal(ann, cyd, Kind::Bulk, 2 << 20);
        rig.submit(ann, &photo, None, false);
        for _ in 0..20 {
            rig.run_s(40);
            rig.submit(ann, &photo, None, true);
            let text = rig.post(bob, cyd, Kind::Normal);
            rig.run_s(1);
            assert!(rig.apps[bob].has_saved(&text), "from node {senders_node}");
        }
        assert_eq!(rig.apps[ann].has_saved(&photo), senders_node == 1);

        rig.mend_disk(0);
        rig.submit(ann, &photo, None, true);
        rig.run_s(60);
        rig.kill(1);
        rig.restart(0);
        rig.attach(cyd, 0);
        rig.run_s(1);
        assert!(rig.apps[ann].has_saved(&photo) && rig.apps[cyd].copies_of(&photo) > 0);
    }
}

#[test]
fn a_photo_that_is_over_a_users_quota_seldom_holds_texts_up_and_is_saved_once_that_is_raised() {
    for senders_node in [0, 1] {
        let mut rig = Rig::line(&[64; 2]);
        let (ann, bob, cyd) = (rig.resident(senders_node), rig.resident(0), rig.resident(0));
        rig.detach(cyd);
        rig.node(0).disk_mut().set_user_quota(1 << 20);
        let photo = rig.seal(ann, cyd, Kind::Bulk, 2 << 20);
        rig.submit(ann, &photo, None, false);
        rig.run_s(40);
        for _ in 0..100 {
            rig.submit(ann, &photo, None, true);
            let text = rig.post(bob, cyd, Kind::Normal);
            rig.run_s(7);
            assert!(rig.apps[bob].has_saved(&text), "from node {senders_node}");
        }
        let small = rig.seal(bob, cyd, Kind::Bulk, 200_000);
        rig.submit(bob, &small, None, false);
        rig.run_s(1);
        assert!(rig.apps[bob].has_saved(&small));

        rig.mend_disk(0);
        rig.run_s(300);
        rig.submit(ann, &photo, None, true);
        rig.run_s(60);
        rig.kill(1);
        rig.restart(0);
        rig.attach(cyd, 0);
        rig.run_s(1);
        assert!(rig.apps[ann].has_saved(&photo) && rig.apps[cyd].copies_of(&photo) > 0);
    }
}

/// Node 1 has the second or the third copy of a text whose record at node 0 has been corrupted unnoticed. Its disk is then full for a moment.
#[test]
fn a_mirror_that_is_short_of_room_keeps_what_its_ward_can_no_longer_read() {
    let messages = [(Kind::Normal, 8000), (Kind::Bulk, 100_000)];
    for (is_third, (kind, bytes)) in
        [false, true].into_iter().flat_map(|it| messages.map(|message| (it, message)))
    {
        let mut rig = Rig::line(&[64; 3][..2 + usize::from(is_third)]);
        let (ann, bob) = (rig.resident(if is_third { 2 } else { 0 }), rig.resident(0));
        rig.detach(bob);
        let message = rig.seal(ann, bob, kind, bytes);
        rig.submit(ann, &message, None, false);
        rig.run_s(5);
        match is_third {
            true => drop(rig.kill(2)),
            false => rig.detach(ann),
        }
        rig.node(0).disk_mut().corrupt(1);
        rig.node(1).disk_mut().set_capacity(Some(0));
        rig.resident(1);
        rig.run_s(2);
        rig.node(1).disk_mut().set_capacity(None);
        rig.run_s(30);
        // A second copy never gives way, so its ward is not asked to read its own.
        assert!(!is_third || rig.tally(0, "store_corrupt_record") == 1);
        rig.attach(bob, 0);
        rig.run_s(30);
        assert_eq!(rig.tally(0, "store_corrupt_record"), 1);
        assert!(rig.apps[bob].copies_of(&message) > 0, "{kind:?}, third copy: {is_third}");
    }
}

#[test]
fn a_sender_at_a_gateway_whose_disk_is_full_gets_the_receipt_that_frees_it() {
    let mut rig = Rig::line(&[64; 2]);
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.post(ana, ben, Kind::Bulk);
    rig.run_s(1);
    rig.node(0).disk_mut().set_capacity(Some(0));
    rig.resident(0);
    rig.run_s(30);
    let receipt = rig.post(ben, ana, Kind::Receipt);
    rig.run_s(120);
    assert!(rig.status(0).store.failing && rig.apps[ana].copies_of(&receipt) > 0);
}

#[test]
fn a_card_that_is_too_slow_to_answer_multiplies_no_mail() {
    for (sync_s, reader_at) in [(19, 2), (25, 2), (25, 3), (70, 3)] {
        let mut rig = Rig::line(&[64; 4]);
        let (ann, bob, mut texts) = (rig.resident(0), rig.resident(reader_at), Vec::new());
        for _ in 0..20 {
            rig.stall_disk(2);
            for _ in 0..sync_s {
                let text = rig.post(ann, bob, Kind::Normal);
                rig.run_ms(990);
                // So its origin sends no repair. It goes on if node 1 has it by now.
                rig.release(ann, text.id());
                texts.push(text);
            }
            rig.free_disk(2);
        }
        rig.run_s(700);
        let copies: usize = texts.iter().map(|text| rig.apps[bob].copies_of(text)).sum();
        let count = texts.iter().filter(|text| rig.apps[bob].copies_of(text) > 0).count();
        assert!(
            count > 100 && copies < count / 4 * 5,
            "{copies} of {count} with syncs of {sync_s} s, at {reader_at}"
        );
    }
}
