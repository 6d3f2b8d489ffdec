//! Alerters open a random incident's files in a random order, across cuts and restarts, and readers must have what the
//! office meant. `SEEDS=0..5000` plays other seeds.

use std::collections::BTreeSet;

use harbor_region::Node;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cap_incidents::file_referring_to;
use super::*;

/// Each has one gateway, with one reader.
const ZONES: usize = 4;
const ALERTERS: usize = 3;

type Zones = BTreeSet<usize>;

#[derive(Debug)]
struct File {
    kind: &'static str,
    /// All the files before it in its part of the area, by their numbers, which count from 1.
    line: Vec<usize>,
    /// A cancellation with none is for the whole of its line.
    blocks: Vec<Zones>,
}

/// Which files of its line an office refers to.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    All,
    Last,
    FirstAndLast,
}

fn words(number: usize, block: usize) -> String {
    format!("Order {number}.{block}")
}

/// Two parts of an area, of which only the second may be empty.
fn split(rng: &mut ChaCha8Rng, area: &Zones) -> [Zones; 2] {
    let mut zones = Vec::from_iter(area.iter().copied());
    zones.shuffle(rng);
    let rest = zones.split_off(rng.random_range(1..=zones.len()));
    [zones, rest].map(Zones::from_iter)
}

/// The office shrinks its warning, splits it, and cancels it in part or in whole.
fn incident(rng: &mut ChaCha8Rng) -> Vec<File> {
    let all = Zones::from_iter(0..ZONES);
    let mut files = vec![File { kind: "Alert", line: Vec::new(), blocks: vec![all.clone()] }];
    let mut warned = vec![(vec![1], all)];
    for _ in 0..rng.random_range(1..6) {
        warned.shuffle(rng);
        let Some((line, area)) = warned.pop() else { break };
        let [part, rest] = split(rng, &area);
        let mut send = |kind, mut blocks: Vec<Zones>, left: Zones| {
            blocks.retain(|it| !it.is_empty());
            files.push(File { kind, line: line.clone(), blocks });
            warned.extend((!left.is_empty()).then(|| ([&line[..], &[files.len()]].concat(), left)));
        };
        match rng.random_range(0..8) {
            0 => send("Cancel", Vec::new(), Zones::new()),
            1 | 2 => send("Cancel", vec![part], rest),
            3 | 4 if !rest.is_empty() => {
                [part, rest].into_iter().for_each(|part| send("Update", vec![part.clone()], part))
            }
            5 => send("Update", vec![part.clone()], part),
            _ => send("Update", vec![part, rest], area),
        }
    }
    files
}

/// The model: an update ends its whole line, and a cancellation ends it within its area.
fn meant(files: &[File], opened: &BTreeSet<usize>, zone: usize) -> Vec<String> {
    let ends = |later: &File, number| {
        later.line.contains(&number)
            && (later.kind == "Update" || later.blocks.iter().all(|it| it.contains(&zone)))
    };
    let standing = opened.iter().filter(|&&number| !opened.iter().any(|it| ends(&files[it - 1], number)));
    let said = |&number: &usize| {
        files[number - 1].blocks.iter().position(|it| it.contains(&zone)).map(|block| words(number, block))
    };
    standing.filter(|&it| files[it - 1].kind != "Cancel").filter_map(said).collect()
}

fn written(files: &[File], number: usize, style: Style) -> Base64 {
    let File { kind, line, blocks } = &files[number - 1];
    let is_named = |it: &&usize| {
        style == Style::All || Some(*it) == line.last() || style == Style::FirstAndLast && **it == 1
    };
    let references = Vec::from_iter(line.iter().filter(is_named).map(|&it| it as u32));
    let texts = Vec::from_iter((0..blocks.len()).map(|block| words(number, block)));
    let outline = |&zone: &usize| [-9.0, 9.0, 30.0 * zone as f64 - 9.0, 30.0 * zone as f64 + 9.0];
    let infos = texts.iter().zip(blocks).flat_map(|(text, it)| it.iter().map(|it| (&**text, outline(it))));
    file_referring_to((kind, number as u32), &references, &Vec::from_iter(infos))
}

struct Trial {
    rng: ChaCha8Rng,
    /// The alerters, and then the readers.
    apps: Vec<App>,
    /// Every alert so far, with the apps that have had it.
    alerts: Vec<(ToApp, BTreeSet<usize>)>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut region = Region { origin: Some(ORIGIN), ..Region::parse(REGION).unwrap() };
        let like = region.nodes[0].clone();
        let further = |zone| Node { name: format!("g{zone}"), y_km: 30.0 * zone as f64, ..like.clone() };
        region.nodes.extend((2..ZONES).map(further));
        let mut plan = Plan::with_seeded_keys(region, 1).0;
        let mut apps = Vec::from_iter((0..ALERTERS).chain(0..ZONES).map(|home| App::new(&plan, home as u16)));
        for (place, app) in apps[..ALERTERS].iter().enumerate() {
            let key = hex::FromHex::from_hex(&app.engine.status().me.as_ref().unwrap().key).unwrap();
            plan.region.alerters.push(Alerter { name: format!("Alerter {place}"), key });
        }
        plan.serial += 1;
        for app in &mut apps {
            app.take(&plan);
            app.catch_up();
        }
        Self { rng: ChaCha8Rng::seed_from_u64(seed), apps, alerts: Vec::new() }
    }

    fn collect(&mut self, from: usize) {
        let bytes = |packet: &ToApp| match packet {
            ToApp::Bulletin(Bulletin::Alert { signed, .. }) => signed.clone(),
            _ => unreachable!(),
        };
        for alert in self.apps[from].issued() {
            let Traffic::Packet(packet) = alert else { unreachable!() };
            if self.alerts.iter().all(|(known, _)| bytes(known) != bytes(&packet)) {
                self.alerts.push((packet, [from].into()));
            }
        }
    }

    /// Gives an app each alert that it lacks with this chance, in any order.
    fn deliver(&mut self, to: usize, chance: f64) {
        let mut lacking = Vec::from_iter(self.alerts.iter_mut().filter(|(_, had)| !had.contains(&to)));
        lacking.shuffle(&mut self.rng);
        for (packet, had) in lacking.into_iter().filter(|_| self.rng.random_bool(chance)) {
            self.apps[to].engine.handle_traffic(NOW, [Traffic::Packet(packet.clone())]);
            had.insert(to);
        }
        self.collect(to);
    }

    fn restart(&mut self, who: usize) {
        let app = &mut self.apps[who];
        app.engine = Engine::open(Database::open(&app.database.0).unwrap(), NOW).unwrap();
        app.catch_up();
    }

    fn mend(&mut self) {
        while self.alerts.iter().any(|(_, had)| had.len() < self.apps.len()) {
            (0..self.apps.len()).for_each(|to| self.deliver(to, 1.0));
        }
    }

    fn warnings(&self) -> Vec<Vec<String>> {
        let of = |app: &App| {
            let here = app.engine.status().alerts.iter().filter(|it| it.is_here);
            let current = here.filter(|it| it.state == AlertState::Current);
            current.inspect(|it| assert!(it.is_news)).map(|it| it.wordings[0].text.clone()).collect()
        };
        self.apps[ALERTERS..].iter().map(of).collect()
    }
}

fn play(seed: u64) {
    let mut trial = Trial::new(seed);
    let files = incident(&mut trial.rng);
    let style = *[Style::All, Style::Last, Style::FirstAndLast].choose(&mut trial.rng).unwrap();
    let chance = *[0.0, 0.3, 0.7, 1.0].choose(&mut trial.rng).unwrap();
    let mut order = Vec::from_iter(1..=files.len());
    order.extend((1..=files.len()).filter(|_| trial.rng.random_bool(0.3)));
    // Most cuts come after everyone has the first warning.
    let is_shared = trial.rng.random_bool(0.6);
    order[usize::from(is_shared)..].shuffle(&mut trial.rng);
    let (mut opened, mut story, mut is_all_told) = (BTreeSet::new(), Vec::new(), true);
    for (step, &number) in order.iter().enumerate() {
        let who = trial.rng.random_range(0..ALERTERS);
        let command =
            Command::IssueCap { file: written(&files, number, style), everywhere: false, now_s: None };
        let (before, outcome) = (trial.alerts.len(), trial.apps[who].ask(command));
        trial.collect(who);
        is_all_told &= !opened.insert(number) || trial.alerts.len() > before;
        story.push((who, number, outcome.is_ok()));
        let is_last = step + 1 == order.len();
        let check = |trial: &Trial, when| {
            let meant = Vec::from_iter((0..ZONES).map(|zone| meant(&files, &opened, zone)));
            // With fewer references, a file that nobody has opened may be all that joins the others.
            if style == Style::All || is_last {
                assert_eq!(trial.warnings(), meant, "seed {seed}, {when}: {style:?} {story:?} {files:?}");
            }
        };
        if is_all_told && (is_last || trial.rng.random_bool(0.5)) {
            (ALERTERS..trial.apps.len()).for_each(|to| trial.deliver(to, 1.0));
            check(&trial, "with no alerter's app running");
        }
        for app in 0..trial.apps.len() {
            trial.deliver(app, chance);
            if trial.rng.random_bool(0.1) {
                trial.restart(app);
            }
        }
        if is_last || step == 0 && is_shared || trial.rng.random_bool(0.15) {
            trial.mend();
            check(&trial, "with all in touch");
        }
    }
}

#[test]
fn an_incidents_files_give_one_result_in_any_order_and_by_any_alerters() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let failed = Vec::from_iter(seeds.filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err()));
    assert!(failed.is_empty(), "{} seeds fail: {failed:?}", failed.len());
}
