//! Stories of a real storm, in which nodes die, people move and phones are off. The fiber never returns.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use harbor_bundle::Class;
use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, Scenario, StartDisk};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::county::{self, BURST_S, CALM_PER_S, CUT_S};
use super::{HOUR_S, looks};
use crate::script::Script;

const LULL_S: f64 = CUT_S + BURST_S;
const LATER_EMERGENCY_SHARE: f64 = 0.02;
/// A solar node browns out within this of dusk, and is back within this of dawn.
const TWILIGHT_S: f64 = 1800.0;
const NIGHT_S: f64 = 3.0 * HOUR_S;
const DUSKS_S: [f64; 3] = [300.0, 300.0 + 4.0 * HOUR_S, 300.0 + 8.0 * HOUR_S];

/// When each node is off. One that is destroyed is off for ever.
pub type Darkness = BTreeMap<NodeId, Range<f64>>;

/// The burst, and then the usual rate with more emergencies.
fn long_cut(script: &mut Script, hours: f64) {
    county::burst(script);
    script.traffic(LULL_S..hours * HOUR_S, CALM_PER_S * county::scale(script), LATER_EMERGENCY_SHARE);
}

/// The gateway with this number in each district that has one.
fn gateways(script: &Script, number: usize) -> Vec<NodeId> {
    script.land.districts.iter().filter_map(|district| district.gateways.get(number).copied()).collect()
}

/// In the middle of the county.
fn hall(script: &Script) -> NodeId {
    let gateways = &script.land.districts[script.land.districts.len() / 2].gateways;
    gateways[2 % gateways.len()]
}

fn living_at(script: &Script, homes: &[NodeId]) -> BTreeSet<ResidentId> {
    let everyone = (0..script.people.residents.len() as u32).map(ResidentId);
    everyone.filter(|&who| homes.contains(&script.people.home(who))).collect()
}

/// Takes back each message for which this holds, of its time, its sender and its recipient.
fn unsend(script: &mut Script, is_unsent: impl Fn(f64, &ResidentId, &ResidentId) -> bool) {
    script.steps.retain(|step| match &step.action {
        Action::Send(message) => !is_unsent(step.at.as_secs_f64(), &message.from, &message.to),
        _ => true,
    });
}

/// Their phones die just after the burst, and nobody writes to them.
fn close_for_good(script: &mut Script, closed: &BTreeSet<ResidentId>) {
    unsend(script, |t_s, from, to| closed.contains(to) || closed.contains(from) && t_s >= LULL_S);
    for &resident in closed {
        script.at(LULL_S + 5.0, Action::Move { resident, node: None });
    }
}

fn darken(script: &mut Script, darkness: &Darkness) {
    for (&node, span_s) in darkness {
        if span_s.end.is_finite() {
            script.power_cut(span_s.clone(), vec![node], StartDisk::Kept);
        } else {
            script.at(span_s.start, Action::Kill(vec![node]));
        }
    }
}

/// Each of them whose home goes dark walks to a gateway nearby that stays lit, and comes back once it is up.
fn walk_to_light(script: &mut Script, walkers: Vec<ResidentId>, darkness: &Darkness, walk_s: Range<f64>) {
    for resident in walkers {
        let home = script.people.home(resident);
        let Some(span_s) = darkness.get(&home) else { continue };
        let Some(refuge) = looks::lit_near(script, home, span_s, darkness) else { continue };
        for (t_s, node) in [(span_s.start, refuge), (span_s.end, home)] {
            let arrives_s = t_s + script.rng.random_range(walk_s.clone());
            if arrives_s.is_finite() {
                script.at(arrives_s, Action::Move { resident, node: Some(node) });
            }
        }
    }
}

/// The nodes go dark, and all who live at them walk.
fn strike(script: &mut Script, darkness: &Darkness, walk_s: Range<f64>) {
    darken(script, darkness);
    let walkers = living_at(script, &Vec::from_iter(darkness.keys().copied()));
    walk_to_light(script, walkers.into_iter().collect(), darkness, walk_s);
}

/// On each night, another third of the solar nodes browns out.
fn brownouts(script: &mut Script, dusks_s: &[f64]) -> Darkness {
    let mut solar: Vec<_> = script.land.districts.iter().flat_map(|district| district.homes()).collect();
    solar.shuffle(&mut script.rng);
    let nights = solar.chunks(solar.len().div_ceil(3)).zip(dusks_s);
    let mut twilight_s = || script.rng.random_range(0.0..TWILIGHT_S);
    let each = nights.flat_map(|(nodes, &dusk_s)| nodes.iter().map(move |&node| (node, dusk_s)));
    each.map(|(node, dusk_s)| (node, dusk_s + twilight_s()..dusk_s + NIGHT_S + twilight_s())).collect()
}

fn destroyed(nodes: impl IntoIterator<Item = NodeId>, t_s: f64) -> Darkness {
    nodes.into_iter().map(|node| (node, t_s..f64::INFINITY)).collect()
}

pub fn lost_gateways(mut script: Script, after_burst_s: f64) -> Scenario {
    long_cut(&mut script, 0.5);
    let lost = gateways(&script, 1);
    let closed = living_at(&script, &lost);
    close_for_good(&mut script, &closed);
    script.fault(|script| script.at(LULL_S + after_burst_s, Action::Kill(lost)));
    script.end(12.0 * HOUR_S)
}

pub fn lost_homes(mut script: Script) -> Scenario {
    long_cut(&mut script, 0.5);
    let lost = gateways(&script, 1);
    let (away, darkness) = (living_at(&script, &lost), destroyed(lost, HOUR_S));
    let half = (0..script.people.count() as u32).step_by(2).map(ResidentId);
    close_for_good(&mut script, &half.filter(|who| !away.contains(who)).collect());
    unsend(&mut script, |_, from, _| away.contains(from));
    for (number, resident) in away.into_iter().enumerate() {
        let (home, back_s) = (script.people.home(resident), 2.0 * HOUR_S + number as f64 / 10.0);
        let refuge = looks::lit_near(&mut script, home, &darkness[&home], &darkness).unwrap_or(home);
        script.absence(0.0..back_s, resident, refuge);
    }
    script.fault(|script| darken(script, &darkness));
    script.end(24.0 * HOUR_S)
}

pub fn busy_gateway(mut script: Script) -> Scenario {
    long_cut(&mut script, 6.0);
    let mut counts = BTreeMap::<NodeId, usize>::new();
    script.people.residents.iter().for_each(|resident| *counts.entry(resident.home).or_default() += 1);
    let busiest = counts.into_iter().max_by_key(|&(_, count)| count).map(|(node, _)| node);
    script.fault(|script| strike(script, &destroyed(busiest, CUT_S + BURST_S / 2.0), 2.0..10.0));
    script.end(24.0 * HOUR_S)
}

pub fn lost_radios(mut script: Script) -> Scenario {
    long_cut(&mut script, 2.0);
    let radios: Vec<_> = script.land.districts.iter().flat_map(|district| district.radios.clone()).collect();
    let lost = destroyed(radios.sample(&mut script.rng, radios.len() / 3).copied(), CUT_S + BURST_S / 2.0);
    script.fault(|script| strike(script, &lost, 10.0..60.0));
    script.end(24.0 * HOUR_S)
}

pub fn nights(mut script: Script) -> Scenario {
    long_cut(&mut script, 12.0);
    let darkness = brownouts(&mut script, &DUSKS_S);
    script.fault(|script| strike(script, &darkness, 10.0..60.0));
    script.end(24.0 * HOUR_S)
}

pub fn shelter(mut script: Script) -> Scenario {
    /// 5,000 of the usual 13,333.
    const CROWD_SHARE: f64 = 0.375;
    long_cut(&mut script, 4.0);
    let node = Some(hall(&script));
    script.fault(|script| {
        for resident in (0..script.people.count() as u32).map(ResidentId) {
            if script.rng.random_bool(CROWD_SHARE) {
                let t_s = script.rng.random_range(300.0..2100.0);
                script.at(t_s, Action::Move { resident, node });
            }
        }
    });
    script.end(24.0 * HOUR_S)
}

pub fn wiped_homes(mut script: Script) -> Scenario {
    const EVACUEES: usize = 300;
    const WIPED_S: f64 = 5.0 * HOUR_S;
    let (hall, mut homes) = (hall(&script), gateways(&script, 1));
    homes.retain(|&home| !script.land.district_of(hall).gateways.contains(&home));
    let locals = Vec::from_iter(living_at(&script, &homes));
    script.cut_fiber(CUT_S);
    for resident in Vec::from_iter(locals.sample(&mut script.rng, EVACUEES).copied()) {
        let [left_s, sought_s] =
            [60.0..1800.0, WIPED_S + 180.0..9.0 * HOUR_S].map(|span_s| script.rng.random_range(span_s));
        let friend = script.people.reader_for(&script.land, resident, &mut script.rng);
        let message = script.message(friend, resident, Class::Emergency);
        script.at(left_s, Action::Move { resident, node: Some(hall) });
        script.at(sought_s, Action::Send(message));
    }
    script.fault(|script| script.power_cut(WIPED_S..WIPED_S + 60.0, homes, StartDisk::Empty));
    script.end(24.0 * HOUR_S)
}

pub fn pockets(mut script: Script) -> Scenario {
    long_cut(&mut script, 6.0);
    script.fault(|script| looks::only_on_screen(script, 12.0 * HOUR_S, &Darkness::new()));
    script.end(12.0 * HOUR_S)
}

pub fn real_storm(mut script: Script) -> Scenario {
    long_cut(&mut script, 6.0);
    let mut darkness = brownouts(&mut script, &DUSKS_S[..2]);
    for (node, t_s) in gateways(&script, 1).into_iter().zip([LULL_S + 10.0, 2.0 * HOUR_S]) {
        darkness.extend(destroyed([node], t_s));
    }
    script.fault(|script| {
        darken(script, &darkness);
        looks::only_on_screen(script, 16.0 * HOUR_S, &darkness);
        walk_to_light(script, script.people.desks.clone(), &darkness, 2.0..10.0);
    });
    script.end(16.0 * HOUR_S)
}
