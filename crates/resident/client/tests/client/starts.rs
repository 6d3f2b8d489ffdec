//! Starts, offers and copies, which must not rest on any clock or on how much has come since.

use std::collections::BTreeSet;

use harbor_bundle::app::Outlook;
use harbor_client::Draft;
use rand::{RngExt, SeedableRng};

use crate::world::*;

#[test]
fn two_restores_at_one_reading_of_the_clock_make_two_messages_of_the_same_words() {
    for mut world in [World::friends(), World::strangers(3)] {
        let backup = world.backup(A);
        for _ in 0..8 {
            world.restore(A, backup.clone(), true);
            let id = world.send(A, B, "We are safe");
            world.flush();
            assert!(world.is_delivered(A, id));
        }
        assert_eq!(world.screen(B, A), ["We are safe"; 8]);
    }
}

#[test]
fn a_life_that_begins_on_a_slow_clock_has_its_gaps() {
    let mut world = World::on_devices(0);
    let backup = world.backup(A);
    world.wait(secs(3600));
    world.restore(A, backup.clone(), true);
    world.send(A, B, "first");
    world.flush();
    (world.wrong_s[A], world.gateway_started) = (-30 * 86_400, world.now);
    world.restore(A, backup, true);
    world.flush();
    world.send(A, B, "slow");
    world.take_one();
    world.send(A, B, "prompt");
    world.flush();
    assert_eq!(world.screen(B, A), ["first", "?", "prompt"]);
}

#[test]
fn an_offer_that_was_overtaken_deletes_no_key() {
    // The steady time begins at the wall clock's, and stays three days ahead once that is put right.
    let mut world = World::strangers(2);
    world.wrong_s = vec![3 * 86_400, 0];
    [A, B].into_iter().for_each(|who| world.restart(who));
    world.wrong_s[A] = 0;
    world.send(A, B, "hello");
    world.flush();
    world.send(A, B, "are you there?");
    let text = world.take_one();
    world.wait(secs(3600));
    let mut offers = world.take_air();
    assert!(offers.len() >= 2);
    offers.reverse();
    world.air = [vec![text], offers].concat();
    world.flush();
    world.send(A, B, "at the school");
    let last = world.take_one();
    assert!(world.hand(B, &last) && !world.was_warned(A));
    assert_eq!(world.screen(B, A), ["hello", "are you there?", "at the school"]);
}

#[test]
fn an_app_whose_offers_have_gone_back_in_time_is_still_answered() {
    let mut world = World::on_devices(0);
    let copy = world.backup(A);
    world.wait(secs(8 * 86_400));
    world.send(A, B, "forgotten");
    world.flush();
    (world.wrong_s[A], world.gateway_started) = (-8 * 86_400, world.now);
    world.deposits.clear();
    world.restore(A, copy, false);
    let id = world.send(A, B, "new");
    world.calm(5);
    assert!(world.is_delivered(A, id));
    assert_eq!(world.screen(B, A), ["forgotten", "new"]);
}

#[test]
fn a_backups_messages_are_shown_once_however_many_it_has_and_however_many_follow() {
    for (in_backup, later) in [(600, 0), (1500, 0), (1, 3000)] {
        let mut world = World::friends();
        let ids: Vec<_> = (0..in_backup).map(|i| world.send(A, B, &i.to_string())).collect();
        let backup = world.backup(A);
        world.flush();
        for i in in_backup..in_backup + later {
            world.send(A, B, &i.to_string());
            world.flush();
        }
        world.restart(B);
        world.restore(A, backup, true);
        world.flush();
        assert!(ids.iter().all(|&id| world.is_delivered(A, id)));
        assert!(world.screen(B, A).into_iter().eq((0..in_backup + later).map(|i| i.to_string())));
    }
}

#[test]
fn a_first_envelope_that_comes_long_after_its_replacement_is_not_shown() {
    let mut world = World::friends();
    world.send(A, B, "slow");
    let first = world.take_one();
    world.restore(A, world.backup(A), true);
    for _ in 0..1500 {
        world.send(A, B, "later");
        world.flush();
    }
    world.hand(B, &first);
    assert_eq!(world.screen(B, A).iter().filter(|text| *text == "slow").count(), 1);
}

/// Restores A this many times, a second apart.
fn restore_often(world: &mut World, backup: &Phone, times: usize) {
    for _ in 0..times {
        world.wait(secs(1));
        world.restore(A, backup.clone(), true);
        world.flush();
    }
}

#[test]
fn a_ratchet_is_kept_while_a_message_of_it_may_be_on_its_way() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.send(A, B, "slow");
    let slow = world.take_one();
    restore_often(&mut world, &backup, 60);
    assert!(world.hand(B, &slow));
    assert_eq!(world.screen(B, A), ["slow"]);

    let bytes = world.backup(B).records.bytes();
    world.wait(secs(50 * 86_400));
    restore_often(&mut world, &backup, 1);
    assert!(world.backup(B).records.bytes() < bytes / 2);
}

#[test]
fn no_number_of_restores_keeps_a_new_message_waiting() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.send(A, B, "slow");
    let slow = world.take_one();
    restore_often(&mut world, &backup, 300);
    let id = world.send(A, B, "one more");
    world.flush();
    assert!(world.is_delivered(A, id) && world.hand(B, &slow));
}

/// Among so many lives, some draw the same mark.
#[test]
fn the_same_words_with_the_same_mark_in_two_lives_are_two_messages() {
    let mut world = World::friends();
    let (backup, mut headers, lives) = (world.backup(A), BTreeSet::new(), 600);
    for _ in 0..lives {
        world.restore(A, backup.clone(), false);
        // The second leaves out its name, if the first one's receipt has confirmed that.
        for is_first in [true, false] {
            let id = world.send(A, B, "ok");
            headers.extend(is_first.then(|| world.air[0].envelope.sealed.slice(..3)));
            world.flush();
            while !world.is_delivered(A, id) {
                assert!(world.fate(A, id).len() < 2, "it has expired");
                world.calm(2);
            }
        }
    }
    assert!(headers.len() < lives);
    assert_eq!(world.screen(B, A), vec!["ok"; 2 * lives]);
}

#[test]
fn a_start_is_named_until_a_receipt_confirms_it_and_states_only_an_unconfirmed_parent() {
    let mut world = World::friends();
    world.outlook = BUSY;
    // Whether the app has just started, and whether the text arrives.
    let texts = [(false, true), (true, false), (false, false), (true, true), (false, true)];
    let overheads = texts.map(|(restarts, arrives)| {
        restarts.then(|| world.restart(A));
        world.send(A, B, "ok");
        let overhead = world.air.last().unwrap().overhead("ok");
        arrives.then(|| world.flush());
        overhead
    });
    assert_eq!(overheads, [21, 24, 24, 26, 21]);
}

#[test]
fn a_restored_app_awaits_the_gaps_of_those_whom_its_earlier_life_never_answered() {
    use harbor_client::Event;
    for (from, we_write_first, is_awaited) in [(C, false, true), (C, true, true), (A, false, false)] {
        let mut world = World::friends();
        world.restore(B, world.backup(B), true);
        world.take_air();
        if we_write_first {
            world.send(B, from, "hello");
            world.flush();
        }
        world.send(from, B, "lost");
        world.send(from, B, "prompt");
        let prompt = world.take_air().pop().unwrap();
        world.hand(B, &prompt);
        let awaited = Event::Awaited { from: world.card(from).key, positions: 1..2 };
        assert_eq!(world.history(B).contains(&awaited), is_awaited);
    }
}

#[test]
fn a_message_that_is_sealed_anew_fills_its_old_gap() {
    for restored in [A, B] {
        let mut world = World::friends();
        world.send(A, B, "first");
        let first = world.take_one();
        world.send(A, B, "second");
        world.flush();
        world.restore(restored, world.backup(restored), true);
        world.flush();
        assert_eq!(world.screen(B, A), ["first", "second"]);
        assert!(world.hand(B, &first), "the node may let go of it");
        world.wait(Draft::DEFAULT_LIFETIME * 2);
        assert_eq!(world.screen(B, A), ["first", "second"]);
    }
}

#[test]
fn no_gap_is_left_when_every_message_has_come() {
    for seed in 0..300 {
        let (mut world, mut rng) = (World::friends(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let restores = [rng.random_range(0..40), rng.random_range(0..80)];
        let mut sent = Vec::new();
        for step in 0..40 {
            if restores.contains(&step) {
                let who = rng.random_range(0..2);
                world.wait(secs(1));
                world.restore(who, world.backup(who), true);
            } else if rng.random() || world.air.is_empty() {
                sent.push(format!("text {step:02}"));
                world.send(A, B, &sent[sent.len() - 1]);
            } else {
                let parcel = world.air.remove(rng.random_range(0..world.air.len()));
                if rng.random_ratio(4, 5) {
                    world.hand(world.recipient(&parcel), &parcel);
                }
            }
        }
        world.calm(10);
        let mut screen = world.screen(B, A);
        screen.sort();
        assert_eq!(screen, sent, "seed {seed}");
    }
}

#[test]
fn a_text_from_before_a_restore_stands_above_those_after_it() {
    for (mut world, is_reversed) in
        [(World::friends(), false), (World::friends(), true), (World::strangers(2), true)]
    {
        world.send(A, B, "in the backup");
        let backup = world.backup(A);
        ["before", "just before"].into_iter().for_each(|text| _ = world.send(A, B, text));
        let mut slow = world.take_air();
        world.restore(A, backup, true);
        world.send(A, B, "after");
        world.flush();
        if is_reversed {
            slow.reverse();
        }
        slow.iter().for_each(|parcel| _ = world.hand(B, parcel));
        assert_eq!(world.screen(B, A), ["in the backup", "before", "just before", "after"]);
    }
}

#[test]
fn every_text_that_any_life_of_an_app_calls_delivered_is_shown_though_all_have_the_same_words() {
    for seed in 0..300 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = if rng.random() { World::friends() } else { World::strangers(3) };
        // Texts by radio are dated to 20 minutes.
        world.outlook = BUSY;
        let (mut backup, mut sent, mut delivered) = (world.backup(A), Vec::new(), BTreeSet::new());
        for _ in 0..40 {
            match rng.random_range(0..12) {
                0 => backup = world.backup(A),
                1 => world.restore(A, backup.clone(), false),
                2 => world.wait(secs(rng.random_range(0..120))),
                3..7 => sent.push(world.send(A, B, "ok")),
                _ if world.air.is_empty() => {}
                _ => {
                    let parcel = world.air.remove(rng.random_range(0..world.air.len()));
                    world.hand(world.recipient(&parcel), &parcel);
                }
            }
            delivered.extend(sent.iter().copied().filter(|&id| world.is_delivered(A, id)));
        }
        world.outlook = Outlook::Fast;
        world.calm(20);
        delivered.extend(sent.iter().copied().filter(|&id| world.is_delivered(A, id)));
        let shown = world.screen(B, A).iter().filter(|line| *line == "ok").count();
        assert!(
            (delivered.len()..=sent.len()).contains(&shown),
            "seed {seed}: {shown} {} {}",
            delivered.len(),
            sent.len()
        );
    }
}

/// Among so many lives, two are all but sure to choose the same one of a number's 65,536 boughs.
#[test]
fn the_texts_of_any_number_of_lives_open_without_their_sender() {
    let mut world = World::friends();
    let backup = world.backup(A);
    for life in 0..1500 {
        world.restore(A, backup.clone(), false);
        world.take_air();
        world.send(A, B, "hello");
        let text = world.take_one();
        assert!(world.hand(B, &text), "the text of life {life} does not open");
    }
}
