//! A caller's name in a region with more desks than she enrols with.

use std::sync::Arc;

use harbor_bundle::app::Outlook;
use harbor_client::CallDraft;
use harbor_region::{Desk, Node, NodeId, NodeKind, OperatorKey, Plan, Region};

use crate::calls::{draft, moved, press, shown};
use crate::world::*;

const NEAREST: usize = 1;
const FARTHEST: usize = 7;

/// Each dispatcher lives as many kilometres from Ana as her number says. Calls go to the first that is listed.
fn coast(listed: [usize; 7]) -> World {
    let mut world = World::strangers(8);
    let node = |number: u32| Node::new(number.to_string(), NodeKind::Gateway, [number.into(), 0.0]);
    let desk = |who: usize| Desk {
        name: who.to_string(),
        key: world.card(who).key.0,
        home: NodeId(HOME.0 - who as u32),
    };
    let (nodes, desks) = ((0..=HOME.0).map(node).collect(), listed.map(desk).into());
    let mut plan = Plan::unkeyed(Region { nodes, desks, ..Region::default() });
    OperatorKey::new([7; 32]).entrust(&mut plan);
    let plan = world.plan.insert(Arc::new(plan)).clone();
    world.outlook = Outlook::Fast;
    for who in (0..8).rev() {
        world.apps[who].set_plan(world.now, plan.clone()).expect("memory doesn't fail");
        world.pump(who);
    }
    world.flush();
    assert_eq!(rename(&mut world, "Ana"), [1, 2, 3]);
    world
}

/// Returns who is told.
fn rename(world: &mut World, name: &str) -> Vec<usize> {
    world.apps[A].set_caller_name(world.now, name).expect("memory doesn't fail");
    world.pump(A);
    let mut told = Vec::from_iter(world.air.iter().map(|parcel| world.recipient(parcel)));
    world.flush();
    told.sort_unstable();
    told
}

#[test]
fn a_call_for_a_far_desk_carries_the_name() {
    let mut world = coast([7, 6, 5, 4, 3, 2, 1]);
    let call = press(&mut world, draft(1, "help"));
    world.hand(FARTHEST, &call);
    assert_eq!(shown(&world, FARTHEST)[0].name.as_deref(), Some("Ana"));
}

#[test]
fn near_and_far_desks_show_one_caller_by_name_though_the_phone_has_died() {
    for order in [[NEAREST, FARTHEST], [FARTHEST, NEAREST]] {
        let mut world = coast([1, 2, 3, 4, 5, 6, 7]);
        world.outlook = BUSY;
        let call = press(&mut world, draft(1, "help"));
        assert_eq!(call.overhead("help"), 34 + 1 + "Ana".len());
        for who in order {
            world.hand(who, &call);
            world.take_air();
            assert_eq!(shown(&world, who)[0].name.as_deref(), Some("Ana"));
        }
        assert_eq!(shown(&world, NEAREST)[0].caller, shown(&world, FARTHEST)[0].caller);
    }
}

#[test]
fn a_far_desk_that_has_shown_one_name_shows_the_next() {
    let mut world = coast([1, 2, 3, 4, 5, 6, 7]);
    world.outlook = BUSY;
    let call = press(&mut world, draft(1, "help"));
    world.hand(FARTHEST, &moved(&world, &call, FARTHEST));
    world.flush();
    world.outlook = Outlook::Fast;
    assert_eq!(rename(&mut world, "Ana Reyes"), [1, 2, 3]);
    world.outlook = BUSY;
    let call = press(&mut world, CallDraft { name: "Ana Reyes".into(), ..draft(2, "the roof") });
    world.hand(FARTHEST, &call);
    assert_eq!(shown(&world, FARTHEST)[1].name.as_deref(), Some("Ana Reyes"));
}

/// No near desk is staffed, and Ana's phone dies once her call is saved.
fn name_at_a_far_desk(outlook: Outlook) -> Option<String> {
    let mut world = coast([1, 2, 3, 4, 5, 6, 7]);
    world.outlook = outlook;
    let call = press(&mut world, draft(1, "help"));
    world.hand(FARTHEST, &moved(&world, &call, FARTHEST));
    shown(&world, FARTHEST).remove(0).name
}

#[test]
fn a_call_that_passes_every_near_desk_keeps_its_name() {
    for outlook in [Outlook::Fast, Outlook::NoPath, BUSY] {
        assert_eq!(name_at_a_far_desk(outlook).as_deref(), Some("Ana"));
    }
}
