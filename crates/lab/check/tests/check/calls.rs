//! A true history of a call passes, and each way of spoiling it is caught.

use harbor_check::Fault;
use harbor_scenario::{Action, Digest, MessageId, Notice, ResidentId, What};

use crate::play::*;

fn called(id: u64, desk: ResidentId, words: &str) -> What {
    What::Called { id: MessageId::Number(id), desk, digest: Digest::of(words.as_bytes()) }
}

fn pressed() -> Play {
    honest().after(10.0, Action::Call(Notice { id: MessageId::Number(9), from: ANA, text: "help".into() }))
}

fn answered() -> Play {
    pressed().with(12.0, called(9, BEN, "help")).with(15.0, What::Answered { id: MessageId::Number(9) })
}

#[test]
fn a_call_may_be_shown_at_two_desks_and_its_waits_are_counted() {
    let report = answered().with(90.0, called(9, ANA, "help")).report();
    let figures =
        ["desks_each_call", "radio_call_p99_s", "answered_p99_s"].map(|name| report.figures.get(name));
    assert!(report.holds() && figures == [2.0, 2.0, 5.0].map(Some), "{report}");
}

#[test]
fn breaches_about_calls_are_caught() {
    pressed().breaks(Fault::CallUnshown);
    answered().moving(called(9, BEN, "help"), 20.0).breaks(Fault::DeliveredUnshown);
    answered().moving(called(9, BEN, "help"), 5.0).breaks(Fault::BeforeItsSend);
    answered().with(20.0, called(9, BEN, "help")).breaks(Fault::ShownTwice);
    answered().with(20.0, called(9, ANA, "all is well")).breaks(Fault::Altered);
    answered().with(20.0, called(8, BEN, "help")).breaks(Fault::Invented);
}

#[test]
fn a_run_with_a_call_or_alert_that_waits_is_unfinished_until_its_end_and_then_names_it() {
    let notice = Notice { id: MessageId::Number(9), from: ANA, text: "help".into() };
    for (action, at_end) in [
        (Action::Call(notice.clone()), "NEVER SHOWN: 1 of 1 calls, 1 of 2 texts."),
        (Action::Alert(notice), "NEVER SHOWN: 1 of 1 alerts to a resident, 1 of 2 texts."),
        (Action::Publish { from: ANA, revoke: Vec::new() }, "NEVER SHOWN: 1 of 2 texts."),
    ] {
        let verdict = |ended_s| {
            let mut play = honest().after(10.0, action.clone());
            (play.ended_s, play.options.calls_may_wait) = (ended_s, true);
            play.report().verdict()
        };
        assert_eq!((verdict(500.0).word(), &*verdict(1000.0).to_string()), ("unfinished", at_end));
    }
}

#[test]
fn a_stopped_run_counts_no_call_or_alert_that_was_due_later() {
    let notice = |id| Notice { id: MessageId::Number(id), from: ANA, text: "help".into() };
    let mut play = answered().after(600.0, Action::Call(notice(10))).after(600.0, Action::Alert(notice(11)));
    play.ended_s = 500.0;
    let figures = play.report().figures;
    let figures =
        ["desks_each_call", "later_radio_call_count", "alert_unshown"].map(|name| figures.get(name));
    assert_eq!(figures, [Some(1.0), None, None]);
}
