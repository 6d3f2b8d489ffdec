//! Long stories of restores, and what the reader's screen must be once everything has come.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::Class;
use harbor_client::{Body, CheckIn, Draft, Event, MessageId, Part};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::*;

/// The messages that a gateway has saved for this life of A, in order.
fn saved(world: &World) -> Vec<MessageId> {
    let id = |event: &Event| if let Event::Accepted { id, .. } = event { Some(*id) } else { None };
    world.history(A).iter().filter_map(id).collect()
}

/// All that this life of B has shown, also under an alias.
fn shown(world: &World) -> Vec<String> {
    let body = |event: &Event| if let Event::Shown { body, .. } = event { body.unpack().ok() } else { None };
    world.history(B).iter().filter_map(body).map(|plain| String::from_utf8(plain).unwrap()).collect()
}

fn hand_any(world: &mut World, random: &mut ChaCha8Rng) {
    let parcel = world.air.remove(random.random_range(0..world.air.len()));
    world.hand(world.recipient(&parcel), &parcel);
}

fn play(seed: u64, restored: &[usize]) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut world = if random.random() { World::friends() } else { World::strangers(2) };
    if random.random() {
        world.outlook = BUSY;
    }
    let mut backups = [A, B].map(|who| vec![world.backup(who)]);
    let (mut texts, mut lives, mut read) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
    for step in 0..random.random_range(6..40) {
        world.wait(secs(3));
        match random.random_range(0..16) {
            0..6 => {
                let class = if random.random_ratio(1, 6) { Class::Emergency } else { Class::Normal };
                let text = step.to_string();
                texts.insert(world.send_as(A, B, class, &text, Draft::DEFAULT_LIFETIME).0, text);
            }
            6..10 if !world.air.is_empty() && world.at[A].is_some() => hand_any(&mut world, &mut random),
            10 => world.restart(A),
            11 => world.move_to(A, world.at[A].xor(Some(HOME))),
            12 => [A, B].into_iter().for_each(|who| backups[who].push(world.backup(who))),
            13 | 14 if random.random() => {
                lives.push(saved(&world));
                read.extend(shown(&world));
                let who = restored[random.random_range(0..restored.len())];
                let backup = backups[who][random.random_range(0..backups[who].len())].clone();
                world.restore(who, backup, random.random());
            }
            15 if let Some(train) = world.trains.pop() => {
                world.hand(B, &train);
            }
            _ => {}
        }
    }
    if world.at[A].is_none() {
        world.move_to(A, Some(HOME));
    }
    while !world.air.is_empty() {
        hand_any(&mut world, &mut random);
    }
    for _ in 0..30 {
        world.calm(1);
        world.wait(secs(3600));
    }
    world.flush();
    lives.push(saved(&world));
    read.extend(shown(&world));

    let screen = world.screen(B, A);
    let check = |holds: bool, fault: &str| assert!(holds, "seed {seed}, {restored:?}: {fault} in {screen:?}");
    let row =
        |id: &MessageId| screen.iter().position(|it| *id < MessageId::FIRST_OF_GROUPS && *it == texts[&id.0]);
    check(texts.values().all(|text| screen.iter().filter(|it| *it == text).count() < 2), "a double");
    check(saved(&world).iter().all(|id| read.contains(&texts[&id.0])), "a loss");
    check(saved(&world).iter().all(|&id| world.is_delivered(A, id)), "no receipt");
    if !restored.contains(&B) {
        check(lives.iter().flatten().all(|id| row(id).is_some()), "a loss from a forgotten life");
        check(screen.iter().all(|it| it != "?" && it != "-"), "a false gap");
    }
    let is_forked = lives.iter().any(|a| lives.iter().any(|b| a.iter().zip(b).any(|(a, b)| a != b)));
    check(is_forked || world.dividers(B) == 0, "a false divider");
    check(lives.iter().all(|life| life.iter().filter_map(row).is_sorted()), "a text above its ancestor");
}

#[test]
fn once_all_has_come_each_text_is_shown_once_and_no_gap_or_divider_is_false() {
    for restored in [&[A][..], &[B], &[A, B]] {
        for seed in 0..60 {
            play(seed, restored);
        }
    }
}

#[test]
fn a_gap_that_another_life_has_parted_from_its_text_takes_nothing_above_an_ancestor() {
    play(301_317, &[A; 3]);
}

/// Check-ins replace each other, and the node drops those that are released. Every life's other messages come.
fn play_check_ins(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut world = if random.random() { World::friends() } else { World::strangers(2) };
    if random.random() {
        world.outlook = BUSY;
    }
    let (mut backup, mut lives, mut texts) = (world.backup(A), Vec::new(), BTreeMap::new());
    for step in 0..random.random_range(6..30) {
        world.wait(secs(3));
        let words = Body::pack(Class::Normal, format!("{step:02}").as_bytes());
        match random.random_range(0..14) {
            roll @ 0..7 => {
                let body = if roll < 5 { words.with(Part::CheckIn(CheckIn::default())) } else { words };
                texts.insert(world.write_body(A, B, body, Draft::DEFAULT_LIFETIME).0, format!("{step:02}"));
                world.pump(A);
                world.air.retain(|it| !it.is_message() || world.kept.contains_key(&it.envelope.id()));
            }
            7..10 if !world.air.is_empty() => hand_any(&mut world, &mut random),
            10 | 11 => world.restart(A),
            12 => backup = world.backup(A),
            13 => {
                lives.push(saved(&world));
                world.restore(A, backup.clone(), random.random_ratio(1, 4));
            }
            _ => {}
        }
    }
    while !world.air.is_empty() {
        hand_any(&mut world, &mut random);
    }
    lives.push(saved(&world));

    let screen = world.screen(B, A);
    let check = |holds: bool, fault: &str| assert!(holds, "seed {seed}: {fault} in {screen:?}");
    let row =
        |id: &MessageId| screen.iter().position(|it| *id < MessageId::FIRST_OF_GROUPS && *it == texts[&id.0]);
    check(screen.iter().all(|it| it != "?" && it != "-"), "a false gap");
    check(screen.is_sorted() || world.was_warned(B), "a silent disorder");
    check(lives.len() > 1 || !world.was_warned(B), "a false divider");
    check(lives.iter().all(|life| life.iter().filter_map(row).is_sorted()), "a text above its ancestor");
}

#[test]
fn among_replaced_check_ins_no_gap_stays_and_no_disorder_is_silent() {
    (0..300).chain([1006, 2117, 5957, 11_459, 12_619, 13_218]).for_each(play_check_ins);
}

/// A has written in so many starts that B's log keeps no mark of the first ones, and goes back to one of those.
fn after_a_long_conversation(is_told: bool) -> World {
    let mut world = World::friends();
    let mut write = |count| {
        for _ in 0..count {
            world.restart(A);
            world.send(A, B, "old");
            world.flush();
        }
        world.backup(A)
    };
    let [backup, _] = [5, 395].map(&mut write);
    world.wait(secs(60));
    world.restore(A, backup, is_told);
    world
}

#[test]
fn a_life_from_an_early_backup_of_a_long_conversation_has_its_gaps() {
    let cases = [(0, false), (1, false), (1, true)];
    for (is_told, (before, restarts)) in [false, true].into_iter().flat_map(|told| cases.map(|it| (told, it)))
    {
        let mut world = after_a_long_conversation(is_told);
        for _ in 0..before {
            world.send(A, B, "new");
        }
        world.flush();
        world.send(A, B, "slow");
        let slow = world.take_one();
        if restarts {
            world.restart(A);
        }
        world.send(A, B, "prompt");
        let prompt = world.air.pop().unwrap();
        world.hand(B, &prompt);
        assert_eq!(world.screen(B, A)[400 + before..], ["?", "prompt"]);
        world.hand(B, &slow);
        assert_eq!(world.screen(B, A)[400 + before..], ["slow", "prompt"]);
        assert_eq!(world.dividers(B), 1);
    }
}
