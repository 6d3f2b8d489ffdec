//! Clocks that are wrong in ways that a gateway can't at once disprove, and time that is found out late.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::{Class, Instant};
use harbor_client::{Draft, Event, Lateness, MessageId, OverdueBy};
use harbor_region::{Plan, Region};

use crate::world::*;

const DAY: i64 = 86_400;

fn last_age(world: &World, who: usize) -> Duration {
    let age = |event: &Event| if let Event::Shown { age, .. } = event { Some(*age) } else { None };
    world.history(who).iter().rev().find_map(age).expect("something is shown")
}

/// A sends two messages, and the second overtakes the first. Returns how old it looks.
fn overtake(world: &mut World) -> Duration {
    world.send(A, B, "slow");
    world.take_air();
    world.send(A, B, "prompt");
    world.flush();
    world.wait(secs(5));
    last_age(world, B)
}

/// Everything is switched off for this many days, and then the gateway starts.
fn switch_off(world: &mut World, days: i64) {
    world.now += secs((days * DAY) as u64);
    world.gateway_started = world.now;
}

#[test]
fn a_clock_that_is_set_forward_while_the_app_is_closed_and_its_gateway_restarts_dates_nothing() {
    for (who, step_s) in [(A, 3600), (A, DAY), (A, 5 * DAY), (B, 3600), (B, 2 * DAY), (B, 5 * DAY)] {
        let mut world = World::on_devices(0);
        (world.wrong_s[who], world.gateway_started) = (step_s, world.now);
        world.restart(who);
        assert!(overtake(&mut world) < secs(2), "{who} {step_s}");
        assert_eq!(world.screen(B, A), ["?", "prompt"]);
    }
}

#[test]
fn a_sender_whose_gateway_is_as_wrong_as_they_are_has_no_gap_called_missing_at_once() {
    for outlook in [harbor_bundle::app::Outlook::Fast, BUSY] {
        for wrong_s in [3600, 6 * 3600, 5 * DAY, -5 * DAY] {
            let mut world = World::on_devices(0);
            (world.wrong_s[A], world.gateway_wrong_s, world.outlook) = (wrong_s, wrong_s, outlook);
            world.restart(A);
            let age = overtake(&mut world);
            assert!(age < secs(2) || wrong_s.abs() > DAY, "{wrong_s} {age:?}");
            assert_eq!(world.screen(B, A), ["?", "prompt"], "{wrong_s}");
        }
    }
}

#[test]
fn no_time_passes_before_the_plan_was_signed() {
    for (is_closed, days_off) in [(true, 0), (false, 0), (true, 4)] {
        let mut world = World::strangers(2);
        let node = "node = [{ name = 'quay', kind = 'gateway', x_km = 0, y_km = 0, storage_mib = 16 }]";
        let mut plan = Plan::unkeyed(Region::parse(node).unwrap());
        plan.serial = (world.now - Instant::ZERO).as_secs();
        (world.plan, world.wrong_s, world.gateway_wrong_s) =
            (Some(Arc::new(plan)), vec![-5 * DAY; 2], -5 * DAY);
        world.restart(A);
        let id = world.send(A, B, "the road is open");
        switch_off(&mut world, days_off);
        (world.wrong_s[A], world.gateway_wrong_s) = (0, 0);
        if is_closed {
            world.restart(A)
        } else {
            world.move_to(A, Some(HOME))
        }
        assert_eq!(world.fate(A, id).contains(&"expired".into()), days_off > 0);
    }
}

#[test]
fn a_clock_that_was_once_fast_makes_no_expiry_later() {
    for fast_s in [365 * DAY, 2 * DAY] {
        let mut world = World::on_devices(0);
        world.wrong_s[A] = fast_s;
        world.restart(A);
        world.wrong_s[A] = 0;
        let id = world.send(A, B, "are you there?");
        switch_off(&mut world, 4);
        world.restart(A);
        assert_eq!(world.fate(A, id), ["accepted 1", "expired"], "{fast_s}");
    }
}

#[test]
fn a_fast_clock_and_a_slow_one_that_are_put_right_expire_nothing() {
    for fast_s in [3600, 365 * DAY] {
        for wrong_s in [(fast_s, -5 * DAY), (-5 * DAY, fast_s)] {
            let mut world = World::on_devices(0);
            (world.wrong_s[A], world.gateway_wrong_s) = wrong_s;
            world.restart(A);
            let id = world.send(A, B, "are you there?");
            (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (0, 0, world.now);
            world.restart(A);
            assert_eq!(world.fate(A, id), ["accepted 1"], "{wrong_s:?}");
            world.wait(Draft::DEFAULT_LIFETIME + secs(60));
            assert_eq!(world.fate(A, id).last().map(String::as_str), Some("expired"), "{wrong_s:?}");
        }
    }
}

#[test]
fn a_step_back_that_no_gateway_bears_out_expires_nothing_when_it_is_undone() {
    let mut world = World::on_devices(0);
    world.gateway_wrong_s = -5 * DAY;
    world.restart(A);
    world.wrong_s[A] = -4 * DAY;
    let id = world.send(A, B, "are you there?");
    (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (0, 0, world.now);
    world.restart(A);
    assert_eq!(world.fate(A, id), ["accepted 1"]);
}

#[test]
fn a_message_that_was_spared_the_days_of_a_closed_app_is_awaited_as_long() {
    let mut world = World::on_devices(0);
    world.saves = false;
    world.send_as(A, B, Class::Bulk, "photo", Draft::DEFAULT_LIFETIME);
    world.saves = true;
    switch_off(&mut world, 4);
    [A, B].into_iter().for_each(|who| world.restart(who));
    world.take_air();
    world.send(A, B, "here is the roof");
    world.flush();
    world.wait(Draft::DEFAULT_LIFETIME - secs(60));
    assert_eq!(world.screen(B, A), ["?", "here is the roof"]);
    world.wait(secs(7200));
    assert_eq!(world.screen(B, A), ["-", "here is the roof"]);
}

#[test]
fn what_has_expired_in_an_old_backup_leaves_no_gap() {
    let mut world = World::on_devices(0);
    world.send(A, B, "one");
    let lasting = world.send_as(A, B, Class::Normal, "two", secs(30 * DAY as u64));
    world.send(A, B, "three");
    let backup = world.backup(A);
    world.flush();
    switch_off(&mut world, 4);
    world.restart(B);
    world.restore(A, backup, true);
    world.send(A, B, "my new laptop");
    world.calm(3);
    assert_eq!(world.screen(B, A), ["one", "two", "three", "my new laptop"]);
    assert!(world.is_delivered(A, lasting));
    assert_eq!(world.history(A).iter().filter(|event| matches!(event, Event::Restored { .. })).count(), 1);
}

#[test]
fn a_clock_that_is_put_back_while_the_app_is_closed_leaves_a_text_overdue_by_the_gateways() {
    let mut world = World::on_devices(0);
    world.wrong_s[A] = 2 * DAY;
    world.restart(A);
    world.send(A, B, "are you there?");
    switch_off(&mut world, 4);
    world.wrong_s[A] = 0;
    world.restart(A);
    assert_eq!(world.lateness(A), Lateness::Overdue(OverdueBy::Gateway));
}

/// Both ends of a lost text are told the same.
fn assert_both(world: &World, lateness: Lateness) {
    assert_eq!([A, B].map(|who| world.lateness(who)), [lateness; 2]);
    assert_eq!(world.screen(B, A), [if lateness.is_reported() { "-" } else { "?" }, "prompt"]);
}

/// No steady clock counts the four days.
#[test]
fn a_phone_that_opens_out_of_reach_says_at_once_what_is_overdue_until_a_gateway_disproves_it() {
    let mut world = World::on_devices(0);
    overtake(&mut world);
    for who in [A, B] {
        world.move_to(who, None);
        world.wrong_s[who] = 4 * DAY;
        world.restart(who);
    }
    assert_both(&world, Lateness::Overdue(OverdueBy::Device));
    [A, B].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
    assert_both(&world, Lateness::InTime);
}

#[test]
fn nothing_expires_when_a_clock_that_was_found_slow_and_a_slower_gateway_are_put_right() {
    let mut world = World::on_devices(0);
    let set = |world: &mut World, device_days: i64, gateway_days: i64| {
        (world.gateway_wrong_s, world.gateway_started) = (gateway_days * DAY, world.now);
        for who in [A, B] {
            world.wrong_s[who] = device_days * DAY;
            world.restart(who);
        }
        world.wait(secs(5));
    };
    switch_off(&mut world, 30);
    set(&mut world, -4, 0);
    set(&mut world, -4, -5);
    overtake(&mut world);
    set(&mut world, 0, 0);
    assert_both(&world, Lateness::Overdue(OverdueBy::Device));
}

#[test]
fn a_label_follows_the_clocks_and_a_text_is_sent_until_its_lifetime_has_been_counted() {
    let mut world = World::on_devices(0);
    overtake(&mut world);
    let both = OverdueBy::DeviceAndGateway;
    for (device_days, gateway_days, lateness) in [
        (4, 0, Lateness::Overdue(OverdueBy::Device)),
        (0, 0, Lateness::InTime),
        (0, 4, Lateness::Overdue(OverdueBy::Gateway)),
        (0, 0, Lateness::InTime),
        (4, 4, Lateness::Presumed(both)),
        (0, 4, Lateness::Overdue(OverdueBy::Gateway)),
        (0, 0, Lateness::InTime),
    ] {
        (world.gateway_wrong_s, world.gateway_started) = (gateway_days * DAY, world.now);
        world.kept.clear();
        for who in [A, B] {
            world.wrong_s[who] = device_days * DAY;
            world.restart(who);
        }
        assert_both(&world, lateness);
        let ages = Vec::from_iter(world.kept.values().map(|parcel| world.now - parcel.written));
        assert!(matches!(ages[..], [age] if age < secs(60)), "{ages:?}");
        world.wait(secs(1));
    }
    world.wait(Draft::DEFAULT_LIFETIME);
    assert_both(&world, Lateness::Ended);
    assert!(world.kept.is_empty());
}

/// The gateways' clocks advance by no less than the device's, but none ever reads what the device's does.
#[test]
fn a_slow_gateway_that_is_put_right_does_not_bear_out_a_device_that_is_set_ahead() {
    for (slow_days, ahead_days) in [(19_000, 365), (5, 4), (4, 4)] {
        for is_closed in [false, true] {
            let mut world = World::on_devices(0);
            (world.gateway_wrong_s, world.gateway_started) = (-slow_days * DAY, world.now);
            [A, B].into_iter().for_each(|who| world.restart(who));
            overtake(&mut world);
            [A, B].into_iter().for_each(|who| world.move_to(who, None));
            (world.gateway_wrong_s, world.gateway_started) = (0, world.now);
            for who in [A, B] {
                world.wrong_s[who] = ahead_days * DAY;
                if is_closed {
                    world.restart(who)
                } else {
                    world.pump(who)
                }
                world.move_to(who, Some(HOME));
            }
            assert_both(&world, Lateness::Overdue(OverdueBy::DeviceAndGateway));
        }
    }
}

/// All is as if the device had slept for two hours.
#[test]
fn a_device_that_is_set_ahead_between_two_gateways_calls_a_text_overdue_and_delivers_it() {
    let mut world = World::on_devices(0);
    let id = world.send_as(A, B, Class::Normal, "the road is open", secs(1800));
    world.move_to(A, None);
    (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (7200, 7200, world.now);
    (world.air, world.kept) = Default::default();
    world.move_to(A, Some(harbor_region::NodeId(1)));
    assert_eq!(world.lateness(A), Lateness::Presumed(OverdueBy::DeviceAndGateway));
    world.flush();
    assert!(world.screen(B, A) == ["the road is open"] && world.is_delivered(A, id));
}

/// After so many days off, a device and its gateway are five days slow. They are put right as both restart.
fn slow_together(days_off: i64) -> (World, harbor_client::MessageId) {
    let mut world = World::on_devices(0);
    switch_off(&mut world, days_off);
    world.now += secs(1);
    (world.wrong_s[A], world.gateway_wrong_s) = (-5 * DAY, -5 * DAY);
    world.restart(A);
    let id = world.send(A, B, "the road is open");
    world.take_air();
    (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (0, 0, world.now);
    world.restart(A);
    (world, id)
}

#[test]
fn no_time_passes_when_two_clocks_return_to_a_time_that_they_had_agreed_on() {
    let (world, _) = slow_together(0);
    assert_eq!(world.lateness(A), Lateness::Overdue(OverdueBy::Device));
}

#[test]
fn a_text_arrives_although_clocks_that_were_slow_together_say_that_it_has_expired() {
    let (mut world, id) = slow_together(30);
    assert_eq!(world.lateness(A), Lateness::Presumed(OverdueBy::DeviceAndGateway));
    (world.air, world.kept) = Default::default();
    world.restart(A);
    world.calm(1);
    assert_eq!(world.screen(B, A), ["the road is open"]);
    assert!(world.is_delivered(A, id) && world.kept.is_empty());
}

#[test]
fn a_draft_that_has_lain_in_a_closed_app_is_overdue_and_still_goes() {
    let mut world = World::on_devices(0);
    world.move_to(A, None);
    world.restart(A);
    let id = world.send(A, B, "are you there?");
    switch_off(&mut world, 4);
    world.restart(A);
    assert_eq!(world.lateness(A), Lateness::Overdue(OverdueBy::Device));
    world.move_to(A, Some(HOME));
    world.flush();
    assert_eq!(world.fate(A, id), ["accepted 1", "delivered"]);
}

/// The age with which B has been shown each text, in hours.
fn hours_told(world: &World) -> Vec<u64> {
    let age = |event: &Event| if let Event::Shown { age, .. } = event { Some(age.as_secs()) } else { None };
    world.history(B).iter().filter_map(age).map(|age_s| (age_s + 1800) / 3600).collect()
}

fn outages() -> impl Iterator<Item = (harbor_bundle::app::Outlook, i64)> {
    let outlooks = [BUSY, harbor_bundle::app::Outlook::Fast].into_iter();
    outlooks.flat_map(|outlook| [2, 3, 4, 10, 11, 400].map(|days| (outlook, days)))
}

#[test]
fn a_text_whose_app_was_off_for_days_has_its_true_age_and_its_first_envelope() {
    for (outlook, days) in outages() {
        let mut world = World::on_devices(0);
        world.outlook = outlook;
        (0..8).for_each(|_| _ = world.send(A, B, "the road is open"));
        let envelopes = std::mem::take(&mut world.kept);
        world.take_air();
        switch_off(&mut world, days);
        [A, B].into_iter().for_each(|who| world.restart(who));
        assert!(world.kept.keys().eq(envelopes.keys()));
        world.flush();
        assert_eq!(hours_told(&world), [days as u64 * 24; 8], "{outlook:?}");
    }
}

#[test]
fn a_text_that_lay_for_days_on_a_node_that_was_off_has_its_true_age() {
    for (outlook, days) in outages() {
        for class in [Class::Normal, Class::Emergency] {
            let mut world = World::on_devices(0);
            world.outlook = outlook;
            world.send_as(A, B, class, "the road is open", Draft::DEFAULT_LIFETIME);
            let parcel = world.take_one();
            switch_off(&mut world, days);
            world.restart(B);
            world.hand(B, &Parcel { written: world.now, ..parcel });
            assert_eq!(hours_told(&world), [days as u64 * 24], "{outlook:?} {class:?}");
        }
    }
}

#[test]
fn two_slow_clocks_that_a_neighbour_disputed_expire_nothing_when_they_are_put_right() {
    let mut world = World::on_devices(0);
    switch_off(&mut world, 30);
    (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (-5 * DAY, -5 * DAY, world.now);
    world.restart(A);
    world.hear_neighbours_clock(A);
    let id = world.send(A, B, "are you there?");
    world.wait(secs(5));
    (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (0, 0, world.now);
    world.restart(A);
    assert_eq!(world.fate(A, id), ["accepted 1"]);
    world.wait(Draft::DEFAULT_LIFETIME + secs(60));
    assert_eq!(world.fate(A, id).last().map(String::as_str), Some("expired"));
}

#[test]
fn an_app_that_has_missed_some_time_and_trusts_no_clock_says_so_until_a_gateway_has_counted_it() {
    for (is_restored, wrong_s, lateness) in
        [(true, 0, Lateness::Untimed), (false, -3600, Lateness::Untimed), (false, 0, Lateness::InTime)]
    {
        let mut world = World::on_devices(0);
        world.send(A, B, "are you there?");
        world.move_to(A, None);
        (world.now, world.wrong_s[A]) = (world.now + secs(600), wrong_s);
        world.restore(A, world.backup(A), is_restored);
        assert_eq!(world.lateness(A), Lateness::InTime, "a gateway may be about to answer");
        world.wait(secs(15));
        assert_eq!(world.lateness(A), lateness);
        world.move_to(A, Some(HOME));
        assert_eq!(world.lateness(A), Lateness::InTime);
    }
}

/// With no gateway, and put back to just after she wrote one text that a node has saved and one that none has.
fn put_back_after(hours: u64, boot: u64, wrong_s: i64, is_told: bool) -> (World, [MessageId; 2]) {
    let mut world = World::on_devices(0);
    world.device_boot = Some(1);
    world.restart(A);
    let saved = world.send(A, B, "are you there?");
    world.move_to(A, None);
    let draft = world.send(A, C, "and you?");
    let backup = world.backup(A);
    (world.now, world.wrong_s[A]) = (world.now + secs(3600 * hours), wrong_s);
    world.device_boot = Some(boot);
    world.restore(A, backup, is_told);
    world.wait(secs(15));
    (world, [saved, draft])
}

#[test]
fn an_app_that_is_put_back_within_one_boot_reports_an_expiry_on_time() {
    for (boot, wrong_s) in [(1, 0), (1, -3600), (1, -400 * 86_400), (2, -3 * 3600)] {
        let (mut world, [saved, _]) = put_back_after(71, boot, wrong_s, true);
        assert_eq!(world.lateness(A), if boot == 1 { Lateness::InTime } else { Lateness::Untimed });
        world.wait(secs(3600));
        assert_eq!(world.fate(A, saved).contains(&"expired".into()), boot == 1, "{wrong_s}");
    }
}

#[test]
fn the_time_since_the_boot_ends_no_draft() {
    let (mut world, [saved, draft]) = put_back_after(100, 1, 0, false);
    assert!(world.fate(A, saved).contains(&"expired".into()));
    world.move_to(A, Some(HOME));
    world.flush();
    assert!(world.is_delivered(A, draft));
}

/// Its wall clock is then ahead of what it has counted.
#[test]
fn a_virtual_machine_that_was_paused_still_cannot_time_a_message() {
    assert_eq!(put_back_after(1, 1, 3600, true).0.lateness(A), Lateness::Untimed);
}
