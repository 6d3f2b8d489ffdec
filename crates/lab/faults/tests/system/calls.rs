//! Calls that their first desk doesn't take.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, MessageId, Notice, ResidentId, StartDisk, Step, What};
use harbor_sim::Outcome;

use crate::story::*;

const DEE: ResidentId = ResidentId(3);

/// Ann is at one end of a chain of radios. Bob's desk is the next node, and Cai's the last.
fn chain() -> Story {
    let mut story = Story::new([0, 1], &[], &[&[0, 1], &[1, 2], &[2, 3], &[0, 2]]);
    story.desks = vec![CAI, BOB];
    story
}

fn call(story: &mut Story, at_s: u64) {
    story.at(at_s, Action::Call(Notice { id: MessageId::Number(at_s), from: ANN, text: "help".into() }));
}

fn leave(story: &mut Story, at_s: u64, resident: ResidentId) {
    story.at(at_s, Action::Move { resident, node: None });
}

/// Each desk that showed a call, with the second at which it did.
fn shown(outcome: &Outcome) -> Vec<(ResidentId, u64)> {
    let called = outcome.history.iter().filter_map(|event| match event.what {
        What::Called { desk, .. } => Some((desk, event.at.as_secs())),
        _ => None,
    });
    called.collect()
}

fn answers(outcome: &Outcome) -> usize {
    outcome.history.iter().filter(|event| matches!(event.what, What::Answered { .. })).count()
}

#[test]
fn one_press_reaches_only_the_nearest_desk() {
    let mut story = chain();
    story.takers = vec![BOB];
    call(&mut story, 60);
    story.go(HOUR_S, ANN, 0);
    let outcome = story.play(2 * HOUR_S, &[]);
    assert!(matches!(shown(&outcome)[..], [(BOB, ..65)]) && answers(&outcome) == 1);
}

/// They all call at once. Bob's desk is one hop away, and Cai's two, by other channels.
fn crowd_between_desks(callers: u32) -> Story {
    let mut story = Story::new([0, 1], &[], &[&[0, 1], &[0, 2], &[2, 3]]);
    (story.desks, story.takers, story.crowd) = (vec![BOB, CAI], vec![BOB, CAI], vec![0; callers as usize]);
    for number in 0..callers {
        let (id, text) = (MessageId::Number(number.into()), "The water is at the door".into());
        story.at(60, Action::Call(Notice { id, from: ResidentId(3 + number), text }));
    }
    story
}

#[test]
fn a_full_channel_sheds_calls_to_a_desk_that_another_leads_to() {
    // Shedding is paced, so a jam that ends sooner sheds fewer.
    for (callers, least_shed) in [(50, 4), (80, 10)] {
        let shown = shown(&crowd_between_desks(callers).play(HOUR_S, &["unshown=0"]));
        let count = |desk| shown.iter().filter(|it| it.0 == desk).count();
        assert!(count(BOB) >= 40 && count(CAI) >= least_shed, "{shown:?}");
        assert_eq!(shown.len(), callers as usize, "some ring at both");
    }
}

#[test]
fn a_call_that_is_shed_to_a_dark_desk_comes_back_to_its_first() {
    for callers in [50, 80] {
        let mut story = crowd_between_desks(callers);
        leave(&mut story, 10, CAI);
        assert_eq!(shown(&story.play(HOUR_S, &["unshown=0", "stalled=0"])).len(), callers as usize);
    }
}

#[test]
fn one_that_a_staffed_desk_leaves_for_two_minutes_goes_by_radio_to_one_with_room() {
    let mut story = chain();
    call(&mut story, 60);
    story.go(HOUR_S, ANN, 0);
    let outcome = story.play(2 * HOUR_S, &[]);
    assert!(matches!(shown(&outcome)[..], [(BOB, ..65), (CAI, 180..190)]), "{:?}", shown(&outcome));
    assert_eq!(answers(&outcome), 1);
}

#[test]
fn it_moves_on_from_a_dark_desk_after_its_caller_has_gone_dark_too() {
    let mut story = chain();
    leave(&mut story, 30, BOB);
    call(&mut story, 60);
    leave(&mut story, 61, ANN);
    story.go(900, BOB, 1);
    story.go(1000, ANN, 0);
    let outcome = story.play(HOUR_S, &[]);
    assert!(matches!(shown(&outcome)[..], [(CAI, ..70), (BOB, 900)]), "{:?}", shown(&outcome));
    assert_eq!(answers(&outcome), 1);
}

#[test]
fn it_moves_on_from_a_desk_whose_node_has_just_died_or_frozen() {
    for fault in [Action::Kill(vec![NodeId(1)]), Action::Pause(vec![NodeId(1)])] {
        let mut story = chain();
        story.at(59, fault);
        call(&mut story, 60);
        leave(&mut story, 61, ANN);
        let outcome = story.play(600, &[]);
        assert!(matches!(shown(&outcome)[..], [(CAI, ..120)]), "{:?}", shown(&outcome));
    }
}

#[test]
fn with_every_desk_dark_it_waits_for_the_first_to_come_back_and_does_not_circle() {
    for (desk, node) in [(BOB, 1), (CAI, 3)] {
        let mut story = chain();
        [BOB, CAI].into_iter().for_each(|desk| leave(&mut story, 30, desk));
        call(&mut story, 60);
        story.go(6 * HOUR_S, desk, node);
        let outcome = story.play(7 * HOUR_S, &[]);
        assert_eq!((shown(&outcome), answers(&outcome)), (vec![(desk, 6 * HOUR_S)], 1));
        assert!(outcome.summary.air_bytes["repair"] < 5000, "{:?}", outcome.summary.air_bytes);
    }
}

#[test]
fn a_copy_that_was_sent_on_and_lost_is_sent_on_again() {
    let mut story = chain();
    [BOB, CAI].into_iter().for_each(|desk| leave(&mut story, 30, desk));
    call(&mut story, 60);
    story.at(90, Action::Kill(vec![NodeId(3)]));
    story.at(100, Action::Start { nodes: vec![NodeId(3)], disk: StartDisk::Empty });
    story.go(110, CAI, 3);
    let outcome = story.play(HOUR_S, &[]);
    assert!(matches!(shown(&outcome)[..], [(CAI, ..900)]) && answers(&outcome) == 1, "{:?}", shown(&outcome));
}

#[test]
fn a_colleague_on_shift_takes_it_and_the_next_shift_has_it_too() {
    let mut story = chain();
    story.crowd = vec![1];
    story.desks.push(DEE);
    story.takers = vec![DEE];
    leave(&mut story, 30, BOB);
    call(&mut story, 60);
    story.go(900, BOB, 1);
    let outcome = story.play(HOUR_S, &[]);
    assert!(matches!(shown(&outcome)[..], [(DEE, ..65), (BOB, 900)]), "{:?}", shown(&outcome));
}

#[test]
fn it_moves_on_from_a_desk_where_nobody_looks_and_later_calls_do_not_wait() {
    let mut story = chain();
    story.unattended = vec![BOB, CAI];
    call(&mut story, 60);
    call(&mut story, 300);
    leave(&mut story, 301, ANN);
    story.go(6 * HOUR_S, ANN, 0);
    let outcome = story.play(7 * HOUR_S, &[]);
    let shown = shown(&outcome);
    assert!(matches!(shown[..], [(BOB, ..65), (CAI, 120..130), (BOB, ..305), (CAI, ..310)]), "{shown:?}");
    let air_bytes = &outcome.summary.air_bytes;
    assert!(air_bytes.get("repair").is_none_or(|&bytes| bytes < 200), "{air_bytes:?}");
}

#[test]
fn a_dispatcher_who_leaves_keeps_a_call_only_if_she_has_taken_it() {
    for (takers, desks) in [(vec![BOB], 1), (vec![], 2)] {
        let mut story = chain();
        story.takers = takers;
        call(&mut story, 60);
        // Before the call would go on from a desk that is merely busy.
        leave(&mut story, 120, BOB);
        story.go(HOUR_S, ANN, 0);
        let shown = shown(&story.play(2 * HOUR_S, &[]));
        assert!(
            shown.len() == desks && shown[1..].iter().all(|it| matches!(it, (CAI, 135..150))),
            "{shown:?}"
        );
    }
}

/// Bob's gateway has a mirror, or else only Ann's gateway knows of her call.
#[test]
fn a_shown_call_goes_on_by_radio_when_its_desks_gateway_is_destroyed() {
    for (links, due_s) in [(&[(1, 2, WIFI)][..], 250), (&[], 2400)] {
        let mut story = Story::new([0, 1], links, &[&[0, 1], &[1, 2], &[2, 3], &[0, 2]]);
        story.desks = vec![CAI, BOB];
        call(&mut story, 60);
        leave(&mut story, 90, ANN);
        story.at(100, Action::Kill(vec![NodeId(1)]));
        story.go(2500, ANN, 0);
        let shown = shown(&story.play(2600, &[]));
        assert!(matches!(shown[..], [(BOB, ..65), (CAI, at_s)] if at_s < due_s), "{due_s} {shown:?}");
    }
}

#[test]
fn a_caller_hears_within_a_minute_although_emergencies_leave_no_lull() {
    let mut story = Story::new([0, 1], &[], &[&[0, 1, 2, 3, 4, 5, 6]]);
    story.desks = vec![BOB];
    story.crowd = (0..280).map(|number| 2 + number % 4).collect();
    for number in 0..280 {
        story.send_as(Class::Emergency, 50 + u64::from(number) / 4, [ResidentId(3 + number), CAI], 199);
    }
    story.at(60, Action::Call(Notice { id: MessageId::Text("call".into()), from: ANN, text: "help".into() }));
    let outcome = story.play(HOUR_S, &["unshown=0"]);
    let last = |is_it: fn(&What) -> bool| {
        outcome.history.iter().rfind(|it| is_it(&it.what)).map(|it| it.at.as_secs())
    };
    assert!(last(|what| matches!(what, What::Shown { .. })) > Some(200));
    let [called, answered] = [
        last(|what| matches!(what, What::Called { .. })),
        last(|what| matches!(what, What::Answered { .. })),
    ];
    assert!(matches!(answered, Some(..120)), "shown at {called:?}, and answered at {answered:?}");
}

/// Four of its five dispatchers never look, two of them call, and the radios have 1% of the air.
#[test]
fn calls_that_nobody_takes_leave_air_for_receipts() {
    harbor_faults::Trial::draw(31_000_321).play().unwrap();
}

#[test]
fn untaken_calls_move_on_although_texts_have_used_their_duty() {
    let mut story = Story::new([0, 0], &[], &[&[0, 1]]);
    story.region.channels[0].duty = 0.01;
    (story.desks, story.unattended, story.crowd) = (vec![BOB, CAI], vec![BOB], vec![0; 6]);
    (0..30).for_each(|number| _ = story.send(10 + number, [ANN, CAI], 500));
    for number in 0..6 {
        let (at_s, from) = (900 + 5 * u64::from(number), ResidentId(3 + number));
        story.at(at_s, Action::Call(Notice { id: MessageId::Number(at_s), from, text: "help".into() }));
    }
    let shown = shown(&story.play(6 * HOUR_S, &[]));
    assert_eq!(shown.iter().filter(|it| matches!(it, (CAI, ..1100))).count(), 6, "{shown:?}");
}

#[test]
fn so_do_the_first_of_more_than_their_share_can_take() {
    let mut story = Story::new([0, 0], &[], &[&[0, 1]]);
    story.region.channels[0].duty = 0.01;
    (story.desks, story.unattended, story.crowd) = (vec![BOB, CAI], vec![BOB], vec![0; 20]);
    (0..30).for_each(|number| _ = story.send(10 + number, [ANN, CAI], 500));
    for number in 0..20 {
        let (id, from) = (MessageId::Number(900 + u64::from(number)), ResidentId(3 + number));
        story.at(900, Action::Call(Notice { id, from, text: "help".into() }));
    }
    let shown = shown(&story.play(12 * HOUR_S, &[]));
    assert!(shown.iter().filter(|it| matches!(it, (CAI, ..1200))).count() >= 4, "{shown:?}");
}

/// Bob's desk is unattended, and either of two relays leads to Cai's. One dies as the move passes, or just before or after.
/// The air is then quiet, or full of texts.
#[test]
fn a_move_that_dies_with_a_relay_soon_goes_by_another_and_holds_up_no_later_one() {
    for (relay, texts) in [(1, 0), (2, 0), (1, 100), (2, 100)] {
        for at in (0..8).map(|quarters| Duration::from_millis(120_000 + 250 * quarters)) {
            let mut story = Story::new([0, 0], &[], &[&[0, 1, 2], &[1, 2, 3]]);
            story.region.channels.iter_mut().for_each(|channel| channel.duty = 0.01);
            (story.desks, story.unattended, story.crowd) = (vec![BOB, CAI], vec![BOB], vec![0]);
            story.at(60, Action::Call(Notice { id: MessageId::Number(600), from: ANN, text: "help".into() }));
            story.steps.push(Step { at, action: Action::Kill(vec![NodeId(relay)]) });
            (0..texts).for_each(|_| _ = story.send(125, [ANN, CAI], 300));
            story
                .at(200, Action::Call(Notice { id: MessageId::Number(200), from: DEE, text: "help".into() }));
            story.go(599, ANN, 0);
            let shown = shown(&story.play(600, &[]));
            assert_eq!(
                shown.iter().filter(|it| it.0 == CAI).count(),
                2,
                "{relay} at {at:?}, {texts}: {shown:?}"
            );
        }
    }
}

/// Bob's desk is unattended, and only the neighbour joins it to Cai's: at the border, and then a link further in.
#[test]
fn a_shown_call_goes_round_to_the_other_part_of_its_county() {
    for (counties, door) in [("aba", 2), ("abaa", 2)] {
        let last = counties.len() as u16 - 1;
        let mut links = vec![(0, last, FIBER), (0, 1, WIFI), (1, door, WIFI)];
        links.extend((door != last).then_some((door, last, WIFI)));
        let mut story = Story::of_counties(counties, [0, 0], &links, &[]);
        (story.desks, story.unattended, story.takers) = (vec![BOB, CAI], vec![BOB], vec![CAI]);
        story.sever(0);
        call(&mut story, 100);
        story.go(599, ANN, 0);
        let outcome = story.play(600, &[]);
        assert!(matches!(shown(&outcome)[..], [(BOB, 100), (CAI, 160..200)]), "{:?}", shown(&outcome));
    }
}

#[test]
fn a_shown_call_goes_round_where_only_radios_join_the_counties() {
    for duty in [0.1, 0.01] {
        let mut story = Story::of_counties("aba", [0, 0], &[(0, 2, FIBER)], &[&[0, 1], &[1, 2]]);
        story.region.channels.iter_mut().for_each(|channel| channel.duty = duty);
        (story.desks, story.unattended, story.takers) = (vec![BOB, CAI], vec![BOB], vec![CAI]);
        story.sever(0);
        call(&mut story, 300);
        story.go(899, ANN, 0);
        let outcome = story.play(900, &[]);
        assert!(matches!(shown(&outcome)[..], [(BOB, 300), (CAI, 360..420)]), "it stays in its part");
    }
}

#[test]
fn a_crowd_of_untaken_calls_leaves_duty_for_an_emergency() {
    let mut story = Story::new([0, 0], &[], &[&[0, 1]]);
    story.region.channels[0].duty = 0.01;
    (story.desks, story.unattended, story.crowd) = (vec![BOB, CAI], vec![BOB], vec![0; 40]);
    (0..30).for_each(|number| _ = story.send(10 + number, [ANN, CAI], 500));
    for number in 0..40 {
        let (at_s, from) = (900 + 2 * u64::from(number), ResidentId(3 + number));
        let text = format!("The water is in the house at {number} Elm Street. We are four, upstairs");
        story.at(at_s, Action::Call(Notice { id: MessageId::Number(at_s), from, text }));
    }
    story.send_as(Class::Emergency, 1500, [ANN, CAI], 90);
    let history = story.play(12 * HOUR_S, &[]).history;
    let shown = history.iter().filter(|it| matches!(it.what, What::Shown { .. })).map(|it| it.at.as_secs());
    let shown = Vec::from_iter(shown.filter(|at_s| (900..1560).contains(at_s)));
    assert!(matches!(shown[..], [1500..1560]), "{shown:?}");
}
