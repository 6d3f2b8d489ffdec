//! What was written in a block stays away, and nothing else does, whatever the clocks say.

use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;
use harbor_client::{Event, Now, Storage, Trust};

use crate::world::*;

fn set_trust(world: &mut World, trust: Trust) {
    let (now, key) = (world.time(B), world.card(A).key);
    world.apps[B].set_trust(now, &key, trust).unwrap();
    world.pump(B);
}

fn shown(world: &World) -> Vec<String> {
    world.screen(B, A).into_iter().filter(|line| line.len() > 1).collect()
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
        assert_eq!(shown(&world), ["after"], "{wrong_s:?}");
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
        assert_eq!(shown(&world), ["after"], "{flags}");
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
        assert_eq!(shown(&world), ["before", "after"], "{seconds} {restarts_gateway}");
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
    assert_eq!(discarded(&world), [1, 2]);
    assert_eq!(world.screen(B, A)[2..], ["?", "prompt"]);
}

#[test]
fn a_block_that_version_3_recorded_still_holds() {
    for (attached_s, is_written_last) in [(0, false), (0, true), (3600, true)] {
        let mut world = World::on_devices(0);
        let mut phone = world.backup(B);
        world.wait(secs(attached_s));
        let start = world.now;
        world.wait(secs(10));
        world.send(A, B, "during");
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
        phone.commit([(0, Some(profile)), (2, Some(clock)), (5 << 56, Some(blocks))].into(), &[]).unwrap();
        world.wait(secs(10));
        world.restore(B, phone, false);
        world.send(A, B, "after");
        world.flush();
        assert_eq!(shown(&world), ["after"], "{attached_s} {is_written_last}");
    }
}
