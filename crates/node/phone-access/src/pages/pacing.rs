//! Shares one [`Window`] among all downloads, first come first served.
//!
//! Each download asks for leave to write its next piece. A phone that can't use the whole window, because it is
//! far away or has stopped reading, leaves the rest to those behind it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use harbor_system::tcp::{self, Reading};
use http_body_util::StreamBody;
use hyper::body::Frame;
use socket2::SockRef;
use tokio::sync::{Notify, oneshot};

use super::window::{Ack, LEAST_PIECE_BYTES, Window};
use crate::Seat;

/// How often the sockets that have bytes in flight are looked at, and how often the stalled ones.
const BUSY_TICK: Duration = Duration::from_millis(1);
const IDLE_TICK: Duration = Duration::from_millis(100);
/// After this and three round trips with nothing acknowledged, a socket's bytes are in no queue of the Wi-Fi's.
const QUIET: Duration = Duration::from_millis(250);
/// A phone that takes nothing for this long is given up.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// What a stalled reader can tie up in the kernel. At one piece a tick, it is still 250 Mbit/s.
const MOST_UNSENT_BYTES: usize = 32 << 10;
/// More than a whole page. An address that has had this much goes to the back of the line.
const TURN_BYTES: usize = 2 << 20;
/// DSCP CS1, which Wi-Fi sends as background traffic.
const BACKGROUND: u32 = 0x20;

pub type Body = StreamBody<BoxStream<'static, Result<Frame<Bytes>, Infallible>>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// So that a phone which must wait for the rest has the alerts, the notices and a form for a call.
    FirstPage,
    Code,
    /// Whoever can't yet call for help never waits behind the text model.
    Model,
}

pub struct Pacer {
    line: Mutex<Line>,
    asked: Notify,
}

/// One connection's hold on the pacer.
pub struct Downloads {
    pacer: Arc<Pacer>,
    id: u64,
}

struct Line {
    window: Window,
    /// Numbers both the flows and the tickets.
    count: u64,
    hosts: HashMap<IpAddr, Host>,
    flows: BTreeMap<u64, Flow>,
    /// By priority, ticket, the bytes that are left, and flow. So a phone runs its scripts while its engine comes.
    wants: BTreeMap<(Priority, u64, usize, u64), oneshot::Sender<usize>>,
    stalled_seen_at: Instant,
}

struct Host {
    ticket: u64,
    spent_bytes: usize,
    flows: usize,
    least_round_trip: Duration,
}

struct Flow {
    socket: TcpStream,
    host: IpAddr,
    seat: Arc<Seat>,
    reading: Reading,
    /// Given out, and not yet acknowledged.
    owed_bytes: usize,
    moved_at: Instant,
}

impl Pacer {
    pub fn new() -> Arc<Self> {
        let (now, (count, hosts, flows, wants)) = (Instant::now(), Default::default());
        let line = Line { window: Window::new(now), count, hosts, flows, wants, stalled_seen_at: now };
        Arc::new(Self { line: Mutex::new(line), asked: Notify::new() })
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let next_tick = self.line().tick(Instant::now());
            match next_tick {
                Some(BUSY_TICK) => tokio::time::sleep(BUSY_TICK).await,
                Some(pause) => _ = tokio::time::timeout(pause, self.asked.notified()).await,
                None => self.asked.notified().await,
            }
        }
    }

    pub fn join(self: &Arc<Self>, stream: &TcpStream, seat: Arc<Seat>) -> io::Result<Arc<Downloads>> {
        let options = SockRef::from(stream);
        // The mark is a courtesy, which an IPv6 socket may refuse.
        let _ = options.set_tos_v4(BACKGROUND);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
        let (socket, host) = (stream.try_clone()?, stream.peer_addr()?.ip());
        let reading = tcp::read(&socket)?;

        let mut line = self.line();
        line.count += 1;
        let id = line.count;
        let newcomer = Host { ticket: id, spent_bytes: 0, flows: 0, least_round_trip: Duration::MAX };
        line.hosts.entry(host).or_insert(newcomer).flows += 1;
        line.flows.insert(id, Flow { socket, host, seat, reading, owed_bytes: 0, moved_at: Instant::now() });
        Ok(Arc::new(Downloads { pacer: self.clone(), id }))
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Downloads {
    pub fn send(self: &Arc<Self>, bytes: Bytes, priority: Priority) -> Body {
        let next = move |(downloads, mut rest): (Arc<Self>, Bytes)| async move {
            let count = downloads.ask(priority, rest.len())?.await.ok()?;
            Some((Ok(Frame::data(rest.split_to(count))), (downloads, rest)))
        };
        StreamBody::new(stream::unfold((self.clone(), bytes), next).boxed())
    }

    /// The last bytes of a connection that is done still count against the window.
    pub async fn drain(&self) {
        while self.pacer.line().flows[&self.id].is_moving(Instant::now()) {
            tokio::time::sleep(IDLE_TICK).await;
        }
    }

    fn ask(&self, priority: Priority, bytes: usize) -> Option<oneshot::Receiver<usize>> {
        let mut line = self.pacer.line();
        let (flow, (leave, answer)) = (&line.flows[&self.id], oneshot::channel());
        flow.seat.set_needed(bytes > 0 && priority != Priority::Model);
        let place = (priority, line.hosts[&flow.host].ticket, bytes, self.id);
        (bytes > 0).then(|| line.wants.insert(place, leave))?;
        self.pacer.asked.notify_one();
        Some(answer)
    }
}

impl Drop for Downloads {
    fn drop(&mut self) {
        let mut line = self.pacer.line();
        line.wants.retain(|&(.., id), _| id != self.id);
        let Some(Flow { host, .. }) = line.flows.remove(&self.id) else { return };
        if let Entry::Occupied(mut host) = line.hosts.entry(host) {
            host.get_mut().flows -= 1;
            if host.get().flows == 0 {
                host.remove();
            }
        }
    }
}

impl Line {
    /// Returns how long until the next is due, if any is.
    fn tick(&mut self, now: Instant) -> Option<Duration> {
        self.measure(now);
        let in_flight_bytes = self.flows.values().map(|flow| flow.in_flight_bytes(now)).sum();
        let room = self.window.bytes(now).saturating_sub(in_flight_bytes);
        let is_unmet = self.share(now, room);
        self.window.handle_demand(now, is_unmet);
        if is_unmet || self.flows.values().any(|flow| flow.is_moving(now)) {
            return Some(BUSY_TICK);
        }
        self.flows.values().any(|flow| flow.owed_bytes > 0).then_some(IDLE_TICK)
    }

    fn measure(&mut self, now: Instant) {
        let sees_stalled = now >= self.stalled_seen_at + IDLE_TICK;
        if sees_stalled {
            self.stalled_seen_at = now;
        }
        for flow in
            self.flows.values_mut().filter(|it| it.is_moving(now) || sees_stalled && it.owed_bytes > 0)
        {
            let bytes = flow.look(now);
            if let Some(host) = self.hosts.get_mut(&flow.host).filter(|_| bytes > 0) {
                host.least_round_trip = host.least_round_trip.min(flow.reading.least_round_trip);
                let Reading { round_trip, in_flight_bytes, .. } = flow.reading;
                let is_last = in_flight_bytes == 0;
                self.window.handle_ack(now, Ack { bytes, round_trip, least: host.least_round_trip, is_last });
            }
        }
    }

    /// True if the room ran out.
    fn share(&mut self, now: Instant, mut room: usize) -> bool {
        let (mut granted, mut is_unmet) = (Vec::new(), false);
        for &place @ (.., wanted, id) in self.wants.keys() {
            let Some(flow) = self.flows.get_mut(&id) else { continue };
            let (usable, least) = (flow.room().min(wanted), LEAST_PIECE_BYTES.min(wanted));
            if usable < least {
                continue;
            }
            if room < least {
                is_unmet = true;
                break;
            }
            let bytes = match usable.min(room) {
                rest if rest == wanted => rest,
                part => part - part % LEAST_PIECE_BYTES,
            };
            flow.owe(now, bytes);
            room -= bytes;
            granted.push((place, flow.host, bytes));
        }
        for (place, _, bytes) in &granted {
            self.wants.remove(place).map(|leave| leave.send(*bytes));
        }
        for ((priority, ..), host, bytes) in granted {
            self.charge(host, if priority == Priority::Model { 0 } else { bytes });
        }
        is_unmet
    }

    fn charge(&mut self, address: IpAddr, bytes: usize) {
        let Some(host) = self.hosts.get_mut(&address) else { return };
        host.spent_bytes += bytes;
        if host.spent_bytes < TURN_BYTES {
            return;
        }
        self.count += 1;
        let old = std::mem::replace(&mut host.ticket, self.count);
        host.spent_bytes = 0;
        let moved = Vec::from_iter(self.wants.extract_if(.., |&(_, ticket, ..), _| ticket == old));
        self.wants.extend(
            moved
                .into_iter()
                .map(|((priority, _, bytes, id), leave)| ((priority, self.count, bytes, id), leave)),
        );
    }
}

impl Flow {
    /// Returns how many bytes have been acknowledged since the last look.
    fn look(&mut self, now: Instant) -> usize {
        let before = self.reading.acknowledged_bytes;
        self.reading = tcp::read(&self.socket).unwrap_or(self.reading);
        let Reading { acknowledged_bytes, in_flight_bytes, unsent_bytes, .. } = self.reading;
        let bytes = ((acknowledged_bytes - before) as usize).min(self.owed_bytes);
        self.owed_bytes = (self.owed_bytes - bytes).min(in_flight_bytes + unsent_bytes);
        if bytes > 0 {
            self.moved_at = now;
        } else if self.owed_bytes > 0 && !self.is_moving(now) {
            self.seat.set_needed(false);
        }
        bytes
    }

    fn owe(&mut self, now: Instant, bytes: usize) {
        if self.owed_bytes == 0 {
            self.moved_at = now;
        }
        self.owed_bytes += bytes;
    }

    fn is_moving(&self, now: Instant) -> bool {
        self.owed_bytes > 0 && now < self.moved_at + QUIET + 3 * self.reading.round_trip
    }

    /// What is unsent will follow at once, unless the phone has stopped reading. Then nothing is in flight.
    fn in_flight_bytes(&self, now: Instant) -> usize {
        if self.is_moving(now) { self.owed_bytes.min(2 * self.reading.in_flight_bytes) } else { 0 }
    }

    /// What TCP could send soon.
    fn room(&self) -> usize {
        let Reading { congestion_window_bytes, unsent_bytes, .. } = self.reading;
        let unsent_bytes = unsent_bytes.min(self.owed_bytes);
        let open = (congestion_window_bytes + LEAST_PIECE_BYTES).saturating_sub(self.owed_bytes);
        open.min(MOST_UNSENT_BYTES.saturating_sub(unsent_bytes))
    }
}
