//! Custody changing hands: bundles that come in from carriers, and carriers' word on those that left.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Route};
use harbor_carrier::{Arrival, Event, Verdict};
use harbor_region::NodeId;
use harbor_store::Disk;

use super::Ingress;
use super::searching::is_astray;
use crate::custody::Ack;
use crate::custody::Role;
use crate::transit::Turn;

/// Longer than any true path. A bundle that has made this many is caught in a passing loop.
const MAX_HOPS: u8 = 96;
/// A younger bundle may only have been caught while routes settled after a cut.
const LASTING_LOOP_AGE: Duration = Duration::from_secs(120);

/// It rests for an eighth of its age, within these limits, so a loop that lasts costs ever less.
const LOOP_RESTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(300)];

/// Until a foreign peer's copy is presumed lost.
const RELAYED_REST: Duration = Duration::from_secs(600);

impl<D: Disk> Turn<'_, D> {
    pub(crate) fn handle_carrier_event(&mut self, now: Instant, ingress: Ingress, event: Event) {
        let ticket = match event {
            Event::Arrived { arrival, from, bundle } => {
                return self.receive(now, ingress, arrival, from, bundle);
            }
            Event::Handed(ticket)
            | Event::Relayed(ticket)
            | Event::Returned(ticket)
            | Event::Refused(ticket) => ticket,
        };
        let Some((key, entry)) = self.custody.redeem(ticket) else { return };
        self.queues.land(key);
        match event {
            Event::Refused(_) => {
                self.queues.refusals.note(now, ingress, key, &entry);
                _ = self.custody.news.insert(entry.to);
            }
            Event::Returned(_) => self.queues.refusals.allow_try(now, &entry),
            Event::Handed(_) | Event::Relayed(_) if self.queues.refusals.end(&entry) => {
                _ = self.custody.news.insert(entry.to)
            }
            _ => {}
        }
        match event {
            Event::Returned(_) | Event::Refused(_) => {
                self.tally.count("returned");
                self.custody.send_on(key, entry.course.afresh());
            }
            Event::Relayed(_) if entry.role != Role::OwnMessage => self.custody.rest(now, key, RELAYED_REST),
            _ => {
                self.tally.count("forwarded");
                self.credit_first_copy(key, &entry);
                self.custody.let_go(now, key, &entry);
            }
        }
    }

    fn receive(
        &mut self,
        now: Instant,
        ingress: Ingress,
        arrival: Arrival,
        from: NodeId,
        mut bundle: Bundle,
    ) {
        let needless = if !bundle.envelope.is_within_limits() {
            Some("oversized")
        } else {
            (bundle.age >= bundle.envelope.lifetime.duration()).then_some("expired")
        };
        if let Some(reason) = needless {
            self.tally.drop(reason);
            return self.network.settle(now, ingress, arrival, Verdict::Kept);
        }
        if bundle.lane().is_urgent()
            && bundle.route.exit.is_some()
            && self.network.reaches(bundle.route.target)
        {
            // The sender has chosen the radio over a path that still looks whole from here.
            self.network.share_doubt(now);
        }
        let is_in_lasting_loop = bundle.route.hops >= MAX_HOPS && bundle.age >= LASTING_LOOP_AGE;
        let is_lost = is_in_lasting_loop || is_astray(ingress, &bundle);
        let home = bundle.envelope.to.home;
        if bundle.route.heir > 0 && bundle.route.target == self.id && self.plan.key(home).is_some() {
            self.network.hear_given_up(now, home);
        }
        if bundle.envelope.kind == Kind::Note
            && bundle.route.target == self.id
            && self.custody.can_acknowledge()
        {
            // It takes no room, as it may be all that can empty a store that is full of its resident's mail.
            let (apps, mut cx) = self.context(now);
            apps.whereabouts.open_note(&mut cx, &bundle.envelope);
            return self.custody.acknowledge(Ack::ToNode(ingress, arrival));
        }
        let rest = rest_for(&mut bundle.route, bundle.age);
        let seeks_window = ingress == Ingress::Link && !self.network.reaches(bundle.route.target);
        let (Route { target, exit, hops, .. }, to) = (bundle.route.clone(), bundle.envelope.to);
        if let Some((key, held)) =
            self.custody.find(bundle.envelope.id(), |held| held.course.target == target)
        {
            self.tally.count("duplicates");
            self.custody.adopt_hops(key, held, hops, self.network.reaches(target));
        }
        let link = self.network.router.routes().next_hop(exit.unwrap_or(target));
        let is_flowing = link.is_some_and(|link| self.is_flowing(link, bundle.lane()));
        let can_leave = || if target == self.id { self.apps.is_attended(to) } else { is_flowing };
        match self.custody.take_in(now, bundle, can_leave) {
            Some(key) => {
                self.tally.count("received");
                if seeks_window {
                    self.queues.came_from(key, from);
                }
                if is_lost {
                    self.start_search(key);
                }
                rest.inspect(|&rest| self.custody.rest(now, key, rest));
                self.custody.acknowledge(Ack::ToNode(ingress, arrival));
            }
            None => {
                self.tally.drop("pushed_back");
                self.network.settle(now, ingress, arrival, Verdict::Full);
            }
        }
    }
}

/// How long a bundle that has been going in circles should rest. It is never dropped for that.
fn rest_for(route: &mut Route, age: Duration) -> Option<Duration> {
    if route.hops >= MAX_HOPS {
        route.hops = 0;
        return Some((age / 8).clamp(LOOP_RESTS[0], LOOP_RESTS[1]));
    }
    None
}
