//! What comes in a block stays away. No clock throws away anything else, but any may label it.

use harbor_bundle::app::GatewayClock;
use harbor_bundle::{Class, Instant};
use harbor_client::{Draft, Event, Now, Storage, Trust};

use crate::world::*;

fn set_trust(world: &mut World, trust: Trust) {
    let (now, key) = (world.time(B), world.card(A).key);
    world.apps[B].set_trust(now, &key, trust).unwrap();
    world.pump(B);
}

fn shown(world: &World) -> Vec<String> {
    shown_to(world, B, A)
}

/// What is labelled stands in brackets.
fn shown_to(world: &World, who: usize, sender: usize) -> Vec<String> {
    let (from, screen) = (world.card(sender).key, world.screen(who, sender));
    let label = |(pos, line)| match world.history(who).contains(&Event::MayBeFromBlock { from, pos }) {
        true => format!("({line})"),
        false => line,
    };
    (1..).zip(screen).filter(|(_, line)| line.len() > 1).map(label).collect()
}

/// B's app is closed for this long, and then opens with no gateway in reach.
fn reopen_after(world: &mut World, seconds: u64, meanwhile: impl FnOnce(&mut World)) {
    world.move_to(B, None);
    world.now += secs(seconds / 2);
    meanwhile(world);
    world.now += secs(seconds / 2);
    world.restart(B);
}

#[test]
fn what_is_written_after_an_unblock_is_shown_whatever_the_two_clocks_say() {
    for (wrong_s, gateway_wrong_s) in [([-40, 0], 0), ([0, 40], 0), ([-55, 55], 0), ([-3600, 0], -3600)] {
        let mut world = World::on_devices(0);
        world.wrong_s[..2].copy_from_slice(&wrong_s);
        world.restart(B);
        world.gateway_wrong_s = gateway_wrong_s;
        world.restart(A);
        set_trust(&mut world, Trust::Blocked);
        world.wait(secs(7200));
        set_trust(&mut world, Trust::Accepted);
        world.wait(secs(10));
        world.send(A, B, "after");
        world.flush();
        world.wait(secs(3600));
        world.send(A, B, "later");
        world.flush();
        assert_eq!(
            shown(&world),
            [if matches!(wrong_s, [-40 | -3600, 0]) { "after" } else { "(after)" }, "later"],
            "{wrong_s:?}"
        );
    }
}

#[test]
fn what_is_written_after_an_unblock_is_shown_though_the_app_was_closed_and_clocks_lost_time() {
    for flags in 0..8 {
        let [restarts_gateway, gateway_loses, device_loses] = [1, 2, 4].map(|flag| flags & flag != 0);
        let mut world = World::on_devices(0);
        set_trust(&mut world, Trust::Blocked);
        world.wait(secs(7200));
        set_trust(&mut world, Trust::Accepted);
        world.gateway_started = if restarts_gateway { world.now } else { world.gateway_started };
        world.gateway_wrong_s = if gateway_loses { -3600 } else { 0 };
        world.wrong_s[B] = if device_loses { -3600 } else { 0 };
        reopen_after(&mut world, 600, |world| _ = world.send(A, B, "after"));
        world.move_to(B, Some(HOME));
        world.flush();
        assert_eq!(
            shown(&world),
            [if device_loses || restarts_gateway && gateway_loses { "(after)" } else { "after" }],
            "{flags}"
        );
    }
}

#[test]
fn a_block_lasts_from_when_it_is_set_to_when_it_is_lifted_with_no_gateway_in_reach() {
    for (seconds, restarts_gateway) in [(20, false), (20, true), (40_000, false), (40_000, true)] {
        let mut world = World::on_devices(0);
        reopen_after(&mut world, seconds, |world| _ = world.send(A, B, "before"));
        set_trust(&mut world, Trust::Blocked);
        reopen_after(&mut world, seconds, |world| _ = world.send(A, B, "during"));
        set_trust(&mut world, Trust::Accepted);
        reopen_after(&mut world, seconds, |world| _ = world.send(A, B, "after"));
        world.gateway_started = if restarts_gateway { world.now } else { world.gateway_started };
        world.move_to(B, Some(HOME));
        world.calm(3);
        assert_eq!(shown(&world), ["before", "(during)", "after"], "{seconds} {restarts_gateway}");
    }
}

#[test]
fn a_gap_is_called_discarded_only_where_a_message_was() {
    let mut world = World::friends();
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(10));
    world.send(A, B, "came in the block");
    world.flush();
    world.send(A, B, "comes after it");
    let unwanted = world.take_one();
    world.wait(secs(10));
    set_trust(&mut world, Trust::Accepted);
    world.wait(secs(10));
    world.send(A, B, "slow");
    world.take_air();
    world.send(A, B, "prompt");
    world.flush();
    let discarded = |world: &World| -> Vec<u64> {
        let positions = |event: &Event| match event {
            Event::Discarded { positions, .. } => positions.clone(),
            _ => 0..0,
        };
        world.history(B).iter().flat_map(positions).collect()
    };
    assert_eq!(discarded(&world), [1]);
    world.hand(B, &unwanted);
    world.hand(B, &unwanted);
    assert_eq!(discarded(&world), [1]);
    assert_eq!(shown(&world), ["(comes after it)", "prompt"]);
    assert_eq!(world.screen(B, A)[2..], ["?", "prompt"]);
}

#[test]
fn a_block_that_version_3_recorded_still_holds() {
    for (attached_s, is_written_last) in [(0, false), (0, true), (3600, true)] {
        let mut world = World::on_devices(0);
        let mut phone = world.backup(A);
        world.wait(secs(attached_s));
        let start = world.now;
        world.wait(secs(10));
        world.send(B, A, "during");
        world.wait(secs(10));
        // It had only each block's two ends, and its clock's record ended after the witness.
        let [mut profile, clock] = [0, 2].map(|key| phone.get(key).unwrap().unwrap());
        type Clock = (Instant, Instant, u8, Option<(GatewayClock, Now)>);
        let mut clock: Clock = postcard::from_bytes(&clock).unwrap();
        if is_written_last {
            (clock.0, clock.1) = (world.now, world.now);
        }
        let clock = postcard::to_allocvec(&clock).unwrap();
        let blocks = postcard::to_allocvec(&vec![(start, world.now)]).unwrap();
        profile[0] = 3;
        phone = crate::version_4_series::friend_of_version_4();
        phone.commit([(0, Some(profile)), (2, Some(clock)), (5 << 56, Some(blocks))].into(), &[]).unwrap();
        world.wait(secs(10));
        world.restore(A, phone, false);
        world.send(B, A, "after");
        world.flush();
        assert_eq!(shown_to(&world, A, B), ["(during)", "after"], "{attached_s} {is_written_last}");
    }
}

/// Time passes with the apps closed, and no device's steady clock counts it, as on a phone or across a restart.
fn pass_uncounted(world: &mut World, seconds: u64) {
    let earlier = |at: Instant| Instant::ZERO + (at - Instant::ZERO).saturating_sub(secs(seconds));
    world
        .wrong_s
        .iter_mut()
        .chain([&mut world.gateway_wrong_s])
        .for_each(|wrong_s| *wrong_s += seconds as i64);
    world.air.iter_mut().for_each(|parcel| parcel.written = earlier(parcel.written));
    world.gateway_started = earlier(world.gateway_started);
}

/// B unblocks A on a clock that is fast only then, and is closed for two hours. A writes 10 s after the unblock.
fn shown_after_a_fast_unblock(fast_s: i64, is_counted: bool, class: Class) -> Vec<String> {
    let mut world = World::on_devices(0);
    world.gateway_started = Instant::ZERO + secs(1_000_000);
    world.restart(B);
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(20_000));
    world.wrong_s[B] = fast_s;
    reopen_after(&mut world, 10, |_| {});
    set_trust(&mut world, Trust::Accepted);
    world.wrong_s[B] = 0;
    world.now += secs(10);
    world.send_as(A, B, class, "after", Draft::DEFAULT_LIFETIME);
    if is_counted {
        world.now += secs(7200);
    } else {
        pass_uncounted(&mut world, 7200);
    }
    world.restart(B);
    world.move_to(B, Some(HOME));
    world.flush();
    shown(&world)
}

#[test]
fn a_clock_that_is_fast_at_an_offline_unblock_costs_no_later_message() {
    for fast_s in [50, 3600, 86_400] {
        for is_counted in [true, false] {
            for class in [Class::Normal, Class::Emergency, Class::Bulk] {
                let shown = shown_after_a_fast_unblock(fast_s, is_counted, class);
                assert_eq!(shown, ["(after)"], "{fast_s} {is_counted} {class:?}");
            }
        }
    }
}

/// B's phone is closed for two hours of a block, in which A writes. It lifts the block with no gateway in reach.
fn shown_after_a_phone_unblocks_offline(class: Class, is_closed_again: bool) -> Vec<String> {
    let mut world = World::on_devices(0);
    world.gateway_started = Instant::ZERO + secs(1_000_000);
    world.restart(B);
    set_trust(&mut world, Trust::Blocked);
    world.move_to(B, None);
    pass_uncounted(&mut world, 3600);
    world.restart(A);
    world.send_as(A, B, class, "during", Draft::DEFAULT_LIFETIME);
    pass_uncounted(&mut world, 3600);
    world.restart(B);
    set_trust(&mut world, Trust::Accepted);
    world.now += secs(600);
    if is_closed_again {
        pass_uncounted(&mut world, 600);
        world.restart(B);
    }
    world.move_to(B, Some(HOME));
    world.calm(3);
    shown(&world)
}

#[test]
fn what_was_written_before_an_offline_unblock_is_labelled() {
    for class in [Class::Normal, Class::Emergency] {
        for is_closed_again in [false, true] {
            assert_eq!(
                shown_after_a_phone_unblocks_offline(class, is_closed_again),
                ["(during)"],
                "{class:?}"
            );
        }
    }
}

/// B's app counts none of the block, and lifts it with no gateway in reach.
#[test]
fn a_fast_clock_that_is_put_right_during_a_block_leaves_its_texts_labelled() {
    for (fast_s, begins_at) in [(600, Some(HOME)), (2 * 86_400, Some(HOME)), (7200, None)] {
        let mut world = World::on_devices(0);
        (world.gateway_started, world.wrong_s[B]) = (Instant::ZERO + secs(1_000_000), fast_s);
        let write = |world: &mut World, text, seconds_after| {
            world.restart(A);
            world.send(A, B, text);
            pass_uncounted(world, seconds_after);
        };
        write(&mut world, "before", 10);
        world.restart(B);
        world.move_to(B, begins_at);
        set_trust(&mut world, Trust::Blocked);
        world.move_to(B, None);
        pass_uncounted(&mut world, 5);
        write(&mut world, "early", 3600);
        write(&mut world, "late", 5);
        world.wrong_s[B] -= fast_s;
        world.restart(B);
        set_trust(&mut world, Trust::Accepted);
        pass_uncounted(&mut world, 5);
        write(&mut world, "after", 5);
        world.restart(B);
        world.move_to(B, Some(HOME));
        world.flush();
        assert_eq!(shown(&world), ["before", "(early)", "(late)", "after"], "{fast_s}");
    }
}

/// A writes halfway through a block of two hours, and the nodes count none of the time until it has ended.
fn written_in_a_block(class: Class, waits_in_app: bool) -> World {
    let mut world = World::on_devices(0);
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(3600));
    world.move_to(A, Some(HOME).filter(|_| !waits_in_app));
    world.send_as(A, B, class, "during", Draft::DEFAULT_LIFETIME);
    world.now += secs(3600);
    set_trust(&mut world, Trust::Accepted);
    world.now += secs(10);
    world.restart(A);
    world.take_air();
    world.kept.clear();
    world.move_to(A, Some(HOME));
    world.air.iter_mut().chain(world.kept.values_mut()).for_each(|parcel| parcel.written = world.now);
    world
}

#[test]
fn what_waited_in_a_closed_app_or_on_a_node_that_was_down_is_labelled_and_confirmed() {
    for class in [Class::Emergency, Class::Normal, Class::Bulk] {
        for waits_in_app in [false, true] {
            let mut world = written_in_a_block(class, waits_in_app);
            world.send(A, B, "after");
            world.flush();
            assert_eq!(shown(&world), ["(during)", "after"], "{class:?} {waits_in_app}");
            assert!(world.kept.is_empty());
        }
    }
}

/// A text for the radios is written a minute before the block ends, and lies for that minute on a node that is off.
fn shown_after_an_outage_by_radio(is_readers_gateway: bool) -> Vec<String> {
    let mut world = World::on_devices(0);
    world.outlook = BUSY;
    set_trust(&mut world, Trust::Blocked);
    // It is then the middle of a date's 20 minutes.
    world.wait(secs(4200 - (world.now - Instant::ZERO).as_secs() % 1200));
    world.send(A, B, "during");
    world.move_to(B, None);
    world.now += secs(60);
    set_trust(&mut world, Trust::Accepted);
    world.air[0].written = world.now;
    if is_readers_gateway {
        world.gateway_started = world.now;
    }
    world.now += secs(5);
    world.move_to(B, Some(HOME));
    world.send(A, B, "after");
    world.flush();
    shown(&world)
}

#[test]
fn a_radio_text_from_a_block_that_lay_on_the_readers_gateway_while_it_was_off_is_labelled() {
    assert_eq!(shown_after_an_outage_by_radio(true), ["(during)", "after"]);
}

#[test]
fn a_radio_text_from_the_end_of_a_block_that_lay_on_a_relay_that_was_off_is_labelled() {
    assert_eq!(shown_after_an_outage_by_radio(false), ["(during)", "after"], "it has no label");
}

fn written_on_a_slow_clock_after_a_block(
    class: Class,
    has_restart: bool,
) -> (World, harbor_client::MessageId) {
    let mut world = World::on_devices(0);
    (world.wrong_s[A], world.gateway_wrong_s) = (-3600, -3600);
    world.restart(A);
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(7200));
    set_trust(&mut world, Trust::Accepted);
    let id = world.send_as(A, B, class, "after", Draft::DEFAULT_LIFETIME);
    world.air.iter_mut().filter(|_| has_restart).for_each(|parcel| parcel.counted_from = None);
    world.flush();
    (world, id)
}

/// A node on its way has restarted, so its recipient gets just what they would if it had lain there since the block.
#[test]
fn a_text_that_only_a_slow_clock_puts_in_a_block_is_labelled_and_confirmed_at_once() {
    for class in [Class::Normal, Class::Emergency] {
        let (world, id) = written_on_a_slow_clock_after_a_block(class, true);
        assert!(shown(&world) == ["(after)"] && world.is_delivered(A, id));
    }
}

#[test]
fn a_readers_clock_that_stays_wrong_labels_only_what_is_from_the_block() {
    for wrong_s in [-86_400, -3600, 3600, 86_400] {
        let mut world = World::friends();
        world.wrong_s = vec![0, wrong_s, 0];
        [A, B, C].into_iter().for_each(|who| world.restart(who));
        set_trust(&mut world, Trust::Blocked);
        world.wait(secs(100_000));
        world.send(A, B, "during");
        world.wait(secs(30));
        set_trust(&mut world, Trust::Accepted);
        world.air[0].written = world.now;
        world.send(A, B, "after");
        world.flush();
        assert_eq!(shown(&world), ["(during)", "after"], "{wrong_s}");
    }
}

#[test]
fn a_new_text_that_has_the_number_of_a_discarded_one_is_shown() {
    let mut world = World::friends();
    let backup = world.backup(A);
    set_trust(&mut world, Trust::Blocked);
    world.send(A, B, "during");
    world.flush();
    set_trust(&mut world, Trust::Accepted);
    world.restore(A, backup, false);
    world.send(A, B, "after");
    world.calm(3);
    assert_eq!(shown(&world), ["after"]);
}

#[test]
fn a_sender_who_is_days_fast_with_their_gateway_loses_no_text_to_a_long_block() {
    let mut world = World::on_devices(0);
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(9 * 86_400));
    set_trust(&mut world, Trust::Accepted);
    (world.wrong_s[A], world.gateway_wrong_s) = (5 * 86_400, 5 * 86_400);
    world.restart(A);
    world.send(A, B, "after");
    world.flush();
    assert_eq!(shown(&world), ["after"]);
}

#[test]
fn what_a_block_took_stays_away_when_it_is_sealed_anew() {
    let mut world = World::friends();
    set_trust(&mut world, Trust::Blocked);
    world.send(A, B, "during");
    world.flush();
    set_trust(&mut world, Trust::Accepted);
    world.restore(A, world.backup(A), true);
    world.send(A, B, "after");
    world.calm(3);
    assert_eq!(shown(&world), ["after"]);
}

#[test]
fn what_a_block_took_leaves_no_pending_gap_when_it_is_sealed_anew() {
    for is_overtaken in [false, true] {
        let mut world = World::friends();
        set_trust(&mut world, Trust::Blocked);
        (0..2).for_each(|_| _ = world.send(A, B, "during"));
        world.flush();
        set_trust(&mut world, Trust::Accepted);
        world.restore(A, world.backup(A), true);
        world.send(A, B, "after");
        if is_overtaken {
            world.air.reverse();
        }
        world.calm(3);
        let (mut pending, mut discarded) = (Vec::new(), Vec::new());
        for event in world.history(B) {
            match event {
                Event::Pending { positions, .. } => pending.extend(positions.clone()),
                Event::Discarded { positions, .. } => discarded.extend(positions.clone()),
                _ => {}
            }
        }
        assert_eq!(shown(&world), ["after"]);
        assert!(!pending.is_empty() && pending.iter().all(|pos| discarded.contains(pos)), "{pending:?}");
    }
}

#[test]
fn a_sender_whose_clock_was_put_right_unseen_loses_no_text() {
    let mut world = World::on_devices(0);
    (world.wrong_s[A], world.gateway_wrong_s) = (-600, -600);
    world.restart(A);
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(7200));
    set_trust(&mut world, Trust::Accepted);
    world.send(A, B, "after");
    (world.wrong_s[A], world.gateway_wrong_s, world.gateway_started) = (0, 0, world.now);
    world.restart(A);
    world.air.truncate(1);
    world.air[0].counted_from = None;
    world.flush();
    assert_eq!(shown(&world), ["(after)"]);
}

/// In the sample, B has an unconfirmed text. Two of A's were written halfway through a block of 20 minutes, and the first
/// came at once. B's app was closed for the rest of it, and lifted it with no gateway.
#[test]
fn a_block_and_a_text_that_version_4_recorded_go_on() {
    type Sample = (Vec<(u64, Option<Vec<u8>>)>, [harbor_bundle::Envelope; 2]);
    let (records, envelopes): Sample =
        postcard::from_bytes(include_bytes!("block_of_version_4.bin")).unwrap();
    let (mut world, mut phone) = (World::on_devices(0), Phone::default());
    phone.commit(records.into_iter().collect(), &[]).unwrap();
    let written = world.now + secs(600);
    world.wait(secs(1260));
    world.restore(B, phone, false);
    for envelope in envelopes {
        world.hand(
            B,
            &Parcel { envelope, written, seen_at: None, again: false, sender: None, counted_from: None },
        );
    }
    assert_eq!(shown(&world), ["(late)"]);
    for (wait, kept) in [(Draft::DEFAULT_LIFETIME - secs(1300), 1), (secs(60), 0)] {
        world.wait(wait);
        assert_eq!(world.kept.len(), kept);
    }
}

#[test]
fn a_slow_senders_text_from_after_a_block_is_not_folded() {
    assert_eq!(
        shown(&written_on_a_slow_clock_after_a_block(Class::Normal, false).0),
        ["after"],
        "it is folded"
    );
}

#[test]
fn a_draft_that_lay_in_a_closed_app_for_the_last_minutes_of_a_block_is_labelled() {
    let mut world = World::on_devices(0);
    set_trust(&mut world, Trust::Blocked);
    world.wait(secs(60));
    world.move_to(A, None);
    world.send(A, B, "during");
    world.now += secs(600);
    set_trust(&mut world, Trust::Accepted);
    world.now += secs(5);
    world.at[A] = Some(HOME);
    world.restart(A);
    world.flush();
    assert_eq!(shown(&world), ["(during)"]);
}
