//! Shown calls in a county that is cut in two. They go round through a neighbour as they would on a stick: whole, and unanswered.
//!
//! Nothing tells a gateway in the other part from one that has died, so this changes no view of who is lost. One that has died would
//! be sent whole calls for hours, which no radio can spare. So where only radios lead to neighbours, it is *hailed* first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::{DESKS_TIME, Digest, Name};
use harbor_region::NodeId;
use harbor_routing::BorderState;

use super::Desks;
use super::carried::carried;
use super::peers::{Note, encode};
use crate::border::may_be_in_other_part;
use crate::context::Context;

/// A call that has not changed goes again after each of these.
pub const REPEATS: [Duration; 4] = [
    Duration::from_secs(300),
    Duration::from_secs(1200),
    Duration::from_secs(4800),
    Duration::from_secs(19_200),
];

/// A gateway that was heard by way of a neighbour counts as alive for this long.
const LIFE_SIGN: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Round {
    /// What has last gone to each gateway, how often, and when it goes again.
    sent: BTreeMap<(Name, NodeId), (Digest, usize, Option<Instant>)>,
    /// When each gateway was last asked, last answered, and last heard.
    hailed: BTreeMap<NodeId, Instant>,
    answered: BTreeMap<NodeId, Instant>,
    heard: BTreeMap<NodeId, Instant>,
}

impl Round {
    fn is_alive(&self, now: Instant, peer: NodeId) -> bool {
        self.heard.get(&peer).is_some_and(|&at| now - at < LIFE_SIGN)
    }

    fn hail<D>(&mut self, cx: &mut Context<D>, peer: NodeId, is_answer: bool) {
        let (times, gap) =
            if is_answer { (&mut self.answered, DESKS_TIME) } else { (&mut self.hailed, REPEATS[0]) };
        if times.get(&peer).is_none_or(|&at| cx.now - at >= gap) {
            times.insert(peer, cx.now);
            let note = Note::Hail { is_answer, nonce: cx.ties.draw() as u32 };
            cx.changes.notes_round.push((peer, encode(cx.me, &note)));
        }
    }

    pub fn hear_hail<D>(&mut self, cx: &mut Context<D>, peer: NodeId, is_answer: bool) {
        if !self.is_alive(cx.now, peer) {
            self.sent.retain(|&(_, to), _| to != peer);
        }
        self.heard.insert(peer, cx.now);
        if !is_answer {
            self.hail(cx, peer, true);
        }
    }
}

impl Desks {
    /// Returns when to look again.
    pub(super) fn send_round<D>(&mut self, cx: &mut Context<D>) -> Option<Instant> {
        let mut last = std::mem::take(&mut self.round.sent);
        let gateways = self.peers.out_of_reach().chain(self.places.iter().map(|stop| stop.gateway));
        let beyond = BTreeSet::from_iter(gateways.filter(|&node| may_be_in_other_part(cx, node)));
        if beyond.is_empty() {
            return None;
        }
        let is_cheap = cx.routes.borders().values().any(|&it| it == BorderState::Ip);
        self.open_to_far_desks(cx, |node| beyond.contains(&node), false);
        for (name, entry) in self.table.iter() {
            for &peer in beyond.iter().filter(|&&peer| entry.replica.is_needed_by(peer)) {
                let known = last.remove(&(name, peer)).filter(|&(digest, ..)| digest == entry.digest);
                let (_, mut times, mut due) = known.unwrap_or((entry.digest, 0, Some(cx.now)));
                if due.is_some_and(|due| due <= cx.now) {
                    if is_cheap || self.round.is_alive(cx.now, peer) {
                        let note = carried(cx, name, entry);
                        cx.changes.notes_round.extend(note.map(|note| (peer, encode(cx.me, &note))));
                    } else {
                        self.round.hail(cx, peer, false);
                    }
                    (times, due) = (times + 1, REPEATS.get(times).map(|&gap| cx.now + gap));
                }
                self.round.sent.insert((name, peer), (entry.digest, times, due));
            }
        }
        self.round.sent.values().filter_map(|&(.., due)| due).min()
    }
}
