//! Files that are a large part of a store, or of a link's time.

use harbor_bundle::app::{Refusal, ToApp, ToNode};
use harbor_bundle::{Class, Envelope, Kind, Lifetime};

use crate::rig::*;

const VIDEO_BYTES: usize = 7_000_000;

fn largest(refused: Result<impl Sized, Refusal>) -> usize {
    let Err(Refusal::TooLarge { largest_bytes }) = refused else { panic!("it was not called too large") };
    largest_bytes as usize
}

/// Ana has a video at her gateway, and attaches again. A receipt waits there for her, which she has yet to read.
fn back_with_a_receipt_unread(bens_home: usize) -> (Rig, [usize; 2], Envelope) {
    let mut rig = Rig::line(&[16, 64]);
    let (ana, ben) = (rig.resident(0), rig.resident(bens_home));
    let video = rig.send(ana, ben, Class::Bulk, VIDEO_BYTES).unwrap();
    rig.run_s(5);
    for (class, bytes) in [(Class::Normal, 100), (Class::Bulk, VIDEO_BYTES)] {
        assert!(matches!(rig.send(ana, ben, class, bytes), Err(Refusal::Quota { .. })));
    }
    rig.detach(ana);
    rig.post(ben, ana, Kind::Receipt);
    rig.run_s(5);
    rig.attach(ben, bens_home);
    rig.apps[ana].node = Some(0);
    rig.say(ana, ToNode::Hello);
    rig.run_ms(3);
    rig.apps[ana].manner = Manner::Silent;
    rig.run_ms(50);
    (rig, [ana, ben], video)
}

fn ask(rig: &mut Rig, [from, to]: [usize; 2], request: u64, class: Class) {
    let body_bytes = if class == Class::Bulk { VIDEO_BYTES as u32 } else { 100 };
    let to = rig.seal(from, to, class.kind(), 16).to;
    rig.say(from, ToNode::Admit { request, class, body_bytes, to, lifetime: Lifetime::DEFAULT });
    rig.run_ms(5);
}

/// Those to `ask`, each with whether it is a yes.
fn answers(rig: &Rig, app: usize) -> Vec<(u64, bool)> {
    let answers = rig.apps[app].heard.iter().filter_map(|word| match *word {
        ToApp::Admitted { request } => Some((request, true)),
        ToApp::Refused { request, .. } => Some((request, false)),
        _ => None,
    });
    answers.filter(|&(request, _)| request >= 90).collect()
}

#[test]
fn a_video_whose_receipt_waits_has_no_text_refused() {
    for bens_home in [0, 1] {
        let (mut rig, [ana, ben], _) = back_with_a_receipt_unread(bens_home);
        assert!(rig.send(ana, ben, Class::Normal, 100).is_ok());
    }
}

#[test]
fn a_second_video_is_admitted_only_if_the_receipt_that_waits_is_for_the_first() {
    for (bens_home, is_for_it) in [(0, true), (1, true), (0, false), (1, false)] {
        let (mut rig, people @ [ana, _], video) = back_with_a_receipt_unread(bens_home);
        ask(&mut rig, people, 90, Class::Bulk);
        rig.run_s(10);
        let number = rig.apps[ana].deliveries()[0].number;
        rig.say(ana, ToNode::Taken(number));
        rig.run_s(1);
        if is_for_it {
            rig.release(ana, video.id());
        }
        rig.run_s(2);
        assert_eq!(answers(&rig, ana), [(90, is_for_it)]);
    }
}

#[test]
fn a_video_that_waits_for_its_answer_keeps_its_place_and_holds_up_no_emergency() {
    let (mut rig, people @ [ana, _], _) = back_with_a_receipt_unread(1);
    let cai = rig.resident(1);
    ask(&mut rig, people, 90, Class::Bulk);
    ask(&mut rig, people, 91, Class::Normal);
    ask(&mut rig, people, 92, Class::Normal);
    rig.say(ana, ToNode::Forgo(92));
    ask(&mut rig, [ana, cai], 93, Class::Emergency);
    assert_eq!(answers(&rig, ana), [(93, true)]);
    ask(&mut rig, people, 94, Class::Emergency);
    assert_eq!(answers(&rig, ana), [93, 90, 91, 94].map(|request| (request, true)));
}

#[test]
fn an_app_that_never_reads_its_receipt_has_its_answer_too() {
    let (mut rig, people @ [ana, _], _) = back_with_a_receipt_unread(1);
    ask(&mut rig, people, 90, Class::Bulk);
    rig.run_s(35);
    assert_eq!(answers(&rig, ana), [(90, false)]);
}

#[test]
fn a_receipt_and_a_text_that_wait_keep_no_video_from_either_gateway() {
    let mut rig = Rig::line(&[16, 16]);
    let (ana, ben, dee) = (rig.resident(0), rig.resident(1), rig.resident(0));
    [ben, dee].into_iter().for_each(|app| rig.detach(app));
    rig.post(ana, dee, Kind::Receipt);
    rig.post(ana, ben, Kind::Normal);
    rig.run_s(5);
    let video = rig.send(ana, ben, Class::Bulk, VIDEO_BYTES).unwrap();
    rig.run_s(60);
    rig.kill(0);
    rig.attach(ben, 1);
    rig.run_s(5);
    assert_eq!(rig.apps[ben].copies_of(&video), 1);
}

#[test]
fn an_upload_has_no_text_refused_and_once_it_is_cancelled_no_file() {
    let mut rig = Rig::line(&[16]);
    let (ana, ben) = (rig.resident(0), rig.resident(0));
    let (to, body_bytes) = (rig.seal(ana, ben, Kind::Bulk, 16).to, VIDEO_BYTES as u32);
    rig.say(
        ana,
        ToNode::Admit { request: 99, class: Class::Bulk, body_bytes, to, lifetime: Lifetime::DEFAULT },
    );
    for _ in 0..3 {
        let text = rig.send(ana, ben, Class::Normal, 100).unwrap();
        assert!(rig.apps[ana].has_saved(&text));
    }
    assert!(rig.send(ana, ben, Class::Bulk, 5_000_000).is_err());
    rig.say(ana, ToNode::Forgo(99));
    assert!(rig.send(ana, ben, Class::Bulk, 5_000_000).is_ok());
}

#[test]
fn a_file_that_a_gateway_could_never_hold_is_refused_with_a_size_that_goes() {
    for stores in [[8, 64], [64, 4], [8, 4]] {
        let mut rig = Rig::line(&stores);
        let (ana, ben) = (rig.resident(0), rig.resident(1));
        let most = largest(rig.send(ana, ben, Class::Bulk, 5_000_000));
        assert!(most > 3_500_000);
        let photo = rig.send(ana, ben, Class::Bulk, most).unwrap();
        rig.run_s(5);
        assert!(rig.apps[ana].has_saved(&photo) && rig.apps[ben].copies_of(&photo) > 0, "{stores:?}");
    }
}

#[test]
fn a_visitor_gets_a_photo_that_is_too_large_for_his_home() {
    for (shelter, moves_to) in [(0, 0), (1, 1), (1, 0), (0, 1)] {
        let mut rig = Rig::line(&[16, 16, 4]);
        let (ana, ben) = (rig.resident(0), rig.resident(2));
        rig.attach(ben, shelter);
        rig.detach(ben);
        rig.run_s(5);
        let photo = rig.send(ana, ben, Class::Bulk, 8_000_000).unwrap();
        rig.run_s(7200);
        rig.attach(ben, moves_to);
        rig.run_s(10);
        assert!(rig.apps[ben].copies_of(&photo) > 0, "{shelter}, {moves_to}");
        assert_eq!(rig.tally(2, "pushed_back"), 0);
    }
}

#[test]
fn twins_who_are_away_from_a_small_home_each_get_their_photo() {
    for is_for_first in [false, true] {
        let mut rig = Rig::line(&[64, 64, 4]);
        let (ana, (ben, bob)) = (rig.resident(0), rig.twins(2));
        rig.attach(ben, 0);
        rig.attach(bob, 1);
        rig.run_s(5);
        let to = if is_for_first { ben } else { bob };
        let photo = rig.send(ana, to, Class::Bulk, 5_000_000).unwrap();
        rig.run_s(1800);
        assert!(rig.apps[to].copies_of(&photo) > 0);
    }
}

#[test]
fn a_photo_leaves_a_slow_link_when_the_fiber_is_back() {
    let backup = "carrier = 'satellite'\nrate_bps = 9600\ndelay_ms = 1";
    let mut rig = Rig::new(region(&[64; 3], &[(0, 1, backup), (0, 2, FIBER), (2, 1, FIBER)]));
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    let disk = rig.kill(2);
    rig.run_s(60);
    let photo = rig.send(ana, ben, Class::Bulk, 8_000_000).unwrap();
    rig.start(2, disk);
    rig.run_s(12);
    assert_eq!((rig.tally(0, "hedged"), rig.apps[ben].copies_of(&photo)), (1, 1), "it stays on the backup");
}

#[test]
fn a_photo_gets_across_a_slow_link_although_a_full_relay_keeps_coming_back() {
    for (rate_bps, full, restarts_every_s) in
        [(64_000, 2, 200), (64_000, 3, 200), (9600, 2, 10_000), (9600, 3, 1000)]
    {
        let backup = format!("carrier = 'satellite'\nrate_bps = {rate_bps}\ndelay_ms = 1");
        let links = [(0, 1, &*backup), (0, 2, FIBER), (2, 3, FIBER), (3, 1, FIBER)];
        let mut stores = [64; 4];
        stores[full] = 8;
        let mut rig = Rig::new(region(&stores, &links));
        let [ana, ben, dee, eve] = [0, 1, full, full].map(|home| rig.resident(home));
        rig.detach(dee);
        rig.send(eve, dee, Class::Bulk, 4_000_000).unwrap();
        let disk = rig.kill(full);
        rig.run_s(60);
        let photo = rig.send(ana, ben, Class::Bulk, 4_000_000).unwrap();
        rig.run_s(10);
        rig.start(full, disk);
        for second in 1..2 * 8 * 4_000_000 / rate_bps {
            rig.run_s(1);
            if second % restarts_every_s == 0 {
                rig.restart(full);
            }
        }
        assert!(rig.apps[ben].copies_of(&photo) > 0, "{rate_bps} bit/s, with node {full} full");
    }
}

#[test]
fn a_file_that_is_admitted_for_a_small_gateway_waits_there_for_its_recipient() {
    let mut rig = Rig::line(&[64, 4]);
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    rig.detach(ben);
    let photo = rig.send(ana, ben, Class::Bulk, 4_100_000).unwrap();
    rig.run_s(600);
    rig.kill(0);
    rig.attach(ben, 1);
    rig.run_s(60);
    assert!(rig.apps[ben].copies_of(&photo) > 0, "his gateway does not have it");
}

#[test]
fn a_file_that_is_nearly_as_large_as_its_recipients_store_goes() {
    let mut rig = Rig::line(&[64, 4]);
    let (ana, ben) = (rig.resident(0), rig.resident(1));
    let most = largest(rig.send(ana, ben, Class::Bulk, 5_000_000));
    assert!(most > 3_500_000, "only a smaller file goes: {most} bytes");
    let photo = rig.send(ana, ben, Class::Bulk, most).unwrap();
    rig.run_s(5);
    assert!(rig.apps[ben].copies_of(&photo) > 0);
}

#[test]
fn files_that_a_small_gateway_cannot_store_reach_phones_that_are_on_for_a_moment_and_hold_up_no_text() {
    let mut rig = Rig::line(&[64, 64, 4]);
    let (ana, readers) = (rig.resident(0), [(); 3].map(|()| rig.resident(2)));
    readers.iter().for_each(|&reader| rig.detach(reader));
    let photos = readers.map(|reader| rig.send(ana, reader, Class::Bulk, 3_900_000).unwrap());
    rig.run_s(60);
    rig.kill(0);
    rig.restart(2);
    rig.run_s(2 * 3600);
    let cai = rig.resident(2);
    let text = rig.send(cai, readers[0], Class::Normal, 8000).unwrap();
    rig.run_s(1);
    assert!(rig.apps[cai].has_saved(&text));
    for (reader, photo) in readers.into_iter().zip(&photos) {
        rig.attach(reader, 2);
        rig.run_s(5);
        rig.detach(reader);
        assert_eq!(rig.apps[reader].copies_of(photo), 1);
    }
    rig.run_s(3600);
    assert_eq!(rig.held(1), 0, "the node before lets go of them");
}
