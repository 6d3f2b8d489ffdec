//! One link through its sessions: its state, and when to dial it.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_carrier::{Arrival, Parcel, Shelf, Verdict};

use crate::neighbour::Neighbour;
use crate::outbox::Outbox;
use crate::remnants::Remnants;
use crate::session::Session;
use crate::wire::tcpcl::KEEPALIVE_MESSAGE;
use crate::{Fault, LinkEvent, LinkState, Output};

/// A session that ends sooner than this is a flap. Each flap floods the region with link state.
const STEADY: Duration = Duration::from_secs(10);
/// The wait before dialling, by the number of flaps in a row. A reboot or two costs nothing.
const HOLD_DOWN_S: [u64; 7] = [0, 0, 0, 1, 2, 4, 8];

const AT_ONCE: Option<Instant> = Some(Instant::ZERO);

pub struct Link {
    pub neighbour: Neighbour,
    pub session: Option<Box<Session>>,
    pub remnants: Remnants,
    pub state: LinkState,
    /// When [`Link::drive`] next has work, besides the heartbeat.
    pub due: Option<Instant>,
    up_since: Instant,
    flaps: usize,
    held_until: Instant,
}

impl Link {
    pub fn new(neighbour: Neighbour) -> Self {
        let (up_since, held_until) = (Instant::ZERO, Instant::ZERO);
        Self {
            neighbour,
            session: None,
            remnants: Remnants::default(),
            state: LinkState::Down,
            due: None,
            up_since,
            flaps: 0,
            held_until,
        }
    }

    pub fn begin(&mut self, now: Instant, session: Session, outbox: &mut Outbox) {
        self.end(now, Fault::Replaced, outbox);
        (self.session, self.up_since, self.due) = (Some(Box::new(session)), now, AT_ONCE);
        self.change(LinkState::Up, outbox);
    }

    pub fn end(&mut self, now: Instant, fault: Fault, outbox: &mut Outbox) {
        let Some(session) = self.session.take() else { return };
        self.due = None;
        self.change(LinkState::Down, outbox);
        session.end(fault, outbox);
        self.remnants.end_session();
        // A planned call may be that short, and has no second to spare.
        let is_flap = now - self.up_since < STEADY && self.neighbour.spec.window.is_none();
        self.flaps = if is_flap { (self.flaps + 1).min(HOLD_DOWN_S.len() - 1) } else { 0 };
        self.held_until = now + Duration::from_secs(HOLD_DOWN_S[self.flaps]);
        if fault != Fault::Replaced {
            self.dial(now, outbox);
        }
    }

    pub fn dial(&self, now: Instant, outbox: &mut Outbox) {
        if self.neighbour.we_dial() && now >= self.held_until {
            outbox.outputs.push_back(Output::Dial(self.neighbour.link));
        }
    }

    /// False if the link is down or the lane has no room.
    pub fn offer(&mut self, parcel: Parcel) -> bool {
        let Some(session) = self.session.as_mut().filter(|session| session.sender.room(parcel.lane) > 0)
        else {
            return false;
        };
        session.sender.offer(parcel);
        self.due = AT_ONCE;
        true
    }

    pub fn offer_control(&mut self, message: Bytes) {
        if let Some(session) = &mut self.session {
            session.sender.control.push(message);
            self.due = AT_ONCE;
        }
    }

    pub fn settle(&mut self, arrival: Arrival, verdict: Verdict) {
        if self.session.as_mut().is_some_and(|session| session.receiver.settle(arrival, verdict)) {
            self.due = AT_ONCE;
        }
    }

    /// The heartbeat follows a drive, so that it never comes ahead of the dialler's proof.
    pub fn beat(&mut self, now: Instant, shelf: &mut dyn Shelf, outbox: &mut Outbox) {
        self.drive(now, shelf, outbox);
        if let Some(session) = &mut self.session {
            session.sender.shrink();
            session.receiver.shrink();
            outbox.write(session.connection, KEEPALIVE_MESSAGE);
        }
    }

    pub fn receive(&mut self, now: Instant, bytes: &[u8], outbox: &mut Outbox) {
        let Some(session) = &mut self.session else { return };
        match session.receive(now, bytes, &self.neighbour, &mut self.remnants, outbox) {
            Ok(has_work) if has_work || self.state == LinkState::Suspect => self.due = AT_ONCE,
            Ok(_) => {}
            Err(fault) => self.end(now, fault, outbox),
        }
    }

    pub fn drive(&mut self, now: Instant, shelf: &mut dyn Shelf, outbox: &mut Outbox) {
        let Some(session) = &mut self.session else { return };
        match session.drive(now, &self.neighbour, &mut self.remnants, shelf, outbox) {
            Ok((state, due)) => {
                self.due = due;
                self.change(state, outbox);
            }
            Err(fault) => self.end(now, fault, outbox),
        }
    }

    fn change(&mut self, to: LinkState, outbox: &mut Outbox) {
        let from = std::mem::replace(&mut self.state, to);
        if from != to {
            outbox.link_events.push_back(LinkEvent::Changed { link: self.neighbour.link, from, to });
        }
    }
}
