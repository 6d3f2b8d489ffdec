//! Link state: what each node has said of its own contacts.
//!
//! Only the node at a hop's near end speaks for it, and numbers what it says. A hop that nobody has spoken of
//! is as the plan has it, so a calm region needs no words on the air.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::Due;
use harbor_region::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::calls::Calls;
use crate::graph::{Graph, Hop, PortId};

/// One node that gets no answer may be mute itself. After this many, the others don't each try in turn.
const WITNESSES: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    Up,
    /// Up, and it is fiber that has outlived a cut elsewhere.
    Survived,
    /// Up, and it is fiber, of which none is down any more. This one word goes ahead of the news of each link.
    Restored,
    /// Up, but it has dropped repeatedly of late, or this end has no room for texts that would pass.
    Unstable,
    /// Up, through another make of bundle node.
    Foreign,
    /// Not up, and not expected to be: it is between its planned windows, or its node has only just started.
    Closed,
    /// Said of a hop from a port to itself, it means the whole port.
    Down,
    /// Up, but this end's disk is failing, so it passes only emergencies. A modem's port says it of itself.
    Ailing,
    /// Up as far as a foreign bundle node, beyond which nobody answers.
    Unheard,
    /// Up, but this end has no room for files that would pass.
    Crowded,
    /// Up, and the far end has started again since this end gave it mail. A modem's port says it of itself if it has lost mail.
    Restarted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fact {
    pub version: u32,
    pub state: State,
    /// When it came about, which may be before this node started.
    pub since: Since,
}

/// Whole seconds on the node's clock.
pub(crate) type Since = i32;

pub(crate) fn second(now: Instant) -> Since {
    Due::at(now).0
}

/// What is said of one port on a metered segment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    /// How many neighbours can't reach it, and how many it can't reach that others can.
    pub accusers: u16,
    pub accused: u16,
    /// Since when it is taken to be out.
    pub out_since: Option<Since>,
}

/// A node has been down, and so may have lost mail.
#[derive(Clone, Copy, Debug)]
pub struct Loss {
    /// It has not come back. One that has usually still has its disk.
    pub lasts: bool,
    pub at: Due,
}

#[derive(Default)]
pub(crate) struct Links {
    /// By the near end, with the far one. A search asks for these at every link.
    of_links: Vec<Option<(PortId, Fact)>>,
    /// Those of any other hop.
    facts: FxHashMap<Hop, Fact>,
    /// Every metered port that some fact names.
    records: FxHashMap<PortId, Record>,
    /// The same, by port.
    is_named: Vec<bool>,
    named_segments: FxHashSet<usize>,
    fragile_down: usize,
    /// The links to guests that some fact names. Only their near ends speak.
    borders: BTreeSet<Hop>,
    ailing: BTreeSet<(NodeId, Hop)>,
    /// By set of twins: the last time that one of their nodes went down or came back.
    losses: FxHashMap<usize, Loss>,
    pub calls: Calls,
}

impl State {
    /// In the order of their numbers on the wire.
    pub const ALL: [Self; 11] = [
        Self::Up,
        Self::Survived,
        Self::Restored,
        Self::Unstable,
        Self::Foreign,
        Self::Closed,
        Self::Down,
        Self::Ailing,
        Self::Unheard,
        Self::Crowded,
        Self::Restarted,
    ];

    pub fn is_up(self) -> bool {
        !matches!(self, Self::Closed | Self::Down | Self::Unheard)
    }

    /// Whether it is the positive word that fiber needs after a cut.
    pub fn is_word(self) -> bool {
        matches!(self, Self::Survived | Self::Restored)
    }
}

impl Fact {
    /// Comparing states too means that a version reused after a restart can't split the region.
    pub fn rank(&self) -> (u32, State) {
        (self.version, self.state)
    }

    pub fn down_since(self) -> Option<Since> {
        (self.state == State::Down).then_some(self.since)
    }

    pub fn age(&self, now: Instant) -> Duration {
        Duration::from_secs(second(now).saturating_sub(self.since).try_into().unwrap_or(0))
    }
}

impl Links {
    pub fn get(&self, hop: Hop) -> Option<Fact> {
        match self.of_links.get(hop.from.index()) {
            Some(&Some((to, fact))) if to == hop.to => Some(fact),
            _ => self.facts.get(&hop).copied(),
        }
    }

    pub fn state(&self, hop: Hop) -> Option<State> {
        self.get(hop).map(|fact| fact.state)
    }

    pub fn hops(&self) -> impl Iterator<Item = Hop> {
        let links =
            (0..).map(PortId).zip(&self.of_links).filter_map(|(from, it)| Some(Hop { from, to: (*it)?.0 }));
        links.chain(self.facts.keys().copied())
    }

    /// Whether some fact names this metered port.
    pub fn is_named(&self, port: PortId) -> bool {
        self.is_named.get(port.index()) == Some(&true)
    }

    pub fn names_any_of(&self, segment: usize) -> bool {
        self.named_segments.contains(&segment)
    }

    pub fn record(&self, port: PortId) -> Record {
        self.records.get(&port).copied().unwrap_or_default()
    }

    /// Whether a hop is said to be up although an end of it is taken to be out. Its accusers may be gone for good.
    pub fn is_vouched(&self, hop: Hop) -> bool {
        self.state(hop).is_some_and(State::is_up)
            && [hop.from, hop.to].iter().any(|&port| self.record(port).out_since.is_some())
    }

    /// If a metered hop is down, the vouched hops of the port that it accuses.
    pub fn defence(&self, graph: &Graph, hop: Hop) -> impl Iterator<Item = Hop> {
        let is_accusation = graph.is_metered(hop.from) && self.state(hop) == Some(State::Down);
        let hops =
            graph.neighbours(hop.to).take_while(move |_| is_accusation).map(move |from| Hop { from, ..hop });
        hops.flat_map(|hop| [hop, hop.reversed()]).filter(|&hop| self.is_vouched(hop))
    }

    pub fn has_fragile_down(&self) -> bool {
        self.fragile_down > 0
    }

    pub fn last_loss(&self, graph: &Graph, port: PortId) -> Option<Loss> {
        self.losses.get(&graph.port(port).twins).copied()
    }

    pub fn set(&mut self, graph: &Graph, hop: Hop, fact: Fact) {
        self.calls.note(graph, hop, self.state(hop), fact);
        let was_down = self.state(hop) == Some(State::Down);
        if !graph.is_metered(hop.from) && graph.layout(hop.from).ports.len() == 2 && hop.from != hop.to {
            *slot(&mut self.of_links, hop.from) = Some((hop.to, fact));
        } else {
            self.facts.insert(hop, fact);
        }
        let is_down = fact.state == State::Down;
        self.borders.extend((graph.crosses_border(hop) && !graph.is_metered(hop.from)).then_some(hop));
        let end = (graph.port(hop.from).node, hop);
        _ = if fact.state == State::Ailing { self.ailing.insert(end) } else { self.ailing.remove(&end) };
        if graph.layout(hop.from).is_fragile() {
            self.fragile_down = self.fragile_down + usize::from(is_down) - usize::from(was_down);
        }
        let mut has_failed = is_down || was_down;
        if graph.is_metered(hop.from) {
            let was_out = self.record(hop.to).out_since.is_some();
            self.review(graph, hop.to);
            let accusers: Vec<_> =
                graph.neighbours(hop.to).filter(|&from| self.get(Hop { from, ..hop }).is_some()).collect();
            accusers.into_iter().for_each(|port| self.review(graph, port));
            has_failed &= was_out
                || self.record(hop.to).out_since.is_some()
                || graph.neighbours(hop.to).nth(1).is_none();
        }
        if has_failed || fact.state == State::Restarted {
            for &port in graph.ports_of(graph.port(hop.to).node) {
                let loss = Loss { lasts: is_down, at: Due(fact.since) };
                let last = self.losses.entry(graph.port(port).twins).or_insert(loss);
                *last = std::cmp::max_by_key(*last, loss, |loss| loss.at);
            }
        }
    }

    fn review(&mut self, graph: &Graph, port: PortId) {
        let down_since = |hop| self.get(hop)?.down_since();
        let against = || graph.neighbours(port).filter_map(|from| down_since(Hop { from, to: port }));
        let accusers = against().count() as u16;
        let accused = graph
            .neighbours(port)
            .filter(|&to| down_since(Hop { from: port, to }).is_some() && self.record(to).out_since.is_none())
            .count() as u16;
        let out_since =
            down_since(Hop { from: port, to: port }).or(against().min().filter(|_| accusers >= WITNESSES));
        *slot(&mut self.is_named, port) = true;
        self.named_segments.insert(graph.port(port).segment);
        self.records.insert(port, Record { accusers, accused, out_since });
    }

    /// Both ends must agree, since a dead node's last word stays for ever.
    pub fn is_live(&self, hop: Hop) -> bool {
        match (self.state(hop), self.state(hop.reversed())) {
            (Some(State::Foreign), _) => true,
            (Some(near), Some(far)) => near.is_up() && far.is_up(),
            (Some(near), None) => near.is_up() && self.borders.contains(&hop),
            _ => false,
        }
    }

    pub fn has_ailing(&self) -> bool {
        !self.ailing.is_empty()
    }

    /// Whether a node says that its disk is failing: on a link that is up if IP reaches it, and else of a modem.
    pub fn is_ailing(&self, node: NodeId, is_reached: impl Fn() -> bool) -> bool {
        let first = Hop { from: PortId(0), to: PortId(0) };
        let mut said = self.ailing.range((node, first)..).take_while(|&&(speaker, _)| speaker == node);
        said.any(
            |&(_, hop)| if hop.from == hop.to { !is_reached() } else { is_reached() && self.is_live(hop) },
        )
    }
}

/// The table grows only as far as the ports that are spoken of.
fn slot<T: Clone + Default>(table: &mut Vec<T>, port: PortId) -> &mut T {
    table.resize(table.len().max(port.index() + 1), T::default());
    &mut table[port.index()]
}
