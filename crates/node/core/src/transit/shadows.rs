//! The holder behind a relay. A node keeps a *shadow* of each text that it hands over by radio, until that neighbour's
//! `manifests` show that it has gone on. If the neighbour dies first, the shadow goes as a first copy, in its old place.
//!
//! Behind a node's own residents are their apps. What one brings from there is a shadow too, which no manifest can clear. It
//! goes on only if each node that could be the mirror has died as well.
//!
//! Shadows are only in memory, and promise nothing: they save hours, and the origin's copy saves the text.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Bundle, Deferral, Instant, Lane, Standing};
use harbor_carrier::ContactState;
use harbor_region::NodeId;
use harbor_routing::{Graph, Hop, PortId};
use harbor_store::{Disk, Key};

use super::hurry::dead_neighbours;
use super::manifests::{Manifest, mates, thrift};
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Move};

const LISTED_LIFE: Duration = Duration::from_secs(4 * 3600);
/// A neighbour lists whatever waits there, but on busy air several manifests in a row may be lost. So a shadow that none
/// has listed has the second of these lives while there is a backlog.
const UNLISTED_LIVES: [Duration; 2] = [Duration::from_secs(900), Duration::from_secs(3600)];
/// A text that an app brings has probably left its first node, if it is older.
const OLDEST_BROUGHT: Duration = Duration::from_secs(3600);
/// Most faults are restarts, or a few collisions, and are over by then.
const SILENCE: Duration = Duration::from_secs(60);
/// A neighbour that has texts to pass on, and has not been heard for this long, is probed: while no other is known to be dead,
/// and once one is. The gap then doubles. Among hidden terminals each probe spoils several frames.
const FIRST_PROBES: [Duration; 2] = [Duration::from_secs(1800), Duration::from_secs(240)];
/// A manifest may have been composed this long before it is heard.
const CROSSING: Duration = Duration::from_secs(5);
const REVIEW_EVERY: Duration = Duration::from_secs(15);
/// About 25,000 usual texts, which is hours of a modem's duty.
const MOST_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Shadows {
    neighbours: BTreeMap<Way, Neighbour>,
    /// As of the last review, with what has come since.
    bytes: usize,
    next_review: Option<Instant>,
}

/// How texts came to be at another node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Way {
    Handed(Hop),
    LeftAt(NodeId),
}

struct Neighbour {
    shadows: Vec<Shadow>,
    heard_at: Instant,
    next_probe: Instant,
    is_down: bool,
    /// Since when it has been down, or had no route at all.
    silent_since: Option<Instant>,
    /// When it started again with texts waiting there, until a manifest shows that it still has its disk.
    started_at: Option<Instant>,
    /// Of the last manifest that was believed.
    salt: Option<(Instant, u8)>,
}

struct Shadow {
    bundle: Bundle,
    text: Fingerprint,
    handed_at: Instant,
    is_own: bool,
    is_listed: bool,
}

impl Neighbour {
    /// A store writes its clock down with each bundle, so one that has lost nothing resumes from the last handover or later.
    fn has_older_disk(&self, now: Instant, manifest: &Manifest) -> bool {
        let Some((start, (heard_at, salt))) = self.started_at.zip(self.salt) else { return false };
        let last = self.shadows.iter().map(|shadow| shadow.handed_at).filter(|&at| at < start).max();
        last.is_some_and(|last| manifest.uncounted_since(salt, now - heard_at) > start - last + CROSSING)
    }
}

impl Shadow {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.bundle.envelope.sealed.len()
    }
}

impl Shadows {
    /// Call it before the bundle is let go.
    pub fn keep<D: Disk>(&mut self, cx: &mut Context<D>, hop: Hop, key: Key, entry: &Entry) {
        if let Some(bundle) = cx.custody.peek(cx.now, key) {
            self.add(cx.now, Way::Handed(hop), entry, bundle);
            self.note_heard(cx.now, hop);
        }
    }

    /// For a text that is kept here for repair, as its sender had left it at that node.
    fn keep_brought<D: Disk>(&mut self, cx: &mut Context<D>, origin: NodeId, key: Key) {
        if let Some(entry) = cx.custody.index.get(key)
            && (entry.lane, entry.standing()) == (Lane::Receipt, Standing::Repair)
            && origin.index() < cx.routes.reach().len()
            && let Some(mut bundle) = cx.custody.peek(cx.now, key).filter(|it| it.age < OLDEST_BROUGHT)
        {
            // Only its app knows its age, which therefore earns it no earlier turn.
            bundle.route.deferral = Deferral::of(bundle.age + entry.deferral.duration());
            bundle.route.standing = Standing::Fresh;
            self.add(cx.now, Way::LeftAt(origin), &entry, bundle);
        }
    }

    fn add(&mut self, now: Instant, way: Way, entry: &Entry, mut bundle: Bundle) {
        if self.bytes >= MOST_BYTES {
            return;
        }
        // A slice would keep the store's whole buffer alive.
        bundle.envelope.sealed = Bytes::copy_from_slice(&bundle.envelope.sealed);
        let shadow = Shadow {
            bundle,
            text: entry.fingerprint,
            handed_at: now,
            is_own: entry.is_own(),
            is_listed: false,
        };
        self.bytes += shadow.bytes();
        let new = || Neighbour {
            shadows: Vec::new(),
            heard_at: now,
            next_probe: now,
            is_down: false,
            silent_since: None,
            started_at: None,
            salt: None,
        };
        self.neighbours.entry(way).or_insert_with(new).shadows.push(shadow);
        self.next_review.get_or_insert(now + REVIEW_EVERY);
    }

    /// `find` gives a new plan's hop for an old port and neighbour. With none, no manifest will come.
    pub fn renumbered(self, old: &Graph, find: impl Fn(PortId, NodeId) -> Option<Hop>) -> Self {
        let mut neighbours = BTreeMap::<_, Neighbour>::new();
        for (mut way, mut neighbour) in self.neighbours {
            if let Way::Handed(hop) = way {
                let peer = old.contact(hop).peer;
                way = find(hop.from, peer).map_or(Way::LeftAt(peer), Way::Handed);
            }
            neighbour.is_down &= matches!(way, Way::Handed(_));
            neighbour.shadows.extend(neighbours.remove(&way).into_iter().flat_map(|it| it.shadows));
            neighbours.insert(way, neighbour);
        }
        Self { neighbours, ..self }
    }

    pub fn note_heard(&mut self, now: Instant, hop: Hop) {
        if let Some(it) = self.neighbours.get_mut(&Way::Handed(hop)) {
            (it.heard_at, it.next_probe, it.silent_since) = (now, now, None);
        }
    }

    pub fn note_contact(&mut self, hop: Hop, state: ContactState) {
        if let Some(neighbour) = self.neighbours.get_mut(&Way::Handed(hop)) {
            neighbour.is_down = state == ContactState::Down;
        }
    }

    pub fn note_start(&mut self, now: Instant, hop: Hop) {
        let neighbour = self.neighbours.get_mut(&Way::Handed(hop));
        if let Some(neighbour) = neighbour.filter(|it| it.shadows.iter().any(|shadow| shadow.is_listed)) {
            neighbour.started_at = Some(now);
        }
    }

    pub fn hear(&mut self, now: Instant, hop: Hop, manifest: &Manifest) {
        let Some(neighbour) = self.neighbours.get_mut(&Way::Handed(hop)) else { return };
        if neighbour.has_older_disk(now, manifest) {
            return;
        }
        (neighbour.started_at, neighbour.salt) = (None, Some((now, manifest.salt)));
        neighbour.shadows.retain_mut(|shadow| {
            let may_hold = manifest.may_hold(shadow.text);
            shadow.is_listed |= may_hold == Some(true);
            may_hold != Some(false) || now - shadow.handed_at < CROSSING
        });
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_review
    }

    /// Returns the hops to probe.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) -> Vec<Hop> {
        let (now, mut probes) = (cx.now, Vec::new());
        for (origin, key) in std::mem::take(&mut cx.changes.brought) {
            self.keep_brought(cx, origin, key);
        }
        if self.next_review.take_if(|due| *due <= now).is_none() {
            return probes;
        }
        let unlisted_life = UNLISTED_LIVES[usize::from(cx.routes.quiet_since().is_none())];
        let first_probe = FIRST_PROBES[usize::from(dead_neighbours(cx) > 0)];
        self.neighbours.retain(|&way, it| {
            let (node, hop) = match way {
                Way::Handed(hop) => (cx.routes.graph().contact(hop).peer, Some(hop)),
                Way::LeftAt(node) => (node, None),
            };
            it.shadows.retain(|shadow| {
                now - shadow.handed_at < if shadow.is_listed { LISTED_LIFE } else { unlisted_life }
            });
            it.shadows.shrink_to(2 * it.shadows.len());
            let graph = cx.routes.graph().clone();
            let is_silent = !cx.routes.reaches(node)
                && (it.is_down || !cx.routes.has_route(now, node))
                && mates(&graph, node).all(|mate| !cx.routes.has_route(now, mate));
            it.silent_since = is_silent.then(|| it.silent_since.unwrap_or(now));
            // Mail that waits there for a phone is no reason to ask. Its owner will look for that node herself.
            let is_passing = |shadow: &Shadow| shadow.is_listed && shadow.bundle.route.target != node;
            // A modem with little duty may be silent for want of it.
            let thrift = hop.map_or(Duration::ZERO, |hop| thrift(cx.routes.graph(), hop.from));
            let patience = SILENCE.max(thrift / 2);
            if let Some(start) = it.started_at.filter(|&start| now - start >= patience) {
                it.shadows.retain(|shadow| shadow.handed_at >= start || !send_on(cx, shadow));
            }
            if it.silent_since.is_some_and(|since| now - since >= patience) {
                it.shadows.retain(|shadow| !send_on(cx, shadow));
            } else if !is_silent
                && it.next_probe.max(it.heard_at + thrift.max(first_probe)) <= now
                && it.shadows.iter().any(is_passing)
            {
                cx.tally.count("relays_probed");
                it.next_probe = now + (now - it.heard_at);
                probes.extend(hop);
            }
            !it.shadows.is_empty()
        });
        self.bytes = self.neighbours.values().flat_map(|it| &it.shadows).map(Shadow::bytes).sum();
        self.next_review = (!self.neighbours.is_empty()).then_some(now + REVIEW_EVERY);
        probes
    }
}

/// False if there is no room for it yet.
fn send_on<D: Disk>(cx: &mut Context<D>, shadow: &Shadow) -> bool {
    let bundle = Bundle { age: shadow.bundle.age + (cx.now - shadow.handed_at), ..shadow.bundle.clone() };
    let is_released = shadow.is_own && cx.custody.index.with_fingerprint(shadow.text).next().is_none();
    if is_released || bundle.age >= bundle.envelope.lifetime.duration() {
        return true;
    }
    let Some(key) = cx.take_in(bundle.clone()) else {
        cx.show_unstored(bundle);
        return false;
    };
    cx.custody.apply_at(key, Move::Defer(bundle.route.deferral));
    cx.tally.count("sent_for_relay");
    true
}
