//! Files that are a large part of a store, or of a link's time.

use harbor_bundle::app::{Refusal, ToNode};
use harbor_bundle::{Class, Kind, Lifetime};

use crate::rig::*;

const VIDEO_BYTES: usize = 7_000_000;

fn largest(refused: Result<impl Sized, Refusal>) -> usize {
    let Err(Refusal::TooLarge { largest_bytes }) = refused else { panic!("it was not called too large") };
    largest_bytes as usize
}

#[test]
fn a_video_whose_receipt_waits_has_nothing_of_its_senders_refused() {
    for (class, bytes) in [(Class::Normal, 100), (Class::Bulk, VIDEO_BYTES)] {
        for bens_home in [0, 1] {
            let mut rig = Rig::line(&[16, 64]);
            let (ana, ben) = (rig.resident(0), rig.resident(bens_home));
            rig.send(ana, ben, Class::Bulk, VIDEO_BYTES).unwrap();
            rig.run_s(5);
            assert!(matches!(rig.send(ana, ben, class, bytes), Err(Refusal::Quota { .. })));
            rig.detach(ana);
            rig.post(ben, ana, Kind::Receipt);
            rig.run_s(5);

            // She asks before she has read it.
            rig.attach(ben, bens_home);
            rig.apps[ana].node = Some(0);
            rig.say(ana, ToNode::Hello);
            rig.run_ms(3);
            rig.apps[ana].manner = Manner::Silent;
            rig.run_ms(50);
            assert!(rig.send(ana, ben, class, bytes).is_ok());
        }
    }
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
#[should_panic(expected = "it stays on the backup")]
fn known_issue_a_photo_leaves_a_slow_link_when_the_fiber_is_back() {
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
#[should_panic(expected = "his gateway does not have it")]
fn known_issue_a_file_that_is_admitted_for_a_small_gateway_waits_there_for_its_recipient() {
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
