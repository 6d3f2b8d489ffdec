//! Stories of a whole county, which may have any size. Their traffic grows with the population.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::{Medium, NodeKind, Window};
use harbor_scenario::{Action, Body, CheckIn, Message, Paths, ResidentId, Scenario, StartDisk};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::HOUR_S;
use crate::Map;
use crate::land::Land;
use crate::script::Script;
use crate::texts::pick;

const RADIOS_EACH: usize = 20;
pub const DISTRICT_NODES: usize = Land::district_nodes(RADIOS_EACH);
/// Harbor Reach has 750 nodes for 40,000 residents, who send 2 million messages on a calm day, and
/// 2,000 a second when the fiber is cut.
pub const NODES: usize = 750;
const RESIDENTS: usize = 40_000;
pub const CALM_PER_S: f64 = 2e6 / (24.0 * HOUR_S);
const BURST_PER_S: f64 = 2000.0;
const CALM_EMERGENCY_SHARE: f64 = 0.001;
pub const STORM_EMERGENCY_SHARE: f64 = 0.005;
const DISTRICTS_EACH_DESK: usize = 5;
pub const CUT_S: f64 = 30.0;
pub const BURST_S: f64 = 120.0;
const FLOODED_RESIDENTS: usize = 13_000;
const RESIDENTS_CHECKING_IN: f64 = 30_000.0;
const RELATIVES: usize = 4;
const SUPPLIES_SHARE: f64 = 0.1;

fn residents_for(land: &Land) -> usize {
    land.region.nodes.len() * RESIDENTS / NODES
}

pub fn land(map: Map, nodes: usize, rng: &mut ChaCha8Rng) -> Land {
    Land::settle(map, nodes.div_ceil(DISTRICT_NODES), RADIOS_EACH, rng)
}

pub fn on(map: Map, nodes: usize, residents: Option<usize>, mut rng: ChaCha8Rng) -> Script {
    let districts = nodes.div_ceil(DISTRICT_NODES);
    let land = land(map, nodes, &mut rng);
    let residents = residents.unwrap_or(residents_for(&land));
    Script::new(land, residents, districts.div_ceil(DISTRICTS_EACH_DESK), rng)
}

pub fn scale(script: &Script) -> f64 {
    script.people.count() as f64 / RESIDENTS as f64
}

/// Calm, the cut, and two minutes in which everyone writes.
pub fn burst(script: &mut Script) {
    let scale = scale(script);
    script.traffic(0.0..CUT_S, CALM_PER_S * scale, CALM_EMERGENCY_SHARE);
    script.cut_fiber(CUT_S);
    script.traffic(CUT_S..CUT_S + BURST_S, BURST_PER_S * scale, STORM_EMERGENCY_SHARE);
}

/// The burst, and then the usual rate for up to an hour.
pub fn weather(script: &mut Script, restore_s: f64) {
    burst(script);
    let after_s = CUT_S + BURST_S..restore_s.min(CUT_S + HOUR_S);
    script.traffic(after_s, CALM_PER_S * scale(script), STORM_EMERGENCY_SHARE);
    script.restore_fiber(restore_s);
}

pub fn storm(mut script: Script, end_s: f64) -> Scenario {
    weather(&mut script, 330.0);
    script.end(end_s)
}

pub fn storm_long(mut script: Script) -> Scenario {
    weather(&mut script, 12.0 * HOUR_S);
    aftermath(script)
}

/// The burst's emergencies stay, and so does all that follows it.
pub fn check_ins(mut script: Script) -> Scenario {
    weather(&mut script, 12.0 * HOUR_S);
    let burst_s = CUT_S..CUT_S + BURST_S;
    script.steps.retain(|step| match &step.action {
        Action::Send(message) => {
            message.class == Class::Emergency || !burst_s.contains(&step.at.as_secs_f64())
        }
        _ => true,
    });
    let everyone = (0..script.people.count() as u32).map(ResidentId);
    let mut senders =
        Vec::from_iter(everyone.filter(|&who| script.people.contacts_of(who).len() >= RELATIVES));
    senders.shuffle(&mut script.rng);
    senders.truncate((RESIDENTS_CHECKING_IN * scale(&script)).round() as usize);
    for from in senders {
        let rng = &mut script.rng;
        let relatives = Vec::from_iter(script.people.contacts_of(from).sample(rng, RELATIVES).copied());
        let (needs_supplies, people) = (rng.random_bool(SUPPLIES_SHARE), rng.random_range(1..=5));
        let body = Body::CheckIn(CheckIn { needs_supplies, people, ..CheckIn::default() });
        let t_s = rng.random_range(burst_s.clone());
        for to in relatives {
            script.at(
                t_s,
                Action::Send(Message { body: body.clone(), ..Script::junk(from, to, Class::Normal, 0) }),
            );
        }
    }
    aftermath(script)
}

/// What follows the burst of a long storm.
fn aftermath(mut script: Script) -> Scenario {
    let abuser = script.people.anyone(&mut script.rng);
    if let Some(desk) = script.people.nearest_desk(&script.land.region, abuser) {
        script.stream(600.0..HOUR_S, 1.0, |script| script.message(abuser, desk, Class::Emergency));
    }
    // A second wave of true emergencies, when the radios have spent much of their duty. It is one
    // levee's breach, so it shrinks only with a county that is smaller than the flooded area.
    let flooded = script.people.count().min(FLOODED_RESIDENTS);
    script.traffic(2400.0..2520.0, 5.0 * flooded as f64 / FLOODED_RESIDENTS as f64, 1.0);
    script.end(12.0 * HOUR_S + 600.0)
}

pub fn storm_crashes(mut script: Script) -> Scenario {
    weather(&mut script, 330.0);
    let mut victims: Vec<_> = script.land.districts.iter().flat_map(|district| district.homes()).collect();
    // Gateways hold most of the mail, so they are struck more than their number would give.
    victims.retain(|&node| {
        script.land.region.node(node).kind == NodeKind::Gateway || script.rng.random_bool(0.2)
    });
    victims.shuffle(&mut script.rng);
    let fates = [Some(StartDisk::Kept), Some(StartDisk::Empty), Some(StartDisk::Snapshot), None];
    for ((t_s, node), fate) in (35..200).step_by(2).map(f64::from).zip(victims).zip(fates.iter().cycle()) {
        let back_s = t_s + script.rng.random_range(5.0..20.0);
        if *fate == Some(StartDisk::Snapshot) {
            script.at(t_s - 15.0, Action::Snapshot(vec![node]));
        }
        if let Some(disk) = fate {
            script.power_cut(t_s..back_s, vec![node], *disk);
        } else {
            script.at(t_s, Action::Pause(vec![node]));
            script.at(back_s, Action::Resume(vec![node]));
        }
    }
    script.end(1200.0)
}

/// The flood takes the first tenth of the districts. On the grid they are at one end, so the rest stay joined.
pub fn evacuation(mut script: Script) -> Scenario {
    let districts = script.land.districts.clone();
    let (flooded, dry) = districts.split_at(districts.len().div_ceil(10));
    let shelters: Vec<_> =
        dry.iter().step_by(6).map(|district| district.gateways[2 % district.gateways.len()]).collect();
    let lost: Vec<_> = flooded.iter().flat_map(|district| district.homes()).collect();
    for resident in (0..script.people.residents.len() as u32).map(ResidentId) {
        if lost.contains(&script.people.home(resident)) {
            let left_s = script.rng.random_range(60.0..900.0);
            let arrived_s = left_s + script.rng.random_range(600.0..1800.0);
            let shelter = pick(&shelters, &mut script.rng);
            script.absence(left_s..arrived_s, resident, shelter);
        }
    }
    script.cut_fiber(CUT_S);
    script.at(1000.0, Action::Kill(lost));
    script.traffic(0.0..2.0 * HOUR_S, 10.0 * scale(&script), STORM_EMERGENCY_SHARE);
    script.end(12.0 * HOUR_S)
}

pub fn front(mut script: Script) -> Scenario {
    let region = script.land.region.clone();
    let fiber = Paths::of_carrier(&region, Some(Medium::Fiber)).links;
    let easts_km = Vec::from_iter(fiber.iter().map(|link| region.node(region.links[link.index()].a).x_km));
    let [west_km, east_km] = [f64::min, f64::max].map(|pick| easts_km.iter().copied().fold(f64::NAN, pick));
    for (link, km) in fiber.into_iter().zip(easts_km) {
        let t_s = CUT_S + 840.0 * (km - west_km) / (east_km - west_km) + script.rng.random_range(0.0..60.0);
        script.at(t_s, Action::Cut { paths: Paths { links: vec![link], channels: Vec::new() }, from: None });
    }
    script.traffic(0.0..HOUR_S, 4.0 * CALM_PER_S * scale(&script), 2.0 * STORM_EMERGENCY_SHARE);
    script.end(12.0 * HOUR_S)
}

pub fn ferry(mut script: Script) -> Scenario {
    const MOST_PORTS: usize = 10;
    let land = &mut script.land;
    let ferry = land.node("ferry".into(), NodeKind::Gateway, [0.0, -1.0]);
    let ports = land.districts.iter().step_by(land.districts.len().div_ceil(MOST_PORTS));
    for (call, port) in (0..).zip(ports.map(|district| district.gateways[1]).collect::<Vec<_>>()) {
        let [every, open, offset] = [3600, 60, 240 + 330 * call].map(Duration::from_secs);
        land.link(Medium::Wifi, ferry, port, Some(Window { every, open, offset }));
    }
    weather(&mut script, 6.0 * HOUR_S);
    // The ferry's gateway is dead for part of its second round, so some calls are missed.
    script.power_cut(HOUR_S + 500.0..HOUR_S + 1300.0, vec![ferry], StartDisk::Kept);
    script.end(6.0 * HOUR_S + 600.0)
}

pub fn quiet(mut script: Script) -> Scenario {
    script.cut_fiber(HOUR_S / 2.0);
    script.restore_fiber(HOUR_S - 1.0);
    script.end(HOUR_S)
}

pub fn three_days(mut script: Script) -> Scenario {
    let (scale, cut_s) = (scale(&script), 36.0 * HOUR_S);
    script.stream(0.0..72.0 * HOUR_S, CALM_PER_S * scale, |script| {
        let is_brief = script.rng.random_bool(0.01);
        let lifetime = if is_brief { Duration::from_secs(1800) } else { Message::DEFAULT_LIFETIME };
        Message { lifetime, ..script.any_message(CALM_EMERGENCY_SHARE) }
    });
    script.cut_fiber(cut_s);
    script.traffic(cut_s..cut_s + BURST_S, BURST_PER_S * scale, STORM_EMERGENCY_SHARE);
    script.restore_fiber(48.0 * HOUR_S);
    script.end(73.0 * HOUR_S)
}

/// All traffic between two parts of a coast crosses the same channels, so it has a third of the
/// grid's people for each node.
pub fn on_coast(nodes: usize, residents: Option<usize>, mut rng: ChaCha8Rng) -> Script {
    let land = Land::coast(nodes.div_ceil(DISTRICT_NODES), RADIOS_EACH, &mut rng);
    let residents = residents.unwrap_or(residents_for(&land) / 3);
    Script::new(land, residents, 1, rng)
}

pub fn coast(mut script: Script) -> Scenario {
    weather(&mut script, 12.0 * HOUR_S);
    script.end(12.0 * HOUR_S + 600.0)
}
