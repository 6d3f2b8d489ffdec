//! Ways to the nodes of other counties.
//!
//! The search ends at the neighbours' nodes, which are *guests* in the plan. Beyond them only the `chart` is known. A
//! bundle leaves by the guest with the least cost to it and distance from it, of those that are nearer to its target
//! than this node is. If there is none, this county becomes a dead end on the bundle's [`Trail`], and no later way
//! passes through it. So each border brings a bundle nearer or rules a county out, and no news need cross.

mod chart;
mod parts;
mod refusals;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Route, Trail};
use harbor_region::{CountyCode, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::links::State;
use crate::search::{AILING, BLOCKED, Terms, Tree, idle_hop_cost};
use crate::topology::Topology;
use crate::{Hop, Journey, Router, Step};
pub(crate) use chart::Chart;
use chart::{Distance, District, NO_WAY, RADIO_HOP};
pub(crate) use parts::Parts;
pub(crate) use refusals::{Refusals, TERM};

/// What a hop by radio is taken to need, in a county that has no channel to go by.
const USUAL_HOP: Duration = Duration::from_millis(350);
const USUAL_HOP_COST: u64 = 3_500_000;
/// Guests whose costs are within this part of a hop share the mail, as their loads are not known.
const TIE_PARTS: u64 = 4;
/// Mail that a guest refuses sets out for a window this long before it opens.
const BOARDING: Duration = Duration::from_secs(300);
/// Each has a distance for every gate.
const MOST_BEARINGS: usize = 1024;

/// A better one has a higher number. The wire goes by the order in which they stand here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BorderState {
    #[default]
    Down = 0,
    Radio = 2,
    Ip = 3,
    /// A link is down, and has yet to miss a window.
    BetweenWindows = 1,
}

/// Where a bundle should leave this county.
#[derive(Clone, Copy, Debug)]
pub struct Exit {
    pub guest: NodeId,
    /// With what this county adds to it.
    pub trail: Trail,
    /// The way to the guest. Its wait is for the whole journey.
    pub step: Step,
    /// Links should carry it to its target's district.
    pub is_by_ip: bool,
    /// And to the target itself.
    pub is_fast: bool,
    /// It is not blocked, doubtful or refused, and passes no failing disk.
    pub is_open: bool,
}

/// How far some district is.
struct Bearing {
    /// From each of this county's districts.
    from_own: Box<[u32]>,
    from_gates: Box<[Distance]>,
}

/// What has been worked out from the chart. No fault changes it.
#[derive(Default)]
pub(crate) struct Bearings(FxHashMap<(District, Trail), Bearing>);

/// What one search says of the ways out.
pub(crate) struct Approaches {
    /// For each gate, the least cost of a guest, and those that cost about that.
    gates: Vec<Option<(u64, Vec<NodeId>)>>,
    hop: Duration,
    hop_cost: u64,
    /// The guests that would refuse such a bundle.
    refusing: Vec<NodeId>,
}

impl Approaches {
    pub fn new(now: Instant, topology: &Topology, chart: &Chart, tree: &Tree, is_urgent: bool) -> Self {
        let mut channels = Vec::from_iter(topology.graph.segments.iter().filter(|it| it.is_metered()));
        channels.sort_by_key(|it| it.spec.delay);
        let (hop, hop_cost) = channels
            .get(channels.len() / 2)
            .map_or((USUAL_HOP, USUAL_HOP_COST), |it| (it.spec.delay, idle_hop_cost(it, is_urgent)));
        // Emergencies gather at one guest, so that they never collide with each other beyond it.
        let margin = if is_urgent { 0 } else { hop_cost / TIE_PARTS };
        let guests = chart.gates.iter().flat_map(|gate| &gate.guests).copied();
        let refusing =
            guests.filter(|&guest| !is_urgent && refusals::is_refusing(now, topology, guest)).collect();
        let approaches = Self { gates: Vec::new(), hop, hop_cost, refusing };
        let gates = chart.gates.iter().map(|gate| {
            let costs =
                || gate.guests.iter().filter_map(|&guest| Some((approaches.cost(tree, guest)?, guest)));
            let (least, first) = costs().min()?;
            let close = costs().filter(|&(cost, guest)| guest == first || cost < least + margin);
            Some((least, close.map(|(_, guest)| guest).collect()))
        });
        Self { gates: gates.collect(), ..approaches }
    }

    /// A guest may have refused only some mail, so it is tried until another's window is about to open.
    fn cost(&self, tree: &Tree, guest: NodeId) -> Option<u64> {
        let is_shut = || tree.step(guest).is_some_and(|step| step.has_window && step.wait > BOARDING);
        let penalty = match self.refusing.is_empty() {
            true => 0,
            false => BLOCKED * (u64::from(self.refusing.contains(&guest)) + 2 * u64::from(is_shut())),
        };
        Some(tree.cost(guest)? + penalty)
    }
}

/// One search, and all else that the choice of an exit needs.
pub(crate) struct Choice<'a> {
    pub topology: &'a Topology,
    pub chart: &'a Chart,
    pub tree: &'a Tree<'a>,
    pub approaches: &'a Approaches,
    pub bearings: &'a mut Bearings,
}

impl Choice<'_> {
    pub fn exit(&mut self, target: NodeId, mut trail: Trail) -> Option<Exit> {
        if target.county() == Some(self.chart.code) {
            trail = trail.with_dead_end(self.chart.code)?;
        }
        let exit = self.best(target, trail);
        // After a sign of a cut, only fiber that is seen to cross the border speaks for the fiber beyond it.
        let (graph, tree) = (&self.topology.graph, self.tree);
        let is_by_fiber = |exit: Exit| {
            tree.way(graph, exit.guest).next().is_some_and(|last| {
                graph.layout(last.from).is_fragile() && tree.cost(exit.guest) < Some(BLOCKED)
            })
        };
        // The fiber may have come back. Only a short trail is overruled, or a county that is still cut would get it again.
        if trail.is_overland && trail.is_short() {
            let calm = self.best(target, Trail { is_overland: false, nearest: None, ..trail });
            return calm.filter(|&calm| calm.is_by_ip && is_by_fiber(calm)).or(exit);
        }
        if trail.is_overland || !self.topology.fiber.is_in_doubt() || exit.is_some_and(is_by_fiber) {
            return exit;
        }
        self.best(target, Trail { is_overland: true, nearest: None, ..trail })
    }

    /// A way that is not open is the last resort.
    fn best(&mut self, target: NodeId, trail: Trail) -> Option<Exit> {
        let is_open = |exit: &Exit| exit.is_open;
        let onward = self.cheapest(target, trail);
        onward.filter(is_open).or_else(|| {
            let aside = trail.with_dead_end(self.chart.code).and_then(|trail| self.cheapest(target, trail));
            aside.filter(is_open).or(onward).or(aside)
        })
    }

    /// A county that has turned a bundle back is in parts, and a district may be too. So one for a node at its border
    /// makes for the far side of that very border.
    fn cheapest(&mut self, target: NodeId, trail: Trail) -> Option<Exit> {
        let chart = self.chart;
        let by_its_border = chart
            .facing(target, trail)
            .find_map(|district| self.towards(district, target, trail).filter(|exit| exit.is_open));
        by_its_border.or_else(|| self.towards(chart.district_of(target)?, target, trail))
    }

    fn towards(&mut self, district: District, target: NodeId, mut trail: Trail) -> Option<Exit> {
        let Self { topology, chart, tree, approaches, .. } = *self;
        let bearing = self.bearings.of(chart, district, trail);
        let from_here = bearing.from_own[chart.district_of(topology.me)?];
        let nearest = trail.nearest.map_or(NO_WAY, NonZero::get).min(from_here);
        let limit = if trail.dead_ends.contains(&Some(chart.code)) { NO_WAY } else { nearest };
        trail.nearest = NonZero::new(limit).filter(|_| limit != NO_WAY);
        let gates = chart.gates.iter().zip(&approaches.gates).zip(&bearing.from_gates);
        let by_gates = gates.filter(|&(_, &distance)| distance.from_gateways < limit).filter_map(
            |((gate, approach), &distance)| {
                let (cost, guests) = approach.as_ref()?;
                // A gateway wins a tie.
                let beyond = match gate.is_outlying {
                    true => distance.from_outlying.saturating_add(RADIO_HOP / 8),
                    false => distance.from_gateways,
                };
                Some((*cost, beyond, guests[target.index() % guests.len()]))
            },
        );
        let itself = topology
            .graph
            .guest_named(target)
            .and_then(|guest| Some((approaches.cost(tree, guest)?, 0, guest)));
        let part_cost = approaches.hop_cost / u64::from(RADIO_HOP);
        // Any other guest of a county that has turned it back may be the very one that did.
        let is_awaited = itself.is_some() && trail.dead_ends.contains(&target.county());
        let (cost, beyond, guest) = itself
            .into_iter()
            .chain(by_gates.filter(|_| !is_awaited))
            .min_by_key(|&(cost, beyond, _)| cost + u64::from(beyond) * part_cost)?;
        let mut step = tree.step(guest)?;
        step.wait += approaches.hop * (beyond / RADIO_HOP);
        let is_by_ip = beyond < RADIO_HOP && step.metered_hops == 0 && !step.has_window && cost < BLOCKED;
        let is_fast = is_by_ip && !chart.is_unlinked(target);
        Some(Exit { guest, trail, step, is_by_ip, is_fast, is_open: cost < AILING })
    }
}

impl Bearings {
    fn of(&mut self, chart: &Chart, target: District, trail: Trail) -> &Bearing {
        if self.0.len() > MOST_BEARINGS {
            self.0.clear();
        }
        self.0
            .entry((target, Trail { crossings: 0, nearest: None, brought_by: None, ..trail }))
            .or_insert_with(|| {
                let distances = chart.distances(target, trail);
                let from_gates = chart.gates.iter().map(|gate| distances[gate.district]).collect();
                let from_own = distances[..chart.own_districts()].iter().map(|it| it.from_gateways).collect();
                Bearing { from_own, from_gates }
            })
    }
}

impl Router {
    /// `None` if no way is left for a bundle with this trail.
    pub fn exit(&mut self, now: Instant, journey: Journey, trail: Trail) -> Option<Exit> {
        self.absorb(now);
        self.trees.exit(now, &self.topology, journey, Terms::Priced, trail)
    }

    /// For a bundle from a neighbour, whose target is in a county that no treaty of this one names. The neighbour may
    /// have another way, so it gets the bundle back. If it has been forgotten, any neighbour does.
    pub fn way_back(&mut self, now: Instant, journey: Journey, trail: Trail) -> Option<(NodeId, Trail)> {
        let graph = self.graph().clone();
        let region = &graph.plan.region;
        (trail.is_imported() && self.is_beyond_treaties(journey.target)).then_some(())?;
        let trail = Trail { nearest: None, ..trail.with_dead_end(region.code()?)? };
        let bringer = trail.brought_by.and_then(|row| region.counties().get(usize::from(row.get()) - 1));
        let guests = region.guests().iter().filter(|guest| !trail.dead_ends.contains(&guest.name.county()));
        let ways = guests.filter_map(|guest| {
            let step = self.route(now, Journey { target: guest.node, ..journey })?;
            Some((guest.name.county() != bringer.map(|it| it.code), step.is_blocked, step.wait, guest.node))
        });
        Some((ways.min()?.3, trail))
    }

    /// Whether a node is in a county that this one has no treaty with.
    pub fn is_beyond_treaties(&self, node: NodeId) -> bool {
        self.graph().chart.as_ref().is_some_and(|chart| node.is_abroad() && chart.district_of(node).is_none())
    }

    /// A bundle's trail without what is not worth its bits on this hop by radio. The next node of this county needs the
    /// least distance only if its own is greater, and no loop across borders is short.
    pub fn trail_for_air(&mut self, hop: Hop, bundle: &Bundle) -> Trail {
        let (graph, Route { target, trail, .. }) = (&self.topology.graph, &bundle.route);
        let mut from_next = || {
            let chart =
                graph.chart.as_ref().filter(|chart| chart.facing(*target, *trail).next().is_none())?;
            let bearing = self.trees.bearings().of(chart, chart.district_of(*target)?, *trail);
            Some(bearing.from_own[chart.district_of(graph.port(hop.to).node)?])
        };
        let nearest = trail.nearest.filter(|nearest| match graph.crosses_border(hop) {
            true => !trail.is_short(),
            false => target.is_abroad() && from_next().is_none_or(|distance| distance > nearest.get()),
        });
        Trail { nearest, brought_by: trail.brought_by.filter(|_| !bundle.lane().is_urgent()), ..*trail }
    }

    /// An open way that leaves a county out.
    pub fn exit_without(&mut self, now: Instant, journey: Journey, county: CountyCode) -> Option<Exit> {
        self.exit(now, journey, Trail::NONE.with_dead_end(county)?).filter(|exit| exit.is_open)
    }

    /// The counties that a new bundle should pass before its target's.
    pub fn counties_between(&mut self, now: Instant, journey: Journey) -> Vec<CountyCode> {
        self.counties_ahead(now, journey, Trail::NONE)
    }

    /// The same for one with this trail.
    pub fn counties_ahead(&mut self, now: Instant, journey: Journey, trail: Trail) -> Vec<CountyCode> {
        let between = self.exit(now, journey, trail).and_then(|exit| {
            let (chart, guest) = (self.graph().chart.as_ref()?, self.graph().plan.region.guest(exit.guest)?);
            Some(chart.counties_between(
                chart.district_of(guest.name)?,
                chart.district_of(journey.target)?,
                exit.trail,
            ))
        });
        between.unwrap_or_default()
    }

    /// What each byte for a node abroad must spend on the air, whatever works. Faults beyond a border are not known.
    pub fn least_airtime_abroad(&self, target: NodeId) -> Duration {
        let chart = self.graph().chart.as_ref().filter(|_| target.is_abroad());
        chart.and_then(|chart| chart.least_airtime(self.topology.me, target)).unwrap_or_default()
    }

    /// Whether there has been a sign that fiber is cut.
    pub fn doubts_fiber(&self) -> bool {
        self.topology.fiber.is_in_doubt()
    }

    /// How many links to a neighbour are not known to be down.
    pub fn links_to(&self, county: CountyCode) -> u32 {
        let Topology { graph, links, .. } = &self.topology;
        let guests = graph.plan.region.guests().iter().filter(|guest| guest.name.county() == Some(county));
        let ports =
            guests.flat_map(|guest| graph.ports_of(guest.node)).filter(|&&port| !graph.is_metered(port));
        let hops = ports.flat_map(|&to| graph.neighbours(to).map(move |from| Hop { from, to }));
        hops.filter(|&hop| links.state(hop) != Some(State::Down)).count() as u32
    }

    /// The best that is known to join this county to each neighbour.
    pub fn borders(&self) -> BTreeMap<CountyCode, BorderState> {
        let (Topology { graph, links, .. }, mut borders) = (&self.topology, BTreeMap::new());
        let awaits_window =
            |hop: Hop| graph.layout(hop.from).window().is_some() && links.state(hop) == Some(State::Closed);
        for guest in graph.plan.region.guests() {
            for (&to, county) in
                graph.ports_of(guest.node).iter().zip(guest.name.county().into_iter().cycle())
            {
                let own =
                    graph.neighbours(to).filter(|&from| graph.plan.key(graph.port(from).node).is_some());
                let state = |hop: Hop| match graph.is_metered(to) {
                    true if [hop.from, hop.to].iter().any(|&port| links.record(port).out_since.is_some()) => {
                        BorderState::Down
                    }
                    true if links.state(hop) != Some(State::Down) => BorderState::Radio,
                    false if links.is_live(hop) && self.reaches(graph.port(hop.from).node) => BorderState::Ip,
                    false if awaits_window(hop) => BorderState::BetweenWindows,
                    _ => BorderState::Down,
                };
                let best: &mut BorderState = borders.entry(county).or_default();
                *best = own.map(|from| state(Hop { from, to })).fold(*best, Ord::max);
            }
        }
        borders
    }
}
