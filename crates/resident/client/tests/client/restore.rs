//! An app goes back to an old backup, knowing it or not.

use harbor_bundle::Class;
use harbor_bundle::app::Outlook;
use harbor_client::Draft;
use harbor_region::NodeId;

use crate::world::*;

fn both_ways(test: impl Fn(World, bool)) {
    for is_told in [true, false] {
        test(World::friends(), is_told);
        test(World::strangers(3), is_told);
    }
}

#[test]
fn a_restored_senders_new_messages_are_not_swallowed() {
    both_ways(|mut world, is_told| {
        let backup = world.backup(A);
        let is_in_backup = !world.apps[A].contacts().unwrap().is_empty();
        world.send(A, B, "one");
        world.send(A, B, "two");
        world.flush();
        world.restore(A, backup, is_told);
        let id = world.send(A, B, "three");
        world.calm(5);
        assert_eq!(world.screen(B, A), ["one", "two", "three"]);
        assert!(world.is_delivered(A, id) && world.was_warned(B));
        assert_eq!((world.dividers(B), world.was_warned(A)), (1, is_in_backup && is_told));
    });
}

#[test]
fn a_sender_that_is_told_needs_no_round_trip_even_to_repeat_its_words() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    let in_flight = world.take_one();
    world.restore(A, backup, true);
    world.take_air();
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    let parcel = world.take_one();
    assert!(world.hand(B, &parcel) && world.hand(B, &in_flight));
    assert_eq!(world.screen(B, A), ["help", "help"]);
}

#[test]
fn the_outbox_of_a_backup_is_not_shown_twice() {
    both_ways(|mut world, is_told| {
        let ids: Vec<_> = (0..100).map(|i| world.send(A, B, &i.to_string())).collect();
        let backup = world.backup(A);
        world.send(A, B, "100");
        world.flush();
        world.restore(A, backup, is_told);
        world.air.reverse();
        world.calm(5);
        assert_eq!(world.screen(B, A), (0..=100).map(|i| i.to_string()).collect::<Vec<_>>());
        assert!(ids.iter().all(|&id| world.is_delivered(A, id)));
    });
}

#[test]
fn only_its_recipients_restore_gives_a_message_a_second_envelope_and_none_gives_it_a_third() {
    let mut world = World::friends();
    world.send(A, B, "accepted");
    let first = world.take_one().envelope;
    for (who, expected) in [(A, &[(true, true)][..]), (B, &[(false, false)]), (B, &[])] {
        world.restore(who, world.backup(who), true);
        let mut submitted = Vec::new();
        while let Some(parcel) = world.air.pop() {
            if parcel.is_message() {
                submitted.push((parcel.envelope == first, parcel.again));
            } else {
                world.hand(world.recipient(&parcel), &parcel);
            }
        }
        assert_eq!(submitted, expected);
    }
}

#[test]
fn a_stranger_who_writes_to_a_restored_desk_over_busy_radios_need_not_time_out() {
    let mut world = World::strangers(3);
    world.send(A, B, "first");
    let first = world.take_one();
    world.hand(B, &first);
    let backup = world.backup(B);
    // The handshake that follows gives A a ratchet that the backup lacks.
    world.flush();
    world.outlook = BUSY;
    world.restore(B, backup, true);
    assert!(world.air.is_empty());
    world.send(A, B, "second");
    world.flush();
    assert_eq!(world.screen(B, A), ["first", "second"]);
}

#[test]
fn a_draft_in_a_backup_is_withheld_whether_or_not_it_has_gone_since() {
    for has_gone in [true, false] {
        let mut world = World::friends();
        world.move_to(A, None);
        let id = world.send(A, B, "ok");
        let backup = world.backup(A);
        if has_gone {
            world.move_to(A, Some(HOME));
            world.flush();
        }
        world.restore(A, backup, true);
        world.move_to(A, Some(HOME));
        world.calm(5);
        assert_eq!(world.fate(A, id), ["withheld"]);
        assert_eq!(world.screen(B, A).len(), usize::from(has_gone));
    }
}

#[test]
fn so_is_one_that_was_sealed_and_that_no_node_had_saved() {
    for has_gone in [true, false] {
        let mut world = World::friends();
        world.saves = false;
        let id = world.send(A, B, "sealed");
        let backup = world.backup(A);
        world.air.retain(|_| has_gone);
        world.flush();
        world.saves = true;
        world.restore(A, backup, true);
        world.flush();
        assert_eq!(world.fate(A, id), ["withheld"]);
        world.send(A, B, "next");
        world.flush();
        assert_eq!(world.screen(B, A), ["sealed", "next"][usize::from(!has_gone)..]);
    }
}

#[test]
fn the_same_first_words_to_a_forgotten_contact_are_a_new_message() {
    let mut world = World::strangers(3);
    let backup = world.backup(A);
    world.send(A, B, "help");
    world.flush();
    world.restore(A, backup, true);
    world.restart(A);
    let ids = [B, C].map(|to| world.send(A, to, "help"));
    world.flush();
    assert_eq!(world.screen(B, A), ["help", "help"]);
    assert!(ids.iter().all(|&id| world.is_delivered(A, id)));
    assert!(world.was_warned(B) && !world.was_warned(C));
}

#[test]
fn a_forgotten_message_still_opens_after_many_restores() {
    let mut world = World::friends();
    let backup = world.backup(A);
    world.send(A, B, "slow");
    let slow = world.take_one();
    for _ in 0..7 {
        world.wait(secs(1));
        world.restore(A, backup.clone(), true);
        world.flush();
    }
    assert!(world.hand(B, &slow));
    assert_eq!(world.screen(B, A), ["slow"]);
}

#[test]
fn a_restored_recipient_that_lacks_the_keys_gets_the_next_message() {
    both_ways(|mut world, is_told| {
        let backup = world.backup(B);
        world.wait(secs(8 * 86_400));
        world.send(A, B, "forgotten");
        world.flush();
        world.restore(B, backup, is_told);
        // This conversation takes the handle that A's had.
        world.send(C, B, "from someone else");
        let id = world.send(A, B, "new");
        world.calm(5);
        assert_eq!(world.screen(B, A), ["new"]);
        assert!(world.is_delivered(A, id) && world.was_warned(A) && world.was_warned(B));
    });
}

#[test]
fn an_emergency_recovers_over_busy_radios_within_minutes() {
    let mut world = World::friends();
    world.outlook = BUSY;
    world.restore(B, Phone::default(), false);
    let id = world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    world.calm(9);
    assert!(world.is_delivered(A, id));
}

/// Loses everything for this many hours, and counts the offers among it.
fn offers_within(world: &mut World, hours: u64) -> usize {
    world.take_air();
    world.wait(secs(hours * 3600));
    world.take_air().len()
}

#[test]
fn a_slow_emergency_brings_few_offers_over_radio() {
    let mut world = World::friends();
    world.outlook = BUSY;
    world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    assert_eq!([1, 23].map(|hours| offers_within(&mut world, hours)), [1, 3]);
}

#[test]
fn texts_do_not_inherit_the_haste_of_an_emergency_that_has_arrived() {
    let mut world = World::friends();
    world.outlook = BUSY;
    let id = world.send_as(A, B, Class::Emergency, "help", Draft::DEFAULT_LIFETIME);
    world.send(A, B, "slow");
    world.air.truncate(1);
    world.flush();
    assert!(world.is_delivered(A, id));
    assert_eq!(offers_within(&mut world, 5), 0);
}

#[test]
fn after_a_restore_an_old_gap_is_not_called_missing() {
    let mut world = World::friends();
    world.send(A, B, "slow");
    let slow = world.take_one();
    world.send(A, B, "prompt");
    world.flush();
    let backup = world.backup(B);
    world.air.push(slow);
    world.send(A, B, "forgotten");
    world.flush();
    world.send(A, B, "in flight");
    world.restore(B, backup, true);
    assert_eq!(world.screen(B, A), ["?", "prompt"]);
    world.flush();
    assert_eq!(world.screen(B, A), ["?", "prompt", "?", "in flight"]);

    world.send(A, B, "late");
    world.take_one();
    world.send(A, B, "new");
    world.flush();
    assert_eq!(world.screen(B, A)[4..], ["?", "new"]);
}

#[test]
fn a_gap_between_messages_written_since_a_restore_is_awaited() {
    let mut world = World::friends();
    let backup = world.backup(B);
    world.send(A, B, "forgotten");
    world.flush();
    world.restore(B, backup, true);
    world.wait(std::time::Duration::from_secs(5));
    // The sender hasn't heard of the restore.
    for (text, arrives) in [("first", true), ("slow", false), ("last", true)] {
        world.take_air();
        world.send(A, B, text);
        let parcel = world.take_one();
        if arrives {
            world.hand(B, &parcel);
        }
    }
    assert_eq!(world.screen(B, A), ["?", "first", "?", "last"]);
}

#[test]
fn the_same_words_at_the_same_place_are_a_new_message_after_an_untold_restore() {
    for class in [Class::Normal, Class::Emergency, Class::Bulk] {
        both_ways(|mut world, is_busy| {
            // With a clock that no gateway bears out, not even the time of writing differs.
            world.wrong_s = vec![0; 3];
            [A, B, C].into_iter().for_each(|who| world.restart(who));
            world.wrong_s[A] = -7200;
            world.restart(A);
            let backup = world.backup(A);
            for _ in 0..3 {
                world.outlook = if is_busy { BUSY } else { Outlook::Fast };
                let ids = ["ok", "yes"].map(|text| world.send_as(A, B, class, text, Draft::DEFAULT_LIFETIME));
                world.outlook = Outlook::Fast;
                world.calm(5);
                assert!(ids.iter().all(|&id| world.is_delivered(A, id)), "{class:?} {is_busy}");
                world.restore(A, backup.clone(), false);
            }
            assert_eq!(world.screen(B, A), ["ok", "yes"].repeat(3), "{class:?} {is_busy}");
        });
    }
}

#[test]
fn a_copy_of_an_app_that_has_long_been_running_swallows_no_text() {
    let mut world = World::friends();
    world.outlook = BUSY;
    let backup = world.backup(A);
    world.send(A, B, "ok");
    world.flush();
    world.restore(A, backup, false);
    world.send(A, B, "ok");
    world.outlook = Outlook::Fast;
    world.calm(5);
    assert_eq!(world.screen(B, A), ["ok", "ok"]);
}

#[test]
fn a_draft_that_both_lives_of_an_app_send_is_shown_once() {
    both_ways(|mut world, is_moved| {
        world.move_to(A, None);
        let id = world.send(A, B, "ok");
        world.wait(secs(5));
        let backup = world.backup(A);
        world.move_to(A, Some(HOME));
        world.flush();
        // Word of a move makes it another envelope.
        world.at[A] = Some(if is_moved { NodeId(7) } else { HOME });
        world.restore(A, backup, false);
        world.calm(5);
        assert_eq!(world.screen(B, A), ["ok"]);
        assert!(world.is_delivered(A, id));
    });
}

#[test]
fn so_is_one_that_has_another_number_in_each_life() {
    both_ways(|mut world, is_reversed| {
        world.wrong_s = vec![0; 3];
        [A, B, C].into_iter().for_each(|who| world.restart(who));
        world.move_to(A, None);
        let ids = ["four cans", "two cans"].map(|text| world.send(A, B, text));
        world.wait(secs(5));
        let backup = world.backup(A);
        let now = world.time(A);
        assert!(world.apps[A].cancel(now, ids[0]).unwrap());
        world.move_to(A, Some(HOME));
        world.flush();
        world.restore(A, backup, false);
        if is_reversed {
            world.air.reverse();
        }
        world.calm(5);
        assert_eq!(world.screen(B, A), ["four cans", "two cans"]);
        assert!(ids.iter().all(|&id| world.is_delivered(A, id)));
    });
}

#[test]
fn a_text_that_passed_another_and_was_confirmed_before_a_restore_is_not_awaited() {
    use harbor_client::Event;
    let mut world = World::friends();
    let backup = world.backup(B);
    world.send(A, B, "confirmed");
    world.flush();
    world.send(A, B, "slow");
    world.take_air();
    world.send(A, B, "passed it");
    world.flush();
    world.restore(B, backup, true);
    for notice in world.take_air() {
        world.hand(A, &notice);
    }
    world.take_air();
    world.send(A, B, "afterwards");
    let afterwards = world.take_air().pop().unwrap();
    world.hand(B, &afterwards);
    let lengths = |event: &Event| match event {
        Event::Pending { positions, .. } => Some(("gap", positions.end - positions.start)),
        Event::Awaited { positions, .. } => Some(("awaited", positions.end - positions.start)),
        _ => None,
    };
    let told = Vec::from_iter(world.history(B).iter().filter_map(lengths));
    assert_eq!(told[told.len() - 2..], [("gap", 2), ("awaited", 1)]);
}
