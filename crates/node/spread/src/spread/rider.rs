//! What the spread says to the carriers, and does with what they hear.

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::{ContactState, SegmentId, Urgency};
use harbor_region::NodeId;
use harbor_routing::CarrierId;
use harbor_tap::{Express, Precedence, Rider, Way};

use super::Spread;
use crate::air::{Air, Context};
use crate::fountain::Progress;
use crate::inquiry::Inquiry;
use crate::link::Link;
use crate::shelf::Rejection;
use crate::timeline::Mark;
use crate::wire::{Message, Symbol, TOPIC, Wanted};

impl Rider for Spread {
    fn topic(&self) -> u8 {
        TOPIC
    }

    fn revision(&self) -> u64 {
        self.revision + self.express.revision()
    }

    fn express(&mut self) -> Option<&mut Express> {
        Some(&mut self.express)
    }

    fn handle_express(&mut self, now: Instant, from: NodeId, bytes: &[u8]) {
        let Some(Message::Symbol(symbol)) = Message::decode(bytes) else { return };
        let id = symbol.id;
        self.deadline = Some(now);
        if !self.shelf.knows(id)
            && let Progress::Whole(bulletin) = self.assemblies.add(now, symbol)
        {
            self.assemblies.forget(id);
            let taken = self.shelf.take(now, bulletin);
            _ = self.pass_on(now, taken, None);
        }
        self.hear_holder(from, id);
    }

    fn announce(&self, carrier: CarrierId, add: &mut dyn FnMut(SegmentId, Precedence)) {
        let own = self.due.iter().filter(|((owner, _), _)| *owner == carrier);
        for &(way, urgency) in own {
            add(way.1, self.links.get(&way).map_or(Precedence::As(urgency), Link::precedence));
        }
    }

    fn message(&mut self, now: Instant, way: Way, most_bytes: usize, _: bool) -> Option<Bytes> {
        let timeline = &self.shelf.timeline;
        let is_due = |it: &&mut Inquiry| it.due_at(now, timeline).is_some_and(|at| at <= now);
        let is_pressed =
            self.airs.get(&way).is_some_and(|(_, air)| air.urgency(now, &self.shelf) == Some(Urgency::Flash));
        if let Some(inquiry) = self.inquiries.get_mut(&way).filter(is_due).filter(|_| !is_pressed)
            && let Some(bytes) =
                inquiry.message(now, timeline, &Vec::from_iter(self.shelf.wanted_marks(now)), most_bytes)
        {
            self.stats.other_air_bytes += if self.airs.contains_key(&way) { bytes.len() as u64 } else { 0 };
            self.review(now);
            return Some(bytes);
        }
        let message = match self.airs.get_mut(&way) {
            Some((port, air)) => {
                let (bytes, is_alert) = air.message(context!(self, now, *port), most_bytes)?;
                *if is_alert { &mut self.stats.alert_air_bytes } else { &mut self.stats.other_air_bytes } +=
                    bytes.len() as u64;
                bytes
            }
            None => self.links.get_mut(&way)?.message(now, &self.shelf)?,
        };
        self.review(now);
        Some(message)
    }

    fn handle_message(&mut self, now: Instant, way: Way, from: NodeId, bytes: &[u8]) -> bool {
        self.deadline = Some(now);
        let message = Message::decode(bytes);
        let is_stamped = matches!(message, Some(Message::StampedSummary(..)));
        if let Some(Message::StampedSummary(_, (run, age_s))) = message {
            self.hear_marks(now, way, from, &[], &[(Mark::Start(run), age_s)]);
        }
        match (message, self.airs.get_mut(&way), self.links.get_mut(&way)) {
            (None, ..) => return false,
            (Some(Message::Marks { asked, ages }), ..) => self.hear_marks(now, way, from, &asked, &ages),
            (Some(Message::Clock { unix_s, is_answer }), ..) => {
                self.hear_clock(now, way, from, unix_s, is_answer)
            }
            (Some(Message::Symbol(symbol)), ..) => return self.hear_symbol(now, way, from, symbol, false),
            (Some(Message::ReplacedSymbol(symbol)), ..) => {
                return self.hear_symbol(now, way, from, symbol, true);
            }
            (Some(Message::Summary(summary) | Message::StampedSummary(summary, _)), Some((port, air)), _) => {
                // With the same plan and nothing more, it has nothing that replaces them.
                let shelf = &mut self.shelf;
                if summary.plan == shelf.plans.serial() && summary.alerts.iter().all(|&id| shelf.knows(id)) {
                    shelf.reconsider(&summary.alerts);
                }
                air.hear_summary(context!(self, now, *port), from, &summary, is_stamped);
                summary.alerts.iter().for_each(|&id| self.hear_holder(from, id));
            }
            (Some(Message::Summary(summary) | Message::StampedSummary(summary, _)), _, Some(link)) => {
                link.hear_summary(now, &summary, &mut self.shelf)
            }
            (
                Some(Message::Request { holder, wanted: Wanted::PlanAfter(serial), .. }),
                Some((port, air)),
                _,
            ) if holder == from => air.rescue(context!(self, now, *port), serial),
            (Some(Message::Request { holder, wanted, symbols }), Some((port, air)), _) => {
                air.hear_request(context!(self, now, *port), holder, wanted, symbols)
            }
            _ => {}
        }
        true
    }

    /// The plan that revoked it may be a mistake, and the next may have no other way here. So a revoked node can
    /// offer a plan, but can't ask for anything, or stand for another sender. Any other is a live node that its plan has
    /// parted from this one, whatever the change was. `from` is this node if it has no number for the sender.
    fn handle_hearsay(&mut self, now: Instant, way: Way, from: NodeId, bytes: &[u8]) {
        self.deadline = Some(now);
        let region = &self.graph.plan().region;
        let is_revoked = region.node(from).revoked && !region.is_guest(from);
        let rescue = |air: &mut Air, cx: &mut Context, serial: Option<u64>| match serial {
            Some(serial) if !is_revoked => air.rescue(cx, serial),
            _ => air.rescue_if_renumbered(cx, serial),
        };
        match (Message::decode(bytes), self.airs.get_mut(&way)) {
            (Some(Message::Summary(summary) | Message::StampedSummary(summary, _)), Some((port, air))) => {
                air.ask_for_plan(context!(self, now, *port), from, &summary);
                rescue(air, context!(self, now, *port), summary.plan);
            }
            (Some(Message::Request { wanted: Wanted::PlanAfter(serial), .. }), Some((port, air))) => {
                rescue(air, context!(self, now, *port), Some(serial))
            }
            (Some(Message::Symbol(symbol)), _) if !self.shelf.knows(symbol.id) => {
                if let Progress::Whole(bulletin) = self.hearsay.add(now, symbol) {
                    let taken = self.shelf.take(now, bulletin);
                    _ = self.pass_on(now, taken, Some((way, from)));
                }
            }
            _ => {}
        }
    }

    fn handle_heard(&mut self, now: Instant, way: Way, from: NodeId) {
        if let Some((port, air)) = self.airs.get_mut(&way)
            && air.hear_from(context!(self, now, *port), from)
        {
            self.deadline = Some(now);
        }
    }

    fn handle_contact(&mut self, now: Instant, way: Way, state: ContactState) {
        let Some(port) = self.graph.port_on(self.me, way.0, way.1) else { return };
        if self.graph.is_metered(port) {
            return self.answered.extend((state == ContactState::Up).then_some(way));
        }
        let earlier = self.earlier_links.remove(&way);
        match state {
            ContactState::Up | ContactState::Suspect | ContactState::Foreign | ContactState::Unheard => {
                let is_new = !self.links.contains_key(&way);
                self.links.entry(way).or_insert_with(|| {
                    let mut link =
                        Link::greeting(now, matches!(state, ContactState::Foreign | ContactState::Unheard));
                    if self.shelf.clocks.own_s(now).is_some() {
                        link.tell_clock();
                    }
                    earlier.inspect(|earlier| link.carry_on(earlier));
                    link
                });
                if is_new {
                    self.inquire(now, way);
                }
            }
            ContactState::Down => _ = self.links.remove(&way),
        }
        self.deadline = Some(now);
    }
}

impl Spread {
    /// Only the later clock answers an answer, so two can't go on for ever.
    fn hear_clock(&mut self, now: Instant, way: Way, from: NodeId, unix_s: u32, is_answer: bool) {
        let is_behind = self.change_clocks(now, |clocks| clocks.hear(now, from, unix_s));
        let is_asked = !is_answer && self.shelf.clocks.is_ahead(from);
        if let Some((port, air)) = self.airs.get_mut(&way) {
            air.hear_clock(context!(self, now, *port), from, is_behind || is_asked);
        }
    }

    fn hear_symbol(
        &mut self,
        now: Instant,
        way: Way,
        from: NodeId,
        mut symbol: Symbol,
        is_replaced: bool,
    ) -> bool {
        symbol.is_age_whole &= !self.links.get(&way).is_some_and(Link::is_foreign);
        let (id, length) = (symbol.id, symbol.length as usize);
        if let Some((port, air)) = self.airs.get_mut(&way) {
            air.hear_symbol(context!(self, now, *port), from, id);
            self.hear_holder(from, id);
        }
        if !is_replaced {
            self.shelf.reconsider(&[id]);
        }
        if self.shelf.knows(id) {
            return true;
        }
        match (self.assemblies.add(now, symbol), self.airs.get_mut(&way)) {
            (Progress::Malformed, _) => return false,
            (Progress::Lacks(symbols), Some((port, air))) => {
                air.ask_for_rest(context!(self, now, *port), from, id, length, symbols)
            }
            (Progress::Lacks(_), None) => {}
            (Progress::Whole(bulletin), _) => {
                self.assemblies.forget(id);
                let due = if is_replaced { self.shelf.put_by(bulletin) } else { Some(bulletin) };
                let Some(bulletin) = due else { return true };
                let taken = self.shelf.take(now, bulletin);
                return self.pass_on(now, taken, Some((way, from))) != Err(Rejection::Damaged);
            }
        }
        true
    }
}
