//! A desk's gateway keeps its open calls, so none rests on one device, and none that is closed comes back.

use harbor_engine::api::{Mark, Section, Stage};

use crate::county::*;
use crate::handovers::{two_desks, with_maria};

/// Maria and Dev have seen the call and not taken it, and Ana's app is closed.
fn seen() -> (County, [usize; 3]) {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.run_s(30);
    county.call(ana, "help");
    county.stop(ana);
    county.touch(maria);
    (county, [maria, dev, pat])
}

#[test]
fn it_goes_on_when_its_desk_has_died_and_its_callers_app_is_closed() {
    for apart_s in [0, 1, 10, 100] {
        let (mut county, [maria, dev, pat]) = seen();
        county.stop(maria);
        county.sit(dev, apart_s);
        assert!(county.log(pat).is_empty(), "a colleague still has it");
        county.stop(dev);
        county.run_s(62);
        assert_eq!(county.queue(pat, Section::New), [["help"]]);
    }
}

#[test]
fn the_end_of_a_shift_passes_on_the_calls_that_nobody_took() {
    let (mut county, [maria, pat, ana]) = with_maria();
    county.call_as(ana, "untaken", false);
    county.stop(ana);
    county.touch(maria);
    county.run_s(600);
    county.stop(maria);
    county.run_s(17);
    assert_eq!(county.queue(pat, Section::New), [["untaken"]]);
    county.run_s(3600);
    assert_eq!(county.log(pat).len(), 1, "the one that she took stays hers");
}

#[test]
fn it_goes_on_from_a_gateway_that_lost_power_with_its_desk() {
    let (mut county, [maria, dev, pat]) = seen();
    county.kill_node(HALL);
    [maria, dev].into_iter().for_each(|who| county.stop(who));
    county.start_node(HALL);
    county.run_s(62);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn it_goes_on_from_its_callers_gateway_while_its_desks_gateway_and_apps_are_all_down() {
    let (mut county, [maria, dev, pat]) = seen();
    county.kill_node(HALL);
    [maria, dev].into_iter().for_each(|who| county.stop(who));
    county.run_s(3600);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn its_callers_gateway_sends_it_on_when_the_gateway_that_has_it_is_not_its_first_dispatchers_home() {
    for is_visiting in [true, false] {
        let mut county = County::new(REGION);
        let people = [("Maria", HALL), ("Pat", HILL), ("Tom", HALL), ("Ana", QUAY)];
        let [maria, pat, tom, ana] = people.map(|(name, home)| county.settle(name, home));
        [maria, pat, tom].into_iter().for_each(|who| county.list(who));
        county.begin();
        county.stop(tom);
        is_visiting.then(|| county.go(maria, HILL));
        county.run_s(30);
        county.call(ana, "help");
        [ana, maria].into_iter().for_each(|who| county.stop(who));
        if !is_visiting {
            county.run_s(70);
            assert!(county.shown(pat, "help").is_some());
        }
        county.kill_node(HILL);
        county.stop(pat);
        // No copy is left for him at the hall.
        county.wipe_node(HALL);
        county.start(tom);
        county.run_s(600);
        assert_eq!(county.queue(tom, Section::New), [["help"]], "{is_visiting}");
    }
}

#[test]
fn its_callers_gateway_sends_on_none_that_a_person_has_had_whether_or_not_she_has_read_that() {
    for (mark, reads_at) in [Mark::Taken, Mark::Closed]
        .into_iter()
        .flat_map(|it| [None, Some(QUAY), Some(HILL)].map(|at| (it, at)))
    {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.run_s(30);
        county.call(ana, "help");
        match reads_at {
            Some(gateway) => county.go(ana, gateway),
            None => county.stop(ana),
        }
        county.mark(maria, "help", mark);
        county.kill_node(HALL);
        [maria, dev, ana].into_iter().for_each(|who| county.stop(who));
        county.run_s(3600);
        assert!(county.log(pat).is_empty(), "{mark:?} {reads_at:?}");
    }
}

#[test]
fn a_call_goes_on_while_its_callers_and_its_desks_gateway_and_apps_are_all_down() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.call(ana, "help");
    county.kill_node(HALL);
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.run_s(3600);
    assert_eq!(county.queue(pat, Section::New), [["help"]], "no other desk has the call");
}

#[test]
fn it_waits_while_every_copy_is_down_and_goes_on_from_whichever_is_back_first() {
    for back in [HALL, QUAY] {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.kill_node(HILL);
        county.run_s(60);
        county.call(ana, "help");
        [HALL, QUAY].into_iter().for_each(|node| county.kill_node(node));
        [maria, ana].into_iter().for_each(|who| county.stop(who));
        county.start_node(HILL);
        county.start(pat);
        county.run_s(600);
        assert!(county.log(pat).is_empty());
        county.start_node(back);
        county.run_s(300);
        assert_eq!(county.queue(pat, Section::New), [["help"]], "{back}");
    }
}

#[test]
fn it_goes_on_from_the_gateway_that_its_dispatcher_had_moved_to() {
    let (mut county, [maria, dev, pat]) = seen();
    county.stop(dev);
    county.kill_node(HALL);
    county.go(maria, QUAY);
    county.run_s(1);
    county.stop(maria);
    county.run_s(90);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_restart_of_a_desks_app_or_gateway_sends_nothing_on() {
    let (mut county, [maria, dev, pat]) = seen();
    county.stop(dev);
    county.sit(maria, 100);
    county.stop(maria);
    county.run_s(10);
    county.start(maria);
    county.sit(maria, 100);
    county.kill_node(HALL);
    county.start_node(HALL);
    county.run_s(40);
    county.start(maria);
    county.sit(maria, 600);
    assert!(county.log(pat).is_empty());
}

#[test]
fn one_that_a_colleague_has_closed_goes_nowhere_when_a_dispatcher_leaves_or_returns() {
    for is_gateway_down in [false, true] {
        let (mut county, [maria, dev, pat]) = seen();
        is_gateway_down.then(|| county.kill_node(HALL));
        county.stop(dev);
        if is_gateway_down {
            county.start_node(HALL);
            county.start(maria);
        }
        county.mark(maria, "help", Mark::Closed);
        county.stop(maria);
        county.run_s(600);
        county.start(dev);
        county.stop(dev);
        county.run_s(600);
        assert!(county.log(pat).is_empty());
    }
}

#[test]
fn one_that_was_closed_at_another_gateway_is_new_nowhere() {
    let (mut county, [maria, dev, pat]) = seen();
    county.stop(dev);
    county.go(maria, QUAY);
    county.run_s(3);
    county.mark(maria, "help", Mark::Closed);
    county.stop(maria);
    county.run_s(600);
    assert!(county.queue(pat, Section::New).is_empty());
}

/// In each a copy sets out for Pat, who gets it only when all at the hall have gone.
#[test]
fn a_close_follows_every_copy_that_has_set_out() {
    type Story = fn(&mut County, [usize; 3]);
    let stories: [Story; 5] = [
        |county, [maria, _, ana]| {
            county.call(ana, "help");
            county.run_s(65);
            county.mark(maria, "help", Mark::Closed);
        },
        |county, [_, dev, ana]| {
            county.call(ana, "help");
            county.run_s(65);
            county.mark(dev, "help", Mark::Closed);
        },
        |county, [maria, dev, ana]| {
            [maria, dev].into_iter().for_each(|who| county.stop(who));
            county.call(ana, "help");
            county.run_s(30);
            county.start(maria);
            county.mark(maria, "help", Mark::Closed);
        },
        |county, [maria, dev, ana]| {
            county.call(ana, "help");
            [maria, dev].into_iter().for_each(|who| county.stop(who));
            county.run_s(90);
            county.start(dev);
            county.mark(dev, "help", Mark::Closed);
        },
        |county, [maria, dev, ana]| {
            county.call(ana, "help");
            county.mark(maria, "help", Mark::Taken);
            county.stop(dev);
            county.mark(maria, "help", Mark::New);
            county.stop(maria);
            county.start(dev);
            county.mark(dev, "help", Mark::Closed);
        },
    ];
    for (number, story) in stories.into_iter().enumerate() {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.stop(pat);
        county.run_s(30);
        story(&mut county, [maria, dev, ana]);
        [maria, dev].into_iter().for_each(|who| county.stop(who));
        county.run_s(600);
        county.start(pat);
        county.run_s(5);
        assert!(county.queue(pat, Section::New).is_empty(), "story {number}");
    }
}

#[test]
fn a_restored_dispatcher_gets_back_a_call_that_only_she_had() {
    for (has_the_call, gateway) in [(false, HALL), (true, HALL), (false, QUAY)] {
        let (mut county, [maria, pat, ana]) = two_desks();
        county.run_s(30);
        let mut backup = county.back_up(maria);
        county.call(ana, "help");
        if has_the_call {
            backup = county.back_up(maria);
        }
        county.mark(maria, "help", Mark::Taken);
        county.stop(ana);
        county.kill_node(HALL);
        county.start_node(HALL);
        county.restore(maria, backup);
        county.run_s(3600);
        county.go(maria, gateway);
        county.run_s(5);
        assert_eq!(county.queue(maria, Section::Mine), [["help"]]);
        county.mark(maria, "help", Mark::Closed);
        county.start(ana);
        county.run_s(120);
        assert_eq!(county.standing(ana, "help"), by(Stage::Closed, "Maria"));
        assert!(county.queue(pat, Section::New).is_empty());
    }
}

#[test]
fn a_dispatcher_who_is_restored_at_once_gets_back_an_untaken_call() {
    let (mut county, [maria, _, ana]) = two_desks();
    let backup = county.back_up(maria);
    county.call(ana, "help");
    county.stop(ana);
    county.restore(maria, backup);
    county.start(maria);
    county.run_s(5);
    assert_eq!(county.queue(maria, Section::New), [["help"]]);
}

#[test]
fn a_call_that_only_a_revoked_dispatcher_had_goes_on_without_its_caller() {
    for (mark, is_stopped) in [(Mark::Taken, true), (Mark::Taken, false), (Mark::Closed, true)] {
        let (mut county, [maria, pat, ana]) = with_maria();
        county.mark(maria, "help", mark);
        county.stop(ana);
        is_stopped.then(|| county.stop(maria));
        county.revoke(maria);
        county.run_s(30);
        assert_eq!(county.queue(pat, Section::New).len(), usize::from(mark == Mark::Taken));
    }
}

#[test]
fn it_goes_on_from_an_app_that_runs_on_and_shows_it_to_nobody() {
    let (mut county, [maria, dev, pat]) = seen();
    county.stop(dev);
    county.engine(maria).hide_calls();
    county.run_s(90);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_close_at_another_gateway_than_the_one_that_keeps_it_leaves_it_new_nowhere() {
    for visitor in 0..2 {
        let (mut county, people @ [maria, dev, pat, ana]) = County::staffed();
        county.go(people[visitor], HILL);
        county.run_s(30);
        county.go(ana, HALL);
        county.call(ana, "help");
        county.run_s(2);
        county.stop(maria);
        county.mark(dev, "help", Mark::Closed);
        county.stop(dev);
        county.run_s(600);
        assert!(county.queue(pat, Section::New).is_empty(), "{visitor}");
    }
}

#[test]
fn a_close_by_a_script_follows_the_copy_that_the_gateway_has_sent_meanwhile() {
    let (mut county, [maria, dev, pat]) = seen();
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    county.run_s(90);
    county.open(maria);
    county.engine(maria).hide_calls();
    county.start(maria);
    county.mark(maria, "help", Mark::Closed);
    county.stop(maria);
    county.start(pat);
    county.run_s(5);
    assert!(county.queue(pat, Section::New).is_empty());
}

#[test]
fn a_taken_call_that_was_mailed_to_its_absent_holder_still_goes_on_when_she_is_revoked() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.run_s(30);
    let backup = county.back_up(maria);
    county.call(ana, "help");
    county.mark(maria, "help", Mark::Taken);
    county.stop(ana);
    county.kill_node(HALL);
    county.restore(maria, backup);
    county.go(maria, HILL);
    county.run_s(6);
    county.stop(maria);
    county.start_node(HALL);
    county.run_s(60);
    county.revoke(maria);
    county.run_s(30);
    assert_eq!(county.queue(pat, Section::New), [["help"]]);
}

#[test]
fn a_call_goes_on_while_only_a_dispatchers_app_has_it() {
    let (mut county, [maria, pat, ana]) = two_desks();
    county.kill_node(HILL);
    county.run_s(60);
    county.call(ana, "help");
    assert_eq!(county.queue(maria, Section::New), [["help"]]);
    [HALL, QUAY].into_iter().for_each(|node| county.kill_node(node));
    county.stop(ana);
    county.start_node(HILL);
    county.start(pat);
    county.go(maria, HILL);
    county.run_s(3600);
    assert_eq!(county.queue(pat, Section::New), [["help"]], "no other desk has the call");
}
