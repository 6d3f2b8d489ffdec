//! Borders whose stores fill, and counties whose plans disagree about the treaties.

use std::sync::Arc;

use harbor_bundle::app::{Outlook, ToApp, ToNode};
use harbor_bundle::{Envelope, Instant, Kind};
use harbor_node::BorderState;
use harbor_region::{CountyCode, NodeId, Plan, Treaties};
use harbor_stack::{Atlas, Input};

use crate::rig::{FIBER, Rig, WIFI, key_number, region};

/// A node of the map, as another one names it.
fn name(rig: &Rig, node: NodeId, at: usize) -> NodeId {
    let division = rig.division.as_ref().unwrap();
    division.seen_from(division.seat(NodeId::at(at)).part, node)
}

fn code(rig: &Rig, county: usize) -> CountyCode {
    rig.division.as_ref().unwrap().parts[county].code().unwrap()
}

/// For a county of one node.
fn amend(rig: &mut Rig, county: usize, change: impl FnOnce(&mut Treaties)) {
    let plan = Arc::make_mut(&mut rig.division.as_mut().unwrap().parts[county].plan);
    change(plan.region.treaties.as_mut().unwrap());
    rig.restart(county);
    rig.run_s(60);
}

fn forget(rig: &mut Rig, pair: [usize; 2]) {
    for [one, other] in [pair, [pair[1], pair[0]]] {
        let other = code(rig, other);
        amend(rig, one, |treaties| treaties.counties.retain(|it| it.code != other));
    }
}

/// An app, and its home on the map.
type Resident = (usize, NodeId);

fn resident(rig: &mut Rig, home: usize, at: Option<usize>) -> Resident {
    let app = rig.absent_resident(key_number(rig.apps.len() as u32), home);
    if let Some(at) = at {
        rig.apps[app].home = name(rig, NodeId::at(home), at);
        rig.attach(app, at);
    }
    (app, NodeId::at(home))
}

fn post(rig: &mut Rig, [(from, _), (to, home)]: [Resident; 2], kind: Kind, bytes: usize) -> Envelope {
    let mut envelope = rig.seal(from, to, kind, bytes);
    envelope.to.home = name(rig, home, rig.apps[from].node.unwrap());
    rig.submit(from, &envelope, None, false);
    rig.run_ms(100);
    envelope
}

fn arrives(rig: &mut Rig, pair: [Resident; 2], kind: Kind) -> bool {
    let envelope = post(rig, pair, kind, 100);
    rig.run_s(30);
    rig.apps[pair[1].0].deliveries().iter().any(|it| it.envelope.sealed == envelope.sealed)
}

fn all_arrives(rig: &mut Rig, pair: [Resident; 2]) -> bool {
    arrives(rig, pair, Kind::Emergency) && arrives(rig, pair, Kind::Normal)
}

/// Each goes from another resident of node 0 to another phone that is off.
fn write_to_absent(rig: &mut Rig, home: usize, count: u32, kind: Kind, bytes: usize) {
    for _ in 0..count {
        let pair = [resident(rig, 0, Some(0)), resident(rig, home, None)];
        post(rig, pair, kind, bytes);
    }
    rig.run_s(45);
}

#[test]
fn one_video_that_waits_at_a_border_leaves_it_open() {
    let mut rig = Rig::counties(region(&[64, 16, 64], &[(0, 1, WIFI), (1, 2, WIFI)]), "abb");
    let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 2, Some(2))];
    write_to_absent(&mut rig, 1, 1, Kind::Bulk, 8_000_000);
    assert!(rig.status(1).store.live_bytes > 8_000_000);
    assert!(all_arrives(&mut rig, pair));
}

#[test]
fn mail_that_was_to_pass_a_border_node_and_stays_there_leaves_it_open_to_what_is_more_urgent() {
    for (mib, count, kind, bytes) in [(16, 24, Kind::Bulk, 750_000), (1, 300, Kind::Normal, 4000)] {
        let links = [(0, 1, WIFI), (1, 2, WIFI), (1, 3, WIFI)];
        let mut rig = Rig::counties(region(&[256, mib, mib, mib], &links), "abbb");
        let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 3, Some(3))];
        write_to_absent(&mut rig, 2, count, kind, bytes);
        assert!(arrives(&mut rig, pair, Kind::Emergency), "{kind:?}");
        assert!(kind != Kind::Bulk || arrives(&mut rig, pair, Kind::Normal));
    }
}

#[test]
fn texts_that_the_next_node_refuses_leave_the_way_open_to_texts_for_another() {
    for counties in ["abbb", "aaab"] {
        let links = [(0, 1, WIFI), (1, 2, WIFI), (1, 3, WIFI)];
        let mut rig = Rig::counties(region(&[256, 1, 1, 1], &links), counties);
        let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 3, Some(3))];
        write_to_absent(&mut rig, 2, 500, Kind::Normal, 4000);
        assert!(arrives(&mut rig, pair, Kind::Normal), "{counties}");
    }
}

#[test]
fn a_county_between_that_has_ended_its_treaty_with_the_far_end_hands_mail_back() {
    let links = [(0, 1, FIBER), (1, 2, FIBER), (0, 3, WIFI), (3, 2, WIFI)];
    let mut rig = Rig::counties(region(&[64; 4], &links), "abcd");
    rig.cut(1);
    forget(&mut rig, [1, 2]);
    let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 2, Some(2))];
    assert!(all_arrives(&mut rig, pair));
    assert_eq!((rig.tally(1, "received"), rig.held(1)), (2, 0));
    assert_eq!(outlook(&mut rig, pair), Outlook::Fast);
}

#[test]
fn an_evacuee_writes_by_way_of_her_home_to_a_county_that_her_host_has_no_treaty_with() {
    let mut rig = Rig::counties(region(&[64; 3], &[(0, 1, WIFI), (0, 2, WIFI)]), "abc");
    forget(&mut rig, [1, 2]);
    let (ana, hal, cai) =
        (resident(&mut rig, 0, Some(1)), resident(&mut rig, 1, Some(1)), resident(&mut rig, 2, Some(2)));
    assert!(all_arrives(&mut rig, [ana, cai]));
    assert!(!arrives(&mut rig, [hal, cai], Kind::Emergency));
    let to_home = name(&rig, cai.1, 1);
    for ((app, _), outlook) in [(ana, Outlook::Fast), (hal, Outlook::NoPath)] {
        rig.say(app, ToNode::AskOutlook(to_home));
        rig.run_s(5);
        assert!(rig.apps[app].heard.contains(&ToApp::Outlook { to_home, outlook }));
    }
    let now = rig.now;
    assert_eq!(rig.node(1).stuck_emergency(now).unwrap().target, "a county with which there is no treaty");
}

#[test]
fn mail_crosses_a_border_that_is_newer_than_the_sketch_of_either_side() {
    for [stale, other] in [[1, 2], [2, 1], [2, 3], [3, 2]] {
        let mut rig = Rig::counties(region(&[64; 4], &[(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI)]), "abcd");
        let [stale, other] = [stale, other].map(|county| code(&rig, county));
        amend(&mut rig, 0, |treaties| {
            let row = treaties.counties.iter_mut().find(|it| it.code == stale).unwrap();
            row.sketch.ties.retain(|tie| tie.to.county() != Some(other));
            treaties.counties.iter_mut().for_each(|it| it.refuge.clear());
        });
        let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 3, Some(3))];
        assert!(all_arrives(&mut rig, pair));
        assert_eq!(rig.tally(0, "sent_to_heir"), 0);
    }
}

#[test]
fn a_county_draws_no_mail_by_claiming_a_border() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI), (0, 4, FIBER), (4, 3, FIBER)];
    let mut rig = Rig::counties(region(&[64; 5], &links), "abcde");
    let [end, liar] = [3, 4].map(|county| code(&rig, county));
    amend(&mut rig, 0, |treaties| {
        let row = treaties.counties.iter_mut().find(|it| it.code == end).unwrap();
        row.sketch.ties.retain(|tie| tie.to.county() != Some(liar));
    });
    let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 3, Some(3))];
    assert!(all_arrives(&mut rig, pair));
    assert_eq!(rig.tally(4, "received"), 0);
}

#[test]
fn a_sender_is_told_that_a_county_between_has_no_way_on() {
    let mut rig = Rig::counties(region(&[64; 3], &[(0, 1, WIFI), (1, 2, WIFI)]), "abc");
    rig.cut(1);
    forget(&mut rig, [1, 2]);
    let pair @ [(ana, _), (_, home)] = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 2, Some(2))];
    assert!(!arrives(&mut rig, pair, Kind::Emergency));
    let to_home = name(&rig, home, 0);
    rig.say(ana, ToNode::AskOutlook(to_home));
    rig.run_s(5);
    assert!(
        rig.apps[ana].heard.contains(&ToApp::Outlook { to_home, outlook: Outlook::NoPath }),
        "she is not told"
    );
}

fn outlook(rig: &mut Rig, [(from, _), (_, home)]: [Resident; 2]) -> Outlook {
    let to_home = name(rig, home, rig.apps[from].node.unwrap());
    rig.say(from, ToNode::AskOutlook(to_home));
    rig.run_s(5);
    let told = |word: &ToApp| if let ToApp::Outlook { outlook, .. } = *word { Some(outlook) } else { None };
    rig.apps[from].heard.iter().rev().find_map(told).unwrap()
}

#[test]
fn a_neighbours_file_passes_a_store_that_has_no_room_for_it() {
    let mut rig = Rig::counties(region(&[4; 4], &[(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI)]), "abbb");
    let own = [resident(&mut rig, 1, Some(1)), resident(&mut rig, 3, None)];
    post(&mut rig, own, Kind::Bulk, 2_000_000);
    rig.run_s(20);
    let pair = [resident(&mut rig, 0, Some(0)), resident(&mut rig, 2, Some(2))];
    let video = post(&mut rig, pair, Kind::Bulk, 2_000_000);
    rig.run_s(300);
    let deliveries = rig.apps[pair[1].0].deliveries();
    assert!(deliveries.iter().any(|it| it.envelope.sealed == video.sealed));
    assert_eq!(rig.tally(1, "passed_unstored"), 1);
}

#[test]
fn a_border_with_windows_is_down_only_once_it_has_missed_one() {
    let mut rig =
        Rig::counties(region(&[64; 2], &[(0, 1, &format!("{WIFI}\nevery_s = 600\nfor_s = 20"))]), "ab");
    let state_after = |rig: &mut Rig, seconds| {
        rig.run_s(seconds);
        rig.status(0).node.borders[0].state
    };
    assert_eq!(state_after(&mut rig, 14), BorderState::Ip);
    rig.cut(0);
    assert_eq!(state_after(&mut rig, 500), BorderState::BetweenWindows);
    assert_eq!(state_after(&mut rig, 500), BorderState::Down);
}

/// No IP path joins her gateway to the border while the neighbour's word comes, or its end.
#[test]
fn she_is_told_so_where_gossip_does_not_reach_and_again_once_the_treaty_is_renewed() {
    let ferry = format!("{WIFI}\nevery_s = 600\nfor_s = 30");
    for has_restarted in [false, true] {
        let mut rig = Rig::counties(region(&[64; 4], &[(0, 1, WIFI), (1, 2, WIFI), (3, 0, &ferry)]), "abca");
        let pair = [resident(&mut rig, 3, Some(3)), resident(&mut rig, 2, None)];
        let neighbour = [resident(&mut rig, 0, Some(0)), pair[1]];
        let (far, whole) = (code(&rig, 2), rig.division.as_ref().unwrap().parts[1].plan.clone());
        rig.cut(1);
        rig.cut(2);
        amend(&mut rig, 1, |it| it.counties.retain(|it| it.code != far));
        let sail = |rig: &mut Rig| {
            rig.run_s(600 - (rig.now - Instant::ZERO).as_secs() % 600);
            rig.restore(2);
            rig.run_s(25);
            rig.cut(2);
        };
        post(&mut rig, neighbour, Kind::Normal, 100);
        sail(&mut rig);
        assert_eq!([pair, neighbour].map(|it| outlook(&mut rig, it)), [Outlook::NoPath; 2]);

        let plan = &mut rig.division.as_mut().unwrap().parts[1].plan;
        let (mut ended, mut renewed) = (Plan::clone(plan), Plan::clone(&whole));
        ended.follow([&*whole]);
        renewed.follow([&ended]);
        renewed.serial += 1;
        *plan = Arc::new(renewed);
        let input = Input::Plan(plan.clone(), Atlas::new(plan).into(), Vec::new());
        if has_restarted {
            rig.restart(1)
        } else {
            rig.give(1, input)
        }
        rig.restore(1);
        rig.run_s(30);
        assert_eq!(outlook(&mut rig, neighbour), Outlook::Fast);
        sail(&mut rig);
        assert_ne!(outlook(&mut rig, pair), Outlook::NoPath);
    }
}

#[test]
fn she_is_told_so_behind_her_border_and_from_two_counties_away_until_a_receipt_comes() {
    let links = [(0, 1, WIFI), (1, 2, WIFI), (2, 3, WIFI), (4, 0, WIFI)];
    let mut rig = Rig::counties(region(&[64; 5], &links), "abcda");
    let treaties = rig.division.as_ref().unwrap().parts[2].plan.region.treaties.clone().unwrap();
    let far = code(&rig, 3);
    rig.cut(2);
    amend(&mut rig, 2, |it| it.counties.retain(|it| it.code != far));
    let pair = [resident(&mut rig, 4, Some(4)), resident(&mut rig, 3, Some(3))];
    assert!(!arrives(&mut rig, pair, Kind::Normal));
    for _ in 0..8 {
        assert_eq!(outlook(&mut rig, pair), Outlook::NoPath);
        rig.run_s(3600);
    }
    rig.restore(2);
    amend(&mut rig, 2, |it| it.clone_from(&treaties));
    let text = post(&mut rig, pair, Kind::Normal, 100);
    rig.run_s(5);
    rig.release(pair[0].0, text.id());
    assert_eq!(outlook(&mut rig, pair), Outlook::Fast);
}

#[test]
fn a_stick_carries_mail_between_a_cut_off_shelter_and_another_county() {
    let mut rig = Rig::counties(region(&[64; 3], &[(0, 1, FIBER), (1, 2, WIFI)]), "aab");
    let [ana, eva, hal] = [(0, 0), (2, 0), (2, 2)].map(|(home, at)| resident(&mut rig, home, Some(at)));
    rig.run_s(10);
    rig.cut(0);
    rig.run_s(120);
    for pair in [[ana, hal], [hal, eva]] {
        assert!(!arrives(&mut rig, pair, Kind::Emergency) && !arrives(&mut rig, pair, Kind::Normal));
    }
    for _ in 0..20 {
        rig.run_s(90);
        let now = rig.now;
        assert_eq!(rig.node(1).stuck_emergency(now).map(|it| (it.count, it.target)), Some((1, "n0".into())));
    }
    for ([from, to], (reader, _)) in [([0, 1], hal), ([1, 0], eva)] {
        crate::sticks::carry(&mut rig, from, to);
        assert_eq!(rig.apps[reader].deliveries().len(), 2, "from {from}");
    }
}

/// Eva and Hal live at the last node, and she shelters on the isle, which is the first.
fn cut_off_isle(comes_first: bool) -> (Rig, [Resident; 2]) {
    let mut rig = Rig::counties(region(&[64; 3], &[(0, 1, FIBER), (1, 2, WIFI), (0, 2, FIBER)]), "aab");
    let hal = resident(&mut rig, 2, Some(2));
    let early = comes_first.then(|| resident(&mut rig, 2, Some(0)));
    rig.run_s(10);
    [0, 2].into_iter().for_each(|link| rig.cut(link));
    rig.run_s(120);
    let eva = early.unwrap_or_else(|| resident(&mut rig, 2, Some(0)));
    (rig, [hal, eva])
}

#[test]
fn a_stick_passes_a_dead_border_and_tells_a_home_abroad_of_a_newcomer() {
    let (mut rig, [hal, eva]) = cut_off_isle(false);
    assert!(
        !arrives(&mut rig, [eva, hal], Kind::Emergency) && !arrives(&mut rig, [hal, eva], Kind::Emergency)
    );
    for ([from, to], (reader, _)) in [([0, 1], hal), ([1, 0], eva)] {
        crate::sticks::carry(&mut rig, from, to);
        assert_eq!(rig.apps[reader].deliveries().len(), 1, "from {from}");
    }
}

#[test]
fn a_host_lists_no_emergency_that_its_visitor_has_got_at_home_or_by_stick() {
    for goes_home in [true, false] {
        let (mut rig, pair @ [(hal, _), (eva, home)]) = cut_off_isle(true);
        let emergency = post(&mut rig, pair, Kind::Emergency, 100);
        rig.run_s(100);
        if goes_home {
            let division = rig.division.as_ref().unwrap();
            let (home, isle) = (division.seat(home).id, name(&rig, NodeId(0), 2));
            rig.return_from_abroad(eva, home, isle);
            rig.attach(eva, 2);
        } else {
            crate::sticks::carry(&mut rig, 1, 0);
        }
        rig.run_s(5);
        assert!(!rig.apps[eva].deliveries().is_empty());
        rig.release(hal, emergency.id());
        for _ in 0..20 {
            rig.run_s(90);
            let now = rig.now;
            assert_eq!(rig.node(1).stuck_emergency(now), None, "{goes_home}");
        }
    }
}
