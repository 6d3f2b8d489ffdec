//! What to say on a radio channel, and when.
//!
//! The channel's time for health has two parts. Each member has an equal slice of the first, for its own record, so
//! that none can be crowded out. Those who pass records on share the second: each counts what it hears against it.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Capacity, Segment};
use harbor_region::NodeId;
use harbor_routing::{Graph, Hop, PortId};

use crate::board::Entry;

/// Shares of the channel's time. Members miss some of what others say, so the two must add up to well under 0.5%.
const OWN_SHARE: f64 = 0.0015;
const RELAY_SHARE: f64 = 0.002;
/// Where members are hidden from each other, about this many may pass records on within one's hearing.
const HIDDEN_SPEAKERS: f64 = 3.0;
/// The most of a modem's duty allowance that each part may take.
const DUTY_SHARE: f64 = 0.02;
const OWN_MESSAGE_BYTES: usize = 27;
const SHORTEST_PERIOD: Duration = Duration::from_secs(300);
/// Only its silence on the air shows that a node with no link has died, so it speaks oftener where half its slice pays for that.
const SHORTEST_UNLINKED_PERIOD: Duration = Duration::from_secs(120);
/// A record is worth passing on if it is this much newer than the last that the channel heard of its node, or is news.
const LEAST_GAIN: Duration = Duration::from_secs(900);
/// One that the channel has never heard of counts as this much newer. An older one is not passed on.
const MOST_GAIN: Duration = Duration::from_secs(6 * 3600);
/// Backlogs are at gateways, and there are few of them.
const GATEWAY_WEIGHT: u32 = 4;
const NEWS_WEIGHT: u32 = 8;

pub(crate) struct Air {
    pub port: PortId,
    /// Whether members that heard a record may have neighbours that didn't.
    has_hidden: bool,
    bytes_per_s: f64,
    framing: Duration,
    relay_share: f64,
    duty_share: f64,
    period: Duration,
    /// When this node's record is next due, and the edition that it last had here.
    own_due: Instant,
    own_edition: u8,
    /// A leaky bucket, as the time at which it is empty.
    relay_from: Instant,
    /// When each node's record that the channel last heard passed on was made, and its edition.
    told: BTreeMap<NodeId, (i64, u8)>,
}

/// How often a node says its own record on a port.
pub(crate) fn period(graph: &Graph, port: PortId) -> Duration {
    let (segment, members) = (graph.segment(port), graph.neighbours(port).count() + 1);
    let share = (OWN_SHARE / members as f64).min(duty_share(segment));
    let is_linked = graph
        .ports_of(graph.contact(Hop { from: port, to: port }).peer)
        .iter()
        .any(|&own| !graph.is_metered(own));
    let shortest = if is_linked { SHORTEST_PERIOD } else { SHORTEST_UNLINKED_PERIOD };
    let affordable = segment.airtime(OWN_MESSAGE_BYTES).div_f64(share);
    affordable.max((2 * affordable).clamp(shortest, SHORTEST_PERIOD))
}

fn duty_share(segment: &Segment) -> f64 {
    match segment.capacity {
        Capacity::Metered { duty: Some(duty) } => DUTY_SHARE * duty.allowance.div_duration_f64(duty.window),
        _ => 1.0,
    }
}

impl Air {
    /// `phase`, from 0 to 1, spreads out the nodes that start together.
    pub fn new(now: Instant, graph: &Graph, port: PortId, phase: f64) -> Self {
        let (segment, period) = (graph.segment(port), period(graph, port));
        let pairs =
            segment.hearers.as_ref().map(|hearers| hearers.iter().map(Vec::len).sum::<usize>() as f64);
        let members = segment.members.len() as f64;
        let speakers =
            pairs.map_or(1.0, |pairs| (members * (members - 1.0) / pairs).clamp(1.0, HIDDEN_SPEAKERS));
        Self {
            port,
            has_hidden: speakers > 1.0,
            bytes_per_s: segment.bytes_per_s,
            framing: segment.framing,
            relay_share: RELAY_SHARE / speakers,
            duty_share: duty_share(segment),
            period,
            own_due: now + period.mul_f64(phase),
            own_edition: 0,
            relay_from: now + SHORTEST_PERIOD.mul_f64(phase),
            told: BTreeMap::new(),
        }
    }

    /// News may borrow the next turn.
    pub fn is_own_due(&self, now: Instant, own: &Entry) -> bool {
        self.own_due <= if own.edition == self.own_edition { now } else { now + self.period }
    }

    pub fn count_own(&mut self, now: Instant, own: &Entry) {
        (self.own_due, self.own_edition) = (self.own_due.max(now) + self.period, own.edition);
    }

    pub fn may_relay(&self, now: Instant) -> bool {
        self.relay_from <= now
    }

    /// `None` if the channel would gain too little by hearing this record.
    pub fn worth(&self, now: Instant, node: NodeId, entry: &Entry, is_gateway: bool) -> Option<Duration> {
        let (gain, is_news) = self.told.get(&node).map_or((MOST_GAIN, false), |&(made_ms, edition)| {
            let gain = Duration::from_millis((entry.made_ms - made_ms).try_into().unwrap_or(0));
            (gain.min(MOST_GAIN), edition != entry.edition && !gain.is_zero())
        });
        let weight = if is_gateway { GATEWAY_WEIGHT } else { 1 } * if is_news { NEWS_WEIGHT } else { 1 };
        (entry.age(now) < MOST_GAIN && (is_news || gain >= LEAST_GAIN)).then(|| gain.max(LEAST_GAIN) * weight)
    }

    /// The channel has heard a record that is to be passed on. Where some are hidden, the first to say it can't have told all.
    pub fn count_told(&mut self, node: NodeId, entry: &Entry, was_new_here: bool) {
        if !(self.has_hidden && was_new_here) {
            let told = self.told.entry(node).or_insert((entry.made_ms, entry.edition));
            *told = (*told).max((entry.made_ms, entry.edition));
        }
    }

    /// `jitter`, from 0 to 1, decides who speaks next. Whoever has just spoken is last.
    pub fn count_relay(&mut self, now: Instant, bytes: usize, is_own: bool, jitter: f64) {
        let share = if is_own { self.relay_share.min(self.duty_share) } else { self.relay_share };
        let pause = (self.framing + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s)).div_f64(share);
        // Of what is owed from before, one pause is kept: more would silence for good whoever hears the most.
        let owed = (self.relay_from - now).min(pause);
        let next = now + owed / 2 + pause.mul_f64(if is_own { 1.3 } else { 1.0 + 0.3 * jitter });
        self.relay_from = self.relay_from.max(next);
    }
}
