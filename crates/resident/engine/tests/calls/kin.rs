//! Parts of one call that have different names, because of a caller's restore or an upgrade.

use harbor_engine::api::{Mark, Section, Stage};
use harbor_store::{Config, MemoryDisk, Store};

use crate::county::*;
use crate::handovers::two_desks;
use crate::stranded::{WORDS, long_county, long_county_at};

/// Maria has taken Ana's call. Ana restores a backup from before it, and writes more while Maria is off.
#[test]
fn a_restored_callers_next_words_join_her_call_while_its_desk_is_off() {
    for is_desk_off in [false, true] {
        let (mut county, [maria, pat, ana]) = two_desks();
        let backup = county.back_up(ana);
        take_two_words(&mut county, ana, maria);
        is_desk_off.then(|| county.stop(maria));
        county.restore(ana, backup);
        county.start(ana);
        county.run_s(30);
        county.stop(maria);
        county.call(ana, WORDS[2]);
        county.sit(pat, 90);
        assert_eq!(county.thread(pat, WORDS[2]), WORDS);
        county.start(maria);
        assert_eq!(county.thread(maria, WORDS[0]), WORDS);
    }
}

fn take_two_words(county: &mut County, caller: usize, dispatcher: usize) {
    for words in &WORDS[..2] {
        county.call(caller, words);
        county.mark(dispatcher, words, Mark::Taken);
    }
}

#[test]
fn they_join_it_from_beside_another_desk_and_under_a_new_key() {
    for has_new_key in [false, true] {
        let (mut county, [near, middle, far, ana]) = long_county();
        let backup = county.back_up(ana);
        take_two_words(&mut county, ana, near);
        county.stop(near);
        has_new_key.then(|| county.revoke(middle));
        county.restore(ana, backup);
        county.go(ana, 0);
        county.call(ana, WORDS[2]);
        county.stop(ana);
        assert_eq!(county.standing(far, WORDS[1]), by(Stage::Taken, "Pat"));
        assert!(has_new_key || county.queue(far, Section::New) == [WORDS]);
        assert_eq!((county.log(far).len(), county.log(middle).len()), (3, 0));
    }
}

#[test]
fn they_join_it_if_her_folder_was_put_back_unnoticed_and_both_move_on_together() {
    let (mut county, [near, middle, far, ana]) = long_county();
    take_two_words(&mut county, ana, near);
    county.stop(near);
    county.forget_own_calls(ana);
    county.start(ana);
    county.call(ana, WORDS[2]);
    county.stop(ana);
    county.run_s(150);
    assert_eq!([middle, far].map(|who| county.queue(who, Section::New)), [[WORDS]; 2]);
}

#[test]
fn they_bring_no_call_that_is_closed_or_days_old_or_had_no_name() {
    for (mark, days, with_name) in [(Mark::Closed, 0, true), (Mark::Taken, 4, true), (Mark::Taken, 0, false)]
    {
        let (mut county, [maria, pat, ana]) = two_desks();
        let backup = county.back_up(ana);
        county.call_as(ana, "Smoke", with_name);
        county.mark(maria, "Smoke", mark);
        [maria, pat, ana].into_iter().for_each(|who| county.stop(who));
        county.gateways_ahead = std::time::Duration::from_secs(days * 86_400);
        county.apps.iter_mut().for_each(|app| app.wall_ahead = county.gateways_ahead);
        county.restore(ana, backup);
        [pat, ana].into_iter().for_each(|who| county.start(who));
        county.call(ana, "help");
        county.sit(pat, 30);
        assert_eq!(county.log(pat).len(), 1, "{mark:?}, {days}, {with_name}");
    }
}

/// The far desk closes her new words, or the whole row. The near one comes back at its own gateway or at another, or days later.
#[test]
fn her_first_desk_gets_them_though_another_closed_them_while_it_was_off() {
    let (new, all) = (&WORDS[2..], &WORDS[..]);
    for (closed, gateway, days) in [(new, 2, 0), (all, 2, 0), (new, 4, 0), (all, 4, 0), (new, 2, 4)] {
        let (mut county, [near, middle, far, ana]) = long_county();
        let backup = county.back_up(ana);
        take_two_words(&mut county, ana, near);
        county.stop(near);
        county.restore(ana, backup);
        county.go(ana, 0);
        county.call(ana, WORDS[2]);
        county.stop(ana);
        closed.iter().for_each(|words| county.try_mark(far, words, Mark::Closed, true).unwrap());
        county.run_s(60);
        county.gateways_ahead = std::time::Duration::from_secs(days * 86_400);
        county.apps.iter_mut().for_each(|app| app.wall_ahead = county.gateways_ahead);
        county.go(near, gateway);
        county.sit(near, 5);
        assert_eq!(county.thread(near, WORDS[0]), WORDS, "{closed:?}, {gateway}, {days}");
        for words in WORDS {
            assert_eq!(county.standing(near, words), county.standing(far, words));
        }
        assert_eq!(county.standing(near, WORDS[2]), by(Stage::Closed, "Maria"));
        assert!(county.log(middle).is_empty());
    }
}

/// A restored app's calls are sought at every desk, so each desk's gateway has both.
/// Returns how many each desk has, where the clock of the dispatcher who closes the first is this fast.
fn calls_after_two_closes(fast_s: u64) -> [usize; 2] {
    let (mut county, [near, _, far, ana]) = long_county();
    county.apps[near].wall_ahead = std::time::Duration::from_secs(fast_s);
    let backup = county.back_up(ana);
    for (gateway, desk, words) in [(2, near, "Smoke"), (0, far, "Flood")] {
        county.restore(ana, backup.clone());
        county.go(ana, gateway);
        county.call(ana, words);
        county.mark(desk, words, Mark::Closed);
        county.run_s(10);
    }
    [near, far].map(|who| county.log(who).len())
}

#[test]
fn a_call_that_was_closed_before_her_next_began_stays_apart_from_it() {
    assert_eq!(calls_after_two_closes(0), [1, 1]);
}

/// Leaves the hall with only what 0.4.0 kept of these taken words: a record of each by itself.
fn as_kept_by_version_4(county: &mut County, holder: usize) {
    let dispatcher: [u8; 8] = *county.plan.region.desks[0].key.first_chunk().unwrap();
    let (config, calls) = (Config { quota_bytes: 1 << 20, seed: 1 }, county.table_of(holder));
    let mut store = Store::open(MemoryDisk::default(), config, |_, _| {}).unwrap();
    for (name, word) in calls.iter().flat_map(|call| &call.words) {
        let letter = [b"\xe0\x04", &name[..]].concat();
        let times = [std::time::Duration::ZERO; 2];
        let record = (9u8, name, dispatcher, word.sealed.first().unwrap(), Some(letter), times, 1u32);
        store.put(&postcard::to_allocvec(&record).unwrap()).unwrap();
    }
    assert!(store.drive(1000));
    store.disk_mut().begin_sync();
    assert!(store.disk_mut().finish_sync());
    county.wipe_nodes();
    county.restore_node(HALL, store.into_disk());
    county.run_s(10);
}

#[test]
fn a_call_that_was_taken_under_version_4_moves_whole_while_its_caller_is_off() {
    let (mut county, [maria, pat, ana]) = two_desks();
    take_two_words(&mut county, ana, maria);
    [maria, pat, ana].into_iter().for_each(|who| county.stop(who));
    as_kept_by_version_4(&mut county, maria);
    county.start(ana);
    county.call(ana, WORDS[2]);
    county.stop(ana);
    county.start(pat);
    county.sit(pat, 5);
    assert_eq!(county.queue(pat, Section::New), [WORDS]);
}

/// Maria showed Ana's call under 0.3.0, and a copy has waited at Pat's gateway since.
#[test]
fn a_call_that_two_desks_showed_under_different_releases_is_one_call() {
    for mark in [None, Some(Mark::New), Some(Mark::Taken), Some(Mark::Closed)] {
        let (mut county, [maria, pat, ana]) = two_desks();
        [maria, pat].into_iter().for_each(|who| county.stop(who));
        county.go(ana, HILL);
        county.call(ana, "help");
        county.stop(ana);
        let waiting = county.copy_disk(HILL);
        county.start(maria);
        county.run_s(30);
        mark.into_iter().for_each(|mark| county.mark(maria, "help", mark));
        county.forget_what_is_new_and_the_ids(maria);
        county.wipe_nodes();
        county.start(maria);
        county.stop(maria);
        county.restore_node(HILL, waiting);
        county.run_s(30);
        county.start(pat);
        county.sit(pat, 5);
        assert_eq!(county.stage(pat, "help"), Some(mark.map_or(Stage::Shown, Stage::from)), "{mark:?}");
        county.try_mark(pat, "help", Mark::Taken, true).unwrap();
        county.reply(pat, "help", "We are coming");
        county.start(maria);
        county.sit(maria, 5);
        for who in [maria, pat] {
            assert_eq!(county.standing(who, "help"), by(Stage::Taken, "Pat"), "{mark:?}");
            assert_eq!(county.thread(who, "help"), ["help", "We are coming"], "{mark:?}");
            assert_eq!(county.log(who).len(), 1, "{mark:?}");
        }
        county.try_mark(maria, "help", Mark::Closed, true).unwrap();
        assert_eq!(county.standing(pat, "help"), by(Stage::Closed, "Maria"), "{mark:?}");
    }
}

#[test]
fn a_call_is_whole_at_another_desk_though_its_callers_folder_was_put_back_unnoticed() {
    call_again_beside_another_desk(long_county());
}

#[test]
fn a_put_back_callers_call_is_whole_at_a_desk_that_no_quick_link_reaches() {
    call_again_beside_another_desk(long_county_at(64_000));
}

fn call_again_beside_another_desk((mut county, [near, _, far, ana]): (County, [usize; 4])) {
    take_two_words(&mut county, ana, near);
    county.stop(near);
    county.forget_own_calls(ana);
    county.go(ana, 0);
    county.call(ana, WORDS[2]);
    county.mark(far, WORDS[2], Mark::Taken);
    county.sit(far, 600);
    assert_eq!(county.thread(far, WORDS[2]), WORDS, "the second desk lacks her first words");
}

#[test]
fn a_closed_call_stays_apart_from_her_next_though_its_dispatchers_clock_is_wrong() {
    assert_eq!(calls_after_two_closes(3600), [1, 1], "a desk gets a call that had ended");
}
