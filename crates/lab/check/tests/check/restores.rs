//! A restore excuses only what the app could not know.

use harbor_bundle::Class;
use harbor_check::{Fault, Options};
use harbor_scenario::{Action, MessageId, Reason, ResidentId, What};

use crate::play::*;

const NOTICE: What = What::Restored { from: ANA, to: BEN };

/// The honest history, in which one app goes back at 200 s to a backup from this time.
fn restored(who: ResidentId, backup_s: f64) -> Play {
    let play = honest().after(backup_s, Action::BackupApp(who)).with(backup_s, What::BackupApp(who));
    play.after(200.0, Action::RestoreApp(who)).with(200.0, What::RestoreApp(who))
}

fn withheld(id: u64) -> What {
    What::Withheld { id: MessageId::Number(id) }
}

/// Message 5 is written at 140 s, and is still unanswered in the backup.
fn with_draft() -> Play {
    restored(ANA, 150.0).after(140.0, send(5, Class::Normal, 100))
}

#[test]
fn a_restored_sender_may_reuse_positions_but_its_messages_count_once() {
    let play = || {
        let play = restored(ANA, 0.5).after(201.0, send(5, Class::Normal, 100));
        play.with(201.0, accepted(5, 1)).with(203.0, delivered(5))
    };
    play().with(202.0, shown(5, 4)).holds();
    play().breaks(Fault::DeliveredUnshown);
    play().with(202.0, shown(5, 1)).breaks(Fault::ShownTwice);
    play().with(202.0, shown(5, 4)).with(204.0, shown(1, 5)).breaks(Fault::ShownTwice);
}

#[test]
fn a_draft_in_the_backup_is_never_shown_twice() {
    let sent = || with_draft().with(160.0, accepted(5, 4)).with(161.0, shown(5, 4));
    sent().with(200.0, withheld(5)).holds();
    let again = sent().with(201.0, accepted(5, 4)).with(202.0, NOTICE).with(203.0, delivered(5));
    again.with(202.0, shown(5, 5)).breaks(Fault::ShownTwice);
}

#[test]
fn a_message_takes_another_position_only_if_an_untold_restore_has_undone_its_first() {
    let play = |first_s| {
        let first = with_draft().with(first_s, accepted(5, 4)).with(161.0, shown(5, 4));
        let options = Options { untold: vec![ANA], ..Options::default() };
        Play { options, ..first.with(201.0, accepted(5, 5)).with(203.0, delivered(5)) }
    };
    Play { options: Options::default(), ..play(160.0) }.breaks(Fault::TwoPositions);
    let options = Options { untold: vec![BEN], ..Options::default() };
    Play { options, ..play(160.0) }.breaks(Fault::TwoPositions);
    play(160.0).holds();
    play(141.0).breaks(Fault::TwoPositions);
    play(160.0).with(202.0, accepted(5, 4)).breaks(Fault::TwoPositions);
}

#[test]
fn only_what_was_unanswered_in_the_backup_may_be_withheld() {
    with_draft().with(200.0, withheld(5)).holds();
    with_draft().breaks(Fault::SilentlyDropped);
    with_draft().with(200.0, withheld(5)).with(201.0, accepted(5, 4)).breaks(Fault::RefusedYetCarried);
    let overdue = restored(ANA, 150.0).after(5.0, send(5, Class::Normal, 10));
    overdue.with(200.0, withheld(5)).breaks(Fault::SilentlyDropped);
    with_draft().with(190.0, withheld(5)).breaks(Fault::WithheldWithoutCause);
    with_draft().with(141.0, accepted(5, 4)).with(200.0, withheld(5)).breaks(Fault::WithheldWithoutCause);
    let later = restored(ANA, 150.0).after(201.0, send(5, Class::Normal, 100));
    later.with(202.0, withheld(5)).breaks(Fault::WithheldWithoutCause);
}

#[test]
fn a_restored_sender_answers_for_all_that_its_backup_holds() {
    // Messages 1 and 2 were unsettled at 25 s, and message 4 was delivered.
    let settled_again = || restored(ANA, 25.0).with(200.0, expired(1)).with(200.0, expired(2));
    settled_again().holds();
    restored(ANA, 25.0).with(200.0, expired(1)).breaks(Fault::SilentlyDropped);
    settled_again().with(200.0, expired(4)).breaks(Fault::ExpiredAfterDelivery);
    settled_again().with(201.0, accepted(2, 7)).breaks(Fault::TwoPositions);
    settled_again().with(201.0, expired(3)).breaks(Fault::RefusedYetCarried);
    restored(ANA, 0.5).without(expired(2)).breaks(Fault::SilentlyDropped);
}

#[test]
fn a_restored_recipient_may_see_again_only_what_its_backup_lacks() {
    // Message 4 was shown at 6 s, and message 1 at 21 s.
    let play = || restored(BEN, 10.0).with(200.0, What::Missing(place(2))).with(204.0, shown(1, 1));
    play().holds();
    play().with(205.0, NOTICE).with(205.0, shown(1, 4)).breaks(Fault::ShownTwice);
    play().with(205.0, NOTICE).with(205.0, shown(4, 4)).breaks(Fault::ShownTwice);
}

#[test]
fn order_and_gaps_are_still_judged() {
    let play = || restored(BEN, 150.0);
    play().with(210.0, shown(2, 4)).breaks(Fault::OutOfOrder);
    play().with(200.0, NOTICE).with(210.0, shown(2, 4)).holds();
    play().without(What::Pending(place(1))).breaks(Fault::GapUnmarked);
    play().with(210.0, What::Missing(place(1))).breaks(Fault::GapOverMessage);
    play().moving(What::Missing(place(2)), 90.0).breaks(Fault::MissingEarly);
    play().without(What::Missing(place(2))).breaks(Fault::MissingLate);
    play().with(210.0, What::Vacant(place(2))).breaks(Fault::FalseRestore);
    restored(ANA, 150.0).with(210.0, What::Vacant(place(2))).holds();
}

#[test]
fn a_line_that_is_put_above_another_is_judged_where_it_stands() {
    let play = || {
        let play = restored(ANA, 0.5).after(201.0, send(5, Class::Normal, 100));
        play.with(201.0, accepted(5, 1)).with(202.0, shown(5, 4)).with(203.0, delivered(5))
    };
    let lifted = || play().with(202.0, What::Above(place(4), 1));
    play().holds();
    lifted().breaks(Fault::OutOfOrder);
    lifted().with(202.0, What::Forked(place(5))).holds();
    play().with(210.0, What::Above(place(4), 1)).breaks(Fault::OutOfOrder);
    let divided = || play().with(202.0, What::Forked(place(5)));
    divided().with(210.0, What::Above(place(4), 1)).holds();
    let with_child = || {
        let play = divided().after(204.0, send(6, Class::Normal, 100)).with(204.0, accepted(6, 2));
        play.with(205.0, shown(6, 6)).with(206.0, delivered(6))
    };
    with_child().holds();
    with_child().with(205.0, What::Above(place(6), 4)).breaks(Fault::OutOfOrder);
    restored(BEN, 150.0).with(210.0, What::Forked(place(4))).breaks(Fault::FalseRestore);
}

#[test]
fn a_draft_that_has_gone_is_refused_only_by_an_app_that_has_forgotten_that_unawares() {
    let refused = What::Refused { id: MessageId::Number(5), reason: Reason::Overload, retry_after: None };
    let play = || {
        let sent = restored(ANA, 150.0).after(140.0, send(5, Class::Bulk, 100)).with(160.0, accepted(5, 4));
        sent.with(161.0, shown(5, 4)).with(201.0, refused.clone())
    };
    play().breaks(Fault::RefusedYetCarried);
    Play { options: Options { untold: vec![ANA], ..Options::default() }, ..play() }.holds();
}

#[test]
fn a_refused_draft_goes_only_from_an_app_that_has_forgotten_that_unawares() {
    let refused = What::Refused { id: MessageId::Number(5), reason: Reason::Overload, retry_after: None };
    let play = |refused_s, untold| {
        let sent =
            restored(ANA, 150.0).after(140.0, send(5, Class::Bulk, 100)).with(refused_s, refused.clone());
        let play = sent.with(201.0, accepted(5, 4)).with(202.0, shown(5, 4)).with(203.0, delivered(5));
        Play { options: Options { untold, ..Options::default() }, ..play }
    };
    play(160.0, vec![ANA]).holds();
    play(160.0, vec![]).breaks(Fault::RefusedYetCarried);
    play(145.0, vec![ANA]).breaks(Fault::RefusedYetCarried);
}

#[test]
fn a_refusal_binds_each_life_that_knows_of_it_though_an_untold_restore_forgets_it() {
    let refused = || What::Refused { id: MessageId::Number(5), reason: Reason::Overload, retry_after: None };
    let forgotten = || {
        let play = restored(ANA, 150.0).after(140.0, send(5, Class::Bulk, 100)).with(160.0, refused());
        Play { options: Options { untold: vec![ANA], ..Options::default() }, ..play }
    };
    let sent_anew = |shown_s| {
        forgotten().with(201.0, accepted(5, 4)).with(shown_s, shown(5, 4)).with(203.0, delivered(5))
    };
    sent_anew(202.0).holds();
    sent_anew(161.0).breaks(Fault::RefusedYetCarried);
    sent_anew(202.0).with(155.0, accepted(5, 4)).breaks(Fault::RefusedYetCarried);
    sent_anew(202.0).with(204.0, refused()).breaks(Fault::RefusedYetCarried);
    let unsent = || forgotten().with(200.0, withheld(5));
    unsent().holds();
    unsent().with(202.0, shown(5, 4)).breaks(Fault::RefusedYetCarried);
}

#[test]
fn a_notice_excuses_no_gap_that_is_missing_early() {
    // Of three messages one is lost, and its gap at this position is given up.
    let play = |sent_s: [f64; 3], showings: [(u64, u64); 2], (lost, gap): (u64, u64), missing_s| {
        let mut play = restored(BEN, 150.0).with(200.0, NOTICE);
        play.steps.retain(|step| step.0 >= 150.0);
        play.events.retain(|event| event.0 >= 150.0);
        for (id, at_s) in (1..).zip(sent_s) {
            play = play.after(at_s, send(id, Class::Normal, 500)).with(at_s, accepted(id, id));
        }
        for (at_s, (id, pos)) in [230.0, 240.0].into_iter().zip(showings) {
            play.events.extend((pos == gap + 1).then_some((at_s, What::Pending(place(gap)))));
            play = play.with(at_s, shown(id, pos)).with(at_s + 1.0, delivered(id));
        }
        play.with(sent_s[lost as usize - 1] + 500.0, expired(lost)).with(missing_s, What::Missing(place(gap)))
    };
    let later = [210.0, 215.0, 220.0];
    play(later, [(2, 2), (3, 3)], (1, 1), 250.0).breaks(Fault::MissingEarly);
    play(later, [(1, 1), (3, 3)], (2, 2), 250.0).breaks(Fault::MissingEarly);
    play(later, [(1, 1), (3, 3)], (2, 2), 720.0).holds();
    // Message 2 is a straggler from before the notice, and so is the gap that it reveals.
    play([180.0, 190.0, 220.0], [(3, 1), (2, 3)], (1, 2), 250.0).breaks(Fault::MissingEarly);
}

#[test]
fn no_app_speaks_of_a_restore_where_there_was_none() {
    for what in [
        NOTICE,
        What::Vacant(place(2)),
        What::Forked(place(4)),
        What::Above(place(2), 1),
        What::RestoreApp(BEN),
    ] {
        honest().with(50.0, what).breaks(Fault::FalseRestore);
    }
    restored(BEN, 150.0).with(190.0, NOTICE).breaks(Fault::FalseRestore);
}

#[test]
fn a_gap_excuses_the_order_only_of_two_lives() {
    // Message 3 reveals a gap of two, and message 4 takes its first place.
    let play = |backup_s| {
        let mut play = restored(ANA, backup_s);
        play.steps.retain(|step| step.0 >= 150.0);
        play.events.retain(|event| event.0 >= 150.0);
        for (id, at_s, pos) in [(1, 160.0, 1), (2, 161.0, 2), (3, 162.0, 3), (4, 210.0, 1)] {
            play = play.after(at_s, send(id, Class::Normal, 100_000)).with(at_s, accepted(id, pos));
        }
        let play = play.with(170.0, What::Pending(place(1))).with(170.0, What::Pending(place(2)));
        play.with(170.0, shown(3, 3)).with(211.0, shown(4, 1))
    };
    play(150.0).holds();
    play(150.0).with(212.0, shown(2, 2)).breaks(Fault::OutOfOrder);
    play(165.0).breaks(Fault::OutOfOrder);
}

#[test]
fn overdue_is_a_report_in_time_unless_it_is_taken_back() {
    let overdue = |is_so| What::Overdue { id: MessageId::Number(5), is_so };
    let with_draft = || with_draft().setting_clock(0, ANA, 90);
    with_draft().with(240.0, overdue(true)).with(350.0, expired(5)).holds();
    with_draft().with(240.0, overdue(true)).with(370.0, expired(5)).breaks(Fault::SilentlyDropped);
    with_draft().with(200.0, overdue(true)).with(200.0, withheld(5)).holds();
    with_draft().with(210.0, overdue(true)).with(220.0, overdue(false)).breaks(Fault::SilentlyDropped);
}

/// It is sent at 140 s and expires at 240 s. Its app must have counted the lifetime, and said so, by 360 s.
#[test]
fn a_label_may_be_taken_back_only_while_a_clock_that_was_put_back_is_short_of_the_expiry() {
    let overdue = |is_so| What::Overdue { id: MessageId::Number(5), is_so };
    let undone = || with_draft().with(240.0, overdue(true)).with(250.0, overdue(false));
    let play = |end_s| undone().with(end_s, expired(5));
    play(350.0).setting_clock(250, ANA, -900).holds();
    play(370.0).setting_clock(250, ANA, -900).breaks(Fault::SilentlyDropped);
    for (at_s, who, shift_s) in [(250, BEN, -900), (230, ANA, -900), (260, ANA, -900), (245, ANA, -5)] {
        play(304.0).setting_clock(at_s, who, shift_s).breaks(Fault::SilentlyDropped);
    }
    // The label is due again when that clock comes to the expiry, whether it runs there or is set.
    for steps in [&[(250, -20)][..], &[(250, -900), (260, 900)], &[(210, 880), (250, -900)]] {
        let set = |play| steps.iter().fold(play, |play: Play, &(at_s, by)| play.setting_clock(at_s, ANA, by));
        set(play(350.0)).with(315.0, overdue(true)).holds();
        set(play(350.0)).with(325.0, overdue(true)).breaks(Fault::SilentlyDropped);
    }
    let late = with_draft().with(310.0, overdue(true)).with(320.0, overdue(false)).with(350.0, expired(5));
    late.setting_clock(320, ANA, -900).breaks(Fault::SilentlyDropped);
}

#[test]
fn a_clock_that_was_put_back_before_a_restore_excuses_only_the_time_that_it_hid() {
    let play = |at_s| with_draft().with(at_s, expired(5));
    play(350.0).setting_clock(160, ANA, -900).holds();
    play(370.0).setting_clock(160, ANA, -900).breaks(Fault::SilentlyDropped);
    for (at_s, who, shift_s) in [(160, BEN, -900), (160, ANA, -20), (100, ANA, -900), (210, ANA, -900)] {
        play(350.0).setting_clock(at_s, who, shift_s).breaks(Fault::SilentlyDropped);
    }
}

#[test]
fn an_overdue_gap_must_end_once_its_app_has_run_for_a_lifetime() {
    let play = || honest().without(What::Missing(place(2))).with(103.0, What::GapOverdue(place(2)));
    play().breaks(Fault::MissingLate);
    play().after(150.0, Action::Move { resident: BEN, node: None }).holds();
}

#[test]
fn an_untimed_gap_may_end_late_only_after_a_wrong_clock_and_within_a_lifetime() {
    let untimed = || honest().without(What::Missing(place(2))).with(90.0, What::GapUntimed(place(2)));
    let late = || untimed().with(185.0, What::Missing(place(2)));
    late().breaks(Fault::MissingLate);
    late().setting_clock(50, BEN, -90).holds();
    late().setting_clock(95, BEN, -90).breaks(Fault::MissingLate);
    untimed().setting_clock(50, BEN, -90).breaks(Fault::MissingLate);
}

/// Message 5 expires at 440 s. Ana is restored at 200 s, says at 210 s that she can't time it, and never says more.
fn untimed() -> Play {
    let play = restored(ANA, 150.0).after(140.0, send(5, Class::Normal, 300)).with(140.0, accepted(5, 4));
    play.with(210.0, What::Untimed { id: MessageId::Number(5) })
}

#[test]
fn untimed_stands_for_a_label_only_with_a_wrong_clock_or_no_gateway() {
    let late = || untimed().with(530.0, expired(5));
    let moving = |play: Play, at_s, node| play.after(at_s, Action::Move { resident: ANA, node });
    let home = harbor_region::NodeId(0);
    late().breaks(Fault::SilentlyDropped);
    untimed().with(441.0, expired(5)).holds();
    late().setting_clock(190, ANA, 90).holds();
    late().setting_clock(190, BEN, 90).breaks(Fault::SilentlyDropped);
    late().setting_clock(600, ANA, 90).breaks(Fault::SilentlyDropped);
    late().after(190.0, Action::Clock { nodes: vec![home], shift_s: 90.0 }).holds();
    late().after(190.0, Action::Kill(vec![home])).holds();
    moving(late(), 190.0, None).holds();
    moving(moving(late(), 190.0, None), 300.0, Some(home)).breaks(Fault::SilentlyDropped);
}

#[test]
fn only_a_restore_since_the_send_or_a_wrong_clock_excuses_untimed() {
    let said = || What::Untimed { id: MessageId::Number(2) };
    honest().with(50.0, said()).breaks(Fault::OverdueEarly);
    honest().with(50.0, said()).setting_clock(40, ANA, 90).holds();
    restored(ANA, 150.0).with(50.0, said()).breaks(Fault::OverdueEarly);
    let later = restored(ANA, 150.0).after(300.0, send(5, Class::Normal, 100)).with(300.0, accepted(5, 4));
    let later = later.with(401.0, expired(5));
    later.with(310.0, What::Untimed { id: MessageId::Number(5) }).breaks(Fault::OverdueEarly);
}
