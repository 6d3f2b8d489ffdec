//! Regions with so much fiber that the air hears of it at a pace, and valleys that nothing else reaches.

use harbor_bundle::Class;
use harbor_region::{LinkId, NodeKind};
use harbor_scenario::{Action, Paths, ResidentId};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::story::{FIBER, Story};

const DISTRICTS: u16 = 24;
const VALLEYS: u16 = 3;
const GATEWAY: u16 = 0;
const RELAY: u16 = 1;
const BRIDGE: u16 = 2;
/// By then every valley has a way again, though most fiber stays down.
const MENDED_S: u64 = 900;

/// The valleys are numbered after the districts.
fn node(place: u16, role: u16) -> u16 {
    3 * place + role
}

fn paths(link: usize) -> Paths {
    Paths { links: vec![LinkId(link as u16)], channels: Vec::new() }
}

/// A row of districts that fiber and radios join. Each valley has fiber to a gateway and to a relay, and the first has
/// no radio at all.
fn storm(rng: &mut ChaCha8Rng) -> Story {
    let drop = |it| (node(it, GATEWAY), node(it, RELAY), FIBER);
    let trunk = |it| (node(it, RELAY), node(it + 1, RELAY), FIBER);
    let mut links = Vec::from_iter((0..DISTRICTS).map(drop).chain((0..DISTRICTS - 1).map(trunk)));
    let mut channels = Vec::from_iter((0..DISTRICTS).map(|it| {
        let earlier = it.checked_sub(1).map(|it| node(it, BRIDGE));
        Vec::from_iter(earlier.into_iter().chain([node(it, GATEWAY), node(it, BRIDGE)]))
    }));
    let mut homes = Vec::from_iter((0..DISTRICTS).map(|it| node(it, [GATEWAY, BRIDGE][usize::from(it % 2)])));
    let mut mended = Vec::new();
    for valley in DISTRICTS..DISTRICTS + VALLEYS {
        let [a, b, c] = [0, 1, 2].map(|role| node(valley, role));
        let [town, exchange, outlet] = [(); 3].map(|_| rng.random_range(0..DISTRICTS));
        let feeds = [(a, node(town, GATEWAY), FIBER), (b, node(exchange, RELAY), FIBER)];
        links.extend(feeds);
        if rng.random() {
            mended.push(feeds[0]);
        } else {
            mended.extend(
                (exchange.min(outlet)..exchange.max(outlet)).map(trunk).chain([feeds[1], drop(outlet)]),
            );
        }
        if valley == DISTRICTS {
            links.extend([(a, b, FIBER), (b, c, FIBER)]);
            mended.extend([(a, b, FIBER), (b, c, FIBER)]);
        } else {
            channels.push(vec![a, b, c]);
        }
        homes.extend([a, b, c].repeat(2));
    }

    let mut story = Story::new([0, 0], &links, &Vec::from_iter(channels.iter().map(Vec::as_slice)));
    (0..DISTRICTS).for_each(|it| story.region.nodes[usize::from(node(it, RELAY))].kind = NodeKind::Relay);
    let (is_whole, returning) = (rng.random::<bool>(), rng.random_range(0.0..0.5));
    for (id, link) in links.iter().enumerate() {
        if is_whole || rng.random_bool(0.7) {
            let cut_s = if is_whole { 30 } else { rng.random_range(30..300) };
            story.at(cut_s, Action::Cut { paths: paths(id), from: None });
            if mended.contains(link) || rng.random_bool(returning) {
                story.at(rng.random_range(MENDED_S - 200..MENDED_S), Action::Restore(paths(id)));
            }
        }
    }
    let residents = Vec::from_iter((3..).map(ResidentId).take(homes.len()));
    for class in [Class::Emergency, Class::Normal, Class::Normal].repeat(10) {
        let pair = residents.sample_array(rng).expect("two residents");
        story.send_as(class, rng.random_range(20..MENDED_S + 200), pair, 20);
    }
    story.crowd = homes;
    story
}

#[test]
fn mail_for_a_valley_arrives_once_any_of_its_fiber_is_back() {
    for seed in 0..6 {
        storm(&mut ChaCha8Rng::seed_from_u64(seed)).settles_by(MENDED_S + 600);
    }
}

#[test]
fn mail_for_a_valley_arrives_though_nodes_restart_as_its_fiber_returns() {
    for seed in [0, 1, 92] {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut story = storm(rng);
        for node in 0..node(DISTRICTS + VALLEYS, 0) {
            if rng.random() {
                let from_s = rng.random_range(MENDED_S - 100..MENDED_S + 100);
                story.outage(node, [from_s, from_s + rng.random_range(1..100)]);
            }
        }
        story.settles_by(MENDED_S + 1800);
    }
}
