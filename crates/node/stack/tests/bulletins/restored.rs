//! Plans from a folder that is behind the network, and nodes that are behind a renumbering.

use bytes::Bytes;
use harbor_bundle::app::Bulletin;
use harbor_bundle::app::BulletinRequest::{PlanAfter, Publish};
use harbor_region::{County, CountyCode, Guest, NodeId, Plan, PublicKey, Region, Treaties, delta};

use crate::net::{Net, chain, operator, plan};

const HOUR_S: u64 = 3600;

fn after(earlier: &Plan, region: &Region, serial: u64) -> Plan {
    let mut plan = plan(region, serial);
    plan.follow([earlier]);
    plan
}

fn signed(plan: &Plan) -> Bytes {
    operator().sign(plan).into()
}

#[test]
fn a_plan_that_trusts_a_revoked_key_again_is_declined_listed_and_given_to_nobody() {
    let (whole, mut net) = (chain(3), Net::new(&chain(3)));
    let mut revoked = whole.clone();
    revoked.nodes[2].revoked = true;
    let first = plan(&whole, 1);
    let second = after(&first, &revoked, 2);
    net.ask(0, Publish(signed(&second)));
    net.run(120);

    net.attach(0);
    net.ask(0, Publish(signed(&after(&first, &whole, 3))));
    net.run(HOUR_S);
    assert!(net.sites[0].told.iter().any(|told| matches!(told, Bulletin::Declined { .. })));
    assert_eq!((&net.serials()[..2], net.status(1).bulletins.newest_plan), (&[2, 2][..], Some(2)));
    assert!(net.status(0).plan_problems[0].contains("\"n2\" that was revoked"));

    let mending = signed(&after(&second, &revoked, 4));
    net.ask(0, Publish(mending.clone()));
    net.run(120);
    assert_eq!((&net.serials()[..2], net.status(0).plan_problems), (&[4, 4][..], Vec::new()));
    net.ask(0, PlanAfter(2));
    let Some(Bulletin::Plan { delta, .. }) = net.sites[0].told.last() else { panic!("no step came") };
    let base = delta::Base { serial: 2, signed: &signed(&second) };
    assert_eq!(delta::apply(base, delta).as_deref(), Some(&*mending));
}

#[test]
fn a_new_operators_key_may_drop_a_node_whose_health_others_hold() {
    let mut net = Net::new(&chain(3));
    (0..3).for_each(|node| net.give(node, harbor_stack::Input::Machine(Default::default())));
    net.run(HOUR_S);
    assert_eq!(net.status(1).health.heard, 3);
    net.kill(2);
    let (next, mut shorter) = (operator().successor([9; 32]), plan(&chain(2), 0));
    shorter.succession.hand_over(&operator(), next.id(), None).unwrap();
    shorter.serial = shorter.succession.serials().start;
    net.ask(0, Publish(next.sign(&shorter).into()));
    net.run(HOUR_S);
    assert_eq!((&net.serials()[..2], net.status(1).health.heard), (&[shorter.serial; 2][..], 2));
}

#[test]
fn a_node_that_was_off_while_its_channel_was_renumbered_gets_the_plan() {
    // Node 2 never hears this channel, and stands for members that are gone.
    for (before, now) in
        [([0, 2, 1], &[0, 1][..]), ([2, 0, 1], &[0, 1]), ([0, 1, 2], &[1, 0]), ([2, 0, 1], &[0, 1, 2])]
    {
        let mut region = chain(3);
        region.channels[0].members = before.map(NodeId).into();
        let (first, mut net) = (plan(&region, 1), Net::new(&region));
        (1..3).for_each(|node| net.kill(node));
        region.channels[0].members = now.iter().copied().map(NodeId).collect();
        let mut second = after(&first, &region, 2);
        second.mark_renumbered();
        net.ask(0, Publish(signed(&second)));
        net.run(48 * HOUR_S);
        net.start(1);
        net.run(300);
        assert_eq!(net.serials()[..2], [2, 2], "{before:?} to {now:?}");
    }
}

#[test]
fn a_node_that_was_off_while_a_treaty_shared_its_channel_gets_the_plan() {
    // The last few give members longer numbers on the air.
    for guests in [1, 3, 20, 300] {
        let mut region = chain(2);
        let (first, mut net) = (plan(&region, 1), Net::new(&region));
        net.kill(1);
        let mut treaties = Treaties::new(CountyCode::of(&operator().id()));
        let theirs = CountyCode::unused(&operator().id(), |code| code == treaties.code);
        for number in 0..guests {
            let (node, name) = (NodeId::at(region.nodes.len()), NodeId::numbered(number).in_county(theirs));
            region
                .nodes
                .push(harbor_region::Node { name: format!("guest {number}"), ..region.nodes[0].clone() });
            region.channels[0].members.push(node);
            treaties.guests.push(Guest {
                node,
                name,
                key: PublicKey(std::array::from_fn(|at| (number + 1).to_le_bytes()[at % 2])),
            });
        }
        let (refuge, sketch, vouchers) = Default::default();
        treaties.counties.push(County {
            code: theirs,
            name: "hill".into(),
            founder: [9; 32],
            refuge,
            sketch,
            vouchers,
        });
        region.treaties = Some(treaties);
        net.ask(0, Publish(signed(&after(&first, &region, 2))));
        net.run(48 * HOUR_S);
        net.start(1);
        net.run(if guests > 20 { HOUR_S } else { 600 });
        assert_eq!(net.serials(), [2, 2], "with {guests} guests");
    }
}
