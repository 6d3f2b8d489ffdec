//! The order of nodes that stand in for a home that is gone.
//!
//! A sender's node and a resident who fled each walk this order alone, and meet at the first heir
//! that still stands. So it starts close by, for one dead gateway, and soon leaves the
//! neighbourhood, for a flood.

use crate::{NodeId, NodeKind, Plan};

/// So many are worked out ahead, and kept.
const MOST_HEIRS: usize = 16;
/// Enough for a dead gateway or two. More would only delay leaving a flooded district.
const FROM_OWN_ISLAND: usize = 2;

pub(crate) fn of(plan: &Plan, home: NodeId) -> Vec<NodeId> {
    let mut heirs = vec![home];
    extend(&mut heirs, plan);
    if heirs.len() < MOST_HEIRS {
        // A region of few islands has places to spare.
        let others = by_distance(plan, home, |node| !heirs.contains(&node));
        heirs.extend(others.into_iter().take(MOST_HEIRS - heirs.len()));
    }
    heirs
}

/// Any node that stands is better than none: gateways first, and the nearest first.
pub(crate) fn by_distance(
    plan: &Plan,
    home: NodeId,
    mut is_wanted: impl FnMut(NodeId) -> bool,
) -> Vec<NodeId> {
    let kind = |node| plan.region.node(node).kind;
    let is_fit = |&node: &NodeId| kind(node) != NodeKind::Relay && stays(plan, node) && is_wanted(node);
    let rank = |node| (kind(node) == NodeKind::Radio, squared_km(plan, home, node), node);
    let mut ranked: Vec<_> = plan.region.node_ids().filter(is_fit).map(rank).collect();
    ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    ranked.into_iter().map(|(_, _, node)| node).collect()
}

/// Mail that waited on a vehicle would drive away from those who look for it.
fn stays(plan: &Plan, node: NodeId) -> bool {
    plan.key(node).is_some() && !plan.region.is_vehicle(node)
}

fn extend(heirs: &mut Vec<NodeId>, plan: &Plan) {
    let home = heirs[0];
    // Starting at a different member for each home spreads a dead district's mail.
    let candidates = |members: &[NodeId]| {
        let is_fit = |&node: &NodeId| node != home && plan.region.node(node).kind == NodeKind::Gateway;
        let mut fit: Vec<_> =
            members.iter().copied().filter(is_fit).filter(|&node| stays(plan, node)).collect();
        let first = home.index() % fit.len().max(1);
        fit.rotate_left(first);
        fit
    };
    let own = plan.island_of(home).index();
    heirs.extend(candidates(&plan.islands()[own]).into_iter().take(FROM_OWN_ISLAND));

    let hops = radio_hops(plan, own);
    let others = plan.islands().iter().enumerate().filter(|(island, _)| *island != own);
    let mut ranked: Vec<_> = others
        .filter_map(|(island, members)| {
            let node = *candidates(members).first()?;
            Some((hops[island], squared_km(plan, home, node), node))
        })
        .collect();
    ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));

    // Ranks 0, 1, 2, 4, 7, 11, 17 and so on, and then the nearest of those that were passed over.
    let strides: Vec<_> =
        std::iter::successors(Some(0), |rank| Some(rank + 1 + rank / 2)).take(MOST_HEIRS).collect();
    let passed_over = (0..ranked.len()).filter(|rank| !strides.contains(rank));
    let order = strides.iter().copied().chain(passed_over).filter_map(|rank| ranked.get(rank));
    heirs.extend(order.map(|(_, _, node)| *node).take(MOST_HEIRS - heirs.len()));
}

/// Plain arithmetic, as `hypot` may round differently from one node's platform to another's.
fn squared_km(plan: &Plan, a: NodeId, b: NodeId) -> f64 {
    let (a, b) = (plan.region.node(a), plan.region.node(b));
    let (east, north) = (a.x_km - b.x_km, a.y_km - b.y_km);
    east * east + north * north
}

/// How many channels lie between one island and each other, or `u32::MAX` where no radio reaches.
fn radio_hops(plan: &Plan, start: usize) -> Vec<u32> {
    let mut hops = vec![u32::MAX; plan.islands().len()];
    hops[start] = 0;
    let mut unreached: Vec<_> = plan.region.channels.iter().collect();
    for depth in 0.. {
        let before = unreached.len();
        unreached.retain(|channel| {
            let live = channel.members.iter().filter(|&&node| plan.key(node).is_some());
            let islands = live.map(|&node| plan.island_of(node).index());
            let is_reached = islands.clone().any(|island| hops[island] == depth);
            if is_reached {
                islands.for_each(|island| hops[island] = hops[island].min(depth + 1));
            }
            !is_reached
        });
        if unreached.len() == before {
            break;
        }
    }
    hops
}

#[cfg(test)]
mod tests {
    use crate::{NodeId, Plan, Region, Survey};

    #[test]
    fn a_vehicle_is_no_heir_and_does_not_make_one_island_of_its_stops() {
        let text = r#"
            node = [
                { name = "town", kind = "gateway", storage_mib = 64 },
                { name = "valley", kind = "gateway", storage_mib = 64, x_km = 30 },
                { name = "truck", kind = "gateway", storage_mib = 64, vehicle = true },
            ]
            link = [
                { name = "a", a = "truck", b = "town", carrier = "wifi", rate_bps = 1000000 },
                { name = "b", a = "truck", b = "valley", carrier = "wifi", rate_bps = 1000000 },
            ]"#;
        let plan = Plan::with_seeded_keys(Region::parse(text).unwrap(), 1).0;
        assert_eq!((plan.heirs(NodeId(0)), plan.islands().len()), (&[0, 1].map(NodeId)[..], 3));
        assert_eq!(Region::parse(&Survey::of_plan(&plan).to_toml()).unwrap().vehicles, [NodeId(2)]);
    }
}
