//! A gap turns missing when its message expires, whatever age the nodes give the message that reveals it.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Class, Instant};
use harbor_client::{Draft, Event, Lateness, OverdueBy};

use crate::world::*;

const HOUR: Duration = secs(3600);

/// The second of two messages, of which the first is lost.
fn after_a_loss(world: &mut World) -> Parcel {
    world.send(A, B, "lost");
    world.take_air();
    world.send(A, B, "next");
    world.take_one()
}

/// The same, if a node on its way has restarted.
fn after_a_loss_and_a_restart(world: &mut World) -> Parcel {
    Parcel { counted_from: None, ..after_a_loss(world) }
}

fn is_awaited_despite_an_overstated_age(mut world: World, meanwhile: Lateness) {
    let mut next = after_a_loss(&mut world);
    next.written = Instant::ZERO + (next.written - Instant::ZERO).saturating_sub(71 * HOUR);
    assert!(world.hand(B, &next));
    world.wait(Draft::DEFAULT_LIFETIME - HOUR / 2);
    assert_eq!(world.lateness(B), meanwhile);
    assert_ne!(world.screen(B, A), ["-", "next"], "it is missing early");
    world.wait(2 * HOUR);
    assert_eq!(world.screen(B, A), ["-", "next"]);
}

#[test]
fn an_overstated_age_makes_no_gap_missing_early() {
    for outlook in [Outlook::Fast, BUSY] {
        let mut world = World::on_devices(0);
        world.outlook = outlook;
        is_awaited_despite_an_overstated_age(world, Lateness::Untimed);
    }
}

#[test]
fn an_overstated_age_makes_no_gap_missing_early_between_wrong_clocks() {
    is_awaited_despite_an_overstated_age(World::on_devices(-7200), Lateness::Overdue(OverdueBy::Age));
}

/// An outage and a sender who is slow with their gateway give the recipient the same bytes.
#[test]
fn a_date_makes_a_gap_overdue_and_only_the_apps_own_count_ends_it() {
    for (slow_hours, outage_hours) in [(0, 10), (0, 24), (0, 48), (0, 65), (2, 0), (24, 0), (48, 0)] {
        let mut world = World::on_devices(0);
        let wrong_s = -3600 * i64::from(slow_hours);
        (world.wrong_s[A], world.gateway_wrong_s) = (wrong_s, wrong_s);
        world.restart(A);
        let next = after_a_loss_and_a_restart(&mut world);
        world.wait(outage_hours * HOUR);
        assert!(world.hand(B, &Parcel { written: world.now, ..next }));
        world.gateway_wrong_s = 0;
        world.restart(B);
        let (hours, presumed): (u32, _) = (slow_hours + outage_hours, Lateness::Presumed(OverdueBy::Date));
        for (wait_hours, lateness) in
            [(71 - hours, Lateness::Untimed), (2, presumed), (hours - 2, presumed), (2, Lateness::Ended)]
        {
            world.wait(wait_hours * HOUR);
            assert_eq!(world.lateness(B), lateness, "{slow_hours} {outage_hours}");
        }
        assert_eq!(world.history(B).iter().filter(|event| matches!(event, Event::Missing { .. })).count(), 1);
    }
}

#[test]
fn a_date_that_is_over_a_lifetime_off_only_labels_a_gap() {
    for (wrong_s, label) in
        [(-5 * 86_400, Lateness::Overdue(OverdueBy::Date)), (5 * 86_400, Lateness::Untimed)]
    {
        let mut world = World::on_devices(0);
        (world.wrong_s[A], world.gateway_wrong_s) = (wrong_s, wrong_s);
        world.restart(A);
        let next = after_a_loss_and_a_restart(&mut world);
        assert!(world.hand(B, &next));
        world.wait(71 * HOUR);
        assert_eq!(world.lateness(B), label);
        assert_eq!(world.screen(B, A), ["?", "next"]);
        world.wait(2 * HOUR);
        assert_eq!(world.screen(B, A), ["-", "next"]);
    }
}

/// The node that holds the second message is down for this long, and so counts no age.
fn turns_missing_on_time_after(outage: Duration) {
    let mut world = World::on_devices(0);
    let next = after_a_loss(&mut world);
    world.wait(outage);
    assert!(world.hand(B, &Parcel { written: world.now, ..next }));
    world.wait(Draft::DEFAULT_LIFETIME - outage + 2 * HOUR);
    assert_ne!(world.screen(B, A), ["?", "next"], "it is still pending");
    assert_eq!(world.screen(B, A), ["-", "next"]);
}

#[test]
fn a_gap_turns_missing_on_time_after_an_outage_of_hours() {
    [3, 35].into_iter().for_each(|hours| turns_missing_on_time_after(hours * HOUR));
}

#[test]
fn a_gap_turns_missing_on_time_after_an_outage_of_two_days() {
    turns_missing_on_time_after(48 * HOUR);
}

#[test]
fn a_gap_is_overdue_on_time_after_an_outage_though_its_senders_clock_is_in_doubt() {
    for wrong_s in [90, -90, 86_400, -400 * 86_400] {
        let mut world = World::on_devices(0);
        world.wrong_s[A] = wrong_s;
        world.restart(A);
        let next = after_a_loss(&mut world);
        world.wait(10 * HOUR);
        assert!(world.hand(B, &Parcel { written: world.now, ..next }));
        let overdue = Lateness::Overdue(OverdueBy::Date);
        for (hours, lateness) in [(61, Lateness::Untimed), (2, overdue), (8, overdue), (2, Lateness::Ended)] {
            world.wait(hours * HOUR);
            assert_eq!(world.lateness(B), lateness, "{wrong_s}");
        }
    }
}

/// B has confirmed a text, and has then gone back to before it.
fn after_a_forgotten_text() -> World {
    let mut world = World::friends();
    let backup = world.backup(B);
    let forgotten = world.send(A, B, "forgotten");
    world.flush();
    assert!(world.is_delivered(A, forgotten));
    world.restore(B, backup, true);
    world.take_air();
    world
}

fn is_awaited_for_its_lifetime(mut world: World) {
    world.wait(Draft::DEFAULT_LIFETIME - HOUR);
    assert_eq!(world.screen(B, A)[0], "?", "it is missing early");
    world.wait(3 * HOUR);
    assert_eq!(world.screen(B, A)[0], "-");
}

#[test]
fn a_text_that_a_restored_recipient_had_confirmed_is_not_missing_as_soon_as_a_brief_one_expires() {
    for order in [&[0][..], &[1], &[1, 0]] {
        let mut world = after_a_forgotten_text();
        ["one", "two"].into_iter().for_each(|text| _ = world.send_as(A, B, Class::Normal, text, secs(60)));
        let brief = world.take_air();
        order.iter().for_each(|&place| assert!(world.hand(B, &brief[place])));
        is_awaited_for_its_lifetime(world);
    }
}

#[test]
fn a_text_that_a_restored_recipient_had_confirmed_is_not_missing_with_a_cancelled_one() {
    let mut world = after_a_forgotten_text();
    let cancelled = world.send(A, B, "cancelled");
    world.take_air();
    assert!(world.apps[A].cancel(world.now, cancelled).unwrap());
    world.send(A, B, "next");
    let next = world.take_one();
    assert!(world.hand(B, &next));
    is_awaited_for_its_lifetime(world);
}

#[test]
fn a_gap_is_only_overdue_by_the_date_of_a_slow_sender_whose_gateway_has_a_neighbour_with_the_time() {
    let mut world = World::on_devices(0);
    (world.wrong_s[A], world.gateway_wrong_s) = (-86_400, -86_400);
    world.restart(A);
    world.hear_neighbours_clock(A);
    let next = after_a_loss_and_a_restart(&mut world);
    assert!(world.hand(B, &next));
    for (hours, lateness) in [(60, Lateness::Overdue(OverdueBy::Date)), (13, Lateness::Ended)] {
        world.wait(hours * HOUR);
        assert_eq!(world.lateness(B), lateness);
    }
}

/// No neighbour of that gateway has a later time, but running nodes have counted the whole age.
#[test]
fn a_sender_who_is_a_day_slow_with_their_gateway_has_no_gap_called_missing_early() {
    is_awaited_despite_a_slow_sender(Outlook::Fast);
}

#[test]
fn a_slow_senders_date_is_overruled_by_the_count_of_radios() {
    is_awaited_despite_a_slow_sender(BUSY);
}

fn is_awaited_despite_a_slow_sender(outlook: Outlook) {
    let mut world = World::on_devices(0);
    world.outlook = outlook;
    (world.wrong_s[A], world.gateway_wrong_s) = (-86_400, -86_400);
    world.restart(A);
    let next = after_a_loss(&mut world);
    assert!(world.hand(B, &next));
    world.wait(60 * HOUR);
    assert_ne!(world.screen(B, A), ["-", "next"], "it is missing early");
}

/// The reader would get the same bytes from a sender who was less fast, after a shorter outage.
#[test]
fn a_gap_that_no_date_or_whole_age_can_time_is_not_said_to_be_on_its_way() {
    let mut world = World::on_devices(0);
    (world.wrong_s[A], world.gateway_wrong_s) = (6 * 3600, 5 * 3600);
    world.restart(A);
    let next = after_a_loss(&mut world);
    world.wait(10 * HOUR);
    assert!(world.hand(B, &Parcel { written: world.now, ..next }));
    world.wait(64 * HOUR);
    assert_eq!(world.lateness(B), Lateness::Untimed);
    world.wait(9 * HOUR);
    assert_eq!(world.screen(B, A), ["-", "next"]);
}

#[test]
fn a_gap_is_not_missing_early_because_another_copy_wrote_with_a_short_lifetime() {
    let orders = (0..4usize.pow(4)).map(|code| [0, 2, 4, 6].map(|shift| code >> shift & 3));
    for order in orders.filter(|order| (0..4).all(|it| order.contains(&it))) {
        let mut world = World::friends();
        let backup = world.backup(A);
        let [long, brief] =
            [(Draft::DEFAULT_LIFETIME, "long", 2), (HOUR, "brief", 3)].map(|(lifetime, text, count)| {
                world.wait(secs(60));
                world.restore(A, backup.clone(), false);
                world.take_air();
                Vec::from_iter((0..count).map(|number| {
                    world.send_as(A, B, Class::Normal, &format!("{text} {number}"), lifetime);
                    world.take_air().pop().unwrap()
                }))
            });
        // Only the first of the long ones is held up.
        let texts = [&brief[2], &long[1], &brief[1], &brief[0]];
        order.into_iter().for_each(|it| assert!(world.hand(B, texts[it])));
        world.wait(10 * HOUR);
        let screen = world.screen(B, A);
        assert!(!screen.contains(&"-".into()), "it is missing early: {screen:?}, {order:?}");
    }
}

#[test]
fn a_gap_is_not_said_to_be_on_its_way_past_its_expiry_though_its_sender_and_her_gateway_are_fast() {
    for (is_off, hours) in [(true, 10), (true, 2), (false, 10)] {
        let mut world = World::on_devices(0);
        (world.wrong_s[A], world.gateway_wrong_s) = (5 * 3600, 5 * 3600);
        world.restart(A);
        let next = after_a_loss(&mut world);
        world.wait(hours * HOUR);
        assert!(world.hand(B, &Parcel { written: if is_off { world.now } else { next.written }, ..next }));
        world.wait((74 - hours) * HOUR);
        assert_ne!(
            world.lateness(B),
            Lateness::InTime,
            "it is still said to be on its way: {is_off} {hours}"
        );
    }
}

#[test]
fn a_short_restart_on_the_way_leaves_a_gap_on_its_way() {
    for outlook in [Outlook::Fast, BUSY] {
        let mut world = World::on_devices(0);
        world.outlook = outlook;
        let next = after_a_loss(&mut world);
        world.wait(HOUR);
        assert!(world.hand(B, &Parcel { written: next.written + secs(120), ..next }));
        world.wait(70 * HOUR);
        assert_eq!(world.lateness(B), Lateness::InTime);
    }
}
