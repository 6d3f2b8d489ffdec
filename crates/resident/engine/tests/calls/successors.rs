//! What a dispatcher has of a call that she gets from a gateway, and not from its caller.

use harbor_engine::api::{Command, Mark, Section, Stage};

use crate::county::*;

#[test]
fn a_flooded_desk_gets_its_taken_call_at_any_gateway() {
    for refuge in [QUAY, HILL] {
        let (mut county, [maria, dev, _, ana]) = County::staffed();
        county.stop(dev);
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Taken);
        county.stop(maria);
        county.kill_node(HALL);
        county.go(dev, refuge);
        county.run_s(60);
        assert_eq!(county.standing(dev, "help"), by(Stage::Taken, "Maria"));
    }
}

#[test]
fn a_close_stands_once_its_dispatcher_has_left_the_list() {
    for gateway in [HALL, QUAY, HILL] {
        let (mut county, [maria, dev, _, ana]) = County::staffed();
        county.stop(dev);
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Closed);
        county.stop(maria);
        county.revoke(maria);
        county.run_s(30);
        (gateway == HALL).then(|| county.wipe_node(HALL));
        county.run_s(30);
        county.go(dev, gateway);
        county.run_s(60);
        assert_eq!(county.stage(dev, "help"), Some(Stage::Closed));
    }
}

#[test]
fn a_dispatcher_who_calls_does_not_hold_her_call_up() {
    let (mut county, [maria, _, pat, _]) = County::staffed();
    county.call(maria, "help");
    county.sit(maria, 80);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_desk_with_several_dispatchers_is_named_by_its_gateway() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.stop(maria);
    county.call(ana, "help");
    county.run_s(80);
    let others = [pat, dev].map(|who| county.shown(who, "help").unwrap().call.unwrap().elsewhere.unwrap());
    assert_eq!(others, ["hall", "Pat"]);
}

#[test]
fn a_waiting_call_goes_to_whoever_takes_a_dark_dispatchers_place() {
    for replaced in [0, 1] {
        let (mut county, people @ [maria, pat, ana]) = crate::handovers::two_desks();
        [maria, pat].into_iter().for_each(|who| county.stop(who));
        county.call(ana, "help");
        county.stop(ana);
        county.run_s(2400);
        let zoe = county.settle("Zoe", county.apps[people[replaced]].home);
        county.list(zoe);
        county.plan.region.desks.swap_remove(replaced);
        county.plan.region.desks.reverse();
        county.publish();
        county.run_s(20);
        county.start(zoe);
        county.run_s(30);
        assert_eq!(county.queue(zoe, Section::New), [["help"]]);
    }
}

#[test]
fn a_call_is_taken_over_with_the_words_that_its_holder_has_just_taken() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    let first = county.shown(dev, "help").unwrap();
    county.call(ana, "more");
    county.mark(maria, "more", Mark::Taken);
    let seen = first.call.map(|call| call.marked_revision);
    county.order(
        dev,
        Command::MarkCalls { messages: vec![first.id], mark: Mark::Taken, take_over: true, seen },
    );
    county.run_s(1);
    assert_eq!(county.standing(maria, "more"), by(Stage::Taken, "Dev"));
}

#[test]
fn a_call_is_opened_again_whole_and_stays_at_its_desk() {
    let (mut county, [maria, pat, ana]) = crate::handovers::two_desks();
    for call in [&["smoke"][..], &["help", "at the mill"]] {
        call.iter().for_each(|words| _ = county.call(ana, words));
        call.iter().for_each(|words| county.mark(maria, words, Mark::Closed));
    }
    let message = county.shown(maria, "help").unwrap().id;
    county.order(maria, Command::SetHandled { message, is_handled: false });
    county.sit(maria, 90);
    assert_eq!(county.queue(maria, Section::New), [["help", "at the mill"]]);
    assert_eq!(county.log(pat), []);
    county.run_s(90);
    assert_eq!(county.queue(pat, Section::New), [["help", "at the mill"]]);
}

#[test]
fn the_log_names_a_dispatcher_who_left_before_the_call_came() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.stop(dev);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Closed);
    county.revoke(maria);
    county.open(dev);
    county.hand_plan_to(dev);
    county.start(dev);
    county.run_s(5);
    assert_eq!(county.standing(dev, "help").unwrap().1, "Maria", "it names nobody");
}

#[test]
fn a_restored_desk_has_the_name_of_a_caller_who_is_off() {
    let (mut county, [maria, ..]) = County::staffed();
    let (backup, ben) = (county.back_up(maria), county.settle("Ben", HALL));
    enrol(&mut county, ben);
    county.call(ben, "help");
    county.stop(ben);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.shown(maria, "help").unwrap().name, "Ben");
}

fn enrol(county: &mut County, who: usize) {
    county.start(who);
    county.order(who, harbor_engine::api::Command::ShareName { is_shared: true });
    county.run_s(5);
}

/// Either Maria has shown it and its caller is off, or no desk that knew the name has ever had it.
#[test]
fn a_successor_has_the_name_that_went_ahead_of_a_call() {
    for was_shown in [true, false] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        enrol(&mut county, ana);
        [dev, pat].into_iter().chain((!was_shown).then_some(maria)).for_each(|who| county.stop(who));
        county.call(ana, "help");
        [ana, maria].into_iter().for_each(|who| county.stop(who));
        let tom = county.settle("Tom", HALL);
        county.list(tom);
        county.revoke(maria);
        county.start(tom);
        county.run_s(120);
        (!was_shown).then(|| county.start(ana));
        county.run_s(30);
        let shown = county.shown(tom, "help").unwrap();
        assert_eq!((&*shown.name, shown.call.unwrap().name.as_deref()), ("Ana", Some("Ana")), "{was_shown}");
    }
}

#[test]
fn of_two_who_took_a_call_only_the_one_who_is_still_listed_has_it() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    [maria, dev].into_iter().for_each(|who| county.leave(who));
    [maria, dev].into_iter().for_each(|who| county.mark(who, "help", Mark::Taken));
    [maria, dev].into_iter().for_each(|who| county.start(who));
    assert!(county.standing(maria, "help").unwrap().1.contains("Dev"));
    county.revoke(dev);
    county.run_s(5);
    assert_eq!(county.standing(maria, "help"), by(Stage::Taken, "Maria"));
    county.mark(maria, "help", Mark::Closed);
}

#[test]
fn a_restored_desk_gives_a_call_only_the_name_that_its_caller_has_now() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    enrol(&mut county, ana);
    let backup = county.back_up(maria);
    county.order(ana, harbor_engine::api::Command::Rename { name: "Rosa".into() });
    county.run_s(5);
    county.stop(dev);
    county.restore(maria, backup);
    county.start(maria);
    county.call(ana, "help");
    county.stop(ana);
    let tom = county.settle("Tom", HALL);
    county.list(tom);
    county.publish();
    county.start(tom);
    county.run_s(5);
    for who in [maria, tom] {
        assert_eq!(county.shown(who, "help").unwrap().call.unwrap().name.as_deref(), Some("Rosa"));
    }
}
