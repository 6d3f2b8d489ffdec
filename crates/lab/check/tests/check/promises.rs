//! A true history passes, and each way of spoiling it is caught as the right fault.

use harbor_bundle::Class;
use harbor_check::{Fault, Options};
use harbor_scenario::{Action, Body, Message, Place, Reason, What};

use crate::play::*;

#[test]
fn an_honest_history_holds_even_when_things_come_late() {
    honest().holds();
    honest().with(500.0, shown(2, 2)).with(600.0, delivered(2)).holds();
}

#[test]
fn a_message_may_be_shown_though_its_acceptance_was_lost() {
    let play = honest().after(950.0, send(5, Class::Normal, 100)).with(951.0, shown(5, 4));
    assert_eq!(play.report().figures.get("unshown"), Some(1.0));
    honest().after(950.0, send(5, Class::Normal, 100)).with(951.0, shown(5, 4)).holds();
}

#[test]
fn breaches_of_durability_are_caught() {
    honest().without(expired(2)).breaks(Fault::SilentlyDropped);
    honest().moving(expired(2), 163.0).breaks(Fault::SilentlyDropped);
    honest().moving(expired(2), 90.0).breaks(Fault::ExpiredEarly);
    honest().with(50.0, delivered(2)).breaks(Fault::DeliveredUnshown);
    honest().moving(delivered(1), 10.0).breaks(Fault::DeliveredUnshown);
    honest().moving(accepted(1, 1), 31.0).breaks(Fault::DeliveredUnaccepted);
    honest().with(101.0, expired(1)).breaks(Fault::ExpiredAfterDelivery);
    Play { events: Vec::new(), ..honest() }.breaks(Fault::NothingAnswered);
}

#[test]
fn breaches_of_exactly_once_are_caught() {
    honest().with(40.0, shown(1, 1)).breaks(Fault::ShownTwice);
    honest().with(40.0, accepted(1, 4)).breaks(Fault::TwoPositions);
    honest().with(40.0, shown(1, 4)).breaks(Fault::Invented);
}

#[test]
fn breaches_of_order_are_caught() {
    honest().replacing(accepted(1, 1), accepted(1, 2)).breaks(Fault::OutOfOrder);
    honest().replacing(accepted(4, 3), accepted(4, 4)).breaks(Fault::PositionSkipped);
    honest().without(What::Pending(place(1))).breaks(Fault::GapUnmarked);
    honest().with(200.0, What::Missing(place(1))).breaks(Fault::GapOverMessage);
    honest().moving(What::Missing(place(2)), 90.0).breaks(Fault::MissingEarly);
    honest().without(What::Missing(place(2))).breaks(Fault::MissingLate);
    honest().moving(What::Missing(place(2)), 165.0).breaks(Fault::MissingLate);
    honest().moving(What::Missing(place(2)), 164.0).holds();
}

#[test]
fn forgeries_are_caught() {
    honest().replacing(shown(1, 1), shown(9, 1)).breaks(Fault::Altered);
    honest().moving(shown(1, 1), 0.0).breaks(Fault::BeforeItsSend);
    honest().with(5.0, delivered(9)).breaks(Fault::Invented);
    for place in [place(0), place(u64::MAX), Place { from: BEN, to: ANA, pos: 1 }] {
        honest().with(5.0, What::Pending(place)).breaks(Fault::Invented);
    }
}

#[test]
fn wrong_refusals_are_caught() {
    let refusing = |reason| honest().after(5.0, send(5, Class::Emergency, 100)).with(5.0, refused(5, reason));
    for reason in [Reason::Overload, Reason::Quota, Reason::Invalid] {
        refusing(reason).breaks(Fault::RefusedWithoutCause);
    }
    Play { options: Options { full_stores: true, ..Options::default() }, ..refusing(Reason::Quota) }.holds();
    honest().with(103.0, expired(3)).breaks(Fault::RefusedYetCarried);

    let Action::Send(message) = send(5, Class::Emergency, 100) else { unreachable!() };
    let oversize =
        || honest().after(5.0, Action::Send(Message { body: Body::Bytes(200), ..message.clone() }));
    oversize().with(5.0, refused(5, Reason::Invalid)).holds();
    oversize().with(5.0, accepted(5, 4)).breaks(Fault::AcceptedOversize);
}

#[test]
fn figures_count_what_never_came_and_limits_bind_them() {
    let figures = honest().report().figures;
    for (name, value) in [
        ("sent", 4.0),
        ("refused", 1.0),
        ("unshown", 1.0),
        ("unsettled", 0.0),
        ("radio_emergency_p99_s", 2.0),
        ("receipt_emergency_p99_s", 4.0),
        ("radio_normal_p50_s", 20.0),
        ("radio_normal_p99_s", f64::INFINITY),
    ] {
        assert_eq!(figures.get(name), Some(value), "{name}");
    }
    let exceeded = |limit: &str| {
        let options = Options { limits: vec![limit.parse().unwrap()], ..Options::default() };
        let report = Play { options, ..honest() }.report();
        assert_eq!(report.to_json()["holds"], report.exceeded().is_empty());
        report.exceeded().concat()
    };
    assert_eq!(exceeded("unshown=1"), "");
    assert_eq!(exceeded("radio_normal_p99_s=9"), "radio_normal_p99_s is never, over the limit of 9");
    assert!(exceeded("unshwon=0").ends_with("the closest is unshown"));
}

#[test]
fn the_last_line_claims_no_more_than_is_true() {
    let ending = |play: Play| {
        let report = play.report();
        (report.holds(), report.broken.len(), report.to_string().lines().last().unwrap().to_owned())
    };
    let whole = || honest().with(500.0, shown(2, 2));
    assert_eq!(ending(whole()), (true, 0, "Every promise held.".into()));
    assert_eq!(ending(honest()), (true, 0, "NEVER SHOWN: 1 of 2 texts.".into()));
    let stuck = whole().after(950.0, send(5, Class::Emergency, 100)).with(950.0, accepted(5, 4));
    assert_eq!(ending(stuck), (true, 0, "NEVER SHOWN: 1 of 2 emergencies.".into()));
    assert_eq!(
        ending(Play { over_duty: 2, ..whole() }),
        (false, 0, "FAILED: 2 modems passed their duty allowance.".into())
    );

    let words = "UNFINISHED: the run was stopped at 104.0 s of 1000.0 s, so it proves nothing.";
    assert_eq!(ending(Play { ended_s: 104.0, ..honest().without(expired(2)) }), (false, 0, words.into()));
    assert_eq!(ending(Play { ended_s: 0.5, events: Vec::new(), ..honest() }).1, 0);
    let broken_before = Play { ended_s: 104.0, ..honest().without(expired(2)).with(40.0, shown(1, 1)) };
    assert_eq!(ending(broken_before), (false, 1, "FAILED: a promise was broken.".into()));
}

#[test]
fn a_first_text_is_counted_apart_and_reach_leaves_out_the_time_that_an_app_was_closed() {
    let figures = honest().report().figures;
    assert_eq!((figures.get("first_text_p100_s"), figures.get("reach_normal_count")), (Some(20.0), None));
    let go = |node| Action::Move { resident: BEN, node };
    let play = || {
        let mut play = honest();
        play.steps.insert(0, (0.0, go(None)));
        play
    };
    assert_eq!(play().report().figures.get("reach_normal_count"), None);
    let figures = play().after(5.5, go(Some(harbor_region::NodeId(1)))).report().figures;
    assert_eq!(figures.get("reach_emergency_p100_s"), Some(0.5));
    assert_eq!(figures.get("reach_normal_p50_s"), Some(15.5));
}

#[test]
fn only_a_wrong_clock_excuses_an_early_overdue() {
    let message = What::Overdue { id: harbor_scenario::MessageId::Number(2), is_so: true };
    for label in [message, What::GapOverdue(place(2))] {
        let early = || honest().with(50.0, label.clone());
        early().breaks(Fault::OverdueEarly);
        early().setting_clock(40, ANA, 90).holds();
        early().setting_clock(60, ANA, 90).breaks(Fault::OverdueEarly);
        early().after(40.0, Action::Clock { nodes: vec![harbor_region::NodeId(0)], shift_s: 90.0 }).holds();
        honest().with(102.0, label.clone()).holds();
    }
}
