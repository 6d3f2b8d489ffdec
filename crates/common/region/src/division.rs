//! One map dealt out among several operators, who have a treaty wherever they share a link or a channel.
//!
//! This is for the lab and for tests, which play the physics on the whole map. Each node runs only its own county's plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{Channel, ChannelId, County, CountyCode, Desk, Guest, Link, LinkId, NodeId, NodeKeys, NodeKind};
use crate::{OperatorKey, Plan, Region, Sketch, Treaties};

/// Each is on an island of its own, so that one flood doesn't take them all.
const REFUGE_GATEWAYS: usize = 4;

pub struct Division {
    /// In the order of their first nodes.
    pub parts: Vec<Part>,
    /// By node of the whole map.
    pub keys: Vec<NodeKeys>,
    seats: Vec<Seat>,
}

/// One county's share of the map.
pub struct Part {
    pub operator: OperatorKey,
    pub plan: Arc<Plan>,
    /// For each of the plan's nodes, links and channels, its place on the whole map. Guests come last.
    pub nodes: Vec<NodeId>,
    pub links: Vec<LinkId>,
    pub channels: Vec<ChannelId>,
}

/// Where a node of the whole map is at home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// An index into [`Division::parts`].
    pub part: usize,
    /// As that county's plan numbers it.
    pub id: NodeId,
}

impl Part {
    /// This plan's number for a link of the whole map.
    pub fn link(&self, whole: LinkId) -> Option<LinkId> {
        self.links.binary_search(&whole).ok().map(|place| LinkId(place as u16))
    }

    /// This plan's number for a channel of the whole map.
    pub fn channel(&self, whole: ChannelId) -> Option<ChannelId> {
        self.channels.binary_search(&whole).ok().map(|place| ChannelId(place as u16))
    }

    /// `None` if the map has only this county.
    pub fn code(&self) -> Option<CountyCode> {
        self.plan.region.code()
    }

    pub fn signed(&self) -> Vec<u8> {
        self.operator.sign(&self.plan)
    }
}

impl Division {
    /// `counties` has the name of each node's county, or is empty for a map that has one operator. The nodes' keys come
    /// from the seed, and `operator` gives the key of the part in each place.
    pub fn new(
        whole: Region,
        counties: &[String],
        seed: u64,
        operator: impl Fn(usize) -> OperatorKey,
    ) -> Self {
        let (whole, mut keys) = Plan::with_seeded_keys(whole, seed);
        let (names, seats) = seat(&whole.region, counties);
        if names.len() == 1 {
            let (operator, region) = (operator(0), &whole.region);
            let nodes = region.node_ids().collect();
            let links = (0..).map(LinkId).take(region.links.len()).collect();
            let channels = (0..).map(ChannelId).take(region.channels.len()).collect();
            return Self {
                parts: vec![Part { operator, plan: whole.into(), nodes, links, channels }],
                keys,
                seats,
            };
        }
        let operators = Vec::from_iter((0..names.len()).map(operator));
        for (keys, seat) in keys.iter_mut().zip(&seats) {
            *keys = operators[seat.part].node_keys(*keys.secret_bytes());
        }
        let mut codes = Vec::new();
        for operator in &operators {
            codes.push(CountyCode::unused(&operator.id(), |code| codes.contains(&code)));
        }
        let dealer = Dealer { whole: &whole, seats: &seats, codes };
        let mut parts = Vec::from_iter(
            operators.into_iter().enumerate().map(|(at, key)| dealer.deal(at, names[at], key)),
        );
        let rows = Vec::from_iter(parts.iter().filter_map(|part| {
            let (region, founder) = (&part.plan.region, part.operator.id().0);
            let Treaties { code, refuge, .. } = region.treaties.clone()?;
            Some(County {
                code,
                name: region.name.clone(),
                founder,
                refuge,
                sketch: Sketch::of(region),
                vouchers: Default::default(),
            })
        }));
        for part in &mut parts {
            let plan = Arc::make_mut(&mut part.plan);
            if let Some(treaties) = &mut plan.region.treaties {
                treaties.counties = rows.iter().filter(|row| row.code != treaties.code).cloned().collect();
            }
            *plan =
                Plan::open(&part.operator.sign(plan), &part.operator.id()).expect("a part's plan is sound");
        }
        Self { parts, keys, seats }
    }

    pub fn seat(&self, node: NodeId) -> Seat {
        self.seats[node.index()]
    }

    pub fn part_of(&self, node: NodeId) -> &Part {
        &self.parts[self.seat(node).part]
    }

    /// A node of the whole map, as the nodes and apps of one part name it.
    pub fn seen_from(&self, part: usize, node: NodeId) -> NodeId {
        let seat = self.seat(node);
        self.parts[seat.part]
            .code()
            .filter(|_| seat.part != part)
            .map_or(seat.id, |code| seat.id.in_county(code))
    }
}

fn seat<'a>(whole: &'a Region, counties: &'a [String]) -> (Vec<&'a str>, Vec<Seat>) {
    let (mut names, mut sizes, mut seats) = (Vec::new(), Vec::new(), Vec::new());
    for node in whole.node_ids() {
        let name = counties.get(node.index()).unwrap_or(&whole.name).as_str();
        let part = names.iter().position(|known| *known == name).unwrap_or(names.len());
        if part == names.len() {
            names.push(name);
            sizes.push(0);
        }
        seats.push(Seat { part, id: NodeId::at(sizes[part]) });
        sizes[part] += 1;
    }
    (names, seats)
}

struct Dealer<'a> {
    whole: &'a Plan,
    seats: &'a [Seat],
    codes: Vec<CountyCode>,
}

impl Dealer<'_> {
    fn full_name(&self, node: NodeId) -> NodeId {
        let seat = self.seats[node.index()];
        seat.id.in_county(self.codes[seat.part])
    }

    /// With no rows for the other counties yet.
    fn deal(&self, part: usize, name: &str, operator: OperatorKey) -> Part {
        let map = &self.whole.region;
        let is_own = |node: &NodeId| self.seats[node.index()].part == part;
        let links = Vec::from_iter(
            (0..).map(LinkId).zip(&map.links).filter(|(_, it)| is_own(&it.a) || is_own(&it.b)),
        );
        let channels = Vec::from_iter(
            (0..).map(ChannelId).zip(&map.channels).filter(|(_, it)| it.members.iter().any(is_own)),
        );
        let ends = links.iter().flat_map(|(_, link)| [link.a, link.b]);
        let members = channels.iter().flat_map(|(_, channel)| channel.members.iter().copied());
        let guests = BTreeSet::from_iter(ends.chain(members).filter(|node| !is_own(node)));
        let own = Vec::from_iter(map.node_ids().filter(is_own));
        let refuge = self.refuge(&own, &guests);
        let nodes = Vec::from_iter(own.iter().chain(&guests).copied());
        let local = |node: NodeId| match nodes[own.len()..].binary_search(&node) {
            Ok(place) => NodeId::at(own.len() + place),
            Err(_) => self.seats[node.index()].id,
        };
        let guest = |&node: &NodeId| {
            let key = self.whole.key(node).copied().unwrap_or(crate::PublicKey([0; 32]));
            Guest { node: local(node), name: self.full_name(node), key }
        };
        let link = |it: &Link| Link { a: local(it.a), b: local(it.b), ..it.clone() };
        let channel =
            |it: &Channel| Channel { members: it.members.iter().copied().map(local).collect(), ..it.clone() };
        let desks = map.desks.iter().filter(|desk| is_own(&desk.home));
        let offices = map.post_offices.iter().filter(|it| is_own(&it.home));
        let is_elsewhere = |key| map.desks.iter().any(|desk| desk.key == key && !is_own(&desk.home));
        let (code, guests) = (self.codes[part], guests.iter().map(guest).collect());
        let among = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(is_own).map(local));
        let supplies = map.supplies.iter().map(|(supply, sites)| (supply.clone(), among(sites)));
        let region = Region {
            name: name.to_owned(),
            supplies: supplies.filter(|it| !it.1.is_empty()).collect(),
            vehicles: among(&map.vehicles),
            nodes: nodes.iter().map(|&node| map.node(node).clone()).collect(),
            links: links.iter().map(|(_, it)| link(it)).collect(),
            channels: channels.iter().map(|(_, it)| channel(it)).collect(),
            desks: desks.map(|desk| Desk { home: local(desk.home), ..desk.clone() }).collect(),
            post_offices: offices.map(|it| Desk { home: local(it.home), ..it.clone() }).collect(),
            alerters: map.alerters.iter().filter(|it| !is_elsewhere(it.key)).cloned().collect(),
            treaties: Some(Treaties { code, refuge, counties: Vec::new(), guests }),
            ..map.clone()
        };
        let keys = nodes.iter().map(|node| self.whole.key(*node).copied().filter(|_| is_own(node))).collect();
        let (links, channels) =
            (links.iter().map(|it| it.0).collect(), channels.iter().map(|it| it.0).collect());
        Part { operator, plan: Plan::new(region, keys).into(), nodes, links, channels }
    }

    /// The nearest gateways of the nearest neighbour that has any.
    fn refuge(&self, own: &[NodeId], guests: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let (map, part_of) = (&self.whole.region, |node: &NodeId| self.seats[node.index()].part);
        let neighbours = BTreeSet::from_iter(guests.iter().map(part_of));
        let is_fit = |node: &NodeId| map.node(*node).kind == NodeKind::Gateway && !map.node(*node).revoked;
        let mut fit =
            Vec::from_iter(map.node_ids().filter(|it| neighbours.contains(&part_of(it)) && is_fit(it)));
        fit.sort_by_cached_key(|&node| {
            own.iter().map(|&it| map.distance_km(node, it)).sum::<f64>().to_bits()
        });
        let (host, mut islands) = (fit.first().map(part_of), BTreeSet::new());
        fit.retain(|node| Some(part_of(node)) == host && islands.insert(self.whole.island_of(*node)));
        fit.into_iter().take(REFUGE_GATEWAYS).map(|node| self.full_name(node)).collect()
    }
}
