//! What a restored app says of the messages that its backup lacks.

use std::collections::BTreeSet;

use bytes::Bytes;
use harbor_bundle::Class;
use harbor_bundle::app::{ToApp, ToNode, URGENT_PAGES, list_page, may_list_any};
use harbor_client::{Draft, Event, MessageId, Trust};
use rand::{RngExt, SeedableRng};

use crate::world::{A, B, C, HOME, World, secs};

/// Those that A's app now says have expired.
fn reported(world: &World) -> Vec<MessageId> {
    let mut ids = Vec::new();
    for event in world.history(A) {
        if let Event::Forgotten { id, holds, .. } = *event {
            assert_ne!(ids.contains(&id), holds, "it is said twice");
            ids.retain(|&it| it != id);
            ids.extend(holds.then_some(id));
        }
    }
    ids
}

fn hand_back(world: &mut World, pieces: Vec<Bytes>) {
    pieces.into_iter().for_each(|piece| world.tell(A, ToApp::Deposit(piece)));
    world.pump(A);
}

#[test]
fn a_restored_sender_is_told_of_a_lost_text_that_her_backup_lacks() {
    for (to, is_told) in [(B, true), (B, false), (C, true), (C, false)] {
        let mut world = World::on_devices(0);
        let backup = world.backup(A);
        let id = world.send(A, to, "lost");
        world.take_air();
        world.restore(A, backup, is_told);
        world.flush();
        world.wait(Draft::DEFAULT_LIFETIME - secs(60));
        world.restart(A);
        assert_eq!(reported(&world), []);
        world.wait(secs(120));
        world.restart(A);
        assert_eq!(reported(&world), [id], "she is told nothing");
        let is_for_them = |it: &Event| matches!(it, Event::Forgotten { to: key, label, .. } if *key == world.card(to).key && *label != id);
        assert!(world.history(A).iter().any(is_for_them));
        assert_eq!(world.history(A).contains(&Event::WentBack), !is_told);
    }
}

#[test]
fn a_message_follows_the_page_that_lists_it_and_an_emergency_has_a_page_apart() {
    for class in [Class::Normal, Class::Emergency] {
        let mut world = World::friends();
        world.write(A, B, class, b"help", Draft::DEFAULT_LIFETIME);
        let (now, app, mut order) = (world.now, &mut world.apps[A], Vec::new());
        for _ in 0..2 {
            app.drive(now).unwrap();
            while let Some(packet) = app.poll_packet() {
                match packet {
                    ToNode::Admit { request, .. } => {
                        app.handle_packet(now, ToApp::Admitted { request }).unwrap()
                    }
                    ToNode::Deposit { sealed, .. } if may_list_any(&sealed) => order.push(list_page(&sealed)),
                    ToNode::Submit(_) => order.push(None),
                    _ => {}
                }
            }
        }
        assert_eq!(order, [Some(if class == Class::Normal { 0 } else { URGENT_PAGES.start }), None]);
    }
}

#[test]
fn an_app_that_only_restarts_and_moves_recalls_nothing() {
    let mut world = World::on_devices(0);
    world.send(A, B, "text");
    let stale = world.deposits[&A].clone();
    world.flush();
    world.restart(A);
    hand_back(&mut world, stale);
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    assert!(reported(&world).is_empty() && !world.history(A).contains(&Event::WentBack));
}

#[test]
fn a_late_receipt_takes_the_report_back() {
    let mut world = World::friends();
    let backup = world.backup(A);
    let id = world.send(A, B, "slow");
    let text = world.take_one();
    assert!(world.hand(B, &text));
    let receipt = world.take_one();
    world.restore(A, backup, true);
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    assert_eq!(reported(&world), [id]);
    world.hand(A, &receipt);
    assert_eq!(reported(&world), []);
}

#[test]
fn a_stale_roster_leaves_no_report_whether_it_comes_first_or_last() {
    for is_first in [true, false] {
        let mut world = World::friends();
        let backup = world.backup(A);
        world.send(A, B, "delivered");
        let mut rosters = [world.deposits[&A].clone(), Vec::new()];
        world.flush();
        rosters[1] = world.deposits.remove(&A).unwrap();
        rosters.rotate_left(usize::from(!is_first));
        world.restore(A, backup, true);
        for roster in rosters {
            hand_back(&mut world, roster);
            world.wait(Draft::DEFAULT_LIFETIME * 2);
        }
        assert_eq!(reported(&world), []);
    }
}

#[test]
fn a_report_lifts_no_block_that_the_backup_lacks() {
    let mut world = World::friends();
    let (backup, key) = (world.backup(A), world.card(C).key);
    world.send(A, C, "lost");
    world.apps[A].set_trust(world.now, &key, Trust::Blocked).unwrap();
    world.pump(A);
    world.take_air();
    world.restore(A, backup, true);
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    world.send(C, A, "unwanted");
    world.flush();
    assert!(world.screen(A, C).is_empty());
}

#[test]
fn just_those_that_never_came_are_reported_whatever_came_before_or_after_the_restores() {
    for seed in 0..300 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = if rng.random() { World::friends() } else { World::strangers(3) };
        (0..rng.random_range(0..3)).for_each(|_| _ = world.send(A, B, "old"));
        world.flush();
        let (backup, mut lost, mut slow) = (world.backup(A), Vec::new(), Vec::new());
        for _ in 0..rng.random_range(1..8) {
            let id = world.send(A, rng.random_range(B..=C), "text");
            match rng.random_range(0..3) {
                0 => lost.extend(world.take_air().iter().any(|it| it.is_message()).then_some(id)),
                1 => slow.extend(world.take_air()),
                _ => world.flush(),
            }
        }
        for _ in 0..rng.random_range(1..3) {
            world.wait(secs(1));
            world.restore(A, backup.clone(), true);
        }
        world.move_to(A, Some(HOME));
        world.air.extend(slow);
        world.flush();
        world.wait(Draft::DEFAULT_LIFETIME + secs(30));
        let mut reported = reported(&world);
        reported.sort();
        assert_eq!(reported, lost, "seed {seed}");
    }
}

#[test]
fn every_text_of_a_flood_is_reported_though_its_app_is_lost_at_once() {
    let mut world = World::friends();
    let backup = world.backup(A);
    let ids = BTreeSet::from_iter((0..1000).map(|_| world.send(A, B, "text")));
    let list_bytes = world.deposits[&A].iter().map(bytes::Bytes::len).max().unwrap();
    assert!(list_bytes < 6000, "{list_bytes}");
    world.restore(A, backup, true);
    world.wait(Draft::DEFAULT_LIFETIME);
    assert_eq!(BTreeSet::from_iter(reported(&world)), ids);
}

#[test]
fn every_text_of_a_flood_of_over_1024_is_reported() {
    for count in [1024, 1025, 5000] {
        let mut world = World::friends();
        let backup = world.backup(A);
        (0..count).for_each(|_| _ = world.send(A, B, "text"));
        world.restore(A, backup, true);
        world.wait(Draft::DEFAULT_LIFETIME * 2);
        assert_eq!(reported(&world).len(), count, "some expire in silence");
    }
}

#[test]
fn old_texts_stay_listed_while_thousands_come_and_go_after_them() {
    let mut world = World::strangers(3);
    let (backup, mut lost) = (world.backup(A), BTreeSet::new());
    for round in 0..3 {
        lost.extend((0..70).map(|_| world.send(A, C, "lost")));
        world.take_air();
        for _ in 0..(1024 - 70) * usize::from(round < 2) {
            world.send(A, B, "shown");
            world.flush();
        }
    }
    world.restore(A, backup, true);
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    assert_eq!(BTreeSet::from_iter(reported(&world)), lost);
}

#[test]
fn texts_of_many_lives_that_each_wrote_before_it_attached_are_all_reported() {
    let mut world = World::friends();
    let (backup, mut lost) = (world.backup(A), BTreeSet::new());
    for _ in 0..8 {
        world.move_to(A, None);
        world.restore(A, backup.clone(), true);
        world.move_to(A, None);
        lost.extend((0..20).map(|_| world.send(A, B, "text")));
        world.move_to(A, Some(HOME));
        world.take_air();
        world.wait(secs(1));
    }
    world.restore(A, backup, true);
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    assert_eq!(BTreeSet::from_iter(reported(&world)), lost);
}

#[test]
fn receipts_that_come_after_a_restore_settle_a_list_of_many_pages() {
    let mut world = World::friends();
    let backup = world.backup(A);
    (0..200).for_each(|_| _ = world.send(A, B, "text"));
    world.take_air().iter().for_each(|text| _ = world.hand(B, text));
    world.restore(A, backup, true);
    world.flush();
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    assert_eq!(reported(&world), []);
}

#[test]
fn no_one_wrong_clock_brings_a_report_early() {
    const DAYS: i64 = 4 * 86_400;
    for [before, after] in [
        [(0, -DAYS), (0, 0)],
        [(-DAYS, 0), (0, 0)],
        [(0, 0), (DAYS, 0)],
        [(0, 0), (0, DAYS)],
        [(0, DAYS), (0, 0)],
    ] {
        let mut world = World::on_devices(0);
        (world.wrong_s[A], world.gateway_wrong_s) = before;
        world.restart(A);
        let backup = world.backup(A);
        let id = world.send(A, B, "lost");
        (world.wrong_s[A], world.gateway_wrong_s) = after;
        world.restore(A, backup, true);
        world.wait(Draft::DEFAULT_LIFETIME - secs(60));
        assert_eq!(reported(&world), [], "{before:?} {after:?}");
        world.wait(Draft::DEFAULT_LIFETIME);
        assert_eq!(reported(&world), [id]);
    }
}

#[test]
fn a_spare_keeps_no_report_of_what_the_phone_saw_delivered() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.send(A, B, "delivered");
    let (phone, text) = (world.backup(A), world.take_one());
    world.restore(A, backup, true);
    world.wait(Draft::DEFAULT_LIFETIME / 2);
    let spare = world.backup(A);
    world.restore(A, phone, true);
    world.air = vec![text];
    world.flush();
    world.wait(Draft::DEFAULT_LIFETIME);
    world.restore(A, spare, false);
    world.wait(secs(600));
    assert_eq!(reported(&world), []);
}

/// The app is lost as soon as the receipts of a flood have come.
fn after_a_confirmed_flood(has_lost_one: bool) -> Vec<MessageId> {
    let mut world = World::friends();
    let backup = world.backup(A);
    let lost = has_lost_one.then(|| world.send(A, C, "lost"));
    world.take_air();
    (0..40).for_each(|_| _ = world.send(A, B, "text"));
    world.flush();
    world.restore(A, backup, true);
    world.take_air();
    world.wait(Draft::DEFAULT_LIFETIME * 2);
    reported(&world).into_iter().filter(|&id| Some(id) != lost).collect()
}

#[test]
fn nothing_is_reported_once_a_flood_has_all_been_confirmed() {
    assert_eq!(after_a_confirmed_flood(false), []);
}

#[test]
fn no_text_of_a_flood_is_reported_that_was_confirmed_in_its_apps_last_minute() {
    assert!(after_a_confirmed_flood(true).is_empty(), "a delivered text is reported");
}
