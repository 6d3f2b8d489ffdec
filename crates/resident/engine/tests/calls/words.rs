//! Later words, replies, names and marks say what is true.

use std::time::Duration;

use harbor_engine::api::{Cause, Command, Conversation, Label, Mark, Message, Section, Stage, State};

use crate::county::*;

#[test]
fn a_second_call_goes_to_whoever_has_the_first_and_is_theirs_once_they_are_there() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    [maria, dev].into_iter().for_each(|who| county.stop(who));
    county.call(ana, "He fell");
    county.mark(pat, "He fell", Mark::Taken);
    county.start(maria);
    county.run_s(5);
    county.call(ana, "He has stopped breathing");
    assert_eq!(county.queue(pat, Section::Mine), [["He fell", "He has stopped breathing"]]);
    county.read(pat, "He fell");
    assert_eq!(county.stage(ana, "He has stopped breathing"), Some(Stage::Shown));
    county.touch(pat);
    assert_eq!(county.standing(ana, "He has stopped breathing"), by(Stage::Taken, "Pat"));
}

#[test]
fn later_words_that_their_holder_does_not_see_are_new() {
    for holder_runs in [false, true] {
        let (mut county, [maria, dev, _, ana]) = County::staffed();
        county.call(ana, "He fell");
        county.mark(maria, "He fell", Mark::Taken);
        (!holder_runs).then(|| county.stop(maria));
        county.say(ana, DISPATCH, "He has stopped breathing");
        if holder_runs {
            assert_eq!(county.queue(dev, Section::Taken).len(), 1);
            county.touch(dev);
            county.run_s(80);
        }
        assert_eq!(county.queue(dev, Section::New), [["He fell", "He has stopped breathing"]]);
        let attention = county.engine(dev).status().attention;
        assert_eq!((attention.new_callers, attention.unseen_emergencies), (1, 1));
    }
}

#[test]
fn a_reply_that_is_overtaken_keeps_its_place() {
    for comes_back in [true, false] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Taken);
        county.apps[ana].misses_next = true;
        county.reply(maria, "help", "Stay where you are");
        county.reply(maria, "help", "Leave now");
        assert_eq!(county.replies(ana), ["?", "Leave now"]);
        if comes_back {
            county.start(ana);
            assert_eq!(county.replies(ana), ["Stay where you are", "Leave now"]);
        } else {
            [maria, dev, pat, ana].into_iter().for_each(|who| county.stop(who));
            [HALL, QUAY, HILL].into_iter().for_each(|node| county.kill_node(node));
            for (hours, line) in [(71, "?"), (2, "-")] {
                county.run_s(hours * 3600);
                county.start_node(HILL);
                county.go(ana, HILL);
                assert_eq!(county.replies(ana), [line, "Leave now"]);
                county.stop(ana);
                county.kill_node(HILL);
            }
        }
    }
}

#[test]
fn a_reply_that_is_cancelled_while_it_waits_reaches_nobody_and_leaves_no_gap() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    let contact = (county.call(ana, "help"), county.shown(dev, "help").unwrap().contact).1;
    county.leave(maria);
    let message = county.reply(maria, "help", "Go down to the cellar").id;
    assert_eq!(county.ask::<Message>(maria, Command::Cancel { message }).unwrap().state, State::Cancelled);
    county.start(maria);
    county.reply(maria, "help", "Go upstairs");
    assert_eq!(county.replies(ana), ["Go upstairs"]);
    let lines: Vec<Message> = county.ask(dev, Command::Messages { contact, before: None }).unwrap();
    assert_eq!(Vec::from_iter(lines.into_iter().filter_map(|line| line.text)), ["help", "Go upstairs"]);
}

#[test]
fn a_call_without_a_name_gets_none_from_an_old_enrolment_or_from_other_calls() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "earlier");
    county.stop(dev);
    county.order(ana, Command::ShareName { is_shared: false });
    county.run_s(5);
    county.call_as(ana, "secret", false);
    county.order(ana, Command::ShareName { is_shared: true });
    county.say(ana, DISPATCH, "more");
    county.call(ana, "later");
    county.start(dev);
    county.run_s(5);
    for who in [maria, dev] {
        for (words, name) in [("earlier", "Ana"), ("secret", ""), ("more", ""), ("later", "Ana")] {
            let message = county.shown(who, words).unwrap();
            assert_eq!(
                (&*message.name, &*message.call.unwrap().name.unwrap_or_default()),
                (name, name),
                "{words}"
            );
        }
    }
}

#[test]
fn of_two_who_took_a_call_one_steps_back_without_changing_the_others_take() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.leave(dev);
    [maria, dev].into_iter().for_each(|who| county.mark(who, "help", Mark::Taken));
    county.start(dev);
    county.run_s(1);
    assert_eq!(county.try_mark(dev, "help", Mark::Closed, false).unwrap_err().cause, Cause::CallHeld);
    county.mark(dev, "help", Mark::New);
    assert!(
        [maria, dev, ana].into_iter().all(|who| county.standing(who, "help") == by(Stage::Taken, "Maria"))
    );
}

#[test]
fn a_question_that_has_stood_open_does_not_override_a_later_mark() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    let Message { id: message, call, .. } = county.shown(dev, "help").unwrap();
    let seen = call.map(|call| call.marked_revision);
    let take_over = Command::MarkCalls { messages: vec![message], mark: Mark::Taken, take_over: true, seen };
    county.mark(maria, "help", Mark::Closed);
    assert_eq!(county.ask::<()>(dev, take_over).unwrap_err().cause, Cause::CallHeld);
    county.mark(maria, "help", Mark::Taken);
    let open_again = Command::SetHandled { message, is_handled: false };
    assert_eq!(county.ask::<()>(dev, open_again).unwrap_err().cause, Cause::CallHeld);
}

#[test]
fn a_caller_sees_the_call_that_is_open_and_cannot_erase_it() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    let current = |county: &mut County| {
        let Conversation { calls, .. } = county.ask(ana, Command::Open { contact: DISPATCH.into() }).unwrap();
        Vec::from_iter(calls.into_iter().filter_map(|call| call.text))
    };
    for words in ["first", "second"] {
        county.call(ana, words);
        county.mark(maria, words, Mark::Closed);
    }
    assert_eq!(current(&mut county), ["second"]);
    county.mark(maria, "first", Mark::Taken);
    let message = county.say(ana, DISPATCH, "more").id;
    assert_eq!(current(&mut county), ["first", "more"]);
    county.order(ana, Command::Erase { message });
    county.order(ana, Command::Clear { contact: DISPATCH.into(), revision: None });
    assert_eq!(Vec::from_iter(county.own_lines(ana).into_iter().filter_map(|it| it.text)), ["first", "more"]);
}

#[test]
fn a_row_has_all_of_a_callers_open_words() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    (0..15).for_each(|number| drop(county.call(ana, &number.to_string())));
    assert_eq!(county.queue(maria, Section::New)[0].len(), 15);
}

#[test]
fn a_colleague_who_catches_up_has_the_true_times() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.stop(dev);
    for number in 0..8 {
        county.call(ana, &number.to_string());
        county.mark(maria, &number.to_string(), Mark::Closed);
        county.run(Duration::from_millis(130));
    }
    county.run_s(600);
    county.start(dev);
    county.run_s(5);
    for hers in county.log(maria) {
        let his = county.shown(dev, hers.text.as_ref().unwrap()).unwrap();
        assert!(hers.written_at_ms.abs_diff(his.written_at_ms) <= 1000);
        assert!(hers.handled_at_ms.unwrap().abs_diff(his.handled_at_ms.unwrap()) <= 2000);
    }
}

#[test]
fn an_erased_call_leaves_no_words_behind_and_a_reply_to_it_still_comes() {
    const WORDS: &str = "My neighbour is hitting his wife";
    let (mut county, [maria, _, _, ana]) = County::staffed();
    let packed = harbor_client::Body::pack(harbor_bundle::Class::Emergency, WORDS.as_bytes());
    let message = county.call(ana, WORDS).id;
    county.mark(maria, WORDS, Mark::Closed);
    assert!(county.records_hold(ana, packed.packed()));
    county.order(ana, Command::Erase { message });
    assert!(!county.records_hold(ana, packed.packed()));
    county.reply(maria, WORDS, "She is safe");
    assert_eq!(county.replies(ana), ["She is safe"]);
}

#[test]
fn a_desks_clock_that_is_put_right_leaves_its_queue_in_order() {
    for is_running in [true, false] {
        let (mut county, [maria, _, _, ana]) = County::staffed();
        let ben = county.settle("Ben", QUAY);
        county.apps[maria].wall_ahead = Duration::from_secs(3600);
        county.call(ana, "first");
        (!is_running).then(|| county.stop(maria));
        county.run_s(5);
        county.apps[maria].wall_ahead = Duration::ZERO;
        [maria, ben].into_iter().for_each(|who| county.start(who));
        county.run_s(2);
        county.call(ben, "second");
        assert_eq!(county.queue(maria, Section::New), [["first"], ["second"]]);
    }
}

#[test]
fn a_take_whose_close_has_expired_unread_does_not_speak_for_the_next_call() {
    for is_desk_running in [false, true] {
        let (mut county, [maria, pat, ana]) = crate::handovers::with_maria();
        county.stop(ana);
        county.mark(maria, "help", Mark::Closed);
        county.stop(maria);
        county.run_s(4 * 86_400);
        is_desk_running.then(|| county.start(maria));
        county.start(ana);
        county.run_s(5);
        let old = if is_desk_running { Stage::Closed } else { Stage::Taken };
        assert_eq!(county.stage(ana, "help"), Some(old));
        assert!(!county.call(ana, "again").call.unwrap().is_follow_up);
        county.mark(if is_desk_running { maria } else { pat }, "again", Mark::Closed);
        let talk: Conversation = county.ask(ana, Command::Open { contact: DISPATCH.into() }).unwrap();
        assert_eq!(Vec::from_iter(talk.calls.into_iter().filter_map(|call| call.text)), ["again"]);
    }
}

#[test]
fn later_words_stay_unread_and_first_in_their_holders_list_until_she_opens_them() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    let ben = county.settle("Ben", QUAY);
    county.start(ben);
    for (who, words) in [(ben, "A tree is down"), (ana, "He fell")] {
        county.call(who, words);
        county.mark(maria, words, Mark::Taken);
    }
    county.say(ana, DISPATCH, "He has stopped breathing");
    county.touch(maria);
    county.reply(maria, "A tree is down", "We are coming");
    assert_eq!(county.engine(maria).status().attention.unseen_emergencies, 1);
    assert_eq!(county.queue(maria, Section::Mine)[0], ["He fell", "He has stopped breathing"]);
    assert_eq!(county.stage(ana, "He has stopped breathing"), Some(Stage::Shown));
    county.read(maria, "He fell");
    assert_eq!(county.standing(ana, "He has stopped breathing"), by(Stage::Taken, "Maria"));
}

#[test]
fn words_of_one_second_keep_their_order_for_a_colleague_who_gets_them_together() {
    let (mut county, [_, dev, _, ana]) = County::staffed();
    county.stop(dev);
    let all = Vec::from_iter((0..8).map(|number| number.to_string()));
    for words in all.clone() {
        let call = Command::Call {
            label: Label::random(),
            words,
            with_name: true,
            position: None,
            details: Default::default(),
        };
        county.ask::<Message>(ana, call).unwrap();
        county.run(Duration::from_millis(20));
    }
    county.run_s(5);
    county.start(dev);
    assert_eq!((county.thread(dev, "0"), county.queue(dev, Section::New).concat()), (all.clone(), all));
}
