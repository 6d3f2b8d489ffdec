//! An IP link: TCPCL, BPv7 and the payload, and the bundles, link state and notes that a neighbour sends.

#![no_main]

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant, Lane};
use harbor_carrier::{Backlog, Carrier, Contact, Due, Parcel, Queue, SegmentId, Ticket, Urgency};
use harbor_fuzz::{MAP, ME, NEIGHBOUR, Rig, pieces};
use harbor_region::LinkId;
use harbor_stack::{Input, Output};
use harbor_stream::{self as stream, Connection, Streams};

const LINK: LinkId = LinkId(0);
const CONNECTION: Connection = Connection(1);

/// What the neighbour has to send: its bundles, each at the place that its ticket names, and its news.
#[derive(Default)]
struct Bundles {
    bundles: Vec<Bundle>,
    /// The last bundle, until it is taken.
    queue: Option<Queue>,
    news: Option<Bytes>,
    revision: u64,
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
        if self.news.is_some() { &[(SegmentId(0), Urgency::Prompt)] } else { &[] }
    }

    fn news(&mut self, _: Instant, _: SegmentId, _: usize) -> Option<Bytes> {
        self.news.take()
    }
}

impl Bundles {
    /// Adds a bundle with any route, and with its sealed bytes repeated so that it may go in pieces.
    fn add(&mut self, now: Instant, body: &[u8]) {
        let Ok((repeats, mut bundle)) = postcard::from_bytes::<(u8, Bundle)>(body) else { return };
        bundle.envelope.sealed = bundle.envelope.sealed.repeat(usize::from(repeats) * 16 + 1).into();
        let bytes = bundle.envelope.sealed.len() as u32;
        self.queue = Some(Queue {
            contact: Contact { segment: SegmentId(0), peer: ME },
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

fn received(bytes: Bytes) -> stream::Input {
    stream::Input::Received { connection: CONNECTION, bytes }
}

/// Carries what the neighbour has to say, with `damage` added to it, and the node's answers.
fn exchange(rig: &mut Rig, neighbour: &mut Streams, shelf: &mut Bundles, damage: &[u8]) {
    shelf.revision += 1;
    neighbour.drive(rig.now, shelf);
    let mut bytes = Vec::new();
    while let Some(output) = neighbour.poll_output() {
        if let stream::Output::Write { bytes: written, .. } = output {
            bytes.extend(written);
        }
    }
    bytes.iter_mut().zip(damage).for_each(|(byte, damage)| *byte ^= damage);
    for output in rig.give(Input::Stream(received(bytes.into()))) {
        if let Output::Stream(stream::Output::Write { bytes, .. }) = output {
            neighbour.handle(rig.now, received(bytes));
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((rounds, input)) = input.split_first() else { return };
    let (mut rig, shelf) = (Rig::empty(), &mut Bundles::default());
    let mut neighbour =
        Streams::new(&MAP.plan, stream::Foreign::NONE, NEIGHBOUR, MAP.keys[0].clone(), [2; 32], rig.now);
    neighbour.handle(rig.now, stream::Input::Opened { connection: CONNECTION, dialled: Some(LINK) });
    rig.give(Input::Stream(stream::Input::Opened { connection: CONNECTION, dialled: None }));
    // The input takes over at any point of the handshake, or after it.
    (0..rounds % 8).for_each(|_| exchange(&mut rig, &mut neighbour, shelf, &[]));
    for (form, body) in pieces(input).filter_map(<[u8]>::split_first) {
        match form % 4 {
            0 => _ = rig.give(Input::Stream(received(Bytes::copy_from_slice(body)))),
            3 => {
                shelf.add(rig.now, body);
                exchange(&mut rig, &mut neighbour, shelf, &[]);
            }
            form => {
                shelf.news = Some(Bytes::copy_from_slice(body));
                exchange(&mut rig, &mut neighbour, shelf, if form == 1 { &[] } else { body });
            }
        }
    }
    rig.finish();
});
