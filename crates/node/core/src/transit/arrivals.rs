//! Custody changing hands: bundles that come in from carriers, and carriers' word on those that left.

use std::time::Duration;

use harbor_bundle::{Bundle, Kind, Lane};
use harbor_carrier::{Arrival, Event, Ticket, Verdict};
use harbor_routing::{CarrierId, Hop, Journey};
use harbor_store::Disk;

use super::manifests::is_shadowed;
use super::refusals::SHORTEST_REST;
use super::standoffs::can_stand_off;
use super::{Handed, Transit};
use crate::apps::Apps;
use crate::border::{Border, note_passing};
use crate::context::Context;
use crate::custody::{Ack, Reason, Role};
use crate::whereabouts::{Whereabouts, standbys};

/// Until a foreign peer's copy is presumed lost.
const RELAYED_REST: Duration = Duration::from_secs(600);

impl Transit {
    pub(super) fn end_handover<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        ticket: Ticket,
        event: &Event,
    ) {
        let (hop, due) = self.in_flight.remove(&ticket).map(|(hop, _, due)| (hop, due)).unzip();
        let Some((key, entry)) = cx.custody.redeem(ticket) else { return };
        if let Some(hop) = hop
            && entry.needs_disk()
            && entry.lane != Lane::Bulk
        {
            cx.routes.handle_answer(cx.now, hop, matches!(event, Event::Handed(_) | Event::Relayed(_)));
        }
        match event {
            Event::Refused(_) => {
                self.refusals.note(cx.now, key, &entry);
                if let Some(hop) = hop.filter(|_| entry.lane.is_urgent()) {
                    cx.routes.handle_refusal(cx.now, hop, entry.marks.is_emergency());
                }
                cx.changes.mailboxes.insert(entry.to);
            }
            Event::Passed(_) => {
                cx.tally.count("held_for_failing_neighbour");
                cx.changes.mailboxes.extend(self.refusals.end(&entry).then_some(entry.to));
                hop.inspect(|&hop| self.passed.note(cx, key, &entry, hop));
                return cx.custody.rest(cx.now, key, SHORTEST_REST);
            }
            // It was ahead of the rest of that second, and its new ticket would put it behind them.
            Event::Returned(_) => self
                .places
                .extend(due.map(|due| (key, (entry.fingerprint, due.minus(Duration::from_secs(1)))))),
            _ => {
                cx.changes.mailboxes.extend(self.refusals.end(&entry).then_some(entry.to));
                if matches!(event, Event::Relayed(_)) && entry.role != Role::OwnMessage {
                    return cx.custody.rest(cx.now, key, RELAYED_REST);
                }
                cx.tally.count("forwarded");
                if let Some(hop) = hop.filter(|hop| cx.routes.graph().is_metered(hop.from)) {
                    self.escorts.note_handed(cx, hop, key, &entry);
                }
                let graph = cx.routes.graph();
                if let Some(hop) = hop.filter(|hop| {
                    graph.is_metered(hop.from) && is_shadowed(graph, graph.contact(*hop).peer, &entry)
                }) {
                    self.shadows.keep(cx, hop, key, &entry);
                }
                if !self.ways.windows.keeps(cx, key, &entry, hop)
                    && self.doubts.send_again(cx, key, &entry).is_none()
                {
                    match standbys::is_wanted(cx, key, &entry) {
                        true => apps.keep_aside(cx, entry.tag(key)),
                        false => cx.custody.let_go(cx.now, key, &entry, Reason::Handed),
                    }
                }
                return;
            }
        }
        cx.tally.count("returned");
        cx.custody.requeue(key);
    }

    /// Gives the verdict, unless that must wait for the disk.
    pub(super) fn receive<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        whereabouts: &mut Whereabouts,
        (carrier, arrival): (CarrierId, Arrival),
        came_by: Option<Hop>,
        mut bundle: Bundle,
    ) -> Option<Verdict> {
        let border = came_by.and_then(|hop| Border::of(cx.routes.graph(), hop));
        if border.is_some_and(|border| !border.import(cx.routes.graph(), &mut bundle)) {
            cx.tally.drop("not_for_borders");
            return Some(Verdict::Kept);
        }
        let (now, target, to) = (cx.now, bundle.route.target, bundle.envelope.to);
        let is_expired = bundle.age >= bundle.envelope.lifetime.duration();
        if is_expired || !bundle.envelope.is_within_limits() {
            cx.tally.drop(if is_expired { "expired" } else { "oversized" });
            return Some(Verdict::Kept);
        }
        if cx.custody.is_called_off(&bundle) {
            cx.tally.drop("called_off");
            return Some(Verdict::Kept);
        }
        if let Some(verdict) = border.and_then(|border| self.shares.turn_away(cx, border, &bundle)) {
            cx.tally.drop(if verdict == Verdict::Full { "pushed_back" } else { "repeated_roll" });
            return Some(verdict);
        }
        if let Some(hop) = came_by {
            cx.routes.handle_arrival(now, hop.from, bundle.route.overland);
        }
        // A radio holds its channel until the answer, and a window may close before it.
        if came_by.is_some_and(|hop| cx.routes.graph().is_metered(hop.from)) {
            cx.custody.store_mut().rush();
        }
        let is_hurried = bundle.envelope.kind != Kind::Receipt
            || came_by
                .is_none_or(|hop| cx.routes.graph().is_metered(hop.from) || cx.routes.graph().has_windows());
        if bundle.envelope.kind == Kind::Note && target == cx.me && cx.custody.can_acknowledge() {
            // It takes no room, as it may be all that can empty a store that is full of its resident's mail.
            if whereabouts.open_note(cx, &bundle) {
                cx.custody.take_in(now, bundle, || true);
            }
            cx.custody.acknowledge(Ack::ToNode(carrier, arrival));
        } else {
            if bundle.envelope.kind == Kind::Note {
                note_passing(cx, &bundle.envelope);
            }
            let charge = border.and_then(|border| self.shares.stamp(cx, border, &mut bundle));
            if charge.is_some() && self.repeats.has_taken(now, &bundle) {
                cx.tally.drop("repeated_roll");
                return Some(Verdict::Kept);
            }
            let sealed_bytes = bundle.envelope.sealed.len() as u32;
            let journey = Journey { target, lane: bundle.lane(), sealed_bytes };
            let may_stand_off = target != cx.me && can_stand_off(bundle.envelope.kind);
            if may_stand_off && self.standoffs.bars(cx, journey) {
                cx.tally.drop("pushed_back");
                return Some(Verdict::Full);
            }
            let link = came_by.filter(|hop| may_stand_off && !cx.routes.graph().is_metered(hop.from));
            let peer = link.map(|hop| cx.routes.graph().contact(hop).peer);
            let is_backed_up = match target == cx.me {
                true => bundle.envelope.kind != Kind::Emergency && cx.is_backed_up(to, sealed_bytes),
                false => self.has_file_ahead(cx, journey),
            };
            let (held, budget) = (cx.custody.index.len(), bundle.route.budget);
            let would_stay = bundle.envelope.kind == Kind::Normal
                && !cx.custody.leaves_room_to_pass(&bundle)
                && self.refusals.is_full_towards(target);
            let taken = match (is_backed_up, would_stay) {
                (true, _) => None,
                (_, true) => cx.custody.take_in(now, bundle.clone(), || false),
                _ => cx.take_in(bundle.clone()),
            };
            let Some(key) = taken else {
                if target == cx.me && apps.close_preview(cx, &bundle) {
                    cx.tally.count("taken_unstored");
                    return Some(Verdict::Kept);
                }
                if target != cx.me {
                    self.crowding.note_refusal(now, sealed_bytes.into());
                }
                if target != cx.me && bundle.envelope.kind == Kind::Bulk {
                    cx.custody.send_kept_copy(&bundle, |held| self.refusals.is_refused(held));
                }
                peer.inspect(|&peer| self.standoffs.note_refusal(now, peer, sealed_bytes));
                self.ways.windows.make_room(cx);
                if cx.show_unstored(bundle) {
                    charge.into_iter().for_each(|charge| self.shares.charge(charge));
                }
                cx.tally.drop("pushed_back");
                return Some(Verdict::Full);
            };
            self.doubts.note_arrival(cx, &bundle);
            cx.custody.index.get(key).inspect(|entry| self.ways.windows.note_arrival(key, entry));
            if let Some(charge) = charge {
                self.shares.charge(charge);
                self.repeats.note_taken(now, &bundle);
            }
            peer.inspect(|&peer| self.standoffs.note_taken(now, peer, sealed_bytes));
            cx.tally.count(if cx.custody.index.len() > held { "received" } else { "duplicates" });
            if let Some(hop) =
                came_by.filter(|hop| border.is_none() && cx.routes.graph().is_metered(hop.from))
                && let Some(entry) =
                    cx.custody.index.get(key).filter(|it| is_shadowed(cx.routes.graph(), cx.me, it))
            {
                self.manifests.note_arrival(
                    now,
                    (hop.from, cx.routes.graph().contact(hop).peer),
                    key,
                    entry.fingerprint,
                );
            }
            self.handed.extend(came_by.map(|hop| (key, Handed { port: hop.from, budget, pause: None })));
            cx.custody.acknowledge_arrival((carrier, arrival), key, is_hurried);
        }
        None
    }
}
