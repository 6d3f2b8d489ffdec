//! Two apps under seeded loss, duplication, reordering, moves, crashes and restores, and then calm.

use std::collections::BTreeMap;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Class, Instant};
use harbor_client::{Body, CheckIn, Event, MessageId, Part};
use harbor_region::NodeId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::*;

/// Longer than any run, so these messages must arrive.
const LONG_S: u64 = 40 * 86_400;

#[derive(Clone, Copy, PartialEq)]
enum Restores {
    None,
    Told,
    Any,
}

struct Run {
    world: World,
    rng: ChaCha8Rng,
    backups: [Phone; 2],
    /// For each app, the texts that it showed in a life that a restore undid.
    undone: [Vec<String>; 2],
    /// Texts that a backup held before any node had them, if the app was not told of its restore. It may
    /// have sealed them since, so they may come twice, though not in silence.
    drafts: Vec<String>,
}

/// Runs an app for a few commits. Then it may crash, with inputs that it has not committed.
fn work(run: &mut Run, who: usize) {
    if run.rng.random_ratio(9, 10) {
        return run.world.pump(who);
    }
    for _ in 0..run.rng.random_range(0..3) {
        for answer in run.world.step(who) {
            run.world.tell(who, answer);
        }
    }
    run.world.restart(who);
}

fn play(seed: u64, restores: Restores) -> Run {
    let mut world = if seed.is_multiple_of(2) { World::friends() } else { World::strangers(3) };
    world.outlook = if seed % 4 == 3 { BUSY } else { Outlook::Fast };
    let backups = [world.backup(A), world.backup(B)];
    let mut run = Run {
        world,
        rng: ChaCha8Rng::seed_from_u64(seed),
        backups,
        undone: Default::default(),
        drafts: Vec::new(),
    };
    for step in 0..400 {
        let (world, rng) = (&mut run.world, &mut run.rng);
        let who = rng.random_range(0..2);
        match rng.random_range(0..100) {
            0..25 => {
                let class =
                    *[Class::Emergency, Class::Normal, Class::Normal, Class::Bulk].choose(rng).unwrap();
                let lifetime = secs(*[40, 1800, 259_200, LONG_S, LONG_S].choose(rng).unwrap());
                world.write(who, 1 - who, class, step.to_string().as_bytes(), lifetime);
                work(&mut run, who);
            }
            25..80 if !world.air.is_empty() => {
                let parcel = world.air.remove(rng.random_range(0..world.air.len()));
                let who = world.recipient(&parcel);
                world.air.extend(rng.random_ratio(1, 8).then(|| parcel.clone()));
                if world.at[who].is_some() && rng.random_ratio(4, 5) {
                    world.tell(who, world.delivery(&parcel));
                    work(&mut run, who);
                }
            }
            80..87 => world.wait(secs(*[1, 1, 20, 70, 70, 2000, 100_000].choose(rng).unwrap())),
            87..90 => {
                world.move_to(who, *[None, Some(HOME), Some(HOME), Some(NodeId(7))].choose(rng).unwrap())
            }
            90..93 => {
                world.outlook = *[Outlook::Fast, Outlook::Fast, BUSY, Outlook::NoPath].choose(rng).unwrap()
            }
            93 => (world.saves, world.refuses_bulk) = (rng.random(), rng.random()),
            // It makes handles differ from one life to the next.
            94 if world.at[who].is_some() => {
                world.send_as(C, who, Class::Normal, "hello", secs(10));
                let parcel = world.air.pop().unwrap();
                world.hand(who, &parcel);
            }
            95..98 => run.backups[who] = world.backup(who),
            98 if restores != Restores::None => {
                run.undone[who].extend(world.screen(who, 1 - who));
                let backup = &run.backups[who];
                let is_accepted = |message| {
                    backup
                        .history
                        .iter()
                        .any(|event| matches!(event, Event::Accepted { id, .. } if *id == message))
                };
                let is_told = restores == Restores::Told || rng.random();
                let sent = sent_in(&backup.history).into_iter();
                run.drafts
                    .extend(sent.filter(|(id, _)| !is_told && !is_accepted(*id)).map(|(_, sent)| sent.text));
                world.restore(who, backup.clone(), is_told);
            }
            _ => {}
        }
    }
    let world = &mut run.world;
    (world.outlook, world.saves) = (Outlook::Fast, true);
    [A, B].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
    for _ in 0..12 {
        world.calm(2);
        world.wait(secs(86_400));
    }
    run
}

struct Sent {
    text: String,
    expiry: Instant,
}

fn sent_in(history: &[Event]) -> BTreeMap<MessageId, Sent> {
    let queued = history.iter().filter_map(|event| match event {
        Event::Queued { draft, at } => {
            let text = String::from_utf8(draft.body.unpack().unwrap()).unwrap();
            Some((draft.id, Sent { text, expiry: *at + draft.lifetime }))
        }
        _ => None,
    });
    queued.collect()
}

/// Nothing is repeated in silence, "delivered" is true, and all that has not expired is delivered.
fn check_promises(run: &Run, from: usize, seed: u64) {
    let (world, screen) = (&run.world, run.world.screen(1 - from, from));
    for text in screen.iter().filter(|text| !["?", "~", "-"].contains(&text.as_str())) {
        let may_repeat = run.drafts.contains(text) && world.was_warned(1 - from);
        assert!(
            may_repeat || screen.iter().filter(|other| *other == text).count() == 1,
            "seed {seed}: {text} is shown twice"
        );
    }
    for (id, Sent { text, expiry }) in sent_in(world.history(from)) {
        let (fate, is_delivered) = (world.fate(from, id), world.is_delivered(from, id));
        let was_shown = screen.contains(&text) || run.undone[1 - from].contains(&text);
        let is_refused = fate.iter().any(|told| told.starts_with("Overload"));
        let is_expired = fate.iter().any(|told| told.starts_with("expired"));
        assert!(
            is_delivered || is_refused || fate == ["withheld"] || (is_expired && expiry <= world.now),
            "seed {seed}: {text} is {fate:?}"
        );
        assert!(was_shown || !is_delivered, "seed {seed}: {text} is delivered but was never shown");
        assert!(
            !is_refused || (fate.len() == 1 && (!was_shown || world.was_warned(from))),
            "seed {seed}: {text}"
        );
    }
}

#[test]
fn without_restores_every_message_is_in_its_place() {
    for seed in 0..80 {
        let run = play(seed, Restores::None);
        for from in [A, B] {
            check_promises(&run, from, seed);
            assert!(!run.world.was_warned(from), "seed {seed}: a restore is reported");
            assert!(!run.world.history(from).iter().any(|event| matches!(event, Event::Withheld { .. })));
            let (sent, screen) = (sent_in(run.world.history(from)), run.world.screen(1 - from, from));
            let mut places = BTreeMap::new();
            for event in run.world.history(from) {
                if let Event::Accepted { id, pos } | Event::Expired { id, pos: Some(pos) } = event {
                    assert_eq!(*places.entry(id).or_insert(pos), pos, "seed {seed}");
                    let place = screen.get(*pos as usize - 1).map_or("-", String::as_str);
                    assert!(place == sent[id].text || place == "-" || place == "?", "seed {seed}: {event:?}");
                }
            }
            assert!(places.values().map(|&&pos| pos).eq(1..=places.len() as u64), "seed {seed}");
        }
    }
}

#[test]
fn with_restores_nothing_is_lost_or_repeated_in_silence() {
    for (seed, restores) in (0..150).zip([Restores::Told, Restores::Any, Restores::Any].into_iter().cycle()) {
        let run = play(seed, restores);
        [A, B].into_iter().for_each(|from| check_promises(&run, from, seed));
    }
}

/// The node repairs all that it has saved, and nothing expires or is cancelled.
#[test]
fn a_restored_sender_leaves_no_gap_once_all_that_she_sent_has_come() {
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut world = if rng.random() { World::friends() } else { World::strangers(3) };
        world.outlook = if rng.random() { BUSY } else { Outlook::Fast };
        let mut backup = world.backup(A);
        for step in 0..rng.random_range(5..40) {
            match rng.random_range(0..12) {
                way @ 0..5 => {
                    let mut body = Body::pack(Class::Normal, format!("text {step}").as_bytes());
                    if way < 2 {
                        body = body.with(Part::CheckIn(CheckIn::default()));
                    }
                    world.write_body(A, B, body, secs(LONG_S));
                    world.pump(A);
                }
                5 if world.at[A].is_some() => world.flush(),
                5 | 6 => world.air.retain(|_| rng.random()),
                7 => world.move_to(A, Some(HOME).filter(|_| rng.random())),
                8 => world.wait(secs(rng.random_range(0..2000))),
                9 => backup = world.backup(A),
                _ => world.restore(A, backup.clone(), rng.random()),
            }
        }
        world.move_to(A, Some(HOME));
        world.calm(10);
        let screen = world.screen(B, A);
        assert!(screen.iter().all(|it| it.starts_with("text")), "seed {seed}: {screen:?}");
    }
}
