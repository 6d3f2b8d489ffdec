//! A node that is out of room, or whose disk fails, pushes back and then recovers by itself.

use harbor_bundle::app::{Refusal, ToApp, ToNode};
use harbor_bundle::{Class, Envelope, Kind, Lifetime};
use harbor_store::Faults;

use crate::rig::Rig;

/// Has new residents of a node send texts, until one of them is refused from the first.
fn fill(rig: &mut Rig, node: usize, to: usize) -> Vec<(usize, Envelope)> {
    let mut sent = Vec::new();
    loop {
        let (from, before) = (rig.resident(node), sent.len());
        sent.extend(std::iter::from_fn(|| Some((from, rig.send(from, to, Class::Normal, 8000).ok()?))));
        if sent.len() == before {
            return sent;
        }
    }
}

#[test]
fn texts_leave_room_for_emergencies_and_receipts() {
    let mut rig = Rig::line(&[1]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let sent = fill(&mut rig, 0, bob);
    assert!(sent.len() * 8000 > 700_000);
    assert!(matches!(rig.send(ann, bob, Class::Bulk, 100), Err(Refusal::Quota { .. })));
    let (emergency, receipt) =
        (rig.send(ann, bob, Class::Emergency, 100).unwrap(), rig.post(ann, bob, Kind::Receipt));
    rig.run_s(1);
    assert!(rig.apps[ann].has_saved(&emergency) && rig.apps[ann].has_saved(&receipt));
    assert!(rig.status(0).store.peak_disk_bytes <= 1 << 20);

    sent.iter().for_each(|(from, text)| rig.release(*from, text.id()));
    assert!(rig.send(ann, bob, Class::Normal, 8000).is_ok());
}

#[test]
fn one_sender_cannot_use_up_a_node() {
    let mut rig = Rig::line(&[1]);
    let (hog, ann, bob) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.detach(bob);
    while rig.send(hog, bob, Class::Normal, 8000).is_ok() {}
    // Nor by submitting without leave.
    (0..3000).for_each(|_| _ = rig.post(hog, bob, Kind::Normal));
    rig.run_s(1);
    assert!(rig.status(0).store.live_bytes < 450_000);
    let receipts: Vec<_> = (0..5000).map(|_| rig.post(hog, bob, Kind::Receipt)).collect();
    rig.run_s(1);
    assert!(
        rig.apps[hog].has_saved(&receipts[0]),
        "its receipts free others' room, so they have a larger share"
    );
    assert!(rig.send(ann, bob, Class::Normal, 8000).is_ok());

    // What it flags has an emergency's room, but for the last of it.
    let flood: Vec<_> = (0..9000).map(|_| rig.post(hog, bob, Kind::Emergency)).collect();
    rig.run_s(1);
    assert!(rig.apps[hog].has_saved(&flood[1000]) && !rig.apps[hog].has_saved(&flood[8999]));
    for _ in 0..10 {
        let call = rig.send(ann, bob, Class::Emergency, 199).unwrap();
        assert!(rig.apps[ann].has_saved(&call));
    }

    for _ in 0..10 {
        let caller = rig.resident(0);
        let call = rig.send(caller, bob, Class::Emergency, 199).unwrap();
        assert!(rig.apps[caller].has_saved(&call));
    }

    // Another's texts are still taken, and arrive when their recipients are here.
    let cai = rig.resident(0);
    let [near, far] = [cai, bob].map(|to| rig.send(ann, to, Class::Normal, 8000).unwrap());
    assert!(rig.apps[cai].copies_of(&near) > 0);
    assert!(matches!(rig.send(hog, cai, Class::Normal, 8000), Err(Refusal::Quota { .. })));
    rig.release(ann, near.id());
    rig.apps[ann].heard.clear();
    rig.attach(bob, 0);
    rig.run_s(5);
    assert!(rig.apps[ann].heard.contains(&ToApp::Resubmit));
    rig.submit(ann, &far, None, false);
    rig.run_s(1);
    assert!(rig.apps[bob].copies_of(&far) > 0);
}

#[test]
fn leave_to_send_an_emergency_lets_nothing_else_into_its_reserve() {
    let mut rig = Rig::line(&[1]);
    let (eve, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    fill(&mut rig, 0, bob);
    let (class, to, lifetime) =
        (Class::Emergency, rig.apps[bob].key().mailbox(rig.apps[bob].home), Lifetime::DEFAULT);
    rig.say(eve, ToNode::Admit { request: 1, class, body_bytes: 100, to, lifetime });
    let photo = rig.seal(eve, bob, Kind::Bulk, 50_000);
    rig.submit(eve, &photo, Some(1), false);
    rig.run_s(1);
    assert!(
        rig.apps[eve].heard.contains(&ToApp::Admitted { request: 1 }) && !rig.apps[eve].has_saved(&photo)
    );
}

#[test]
fn a_submission_that_finds_no_room_is_asked_for_again() {
    let mut rig = Rig::line(&[1]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let sent = fill(&mut rig, 0, bob);
    let text = rig.seal(ann, bob, Kind::Normal, 8300);
    rig.submit(ann, &text, None, false);
    rig.run_s(10);
    assert!(!rig.apps[ann].has_saved(&text) && !rig.apps[ann].heard.contains(&ToApp::Resubmit));
    sent.iter().for_each(|(from, text)| rig.release(*from, text.id()));
    rig.run_s(3);
    assert!(rig.apps[ann].heard.contains(&ToApp::Resubmit));
}

#[test]
fn a_sealed_photo_for_someone_present_may_use_the_texts_room_and_not_the_reserve() {
    let mut rig = Rig::line(&[1]);
    let (ann, bob, carol) = (rig.resident(0), rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let sent = fill(&mut rig, 0, bob);
    sent[..3].iter().for_each(|(from, text)| rig.release(*from, text.id()));
    // The last would take the room that receipts need.
    for (to, is_saved) in [(bob, false), (carol, true), (carol, false)] {
        let photo = rig.seal(ann, to, Kind::Bulk, 20_000);
        rig.submit(ann, &photo, None, true);
        rig.run_s(1);
        assert_eq!(rig.apps[ann].has_saved(&photo), is_saved);
    }
}

#[test]
fn a_full_node_pushes_back_and_loses_nothing() {
    let mut rig = Rig::line(&[64, 1]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    let sent: Vec<_> = (0..300).map(|_| rig.send(ann, bob, Class::Normal, 8000).unwrap()).collect();
    rig.run_s(5);
    assert!(rig.tally(1, "pushed_back") > 0 && rig.status(1).store.peak_disk_bytes <= 1 << 20);
    rig.attach(bob, 1);
    rig.run_s(60);
    assert!(sent.iter().all(|text| rig.apps[bob].copies_of(text) >= 1));
}

#[test]
fn mail_that_a_neighbour_has_no_room_for_is_tried_sparingly_and_holds_up_no_other() {
    let mut rig = Rig::line(&[64, 1]);
    let (ann, bob, cai) = (rig.resident(0), rig.resident(1), rig.resident(1));
    rig.detach(bob);
    (0..300).for_each(|_| _ = rig.send(ann, bob, Class::Normal, 8000).unwrap());
    rig.run_s(120);
    let before = rig.tally(1, "pushed_back");
    for _ in 0..60 {
        let text = rig.post(ann, cai, Kind::Normal);
        rig.run_s(1);
        assert_eq!(rig.apps[cai].copies_of(&text), 1);
    }
    assert!(rig.tally(1, "pushed_back") - before < 10);
}

#[test]
fn one_mailbox_over_its_share_costs_no_other_its_own() {
    let mut rig = Rig::line(&[64, 1, 64]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    let others: Vec<_> = (0..1000).map(|_| rig.resident(2)).collect();
    rig.detach(bob);
    (0..60).for_each(|_| _ = rig.send(ann, bob, Class::Normal, 8000).unwrap());
    rig.run_s(120);
    let texts: Vec<_> = others.iter().map(|&other| rig.post(ann, other, Kind::Normal)).collect();
    rig.run_s(30);
    assert!(others.iter().zip(&texts).all(|(&other, text)| rig.apps[other].copies_of(text) > 0));
}

#[test]
fn photos_that_can_never_fit_do_not_keep_smaller_ones_from_trying() {
    let mut rig = Rig::line(&[64, 1]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    (0..2).for_each(|_| _ = rig.send(ann, bob, Class::Bulk, 900_000).unwrap());
    for _ in 0..5 {
        rig.run_s(307);
        let photo = rig.send(ann, bob, Class::Bulk, 20_000).unwrap();
        rig.run_s(90);
        assert!(rig.apps[bob].copies_of(&photo) > 0);
        rig.release(ann, photo.id());
    }
}

#[test]
fn nor_do_they_while_their_recipient_is_away() {
    let mut rig = Rig::line(&[64, 1]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    (0..2).for_each(|_| _ = rig.send(ann, bob, Class::Bulk, 700_000).unwrap());
    for count in 1..=3 {
        rig.run_s(307);
        rig.send(ann, bob, Class::Bulk, 20_000).unwrap();
        rig.run_s(90);
        assert_eq!(rig.tally(1, "received"), count);
    }
    assert!(rig.tally(1, "pushed_back") > 20);
}

#[test]
fn copies_kept_for_repair_do_not_use_up_their_recipients_share() {
    let mut rig = Rig::line(&[64, 1, 64]);
    let (ann, bob) = (rig.resident(0), rig.resident(2));
    fill(&mut rig, 1, bob);
    rig.run_s(5);
    let text = rig.post(ann, bob, Kind::Normal);
    rig.run_s(3);
    assert_eq!(rig.apps[bob].copies_of(&text), 1);
}

#[test]
fn two_full_nodes_do_not_wait_on_each_other() {
    let mut rig = Rig::line(&[64, 1, 1, 64]);
    let (west, east) = (rig.resident(0), rig.resident(3));
    rig.cut(1);
    rig.run_s(5);
    let (eastbound, westbound) = (fill(&mut rig, 1, east), fill(&mut rig, 2, west));
    rig.restore(1);
    rig.run_s(100);
    assert!(eastbound.iter().all(|(_, text)| rig.apps[east].copies_of(text) >= 1));
    assert!(westbound.iter().all(|(_, text)| rig.apps[west].copies_of(text) >= 1));
}

#[test]
fn a_bad_disk_acknowledges_nothing_and_the_node_recovers() {
    let faults = [Faults { syncs: true, ..Faults::default() }, Faults { writes: true, ..Faults::default() }];
    for (faults, capacity) in
        faults.map(|faults| (faults, None)).into_iter().chain([(Faults::default(), Some(0))])
    {
        let mut rig = Rig::line(&[64; 3]);
        let (ann, mia, bob) = (rig.resident(0), rig.resident(1), rig.resident(2));
        rig.node(1).disk_mut().set_faults(faults);
        rig.node(1).disk_mut().set_capacity(capacity);
        let own = rig.post(mia, bob, Kind::Normal);
        rig.run_s(1);
        let (passing, emergency) = (rig.post(ann, bob, Kind::Receipt), rig.post(ann, bob, Kind::Emergency));
        rig.run_s(10);
        assert!(rig.status(1).store.failing && !rig.apps[mia].has_saved(&own));
        assert_eq!(rig.status(0).queued.iter().sum::<u64>(), 2, "the node before still has custody");
        assert!(rig.apps[bob].copies_of(&emergency) >= 1, "an emergency passes through memory");

        rig.node(1).disk_mut().set_faults(Faults::default());
        rig.node(1).disk_mut().set_capacity(None);
        rig.run_s(30);
        assert!(!rig.status(1).store.failing && rig.apps[mia].has_saved(&own));
        assert!(rig.apps[bob].copies_of(&passing) >= 1);
    }
}

#[test]
fn a_bundle_that_cannot_be_read_now_is_not_dropped() {
    let mut rig = Rig::line(&[64]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    let receipt = rig.post(ann, bob, Kind::Receipt);
    rig.run_s(1);
    rig.node(0).disk_mut().set_faults(Faults { reads: true, ..Faults::default() });
    rig.attach(bob, 0);
    rig.run_s(20);
    rig.node(0).disk_mut().set_faults(Faults::default());
    rig.run_s(10);
    assert_eq!(rig.apps[bob].copies_of(&receipt), 1);
}

#[test]
fn a_store_that_is_full_of_emergencies_still_shows_their_receipts() {
    [100, 200].into_iter().for_each(shows_receipts_when_full_of_calls);
}

fn shows_receipts_when_full_of_calls(call_bytes: usize) {
    let mut rig = Rig::line(&[1, 64]);
    let (ann, bob, cai) = (rig.resident(0), rig.resident(0), rig.resident(1));
    rig.detach(bob);
    fill(&mut rig, 0, bob);
    while rig.tally(0, "submission_postponed") == 0 {
        let caller = rig.resident(0);
        let call = rig.seal(caller, bob, Kind::Emergency, call_bytes);
        rig.submit(caller, &call, None, false);
        rig.run_ms(10);
    }
    rig.attach(bob, 0);
    let receipts = [bob, cai].map(|from| (from, rig.seal(from, ann, Kind::Receipt, 100)));
    receipts.iter().for_each(|(from, receipt)| rig.submit(*from, receipt, None, false));
    rig.run_s(1);
    assert!(!rig.apps[bob].has_saved(&receipts[0].1));
    assert!(rig.tally(0, "pushed_back") > 0);
    assert!(receipts.iter().all(|(_, receipt)| rig.apps[ann].copies_of(receipt) > 0));
}

/// The app has sealed its first texts anew, and neither submits nor releases their old envelopes.
#[test]
fn envelopes_that_an_app_has_given_up_keep_no_other_from_passing_a_full_store() {
    let mut rig = Rig::line(&[1, 64]);
    let (ann, gone, bob) = (rig.resident(0), rig.resident(0), rig.resident(1));
    rig.detach(gone);
    fill(&mut rig, 0, gone);
    let texts = Vec::from_iter((0..17).map(|_| rig.seal(ann, bob, Kind::Normal, 8300)));
    for text in &texts {
        rig.submit(ann, text, None, false);
        rig.run_s(1);
    }
    assert!(rig.apps[bob].copies_of(&texts[15]) > 0 && rig.apps[bob].copies_of(&texts[16]) == 0);
    for _ in 0..60 {
        rig.run_s(10);
        if std::mem::take(&mut rig.apps[ann].heard).contains(&ToApp::Resubmit) {
            rig.submit(ann, &texts[16], None, false);
        }
    }
    assert!(rig.apps[bob].copies_of(&texts[16]) > 0, "it still waits");
}

/// Bob's home is so full of calls that it refuses Ann's emergency, which waits at the relay. Her app had handed it in again.
/// If he has had it already, what is refused is only a timed repair.
#[test]
fn an_emergency_that_was_handed_in_again_is_reported_while_it_is_refused_beyond_a_relay() {
    for has_arrived in [false, true] {
        let mut rig = Rig::line(&[64, 64, 1]);
        let (ann, bob) = (rig.resident(0), rig.resident(2));
        let emergency = rig.seal(ann, bob, Kind::Emergency, 200);
        has_arrived.then(|| rig.submit(ann, &emergency, None, true));
        rig.run_s(70);
        assert_eq!(rig.apps[bob].copies_of(&emergency) > 0, has_arrived);
        let disk = rig.kill(0);
        rig.detach(bob);
        fill(&mut rig, 2, bob);
        while rig.tally(2, "submission_postponed") == 0 {
            let caller = rig.resident(2);
            let call = rig.seal(caller, bob, Kind::Emergency, 200);
            rig.submit(caller, &call, None, false);
            rig.run_ms(10);
        }
        let refused = rig.tally(2, "pushed_back");
        rig.start(0, disk);
        rig.run_s(10);
        rig.attach(ann, 0);
        rig.submit(ann, &emergency, None, true);
        rig.run_s(600);
        assert!(rig.tally(2, "pushed_back") > refused && rig.held(1) > 0, "the relay has passed it on");
        let now = rig.now;
        assert_eq!([0, 1].map(|node| rig.node(node).stuck_emergency(now).is_some()), [false, !has_arrived]);
    }
}
