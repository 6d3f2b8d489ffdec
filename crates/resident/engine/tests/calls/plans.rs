//! An app whose plan is older than its gateway's, and plans that change while a call is open.

use harbor_engine::api::{Command, Degrees, Label, Mark, Message, Section, Stage};
use harbor_region::{OperatorKey, Position};

use crate::county::*;

/// Lists Tom under a key for calls that is too many generations on to share a secret with the present one, as after
/// a new operator's key.
fn list_tom_under_new_key(county: &mut County) -> usize {
    for _ in 0..33 {
        let passing = county.settle("Passing", HILL);
        county.list(passing);
        county.publish();
        county.revoke(passing);
    }
    let tom = county.settle("Tom", QUAY);
    county.list(tom);
    county.publish();
    tom
}

#[test]
fn one_that_no_dispatcher_can_open_is_sealed_anew_and_each_shows_it_once() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    county.call(ana, "help");
    let tom = list_tom_under_new_key(&mut county);
    county.start(tom);
    county.run_s(70);
    assert_eq!(county.standing(ana, "help"), by(Stage::Shown, "Tom"));
    county.start(maria);
    county.run_s(70);
    assert_eq!((county.log(tom).len(), county.log(maria).len()), (1, 1));
}

/// Ana's app is closed once her call is saved. The operator's key is then lost, and Tom is listed under a new one.
fn saved_under_a_lost_key() -> (County, [usize; 4]) {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    county.call(ana, "help");
    county.stop(ana);
    let new = OperatorKey::new([8; 32]);
    county.plan.succession.hand_over(&county.operator, new.id(), None).unwrap();
    (county.plan.serial, county.operator) = (county.plan.succession.serials().start, new);
    let tom = county.settle("Tom", QUAY);
    county.list(tom);
    county.publish();
    county.start(tom);
    (county, [maria, dev, pat, tom])
}

#[test]
fn a_newcomer_opens_a_call_from_under_a_lost_operators_key_once_any_earlier_dispatcher_has_run() {
    let (mut county, [_, _, pat, tom]) = saved_under_a_lost_key();
    county.start(pat);
    county.run_s(2);
    county.stop(pat);
    county.run_s(600);
    assert_eq!(county.stage(tom, "help"), Some(Stage::Shown));
}

#[test]
fn one_from_before_a_lost_key_and_all_new_dispatchers_opens_only_once_its_caller_has_sealed_it_anew() {
    let (mut county, [maria, dev, pat, tom]) = saved_under_a_lost_key();
    let ana = county.apps.iter().position(|app| app.name == "Ana").unwrap();
    [maria, dev, pat].into_iter().for_each(|who| county.revoke(who));
    county.run_s(3600);
    county.open(ana);
    assert_eq!(county.stage(tom, "help"), None);
    assert!(matches!(county.stage(ana, "help"), Some(Stage::Saved | Stage::NobodyYet)));
    county.start(ana);
    county.run_s(10);
    assert_eq!([tom, ana].map(|who| county.stage(who, "help")), [Some(Stage::Shown); 2]);
}

#[test]
fn an_app_that_was_closed_seals_its_call_under_its_gateways_plan() {
    let (mut county, people @ [.., ana]) = County::staffed();
    people.into_iter().for_each(|who| county.stop(who));
    let tom = list_tom_under_new_key(&mut county);
    county.run_s(5);
    county.start(tom);
    county.open(ana);
    county.call(ana, "help");
    county.connect(ana, QUAY);
    county.stop_once_saved(ana, "help");
    county.run_s(5);
    assert_eq!(county.stage(tom, "help"), Some(Stage::Shown));
}

#[test]
fn what_a_dispatcher_shared_reaches_her_colleague_after_she_is_revoked() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.stop(dev);
    county.call(ana, "help");
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.revoke(maria);
    county.open(dev);
    county.hand_plan_to(dev);
    county.start(dev);
    assert_eq!(county.stage(dev, "help"), Some(Stage::Shown));
}

#[test]
fn a_call_that_a_revoked_dispatcher_had_taken_is_new_again() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.stop(maria);
    county.revoke(maria);
    county.run_s(5);
    assert_eq!((county.queue(dev, Section::New).len(), county.stage(ana, "help")), (1, Some(Stage::Shown)));
}

#[test]
fn words_join_their_call_after_a_revocation() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.call_as(ana, "help", false);
    county.mark(maria, "help", Mark::Taken);
    county.revoke(pat);
    county.run_s(5);
    county.say(ana, DISPATCH, "more");
    assert_eq!(county.queue(dev, Section::Taken), [["help", "more"]]);
}

#[test]
fn a_returning_dispatcher_hears_the_mark_of_one_who_was_listed_meanwhile() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.call(ana, "help");
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    let tom = county.settle("Tom", HILL);
    county.list(tom);
    county.publish();
    county.start(tom);
    county.run_s(65);
    county.mark(tom, "help", Mark::Taken);
    county.run_s(215);
    county.start(maria);
    county.run_s(1);
    assert_eq!(county.standing(maria, "help"), by(Stage::Taken, "Tom"));
}

#[test]
fn a_new_colleague_gets_the_calls_that_are_open() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    let tom = county.settle("Tom", HALL);
    county.list(tom);
    county.publish();
    county.start(tom);
    county.run_s(5);
    assert_eq!(county.standing(tom, "help"), by(Stage::Taken, "Maria"));
}

#[test]
fn a_position_stays_where_it_is_on_earth_when_the_grid_moves() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.stop(ana);
    county.plan.region.origin = Some(ORIGIN.at([0.0, 2.2]));
    county.publish();
    county.open(ana);
    let there @ Position { latitude, longitude } = ORIGIN.at([1.5, -0.25]);
    let position = Some(Degrees { latitude, longitude });
    county
        .ask::<Message>(
            ana,
            Command::Call {
                label: Label(1),
                words: "help".into(),
                with_name: true,
                position,
                details: Default::default(),
            },
        )
        .unwrap();
    county.start(ana);
    county.run_s(1);
    let place = county.shown(maria, "help").unwrap().call.unwrap().position.unwrap();
    let Degrees { latitude, longitude } = place.degrees.unwrap();
    assert!(there.km_to(Position { latitude, longitude }) < 0.02);
}

#[test]
fn a_dispatcher_who_is_listed_with_another_home_is_told_and_calls_go_elsewhere_at_once() {
    let mut county = County::new(REGION);
    let [maria, pat, ana] =
        [("Maria", HALL), ("Pat", HILL), ("Ana", QUAY)].map(|it| county.settle(it.0, it.1));
    [maria, pat].into_iter().for_each(|who| county.list(who));
    county.plan.region.desks[0].home = harbor_region::NodeId::at(QUAY);
    county.begin();
    county.go(maria, QUAY);
    county.call(ana, "help");
    assert_eq!(county.standing(ana, "help"), by(Stage::Shown, "Pat"));
    let is_told = |who| county.engine(who).status().me.as_ref().unwrap().is_listed_elsewhere;
    assert_eq!([maria, pat].map(is_told), [true, false]);
}

#[test]
fn an_app_brings_a_rebuilt_gateway_its_plan_unless_that_is_being_held_back() {
    for was_published in [true, false] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        let first = county.signed.clone();
        if was_published {
            county.publish();
        } else {
            county.plan.serial += 1;
            county.signed.1 = county.operator.sign(&county.plan);
            county.hand_plan_to(ana);
        }
        county.run_s(5);
        [maria, dev, pat, ana].into_iter().for_each(|who| county.stop(who));
        county.signed = first;
        county.wipe_nodes();
        county.start(ana);
        county.run_s(5);
        let serial = county.engine(ana).status().gateway_plan;
        assert_eq!(serial, Some(county.plan.serial - u64::from(!was_published)));
    }
}
