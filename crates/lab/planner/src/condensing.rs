//! A smaller stand-in for a region that has thousands of gateways with no modem.
//!
//! Those only pass the radios' mail along, but each hears of all the others, so their cost grows with the square of their
//! number. Neighbours among them are played as one gateway, whose links have the delays of the ways that they replace.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_region::{Link, Medium, NodeId, NodeKind, Region};
use harbor_scenario::{Action, Paths, Resident, Scenario, Step};

/// With more plain gateways than the first number, about the second stand for them.
const PLAIN_GATEWAYS: [usize; 2] = [1000, 250];
/// A link of this rate holds up no mail that a radio could carry.
const QUICK_BPS: u64 = 1_000_000;

pub struct Condensed {
    region: Region,
    /// By node of the real region: the one that stands for it.
    stand_ins: Vec<NodeId>,
    /// The other way round.
    real: Vec<NodeId>,
}

fn is_quick(link: &Link) -> bool {
    link.medium != Medium::Fiber && link.window.is_none() && link.rate_bps >= QUICK_BPS
}

impl Condensed {
    /// `None` if the region is small enough as it is. Those `apart` stand only for themselves.
    pub fn of(region: &Region, apart: &[NodeId]) -> Option<Self> {
        Self::within(region, apart, PLAIN_GATEWAYS)
    }

    fn within(region: &Region, apart: &[NodeId], [most, wanted]: [usize; 2]) -> Option<Self> {
        let mut is_plain =
            Vec::from_iter(region.nodes.iter().map(|it| it.kind == NodeKind::Gateway && !it.revoked));
        let slow = region.links.iter().filter(|link| link.medium != Medium::Fiber && !is_quick(link));
        let modems = region.channels.iter().flat_map(|channel| &channel.members).chain(apart).copied();
        modems.chain(slow.flat_map(|link| [link.a, link.b])).for_each(|node| is_plain[node.index()] = false);
        let plain = Vec::from_iter(region.node_ids().filter(|node| is_plain[node.index()]));
        if plain.len() <= most || region.treaties.is_some() {
            return None;
        }
        let cells = cells(region, &is_plain, plain.into_iter().step_by(region.nodes.len() / wanted));
        let real = Vec::from_iter(region.node_ids().filter(|&node| cells[node.index()].0 == node));
        let stand_ins =
            Vec::from_iter(cells.iter().map(|cell| NodeId::at(real.partition_point(|&it| it < cell.0))));

        let mut nodes = Vec::from_iter(real.iter().map(|&node| region.node(node).clone()));
        for node in region.node_ids().filter(|&node| cells[node.index()].0 != node) {
            nodes[stand_ins[node.index()].index()].storage_bytes += region.node(node).storage_bytes;
        }
        let mut links = BTreeMap::<_, Link>::new();
        for (place, link) in region.links.iter().enumerate() {
            let [a, b] = [link.a, link.b].map(|end| stand_ins[end.index()]);
            let delay = link.delay + cells[link.a.index()].1 + cells[link.b.index()].1;
            let kind = if is_quick(link) {
                Ok(true)
            } else if link.medium == Medium::Fiber {
                Ok(false)
            } else {
                Err(place)
            };
            let key = (a.min(b), a.max(b), kind);
            if a != b && links.get(&key).is_none_or(|other| delay < other.delay) {
                links.insert(key, Link { a, b, delay, ..link.clone() });
            }
        }
        let mut channels = region.channels.clone();
        channels.iter_mut().flat_map(|it| &mut it.members).for_each(|it| *it = stand_ins[it.index()]);
        // These name nodes, and have no part in a storm.
        let (desks, alerters, notice_posters, post_offices, deputies, supplies) = Default::default();
        let links = links.into_values().collect();
        let region = Region {
            nodes,
            links,
            channels,
            desks,
            alerters,
            notice_posters,
            post_offices,
            deputies,
            supplies,
            ..region.clone()
        };
        Some(Self { region, stand_ins, real })
    }

    pub fn real(&self, node: NodeId) -> NodeId {
        self.real[node.index()]
    }

    /// The same storm on the stand-in. All that it cuts is the fiber.
    pub fn scenario(&self, real: &Scenario) -> anyhow::Result<Scenario> {
        let stand_in = |node: NodeId| self.stand_ins[node.index()];
        let mut steps: Vec<Step> = real.timeline()?.collect::<Result<_, _>>()?;
        for step in &mut steps {
            match &mut step.action {
                Action::Cut { paths, .. } | Action::Restore(paths) => {
                    *paths = Paths::of_carrier(&self.region, Some(Medium::Fiber))
                }
                Action::Kill(nodes) => nodes.iter_mut().for_each(|node| *node = stand_in(*node)),
                Action::Move { node, .. } => *node = node.map(stand_in),
                _ => {}
            }
        }
        let residents = real.residents.iter().map(|who| Resident { home: stand_in(who.home), ..who.clone() });
        Ok(Scenario::new(self.region.clone(), residents.collect(), real.contacts.clone(), steps))
    }
}

/// By node: the nearest of the seeds that plain gateways lead to, and its delay. One that reaches none becomes a seed.
fn cells(region: &Region, is_plain: &[bool], seeds: impl Iterator<Item = NodeId>) -> Vec<(NodeId, Duration)> {
    let mut neighbours = vec![Vec::new(); is_plain.len()];
    for link in
        region.links.iter().filter(|it| is_quick(it) && is_plain[it.a.index()] && is_plain[it.b.index()])
    {
        neighbours[link.a.index()].push((link.b, link.delay));
        neighbours[link.b.index()].push((link.a, link.delay));
    }
    let mut cells = vec![None; is_plain.len()];
    for seeds in [Vec::from_iter(seeds)].into_iter().chain(region.node_ids().map(|node| vec![node])) {
        let mut open = VecDeque::from_iter(seeds.into_iter().map(|seed| (seed, seed, Duration::ZERO)));
        while let Some((node, seed, delay)) = open.pop_front() {
            if cells[node.index()].is_none() {
                cells[node.index()] = Some((seed, delay));
                open.extend(neighbours[node.index()].iter().map(|&(next, more)| (next, seed, delay + more)));
            }
        }
    }
    cells.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_keeps_its_modems_its_slow_link_and_its_delay() {
        let node = |n| {
            format!("[[node]]\nname = 'n{n}'\nkind = 'gateway'\nx_km = {n}.0\ny_km = 0.0\nstorage_mib = 16\n")
        };
        let channel = "[[channel]]\nname = 'c'\nrate_bps = 3000\nframe_bytes = 200\noverhead_ms = 40\nduty = 0.1\nmembers = ['n0', 'n99']\n";
        let mut region =
            Region::parse(&format!("name = 'chain'\n{}{channel}", String::from_iter((0..100).map(node))))
                .unwrap();
        region.links = Vec::from_iter(
            (1..100).map(|n| Link::usual(format!("l{n}"), [n - 1, n].map(NodeId::at), Medium::Wifi)),
        );
        region.links[50].rate_bps = 9600;
        assert!(Condensed::of(&region, &[]).is_none());

        let small = Condensed::within(&region, &[NodeId::at(7)], [20, 10]).unwrap();
        let names = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|&it| small.real(it).index()));
        let slow = small.region.links.iter().find(|link| link.rate_bps == 9600).unwrap();
        assert_eq!([names(&small.region.channels[0].members), names(&[slow.a, slow.b])], [[0, 99], [50, 51]]);
        assert!(small.region.nodes.len() < 20 && small.real.contains(&NodeId::at(7)));
        assert_eq!(small.region.components(|_| true).1.len(), 1);
        let [delay, storage] = [
            |it: &Region| it.links.iter().map(|link| link.delay.as_millis() as u64).sum::<u64>(),
            |it: &Region| it.nodes.iter().map(|node| node.storage_bytes).sum::<u64>(),
        ];
        assert_eq!([delay(&small.region), storage(&small.region)], [delay(&region), storage(&region)]);
    }
}
