//! What a metered hop costs, as a price in idle hops: its sender's part, and its receiver's.

use harbor_carrier::{Capacity, Turns};

use super::distant::NEAR_HOPS;
use super::tree::Channel;
use super::{BLOCKED, DEAREST, Label, Search, Terms, View};
use crate::graph::{Hop, Layout, PortId};
use crate::loads::{Load, Tier};

/// A metered hop costs at least this many times its delay, so that any IP path beats it.
const METERED_FACTOR: f64 = 10.0;
/// The part of its own ports' prices that a node counts.
const OWN_DISCOUNT: f64 = 0.4;
/// The part of a bundle's airtime that the receiver spends on answering.
const ANSWER_SHARE: f64 = 0.04;
/// A modem that has run out still has room to answer emergencies, so that is worth only a short way round.
const URGENT_ANSWER_PRICE: f64 = 2.4;
/// What each exchange that a hop would clash with adds to its price.
const CLASH_PRICE: f64 = 0.2;
/// A tie goes to a node's own port.
const OWN_PRICE: f64 = 0.98;
/// These only break ties, for each place in the order of twins: of senders of emergencies, and of receivers.
const SENDER_RANK_PRICE: f64 = 0.03;
const RECEIVER_RANK_PRICE: f64 = 0.015;
/// More places than this would add up to a reason for a longer way.
const MOST_RANKS: usize = 8;
/// Times the square of the complaints about a hop's ends, so that three outweigh a hop more.
const COMPLAINT_PRICE: f64 = 0.2;
/// A late answer is worth a twin, but not a hop more.
const SUSPECT_PRICE: f64 = 0.6;
/// The factor by which a twin must be cheaper to send to a node in place of that node's own twin.
const SCATTER_FACTOR: f64 = 3.0;
/// A price shows only the work that has come, and far more is on its way to a satellite's channel than to any other.
const FUNNEL_FACTOR: f64 = 3.0;
/// In a wave of emergencies, that makes its hops about this much slower.
const URGENT_FUNNEL_PRICE: f64 = 0.7;
/// Where near pairs go quicker, a hop adds this times the cube of its share of the reach, up to what the slowest rate
/// takes beyond the quickest. With no hub that would make for more hops, which has not been tried.
const FAR_PRICE: f64 = 5.0;
const MOST_FAR_PRICE: f64 = 4.0;
/// The same for the best of signals, and its factor for each step of 2.5 dB less.
const STRONG_PRICE: f64 = 0.07;
const STEP_FACTOR: f64 = 1.78;
/// An emergency is at full power, and as quick with a signal that is so many steps short.
const HARMLESS_STEPS: u8 = 6;
/// A channel of no more modems than this runs out of duty long before it runs out of time.
const TRUNK_MODEMS: usize = 6;

fn scarcity(layout: &Layout, is_urgent: bool) -> f64 {
    match layout.spec.capacity {
        Capacity::Metered { duty: Some(duty) } if !is_urgent => {
            duty.window.div_duration_f64(duty.allowance).max(METERED_FACTOR)
        }
        _ => METERED_FACTOR,
    }
}

pub(crate) fn idle_hop_cost(layout: &Layout, is_urgent: bool) -> u64 {
    (1e6 * layout.spec.delay.as_secs_f64() * scarcity(layout, is_urgent)).min(DEAREST) as u64
}

impl Search<'_> {
    pub(super) fn least_hop_cost(&self, layout: &Layout) -> u64 {
        let idle = idle_hop_cost(layout, self.class.tier == Tier::Urgent);
        self.tolls()[0] + ((idle as f64 * OWN_PRICE) as u64).saturating_sub(1)
    }

    pub(super) fn transmit(&mut self, from: PortId, layout: &Layout, label: Label) {
        let View { graph, topology, me, .. } = *self.view;
        let (port, is_urgent) = (graph.port(from), self.class.tier == Tier::Urgent);
        // Mail for a node with one modem gathers at one twin, as a turn for each would be mostly overhead.
        let twins = graph.twins[port.twins].len();
        let is_near = label.metered_hops < NEAR_HOPS;
        let gathers =
            is_near && !is_urgent && twins > 1 && port.reaches_all && self.class.terms == Terms::Priced;
        let is_clean = !topology.links.is_named(from);
        let Channel { shared_s, entered, ceiling, entry } = *self.channel(from);
        let entered = if is_clean && !gathers { entered } else { u64::MAX };
        if label.cost >= entered {
            return;
        }
        let mut quote = self.load(from).unwrap_or_default().quote(&layout.spec, self.class.tier, shared_s);
        if layout.is_funnel && self.class.terms == Terms::Priced {
            quote.price =
                if is_urgent { quote.price + URGENT_FUNNEL_PRICE } else { quote.price * FUNNEL_FACTOR };
        }
        let hop_s = layout.spec.delay.as_secs_f64() + self.sending_s(layout);
        let scarcity = scarcity(layout, is_urgent);
        let cost_of = |price: f64| (1e6 * hop_s * scarcity * price).min(DEAREST) as u64;
        let crowds = layout.crowds.get((from.0 - layout.ports.start) as usize).filter(|_| !port.reaches_all);
        let start = label.cost + self.tolls()[0];
        let cost = start + cost_of(self.sender_price(from, quote.price, crowds.is_some()));
        if cost >= entered {
            return;
        }
        if is_clean && port.reaches_all && port.node != me {
            let channel = self.channel(from);
            channel.entered = channel.entered.min(cost);
        }
        let [gathered, scattered] = [1.0, SCATTER_FACTOR].map(|factor| start + cost_of(quote.price * factor));
        if cost.min(if gathers { gathered } else { cost }) >= ceiling {
            return;
        }
        let next = Label {
            travel_s: label.travel_s + hop_s as f32,
            backlog_s: label.backlog_s.max(quote.wait_s as f32),
            metered_hops: label.metered_hops.saturating_add(1),
            has_trunk: label.has_trunk
                || self.class.tier == Tier::Texts && layout.spec.members.len() <= TRUNK_MODEMS,
            word: None,
            ..label
        };
        let is_passed = !is_near && is_clean && layout.spec.hearers.is_none();
        if is_passed {
            self.pass(from, Label { cost, ..next });
        }
        // Every member that no fact names has been reached at this cost.
        let passed = if is_passed { cost } else { entry.map_or(u64::MAX, |entry| entry.cost) };
        if passed <= cost && !topology.links.names_any_of(port.segment) {
            return;
        }
        for (place, to) in graph.neighbours(from).enumerate() {
            let (hop, node) = (Hop { from, to }, graph.port(to).node);
            let cost = match gathers && graph.ports_of(node).len() == 1 {
                true if to.index() % twins == usize::from(port.rank) => gathered,
                true => scattered,
                false => cost,
            };
            if self.found.cost(node) <= cost || passed <= cost && !topology.links.is_named(to) {
                continue;
            }
            let Some((penalty, complaints)) = self.judge(hop) else { continue };
            let price = self.receiver_price(hop, crowds.map(|crowds| crowds[place]))
                + COMPLAINT_PRICE * f64::from(complaints).powi(2);
            self.relax(hop, Label { cost: cost + penalty + cost_of(price), ..next }, penalty == BLOCKED);
        }
        if port.reaches_all {
            let ceiling = layout.spec.members.iter().map(|&node| self.found.cost(node)).max();
            self.channel(from).ceiling = ceiling.unwrap_or(0);
        }
    }

    pub(super) fn load(&self, port: PortId) -> Option<Load> {
        self.class.is_priced().then(|| Some(self.view.loads.get(port)?.load))?
    }

    /// What a port's own work adds to its price.
    pub(super) fn surcharge(&self, port: PortId) -> f64 {
        self.load(port)
            .map_or(0.0, |it| it.quote(self.view.graph.segment(port), self.class.tier, 0.0).price - 1.0)
    }

    pub(super) fn channel(&mut self, port: PortId) -> &mut Channel {
        let (View { graph, loads, .. }, class) = (self.view, self.class);
        self.found.channels.entry(graph.port(port).segment).or_insert_with(|| {
            let layout = graph.layout(port);
            let reports = loads.on(layout).take_while(|_| class.is_priced());
            let shared_s = reports.map(|report| report.load.waiting_s(class.tier) * layout.overlap).sum();
            Channel { shared_s, entered: u64::MAX, ceiling: u64::MAX, entry: None }
        })
    }

    /// `is_paired` if the plan chooses the segment's pairs of modems.
    fn sender_price(&self, from: PortId, quoted: f64, is_paired: bool) -> f64 {
        let port = self.view.graph.port(from);
        // Others' prices are old news, so a node keeps its own traffic unless they are clearly better.
        let price =
            if port.node == self.view.me { OWN_PRICE + (quoted - 1.0) * OWN_DISCOUNT } else { quoted };
        match self.class.tier {
            // An island's emergencies leave by one modem, and so never collide with each other.
            Tier::Urgent if is_paired => quoted,
            // Each channel has its own first among bridges, and the choice is made on the way in.
            Tier::Urgent if self.view.graph.is_exclusive_bridge(from) => price,
            Tier::Urgent => price + SENDER_RANK_PRICE * usize::from(port.urgent_rank).min(MOST_RANKS) as f64,
            _ => price,
        }
    }

    fn receiver_price(&self, hop: Hop, clashes: Option<f32>) -> f64 {
        let View { graph, suspects, topology, .. } = *self.view;
        let port = graph.port(hop.to);
        let answer = ANSWER_SHARE * self.surcharge(hop.to);
        // All choose alike among twins, so that mail gathers into full batches. Emergencies start from the
        // other end, where modems are idle.
        let (rank, price) = if self.class.tier == Tier::Urgent {
            let suspicion =
                SUSPECT_PRICE * f64::from(suspects.contains_key(&hop) || topology.silent.contains(&hop.to));
            let price = answer.min(URGENT_ANSWER_PRICE) + suspicion;
            if let Some(rank) = self.rank_by_signal(hop) {
                return price + RECEIVER_RANK_PRICE * rank.min(MOST_RANKS) as f64;
            }
            (usize::from(port.urgent_rank), price)
        } else {
            let (layout, sender) = (graph.layout(hop.to), graph.port(hop.from).node);
            let (Turns { are_parallel, reach_km, .. }, twins) =
                (layout.spec.turns, graph.twins[port.twins].len());
            // Where pairs send at once, one favourite would be the bottleneck.
            let shift = if are_parallel { sender.index() } else { 0 };
            let share = reach_km
                .filter(|_| layout.has_hub)
                .map(|km| graph.plan.region.distance_km(sender, port.node) / km);
            // A node that can't leave its mail to another by a link goes by the signals that it knows.
            let is_measured = sender == self.view.me && twins > 1 && graph.is_exclusive_bridge(hop.from);
            let airtime = share.map_or(0.0, |share| match self.weakness(hop).filter(|_| is_measured) {
                Some(steps) => STRONG_PRICE * STEP_FACTOR.powi(steps.into()),
                None => FAR_PRICE * share.powi(3),
            });
            ((twins - 1 - usize::from(port.rank) + shift) % twins, answer + airtime.min(MOST_FAR_PRICE))
        };
        let by_rank = RECEIVER_RANK_PRICE * rank.min(MOST_RANKS) as f64;
        price + clashes.map_or(by_rank, |clashes| CLASH_PRICE * f64::from(clashes))
    }

    fn weakness(&self, hop: Hop) -> Option<u8> {
        self.view.topology.weakness.get(&hop).copied()
    }

    /// Only a node knows the signals of its own hops. So they just reorder twins, or two nodes would each leave mail to the other.
    fn rank_by_signal(&self, hop: Hop) -> Option<usize> {
        let View { graph, me, .. } = *self.view;
        (graph.port(hop.from).node == me && graph.layout(hop.from).has_hub).then_some(())?;
        let set = graph.port(hop.to).twins;
        let key = |to| {
            (
                self.weakness(Hop { to, ..hop }).unwrap_or(0).saturating_sub(HARMLESS_STEPS),
                graph.port(to).urgent_rank,
            )
        };
        let twins = || graph.neighbours(hop.from).filter(|&to| graph.port(to).twins == set).map(key);
        twins().any(|(steps, _)| steps > 0).then(|| twins().filter(|&other| other < key(hop.to)).count())
    }

    /// Whether an end says that its own modem is down. Only a later word can speak against that, and none against this node's own.
    fn is_disowned(&self, hop: Hop) -> bool {
        let View { graph, topology, me, .. } = *self.view;
        let spoken_at =
            [hop, hop.reversed()].map(|hop| Some(topology.links.get(hop)?.since)).into_iter().max().flatten();
        [hop.from, hop.to].into_iter().any(|port| {
            let down_since =
                topology.links.get(Hop { from: port, to: port }).and_then(|fact| fact.down_since());
            down_since.is_some() && (graph.port(port).node == me || down_since >= spoken_at)
        })
    }

    /// What link state adds to a metered hop's cost, and how many complaints there are of its ends.
    fn judge(&self, hop: Hop) -> Option<(u64, u16)> {
        let links = &self.view.topology.links;
        if !links.is_named(hop.from) && !links.is_named(hop.to) {
            return Some((0, 0));
        }
        let (near, far) = (links.record(hop.from), links.record(hop.to));
        let (down_since, is_spoken_of) = self.said_of(hop);
        // A further accuser must not give a modem that is long out a new grace.
        let is_vouched = is_spoken_of && down_since.is_none() && !self.is_disowned(hop);
        let out_since = near.out_since.into_iter().chain(far.out_since).min().filter(|_| !is_vouched);
        Some((
            self.outage(hop, down_since.into_iter().chain(out_since).min())?,
            near.accused + far.accusers.min(1),
        ))
    }
}
