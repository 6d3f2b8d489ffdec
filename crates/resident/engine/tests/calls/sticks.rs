//! Two desks that only a USB stick joins.

use harbor_engine::api::{Mark, Section, Stage};

use crate::county::*;

/// Maria and Ana are at the hall, and Pat is on the hill.
fn islands() -> (County, [usize; 3]) {
    let mut county = County::new(REGION.split("link = [").next().unwrap());
    let people =
        [("Maria", HALL), ("Pat", HILL), ("Ana", HALL)].map(|(name, home)| county.settle(name, home));
    people[..2].iter().for_each(|&who| county.list(who));
    county.begin();
    (county, people)
}

#[test]
fn a_stick_carries_an_untaken_call_and_then_its_marks_and_replies() {
    let (mut county, [maria, pat, ana]) = islands();
    county.call(ana, "help");
    county.carry(HALL, HILL);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
    [maria, pat].into_iter().for_each(|who| county.mark(who, "help", Mark::Taken));
    county.reply(pat, "help", "a boat comes");
    county.carry(HILL, HALL);
    county.carry(HALL, HILL);
    for who in [maria, pat] {
        assert_eq!(county.shown(who, "help").unwrap().call.unwrap().by.len(), 2);
        assert_eq!(county.thread(who, "help"), ["help", "a boat comes"]);
    }
    county.try_mark(maria, "help", Mark::Closed, true).unwrap();
    county.carry(HALL, HILL);
    assert_eq!(county.standing(pat, "help"), by(Stage::Closed, "Maria"));
}

#[test]
fn a_desk_that_is_only_busy_keeps_its_call() {
    let (mut county, [maria, pat, ana]) = islands();
    county.call(ana, "help");
    county.sit(maria, 100);
    county.carry(HALL, HILL);
    assert_eq!(county.log(pat), []);
}

#[test]
fn a_restored_caller_with_no_fast_way_to_her_desk_gets_her_call_back() {
    let (mut county, [maria, pat, _]) = islands();
    let ben = county.settle("Ben", QUAY);
    county.stop(pat);
    county.start(ben);
    let backup = county.back_up(ben);
    let there_and_back = |county: &mut County| {
        county.run_s(30);
        county.carry(QUAY, HALL);
        county.carry(HALL, QUAY);
    };
    for words in ["help", "in the attic"] {
        county.call(ben, words);
        there_and_back(&mut county);
    }
    county.restore(ben, backup);
    county.start(ben);
    there_and_back(&mut county);
    assert_eq!(county.stage(ben, "in the attic"), Some(Stage::Shown));
    county.reply(maria, "help", "leave");
    there_and_back(&mut county);
    assert_eq!(county.replies(ben), ["leave"]);
}

/// Maria closes a call that Pat shows too, and leaves the list before the stick brings him that.
fn closed_by_one_who_has_left(is_take_carried: bool) -> (Stage, Option<String>) {
    let (mut county, [maria, pat, ana]) = islands();
    county.call(ana, "help");
    county.carry(HALL, HILL);
    county.mark(maria, "help", Mark::Taken);
    is_take_carried.then(|| county.carry(HALL, HILL));
    county.mark(maria, "help", Mark::Closed);
    county.revoke(maria);
    county.run_s(30);
    county.carry(HALL, HILL);
    let call = county.shown(pat, "help").unwrap().call.unwrap();
    (call.stage, call.closed_by_former)
}

#[test]
fn the_close_of_a_known_holder_stands_after_she_has_left() {
    assert_eq!(closed_by_one_who_has_left(true), (Stage::Closed, None));
}

/// A thief with her key could have signed the same.
#[test]
fn a_close_that_is_heard_of_with_its_take_after_she_has_left_is_shown_and_settles_nothing() {
    assert_eq!(closed_by_one_who_has_left(false), (Stage::Shown, Some("Maria".into())));
}
