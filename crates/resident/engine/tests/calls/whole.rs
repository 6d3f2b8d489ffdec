//! Seeded calls of several messages, through moves, restarts, restores and new plans. Whoever has any of a call has all of it.

use std::collections::BTreeMap;

use harbor_engine::api::{Base64, Mark, Stage};
use harbor_store::MemoryDisk;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::county::*;

const STEPS: usize = 60;

struct Night {
    county: County,
    rng: ChaCha8Rng,
    dispatchers: Vec<usize>,
    callers: [usize; 2],
    recruit: Option<usize>,
    /// By its caller and her first message, the words of each call. All differ.
    calls: BTreeMap<(usize, i64), Vec<String>>,
    backup: Option<(usize, Base64)>,
    disk: Option<(usize, MemoryDisk)>,
    dark: Option<usize>,
}

impl Night {
    fn new(seed: u64) -> Self {
        let mut county = County::new(REGION);
        let people =
            [("Maria", HALL), ("Tom", QUAY), ("Pat", HILL), ("Dev", HALL), ("Ana", QUAY), ("Ben", HILL)];
        let [maria, tom, pat, dev, ana, ben] = people.map(|(name, home)| county.settle(name, home));
        let (dispatchers, rng) = (vec![maria, tom, pat], ChaCha8Rng::seed_from_u64(seed));
        dispatchers.iter().for_each(|&who| county.list(who));
        county.begin();
        let (calls, backup, disk, dark) = Default::default();
        Self { county, rng, dispatchers, callers: [ana, ben], recruit: Some(dev), calls, backup, disk, dark }
    }

    fn step(&mut self, number: usize) {
        let Self { county, rng, .. } = self;
        let (dispatcher, caller) =
            (*self.dispatchers.choose(rng).unwrap(), *self.callers.choose(rng).unwrap());
        let anyone = *[dispatcher, dispatcher, caller].choose(rng).unwrap();
        let gateway = *Vec::from_iter((0..3).filter(|&node| Some(node) != self.dark)).choose(rng).unwrap();
        let log = if county.is_running(dispatcher) { county.log(dispatcher) } else { Vec::new() };
        let (deed, seen) = (rng.random_range(0..27), log.choose(rng).and_then(|call| call.text.clone()));
        let names = [dispatcher, caller, anyone].map(|who| county.apps[who].name);
        println!("deed {deed} at step {number}: {names:?}, gateway {gateway}, {seen:?}");
        match (deed, seen) {
            (0..6, _) => {
                let words = format!("words {number:02}");
                (!county.is_running(caller)).then(|| county.go(caller, gateway));
                let message = county.call(caller, &words);
                let first = message.call.unwrap().follows.unwrap_or(message.id);
                self.calls.entry((caller, first)).or_default().push(words);
            }
            (6..9, Some(seen)) => {
                let mark = *[Mark::New, Mark::Taken, Mark::Taken, Mark::Closed].choose(rng).unwrap();
                county
                    .thread(dispatcher, &seen)
                    .iter()
                    .for_each(|words| county.try_mark(dispatcher, words, mark, true).unwrap());
            }
            (9, Some(_)) => county.sit(dispatcher, 20),
            (10..14, _) => county.stop(anyone),
            (14..18, _) => county.go(anyone, gateway),
            (18..20, _) => match self.backup.take() {
                Some((who, backup)) => county.restore(who, backup),
                None => {
                    self.backup =
                        county.is_running(dispatcher).then(|| (dispatcher, county.back_up(dispatcher)))
                }
            },
            (20, _) => match self.disk.take().filter(|&(node, _)| Some(node) != self.dark) {
                Some((node, disk)) if self.dark.is_none() => {
                    county.run_s(10);
                    county.restore_node(node, disk)
                }
                _ => self.disk = Some((gateway, county.copy_disk(gateway))),
            },
            (21, _) if let Some(who) = self.recruit.take() => {
                county.list(who);
                county.revoke(dispatcher);
                self.dispatchers.retain(|&it| it != dispatcher);
                self.dispatchers.push(who);
            }
            (22..24, _) => match self.dark.take() {
                Some(node) => county.start_node(node),
                None => county.kill_node(*self.dark.insert(gateway)),
            },
            _ => county.run_s(*[3, 40, 90].choose(rng).unwrap()),
        }
    }

    fn check(&mut self) {
        let county = &mut self.county;
        self.dark.take().into_iter().for_each(|node| county.start_node(node));
        self.dispatchers
            .iter()
            .chain(&self.callers)
            .for_each(|&who| county.go(who, self.rng.random_range(0..3)));
        county.run_s(600);
        for (&(caller, _), words) in &self.calls {
            let mut standings = Vec::new();
            for &who in &self.dispatchers {
                let Some(any) = words.iter().find(|words| county.shown(who, words).is_some()) else {
                    continue;
                };
                let hers =
                    Vec::from_iter(county.thread(who, any).into_iter().filter(|it| words.contains(it)));
                assert_eq!(&hers, words, "{} has all of it, once and in order", county.apps[who].name);
                // No plan names a revoked dispatcher for one who hears of her close later.
                let holder = |(stage, by)| (stage, (stage != Stage::Closed).then_some(by));
                standings
                    .push(Vec::from_iter(words.iter().map(|words| county.standing(who, words).map(holder))));
            }
            assert!(standings.iter().all(|it| *it == standings[0]), "{words:?}: {standings:?}");
            for words in words {
                let stage = county.stage(caller, words).unwrap();
                assert!(!standings.is_empty() || stage == Stage::Closed, "{words} is with nobody");
                assert!(matches!(stage, Stage::Shown | Stage::Taken | Stage::Closed), "{words} is {stage:?}");
            }
        }
    }
}

#[test]
fn every_dispatcher_who_has_any_of_a_call_has_every_word_and_the_same_marks() {
    for seed in seeds(&[283]) {
        let mut night = Night::new(seed);
        (0..STEPS).for_each(|number| night.step(number));
        night.check();
    }
}
