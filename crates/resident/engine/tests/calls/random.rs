//! Seeded shifts: calls, marks, replies, restarts, restores and new plans, and then a calm in which all must agree.

use harbor_engine::api::{Base64, Mark, Stage, State};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::county::*;
use crate::replies::{cancel, lines};

const STEPS: usize = 60;

struct Shift {
    county: County,
    rng: ChaCha8Rng,
    dispatchers: Vec<usize>,
    callers: Vec<usize>,
    /// Each with its caller. All words differ.
    calls: Vec<(usize, String)>,
    backups: Vec<(usize, Base64)>,
    restored: Vec<usize>,
}

impl Shift {
    fn new(seed: u64) -> Self {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        let ben = county.settle("Ben", HILL);
        county.start(ben);
        let (rng, dispatchers, callers) =
            (ChaCha8Rng::seed_from_u64(seed), vec![maria, dev, pat], vec![ana, ben]);
        Self {
            county,
            rng,
            dispatchers,
            callers,
            calls: Vec::new(),
            backups: Vec::new(),
            restored: Vec::new(),
        }
    }

    fn step(&mut self, number: usize) {
        let Self { county, rng, .. } = self;
        let (dispatcher, caller) =
            (*self.dispatchers.choose(rng).unwrap(), *self.callers.choose(rng).unwrap());
        let anyone = *[dispatcher, caller].choose(rng).unwrap();
        let log = if county.is_running(dispatcher) { county.log(dispatcher) } else { Vec::new() };
        let call = log.choose(rng).and_then(|call| call.text.clone());
        match (rng.random_range(0..20), call) {
            (0..4, _) => {
                let words = format!("call {number}");
                county.open(caller);
                county.call_as(caller, &words, rng.random_bool(0.8));
                self.calls.push((caller, words));
            }
            (4..8, Some(call)) => {
                let mark = *[Mark::New, Mark::Taken, Mark::Taken, Mark::Closed].choose(rng).unwrap();
                let before = county.standing(dispatcher, &call).unwrap();
                let is_held = !before.1.is_empty() && !before.1.contains(county.apps[dispatcher].name);
                let take_over = rng.random_bool(0.3);
                let outcome = county.try_mark(dispatcher, &call, mark, take_over);
                assert!(!is_held || take_over || outcome.is_err() || before.0 == Stage::from(mark));
            }
            (8..10, Some(call)) => {
                let words = format!("{} {number:03}", county.apps[dispatcher].name);
                let reply = county.reply(dispatcher, &call, &words);
                number.is_multiple_of(3).then(|| cancel(county, dispatcher, &reply));
            }
            (10, Some(_)) => county.touch(dispatcher),
            (11..13, _) => county.stop(anyone),
            (13..16, _) => county.go(anyone, rng.random_range(0..3)),
            (16, _) if county.is_running(anyone) && self.backups.len() < 2 => {
                self.backups.push((anyone, county.back_up(anyone)))
            }
            // One dispatcher keeps their records, as a call that only lost devices knew of is nobody's.
            (17, _) if self.restored.iter().all(|who| self.callers.contains(who)) => {
                if let Some((who, backup)) = self.backups.pop() {
                    county.restore(who, backup);
                    self.restored.push(who);
                }
            }
            (18, _) if self.dispatchers.len() > 2 && rng.random_bool(0.4) => {
                county.stop(dispatcher);
                county.revoke(dispatcher);
                self.dispatchers.retain(|&it| it != dispatcher);
                self.backups.retain(|(who, _)| *who != dispatcher);
            }
            _ => county.run_s(*[3, 20, 90].choose(rng).unwrap()),
        }
    }

    /// One dispatcher is on shift for the rest of the day, and the others' apps are off.
    fn check_that_no_call_is_with_nobody(&mut self) {
        let Self { county, rng, .. } = self;
        let last = *self.dispatchers.choose(rng).unwrap();
        self.dispatchers.iter().for_each(|&who| county.stop(who));
        self.callers.iter().chain([&last]).for_each(|&who| county.start(who));
        county.run_s(1800);
        for (caller, words) in self.calls.iter().filter(|(who, _)| !self.restored.contains(who)) {
            let stage = county.stage(*caller, words).unwrap();
            let has_it = county.shown(last, words).is_some() || self.restored.contains(&last);
            assert!(has_it || matches!(stage, Stage::Taken | Stage::Closed), "{words} is {stage:?}");
        }
    }

    /// Of the lines that two desks both have, they have each once, in the same order, and with the same time and fate.
    fn check_that_desks_read_one_story(&mut self) {
        for (_, words) in &self.calls {
            let county = &mut self.county;
            let showing =
                Vec::from_iter(self.dispatchers.iter().filter(|&&who| county.shown(who, words).is_some()));
            let threads = Vec::from_iter(showing.into_iter().map(|&who| lines(county, who, words)));
            for pair in threads.windows(2) {
                let [ours, theirs] = [(0, 1), (1, 0)].map(|(one, other)| {
                    Vec::from_iter(pair[one].iter().filter(|line| {
                        line.text.is_some() && pair[other].iter().any(|it| it.text == line.text)
                    }))
                });
                let [our_story, their_story] = [&ours, &theirs].map(|lines| {
                    Vec::from_iter(lines.iter().map(|it| (&it.text, it.state == State::Cancelled)))
                });
                assert_eq!(our_story, their_story);
                assert!(
                    ours.iter().zip(theirs).all(|(a, b)| a.written_at_ms.abs_diff(b.written_at_ms) < 2000),
                    "{words}"
                );
            }
        }
    }

    fn check_that_all_agree(&mut self) {
        let county = &mut self.county;
        self.dispatchers.iter().for_each(|&who| county.start(who));
        county.run_s(1800);
        for &who in &self.dispatchers {
            let mut words = Vec::from_iter(county.log(who).into_iter().map(|call| call.text));
            words.sort();
            assert!(words.windows(2).all(|pair| pair[0] != pair[1]), "each call is shown once: {words:?}");
        }
        for (caller, words) in &self.calls {
            let own = county.own_lines(*caller).into_iter().find(|line| line.text.as_ref() == Some(words));
            let Some(own) = own.filter(|line| line.state != State::Withheld).and_then(|line| line.call)
            else {
                continue;
            };
            let desks =
                Vec::from_iter(self.dispatchers.iter().filter_map(|&who| county.shown(who, words)?.call));
            for row in self.dispatchers.iter().filter_map(|&who| county.shown(who, words)) {
                // A desk that gets it late may have heard by then that the name is withdrawn.
                assert!(row.name.is_empty() || Some(row.name) == own.name, "{words}");
            }
            for call in &desks {
                assert!(call.name.is_none() || call.name == own.name, "{words}");
                // Marks that only a revoked or a lost device knew of may be gone.
                if self.dispatchers.len() == 3 && self.restored.is_empty() {
                    assert_eq!((call.stage, &call.by), (desks[0].stage, &desks[0].by), "{words}");
                    assert_eq!(call.stage, own.stage, "{words}");
                }
            }
        }
        for &caller in &self.callers {
            let replies = county.replies(caller);
            for name in ["Maria", "Dev", "Pat"] {
                let theirs = Vec::from_iter(replies.iter().filter(|reply| reply.starts_with(name)));
                let is_orderly = theirs.is_sorted_by(|a, b| a < b);
                assert!(is_orderly || !self.restored.is_empty(), "{replies:?}");
            }
        }
    }
}

#[test]
fn no_call_is_left_with_nobody_and_all_come_to_see_the_same() {
    for seed in seeds(&[]) {
        let mut shift = Shift::new(seed);
        (0..STEPS).for_each(|number| shift.step(number));
        shift.check_that_no_call_is_with_nobody();
        shift.check_that_all_agree();
        shift.check_that_desks_read_one_story();
    }
}
