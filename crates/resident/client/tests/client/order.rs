//! Exactly once, in order, with gaps that are pending and then missing.

use harbor_bundle::Class;
use harbor_client::{Discard, Draft};
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::world::*;

#[test]
fn a_message_is_shown_on_arrival_behind_a_gap_that_fills_later() {
    let mut world = World::friends();
    world.send_as(A, B, Class::Bulk, "photo", Draft::DEFAULT_LIFETIME);
    let photo = world.take_one();
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    world.flush();
    assert_eq!(world.screen(B, A), ["?", "help"]);
    world.restart(B);
    assert!(world.hand(B, &photo) && world.hand(B, &photo));
    assert_eq!(world.screen(B, A), ["photo", "help"]);
    assert_eq!(world.apps[B].stats().discards(Discard::Duplicate), 1);
}

#[test]
fn a_short_lived_gap_is_missing_on_time_though_a_node_counted_no_age() {
    for (lost_s, outage_s) in [(60, 2300), (1800, 1900)] {
        let mut world = World::friends();
        world.send_as(A, B, Class::Normal, "lost", secs(lost_s));
        world.take_air();
        world.send_as(A, B, Class::Normal, "later", secs(1800));
        let later = world.take_one();
        world.wait(secs(outage_s));
        world.hand(B, &Parcel { written: world.now, ..later });
        world.wait(secs(60));
        assert_eq!(world.screen(B, A), ["-", "later"]);
    }
}

#[test]
fn a_gap_is_missing_at_its_own_expiry_and_not_that_of_the_message_after_it() {
    for (lost_s, later_s, pause_s) in
        [(600, 259_200, 0), (259_200, 600, 0), (259_200, 259_200, 90_000), (600, 600, 700)]
    {
        let mut world = World::friends();
        world.send_as(A, B, Class::Normal, "lost", secs(lost_s));
        let lost = world.take_one();
        world.wait(secs(pause_s));
        world.take_air();
        world.send_as(A, B, Class::Normal, "later", secs(later_s));
        world.flush();
        if lost_s > pause_s {
            world.wait(secs(lost_s - pause_s - 1));
            assert_eq!(world.screen(B, A), ["?", "later"]);
        }
        world.restart(B);
        world.wait(secs(60 + lost_s / 50));
        assert_eq!(world.screen(B, A), ["-", "later"]);
        world.hand(B, &lost);
        assert_eq!(world.screen(B, A), ["lost", "later"]);
    }
}

#[test]
fn a_message_inside_a_gap_brings_forward_the_expiry_of_what_is_before_it() {
    let mut world = World::friends();
    for lifetime_s in [100, 100, 200_000, 200_000] {
        world.send_as(A, B, Class::Normal, "text", secs(lifetime_s));
    }
    let parcels = world.take_air();
    world.hand(B, &parcels[3]);
    world.hand(B, &parcels[1]);
    world.wait(secs(162));
    assert_eq!(world.screen(B, A), ["-", "text", "?", "text"]);
}

#[test]
fn thousands_open_in_any_order_with_the_first_one_lost() {
    for mut world in [World::friends(), World::strangers(2)] {
        let mut texts: Vec<_> = (0..3000).map(|i| i.to_string()).collect();
        let ids: Vec<_> = texts.iter().map(|text| world.send(A, B, text)).collect();
        let mut parcels = world.take_air().split_off(1);
        parcels.extend_from_within(..500);
        parcels.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        for batch in parcels.chunks(20) {
            batch.iter().for_each(|parcel| world.tell(B, world.delivery(parcel)));
            world.pump(B);
        }
        // Each opens at the first try, and a duplicate is tried only once about 1,000 others have come since.
        let (mut firsts, mut tries) = (std::collections::BTreeMap::new(), 0);
        for parcel in &parcels {
            let count = firsts.len();
            let first = *firsts.entry(parcel.envelope.id()).or_insert(count);
            tries += u64::from(first == count || count - first > 900);
        }
        assert!((2999..=tries).contains(&world.apps[B].stats().decryptions));
        world.flush();
        texts[0] = "?".into();
        assert_eq!(world.screen(B, A), texts);
        assert_eq!(world.kept.len(), 1);
        assert!(!world.is_delivered(A, ids[0]) && world.is_delivered(A, ids[2999]));
    }
}

#[test]
fn both_sides_may_make_first_contact_at_once() {
    let mut world = World::strangers(2);
    let ids = [world.send(A, B, "a1"), world.send(B, A, "b1")];
    world.flush();
    world.send(A, B, "a2");
    world.send(B, A, "b2");
    assert!(world.air.iter().all(|parcel| parcel.envelope.sealed.len() <= 26));
    world.flush();
    assert_eq!([world.screen(B, A), world.screen(A, B)], [["a1", "a2"], ["b1", "b2"]]);
    assert!(world.is_delivered(A, ids[0]) && world.is_delivered(B, ids[1]) && !world.was_warned(A));
}

#[test]
fn messages_from_before_several_renewals_still_open() {
    let mut world = World::strangers(2);
    let mut late = Vec::new();
    for _ in 0..3 {
        world.send_as(A, B, Class::Normal, "late", secs(40 * 86_400));
        late.push(world.take_one());
        world.send(A, B, "prompt");
        world.flush();
        world.wait(secs(8 * 86_400));
        world.take_air();
    }
    late.iter().for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(world.screen(B, A), ["late", "prompt"].repeat(3));
    assert!(!world.was_warned(B));
}

#[test]
fn stuck_messages_keep_their_keys_and_places_through_any_number_of_handshakes() {
    let mut world = World::friends();
    let mut stuck = Vec::new();
    for round in 0..9 {
        world.send(A, B, &round.to_string());
        stuck.push(world.take_one());
        world.wait(secs(90 << round));
        world.flush();
    }
    stuck.iter().rev().for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(world.screen(B, A), (0..9).map(|round| round.to_string()).collect::<Vec<_>>());
    assert!(!world.was_warned(A));
}

#[test]
fn a_gap_of_any_length_is_one_event() {
    let mut world = World::friends();
    for _ in 0..5000 {
        world.write(A, B, Class::Normal, b"x", Draft::DEFAULT_LIFETIME);
    }
    world.pump(A);
    let (last, before) = (world.take_air().pop().unwrap(), world.history(B).len());
    world.hand(B, &last);
    world.wait(secs(73 * 3600));
    assert_eq!(world.history(B).len() - before, 3, "pending, shown and missing");
    assert_eq!(world.screen(B, A).len(), 5000);
}
