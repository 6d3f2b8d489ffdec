//! Flooding, and the routes that are up now.

use std::time::Duration;

use harbor_bundle::Lane::{Emergency, Text};
use harbor_bundle::app::Outlook;
use harbor_carrier::ContactState;
use harbor_region::Medium::{Fiber, Satellite, Wifi};
use harbor_region::{Link, NodeId};
use harbor_routing::Router;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::net::{AIR, IP, Net, call, channel, link};

/// Three rows of districts, each with a relay and a ring of four gateways.
fn districts(count: u16) -> Vec<Link> {
    let mut links = Vec::new();
    for (district, relay) in (0..count).map(|district| (district, district * 5)) {
        links.extend((0..4).map(|i| link(relay + 1 + i, relay + 1 + (i + 1) % 4, Wifi)));
        links.extend([link(relay, relay + 1, Fiber), link(relay, relay + 3, Fiber)]);
        links.extend((district % 3 > 0).then(|| link(relay - 5, relay, Fiber)));
        links.extend((district >= 3).then(|| link(relay - 15, relay, Fiber)));
    }
    links
}

fn triangle() -> Net {
    let slow = Link { delay: Duration::from_millis(300), ..link(0, 2, Satellite) };
    Net::new(vec![link(0, 1, Fiber), link(1, 2, Fiber), slow])
}

fn cut_and_restore(count: u16) {
    let mut net = Net::new(districts(count));
    for up in [false, true] {
        net.bytes = [0; 2];
        net.set_where(up, |link| link.medium == Fiber);
        let changes = net.routers[1].epoch();
        net.run(2.0);
        net.assert_converged();
        let (nodes, changes) = (net.routers.len(), net.routers[1].epoch() - changes);
        println!("{nodes} nodes, fiber up {up}: {} B in all, {changes} changes at a gateway", net.bytes[0]);
        assert!(net.bytes[0] < 100 * nodes * nodes);
    }
    net.run(60.0);
    assert!(net.routers.iter().all(|router| router.deadline().is_none()), "a calm region is silent");
}

#[test]
fn all_fiber_drops_and_returns_at_once() {
    cut_and_restore(30);
}

#[test]
#[ignore = "a measurement"]
fn all_fiber_drops_and_returns_among_a_thousand_nodes() {
    cut_and_restore(200);
}

#[test]
fn converges_after_random_cuts_and_restarts() {
    for seed in 0..60 {
        let (mut rng, mut net) = (ChaCha8Rng::seed_from_u64(seed), Net::new(districts(4)));
        for _ in 0..5 {
            for _ in 0..40 {
                let id = rng.random_range(0..net.up.len());
                match rng.random_range(0..8) {
                    0 => net.restart(NodeId(rng.random_range(0..20))),
                    1 => net.set(id, false),
                    // A one-way cut, which only one end notices.
                    2 if net.up[id] => {
                        let link = &net.graph.plan().region.links[id];
                        net.report(IP, id, [link.a.number(), link.b.number()], ContactState::Down);
                        net.run(0.05);
                        net.set(id, true);
                    }
                    _ => net.set(id, true),
                }
                net.run(rng.random_range(0.0..0.02));
            }
            net.run(1.0);
            net.assert_converged();
        }
    }
}

#[test]
fn takes_the_lowest_delay_but_emergencies_avoid_all_fiber_while_any_is_suspect() {
    let mut net = triangle();
    assert_eq!(net.walk(0, 2, Emergency), [0, 1, 2]);
    net.report(IP, 0, [0, 1], ContactState::Suspect);
    assert_eq!([Emergency, Text].map(|lane| net.walk(0, 2, lane)), [vec![0, 2], vec![0, 1, 2]]);
    assert_eq!(net.walk(0, 999, Text), [0]);
}

/// A new plan brings new routers, and keeps the sessions.
#[test]
fn a_session_that_is_suspect_when_the_plan_changes_still_carries_news() {
    let mut net = Net::new(vec![link(0, 1, Fiber), link(1, 2, Fiber)]);
    for node in [1, 2] {
        net.routers[usize::from(node)] =
            Router::new(net.now, net.graph.clone(), NodeId::numbered(node), [0; 32]);
    }
    net.report(IP, 0, [1, 0], ContactState::Up);
    net.report(IP, 1, [1, 2], ContactState::Up);
    net.report(IP, 1, [2, 1], ContactState::Suspect);
    net.run(1.0);
    net.report(IP, 1, [2, 1], ContactState::Up);
    net.run(60.0);
    net.assert_converged();
}

#[test]
fn a_flapping_link_is_shunned_until_it_calms() {
    let mut net = triangle();
    for up in [false, true, false, true] {
        net.set(1, up);
        net.run(2.0);
    }
    assert_eq!(net.walk(0, 2, Text), [0, 2]);
    net.run(30.0);
    assert_eq!(net.walk(0, 2, Text), [0, 1, 2]);
}

#[test]
fn a_returning_link_does_not_revive_old_paths() {
    let mut net = Net::new(vec![link(0, 1, Fiber), link(1, 2, Fiber)]);
    net.set_where(false, |_| true);
    net.run(1.0);
    net.set(0, true);
    for _ in 0..100 {
        assert!(!net.routers[0].reaches(NodeId(2)));
        net.run(0.001);
    }
    net.assert_converged();
}

#[test]
fn routes_through_a_foreign_bundle_node() {
    let mut net = Net::new(vec![link(0, 1, Fiber), link(1, 2, Fiber)]);
    net.restart(NodeId(0));
    net.set(1, false);
    net.report(IP, 0, [0, 1], ContactState::Foreign);
    assert_eq!(net.walk(0, 2, Text), [0, 1]);
}

#[test]
fn a_foreign_link_whose_far_side_is_silent_is_a_last_resort() {
    let links = vec![link(0, 1, Fiber), link(1, 2, Fiber)];
    for (channels, is_by_air) in [(vec![channel(&[1, 2])], true), (Vec::new(), false)] {
        let mut net = Net::with_channels(links.clone(), channels);
        net.restart(NodeId(2));
        for state in [ContactState::Down, ContactState::Foreign, ContactState::Unheard] {
            net.report(IP, 1, [1, 2], state);
        }
        net.run(1.0);
        assert!(!net.routers[0].reaches(NodeId(2)) && net.step(0, 2, Text, 100).is_some());
        let hop = net.step(1, 2, Text, 100).map(|step| step.hop);
        assert_eq!(
            hop,
            Some(net.hop(if is_by_air { AIR } else { IP }, usize::from(!is_by_air), NodeId(1), NodeId(2)))
        );
    }
}

#[test]
fn survives_arbitrary_and_mutated_messages() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut net = Net::with_channels([districts(2), vec![call(0, 9, 5)]].concat(), vec![channel(&[0, 3, 6])]);
    net.queue(0, 9, Text, 9000);
    net.run(3.0);
    let hops = [net.hop(IP, 4, NodeId(0), NodeId(1)), net.hop(AIR, 0, NodeId(0), NodeId(3))];
    let mut refused = 0;
    for round in 0..20_000 {
        let mut bytes = net.last_message.to_vec();
        bytes
            .resize_with(if round % 2 == 0 { bytes.len() } else { rng.random_range(1..60) }, || rng.random());
        let place = rng.random_range(0..bytes.len());
        bytes[place] = rng.random();
        net.now += Duration::from_millis(7);
        refused += usize::from(net.routers[0].handle_news(net.now, hops[round / 2 % 2], &bytes).is_err());
        net.routers[0].drive(net.now, |_| 0.0);
        net.step(0, 9, Text, 100);
    }
    assert!((5000..20_000).contains(&refused));
}

#[test]
fn a_way_is_slow_for_apps_while_texts_are_backed_up_for_its_link() {
    let satellite = Link { rate_bps: 9600, ..link(0, 1, Satellite) };
    let mut net = Net::new(vec![satellite, link(0, 2, Wifi)]);
    let outlooks = |net: &mut Net| {
        [1, 2].map(|target| net.routers[0].outlook_behind_backlog(net.now, NodeId::numbered(target)))
    };
    (0..20).for_each(|_| net.queue(0, 1, Text, 100));
    assert_eq!(outlooks(&mut net), [Outlook::Fast; 2]);
    (0..2000).for_each(|_| net.queue(0, 1, Text, 100));
    let [far, near] = outlooks(&mut net);
    assert!(
        matches!(far, Outlook::Slow { wait, .. } if wait.as_secs() > 150) && near == Outlook::Fast,
        "{far:?}"
    );
}
