//! Calls whose desks, gateways or callers' devices don't come back as they were.

use harbor_engine::api::{Mark, Section, Stage};

use crate::county::*;
use crate::handovers::two_desks;

pub const WORDS: [&str; 3] = ["He fell", "At 12 Elm St", "He has stopped breathing"];

/// Six gateways a kilometre apart, each joined to every other. The first three have desks, and Ana lives at the last.
pub fn long_county() -> (County, [usize; 4]) {
    long_county_at(100_000_000)
}

pub fn long_county_at(rate_bps: u32) -> (County, [usize; 4]) {
    let node = |at| format!("[[node]]\nname = 'n{at}'\nkind = 'gateway'\nx_km = {at}\nstorage_mib = 64\n");
    let link = |(a, b)| {
        format!(
            "[[link]]\nname = '{a}-{b}'\na = 'n{a}'\nb = 'n{b}'\ncarrier = 'fiber'\nrate_bps = {rate_bps}\n"
        )
    };
    let links = (0..6).flat_map(|b| (0..b).map(move |a| (a, b))).map(link);
    let mut county =
        County::new(&format!("name = 'county'\n{}", String::from_iter((0..6).map(node).chain(links))));
    let people =
        [("Maria", 0), ("Tom", 1), ("Pat", 2), ("Ana", 5)].map(|(name, home)| county.settle(name, home));
    people[..3].iter().for_each(|&who| county.list(who));
    county.begin();
    county.run_s(30);
    (county, [people[2], people[1], people[0], people[3]])
}

#[test]
fn the_first_dispatcher_back_has_a_call_that_found_every_desk_dark_at_whichever_gateway() {
    for (back, gateway) in (0..3).flat_map(|back| (0..6).map(move |gateway| (back, gateway))) {
        let (mut county, people @ [near, middle, far, ana]) = long_county();
        [middle, far].into_iter().for_each(|who| county.stop(who));
        county.call(ana, "help");
        [near, ana].into_iter().for_each(|who| county.stop(who));
        county.run_s(200);
        county.go(people[back], gateway);
        county.run_s(30);
        assert_eq!(county.queue(people[back], Section::New), [["help"]], "{back} at {gateway}");
    }
}

#[test]
fn later_words_bring_the_first_when_the_desk_that_took_them_has_gone() {
    for lost in [&[2][..], &[2, 1, 3, 4]] {
        let (mut county, [near, middle, far, ana]) = long_county();
        county.stop(middle);
        for words in &WORDS[..2] {
            county.call(ana, words);
            county.mark(near, words, Mark::Taken);
        }
        lost.iter().for_each(|&node| county.kill_node(node));
        county.run_s(60);
        county.call(ana, WORDS[2]);
        county.sit(far, 90);
        assert_eq!(county.queue(far, Section::New), [WORDS], "{lost:?}");
        assert_eq!(county.standing(ana, WORDS[0]), by(Stage::Taken, "Pat"));
        lost.iter().for_each(|&node| county.start_node(node));
        county.sit(far, 90);
        assert_eq!(county.standing(far, WORDS[0]), by(Stage::Taken, "Pat"));
        assert_eq!(county.log(far).len(), WORDS.len());
    }
}

#[test]
fn an_app_that_keeps_starting_and_stopping_holds_no_call() {
    for gap_s in [2, 5, 10, 14, 20] {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.call(ana, "help");
        county.stop(ana);
        for _ in 0..100 / gap_s {
            county.start(maria);
            county.stop(maria);
            county.run_s(gap_s);
        }
        assert_eq!(county.queue(pat, Section::New), [["help"]], "{gap_s}");
    }
}

#[test]
fn the_longest_call_moves_whole() {
    let (mut county, [maria, pat, ana]) = two_desks();
    let long = |number: u32| {
        String::from_iter(
            (0..60).filter_map(|at| char::from_u32(0x4e00 + (number * 61 + at) * 7919 % 20_000)),
        )
    };
    for number in 0..64 {
        county.call(ana, &long(number));
        county.mark(maria, &long(number), Mark::Taken);
        county.reply(maria, &long(0), &long(100 + number));
        county.sit(maria, 10);
    }
    county.stop(ana);
    county.stop(maria);
    county.revoke(maria);
    county.run_s(90);
    assert_eq!(county.thread(pat, &long(0)).len(), 128);
}

#[test]
fn a_dispatcher_for_whom_a_call_waited_sees_that_a_newcomer_has_taken_it() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    let tom = county.settle("Tom", HILL);
    county.list(tom);
    county.publish();
    county.start(tom);
    county.call(ana, "help");
    county.run_s(5);
    county.mark(tom, "help", Mark::Taken);
    county.run_s(215);
    county.start(maria);
    county.run_s(1);
    assert_eq!(county.standing(maria, "help"), by(Stage::Taken, "Tom"));
}

#[test]
fn a_shown_call_counts_as_stuck_while_there_is_no_way_to_the_next_desk() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.call(ana, "help");
    county.kill_node(HILL);
    county.sit(maria, 120);
    assert_eq!([HALL, QUAY].map(|node| county.stuck_at(node)), [None, None]);
    county.stop(maria);
    county.run_s(120);
    let stuck = Vec::from_iter([HALL, QUAY].into_iter().filter_map(|node| county.stuck_at(node)));
    assert_eq!(stuck, [(1, "hill".into())]);
    county.start_node(HILL);
    county.start(pat);
    county.run_s(120);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
    assert_eq!([HALL, QUAY, HILL].map(|node| county.stuck_at(node)), [None, None, None]);
}

/// The hall reaches no other gateway. Its data is backed up before or after Ana's call, and put back once all have left.
fn at_the_next_desk_after_a_lone_gateways_restore(
    is_in_backup: bool,
    mark: Option<Mark>,
) -> Vec<Vec<String>> {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.open_second_folder(HALL, Default::default());
    [QUAY, HILL].into_iter().for_each(|node| county.kill_node(node));
    county.go(ana, HALL);
    county.run_s(60);
    let before = county.copy_disk(HALL);
    county.call(ana, "help");
    county.sit(maria, 5);
    let backup = if is_in_backup { county.copy_disk(HALL) } else { before };
    mark.into_iter().for_each(|mark| county.mark(maria, "help", mark));
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    for _ in 0..2 {
        county.restore_node(HALL, backup.clone());
        county.run_s(30);
    }
    [QUAY, HILL].into_iter().for_each(|node| county.start_node(node));
    county.start(pat);
    county.run_s(300);
    county.queue(pat, Section::New)
}

#[test]
fn a_lone_gateways_restore_makes_no_closed_or_taken_call_new() {
    for mark in [Mark::Closed, Mark::Taken] {
        assert!(at_the_next_desk_after_a_lone_gateways_restore(true, Some(mark)).is_empty(), "{mark:?}");
    }
}

#[test]
fn a_lone_gateways_restore_loses_no_untaken_call() {
    for is_in_backup in [true, false] {
        assert_eq!(
            at_the_next_desk_after_a_lone_gateways_restore(is_in_backup, None),
            [["help"]],
            "{is_in_backup}"
        );
    }
}
