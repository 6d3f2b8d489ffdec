//! Check-ins and groups: a true history of each holds, and each way of spoiling it is noticed.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_check::Fault;
use harbor_scenario::{
    Action, AppMessage, Body, CheckIn, Deed, Digest, GroupStep, Listing, Message, MessageId, ResidentId, What,
};

use crate::play::{ANA, BEN, Play, accepted, delivered, honest, place, send, shown};

/// Ana checks in twice, and the second takes the place of the first.
fn replacing(first: CheckIn, second: CheckIn) -> Play {
    let check_in = |id, it| {
        let (id, body, lifetime) = (MessageId::Number(id), Body::CheckIn(it), Duration::from_secs(100));
        Action::Send(Message { id, from: ANA, to: BEN, class: Class::Normal, body, lifetime })
    };
    let events = vec![
        (1.0, accepted(1, 1)),
        (5.0, accepted(2, 2)),
        (5.0, replaced()),
        (6.0, What::Pending(place(1))),
        (6.0, What::Shown { place: place(2), digest: Digest::of(second.text().as_bytes()) }),
        (6.0, What::Skipped(place(1))),
        (7.0, delivered(2)),
    ];
    Play { steps: vec![(1.0, check_in(1, first)), (5.0, check_in(2, second))], events, ..honest() }
}

fn replaced() -> What {
    What::Replaced { id: MessageId::Number(1) }
}

#[test]
fn a_check_in_is_replaced_only_by_a_later_one_and_a_need_only_on_its_senders_word() {
    let (safe, need) = (CheckIn::default(), CheckIn { needs_supplies: true, ..CheckIn::default() });
    assert_eq!(replacing(safe, need).report().verdict(), harbor_check::Verdict::Held);
    replacing(need, CheckIn { replaces_need: true, ..safe }).holds();
    replacing(need, safe).breaks(Fault::ReplacedWithoutCause);
    replacing(need, safe).breaks(Fault::SkippedWithoutCause);
    replacing(safe, safe).moving(replaced(), 2.0).breaks(Fault::ReplacedWithoutCause);
    replacing(safe, safe).without(replaced()).breaks(Fault::SilentlyDropped);
    replacing(safe, safe).without(What::Skipped(place(1))).breaks(Fault::MissingLate);
}

#[test]
fn a_saved_check_in_is_replaced_only_by_a_saved_one() {
    let safe = CheckIn::default();
    replacing(safe, safe).moving(accepted(2, 2), 5.5).breaks(Fault::ReplacedWithoutCause);
}

#[test]
fn after_a_restore_one_replaced_check_in_excuses_only_one_hidden_gap() {
    let play = || {
        let play = replacing(CheckIn::default(), CheckIn::default());
        let play = play.after(8.0, Action::BackupApp(ANA)).with(8.0, What::BackupApp(ANA));
        play.after(9.0, Action::RestoreApp(ANA)).with(9.0, What::RestoreApp(ANA))
    };
    play().holds();
    play()
        .with(10.0, What::Pending(place(3)))
        .with(10.0, What::Skipped(place(3)))
        .breaks(Fault::SkippedWithoutCause);
}

#[test]
fn the_word_that_ends_a_need_is_replaced_only_by_the_same() {
    let (safe, ending) = (CheckIn::default(), CheckIn { replaces_need: true, ..CheckIn::default() });
    replacing(ending, CheckIn { people: 2, ..ending }).holds();
    for bare in [safe, CheckIn { needs_supplies: true, ..safe }] {
        replacing(ending, bare).breaks(Fault::ReplacedWithoutCause);
        replacing(ending, bare).breaks(Fault::SkippedWithoutCause);
    }
}

fn listed(resident: ResidentId, name: &str, members: &[ResidentId]) -> What {
    let (name, members) = (name.into(), members.into());
    What::Listed(Box::new(Listing { resident, group: 7, name, members, unaware: Vec::new() }))
}

fn copy(text: &str) -> What {
    let [id, after, post] = [100, 1, 2].map(MessageId::Number);
    let (digest, lifetime) = (Digest::of_post(7, text.as_bytes()), Duration::from_secs(100));
    What::Wrote(Box::new(AppMessage {
        id,
        from: ANA,
        to: BEN,
        digest,
        lifetime,
        after: Some(after),
        post: Some(post),
    }))
}

fn shown_in(group: u64) -> What {
    What::Shown { place: place(2), digest: Digest::of_post(group, b"Hello") }
}

fn by_ana(deed: Deed) -> Action {
    Action::Group(Box::new(GroupStep { group: 7, from: ANA, deed }))
}

/// Ana makes a group with Ben, and posts to it between two texts for him alone.
fn posting() -> Play {
    let steps = vec![
        (1.0, by_ana(Deed::Make { name: "Family".into(), members: vec![BEN] })),
        (5.0, send(1, Class::Normal, 100)),
        (5.0, by_ana(Deed::Post { id: MessageId::Number(2), text: "Hello".into() })),
        (5.0, send(3, Class::Normal, 100)),
    ];
    let mut events = vec![
        (1.0, listed(ANA, "Family", &[ANA, BEN])),
        (2.0, listed(BEN, "Family", &[ANA, BEN])),
        (5.0, What::Posted { id: MessageId::Number(2) }),
        (5.0, copy("Hello")),
    ];
    for (id, pos, sight) in [(1, 1, shown(1, 1)), (100, 2, shown_in(7)), (3, 3, shown(3, 3))] {
        events.extend([(5.0, accepted(id, pos)), (6.0, sight), (7.0, delivered(id))]);
    }
    Play { steps, events, ..honest() }
}

#[test]
fn each_member_gets_a_copy_that_keeps_every_promise_and_nobody_else_does() {
    posting().holds();
    posting().without(copy("Hello")).breaks(Fault::MemberLeftOut);
    posting().replacing(copy("Hello"), copy("Goodbye")).breaks(Fault::Altered);
    posting().replacing(shown_in(7), shown_in(8)).breaks(Fault::Altered);
    posting().with(8.0, shown_in(7)).breaks(Fault::ShownTwice);
    posting().without(delivered(100)).breaks(Fault::SilentlyDropped);
    let removal = by_ana(Deed::Edit { name: None, add: Vec::new(), remove: vec![BEN] });
    posting().after(3.0, removal).with(3.0, listed(ANA, "Family", &[ANA])).breaks(Fault::CopyToOutsider);
}

#[test]
fn a_list_changes_only_as_somebody_asked_and_those_that_end_apart_are_counted() {
    posting().with(9.0, listed(BEN, "Family", &[BEN])).breaks(Fault::ListInvented);
    let renamed = || posting().with(9.0, listed(ANA, "Clan", &[ANA, BEN]));
    renamed().breaks(Fault::ListInvented);
    let renaming = by_ana(Deed::Edit { name: Some("Clan".into()), add: Vec::new(), remove: Vec::new() });
    let apart =
        [posting(), renamed().after(9.0, renaming)].map(|play| play.report().figures.get("lists_apart"));
    assert_eq!(apart, [Some(0.0), Some(2.0)]);
}

#[test]
fn a_copy_is_stopped_only_while_it_is_unsaved_and_its_recipient_is_removed() {
    let stopped = || What::Stopped { id: MessageId::Number(100) };
    let unsent = || {
        let [sight, saved] = [shown_in(7), accepted(100, 2)];
        let play = posting().without(sight).without(saved).without(delivered(100));
        play.replacing(accepted(3, 3), accepted(3, 2)).replacing(shown(3, 3), shown(3, 2))
    };
    let removing = |play: Play| {
        let removal = by_ana(Deed::Edit { name: None, add: Vec::new(), remove: vec![BEN] });
        play.after(5.2, removal).with(5.2, listed(ANA, "Family", &[ANA]))
    };
    removing(unsent()).with(5.5, stopped()).holds();
    removing(unsent()).breaks(Fault::SilentlyDropped);
    unsent().with(5.5, stopped()).breaks(Fault::StoppedWithoutCause);
    removing(posting()).with(5.5, stopped()).breaks(Fault::StoppedWithoutCause);
}
