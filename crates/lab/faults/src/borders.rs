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
    let touch = |a, b| touch(region, scars, [a, b]);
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

fn touch(region: &Region, scars: &Scars, pair: [NodeId; 2]) -> bool {
    let others = Vec::from_iter(region.node_ids().filter(|node| !pair.contains(node)));
    is_connected(region, &others, &scars.severed)
}

/// Makes one county of two that nothing joins in the calm, if there are such, and names it. Two that the faults have cut
/// apart come first.
pub(crate) fn split(
    dice: &mut Dice,
    region: &Region,
    scars: &Scars,
    counties: &mut [String],
) -> Option<String> {
    let pairs = |scars: &Scars, must_touch: bool| {
        let standing = || region.node_ids().filter(|node| !scars.destroyed.contains(node));
        let all = standing().flat_map(|a| standing().map(move |b| [a, b]));
        let chosen = all.filter(|&pair| !must_touch || touch(region, scars, pair));
        BTreeSet::from_iter(chosen.map(|it| it.map(|node| &counties[node.index()])).filter(|[a, b]| a < b))
    };
    let apart = &pairs(scars, false) - &pairs(scars, true);
    let choices = [&apart & &pairs(&Scars::default(), true), apart].into_iter().find(|it| !it.is_empty())?;
    let [kept, gone] = dice.pick(&Vec::from_iter(choices)).map(String::clone);
    counties.iter_mut().filter(|name| **name == gone).for_each(|name| name.clone_from(&kept));
    Some(kept)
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
