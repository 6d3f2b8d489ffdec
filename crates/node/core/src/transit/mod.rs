//! A bundle's way between nodes.
//!
//! `targets` chooses its node, `forwarding` puts it in the router's queue for its next hop, and a carrier draws it from the
//! `backlog`. At the next node it comes in through `arrivals`. `refusals` holds back what a neighbour has no room for,
//! `passed` what a neighbour has only in memory, `crowding` the mail that this node has little room for, and
//! `standoffs` parts two nodes that wait on each other. `stuck` tells the operator of an emergency that can't leave.
//! After a hop by radio a text stays among the `shadows`, until the next node's `manifests` show that it has gone on.
//! One that has nobody behind it is sent in a `hurry`. An emergency with no way sets the router `seeking` one,
//! and one that has left by radio has `escorts`.

mod arrivals;
mod backlog;
mod crowding;
mod damage;
mod escorts;
mod forwarding;
mod hurry;
mod manifests;
mod passed;
mod refusals;
mod seeking;
mod shadows;
mod standoffs;
mod stuck;
mod targets;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Budget, Instant};
use harbor_carrier::{Carrier, Contact, ContactState, Due, Event, Ticket};
use harbor_region::NodeId;
use harbor_routing::{CONTROL_TOPIC, CarrierId, DATAGRAM_TOPIC, Graph, Hop, Journey, PortId};
use harbor_store::{Disk, Key};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::apps::Apps;
use crate::border::{Doubts, LastResort, Repeats, Rounds, Shares, Surplus, Ways};
use crate::context::Context;
use crate::custody::{Custody, Entry, Fingerprint};
use crate::whereabouts::Whereabouts;
use backlog::CarrierBacklog;
use crowding::Crowding;
use damage::Damage;
use escorts::Escorts;
use forwarding::Handed;
use hurry::Hurry;
use manifests::{Manifest, Manifests};
use passed::Passed;
use refusals::Refusals;
use seeking::Seeking;
use shadows::Shadows;
use standoffs::Standoffs;
pub use stuck::Stuck;
use stuck::Unmarked;

/// A second copy on the air buys seconds. A bundle that is older than this is short of duty, which copies only spend.
const HEDGING_AGE: Duration = Duration::from_secs(60);

/// A file that needs this long on its link starts again by a way that is so many times quicker. So little is lost if
/// it was nearly across.
const SLOW_CROSSING: Duration = Duration::from_secs(30);
const QUICKER_BY: u32 = 8;

/// The bundles that carriers have, each with its hop, what that leaves of its budget, and its place in the queue.
pub type InFlight = FxHashMap<Ticket, (Hop, Budget, Due)>;

#[derive(Default)]
pub struct Transit {
    /// The budgets of bundles that neighbours have handed over, until those are routed. One that is routed again, for
    /// something that has happened here since, starts with a full one.
    handed: FxHashMap<Key, Handed>,
    /// The places of those that a carrier has given back, until they are queued again.
    places: FxHashMap<Key, (Fingerprint, Due)>,
    in_flight: InFlight,
    /// The router's epoch when those were last reviewed.
    reviewed_epoch: u64,
    /// Files that have been taken off a slow link. The quick way may have no room, and they must get across in the end.
    hastened: FxHashSet<Fingerprint>,
    was_cut_off: bool,
    refusals: Refusals,
    passed: Passed,
    crowding: Crowding,
    damage: Damage,
    standoffs: Standoffs,
    shadows: Shadows,
    escorts: Escorts,
    manifests: Manifests,
    hurry: Hurry,
    seeking: Seeking,
    unmarked: Unmarked,
    ways: Ways,
    rounds: Rounds,
    last_resort: LastResort,
    shares: Shares,
    surplus: Surplus,
    doubts: Doubts,
    repeats: Repeats,
    /// Messages from neighbours for the node's driver.
    pub datagrams: VecDeque<Bytes>,
}

impl Transit {
    /// For a new plan, which voids every handover under way. What has been handed over still lies where it did.
    pub fn begin_anew(&mut self, me: NodeId, old: &Graph, new: &Graph) {
        // Channels may have been renamed and renumbered, so a hop is known again by the node at its end.
        let find = |port: PortId, peer: NodeId| {
            let radios = new.ports_of(me).iter().filter(|&&it| new.is_metered(it)).map(|&it| new.owner(it));
            let hops =
                radios.filter_map(|(carrier, segment)| new.hop(me, carrier, Contact { segment, peer }));
            hops.min_by_key(|hop| new.segment(hop.from).name != old.segment(port).name)
        };
        let Self { shadows, manifests, unmarked, rounds, seeking, damage, .. } = std::mem::take(self);
        (self.unmarked, self.rounds, self.seeking, self.damage) = (unmarked, rounds, seeking, damage);
        (self.shadows, self.manifests) = (shadows.renumbered(old, find), manifests.renumbered(find));
    }

    /// Gives the router its turn.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>, carriers: &mut [&mut dyn Carrier]) {
        let (now, graph) = (cx.now, cx.routes.graph().clone());
        cx.routes.handle_ailing(now, cx.custody.store_stats().failing);
        cx.routes.handle_crowded(now, self.crowding.review(now, cx.custody));
        self.damage.review(cx);
        self.seeking.review(cx);
        cx.routes.drive(now, |port| {
            let (carrier, segment) = graph.owner(port);
            carriers[carrier.index()].spent(now, segment)
        });
        if std::mem::replace(&mut self.reviewed_epoch, cx.routes.epoch()) != cx.routes.epoch() {
            self.recall(cx);
            self.escorts
                .review(cx, |hop| carriers[graph.owner(hop.from).0.index()].heard_at(graph.contact(hop)));
            self.ways.review(cx);
            self.unmarked.review(cx);
            if !std::mem::replace(&mut self.was_cut_off, cx.routes.is_cut_off()) && self.was_cut_off {
                carriers.iter_mut().for_each(|carrier| carrier.brace(now));
            }
        }
        self.surplus.review(cx, &mut self.in_flight);
        self.rounds.review(cx);
        self.manifests.review(cx);
        self.hurry.review(cx, &self.manifests);
        for hop in self.shadows.review(cx).into_iter().chain(std::iter::from_fn(|| cx.routes.poll_probe())) {
            carriers[graph.owner(hop.from).0.index()].probe(now, graph.contact(hop));
        }
    }

    /// Gives each carrier its turn. True if one has drawn on the node.
    pub fn send<D: Disk>(&mut self, cx: &mut Context<D>, carriers: &mut [&mut dyn Carrier]) -> bool {
        let (now, mut is_drawn_on) = (cx.now, false);
        for (id, carrier) in (0..).map(CarrierId).zip(carriers) {
            let mut backlog = CarrierBacklog::new(id, cx, &mut self.in_flight, &mut self.manifests);
            carrier.drive(now, &mut backlog);
            is_drawn_on |= backlog.is_drawn_on;
        }
        is_drawn_on
    }

    /// Acts on all that the carriers and the router have to say. True if there was anything.
    pub fn listen<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        whereabouts: &mut Whereabouts,
        carriers: &mut [&mut dyn Carrier],
    ) -> bool {
        let mut heard = false;
        for (id, carrier) in (0..).map(CarrierId).zip(carriers) {
            while let Some(event) = carrier.poll_event() {
                heard = true;
                self.handle(cx, apps, whereabouts, id, *carrier, event);
            }
        }
        for ticket in cx.routes.take_stranded() {
            heard = true;
            cx.custody.redeem(ticket).inspect(|&(key, _)| cx.custody.requeue(key));
        }
        heard
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.in_flight.keys().copied()
    }

    pub fn deadline(&self) -> Option<Instant> {
        [self.shadows.deadline(), self.manifests.deadline(), self.hurry.deadline(), self.rounds.next_review]
            .into_iter()
            .chain([self.seeking.deadline(), self.damage.deadline()])
            .flatten()
            .min()
    }

    pub fn shrink<D>(&mut self, now: Instant, custody: &Custody<D>) {
        self.refusals.shrink(now);
        self.passed.shrink(now);
        self.escorts.shrink(now);
        self.ways.shrink(now, custody);
        self.last_resort.shrink(now);
        self.rounds.shrink(now);
        self.standoffs.shrink(now);
        self.unmarked.shrink(custody);
        self.handed.retain(|_, handed| handed.pause.is_none_or(|(until, _)| now < until));
        self.handed.shrink_to(2 * self.handed.len());
        self.places.shrink_to(2 * self.places.len());
        self.in_flight.shrink_to(2 * self.in_flight.len());
    }

    fn handle<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        whereabouts: &mut Whereabouts,
        id: CarrierId,
        carrier: &mut dyn Carrier,
        event: Event,
    ) {
        let hop_of = |contact| cx.routes.graph().hop(cx.me, id, contact);
        match event {
            Event::Arrived { arrival, from, bundle } => {
                let came_by = hop_of(from).inspect(|&hop| self.shadows.note_heard(cx.now, hop));
                if let Some(verdict) = self.receive(cx, apps, whereabouts, (id, arrival), came_by, bundle) {
                    carrier.settle(cx.now, arrival, verdict);
                }
            }
            Event::Handed(ticket)
            | Event::Relayed(ticket)
            | Event::Passed(ticket)
            | Event::Returned(ticket)
            | Event::Refused(ticket) => self.end_handover(cx, apps, ticket, &event),
            Event::Changed(contact, state) => {
                let Some(hop) = hop_of(contact) else { return };
                self.shadows.note_contact(hop, state);
                if state == ContactState::Down {
                    cx.tally.count("contacts_lost");
                    self.passed.forget(hop);
                }
                if cx.routes.handle_contact(cx.now, hop, state) {
                    self.crowding.linked_at = cx.now;
                    whereabouts.greet(cx, contact.peer);
                }
            }
            Event::Attached(segment, works) => {
                let Some(port) = cx.routes.graph().port_on(cx.me, id, segment) else { return };
                let state = if works { ContactState::Up } else { ContactState::Down };
                cx.routes.handle_contact(cx.now, Hop { from: port, to: port }, state);
            }
            Event::Silent(contact) => {
                hop_of(contact).into_iter().for_each(|hop| cx.routes.handle_silence(hop))
            }
            Event::Weak(contact, steps) => {
                hop_of(contact).into_iter().for_each(|hop| cx.routes.handle_weakness(hop, steps))
            }
            Event::Started(contact) => {
                let Some(hop) = hop_of(contact) else { return };
                self.shadows.note_start(cx.now, hop);
                cx.routes.handle_start(cx.now, hop);
            }
            Event::Hearsay { .. } => {}
            Event::News { from, bytes } => {
                let (hop, graph) = (hop_of(from), cx.routes.graph());
                hop.inspect(|&hop| self.shadows.note_heard(cx.now, hop));
                let by_link = hop.filter(|hop| !graph.is_metered(hop.from)).and(bytes.split_first());
                match (by_link, hop) {
                    (Some((&CONTROL_TOPIC, body)), _) => whereabouts.hear_gossip(cx, from.peer, body),
                    (Some((&DATAGRAM_TOPIC, _)), _) => self.datagrams.push_back(bytes.slice(1..)),
                    (_, Some(hop)) if let Some(it) = Manifest::decode(&bytes) => {
                        self.shadows.hear(cx.now, hop, &it)
                    }
                    (_, Some(hop)) if cx.routes.handle_news(cx.now, hop, &bytes).is_ok() => {}
                    _ => cx.tally.drop("malformed_control"),
                }
            }
        }
    }

    /// Sends urgent bundles round a suspect hop and all round a dead one, takes any off the air that IP can carry again, and once takes a file
    /// off a slow link for a quick one. What the carrier was given is on its way, and may yet arrive.
    fn recall<D: Disk>(&mut self, cx: &mut Context<D>) {
        self.hastened.retain(|&file| cx.custody.index.with_fingerprint(file).next().is_some());
        self.in_flight.retain(|&ticket, &mut (hop, ..)| {
            let Some((key, entry)) = cx.custody.redeem(ticket) else { return false };
            let journey @ Journey { target, lane, .. } = journey(cx, key, &entry);
            let is_metered = cx.routes.graph().is_metered(hop.from);
            let may_hedge = !is_metered || entry.age(cx.custody.clock.second(cx.now)) < HEDGING_AGE;
            let has_cause = lane.is_urgent() && may_hedge && cx.routes.is_suspect(hop)
                || is_metered && cx.routes.reaches(target)
                || is_metered
                    && target.is_abroad()
                    && cx.routes.exit(cx.now, journey, entry.trail).is_some_and(|exit| exit.is_by_ip);
            let leaves = has_cause && cx.routes.route(cx.now, journey).is_some_and(|step| step.hop != hop)
                || cx.routes.is_out(hop)
                    && cx.routes.route(cx.now, journey).is_none_or(|step| step.hop != hop || step.is_blocked)
                || !is_metered
                    && has_quicker_way(cx, journey, hop)
                    && self.hastened.insert(entry.fingerprint);
            if leaves {
                cx.tally.count("hedged");
                cx.custody.requeue(key);
            }
            !leaves
        });
    }
}

fn has_quicker_way<D>(cx: &mut Context<D>, journey: Journey, link: Hop) -> bool {
    let bytes_per_s = cx.routes.graph().segment(link.from).bytes_per_s;
    let crossing = Duration::from_secs_f64(f64::from(journey.sealed_bytes) / bytes_per_s);
    crossing >= SLOW_CROSSING
        && cx.routes.route(cx.now, journey).is_some_and(|step| {
            step.hop != link
                && !step.is_blocked
                && step.metered_hops == 0
                && step.wait < crossing / QUICKER_BY
        })
}

pub fn journey<D: Disk>(cx: &Context<D>, key: Key, entry: &Entry) -> Journey {
    Journey {
        target: entry.course.target,
        lane: entry.lane,
        sealed_bytes: cx.custody.sealed_bytes(key, entry),
    }
}
