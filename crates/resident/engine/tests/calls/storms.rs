//! Seeded days in which every device comes and goes, gateways lose power, and the plan changes.
//!
//! What callers are told is checked after each step. Then one dispatcher alone must come to have every call that no
//! person has, and at last all must agree.

use std::collections::BTreeSet;

use harbor_engine::api::{Base64, Call, Mark, Message, Section, Stage, State};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::county::*;

const STEPS: usize = 70;

struct Day {
    county: County,
    rng: ChaCha8Rng,
    dispatchers: Vec<usize>,
    callers: Vec<usize>,
    /// They have an app, and the plan has yet to list them.
    recruits: Vec<usize>,
    /// Each with the number of calls that had been made by then.
    revoked: Vec<(usize, usize)>,
    /// Each with its caller. All words differ.
    calls: Vec<(usize, String)>,
    /// Those that a node has saved.
    saved: BTreeSet<String>,
    /// What each dispatcher has ever had on their own screen as theirs: their name, the words and the stage.
    deeds: BTreeSet<(String, String, u8)>,
    backups: Vec<(usize, Base64)>,
    restored: Vec<usize>,
    dark: Option<usize>,
}

fn calls_in(messages: Vec<Message>) -> Vec<(String, Call)> {
    messages.into_iter().filter_map(|message| message.text.zip(message.call)).collect()
}

impl Day {
    fn new(seed: u64) -> Self {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        let [ben, tom] = [("Ben", HILL), ("Tom", QUAY)].map(|(name, home)| county.settle(name, home));
        county.start(ben);
        let (revoked, calls, saved, deeds, backups, restored, dark) = Default::default();
        let (dispatchers, callers, recruits) = (vec![maria, dev, pat], vec![ana, ben], vec![tom]);
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            county,
            rng,
            dispatchers,
            callers,
            recruits,
            revoked,
            calls,
            saved,
            deeds,
            backups,
            restored,
            dark,
        }
    }

    fn step(&mut self, number: usize) {
        let Self { county, rng, .. } = self;
        let (dispatcher, caller) =
            (*self.dispatchers.choose(rng).unwrap(), *self.callers.choose(rng).unwrap());
        let anyone = *[dispatcher, dispatcher, caller].choose(rng).unwrap();
        let gateway = *Vec::from_iter((0..3).filter(|&node| Some(node) != self.dark)).choose(rng).unwrap();
        let log = if county.is_running(dispatcher) { county.log(dispatcher) } else { Vec::new() };
        let (deed, call) = (rng.random_range(0..28), log.choose(rng).and_then(|call| call.text.clone()));
        let [name, other] = [dispatcher, anyone].map(|who| county.apps[who].name);
        println!("{number}: deed {deed}, dispatcher {name}, anyone {other}, gateway {gateway}, {call:?}");
        match (deed, call) {
            (0..5, _) => {
                let words = format!("call {number}");
                if !county.is_running(caller) {
                    county.go(caller, gateway);
                }
                county.call_as(caller, &words, rng.random_bool(0.8));
                self.calls.push((caller, words));
            }
            (5..9, Some(call)) => {
                let mark = *[Mark::New, Mark::Taken, Mark::Taken, Mark::Closed].choose(rng).unwrap();
                let _ = county.try_mark(dispatcher, &call, mark, rng.random_bool(0.3));
            }
            (9..11, Some(call)) => _ = county.reply(dispatcher, &call, &format!("{name} {number:03}")),
            (11..13, Some(_)) => county.touch(dispatcher),
            (13..16, _) => county.stop(anyone),
            (16..20, _) => county.go(anyone, gateway),
            (20, _) if county.is_running(anyone) && self.backups.len() < 2 => {
                self.backups.push((anyone, county.back_up(anyone)))
            }
            (21, _) if let Some((who, backup)) = self.backups.pop() => {
                county.restore(who, backup);
                self.restored.push(who);
            }
            (22, _) if self.dispatchers.len() > 2 && rng.random_bool(0.4) => {
                county.revoke(dispatcher);
                county.run_s(1);
                self.dispatchers.retain(|&it| it != dispatcher);
                self.backups.retain(|(who, _)| *who != dispatcher);
                self.revoked.push((dispatcher, self.calls.len()));
            }
            (23, _) if let Some(who) = self.recruits.pop() => {
                county.list(who);
                county.publish();
                self.dispatchers.push(who);
            }
            (24, _) => match self.dark.take() {
                Some(node) => county.start_node(node),
                None => county.kill_node(*self.dark.insert(gateway)),
            },
            _ => county.run_s(*[3, 20, 90].choose(rng).unwrap()),
        }
    }

    /// No caller reads a stage that its dispatcher has not had.
    fn check_stages(&mut self) {
        let county = &mut self.county;
        for who in self.dispatchers.iter().copied().chain(self.revoked.iter().map(|&(who, _)| who)) {
            let log = if county.is_running(who) { county.log(who) } else { Vec::new() };
            for (words, call) in calls_in(log) {
                let stages = [Stage::Shown].into_iter().chain(call.is_mine.then_some(call.stage));
                self.deeds.extend(stages.map(|it| (county.apps[who].name.into(), words.clone(), it as u8)));
            }
        }
        for &who in &self.callers {
            let lines = if county.is_running(who) { county.own_lines(who) } else { Vec::new() };
            for (words, Call { stage, by, .. }) in calls_in(lines) {
                let has_had_it =
                    |name: &String| self.deeds.contains(&(name.clone(), words.clone(), stage as u8));
                assert!(by.iter().all(has_had_it), "{words} is {stage:?} by {by:?}");
                self.saved.extend((stage != Stage::Waiting).then_some(words));
            }
        }
    }

    /// Every app is off but one dispatcher's. She has all that no person has, and none of it is left to a colleague.
    fn check_that_no_call_is_with_nobody(&mut self) {
        let Self { county, rng, .. } = self;
        self.dark.take().into_iter().for_each(|node| county.start_node(node));
        let last = *self.dispatchers.choose(rng).unwrap();
        println!("the last is {}", county.apps[last].name);
        (0..county.apps.len()).for_each(|who| county.stop(who));
        county.start(last);
        county.run_s(1800);
        let hers = calls_in(county.log(last));
        let with_colleagues = county.queue(last, Section::Taken).concat();
        for (words, call) in &hers {
            assert!(call.stage != Stage::Shown || !with_colleagues.contains(words), "{words} has no alarm");
        }
        self.callers.iter().for_each(|&who| county.start(who));
        county.run_s(10);
        for (caller, words) in self.calls.iter().filter(|(_, words)| self.saved.contains(words)) {
            let stage = county.stage(*caller, words);
            // A dispatcher's own word may have yet to reach a restored caller.
            let is_doubtful = self.restored.contains(caller)
                && self.deeds.iter().any(|(_, it, stage)| it == words && *stage != Stage::Shown as u8);
            let is_held = is_doubtful || matches!(stage, Some(Stage::Taken | Stage::Closed));
            assert!(is_held || hers.iter().any(|(it, _)| it == words), "{words} is {stage:?}");
        }
    }

    fn check_that_all_agree(&mut self) {
        let county = &mut self.county;
        self.dispatchers.iter().for_each(|&who| county.start(who));
        county.run_s(1800);
        for &(who, before) in &self.revoked {
            county.open(who);
            let later = |words: &String| self.calls[before..].iter().any(|(_, it)| it == words);
            assert!(
                !calls_in(county.log(who)).iter().any(|(words, _)| later(words)),
                "a revoked one read it"
            );
        }
        let logs = Vec::from_iter(self.dispatchers.iter().map(|&who| calls_in(county.log(who))));
        for log in &logs {
            assert_eq!(BTreeSet::from_iter(log.iter().map(|(words, _)| words)).len(), log.len());
        }
        for &caller in &self.callers {
            let lines = county.own_lines(caller).into_iter().filter(|line| line.state != State::Withheld);
            for (words, own) in calls_in(lines.collect()) {
                let desks = logs.iter().flatten().filter(|(it, _)| *it == words);
                let stages = Vec::from_iter(desks.map(|(_, call)| call.stage));
                // A close that only a revoked or a lost device knew of may be gone from the desks.
                let was_closed = self.deeds.iter().any(|it| it.1 == words && it.2 == Stage::Closed as u8);
                let is_lost = was_closed
                    && self.revoked.len() + self.restored.len() > 0
                    && (own.stage == Stage::Closed || stages.is_empty() && self.restored.contains(&caller));
                assert!(is_lost || !stages.is_empty(), "{words} is {:?}, and at no desk", own.stage);
                assert!(
                    is_lost || stages.iter().all(|&it| it == own.stage),
                    "{words}: {:?}, {stages:?}",
                    own.stage
                );
            }
            let replies = county.replies(caller);
            let read = Vec::from_iter(replies.iter().filter(|reply| reply.len() > 1));
            assert_eq!(BTreeSet::from_iter(&read).len(), read.len(), "{replies:?}");
            for name in ["Maria", "Dev", "Pat", "Tom"] {
                let is_orderly = read.iter().filter(|reply| reply.starts_with(name)).is_sorted();
                assert!(is_orderly || !self.restored.is_empty(), "{replies:?}");
            }
            assert!(
                read.len() == replies.len() || self.revoked.len() + self.restored.len() > 0,
                "{replies:?}"
            );
        }
    }
}

#[test]
fn no_call_rests_on_one_device_and_nobody_is_told_what_is_false() {
    for seed in seeds(&[60, 254, 613]) {
        let mut day = Day::new(seed);
        for number in 0..STEPS {
            day.step(number);
            day.check_stages();
        }
        day.check_that_no_call_is_with_nobody();
        day.check_that_all_agree();
    }
}
