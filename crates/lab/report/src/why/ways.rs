//! The soonest that a message could have arrived on an idle network, through the outages of its time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use harbor_check::Trip;
use harbor_region::{ChannelId, Link, LinkId, NodeId, Window};
use harbor_scenario::ResidentId;

use harbor_check::past::{Harm, Outage, Part, Past};

/// About one frame, its answer, and the wait for a turn.
const RADIO_HOP_S: f64 = 1.0;
const RADIO_HOP_BYTES: usize = 100;
const LINK_HOP_S: f64 = 0.005;
/// Roughly the envelope, the bundle's blocks and the framing.
const HEADER_BYTES: usize = 100;

#[derive(Clone, Copy)]
pub enum Means {
    Path(Part),
    /// Between this resident's app and its node.
    App(ResidentId),
}

#[derive(Clone)]
pub struct Hop {
    pub ends: [NodeId; 2],
    pub means: Means,
    /// From when the message is ready for this hop until it can take it.
    pub wait_s: Range<f64>,
    /// When the app was there, or the link's window open, outages aside.
    pub opens_s: f64,
    /// How long it then takes, with no other mail about.
    pub takes_s: f64,
}

pub struct Way {
    pub hops: Vec<Hop>,
    pub arrives_s: f64,
}

pub struct Ways<'a> {
    past: &'a Past<'a>,
    /// For each node: its neighbours, with what joins them and the least time that takes.
    edges: Vec<Vec<(NodeId, Part, f64)>>,
}

impl<'a> Ways<'a> {
    pub fn new(past: &'a Past) -> Self {
        let region = &past.scenario.region;
        let mut edges = vec![Vec::new(); region.nodes.len()];
        for (id, link) in (0..).map(LinkId).zip(&region.links) {
            for (from, to) in [(link.a, link.b), (link.b, link.a)] {
                edges[from.index()].push((to, Part::Link(id), link.delay.as_secs_f64() + LINK_HOP_S));
            }
        }
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            let takes_s = channel.airtime(RADIO_HOP_BYTES).as_secs_f64().max(RADIO_HOP_S);
            for &from in &channel.members {
                let hearers =
                    channel.members.iter().filter(|&&to| to != from && region.in_range(channel, from, to));
                edges[from.index()].extend(hearers.map(|&to| (to, Part::Channel(id), takes_s)));
            }
        }
        edges.iter_mut().for_each(|edges| edges.retain(|&(to, ..)| !region.node(to).revoked));
        Self { past, edges }
    }

    /// As if only the parts that `can_fail` had had their outages. A call may end at any desk.
    /// `None` if nothing joins the two ends, even when all is well.
    pub fn quickest(&self, trip: &Trip, can_fail: fn(Part) -> bool) -> Option<Way> {
        let (past, bytes, mut queue) = (self.past, self.past.body_bytes(trip), BinaryHeap::new());
        let readers = if trip.recipient.is_some() { trip.recipient.as_slice() } else { &past.scenario.desks };
        let stays = |who| past.stays(who).into_iter().map(move |(node, stay_s)| (who, node, stay_s));
        let goals = Vec::from_iter(readers.iter().copied().flat_map(stays));
        let meet = |(who, node, stay_s): (ResidentId, NodeId, Range<f64>), ready_s: f64| {
            let hop = self.hop([node; 2], Means::App(who), ready_s..ready_s.max(stay_s.start), can_fail);
            (hop.wait_s.end < stay_s.end).then_some(hop)
        };
        // The place after the nodes' stands for the reader. Times are positive, so their bits sort as they do.
        let (goal, mut best) = (self.edges.len(), vec![None::<(f64, Hop)>; self.edges.len() + 1]);
        let mut reach = |queue: &mut BinaryHeap<_>, place: usize, at_s: f64, hop: Hop| {
            if best[place].as_ref().is_none_or(|(best_s, _)| at_s < *best_s) {
                best[place] = Some((at_s, hop));
                queue.push(Reverse((at_s.to_bits(), place)));
            }
        };
        for hop in stays(trip.sender).filter_map(|stay| meet(stay, trip.sent_s.into())) {
            reach(&mut queue, hop.ends[0].index(), hop.wait_s.end, hop);
        }
        let mut is_done = vec![false; goal];
        while let Some(Reverse((bits, place))) = queue.pop().filter(|next| next.0.1 != goal) {
            if std::mem::replace(&mut is_done[place], true) {
                continue;
            }
            let (at_s, node) = (f64::from_bits(bits), NodeId::at(place));
            for hop in goals.iter().filter(|stay| stay.1 == node).filter_map(|stay| meet(stay.clone(), at_s))
            {
                reach(&mut queue, goal, hop.wait_s.end, hop);
            }
            for &(to, part, takes_s) in self.edges[place].iter().filter(|edge| !is_done[edge.0.index()]) {
                let takes_s = match part {
                    Part::Link(link) => takes_s + sending_s(&past.scenario.region.links[link.index()], bytes),
                    _ => takes_s,
                };
                let hop = Hop { takes_s, ..self.hop([node, to], Means::Path(part), at_s..at_s, can_fail) };
                reach(&mut queue, to.index(), hop.wait_s.end + takes_s, hop);
            }
        }
        let (arrives_s, last) = best[goal].take()?;
        let hops = std::iter::successors(Some(last), |hop| Some(best[hop.ends[0].index()].take()?.1));
        Some(Way { hops: hops.collect(), arrives_s })
    }

    /// All that a hop's nodes and path ever suffered.
    pub fn outages(&self, hop: &Hop) -> impl Iterator<Item = &'a Outage> + use<'a> {
        let (past, ends) = (self.past, hop.ends);
        let path = if let Means::Path(part) = hop.means { Some(part) } else { None };
        let outages = ends.map(Part::Node).into_iter().chain(path).flat_map(|part| past.outages(part));
        outages.filter(move |it| it.parts(ends) || !matches!(it.harm, Harm::Cut(_)))
    }

    /// `wait_s` is the least that it waits.
    fn hop(&self, ends: [NodeId; 2], means: Means, wait_s: Range<f64>, can_fail: fn(Part) -> bool) -> Hop {
        let window = match means {
            Means::Path(Part::Link(link)) => self.past.scenario.region.links[link.index()].window,
            _ => None,
        };
        let open_from = |at_s| window.map_or(at_s, |window| next_opening_s(window, at_s));
        let opens_s = open_from(wait_s.end);
        let mut hop = Hop { ends, means, wait_s: wait_s.start..opens_s, opens_s, takes_s: 0.0 };
        while let Some(outage) = self
            .outages(&hop)
            .find(|it| it.span_s.contains(&hop.wait_s.end) && can_fail(it.part) && it.parts(ends))
        {
            hop.wait_s.end = open_from(outage.span_s.end);
        }
        hop
    }
}

pub fn sending_s(link: &Link, body_bytes: usize) -> f64 {
    8.0 * (HEADER_BYTES + body_bytes) as f64 / link.rate_bps as f64
}

fn next_opening_s(Window { every, open, offset }: Window, at_s: f64) -> f64 {
    let into_s = (at_s - offset.as_secs_f64()).rem_euclid(every.as_secs_f64());
    if into_s < open.as_secs_f64() { at_s } else { at_s - into_s + every.as_secs_f64() }
}
