//! A closed call is new nowhere, whichever gateways were down, and whoever is restored or replaced.

use harbor_engine::api::{Mark, Section, Stage};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::county::*;
use crate::handovers::{two_desks, with_maria};

#[test]
fn a_close_follows_the_copy_that_a_colleague_saw_while_the_closers_gateway_was_down() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.go(dev, HILL);
    [dev, pat].into_iter().for_each(|who| county.stop(who));
    county.go(ana, HALL);
    county.run_s(30);
    county.call(ana, "help");
    // The quay would be the hall's mirror, and send the close on.
    [HILL, QUAY].into_iter().for_each(|node| county.kill_node(node));
    county.mark(maria, "help", Mark::Closed);
    county.stop(maria);
    county.kill_node(HALL);
    county.start_node(HILL);
    county.go(dev, HILL);
    county.run_s(6);
    assert_eq!(county.stage(dev, "help"), Some(Stage::Shown));
    county.stop(dev);
    [HALL, QUAY].into_iter().for_each(|node| county.start_node(node));
    county.run_s(10);
    county.start(maria);
    county.run_s(12);
    county.stop(maria);
    county.start(pat);
    county.run_s(600);
    assert!(county.queue(pat, Section::New).is_empty());
}

/// Maria has taken it at the hall, and goes on at the hill while the hall is down. Then Tom replaces her.
fn replaced(mark: Mark, is_hall_back_first: bool) -> (County, usize) {
    let (mut county, [maria, pat, ana]) = with_maria();
    [pat, ana].into_iter().for_each(|who| county.stop(who));
    county.kill_node(HALL);
    county.go(maria, QUAY);
    county.run_s(5);
    county.mark(maria, "help", mark);
    county.stop(maria);
    is_hall_back_first.then(|| county.start_node(HALL));
    county.run_s(20);
    let tom = county.settle("Tom", HALL);
    county.list(tom);
    county.revoke(maria);
    (!is_hall_back_first).then(|| county.start_node(HALL));
    county.start(tom);
    county.run_s(600);
    (county, tom)
}

#[test]
fn one_that_its_holder_closed_at_another_gateway_is_not_new_for_her_successor_but_one_that_she_kept_is() {
    for is_hall_back_first in [true, false] {
        for (mark, new) in [(Mark::Closed, 0), (Mark::Taken, 1)] {
            let (mut county, tom) = replaced(mark, is_hall_back_first);
            assert_eq!(county.queue(tom, Section::New).len(), new, "{mark:?} {is_hall_back_first}");
        }
    }
}

#[test]
fn a_close_that_comes_late_from_another_gateway_ends_no_later_take() {
    let (mut county, [maria, pat, ana]) = with_maria();
    [pat, ana].into_iter().for_each(|who| county.stop(who));
    county.kill_node(HALL);
    county.go(maria, QUAY);
    county.mark(maria, "help", Mark::Closed);
    county.run_s(2);
    [QUAY, HILL].into_iter().for_each(|node| county.kill_node(node));
    county.start_node(HALL);
    county.start(maria);
    county.mark(maria, "help", Mark::Taken);
    county.stop(maria);
    [QUAY, HILL].into_iter().for_each(|node| county.start_node(node));
    county.run_s(120);
    let tom = county.settle("Tom", HALL);
    county.list(tom);
    county.revoke(maria);
    county.start(tom);
    county.run_s(60);
    assert_eq!(county.queue(tom, Section::New), [["help"]]);
}

#[test]
fn a_desks_only_dispatcher_who_is_restored_learns_of_her_own_close_at_any_gateway() {
    for (closed_at, restored_at) in [(HALL, HALL), (HALL, QUAY), (QUAY, HALL), (QUAY, HILL)] {
        for is_taken in [false, true] {
            let (mut county, [maria, pat, ana]) = two_desks();
            county.run_s(30);
            county.call(ana, "help");
            is_taken.then(|| county.mark(maria, "help", Mark::Taken));
            let backup = county.back_up(maria);
            (closed_at != HALL).then(|| county.go(maria, closed_at));
            county.mark(maria, "help", Mark::Closed);
            county.stop(ana);
            county.restore(maria, backup);
            county.kill_node(HALL);
            county.start_node(HALL);
            county.run_s(3600);
            county.go(maria, restored_at);
            county.run_s(600);
            assert_eq!(county.standing(maria, "help"), by(Stage::Closed, "Maria"));
            assert!(county.queue(pat, Section::New).is_empty(), "{closed_at} {restored_at} {is_taken}");
        }
    }
}

#[test]
fn a_restored_colleague_neither_passes_on_a_taken_call_nor_takes_it_from_its_gateway() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.run_s(30);
    county.call(ana, "help");
    let backup = county.back_up(dev);
    county.mark(maria, "help", Mark::Taken);
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.restore(dev, backup);
    county.start(dev);
    county.run_s(200);
    assert_eq!(county.standing(dev, "help"), by(Stage::Taken, "Maria"));
    county.stop(dev);
    county.run_s(200);
    assert!(county.log(pat).is_empty());
    county.revoke(maria);
    county.run_s(60);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_close_that_was_undone_at_any_gateway_does_not_come_back_to_a_restored_dispatcher() {
    for (closed_at, undone_at) in [(HALL, HALL), (HALL, QUAY), (QUAY, HALL), (QUAY, HILL)] {
        for has_the_call in [false, true] {
            let (mut county, [maria, pat, ana]) = two_desks();
            county.stop(pat);
            county.run_s(30);
            let mut backup = county.back_up(maria);
            county.call(ana, "help");
            county.stop(ana);
            if has_the_call {
                backup = county.back_up(maria);
            }
            for (gateway, mark) in [(closed_at, Mark::Closed), (undone_at, Mark::New)] {
                county.go(maria, gateway);
                county.go(maria, gateway);
                county.mark(maria, "help", mark);
            }
            county.restore(maria, backup);
            county.go(maria, closed_at);
            county.run_s(600);
            assert_eq!(
                county.queue(maria, Section::New),
                [["help"]],
                "{closed_at} {undone_at} {has_the_call}"
            );
        }
    }
}

#[test]
fn a_mark_that_a_backup_has_does_not_outlast_its_undoing_at_any_gateway() {
    let places = [[HALL; 3], [HALL, HALL, QUAY], [HALL, QUAY, HILL], [QUAY, HALL, QUAY], [QUAY, HILL, HALL]];
    let marks = [(Mark::Closed, Mark::New), (Mark::Closed, Mark::Taken), (Mark::Taken, Mark::New)];
    for [marked_at, undone_at, restored_at] in places {
        // After two attachments an app says no more of a closed call.
        for ((first, last), attachments) in marks.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
            let (mut county, [maria, pat, ana]) = two_desks();
            county.stop(pat);
            county.run_s(30);
            county.call(ana, "help");
            county.stop(ana);
            county.go(maria, marked_at);
            county.mark(maria, "help", first);
            for _ in 0..attachments {
                county.go(maria, marked_at);
                county.run_s(6);
            }
            let backup = county.back_up(maria);
            county.go(maria, undone_at);
            county.mark(maria, "help", last);
            county.run_s(6);
            let before = county.standing(maria, "help");
            county.restore(maria, backup);
            county.kill_node(undone_at);
            county.start_node(undone_at);
            county.run_s(20);
            county.go(maria, restored_at);
            county.run_s(600);
            let case = (marked_at, undone_at, restored_at, first, last, attachments);
            assert_eq!(county.standing(maria, "help"), before, "{case:?}");
        }
    }
}

#[test]
fn a_take_that_was_undone_does_not_come_back_to_a_restored_colleague() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.stop(pat);
    let backup = county.back_up(dev);
    county.call(ana, "help");
    county.stop(ana);
    [Mark::Taken, Mark::New].into_iter().for_each(|mark| county.mark(maria, "help", mark));
    county.stop(maria);
    county.start(dev);
    county.run_s(3);
    county.restore(dev, backup);
    county.start(dev);
    county.run_s(600);
    assert_eq!(county.queue(dev, Section::New), [["help"]]);
}

#[test]
fn a_colleague_who_is_back_after_days_has_its_marks_and_passes_nothing_on() {
    for mark in [Mark::Taken, Mark::Closed] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.run_s(30);
        county.call(ana, "help");
        county.stop(dev);
        county.mark(maria, "help", mark);
        [maria, pat, ana].into_iter().for_each(|who| county.stop(who));
        county.run_s(4 * 86_400);
        [pat, dev].into_iter().for_each(|who| county.start(who));
        county.run_s(600);
        assert_eq!(county.standing(dev, "help"), by(mark.into(), "Maria"));
        assert!(county.log(pat).is_empty());
    }
}

#[test]
fn a_colleague_who_is_back_after_days_gets_a_call_that_came_meanwhile_and_is_still_open() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    county.stop(dev);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.run_s(4 * 86_400);
    county.start(dev);
    county.run_s(10);
    assert_eq!(county.standing(dev, "help"), by(Stage::Taken, "Maria"));
}

fn is_new_after_a_gateways_restore(is_copied_first: bool) -> bool {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.run_s(30);
    county.call(ana, "help");
    county.run_s(10);
    let first = county.copy_disk(HALL);
    county.mark(maria, "help", Mark::Closed);
    county.run_s(30);
    let last = county.copy_disk(HALL);
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.restore_node(HALL, if is_copied_first { first } else { last });
    county.run_s(600);
    !county.queue(pat, Section::New).is_empty()
}

#[test]
fn a_gateways_backup_makes_no_closed_call_new() {
    assert!(!is_new_after_a_gateways_restore(false));
    assert!(!is_new_after_a_gateways_restore(true), "the closed call is new");
}

#[test]
fn one_that_a_backup_brings_back_while_the_mirror_is_down_is_closed_once_that_returns() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.kill_node(HILL);
    county.run_s(60);
    county.call(ana, "help");
    county.run_s(10);
    let backup = county.copy_disk(HALL);
    county.mark(maria, "help", Mark::Closed);
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.kill_node(QUAY);
    county.restore_node(HALL, backup);
    county.start_node(HILL);
    county.start(pat);
    county.run_s(600);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
    county.start_node(QUAY);
    county.run_s(60);
    assert_eq!(county.standing(pat, "help"), by(Stage::Closed, "Maria"));
}

/// One call, among moves, outages, restores and new plans. Returns the listed dispatchers, and who closed it.
fn play(seed: u64) -> (County, Vec<usize>, Option<usize>) {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    let (mut rng, mut tom) = (ChaCha8Rng::seed_from_u64(seed), Some(county.settle("Tom", QUAY)));
    let (mut listed, mut backups, mut dark, mut closer) = (vec![maria, dev, pat], Vec::new(), None, None);
    county.run_s(30);
    county.call(ana, "help");
    county.stop(ana);
    for _ in 0..20 {
        let who = *listed.choose(&mut rng).unwrap();
        let gateway = *Vec::from_iter((0..3).filter(|&node| Some(node) != dark)).choose(&mut rng).unwrap();
        let is_at_work = county.is_running(who) && county.engine(who).status().gateway.is_some();
        let deed = rng.random_range(0..14);
        println!("deed {deed}, {}, gateway {gateway}, at work {is_at_work}", county.apps[who].name);
        match deed {
            0..3 if is_at_work && closer.is_none() && county.shown(who, "help").is_some() => {
                let mark = *[Mark::Taken, Mark::Closed].choose(&mut rng).unwrap();
                county.try_mark(who, "help", mark, true).unwrap();
                closer = (mark == Mark::Closed).then_some(who);
                println!("{mark:?}");
            }
            3..5 => county.stop(who),
            5..8 => county.go(who, gateway),
            8 if county.is_running(who) && backups.is_empty() => backups.push((who, county.back_up(who))),
            9 if let Some((who, backup)) = backups.pop() => county.restore(who, backup),
            10 if let Some(tom) = tom.take() => {
                county.list(tom);
                county.revoke(who);
                listed.retain(|&it| it != who);
                listed.push(tom);
            }
            11..13 => match dark.take() {
                Some(node) => county.start_node(node),
                None => county.kill_node(*dark.insert(gateway)),
            },
            _ => county.run_s(90),
        }
        county.run_s(6);
    }
    dark.into_iter().for_each(|node| county.start_node(node));
    (county, listed, closer)
}

#[test]
fn a_seeded_call_ends_closed_at_every_desk_that_has_it_or_else_with_a_person() {
    for seed in seeds(&[171, 177, 227, 1168]) {
        let (mut county, listed, closer) = play(seed);
        county.run_s(60);
        listed.iter().for_each(|&who| county.start(who));
        county.run_s(600);
        let stages = Vec::from_iter(listed.iter().filter_map(|&who| county.stage(who, "help")));
        // A revoked dispatcher's close is not believed, unless another had read it by then.
        match closer
            .is_some_and(|who| listed.contains(&who) || stages.is_empty() || stages.contains(&Stage::Closed))
        {
            true => assert!(stages.iter().all(|&stage| stage == Stage::Closed), "{stages:?}"),
            false => assert!(!stages.is_empty() && !stages.contains(&Stage::Closed), "{stages:?}"),
        }
    }
}

#[test]
fn a_colleague_hears_of_a_close_though_open_calls_fill_their_part_of_a_small_store() {
    for closed in ["call 0", "call 39"] {
        [false, true].into_iter().for_each(|restarts| close_in_a_small_store(closed, restarts));
    }
}

fn close_in_a_small_store(closed: &str, restarts: bool) {
    let mut county =
        County::new("name = 'small'\nnode = [{ name = 'hall', kind = 'gateway', storage_mib = 0.15 }]");
    let [maria, olga] = ["Maria", "Olga"].map(|name| county.settle(name, HALL));
    [maria, olga].into_iter().for_each(|who| county.list(who));
    county.begin();
    for words in (0..40).map(|number| format!("call {number}")) {
        let caller = county.settle("Ana", HALL);
        county.start(caller);
        county.call(caller, &words);
        county.mark(maria, &words, Mark::Taken);
        county.stop(caller);
    }
    county.stop(olga);
    county.mark(maria, closed, Mark::Closed);
    county.run_s(5);
    // Its gateway goes on writing, so whatever it has removed from its disk stays removed.
    for words in ["call 1", "call 2"] {
        county.reply(maria, words, "We are coming");
    }
    county.stop(maria);
    county.run_s(15);
    if restarts {
        county.kill_node(HALL);
        county.start_node(HALL);
    }
    county.start(olga);
    county.run_s(5);
    assert_eq!(county.stage(olga, closed), Some(Stage::Closed), "{closed}, {restarts}");
}
