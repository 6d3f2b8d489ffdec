//! When receipts leave, what they cover, and what happens when they are lost.

use harbor_bundle::app::Outlook;
use harbor_bundle::{Class, Kind};
use harbor_client::{Draft, Purpose};

use crate::world::*;

/// A's text reaches B after ten seconds on busy radios.
fn arrive_slowly(class: Class, lifetime_s: u64) -> (World, harbor_client::MessageId) {
    let mut world = World::friends();
    world.outlook = BUSY;
    world.wait(secs(3600));
    let id = world.send_as(A, B, class, "hello", secs(lifetime_s));
    world.wait(secs(10));
    let parcel = world.take_one();
    world.hand(B, &parcel);
    (world, id)
}

#[test]
fn on_busy_radios_one_receipt_of_17_bytes_covers_several_texts() {
    let (mut world, first) = arrive_slowly(Class::Normal, 259_200);
    let second = world.send(A, B, "again");
    world.wait(secs(100));
    world.flush();
    world.restart(B);
    assert!(world.air.is_empty());
    world.wait(secs(20 * 60));
    assert_eq!(world.air.iter().map(|parcel| parcel.envelope.sealed.len()).collect::<Vec<_>>(), [17]);
    world.flush();
    assert!(world.is_delivered(A, first) && world.is_delivered(A, second) && world.kept.is_empty());
}

#[test]
fn a_held_receipt_leaves_soon_after_the_fiber_returns() {
    let (mut world, id) = arrive_slowly(Class::Normal, 259_200);
    world.wait(secs(25));
    world.outlook = Outlook::Fast;
    world.wait(secs(25));
    world.flush();
    assert!(world.is_delivered(A, id));
}

#[test]
fn a_receipt_is_not_held_for_a_backlog_on_its_last_mile() {
    let (mut world, id) = arrive_slowly(Class::Normal, 259_200);
    world.outlook = Outlook::Slow { wait: secs(1000), is_last_mile: true };
    world.wait(secs(15));
    world.flush();
    assert!(world.is_delivered(A, id));
}

#[test]
fn a_receipt_rides_on_a_reply() {
    let (mut world, id) = arrive_slowly(Class::Normal, 259_200);
    world.send(B, A, "yes");
    let reply = world.take_one();
    assert_eq!(reply.overhead("yes"), 21 + 7);
    world.hand(A, &reply);
    assert!(world.is_delivered(A, id));
    world.wait(secs(3600));
    assert_eq!(world.apps[B].stats().sealed_bytes(Purpose::Receipt), 0);
}

#[test]
fn a_receipt_is_not_held_for_an_emergency_or_a_short_lifetime() {
    assert_eq!(arrive_slowly(Class::Emergency, 259_200).0.take_one().envelope.kind, Kind::UrgentReceipt);
    assert_eq!(arrive_slowly(Class::Normal, 1800).0.take_one().envelope.kind, Kind::Receipt);
}

#[test]
fn a_lost_receipt_is_made_up_for_by_a_duplicate_or_by_the_next_receipt() {
    for is_repeated in [true, false] {
        let mut world = World::friends();
        let id = world.send(A, B, "hello");
        let parcel = world.take_one();
        world.hand(B, &parcel);
        world.take_one();
        assert!(!world.is_delivered(A, id));
        if is_repeated {
            world.air.push(parcel);
        } else {
            world.send(A, B, "more");
        }
        world.flush();
        assert!(world.is_delivered(A, id));
    }
}

#[test]
fn a_late_receipt_follows_expired() {
    let mut world = World::friends();
    let id = world.send_as(A, B, Class::Normal, "hello", secs(30));
    world.wait(secs(40));
    world.restart(A);
    world.flush();
    assert_eq!(world.fate(A, id), ["accepted 1", "expired", "delivered"]);
}

#[test]
fn receipts_go_on_after_a_message_is_lost_for_good() {
    let mut world = World::friends();
    let lost = world.send_as(A, B, Class::Normal, "lost", secs(30));
    world.take_one();
    world.wait(secs(40));
    for _ in 0..50 {
        let id = world.send(A, B, "more");
        world.flush();
        assert!(world.is_delivered(A, id));
    }
    assert_eq!(world.fate(A, lost), ["accepted 1", "expired"]);
}

#[test]
fn a_receipt_that_no_node_saved_is_submitted_again() {
    let mut world = World::friends();
    let id = world.send(A, B, "hello");
    let parcel = world.take_one();
    world.saves = false;
    world.hand(B, &parcel);
    world.take_one();
    world.move_to(B, Some(HOME));
    world.flush();
    assert!(world.is_delivered(A, id));
}

#[test]
fn busy_radios_carry_no_handshake_for_hours() {
    let mut world = World::strangers(2);
    world.outlook = BUSY;
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    world.flush();
    world.send(A, B, "stuck in a queue");
    world.wait(secs(5 * 3600));
    assert!(world.apps.iter().all(|app| app.stats().sealed_bytes(Purpose::Handshake) == 0));
}

#[test]
fn a_long_backlog_brings_no_handshake_for_a_day() {
    let mut world = World::friends();
    world.outlook = Outlook::Slow { wait: secs(3600), is_last_mile: false };
    world.send(A, B, "stuck in a queue");
    world.take_one();
    world.wait(secs(23 * 3600));
    assert!(world.air.is_empty());
    world.wait(secs(8 * 3600));
    world.take_one();
}

#[test]
fn an_app_that_was_just_opened_holds_no_receipt() {
    for is_just_opened in [false, true] {
        let mut world = World::friends();
        world.outlook = BUSY;
        let ids = ["one", "two"].map(|text| world.send(A, B, text));
        let parcels = world.take_air();
        world.wait(secs(600));
        if is_just_opened {
            world.restart(B);
        }
        world.hand(B, &parcels[0]);
        assert_eq!(world.air.len(), usize::from(is_just_opened));
        world.wait(secs(330));
        world.hand(B, &parcels[1]);
        world.wait(secs(1200));
        assert_eq!(world.air.len(), 1 + usize::from(is_just_opened));
        world.flush();
        assert!(ids.iter().all(|&id| world.is_delivered(A, id)));
    }
}

#[test]
fn on_the_radios_a_receipt_is_sent_again_for_the_second_duplicate() {
    let mut world = World::friends();
    world.outlook = BUSY;
    let id = world.send(A, B, "hello");
    let parcel = world.take_one();
    let receipts = [(); 3].map(|()| {
        world.take_air();
        world.wait(secs(60));
        world.hand(B, &parcel);
        world.wait(secs(1200));
        world.air.len()
    });
    world.flush();
    assert!(receipts == [1, 0, 1] && world.is_delivered(A, id));
}

#[test]
fn on_idle_radios_a_duplicate_that_is_hours_old_gets_a_receipt() {
    let mut world = World::friends();
    world.outlook = Outlook::Slow { wait: secs(5), is_last_mile: false };
    let id = world.send(A, B, "hello");
    let parcel = world.take_one();
    for wait_s in [60, 7200] {
        world.take_air();
        world.wait(secs(wait_s));
        world.take_air();
        world.hand(B, &parcel);
        world.wait(secs(60));
    }
    world.flush();
    assert!(world.is_delivered(A, id));
}
