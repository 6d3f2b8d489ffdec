//! News for an unmetered link. It is reliable while it lasts, so its ends swap all that they know when it comes
//! up, and then pass on each change. Nothing is refreshed or kept on disk.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::Urgency;

use crate::graph::{Hop, PortId};
use crate::topology::Topology;
use crate::wire::{FactItem, LoadItem, Message, Session};

/// The first news leaves at once. What follows within this time goes as a batch.
const PACE: Duration = Duration::from_millis(20);
/// No item is larger, nor the rest of a message.
const ITEM_BYTES: usize = 20;
/// Enough for the whereabouts of 100,000 residents, which neighbours exchange as a link comes up.
const MOST_QUEUED_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Link {
    pub facts: BTreeSet<Hop>,
    pub loads: BTreeSet<PortId>,
    pub owes_clock: bool,
    /// It asks the peer for all that it has, in case the peer has not seen the link drop.
    greets: bool,
    /// Another make of node stands in it, and may delay or repeat anything. So it carries no link state.
    pub is_foreign: bool,
    next_batch: Instant,
    /// Messages of the node's other parts.
    queued: VecDeque<Bytes>,
    queued_bytes: usize,
}

impl Link {
    pub fn new(topology: &Topology) -> Self {
        let mut link = Self { greets: true, ..Self::default() };
        link.owe_everything(topology);
        link
    }

    pub fn foreign() -> Self {
        Self { is_foreign: true, ..Self::default() }
    }

    pub fn owe_everything(&mut self, topology: &Topology) {
        self.facts.extend(topology.links.hops());
        self.loads.extend(topology.loads.iter().map(|(port, _)| port));
        self.owes_clock = true;
    }

    fn is_owed(&self) -> bool {
        !self.is_foreign && (self.owes_clock || !self.facts.is_empty() || !self.loads.is_empty())
    }

    pub fn next_announcement(&self) -> Option<(Instant, Urgency)> {
        let at = self.queued.front().map(|_| Instant::ZERO).or(self.is_owed().then_some(self.next_batch));
        at.zip(Some(Urgency::Prompt))
    }

    pub fn queue(&mut self, message: Bytes) -> bool {
        let has_room = self.queued_bytes + message.len() <= MOST_QUEUED_BYTES;
        if has_room {
            self.queued_bytes += message.len();
            self.queued.push_back(message);
        }
        has_room
    }

    pub fn compose(&mut self, now: Instant, topology: &Topology, most_bytes: usize) -> Option<Bytes> {
        let Topology { graph, me, links, loads, clock, .. } = topology;
        if !self.is_owed() || now < self.next_batch {
            return self.queued.pop_front().inspect(|message| self.queued_bytes -= message.len());
        }
        let most = (most_bytes / ITEM_BYTES).checked_sub(1)?;
        let hops = std::iter::from_fn(|| self.facts.pop_first()).take(most);
        let facts: Vec<_> =
            hops.filter_map(|hop| Some(FactItem::new(now, graph, hop, links.get(hop)?))).collect();
        let ports = std::iter::from_fn(|| self.loads.pop_first()).take(most - facts.len());
        let loads = ports.filter_map(|port| Some(LoadItem::new(now, port, *loads.get(port)?))).collect();
        let session = Session { is_greeting: self.greets, plan_micros: clock.read_of(now, *me) };
        (self.greets, self.owes_clock) = (false, false);
        self.next_batch = if self.is_owed() { now } else { now + PACE };
        Some(Message { session: Some(session), facts, loads }.encode())
    }
}
