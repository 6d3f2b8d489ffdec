//! Texts that wait for a busy radio travel under one tag, and arrive as if each had come alone.

use harbor_bundle::Class;
use harbor_bundle::app::{Outlook, ToApp};
use harbor_client::{Discard, Draft};

use crate::world::*;

const TEXTS: [&str; 3] = ["We are at the school", "Bring water", ""];

/// The texts' own envelopes, and their train.
fn three_texts(world: &mut World) -> (Vec<Parcel>, Parcel) {
    world.outlook = BUSY;
    TEXTS.iter().for_each(|text| _ = world.send(A, B, text));
    (world.take_air(), world.trains.pop().unwrap())
}

#[test]
fn a_train_saves_each_later_texts_tag_and_its_receipt_settles_them_all() {
    let mut world = World::friends();
    let (texts, train) = three_texts(&mut world);
    let apart: usize = texts.iter().map(|text| text.envelope.sealed.len()).sum();
    assert_eq!(apart - train.envelope.sealed.len(), 2 * 20 - 2);
    world.outlook = Outlook::Fast;
    assert!(world.hand(B, &train));
    assert_eq!(world.screen(B, A), TEXTS);
    world.flush();
    assert!(world.kept.is_empty());
}

#[test]
fn texts_are_shown_once_in_whatever_order_they_and_their_train_come() {
    for has_ratchet in [true, false] {
        for order in [[3, 3, 0, 1, 2], [0, 3, 1, 2, 3], [1, 3, 0, 3, 2], [2, 3, 0, 1, 3]] {
            let mut world = if has_ratchet { World::friends() } else { World::strangers(2) };
            world.outlook = BUSY;
            for (from, to) in [(A, B), (B, A), (A, B)] {
                world.send(from, to, "Hello");
                world.flush();
            }
            let (mut parcels, train) = three_texts(&mut world);
            parcels.push(train);
            order.iter().for_each(|&place| _ = world.hand(B, &parcels[place]));
            assert_eq!(world.screen(B, A)[2..], TEXTS);
            assert_eq!(world.apps[B].stats().discards(Discard::Unopened), 0);
        }
    }
}

#[test]
fn a_train_carries_a_receipt_that_rides_on_any_of_its_texts() {
    for place in 0..TEXTS.len() {
        let mut world = World::friends();
        world.outlook = BUSY;
        world.wait(secs(600));
        world.send(B, A, "Where are you?");
        let question = world.take_one();
        world.wait(secs(10));
        for (number, text) in TEXTS.iter().enumerate() {
            assert!(number != place || world.hand(A, &question));
            world.send(A, B, text);
        }
        let train = world.trains.pop().unwrap();
        assert!(world.hand(B, &train));
        assert_eq!(world.screen(B, A), TEXTS);
        assert!(!world.kept.contains_key(&question.envelope.id()));
    }
}

#[test]
fn no_bit_of_a_train_can_be_changed_and_none_cut_off() {
    let mut world = World::friends();
    let (_, train) = three_texts(&mut world);
    let sealed = train.envelope.sealed.to_vec();
    let flipped = (0..8 * sealed.len()).map(|bit| {
        let mut altered = sealed.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        altered
    });
    for altered in flipped.chain((0..sealed.len()).map(|length| sealed[..length].to_vec())) {
        let mut forged = train.clone();
        forged.envelope.sealed = altered.into();
        assert!(!world.hand(B, &forged));
    }
    assert!(world.screen(B, A).is_empty());
}

#[test]
fn a_train_begins_after_whatever_has_left_or_is_no_text() {
    let mut world = World::friends();
    let (texts, _) = three_texts(&mut world);
    world.tell(A, ToApp::Departed { to: texts[1].envelope.to, last: texts[1].envelope.id() });
    world.send(A, B, "Four");
    let train = world.trains.pop().unwrap();
    world.hand(B, &train);
    assert_eq!(world.screen(B, A), ["?", "?", "", "Four"]);

    world.trains.clear();
    world.send_as(A, B, Class::Emergency, "Help", Draft::DEFAULT_LIFETIME);
    world.send(A, B, "Six");
    world.outlook = Outlook::Fast;
    world.send(A, B, "Seven");
    assert!(world.trains.is_empty());
}

#[test]
fn radios_find_the_cover_of_each_usual_envelope() {
    let mut world = World::friends();
    world.restart(A);
    let (texts, train) = three_texts(&mut world);
    world.send(A, C, TEXTS[0]);
    let first_contact = world.take_one();
    world.hand(B, &train);
    let words = TEXTS.map(|text| harbor_client::Body::pack(Class::Normal, text.as_bytes()).packed().len());
    let date = 2;
    let rests = [
        (&texts[1], date + words[1]),
        (&train, 2 + date + words.iter().sum::<usize>()),
        (&first_contact, date + words[0]),
        (&world.take_one(), 0),
    ];
    for (parcel, hidden) in rests {
        let (_, rest) = harbor_bundle::cover::Cover::of(&parcel.envelope).unwrap();
        assert_eq!(rest.len(), 16 + hidden);
    }
}

#[test]
fn nothing_before_the_tag_depends_on_the_senders_clock() {
    let [early, late] = [0, 3600].map(|wait_s| {
        let mut world = World::friends();
        world.wait(std::time::Duration::from_secs(wait_s));
        let (texts, train) = three_texts(&mut world);
        [&texts[0], &train].map(|it| harbor_bundle::cover::Cover::of(&it.envelope).unwrap().0)
    });
    assert_eq!(early, late);
}
