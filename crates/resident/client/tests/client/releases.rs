//! When a node is told that it may let go.

use harbor_bundle::app::{Obstacle, ToApp};
use harbor_client::Event;
use harbor_region::NodeId;

use crate::world::*;

#[test]
fn the_envelopes_of_a_message_are_released_together_when_it_is_settled() {
    let mut world = World::friends();
    let backup = world.backup(B);
    world.send(A, B, "the roof");
    world.take_one();
    world.restore(B, backup, true);
    for offer in world.take_air() {
        world.hand(A, &offer);
    }
    world.restart(A);
    assert_eq!(world.kept.len(), 2, "it has been sealed again");
    world.flush();
    assert!(world.kept.is_empty());
}

#[test]
fn a_release_that_may_not_have_been_heard_is_repeated() {
    let mut world = World::friends();
    world.send(A, B, "all well");
    let copies = world.kept.clone();
    world.flush();
    assert!(world.kept.is_empty());
    for is_repeated in [true, false] {
        world.kept.clone_from(&copies);
        world.restart(A);
        assert_eq!(world.kept.is_empty(), is_repeated);
    }

    let id = world.send(A, B, "never mind");
    world.kept.retain(|id, _| !copies.contains_key(id));
    world.move_to(A, None);
    let now = world.time(A);
    assert!(world.apps[A].cancel(now, id).unwrap());
    world.pump(A);
    world.move_to(A, Some(HOME));
    assert!(world.kept.is_empty(), "nor is one lost for want of a node");
}

#[test]
fn a_node_that_was_left_hears_on_our_return_of_what_was_settled_and_of_nothing_else() {
    for is_settled_before_leaving in [false, true] {
        let mut world = World::friends();
        world.send(A, B, "all well");
        let settled = world.take_one();
        world.send(A, B, "the roof");
        let unsettled = world.take_one().envelope.id();
        let copies = world.kept.clone();
        let settle = |world: &mut World| {
            world.air = vec![settled.clone()];
            world.flush();
        };
        if is_settled_before_leaving {
            settle(&mut world);
        }
        for shelter in [1, 2] {
            world.move_to(A, Some(NodeId(shelter)));
            world.restart(A);
        }
        settle(&mut world);
        for _ in 0..2 {
            world.wait(secs(120));
            world.restart(A);
        }
        world.kept.clone_from(&copies);
        world.move_to(A, Some(NodeId(3)));
        assert_eq!(world.kept.len(), 2, "a node that never had it is not told");
        world.move_to(A, Some(HOME));
        assert_eq!(Vec::from_iter(world.kept.keys()), [&unsettled]);
    }
}

#[test]
fn the_sender_hears_why_a_message_waits_for_as_long_as_that_is_so() {
    let mut world = World::friends();
    world.saves = false;
    let id = world.send(A, B, "the roof");
    let bundle = world.take_one().envelope.id();
    for cause in [Obstacle::Room, Obstacle::Room, Obstacle::Disk] {
        world.tell(A, ToApp::Postponed { id: bundle, cause });
    }
    world.move_to(A, None);
    let causes = world.history(A).iter().filter_map(|event| match *event {
        Event::Postponed { id: told, cause } if told == id => Some(cause),
        _ => None,
    });
    assert_eq!(Vec::from_iter(causes), [Some(Obstacle::Room), Some(Obstacle::Disk), None]);
}

#[test]
fn a_file_that_is_cancelled_on_its_way_up_gives_back_its_leave() {
    let mut world = World::friends();
    world.saves = false;
    let id = world.send_as(A, B, harbor_bundle::Class::Bulk, "the roof", secs(3600));
    world.take_one();
    assert!(world.forgone.is_empty() && world.apps[A].cancel(world.now, id).unwrap());
    world.pump(A);
    assert_eq!(world.forgone.len(), 1);
}
