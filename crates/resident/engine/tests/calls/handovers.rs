//! A call whose dispatcher leaves, is revoked or is restored, and replies across such changes.

use harbor_engine::api::{Command, Mark, Section, Stage};

use crate::county::*;

/// Maria is alone at the hall, and has taken Ana's call.
pub fn with_maria() -> (County, [usize; 3]) {
    let (mut county, people) = two_desks();
    county.call(people[2], "help");
    county.mark(people[0], "help", Mark::Taken);
    (county, people)
}

pub fn two_desks() -> (County, [usize; 3]) {
    let mut county = County::new(REGION);
    let people =
        [("Maria", HALL), ("Pat", HILL), ("Ana", HALL)].map(|(name, home)| county.settle(name, home));
    people[..2].iter().for_each(|&who| county.list(who));
    county.begin();
    (county, people)
}

#[test]
fn later_words_go_back_with_their_call() {
    for listed in [&["help"][..], &["help", "more"]] {
        let (mut county, [maria, pat, ana]) = with_maria();
        county.say(ana, DISPATCH, "more");
        county.stop(ana);
        let messages = listed.iter().map(|words| county.shown(maria, words).unwrap().id).collect();
        county.order(maria, Command::MarkCalls { messages, mark: Mark::New, take_over: false, seen: None });
        county.run_s(2);
        assert_eq!(county.queue(pat, Section::New), [["help", "more"]]);
    }
}

#[test]
fn a_take_that_a_desk_heard_of_before_the_call_falls_with_its_dispatcher() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.call(ana, "help");
    county.stop(ana);
    county.mark(maria, "help", Mark::Taken);
    county.run_s(25);
    county.start(ana);
    county.run_s(2);
    county.stop(maria);
    county.revoke(maria);
    county.run_s(30);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_restored_desk_finds_a_revoked_colleagues_call_new() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    let backup = county.back_up(dev);
    [maria, dev, ana].into_iter().for_each(|who| county.stop(who));
    county.revoke(maria);
    county.restore(dev, backup);
    county.hand_plan_to(dev);
    county.start(dev);
    county.run_s(5);
    assert_eq!(county.queue(dev, Section::New), [["help"]]);
}

#[test]
fn a_caller_reads_each_stage_after_her_dispatcher_is_revoked() {
    let (mut county, [maria, pat, ana]) = with_maria();
    county.stop(maria);
    county.revoke(maria);
    county.run_s(30);
    assert_eq!(county.standing(ana, "help"), by(Stage::Shown, "Pat"));
    for mark in [Mark::Taken, Mark::New, Mark::Closed] {
        county.mark(pat, "help", mark);
        assert_eq!(county.standing(ana, "help"), by(mark.into(), "Pat"));
    }
}

#[test]
fn a_restored_dispatcher_gets_her_call_from_another_desk() {
    let (mut county, [maria, _, ana]) = two_desks();
    let backup = county.back_up(maria);
    county.call(ana, "help");
    county.run_s(65);
    county.mark(maria, "help", Mark::Taken);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.queue(maria, Section::Mine), [["help"]]);
}

#[test]
fn a_returning_colleague_reads_the_marks_before_he_passes_a_call_on() {
    for is_closed in [true, false] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.call(ana, "help");
        county.stop(dev);
        if is_closed {
            county.mark(maria, "help", Mark::Closed);
        }
        [maria, ana].into_iter().for_each(|who| county.stop(who));
        county.run_s(100);
        county.start(dev);
        county.run_s(10);
        assert_eq!(county.shown(pat, "help").is_none(), is_closed);
    }
}

#[test]
fn a_cancelled_reply_leaves_no_gap() {
    let (mut county, [maria, _, ana]) = with_maria();
    county.leave(maria);
    let message = county.reply(maria, "help", "stay").id;
    county.reply(maria, "help", "leave");
    county.ask::<serde_json::Value>(maria, Command::Cancel { message }).unwrap();
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.replies(ana), ["leave"]);
}

#[test]
fn a_restored_caller_gets_replies_after_the_key_for_calls_has_changed() {
    let (mut county, [maria, pat, ana]) = two_desks();
    let backup = county.back_up(ana);
    county.call(ana, "help");
    county.restore(ana, backup);
    county.start(ana);
    county.revoke(pat);
    county.run_s(15);
    county.reply(maria, "help", "We are coming");
    assert_eq!(county.replies(ana), ["We are coming"]);
}

#[test]
fn a_call_goes_on_again_when_the_desk_that_it_went_to_dies() {
    let mut county = County::new(REGION);
    let people = [("Maria", HALL), ("Tom", QUAY), ("Pat", HILL), ("Ana", HALL)];
    let [maria, tom, pat, ana] = people.map(|(name, home)| county.settle(name, home));
    [maria, tom, pat].into_iter().for_each(|who| county.list(who));
    county.begin();
    county.call(ana, "help");
    county.stop(ana);
    county.run_s(65);
    assert!(county.shown(tom, "help").is_some() && county.log(pat).is_empty());
    county.stop(tom);
    county.run_s(90);
    assert_eq!(county.stage(pat, "help"), Some(Stage::Shown));
}

#[test]
fn a_reply_holds_the_place_of_a_colleagues_that_it_overtakes() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.go(ana, HALL);
    county.call(ana, "help");
    county.stop(ana);
    county.reply(maria, "help", "stay");
    county.stop(maria);
    county.kill_node(HALL);
    county.kill_node(QUAY);
    [dev, ana].into_iter().for_each(|who| county.go(who, HILL));
    county.run_s(10);
    county.reply(dev, "help", "leave");
    assert_eq!(county.replies(ana), ["?", "leave"]);
    [HALL, QUAY].into_iter().for_each(|node| county.start_node(node));
    county.run_s(120);
    assert_eq!(county.replies(ana), ["stay", "leave"]);
}

#[test]
fn a_reply_that_waited_in_an_earlier_releases_backup_is_withheld() {
    let (mut county, [maria, _, ana]) = with_maria();
    county.leave(maria);
    county.reply(maria, "help", "stay");
    county.forget_what_is_new(maria);
    let backup = county.back_up(maria);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(10);
    assert!(county.replies(ana).is_empty());
}

#[test]
fn a_call_that_an_earlier_release_showed_can_be_put_back() {
    let (mut county, [maria, pat, ana]) = with_maria();
    county.stop(ana);
    county.forget_what_is_new(maria);
    county.start(maria);
    county.mark(maria, "help", Mark::New);
    let [here, there] = [maria, pat].map(|who| county.shown(who, "help").unwrap());
    assert_eq!((there.contact, there.call.unwrap().name), (here.contact, Some("Ana".into())));
    county.stop(maria);
    county.mark(pat, "help", Mark::Taken);
    county.reply(pat, "help", "We are coming");
    county.start(ana);
    county.run_s(5);
    assert_eq!(county.standing(ana, "help"), by(Stage::Taken, "Pat"));
    assert_eq!((county.replies(ana), county.log(pat).len()), (vec!["We are coming".into()], 1));
}

#[test]
fn a_call_that_was_reopened_by_a_dispatcher_who_is_then_revoked_is_new_for_a_colleague_who_missed_that() {
    for again in [Mark::Taken, Mark::New] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.stop(pat);
        county.call(ana, "help");
        county.mark(dev, "help", Mark::Closed);
        county.stop(maria);
        county.mark(dev, "help", again);
        county.stop(dev);
        county.revoke(dev);
        county.run_s(10);
        county.start(maria);
        county.run_s(10);
        assert_eq!(county.queue(maria, Section::New), [["help"]]);
    }
}
