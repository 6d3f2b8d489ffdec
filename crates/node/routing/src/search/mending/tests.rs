//! What is mended gives the answers of a search from nothing, on random maps with random faults.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Capacity, ContactState, Segment};
use harbor_region::{Link, Medium, NodeId, Plan, Region};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::links::{Fact, State, second};
use crate::own_ways::OwnWays;
use crate::search::Terms;
use crate::trees::Trees;
use crate::{Graph, Hop, Journey, PortId, Router};

const DISTRICTS: usize = 30;
/// A relay, two gateways, two bridges and an outpost.
const SIZE: usize = 6;
const NODES: usize = DISTRICTS * SIZE;
/// Which twin takes a bundle depends on the order of the search, and is worth a few hundredths of a hop.
const SLACK_FOR_EACH_HOP: u64 = 150_000;

fn any_map(rng: &mut ChaCha8Rng) -> Graph {
    let node = |district: usize, role: usize| NodeId::at(SIZE * district + role);
    let (mut ends, mut members) = (Vec::new(), Vec::new());
    for district in 0..DISTRICTS {
        ends.extend(
            [(0, 1, Medium::Fiber), (1, 2, Medium::Wifi)]
                .map(|(a, b, by)| (node(district, a), node(district, b), by)),
        );
        members.push(Vec::from_iter((1..SIZE).map(|role| node(district, role))));
        let mut earlier = || rng.random_range(district.saturating_sub(4)..district);
        if district > 0 {
            let trunks = std::collections::BTreeSet::from([earlier(), earlier()]);
            ends.extend(trunks.into_iter().map(|it| (node(it, 0), node(district, 0), Medium::Fiber)));
            members[earlier()].extend([node(district, 3), node(district, 4)]);
        }
    }
    let link = |(a, b, medium): (NodeId, NodeId, _)| {
        let (name, delay) =
            (format!("{}~{}", a.0, b.0), Duration::from_micros(rng.random_range(1000..20_000)));
        Link { name, a, b, medium, rate_bps: 10_000_000, delay, loss: 0.0, window: None }
    };
    let channel = |members: Vec<_>| Segment {
        name: format!("{members:?}"),
        members,
        hearers: None,
        delay: Duration::from_millis(300),
        bytes_per_s: 300.0,
        framing: Duration::from_millis(70),
        turns: harbor_carrier::Turns::PLAIN,
        largest_sealed_bytes: 10_000,
        capacity: Capacity::Metered { duty: None },
    };
    let row = |id| {
        let kind = if id % SIZE == 0 { "relay" } else { "gateway" };
        format!("[[node]]\nname = 'n{id}'\nkind = '{kind}'\nx_km = 0.0\ny_km = 0.0\nstorage_mib = 16\n")
    };
    let nodes = Region::parse(&format!("name = 'test'\n{}", String::from_iter((0..NODES).map(row)))).unwrap();
    let plan = Arc::new(
        Plan::with_seeded_keys(Region { links: ends.into_iter().map(link).collect(), ..nodes }, 1).0,
    );
    Graph::new(plan.clone(), vec![harbor_stream::segments(&plan), members.into_iter().map(channel).collect()])
}

fn tell(router: &mut Router, now: Instant, hop: Hop, state: State) {
    if router.graph().port(hop.from).node == router.topology.me {
        router.handle_contact(now, hop, if state.is_up() { ContactState::Up } else { ContactState::Down });
    } else {
        let version = router.topology.links.get(hop).map_or(0, |held| held.version + 1);
        router.topology.hear_fact(now, hop, Fact { version, state, since: second(now) });
    }
}

#[test]
fn mended_ways_are_those_of_a_full_search() {
    let mut mended = 0;
    for seed in 0..std::env::var("MAP_SEEDS").map_or(24, |count| count.parse().unwrap()) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (graph, me) = (Arc::new(any_map(rng)), NodeId::at(rng.random_range(0..NODES)));
        let hops = (0..graph.ports.len() as u32)
            .map(PortId)
            .flat_map(|from| graph.neighbours(from).map(move |to| Hop { from, to }));
        let (by_air, links): (Vec<_>, Vec<_>) = hops.partition(|hop| graph.is_metered(hop.from));
        let (mut now, mut router) = (Instant::ZERO, Router::new(Instant::ZERO, graph.clone(), me, [0; 32]));
        links.iter().for_each(|&hop| tell(&mut router, now, hop, State::Up));
        for turn in 0..200 {
            for _ in 0..rng.random_range(0..4) {
                let mut hop = *if rng.random() { &links } else { &by_air }.choose(rng).unwrap();
                let others: &[_] =
                    if graph.is_metered(hop.from) { &[] } else { &[State::Survived, State::Unstable] };
                hop.to = if others.is_empty() && rng.random_ratio(1, 6) { hop.from } else { hop.to };
                let state = *[&[State::Down, State::Down, State::Up], others].concat().choose(rng).unwrap();
                tell(&mut router, now, hop, state);
                if state.is_up() {
                    tell(&mut router, now, hop.reversed(), state);
                }
                // A tree may grow between a fact and its mending.
                router.has_route(now, NodeId::at(rng.random_range(0..NODES)));
            }
            now += Duration::from_secs(1);
            router.drive(now, |_| 0.0);
            let (Router { topology, trees, .. }, mut afresh) = (&mut router, Trees::default());
            let mut own_afresh = OwnWays::default();
            for _ in 0..rng.random_range(1..30) {
                let (target, lane) = (
                    NodeId::at(rng.random_range(0..NODES)),
                    *[Lane::Emergency, Lane::Text].choose(rng).unwrap(),
                );
                let (journey, terms) = (
                    Journey { target, lane, sealed_bytes: 100 },
                    *[Terms::Priced, Terms::Shortest].choose(rng).unwrap(),
                );
                let [ours, full] = [&mut *trees, &mut afresh].map(|trees| {
                    let tree = trees.get(now, topology, journey, terms);
                    let found = tree.cost(target).zip(tree.step(target));
                    assert!(
                        tree.way(&graph, target)
                            .last()
                            .is_none_or(|first| Some(first) == found.map(|it| it.1.hop))
                    );
                    mended += u32::from(tree.found.borrow().mended_since.is_some());
                    found
                });
                let is_alike = ours.zip(full).map_or(ours == full, |(ours, full)| {
                    ours.0.abs_diff(full.0) <= SLACK_FOR_EACH_HOP * u64::from(full.1.metered_hops)
                });
                assert!(is_alike, "seed {seed}, turn {turn}, {journey:?} {terms:?}: {ours:?} for {full:?}");
                let [ours, full] = [&mut topology.own_ways, &mut own_afresh]
                    .map(|it| it.get(&graph, &topology.links, me, target));
                assert_eq!(ours, full, "seed {seed}, turn {turn}");
            }
        }
    }
    assert!(mended > 20_000, "only {mended} answers came from mended trees");
}
