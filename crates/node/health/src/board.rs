//! The latest record of each node, and spreading it: over links at once, and on the air as `air` allows.
//!
//! No wall clock comes into it. A record travels with its age, and the one that was made last wins.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::{Capacity, ContactState, SegmentId};
use harbor_region::{NodeId, NodeKeys, NodeKind};
use harbor_routing::{CarrierId, Graph, Hop, PortId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use crate::air::{self, Air};
use crate::ration::{self, Ration};
use crate::record::{Record, brief};
use crate::wire::{self, Cipher, Item};

/// How often a node makes a record.
const RECORD_EVERY: Duration = Duration::from_secs(60);
/// A trial's restart begins new serials, so far nodes may take its records for older ones. Others wait for those, so it soon makes another.
const REPEAT_AFTER: Duration = Duration::from_secs(13);
/// However large the region, a link carries at most so many in that time that are no news.
const ROUTINE_RECORDS: usize = 1024;
/// Whoever has missed this many turns is overdue.
const PATIENCE_TURNS: u32 = 3;
/// A record may be a minute old when it is said, which counts where turns are short.
const LEAST_AIR_PATIENCE: Duration = Duration::from_secs(420);
/// What follows a message on a link within this time goes as one batch. A planned window has little room, so there
/// it is `RECORD_EVERY`.
const LINK_PACE: Duration = Duration::from_secs(1);
/// See [`Entry::yields_to`].
const CLOSE_MS: u64 = 50_000;
const CLOSE_SERIALS: u8 = 16;
/// How often a node looks whether it has something for the air.
const AIR_TICK: Duration = Duration::from_secs(20);

/// One node's latest record, as another holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    pub node: NodeId,
    pub age: Duration,
    /// Past this age it has missed several turns, by the way that this record came.
    pub overdue_after: Duration,
    pub by_radio: bool,
    /// Its records take several radio hops, so an old one may mean only that they are slow.
    pub is_far: bool,
    pub record: Bytes,
}

impl Heard {
    pub fn is_old(&self) -> bool {
        self.age > self.overdue_after
    }

    /// It would have been heard from by now, if it were up and not cut off.
    pub fn is_overdue(&self) -> bool {
        self.is_old() && !self.is_far
    }
}

/// How well this node knows the health of the others.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HealthStatus {
    /// Nodes whose record it holds, itself included.
    pub heard: u64,
    pub overdue: u64,
    pub median_age_s: u64,
}

#[derive(Clone)]
pub(crate) struct Entry {
    /// On this node's clock, which may have begun later.
    pub made_ms: i64,
    pub edition: u8,
    serial: u8,
    by_radio: bool,
    is_rationed: bool,
    /// It came over the air from a node that wants it passed on there.
    is_wanted_afar: bool,
    record: Bytes,
    /// Set when it is kept.
    overdue_after: Duration,
}

#[derive(Default)]
struct Link {
    /// Whose records it has yet to be given.
    owed: BTreeSet<NodeId>,
    next_batch: Instant,
    ration: Option<Ration>,
}

pub struct Board {
    me: NodeId,
    graph: Arc<Graph>,
    cipher: Cipher,
    rng: ChaCha20Rng,
    entries: BTreeMap<NodeId, Entry>,
    /// Until it has one, the board says nothing.
    own: Option<Record>,
    next_record: Option<Instant>,
    /// How many of its own records in a row were no news, and were not given to links.
    skipped: u32,
    /// Once for each record, so that two machines with one key can't keep each other at it.
    may_outbid: bool,
    /// Those that are up.
    links: BTreeMap<PortId, Link>,
    airs: Vec<Air>,
    next_tick: Instant,
    /// The ports on which a carrier should ask for a message now.
    due: BTreeSet<PortId>,
    pub(crate) revision: u64,
}

fn millis(at: Instant) -> i64 {
    (at.as_micros() / 1000) as i64
}

impl Entry {
    pub fn age(&self, now: Instant) -> Duration {
        Duration::from_millis((millis(now) - self.made_ms).try_into().unwrap_or(0))
    }

    /// Each hop rounds an age up, so of two records that were made close together only the serials tell which is the later.
    fn yields_to(&self, serial: u8, made_ms: i64) -> bool {
        let [ahead, behind] = [serial.wrapping_sub(self.serial), self.serial.wrapping_sub(serial)]
            .map(|it| it & wire::SERIAL_MASK);
        let is_close =
            made_ms.abs_diff(self.made_ms) < CLOSE_MS && (1..=CLOSE_SERIALS).contains(&ahead.min(behind));
        if is_close { ahead < behind } else { made_ms > self.made_ms }
    }

    fn is_old(&self, now: Instant) -> bool {
        self.age(now) > self.overdue_after
    }

    fn item(&self, now: Instant, node: NodeId, flag: bool) -> Item {
        Item {
            node,
            serial: self.serial,
            is_rationed: self.is_rationed,
            edition: self.edition,
            flag,
            age: self.age(now),
            record: self.record.slice_ref(brief(&self.record)),
        }
    }
}

impl Board {
    pub fn new(now: Instant, graph: Arc<Graph>, me: NodeId, keys: &NodeKeys, seed: [u8; 32]) -> Self {
        let (entries, links, airs, due) = Default::default();
        let (cipher, rng) = (Cipher::new(keys.gossip()), ChaCha20Rng::from_seed(seed));
        let (own, next_record) = (None, None);
        Self {
            me,
            graph,
            cipher,
            rng,
            entries,
            own,
            next_record,
            skipped: 0,
            may_outbid: false,
            links,
            airs,
            next_tick: now,
            due,
            revision: 0,
        }
    }

    /// Carriers must then report their contacts afresh.
    pub fn handle_graph(&mut self, graph: Arc<Graph>) {
        (self.graph, self.links, self.airs, self.due) = (graph, BTreeMap::new(), Vec::new(), BTreeSet::new());
        self.next_record = self.next_record.map(|_| Instant::ZERO);
        // The plan of a new operator's key may have fewer nodes.
        let nodes = self.graph.plan().region.nodes.len();
        self.entries.retain(|node, _| node.index() < nodes);
        for (&node, entry) in &mut self.entries {
            entry.overdue_after = overdue_after(&self.graph, node, entry);
        }
    }

    /// True when the driver should [`Self::publish`] again.
    pub fn wants_record(&self, now: Instant) -> bool {
        self.next_record.is_some_and(|due| due <= now)
    }

    pub fn publish(&mut self, now: Instant, record: Record) {
        if self.airs.is_empty() {
            let ports = self.graph.ports_of(self.me).iter().filter(|&&port| self.graph.is_metered(port));
            self.airs = ports.map(|&port| Air::new(now, &self.graph, port, self.rng.random())).collect();
        }
        let (old, update) = (self.own.replace(record), record.notes.update);
        let is_news = old.is_some_and(|old| old.gist() != record.gist());
        let is_routine = old.is_some_and(|old| record.is_routine_after(&old));
        let (serial, edition) = match self.entries.get(&self.me) {
            Some(old) => (old.serial.wrapping_add(1), (old.edition + u8::from(is_news)) % 4),
            None => (self.rng.random(), 0),
        };
        let record = Bytes::copy_from_slice(&record.encode());
        let entry = Entry {
            made_ms: millis(now),
            edition,
            serial: serial & wire::SERIAL_MASK,
            is_rationed: false,
            by_radio: false,
            is_wanted_afar: false,
            record,
            overdue_after: Duration::ZERO,
        };
        if is_routine && self.skipped + 1 < records_a_turn(&self.graph) {
            self.skipped += 1;
            self.entries.insert(
                self.me,
                Entry { overdue_after: overdue_after(&self.graph, self.me, &entry), ..entry },
            );
        } else {
            self.keep(now, self.me, entry, None);
            self.skipped = 0;
        }
        let is_updating = old.unwrap_or_default().notes.update != update;
        self.next_record = Some(now + if is_updating { REPEAT_AFTER } else { RECORD_EVERY });
        self.may_outbid = true;
    }

    pub fn heard(&self, now: Instant) -> Vec<Heard> {
        let is_far = self.farness(now);
        let heard = |(&node, entry): (&NodeId, &Entry)| Heard {
            node,
            age: entry.age(now),
            overdue_after: entry.overdue_after,
            by_radio: entry.by_radio,
            is_far: is_far(node, entry),
            record: entry.record.clone(),
        };
        self.entries.iter().map(heard).collect()
    }

    /// The sum of [`Self::heard`], for a small part of its cost.
    pub fn status(&self, now: Instant) -> HealthStatus {
        let is_far = LazyCell::new(|| self.farness(now));
        let overdue = self.entries.iter().filter(|&(&node, entry)| entry.is_old(now) && !is_far(node, entry));
        let mut ages = Vec::from_iter(self.entries.values().map(|entry| entry.age(now).as_secs()));
        let heard = ages.len();
        let median_age_s = if heard == 0 { 0 } else { *ages.select_nth_unstable(heard / 2).1 };
        HealthStatus { heard: heard as u64, overdue: overdue.count() as u64, median_age_s }
    }

    /// Tells whether a record takes several radio hops to reach a node that links join to this one.
    fn farness(&self, now: Instant) -> impl Fn(NodeId, &Entry) -> bool {
        let mut is_near = vec![false; self.graph.plan().region.nodes.len()];
        let linked = self.entries.iter().filter(|(_, entry)| !entry.by_radio && !entry.is_old(now));
        for &from in linked.flat_map(|(&node, _)| self.graph.ports_of(node)) {
            let peers = self.graph.neighbours(from).map(|to| self.graph.contact(Hop { from, to }).peer);
            peers.for_each(|peer| is_near[peer.index()] = !self.graph.ports_of(peer).is_empty());
        }
        move |node, entry| entry.by_radio && !is_near[node.index()]
    }

    pub fn deadline(&self) -> Option<Instant> {
        let owed = self.links.iter().filter(|(port, link)| !link.owed.is_empty() && !self.due.contains(port));
        let batch = owed.map(|(_, link)| link.next_batch).min();
        let tick = (!self.airs.is_empty()).then_some(self.next_tick);
        let rationed = self.links.values().filter_map(|link| link.ration.as_ref()?.deadline()).min();
        [self.next_record, batch, rationed, tick].into_iter().flatten().min()
    }

    /// Call it before the carriers are driven.
    pub fn drive(&mut self, now: Instant) {
        let before = self.due.len();
        for (&port, link) in &mut self.links {
            link.ration.iter_mut().for_each(|ration| ration.release(now, &self.graph, &mut link.owed));
            if !link.owed.is_empty() && link.next_batch <= now && self.due.insert(port) {
                link.next_batch = now + if is_window(&self.graph, port) { RECORD_EVERY } else { LINK_PACE };
            }
        }
        if self.next_tick <= now && !self.airs.is_empty() {
            self.next_tick = now + AIR_TICK.mul_f64(0.5 + self.rng.random::<f64>());
            let has_words = |air: &&Air| {
                air.is_own_due(now, &self.entries[&self.me]) || !self.worthy(now, air).is_empty()
            };
            self.due.extend(Vec::from_iter(self.airs.iter().filter(has_words).map(|air| air.port)));
        }
        self.revision += u64::from(self.due.len() > before);
    }

    pub(crate) fn port(&self, carrier: CarrierId, segment: SegmentId) -> Option<PortId> {
        self.graph.port_on(self.me, carrier, segment)
    }

    /// Each with whether it is metered.
    pub(crate) fn segments_due(&self, carrier: CarrierId) -> impl Iterator<Item = (SegmentId, bool)> {
        let owned = self.due.iter().map(|&port| (self.graph.owner(port), self.graph.is_metered(port)));
        owned
            .filter(move |((owner, _), _)| *owner == carrier)
            .map(|((_, segment), is_metered)| (segment, is_metered))
    }

    pub(crate) fn handle_contact(&mut self, port: PortId, state: ContactState) {
        match state {
            _ if self.graph.is_metered(port) => {}
            ContactState::Up | ContactState::Suspect | ContactState::Foreign => {
                let owed = || self.entries.keys().copied().collect();
                self.links.entry(port).or_insert_with(|| Link {
                    owed: owed(),
                    ration: Ration::of(&self.graph, port),
                    ..Link::default()
                });
            }
            ContactState::Down | ContactState::Unheard => {
                self.links.remove(&port);
                self.due.remove(&port);
            }
        }
    }

    /// False if the message is malformed.
    pub(crate) fn handle_message(
        &mut self,
        now: Instant,
        port: PortId,
        from: NodeId,
        message: &[u8],
    ) -> bool {
        let Some(items) = self.cipher.open(from, message) else { return false };
        let (is_air, air) = (self.graph.is_metered(port), self.airs.iter().position(|air| air.port == port));
        if let Some(air) = air.filter(|_| items.iter().any(|item| item.node != from)) {
            self.airs[air].count_relay(now, message.len(), false, self.rng.random());
        }
        for Item { node, serial, is_rationed, edition, flag, age, record } in items {
            let made_ms = millis(now) - age.as_millis() as i64;
            if node == self.me {
                self.outbid(now, serial, made_ms);
            }
            if node == self.me || node.index() >= self.graph.plan().region.nodes.len() {
                continue;
            }
            let entry = Entry {
                made_ms,
                edition,
                serial,
                by_radio: is_air || flag,
                is_rationed,
                is_wanted_afar: is_air && flag,
                record,
                overdue_after: Duration::ZERO,
            };
            // The same record comes back a little younger or older, as its time on the way is not counted.
            let is_same = |held: &Entry| held.serial == serial && brief(&held.record) == brief(&entry.record);
            let held = self.entries.get_mut(&node);
            let was_unwanted = held.as_ref().is_none_or(|held| !(is_same(held) && held.is_wanted_afar));
            let heard = match held {
                Some(held) if is_same(held) => {
                    held.is_wanted_afar |= entry.is_wanted_afar;
                    held.clone()
                }
                Some(held) if !held.yields_to(serial, made_ms) => entry,
                Some(held) => {
                    let made_ms = made_ms.max(held.made_ms);
                    self.keep(now, node, Entry { made_ms, ..entry }, Some(port))
                }
                None => self.keep(now, node, entry, Some(port)),
            };
            if let Some(air) = air.filter(|_| flag) {
                self.airs[air].count_told(node, &heard, was_unwanted);
            }
        }
        true
    }

    pub(crate) fn message(&mut self, now: Instant, port: PortId, most_bytes: usize) -> Option<Bytes> {
        if !self.due.contains(&port) {
            return None;
        }
        let room = most_bytes.saturating_sub(wire::HEADER_BYTES);
        let items = match self.airs.iter().position(|air| air.port == port) {
            Some(air) => self.items_for_air(now, air, room)?,
            None => self.items_for_link(now, port, room),
        };
        if self.links.get(&port).is_none_or(|link| link.owed.is_empty()) {
            self.due.remove(&port);
            self.revision += 1;
        }
        (!items.is_empty()).then(|| self.cipher.seal(self.me, self.rng.random(), &items))
    }

    /// A neighbour holds a record of this node's, which may be from before a restart, and would keep the new ones out.
    fn outbid(&mut self, now: Instant, serial: u8, made_ms: i64) {
        let is_beaten =
            |own: &&Entry| self.may_outbid && own.serial != serial && own.yields_to(serial, made_ms);
        if let Some(own) = self.entries.get(&self.me).filter(is_beaten) {
            let entry = Entry { serial: serial.wrapping_add(1) & wire::SERIAL_MASK, ..own.clone() };
            self.keep(now, self.me, entry, None);
            self.may_outbid = false;
        }
    }

    fn keep(&mut self, now: Instant, node: NodeId, mut entry: Entry, came_by: Option<PortId>) -> Entry {
        entry.overdue_after = overdue_after(&self.graph, node, &entry);
        let change = LazyCell::new(|| {
            Record::decode(&self.entries.get(&node)?.record).zip(Record::decode(&entry.record))
        });
        for (&port, Link { owed, ration, .. }) in &mut self.links {
            if let Some(ration) = ration {
                if change.is_some_and(|(old, new)| old.links_down != new.links_down) {
                    ration.hurry(now, records_a_turn(&self.graph) * RECORD_EVERY);
                }
                ration.deferred.remove(&node);
            }
            _ = match ration {
                _ if Some(port) == came_by => owed.remove(&node),
                Some(ration) if change.is_some_and(|(old, new)| new.is_routine_after(&old)) => {
                    ration.deferred.insert(node)
                }
                _ => owed.insert(node),
            };
        }
        self.entries.insert(node, entry.clone());
        entry
    }

    fn items_for_link(&mut self, now: Instant, port: PortId, mut room: usize) -> Vec<Item> {
        let (mut items, Link { owed, ration, .. }) = (Vec::new(), self.links.entry(port).or_default());
        while let Some(&node) = owed.first() {
            let entry = &self.entries[&node];
            let mut item = entry.item(now, node, entry.by_radio);
            item.is_rationed |= ration.is_some();
            if !is_window(&self.graph, port) {
                item.record = entry.record.clone();
            }
            let Some(left) = room.checked_sub(item.encoded_len()) else { break };
            (room, _) = (left, owed.remove(&node));
            items.extend((item.age < wire::OLDEST).then_some(item));
        }
        items
    }

    /// `None` if not even one fits, in which case a later frame may have room.
    fn items_for_air(&mut self, now: Instant, index: usize, room: usize) -> Option<Vec<Item>> {
        let own = self.entries[&self.me].clone();
        let own_item = own.item(now, self.me, self.is_far_from_gateways(now));
        let mut room = room.checked_sub(own_item.encoded_len())?;
        let worthy = self.worthy(now, &self.airs[index]);
        let (air, mut items) = (&mut self.airs[index], Vec::new());
        if air.is_own_due(now, &own) {
            air.count_own(now, &own);
            items.push(own_item);
        } else {
            room += own_item.encoded_len();
        }
        let mut relayed_bytes = 0;
        for node in worthy {
            let item = self.entries[&node].item(now, node, true);
            let Some(left) = room.checked_sub(item.encoded_len()) else { break };
            (room, relayed_bytes) = (left, relayed_bytes + item.encoded_len());
            air.count_told(node, &self.entries[&node], false);
            if !items.iter().any(|first| first.node == node) {
                items.push(item);
            }
        }
        if relayed_bytes > 0 {
            air.count_relay(now, wire::HEADER_BYTES + relayed_bytes, true, 0.0);
        }
        Some(items)
    }

    /// The records to pass on there now, the worthiest first. While links join all gateways, they need no radio.
    fn worthy(&self, now: Instant, air: &Air) -> Vec<NodeId> {
        if !air.may_relay(now) {
            return Vec::new();
        }
        let region = &self.graph.plan().region;
        let gathers = self.is_gateway(self.me) || !self.links.is_empty();
        if gathers
            && region.node_ids().filter(|&node| self.is_gateway(node)).all(|node| self.is_linked(now, node))
        {
            return Vec::new();
        }
        let known = self.entries.iter().filter(|(_, entry)| gathers || entry.is_wanted_afar);
        let worth = |(&node, entry): (&NodeId, &Entry)| {
            Some((air.worth(now, node, entry, self.is_gateway(node))?, node))
        };
        let mut worthy = Vec::from_iter(known.filter_map(worth));
        worthy.sort_by_key(|&(worth, node)| std::cmp::Reverse((worth, self.entries[&node].made_ms)));
        worthy.into_iter().map(|(_, node)| node).collect()
    }

    /// Whether no gateway that is alive would hear this node's record from itself.
    fn is_far_from_gateways(&self, now: Instant) -> bool {
        let is_near = |node: NodeId| {
            let shares = |&port: &PortId| {
                self.airs.iter().any(|air| self.graph.neighbours(air.port).any(|to| to == port))
            };
            self.is_gateway(node) && self.is_fresh(now, node) && self.graph.ports_of(node).iter().any(shares)
        };
        !self.is_gateway(self.me) && !self.entries.keys().copied().any(is_near)
    }

    fn is_gateway(&self, node: NodeId) -> bool {
        let node = self.graph.plan().region.node(node);
        node.kind == NodeKind::Gateway && !node.revoked
    }

    fn is_linked(&self, now: Instant, node: NodeId) -> bool {
        self.entries.get(&node).is_some_and(|entry| !entry.by_radio && !entry.is_old(now))
    }

    fn is_fresh(&self, now: Instant, node: NodeId) -> bool {
        self.entries.get(&node).is_some_and(|entry| !entry.is_old(now))
    }
}

fn is_window(graph: &Graph, port: PortId) -> bool {
    matches!(graph.segment(port).capacity, Capacity::Unmetered { window: Some(_), .. })
}

/// Links are given at least one in so many of a node's records.
fn records_a_turn(graph: &Graph) -> u32 {
    graph.plan().region.nodes.len().div_ceil(ROUTINE_RECORDS) as u32
}

fn overdue_after(graph: &Graph, node: NodeId, entry: &Entry) -> Duration {
    let ports = graph.ports_of(node).iter().filter(|&&port| entry.by_radio && graph.is_metered(port));
    let by_air = ports.map(|&port| (PATIENCE_TURNS * air::period(graph, port)).max(LEAST_AIR_PATIENCE));
    // Its way may cross two such links: up from one valley, and down into another.
    let rationing = if entry.is_rationed { 2 * ration::period(graph) } else { Duration::ZERO };
    by_air.max().unwrap_or(PATIENCE_TURNS * records_a_turn(graph) * RECORD_EVERY) + rationing
}
