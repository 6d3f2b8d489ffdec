//! An app goes back in time unawares, while messages that it has forgotten are still on their way.

use harbor_bundle::Class;
use harbor_bundle::app::Outlook;
use harbor_client::Draft;
use rand::{RngExt, SeedableRng};

use crate::world::*;

const WEEK_AND_MORE: u64 = 8 * 86_400;

fn count(world: &World, text: &str) -> usize {
    world.screen(B, A).iter().filter(|line| *line == text).count()
}

#[test]
fn a_forgotten_text_and_the_next_both_open_in_either_order_with_no_round_trip() {
    for (earlier, restarts, is_reversed) in
        [(0, false, false), (0, false, true), (0, true, false), (0, true, true), (1500, true, true)]
    {
        let mut world = World::friends();
        if restarts {
            world.restart(A);
        }
        for _ in 0..earlier {
            world.send(A, B, "earlier");
            world.flush();
        }
        let copy = world.backup(A);
        world.send(A, B, "forgotten");
        world.deposits.clear();
        world.restore(A, copy, false);
        world.send(A, B, "next");
        let mut parcels = world.take_air();
        if is_reversed {
            parcels.reverse();
        }
        world.restart(B);
        for parcel in parcels.iter().chain(&parcels) {
            assert!(world.hand(B, parcel));
        }
        assert_eq!(["forgotten", "next"].map(|text| count(&world, text)), [1, 1]);
    }
}

#[test]
fn so_do_they_where_both_lives_have_long_had_receipts() {
    let mut world = World::friends();
    let (copy, mut slow) = (world.backup(A), Vec::new());
    for life in ["first", "second"] {
        world.restore(A, copy.clone(), false);
        world.send(A, B, "hello");
        // Only one life's gets through, so that no receipt shows the restore.
        world.air.retain(|_| life == "second");
        world.flush();
        world.wait(secs(3600));
        world.take_air();
        world.send(A, B, life);
        slow.push(world.take_one());
    }
    slow.iter().rev().for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(world.screen(B, A), ["hello", "?", "first", "second"]);
}

#[test]
fn a_forgotten_text_opens_although_the_next_life_has_left_its_ratchet() {
    let mut world = World::friends();
    world.wait(secs(WEEK_AND_MORE));
    let copy = world.backup(A);
    (0..3).for_each(|_| _ = world.send(A, B, "forgotten"));
    let slow = world.take_air();
    world.restore(A, copy, false);
    for _ in 0..5 {
        world.send(A, B, "next");
        world.flush();
    }
    slow.iter().chain(&slow).for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(["forgotten", "next"].map(|text| count(&world, text)), [3, 5]);
}

#[test]
fn a_forgotten_text_opens_although_the_next_life_never_had_its_ratchet() {
    for mut world in [World::friends(), World::strangers(2)] {
        world.wait(secs(WEEK_AND_MORE));
        let copy = world.backup(A);
        world.send(A, B, "brings a new ratchet");
        world.flush();
        world.send(A, B, "forgotten");
        let slow = world.take_one();
        world.wait(secs(1));
        world.restore(A, copy, false);
        (0..3).for_each(|_| _ = world.send(A, B, "next"));
        world.kept.remove(&slow.envelope.id());
        world.calm(5);
        assert!(world.hand(B, &slow));
        assert_eq!(["forgotten", "next"].map(|text| count(&world, text)), [1, 3]);
    }
}

#[test]
fn a_forgotten_train_opens_after_the_next_one() {
    let mut world = World::friends();
    world.outlook = BUSY;
    let (copy, mut trains) = (world.backup(A), Vec::new());
    for life in ["first", "second"] {
        world.restore(A, copy.clone(), false);
        (0..3).for_each(|_| _ = world.send(A, B, life));
        trains.extend(world.trains.pop());
    }
    let singly = world.take_air();
    trains.iter().rev().for_each(|train| assert!(world.hand(B, train)));
    assert_eq!(["first", "second"].map(|text| count(&world, text)), [3, 3]);
    singly.iter().for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(world.screen(B, A).len(), 6);
}

#[test]
fn a_draft_that_was_copied_just_before_it_was_sealed_is_shown_once() {
    for first_comes in ["first", "second", "after the replacement"] {
        for mut world in [World::friends(), World::strangers(2)] {
            world.restart(A);
            let id = world.write(A, B, Class::Normal, b"once", Draft::DEFAULT_LIFETIME);
            let answers = world.step(A);
            let copy = world.backup(A);
            answers.into_iter().for_each(|answer| world.tell(A, answer));
            world.pump(A);
            let first = world.take_one();
            world.kept.clear();
            if first_comes == "first" {
                world.hand(B, &first);
            }
            world.restore(A, copy, false);
            if first_comes == "after the replacement" {
                world.take_air();
                world.restore(A, world.backup(A), true);
            }
            world.calm(5);
            world.hand(B, &first);
            assert_eq!(world.screen(B, A), ["once"], "{first_comes}");
            assert!(world.is_delivered(A, id));
        }
    }
}

#[test]
fn every_text_of_every_life_is_shown_once_in_whatever_order_they_come() {
    for seed in 0..500 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = if rng.random() { World::friends() } else { World::strangers(3) };
        world.wait(secs(WEEK_AND_MORE));
        let (mut copy, mut sent) = (world.backup(A), Vec::new());
        for step in 0..60 {
            match rng.random_range(0..14) {
                0 => copy = world.backup(A),
                1 => world.restore(A, copy.clone(), rng.random_ratio(1, 4)),
                2 => world.wait(secs(rng.random_range(0..120))),
                3 => world.outlook = if rng.random() { BUSY } else { Outlook::Fast },
                4..8 => {
                    sent.push(format!("text {step:02}"));
                    let class = if rng.random_ratio(1, 5) { Class::Emergency } else { Class::Normal };
                    world.send_as(A, B, class, &sent[sent.len() - 1], Draft::DEFAULT_LIFETIME);
                }
                _ if world.air.is_empty() => {}
                _ => {
                    let parcel = world.air.remove(rng.random_range(0..world.air.len()));
                    world.hand(world.recipient(&parcel), &parcel);
                }
            }
        }
        world.outlook = Outlook::Fast;
        world.calm(20);
        let mut screen = world.screen(B, A);
        screen.sort();
        assert_eq!(screen, sent, "seed {seed}");
    }
}

#[test]
fn a_text_that_outlasts_many_restores_leaves_no_gap() {
    for (restores, padding) in [(3, 0), (20, 0), (3, 199)] {
        let mut world = World::friends();
        let mut plain = vec![0; padding];
        blake3::Hasher::new().finalize_xof().fill(&mut plain);
        let slow = String::from_iter(plain.iter().map(|byte| char::from(b'!' + byte % 90)));
        world.send_as(A, B, Class::Emergency, &slow, Draft::DEFAULT_LIFETIME);
        for _ in 0..restores {
            world.wait(secs(1));
            world.restore(A, world.backup(A), true);
            world.send(A, B, "prompt");
            let prompt = world.take_air().pop().unwrap();
            world.hand(B, &prompt);
            world.take_air();
        }
        world.wait(secs(1));
        world.restore(A, world.backup(A), true);
        world.flush();
        world.wait(Draft::DEFAULT_LIFETIME * 2);
        assert_eq!(world.screen(B, A), [vec![slow], vec!["prompt".into(); restores]].concat());
    }
}

#[test]
fn a_draft_that_was_copied_just_before_it_was_sealed_is_shown_once_under_another_number() {
    let mut world = World::friends();
    world.restart(A);
    let ids = [b"four", b"once"].map(|text| world.write(A, B, Class::Normal, text, Draft::DEFAULT_LIFETIME));
    let answers = world.step(A);
    let (copy, now) = (world.backup(A), world.time(A));
    assert!(world.apps[A].cancel(now, ids[0]).unwrap());
    answers.into_iter().for_each(|answer| world.tell(A, answer));
    world.pump(A);
    world.flush();
    world.restore(A, copy, false);
    world.calm(5);
    assert_eq!(world.screen(B, A), ["four", "once"]);
}

#[test]
fn a_text_from_before_an_untold_restore_stands_above_those_after_it() {
    // Within one second, nothing tells which was first.
    for (pause_s, expected) in [(3, ["before", "after"]), (0, ["after", "before"])] {
        let mut world = World::friends();
        let copy = world.backup(A);
        world.send(A, B, "before");
        let before = world.take_one();
        world.wait(secs(pause_s));
        world.restore(A, copy, false);
        world.send(A, B, "after");
        world.flush();
        world.hand(B, &before);
        assert!(world.screen(B, A) == expected && world.dividers(B) == 1);
    }
}

#[test]
fn a_forgotten_text_opens_in_a_long_conversation_that_has_no_ratchet() {
    let mut world = World::strangers(2);
    world.outlook = BUSY;
    let first = world.send(A, B, "first");
    let oldest = world.take_one();
    world.hand(B, &oldest);
    for _ in 0..1400 {
        world.send(A, B, "earlier");
        // No offer gets through.
        world.air.retain(|parcel| parcel.is_message() || parcel.sender == Some(B));
        world.take_air().iter().for_each(|parcel| _ = world.hand(world.recipient(parcel), parcel));
    }
    let copy = world.backup(A);
    world.take_air();
    world.send(A, B, "forgotten");
    let slow = world.take_one();
    world.restore(A, copy, false);
    world.send(A, B, "next");
    world.flush();
    [&slow, &slow, &oldest].into_iter().for_each(|parcel| _ = world.hand(B, parcel));
    assert_eq!(["first", "forgotten", "next"].map(|text| count(&world, text)), [1; 3]);
    assert!(world.is_delivered(A, first));
}

#[test]
fn a_file_that_an_earlier_life_may_have_sent_is_refused_with_that_doubt() {
    let mut world = World::friends();
    world.move_to(A, None);
    let id = world.send_as(A, B, Class::Bulk, "photo", Draft::DEFAULT_LIFETIME);
    let copy = world.backup(A);
    world.move_to(A, Some(HOME));
    world.flush();
    world.refuses_bulk = true;
    // Its roster is out of reach.
    world.deposits.clear();
    world.restore(A, copy, false);
    world.calm(5);
    assert_eq!(world.screen(B, A), ["photo"]);
    let fresh = world.send_as(A, B, Class::Bulk, "video", Draft::DEFAULT_LIFETIME);
    let is_doubted = |id| world.history(A).contains(&harbor_client::Event::MayHaveGone { id });
    assert_eq!([id, fresh].map(is_doubted), [true, false]);
}

#[test]
fn other_words_under_a_forgotten_id_are_a_new_message() {
    let mut world = World::friends();
    let copy = world.backup(A);
    for text in ["12", "39"] {
        world.restore(A, copy.clone(), false);
        let (id, body) = (
            harbor_client::MessageId(41),
            harbor_client::Body::without_model(Class::Normal, text.as_bytes()),
        );
        let draft = Draft { id, to: world.card(B), body, lifetime: Draft::DEFAULT_LIFETIME };
        world.apps[A].send(world.now, draft).unwrap();
        world.pump(A);
        world.flush();
        assert_eq!(count(&world, text), 1);
    }
    world.calm(5);
    assert_eq!(world.screen(B, A), ["12", "39"]);
}

#[test]
fn texts_that_use_numbers_again_keep_their_order_below_those_of_earlier_lives() {
    let mut world = World::friends();
    let (copy, mut written) = (world.backup(A), Vec::new());
    for life in 0..3 {
        world.restore(A, copy.clone(), false);
        for text in (0..4).map(|number| format!("{life} {number}")) {
            world.send(A, B, &text);
            written.push(text);
        }
        let parcels = world.take_air();
        [1, 3, 0, 2].into_iter().for_each(|index| assert!(world.hand(B, &parcels[index])));
        world.take_air();
        world.wait(secs(30));
    }
    assert_eq!(world.screen(B, A), written);
}

#[test]
fn a_new_text_from_the_old_device_stays_at_the_end() {
    let mut world = World::friends();
    let phone = world.backup(A);
    world.restore(A, phone.clone(), true);
    world.send(A, B, "from the laptop");
    world.flush();
    world.wait(secs(30));
    world.restore(A, phone, false);
    world.send(A, B, "from the phone");
    world.flush();
    assert_eq!(world.screen(B, A), ["from the laptop", "from the phone"]);
}

#[test]
fn three_texts_that_use_numbers_again_keep_their_order_though_they_come_in_reverse() {
    let mut world = World::friends();
    let copy = world.backup(A);
    (0..3).for_each(|_| _ = world.send(A, B, "forgotten"));
    world.flush();
    world.wait(secs(30));
    world.restore(A, copy, false);
    ["one", "two", "three"].into_iter().for_each(|text| _ = world.send(A, B, text));
    world.take_air().iter().rev().for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(world.screen(B, A)[3..], ["one", "two", "three"]);
}

#[test]
fn a_file_that_an_earlier_life_sent_is_not_called_refused() {
    let mut world = World::friends();
    world.move_to(A, None);
    let id = world.send_as(A, B, Class::Bulk, "photo", Draft::DEFAULT_LIFETIME);
    let copy = world.backup(A);
    world.move_to(A, Some(HOME));
    world.flush();
    world.refuses_bulk = true;
    world.restore(A, copy, false);
    world.calm(5);
    assert_eq!(world.screen(B, A), ["photo"]);
    assert!(!world.fate(A, id).concat().contains("Overload"), "she is told that it was refused");
}

#[test]
fn a_file_that_an_earlier_life_was_refused_is_not_sent() {
    let mut world = World::friends();
    world.move_to(A, None);
    let id = world.send_as(A, B, Class::Bulk, "photo", Draft::DEFAULT_LIFETIME);
    let copy = world.backup(A);
    world.refuses_bulk = true;
    world.move_to(A, Some(HOME));
    world.refuses_bulk = false;
    for _ in 0..2 {
        world.restore(A, copy.clone(), false);
        world.calm(5);
        assert!(world.screen(B, A).is_empty(), "it is sent");
        assert!(world.fate(A, id).concat().starts_with("Overload"));
    }
}
