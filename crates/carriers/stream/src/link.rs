//! One link through its sessions: its state, and when to dial it.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Arrival, Backlog, ContactState, Event, Verdict};

use crate::neighbour::Neighbour;
use crate::outbox::Outbox;
use crate::outlet::Parcels;
use crate::pace::{self, TICK};
use crate::remnants::Remnants;
use crate::session::Session;
use crate::stray::Stray;
use crate::wire::tcpcl::KEEPALIVE_MESSAGE;
use crate::{Fault, Output};

/// A session that ends sooner than this is a flap. Each flap floods the region with link state.
const STEADY: Duration = Duration::from_secs(10);
/// The wait before dialling, by the number of flaps in a row. A reboot or two costs nothing.
const HOLD_DOWN_S: [u64; 7] = [0, 0, 0, 1, 2, 4, 8];

/// A restart replaces a live session once. Two machines with one key do so again after each hold-down.
const RIVAL_TAKEOVERS: u32 = 4;
const RIVAL_PAUSE: Duration = Duration::from_secs(20);

/// Of bundles that have come by another session. Past it they are lost, as a relay may lose any.
const MOST_STRAY_BYTES: usize = 16 << 20;

/// Between dials of a revoked neighbour, which has probably gone for good.
const REVOKED_PAUSE: Duration = Duration::from_secs(15);

const AT_ONCE: Option<Instant> = Some(Instant::ZERO);

pub struct Link {
    pub neighbour: Neighbour,
    pub session: Option<Box<Session>>,
    pub remnants: Remnants,
    pub parcels: Parcels,
    pub state: ContactState,
    /// When [`Link::drive`] next has work, besides the heartbeat.
    pub due: Option<Instant>,
    /// What a foreign relay has brought by another link's session, until this one's takes it, and how many bytes.
    strays: (Vec<Stray>, usize),
    up_since: Instant,
    flaps: usize,
    /// The last session ended with a file under way.
    starts_small: bool,
    /// How often in a row a new session has replaced a live one, and when last.
    takeovers: (u32, Instant),
    held_until: Instant,
    /// No tick before these sends a dial, or a heartbeat.
    next_dial: Instant,
    next_beat: Instant,
    /// Until then a heartbeat goes only to a peer that may be waiting for an answer.
    rests_until: Instant,
}

impl Link {
    pub fn new(neighbour: Neighbour) -> Self {
        let (up_since, held_until) = (Instant::ZERO, Instant::ZERO);
        Self {
            neighbour,
            session: None,
            remnants: Remnants::default(),
            parcels: Parcels::default(),
            state: ContactState::Down,
            due: None,
            strays: Default::default(),
            up_since,
            flaps: 0,
            starts_small: false,
            takeovers: (0, Instant::ZERO),
            held_until,
            next_dial: Instant::ZERO,
            next_beat: Instant::ZERO,
            rests_until: Instant::ZERO,
        }
    }

    pub fn begin(&mut self, now: Instant, mut session: Session, outbox: &mut Outbox) {
        if self.session.is_some() {
            self.takeovers = (self.recent_takeovers(now).saturating_add(1), now);
        }
        self.end(now, Fault::Replaced, outbox);
        if self.starts_small {
            session.sender.start_small();
        }
        (self.session, self.up_since, self.due) = (Some(Box::new(session)), now, AT_ONCE);
        self.rests_until = now;
        self.change(if self.neighbour.is_foreign { ContactState::Foreign } else { ContactState::Up }, outbox);
    }

    pub fn end(&mut self, now: Instant, fault: Fault, outbox: &mut Outbox) {
        let Some(session) = self.session.take() else { return };
        self.due = None;
        self.change(ContactState::Down, outbox);
        self.starts_small = session.sender.has_file_under_way();
        outbox.of_session(session.is_outlet, |outbox| session.end(fault, outbox));
        self.remnants.end_session();
        self.parcels = Parcels::default();
        // A planned call may be that short, and has no second to spare.
        let is_flap = now - self.up_since < STEADY && self.neighbour.spec.window.is_none();
        self.flaps = if is_flap { (self.flaps + 1).min(HOLD_DOWN_S.len() - 1) } else { 0 };
        self.held_until = now + Duration::from_secs(HOLD_DOWN_S[self.flaps]);
        if fault != Fault::Replaced {
            self.dial(now, outbox);
        }
    }

    pub fn has_rival_peers(&self, now: Instant) -> bool {
        self.recent_takeovers(now) >= RIVAL_TAKEOVERS
    }

    fn recent_takeovers(&self, now: Instant) -> u32 {
        let (count, last) = self.takeovers;
        if now - last <= RIVAL_PAUSE { count } else { 0 }
    }

    pub fn redial(&mut self, now: Instant, outbox: &mut Outbox) {
        if now >= self.next_dial {
            self.dial(now, outbox);
        }
    }

    fn dial(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.neighbour.we_dial() && now >= self.held_until {
            let least = if self.neighbour.is_revoked() { REVOKED_PAUSE } else { Duration::ZERO };
            self.next_dial = tick_after(now, pace::dial_interval(&self.neighbour.spec).max(least));
            outbox.outputs.push_back(Output::Dial(self.neighbour.link));
        }
    }

    /// The backlog has something for it.
    pub fn wake(&mut self) {
        self.due = self.session.as_ref().and(AT_ONCE);
    }

    pub fn settle(&mut self, arrival: Arrival, verdict: Option<Verdict>) {
        if self.session.as_mut().is_some_and(|session| session.receiver.settle(arrival, verdict)) {
            self.due = AT_ONCE;
        }
    }

    /// The heartbeat follows a drive, so that it never comes ahead of the dialler's proof.
    pub fn beat(&mut self, now: Instant, grace_s: u8, backlog: &mut dyn Backlog, outbox: &mut Outbox) {
        self.session.iter_mut().for_each(|session| session.ask_grace(grace_s));
        self.drive(now, backlog, outbox);
        if let Some(session) = &mut self.session {
            session.sender.shrink();
            session.receiver.shrink();
            if now >= self.next_beat && (session.take_expectation() || now >= self.rests_until) {
                self.next_beat = tick_after(now, pace::heartbeat(&self.neighbour.spec));
                self.rests_until =
                    tick_after(now, pace::heartbeat(&self.neighbour.spec) + self.neighbour.rest());
                outbox.write(session.connection, KEEPALIVE_MESSAGE);
            }
        }
    }

    pub fn receive(&mut self, now: Instant, bytes: &[u8], outbox: &mut Outbox) {
        let Some(session) = &mut self.session else { return };
        match outbox.of_session(session.is_outlet, |outbox| {
            session.receive(now, bytes, &self.neighbour, &mut self.remnants, outbox)
        }) {
            Ok(has_work) if has_work || self.state == ContactState::Suspect => self.due = AT_ONCE,
            Ok(_) => {}
            Err(fault) => self.end(now, fault, outbox),
        }
    }

    pub fn take_stray(&mut self, stray: Stray) {
        if self.strays.1 < MOST_STRAY_BYTES {
            self.strays.1 += stray.bundle().len();
            self.strays.0.push(stray);
        }
        self.wake();
    }

    pub fn drive(&mut self, now: Instant, backlog: &mut dyn Backlog, outbox: &mut Outbox) {
        let Some(session) = &mut self.session else { return };
        for stray in std::mem::take(&mut self.strays).0 {
            session.receive_stray(now, &stray, &self.neighbour, &mut self.remnants, outbox);
        }
        let backlog = if session.is_outlet { &mut self.parcels } else { backlog };
        match outbox.of_session(session.is_outlet, |outbox| {
            session.drive(now, &self.neighbour, &mut self.remnants, backlog, outbox)
        }) {
            Ok((state, due)) => {
                self.due = due;
                self.change(state, outbox);
            }
            Err(fault) => self.end(now, fault, outbox),
        }
    }

    /// Since when it has been an outlet for this node's mail.
    pub fn outlet_since(&self) -> Option<Instant> {
        let is_outlet = self.session.as_ref().is_some_and(|session| session.is_outlet);
        (is_outlet && !self.neighbour.is_revoked()).then_some(self.up_since)
    }

    /// An outlet stays down for all but what is surrendered.
    fn change(&mut self, to: ContactState, outbox: &mut Outbox) {
        if self.session.as_ref().is_none_or(|session| !session.is_outlet)
            && std::mem::replace(&mut self.state, to) != to
        {
            outbox.events.push_back(self.report());
        }
    }

    pub fn report(&self) -> Event {
        Event::Changed(self.neighbour.contact(), self.state)
    }
}

/// A moment shortly before the tick that comes `span` from now, as ticks are not exact.
fn tick_after(now: Instant, span: Duration) -> Instant {
    if span > TICK { now + (span - TICK / 2) } else { now }
}
