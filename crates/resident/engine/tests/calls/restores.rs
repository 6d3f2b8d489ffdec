//! A caller or a dispatcher whose app comes back from a backup.

use std::time::Duration;

use harbor_engine::api::{Cause, Command, Label, Mark, Message, Plot, Section, Stage, State};

use crate::county::*;

#[test]
fn the_same_words_are_a_new_call_though_no_clock_can_date_them() {
    let mut county = County::new(REGION);
    county.gateways_behind = Duration::from_secs(3600);
    let [maria, ana] = [("Maria", HALL), ("Ana", QUAY)].map(|(name, home)| county.settle(name, home));
    county.list(maria);
    county.begin();
    let backup = county.back_up(ana);
    for _ in 0..2 {
        county.restore(ana, backup.clone());
        county.start(ana);
        county.run_s(2);
        county.call(ana, "Help");
    }
    assert_eq!(county.log(maria).len(), 2);
}

#[test]
fn a_call_or_a_reply_that_waited_in_a_backup_goes_only_if_asked() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "first");
    [maria, ana].into_iter().for_each(|who| county.leave(who));
    let waiting = [(ana, county.call(ana, "second").id), (maria, county.reply(maria, "first", "reply").id)];
    for (who, _) in waiting {
        let backup = county.back_up(who);
        county.restore(who, backup);
        county.start(who);
    }
    county.run_s(30);
    assert!(county.shown(maria, "second").is_none() && county.replies(ana).is_empty());
    for (who, message) in waiting {
        assert_eq!(county.ask::<Message>(who, Command::SendAgain { message }).unwrap().state, State::Waiting);
    }
    county.run_s(1);
    assert!(county.shown(maria, "second").is_some() && county.replies(ana) == ["reply"]);
}

#[test]
fn a_restored_caller_gets_replies_to_a_call_that_she_has_forgotten_and_learns_what_became_of_the_others() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "old");
    county.mark(maria, "old", Mark::Taken);
    let backup = county.back_up(ana);
    county.mark(maria, "old", Mark::Closed);
    county.call(ana, "forgotten");
    county.restore(ana, backup);
    county.reply(maria, "forgotten", "We are coming");
    county.start(ana);
    county.run_s(5);
    assert_eq!(
        (county.replies(ana), county.stage(ana, "old")),
        (vec!["We are coming".into()], Some(Stage::Closed))
    );
}

#[test]
fn a_restored_caller_is_not_named_by_what_she_has_forgotten() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    let backup = county.back_up(ana);
    county.order(ana, Command::ShareName { is_shared: true });
    county.run_s(5);
    county.restore(ana, backup);
    county.call_as(ana, "secret", false);
    county.start(ana);
    county.run_s(1);
    assert_eq!(county.shown(maria, "secret").unwrap().call.unwrap().name, None);
}

#[test]
fn a_restored_dispatcher_catches_up_with_her_colleagues() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "old");
    let backup = county.back_up(maria);
    county.mark(maria, "old", Mark::Closed);
    county.call(ana, "later");
    county.mark(dev, "later", Mark::Taken);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.standing(maria, "old"), by(Stage::Closed, "Maria"));
    assert_eq!(county.try_mark(maria, "later", Mark::Taken, false).unwrap_err().cause, Cause::CallHeld);
}

#[test]
fn a_restored_caller_sees_the_stage_of_a_call_that_her_backup_lacks() {
    for (mark, with_name) in
        [(Mark::New, true), (Mark::Taken, true), (Mark::Taken, false), (Mark::Closed, true)]
    {
        let (mut county, [maria, _, _, ana]) = County::staffed();
        let backup = county.back_up(ana);
        county.call_as(ana, "forgotten", with_name);
        county.mark(maria, "forgotten", mark);
        county.restore(ana, backup);
        county.start(ana);
        county.run_s(5);
        let [line] = &county.own_lines(ana)[..] else { panic!("it is given back once") };
        let call = line.call.clone().unwrap();
        assert_eq!((line.text.as_deref(), call.stage), (Some("forgotten"), mark.into()));
        assert_eq!(call.name.is_some(), with_name);
        county.mark(maria, "forgotten", Mark::Taken);
        assert_eq!(county.standing(ana, "forgotten"), by(Stage::Taken, "Maria"));
        county.reply(maria, "forgotten", "We are coming");
        assert_eq!(county.replies(ana), ["We are coming"]);
        county.say(ana, DISPATCH, "more");
        assert_eq!(county.queue(maria, Section::Mine), [["forgotten", "more"]]);
    }
}

#[test]
fn a_word_about_a_forgotten_call_brings_it_back_though_the_app_knows_of_no_restore() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "forgotten");
    county.forget_own_calls(ana);
    county.start(ana);
    county.mark(maria, "forgotten", Mark::Taken);
    assert_eq!(county.standing(ana, "forgotten"), by(Stage::Taken, "Maria"));
}

#[test]
fn no_desk_gives_back_a_call_that_its_caller_has_erased() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "erased");
    county.mark(maria, "erased", Mark::Closed);
    county.order(ana, Command::Clear { contact: DISPATCH.into(), revision: None });
    let backup = county.back_up(ana);
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(5);
    assert!(county.own_lines(ana).is_empty());
}

#[test]
fn a_restored_dispatchers_mark_reaches_the_caller_whatever_her_lost_devices_clock_said() {
    for (ahead_s, lost) in [(0, Mark::Closed), (3600, Mark::Closed), (3600, Mark::New)] {
        let mut county = County::new(REGION);
        let [maria, ana] = [("Maria", HALL), ("Ana", QUAY)].map(|(name, home)| county.settle(name, home));
        county.list(maria);
        county.begin();
        county.call(ana, "help");
        let backup = county.back_up(maria);
        county.apps[maria].wall_ahead = Duration::from_secs(ahead_s);
        [Mark::Taken, lost].into_iter().for_each(|mark| county.mark(maria, "help", mark));
        county.apps[maria].wall_ahead = Duration::ZERO;
        county.restore(maria, backup);
        county.start(maria);
        county.run_s(5);
        county.mark(maria, "help", Mark::Taken);
        assert_eq!([maria, ana].map(|who| county.stage(who, "help")), [Some(Stage::Taken); 2]);
    }
}

#[test]
fn a_restored_caller_gets_a_reply_and_a_take_that_are_made_as_she_comes_back() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    let backup = county.back_up(ana);
    county.call(ana, "forgotten");
    county.restore(ana, backup);
    county.start(ana);
    county.mark(maria, "forgotten", Mark::Taken);
    county.reply(maria, "forgotten", "We are coming");
    county.run_s(60);
    assert_eq!(county.replies(ana), ["We are coming"]);
    assert_eq!(county.standing(ana, "forgotten"), by(Stage::Taken, "Maria"));
}

#[test]
fn a_call_that_waited_in_her_backup_and_went_later_has_one_line() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.leave(ana);
    county.call(ana, "help");
    let backup = county.back_up(ana);
    county.start(ana);
    county.run_s(2);
    county.mark(maria, "help", Mark::Taken);
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(5);
    let [line] = &county.own_lines(ana)[..] else { panic!("it stands once") };
    assert_eq!((line.state, county.stage(ana, "help")), (State::Delivered, Some(Stage::Taken)));
}

#[test]
fn a_withheld_call_goes_again_as_nameless_as_it_was_and_with_its_position_while_that_is_recent() {
    for (waited_s, keeps_position) in [(5, true), (7200, false)] {
        let (mut county, [maria, _, _, ana]) = County::staffed();
        county.leave(ana);
        let position = county.ask::<Plot>(ana, Command::Plot).unwrap().gateways[0].1.degrees;
        assert!(position.is_some());
        let call = Command::Call {
            label: Label(-7),
            words: "help".into(),
            with_name: false,
            position,
            details: Default::default(),
        };
        let message = county.ask::<Message>(ana, call).unwrap().id;
        county.order(ana, Command::ShareName { is_shared: true });
        let backup = county.back_up(ana);
        county.run_s(waited_s);
        county.restore(ana, backup);
        county.start(ana);
        county.ask::<Message>(ana, Command::SendAgain { message }).unwrap();
        county.run_s(5);
        let shown = county.shown(maria, "help").unwrap().call.unwrap();
        assert_eq!((shown.position.is_some(), shown.name), (keeps_position, None));
        assert_eq!(county.engine(ana).status().me.as_ref().unwrap().shares_name, Some(true));
    }
}

#[test]
fn the_link_is_told_how_long_a_call_has_had_no_answer() {
    let (mut county, [maria, dev, lee, ana]) = County::staffed();
    [maria, dev, lee, ana].into_iter().for_each(|who| county.stop(who));
    county.open(ana);
    assert_eq!(county.engine(ana).emergency_waited(), None);
    county.call(ana, "help");
    for least_s in [35, 70] {
        county.run_s(40);
        assert!(county.engine(ana).emergency_waited().is_some_and(|waited| waited.as_secs() >= least_s));
        county.connect(ana, QUAY);
    }
    county.start(maria);
    county.run_s(60);
    assert_eq!(county.engine(ana).emergency_waited(), None);
    county.stop(ana);
    county.reply(maria, "help", "We are coming");
    county.run_s(60);
    assert_eq!(county.engine(maria).emergency_waited(), None);
}

#[test]
fn a_restored_dispatcher_gets_the_calls_that_her_colleague_reads_just_before_her_question() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    let backup = county.back_up(maria);
    county.stop(dev);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Closed);
    county.stop(ana);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(10);
    county.start(dev);
    county.run_s(60);
    assert_eq!(county.standing(maria, "help"), by(Stage::Closed, "Maria"));
}

#[test]
fn a_restored_caller_awaits_no_reply_that_her_lost_device_had() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    let backup = county.back_up(ana);
    county.call(ana, "help");
    county.reply(maria, "help", "first");
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(10);
    county.reply(maria, "help", "second");
    county.reply(dev, "help", "third");
    county.run_s(4 * 86_400);
    assert_eq!(county.replies(ana), ["first", "second", "third"]);
    assert!(county.own_lines(ana).iter().all(|line| line.text.is_some()));
}

#[test]
fn a_restored_dispatcher_and_her_caller_get_back_every_reply_in_order() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    let backups = [maria, ana].map(|who| (who, county.back_up(who)));
    county.call(ana, "help");
    for (who, words) in [(maria, "stay"), (dev, "leave"), (maria, "run")] {
        county.reply(who, "help", words);
    }
    county.stop(dev);
    for (who, backup) in backups {
        county.restore(who, backup);
        county.start(who);
        county.run_s(5);
    }
    assert_eq!(county.thread(maria, "help"), ["help", "stay", "leave", "run"]);
    assert_eq!(county.replies(ana), ["stay", "leave", "run"]);
    assert_eq!(county.own_lines(ana)[2].author.as_deref(), Some("Dev"));
}

#[test]
fn a_restored_callers_calls_stand_in_the_order_of_writing_whichever_comes_back_first() {
    let (mut county, [maria, _, ana]) = crate::handovers::two_desks();
    let backup = county.back_up(ana);
    for (words, mark) in [("tree", Mark::Closed), ("fire", Mark::Taken)] {
        county.call(ana, words);
        county.mark(maria, words, mark);
    }
    county.restore(ana, backup);
    county.stop(maria);
    county.start(ana);
    county.run_s(5);
    county.apps[ana].misses_next = true;
    for (who, lines) in [(maria, &["fire"][..]), (ana, &["tree", "fire"])] {
        county.start(who);
        county.run_s(2);
        assert_eq!(Vec::from_iter(county.own_lines(ana).into_iter().filter_map(|line| line.text)), lines);
    }
}

#[test]
fn a_waiting_call_goes_on_once_from_the_app_that_its_caller_moves_to() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.leave(ana);
    county.call(ana, "help");
    let move_out = harbor_engine::api::Command::MoveOut { passphrase: "correct horse".into() };
    let backup: harbor_engine::api::Base64 = county.ask(ana, move_out).unwrap();
    for _ in 0..2 {
        county.restore(ana, backup.clone());
        county.start(ana);
        county.run_s(40);
        assert_eq!((county.log(maria).len(), county.stage(ana, "help")), (1, Some(Stage::Shown)));
    }
}

#[test]
fn a_move_that_is_opened_again_hears_of_its_close_from_a_desk_that_learns_it_late() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.leave(ana);
    county.call(ana, "help");
    let move_out = harbor_engine::api::Command::MoveOut { passphrase: "correct horse".into() };
    let backup: harbor_engine::api::Base64 = county.ask(ana, move_out).unwrap();
    county.restore(ana, backup.clone());
    county.stop(pat);
    county.kill_node(HILL);
    county.start(ana);
    county.run_s(5);
    county.mark(maria, "help", Mark::Closed);
    [maria, dev, ana].into_iter().for_each(|who| county.stop(who));
    [HALL, QUAY].into_iter().for_each(|node| county.kill_node(node));
    county.start_node(HILL);
    county.run_s(30);
    county.start(pat);
    county.restore(ana, backup);
    county.go(ana, HILL);
    county.run_s(30);
    assert_eq!(county.stage(ana, "help"), Some(Stage::Shown));
    county.start_node(HALL);
    county.run_s(90);
    assert_eq!(county.stage(ana, "help"), Some(Stage::Closed));
}

#[test]
fn a_restored_caller_has_every_word_and_mark_of_a_long_call() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    let words = Vec::from_iter((0..30).map(|number| format!("words {number}")));
    words[..5].iter().for_each(|words| _ = county.call(ana, words));
    let backup = county.back_up(ana);
    words[5..].iter().for_each(|words| _ = county.call(ana, words));
    words.iter().for_each(|words| county.mark(maria, words, Mark::Closed));
    county.restore(ana, backup);
    county.start(ana);
    county.run_s(60);
    let lines = county.own_lines(ana).into_iter().map(|line| (line.text.unwrap(), line.call.unwrap().stage));
    assert_eq!(Vec::from_iter(lines), Vec::from_iter(words.into_iter().map(|words| (words, Stage::Closed))));
}

#[test]
fn only_an_old_move_withholds_a_call_that_has_waited_for_days() {
    let days = std::time::Duration::from_secs(4 * 86_400);
    for is_fresh in [true, false] {
        let (mut county, [maria, _, _, ana]) = County::staffed();
        county.leave(ana);
        county.call(ana, "help");
        let wait = |county: &mut County| {
            county.stop(ana);
            county.apps[ana].wall_ahead = days;
            county.open(ana);
        };
        is_fresh.then(|| wait(&mut county));
        let move_out = harbor_engine::api::Command::MoveOut { passphrase: "correct horse".into() };
        let backup = county.ask(ana, move_out).unwrap();
        (!is_fresh).then(|| wait(&mut county));
        county.restore(ana, backup);
        county.start(ana);
        county.run_s(5);
        assert_eq!(county.log(maria).len(), usize::from(is_fresh));
    }
}
