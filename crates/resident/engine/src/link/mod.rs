//! The whole app, as a driver sees it: the engine, kept attached to a gateway through the driver's sockets.
//!
//! | module | job |
//! | --- | --- |
//! | `book` | Where gateways may be |
//! | `dialler` | Which to try, and which to take |
//! | `roaming` | When a gateway is worth leaving |
//! | `lines` | The Noise link on each socket |
//! | `strangers` | What answers that the plan doesn't vouch for |
//! | `guest` | A second identity, in a network that the resident visits |
//! | `host` | Such a network, if a treaty lets the resident's own identity attach there |
//! | `place` | Which of those networks the resident is in |
//! | `device` | The resident's own app and those guests, as one |

mod book;
mod device;
mod dialler;
mod guest;
mod host;
mod lines;
mod place;
mod roaming;
mod strangers;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::{NodeId, Plan};
use serde_json::Value;

pub(crate) use self::book::Book;
pub use self::book::{Candidate, SHARED_ADDRESS, names};
pub use self::device::Device;
pub use self::guest::Lodging;
use self::lines::Lines;
pub(crate) use self::place::Plea;
pub(crate) use self::roaming::Connectivity;
use crate::api::{Command, Problem, Status};
use crate::{Engine, Now};

/// Names are looked up while DNS works, for the day when it doesn't.
const RESOLVE_EVERY: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(pub u32);

/// What the driver must do. A socket carries whole records, reliably and in order.
#[derive(Debug)]
pub enum Action {
    Dial(Socket, Candidate),
    Write(Socket, Bytes),
    Close(Socket),
    /// Look up this `HOST:PORT`, if the driver can.
    Resolve(String),
}

impl Action {
    fn socket_mut(&mut self) -> Option<&mut Socket> {
        match self {
            Self::Dial(socket, _) | Self::Write(socket, _) | Self::Close(socket) => Some(socket),
            Self::Resolve(_) => None,
        }
    }
}

#[derive(Clone, Debug)]
pub enum SocketEvent {
    Opened(Socket),
    Heard(Socket, Bytes),
    Closed(Socket),
    Resolved(String, Vec<SocketAddr>),
    /// The device may be on another network now.
    Moved,
}

impl SocketEvent {
    fn renumbered(&self, number: impl Fn(Socket) -> Option<Socket>) -> Option<Self> {
        let mut event = self.clone();
        if let Self::Opened(socket) | Self::Heard(socket, _) | Self::Closed(socket) = &mut event {
            *socket = number(*socket)?;
        }
        Some(event)
    }
}

/// What the candidates were worked out from.
struct Aim {
    plan: Arc<Plan>,
    home: NodeId,
    book: Book,
}

/// One identity.
struct App {
    engine: Engine,
    lines: Lines,
    aim: Option<Aim>,
    /// The gateway that the app was last at.
    near: Option<NodeId>,
    next_resolve: Instant,
}

impl App {
    /// `dials_at_once` is how many sockets the driver can afford for a search.
    pub fn new(engine: Engine, dials_at_once: usize, now: Now) -> Self {
        let (lines, next_resolve) = (Lines::new(dials_at_once), now.steady + RESOLVE_EVERY);
        let mut app = Self { engine, lines, aim: None, near: None, next_resolve };
        app.settle(now);
        app
    }

    pub fn handle_command(&mut self, now: Now, command: Command) -> Result<Value, Problem> {
        self.with_engine(now, |engine| engine.handle_command(now, command))
    }

    fn with_engine<T>(&mut self, now: Now, work: impl FnOnce(&mut Engine) -> T) -> T {
        let outcome = work(&mut self.engine);
        self.settle(now);
        outcome
    }

    /// As [`Engine::hide_calls`].
    pub fn hide_calls(&mut self) {
        self.engine.hide_calls();
    }

    /// The whole batch shares a commit.
    pub fn handle_socket_events(&mut self, now: Now, batch: impl IntoIterator<Item = SocketEvent>) {
        for news in batch {
            match (news, &self.aim) {
                (SocketEvent::Opened(socket), Some(aim)) => {
                    self.lines.handle_opened(now.steady, socket, &aim.plan)
                }
                (SocketEvent::Opened(socket) | SocketEvent::Closed(socket), _) => {
                    self.lines.handle_closed(now.steady, socket)
                }
                (SocketEvent::Heard(socket, record), _) => {
                    self.lines.handle_record(now.steady, socket, &record)
                }
                (SocketEvent::Moved, _) => self.lines.dialler.start_afresh(now.steady),
                (SocketEvent::Resolved(name, addresses), _) => {
                    self.engine.revise_book(|book, plan| book.add_resolved(plan, name, addresses));
                }
            }
        }
        self.settle(now);
    }

    /// Hand over the news that has come first: a device that slept has not been left in silence.
    pub fn handle_timeout(&mut self, now: Now) {
        self.lines.handle_timeout(now.steady);
        self.engine.handle_timeout(now);
        if now.steady >= self.next_resolve {
            self.next_resolve = now.steady + RESOLVE_EVERY;
            self.resolve(|_| true);
        }
        self.settle(now);
    }

    /// How long after the last input, which came at `now`, [`Self::handle_timeout`] is due.
    pub fn patience(&self, now: Now) -> Duration {
        let engine = self.engine.patience(now);
        self.lines.deadline().map_or(engine, |at| engine.min(at - now.steady))
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.lines.actions.pop_front()
    }

    pub fn status(&self) -> &Status {
        self.engine.status()
    }

    /// Every packet has been given to the driver.
    pub fn is_drained(&self) -> bool {
        self.lines.is_drained()
    }

    fn settle(&mut self, now: Now) {
        loop {
            while let Some(order) = self.engine.poll_order() {
                self.lines.obey(now.steady, order);
            }
            self.take_aim(now.steady);
            let connectivity = self.engine.connectivity();
            let falls_short =
                matches!(connectivity, Connectivity::CutOff { .. } | Connectivity::Failing { .. });
            self.lines
                .dialler
                .set_emergency_waited(falls_short.then(|| self.engine.emergency_waited()).flatten());
            self.lines.dialler.handle_connectivity(now.steady, connectivity);
            self.lines.set_emergency(|| self.engine.has_unsaved_emergency());
            let traffic = self.lines.poll_traffic(now.steady, self.engine.status().gateway.is_some());
            if traffic.is_empty() {
                break;
            }
            self.engine.handle_traffic(now, traffic);
        }
        if let Some((address, node)) = self.lines.take_arrival() {
            self.near = Some(node).filter(|node| !node.is_abroad());
            self.engine.revise_book(|book, _| book.last = Some(address.clone()));
            self.resolve(|name| name == address);
            self.take_aim(now.steady);
        }
    }

    fn take_aim(&mut self, now: Instant) {
        let Some((plan, home, book)) = self.engine.bearings() else {
            self.aim = None;
            self.lines.strangers.keep_only(|_| false);
            return self.lines.dialler.aim(now, NodeId(0), &[]);
        };
        let old = self.aim.as_ref().filter(|aim| Arc::ptr_eq(&aim.plan, plan));
        if old.is_some_and(|aim| aim.home == home && aim.book == *book) {
            return;
        }
        let mut candidates = book.candidates(plan, home, self.near.unwrap_or(home));
        self.lines.host.iter().for_each(|host| host.add_to(&mut candidates));
        self.lines.strangers.keep_only(|address| candidates.iter().any(|each| each.address == address));
        self.lines.dialler.aim(now, home, &candidates);
        let (is_new_plan, book) = (old.is_none(), book.clone());
        self.aim = Some(Aim { plan: plan.clone(), home, book: book.clone() });
        if is_new_plan {
            self.resolve(|name| !book.knows(name));
        }
    }

    fn resolve(&mut self, is_wanted: impl Fn(&str) -> bool) {
        let names = self.aim.iter().flat_map(|aim| names(&aim.plan));
        self.lines.actions.extend(names.filter(|name| is_wanted(name)).map(Action::Resolve));
    }
}
