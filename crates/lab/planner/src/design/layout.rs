//! Chooses the Wi-Fi links of one design, and writes the design as a region.

use harbor_region::{Link, Medium, NodeId, Region};
use harbor_setup::add_modems;

use super::channels::Channels;
use super::load::Net;
use super::sites::Sites;
use super::tree::Tree;

/// To weigh a layout takes a step for each hop and each pair of sites that write to each other, and about
/// this many for each pair of modems. A search ends after a few seconds' worth.
const STEPS_A_MODEM_PAIR: usize = 8;
const MOST_STEPS: usize = 100_000_000;

/// The links to drop, and one to add in their place.
type Change = (Vec<[NodeId; 2]>, Option<[NodeId; 2]>);

pub struct Layout {
    pub wifi: Vec<[NodeId; 2]>,
    nets: Vec<Net>,
    /// The pairs of sites that a radio joins.
    joined: Vec<[NodeId; 2]>,
    /// How many parts of the region can't reach each other.
    pub parts: usize,
    /// Of the new links and all the modems.
    pub price: f64,
    /// The price, and what the waits are worth.
    cost: f64,
    /// The guess at its worst wait, as a multiple of what the test allows.
    pub strain: f64,
    /// The guess at all of its waits together.
    pub waits: f64,
}

impl Layout {
    /// Takes the best of these sets of Wi-Fi links. Then it drops, straightens and restores links for
    /// as long as that pays, if a unit of waiting costs `worth`.
    pub fn search(sites: &Sites, starts: &[Vec<[NodeId; 2]>], worth: f64) -> Self {
        let starts = starts.iter().map(|wifi| Self::of(sites, wifi.clone(), worth));
        let (mut best, mut work) = (
            starts
                .min_by(|a, b| a.parts.cmp(&b.parts).then(a.cost.total_cmp(&b.cost)))
                .expect("there is a start"),
            0,
        );
        while work < MOST_STEPS {
            let before = best.cost;
            for (dropped, added) in best.changes(sites) {
                if work > MOST_STEPS {
                    break;
                }
                let mut wifi = best.wifi.clone();
                wifi.retain(|link| !dropped.contains(link));
                if wifi.len() + dropped.len() == best.wifi.len()
                    && added.is_none_or(|link| !wifi.contains(&link))
                {
                    wifi.extend(added);
                    let other = Self::of(sites, wifi, worth);
                    work += sites.demand.len()
                        + sites.hops.len()
                        + STEPS_A_MODEM_PAIR * other.joined.len().pow(2);
                    if (other.parts, other.cost) < (best.parts, best.cost) {
                        best = other;
                    }
                }
            }
            if best.cost == before {
                break;
            }
        }
        best
    }

    fn of(sites: &Sites, wifi: Vec<[NodeId; 2]>, worth: f64) -> Self {
        let (tree, prices) = (Tree::of(sites, &wifi), &sites.ground.options.prices);
        let channels = Channels::of(sites, &tree, worth);
        let links: f64 = wifi.iter().map(|&ends| prices.of_wifi(sites.ground.km(ends))).sum();
        let modems: usize = channels.nets.iter().map(|net| net.members.len()).sum();
        let strains = || channels.nets.iter().map(|net| channels.strain(net));
        Self {
            wifi,
            joined: tree.joins.iter().map(|join| join.hops[0].ends).collect(),
            parts: tree.parts + channels.unplaced,
            price: links + prices.modem * modems as f64,
            cost: links + channels.total_cost(),
            strain: strains().map(|strain| strain.0).fold(0.0, f64::max),
            waits: strains().map(|strain| strain.1).sum(),
            nets: channels.nets,
        }
    }

    /// The longest links are dropped first.
    fn changes(&self, sites: &Sites) -> Vec<Change> {
        let (ground, mut links) = (sites.ground, self.wifi.clone());
        links.sort_by(|&a, &b| ground.km(b).total_cmp(&ground.km(a)));
        let mut changes = Vec::from_iter(links.iter().map(|&link| (vec![link], None)));
        for site in ground.live_sites() {
            if let [a, b] = Vec::from_iter(links.iter().copied().filter(|link| link.contains(&site)))[..] {
                let straight = [a, b].map(|[one, other]| if one == site { other } else { one });
                changes.extend(ground.can_have_wifi(straight).then(|| (vec![a, b], Some(straight))));
            }
        }
        let absent = sites.shortest_wifi.iter().chain(&self.joined).filter(|link| !links.contains(link));
        changes
            .extend(absent.filter(|&&link| ground.can_have_wifi(link)).map(|&link| (Vec::new(), Some(link))));
        changes
    }

    /// The region keeps its nodes and links, and has these channels in place of its own.
    pub fn region(&self, sites: &Sites) -> Region {
        let mut region = Region { channels: Vec::new(), ..sites.ground.region().clone() };
        region.nodes.iter_mut().for_each(|node| node.site.modems.clear());
        for &ends in &self.wifi {
            region.links.push(Link::usual(region.unused_name(ends), ends, Medium::Wifi));
        }
        for net in &self.nets {
            let mut members = net.members.clone();
            members.sort_by(|a, b| b.1.total_cmp(&a.1));
            let members = Vec::from_iter(members.into_iter().map(|member| member.0));
            let setting = &net.setting(sites.spectrum).expect("a hop joins only a channel that can span it");
            let name = region.unused_name([members[0], members[1]]);
            region.channels.push(sites.spectrum.channel(name, members, setting, net.longest_hop_km));
        }
        add_modems(&mut region);
        region
    }
}
