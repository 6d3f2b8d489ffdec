//! Stands between a node and a carrier, to add its [`Rider`]s' messages to the router's news and take them out again.

mod express;

use std::cell::RefCell;

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Kind, Lane};
use harbor_carrier::{
    Arrival, Backlog, Carrier, Contact, ContactState, Event, Parcel, Queue, SegmentId, Ticket, Urgency,
    Verdict,
};
use harbor_region::{NodeId, Region};
use harbor_routing::CarrierId;

pub use express::Express;

/// What waits for an idle segment leaves the last of the duty to mail.
const MOST_SPENT: f64 = 0.75;

/// What goes in turn has one second in so many.
const TURN_EVERY_S: u64 = 7;

/// A segment, named so that a new plan doesn't change it.
pub type Way = (CarrierId, SegmentId);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    As(Urgency),
    /// As prompt news, and before the node's own routine news, of which a link may have no end.
    Ahead,
    /// As routine news, and before the node's own for a fixed part of the time.
    InTurn,
    /// As routine news, but only while no emergency or text waits for the segment.
    WhenIdle,
}

impl Precedence {
    fn urgency(self) -> Urgency {
        match self {
            Self::As(urgency) => urgency,
            Self::Ahead => Urgency::Prompt,
            Self::InTurn | Self::WhenIdle => Urgency::Routine,
        }
    }
}

/// Something that spreads by the carriers' news.
pub trait Rider {
    /// The first byte of its messages.
    fn topic(&self) -> u8;

    /// Moves whenever its announcements have changed.
    fn revision(&self) -> u64;

    /// Names the segments on which it has something to say.
    fn announce(&self, carrier: CarrierId, add: &mut dyn FnMut(SegmentId, Precedence));

    /// It is also asked when other traffic is leaving, and then may not have its turn.
    fn message(&mut self, now: Instant, way: Way, most_bytes: usize, has_turn: bool) -> Option<Bytes>;

    /// False if the message is malformed.
    fn handle_message(&mut self, now: Instant, way: Way, from: NodeId, message: &[u8]) -> bool;

    /// A message of its topic from a revoked node.
    fn handle_hearsay(&mut self, _now: Instant, _way: Way, _from: NodeId, _message: &[u8]) {}

    fn handle_contact(&mut self, now: Instant, way: Way, state: ContactState);

    /// Something has come from this neighbour.
    fn handle_heard(&mut self, _now: Instant, _way: Way, _from: NodeId) {}

    /// Only one of a tap's riders may have any.
    fn express(&mut self) -> Option<&mut Express> {
        None
    }

    /// A message of its topic that was for this node alone.
    fn handle_express(&mut self, _now: Instant, _from: NodeId, _message: &[u8]) {}
}

/// It lasts for one drive of the node.
pub struct Tapped<'a, C> {
    pub carrier: &'a mut C,
    pub id: CarrierId,
    /// Of two with the same urgency, the first speaks first.
    pub riders: &'a [&'a RefCell<dyn Rider>],
    /// Riders hear nothing of its guests.
    pub region: &'a Region,
    pub now: Instant,
}

// A method that is left to its default would never reach the carrier.
#[deny(clippy::missing_trait_methods)]
impl<C: Carrier> Carrier for Tapped<'_, C> {
    fn drive(&mut self, now: Instant, backlog: &mut dyn Backlog) {
        let is_idle = |segment| {
            let is_ahead = |queue: &Queue| queue.contact.segment == segment && queue.lane <= Lane::Text;
            !backlog.queues().iter().any(is_ahead) && self.carrier.spent(now, segment) < MOST_SPENT
        };
        let turns = turns(self.riders, self.id, is_idle);
        let mut all = WithRiders {
            backlog,
            riders: self.riders,
            id: self.id,
            turns,
            announcements: Vec::new(),
            queues: Vec::new(),
        };
        all.merge();
        all.join();
        self.carrier.drive(now, &mut all);
    }

    fn poll_event(&mut self) -> Option<Event> {
        loop {
            let event = self.carrier.poll_event()?;
            if let Event::Arrived { from, .. } | Event::Changed(from, _) = event
                && self.region.is_guest(from.peer)
            {
                return Some(event);
            }
            let mut riders = self.riders.iter().map(|rider| rider.borrow_mut());
            if let Event::News { from, .. }
            | Event::Arrived { from, .. }
            | Event::Changed(from, ContactState::Up) = event
            {
                riders
                    .clone()
                    .for_each(|mut it| it.handle_heard(self.now, (self.id, from.segment), from.peer));
            }
            match &event {
                Event::News { from, bytes } => {
                    // A malformed one goes on to the node, which counts it.
                    if let Some(mut rider) = riders.find(|rider| bytes.first() == Some(&rider.topic()))
                        && rider.handle_message(self.now, (self.id, from.segment), from.peer, bytes)
                    {
                        continue;
                    }
                }
                &Event::Arrived { arrival, from, ref bundle } if bundle.envelope.kind == Kind::Note => {
                    let message = &bundle.envelope.sealed;
                    if let Some(mut rider) = riders.find(|rider| message.first() == Some(&rider.topic())) {
                        rider.handle_express(self.now, from.peer, message);
                        self.carrier.settle(self.now, arrival, Verdict::Kept);
                        continue;
                    }
                }
                &(Event::Handed(ticket)
                | Event::Passed(ticket)
                | Event::Returned(ticket)
                | Event::Refused(ticket))
                    if Express::owns(ticket) =>
                {
                    // The node makes nothing of this ticket, but drives the carrier again.
                    for mut rider in riders {
                        rider
                            .express()
                            .into_iter()
                            .for_each(|it| it.end_handover(ticket, matches!(event, Event::Handed(_))));
                    }
                }
                Event::Hearsay { from, bytes } => {
                    let mut own = riders.filter(|rider| bytes.first() == Some(&rider.topic()));
                    own.next().iter_mut().for_each(|it| {
                        it.handle_hearsay(self.now, (self.id, from.segment), from.peer, bytes)
                    });
                }
                &Event::Changed(contact, state) => {
                    for mut rider in riders {
                        rider.handle_contact(self.now, (self.id, contact.segment), state);
                        rider.express().into_iter().for_each(|it| it.handle_contact(self.id, contact, state));
                    }
                }
                _ => {}
            }
            return Some(event);
        }
    }

    fn settle(&mut self, now: Instant, arrival: Arrival, verdict: Verdict) {
        self.carrier.settle(now, arrival, verdict);
    }

    fn pass(&mut self, arrival: Arrival) -> bool {
        self.carrier.pass(arrival)
    }

    fn deadline(&self) -> Option<Instant> {
        self.carrier.deadline()
    }

    fn spent(&self, now: Instant, segment: SegmentId) -> f64 {
        self.carrier.spent(now, segment)
    }

    fn heard_at(&self, contact: Contact) -> Option<Instant> {
        self.carrier.heard_at(contact)
    }

    fn brace(&mut self, now: Instant) {
        self.carrier.brace(now);
    }

    fn probe(&mut self, now: Instant, contact: Contact) {
        self.carrier.probe(now, contact);
    }
}

/// A rider, by its place, may speak on a segment.
type Turn = (usize, SegmentId, Precedence);

fn turns(riders: &[&RefCell<dyn Rider>], id: CarrierId, is_idle: impl Fn(SegmentId) -> bool) -> Vec<Turn> {
    let mut turns = Vec::new();
    for (place, rider) in riders.iter().enumerate() {
        rider.borrow().announce(id, &mut |segment, precedence| {
            if precedence != Precedence::WhenIdle || is_idle(segment) {
                turns.push((place, segment, precedence));
            }
        });
    }
    turns
}

fn with_express<T>(riders: &[&RefCell<dyn Rider>], act: impl Fn(&mut Express) -> Option<T>) -> Option<T> {
    riders.iter().find_map(|rider| act(rider.borrow_mut().express()?))
}

struct WithRiders<'a> {
    backlog: &'a mut dyn Backlog,
    riders: &'a [&'a RefCell<dyn Rider>],
    id: CarrierId,
    turns: Vec<Turn>,
    /// Those and the node's, or none if there are none of those.
    announcements: Vec<(SegmentId, Urgency)>,
    /// The node's and the express messages', or none if there are none of those.
    queues: Vec<Queue>,
}

impl WithRiders<'_> {
    fn merge(&mut self) {
        self.announcements = self.turns.iter().map(|&(_, segment, it)| (segment, it.urgency())).collect();
        if !self.announcements.is_empty() {
            self.announcements.extend(self.backlog.announcements());
        }
    }

    fn join(&mut self) {
        self.queues =
            with_express(self.riders, |it| Some(it.join(self.id, self.backlog.queues()))).unwrap_or_default();
    }

    fn ask_riders(&self, now: Instant, segment: SegmentId, most_bytes: usize) -> Option<Bytes> {
        self.riders.iter().enumerate().find_map(|(place, rider)| {
            let has_turn = self.turns.iter().any(|turn| (turn.0, turn.1) == (place, segment));
            rider.borrow_mut().message(now, (self.id, segment), most_bytes, has_turn)
        })
    }
}

impl Backlog for WithRiders<'_> {
    fn queues(&self) -> &[Queue] {
        if self.queues.is_empty() { self.backlog.queues() } else { &self.queues }
    }

    fn revision(&self) -> u64 {
        self.backlog.revision() + self.riders.iter().map(|rider| rider.borrow().revision()).sum::<u64>()
    }

    fn take(&mut self, now: Instant, contact: Contact, lane: Lane, most_sealed_bytes: u32) -> Option<Parcel> {
        let parcel = self.backlog.take(now, contact, lane, most_sealed_bytes);
        if self.queues.is_empty() {
            return parcel;
        }
        let take = |express: &mut Express| express.take(self.id, contact, most_sealed_bytes);
        let parcel = parcel.or_else(|| (lane == Lane::Emergency).then(|| with_express(self.riders, take))?);
        self.join();
        parcel
    }

    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle> {
        match Express::owns(ticket) {
            true => with_express(self.riders, |express| express.load(ticket)),
            false => self.backlog.load(now, ticket),
        }
    }

    fn is_void(&self, ticket: Ticket) -> bool {
        !Express::owns(ticket) && self.backlog.is_void(ticket)
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        if self.announcements.is_empty() { self.backlog.announcements() } else { &self.announcements }
    }

    fn news(&mut self, now: Instant, segment: SegmentId, most_bytes: usize) -> Option<Bytes> {
        let is_pressing = |&(on, urgency): &(SegmentId, Urgency)| on == segment && urgency < Urgency::Routine;
        let goes_first = |precedence| match precedence {
            Precedence::InTurn if !(now - Instant::ZERO).as_secs().is_multiple_of(TURN_EVERY_S) => false,
            Precedence::Ahead | Precedence::InTurn => !self.backlog.announcements().iter().any(is_pressing),
            _ => precedence == Precedence::As(Urgency::Flash),
        };
        let news = if self.turns.iter().any(|turn| turn.1 == segment && goes_first(turn.2)) {
            self.ask_riders(now, segment, most_bytes).or_else(|| self.backlog.news(now, segment, most_bytes))
        } else {
            self.backlog.news(now, segment, most_bytes).or_else(|| self.ask_riders(now, segment, most_bytes))
        };
        if !self.turns.is_empty() {
            let had_turn = |segment| self.turns.iter().any(|turn| turn.1 == segment);
            self.turns = turns(self.riders, self.id, had_turn);
            self.merge();
        }
        news
    }
}
