//! Lays out regions: districts on one of the maps, or nodes placed one by one.

mod grid;
mod own;
mod satellites;
mod shore;

use std::time::Duration;

use harbor_region::{Channel, Link, Medium, Node, NodeId, NodeKind, Region, Window};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::Map;

/// On average, where districts differ in size.
const GATEWAYS_EACH: usize = 4;

/// A region, and the districts that people live in.
pub struct Land {
    pub region: Region,
    pub districts: Vec<District>,
    /// Residents out of reach of any gateway, whose home is a radio node.
    pub outlying_share: f64,
}

#[derive(Clone, Default)]
pub struct District {
    pub gateways: Vec<NodeId>,
    pub radios: Vec<NodeId>,
    pub neighbours: Vec<usize>,
    /// Its lots in the draw for each resident's district, if the map decides its size.
    pub lots: Option<usize>,
}

impl District {
    pub fn homes(&self) -> Vec<NodeId> {
        [&self.gateways[..], &self.radios].concat()
    }
}

pub fn km(a: [f64; 2], b: [f64; 2]) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1])
}

/// The pairs of places that no third lies between: the Gabriel graph.
pub fn borders(places: &[[f64; 2]]) -> Vec<[usize; 2]> {
    let mut borders = Vec::new();
    for a in 0..places.len() {
        // One of the nearest few lies between it and almost any distant place.
        let mut thirds = Vec::from_iter((0..places.len()).filter(|&third| third != a));
        thirds.sort_by_cached_key(|&third| km(places[a], places[third]).to_bits());
        let is_border = |&b: &usize| {
            let middle = [0, 1].map(|axis| places[a][axis].midpoint(places[b][axis]));
            let radius = km(places[a], middle);
            !thirds.iter().any(|&third| third != b && km(places[third], middle) < radius)
        };
        borders.extend((a + 1..places.len()).filter(is_border).map(|b| [a, b]));
    }
    borders
}

/// For each node, its county. Each has a run of districts, which begin at their relays. The error is the most that there can be.
pub fn counties(region: &Region, count: usize) -> Result<Vec<String>, usize> {
    let is_hub = |node| region.node(node).name == satellites::HUB;
    let relays = Vec::from_iter(
        region.node_ids().filter(|&node| region.node(node).kind == NodeKind::Relay && !is_hub(node)),
    );
    let district = |node| relays.partition_point(|&relay| relay <= node).saturating_sub(1);
    let county = |node| format!("county-{:02}", district(node) * count / relays.len());
    let names = region.node_ids().map(|node| if is_hub(node) { "state".into() } else { county(node) });
    (1..=relays.len()).contains(&count).then(|| names.collect()).ok_or(relays.len())
}

impl Land {
    pub fn empty() -> Self {
        Self { region: Region::default(), districts: Vec::new(), outlying_share: 0.03 }
    }

    pub fn settle(map: Map, districts: usize, radios_each: usize, rng: &mut ChaCha8Rng) -> Self {
        match map {
            Map::Grid => Self::grid(districts, radios_each, rng),
            Map::Shore => Self::shore(districts, radios_each, rng),
            Map::Mesh => Self::mesh(districts, radios_each, rng),
        }
    }

    /// How many nodes a district has, on average.
    pub const fn district_nodes(radios_each: usize) -> usize {
        1 + GATEWAYS_EACH + radios_each
    }

    /// A relay, which is returned, a Wi-Fi ring of gateways, and radio nodes on one channel with them.
    fn add_district(
        &mut self,
        gateways: usize,
        radios: usize,
        mut place: impl FnMut(NodeKind) -> [f64; 2],
    ) -> NodeId {
        let number = self.districts.len();
        let mut add = |name, kind| self.node(name, kind, place(kind).map(|km| (km * 100.0).round() / 100.0));
        let relay = add(format!("relay-{number:02}"), NodeKind::Relay);
        let gateways: Vec<_> =
            (0..gateways).map(|index| add(format!("gw-{number:02}-{index}"), NodeKind::Gateway)).collect();
        let radios =
            (0..radios).map(|index| add(format!("radio-{number:02}-{index:02}"), NodeKind::Radio)).collect();
        for (index, &gateway) in gateways.iter().enumerate() {
            // A ring of two has one link.
            if index == 0 || gateways.len() > 2 {
                self.link(Medium::Wifi, gateway, gateways[(index + 1) % gateways.len()], None);
            }
            if index % 2 == 0 {
                self.link(Medium::Fiber, gateway, relay, None);
            }
        }
        let district = District { gateways, radios, ..District::default() };
        self.channel(district.homes());
        self.districts.push(district);
        relay
    }

    /// One more district, far to the south, which only fiber joins to the first.
    pub fn add_valley(&mut self, radios: usize, rng: &mut ChaCha8Rng) {
        const SOUTH_KM: f64 = 40.0;
        let place = |_| [0.0, -SOUTH_KM].map(|km| km + rng.random_range(0.0..3.0));
        let relay = self.add_district(GATEWAYS_EACH, radios, place);
        self.link(Medium::Fiber, NodeId(0), relay, None);
    }

    pub fn district_of(&self, home: NodeId) -> &District {
        let has_it =
            |district: &&District| district.gateways.contains(&home) || district.radios.contains(&home);
        self.districts.iter().find(has_it).expect("every home is in a district")
    }

    pub fn node(&mut self, name: String, kind: NodeKind, spot_km: [f64; 2]) -> NodeId {
        self.region.nodes.push(Node::new(name, kind, spot_km));
        NodeId::at(self.region.nodes.len() - 1)
    }

    pub fn link(&mut self, medium: Medium, a: NodeId, b: NodeId, window: Option<Window>) -> &mut Link {
        let name = format!("{}~{}", self.region.node(a).name, self.region.node(b).name);
        self.region.links.push_mut(Link { window, ..Link::usual(name, [a, b], medium) })
    }

    /// A LoRa channel at 10% duty, on which everyone hears everyone.
    pub fn channel(&mut self, members: Vec<NodeId>) -> &mut Channel {
        let number = self.region.channels.len();
        self.region.channels.push(Channel {
            name: format!("ch-{number:02}"),
            rate_bps: 3000,
            frame_bytes: 200,
            overhead: Duration::from_millis(40),
            loss: 0.05,
            burst: 1.0,
            duty: 0.1,
            duty_window: Duration::from_secs(3600),
            range_km: None,
            members,
            radio: Default::default(),
        });
        &mut self.region.channels[number]
    }

    /// Makes each node a district of its own, next to those before and after it.
    pub fn hamlets(&mut self, nodes: &[NodeId]) {
        let hamlet = |(index, &node): (usize, &NodeId)| District {
            gateways: vec![node],
            neighbours: (0..nodes.len()).filter(|other| other.abs_diff(index) == 1).collect(),
            ..District::default()
        };
        self.districts = nodes.iter().enumerate().map(hamlet).collect();
    }
}
