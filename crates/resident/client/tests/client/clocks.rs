//! Devices whose wall clocks step, while the app runs and while it is closed, and when things were written.

use std::time::Duration;

use harbor_bundle::app::{Outlook, ToApp};
use harbor_bundle::{Class, Whereabouts};
use harbor_client::{Draft, Event};
use harbor_region::NodeId;

use crate::world::*;

const DAY: i64 = 86_400;
const STEPS: [i64; 6] = [-4000 * DAY, -5 * DAY, -7200, 7200, 5 * DAY, 4000 * DAY];
const HOUR: Duration = secs(3600);

/// Each size of step, from a right clock and back to one, with the app running and closed, and with a
/// gateway that stays up and one that restarts. The test gets a world, and what makes the step.
fn every_step(test: impl Fn(World, &dyn Fn(&mut World, usize))) {
    for (step_s, flags) in STEPS.into_iter().flat_map(|step_s| (0..8).map(move |flags| (step_s, flags))) {
        let [is_correction, is_closed, restarts_gateway] = [1, 2, 4].map(|flag| flags & flag != 0);
        println!(
            "{step_s} s, correction {is_correction}, closed {is_closed}, gateway restarts {restarts_gateway}"
        );
        let world = World::on_devices(if is_correction { -step_s } else { 0 });
        test(world, &|world, who| {
            world.wrong_s[who] += step_s;
            if restarts_gateway {
                world.gateway_started = world.now;
            }
            if is_closed { world.restart(who) } else { world.pump(who) }
        });
    }
}

fn last_age(world: &World, who: usize) -> Duration {
    let age = |event: &Event| if let Event::Shown { age, .. } = event { Some(*age) } else { None };
    world.history(who).iter().rev().find_map(age).expect("something is shown")
}

#[test]
fn no_step_expires_or_releases_a_fresh_message() {
    every_step(|mut world, step| {
        let saved = world.send(A, B, "saved");
        world.take_air();
        world.move_to(A, None);
        let draft = world.send_as(A, B, Class::Emergency, "draft", Draft::DEFAULT_LIFETIME);
        step(&mut world, A);
        world.wait(secs(5));
        world.move_to(A, Some(HOME));
        assert!(
            world.kept.len() == 2 && world.air.iter().all(|parcel| world.now - parcel.written < secs(10))
        );
        world.flush();
        assert_eq!(
            [saved, draft].map(|id| world.fate(A, id)),
            [["accepted 1", "delivered"], ["accepted 2", "delivered"]]
        );
        assert!(last_age(&world, B) < secs(10));
    });
}

#[test]
fn no_step_moves_an_expiry_a_gap_or_a_held_receipt() {
    every_step(|mut world, step| {
        world.outlook = BUSY;
        let lost = world.send_as(A, B, Class::Normal, "lost", 10 * HOUR);
        world.take_air();
        let later = world.send(A, B, "later");
        world.wait(secs(10));
        world.flush();
        [A, B].into_iter().for_each(|who| step(&mut world, who));
        world.air.retain(|parcel| !parcel.is_message());
        world.wait(4 * HOUR);
        world.flush();
        assert!(world.is_delivered(A, later));
        world.wait(6 * HOUR - secs(60));
        assert_eq!(
            (world.fate(A, lost), world.screen(B, A)),
            (vec!["accepted 1".into()], vec!["?".into(), "later".into()])
        );
        world.wait(secs(120));
        assert_eq!(world.fate(A, lost), ["accepted 1", "expired"]);
        assert_eq!(world.screen(B, A), ["-", "later"]);
    });
}

#[test]
fn notes_rise_through_any_step() {
    every_step(|mut world, step| {
        world.move_to(A, Some(NodeId(7)));
        step(&mut world, A);
        world.move_to(A, Some(NodeId(8)));
        let mut stamps: Vec<_> =
            world.attaches.iter().filter_map(|attach| Some(attach.note?.stamp_ms)).collect();
        stamps.dedup();
        assert!(matches!(stamps[..], [first, second] if first < second));
    });
}

#[test]
fn a_restored_app_recovers_whatever_the_clock_of_its_forgotten_life_said() {
    every_step(|mut world, step| {
        let backup = world.backup(A);
        world.move_to(A, Some(NodeId(7)));
        let forgotten = world.attaches.last().and_then(|attach| attach.note).unwrap();
        world.wait(secs(8 * DAY as u64));
        world.send(B, A, "forgotten");
        world.send(A, B, "one");
        world.flush();
        step(&mut world, A);
        world.at[A] = Some(HOME);
        world.restore(A, backup, true);
        world.tell(A, ToApp::LaterNote(Box::new(forgotten)));
        world.pump(A);
        let latest: Whereabouts = world.attaches.last().and_then(|attach| attach.note).unwrap();
        assert!(latest.at == HOME && latest.stamp_ms > forgotten.stamp_ms && !world.apps[A].is_displaced());
        let ids = [(A, world.send(A, B, "two")), (B, world.send(B, A, "new"))];
        world.calm(5);
        assert!(ids.into_iter().all(|(who, id)| world.is_delivered(who, id)));
    });
}

#[test]
fn days_with_the_app_closed_count_once_a_gateway_bears_them_out() {
    for (restarts_gateway, resets_clock) in [(false, false), (true, false), (false, true)] {
        let mut world = World::on_devices(0);
        let saved = world.send(A, B, "saved");
        world.move_to(A, None);
        let draft = world.send(A, B, "draft");
        world.take_air();
        world.now += secs(20 * DAY as u64);
        world.gateway_started = if restarts_gateway { world.now } else { world.gateway_started };
        world.wrong_s[A] = if resets_clock { -4000 * DAY } else { 0 };
        [A, B].into_iter().for_each(|who| world.restart(who));
        world.move_to(A, Some(HOME));
        world.flush();
        // Wall clocks alone end nothing.
        assert_eq!(
            world.fate(A, saved),
            ["accepted 1", "expired", "delivered"][..2 + usize::from(restarts_gateway)]
        );
        assert!(world.is_delivered(A, draft));
        assert!(resets_clock || last_age(&world, B).as_secs().abs_diff(20 * DAY as u64) <= 1);
    }
}

/// The age with which a message is shown that lay for five hours on a node that was down.
fn age_after_an_outage(world: &mut World, class: Class) -> Duration {
    world.send_as(A, B, class, "leaving the house now", Draft::DEFAULT_LIFETIME);
    let parcel = world.take_one();
    world.wait(5 * HOUR);
    world.hand(B, &Parcel { written: parcel.written + secs(5 * 3600 - 100), ..parcel });
    last_age(world, B)
}

#[test]
fn the_time_of_writing_is_true_after_hours_on_a_node_that_was_down() {
    for (outlook, class, error_s) in [
        (Outlook::Fast, Class::Normal, 1),
        (Outlook::Fast, Class::Emergency, 1),
        (BUSY, Class::Emergency, 1),
        (BUSY, Class::Bulk, 1),
        (BUSY, Class::Normal, 1200),
    ] {
        let mut world = World::on_devices(0);
        world.outlook = outlook;
        // It has come back with the time at which it lost power.
        (world.gateway_wrong_s, world.gateway_started) = (-5 * 3600, world.now);
        world.restart(B);
        let age = age_after_an_outage(&mut world, class);
        assert!((5 * HOUR - secs(error_s)..=5 * HOUR).contains(&age), "{age:?}");
    }
}

#[test]
fn with_a_wrong_clock_at_either_end_the_age_is_what_the_nodes_counted() {
    for (step_s, who) in STEPS.into_iter().flat_map(|step_s| [(step_s, A), (step_s, B)]) {
        for is_closed in [false, true] {
            let mut world = World::on_devices(0);
            world.wrong_s[who] = step_s;
            if is_closed {
                world.restart(who)
            } else {
                world.pump(who)
            }
            assert_eq!(age_after_an_outage(&mut world, Class::Normal), secs(100));
        }
    }
}

#[test]
fn a_backup_does_not_vouch_for_the_clock_of_the_device_that_it_is_restored_to() {
    let mut world = World::on_devices(0);
    (world.wrong_s[A], world.gateway_started) = (7200, world.now);
    world.restore(A, world.backup(A), true);
    world.flush();
    assert_eq!(age_after_an_outage(&mut world, Class::Normal), secs(100));
}
