//! The worst call comes first, and what dispatchers know of a call moves with it.

use harbor_engine::api::{
    Act, Call, CallDetails, Command, Conversation, Degrees, Found, Label, Mark, Message, Need, Only, Plot,
    Rank, Section, Stage,
};

use crate::county::*;

impl County {
    /// Returns the new resident who makes it.
    pub fn call_for(&mut self, words: &str, need: Option<Need>) -> usize {
        let who = self.settle("Caller", QUAY);
        self.start(who);
        self.call_with(who, words, need, None);
        who
    }

    pub fn call_with(&mut self, who: usize, words: &str, need: Option<Need>, position: Option<Degrees>) {
        let (label, details) = (Label::random(), CallDetails { need, ..CallDetails::default() });
        let call = Command::Call { label, words: words.into(), with_name: true, position, details };
        self.ask::<Message>(who, call).unwrap();
        self.run_s(1);
    }

    pub fn rank(&mut self, who: usize, words: &str, rank: Rank) {
        let messages = vec![self.shown(who, words).unwrap().id];
        self.order(who, Command::RankCalls { messages, rank });
        self.run_s(1);
    }

    pub fn note(&mut self, who: usize, words: &str, text: &str) -> bool {
        let message = self.shown(who, words).unwrap().id;
        let outcome = self.ask::<()>(who, Command::NoteCall { message, text: text.into() });
        self.run_s(1);
        outcome.is_ok()
    }

    pub fn facts(&mut self, who: usize, words: &str) -> Call {
        self.shown(who, words).unwrap().call.unwrap()
    }

    /// Each new caller's first words.
    fn firsts(&mut self, who: usize, only: Option<Only>) -> Vec<String> {
        let rows: Vec<Conversation> =
            self.ask(who, Command::Queue { section: Section::New, skip: 0, only }).unwrap();
        rows.into_iter().map(|row| row.calls[0].text.clone().unwrap()).collect()
    }

    fn found(&mut self, who: usize, words: &str) -> Vec<String> {
        let found: Vec<Found> = self.ask(who, Command::Search { words: words.into(), skip: 0 }).unwrap();
        found.into_iter().filter_map(|it| it.message.text).collect()
    }
}

#[test]
fn the_queue_is_by_rank_and_then_age_and_no_choice_is_above_a_lesser_need() {
    let (mut county, [maria, dev, ..]) = County::staffed();
    county.call_for("water", Some(Need::Supplies));
    let ride = county.call_for("a ride", Some(Need::Transport));
    county.call_for("help", None);
    county.call_for("trapped", Some(Need::Life));
    county.call_for("no pulse", Some(Need::Life));
    assert_eq!(county.firsts(dev, None), ["trapped", "no pulse", "help", "water", "a ride"]);
    assert_eq!(county.firsts(dev, Some(Only::Rank(Rank::Lesser))), ["water", "a ride"]);
    assert_eq!(county.firsts(dev, Some(Only::Need(Need::Transport))), ["a ride"]);

    county.rank(maria, "water", Rank::Life);
    county.rank(maria, "trapped", Rank::Lesser);
    assert_eq!(county.firsts(dev, None), ["water", "no pulse", "help", "a ride", "trapped"]);
    county.rank(maria, "a ride", Rank::Lesser);
    county.say(ride, DISPATCH, "he has collapsed");
    assert_eq!(
        county.firsts(dev, None)[2..],
        ["a ride", "help", "trapped"],
        "nobody has ranked her new words"
    );
}

#[test]
fn the_longest_call_keeps_its_need() {
    let (mut county, [maria, ..]) = County::staffed();
    let who = county.settle("Ana Sofía Reyes de la Cruz y Villalobos de Montenegro Quintana", QUAY);
    county.start(who);
    let words = String::from_iter((0..199u32).map(|at| char::from(33 + (at * at * 31 % 89) as u8)));
    county.call_with(who, &words, Some(Need::Life), Some(Degrees { latitude: 44.31, longitude: -68.0 }));
    assert_eq!(county.facts(maria, &words).rank, Rank::Life);
}

#[test]
fn a_calls_rank_notes_and_marks_move_with_it_and_its_caller_sees_none() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.call_with(ana, "help", Some(Need::Medicine), None);
    county.mark(maria, "help", Mark::Taken);
    county.rank(maria, "help", Rank::Life);
    assert!(county.note(maria, "help", "Insulin since Friday"));
    county.stop(dev);
    county.mark(maria, "help", Mark::New);
    county.stop(maria);
    county.run_s(10);
    let call = county.facts(pat, "help");
    assert_eq!((call.stage, call.need, call.rank), (Stage::Shown, Some(Need::Medicine), Rank::Life));
    assert!(call.log.iter().all(|deed| deed.by == "Maria"));
    let acts = [
        Act::Mark { mark: Mark::Taken },
        Act::Rank { rank: Rank::Life },
        Act::Note { text: "Insulin since Friday".into() },
        Act::Mark { mark: Mark::New },
    ];
    assert_eq!(Vec::from_iter(call.log.into_iter().map(|deed| deed.act)), acts);
    assert_eq!(county.found(pat, "insulin"), ["help"]);
    let own = county.own_lines(ana).remove(0).call.unwrap();
    assert_eq!((own.need, own.log), (Some(Need::Medicine), Vec::new()));
}

#[test]
fn of_two_ranks_the_later_stands_whatever_the_clocks_say_and_else_the_more_urgent() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    county.leave(dev);
    county.rank(dev, "help", Rank::Life);
    county.rank(maria, "help", Rank::Lesser);
    county.go(dev, HALL);
    assert_eq!([maria, dev].map(|who| county.facts(who, "help").rank), [Rank::Life; 2]);
    county.rank(maria, "help", Rank::Usual);
    assert_eq!([maria, dev].map(|who| county.facts(who, "help").rank), [Rank::Usual; 2]);
}

#[test]
fn a_note_that_does_not_fit_is_refused_and_leaves_room_for_replies() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.call(ana, "help");
    assert!(!county.note(maria, "help", " ") && !county.note(maria, "help", &"a".repeat(401)));
    let notes =
        (0..50).filter(|number| county.note(maria, "help", &format!("{number:400}x")[1..].replace(' ', "a")));
    assert_eq!(notes.count(), 48);
    county.reply(maria, "help", "We are coming");
    assert_eq!(county.facts(dev, "help").log.len(), 48);
    assert_eq!(county.thread(dev, "help"), ["help", "We are coming"]);
}

#[test]
fn a_search_goes_by_the_starts_of_words_and_knows_an_address_either_way() {
    let (mut county, [maria, ..]) = County::staffed();
    ["At 12 Elm St.", "Lost my helmet", "Oak Street"]
        .into_iter()
        .for_each(|words| _ = county.call_for(words, None));
    assert_eq!(county.found(maria, "Elm"), ["At 12 Elm St."]);
    assert_eq!(county.found(maria, "elm street"), ["At 12 Elm St."]);
    assert_eq!(county.found(maria, "Oak St."), ["Oak Street"]);
}

#[test]
fn a_caller_who_writes_after_her_close_keeps_her_last_position_with_its_age() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call_with(ana, "help", None, Some(Degrees { latitude: 44.31, longitude: -68.0 }));
    county.mark(maria, "help", Mark::Closed);
    county.run_s(600);
    county.say(ana, DISPATCH, "it is rising again");
    let (first, later) = (county.shown(maria, "help").unwrap(), county.facts(maria, "it is rising again"));
    let earlier = later.earlier_position.unwrap();
    assert_eq!(
        (Some(earlier.place), earlier.written_at_ms),
        (first.call.unwrap().position, first.written_at_ms)
    );
    let plot: Plot = county.ask(maria, Command::Plot).unwrap();
    assert!(plot.callers[0].is_exact);
}

#[test]
fn a_call_that_has_waited_on_its_phone_says_that_its_gateway_may_not_be_its_place() {
    let (mut county, [maria, _, _, ana]) = County::staffed();
    county.call(ana, "here");
    county.leave(ana);
    county.call(ana, "on the road");
    county.run_s(600);
    county.go(ana, HALL);
    assert_eq!(["here", "on the road"].map(|words| county.facts(maria, words).has_waited), [false, true]);
}

#[test]
fn every_desk_sees_whether_a_reply_has_reached_its_caller() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.call(ana, "help");
    county.stop(ana);
    county.reply(maria, "help", "Stay there");
    county.run_s(90);
    let fates = |county: &mut County| {
        [dev, pat].map(|who| {
            let contact = county.shown(who, "help").unwrap().contact;
            let lines: Vec<Message> = county.ask(who, Command::Messages { contact, before: None }).unwrap();
            lines[1].is_confirmed
        })
    };
    assert_eq!(fates(&mut county), [Some(false); 2]);
    county.start(ana);
    county.run_s(5);
    assert_eq!(fates(&mut county), [Some(true); 2]);
}
