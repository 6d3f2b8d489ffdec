//! Weeks with no mains and no fiber. A valley that no radio reaches has two trucks, and in time a satellite terminal.

use std::collections::BTreeMap;
use std::ops::Range;

use harbor_bundle::Class;
use harbor_region::{LinkId, Medium, NodeId, NodeKind, Supply};
use harbor_scenario::{Action, Body, Message, Notice, Paths, ResidentId, Scenario, StartDisk};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{HOUR_S, county};
use crate::Map;
use crate::land::Land;
use crate::script::Script;

pub const DAYS: u32 = 21;
const DAY_S: f64 = 24.0 * HOUR_S;
const RESIDENTS_EACH_NODE: usize = 4;
const VALLEY_RADIOS: usize = 4;
const MESSAGES_A_DAY: f64 = 12.0;
const EMERGENCY_SHARE: f64 = 0.01;
/// Nobody writes at the end, so that the last mail has its time.
const QUIET_S: f64 = 12.0 * HOUR_S;
/// Phones are off outside these hours, give or take one. The story begins at midnight.
const WAKING_HOURS: Range<f64> = 7.0..22.0;
const SUNNY_HOURS: Range<f64> = 7.0..17.0;
/// As shares of the story: its two spells of dark days, and when the terminal comes.
const DARK_SPELLS: [Range<f64>; 2] = [0.0..0.2, 0.65..0.8];
const TERMINAL_SHARE: f64 = 0.45;
/// What a panel gives in a dark day and in a clear one, for each watt of its rating.
const DAY_WH: [f64; 2] = [0.3, 3.0];
/// How many hours of its load a site's battery holds, and how many days of it a clear day brings.
const BATTERY_HOURS: Range<f64> = 16.0..96.0;
const PANEL_DAYS: Range<f64> = 1.2..3.0;
/// A charge controller turns its load on again at this percentage.
const RECONNECT_PERCENT: f64 = 10.0;
const STOP_S: f64 = 20.0 * 60.0;
const DRIVE_S: f64 = 40.0 * 60.0;

pub fn weeks(map: Map, nodes: usize, residents: Option<usize>, days: u32, mut rng: ChaCha8Rng) -> Scenario {
    let mut land = county::land(map, nodes, &mut rng);
    let towns = land.districts.len();
    land.add_valley(VALLEY_RADIOS, &mut rng);
    let residents = residents.unwrap_or(RESIDENTS_EACH_NODE * land.region.nodes.len());
    let mut script = Script::new(land, residents, 0, rng);
    let (office, hall) = (script.land.districts[0].gateways[0], script.land.districts[towns].gateways[0]);
    script.people.add_desk(0, office);
    let end_s = f64::from(days) * DAY_S;

    script.cut_fiber(county::CUT_S);
    let depots = Vec::from_iter(script.land.districts.iter().map(|district| district.gateways[1]));
    drive(&mut script, "shuttle", &[depots[0], depots[towns], depots[0]], &[8.0, 15.0], days);
    let tourer = drive(&mut script, "tourer", &depots, &[9.5], days);
    // It is wrecked on its way, with mail aboard, and another takes its keys.
    let wreck_s = f64::from(days / 3) * DAY_S + 9.5 * HOUR_S + STOP_S + DRIVE_S / 2.0;
    script.power_cut(wreck_s..wreck_s + DAY_S, vec![tourer], StartDisk::Empty);
    add_terminal(&mut script, [hall, office], TERMINAL_SHARE * end_s);

    let homes = script.land.districts.iter().flat_map(|district| district.homes());
    // The office and the valley's hall have generators.
    let solar = Vec::from_iter(homes.filter(|node| ![office, hall].contains(node)));
    solar.into_iter().for_each(|node| run_on_sun(&mut script, node, end_s));
    live(&mut script, days);
    let desks = script.people.desks.clone();
    let mut scenario = script.end(end_s);
    scenario.desks = desks;
    scenario
}

fn one_link(land: &mut Land, medium: Medium, [a, b]: [NodeId; 2]) -> Paths {
    land.link(medium, a, b, None);
    Paths { links: vec![LinkId(land.region.links.len() as u16 - 1)], channels: Vec::new() }
}

/// A truck that sets out on this round at about these hours of each day. Its nodes know nothing of that.
fn drive(script: &mut Script, name: &str, round: &[NodeId], hours: &[f64], days: u32) -> NodeId {
    let first = script.land.region.node(round[0]);
    let truck = script.land.node(name.into(), NodeKind::Relay, [first.x_km, first.y_km]);
    script.land.region.vehicles.push(truck);
    let mut links = BTreeMap::new();
    for &stop in round {
        links.entry(stop).or_insert_with(|| one_link(&mut script.land, Medium::Wifi, [truck, stop]));
    }
    links.values().for_each(|paths| script.at(0.0, Action::Cut { paths: paths.clone(), from: None }));
    for (day, hour) in (0..days).flat_map(|day| hours.iter().map(move |hour| (day, hour))) {
        let mut t_s = f64::from(day) * DAY_S + hour * HOUR_S;
        for paths in round.iter().map(|stop| &links[stop]) {
            script.at(t_s, Action::Restore(paths.clone()));
            t_s += STOP_S * script.rng.random_range(0.5..1.0);
            script.at(t_s, Action::Cut { paths: paths.clone(), from: None });
            t_s += DRIVE_S * script.rng.random_range(1.0..1.3);
        }
    }
    truck
}

/// A simulated plan has all its links from the start. This one is dead until the plan that would have added it.
fn add_terminal(script: &mut Script, ends: [NodeId; 2], t_s: f64) {
    let paths = one_link(&mut script.land, Medium::Satellite, ends);
    script.at(0.0, Action::Cut { paths: paths.clone(), from: None });
    script.at(t_s, Action::Restore(paths));
    script.at(t_s, Action::Publish { from: script.people.desks[0], revoke: Vec::new() });
}

/// States the site's battery and panel, and plays its charge by the minute.
fn run_on_sun(script: &mut Script, node: NodeId, end_s: f64) {
    let load_w = script.land.region.load_w(node);
    let battery_wh = (load_w * script.rng.random_range(BATTERY_HOURS)).round();
    let panel_w = (24.0 * load_w * script.rng.random_range(PANEL_DAYS) / DAY_WH[1]).round();
    let supply = Supply { battery_wh: Some(battery_wh), panel_w: Some(panel_w), ..Supply::default() };
    let supplies = &mut script.land.region.supplies;
    match supplies.iter_mut().find(|it| it.0 == supply) {
        Some((_, sites)) => sites.push(node),
        None => supplies.push((supply, vec![node])),
    }
    let (mut percent, mut is_on, mut told) = (script.rng.random_range(60.0..100.0), true, None);
    for t_s in (0..end_s as u32).step_by(60).map(f64::from) {
        let day_wh = DAY_WH[usize::from(!DARK_SPELLS.iter().any(|spell| spell.contains(&(t_s / end_s))))];
        let is_sunny = SUNNY_HOURS.contains(&(t_s % DAY_S / HOUR_S));
        let sun_w = f64::from(is_sunny) * panel_w * day_wh / (SUNNY_HOURS.end - SUNNY_HOURS.start);
        let net_w = sun_w - f64::from(is_on) * load_w;
        percent = (percent + 100.0 * net_w / 60.0 / battery_wh).clamp(0.0, 100.0);
        // To keep the timeline short, the meter is coarse until the battery is low.
        let step = if percent > 20.0 { 5.0 } else { 1.0 };
        let reading = ((step * (percent / step).round()) as u8, sun_w < load_w);
        if told.replace(reading) != Some(reading) {
            script.at(t_s, Action::Charge { nodes: vec![node], percent: reading.0, is_draining: reading.1 });
        }
        if is_on && percent == 0.0 {
            script.at(t_s, Action::Kill(vec![node]));
            is_on = false;
        } else if !is_on && percent >= RECONNECT_PERCENT {
            script.at(t_s, Action::Start { nodes: vec![node], disk: StartDisk::Kept });
            is_on = true;
        }
    }
}

/// Residents write by day, and press the emergency button for the desk.
fn live(script: &mut Script, days: u32) {
    let count = script.people.count();
    let per_s = MESSAGES_A_DAY * count as f64 / ((WAKING_HOURS.end - WAKING_HOURS.start) * HOUR_S);
    for midnight_s in (0..days).map(|day| f64::from(day) * DAY_S) {
        let [up_s, down_s] = [WAKING_HOURS.start, WAKING_HOURS.end].map(|hour| midnight_s + hour * HOUR_S);
        for resident in (0..count as u32).map(ResidentId) {
            let [late_s, early_s] = [(); 2].map(|()| script.rng.random_range(0.0..HOUR_S));
            let (home, bed_s) = (script.people.home(resident), down_s - DAY_S + late_s);
            script.absence(bed_s.max(0.0)..up_s - early_s, resident, home);
        }
        script.traffic(up_s..down_s.min(f64::from(days) * DAY_S - QUIET_S), per_s, EMERGENCY_SHARE);
    }
    for step in &mut script.steps {
        if let Action::Send(Message { id, from, to, class: Class::Emergency, body: Body::Text(text), .. }) =
            &step.action
            && script.people.desks.contains(to)
        {
            step.action = Action::Call(Notice { id: id.clone(), from: *from, text: text.clone() });
        }
    }
}
