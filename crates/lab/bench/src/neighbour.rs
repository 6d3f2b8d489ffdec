//! A node's neighbour that has no store: the stream carrier and a router, on one blocking socket.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Backlog, Carrier, Contact, Due, Event, Parcel, Queue, SegmentId, Ticket, Urgency};
use harbor_region::LinkId;
use harbor_routing::{Hop, Router};
use harbor_stack::{Atlas, STREAMS};
use harbor_stream::{Connection, Input, Output, Streams};

use crate::rig::fresh_secret;
use crate::{Load, Rig};

const CONNECTION: Connection = Connection(0);
/// Often enough for heartbeats, and for the caller to see that it should stop.
const LONGEST_WAIT: Duration = Duration::from_millis(20);
const READ_BYTES: usize = 256 << 10;

pub struct Neighbour {
    pub streams: Streams,
    /// The node uses a link only once both ends have advertised it.
    pub router: Router,
    /// The numbers of the load's bundles that wait to be sent.
    pub queue: VecDeque<Ticket>,
    /// What the carrier has said of bundles. The caller takes these.
    pub events: VecDeque<Event>,
    hop: Hop,
    socket: TcpStream,
    started: std::time::Instant,
    buffer: Vec<u8>,
}

impl Neighbour {
    /// Plays end `a` of the link, and dials the node at `address`.
    pub fn dial(rig: &Rig, link: LinkId, address: SocketAddr) -> anyhow::Result<Self> {
        let id = rig.plan.region.links[link.index()].a;
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(LONGEST_WAIT))?;
        let keys = rig.keys[id.index()].clone();
        let mut streams =
            Streams::new(&rig.plan, harbor_stream::Foreign::NONE, id, keys, fresh_secret()?, Instant::ZERO);
        streams.handle(Instant::ZERO, Input::Opened { connection: CONNECTION, dialled: Some(link) });
        let graph = Atlas::new(&rig.plan).graph;
        let contact = Contact { segment: SegmentId(link.0), peer: rig.plan.region.links[link.index()].b };
        let hop = graph.hop(id, STREAMS, contact).context("the link is not in the plan")?;
        let (router, (queue, events)) =
            (Router::new(Instant::ZERO, graph, id, fresh_secret()?), Default::default());
        Ok(Self {
            streams,
            router,
            queue,
            events,
            hop,
            socket,
            started: std::time::Instant::now(),
            buffer: vec![0; READ_BYTES],
        })
    }

    pub fn now(&self) -> Instant {
        Instant::ZERO + self.started.elapsed()
    }

    /// Writes what the carrier has to say, and then waits briefly for bytes.
    pub fn exchange(&mut self, load: Load) -> anyhow::Result<()> {
        let now = self.now();
        self.router.drive(now, |_| 0.0);
        let (contact, lane, due) = (self.router.graph().contact(self.hop), Lane::Text, Due::at(now));
        let (bundles, bytes) = (self.queue.len() as u32, load.payload_bytes as u32);
        let sealed_bytes = u64::from(bundles) * u64::from(bytes);
        let summary =
            Queue { contact, lane, bundles, sealed_bytes, due, next_sealed_bytes: bytes, since: now };
        let Self { router, queue, hop, .. } = self;
        self.streams.drive(
            now,
            &mut Source { router, queue, hop: *hop, load, summary: [summary], revision: now.as_micros() },
        );
        while let Some(output) = self.streams.poll_output() {
            match output {
                Output::Write { bytes, .. } => self.socket.write_all(&bytes)?,
                Output::Close { .. } => bail!("the link failed: {:?}", Vec::from_iter(self.streams.faults())),
                Output::Dial(_) => {}
            }
        }
        match self.socket.read(&mut self.buffer) {
            Ok(count) => {
                ensure!(count > 0, "the node closed the link");
                let bytes = Bytes::copy_from_slice(&self.buffer[..count]);
                self.streams.handle(self.now(), Input::Received { connection: CONNECTION, bytes });
            }
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error.into()),
        }
        while let Some(event) = self.streams.poll_event() {
            match event {
                Event::Changed(_, state) => _ = self.router.handle_contact(self.now(), self.hop, state),
                // What is not for the router is whereabouts, which a bench has no use for.
                Event::News { bytes, .. } => _ = self.router.handle_news(self.now(), self.hop, &bytes),
                _ => self.events.push_back(event),
            }
        }
        Ok(())
    }
}

/// Makes each bundle as it leaves.
struct Source<'a> {
    router: &'a mut Router,
    queue: &'a mut VecDeque<Ticket>,
    hop: Hop,
    load: Load,
    summary: [Queue; 1],
    revision: u64,
}

impl Backlog for Source<'_> {
    fn queues(&self) -> &[Queue] {
        &self.summary[..self.queue.len().min(1)]
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn take(&mut self, _: Instant, _: Contact, lane: Lane, _: u32) -> Option<Parcel> {
        let [Queue { lane: own, next_sealed_bytes: sealed_bytes, due, .. }] = self.summary;
        self.queue.pop_front_if(|_| lane == own).map(|ticket| Parcel { ticket, lane, sealed_bytes, due })
    }

    fn load(&mut self, _: Instant, ticket: Ticket) -> Option<Bundle> {
        Some(self.load.bundle(ticket))
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        self.router.announcements(STREAMS)
    }

    fn news(&mut self, now: Instant, _: SegmentId, most_bytes: usize) -> Option<Bytes> {
        self.router.news(now, self.hop.from, most_bytes)
    }
}
