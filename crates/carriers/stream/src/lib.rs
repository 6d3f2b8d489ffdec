//! The IP carrier: BPv7 over TCPCLv4, with authenticated custody.
//!
//! A connection starts as a `handshake`, and becomes the `session` of one `link`. The session's
//! sender loads a bundle and writes it in the `wire` format. The neighbour's receiver hands it to
//! its node and, once it is on disk, returns a custody mark. A large bundle comes in pieces, which
//! gather in the link's `remnants` over as many sessions as it takes. This file only finds the link or
//! the handshake that each call is for, and keeps the tick that they all share.

mod fault;
mod handshake;
mod io;
mod keeping;
mod lag;
mod link;
mod neighbour;
mod outbox;
mod outlet;
mod pace;
mod remnants;
mod segments;
mod session;
mod stray;
mod wire;

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Arrival, Backlog, Carrier, ContactState, Event, Verdict};
use harbor_region::{LinkId, NodeId, NodeKeys, Plan};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use fault::Fault;
use handshake::{Credentials, Handshake};
pub use io::{Connection, Input, LARGEST_CONTROL_BYTES, Output};
use keeping::Keeping;
use lag::Lag;
use link::Link;
pub use neighbour::Foreign;
use neighbour::Neighbour;
use outbox::{Outbox, shrink_if_empty};
use pace::TICK;
pub use pace::dial_timeout;
pub use segments::segments;
use session::{Session, SignedPlan, Terms};
use stray::Stray;
pub use wire::VERSION as WIRE_VERSION;

/// Past this many accepted connections that have proven nothing, the oldest makes way.
const MOST_UNPROVEN: usize = 256;

/// Every IP link of one node.
pub struct Streams {
    id: NodeId,
    credentials: Credentials,
    links: Vec<Link>,
    /// Oldest first.
    handshakes: Vec<Handshake>,
    /// Every heartbeat and dial happens on this tick, so an idle node wakes once a second.
    next_tick: Instant,
    lag: Lag,
    last_serial: u16,
    /// The backlog's revision when it was last looked over.
    revision: Option<u64>,
    outbox: Outbox,
    keeping: Keeping,
}

impl Streams {
    /// `seed` makes the handshakes' nonces, so it must be new at every boot.
    pub fn new(
        plan: &Plan,
        foreign: Foreign,
        id: NodeId,
        keys: NodeKeys,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        Self {
            id,
            credentials: Credentials { public: keys.public(), keys, rng: ChaCha20Rng::from_seed(seed) },
            links: Neighbour::all(plan, id, foreign).map(Link::new).collect(),
            handshakes: Vec::new(),
            next_tick: now,
            lag: Lag::default(),
            last_serial: 0,
            revision: None,
            outbox: Outbox::default(),
            keeping: Keeping::default(),
        }
    }

    /// Ends the sessions of links that have changed or whose peer is revoked. It keeps the rest, and
    /// reports them afresh for the node's new router.
    pub fn set_plan(&mut self, now: Instant, plan: &Plan, foreign: Foreign) {
        self.fail_handshakes(Fault::Replaced, |_| true);
        let mut old = std::mem::take(&mut self.links);
        for neighbour in Neighbour::all(plan, self.id, foreign) {
            let same = old.iter().position(|link| link.neighbour.is_same(&neighbour));
            self.links.push(same.map_or_else(|| Link::new(neighbour), |place| old.remove(place)));
        }
        for link in &mut old {
            link.end(now, Fault::Replaced, &mut self.outbox);
        }
        self.outbox.events.retain(|event| !matches!(event, Event::Changed(..)));
        self.outbox
            .events
            .extend(self.links.iter().filter(|link| !link.neighbour.is_revoked()).map(Link::report));
        self.outbox.other_versions.clear();
        self.revision = None;
    }

    /// The plan that the node runs, for a neighbour beyond a foreign relay that has missed it and so has the wrong keys.
    pub fn set_signed_plan(&mut self, serial: u64, signed: bytes::Bytes) {
        for link in self.links.iter_mut().filter(|link| link.neighbour.is_foreign) {
            link.neighbour.plan = Some(SignedPlan { serial, signed: signed.clone() });
        }
    }

    /// What such a neighbour has sent as its plan. It is yet to be checked.
    pub fn poll_plan(&mut self) -> Option<bytes::Bytes> {
        self.outbox.plan.take()
    }

    /// Takes up what [`Self::poll_remnants`] last gave before a restart. Call it before the first drive.
    pub fn restore_remnants(&mut self, now: Instant, file: &[u8]) {
        self.keeping.restore(now, file, &mut self.links);
    }

    /// The parts of large bundles that have come, when it is time to keep them for the next start. A driver need not.
    pub fn poll_remnants(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.keeping.poll(now, &self.links)
    }

    pub fn handle(&mut self, now: Instant, input: Input) {
        match input {
            Input::Opened { connection, dialled } => self.open(now, connection, dialled),
            Input::Received { connection, bytes } => match self.place_of_session(connection) {
                Some(place) => self.links[place].receive(now, &bytes, &mut self.outbox),
                None => self.advance_handshake(now, connection, &bytes),
            },
            Input::Closed { connection } => match self.place_of_session(connection) {
                Some(place) => self.links[place].end(now, Fault::Closed, &mut self.outbox),
                None => self.handshakes.retain(|handshake| handshake.connection != connection),
            },
        }
        // A relay knows only this node's name, so where it stands in several links it uses their sessions alike.
        for (came_by, bundle) in std::mem::take(&mut self.outbox.strays) {
            let stray = Stray::new(bundle);
            let may_be_its =
                |it: &Neighbour| it.is_foreign && it.link != came_by && it.is_source_of(stray.bundle());
            let mut links = self.links.iter_mut().filter(|link| may_be_its(&link.neighbour)).peekable();
            if links.peek().is_none() {
                self.outbox.count(Fault::Forged);
            }
            links.for_each(|link| link.take_stray(stray.clone()));
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.outputs.pop_front()
    }

    pub fn state(&self, link: LinkId) -> ContactState {
        self.place(link).map_or(ContactState::Down, |place| self.links[place].state)
    }

    /// The neighbour's wire version, if that is why the link is down.
    pub fn other_version(&self, link: LinkId) -> Option<u8> {
        self.outbox.other_versions.get(&link).copied()
    }

    /// Whether two machines with the neighbour's key keep taking the link from each other.
    pub fn has_rival_peers(&self, now: Instant, link: LinkId) -> bool {
        self.place(link).is_some_and(|place| self.links[place].has_rival_peers(now))
    }

    /// How often connections were ended or input was refused, by reason.
    pub fn faults(&self) -> impl Iterator<Item = (&'static str, u64)> + '_ {
        self.outbox.faults.iter().map(|(&name, &count)| (name, count))
    }

    fn place(&self, link: LinkId) -> Option<usize> {
        self.links.iter().position(|candidate| candidate.neighbour.link == link)
    }

    fn place_of_session(&self, connection: Connection) -> Option<usize> {
        let is_on =
            |link: &Link| link.session.as_ref().is_some_and(|session| session.connection == connection);
        self.links.iter().position(is_on)
    }

    fn open(&mut self, now: Instant, connection: Connection, dialled: Option<LinkId>) {
        let wants_session = |link: &Link| link.session.is_none() && link.neighbour.we_dial();
        if dialled
            .is_some_and(|link| !self.place(link).is_some_and(|place| wants_session(&self.links[place])))
        {
            return self.outbox.outputs.push_back(Output::Close { connection });
        }
        self.handshakes.push(Handshake::new(now, connection, dialled, &mut self.outbox));
        let unproven = self.handshakes.iter().filter(|handshake| !handshake.is_dialled);
        if let Some(oldest) = unproven.rev().nth(MOST_UNPROVEN).map(|handshake| handshake.connection) {
            self.fail_handshakes(Fault::Crowded, |handshake| handshake.connection == oldest);
        }
    }

    fn advance_handshake(&mut self, now: Instant, connection: Connection, bytes: &[u8]) {
        let Some(place) = self.handshakes.iter().position(|handshake| handshake.connection == connection)
        else {
            return;
        };
        match self.handshakes[place].receive(now, bytes, &self.links, &mut self.credentials, &mut self.outbox)
        {
            Ok(None) => {}
            Ok(Some(terms)) => self.establish(now, place, terms),
            Err(fault) => self.handshakes.remove(place).fail(fault, &mut self.outbox),
        }
    }

    fn establish(&mut self, now: Instant, handshake_place: usize, terms: Terms) {
        let won = self.handshakes.remove(handshake_place);
        // The dialler sends its proof on one connection only. The acceptor leaves newer ones alone,
        // as the dialler may have given up on this one while a cut held the proof back.
        let newer: Vec<_> = self.handshakes[handshake_place..].iter().map(|other| other.connection).collect();
        self.fail_handshakes(Fault::Replaced, |other| {
            other.link == won.link && (won.is_dialled || !newer.contains(&other.connection))
        });
        let Some(place) = won.link.and_then(|link| self.place(link)) else { return };
        let link = &mut self.links[place];
        self.last_serial = self.last_serial.wrapping_add(1);
        let mut session = Session::new(now, won.connection, self.last_serial, &link.neighbour, terms);
        session.ask_grace(self.lag.grace_s());
        link.begin(now, session, &mut self.outbox);
        if !won.unread.is_empty() {
            link.receive(now, &won.unread, &mut self.outbox);
        }
    }

    fn fail_handshakes(&mut self, fault: Fault, mut is_failed: impl FnMut(&Handshake) -> bool) {
        for handshake in self.handshakes.extract_if(.., |handshake| is_failed(handshake)) {
            handshake.fail(fault, &mut self.outbox);
        }
    }

    fn tick(&mut self, now: Instant, backlog: &mut dyn Backlog) {
        // With no links, nothing has asked to be woken for it.
        if !self.links.is_empty() {
            self.lag.note_tick(now, self.next_tick);
        }
        let grace_s = self.lag.grace_s();
        self.next_tick = now + TICK;
        shrink_if_empty(&mut self.outbox.events);
        shrink_if_empty(&mut self.outbox.outputs);
        if !self.handshakes.is_empty() {
            let patience = |link: &Link| dial_timeout(&link.neighbour.spec) + link.neighbour.round_trip();
            let patience =
                self.links.iter().map(patience).max().unwrap_or(TICK) + Duration::from_secs(grace_s.into());
            self.fail_handshakes(Fault::HandshakeTimeout, |handshake| now - handshake.last_step >= patience);
        }
        for link in &mut self.links {
            link.remnants.expire(now);
            let is_answered = |handshake: &Handshake| {
                let step = pace::dial_interval(&link.neighbour.spec) + link.neighbour.round_trip();
                let is_lively = now - handshake.last_step < step;
                handshake.link == Some(link.neighbour.link) && handshake.is_greeted() && is_lively
            };
            if link.session.is_some() {
                link.beat(now, grace_s, backlog, &mut self.outbox);
            } else if !self.handshakes.iter().any(is_answered) {
                link.redial(now, &mut self.outbox);
            }
        }
    }
}

impl Carrier for Streams {
    fn settle(&mut self, _now: Instant, arrival: Arrival, verdict: Verdict) {
        for link in &mut self.links {
            link.settle(arrival, Some(verdict));
        }
    }

    /// Answers go in order, so one that waited would stop the whole link.
    fn pass(&mut self, arrival: Arrival) -> bool {
        self.links.iter_mut().for_each(|link| link.settle(arrival, None));
        true
    }

    fn drive(&mut self, now: Instant, backlog: &mut dyn Backlog) {
        if now >= self.next_tick {
            self.tick(now, backlog);
        }
        if self.revision != Some(backlog.revision()) {
            let queues = backlog.queues().iter().map(|queue| queue.contact.segment);
            for segment in queues.chain(backlog.announcements().iter().map(|&(segment, _)| segment)) {
                self.place(LinkId(segment.0)).inspect(|&place| self.links[place].wake());
            }
        }
        for link in self.links.iter_mut().filter(|link| link.due.is_some_and(|due| now >= due)) {
            link.drive(now, backlog, &mut self.outbox);
        }
        self.revision = Some(backlog.revision());
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.outbox.events.pop_front()
    }

    fn deadline(&self) -> Option<Instant> {
        let is_ticking = !self.links.is_empty() || !self.handshakes.is_empty();
        is_ticking.then(|| self.links.iter().filter_map(|link| link.due).fold(self.next_tick, Instant::min))
    }
}
