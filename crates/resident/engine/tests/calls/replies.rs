//! Everyone sees each reply once, in its place, with its time and its fate.

use std::time::Duration;

use harbor_engine::api::{Command, Content, Label, Mark, Message, Stage, State};

use crate::county::*;
use crate::handovers::two_desks;

pub fn lines(county: &mut County, who: usize, call: &str) -> Vec<Message> {
    let contact = county.shown(who, call).unwrap().contact;
    county.ask(who, Command::Messages { contact, before: None }).unwrap()
}

fn states(county: &mut County, who: usize) -> Vec<State> {
    lines(county, who, "help").into_iter().filter(|line| line.call.is_none()).map(|line| line.state).collect()
}

pub fn cancel(county: &mut County, who: usize, reply: &Message) {
    county.ask::<Message>(who, Command::Cancel { message: reply.id }).unwrap();
    county.run_s(1);
}

#[test]
fn the_next_shift_reads_a_reply_where_and_when_it_was_written() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.stop(dev);
    county.call(ana, "help");
    let reply = county.reply(maria, "help", "a boat comes");
    county.sit(maria, 130);
    county.call(ana, "no boat");
    county.reply(maria, "help", "a boat comes");
    county.start(dev);
    assert_eq!(county.thread(dev, "help"), ["help", "a boat comes", "no boat", "a boat comes"]);
    assert!(lines(&mut county, dev, "help")[1].written_at_ms.abs_diff(reply.written_at_ms) <= 1000);
}

#[test]
fn colleagues_see_that_a_reply_was_cancelled_or_has_expired() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    let backup = county.back_up(dev);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.stop(ana);
    let first = county.reply(maria, "help", "a boat comes");
    county.reply(maria, "help", "walk");
    cancel(&mut county, maria, &first);
    county.run_s(75 * 3600);
    for who in [maria, dev] {
        assert_eq!(states(&mut county, who), [State::Cancelled, State::Expired]);
    }
    assert_eq!(lines(&mut county, dev, "help")[2].author.as_deref(), Some("Maria"));
    county.restore(dev, backup);
    county.start(dev);
    county.run_s(5);
    assert_eq!(states(&mut county, dev), [State::Cancelled, State::Expired]);
}

#[test]
fn a_reply_that_is_cancelled_with_no_gateway_does_not_go() {
    let (mut county, [maria, _, ana]) = two_desks();
    county.call(ana, "help");
    county.stop(ana);
    let reply = county.reply(maria, "help", "a boat comes");
    county.leave(maria);
    cancel(&mut county, maria, &reply);
    county.start(maria);
    county.run_s(5);
    county.start(ana);
    county.run_s(120);
    assert_eq!(county.replies(ana), [""; 0]);
}

#[test]
fn a_full_call_still_notes_a_cancellation() {
    let (mut county, [maria, _, ana]) = two_desks();
    county.call(ana, "help");
    let backup = county.back_up(ana);
    county.stop(ana);
    let replies = Vec::from_iter((0..150).map(|number| county.reply(maria, "help", &format!("{number:03}"))));
    replies[130..].iter().for_each(|reply| cancel(&mut county, maria, reply));
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(60);
    assert_eq!(county.replies(ana).into_iter().max().unwrap(), "129");
}

#[test]
fn a_reply_that_waited_in_a_desks_backup_has_one_line() {
    let (mut county, [maria, _, ana]) = two_desks();
    county.call(ana, "help");
    county.leave(maria);
    county.reply(maria, "help", "a boat comes");
    let backup = county.back_up(maria);
    county.start(maria);
    county.run_s(5);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(5);
    assert_eq!(states(&mut county, maria), [State::Colleagues]);
}

#[test]
fn lines_of_the_last_release_are_matched_to_their_replies() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.stop(ana);
    let replies = [(); 3].map(|()| county.reply(maria, "help", "wait"));
    cancel(&mut county, maria, &replies[0]);
    [maria, dev].into_iter().for_each(|who| county.forget_positions(who));
    cancel(&mut county, maria, &replies[2]);
    assert_eq!(states(&mut county, dev), [State::Cancelled, State::Colleagues, State::Cancelled]);
    assert_eq!(states(&mut county, maria), [State::Cancelled, State::Saved, State::Cancelled]);
}

#[test]
fn a_restored_caller_reads_all_in_order() {
    let (mut county, [maria, _, ana]) = two_desks();
    let backup = county.back_up(ana);
    county.call(ana, "help");
    county.reply(maria, "help", "stay");
    county.call(ana, "it rises");
    county.stop(ana);
    county.reply(maria, "help", "leave");
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(30);
    let texts = Vec::from_iter(county.own_lines(ana).into_iter().filter_map(|line| line.text));
    assert_eq!(texts, ["help", "stay", "it rises", "leave"]);
}

#[test]
fn a_restored_caller_regains_a_call_under_a_key_that_her_backup_never_had() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    let backup = county.back_up(ana);
    county.revoke(dev);
    county.run_s(60);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.revoke(pat);
    county.run_s(60);
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(30);
    county.reply(maria, "help", "the boat is here");
    assert_eq!(
        (county.stage(ana, "help"), county.replies(ana)),
        (Some(Stage::Taken), vec!["the boat is here".into()])
    );
}

#[test]
fn a_reply_expires_for_colleagues_while_its_authors_app_is_off() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.stop(ana);
    county.reply(maria, "help", "walk");
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    [QUAY, HILL].into_iter().for_each(|node| county.kill_node(node));
    county.run_s(75 * 3600);
    county.start(dev);
    assert_eq!(states(&mut county, dev), [State::Expired], "it looks sent");
}

#[test]
fn a_reply_that_is_confirmed_late_is_not_left_as_expired() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.reply(maria, "help", "a boat comes");
    county.stop(ana);
    county.reply(maria, "help", "walk");
    [maria, pat].into_iter().for_each(|who| county.stop(who));
    county.start(ana);
    county.stop(ana);
    county.gateways_ahead = Duration::from_secs(71 * 3600 + 3000);
    county.apps[dev].wall_ahead = county.gateways_ahead;
    county.stop(dev);
    county.start(dev);
    assert_eq!(states(&mut county, dev), [State::Colleagues; 2]);
    county.run_s(700);
    assert_eq!(states(&mut county, dev), [State::Colleagues, State::Expired]);
    county.gateways_ahead = Duration::ZERO;
    county.start(maria);
    county.run_s(5);
    assert_eq!(states(&mut county, dev), [State::Colleagues; 2]);
}

/// Her link drops before her gateway has said that it has the reply.
#[test]
fn colleagues_see_a_cancelled_reply_only_if_it_had_left() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    let (contact, content) = (county.shown(maria, "help").unwrap().contact, Content::Text("stay".into()));
    let left = county.ask(maria, Command::Send { contact, label: Label::random(), content }).unwrap();
    county.stop(maria);
    county.open(maria);
    let unsent = county.reply(maria, "help", "walk");
    assert_eq!(county.replies(ana), ["stay"]);
    [left, unsent].iter().for_each(|reply| cancel(&mut county, maria, reply));
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.thread(dev, "help"), ["help", "stay"]);
    assert_eq!(states(&mut county, dev), [State::Cancelled]);
}

/// That release dated a reply by when it came.
#[test]
fn a_reply_that_was_read_under_version_5_stays_above_those_that_waited() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "help");
    let contact = county.shown(maria, "help").unwrap().contact;
    county.run(Duration::from_micros(1_600_000 - county.now.as_micros() % 1_000_000));
    for words in ["stay", "no boat", "walk"] {
        let (contact, content) = (contact.clone(), Content::Text(words.into()));
        county.ask::<Message>(maria, Command::Send { contact, label: Label::random(), content }).unwrap();
        county.run(Duration::from_millis(150));
        county.stop(ana);
    }
    county.run_sql(ana, "UPDATE message SET written_at_ms = at_ms");
    county.start(ana);
    county.run_s(5);
    assert_eq!(county.replies(ana), ["stay", "no boat", "walk"]);
}

#[test]
fn a_reply_that_has_waited_goes_only_if_its_gateways_plan_still_lists_its_dispatcher() {
    for is_listed in [true, false] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.call(ana, "help");
        county.leave(maria);
        county.revoke(if is_listed { pat } else { maria });
        let reply = county.reply(maria, "help", "a boat comes");
        county.start(maria);
        county.run_s(5);
        let hers: Vec<Message> =
            county.ask(maria, Command::Messages { contact: reply.contact, before: None }).unwrap();
        let state = if is_listed { State::Delivered } else { State::Refused };
        assert_eq!(hers.last().map(|line| line.state), Some(state));
        assert_eq!([county.replies(ana).len(), states(&mut county, dev).len()], [usize::from(is_listed); 2]);
    }
}

#[test]
fn an_upgrade_finds_a_replys_call_though_its_line_stands_below_a_later_one() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.reply(maria, "help", "stay there");
    county.mark(maria, "help", Mark::Closed);
    county.call(ana, "the roof is off");
    county.reply(maria, "the roof is off", "walk to the church");
    county.stop(dev);
    // 0.5.0 put a colleague's reply where it was when it came.
    county.run_sql(
        dev,
        "UPDATE message SET place = (SELECT printf('%012x8', id) FROM message WHERE text = 'the roof is off')
        WHERE text = 'stay there'",
    );
    county.forget_positions(dev);
    county.run_s(5);
    for who in [maria, dev] {
        assert_eq!(
            county.thread(who, "help"),
            ["help", "stay there", "the roof is off", "walk to the church"]
        );
    }
}
