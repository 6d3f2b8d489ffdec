//! Residents who flee across county lines. Ann lives in the moors, and Bob on the coast, whose refuge is the hills.
//!
//! ```text
//! coast: 0 --- 1  )))  hills: 2 --- 3  )))  moors: 4 --- 5
//! ```

use harbor_bundle::Class;
use harbor_region::{NodeId, NodeKind};
use harbor_scenario::{Action, ResidentId, StartDisk};

use crate::story::{ANN, BOB, CAI, FIBER, HOUR_S, Story, WIFI};

const COAST: [NodeId; 2] = [NodeId(0), NodeId(1)];

fn state() -> Story {
    let mut story = Story::new([5, 0], &[(0, 1, WIFI), (2, 3, WIFI), (4, 5, WIFI)], &[&[1, 2], &[3, 4]]);
    story.counties = ["coast", "coast", "hills", "hills", "moors", "moors"].map(String::from).into();
    story
}

fn close(story: &mut Story, at_s: u64, resident: ResidentId) {
    story.at(at_s, Action::Move { resident, node: None });
}

#[test]
fn mail_that_waits_at_home_follows_an_evacuee_from_county_to_county_and_back() {
    let mut story = state();
    for (stage, node) in (0..).zip([3, 4, 2, 1, 4, 0]) {
        close(&mut story, 600 * stage + 10, BOB);
        story.send(600 * stage + 20, [ANN, BOB], 60);
        story.send(600 * stage + 20, [CAI, BOB], 60);
        story.go(600 * stage + 300, BOB, node);
        story.send(600 * stage + 310, [BOB, ANN], 60);
    }
    story.play(2 * HOUR_S, &["unshown=0", "unsettled=0", "all_p100_s=400"]);
}

#[test]
fn an_evacuee_and_a_stranger_from_a_third_county_exchange_emergencies_by_radio() {
    for [first, second] in [[BOB, CAI], [CAI, BOB]] {
        let mut story = state();
        story.go(10, BOB, 3);
        story.send_as(Class::Emergency, 100, [first, second], 60);
        story.send_as(Class::Emergency, 200, [second, first], 60);
        story.play(600, &["unshown=0", "unsettled=0", "all_p100_s=20"]);
    }
}

#[test]
fn a_keeper_that_is_wiped_unseen_hears_of_an_evacuee_again() {
    // A county that has revoked a node gives no passes, so it needs her signature.
    let links = [(0, 1, WIFI), (2, 3, WIFI), (4, 5, WIFI), (0, 6, WIFI)];
    let mut by_proof = Story::new([5, 0], &links, &[&[1, 2], &[3, 4]]);
    by_proof.counties = [state().counties, vec!["coast".into()]].concat();
    by_proof.region.nodes[6].revoked = true;
    // Cai lives at the revoked node there, so another writes from the moors.
    by_proof.crowd = vec![5];
    for (mut story, writer) in [(state(), CAI), (by_proof, ResidentId(3))] {
        story.go(10, BOB, 3);
        story.at(300, Action::Kill(COAST.into()));
        story.at(301, Action::Start { nodes: COAST.into(), disk: StartDisk::Empty });
        story.send(400, [writer, BOB], 60);
        story.settles_by(HOUR_S);
    }
}

#[test]
fn a_roll_takes_the_air_hourly_though_its_shelter_has_a_link_to_that_county() {
    // Her home has no link, or has fiber that is cut.
    for links in [&[(1, 2, WIFI)][..], &[(0, 1, FIBER), (1, 2, WIFI)]] {
        let mut story = Story::new([1, 0], links, &[&[0, 1]]);
        story.counties = ["coast", "coast", "hills"].map(String::from).into();
        match links.len() {
            1 => story.region.nodes[0].kind = NodeKind::Radio,
            _ => story.sever(0),
        }
        story.go(100, BOB, 2);
        story.send(400, [ANN, BOB], 60);
        let air_bytes = story.play(6 * HOUR_S, &["unshown=0"]).summary.air_bytes;
        assert!(air_bytes["note"] < 600, "{air_bytes:?}");
    }
}

#[test]
fn the_refuge_passes_mail_on_when_a_whole_county_is_gone() {
    // In one, Bob has told only his home where he is. In the other he comes when it has gone.
    for (arrives_s, shelter, senders) in [(10, 4, 3), (900, 4, 3), (10, 3, 5), (900, 3, 5)] {
        let mut story = state();
        close(&mut story, 5, BOB);
        story.go(5, CAI, senders);
        story.go(arrives_s, BOB, shelter);
        story.at(300, Action::Kill(COAST.into()));
        story.send(400, [CAI, BOB], 60);
        story.send(1000, [CAI, BOB], 60);
        story.settles_by(2 * HOUR_S);
    }
}

#[test]
fn evacuees_in_two_counties_find_each_other_when_their_own_is_gone_and_has_no_refuge() {
    // Its one neighbour has no gateway.
    let mut story = Story::new([0, 1], &[(0, 1, WIFI)], &[&[1, 2], &[2, 3]]);
    story.counties = ["coast", "coast", "hills", "moors"].map(String::from).into();
    story.region.nodes[2].kind = NodeKind::Radio;
    story.at(10, Action::Kill(COAST.into()));
    story.go(20, ANN, 3);
    story.go(20, BOB, 2);
    story.send(400, [ANN, BOB], 60);
    story.send(400, [BOB, ANN], 60);
    story.settles_by(2 * HOUR_S);
}

#[test]
fn evacuees_find_each_other_when_their_refuge_is_gone_with_their_county() {
    // The coast and its refuge both border on the hills and on the moors.
    let links = [(0, 1), (0, 2), (0, 4), (1, 2), (1, 4), (2, 3), (4, 5), (2, 4)].map(|(a, b)| (a, b, WIFI));
    let mut story = Story::new([0, 0], &links, &[]);
    story.counties = ["coast", "fens", "hills", "hills", "moors", "moors"].map(String::from).into();
    story.at(10, Action::Kill(vec![NodeId(0), NodeId(1)]));
    story.go(20, ANN, 3);
    story.go(20, BOB, 5);
    story.send(400, [ANN, BOB], 60);
    story.send(400, [BOB, ANN], 60);
    story.settles_by(2 * HOUR_S);
}

#[test]
fn a_relay_that_is_all_that_is_left_of_a_county_passes_its_mail_on() {
    let mut story = state();
    story.region.nodes[1].kind = NodeKind::Relay;
    story.at(10, Action::Kill(vec![COAST[0]]));
    story.go(20, BOB, 3);
    story.send(400, [ANN, BOB], 60);
    story.send(400, [BOB, ANN], 60);
    story.settles_by(HOUR_S);
}

#[test]
fn mail_that_waited_at_the_refuge_goes_home_when_the_county_is_back() {
    let mut story = state();
    [0, 1].into_iter().for_each(|node| story.outage(node, [10, HOUR_S]));
    story.send(400, [ANN, BOB], 60);
    story.at(1200, Action::Kill(vec![NodeId(4), NodeId(5)]));
    story.play(4 * HOUR_S, &["unshown=0"]);
}

#[test]
fn a_text_that_drowned_with_its_county_goes_again_from_the_host() {
    let mut story = state();
    story.at(10, Action::Kill(vec![COAST[1]]));
    story.send(20, [BOB, ANN], 60);
    story.at(30, Action::Kill(vec![COAST[0]]));
    story.go(600, BOB, 3);
    story.settles_by(HOUR_S);
}

#[test]
fn an_emergency_finds_one_of_a_crowd_whose_notes_are_still_on_their_way() {
    let mut story = state();
    story.crowd = vec![0; 400];
    (3..403).for_each(|who| story.go(10 + u64::from(who) / 10, ResidentId(who), 3));
    for who in [100, 200, 300, 400] {
        story.send_as(Class::Emergency, 120, [ANN, ResidentId(who)], 60);
        story.send(120, [CAI, ResidentId(who + 1)], 60);
    }
    story.play(2 * HOUR_S, &["unshown=0", "unsettled=0", "all_p100_s=30"]);
}

#[test]
fn passes_tell_of_a_crowd_in_a_fraction_of_the_air_also_once_their_county_has_lost_a_key() {
    let airtime_s = |has_lost_a_key, is_home_gone, has_heir_forgotten| {
        let mut story = Story::new([3, 0], &[(0, 1, WIFI), (0, 2, WIFI), (3, 4, WIFI)], &[&[2, 3]]);
        story.counties = ["coast", "coast", "coast", "hills", "hills"].map(String::from).into();
        story.region.nodes[1].revoked = has_lost_a_key;
        story.crowd = vec![0; 200];
        if is_home_gone {
            story.go(5, BOB, 2);
            story.at(9, Action::Kill(vec![NodeId(0)]));
        }
        if has_heir_forgotten {
            story.outage(2, [9, 10]);
        }
        for who in (3..203).map(ResidentId) {
            story.go(10, who, 4);
        }
        (3..13).for_each(|who| _ = story.send(1500, [BOB, ResidentId(who)], 60));
        story.play(HOUR_S / 2, &["unshown=0"]).summary.channels.values().map(|it| it.airtime_s).sum::<f64>()
    };
    let with_proofs = airtime_s(true, true, true);
    for (has_lost_a_key, is_home_gone) in [(false, false), (false, true), (true, false), (true, true)] {
        let with_passes = airtime_s(has_lost_a_key, is_home_gone, false);
        assert!(with_passes < with_proofs / 2.0, "{with_passes} s against {with_proofs} s");
    }
}

#[test]
fn mail_and_notes_that_reach_different_remnants_of_a_county_meet_at_its_refuge() {
    // The coast has 18 gateways in a row, and a mast at each end. The hills lie between the moors and the fens, its refuge.
    let links =
        Vec::from_iter((1..18).chain([21, 22]).map(|node| (node - 1, node, WIFI)).chain([(20, 23, WIFI)]));
    let channels: [&[u16]; 5] = [&[0, 18], &[17, 19], &[18, 23], &[19, 24], &[22, 24]];
    let mut story = Story::new([21, 8], &links, &channels);
    let inland = ["hills", "hills", "hills", "fens", "moors"];
    story.counties = ["coast"; 20].into_iter().chain(inland).map(String::from).collect();
    close(&mut story, 5, BOB);
    story.at(10, Action::Kill((0..18).map(NodeId).collect()));
    story.go(5, CAI, 23);
    story.go(900, BOB, 24);
    story.send(400, [CAI, BOB], 60);
    story.send(1500, [CAI, BOB], 60);
    story.settles_by(2 * HOUR_S);
}

fn texts_find_a_crowd_within_an_hour(has_revoked_a_node: bool, is_home_gone: bool) {
    let mut story = Story::new([3, 0], &[(0, 1, WIFI), (0, 2, WIFI), (3, 4, WIFI)], &[&[2, 3]]);
    story.counties = ["coast", "coast", "coast", "hills", "hills"].map(String::from).into();
    story.region.nodes[1].revoked = has_revoked_a_node;
    story.region.channels[0].duty = 0.02;
    story.crowd = vec![0; 300];
    if is_home_gone {
        story.go(5, BOB, 2);
        story.at(9, Action::Kill(vec![NodeId(0)]));
    }
    (3..303).for_each(|who| story.go(10, ResidentId(who), 4));
    (3..303).step_by(30).for_each(|who| _ = story.send(60, [BOB, ResidentId(who)], 60));
    story.play(HOUR_S, &["unshown=0"]);
}

#[test]
fn texts_soon_find_a_crowd_abroad_by_a_scarce_radio() {
    texts_find_a_crowd_within_an_hour(false, false);
    texts_find_a_crowd_within_an_hour(false, true);
}

#[test]
fn texts_soon_find_a_crowd_abroad_whose_county_has_revoked_a_node() {
    texts_find_a_crowd_within_an_hour(true, false);
}

#[test]
fn texts_soon_find_a_crowd_abroad_whose_home_is_gone_after_a_revocation() {
    texts_find_a_crowd_within_an_hour(true, true);
}

/// His first shelter is dark for two days, and comes back with his older note. Only radio reaches his second.
#[test]
fn an_older_note_does_not_undo_a_move_that_was_told_by_radio() {
    let mut story = Story::new([0, 0], &[(0, 1, WIFI)], &[&[0, 2]]);
    story.go(20, BOB, 1);
    story.outage(1, [30, 51 * HOUR_S]);
    story.go(40, BOB, 2);
    story.at(600, Action::Move { resident: BOB, node: None });
    story.go(51 * HOUR_S + 60, BOB, 2);
    story.send(51 * HOUR_S + 90, [ANN, BOB], 100);
    story.settles_by(51 * HOUR_S + 600);
}

#[test]
fn the_rolls_of_a_whole_countys_evacuees_hold_up_no_text_at_the_border() {
    let mut story = Story::of_counties("ab", [1, 0], &[(0, 1, WIFI)], &[]);
    story.crowd = vec![0; 4100];
    (0..4000).for_each(|count| story.go(10 + u64::from(count) / 40, ResidentId(3 + count), 1));
    for count in 0..100 {
        let at_s = 200 + 10 * u64::from(count);
        story.go(at_s, ResidentId(4003 + count), 1);
        story.send(at_s, [ANN, BOB], 60);
    }
    let outcome = story.play(1300, &["unshown=0", "all_p100_s=5"]);
    assert_eq!(outcome.summary.drops.get("pushed_back"), None);
}
