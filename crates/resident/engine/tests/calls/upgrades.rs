//! Calls that were open when their desk's app was upgraded from 0.3.0, which kept no sealed copy of them.

use harbor_engine::api::{Mark, Section, Stage, State};

use crate::county::*;
use crate::handovers::two_desks;

#[test]
fn a_desk_that_was_passing_one_on_keeps_working() {
    let (mut county, [maria, pat, ana]) = two_desks();
    let tom = county.settle("Tom", QUAY);
    county.list(tom);
    county.publish();
    county.stop(pat);
    county.call(ana, "help");
    county.run_s(65);
    county.stop(ana);
    county.forget_what_is_new(maria);
    county.wipe_nodes();
    [maria, pat].into_iter().for_each(|who| county.start(who));
    county.run_s(20);
    assert_eq!(county.engine(maria).status().failure, None);
    county.start(ana);
    county.call(ana, "more");
    assert_eq!(county.log(maria).len(), 2);
}

#[test]
fn one_goes_on_when_its_desk_stops_or_its_holder_is_revoked() {
    for is_taken in [false, true] {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.call(ana, "help");
        county.touch(maria);
        is_taken.then(|| county.mark(maria, "help", Mark::Taken));
        county.stop(ana);
        county.forget_what_is_new(maria);
        county.wipe_nodes();
        county.start(maria);
        county.run_s(10);
        let here = county.shown(maria, "help").unwrap();
        county.stop(maria);
        is_taken.then(|| county.revoke(maria));
        county.run_s(90);
        assert_eq!(county.queue(pat, Section::New), [["help"]]);
        let there = county.shown(pat, "help").unwrap();
        assert_eq!((there.contact, there.call.unwrap().name), (here.contact, Some("Ana".into())));
        county.mark(pat, "help", Mark::Closed);
        county.start(ana);
        county.run_s(300);
        assert_eq!((county.standing(ana, "help"), county.log(pat).len()), (by(Stage::Closed, "Pat"), 1));
    }
}

#[test]
fn a_restored_dispatcher_and_a_new_one_get_it_from_a_colleague() {
    let (mut county, [maria, dev, _, ana]) = County::staffed();
    let backup = county.back_up(maria);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.stop(ana);
    county.restore(maria, backup);
    county.forget_what_is_new(dev);
    county.wipe_nodes();
    let tom = county.settle("Tom", HALL);
    county.list(tom);
    county.publish();
    [dev, maria, tom].into_iter().for_each(|who| county.start(who));
    county.run_s(30);
    assert_eq!(
        [maria, tom].map(|who| county.standing(who, "help")),
        [(); 2].map(|()| by(Stage::Taken, "Maria"))
    );
}

/// Ana hands the call in again, as her app was closed before the answer came.
fn closed_unheard(has_desk_run: bool) -> (County, [usize; 2]) {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.run_s(30);
    county.leave(ana);
    county.call(ana, "help");
    county.connect(ana, QUAY);
    county.stop_once_saved(ana, "help");
    county.run_s(1);
    county.mark(maria, "help", Mark::Closed);
    county.forget_what_is_new(maria);
    county.wipe_nodes();
    has_desk_run.then(|| county.start(maria));
    county.run_s(10);
    county.stop(maria);
    county.go(ana, QUAY);
    county.stop(ana);
    county.run_s(3600);
    (county, [maria, pat])
}

#[test]
fn one_that_was_closed_unheard_is_new_nowhere_once_its_desk_has_run() {
    let (mut county, [_, pat]) = closed_unheard(true);
    assert!(county.queue(pat, Section::New).is_empty());
}

#[test]
fn one_whose_close_is_only_on_a_device_that_is_off_is_new_until_that_runs() {
    let (mut county, [maria, pat]) = closed_unheard(false);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.standing(pat, "help"), by(Stage::Closed, "Maria"));
}

/// Maria has marked Ana's call under 0.3.0. Ana has restored a backup from before it, and her app is closed.
fn with_a_restored_caller(mark: Option<Mark>) -> (County, [usize; 3]) {
    let (mut county, [maria, pat, ana]) = two_desks();
    let backup = county.back_up(ana);
    county.call(ana, "help");
    county.touch(maria);
    mark.into_iter().for_each(|mark| county.mark(maria, "help", mark));
    county.stop(ana);
    county.forget_what_is_new(maria);
    county.wipe_nodes();
    county.start(maria);
    county.run_s(10);
    county.restore(ana, backup);
    (county, [maria, pat, ana])
}

#[test]
fn a_restored_caller_gets_back_a_call_from_before_the_upgrade() {
    for mark in [Mark::Taken, Mark::Closed] {
        let (mut county, [maria, pat, ana]) = with_a_restored_caller(Some(mark));
        county.start(ana);
        county.run_s(3600);
        for who in [maria, ana] {
            assert_eq!(county.standing(who, "help"), by(mark.into(), "Maria"));
        }
        assert_eq!((county.own_lines(ana).len(), county.log(pat).len()), (1, 0));
    }
}

#[test]
fn she_can_send_that_call_again_and_hears_what_becomes_of_it() {
    let (mut county, [maria, pat, ana]) = with_a_restored_caller(None);
    county.go(ana, QUAY);
    county.run_s(30);
    assert_eq!(county.stage(ana, "help"), Some(Stage::Shown));
    county.stop(maria);
    county.kill_node(HALL);
    county.run_s(600);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
    county.mark(pat, "help", Mark::Taken);
    assert_eq!((county.standing(ana, "help"), county.own_lines(ana).len()), (by(Stage::Taken, "Pat"), 1));
}

#[test]
fn a_call_that_waited_in_a_backup_from_before_the_upgrade_comes_back_as_its_own_line() {
    for calls in [1, 2] {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.stop(pat);
        county.leave(ana);
        county.call(ana, "help");
        let backup = county.back_up(ana);
        county.start(ana);
        county.run_s(600);
        (calls == 2).then(|| county.call(ana, "help"));
        county.mark(maria, "help", Mark::Taken);
        county.stop(ana);
        county.forget_what_is_new_and_the_ids(maria);
        county.wipe_nodes();
        county.start(maria);
        county.run_s(10);
        county.restore(ana, backup);
        county.start(ana);
        county.run_s(60);
        assert_eq!(county.own_lines(ana).len(), calls);
        assert!(county.own_lines(ana).iter().all(|line| line.state != State::Withheld));
    }
}
