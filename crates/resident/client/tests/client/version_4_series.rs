//! `series_of_version_4.bin` has 63 stories that release 0.4.0 played between two apps, most of them with restores of
//! either, told or not. Each ends with mail, trains, receipts and handshakes on their way. It never changes.

use harbor_bundle::Class;
use harbor_bundle::app::Outlook;
use harbor_client::{Body, Event, RecordKey, Storage};
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::version_1::{Sample, load};
use crate::world::*;

/// With B's lines by position, and all that A wrote.
type Story = (Sample, Vec<String>, Vec<String>);

/// The records of A among [`World::friends`], as release 0.4.0 wrote them.
pub fn friend_of_version_4() -> Phone {
    let records: Vec<(RecordKey, Vec<u8>)> =
        postcard::from_bytes(include_bytes!("friend_of_version_4.bin")).unwrap();
    let mut phone = Phone::default();
    phone.commit(records.into_iter().map(|(key, value)| (key, Some(value))).collect(), &[]).unwrap();
    phone
}

fn stories() -> Vec<Story> {
    postcard::from_bytes(include_bytes!("series_of_version_4.bin")).unwrap()
}

fn upgraded((sample, lines, _): &Story) -> World {
    let mut world = load(World::strangers(2), &postcard::to_allocvec(sample).unwrap());
    let (from, mut history) = (world.card(A).key, Vec::new());
    for (pos, line) in (1..).zip(lines) {
        history.push(match line.as_str() {
            "?" => Event::Pending { from, positions: pos..pos + 1 },
            "" => Event::Vacant { from, positions: pos..pos + 1 },
            text => {
                Event::Shown { from, pos, body: Body::pack(Class::Normal, text.as_bytes()), age: secs(0) }
            }
        });
    }
    world.apps[B].storage_mut().history.splice(..0, history);
    world
}

#[test]
fn every_text_is_shown_once_and_settled_and_later_ones_stand_below() {
    for (index, story) in stories()[..62].iter().enumerate() {
        for seed in 0..12 {
            let (mut world, mut written) = (upgraded(story), story.2.clone());
            let on_the_way = world.take_air();
            [A, B].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
            // Either app may be restored before anything has come, so that old messages are sealed again.
            [A, B]
                .into_iter()
                .filter(|&who| seed % 3 == who)
                .for_each(|who| world.restore(who, world.backup(who), true));
            world.wait(secs(10));
            let id = world.send(A, B, "upgraded");
            world.air.extend(on_the_way.clone());
            world.air.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed as u64));
            world.outlook = Outlook::Fast;
            world.calm(20);
            world.air = on_the_way;
            world.flush();
            written.push("upgraded".into());
            let mut screen = world.screen(B, A);
            screen.sort();
            assert_eq!(screen, written, "story {index}, seed {seed}");
            assert!(world.is_delivered(A, id) && world.kept.is_empty(), "story {index}, seed {seed}");

            let id = world.send(A, B, "last");
            world.flush();
            assert!(
                world.is_delivered(A, id) && world.screen(B, A).ends_with(&["last".into()]),
                "story {index}, seed {seed}"
            );
        }
    }
}

#[test]
fn with_no_restore_every_text_is_in_its_place() {
    for story in &stories()[..12] {
        let mut world = upgraded(story);
        [A, B].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
        world.send(A, B, "upgraded");
        world.air.reverse();
        world.flush();
        assert_eq!(world.screen(B, A), [&story.2[..], &["upgraded".into()]].concat());
        assert!(!world.was_warned(A) && !world.was_warned(B) && world.kept.is_empty());
    }
}

#[test]
fn the_line_for_mail_that_did_not_open_goes_and_the_mail_comes() {
    let mut world = upgraded(&stories()[62]);
    assert!(world.screen(B, A).is_empty() && world.history(B).contains(&Event::Unopened));
    [A, B].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
    world.flush();
    assert_eq!(world.screen(B, A), ["locked"]);
}

#[test]
fn what_is_written_after_the_upgrade_stands_last_and_adds_no_divider() {
    for (index, story) in stories().iter().enumerate() {
        let play = |texts: &[&str]| {
            let mut world = upgraded(story);
            [A, B].into_iter().for_each(|who| world.move_to(who, Some(HOME)));
            for text in texts {
                world.send(A, B, text);
            }
            // The last overtakes all.
            world.air.rotate_right(texts.len().min(1));
            world.calm(20);
            world
        };
        let (texts, silent) = (["one", "two", "three"], play(&[]));
        let world = play(&texts);
        let screen = world.screen(B, A);
        assert_eq!(screen[silent.screen(B, A).len()..], texts, "story {index}: {screen:?}");
        assert!(world.dividers(B) == 0 || silent.dividers(B) > 0, "story {index}");
    }
}
