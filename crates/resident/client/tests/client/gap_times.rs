//! A gap turns missing when its message expires, whatever age the nodes give the message that reveals it.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_client::Draft;

use crate::world::*;

const HOUR: Duration = secs(3600);

/// The second of two messages, of which the first is lost.
fn after_a_loss(world: &mut World) -> Parcel {
    world.send(A, B, "lost");
    world.take_air();
    world.send(A, B, "next");
    world.take_one()
}

#[test]
#[should_panic(expected = "it is missing early")]
fn known_issue_an_overstated_age_makes_no_gap_missing_early() {
    let mut world = World::on_devices(0);
    let mut next = after_a_loss(&mut world);
    next.written = Instant::ZERO + (next.written - Instant::ZERO).saturating_sub(71 * HOUR);
    assert!(world.hand(B, &next));
    world.wait(3 * HOUR);
    assert_ne!(world.screen(B, A), ["-", "next"], "it is missing early");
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
#[should_panic(expected = "it is still pending")]
fn known_issue_a_gap_turns_missing_on_time_after_an_outage_of_two_days() {
    turns_missing_on_time_after(48 * HOUR);
}

#[test]
#[should_panic(expected = "it is missing early")]
fn known_issue_a_sender_who_is_a_day_slow_with_their_gateway_has_no_gap_called_missing_early() {
    let mut world = World::on_devices(0);
    (world.wrong_s[A], world.gateway_wrong_s) = (-86_400, -86_400);
    world.restart(A);
    let next = after_a_loss(&mut world);
    assert!(world.hand(B, &next));
    world.wait(60 * HOUR);
    assert_ne!(world.screen(B, A), ["-", "next"], "it is missing early");
}
