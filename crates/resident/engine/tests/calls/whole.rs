//! Seeded calls of several messages, through moves, restarts, restores and new plans. Whoever has any of a call has all of it.

use std::collections::{BTreeMap, BTreeSet};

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
    /// By its caller and her first words, the words of each call as her app made it. All differ.
    calls: BTreeMap<(usize, String), Vec<String>>,
    backup: Option<(usize, Base64)>,
    /// Each caller's latest.
    callers_backups: BTreeMap<usize, Base64>,
    deeds: u32,
    /// A restored caller may not get these back, as the only desk that had them may be gone.
    once_closed: BTreeSet<String>,
    disk: Option<(usize, MemoryDisk)>,
    dark: Option<usize>,
}

impl Night {
    fn new(seed: u64, restores_callers: bool) -> Self {
        let mut county = County::new(REGION);
        let people =
            [("Maria", HALL), ("Tom", QUAY), ("Pat", HILL), ("Dev", HALL), ("Ana", QUAY), ("Ben", HILL)];
        let [maria, tom, pat, dev, ana, ben] = people.map(|(name, home)| county.settle(name, home));
        let (dispatchers, rng) = (vec![maria, tom, pat], ChaCha8Rng::seed_from_u64(seed));
        dispatchers.iter().for_each(|&who| county.list(who));
        county.begin();
        let (calls, backup, disk, dark) = Default::default();
        let callers = [ana, ben].into_iter().filter(|_| restores_callers);
        let callers_backups = callers.map(|who| (who, county.back_up(who))).collect();
        let deeds = if restores_callers { 30 } else { 27 };
        Self {
            county,
            rng,
            dispatchers,
            callers: [ana, ben],
            recruit: Some(dev),
            calls,
            backup,
            callers_backups,
            deeds,
            once_closed: BTreeSet::new(),
            disk,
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
        let (deed, seen) =
            (rng.random_range(0..self.deeds), log.choose(rng).and_then(|call| call.text.clone()));
        let names = [dispatcher, caller, anyone].map(|who| county.apps[who].name);
        println!("deed {deed} at step {number}: {names:?}, gateway {gateway}, {seen:?}");
        match (deed, seen) {
            (0..6, _) => {
                let words = format!("words {number:02}");
                (!county.is_running(caller)).then(|| county.go(caller, gateway));
                let message = county.call(caller, &words);
                let first = message.call.unwrap().follows.unwrap_or(message.id);
                let first = county.own_lines(caller).into_iter().find(|line| line.id == first).unwrap();
                self.calls.entry((caller, first.text.unwrap())).or_default().push(words);
            }
            (6..9, Some(seen)) => {
                let mark = *[Mark::New, Mark::Taken, Mark::Taken, Mark::Closed].choose(rng).unwrap();
                let thread = county.thread(dispatcher, &seen);
                thread.iter().for_each(|words| county.try_mark(dispatcher, words, mark, true).unwrap());
                self.once_closed.extend(thread.into_iter().filter(|_| mark == Mark::Closed));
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
            (27, _) if county.is_running(caller) => {
                _ = self.callers_backups.insert(caller, county.back_up(caller))
            }
            (28.., _) => {
                // What no node has saved is lost with her device.
                county.go(caller, gateway);
                county.run_s(5);
                county.restore(caller, self.callers_backups[&caller].clone());
                county.go(caller, gateway);
            }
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
        for &who in self.dispatchers.iter().chain(&self.callers) {
            let lines = [county.log(who), county.own_lines(who)].concat().into_iter();
            let lines = lines.filter_map(|it| Some((it.text?, it.contact, it.call?.stage)));
            println!("{} has {:?}", county.apps[who].name, Vec::from_iter(lines));
        }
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
                let may_lack = !self.callers_backups.is_empty() && self.once_closed.contains(words);
                let stage = county.stage(caller, words).or(may_lack.then_some(Stage::Closed));
                let stage = stage.unwrap_or_else(|| panic!("she lacks {words}"));
                assert!(!standings.is_empty() || stage == Stage::Closed, "{words} is with nobody");
                assert!(matches!(stage, Stage::Shown | Stage::Taken | Stage::Closed), "{words} is {stage:?}");
            }
        }
        self.callers.into_iter().for_each(|caller| self.check_open_words(caller));
    }

    /// A caller's open words are one call, even if her app had forgotten some when she wrote the others.
    fn check_open_words(&mut self, caller: usize) {
        let hers = self.calls.iter().filter(|((who, _), _)| *who == caller).flat_map(|(_, words)| words);
        // After a close she rightly begins a new call, even if the old one is opened again.
        let hers = hers.filter(|&words| !self.once_closed.contains(words));
        let open = Vec::from_iter(hers);
        for &who in &self.dispatchers {
            let shown =
                Vec::from_iter(open.iter().copied().filter(|words| self.county.shown(who, words).is_some()));
            assert!(
                shown.is_empty() || shown == open,
                "{} has {shown:?} of {open:?}",
                self.county.apps[who].name
            );
        }
    }
}

#[test]
fn every_dispatcher_who_has_any_of_a_call_has_every_word_and_the_same_marks() {
    for seed in seeds(&[283]) {
        let mut night = Night::new(seed, false);
        (0..STEPS).for_each(|number| night.step(number));
        night.check();
    }
}

#[test]
fn that_holds_too_when_callers_are_restored() {
    for seed in seeds(&[43, 121, 483]) {
        let mut night = Night::new(seed, true);
        (0..STEPS).for_each(|number| night.step(number));
        night.check();
    }
}
