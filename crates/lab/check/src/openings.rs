//! When a message first had a way that stayed open, by the story alone.
//!
//! Only ways that leave no doubt count. Every node, link and channel on one is free of any fault for all the time that
//! the message may take, it has no window, and an idle network crosses it in a third of that time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;

use harbor_region::{Channel, ChannelId, LinkId, NodeId};
use harbor_scenario::ResidentId;

use crate::past::{Harm, NEVER_S, Part, Past};

/// How long an emergency's way must stay open, and it may then take.
pub(crate) const PATIENCE_S: f64 = 60.0;
/// A usual emergency with its headers, and a request or an answer.
const EMERGENCY_BYTES: usize = 150;
const CONTROL_BYTES: usize = 8;
/// An app that is attached for this long has handed in what it had.
const HANDING_IN_S: f64 = 10.0;

pub(crate) struct Opening {
    pub at_s: f64,
    /// One for each hop by radio.
    pub channels: Vec<ChannelId>,
}

pub(crate) struct Openings<'a> {
    past: &'a Past<'a>,
    patience_s: f64,
    /// By node.
    paths: Vec<Vec<Part>>,
}

/// The airtime of an emergency's hop, with its request, its answers and the repeats that the planned loss needs.
pub(crate) fn hop_s(channel: &Channel) -> f64 {
    let frames = EMERGENCY_BYTES.div_ceil(channel.frame_bytes) as u32;
    let airtime = channel.airtime(EMERGENCY_BYTES.min(channel.frame_bytes)) * frames
        + channel.airtime(CONTROL_BYTES) * 3;
    airtime.as_secs_f64() * channel.burst.max(1.0) / (1.0 - channel.loss).powi(2)
}

impl<'a> Openings<'a> {
    pub fn new(past: &'a Past, patience_s: f64) -> Self {
        let region = &past.scenario.region;
        let mut paths = vec![Vec::new(); region.nodes.len()];
        for (id, link) in (0..).map(LinkId).zip(&region.links).filter(|(_, link)| link.window.is_none()) {
            [link.a, link.b].iter().for_each(|end| paths[end.index()].push(Part::Link(id)));
        }
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            channel.members.iter().for_each(|member| paths[member.index()].push(Part::Channel(id)));
        }
        Self { past, patience_s, paths }
    }

    /// The first within a wait. A way begins where the sender is attached, or at the node that took the message from them.
    pub fn first(
        &self,
        sender: ResidentId,
        sent_s: f64,
        readers: &[ResidentId],
        wait_s: Range<f64>,
    ) -> Option<Opening> {
        if wait_s.is_empty() {
            return None;
        }
        let goals = Vec::from_iter(readers.iter().flat_map(|&who| self.past.stays(who)));
        let mut starts = self.past.stays(sender);
        starts.extend(self.origin(&starts, sent_s));
        let mut at_s = wait_s.start;
        while at_s < wait_s.end {
            let mut next_s = NEVER_S;
            let [starts, goals] = [&starts, &goals].map(|stays| self.manned(stays, at_s, &mut next_s));
            if let Some(channels) = self.search(&starts, &goals, at_s, &mut next_s) {
                return Some(Opening { at_s, channels });
            }
            at_s = next_s;
        }
        None
    }

    /// The node that must keep a copy, and for how long no fault touches that. An app that was at a node for only a
    /// moment may or may not have handed the message in there.
    fn origin(&self, stays: &[(NodeId, Range<f64>)], sent_s: f64) -> Option<(NodeId, Range<f64>)> {
        let (node, stay_s) = stays.iter().find(|(_, stay_s)| sent_s < stay_s.end)?;
        let (from_s, outages) = (sent_s.max(stay_s.start), self.past.outages(Part::Node(*node)));
        let is_taken = from_s + HANDING_IN_S <= stay_s.end
            && outages.iter().all(|it| it.span_s.end <= from_s || from_s + HANDING_IN_S < it.span_s.start);
        let harms =
            outages.iter().filter(|it| matches!(it.harm, Harm::Wiped | Harm::Corrupted | Harm::Disk(_)));
        let until_s = harms.map(|it| it.span_s.start).find(|&at_s| at_s > from_s).unwrap_or(NEVER_S);
        is_taken.then_some((*node, from_s..until_s))
    }

    /// The sound nodes of those stays that last through the patience from then. `next_s` is lowered to when another does.
    fn manned(&self, stays: &[(NodeId, Range<f64>)], at_s: f64, next_s: &mut f64) -> BTreeSet<NodeId> {
        let lasting = stays.iter().filter_map(|(node, stay_s)| {
            let from_s = self.sound_from(Part::Node(*node), at_s.max(stay_s.start));
            (from_s + self.patience_s <= stay_s.end && is_now(from_s, at_s, next_s)).then_some(*node)
        });
        lasting.collect()
    }

    /// The start of the next such span in which nothing is wrong with it.
    fn sound_from(&self, part: Part, at_s: f64) -> f64 {
        let outages = self.past.outages(part).iter();
        outages.fold(at_s, |at_s, it| {
            if it.span_s.start < at_s + self.patience_s { at_s.max(it.span_s.end) } else { at_s }
        })
    }

    /// The channels of the quickest way that is open from then. If there is none, `next_s` is lowered to when there may be.
    fn search(
        &self,
        starts: &BTreeSet<NodeId>,
        goals: &BTreeSet<NodeId>,
        at_s: f64,
        next_s: &mut f64,
    ) -> Option<Vec<ChannelId>> {
        let region = &self.past.scenario.region;
        let starts = starts.iter().take_while(|_| !goals.is_empty());
        // Times are not negative, so their bits sort as they do.
        let mut open = BinaryHeap::from_iter(starts.map(|&node| Reverse((0, node, None))));
        let (mut came_by, mut crossed) = (BTreeMap::<NodeId, Option<(NodeId, Part)>>::new(), BTreeSet::new());
        while let Some(Reverse((bits, node, last))) = open.pop() {
            if came_by.contains_key(&node) {
                continue;
            }
            came_by.insert(node, last);
            if goals.contains(&node) {
                let hops = std::iter::successors(last, |(from, _)| came_by[from]);
                return Some(
                    hops.filter_map(|(_, part)| if let Part::Channel(id) = part { Some(id) } else { None })
                        .collect(),
                );
            }
            for &path in &self.paths[node.index()] {
                if crossed.contains(&path) || !is_now(self.sound_from(path, at_s), at_s, next_s) {
                    continue;
                }
                let (ends, takes_s) = self.ends(path, node);
                let takes_s = f64::from_bits(bits) + takes_s;
                let is_partial =
                    matches!(path, Part::Channel(id) if region.channels[id.index()].range_km.is_some());
                crossed.extend((!is_partial).then_some(path));
                for to in ends
                    .into_iter()
                    .filter(|to| takes_s <= self.patience_s / 3.0 && !came_by.contains_key(to))
                {
                    let is_of_use = is_partial || goals.contains(&to) || self.paths[to.index()].len() > 1;
                    if is_of_use
                        && !region.node(to).revoked
                        && is_now(self.sound_from(Part::Node(to), at_s), at_s, next_s)
                    {
                        open.push(Reverse((takes_s.to_bits(), to, Some((node, path)))));
                    }
                }
            }
        }
        None
    }

    /// Where a link or a channel leads from a node, and how long it takes to.
    fn ends(&self, path: Part, from: NodeId) -> (Vec<NodeId>, f64) {
        let region = &self.past.scenario.region;
        match path {
            Part::Link(id) => {
                let link = &region.links[id.index()];
                let sending_s = 8.0 * EMERGENCY_BYTES as f64 / link.rate_bps as f64;
                (vec![link.a, link.b], (link.delay.as_secs_f64() + sending_s) / (1.0 - link.loss).powi(2))
            }
            Part::Channel(id) => {
                let channel = &region.channels[id.index()];
                let hearers =
                    channel.members.iter().copied().filter(|&to| region.in_range(channel, from, to));
                (hearers.collect(), hop_s(channel))
            }
            Part::Node(_) => (Vec::new(), 0.0),
        }
    }
}

/// Whether something that is ready from one time is so at the other. If not, `next_s` is lowered to it.
fn is_now(from_s: f64, at_s: f64, next_s: &mut f64) -> bool {
    if from_s > at_s {
        *next_s = next_s.min(from_s);
    }
    from_s <= at_s
}
