//! That a hop is down is only a guess, so an emergency with no way has it tested.
//!
//! The node that holds the emergency *challenges* the facts that bar its way. A challenge is passed along the route to the
//! near end of its hop, which probes at once, and then often for a while. Any node on the way that knows better says so.
//! The emergency itself stays where it is, so a challenge that is lost or needless costs only its few bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::{Instant, Lane, Trail};
use harbor_region::NodeId;

use crate::Router;
use crate::graph::Hop;
use crate::links::State;
use crate::search::{BLOCKED, Journey, Terms};

/// Nothing confirms a challenge, so it is made again while the emergency waits.
const RENEWALS: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(480));
/// It stands for this long, which outlasts the loss of one renewal.
const TERM: Duration = Duration::from_secs(1000);
/// Meanwhile its hop is probed at these gaps. Two probes fit in a minute, as one may be lost.
const PROBES: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(24));
/// For one target, the nearest to it first.
const MOST_BARRIERS: usize = 12;
/// A dead modem may have dozens of accusers, whose probes would fill its channel. One answer opens a way, and the rest hear it.
const MOST_ACCUSERS: usize = 2;
/// Nodes may disagree about the way to a hop, so a challenge is passed on only so often.
const MOST_PASSES: u8 = 64;

/// On its way to the next node.
#[derive(Clone, Copy)]
pub(crate) struct Challenge {
    pub hop: Hop,
    pub via: NodeId,
    pub passes_left: u8,
}

#[derive(Default)]
pub(crate) struct Challenges {
    passed: BTreeMap<Hop, Passed>,
    tests: BTreeMap<Hop, Test>,
}

/// The last challenge of a fact that this node has made or passed on.
struct Passed {
    version: u32,
    at: Instant,
    /// Until its next, however many emergencies wait.
    gaps: Backoff,
}

/// Of one of this node's own hops.
struct Test {
    until: Instant,
    probe_at: Instant,
    gaps: Backoff,
}

impl Challenges {
    /// Whether an emergency waits for news of this hop.
    pub fn is_standing(&self, now: Instant, hop: Hop) -> bool {
        self.passed.get(&hop).is_some_and(|it| now - it.at < TERM)
    }

    /// Whether to make or pass one on now. Another's may come at half the gap, as it keeps its own time.
    fn admit(&mut self, now: Instant, hop: Hop, version: u32, is_own: bool) -> bool {
        self.passed.retain(|_, it| now - it.at < TERM);
        match self.passed.get_mut(&hop).filter(|it| it.version == version) {
            Some(last) if now - last.at < last.gaps.wait() / if is_own { 1 } else { 2 } => return false,
            Some(last) => {
                last.at = now;
                last.gaps.fail();
            }
            None => _ = self.passed.insert(hop, Passed { version, at: now, gaps: RENEWALS }),
        }
        true
    }

    pub fn end_test(&mut self, hop: Hop) {
        self.tests.remove(&hop);
    }

    pub fn take_probes(&mut self, now: Instant) -> impl Iterator<Item = Hop> {
        self.tests.retain(|_, test| now < test.until);
        self.tests.iter_mut().filter(move |(_, test)| test.probe_at <= now).map(move |(&hop, test)| {
            test.probe_at = now + test.gaps.fail();
            hop
        })
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.tests.values().map(|test| test.probe_at).min()
    }
}

impl Router {
    /// Emergencies wait here for these nodes. Say so again every few seconds, and when the routes change.
    pub fn seek(&mut self, now: Instant, targets: impl IntoIterator<Item = NodeId>) {
        for hop in BTreeSet::from_iter(targets.into_iter().flat_map(|it| self.barriers(now, it))) {
            self.pass_challenge(now, hop, None);
        }
    }

    /// An emergency for another county has come back from the ways that seem open, so this node's own hops to guests are tested.
    pub fn seek_borders(&mut self, now: Instant) {
        let (graph, links, me) = (&self.topology.graph, &self.topology.links, self.topology.me);
        let own = links.hops().filter(|&hop| graph.port(hop.from).node == me && graph.crosses_border(hop));
        let down = own.filter(|&hop| graph.is_metered(hop.from) && links.state(hop) == Some(State::Down));
        for hop in BTreeSet::from_iter(down).into_iter().take(MOST_BARRIERS) {
            self.pass_challenge(now, hop, None);
        }
    }

    /// `passes_left` is `None` for this node's own. False if it knows of no way to either end of the hop.
    pub(crate) fn pass_challenge(&mut self, now: Instant, hop: Hop, passes_left: Option<u8>) -> bool {
        let (graph, me) = (self.topology.graph.clone(), self.topology.me);
        let Some(fact) = self.topology.links.get(hop).filter(|it| it.state == State::Down) else {
            return true;
        };
        if !self.topology.challenges.admit(now, hop, fact.version, passes_left.is_none()) {
            return true;
        }
        for way in [hop, hop.reversed()] {
            let end = graph.port(way.from).node;
            if end == me {
                self.test(now, way, hop);
                return true;
            }
            let journey = Journey { target: end, lane: Lane::Emergency, sealed_bytes: 0 };
            let step = self.step(now, journey, Terms::Shortest).filter(|step| !step.is_blocked);
            if let Some((step, passes_left)) = step.zip(passes_left.unwrap_or(MOST_PASSES).checked_sub(1))
                && !graph.crosses_border(step.hop)
            {
                let via = graph.port(step.hop.to).node;
                self.gossip.challenge(now, step.hop.from, Challenge { hop, via, passes_left });
                // News gets no answer, so it would never show that the next node has died too.
                self.topology.probes.extend(graph.is_metered(step.hop.from).then_some(step.hop));
                return true;
            }
        }
        false
    }

    /// Tries one of this node's own hops, as a fact about it or its reverse has been challenged. Links redial by themselves.
    fn test(&mut self, now: Instant, own: Hop, challenged: Hop) {
        if !self.topology.graph.is_metered(own.from) || own.from == own.to {
            return;
        }
        if own != challenged {
            // The far end may have restarted, and forgotten what it said.
            self.gossip.remind(now, &self.topology, own.from, challenged);
        }
        let new = Test { until: now, probe_at: now, gaps: PROBES };
        let test = self.topology.challenges.tests.entry(own).or_insert(new);
        test.until = now + TERM;
    }

    /// Whether a node has a way on which no hop has just gone down.
    fn is_open(&mut self, now: Instant, target: NodeId) -> bool {
        if self.reaches(target) {
            return true;
        }
        self.absorb(now);
        let journey = Journey { target, lane: Lane::Emergency, sealed_bytes: 0 };
        let exit = self.trees.exit(now, &self.topology, journey, Terms::Shortest, Trail::NONE);
        let tree = self.trees.get(now, &self.topology, journey, Terms::Shortest);
        tree.cost(exit.map_or(target, |exit| exit.guest)).is_some_and(|cost| cost < BLOCKED)
    }

    /// The facts that part a target from the nodes that have a way.
    fn barriers(&mut self, now: Instant, target: NodeId) -> Vec<Hop> {
        if self.is_open(now, target) {
            return Vec::new();
        }
        let beyond = self.cut_off_with(now, target);
        let (graph, links) = (self.topology.graph.clone(), &self.topology.links);
        // Fiber's return has news of its own, and after a cut all of it would be challenged.
        let down = links.hops().filter(|hop| !graph.layout(hop.from).is_fragile());
        // One that has only just gone down is still being probed often.
        let down = down.filter(|&hop| {
            links
                .get(hop)
                .is_some_and(|it| it.state == State::Down && it.age(now) >= graph.layout(hop.from).grace())
        });
        let mut barriers = Vec::new();
        for hop in Vec::from_iter(down) {
            let ends = [hop.from, hop.to].map(|port| graph.port(port).node);
            // A modem that is out bars all its hops, so a fact may also be about two nodes on this side.
            let is_by = |port| graph.neighbours(port).filter_map(|it| beyond.get(&graph.port(it).node)).min();
            let is_out = self.topology.links.record(hop.to).out_since.is_some();
            let depth = match ends.iter().find_map(|end| beyond.get(end)) {
                Some(&depth) => Some(depth),
                None if is_out && self.is_open(now, ends[1]) => is_by(hop.to).map(|depth| depth + 1),
                None => None,
            };
            if let Some(depth) = depth.filter(|_| ends.iter().any(|&end| self.is_open(now, end))) {
                barriers.push((depth, hop));
            }
        }
        barriers.sort_unstable();
        let mut accusers = BTreeMap::new();
        barriers.retain(|(_, hop)| {
            *accusers.entry(hop.to).and_modify(|count| *count += 1).or_insert(1) <= MOST_ACCUSERS
        });
        barriers.into_iter().take(MOST_BARRIERS).map(|(_, hop)| hop).collect()
    }

    /// The nodes with no way through which the plan leads to such a target, each with its hops from there.
    fn cut_off_with(&mut self, now: Instant, target: NodeId) -> BTreeMap<NodeId, u32> {
        let graph = self.topology.graph.clone();
        let mut starts = match target.is_abroad() {
            true => Vec::from_iter(graph.plan.region.guests().iter().map(|guest| guest.node)),
            false => vec![target],
        };
        starts.retain(|&node| !self.is_open(now, node));
        let mut depths = BTreeMap::from_iter(starts.iter().map(|&node| (node, 0)));
        let (mut open, mut crossed) = (VecDeque::from(starts), BTreeSet::new());
        while let Some(node) = open.pop_front() {
            for &from in graph.ports_of(node) {
                let (port, is_fragile) = (graph.port(from), graph.layout(from).is_fragile());
                if crossed.contains(&port.segment) {
                    continue;
                }
                crossed.extend(port.reaches_all.then_some(port.segment));
                for to in graph.neighbours(from) {
                    let next = graph.port(to).node;
                    let leads_on = graph.ports_of(next).len() > 1 || !port.reaches_all;
                    let is_cut = is_fragile && !self.topology.links.is_live(Hop { from, to });
                    if leads_on && !is_cut && !depths.contains_key(&next) && !self.is_open(now, next) {
                        depths.insert(next, depths[&node] + 1);
                        open.push_back(next);
                    }
                }
            }
        }
        depths
    }
}
