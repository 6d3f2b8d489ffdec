//! One gateway's copy of a call, and what it owes the others.
//!
//! Whoever changes a call tells each of its gateways of just that change, with a digest of the whole. One that then has
//! another digest answers with all that it has, and gets the rest. That ends the exchange, even if the two still differ.

use std::collections::{BTreeMap, BTreeSet};

use harbor_region::{NodeId, Plan};
use serde::{Deserialize, Serialize};

use crate::{Call, Digest, Source, Stop};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    me: NodeId,
    call: Call,
    /// Each node that has been this one's mirror for the call. They are no stops, so no other gateway spends air on them.
    mirrors: BTreeSet<NodeId>,
    debts: BTreeMap<NodeId, Debt>,
    /// Those whose debts have grown since the owner last asked.
    creditors: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Debt {
    part: Call,
    kind: Owed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Owed {
    #[default]
    Rest,
    Change,
    Whole,
}

/// What one gateway says to another of a call.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Row {
    pub part: Call,
    pub extent: Extent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Extent {
    /// With the digest of the sender's whole call.
    Change(Digest),
    Whole,
    /// What the other's `Whole` lacked.
    Rest,
}

impl Replica {
    pub fn new(me: NodeId) -> Self {
        let (call, mirrors, debts, creditors) = Default::default();
        Self { me, call, mirrors, debts, creditors }
    }

    pub fn call(&self) -> &Call {
        &self.call
    }

    pub fn mirrors(&self) -> &BTreeSet<NodeId> {
        &self.mirrors
    }

    /// The stop here that has had the latest turn. A gateway with none keeps the call only as a mirror.
    pub fn own_stop(&self) -> Option<Stop> {
        let own = self.call.stops.iter().filter(|(stop, _)| stop.gateway == self.me);
        own.max_by_key(|&(_, turn)| turn).map(|(&stop, _)| stop)
    }

    /// The other gateways that are told of each change.
    pub fn peers(&self) -> BTreeSet<NodeId> {
        let gateways = self.call.stops.keys().map(|stop| stop.gateway);
        gateways.chain(self.mirrors.iter().copied()).filter(|&node| node != self.me).collect()
    }

    /// Joins a copy that the other gateways should have already, such as one from the disk. True if it adds anything.
    pub fn adopt(&mut self, call: &Call, mirrors: &BTreeSet<NodeId>) -> bool {
        self.mirrors.extend(mirrors);
        !self.call.join(call).is_empty()
    }

    /// Joins a change that was made here, and returns what was new.
    pub fn change(&mut self, change: &Call) -> Call {
        let (before, news) = (self.peers(), self.call.join(change));
        for peer in self.peers().into_iter().filter(|_| !news.is_empty()) {
            let part = if before.contains(&peer) { news.clone() } else { self.call.clone() };
            self.owe(peer, Owed::Change, &part);
        }
        news
    }

    /// Gives a stop the next turn. Its gateway gets the whole call, as any new stop's does.
    pub fn move_to(&mut self, stop: Stop) -> Call {
        let last = self.call.stops.values().max().copied().unwrap_or(0);
        self.change(&Call::of_stop(stop, last.saturating_add(1)))
    }

    pub fn add_mirror(&mut self, mirror: NodeId) -> bool {
        if !self.peers().contains(&mirror) {
            self.owe(mirror, Owed::Change, &self.call.clone());
        }
        self.mirrors.insert(mirror)
    }

    /// Has every other gateway check that it has the same.
    pub fn compare(&mut self) {
        self.peers().into_iter().for_each(|peer| self.owe(peer, Owed::Change, &Call::default()));
    }

    /// Joins what may be believed of another gateway's row, and returns what was new.
    pub fn hear(&mut self, from: NodeId, Row { part, extent }: Row, plan: &Plan) -> Call {
        let credible = self.call.screen(part.clone(), plan, Source::OtherGateway);
        self.hear_screened(from, &Row { part: part.written_out(plan), extent }, &credible)
    }

    /// The same, once the `credible` part of the row is known.
    pub fn hear_screened(&mut self, from: NodeId, row: &Row, credible: &Call) -> Call {
        let news = self.call.join(credible);
        match row.extent {
            // The sender knows of every stop, and tells them itself.
            Extent::Change(digest) if digest == self.call.digest() => {
                self.pass_on(self.mirrors.clone(), from, &news);
                return news;
            }
            Extent::Change(_) => self.owe(from, Owed::Whole, &Call::default()),
            Extent::Whole => {
                let rest = self.call.beyond(&row.part);
                if !rest.is_empty() {
                    self.debts.remove(&from);
                    self.owe(from, Owed::Rest, &rest);
                }
            }
            Extent::Rest => {}
        }
        if self.own_stop().is_some() {
            self.pass_on(self.peers(), from, &news);
        }
        news
    }

    fn pass_on(&mut self, peers: BTreeSet<NodeId>, from: NodeId, news: &Call) {
        for peer in peers.into_iter().filter(|&peer| peer != from && !news.is_empty()) {
            self.owe(peer, Owed::Change, news);
        }
    }

    fn owe(&mut self, peer: NodeId, kind: Owed, part: &Call) {
        let debt = self.debts.entry(peer).or_default();
        debt.part.join(part);
        debt.kind = debt.kind.max(kind);
        self.creditors.insert(peer);
    }

    /// The gateways that must be sent a row, and sent it again until they have stored it.
    pub fn take_creditors(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.creditors)
    }

    /// What this gateway has yet to be told.
    pub fn owed_to(&self, peer: NodeId) -> Option<&Call> {
        self.debts.get(&peer).map(|debt| if debt.kind == Owed::Whole { &self.call } else { &debt.part })
    }

    pub fn owes_anyone(&self) -> bool {
        !self.debts.is_empty()
    }

    /// One that is owed nothing has been found to differ, and gets the whole.
    pub fn row_for(&self, peer: NodeId) -> Row {
        let extent = match self.debts.get(&peer).map_or(Owed::Whole, |debt| debt.kind) {
            Owed::Rest => Extent::Rest,
            Owed::Change => Extent::Change(self.call.digest()),
            Owed::Whole => Extent::Whole,
        };
        Row { part: self.owed_to(peer).unwrap_or(&self.call).clone(), extent }
    }

    /// This gateway has stored its latest row.
    pub fn confirm(&mut self, peer: NodeId) {
        if !self.creditors.contains(&peer) {
            self.debts.remove(&peer);
        }
    }
}
