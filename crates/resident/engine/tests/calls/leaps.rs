//! Time that only wall clocks bear out ends nothing about a call.

use std::time::Duration;

use harbor_engine::api::{Command, Mark, Message, Overdue, Section, Stage, State};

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

fn labels(county: &mut County, who: usize) -> Vec<Overdue> {
    county.own_lines(who).into_iter().filter_map(|line| line.overdue).collect()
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
fn an_overtaken_reply_is_awaited_again_once_two_clocks_are_put_right() {
    let (mut county, [maria, _, ana]) = two_desks();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.apps[ana].misses_next = true;
    ["first", "second"].into_iter().for_each(|words| _ = county.reply(maria, "help", words));
    county.mark(maria, "help", Mark::Closed);
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.wipe_nodes();
    leap(&mut county, ana, 5);
    assert_eq!(county.replies(ana), ["-", "second"]);
    assert_eq!(labels(&mut county, ana), [Overdue::DeviceAndGateway]);
    leap(&mut county, ana, 0);
    assert_eq!(county.replies(ana), ["?", "second"], "it is still called missing");
    assert_eq!(labels(&mut county, ana), []);
    county.run_s(73 * 3600);
    assert_eq!(county.replies(ana), ["-", "second"]);
    assert_eq!(labels(&mut county, ana), []);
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
    for days in [5, 400] {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.call(ana, "help");
        [maria, ana].into_iter().for_each(|who| county.stop(who));
        county.wipe_nodes();
        leap(&mut county, ana, days);
        county.run_s(300);
        assert_eq!(county.queue(pat, Section::New), [["help"]]);
    }
}

/// Ana's call is saved while both desks are off. Every disk is lost, and her clocks leap. Returns Maria and Ana.
fn lose_a_call_and_leap(days: u64) -> (County, [usize; 2]) {
    let (mut county, [maria, pat, ana]) = two_desks();
    [maria, pat].into_iter().for_each(|who| county.stop(who));
    county.call(ana, "help");
    county.stop(ana);
    county.wipe_nodes();
    leap(&mut county, ana, days);
    assert_eq!(county.stage(ana, "help"), Some(Stage::Expired));
    assert_eq!(labels(&mut county, ana), [Overdue::DeviceAndGateway]);
    (county, [maria, ana])
}

#[test]
fn an_overdue_call_has_its_whole_lifetime() {
    for days in [5, 400] {
        let (mut county, [maria, ana]) = lose_a_call_and_leap(days);
        county.run_s(70 * 3600);
        county.start(maria);
        county.run_s(60);
        assert_eq!((county.stage(ana, "help"), labels(&mut county, ana)), (Some(Stage::Shown), vec![]));
    }
}

#[test]
fn a_call_is_overdue_only_while_clocks_say_so_and_ends_once_its_lifetime_is_counted() {
    let (mut county, [_, ana]) = lose_a_call_and_leap(400);
    leap(&mut county, ana, 0);
    assert_eq!((county.stage(ana, "help"), labels(&mut county, ana)), (Some(Stage::NobodyYet), vec![]));
    county.run_s(73 * 3600);
    assert_eq!((county.stage(ana, "help"), labels(&mut county, ana)), (Some(Stage::Expired), vec![]));
}

#[test]
fn an_overdue_call_can_be_made_anew() {
    let (mut county, [maria, ana]) = lose_a_call_and_leap(5);
    let message = county.own_lines(ana)[0].id;
    let copy: Message = county.ask(ana, Command::SendAgain { message }).unwrap();
    county.start(maria);
    county.run_s(60);
    assert!(county.own_lines(ana).iter().any(|line| (line.id, line.state) == (copy.id, State::Delivered)));
}

/// Her phone died before the answer came, and every gateway has since forgotten the close.
fn with_a_phone_in_a_drawer(forget: impl FnOnce(&mut County)) -> (County, [usize; 3]) {
    let (mut county, [maria, pat, ana]) = two_desks();
    [maria, pat].into_iter().for_each(|who| county.stop(who));
    county.call(ana, "help");
    county.stop(ana);
    county.start(maria);
    county.run_s(5);
    county.mark(maria, "help", Mark::Closed);
    county.stop(maria);
    (HALL..=HILL).for_each(|node| county.kill_node(node));
    county.now += Duration::from_secs(15 * 86_400);
    (HALL..=HILL).for_each(|node| county.start_node(node));
    forget(&mut county);
    county.start(pat);
    (county, [maria, pat, ana])
}

#[test]
fn a_phone_out_of_a_drawer_hears_that_its_call_was_closed_and_alarms_no_desk_that_knows_it() {
    for is_maria_there in [true, false] {
        let (mut county, [maria, pat, ana]) = with_a_phone_in_a_drawer(County::wipe_nodes);
        is_maria_there.then(|| county.start(maria));
        county.start(ana);
        county.run_s(300);
        if !is_maria_there {
            let call = county.shown(pat, "help").unwrap();
            assert_eq!((call.at_ms - call.written_at_ms) / 86_400_000, 15);
            county.start(maria);
            county.run_s(30);
        }
        assert!([maria, pat].into_iter().all(|who| county.queue(who, Section::New).is_empty()));
        county.run_s(if is_maria_there { 0 } else { 1800 });
        assert_eq!(county.stage(ana, "help"), Some(Stage::Closed));
    }
}

#[test]
fn a_phone_out_of_a_drawer_brings_no_closed_call_to_another_desk() {
    let (mut county, [_, pat, ana]) = with_a_phone_in_a_drawer(|county| county.run_s(15 * 86_400));
    county.start(ana);
    county.run_s(300);
    assert!(county.queue(pat, Section::New).is_empty(), "a closed call is new again");
}

#[test]
fn a_call_has_the_lifetime_that_its_region_sets() {
    let [after_two, after_four] = [2, 4].map(|days| {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.plan.region.lifetime_days = Some(14);
        county.publish();
        county.run_s(10);
        [maria, pat].into_iter().for_each(|who| county.stop(who));
        county.call(ana, "help");
        county.run_s(days * 86_400);
        county.start(maria);
        county.run_s(300);
        county.log(maria).len()
    });
    assert_eq!(after_two, 1, "the control");
    assert_eq!(after_four, 1, "the call has expired");
}

/// Ana's clock is wrong, so only the first desk dates her words. Dev's clock and his gateway's are both a day behind that.
#[test]
fn a_desk_with_slow_clocks_reads_undated_words_in_order() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    [dev, ana].into_iter().for_each(|who| county.stop(who));
    county.gateways_ahead = Duration::from_secs(86_400);
    county.stop(maria);
    county.apps[maria].wall_ahead = county.gateways_ahead;
    [maria, ana].into_iter().for_each(|who| county.start(who));
    let words = Vec::from_iter((1..=6).map(|step| format!("step {step}")));
    for words in &words {
        county.call(ana, words);
        county.run_s(2);
    }
    county.gateways_ahead = Duration::ZERO;
    county.start(dev);
    assert_eq!(county.thread(dev, &words[0]), words);
}

#[test]
fn a_lone_gateway_that_is_a_day_slow_backdates_no_call_for_a_later_shift() {
    let mut county =
        County::new("name = 'lone'\nnode = [{ name = 'hall', kind = 'gateway', storage_mib = 64 }]");
    let [maria, olga, ana] = ["Maria", "Olga", "Ana"].map(|name| county.settle(name, HALL));
    [maria, olga].into_iter().for_each(|who| county.list(who));
    county.gateways_behind = std::time::Duration::from_secs(86_400);
    county.begin();
    county.stop(olga);
    county.call(ana, "help");
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.run_s(600);
    county.kill_node(HALL);
    county.gateways_behind = std::time::Duration::ZERO;
    county.start_node(HALL);
    county.start(olga);
    let call = county.shown(olga, "help").unwrap();
    assert_eq!((call.at_ms - call.written_at_ms) / 60_000, 10);
    assert!(call.call.unwrap().may_be_older, "a fast desk and a day's outage would look the same");
}

/// Ana's clock is wrong, so only Maria's desk dates her call. The gateway is right, and runs throughout.
#[test]
fn a_first_desk_that_is_fast_at_a_lone_gateway_makes_no_call_younger_for_a_later_shift() {
    let [after_right, after_fast] = [0, 2].map(|hours_fast| {
        let mut county =
            County::new("name = 'lone'\nnode = [{ name = 'hall', kind = 'gateway', storage_mib = 64 }]");
        let [maria, olga, ana] = ["Maria", "Olga", "Ana"].map(|name| county.settle(name, HALL));
        [maria, olga].into_iter().for_each(|who| county.list(who));
        county.apps[maria].wall_ahead = Duration::from_secs(hours_fast * 3600);
        county.apps[ana].wall_ahead = Duration::from_secs(5 * 86_400);
        county.begin();
        county.stop(olga);
        county.call(ana, "help");
        [maria, ana].into_iter().for_each(|who| county.stop(who));
        county.run_s(3 * 3600);
        county.start(olga);
        let call = county.shown(olga, "help").unwrap();
        assert!(!call.call.unwrap().may_be_older);
        (call.at_ms - call.written_at_ms) / 60_000
    });
    assert_eq!(after_right, 180, "the control");
    assert_eq!(after_fast, 180, "the call is shown too young");
}
