//! Check-ins, and the other parts that a body may have.

use std::collections::BTreeMap;

use harbor_bundle::Class;
use harbor_bundle::app::Outlook;
use harbor_client::{Body, CheckIn, Draft, Event, MessageId, Part, Position};
use rand::{RngExt, SeedableRng};

use crate::world::{A, B, BUSY, World, secs};

const SAFE: CheckIn = CheckIn { needs_supplies: false, replaces_need: false, people: 0 };
const NEED: CheckIn = CheckIn { needs_supplies: true, ..SAFE };

fn check_in(world: &mut World, check_in: CheckIn, words: &str) -> MessageId {
    let words = if words.is_empty() { Body::wordless() } else { Body::pack(Class::Normal, words.as_bytes()) };
    let id = world.write_body(A, B, words.with(Part::CheckIn(check_in)), Draft::DEFAULT_LIFETIME);
    world.pump(A);
    id
}

#[test]
fn every_check_in_without_words_has_one_length() {
    let mut world = World::friends();
    world.outlook = BUSY;
    for sent in [SAFE, NEED, CheckIn { people: 31, replaces_need: true, ..NEED }] {
        check_in(&mut world, sent, "");
        let parcel = world.take_one();
        assert_eq!(parcel.envelope.sealed.len(), 23);
        world.hand(B, &parcel);
        world.flush();
        let is_it = |it: &Event| matches!(it, Event::Shown { body, .. } if body.check_in() == Some(sent));
        assert!(world.history(B).iter().any(is_it));
    }
}

#[test]
fn parts_and_words_come_apart_again() {
    let parts = [
        Part::Name("Åse".into()),
        Part::Group(vec![0xFD; 3]),
        Part::Position(Position::new([-33.85678, 151.21529]).unwrap()),
        Part::Ask,
    ];
    for (words, plain) in
        [(Body::wordless(), &b""[..]), (Body::pack(Class::Normal, b"\xfd\x80"), b"\xfd\x80")]
    {
        let body = parts.iter().rev().cloned().fold(words, Body::with);
        assert_eq!((body.parts().unwrap(), body.unpack().unwrap()), (parts.to_vec(), plain.to_vec()));
    }
    assert!([[90.1, 0.0], [0.0, -181.0], [f64::NAN, 0.0]].into_iter().all(|it| Position::new(it).is_none()));
    assert!(!Body::without_model(Class::Emergency, &[b'x'; 199]).with(Part::Ask).fits());
}

#[test]
fn words_and_known_parts_are_read_beside_a_part_that_the_app_does_not_know() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Depth(u16);
    impl harbor_client::Tagged for Depth {
        const TAG: u8 = 0x7F;
    }

    let unknown = Part::Tagged { tag: 0x7E, bytes: vec![0xFD; 200] };
    let grown = Part::Tagged { tag: 0x7F, bytes: vec![9, 1, 2] };
    let body = Body::pack(Class::Normal, b"dry here").with(Part::CheckIn(NEED)).with(grown).with(unknown);
    assert_eq!(body.unpack().unwrap(), b"dry here");
    assert_eq!((body.check_in(), body.find()), (Some(NEED), Some(Depth(9))));
    assert_eq!(Body::wordless().with(Part::tagged(&Depth(9))).packed(), [0xFD, 0x7F, 1, 9]);

    let cut_short = Body::pack(Class::Normal, b"dry").with(Part::Tagged { tag: 0x7F, bytes: vec![0x80] });
    assert_eq!((cut_short.find::<Depth>(), cut_short.unpack().unwrap()), (None, b"dry".to_vec()));
}

#[test]
fn only_the_last_of_many_is_sent_and_its_reader_sees_no_gap() {
    for has_texts_between in [false, true] {
        let (mut world, mut expected) = (World::friends(), Vec::new());
        let ids = Vec::from_iter((0..9).map(|count| {
            if has_texts_between {
                world.send(A, B, "text");
                expected.push("text");
            }
            world.restart(A);
            check_in(&mut world, SAFE, &count.to_string())
        }));
        expected.push("8");
        world.take_air();
        assert_eq!(world.kept.len(), expected.len());
        world.calm(2);
        world.wait(secs(80 * 3600));
        assert_eq!(world.screen(B, A), expected);
        assert!(ids[..8].iter().all(|&id| world.fate(A, id)[1..] == ["replaced"]));
        assert!(world.is_delivered(A, ids[8]));
    }
}

#[test]
fn a_replaced_one_that_had_left_is_shown_once_in_its_place() {
    let mut world = World::friends();
    let first = check_in(&mut world, SAFE, "first");
    let late = world.take_one();
    check_in(&mut world, SAFE, "second");
    world.flush();
    assert_eq!(world.screen(B, A), ["second"]);
    (0..2).for_each(|_| _ = world.hand(B, &late));
    world.flush();
    assert_eq!(world.screen(B, A), ["first", "second"]);
    assert_eq!(world.fate(A, first), ["accepted 1", "replaced", "delivered"]);
}

#[test]
fn a_call_for_supplies_and_words_are_not_lost_to_a_bare_press() {
    for place in [None, Some(crate::world::HOME)] {
        let mut world = World::friends();
        world.move_to(A, place);
        let ids = [(NEED, "water"), (SAFE, "at the school"), (NEED, ""), (SAFE, ""), (SAFE, "")]
            .map(|(sent, words)| check_in(&mut world, sent, words));
        let replaced = |world: &World| ids.map(|id| world.fate(A, id).contains(&"replaced".into()));
        assert_eq!(replaced(&world), [false, false, false, true, false]);
        let ending = check_in(&mut world, CheckIn { replaces_need: true, ..SAFE }, "");
        assert_eq!(replaced(&world), [true, false, true, true, true]);
        check_in(&mut world, SAFE, "");
        assert!(!world.fate(A, ending).contains(&"replaced".into()), "they must hear that the need is over");
    }
}

#[test]
fn a_saved_one_stays_until_the_next_is_saved() {
    let mut world = World::friends();
    let first = check_in(&mut world, SAFE, "");
    world.saves = false;
    check_in(&mut world, SAFE, "");
    assert_eq!((world.fate(A, first), world.kept.len()), (vec!["accepted 1".into()], 2));
    world.saves = true;
    world.restart(A);
    assert_eq!((world.fate(A, first).len(), world.kept.len()), (2, 1));
}

/// Each of these check-ins is in a start of its own, and only the last one's envelope is left.
fn replace_twice(world: &mut World) -> Vec<crate::world::Parcel> {
    for words in ["one", "two", "old"] {
        world.restart(A);
        world.take_air();
        check_in(world, SAFE, words);
    }
    world.take_air()
}

#[test]
fn a_copy_of_an_app_takes_no_hidden_place_of_a_replaced_check_in() {
    for (outlook, is_old_first) in [BUSY, Outlook::Fast].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut world = World::friends();
        world.outlook = outlook;
        world.send(A, B, "shared");
        world.calm(1);
        let backup = world.backup(A);
        let old = replace_twice(&mut world);
        world.restore(A, backup, false);
        world.wait(secs(3600));
        world.take_air();
        check_in(&mut world, NEED, "new");
        let new = world.take_air();
        for parcel in if is_old_first { [old, new] } else { [new, old] }.concat() {
            world.hand(B, &parcel);
        }
        assert_eq!(world.screen(B, A), ["shared", "old", "new"]);
        assert_eq!(world.dividers(B), 1);
    }
}

#[test]
fn replaced_check_ins_hide_no_gap_of_another_copy() {
    let mut world = World::friends();
    let backup = world.backup(A);
    let old = replace_twice(&mut world);
    world.restore(A, backup, false);
    world.wait(secs(60));
    world.send(A, B, "lost");
    world.take_air();
    world.send(A, B, "new");
    world.flush();
    old.iter().for_each(|parcel| _ = world.hand(B, parcel));
    assert_eq!(world.screen(B, A), ["old", "?", "new"]);
}

#[test]
fn check_ins_of_very_many_starts_lengthen_no_emergency_and_fit_beside_any_body() {
    let mut world = World::friends();
    for _ in 0..130 {
        world.restart(A);
        world.take_air();
        check_in(&mut world, SAFE, "last");
    }
    let last = world.take_air().pop().unwrap();
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    assert!(world.take_one().overhead("help") < 40);
    let largest = Body::without_model(Class::Normal, &vec![b'x'; Class::Normal.largest_body_bytes() - 1]);
    world.write_body(A, B, largest, Draft::DEFAULT_LIFETIME);
    world.pump(A);
    assert!(world.take_one().envelope.is_within_limits());
    world.hand(B, &last);
    assert_eq!(world.screen(B, A), ["?", "?", "last"]);
}

#[test]
fn replaced_check_ins_leave_no_gap_among_the_texts_of_two_lives() {
    let mut world = World::friends();
    let backup = world.backup(A);
    for life in [&["text", "text", "safe"][..], &["safe", "safe", "text", "text", "text", "safe"]] {
        if !world.air.is_empty() {
            world.restore(A, backup.clone(), false);
        }
        for kind in life {
            let words = format!("{kind} {}", world.air.len());
            match *kind {
                "safe" => check_in(&mut world, SAFE, &words),
                _ => world.send(A, B, &words),
            };
            world.wait(secs(5));
        }
    }
    // All come but the two that were replaced.
    let sent = world.take_air();
    [0, 7, 6, 2, 8, 1, 5].into_iter().for_each(|place| assert!(world.hand(B, &sent[place])));
    world.calm(2);
    let screen = world.screen(B, A);
    assert!(!screen.contains(&"?".into()), "a gap is shown: {screen:?}");
}

fn cancel(world: &mut World, id: MessageId) {
    let bodies = BTreeMap::from_iter(world.history(A).iter().filter_map(|event| match event {
        Event::Queued { draft, .. } => Some((draft.id, draft.body.clone())),
        _ => None,
    }));
    world.apps[A].cancel_check_in(world.now, id, |id| bodies.get(&id).cloned()).expect("memory doesn't fail");
    world.pump(A);
}

#[test]
fn one_that_is_brought_back_is_awaited_again() {
    let mut world = World::friends();
    check_in(&mut world, SAFE, "first");
    let mistake = check_in(&mut world, SAFE, "oops");
    cancel(&mut world, mistake);
    world.take_air();
    world.send(A, B, "text");
    world.flush();
    assert_eq!(world.screen(B, A), ["?", "-", "text"]);
}

#[test]
fn whatever_is_replaced_or_cancelled_the_rest_is_shown_in_order() {
    for seed in (0..300).chain([5728]) {
        let (mut world, rng) = (World::friends(), &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        world.outlook = if rng.random() { BUSY } else { Outlook::Fast };
        let mut sent = Vec::new();
        for _ in 0..40 {
            let words = format!("{:02}", sent.len());
            match rng.random_range(0..12) {
                0..4 => {
                    let kind = CheckIn {
                        needs_supplies: rng.random_bool(0.3),
                        replaces_need: rng.random_bool(0.3),
                        people: 0,
                    };
                    sent.push(check_in(&mut world, kind, &words));
                }
                4 => sent.push(world.send(A, B, &words)),
                5 | 6 if !sent.is_empty() => {
                    cancel(&mut world, sent[sent.len().saturating_sub(rng.random_range(1..4))])
                }
                7 | 8 => world.move_to(A, rng.random_bool(0.5).then_some(crate::world::HOME)),
                9 => world.restart(A),
                _ if world.air.is_empty() || world.at[A].is_none() => {}
                _ => {
                    let parcel = world.air.remove(rng.random_range(0..world.air.len()));
                    world.hand(world.recipient(&parcel), &parcel);
                    world.air.retain(|_| rng.random_bool(0.7));
                }
            }
        }
        world.outlook = Outlook::Fast;
        world.move_to(A, Some(crate::world::HOME));
        world.send(A, B, "last");
        world.calm(10);
        let screen = world.screen(B, A);
        let is_sound =
            screen.iter().filter(|it| *it != "-").is_sorted_by(|a, b| a < b) && !screen.contains(&"?".into());
        assert!(is_sound && !world.was_warned(B), "seed {seed}: {screen:?}");
        for (place, sent) in sent.into_iter().enumerate() {
            let is_given_up = world.history(A).iter().rev().find_map(|event| match *event {
                Event::Replaced { id } | Event::Cancelled { id } if id == sent => Some(true),
                Event::Revived { id } if id == sent => Some(false),
                _ => None,
            });
            let is_shown = screen.contains(&format!("{place:02}")) && world.is_delivered(A, sent);
            assert!(is_shown || is_given_up == Some(true), "seed {seed}: {place} is not in {screen:?}");
        }
    }
}
