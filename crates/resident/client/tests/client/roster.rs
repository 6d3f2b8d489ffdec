//! A restored app, and those who first wrote to it after its backup.

use harbor_bundle::app::Outlook;
use harbor_bundle::{Class, Kind};
use harbor_client::{Body, CheckIn, Draft, Event, Part, Trust};

use crate::world::*;

fn shown(world: &World) -> Vec<Vec<u8>> {
    let text = |event: &Event| if let Event::Shown { body, .. } = event { body.unpack().ok() } else { None };
    world.history(B).iter().filter_map(text).collect()
}

/// A and C write, and then B goes back to a backup that has neither. The radios are busy from then on.
fn forgotten(first: Outlook, is_told: bool) -> World {
    let mut world = World::strangers(4);
    let backup = world.backup(B);
    world.outlook = first;
    for from in [A, C] {
        world.send_as(from, B, Class::Emergency, "before", Draft::DEFAULT_LIFETIME);
        // Under an alias, the identity is still on its way.
        world.air.retain(Parcel::is_message);
        world.flush();
    }
    world.outlook = BUSY;
    world.wait(secs(100));
    world.restore(B, backup, is_told);
    world
}

#[test]
fn their_next_message_is_shown_once_without_any_timer() {
    for first in [Outlook::Fast, BUSY] {
        for (class, is_told) in [(Class::Emergency, true), (Class::Normal, true), (Class::Normal, false)] {
            let mut world = forgotten(first, is_told);
            // Someone else has taken the handle that A had.
            world.send(3, B, "newer");
            world.flush();
            world.restart(B);
            let ids =
                [C, A].map(|from| (from, world.send_as(from, B, class, "after", Draft::DEFAULT_LIFETIME)));
            world.air.extend(world.air.clone());
            world.flush();
            assert_eq!(shown(&world), [&b"newer"[..], b"after", b"after"], "{first:?} {class:?} {is_told}");
            assert!(ids.iter().all(|&(from, id)| world.is_delivered(from, id)));
        }
    }
}

#[test]
fn for_an_emergency_nothing_waits_behind_the_texts() {
    let mut world = forgotten(Outlook::Fast, true);
    let id = world.send_as(A, B, Class::Emergency, "after", Draft::DEFAULT_LIFETIME);
    while let Some(place) = world.air.iter().position(|parcel| parcel.envelope.kind != Kind::Receipt) {
        let parcel = world.air.remove(place);
        world.hand(world.recipient(&parcel), &parcel);
    }
    assert!(world.is_delivered(A, id));
}

#[test]
fn the_node_learns_no_key_from_a_roster_and_can_plant_none() {
    let mut world = forgotten(Outlook::Fast, true);
    let key = world.card(A).key.0;
    assert!(world.deposits[&B].iter().all(|sealed| !sealed.windows(8).any(|bytes| bytes == &key[..8])));
    world.deposits.insert(3, world.deposits[&A].clone());
    let before = world.backup(3).records.bytes();
    world.restart(3);
    assert_eq!(world.backup(3).records.bytes(), before);
}

#[test]
fn one_who_is_added_again_under_their_old_handle_is_told_too() {
    let mut world = forgotten(Outlook::Fast, true);
    world.outlook = Outlook::Fast;
    world.deposits.clear();
    world.restore(B, Phone::default(), true);
    world.send(B, A, "I am back");
    world.flush();
    let id = world.send(A, B, "after");
    world.flush();
    assert!(world.is_delivered(A, id) && shown(&world) == [b"after"]);
}

#[test]
fn one_who_was_met_anew_is_not_also_recalled_under_their_alias() {
    let mut world = World::strangers(3);
    let backup = world.backup(B);
    world.outlook = BUSY;
    world.send(A, B, "slow");
    let introduction = world.take_one();
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    world.air.retain(Parcel::is_message);
    world.flush();
    world.restore(B, backup, true);
    world.send(C, B, "takes the handle");
    world.flush();
    world.hand(B, &introduction);
    world.take_air();
    let id = world.send(A, B, "after");
    world.flush();
    assert_eq!(world.apps[B].contacts().unwrap().len(), 2);
    assert!(world.is_delivered(A, id));
}

#[test]
fn a_restored_app_says_once_that_some_mail_did_not_open_and_makes_no_line_of_it() {
    let mut world = World::friends();
    world.restore(B, Phone::default(), true);
    world.send(A, B, "the road is open");
    world.send(A, B, "come now");
    world.move_to(A, None);
    for parcel in world.take_air() {
        assert!(!world.hand(B, &parcel));
        world.restart(B);
    }
    assert!(world.screen(B, A).is_empty());
    assert_eq!(world.history(B).iter().filter(|event| **event == Event::Unopened).count(), 1);
    world.move_to(A, Some(HOME));
    world.calm(1);
    assert_eq!(world.screen(B, A), ["the road is open", "come now"]);
}

#[test]
fn what_they_sealed_with_no_ratchet_opens_although_they_have_left() {
    let mut world = World::strangers(2);
    world.outlook = BUSY;
    let backup = world.backup(B);
    world.send(A, B, "before");
    world.flush();
    world.restore(B, backup, true);
    ["the road is open", "come now"].into_iter().for_each(|text| _ = world.send(A, B, text));
    world.move_to(A, None);
    world.take_air().iter().for_each(|parcel| assert!(world.hand(B, parcel)));
    assert_eq!(world.screen(B, A), ["?", "the road is open", "come now"]);
}

#[test]
fn mail_that_does_not_open_is_put_down_to_nobody() {
    for has_roster in [false, true] {
        let mut world = World::strangers(4);
        let backup = world.backup(B);
        world.send(A, B, "before");
        world.flush();
        world.deposits.retain(|_, _| has_roster);
        world.restore(B, backup, true);
        world.send(B, C, "are you there?");
        world.take_air();
        (0..3).for_each(|_| _ = world.send(A, B, "after"));
        world.take_air().iter().for_each(|parcel| assert!(!world.hand(B, parcel)));
        assert!(world.screen(B, C).is_empty() && world.screen(B, A).is_empty());
    }
}

#[test]
fn both_are_told_whom_two_forgotten_lives_gave_one_handle() {
    for (writer, other) in [(A, C), (C, A)] {
        let mut world = World::strangers(4);
        let mut backup = world.backup(B);
        for from in [A, C] {
            world.send(from, B, "before");
            world.flush();
            world.restore(B, backup, true);
            backup = world.backup(B);
        }
        let id = world.send(writer, B, "after");
        world.flush();
        assert!(world.is_delivered(writer, id));
        assert_eq!(world.screen(B, writer), ["after"]);
        assert!(world.screen(B, other).is_empty());
    }
}

#[test]
fn a_forgery_brings_no_line_just_after_a_restore() {
    let mut world = World::friends();
    world.send(A, B, "true");
    let mut forged = world.take_one();
    forged.envelope.sealed = [&forged.envelope.sealed[..], &[0]].concat().into();
    world.restore(B, world.backup(B), true);
    world.hand(B, &forged);
    assert!(world.screen(B, A).is_empty());
}

#[test]
fn a_text_under_an_alias_that_its_reader_has_forgotten_unawares_is_sealed_again() {
    let mut world = forgotten(BUSY, false);
    world.deposits.clear();
    world.restore(B, World::strangers(2).backup(B), false);
    let id = world.send(A, B, "after");
    world.send(B, A, "takes the same handle");
    world.outlook = Outlook::Fast;
    world.calm(5);
    assert!(world.is_delivered(A, id) && shown(&world) == [b"after"]);
}

fn set_trust(world: &mut World, trust: Trust) {
    let key = world.card(A).key;
    world.wait(secs(5));
    world.apps[B].set_trust(world.now, &key, trust).unwrap();
    world.pump(B);
}

#[test]
fn a_block_or_an_unblock_since_the_backup_outlasts_the_restore() {
    for (is_blocked, is_told) in [(true, true), (true, false), (false, true)] {
        let mut world = World::friends();
        let trust = |is_blocked| if is_blocked { Trust::Blocked } else { Trust::Accepted };
        set_trust(&mut world, trust(!is_blocked));
        let backup = world.backup(B);
        set_trust(&mut world, trust(is_blocked));
        world.restore(B, backup.clone(), is_told);
        world.restore(B, backup, is_told);
        world.wait(secs(600));
        world.send(A, B, "hello");
        world.calm(5);
        assert_eq!(shown(&world).is_empty(), is_blocked);
    }
}

#[test]
fn an_old_roster_brings_back_no_block_that_was_lifted() {
    let mut world = World::friends();
    set_trust(&mut world, Trust::Blocked);
    let old = world.deposits.clone();
    set_trust(&mut world, Trust::Accepted);
    world.deposits = old;
    world.restore(B, world.backup(B), true);
    assert_eq!(world.apps[B].contacts().unwrap()[0].trust, Trust::Accepted);
}

#[test]
fn what_a_lifted_block_discards_before_the_roster_comes_is_shown_when_it_comes_again() {
    let mut world = World::friends();
    set_trust(&mut world, Trust::Blocked);
    world.send(A, B, "in the block");
    world.flush();
    let backup = world.backup(B);
    set_trust(&mut world, Trust::Accepted);
    world.wait(secs(600));
    world.send(A, B, "after it");
    world.wait(secs(600));
    let roster = std::mem::take(&mut world.deposits);
    world.restore(B, backup, true);
    world.calm(2);
    world.deposits = roster;
    world.restart(B);
    world.calm(5);
    assert_eq!(shown(&world), [b"after it"]);
    assert!(!world.history(B).iter().any(|it| matches!(it, Event::MayBeFromBlock { .. })));
}

#[test]
fn a_block_that_began_and_ended_since_the_backup_still_holds_for_what_was_written_in_it() {
    let cases = [(true, true), (true, false), (false, true)];
    for ((is_contact, is_told), attaches_again) in cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = if is_contact { World::friends() } else { World::strangers(3) };
        // With no handshake, every life of B can open what A writes.
        world.outlook = BUSY;
        let backup = world.backup(B);
        world.send(A, B, "before");
        world.flush();
        set_trust(&mut world, Trust::Blocked);
        world.wait(secs(3600));
        world.send(A, B, "discarded");
        world.flush();
        world.send(A, B, "slow");
        world.wait(secs(3600));
        set_trust(&mut world, Trust::Accepted);
        world.wait(secs(3600));
        world.send(A, B, "after");
        attaches_again.then(|| world.restart(B));
        for _ in 0..1 + usize::from(is_contact) {
            world.restore(B, backup.clone(), is_told);
        }
        world.calm(5);
        let is_label = |it: &&Event| matches!(it, Event::MayBeFromBlock { .. });
        assert_eq!(shown(&world), [&b"slow"[..], b"after"], "{is_contact} {is_told} {attaches_again}");
        assert_eq!(world.history(B).iter().filter(is_label).count(), 1);
    }
}

/// The sample has a piece of each version, all of B's, in which A was blocked for an hour and then let be.
#[test]
fn a_roster_of_each_version_opens() {
    let pieces: Vec<bytes::Bytes> = postcard::from_bytes(include_bytes!("rosters_1_to_3.bin")).unwrap();
    assert_eq!(Vec::from_iter(pieces.iter().map(|it| it[0])), [1, 2, 3]);
    for (piece, is_forgotten, is_shown) in [(0, true, true), (1, false, false), (2, false, false)] {
        let mut world = World::friends();
        world.wait(secs(5));
        // The last piece names a text by its fingerprint, which follows from the key that version 5 sealed it with.
        let (backup, [discarded, ..]) = crate::version_5::sample(&world);
        let backup = if is_forgotten { Phone::default() } else { backup };
        if piece == 2 {
            world.air.push(discarded);
        } else {
            world.send(A, B, "discarded");
        }
        world.deposits.insert(B, vec![pieces[piece].clone()]);
        world.restore(B, backup, true);
        world.flush();
        assert_eq!(shown(&world).len(), usize::from(is_shown), "{piece}");
    }
}

#[test]
fn mail_for_a_restored_app_opens_with_no_timer_though_the_word_of_its_restore_was_discarded_or_lost() {
    for is_blocked in [true, false] {
        let mut world = World::friends();
        let backup = world.backup(A);
        // A week on, a receipt brings a ratchet that the backup lacks.
        world.wait(secs(8 * 86_400));
        world.send(B, A, "before");
        world.flush();
        is_blocked.then(|| set_trust(&mut world, Trust::Blocked));
        world.restore(A, backup, true);
        if is_blocked {
            world.flush();
            set_trust(&mut world, Trust::Accepted);
        } else {
            world.take_air();
            world.send(A, B, "I have a new phone");
            world.flush();
        }
        let id = world.send(B, A, "after");
        world.flush();
        assert!(world.is_delivered(B, id), "{is_blocked}");
    }
}

#[test]
fn what_an_old_rosters_block_discards_before_a_later_roster_lifts_it_is_shown_when_it_comes_again() {
    let mut world = World::friends();
    let backup = world.backup(B);
    let rosters = [Trust::Blocked, Trust::Accepted].map(|trust| {
        set_trust(&mut world, trust);
        world.restart(B);
        world.deposits.clone()
    });
    world.deposits.clear();
    world.restore(B, backup, true);
    world.wait(secs(600));
    world.send(A, B, "after it");
    for roster in rosters {
        world.deposits = roster;
        world.restart(B);
        world.calm(2);
    }
    assert_eq!(shown(&world), [b"after it"]);
}

fn awaits_any(world: &World) -> bool {
    assert_eq!(world.screen(B, A)[0], "?");
    world.history(B).iter().any(|it| matches!(it, Event::Awaited { .. }))
}

#[test]
fn what_her_lost_device_confirmed_is_not_awaited_though_its_sender_was_restored_too() {
    let mut world = forgotten(Outlook::Fast, true);
    world.restore(A, world.backup(A), true);
    world.send(A, B, "after");
    world.air.retain(Parcel::is_message);
    world.flush();
    assert!(!awaits_any(&world));
}

#[test]
fn what_her_lost_device_confirmed_is_not_awaited_behind_a_check_in_that_was_brought_back() {
    let mut world = World::friends();
    let backup = world.backup(B);
    world.send(A, B, "confirmed");
    world.flush();
    let body = Body::pack(Class::Normal, b"safe").with(Part::CheckIn(CheckIn::default()));
    let [_, mistake] = [(); 2].map(|()| {
        let id = world.write_body(A, B, body.clone(), Draft::DEFAULT_LIFETIME);
        world.pump(A);
        id
    });
    world.restore(B, backup, true);
    world.take_air();
    world.apps[A].cancel_check_in(world.now, mistake, |_| Some(body.clone())).unwrap();
    world.pump(A);
    world.flush();
    assert!(!awaits_any(&world));
}

#[test]
fn her_own_roster_keeps_nothing_away_that_a_lifted_block_discarded() {
    let mut world = World::friends();
    set_trust(&mut world, Trust::Blocked);
    let backup = world.backup(B);
    set_trust(&mut world, Trust::Accepted);
    let roster = std::mem::take(&mut world.deposits).remove(&B).unwrap();
    world.wait(secs(600));
    world.restore(B, backup, true);
    world.send(A, B, "after it");
    world.flush();
    world.restart(B);
    roster.into_iter().for_each(|piece| world.tell(B, harbor_bundle::app::ToApp::Deposit(piece)));
    world.pump(B);
    world.restart(B);
    world.calm(2);
    assert_eq!(shown(&world), [b"after it"]);
}

#[test]
fn what_a_new_block_discards_stays_away_though_an_earlier_one_was_brought_back() {
    let mut world = World::friends();
    set_trust(&mut world, Trust::Blocked);
    world.restore(B, world.backup(B), true);
    set_trust(&mut world, Trust::Accepted);
    world.calm(2);
    let backup = world.backup(B);
    set_trust(&mut world, Trust::Blocked);
    world.send(A, B, "discarded");
    world.flush();
    world.restart(B);
    world.restore(B, backup, true);
    set_trust(&mut world, Trust::Accepted);
    world.calm(5);
    assert!(shown(&world).is_empty(), "it is shown");
}

/// The sample is B's. It lists a text to A that B wrote at the start, as message 1, and its verdict.
#[test]
fn a_roster_of_unconfirmed_messages_opens() {
    let mut world = World::friends();
    world.deposits.insert(B, vec![bytes::Bytes::from_static(include_bytes!("roster_4.bin"))]);
    world.restore(B, world.backup(B), true);
    world.wait(Draft::DEFAULT_LIFETIME);
    assert!(
        world
            .history(B)
            .iter()
            .any(|it| matches!(it, Event::Forgotten { to, .. } if *to == world.card(A).key))
    );
}

#[test]
fn one_whom_the_backup_lacks_is_read_or_kept_away_however_often_it_is_restored() {
    for is_blocked in [false, true] {
        let mut world = World::strangers(3);
        let backup = world.backup(B);
        world.send(A, B, "hello");
        world.flush();
        is_blocked.then(|| set_trust(&mut world, Trust::Blocked));
        world.outlook = BUSY;
        for _ in 0..3 {
            world.restore(B, backup.clone(), true);
            world.restart(B);
        }
        world.send(A, B, "again");
        world.calm(3);
        assert_eq!(shown(&world).len(), usize::from(!is_blocked));
        world.outlook = Outlook::Fast;
        world.calm(3);
        assert_eq!(shown(&world).len(), usize::from(!is_blocked));
        set_trust(&mut world, Trust::Accepted);
        world.wait(secs(600));
        world.send(A, B, "welcome");
        world.calm(3);
        assert_eq!(shown(&world).last().unwrap(), b"welcome");
    }
}

#[test]
fn a_block_that_has_no_stamp_as_0_5_0_made_it_outlasts_a_restore() {
    use harbor_client::Storage;
    let mut world = World::friends();
    let backup = world.backup(B);
    set_trust(&mut world, Trust::Blocked);
    let (mut upgraded, stamp) = (world.backup(B), 63 << 56);
    assert!(upgraded.get(stamp).unwrap().is_some());
    upgraded.commit([(stamp, None)].into(), &[]).unwrap();
    world.deposits.clear();
    world.restore(B, upgraded, false);
    world.restore(B, backup, true);
    assert_eq!(world.apps[B].contacts().unwrap()[0].trust, Trust::Blocked);
}

#[test]
fn a_draft_after_a_restore_is_cancelled_only_if_the_rosters_block_still_stands() {
    for is_lifted in [true, false] {
        let mut world = World::friends();
        let backup = world.backup(B);
        set_trust(&mut world, Trust::Blocked);
        is_lifted.then(|| set_trust(&mut world, Trust::Accepted));
        world.move_to(B, None);
        world.restore(B, backup, true);
        let id = world.send(B, A, "I am safe");
        world.move_to(B, Some(HOME));
        world.calm(2);
        assert_eq!(world.fate(B, id).last().unwrap(), if is_lifted { "delivered" } else { "cancelled" });
    }
}
