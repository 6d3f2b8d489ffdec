//! One gateway's copy of a call, and what it owes the others.
//!
//! Whoever changes a call tells each of its gateways of just that change, with the stops that it knows and a digest of the
//! words, marks and replies. One that then has another digest answers with all that it has, and gets the rest. That ends
//! the exchange, even if the two still differ. One that knows of further stops tells those.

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
    /// Those from which news has come. One that is lost may not have told the others.
    informants: BTreeSet<NodeId>,
    /// A mark has come that could not be believed, perhaps for want of a newer plan.
    has_doubts: bool,
    /// Those whose digests came late and differed, and have yet to be answered.
    differing: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Debt {
    part: Call,
    kind: Owed,
    is_needed: bool,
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
    /// With the digest of all the sender's words, marks and replies.
    Change(Digest),
    Whole,
    /// What the other's `Whole` lacked.
    Rest,
}

impl Replica {
    pub fn new(me: NodeId) -> Self {
        let (call, mirrors, debts, creditors, informants, has_doubts, differing) = Default::default();
        Self { me, call, mirrors, debts, creditors, informants, has_doubts, differing }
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

    /// Joins a copy that the other gateways should have already, such as one from the disk. It returns what was new.
    pub fn adopt(&mut self, call: &Call, mirrors: &BTreeSet<NodeId>) -> Call {
        self.mirrors.extend(mirrors);
        self.call.join(call)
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
        let (relieved, news) =
            (self.call.keeper(), self.change(&Call::of_stop(stop, last.saturating_add(1))));
        relieved
            .and_then(|keeper| self.debts.get_mut(&keeper.gateway))
            .into_iter()
            .for_each(|debt| debt.is_needed = true);
        news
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

    /// Joins what is `credible` of the copy of an app at this stop, and returns what was new. The stop becomes the keeper
    /// if its app is the last to show the call, or has made it need a person again.
    pub fn hear_app(&mut self, stop: Stop, credible: &Call, plan: &Plan) -> Call {
        let before = self.call.clone();
        // The gateways that an app brings a call from have most of it.
        if before.stops.is_empty() && credible.stops.values().any(|&turn| turn > 0) {
            self.call.join(credible);
            self.compare();
        }
        self.change(credible);
        let is_last = !before.stops.contains_key(&stop) || credible.shown_at.contains(&stop.desk);
        let is_needy_anew = self.call.needs_person(plan) && !before.needs_person(plan);
        let is_keeper = self.call.keeper() == Some(stop) && self.call.has_been_to(stop);
        if !is_keeper && (is_needy_anew || is_last && self.call.is_open(plan)) {
            self.move_to(stop);
        }
        self.change(&Call::of_stop(stop, 0));
        self.call.beyond(&before)
    }

    /// Joins what may be believed of another gateway's row, and returns what was new. The digest of one that `is_late`
    /// has most likely been overtaken on both sides, so it waits for [`Self::answer_late`].
    pub fn hear(&mut self, from: NodeId, Row { part, extent }: Row, plan: &Plan, is_late: bool) -> Call {
        let mut own_stops = part.stops.keys().filter(|stop| stop.gateway == self.me).peekable();
        let is_first = self.call.words.values().all(|word| word.sealed.is_empty())
            && (own_stops.peek().is_none() || own_stops.any(|stop| part.shown_at.contains(&stop.desk)));
        let credible = self.call.screen(
            part.clone(),
            plan,
            if is_first { Source::FirstCopy } else { Source::OtherGateway },
        );
        let mut row = Row { part: part.written_out(plan, &self.call), extent };
        let is_doubted = row.part.beyond(&self.call) != credible;
        // Digests differ for as long as the doubt lasts, and each answer would bring the same part again.
        if is_doubted && self.has_doubts && matches!(extent, Extent::Change(_)) {
            row.extent = Extent::Rest;
        }
        self.has_doubts |= is_doubted;
        self.join_row(from, &row, &credible, is_late)
    }

    /// Owes this gateway the whole, unless it has since been found to have the same.
    pub fn answer_late(&mut self, peer: NodeId) {
        if self.differing.remove(&peer) {
            self.owe(peer, Owed::Whole, &Call::default());
        }
    }

    /// Call it when there is no longer a way to this gateway.
    pub fn note_loss(&mut self, peer: NodeId) {
        if self.informants.remove(&peer) && self.own_stop().is_some() {
            // Of a call that is only its first word, they can have missed only where it has been. A lone remark is its
            // caller's name, as a reply comes with its author's.
            let is_bare = self.call.words.len() == 1
                && self.call.is_unmarked()
                && self.call.replies.len() <= self.call.signs().count() + 1;
            let stops = self.call.stops.keys().filter(|_| is_bare).map(|&stop| (stop, 0)).collect();
            let part = Call { stops, ..Call::default() };
            self.peers().into_iter().for_each(|peer| self.owe(peer, Owed::Change, &part));
        }
    }

    /// Call it with each new plan.
    pub fn reconsider(&mut self) {
        if std::mem::take(&mut self.has_doubts) {
            self.compare();
        }
    }

    /// The same, once the `credible` part of the row is known.
    pub fn hear_screened(&mut self, from: NodeId, row: &Row, credible: &Call) -> Call {
        self.join_row(from, row, credible, false)
    }

    fn join_row(&mut self, from: NodeId, row: &Row, credible: &Call, is_late: bool) -> Call {
        let (known, news) = (self.peers(), self.call.join(credible));
        let (was_peer, mut untold) = (known.contains(&from), self.peers());
        // Rows will now name these stops, so nobody else would tell them of what is still owed.
        let unheard = Call { words: [].into(), replies: [].into(), ..self.call.beyond(&row.part) };
        let owed = self.debts.values().filter(|debt| debt.kind != Owed::Rest).map(|debt| debt.part.clone());
        let owed = Vec::from_iter(owed.chain((!unheard.is_empty()).then_some(unheard)));
        for &peer in untold.difference(&known) {
            // What the row has, its sender tells them.
            let rests = owed.iter().map(|part| part.beyond(&row.part)).filter(|rest| !rest.is_empty());
            rests.for_each(|rest| self.owe(peer, Owed::Change, &rest));
        }
        self.informants.extend((!news.is_empty()).then_some(from));
        if let Extent::Change(_) = row.extent {
            untold.retain(|&peer| row.part.stops.keys().all(|stop| stop.gateway != peer));
        }
        let is_even = row.extent == Extent::Change(self.call.content_digest());
        match row.extent {
            Extent::Change(_) if is_even => _ = self.differing.remove(&from),
            // One that lacks a word's text knows that it is behind.
            Extent::Change(_) if is_late && self.has_every_text() => _ = self.differing.insert(from),
            Extent::Change(_) => self.owe(from, Owed::Whole, &Call::default()),
            Extent::Whole => {
                let rest = self.call.beyond(&row.part);
                // A `Whole` that is owed already has the rest, and two of those must not answer each other for ever.
                if !rest.is_empty() && self.debts.get(&from).is_none_or(|debt| debt.kind != Owed::Whole) {
                    self.owe(from, Owed::Rest, &rest);
                }
            }
            // It has been told of nothing that has changed here since the `Whole`.
            Extent::Rest if !was_peer && !news.is_empty() => self.owe(from, Owed::Change, &Call::default()),
            Extent::Rest => {}
        }
        // By radio a debt can be hours old, and others have often paid it since. The row may be as old, so a digest must follow.
        if let Some(debt) = self.debts.get_mut(&from).filter(|debt| debt.kind != Owed::Rest) {
            let lacking = if is_even { Call::default() } else { debt.part.beyond(&row.part) };
            (debt.part.words, debt.part.replies) = (lacking.words, lacking.replies);
            debt.kind = if is_even { Owed::Change } else { debt.kind };
        }
        untold.retain(|&peer| peer != from && !news.is_empty() && self.own_stop().is_some());
        untold.into_iter().for_each(|peer| self.owe(peer, Owed::Change, &news));
        news
    }

    fn has_every_text(&self) -> bool {
        !self.call.words.is_empty() && self.call.words.values().all(|word| !word.sealed.is_empty())
    }

    fn owe(&mut self, peer: NodeId, kind: Owed, part: &Call) {
        let is_new_keeper =
            self.call.keeper().is_some_and(|keeper| keeper.gateway == peer && part.has_been_to(keeper));
        let is_unshown = |stop: &Stop| stop.gateway == peer && !self.call.shown_at.contains(&stop.desk);
        let is_needed = part.is_empty()
            || part.has_content()
            || is_new_keeper
            || part.is_for_anyone && self.call.stops.keys().any(is_unshown);
        let debt = self.debts.entry(peer).or_default();
        debt.part.join(part);
        debt.kind = debt.kind.max(kind);
        debt.is_needed |= is_needed;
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

    /// Whether it is worth airtime. Mere news of where the call has been can wait for IP, or for other news.
    pub fn is_needed_by(&self, peer: NodeId) -> bool {
        self.debts.get(&peer).is_some_and(|debt| debt.is_needed)
    }

    pub fn owes_anyone(&self) -> bool {
        !self.debts.is_empty()
    }

    /// One that is owed nothing has been found to differ, and gets the whole.
    pub fn row_for(&self, peer: NodeId) -> Row {
        let extent = match self.debts.get(&peer).map_or(Owed::Whole, |debt| debt.kind) {
            Owed::Rest => Extent::Rest,
            Owed::Change => Extent::Change(self.call.content_digest()),
            Owed::Whole => Extent::Whole,
        };
        let (part, stops) = (self.owed_to(peer).unwrap_or(&self.call).clone(), self.call.stops.clone());
        Row {
            part: Call {
                stops,
                shown_at: self.call.shown_at.clone(),
                is_for_anyone: self.call.is_for_anyone,
                ..part
            },
            extent,
        }
    }

    /// This gateway has stored a row that was sent to it, so the next one repeats none of that.
    pub fn credit(&mut self, peer: NodeId, row: &Row) {
        let Some(debt) = self.debts.get_mut(&peer) else { return };
        debt.part = debt.part.beyond(&row.part);
        if row.extent == Extent::Whole {
            debt.kind = debt.kind.min(Owed::Change);
        }
    }

    /// This gateway has stored its latest row.
    pub fn confirm(&mut self, peer: NodeId) {
        if !self.creditors.contains(&peer) {
            self.debts.remove(&peer);
        }
    }
}
