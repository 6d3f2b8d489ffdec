//! What tells a restored app of a message is kept as well as the message itself.

use bytes::Bytes;
use harbor_bundle::app::{MAILED_DEPOSIT, ToApp, ToNode, URGENT_PAGES, list_header};
use harbor_bundle::{Envelope, Kind, Lifetime, Whereabouts};

use crate::rig::*;

const SLOW: &str = "carrier = 'satellite'\nrate_bps = 19_200\ndelay_ms = 300";

fn page(number: u16, version: u8, bytes: usize) -> Bytes {
    [&list_header(number)[..], &vec![version; bytes]].concat().into()
}

fn post_listed(rig: &mut Rig, [from, to]: [usize; 2], kind: Kind, page: &Bytes) -> Envelope {
    rig.say(from, ToNode::Deposit { sealed: page.clone(), replaces: false });
    let envelope = rig.seal(from, to, kind, 100);
    rig.submit(from, &envelope, None, false);
    envelope
}

fn run_until(rig: &mut Rig, is_done: impl Fn(&Rig) -> bool) {
    for _ in 0..100_000 {
        if is_done(rig) {
            return;
        }
        rig.run_ms(1);
    }
    panic!("it did not happen in 100 s");
}

fn pages_after_wipe(rig: &mut Rig, app: usize) -> Vec<Bytes> {
    rig.wipe(0);
    rig.run_s(90);
    rig.apps[app].heard.clear();
    rig.attach(app, 0);
    let pages = rig.apps[app].heard.iter();
    pages.filter_map(|it| if let ToApp::Deposit(page) = it { Some(page.clone()) } else { None }).collect()
}

#[test]
fn a_gateway_that_is_lost_just_as_it_says_two_machines_leaves_the_list_behind() {
    for link in [WIFI, SLOW] {
        for (home, kind) in [(0, Kind::Normal), (1, Kind::Normal), (1, Kind::Emergency)] {
            let mut rig = Rig::new(region(&[64; 2], &[(0, 1, link)]));
            let (ann, bob) = (rig.resident(0), rig.resident(home));
            rig.detach(bob);
            rig.run_s(30);
            let list = page(if kind == Kind::Emergency { URGENT_PAGES.start } else { 0 }, 1, 200);
            let text = post_listed(&mut rig, [ann, bob], kind, &list);
            run_until(&mut rig, |rig| rig.apps[ann].counts_of(&text).contains(&2));
            assert!(link == SLOW || rig.apps[ann].counts_of(&text) == [2], "the first word waits for it");
            assert_eq!(pages_after_wipe(&mut rig, ann), [list], "{link} {home} {kind:?}");
        }
    }
}

#[test]
fn the_mirror_keeps_a_page_until_it_has_the_next() {
    for lost_after_ms in (0..12_000).step_by(400) {
        let mut rig = Rig::new(region(&[64; 2], &[(0, 1, SLOW)]));
        let (ann, bob) = (rig.resident(0), rig.resident(1));
        rig.detach(bob);
        rig.run_s(30);
        post_listed(&mut rig, [ann, bob], Kind::Normal, &page(0, 1, 2000));
        rig.run_s(70);
        post_listed(&mut rig, [ann, bob], Kind::Normal, &page(0, 2, 4000));
        rig.run_ms(lost_after_ms);
        assert!(!pages_after_wipe(&mut rig, ann).is_empty(), "{lost_after_ms}");
    }
}

#[test]
fn one_who_writes_without_a_pause_is_told_two_machines_each_time() {
    let mut rig = Rig::line(&[64; 2]);
    let (ann, bob) = (rig.resident(0), rig.resident(1));
    rig.detach(bob);
    rig.run_s(30);
    let texts = Vec::from_iter((0..200).map(|version| {
        rig.run_ms(3);
        post_listed(&mut rig, [ann, bob], Kind::Normal, &page(0, version, 200))
    }));
    rig.run_s(5);
    assert!(texts.iter().all(|text| rig.apps[ann].counts_of(text) == [2]));
    assert_eq!(pages_after_wipe(&mut rig, ann), [page(0, 199, 200)]);
}

#[test]
fn a_page_is_on_disk_with_its_text_although_it_has_shrunk_or_rosters_have_filled_their_room() {
    let mut rig = Rig::line(&[1]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.say(bob, ToNode::Deposit { sealed: vec![1; (32 << 10) - 256].into(), replaces: true });
    rig.detach(bob);
    for list in [page(0, 1, 300), page(0, 2, 200)] {
        let text = post_listed(&mut rig, [ann, bob], Kind::Normal, &list);
        run_until(&mut rig, |rig| rig.apps[ann].has_saved(&text));
        rig.restart(0);
        rig.apps[ann].heard.clear();
        rig.attach(ann, 0);
        assert!(rig.apps[ann].heard.contains(&ToApp::Deposit(list)));
    }
}

#[test]
fn a_list_whose_room_is_needed_waits_as_mail_that_outlives_its_texts() {
    for quota_mib in [4, 1024] {
        let mut rig = Rig::line(&[quota_mib]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let list = page(0, 1, 200);
        post_listed(&mut rig, [ann, bob], Kind::Normal, &list);
        rig.detach(ann);
        for _ in 0..quota_mib.min(50) * 2 {
            let other = rig.resident(0);
            let pages = if quota_mib > 50 { 66 } else { 9 };
            for number in 0..pages {
                rig.say(other, ToNode::Deposit { sealed: page(number, 1, 8000), replaces: false });
            }
            rig.detach(other);
            rig.run_ms(100);
        }
        rig.restart(0);
        rig.attach(ann, 0);
        rig.run_s(5);
        let mail = rig.apps[ann].deliveries();
        let mail = Vec::from_iter(mail.iter().map(|it| (&it.envelope.sealed[..], it.envelope.lifetime)));
        assert_eq!(mail, [(&[&MAILED_DEPOSIT, &list[..]].concat()[..], Lifetime::LONGEST)]);
    }
}

#[test]
fn a_text_whose_page_has_no_room_is_put_off_and_an_emergency_is_not() {
    let mut rig = Rig::line(&[1]);
    let (ann, bob) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    for number in 0..20 {
        rig.say(ann, ToNode::Deposit { sealed: page(number, 1, 8000), replaces: false });
    }
    let text = post_listed(&mut rig, [ann, bob], Kind::Normal, &page(20, 1, 8000));
    let plea = post_listed(&mut rig, [ann, bob], Kind::Emergency, &page(URGENT_PAGES.start, 1, 200));
    rig.run_s(1);
    assert_eq!([&text, &plea].map(|it| rig.apps[ann].has_saved(it)), [false, true]);
    for number in 0..20 {
        rig.say(ann, ToNode::Deposit { sealed: page(number, 2, 20), replaces: false });
    }
    rig.run_s(10);
    assert!(rig.apps[ann].heard.contains(&ToApp::Resubmit));
    rig.submit(ann, &text, None, false);
    rig.run_s(1);
    assert!(rig.apps[ann].has_saved(&text));
}

#[test]
fn an_emergencys_page_is_written_although_texts_pages_have_all_their_room() {
    let mut rig = Rig::line(&[1]);
    let [ann, bob, cai] = [0; 3].map(|home| rig.resident(home));
    for (app, number) in [bob, cai].into_iter().flat_map(|app| (0..16).map(move |number| (app, number))) {
        rig.say(app, ToNode::Deposit { sealed: page(number, 1, 8192 - 259), replaces: false });
    }
    let list = page(URGENT_PAGES.start, 1, 200);
    post_listed(&mut rig, [ann, bob], Kind::Emergency, &list);
    rig.run_s(1);
    rig.restart(0);
    rig.attach(ann, 0);
    assert!(rig.apps[ann].heard.contains(&ToApp::Deposit(list)));
}

#[test]
fn a_full_gateway_keeps_the_list_of_one_who_is_restored_elsewhere_until_it_can_mail_it() {
    for restarts in [false, true] {
        let mut rig = Rig::line(&[1, 64]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        let list = page(0, 1, 8000);
        post_listed(&mut rig, [ann, bob], Kind::Normal, &list);
        rig.run_s(30);
        rig.cut(0);
        rig.run_s(60);
        let mut flood = Vec::new();
        for kind in [Kind::Normal, Kind::Emergency] {
            for _ in 0..40 {
                let other = rig.resident(0);
                flood.push((other, Vec::from_iter((0..100).map(|_| rig.post(other, bob, kind)))));
                rig.run_s(1);
                rig.detach(other);
            }
        }
        rig.detach(ann);
        rig.apps[ann].stamp_ms = Some(Whereabouts::ERA_MS + 1);
        rig.attach(ann, 1);
        rig.restore(0);
        rig.run_s(120);
        assert_eq!(rig.tally(0, "deposits_mailed"), 0, "the store has room");
        if restarts {
            rig.restart(0);
        }
        for (other, texts) in flood {
            rig.attach(other, 0);
            texts.iter().for_each(|text| rig.release(other, text.id()));
        }
        rig.run_s(120);
        let mailed = [&MAILED_DEPOSIT, &list[..]].concat();
        assert!(rig.apps[ann].deliveries().iter().any(|it| it.envelope.sealed == mailed), "{restarts}");
        assert_eq!(rig.tally(0, "deposits_mailed"), 1);
    }
}

/// Residents who stay attached fill all the room that lists of emergencies have, in memory and on disk.
fn flood_with_false_lists(rig: &mut Rig) {
    for _ in 0..4 {
        let flooder = rig.resident(0);
        let sizes = [vec![96_000; 260], vec![2000; 50], vec![100; 10]].concat();
        for (number, bytes) in URGENT_PAGES.zip(sizes) {
            rig.say(flooder, ToNode::Deposit { sealed: page(number, 1, bytes), replaces: false });
        }
        rig.run_s(1);
    }
}

/// Runs until the emergency is called saved, or for a minute. As an app does, it submits all again whenever it is asked to.
fn is_saved_in_the_end(rig: &mut Rig, app: usize, list: &Bytes, plea: &Envelope) -> bool {
    for _ in 0..600 {
        if rig.apps[app].has_saved(plea) {
            return true;
        }
        if rig.apps[app].heard.extract_if(.., |it| *it == ToApp::Resubmit).count() > 0 {
            rig.say(app, ToNode::Deposit { sealed: list.clone(), replaces: false });
            rig.submit(app, plea, None, true);
        }
        rig.run_ms(100);
    }
    false
}

#[test]
fn a_flood_of_false_lists_leaves_an_emergency_the_room_for_its_page() {
    for quota_mib in [1, 1024] {
        let mut rig = Rig::line(&[quota_mib]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        flood_with_false_lists(&mut rig);
        let list = page(URGENT_PAGES.start, 1, 1700);
        let plea = post_listed(&mut rig, [ann, bob], Kind::Emergency, &list);
        rig.run_ms(100);
        assert!(rig.apps[bob].deliveries().iter().any(|it| it.envelope == plea), "it waits for no page");
        assert!(is_saved_in_the_end(&mut rig, ann, &list, &plea), "{quota_mib}");
        rig.restart(0);
        rig.attach(ann, 0);
        assert!(rig.apps[ann].heard.contains(&ToApp::Deposit(list)), "{quota_mib}");
    }
}

#[test]
fn an_emergency_whose_page_has_no_room_even_so_is_kept_but_not_called_saved() {
    for quota_mib in [1, 1024] {
        let mut rig = Rig::line(&[quota_mib]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        flood_with_false_lists(&mut rig);
        let list = page(URGENT_PAGES.start, 1, 8000);
        let plea = post_listed(&mut rig, [ann, bob], Kind::Emergency, &list);
        assert!(!is_saved_in_the_end(&mut rig, ann, &list, &plea), "{quota_mib}");
        assert!(is_saved_in_the_end(&mut rig, ann, &page(URGENT_PAGES.start, 2, 200), &plea), "{quota_mib}");
        assert_eq!(rig.tally(0, "submitted"), 1);
    }
}

#[test]
fn pages_that_outlast_their_emergencies_leave_the_store_room_for_true_ones() {
    let mut rig = Rig::line(&[1]);
    let (bob, sink) = (rig.resident(0), rig.resident(0));
    rig.detach(bob);
    for _ in 0..300 {
        let flooder = rig.resident(0);
        let plea = post_listed(&mut rig, [flooder, sink], Kind::Emergency, &page(URGENT_PAGES.start, 1, 100));
        rig.run_ms(100);
        rig.release(flooder, plea.id());
        for number in URGENT_PAGES.take(2) {
            rig.say(flooder, ToNode::Deposit { sealed: page(number, 2, 2040), replaces: false });
        }
        rig.run_ms(100);
    }
    for number in 0..200 {
        let ann = rig.resident(0);
        let plea = rig.post(ann, bob, Kind::Emergency);
        rig.run_s(1);
        assert!(rig.apps[ann].has_saved(&plea), "{number}");
    }
}

#[test]
fn a_refused_page_is_asked_for_at_once_and_then_ever_less_often() {
    for (page_bytes, fits) in [(1700, true), (8000, false)] {
        let mut rig = Rig::line(&[1024]);
        let (ann, bob) = (rig.resident(0), rig.resident(0));
        rig.detach(bob);
        flood_with_false_lists(&mut rig);
        let list = page(URGENT_PAGES.start, 1, page_bytes);
        let plea = post_listed(&mut rig, [ann, bob], Kind::Emergency, &list);
        let mut calls = 0;
        for step_ms in [vec![10; 25], vec![1000; 1200]] {
            for ms in step_ms {
                if rig.apps[ann].heard.extract_if(.., |it| *it == ToApp::Resubmit).count() > 0 {
                    calls += 1;
                    rig.say(ann, ToNode::Deposit { sealed: list.clone(), replaces: false });
                    rig.submit(ann, &plea, None, true);
                }
                rig.run_ms(ms);
            }
            assert_eq!(rig.apps[ann].has_saved(&plea), fits);
        }
        assert!(if fits { (1..=2).contains(&calls) } else { (8..16).contains(&calls) }, "{calls}");
    }
}
