//! Messages that live longer than the default 72 hours.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_client::{Draft, Lateness};

use crate::world::*;

const HOUR: Duration = secs(3600);
const FORTNIGHT: Duration = secs(14 * 86_400);

#[test]
fn a_sender_hears_after_72_hours_that_nothing_is_confirmed_and_the_text_still_arrives() {
    for is_closed in [false, true] {
        let mut world = World::on_devices(0);
        let id = world.send_as(A, B, Class::Normal, "we are on the roof", FORTNIGHT);
        let parcel = world.take_one();
        for (hours, lateness) in
            [(71, Lateness::InTime), (2, Lateness::Unconfirmed), (240, Lateness::Unconfirmed)]
        {
            if is_closed {
                world.now += hours * HOUR;
                world.restart(A);
            } else {
                world.wait(hours * HOUR);
            }
            assert_eq!((world.lateness(A), world.fate(A, id)), (lateness, vec!["accepted 1".into()]));
        }
        world.hand(B, &parcel);
        world.calm(30);
        assert_eq!(world.fate(A, id), ["accepted 1", "delivered"]);
    }
}

#[test]
fn a_text_and_its_gap_both_end_with_the_fortnight() {
    let mut world = World::on_devices(0);
    world.send_as(A, B, Class::Normal, "lost", FORTNIGHT);
    world.take_air();
    world.send_as(A, B, Class::Normal, "next", FORTNIGHT);
    world.flush();
    world.wait(FORTNIGHT - HOUR);
    assert_eq!([A, B].map(|who| world.lateness(who)), [Lateness::Unconfirmed, Lateness::InTime]);
    world.wait(2 * HOUR);
    assert_eq!([A, B].map(|who| world.lateness(who)), [Lateness::Ended; 2]);
}

#[test]
fn a_text_that_lives_a_fortnight_is_no_longer() {
    let [usual, long] = [Draft::DEFAULT_LIFETIME, FORTNIGHT].map(|lifetime| {
        let mut world = World::on_devices(0);
        for _ in 0..3 {
            world.send_as(A, B, Class::Normal, "text", lifetime);
            world.wait(secs(5));
        }
        Vec::from_iter(world.take_air().iter().map(|parcel| parcel.overhead("text")))
    });
    assert_eq!(usual, long);
}
