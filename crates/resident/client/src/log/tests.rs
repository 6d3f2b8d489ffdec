//! Plays every short story of one sender that has a restore in it, and gives a log every order of every subset of
//! what was sent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_bundle::Instant;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::clock::Readings;
use crate::expiry::TimeLeft;
use crate::seal::Print;
use crate::state::{Naming, Start};
use crate::wire::{Cancelled, Check, Stamp};

/// Write and send, write and wait, send the oldest draft, have it refused, restart, back up, restore unawares, and go
/// back to the device that was left.
const STEPS: &str = "TWFXSBRO";
/// `C` sends a check-in, which replaces those directly before it.
const STEPS_WITH_CHECK_INS: &str = "TCSBRO";
const MOST_STEPS: usize = 7;
const MOST_ARRIVALS: usize = 5;

/// A text is the step at which it was written.
type Text = usize;

#[derive(Clone, Default)]
struct App {
    start: Option<Start>,
    /// With their dates, in steps.
    drafts: VecDeque<(Naming, Text, i64)>,
    sent: Vec<(Mark, Text)>,
    clock_error: i64,
    /// How many of the last that were sent are check-ins.
    check_ins: usize,
}

#[derive(Clone, PartialEq)]
struct Sent {
    number: u32,
    stamp: Stamp,
    text: Text,
    date: i64,
    ancestors: Vec<Text>,
    replaces: Option<Withdrawn>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Dates {
    None,
    Right,
    /// Each restore puts the clock back, and its gateway's with it.
    Wrong,
}

/// `None` if a step is impossible. With `confirms`, each message has its receipt at once.
fn play(story: &str, seed: u64, dates: Dates, confirms: bool) -> Option<Vec<Sent>> {
    let (mut rng, mut all) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
    let (mut app, mut backup, mut left) = (App::default(), None, None);
    for (now, step) in story.chars().enumerate() {
        if "TCW".contains(step) {
            let naming =
                app.start.get_or_insert_with(|| Start::new(rng.random())).name_draft(app.sent.len() as u32);
            app.drafts.push_back((naming, now, now as i64 + app.clock_error));
        }
        for _ in 0..if "TC".contains(step) { app.drafts.len() } else { usize::from(step == 'F') } {
            let ((naming, text, date), number) = (app.drafts.pop_front()?, app.sent.len() as u32 + 1);
            let stamp = naming.stamp(number, app.sent.last().map(|&(mark, _)| mark), true);
            let is_check_in = step == 'C' && app.drafts.is_empty();
            let replaces =
                app.sent.split_last().filter(|_| is_check_in && app.check_ins > 0).map(|(last, rest)| {
                    let first = number - app.check_ins as u32;
                    let run = Cancelled { first, last: number - 1, mark: last.0, is_replaced: true };
                    Withdrawn::new(run, rest.iter().rev().map(|&(mark, _)| mark))
                });
            app.check_ins = if is_check_in { app.check_ins + 1 } else { 0 };
            let sent = Sent {
                replaces,
                number,
                stamp,
                text,
                date,
                ancestors: app.sent.iter().map(|&(_, text)| text).collect(),
            };
            all.extend((!all.contains(&sent)).then_some(sent));
            app.sent.push((stamp.mark, text));
            app.start.iter_mut().filter(|_| confirms).for_each(|start| start.confirm(naming, number));
        }
        match step {
            'X' => _ = app.drafts.pop_front()?,
            'S' => app.start = None,
            'B' => backup = Some(app.clone()),
            'R' => {
                let clock_error = app.clock_error - if dates == Dates::Wrong { 100 } else { 0 };
                left = Some(std::mem::replace(&mut app, App { start: None, clock_error, ..backup.clone()? }));
            }
            'O' => std::mem::swap(&mut app, left.as_mut()?),
            _ => {}
        }
    }
    Some(all)
}

fn stories(steps: &str) -> Vec<String> {
    let sent = |story: &String| play(story, 0, Dates::None, false).map(|sent| sent.len());
    let (mut all, mut longest) = (Vec::new(), vec![String::new()]);
    for _ in 0..MOST_STEPS {
        longest = longest
            .iter()
            .flat_map(|story| steps.chars().map(move |step| format!("{story}{step}")))
            .collect();
        let is_idle = |story: &String| {
            story == "S" || ["SS", "BB", "RS", "SR", "OO"].iter().any(|it| story.ends_with(it))
        };
        longest.retain(|story| !is_idle(story) && sent(story).is_some());
        let is_whole = |story: &&String| story.contains('R') && story.ends_with(['T', 'F', 'C']);
        all.extend(
            longest.iter().filter(is_whole).filter(|story| matches!(sent(story), Some(2..=6))).cloned(),
        );
    }
    all
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Row {
    Text(Text),
    Gap,
    Hidden,
    Divider,
}

/// A log, and a screen that is made from its changes alone.
#[derive(Clone, Default)]
struct Reader {
    log: Log,
    screen: Vec<(u64, Row)>,
    fingerprints: Vec<crate::wire::Fingerprint>,
    arrivals: Vec<usize>,
}

impl Reader {
    fn receive(&mut self, sent: &Sent, dates: Dates) {
        let &Sent { number, stamp, text, date, .. } = sent;
        let fingerprint =
            stamp.fingerprint(number, Check { print: Print::of(&text.to_le_bytes()), ratchet: None });
        let at = Instant::ZERO + Duration::from_secs((10_000 + 10 * date).cast_unsigned());
        let moment = (dates != Dates::None).then(|| Moment::before(at, at, Duration::ZERO));
        let written = When { likely: moment.unwrap_or_default(), is_dated: moment.is_some(), exact: moment };
        let entry = Entry {
            number,
            mark: stamp.mark,
            name: stamp.name(),
            come: Come { parent: stamp.parent(), written, digest: fingerprint[0], ..Come::default() },
            is_copy: self.fingerprints.contains(&fingerprint),
            settled: 0,
            expiry: Some(Expiry::new(&Readings::true_at(at), TimeLeft::exactly(Duration::from_secs(3600)))),
        };
        self.fingerprints.push(fingerprint);
        let mut changes = self.log.insert_after(&entry, sent.replaces.as_slice());
        changes.extend(self.log.withdraw(sent.replaces.as_slice(), &entry, entry.expiry.unwrap()));
        for change in changes {
            let row_at = |screen: &[(u64, Row)], pos| screen.iter().position(|&(it, _)| it == pos);
            match change {
                Change::Shown(pos) => match row_at(&self.screen, pos) {
                    Some(row) => {
                        let old = std::mem::replace(&mut self.screen[row].1, Row::Text(text));
                        assert!(matches!(old, Row::Gap | Row::Hidden));
                    }
                    None => self.screen.push((pos, Row::Text(text))),
                },
                Change::Gap(positions) => self.screen.extend(positions.map(|pos| (pos, Row::Gap))),
                Change::Skipped(positions) => {
                    for (_, row) in self.screen.iter_mut().filter(|(pos, _)| positions.contains(pos)) {
                        assert_eq!(std::mem::replace(row, Row::Hidden), Row::Gap);
                    }
                }
                Change::Divider(pos) => self.screen.push((pos, Row::Divider)),
                Change::Above(positions, below) => {
                    let row = row_at(&self.screen, below[0].start).unwrap();
                    let lifted =
                        Vec::from_iter(self.screen.extract_if(row + 1.., |it| positions.contains(&it.0)));
                    assert!(lifted.iter().map(|it| it.0).eq(positions));
                    self.screen.splice(row..row, lifted);
                }
                Change::Vacant(positions) => {
                    assert!(
                        self.screen
                            .extract_if(.., |(pos, _)| positions.contains(pos))
                            .all(|(_, it)| !matches!(it, Row::Text(_)))
                    );
                }
            }
        }
    }

    fn faults(&self, all: &[Sent], dates: Dates) -> Vec<&'static str> {
        let got = Vec::from_iter(self.arrivals.iter().map(|&index| &all[index]));
        let text_of = |&(_, row): &(u64, Row)| if let Row::Text(text) = row { Some(text) } else { None };
        let shown = Vec::from_iter(self.screen.iter().filter_map(text_of));
        let has = |row| self.screen.iter().any(|&(_, it)| it == row);
        let row_of = |text: &Text| shown.iter().position(|it| it == text);
        let texts = BTreeSet::from_iter(got.iter().map(|sent| sent.text));
        let replaced = BTreeSet::from_iter(got.iter().flat_map(|sent| {
            sent.replaces.iter().flat_map(|it| &sent.ancestors[it.run.first as usize - 1..])
        }));
        let lacks_any = got
            .iter()
            .flat_map(|sent| &sent.ancestors)
            .any(|text| !texts.contains(text) && !replaced.contains(text));
        let has_fork = all.iter().any(|a| all.iter().any(|b| a.number == b.number && a.text != b.text));
        let (has_all, is_sorted) = (got.len() == all.len(), shown.is_sorted());
        let had_come = |text: &Text, before: usize| got[..before].iter().any(|sent| sent.text == *text);
        let is_uncrossed = (0..).zip(&got).all(|(at, sent)| sent.ancestors.iter().all(|it| had_come(it, at)));
        let faults = [
            (
                "not shown exactly once",
                shown.len() != texts.len() || texts.iter().any(|it| row_of(it).is_none()),
            ),
            (
                "above its ancestor",
                got.iter().any(|sent| sent.ancestors.iter().any(|it| row_of(it) > row_of(&sent.text))),
            ),
            ("out of order in silence", !is_sorted && !has(Row::Divider) && !has(Row::Gap)),
            (
                "out of order though all came in order",
                !is_sorted
                    && has_all
                    && self.arrivals.is_sorted()
                    && dates != Dates::Wrong
                    && got.is_sorted_by_key(|sent| sent.text),
            ),
            (
                "out of order though dated, and no life's texts crossed",
                !is_sorted && is_uncrossed && dates == Dates::Right,
            ),
            ("no gap for an ancestor", lacks_any && !has(Row::Gap)),
            ("a gap though all have come", has_all && has(Row::Gap)),
            ("a divider with no fork", has(Row::Divider) && !has_fork),
        ];
        faults.into_iter().filter(|&(_, is_so)| is_so).map(|(fault, _)| fault).collect()
    }

    fn try_every_order(&self, all: &[Sent], dates: Dates, judge: &mut impl FnMut(&Self)) {
        for index in
            (0..all.len()).filter(|it| !self.arrivals.contains(it) && self.arrivals.len() < MOST_ARRIVALS)
        {
            let mut next = self.clone();
            next.arrivals.push(index);
            next.receive(&all[index], dates);
            judge(&next);
            next.try_every_order(all, dates, judge);
        }
    }
}

#[test]
fn in_every_short_story_each_text_is_shown_once_and_below_its_ancestors() {
    play_every_story(STEPS, 5051);
}

#[test]
fn in_no_short_story_do_replaced_check_ins_hide_a_fork_or_a_missing_text() {
    play_every_story(STEPS_WITH_CHECK_INS, 5740);
}

fn play_every_story(steps: &str, count: usize) {
    let (stories, mut cases, mut faults) = (stories(steps), 0, BTreeMap::new());
    for (dates, confirms) in
        [Dates::None, Dates::Right, Dates::Wrong].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for (seed, story) in (0..).zip(&stories) {
            let all = play(story, seed, dates, confirms).unwrap();
            Reader::default().try_every_order(&all, dates, &mut |reader| {
                cases += 1;
                for fault in reader.faults(&all, dates) {
                    let got =
                        Vec::from_iter(reader.arrivals.iter().map(|&it| (all[it].number, all[it].text)));
                    let example = || (0, format!("{story}: {got:?} gives {:?}", reader.screen));
                    faults.entry(format!("{fault}, with dates {dates:?}")).or_insert_with(example).0 += 1;
                }
            });
        }
    }
    assert!(faults.is_empty(), "in {cases} cases: {faults:#?}");
    assert_eq!(stories.len(), count, "with {cases} cases");
}

/// Long enough for lines to be folded. Every message comes in the end, some of them much later.
fn read_a_long_story(seed: u64, steps: &[u8], dates: Dates) -> (Reader, Vec<Sent>) {
    let (mut rng, mut story) = (ChaCha8Rng::seed_from_u64(seed), "B".to_owned());
    for _ in 0..rng.random_range(20..900) {
        let step = char::from(steps[rng.random_range(0..steps.len())]);
        story.extend("FX".contains(step).then_some('W').into_iter().chain([step]));
    }
    let (mut reader, all) = (Reader::default(), play(&story, seed, dates, seed.is_multiple_of(2)).unwrap());
    reader.arrivals = Vec::from_iter(0..all.len());
    reader.arrivals.sort_by_cached_key(|&index| index + (500.0 * rng.random::<f64>().powi(8)) as usize);
    for index in reader.arrivals.clone() {
        let error = if dates == Dates::Wrong { rng.random_range(0..100_000) } else { 0 };
        reader.receive(&Sent { date: all[index].date.abs() + error, ..all[index].clone() }, dates);
    }
    (reader, all)
}

#[test]
fn with_no_restore_each_position_is_its_number_whatever_the_dates_say() {
    for seed in 0..200 {
        let (reader, all) = read_a_long_story(seed, b"TTWFXSS", Dates::Wrong);
        assert_eq!(
            reader.screen,
            Vec::from_iter(all.iter().map(|sent| (sent.number.into(), Row::Text(sent.text))))
        );
    }
}

#[test]
fn among_many_crossing_lives_each_text_is_shown_once_and_below_its_ancestors() {
    let faults = (0..300)
        .zip([Dates::None, Dates::Right, Dates::Wrong].into_iter().cycle())
        .chain((0..100).map(|seed| (seed, Dates::Right)))
        .flat_map(|(seed, dates)| {
            let (reader, all) = read_a_long_story(seed, b"TTTTTTTTTTWFXSSBR", dates);
            reader.faults(&all, dates).into_iter().map(move |fault| (seed, fault))
        });
    assert_eq!(Vec::from_iter(faults), []);
}

#[test]
fn in_long_stories_replaced_check_ins_hide_nothing_else() {
    let stories = [&b"TCCCS"[..], b"TTTTTCCCCCCCCSSSBR"].map(|steps| (0..300).map(move |seed| (steps, seed)));
    let dates = [Dates::None, Dates::Right, Dates::Wrong].into_iter().cycle();
    let faults = stories.into_iter().flatten().zip(dates).flat_map(|((steps, seed), dates)| {
        let (reader, all) = read_a_long_story(seed, steps, dates);
        reader.faults(&all, dates).into_iter().map(move |fault| (steps.len(), seed, all.len(), fault))
    });
    assert_eq!(Vec::from_iter(faults), []);
}

/// That is five billion pairs, or ten thousand for each of 500,000 residents. With no ratchet, equal words have one check.
#[test]
fn the_same_words_in_a_hundred_thousand_starts_are_as_many_messages() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let fingerprints = (0..100_000).map(|count| {
        let stamp = Start::new(rng.random()).name_draft(count).stamp(count + 1, None, false);
        crate::wire::encode(&stamp.fingerprint(count + 1, Check::default()))
    });
    assert_eq!(BTreeSet::from_iter(fingerprints).len(), 100_000);
}
