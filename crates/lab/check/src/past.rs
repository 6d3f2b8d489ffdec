//! What was wrong with each node, link and channel at each time of a run, and where each resident was.

use std::collections::BTreeMap;
use std::ops::Range;

use harbor_region::{ChannelId, LinkId, NodeId, Region};
use harbor_scenario::{Action, DiskState, Paths, ResidentId, Scenario, StartDisk};

use crate::Trip;

/// The end of what was never mended. It is finite, so that a way can be traced past it.
pub(crate) const NEVER_S: f64 = 1e9;
/// What a shorter body saves is little beside a bundle's headers.
const USUAL_BODY_BYTES: usize = 100;
/// An app has found a gateway that is in reach by then.
const ATTACHING_S: f64 = 30.0;

/// What a [`Trip`] says of its message.
type TripKey = (ResidentId, Option<ResidentId>, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Node(NodeId),
    Link(LinkId),
    Channel(ChannelId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Down,
    Frozen,
    Revoked,
    /// For all, or only for what this node sends.
    Cut(Option<NodeId>),
    Lossy,
    /// Its signals were weaker.
    Faded,
    Disk(DiskState),
    /// Its disk was emptied, or went back to a snapshot. That takes no time.
    Wiped,
    /// A byte of its disk was damaged. Nor does that.
    Corrupted,
}

pub struct Outage {
    pub part: Part,
    pub harm: Harm,
    pub span_s: Range<f64>,
}

pub struct Past<'a> {
    pub scenario: &'a Scenario,
    pub ended_s: f64,
    /// Each in the order of their starts.
    outages: BTreeMap<Part, Vec<Outage>>,
    moves: BTreeMap<ResidentId, Vec<(f64, Option<NodeId>)>>,
    /// Of the messages whose lifetimes end within the run.
    expiries_s: BTreeMap<TripKey, f64>,
    /// Of the bodies that are longer than the usual.
    lengths: BTreeMap<TripKey, usize>,
}

impl Outage {
    /// Whether nothing can be handed over between these nodes meanwhile. That needs both directions.
    pub fn parts(&self, ends: [NodeId; 2]) -> bool {
        match self.harm {
            Harm::Down | Harm::Frozen | Harm::Revoked => true,
            Harm::Cut(from) => from.is_none_or(|from| ends.contains(&from)),
            Harm::Lossy | Harm::Faded | Harm::Disk(_) | Harm::Wiped | Harm::Corrupted => false,
        }
    }
}

impl<'a> Past<'a> {
    pub fn new(scenario: &'a Scenario, ended_s: f64) -> Self {
        Self {
            scenario,
            ended_s,
            outages: BTreeMap::new(),
            moves: BTreeMap::new(),
            expiries_s: BTreeMap::new(),
            lengths: BTreeMap::new(),
        }
    }

    /// Takes the timeline's steps in order.
    pub fn follow(&mut self, at_s: f64, action: &Action) {
        let each = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().map(Part::Node));
        let lasting = at_s..NEVER_S;
        match action {
            Action::Kill(nodes) => {
                self.end(&each(nodes), at_s, |harm| harm == Harm::Frozen);
                self.begin(&each(nodes), Harm::Down, lasting);
            }
            Action::Pause(nodes) => {
                let is_on = |part: &Part| {
                    self.outages(*part).iter().all(|it| it.harm != Harm::Down || it.span_s.end <= at_s)
                };
                self.begin(&Vec::from_iter(each(nodes).into_iter().filter(is_on)), Harm::Frozen, lasting);
            }
            Action::Publish { revoke, .. } => self.begin(&each(revoke), Harm::Revoked, lasting),
            Action::Resume(nodes) => self.end(&each(nodes), at_s, |harm| harm == Harm::Frozen),
            Action::Start { nodes, disk } => {
                self.end(&each(nodes), at_s, |harm| harm == Harm::Down);
                if *disk != StartDisk::Kept {
                    self.begin(&each(nodes), Harm::Wiped, at_s..at_s);
                }
            }
            Action::Corrupt(nodes) => self.begin(&each(nodes), Harm::Corrupted, at_s..at_s),
            Action::Disk { nodes, state } => {
                self.end(&each(nodes), at_s, |harm| matches!(harm, Harm::Disk(_)));
                if *state != DiskState::Healthy {
                    self.begin(&each(nodes), Harm::Disk(*state), lasting);
                }
            }
            Action::Cut { paths, from } => self.begin(&parts(paths), Harm::Cut(*from), lasting),
            Action::Restore(paths) => self.end(&parts(paths), at_s, |harm| matches!(harm, Harm::Cut(_))),
            Action::Degrade { paths, loss } => {
                let mut parts = parts(paths);
                self.end(&parts, at_s, |harm| harm == Harm::Lossy);
                parts.retain(|&part| *loss > usual_loss(&self.scenario.region, part));
                self.begin(&parts, Harm::Lossy, lasting);
            }
            Action::Fade { paths, db } => {
                let parts = Vec::from_iter(paths.channels.iter().copied().map(Part::Channel));
                self.end(&parts, at_s, |harm| harm == Harm::Faded);
                if *db > 0.0 {
                    self.begin(&parts, Harm::Faded, lasting);
                }
            }
            Action::Move { resident, node } => self.moves.entry(*resident).or_default().push((at_s, *node)),
            Action::Send(message) => {
                let key = (message.from, Some(message.to), (((1e3 * at_s).round() / 1e3) as f32).to_bits());
                let (expiry_s, length) = (at_s + message.lifetime.as_secs_f64(), message.body_len());
                self.expiries_s.extend((expiry_s < self.ended_s).then_some((key, expiry_s)));
                self.lengths.extend((length > USUAL_BODY_BYTES).then_some((key, length)));
            }
            _ => {}
        }
    }

    /// One that was never shown waited until it expired, or the run ended.
    pub fn wait_s(&self, trip: &Trip) -> Range<f64> {
        let (sent_s, wait_s) = (f64::from(trip.sent_s), f64::from(trip.wait_s));
        let expiry_s = self.expiries_s.get(&key_of(trip));
        sent_s..if wait_s.is_finite() { sent_s + wait_s } else { *expiry_s.unwrap_or(&self.ended_s) }
    }

    pub fn body_bytes(&self, trip: &Trip) -> usize {
        *self.lengths.get(&key_of(trip)).unwrap_or(&USUAL_BODY_BYTES)
    }

    pub fn outages(&self, part: Part) -> &[Outage] {
        self.outages.get(&part).map_or(&[], Vec::as_slice)
    }

    /// The nodes at which a resident's app was, and when. One that left for good comes home long after the run.
    pub fn stays(&self, who: ResidentId) -> Vec<(NodeId, Range<f64>)> {
        let home = Some(self.scenario.residents[who.index()].home);
        let mut moves = vec![(0.0, home)];
        moves.extend(self.moves.get(&who).into_iter().flatten());
        if moves.last().is_some_and(|(_, node)| node.is_none()) {
            moves.push((NEVER_S, home));
        }
        moves.push((f64::INFINITY, None));
        moves.windows(2).filter_map(|pair| Some((pair[0].1?, pair[0].0..pair[1].0))).collect()
    }

    /// Whether the app was at a sound node for long enough to attach, at some time in this span.
    pub(crate) fn has_gateway(&self, who: ResidentId, span_s: Range<f64>) -> bool {
        self.stays(who).into_iter().any(|(node, stay_s)| {
            let (mut from_s, until_s) = (stay_s.start.max(span_s.start), stay_s.end.min(span_s.end));
            for Outage { span_s, .. } in self.outages(Part::Node(node)) {
                if span_s.start < from_s + ATTACHING_S {
                    from_s = from_s.max(span_s.end);
                }
            }
            from_s + ATTACHING_S <= until_s
        })
    }

    fn begin(&mut self, parts: &[Part], harm: Harm, span_s: Range<f64>) {
        for &part in parts {
            let outages = self.outages.entry(part).or_default();
            if !outages.iter().any(|it| it.harm == harm && it.span_s.end == NEVER_S) {
                outages.push(Outage { part, harm, span_s: span_s.clone() });
            }
        }
    }

    fn end(&mut self, parts: &[Part], at_s: f64, is_mended: fn(Harm) -> bool) {
        for part in parts {
            let outages = self.outages.get_mut(part).into_iter().flatten();
            outages.filter(|it| is_mended(it.harm)).for_each(|it| it.span_s.end = it.span_s.end.min(at_s));
        }
    }
}

fn key_of(trip: &Trip) -> TripKey {
    (trip.sender, trip.recipient, trip.sent_s.to_bits())
}

fn parts(paths: &Paths) -> Vec<Part> {
    paths
        .links
        .iter()
        .copied()
        .map(Part::Link)
        .chain(paths.channels.iter().copied().map(Part::Channel))
        .collect()
}

fn usual_loss(region: &Region, part: Part) -> f64 {
    match part {
        Part::Node(_) => 0.0,
        Part::Link(link) => region.links[link.index()].loss,
        Part::Channel(channel) => region.channels[channel.index()].loss,
    }
}
