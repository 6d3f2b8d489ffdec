//! Stories of a fixed, small size, each of which puts one thing under strain.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{Medium, NodeKind, Window};
use harbor_scenario::{Action, Body, Message, Scenario, StartDisk};
use rand_chacha::ChaCha8Rng;

use super::HOUR_S;
use crate::Map;
use crate::land::Land;
use crate::script::Script;
use crate::texts::pick;

/// Three districts, with 27 nodes, 300 residents and a desk.
pub fn in_village(map: Map, mut rng: ChaCha8Rng) -> Script {
    Script::new(Land::settle(map, 3, 4, &mut rng), 300, 1, rng)
}

pub fn village(mut script: Script) -> Scenario {
    script.traffic(0.0..6.0, 8.0, 0.02);
    script.cut_fiber(6.0);
    script.traffic(6.0..21.0, 15.0, 0.05);
    script.power_cut(22.0..27.0, vec![script.land.districts[1].gateways[1]], StartDisk::Kept);
    script.traffic(21.0..40.0, 2.0, 0.05);
    script.restore_fiber(40.0);
    script.end(100.0)
}

/// Senders vanish as the power fails, and their readers are away, so only custody saves the mail.
pub fn blackouts(mut script: Script) -> Scenario {
    const WAVES: usize = 6;
    let nodes: Vec<_> = script.land.region.node_ids().collect();
    let readers = script.people.of_district(0).to_vec();
    let writers = [1, 2].map(|district| script.people.of_district(district)).concat();
    for &reader in &readers {
        script.absence(0.0..80.0, reader, script.people.home(reader));
        script.at(80.2, Action::RestartApp(reader));
    }
    for (wave, group) in writers.chunks(writers.len().div_ceil(WAVES)).enumerate() {
        let dark_s = 6.0 + 12.0 * wave as f64;
        script.stream(dark_s - 2.0..dark_s, 50.0, |script| {
            let (from, to) = (pick(group, &mut script.rng), pick(&readers, &mut script.rng));
            script.message(from, to, Class::Normal)
        });
        script.power_cut(dark_s..dark_s + 2.0, nodes.clone(), StartDisk::Kept);
        group.iter().for_each(|&resident| script.at(dark_s, Action::Move { resident, node: None }));
    }
    for (district, shift_s) in [(0, 120.0 * HOUR_S), (1, -1e9)] {
        script.at(
            25.0,
            Action::Clock { nodes: script.land.districts[district].gateways[..2].to_vec(), shift_s },
        );
    }
    script.end(240.0)
}

/// 300 texts at once, and an emergency behind them.
pub fn texts() -> impl Iterator<Item = (f64, Class)> {
    (0..300).map(|index| (5.0 + f64::from(index) / 100.0, Class::Normal)).chain([(15.0, Class::Emergency)])
}

pub fn photos(first_s: f64, gap_s: f64, count: u32) -> impl Iterator<Item = (f64, Class)> {
    (0..count).map(move |index| (first_s + gap_s * f64::from(index), Class::Bulk))
}

/// Two radio nodes alone on a channel with no duty limit. Each send is in a conversation of its own.
pub fn one_hop(sends: impl Iterator<Item = (f64, Class)>, rng: ChaCha8Rng) -> Scenario {
    let mut land = Land::empty();
    let ends = [("west", 0.0), ("east", 5.0)]
        .map(|(name, x_km)| land.node(name.into(), NodeKind::Radio, [x_km, 0.0]));
    land.channel(ends.to_vec()).duty = 1.0;
    land.hamlets(&ends);
    let mut script = Script::new(land, 600, 0, rng);
    let is_across = |&(a, b): &(_, _)| script.people.home(a) == ends[0] && script.people.home(b) == ends[1];
    let pairs: Vec<_> = script.people.contacts.iter().copied().filter(is_across).collect();
    // There is no fiber, but the figures count from the first cut.
    script.cut_fiber(5.0);
    for ((t_s, class), &(from, to)) in sends.zip(pairs.iter().cycle()) {
        let message = script.message(from, to, class);
        script.at(t_s, Action::Send(message));
    }
    script.end(900.0)
}

/// One district is away while about three times what its gateways can hold is sent to it.
pub fn full_stores(mut script: Script) -> Scenario {
    script.land.region.nodes.iter_mut().for_each(|node| node.storage_bytes = 1 << 20);
    let (away, writers) = (script.people.of_district(0).to_vec(), script.people.of_district(1).to_vec());
    for &reader in &away {
        script.absence(0.0..120.0, reader, script.people.home(reader));
    }
    script.stream(1.0..60.0, 27.0, |script| {
        let (from, to) = (pick(&writers, &mut script.rng), pick(&away, &mut script.rng));
        let class = pick(&[Class::Normal, Class::Bulk], &mut script.rng);
        Message { body: Body::Bytes(8000), ..script.message(from, to, class) }
    });
    script.traffic(60.0..110.0, 1.0, 1.0);
    script.traffic(240.0..270.0, 5.0, 0.05);
    // Large messages of those who have only a radio node take more than their share of an hour's duty.
    script.end(6.0 * 3600.0)
}

/// A valley in which each node hears only the two on either side of it.
pub fn hidden_terminals(rng: ChaCha8Rng) -> Scenario {
    const NODES: u32 = 9;
    let mut land = Land::empty();
    let place = |index| {
        let kind = if index % 4 == 0 { NodeKind::Gateway } else { NodeKind::Radio };
        land.node(format!("valley-{index}"), kind, [3.0 * f64::from(index), 0.0])
    };
    let nodes: Vec<_> = (0..NODES).map(place).collect();
    land.link(Medium::Fiber, nodes[0], nodes[4], None);
    land.link(Medium::Fiber, nodes[4], nodes[8], None);
    land.hamlets(&nodes);
    let channel = land.channel(nodes);
    (channel.range_km, channel.loss, channel.burst, channel.duty) = (Some(7.0), 0.1, 4.0, 0.01);
    let mut script = Script::new(land, 180, 1, rng);
    script.cut_fiber(10.0);
    script.traffic(10.0..130.0, 1.0, 0.05);
    script.traffic(130.0..2.0 * HOUR_S, 0.03, 0.05);
    script.end(24.0 * HOUR_S)
}

/// Four islands see a satellite for a minute in every ten, in turn, and have no other link.
pub fn short_lifetimes(rng: ChaCha8Rng) -> Scenario {
    let mut land = Land::empty();
    let station = land.node("ground-station".into(), NodeKind::Relay, [0.0, 0.0]);
    let island = |index: u32| {
        let node = land.node(format!("island-{index}"), NodeKind::Gateway, [30.0 * f64::from(index), 40.0]);
        let [every, open, offset] = [600, 60, 30 + 150 * u64::from(index)].map(Duration::from_secs);
        land.link(Medium::Satellite, node, station, Some(Window { every, open, offset }));
        node
    };
    let islands: Vec<_> = (0..4).map(island).collect();
    land.hamlets(&islands);
    let mut script = Script::new(land, 120, 1, rng);
    script.stream(0.0..HOUR_S, 0.5, |script| {
        // A crossing takes from 90 s to about 1,000 s, so the first never makes it and the last does.
        let lifetime = Duration::from_secs(pick(&[60, 400, 900, 3600], &mut script.rng));
        Message { lifetime, ..script.any_message(0.02) }
    });
    script.end(2.5 * HOUR_S)
}
