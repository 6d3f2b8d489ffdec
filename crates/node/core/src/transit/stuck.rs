//! Whether an emergency can't leave this node, and why.

use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_bundle::{Call, Instant, Lane, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_routing::{Hindrance, Hop, Journey};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Transit;
use crate::context::Context;
use crate::custody::{Custody, Entry, Fingerprint, Place, Role, Stage};
use crate::remarks::{Bearer, Remarks};
use crate::whereabouts::addressing;

/// Radios find a dead node only when mail tries it, and word of that is back within this.
const NEWS_BY_AIR: Duration = Duration::from_secs(300);

/// The oldest of the emergencies that are late and have yet to leave. Those that were copied for a stick come last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stuck {
    pub count: u64,
    pub age_s: u64,
    /// The name of the node that it is bound for.
    pub target: String,
    /// In an operator's words, to follow "because".
    pub reason: String,
    pub hindrance: Hindrance,
}

impl Stuck {
    /// Nearly all emergencies cross the whole region in less, on any modem.
    pub(crate) const LATE: Duration = Duration::from_secs(30);

    /// The words that follow "because", for a [`Hindrance`]'s number.
    pub fn explain(number: u8) -> &'static str {
        let words = [
            "no link or radio leads there",
            "its neighbour refuses it, and may be full or have an older plan",
            "a modem has used up its duty",
            "a link is closed until its next window",
            "its neighbour has not answered",
            "no link or radio leads there, but it was copied for a stick, with no word since",
            "no link or radio leads there, but it was copied for a truck, with no word since",
        ];
        words.get(usize::from(number).wrapping_sub(1)).unwrap_or(&"of what its status says")
    }
}

/// This node's own emergencies that set out in a later lane, as they were demoted or handed in again. An heir that keeps one
/// can't tell it from the repair of one that has arrived, so their origin lists them until they have had a way for long enough.
#[derive(Default)]
pub struct Unmarked(FxHashMap<(Key, Fingerprint), Option<Arrival>>);

/// By when a bundle will have arrived, or its way be known to be cut.
#[derive(Clone, Copy)]
struct Arrival {
    due: Instant,
    is_fast: bool,
}

impl Unmarked {
    /// For a bundle that is about to be routed.
    pub fn note<D>(&mut self, cx: &mut Context<D>, key: Key, entry: &Entry) {
        if entry.is_own() && entry.is_first_emergency() && entry.lane != Lane::Emergency {
            self.0.entry((key, entry.fingerprint)).or_insert_with(|| arrival(cx, entry));
        }
    }

    /// After a change of routes.
    pub fn review<D>(&mut self, cx: &mut Context<D>) {
        self.0.retain(|&(key, whose), due| {
            let entry = cx.custody.index.get(key).filter(|it| it.fingerprint == whose);
            let entry = entry.filter(|_| due.is_none_or(|it| cx.now < it.due));
            let Some(entry) = entry else { return false };
            *due = arrival(cx, &entry).map(|new| due.filter(|old| old.is_fast == new.is_fast).unwrap_or(new));
            true
        });
    }

    pub fn shrink<D>(&mut self, custody: &Custody<D>) {
        self.0.retain(|&(key, whose), _| custody.index.get(key).is_some_and(|it| it.fingerprint == whose));
    }

    fn has_had_no_way(&self, key: Key, entry: &Entry) -> bool {
        self.0.get(&(key, entry.fingerprint)).is_some_and(Option::is_none)
    }
}

/// For a bundle that sets out now. `None` if it has no way.
fn arrival<D>(cx: &mut Context<D>, entry: &Entry) -> Option<Arrival> {
    match addressing::outlook(cx, entry.to) {
        Outlook::NoPath => None,
        Outlook::Fast => Some(Arrival { due: cx.now + Stuck::LATE, is_fast: true }),
        Outlook::Slow { wait, .. } => Some(Arrival { due: cx.now + NEWS_BY_AIR + wait, is_fast: false }),
    }
}

impl Transit {
    pub fn stuck<D: Disk>(&self, cx: &mut Context<D>, remarks: &Remarks) -> Option<Stuck> {
        if cx.custody.index.census().first_emergencies == 0 && self.unmarked.0.is_empty() {
            return None;
        }
        let second = cx.custody.clock.second(cx.now);
        let is_late = |(key, entry): &(Key, Entry)| {
            (entry.is_first_emergency() || self.unmarked.has_had_no_way(*key, entry))
                && entry.role != Role::Note
                && entry.age(second) >= Stuck::LATE
        };
        let keys = (0..cx.custody.index.end() as u32).map(Key);
        let held = keys.filter_map(|key| Some((key, cx.custody.index.get(key)?)));
        let (late, mut count) = (Vec::from_iter(held.filter(is_late)), 0);
        let stuck = late.into_iter().filter_map(|(key, entry)| {
            // A call goes on to another desk.
            let is_cut_off = self.unmarked.has_had_no_way(key, &entry) && !is_call(cx, key, entry.to);
            let target = awaited_node(cx, key, &entry).filter(|_| entry.is_first_emergency());
            let target = target.or(addressing::far_end(cx, entry.to, entry.to.home).filter(|_| is_cut_off))?;
            // Outside the emergencies' lane it yields to others, so a wait on an open way is no fault.
            let is_stuck =
                entry.lane == Lane::Emergency || self.hindrance(cx, &entry, target).0 != Hindrance::Silence;
            is_stuck.then_some((entry, key, target))
        });
        // One that may well have arrived by stick must not hide one that has no way at all.
        let urgency =
            |(entry, key, _): &(Entry, Key, _)| (!remarks.was_copied(*key, entry), entry.age(second));
        let (oldest, key, target) = stuck.inspect(|_| count += 1).max_by_key(urgency)?;
        let (mut hindrance, hop) = match self.ways.is_lost(cx, key, &oldest) {
            true => (Hindrance::NoWay, None),
            false => self.hindrance(cx, &oldest, target),
        };
        let (graph, nodes) = (cx.routes.graph(), &cx.routes.graph().plan().region.nodes);
        let name = |node: NodeId| nodes.get(node.index()).map_or("an unknown node", |node| &node.name);
        let way = hop
            .map(|hop| format!(" ({} on {})", name(graph.contact(hop).peer), graph.segment(hop.from).name));
        let mut reason = [Stuck::explain(hindrance as u8), &way.unwrap_or_default()].concat();
        if let Some((bearer, ago, is_exact)) = remarks.since_copy(cx.now, cx.custody, key, &oldest) {
            let (what, carried) = match bearer {
                Bearer::Stick => ("stick", Hindrance::Stick),
                Bearer::Truck => ("truck", Hindrance::Truck),
            };
            let (about, minutes) = (if is_exact { "" } else { "at least " }, ago.as_secs() / 60);
            reason +=
                &format!(", but it was copied for a {what} {about}{minutes} min ago, with no word since");
            hindrance = if hindrance == Hindrance::NoWay { carried } else { hindrance };
        }
        let target = match target.county().map(|code| graph.plan().region.county(code)) {
            None => name(target).into(),
            Some(Some(county)) => format!("a node of {}", county.name),
            Some(None) => "a county with which there is no treaty".into(),
        };
        Some(Stuck { count, age_s: oldest.age(second).as_secs(), target, reason, hindrance })
    }

    fn hindrance<D>(&self, cx: &mut Context<D>, entry: &Entry, target: NodeId) -> (Hindrance, Option<Hop>) {
        let journey = Journey { target, lane: Lane::Emergency, sealed_bytes: 0 };
        let hop = cx.routes.route(cx.now, journey).map(|step| step.hop);
        let hindrance = match hop {
            None => Hindrance::NoWay,
            Some(_) if self.refusals.is_refused(entry) => Hindrance::Refusal,
            Some(hop) => cx.routes.hindrance(hop),
        };
        (hindrance, hop)
    }
}

/// The node that a bundle waits to leave for. `None` if it waits only for a phone or a receipt.
fn awaited_node<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<NodeId> {
    match entry.place {
        Place::Parked(_) | Place::Leaving(_) => Some(entry.course.target),
        // A node that is cut off becomes the heir of every home beyond the cut, and keeps their mail as its own.
        Place::Mailbox | Place::Visiting(_)
            if entry.to.home != cx.me && entry.course.stage == Stage::Open =>
        {
            let is_repair = entry.tries > 0 || entry.standing() == Standing::Repair && !entry.is_own();
            (!is_repair).then_some(entry.to.home)
        }
        // A copy has gone on to another desk.
        Place::Mailbox | Place::Visiting(_) if entry.is_spare() || is_call(cx, key, entry.to) => None,
        // It is held for one who has moved, while there is no way to them.
        Place::Mailbox | Place::Visiting(_) => {
            let offers = cx.custody.offers();
            let (served, owed): (Vec<_>, Vec<_>) =
                cx.directory.claimants(entry.to).partition(|it| offers.has_served(key, it.id));
            let is_taken =
                offers.round(key).is_some_and(|it| it.placed) && served.iter().all(|it| it.at == cx.me);
            owed.into_iter().map(|it| it.at).find(|&at| !is_taken && !cx.routes.has_route(cx.now, at))
        }
        Place::Queued | Place::Kept(_) => None,
    }
}

pub(super) fn is_call<D: Disk>(cx: &mut Context<D>, key: Key, to: Mailbox) -> bool {
    cx.routes.graph().plan().region.desks.iter().any(|desk| Mailbox::of(desk) == to)
        && cx.custody.bundle(cx.now, key).is_some_and(|bundle| Call::of(&bundle.envelope).is_some())
}
