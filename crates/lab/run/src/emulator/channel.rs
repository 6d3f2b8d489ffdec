//! One radio channel in real time: a TCP port for each member's modem, around a [`Rack`].
//!
//! Nodes count slots from the moment that they hear a frame, and tokio's timers are only good to a
//! millisecond or two. So each channel has a plain thread that sleeps in `poll`.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_devices::{Rack, RackEvent};
use harbor_physics::{AirTotals, Propagation, Spectrum, Transmission};
use harbor_region::{ChannelId, NodeId, Region};
use hdrhistogram::Histogram;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::event::{PollFd, PollFlags, Timespec};

use super::Change;
use crate::clock::Clock;

/// Each member has two tokens: an even one for its listener, and the next for its connection.
const BELL: Token = Token(usize::MAX);

pub(crate) struct ChannelRecord {
    pub totals: AirTotals,
    /// From the exact end of each frame until the emulator came to it.
    pub lateness_us: Histogram<u64>,
}

/// What the channels' threads share.
#[derive(Clone)]
pub(super) struct Commons {
    pub spectrum: Option<Spectrum>,
    /// By channel, for a frame that reaches one from another.
    bells: Arc<[OnceLock<Arc<Waker>>]>,
}

impl Commons {
    pub fn new(region: &Region, paths: Option<Propagation>, seed: u64) -> Self {
        let bells = region.channels.iter().map(|_| OnceLock::new()).collect();
        Self { spectrum: Spectrum::if_needed(region, paths, seed), bells }
    }

    fn wake_reached(&self) {
        while let Some(id) = self.spectrum.as_ref().and_then(Spectrum::poll_woken) {
            self.bells[id.index()].get().into_iter().for_each(|bell| _ = bell.wake());
        }
    }
}

pub(super) struct ChannelHandle {
    changes: Sender<Change>,
    bell: Arc<Waker>,
    thread: JoinHandle<io::Result<ChannelRecord>>,
}

impl ChannelHandle {
    /// `listeners` has one for each member, and none of them blocks.
    pub fn spawn(
        clock: Clock,
        (id, mut rack): (ChannelId, Rack),
        commons: &Commons,
        members: Vec<NodeId>,
        listeners: Vec<std::net::TcpListener>,
        on_frame: impl Fn(&Transmission) + Send + 'static,
    ) -> io::Result<Self> {
        let (poll, (changes, changes_end)) = (Poll::new()?, mpsc::channel());
        let bell = Arc::new(Waker::new(poll.registry(), BELL)?);
        commons.bells[id.index()].get_or_init(|| Arc::clone(&bell));
        commons.spectrum.iter().for_each(|spectrum| rack.air.join(spectrum));
        let mut listeners: Vec<_> = listeners.into_iter().map(TcpListener::from_std).collect();
        for (member, listener) in listeners.iter_mut().enumerate() {
            poll.registry().register(listener, Token(2 * member), Interest::READABLE)?;
        }
        let channel = Channel {
            clock,
            rack,
            commons: commons.clone(),
            members,
            poll,
            hosts: listeners.iter().map(|_| None).collect(),
            listeners,
            changes: changes_end,
            on_frame: Box::new(on_frame),
            lateness_us: Histogram::new(2).map_err(io::Error::other)?,
        };
        let thread = std::thread::Builder::new().name("channel".into()).spawn(|| channel.run())?;
        Ok(Self { changes, bell, thread })
    }

    pub fn change(&self, change: Change) {
        // A thread that has failed reports it in `finish`.
        let _ = self.changes.send(change);
        let _ = self.bell.wake();
    }

    pub fn finish(self) -> io::Result<ChannelRecord> {
        drop(self.changes);
        self.bell.wake()?;
        crate::join(self.thread)
    }
}

struct Channel {
    clock: Clock,
    rack: Rack,
    commons: Commons,
    members: Vec<NodeId>,
    poll: Poll,
    listeners: Vec<TcpListener>,
    /// Each node's connection to its modem. The modem has power for as long as it lasts.
    hosts: Vec<Option<TcpStream>>,
    changes: Receiver<Change>,
    on_frame: Box<dyn Fn(&Transmission) + Send>,
    lateness_us: Histogram<u64>,
}

impl Channel {
    fn run(mut self) -> io::Result<ChannelRecord> {
        // Otherwise the first node that a frame wakes can take the core before the rest have heard it.
        harbor_driver::ask_for_real_time();
        let mut ready = Events::with_capacity(2 * self.members.len() + 1);
        loop {
            self.wait(&mut ready)?;
            self.pass_on_events();
            for token in ready.iter().map(|event| event.token()) {
                let now = self.pass_on_events();
                match token {
                    BELL if self.apply_changes(now) => {}
                    BELL => {
                        let totals = self.rack.air.totals().clone();
                        return Ok(ChannelRecord { totals, lateness_us: self.lateness_us });
                    }
                    Token(token) if token % 2 == 0 => self.accept(now, token / 2),
                    Token(token) => self.read(now, token / 2),
                }
            }
            self.pass_on_events();
        }
    }

    /// Sleeps until the rack's deadline, or until some sockets are ready. mio rounds its own
    /// time-outs to milliseconds.
    fn wait(&mut self, ready: &mut Events) -> io::Result<()> {
        let timeout = self.rack.deadline().and_then(|at| Timespec::try_from(self.clock.until(at)).ok());
        let slept =
            rustix::event::poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], timeout.as_ref());
        ready.clear();
        match slept.map_err(io::Error::from).and_then(|_| self.poll.poll(ready, Some(Duration::ZERO))) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns false once the run is over.
    fn apply_changes(&mut self, now: Instant) -> bool {
        loop {
            match self.changes.try_recv() {
                Ok(Change::Cut { cut, from: None }) => self.rack.air.set_cut(now, cut),
                Ok(Change::Cut { cut, from: Some(node) }) => {
                    if let Some(member) = self.members.iter().position(|&member| member == node) {
                        self.rack.air.set_cut_from(now, member, cut);
                    }
                }
                Ok(Change::Duplicate(chance)) => self.rack.duplicate_chance = chance,
                Ok(Change::Loss(loss)) => self.rack.air.set_loss(now, loss),
                Ok(Change::Zero(_) | Change::Power { .. }) => {}
                Err(error) => return error == TryRecvError::Empty,
            }
        }
    }

    /// A new connection replaces the old, whose machine may have lost power without closing it.
    fn accept(&mut self, now: Instant, member: usize) {
        while let Ok((mut stream, _)) = self.listeners[member].accept() {
            let watched =
                self.poll.registry().register(&mut stream, Token(2 * member + 1), Interest::READABLE);
            if watched.and_then(|()| stream.set_nodelay(true)).is_ok() {
                self.rack.set_power(now, member, true);
                self.hosts[member] = Some(stream);
            }
        }
    }

    fn read(&mut self, now: Instant, member: usize) {
        let mut buffer = [0; 4096];
        while let Some(host) = &mut self.hosts[member] {
            match host.read(&mut buffer) {
                Ok(count @ 1..) => self.rack.handle_bytes(now, member, &buffer[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                _ => {
                    self.hosts[member] = None;
                    self.rack.set_power(now, member, false);
                }
            }
        }
    }

    /// Gives the time up to which the rack has been played.
    fn pass_on_events(&mut self) -> Instant {
        let now = self.clock.now();
        while let Some(event) = self.rack.poll(now) {
            match event {
                // A frozen node's buffer overruns, as a serial port's would. The channel never waits for it.
                RackEvent::Bytes { member, bytes } => {
                    _ = self.hosts[member].as_mut().map(|host| host.write(&bytes))
                }
                RackEvent::Ended(transmission) => {
                    let _ = self.lateness_us.record((self.clock.now() - transmission.end).as_micros() as u64);
                    (self.on_frame)(&transmission);
                }
            }
        }
        self.commons.wake_reached();
        now
    }
}
