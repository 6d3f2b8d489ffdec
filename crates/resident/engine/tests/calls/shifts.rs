//! A call that no person has is always somebody's to pass on.

use harbor_engine::api::{Command, Mark, Section, Stage};

use crate::county::*;

#[test]
fn one_that_is_put_back_reaches_a_colleague_or_else_the_next_desk_though_all_who_knew_of_it_stop() {
    for has_colleague in [true, false] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.call(ana, "help");
        county.mark(maria, "help", Mark::Taken);
        county.stop(ana);
        (!has_colleague).then(|| county.stop(dev));
        county.mark(maria, "help", Mark::New);
        county.stop(maria);
        county.run_s(10);
        assert_eq!(county.stage(pat, "help"), (!has_colleague).then_some(Stage::Shown));
        if has_colleague {
            assert_eq!(county.engine(dev).status().attention.unseen_emergencies, 1, "it sounds the alarm");
            county.run_s(70);
            assert_eq!(county.stage(pat, "help"), Some(Stage::Shown), "nobody was at his screen");
        }
    }
}

#[test]
fn a_colleague_passes_it_on_when_the_app_that_got_it_has_died() {
    let (mut county, [maria, _, pat, ana]) = County::staffed();
    assert_eq!(county.call(ana, "help").id, county.own_lines(ana)[0].id);
    assert_eq!(county.standing(ana, "help"), by(Stage::Shown, "Maria"));
    [maria, ana].into_iter().for_each(|who| county.stop(who));
    county.run_s(80);
    assert_eq!(county.stage(pat, "help"), Some(Stage::Shown));
}

#[test]
fn a_touch_at_either_colleagues_page_keeps_it_at_their_desk() {
    for toucher in 0..2 {
        let (mut county, people @ [.., pat, ana]) = County::staffed();
        county.call(ana, "help");
        for _ in 0..20 {
            county.run_s(40);
            county.touch(people[toucher]);
        }
        assert!(county.log(pat).is_empty());
    }
}

#[test]
fn a_call_that_a_staffed_desk_leaves_for_an_hour_goes_to_an_idle_one() {
    let (mut county, [maria, _, pat, ana]) = County::staffed();
    county.call(ana, "help");
    for _ in 0..90 {
        county.run_s(40);
        [maria, pat].into_iter().for_each(|who| county.touch(who));
    }
    assert_eq!(county.stage(pat, "help"), Some(Stage::Shown), "the idle desk lacks it");
}

#[test]
fn a_busy_desks_oldest_calls_go_to_another_as_fast_as_that_takes_them() {
    let (mut county, [maria, _, pat, _]) = County::staffed();
    let words = Vec::from_iter((0..7).map(|number| format!("call {number}")));
    for words in &words {
        let caller = county.settle("Caller", QUAY);
        county.start(caller);
        county.call(caller, words);
    }
    let work = |county: &mut County, seconds| {
        (0..seconds / 2).for_each(|_| [maria, pat].into_iter().for_each(|who| county.touch(who)));
        county.queue(pat, Section::New).concat()
    };
    assert!(work(&mut county, 90).is_empty(), "the first desk has its time");
    assert_eq!(work(&mut county, 300), words[..4], "the second has no room for more");
    words[..2].iter().for_each(|words| county.mark(pat, words, Mark::Taken));
    assert_eq!(work(&mut county, 40), words[2..6]);
    assert_eq!(county.standing(maria, &words[0]), by(Stage::Taken, "Pat"));
    assert_eq!(county.queue(maria, Section::New).concat(), words[2..]);
}

#[test]
fn a_call_that_a_staffed_desk_leaves_goes_to_one_whose_dispatcher_has_had_no_reason_to_touch_her_page() {
    let (mut county, [maria, _, pat, ana]) = County::staffed();
    county.call(ana, "help");
    for _ in 0..27 {
        county.run_s(39);
        county.touch(maria);
    }
    assert_eq!(county.stage(pat, "help"), Some(Stage::Shown));
}

#[test]
fn its_minute_goes_on_while_the_desks_app_runs_only_for_moments() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    county.stop(dev);
    county.call(ana, "help");
    county.stop(ana);
    for _ in 0..4 {
        county.stop(maria);
        county.run_s(20);
        county.start(maria);
    }
    assert_eq!(county.stage(pat, "help"), Some(Stage::Shown));
}

#[test]
fn its_caller_passes_it_on_when_the_only_dispatcher_dies_whether_or_not_they_had_seen_it() {
    for has_seen in [false, true] {
        let (mut county, [maria, dev, pat, ana]) = County::staffed();
        county.stop(dev);
        county.call(ana, "help");
        has_seen.then(|| county.touch(maria));
        [maria, ana].into_iter().for_each(|who| county.stop(who));
        county.run_s(60);
        county.start(ana);
        county.run_s(65);
        county.mark(pat, "help", Mark::Taken);
        assert_eq!(county.standing(ana, "help"), by(Stage::Taken, "Pat"));
    }
}

#[test]
fn the_first_dispatcher_back_has_it_at_any_gateway_that_holds_it() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    [maria, dev, pat].into_iter().for_each(|who| county.stop(who));
    county.go(ana, HALL);
    county.call(ana, "help");
    county.stop(ana);
    county.run_s(10);
    county.kill_node(HALL);
    county.run_s(10);
    county.go(maria, HILL);
    county.run_s(20);
    assert_eq!(county.stage(maria, "help"), Some(Stage::Shown));
}

#[test]
fn one_that_is_handed_in_again_does_not_wait_for_a_window() {
    let daily = r#"link = [
        { name = "a", a = "hall", b = "quay", carrier = "fiber", rate_bps = 100000000 },
        { name = "b", a = "hall", b = "hill", carrier = "satellite", rate_bps = 1000000, every_s = 86400, for_s = 600, offset_s = 72000 },
    ]"#;
    for ashore in [HALL, QUAY] {
        let mut county = County::new(&format!("{}{daily}", REGION.split("link =").next().unwrap()));
        let [maria, pat, ana] =
            [("Maria", HALL), ("Pat", HILL), ("Ana", HILL)].map(|it| county.settle(it.0, it.1));
        [maria, pat].into_iter().for_each(|who| county.list(who));
        county.publish();
        county.start_node(HILL);
        county.start(ana);
        county.call(ana, "help");
        county.kill_node(HILL);
        [HALL, QUAY].into_iter().for_each(|node| county.start_node(node));
        county.run_s(6);
        county.start(maria);
        county.go(ana, ashore);
        county.run_s(40);
        assert_eq!(county.standing(ana, "help"), by(Stage::Shown, "Maria"));
    }
}

#[test]
fn a_dispatchers_own_call_goes_to_somebody_else_and_is_not_shown_until_then() {
    let (mut county, [maria, dev, pat, _]) = County::staffed();
    county.call(pat, "first");
    assert_eq!(county.standing(pat, "first"), by(Stage::Shown, "Maria"));
    county.mark(maria, "first", Mark::Closed);
    [maria, dev].into_iter().for_each(|who| county.stop(who));
    county.call(pat, "second");
    county.touch(pat);
    county.run_s(40);
    assert_eq!(county.stage(pat, "second"), Some(Stage::NobodyYet));
    county.start(dev);
    county.run_s(5);
    assert_eq!(county.standing(pat, "second"), by(Stage::Shown, "Dev"));
}

#[test]
fn a_closed_one_is_not_new_at_the_next_desk_when_its_callers_node_repeats_it() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    let call = Command::Call {
        label: harbor_engine::api::Label(1),
        words: "help".into(),
        with_name: true,
        position: None,
        details: Default::default(),
    };
    county.ask::<serde_json::Value>(ana, call).unwrap();
    county.stop_once_saved(ana, "help");
    county.run_s(1);
    county.mark(maria, "help", Mark::Closed);
    county.run_s(20);
    [maria, dev].into_iter().for_each(|who| county.stop(who));
    county.run_s(900);
    assert_eq!(county.standing(pat, "help"), by(Stage::Closed, "Maria"));
}

#[test]
fn an_app_that_shows_calls_to_nobody_leaves_them_with_its_gateway() {
    let (mut county, [maria, dev, pat, ana]) = County::staffed();
    [dev, pat].into_iter().for_each(|who| county.stop(who));
    county.engine(maria).hide_calls();
    county.call(ana, "help");
    assert_eq!((county.stage(ana, "help"), county.stage(maria, "help")), (Some(Stage::Saved), None));
    county.order(maria, Command::ShowCalls);
    county.run_s(1);
    assert_eq!(county.standing(ana, "help"), by(Stage::Shown, "Maria"));
}

#[test]
fn two_unattended_desks_that_hear_of_each_other_still_pass_it_to_the_third() {
    let mut county = County::new(REGION);
    let people = [("Maria", HALL), ("Tom", QUAY), ("Pat", HILL), ("Ana", HALL)];
    let [maria, tom, pat, ana] = people.map(|(name, home)| county.settle(name, home));
    [maria, tom, pat].into_iter().for_each(|who| county.list(who));
    county.begin();
    // Both get it from the nodes within seconds, as Ana's node keeps it for want of an answer.
    county.stop(maria);
    county.apps[ana].misses_next = true;
    county.call(ana, "help");
    county.stop(ana);
    county.start(maria);
    county.run_s(2);
    assert!(county.shown(maria, "help").is_some() && county.shown(tom, "help").is_some());
    county.run_s(65);
    assert_eq!(county.stage(pat, "help"), Some(Stage::Shown));
}
