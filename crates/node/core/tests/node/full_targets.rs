//! Mail that is bound for a node with no room, while its recipient is elsewhere.

use harbor_bundle::Class;
use harbor_bundle::app::ToNode;

use crate::rig::*;

const PHOTO_BYTES: usize = 2_000_000;

/// Leaves a store of 4 MiB no room for a photo.
fn fill(rig: &mut Rig, node: usize) {
    let (dee, eve) = (rig.resident(node), rig.resident(node));
    rig.detach(dee);
    rig.send(eve, dee, Class::Bulk, PHOTO_BYTES).unwrap();
}

#[test]
fn a_photo_follows_its_recipient_from_a_full_shelter() {
    for (anas_home, bens_home, moves_to) in [(0, 0, 0), (0, 1, 1), (0, 0, 1), (1, 0, 0), (0, 1, 0), (1, 1, 0)]
    {
        let mut rig = Rig::line(&[64, 64, 4]);
        fill(&mut rig, 2);
        let (ana, ben) = (rig.resident(anas_home), rig.resident(bens_home));
        rig.attach(ben, 2);
        rig.detach(ben);
        rig.run_s(5);
        let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
        rig.run_s(60);
        rig.attach(ben, moves_to);
        rig.run_s(20);
        assert!(rig.apps[ben].copies_of(&photo) > 0, "{anas_home}, {bens_home}, {moves_to}");
    }
}

#[test]
fn a_visitor_gets_a_photo_while_his_home_is_full() {
    // The smaller store has no room for a second copy.
    for (stores, shelter) in [([64, 64, 4], 0), ([64, 64, 4], 1), ([4, 4, 4], 1)] {
        for away_s in [0, 5 * 3600] {
            let mut rig = Rig::line(&stores);
            fill(&mut rig, 2);
            let (ana, ben) = (rig.resident(0), rig.resident(2));
            rig.attach(ben, shelter);
            rig.detach(ben);
            let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
            rig.run_s(away_s);
            rig.attach(ben, shelter);
            rig.run_s(20);
            assert!(rig.apps[ben].copies_of(&photo) > 0, "{stores:?}, at {shelter}, after {away_s} s");
        }
    }
}

#[test]
fn a_twin_who_takes_the_spare_leaves_the_photo_to_its_owner() {
    let mut rig = Rig::line(&[64, 64, 4]);
    fill(&mut rig, 2);
    let (ana, (ben, bob)) = (rig.resident(0), rig.twins(2));
    rig.detach(ben);
    rig.apps[bob].manner = Manner::Greedy;
    rig.attach(bob, 1);
    let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
    rig.run_s(60);
    assert!(rig.apps[bob].copies_of(&photo) > 0);
    rig.kill(0);
    rig.attach(ben, 2);
    rig.run_s(60);
    assert!(rig.apps[ben].copies_of(&photo) > 0);
}

#[test]
fn a_photo_that_is_too_large_for_the_air_needs_room_only_once() {
    let channel = "[[channel]]\nname = 'bay'\nmembers = ['n0', 'n2']\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nloss = 0.0\nduty = 0.1\n";
    for (shelter, is_attached, is_for_twin) in
        [(0, true, false), (1, true, false), (0, false, false), (1, false, false), (1, true, true)]
    {
        let mut rig = Rig::new(region_with(&[4, 64, 64], &[(0, 1, WIFI)], channel));
        let (ana, (ben, bob)) = (rig.resident(0), rig.twins(2));
        rig.attach(ben, shelter);
        if is_for_twin {
            rig.attach(bob, 0);
        } else if !is_attached {
            rig.detach(ben);
        }
        rig.run_s(5);
        let to = if is_for_twin { bob } else { ben };
        let photo = rig.send(ana, to, Class::Bulk, PHOTO_BYTES).unwrap();
        rig.run_s(if is_for_twin { 6 * 3600 } else { 10 });
        if !is_attached {
            rig.attach(ben, shelter);
            rig.run_s(10);
        }
        assert!(rig.apps[to].copies_of(&photo) > 0, "{shelter}, {is_attached}, {is_for_twin}");
    }
}

#[test]
fn a_photo_passes_its_origin_again_although_that_has_room_for_it_only_once() {
    for away_s in [0, 3600] {
        let mut rig = Rig::line(&[64, 4, 64]);
        let (ana, ben) = (rig.resident(1), rig.resident(0));
        rig.attach(ben, 2);
        rig.detach(ben);
        let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
        rig.run_s(away_s);
        assert!(rig.tally(2, "received") + rig.tally(2, "duplicates") < 15, "it is sent at every refusal");
        rig.attach(ben, 2);
        rig.run_s(10);
        assert!(rig.apps[ben].copies_of(&photo) > 0);
        rig.release(ana, photo.id());
        rig.run_s(60);
        assert_eq!([0, 1, 2].map(|node| rig.held(node)), [0; 3]);
    }
}

#[test]
fn what_is_set_aside_gives_way_on_a_disk_that_is_smaller_than_its_quota() {
    for (class, bytes, count) in [(Class::Normal, 8000, 300), (Class::Bulk, 300_000, 12)] {
        let mut rig = Rig::line(&[64; 3]);
        let (ana, ben, dee) = (rig.resident(0), rig.resident(2), rig.resident(1));
        rig.attach(ben, 1);
        rig.detach(dee);
        rig.node(1).disk_mut().set_capacity(Some(1 << 20));
        rig.kill(2);
        rig.run_s(60);
        for number in 0..count {
            let sent = rig.send(ana, ben, class, bytes).unwrap();
            rig.run_s(30);
            assert!(rig.apps[ben].copies_of(&sent) > 0, "{class:?} {number}");
            rig.release(ana, sent.id());
        }
        assert!(rig.tally(1, "set_aside") > count / 2);
        let text = rig.send(ben, dee, Class::Normal, 8000).unwrap();
        rig.run_s(10);
        assert!(rig.apps[ben].has_saved(&text), "{class:?} {:?}", rig.status(1).store);
        assert!(rig.status(0).store.live_bytes < bytes as u64, "mail waits for the shelter");
    }
}

#[test]
fn copies_of_one_photo_that_meet_in_a_line_of_small_stores_let_it_pass() {
    let mut stuck = Vec::new();
    for (home, anas_shelter) in [(2, 1), (3, 1), (3, 2), (4, 1), (4, 2), (4, 3)] {
        // Her second copy sets out for his home just as the first leaves it.
        for (bens_shelter, lead_ms) in (0..home).flat_map(|at| [0, 8, 16].map(|lead_ms| (at, lead_ms))) {
            let mut rig = Rig::line(&vec![4; home + 1]);
            let (ana, ben) = (rig.resident(0), rig.resident(home));
            rig.detach(ben);
            let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
            rig.run_s(3);
            rig.attach(ana, anas_shelter);
            rig.apps[ben].node = Some(bens_shelter);
            rig.say(ben, ToNode::Hello);
            rig.run_ms(lead_ms);
            rig.submit(ana, &photo, None, false);
            let is_shown = (0..100).any(|_| {
                rig.run_s(1);
                rig.apps[ben].copies_of(&photo) > 0
            });
            stuck.extend((!is_shown).then_some((home, anas_shelter, bens_shelter, lead_ms)));
        }
    }
    assert_eq!(stuck, []);
}

#[test]
fn a_visitor_at_a_photos_origin_gets_it_while_it_is_stuck_before_his_full_home() {
    for (away_s, wait_s) in [(0, 30), (5 * 3600, 1000)] {
        let mut rig = Rig::line(&[4; 3]);
        fill(&mut rig, 2);
        let (ana, ben) = (rig.resident(0), rig.resident(2));
        rig.detach(ben);
        let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
        rig.run_s(away_s);
        rig.attach(ben, 0);
        rig.run_s(wait_s);
        assert!(rig.apps[ben].copies_of(&photo) > 0, "after {away_s} s");
    }
}

#[test]
fn a_relay_lets_go_of_a_photo_that_was_taken_at_a_full_gateway() {
    for bens_home in [2, 0] {
        let mut rig = Rig::line(&[64, 64, 4]);
        fill(&mut rig, 2);
        let (ana, ben) = (rig.resident(0), rig.resident(bens_home));
        rig.attach(ben, 2);
        rig.run_s(5);
        let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
        rig.run_s(120);
        assert!(rig.apps[ben].copies_of(&photo) > 1, "a repair is shown too, and so earns a receipt");
        rig.release(ana, photo.id());
        rig.run_s(60);
        assert_eq!(rig.held(1), 0, "{bens_home}");
    }
}

#[test]
fn a_relay_keeps_a_photo_that_its_owner_has_not_taken_at_a_full_gateway() {
    for (manner, is_ben_attached) in [(Manner::Greedy, false), (Manner::Greedy, true), (Manner::Honest, true)]
    {
        let mut rig = Rig::line(&[64, 64, 4]);
        fill(&mut rig, 2);
        let (ana, (ben, bob)) = (rig.resident(0), rig.twins(2));
        (rig.apps[ben].manner, rig.apps[bob].manner) = (Manner::Silent, manner);
        if !is_ben_attached {
            rig.detach(ben);
        }
        let photo = rig.send(ana, ben, Class::Bulk, PHOTO_BYTES).unwrap();
        rig.run_s(8);
        rig.kill(0);
        rig.run_s(120);
        assert_eq!((rig.apps[bob].copies_of(&photo), rig.held(1)), (1, 1));
        rig.apps[ben].manner = Manner::Honest;
        rig.attach(ben, 2);
        rig.run_s(60);
        assert_eq!((rig.apps[ben].copies_of(&photo), rig.held(1)), (1 + usize::from(is_ben_attached), 0));
    }
}
