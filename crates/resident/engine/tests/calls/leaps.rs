//! Time that only wall clocks bear out ends nothing about a call.

use std::time::Duration;

use harbor_engine::api::{Command, Mark, Message, Section, Stage, State};

use crate::county::*;
use crate::handovers::two_desks;

/// While the app is closed, its gateway restarts, and both their clocks are set this far ahead.
fn leap(county: &mut County, who: usize, days: u64) {
    let (home, ahead) = (county.apps[who].home, Duration::from_secs(days * 86_400));
    county.stop(who);
    county.kill_node(home);
    county.start_node(home);
    (county.gateways_ahead, county.apps[who].wall_ahead) = (ahead, ahead);
    county.start(who);
    county.gateways_ahead = Duration::ZERO;
    county.run_s(10);
}

#[test]
fn a_reply_outlasts_a_leap_and_is_reported_delivered() {
    let (mut county, [maria, _, ana]) = two_desks();
    county.call(ana, "help");
    county.stop(ana);
    let Message { id, contact, .. } = county.reply(maria, "help", "We are coming");
    let state = |county: &mut County| {
        let command = Command::Messages { contact: contact.clone(), before: None };
        county.ask::<Vec<Message>>(maria, command).unwrap().into_iter().find(|it| it.id == id).unwrap().state
    };
    leap(&mut county, maria, 30);
    assert_eq!(state(&mut county), State::Saved);
    county.wipe_nodes();
    [maria, ana].into_iter().for_each(|who| county.start(who));
    county.run_s(60);
    assert_eq!(county.replies(ana), ["We are coming"]);
    assert_eq!(state(&mut county), State::Delivered);
}

#[test]
#[should_panic(expected = "it is still called missing")]
fn known_issue_an_overtaken_reply_is_awaited_again_once_two_clocks_are_put_right() {
    let (mut county, [maria, _, ana]) = two_desks();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.apps[ana].misses_next = true;
    ["first", "second"].into_iter().for_each(|words| _ = county.reply(maria, "help", words));
    county.mark(maria, "help", Mark::Closed);
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.wipe_nodes();
    leap(&mut county, ana, 5);
    leap(&mut county, ana, 0);
    assert_eq!(county.replies(ana), ["?", "second"], "it is still called missing");
}

/// Ana's call is saved while both desks are off, and then her clocks leap.
fn stage_after_a_leap(days: u64) -> Option<Stage> {
    let (mut county, [maria, pat, ana]) = two_desks();
    [maria, pat].into_iter().for_each(|who| county.stop(who));
    county.call(ana, "help");
    county.stop(ana);
    leap(&mut county, ana, days);
    county.start(maria);
    county.run_s(60);
    county.stage(ana, "help")
}

#[test]
fn a_caller_hears_of_her_call_after_a_leap_of_any_length() {
    assert_eq!([5, 400].map(stage_after_a_leap), [Some(Stage::Shown); 2]);
}

#[test]
fn an_untaken_call_that_every_gateway_has_lost_goes_again_after_a_leap() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.call(ana, "help");
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.wipe_nodes();
    leap(&mut county, ana, 5);
    county.run_s(300);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}
