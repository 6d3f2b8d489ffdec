//! News for a metered segment: only faults, and prices that have moved, within a fixed share of its air. As in
//! Trickle (RFC 6206), hearing a neighbour say a thing counts as having said it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Allowance, Instant};
use harbor_carrier::{Capacity, Urgency};

use super::fiber::FiberNews;
use crate::challenges::Challenge;
use crate::graph::{Graph, Hop, PortId};
use crate::links::State;
use crate::loads::{Load, Report};
use crate::sightline;
use crate::starts::TOLD_FOR;
use crate::topology::Topology;
use crate::wire::{ChallengeItem, FactItem, HEADER_BYTES, LoadItem, Message, size};

/// News of a fault is said two or three times, about this far apart. It also spreads out those who would say it at once.
const ECHO: Duration = Duration::from_secs(2);
/// Most faults are restarts, which are over before distant nodes need to know.
const HOLD_DOWN: Duration = Duration::from_secs(30);
/// A fault is said again each time that its age has doubled, for those who missed it or its end. But it waits this
/// long for each fault that there is or is likely to be, and at most the second time.
const REFRESH_EACH: Duration = Duration::from_secs(10);
const REFRESH: Duration = Duration::from_secs(1800);
/// The same for a lifeline. A bridge that has restarted doesn't know that its channel needs to hear of a fault's end.
const LIFELINE_REFRESH: Duration = Duration::from_secs(300);
/// What a port may spend on loads and refreshes, of its duty and of its segment's time.
const SHARE: f64 = 0.015;
/// And of its duty on facts that someone lacks, as mail goes astray until those are heard.
const FRESH_SHARE: f64 = 0.04;
/// A node that has started learns old facts from all its segments. It waits until this long after its start to see which lack any.
const SETTLING: Duration = Duration::from_secs(8);
/// The least gap between two retellings for an emergency.
const URGENT_RETELLING: Duration = Duration::from_secs(10);
/// Each says promptly about a frame of the facts that are likeliest to be lacking, and the next goes on from there.
const MOST_URGED: usize = 20;
const URGED_FOR: Duration = Duration::from_secs(180);
/// Prompt news may spend so many windows' share at once, and so still has air when the rest of a dark night's has none.
const PROMPT_WINDOWS: u32 = 3;
/// Nothing confirms a challenge, so it is said so often.
const CHALLENGE_TELLINGS: u8 = 2;
/// Nor does anything confirm the end of a fault that an emergency waits for, whose next challenge may be minutes away.
const AWAITED_TELLINGS: u8 = 4;
/// The factor by which a price must have moved to be news: a port's own, and that of distant twins.
const NEAR_SURPRISE: f64 = 1.3;
const FAR_SURPRISE: f64 = 1.5;
/// The most in one message, which keeps it within a frame.
const MOST_LOADS: usize = 12;
/// A sightline is cut short to fit a small frame, but to no less than this.
const LEAST_RUNS: usize = 8;
/// Prices wait about this long for other traffic to ride on.
const LINGER: Duration = Duration::from_secs(60);
/// About what a carrier adds to a message that rides with other traffic.
const RIDING_BYTES: f64 = 8.0;

/// A fact that a metered segment should hear again.
#[derive(Clone, Copy)]
struct Telling {
    at: Instant,
    /// How often it has yet to be said as news. At zero it is only refreshed.
    left: u8,
    is_prompt: bool,
    /// It is of this node's island, so nobody else may have told the segment.
    is_near: bool,
    /// The segment has heard that the hop is down, and must hear when that ends.
    is_known: bool,
    /// It is of distant fiber, and waits for that share of the air.
    is_paced: bool,
}

impl Telling {
    /// Whether it is paid for from [`FRESH_SHARE`].
    fn is_fresh(&self) -> bool {
        self.left > 0 && !self.is_paced
    }

    /// Someone may lack it, so it is news again.
    fn renew(&mut self, at: Instant, is_prompt: bool) {
        self.at = self.at.min(at);
        if !self.is_paced {
            (self.left, self.is_prompt) = (self.left.max(1), self.is_prompt || is_prompt);
        }
    }
}

#[derive(Default)]
pub(crate) struct Air {
    port: PortId,
    facts: BTreeMap<Hop, Telling>,
    /// The earliest of each kind of those, as a front leaves thousands. Whatever changes one must clear it.
    firsts: OnceCell<Vec<(Hop, Telling)>>,
    /// What the segment last heard of each port, or of the twins that it leads.
    told: BTreeMap<(PortId, bool), Report>,
    /// Those that may have moved since, and when they stop waiting for a ride.
    moved: BTreeSet<(PortId, bool)>,
    loads_due: Option<Instant>,
    /// Each with when it is next said, and how often it has yet to be.
    challenges: BTreeMap<Hop, (Challenge, Instant, u8)>,
    /// This port's two shares of its duty, and the segment's time.
    duty_used: Allowance,
    fresh_used: Allowance,
    time_used: Allowance,
    /// For other mail, and for an emergency.
    next_retelling: [Instant; 2],
    /// When each fact was last said promptly for one.
    urged: BTreeMap<Hop, Instant>,
    /// The last neighbour that was told all, and when.
    met: Option<(PortId, Instant)>,
    pub(super) fiber: FiberNews,
}

impl Air {
    pub fn new(port: PortId) -> Self {
        Self { port, fiber: FiberNews::new(port), ..Self::default() }
    }

    /// What is held of a hop has changed. Those near it need to know at once.
    pub fn tell(&mut self, now: Instant, topology: &Topology, hop: Hop, jitter: f64) {
        let age = topology.links.get(hop).map_or(REFRESH, |fact| fact.age(now));
        let is_paced = self.fiber.is_distant(&topology.graph, hop);
        let is_near = !is_paced && topology.is_near(now, hop);
        if !topology.graph.is_metered(hop.from) && topology.reaches_off_island() {
            self.fiber.stir(now, &topology.graph, jitter);
        }
        self.firsts.take();
        let is_known = self.facts.remove(&hop).is_some_and(|telling| telling.is_known);
        let is_awaited = is_known
            && topology.challenges.is_standing(now, hop)
            && topology.links.state(hop).is_some_and(State::is_up);
        let (left, wait) = match is_notable(now, topology, hop, is_near) {
            false if !is_known => return,
            _ if is_near => (3, Duration::ZERO),
            _ if is_awaited => (AWAITED_TELLINGS, ECHO.mul_f64(jitter)),
            false => (2, ECHO.mul_f64(jitter)),
            true if age < REFRESH => (2, HOLD_DOWN.saturating_sub(age) + ECHO.mul_f64(jitter)),
            true if is_paced => (0, longest_refresh(topology, hop, is_paced)),
            // It is old, but new here. So it may come from a part of the region that this segment was cut off from.
            true => (1, (topology.started + SETTLING - now) + ECHO.mul_f64(jitter)),
        };
        let is_prompt = is_near || is_known && topology.challenges.is_standing(now, hop);
        self.facts.insert(hop, Telling { at: now + wait, left, is_prompt, is_near, is_known, is_paced });
    }

    /// A neighbour has said something older of the hop.
    pub fn correct(&mut self, now: Instant, graph: &Graph, hop: Hop, is_prompt: bool, jitter: f64) {
        let is_paced = self.fiber.is_distant(graph, hop);
        let (at, is_near) = (now + ECHO.mul_f64(jitter), self.facts.get(&hop).is_some_and(|it| it.is_near));
        self.firsts.take();
        self.facts.insert(hop, Telling { at, left: 1, is_prompt, is_near, is_known: true, is_paced });
    }

    /// The segment has just heard what this node holds of the hop. `is_over` if it needs no echo from this node.
    pub fn count_told(&mut self, now: Instant, topology: &Topology, hop: Hop, is_over: bool, jitter: f64) {
        let Topology { graph, links, .. } = topology;
        let Some(telling) = self.facts.remove(&hop) else { return };
        self.firsts.take();
        let left = if is_over { 0 } else { telling.left.saturating_sub(1) };
        let faults =
            self.facts.len().max(if graph.layout(hop.from).is_fragile() { graph.fragile_ports } else { 1 });
        let down = links.get(hop).filter(|_| is_notable(now, topology, hop, telling.is_near));
        let longest = longest_refresh(topology, hop, telling.is_paced);
        let refresh = down.map(|fact| fact.age(now).max(REFRESH_EACH * faults as u32).min(longest));
        if let Some(gap) = (left > 0).then_some(ECHO).or(refresh) {
            let (at, is_prompt) = (now + gap.mul_f64(1.0 + jitter), telling.is_prompt && left > 0);
            self.facts.insert(hop, Telling { at, left, is_prompt, is_known: true, ..telling });
        }
    }

    /// A neighbour has counted on a way that this node lacks, so one of them is behind with the news. All is said
    /// again, and some promptly for an emergency, whose journeys to and fro would otherwise keep the air from it.
    pub fn retell(&mut self, now: Instant, topology: &Topology, is_urgent: bool) {
        if now < self.next_retelling[usize::from(is_urgent)] {
            return;
        }
        self.firsts.take();
        self.next_retelling[0] = now + HOLD_DOWN;
        if is_urgent {
            self.next_retelling[1] = now + URGENT_RETELLING;
            self.urge(now, topology);
        }
        self.fiber.retell(now);
        for telling in self.facts.values_mut() {
            // What is still owed from the last time keeps its place, or a pace would let only the first few be heard.
            telling.at = telling.at.min(now);
        }
        for &port in topology.graph.ports_of(topology.me) {
            self.told.remove(&(port, true));
            self.owe_load(now, port, true, 0.0);
        }
    }

    fn urge(&mut self, now: Instant, Topology { graph, links, .. }: &Topology) {
        self.urged.retain(|_, at| now - *at < URGED_FOR);
        let rested = self.facts.iter_mut().filter(|(hop, it)| !it.is_paced && !self.urged.contains_key(hop));
        let mut facts = Vec::from_iter(rested);
        facts.sort_by_key(|&(&hop, _)| (!graph.leads_on(hop.to), links.get(hop).map(|fact| fact.age(now))));
        for (&hop, telling) in facts.into_iter().take(MOST_URGED) {
            telling.renew(now, true);
            self.urged.insert(hop, now);
        }
    }

    /// A neighbour has started, or answers again. Only it can take back what it said, which it may have forgotten. One that
    /// leads anywhere else may also join two parts that know of different faults, so it hears them all.
    pub fn meet(&mut self, now: Instant, Topology { graph, .. }: &Topology, peer: PortId, jitter: f64) {
        let node = graph.port(peer).node;
        let is_repeat = self.met.is_some_and(|(last, at)| last == peer && now < at + HOLD_DOWN);
        let all_at = (graph.leads_on(peer) && !is_repeat).then(|| {
            let at = self.met.map_or(now, |(_, at)| if now < at { at } else { now.max(at + HOLD_DOWN) });
            self.met = Some((peer, at));
            at
        });
        self.firsts.take();
        for (hop, telling) in &mut self.facts {
            if graph.port(hop.from).node == node {
                telling.renew(now + ECHO.mul_f64(jitter), true);
            } else if let Some(at) = all_at.filter(|_| !telling.is_paced) {
                telling.renew(at + ECHO.mul_f64(jitter), false);
            }
        }
    }

    pub fn challenge(&mut self, now: Instant, challenge: Challenge) {
        self.challenges.insert(challenge.hop, (challenge, now, CHALLENGE_TELLINGS));
    }

    pub fn owe_load(&mut self, now: Instant, port: PortId, is_exact: bool, jitter: f64) {
        self.moved.insert((port, is_exact));
        self.loads_due.get_or_insert(now + LINGER.mul_f64(1.0 + jitter));
    }

    pub fn count_load_told(&mut self, port: PortId, report: Report) {
        self.told.insert((port, report.is_exact), report);
    }

    pub fn count_heard(&mut self, now: Instant, graph: &Graph, bytes: usize) {
        let airtime_s = (bytes as f64 + RIDING_BYTES) / graph.segment(self.port).bytes_per_s;
        self.time_used.spend(now, Duration::from_secs_f64(airtime_s / SHARE));
    }

    /// When this port's shares of its duty allow prompt news, fresh facts, other news of faults, and prices. A window's share may go at once.
    fn allowed_from(&self, graph: &Graph) -> [Instant; 4] {
        let window = match graph.segment(self.port).capacity {
            Capacity::Metered { duty: Some(duty) } => duty.window,
            _ => LINGER,
        };
        [
            (self.fresh_used, PROMPT_WINDOWS * window),
            (self.fresh_used, window),
            (self.duty_used, 2 * window),
            (self.duty_used, window / 2),
        ]
        .map(|(used, ahead)| used.allows_at(ahead))
    }

    /// When there is air for a fact.
    fn affordable_from(&self, topology: &Topology, hop: Hop, telling: &Telling) -> Instant {
        let [prompt_from, fresh_from, facts_from, _] = self.allowed_from(&topology.graph);
        match telling.is_paced {
            true => facts_from.max(self.fiber.allowed_from(topology, hop, telling.left > 0)),
            false if telling.is_fresh() && telling.is_prompt => facts_from.min(prompt_from),
            false if telling.is_fresh() => facts_from.min(fresh_from),
            false => facts_from,
        }
    }

    /// Facts of one kind wait for the same share of the air.
    fn firsts(&self, topology: &Topology) -> &[(Hop, Telling)] {
        self.firsts.get_or_init(|| {
            let mut firsts = [None::<(Hop, Telling)>; 16];
            for (&hop, &it) in &self.facts {
                let kind = [it.is_paced, it.is_paced && topology.is_lifeline(hop), it.left > 0, it.is_prompt];
                let first = &mut firsts[kind.into_iter().fold(0, |place, bit| 2 * place + usize::from(bit))];
                *first = first.filter(|first| first.1.at <= it.at).or(Some((hop, it)));
            }
            firsts.into_iter().flatten().collect()
        })
    }

    fn first_fact_due(&self, topology: &Topology) -> Option<Instant> {
        self.firsts(topology)
            .iter()
            .map(|(hop, it)| it.at.max(self.affordable_from(topology, *hop, it)))
            .min()
    }

    /// When news should go out by itself.
    pub fn next_announcement(&mut self, now: Instant, topology: &Topology) -> Option<(Instant, Urgency)> {
        if self.loads_due.is_some_and(|due| due <= now) {
            self.sift_loads(now, topology);
        }
        let [prompt_from, _, facts_from, loads_from] = self.allowed_from(&topology.graph);
        let is_prompt = self.firsts(topology).iter().any(|(_, telling)| telling.is_prompt);
        let sightline = self.fiber.sightline_due(now, topology).map(|at| at.max(facts_from));
        let first = self.first_fact_due(topology).into_iter().chain(sightline).min();
        self.challenges.retain(|&hop, _| topology.links.state(hop) == Some(State::Down));
        let challenge =
            self.challenges.values().map(|&(_, at, _)| (at.max(prompt_from), Urgency::Prompt)).min();
        let fact = first.zip(Some(if is_prompt { Urgency::Prompt } else { Urgency::Routine }));
        let loads =
            self.loads_due.map(|at| (at.max(loads_from).max(self.time_used.paid_at()), Urgency::Routine));
        fact.into_iter().chain(challenge).chain(loads).map(|(at, urgency)| (at.max(now), urgency)).min()
    }

    /// Drops the loads that have not moved enough to be worth their bytes, and gives the rest, the weightiest first.
    fn sift_loads(&mut self, now: Instant, topology: &Topology) -> Vec<(PortId, Report)> {
        let (Topology { graph, loads, .. }, mut worthy) = (topology, Vec::new());
        self.moved.retain(|&(port, is_exact)| {
            let (twins, segment) = (graph.twins_of(port), graph.segment(port));
            let Some(report) = (if is_exact { loads.get(port).copied() } else { loads.mean(twins) }) else {
                return false;
            };
            let told =
                self.told.get(&(port, is_exact)).filter(|told| now - told.at < told.load.life(segment));
            let surprise =
                report.load.surprise(&told.map_or(Load::default(), |it| it.load), segment, twins.len());
            let is_worthy = surprise >= if is_exact { NEAR_SURPRISE } else { FAR_SURPRISE };
            // The nearer a port, the younger its news and the likelier that it decides a route.
            let weight = surprise.ln() / (LINGER + (now - report.at)).as_secs_f64()
                * if is_exact { 100.0 } else { 1.0 };
            worthy.extend(is_worthy.then_some((weight, port, report)));
            is_worthy
        });
        self.loads_due.take_if(|_| worthy.is_empty());
        worthy.sort_by(|a, b| b.0.total_cmp(&a.0));
        worthy.into_iter().map(|(_, port, report)| (port, report)).collect()
    }

    pub fn compose(
        &mut self,
        now: Instant,
        topology: &Topology,
        most_bytes: usize,
        jitter: f64,
    ) -> Option<Bytes> {
        let Topology { graph, links, .. } = topology;
        let [prompt_from, fresh_from, facts_from, loads_from] = self.allowed_from(graph);
        let (mut message, mut room) = (Message::default(), most_bytes.checked_sub(HEADER_BYTES)?);
        if facts_from <= now && self.fiber.sightline_due(now, topology).is_some_and(|due| due <= now) {
            message.sightline = sightline::own(topology);
            // In a frame that it only rides on, it waits for one with more room.
            message.sightline.truncate(if room < message.sightline.len().min(LEAST_RUNS) { 0 } else { room });
            room -= message.sightline.len();
        }
        let mut fits = |bytes: usize| room.checked_sub(bytes).inspect(|&left| room = left).is_some();
        self.challenges.retain(|_, (challenge, at, left)| {
            let Some(item) = ChallengeItem::new(now, topology, *challenge) else { return false };
            if prompt_from.max(*at) <= now && fits(size(&item)) {
                message.challenges.push(item);
                (*at, *left) = (now + ECHO.mul_f64(0.5 + jitter), *left - 1);
            }
            *left > 0
        });
        let mut fresh_bytes: usize = message.challenges.iter().map(size).sum();
        if self.first_fact_due(topology).is_some_and(|due| due <= now) {
            // What would soon be due goes along, so that refreshes gather into few messages.
            let is_due = |hop: Hop, it: &Telling| {
                self.affordable_from(topology, hop, it) <= now
                    && it.at <= if it.left == 0 { now + REFRESH / 2 } else { now }
            };
            let mut due = Vec::from_iter(
                self.facts.iter().filter(|&(&hop, it)| is_due(hop, it)).map(|(&hop, &it)| (hop, it)),
            );
            let distance_km = |hop: &Hop| {
                let [here, there] =
                    [self.port, hop.from].map(|port| graph.plan.region.node(graph.port(port).node));
                (here.x_km - there.x_km).hypot(here.y_km - there.y_km) as u32
            };
            due.sort_by_key(|(hop, it)| {
                let distance = (it.is_paced && it.left > 0).then(|| distance_km(hop));
                (!it.is_prompt, it.left == 0, distance, it.left > 0 && !graph.leads_on(hop.to), it.at)
            });
            for (hop, telling) in due {
                let Some(fact) = links.get(hop) else { continue };
                let item = FactItem::new(now, graph, hop, fact);
                if fits(size(&item)) {
                    let paid_from = if telling.is_prompt { prompt_from } else { fresh_from };
                    fresh_bytes += if telling.is_fresh() && paid_from <= now { size(&item) } else { 0 };
                    message.facts.push(item);
                    self.count_told(now, topology, hop, false, jitter);
                }
            }
        }
        // A port's own word is what its neighbours need most, so it has the same allowance as faults.
        let may_relay = loads_from.max(self.time_used.paid_at()) <= now;
        if may_relay || facts_from <= now && self.moved.iter().any(|&(_, is_exact)| is_exact) {
            let worthy =
                self.sift_loads(now, topology).into_iter().filter(|(_, report)| may_relay || report.is_exact);
            for (port, report) in worthy.take(MOST_LOADS) {
                let item = LoadItem::new(now, port, report);
                if fits(size(&item)) {
                    message.loads.push(item);
                    self.count_load_told(port, report);
                    self.moved.remove(&(port, report.is_exact));
                    self.loads_due = (!self.moved.is_empty()).then_some(now + LINGER);
                }
            }
        }
        let (segment, bytes) = (graph.segment(self.port), most_bytes - room);
        if bytes == HEADER_BYTES {
            return None;
        }
        let duty = segment.airtime(bytes).mul_f64(segment.bytes_per_s / segment.lasting_bytes_per_s());
        let fresh = duty.mul_f64(fresh_bytes as f64 / (bytes - HEADER_BYTES) as f64);
        self.fresh_used.spend(now, fresh.div_f64(FRESH_SHARE));
        self.duty_used.spend(now, duty.saturating_sub(fresh).div_f64(SHARE));
        self.count_heard(now, graph, bytes);
        self.fiber.count(now, topology, &message, true, jitter);
        Some(message.encode())
    }
}

fn longest_refresh(topology: &Topology, hop: Hop, is_paced: bool) -> Duration {
    if is_paced && topology.is_lifeline(hop) { LIFELINE_REFRESH } else { REFRESH }
}

/// Whether a metered segment must hear what is held of a hop, and again now and then.
fn is_notable(now: Instant, Topology { links, .. }: &Topology, hop: Hop, is_near: bool) -> bool {
    links.state(hop).is_some_and(|state| {
        state == State::Down || state == State::Ailing && hop.from == hop.to || is_near && state.is_word()
    }) || links.is_vouched(hop)
        || links.get(hop).is_some_and(|fact| fact.state == State::Restarted && fact.age(now) < TOLD_FOR)
}
