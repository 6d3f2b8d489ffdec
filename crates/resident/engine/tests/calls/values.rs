//! Seeded shifts with replies, cancellations, marks, restores, new cards and shorter lists, checked after each step.
//!
//! Desks that have the same value of a call show the same of it, in whatever order its parts came. No change of the list
//! undoes a close or a cancellation, and one who is off the list adds nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_engine::api::{Base64, Command, Content, Label, Mark, Message, Stage, State};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::county::*;
use crate::replies::lines;

const STEPS: usize = 40;
const AFTER_LEAVING: &str = "after leaving";

struct Shift {
    county: County,
    rng: ChaCha8Rng,
    dispatchers: Vec<usize>,
    callers: [usize; 2],
    recruits: Vec<&'static str>,
    backup: Option<(usize, Base64)>,
    callers_backups: BTreeMap<usize, Base64>,
    /// Each with the name that it gave. All words differ, and so do all replies.
    words: BTreeMap<String, Option<String>>,
    /// Those that no desk had named when their caller went back to a backup that keeps her name from the desks, so that she gives it no more.
    withdrawn: BTreeSet<String>,
    /// Each with the latest word that its author had from that caller, and its author's name.
    replies: BTreeMap<String, (String, &'static str)>,
    /// Those whose cancellation a gateway has had.
    cancelled: BTreeSet<String>,
    /// The words that have had any mark, and those whose only mark is a close that a gateway has had, with who made it.
    marked: BTreeSet<String>,
    closed: BTreeMap<String, &'static str>,
}

impl Shift {
    fn new(seed: u64) -> Self {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        let callers = [ana, county.settle("Ben", HILL)];
        let (rng, dispatchers, recruits) =
            (ChaCha8Rng::seed_from_u64(seed), vec![maria, dev, pat], vec!["Tom", "Uma"]);
        let (backup, callers_backups, words, withdrawn, replies, cancelled, marked, closed) =
            Default::default();
        Self {
            county,
            rng,
            dispatchers,
            callers,
            recruits,
            backup,
            callers_backups,
            words,
            withdrawn,
            replies,
            cancelled,
            marked,
            closed,
        }
    }

    /// A gateway loses its power, a link drops under a reply, or a caller is backed up or restored.
    fn fault(&mut self, number: usize) {
        let Self { county, rng, .. } = self;
        let (who, caller) = (*self.dispatchers.choose(rng).unwrap(), *self.callers.choose(rng).unwrap());
        let (fault, gateway) = (rng.random_range(0..16), rng.random_range(0..3));
        println!("fault {fault}, {}, {}, gateway {gateway}", county.apps[who].name, county.apps[caller].name);
        match fault {
            0 => {
                county.kill_node(gateway);
                county.run_s(*[1, 30, 200].choose(rng).unwrap());
                county.start_node(gateway);
                county.run_s(40);
            }
            1 | 2 => {
                county.go(who, gateway);
                let Some(call) = county.log(who).pop() else { return };
                let latest = lines(county, who, call.text.as_deref().unwrap());
                let latest = latest.into_iter().rfind(|line| line.call.is_some()).unwrap().text.unwrap();
                let words = format!("dropped reply {number}");
                let (contact, content) = (call.contact, Content::Text(words.clone()));
                county
                    .ask::<Message>(who, Command::Send { contact, label: Label::random(), content })
                    .unwrap();
                county.run(Duration::from_millis(rng.random_range(0..8)));
                county.leave(who);
                self.replies.insert(words, (latest, county.apps[who].name));
            }
            3 | 4 => {
                // What no node has saved is lost with her device.
                county.go(caller, gateway);
                county.run_s(5);
                match self.callers_backups.remove(&caller) {
                    Some(backup) => {
                        county.restore(caller, backup);
                        if county.engine(caller).status().me.as_ref().unwrap().shares_name != Some(true) {
                            let name = county.apps[caller].name;
                            let hers = self.words.iter().filter(|(_, it)| it.as_deref() == Some(name));
                            for (words, _) in hers {
                                let has_name = |&who: &usize| {
                                    let was_running = county.is_running(who);
                                    county.open(who);
                                    let shown = county.shown(who, words);
                                    (!was_running).then(|| county.stop(who));
                                    shown.is_some_and(|it| it.call.unwrap().name.is_some())
                                };
                                let is_named = self.dispatchers.iter().any(has_name);
                                self.withdrawn.extend((!is_named).then(|| words.clone()));
                            }
                        }
                    }
                    None => _ = self.callers_backups.insert(caller, county.back_up(caller)),
                }
            }
            _ => {}
        }
        self.county.run_s(2);
    }

    fn step(&mut self, number: usize) {
        let Self { county, rng, .. } = self;
        let (who, caller) = (*self.dispatchers.choose(rng).unwrap(), *self.callers.choose(rng).unwrap());
        county.open(who);
        let (deed, gateway, name) = (rng.random_range(0..24), rng.random_range(0..3), county.apps[who].name);
        let word = county.log(who).choose(rng).and_then(|call| call.text.clone());
        println!("{number}: deed {deed}, {name}, {}, gateway {gateway}, {word:?}", county.apps[caller].name);
        match (deed, word) {
            (0..4, _) | (4..10, None) => {
                let (words, with_name) = (format!("call {number}"), rng.random_bool(0.8));
                county.go(caller, gateway);
                county.call_as(caller, &words, with_name);
                self.words.insert(words, with_name.then(|| county.apps[caller].name.into()));
                rng.random_bool(0.5).then(|| county.stop(caller));
            }
            (4..7, Some(word)) => {
                let mark = *[Mark::New, Mark::Taken, Mark::Closed, Mark::Closed].choose(rng).unwrap();
                county.try_mark(who, &word, mark, true).unwrap();
                let is_first = !self.marked.contains(&word);
                // Any other mark may act on the caller's other words too.
                for word in if mark == Mark::Closed { vec![word.clone()] } else { county.thread(who, &word) }
                {
                    self.closed.remove(&word);
                    self.marked.insert(word);
                }
                self.closed.extend(
                    (is_first && mark == Mark::Closed && county.is_attached(who)).then_some((word, name)),
                );
            }
            (7..10, Some(word)) => {
                let latest = lines(county, who, &word).into_iter().rfind(|line| line.call.is_some()).unwrap();
                let words = format!("reply {number}");
                let message = county.reply(who, &word, &words).id;
                if rng.random_bool(0.4) {
                    let reply = county.ask::<Message>(who, Command::Cancel { message });
                    let is_cancelled = reply.is_ok_and(|it| it.state == State::Cancelled);
                    self.cancelled.extend((is_cancelled && county.is_attached(who)).then(|| words.clone()));
                }
                self.replies.insert(words, (latest.text.unwrap(), name));
            }
            (10..12, _) => county.stop(who),
            (12..17, _) => county.go(who, gateway),
            (17, _) => match self.backup.take() {
                Some((who, backup)) => county.restore(who, backup),
                None => self.backup = Some((who, county.back_up(who))),
            },
            (18, word) if let Some(recruit) = self.recruits.pop() => {
                let successor = county.settle(recruit, county.apps[who].home);
                county.list(successor);
                self.dispatchers.push(successor);
                self.unlist(who, word);
            }
            (19, word) if self.dispatchers.len() > 2 => self.unlist(who, word),
            _ => county.run_s(*[3, 20, 80].choose(rng).unwrap()),
        }
        self.county.run_s(2);
    }

    /// She writes once more before her app has the new plan.
    fn unlist(&mut self, who: usize, word: Option<String>) {
        self.county.leave(who);
        self.county.revoke(who);
        word.inspect(|word| _ = self.county.reply(who, word, AFTER_LEAVING));
        self.county.start(who);
        self.county.stop(who);
        self.dispatchers.retain(|&it| it != who);
    }

    fn check(&mut self) {
        for (words, name) in &self.words {
            let (county, mut views) = (&mut self.county, BTreeMap::new());
            for &who in &self.dispatchers {
                let Some(value) = county.value_of(who, words).filter(|_| county.is_attached(who)) else {
                    continue;
                };
                let (call, desk) = (county.shown(who, words).unwrap().call.unwrap(), county.apps[who].name);
                assert!(call.name.is_none() || call.name == *name, "{desk} has another name for {words}");
                if let Some(&closer) = self.closed.get(words) {
                    assert_eq!(county.standing(who, words), by(Stage::Closed, closer), "{words} for {desk}");
                }
                let mut story = Vec::new();
                for line in lines(county, who, words) {
                    let (text, is_cancelled) =
                        (line.text.unwrap_or_default(), line.state == State::Cancelled);
                    assert!(
                        text != AFTER_LEAVING && (is_cancelled || !self.cancelled.contains(&text)),
                        "{text} for {desk}"
                    );
                    let reply = self.replies.get(&text);
                    assert!(
                        line.author.is_none() || line.author.as_deref() == reply.map(|it| it.1),
                        "{text} for {desk}"
                    );
                    // One that no gateway has had is only on its author's device.
                    let is_shared =
                        line.state != State::Withheld && is_cancelled == self.cancelled.contains(&text);
                    if is_shared
                        && county.value_of(who, reply.map_or(&text, |it| &it.0)).as_ref() == Some(&value)
                    {
                        story.push(text);
                    }
                }
                let view = (story, call.stage, call.by, call.name);
                assert_eq!(
                    *views.entry((value.words, value.replies)).or_insert(view.clone()),
                    view,
                    "{words} for {desk}"
                );
            }
        }
    }

    fn check_that_all_have_the_names(&mut self) {
        self.dispatchers.iter().chain(&self.callers).for_each(|&who| self.county.start(who));
        self.county.run_s(100);
        for (words, name) in &self.words {
            for &who in &self.dispatchers {
                let Some(shown) = self.county.shown(who, words) else { continue };
                let given = shown.call.unwrap().name;
                if given.is_some() || !self.withdrawn.contains(words) {
                    assert_eq!(given, *name, "{words} for {}", self.county.apps[who].name);
                }
            }
        }
    }

    /// A caller has each reply once. Every desk with her call has it too, unless a restore has kept it back at its author's.
    fn check_callers(&mut self) {
        let county = &mut self.county;
        for caller in self.callers {
            let replies = county.replies(caller);
            for (reply, (word, author)) in self.replies.iter().filter(|(reply, _)| replies.contains(reply)) {
                assert_eq!(replies.iter().filter(|it| *it == reply).count(), 1, "{reply}");
                let mut states = BTreeMap::new();
                for &who in &self.dispatchers {
                    if county.shown(who, word).is_some() {
                        let line =
                            lines(county, who, word).into_iter().find(|it| it.text.as_ref() == Some(reply));
                        states.insert(county.apps[who].name, line.map(|it| it.state));
                    }
                }
                let is_shared = states.get(author).copied().flatten().is_some_and(|it| it != State::Withheld);
                assert!(!is_shared || states.values().all(Option::is_some), "{reply}: {states:?}");
            }
        }
    }
}

fn play(seed: u64, has_faults: bool) {
    let mut shift = Shift::new(seed);
    for number in 0..STEPS {
        has_faults.then(|| shift.fault(number));
        shift.step(number);
        shift.check();
    }
    shift.check_that_all_have_the_names();
    shift.check();
    shift.check_callers();
}

#[test]
fn what_a_desk_shows_follows_from_the_value_and_outlasts_any_list() {
    seeds(&[4010, 20040, 100_265, 100_581, 100_765]).for_each(|seed| play(seed, false));
}

#[test]
fn that_holds_through_power_cuts_dropped_links_and_restored_callers() {
    seeds(&[100_369, 100_461, 101_102]).for_each(|seed| play(seed, true));
}
