//! Deals a trial's region out among counties.

use std::collections::BTreeSet;

use harbor_region::{NodeId, Region};
use harbor_scenario::{Action, ResidentId, Scenario};

use crate::dice::Dice;
use crate::mishaps::Scars;
use crate::terrain::is_connected;

/// For each node, its county. They grow from random nodes, so a border may cross any link or channel. What stands of
/// each county is in one piece in the calm, as is all of the region.
pub(crate) fn draw(dice: &mut Dice, region: &Region, scars: &Scars) -> Vec<String> {
    let touch = |a, b| {
        let others = Vec::from_iter(region.node_ids().filter(|&node| node != a && node != b));
        is_connected(region, &others, &scars.severed)
    };
    let mut free = Vec::from_iter(region.node_ids().filter(|node| !scars.destroyed.contains(node)));
    let count = dice.pick(&[2, 2, 3, 4]).min(free.len());
    let mut dealt: Vec<(NodeId, usize)> =
        (0..count).map(|county| (free.remove(dice.within(0..free.len())), county)).collect();
    while !free.is_empty() {
        let beside =
            |&node: &NodeId| dealt.iter().filter(move |it| touch(node, it.0)).map(move |it| (node, it.1));
        let next = dice.pick(&Vec::from_iter(free.iter().flat_map(beside)));
        free.retain(|&node| node != next.0);
        dealt.push(next);
    }
    // The nodes that are destroyed may be all of a county.
    let is_drowned = dice.chance(0.3);
    for &node in &BTreeSet::from_iter(scars.destroyed.iter().copied()) {
        let neighbour = dealt.iter().find(|it| touch(node, it.0)).filter(|_| !is_drowned);
        dealt.push((node, neighbour.map_or(count, |it| it.1)));
    }
    dealt.sort_unstable();
    dealt.into_iter().map(|(_, county)| format!("county-{county}")).collect()
}

/// Those who attach in another county at some time.
pub(crate) fn travellers(scenario: &Scenario) -> BTreeSet<ResidentId> {
    let steps = scenario.timeline().into_iter().flatten().flatten();
    steps
        .filter_map(|step| match step.action {
            Action::Move { resident, node: Some(node) }
                if !scenario.is_one_county(scenario.home(resident), node) =>
            {
                Some(resident)
            }
            _ => None,
        })
        .collect()
}
