//! One radio channel in real time: a KISS modem on a TCP port for each member, around an [`Air`].
//!
//! Nodes count 10 ms slots from the moment that they hear a frame, and tokio's timers are only
//! good to a millisecond or two. So each channel has a plain thread that sleeps in `poll`.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::JoinHandle;

use harbor_bundle::Instant;
use harbor_kiss::tnc::{self, Request, RequestReader, Tag};
use harbor_modem::{Access, ModemCommand, ModemEvent};
use harbor_physics::{Air, AirEvent, AirTotals, Transmission};
use harbor_region::NodeId;
use hdrhistogram::Histogram;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rustix::event::{PollFd, PollFlags, Timespec};
use thread_priority::{RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};

use super::Change;
use crate::clock::Clock;

pub(crate) struct ChannelRecord {
    pub totals: AirTotals,
    /// From the exact end of each frame until the last modem had passed it on.
    pub lateness_us: Histogram<u64>,
}

pub(super) struct ChannelHandle {
    changes: Sender<Change>,
    bell: UnixStream,
    thread: JoinHandle<io::Result<ChannelRecord>>,
}

impl ChannelHandle {
    /// `listeners` has one for each member, and none of them blocks.
    pub fn spawn(
        clock: Clock,
        air: Air,
        rng: ChaCha8Rng,
        members: Vec<NodeId>,
        listeners: Vec<TcpListener>,
        on_frame: impl Fn(&Transmission) + Send + 'static,
    ) -> io::Result<Self> {
        let (bell, bell_end) = UnixStream::pair()?;
        let (changes, changes_end) = mpsc::channel();
        let channel = Channel {
            clock,
            air,
            members,
            duplicate_chance: 0.0,
            rng,
            hosts: listeners.iter().map(|_| None).collect(),
            listeners,
            changes: changes_end,
            bell: bell_end,
            on_frame: Box::new(on_frame),
            lateness_us: Histogram::new(2).map_err(io::Error::other)?,
        };
        let thread = std::thread::Builder::new().name("channel".into()).spawn(|| channel.run())?;
        Ok(Self { changes, bell, thread })
    }

    pub fn change(&self, change: Change) {
        // A thread that has failed reports it in `finish`.
        let _ = self.changes.send(change);
        let _ = (&self.bell).write(&[0]);
    }

    pub fn finish(self) -> io::Result<ChannelRecord> {
        drop((self.changes, self.bell));
        crate::join(self.thread)
    }
}

/// A node's connection to its modem. The modem has power for as long as it lasts.
struct Host {
    stream: TcpStream,
    requests: RequestReader,
    access: Access,
    /// One for each frame in the modem's buffer.
    tags: VecDeque<Option<Tag>>,
}

#[derive(Clone, Copy)]
enum Source {
    Bell,
    Listener(usize),
    Host(usize),
}

struct Channel {
    clock: Clock,
    air: Air,
    members: Vec<NodeId>,
    duplicate_chance: f64,
    rng: ChaCha8Rng,
    listeners: Vec<TcpListener>,
    hosts: Vec<Option<Host>>,
    changes: Receiver<Change>,
    bell: UnixStream,
    on_frame: Box<dyn Fn(&Transmission) + Send>,
    lateness_us: Histogram<u64>,
}

impl Channel {
    fn run(mut self) -> io::Result<ChannelRecord> {
        ask_for_real_time();
        loop {
            let ready = self.wait()?;
            let now = self.clock.now();
            self.pass_on_events(now);
            for source in ready {
                match source {
                    Source::Host(member) => self.read(now, member),
                    Source::Listener(member) => self.accept(now, member),
                    Source::Bell if self.apply_changes(now)? => {}
                    Source::Bell => {
                        return Ok(ChannelRecord {
                            totals: self.air.totals().clone(),
                            lateness_us: self.lateness_us,
                        });
                    }
                }
            }
            self.pass_on_events(now);
        }
    }

    /// Sleeps until the air's deadline, or until some sockets are ready.
    fn wait(&self) -> io::Result<Vec<Source>> {
        let hosts = self.hosts.iter().enumerate();
        let hosts =
            hosts.filter_map(|(member, host)| Some((Source::Host(member), host.as_ref()?.stream.as_fd())));
        let listeners = self.listeners.iter().enumerate();
        let listeners = listeners.map(|(member, listener)| (Source::Listener(member), listener.as_fd()));
        let watch = |(source, fd)| (source, PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let (sources, mut fds): (Vec<_>, Vec<_>) =
            hosts.chain(listeners).chain([(Source::Bell, self.bell.as_fd())]).map(watch).unzip();

        let timeout = self.air.deadline().and_then(|at| Timespec::try_from(self.clock.until(at)).ok());
        match rustix::event::poll(&mut fds, timeout.as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        let ready = sources.into_iter().zip(fds).filter(|(_, fd)| !fd.revents().is_empty());
        Ok(ready.map(|(source, _)| source).collect())
    }

    /// Returns false once the run is over.
    fn apply_changes(&mut self, now: Instant) -> io::Result<bool> {
        let _rings = self.bell.read(&mut [0; 64])?;
        loop {
            match self.changes.try_recv() {
                Ok(Change::Cut { cut, from: None }) => self.air.set_cut(now, cut),
                Ok(Change::Cut { cut, from: Some(node) }) => {
                    if let Some(member) = self.members.iter().position(|&member| member == node) {
                        self.air.set_cut_from(now, member, cut);
                    }
                }
                Ok(Change::Duplicate(chance)) => self.duplicate_chance = chance,
                Ok(Change::Loss(loss)) => self.air.set_loss(now, loss),
                Ok(Change::Zero(_) | Change::Power { .. }) => {}
                Err(error) => return Ok(error == TryRecvError::Empty),
            }
        }
    }

    /// A new connection replaces the old, whose machine may have lost power without closing it.
    fn accept(&mut self, now: Instant, member: usize) {
        let Ok((stream, _)) = self.listeners[member].accept() else { return };
        if stream.set_nonblocking(true).and_then(|()| stream.set_nodelay(true)).is_ok() {
            self.air.power_off(now, member);
            self.air.power_on(now, member);
            let (requests, tags) = (RequestReader::default(), VecDeque::new());
            self.hosts[member] = Some(Host { stream, requests, access: Access::DEFAULT, tags });
        }
    }

    fn read(&mut self, now: Instant, member: usize) {
        let Some(host) = &mut self.hosts[member] else { return };
        let mut buffer = [0; 4096];
        let count = match host.stream.read(&mut buffer) {
            Ok(count @ 1..) => count,
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => return,
            _ => {
                self.hosts[member] = None;
                return self.air.power_off(now, member);
            }
        };
        let mut requests = host.requests.read(&buffer[..count]).into_iter().peekable();
        while let Some(request) = requests.next() {
            match request {
                Request::Persistence(persistence) => host.access.persistence = persistence,
                Request::SlotTime(slot_10ms) => {
                    host.access = Access::from_kiss(host.access.persistence, slot_10ms)
                }
                Request::Transmit { tag, frame } => {
                    let dropped = self.air.totals().dropped;
                    self.air.handle(now, member, ModemCommand::Transmit(frame));
                    if self.air.totals().dropped == dropped {
                        host.tags.push_back(tag);
                    }
                    continue;
                }
            }
            // Settings that arrive together take effect together, as they do in the simulator.
            if matches!(requests.peek(), None | Some(Request::Transmit { .. })) {
                self.air.handle(now, member, ModemCommand::Access(host.access));
            }
        }
    }

    fn pass_on_events(&mut self, now: Instant) {
        while let Some(event) = self.air.poll(now) {
            match event {
                AirEvent::Modem { member, event } => {
                    if let Some(host) = &mut self.hosts[member] {
                        host.tell(&event);
                        if event != ModemEvent::Left && self.rng.random::<f64>() < self.duplicate_chance {
                            host.tell(&event);
                        }
                    }
                }
                AirEvent::Ended(transmission) => {
                    let _ = self.lateness_us.record((self.clock.now() - transmission.end).as_micros() as u64);
                    (self.on_frame)(&transmission);
                }
            }
        }
    }
}

/// Otherwise the first node that a frame wakes can take the core before the rest have heard it. Only
/// a privileged user is granted this, and the channel works without it.
fn ask_for_real_time() {
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::Fifo);
    let _ = thread_priority::set_thread_priority_and_policy(
        thread_priority::thread_native_id(),
        ThreadPriority::Min,
        policy,
    );
}

impl Host {
    fn tell(&mut self, event: &ModemEvent) {
        let mut bytes = Vec::new();
        match event {
            ModemEvent::Heard(frame) => tnc::write_heard(&mut bytes, frame),
            ModemEvent::Left => {
                let Some(tag) = self.tags.pop_front().flatten() else { return };
                tnc::write_left(&mut bytes, tag);
            }
            _ => return,
        }
        // A frozen node's buffer overruns, as a serial port's would. The channel never waits for it.
        let _ = self.stream.write(&bytes);
    }
}
