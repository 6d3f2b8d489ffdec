//! Bay's dispatchers, of whom some have fled to Moor.

use std::collections::BTreeMap;

use harbor_engine::api::{Command, Content, Label, Mark, Message, Stage};
use harbor_region::{Desk, NodeId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::coast::{BAY, Coast, MOOR};

/// Bay's first dispatcher.
const BEA: usize = BAY;
const WORDS: &str = "No breath";

impl Coast {
    /// Lists another dispatcher of Bay, who has no gateway yet.
    fn appoint(&mut self, name: &str, others: &[usize]) -> usize {
        let who = self.settle(BAY);
        let key = hex::FromHex::from_hex(self.status(who).me.unwrap().key).unwrap();
        self.sign(BAY, |plan| plan.region.desks.push(Desk { name: name.into(), key, home: NodeId(0) }));
        others.iter().chain([&who]).for_each(|&who| self.hand_plan(who, BAY));
        who
    }

    /// Bea has Ana's call, and Bob has no gateway. Returns Ana and Bob.
    fn with_call(beas: usize, anas: usize) -> (Self, usize, usize) {
        let (mut coast, ana) = Self::joined();
        let bob = coast.appoint("Bob", &[BEA, ana]);
        coast.go(BEA, Some(beas));
        coast.go(ana, Some(anas));
        coast.call(ana, WORDS);
        coast.run_s(30);
        assert_eq!(coast.texts(BEA, ""), [WORDS]);
        (coast, ana, bob)
    }

    fn mark(&mut self, who: usize, mark: Mark) {
        let messages = vec![self.lines(who, "")[0].id];
        self.ask::<()>(who, "", Command::MarkCalls { messages, mark, take_over: false, seen: None });
        self.run_s(5);
    }

    fn reply(&mut self, who: usize, words: &str) {
        let contact = self.lines(who, "").remove(0).contact;
        let content = Content::Text(words.into());
        self.ask::<Message>(who, "", Command::Send { contact, label: Label::random(), content });
        self.run_s(5);
    }

    fn stage(&mut self, who: usize) -> Option<Stage> {
        let lines = self.lines(who, "");
        lines.into_iter().find(|it| it.text.as_deref() == Some(WORDS)).map(|it| it.call.unwrap().stage)
    }

    fn has(&mut self, who: usize, words: &str) -> bool {
        self.texts(who, "").iter().any(|it| it == words)
    }
}

#[test]
fn a_call_that_is_put_back_abroad_reaches_a_colleague_with_its_replies() {
    for anas in [MOOR, BAY] {
        let (mut coast, _, bob) = Coast::with_call(MOOR, anas);
        coast.mark(BEA, Mark::Taken);
        coast.reply(BEA, "A boat is coming");
        coast.mark(BEA, Mark::New);
        coast.go(BEA, None);
        coast.go(bob, Some(BAY));
        assert_eq!(coast.stage(bob), Some(Stage::Shown));
        assert!(coast.has(bob, "A boat is coming"));
    }
}

#[test]
fn a_holder_abroad_gets_later_words_wherever_she_took_the_call() {
    for beas in [MOOR, BAY] {
        let (mut coast, ana, bob) = Coast::with_call(beas, BAY);
        coast.mark(BEA, Mark::Taken);
        coast.go(BEA, Some(MOOR));
        coast.go(bob, Some(BAY));
        coast.write_in_thread(ana, "", Label::random(), "On the roof");
        coast.run_s(10);
        assert!(coast.has(BEA, "On the roof"));
    }
}

#[test]
fn a_dispatcher_abroad_hears_what_a_colleague_does_with_a_call_that_she_shows() {
    for anas in [MOOR, BAY] {
        let (mut coast, _, bob) = Coast::with_call(MOOR, anas);
        coast.go(bob, Some(BAY));
        coast.run_s(60);
        coast.mark(bob, Mark::Taken);
        assert_eq!(coast.stage(BEA), Some(Stage::Taken));
        coast.reply(bob, "A boat is coming");
        coast.mark(bob, Mark::Closed);
        assert_eq!(coast.stage(BEA), Some(Stage::Closed));
        assert!(coast.has(BEA, "A boat is coming"));
    }
}

#[test]
fn what_a_dispatcher_does_on_her_way_abroad_reaches_her_colleague() {
    for (mark, stage) in [(Mark::Taken, Stage::Taken), (Mark::Closed, Stage::Closed)] {
        let (mut coast, _, bob) = Coast::with_call(BAY, BAY);
        coast.go(bob, Some(BAY));
        coast.go(BEA, None);
        coast.mark(BEA, mark);
        coast.go(BEA, Some(MOOR));
        assert_eq!(coast.stage(bob), Some(stage));
    }
}

#[test]
fn every_dispatcher_at_a_hosts_shelter_gets_a_call_while_their_county_is_dark() {
    let (mut coast, ana) = Coast::new();
    let bob = coast.appoint("Bob", &[BEA, ana]);
    let cai = coast.appoint("Cai", &[BEA, ana, bob]);
    coast.go(BEA, None);
    [bob, ana].into_iter().for_each(|who| coast.go(who, Some(MOOR)));
    coast.call(ana, WORDS);
    coast.run_s(2);
    assert_eq!(coast.stage(bob), Some(Stage::Shown));
    coast.go(ana, None);
    coast.go(cai, Some(MOOR));
    coast.mark(bob, Mark::Taken);
    assert_eq!(coast.stage(cai), Some(Stage::Taken));
}

/// Bea has no gateway, Bob has been where it says, and Ana has called in Bay. Returns Ana and Bob.
fn call_with_both_off(bobs: usize) -> (Coast, usize, usize) {
    let (mut coast, ana) = Coast::joined();
    let bob = coast.appoint("Bob", &[BEA, ana]);
    coast.go(BEA, None);
    coast.go(bob, Some(bobs));
    coast.go(bob, None);
    coast.go(ana, Some(BAY));
    coast.call(ana, WORDS);
    coast.run_s(30);
    (coast, ana, bob)
}

#[test]
fn a_shift_that_starts_abroad_has_the_marks_of_the_one_before() {
    for (mark, stage) in [(Mark::Taken, Stage::Taken), (Mark::Closed, Stage::Closed)] {
        for bobs in [MOOR, BAY] {
            let (mut coast, _, bob) = call_with_both_off(bobs);
            coast.go(BEA, Some(BAY));
            coast.mark(BEA, mark);
            coast.go(BEA, None);
            coast.go(bob, Some(MOOR));
            let is_nothing_to_him = (mark, bobs) == (Mark::Closed, BAY);
            assert_eq!(coast.stage(bob), (!is_nothing_to_him).then_some(stage), "{mark:?}, {bobs}");
        }
    }
}

#[test]
fn a_call_that_nobody_takes_at_home_goes_to_a_dispatcher_abroad_and_her_take_comes_back() {
    let (mut coast, ana, bob) = Coast::with_call(BAY, BAY);
    coast.go(bob, Some(MOOR));
    coast.run_s(40);
    assert_eq!(coast.stage(bob), Some(Stage::Shown));
    coast.mark(bob, Mark::Taken);
    assert_eq!([BEA, ana].map(|who| coast.stage(who)), [Some(Stage::Taken); 2]);
}

#[test]
fn a_close_and_a_reply_from_abroad_outlast_their_dispatchers_place_in_the_plan() {
    for anas in [BAY, MOOR] {
        let (mut coast, ana, bob) = Coast::with_call(MOOR, anas);
        coast.reply(BEA, "A boat is coming");
        coast.mark(BEA, Mark::Closed);
        coast.go(BEA, None);
        coast.sign(BAY, |plan| drop(plan.region.desks.remove(0)));
        [ana, bob].into_iter().for_each(|who| coast.hand_plan(who, BAY));
        coast.go(bob, Some(BAY));
        assert_eq!(coast.stage(bob), Some(Stage::Closed));
        assert!(coast.has(bob, "A boat is coming"));
    }
}

/// Bea is in Moor when two dispatchers of Bay are dropped, each of which changes the key for calls.
#[test]
fn a_dispatcher_abroad_gets_the_plan_that_changes_the_key_for_calls() {
    for way in ["attached", "off", "on the road", "restored"] {
        let (mut coast, ana) = Coast::joined();
        let bob = coast.appoint("Bob", &[BEA, ana]);
        coast.appoint("Cai", &[BEA, ana, bob]);
        coast.go(BEA, Some(MOOR));
        let backup = coast.back_up(BEA);
        match way {
            "off" => coast.go(BEA, None),
            "on the road" => [Some(BAY), None].into_iter().for_each(|place| coast.go(BEA, place)),
            _ => {}
        }
        for _ in 0..2 {
            coast.sign(BAY, |plan| drop(plan.region.desks.pop()));
            coast.run_s(20);
        }
        if way == "restored" {
            coast.restore_from(BEA, backup);
        }
        coast.go(BEA, Some(MOOR));
        coast.go(ana, Some(BAY));
        // Her home didn't know her to be abroad, and her app has not started anew, so only the call can tell her.
        assert_eq!(coast.status(BEA).plan == coast.status(ana).plan, way != "on the road", "{way}");
        coast.call(ana, WORDS);
        coast.run_s(60);
        assert_eq!(coast.status(BEA).plan, coast.status(ana).plan, "{way}");
        // A call that she has declined comes again when her home next repeats it.
        coast.run_s(90);
        assert_eq!(coast.stage(BEA), Some(Stage::Shown), "{way}");
    }
}

/// Bea is on the road when the plan changes, so her home has nowhere to send it.
fn change_plan_behind_bea(change: impl FnOnce(&mut Coast, usize)) -> (Coast, usize) {
    let (mut coast, ana, _) = Coast::with_call(BAY, BAY);
    coast.go(BEA, None);
    change(&mut coast, ana);
    coast.run_s(20);
    coast.go(BEA, Some(MOOR));
    coast.run_s(60);
    (coast, ana)
}

#[test]
fn a_dispatcher_abroad_sees_the_take_of_a_colleague_whom_her_plan_lacked() {
    let (mut coast, _) = change_plan_behind_bea(|coast, ana| {
        let cat = coast.appoint("Cat", &[ana]);
        coast.go(cat, Some(BAY));
        coast.run_s(10);
        coast.mark(cat, Mark::Taken);
        coast.go(cat, None);
    });
    assert_eq!(coast.stage(BEA), Some(Stage::Taken));
}

#[test]
fn a_dispatcher_who_was_dropped_on_her_way_abroad_is_told() {
    let (coast, _) =
        change_plan_behind_bea(|coast, _| coast.sign(BAY, |plan| drop(plan.region.desks.remove(0))));
    assert!(!coast.status(BEA).me.unwrap().is_desk, "her replies would still go");
}

/// The caller's app and her gateway both have the plan that drops Bea before the reply is written.
#[test]
fn a_dropped_dispatcher_abroad_cannot_reply_before_the_plan_has_crossed() {
    let (mut coast, ana, _) = Coast::with_call(MOOR, BAY);
    coast.sign(BAY, |plan| drop(plan.region.desks.remove(0)));
    coast.hand_plan(ana, BAY);
    assert_ne!(coast.status(BEA).plan, coast.status(ana).plan);
    coast.reply(BEA, "A boat is coming");
    coast.run_s(60);
    assert!(!coast.status(BEA).me.unwrap().is_desk);
    assert!(!coast.has(ana, "A boat is coming"), "a dropped dispatcher's reply is shown");
}

#[test]
fn nor_can_she_close_the_call_for_its_caller() {
    let (mut coast, ana, _) = Coast::with_call(MOOR, BAY);
    coast.sign(BAY, |plan| drop(plan.region.desks.remove(0)));
    coast.hand_plan(ana, BAY);
    coast.mark(BEA, Mark::Closed);
    coast.run_s(60);
    assert_ne!(coast.stage(ana), Some(Stage::Closed));
}

#[test]
fn a_reply_from_before_she_was_dropped_is_shown_as_a_former_dispatchers() {
    let (mut coast, ana, _) = Coast::with_call(MOOR, BAY);
    coast.go(ana, None);
    coast.reply(BEA, "A boat is coming");
    coast.sign(BAY, |plan| drop(plan.region.desks.remove(0)));
    coast.hand_plan(ana, BAY);
    coast.go(ana, Some(BAY));
    coast.run_s(60);
    let reply = coast.lines(ana, "").pop().unwrap();
    assert_eq!((reply.text.as_deref(), reply.is_by_former), (Some("A boat is coming"), true));
}

/// `SEEDS=100..2100` plays others.
#[test]
fn whoever_works_alone_on_either_side_of_the_border_has_every_open_call_and_no_closed_one() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(shifts);
}

/// Each word is marked by one dispatcher at most, so its last mark is the one that stands.
fn shifts(seed: u64) {
    let (mut rng, (mut coast, ana)) = (ChaCha8Rng::seed_from_u64(seed), Coast::joined());
    let bob = coast.appoint("Bob", &[BEA, ana]);
    let dispatchers = [BEA, bob, coast.appoint("Cai", &[BEA, ana, bob])];
    let (mut words, mut backups) = (BTreeMap::new(), BTreeMap::new());
    for step in 0..24 {
        let (who, deed) = (*dispatchers.choose(&mut rng).unwrap(), rng.random_range(0..16));
        let place = *[BAY, MOOR].choose(&mut rng).unwrap();
        println!("seed {seed}, step {step}: deed {deed}, dispatcher {who}, place {place}");
        match deed {
            0..3 => coast.go(who, Some(place)),
            3..6 => coast.go(who, None),
            6..9 => {
                let (caller, said) = (coast.settle(BAY), format!("Words {step}"));
                coast.go(caller, Some(place));
                coast.call(caller, &said);
                coast.run_s(10);
                coast.go(caller, None);
                words.insert(said, (None, Mark::New));
            }
            9..12 => {
                coast.go(who, Some(place));
                let mut lines = coast.lines(who, "");
                lines.retain(|it| words[it.text.as_ref().unwrap()].0.is_none_or(|marker| marker == who));
                let Some(line) = lines.choose(&mut rng) else { continue };
                let mark = *[Mark::Taken, Mark::Closed, Mark::New].choose(&mut rng).unwrap();
                let messages = vec![line.id];
                coast.ask::<()>(who, "", Command::MarkCalls { messages, mark, take_over: false, seen: None });
                coast.run_s(5);
                words.insert(line.text.clone().unwrap(), (Some(who), mark));
            }
            12 => match backups.remove(&who) {
                Some(backup) => coast.restore_from(who, backup),
                None => _ = backups.insert(who, coast.back_up(who)),
            },
            13 => {
                coast.reboot(place);
                coast.run_s(20);
            }
            14 => coast.restart(who),
            _ => coast.run_s(70),
        }
    }
    dispatchers.iter().for_each(|&who| coast.go(who, None));
    for who in dispatchers {
        let place = *[BAY, MOOR].choose(&mut rng).unwrap();
        coast.go(who, Some(place));
        coast.run_s(150);
        let lines = coast.lines(who, "");
        for (said, &(_, mark)) in &words {
            let stage = lines
                .iter()
                .find(|it| it.text.as_ref() == Some(said))
                .map(|it| it.call.clone().unwrap().stage);
            let is_right = match mark {
                Mark::New => stage == Some(Stage::Shown),
                Mark::Taken => stage == Some(Stage::Taken),
                Mark::Closed => stage.is_none_or(|it| it == Stage::Closed),
            };
            assert!(is_right, "seed {seed}: {said} is {mark:?}, and {stage:?} for {who} in {place}");
        }
        coast.go(who, None);
    }
}
