//! The far end of one of the node's links.

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Backlog, Carrier, Contact, Due, Parcel, Queue, SegmentId, Ticket, Urgency};
use harbor_region::{LinkId, NodeId};
use harbor_stack::{Input, Output};
use harbor_stream::{self as stream, Connection, Streams};

use crate::{MAP, ME, Rig};

/// What the neighbour has to send: its bundles, each at the place that its ticket names, and its news.
#[derive(Default)]
pub struct Bundles {
    bundles: Vec<Bundle>,
    /// The last bundle, until it is taken.
    queue: Option<Queue>,
    pub news: Option<Bytes>,
    revision: u64,
    segment: Vec<(SegmentId, Urgency)>,
}

impl Backlog for Bundles {
    fn queues(&self) -> &[Queue] {
        self.queue.as_slice()
    }

    fn revision(&self) -> u64 {
        self.revision
    }

    fn take(&mut self, _: Instant, _: Contact, lane: Lane, _: u32) -> Option<Parcel> {
        let Queue { due, next_sealed_bytes: sealed_bytes, .. } =
            self.queue.take_if(|queue| queue.lane == lane)?;
        Some(Parcel { ticket: Ticket(self.bundles.len() as u64 - 1), lane, sealed_bytes, due })
    }

    fn load(&mut self, _: Instant, ticket: Ticket) -> Option<Bundle> {
        self.bundles.get(ticket.0 as usize).cloned()
    }

    fn announcements(&self) -> &[(SegmentId, Urgency)] {
        if self.news.is_some() { &self.segment } else { &[] }
    }

    fn news(&mut self, _: Instant, _: SegmentId, _: usize) -> Option<Bytes> {
        self.news.take()
    }
}

impl Bundles {
    /// Adds a bundle with any route, and with its sealed bytes repeated so that it may go in pieces.
    pub fn add(&mut self, now: Instant, body: &[u8]) {
        let Ok((repeats, mut bundle)) = postcard::from_bytes::<(u8, Bundle)>(body) else { return };
        bundle.envelope.sealed = bundle.envelope.sealed.repeat(usize::from(repeats) * 16 + 1).into();
        let bytes = bundle.envelope.sealed.len() as u32;
        self.queue = Some(Queue {
            contact: Contact { segment: self.segment[0].0, peer: ME },
            lane: bundle.lane(),
            bundles: 1,
            sealed_bytes: bytes.into(),
            due: Due::at(now),
            next_sealed_bytes: bytes,
            since: now,
        });
        self.bundles.push(bundle);
    }
}

pub struct Neighbour {
    streams: Streams,
    connection: Connection,
    pub shelf: Bundles,
}

impl Neighbour {
    pub fn dial(rig: &mut Rig, node: NodeId, link: LinkId) -> Self {
        let (keys, connection) = (MAP.keys[node.index()].clone(), Connection(1 + link.index() as u64));
        let mut streams = Streams::new(&MAP.plan, stream::Foreign::NONE, node, keys, [2; 32], rig.now);
        streams.handle(rig.now, stream::Input::Opened { connection, dialled: Some(link) });
        rig.give(Input::Stream(stream::Input::Opened { connection, dialled: None }));
        Self {
            streams,
            connection,
            shelf: Bundles { segment: vec![(SegmentId(link.0), Urgency::Prompt)], ..Bundles::default() },
        }
    }

    pub fn received(&self, bytes: Bytes) -> stream::Input {
        stream::Input::Received { connection: self.connection, bytes }
    }

    /// Carries what it has to say, with `damage` added to it, and the node's answers.
    pub fn exchange(&mut self, rig: &mut Rig, damage: &[u8]) {
        self.shelf.revision += 1;
        self.streams.drive(rig.now, &mut self.shelf);
        let mut bytes = Vec::new();
        while let Some(output) = self.streams.poll_output() {
            if let stream::Output::Write { bytes: written, .. } = output {
                bytes.extend(written);
            }
        }
        bytes.iter_mut().zip(damage).for_each(|(byte, damage)| *byte ^= damage);
        for output in rig.give(Input::Stream(self.received(bytes.into()))) {
            if let Output::Stream(stream::Output::Write { connection, bytes }) = output
                && connection == self.connection
            {
                self.streams.handle(rig.now, self.received(bytes));
            }
        }
    }
}
