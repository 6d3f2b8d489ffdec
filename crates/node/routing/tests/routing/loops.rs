//! Random regions, whose nodes are made to disagree.

use harbor_bundle::{Budget, Lane};
use harbor_carrier::ContactState;
use harbor_region::{Medium, NodeId};
use harbor_routing::Journey;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::net::{AIR, IP, Net, channel, link};

const NODES: u16 = 14;

/// A chain of channels joins all, and links and more channels cross it.
fn region(rng: &mut ChaCha8Rng) -> (Net, Vec<Vec<u16>>) {
    let mut members: Vec<Vec<_>> = (1..NODES).map(|node| vec![node - 1, node]).collect();
    members.extend((0..4).map(|_| (0..NODES).sample(rng, 3)));
    let links = (0..9).map(|_| {
        let ends = (0..NODES).sample(rng, 2);
        link(ends[0], ends[1], if rng.random_bool(0.3) { Medium::Fiber } else { Medium::Wifi })
    });
    (Net::with_channels(links.collect(), members.iter().map(|it| channel(it)).collect()), members)
}

/// Gives nodes backlogs and findings on the air that no other hears of.
fn divide(net: &mut Net, members: &[Vec<u16>], finding: ContactState, rng: &mut ChaCha8Rng) {
    net.deaf = (0..NODES).collect();
    for _ in 0..10 {
        let ends = (0..NODES).sample(rng, 2);
        (0..rng.random_range(5..40)).for_each(|_| net.queue(ends[0].into(), ends[1], Lane::Text, 8000));
    }
    net.run(2.5);
    for _ in 0..25 {
        let segment = rng.random_range(0..members.len());
        let ends: Vec<_> = members[segment].sample(rng, 2).copied().collect();
        net.report(AIR, segment, [ends[0], ends[1]], finding);
    }
}

/// Passes a bundle on until it stops, and gives where, and whether it was at any node twice.
fn pass(net: &mut Net, from: u16, journey: Journey) -> (NodeId, bool) {
    let (mut way, mut budget) = (vec![NodeId::numbered(from)], Budget::FULL);
    while let Some((step, left)) =
        net.routers[way[way.len() - 1].index()].route_within(net.now, journey, budget)
    {
        assert!(left < budget, "{left:?} after {budget:?}");
        way.push(net.graph.contact(step.hop).peer);
        budget = left;
    }
    (way[way.len() - 1], (1..way.len()).any(|hop| way[..hop].contains(&way[hop])))
}

fn journeys() -> impl Iterator<Item = (u16, Journey)> {
    let journey = |target, lane| Journey { target: NodeId::numbered(target), lane, sealed_bytes: 100 };
    let pairs = (0..NODES).flat_map(|from| (0..NODES).map(move |target| (from, target)));
    pairs.flat_map(move |(from, target)| {
        [Lane::Emergency, Lane::Text].map(|lane| (from, journey(target, lane)))
    })
}

#[test]
fn whatever_the_prices_and_suspicions_every_bundle_arrives() {
    let mut returns = 0;
    for seed in 0..150 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut net, members) = region(rng);
        divide(&mut net, &members, ContactState::Suspect, rng);
        for (from, journey) in journeys() {
            let (end, has_returned) = pass(&mut net, from, journey);
            assert_eq!(end, journey.target, "seed {seed}, from {from}");
            returns += u32::from(has_returned);
        }
    }
    assert!(returns > 0, "no two nodes ever disagreed");
}

#[test]
fn where_nodes_disagree_on_faults_every_bundle_comes_to_rest() {
    let mut stops = 0;
    for seed in 0..150 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut net, members) = region(rng);
        divide(&mut net, &members, ContactState::Down, rng);
        for (id, link) in net.graph.clone().plan().region.links.iter().enumerate() {
            let finding = [ContactState::Up, ContactState::Suspect, ContactState::Down].choose(rng);
            net.report(IP, id, [link.a.number(), link.b.number()], *finding.expect("one of three"));
        }
        stops +=
            journeys().filter(|&(from, journey)| pass(&mut net, from, journey).0 != journey.target).count();
    }
    assert!(stops > 0, "no two nodes ever disagreed");
}

/// Nodes 1 to 10 are a ring of trunks. Node 0 does not know that hours of texts wait between 1 and 2.
#[test]
fn a_text_has_the_hops_to_go_far_round_a_trunk_that_it_finds_spent() {
    let trunks = (0..=10).map(|node| channel(&[node, node % 10 + 1]));
    let mut net = Net::with_channels(Vec::new(), trunks.collect());
    net.deaf = (0..=10).collect();
    (0..60).for_each(|_| net.queue(1, 2, Lane::Text, 8000));
    net.run(2.5);
    let text = Journey { target: NodeId(2), lane: Lane::Text, sealed_bytes: 100 };
    let (_, left) = net.routers[0].route_within(net.now, text, Budget::FULL).unwrap();
    let (step, _) = net.routers[1].route_within(net.now, text, left).unwrap();
    assert_eq!(step.metered_hops, 9);
}
