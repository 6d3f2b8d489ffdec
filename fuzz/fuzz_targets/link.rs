//! An IP link: TCPCL, BPv7 and the payload, and the bundles, link state and notes that a neighbour sends.

#![no_main]

use bytes::Bytes;
use harbor_bundle::{Bundle, Instant};
use harbor_carrier::{Carrier, Parcel, Shelf, Ticket};
use harbor_fuzz::{MAP, NEIGHBOUR, Rig, pieces};
use harbor_stack::{Input, Output};
use harbor_region::LinkId;
use harbor_stream::{self as stream, Connection, Streams};

const LINK: LinkId = LinkId(0);
const CONNECTION: Connection = Connection(1);

/// The neighbour's bundles, each at the place that its ticket names.
#[derive(Default)]
struct Bundles(Vec<Bundle>);

impl Shelf for Bundles {
    fn load(&mut self, _: Instant, ticket: Ticket) -> Option<Bundle> {
        self.0.get(ticket.0 as usize).cloned()
    }
}

impl Bundles {
    /// Adds a bundle with any route and obstacles, and with its sealed bytes repeated so that it may go in pieces.
    fn add(&mut self, body: &[u8]) -> Option<Parcel> {
        let (repeats, search, mut bundle): (u8, _, Bundle) = postcard::from_bytes(body).ok()?;
        bundle.route.search = search;
        bundle.envelope.sealed = bundle.envelope.sealed.repeat(usize::from(repeats) * 16 + 1).into();
        let parcel = Parcel {
            ticket: Ticket(self.0.len() as u64),
            lane: bundle.lane(),
            sealed_bytes: bundle.envelope.sealed.len() as u32,
            age: bundle.age,
            lifetime: bundle.envelope.lifetime,
            standing: bundle.route.standing,
            overland: bundle.route.overland,
        };
        self.0.push(bundle);
        Some(parcel)
    }
}

fn received(bytes: Bytes) -> stream::Input {
    stream::Input::Received { connection: CONNECTION, bytes }
}

/// Carries what the neighbour has to say, with `damage` added to it, and the node's answers.
fn exchange(rig: &mut Rig, neighbour: &mut Streams, shelf: &mut Bundles, damage: &[u8]) {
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
    let mut neighbour = Streams::new(MAP.plan.clone(), NEIGHBOUR, MAP.keys[0].clone(), [2; 32], rig.now);
    neighbour.handle(rig.now, stream::Input::Opened { connection: CONNECTION, dialled: Some(LINK) });
    rig.give(Input::Stream(stream::Input::Opened { connection: CONNECTION, dialled: None }));
    // The input takes over at any point of the handshake, or after it.
    (0..rounds % 8).for_each(|_| exchange(&mut rig, &mut neighbour, shelf, &[]));
    for (form, body) in pieces(input).filter_map(<[u8]>::split_first) {
        match form % 4 {
            0 => _ = rig.give(Input::Stream(received(Bytes::copy_from_slice(body)))),
            3 => {
                shelf.add(body).into_iter().for_each(|parcel| neighbour.offer(rig.now, LINK, parcel));
                exchange(&mut rig, &mut neighbour, shelf, &[]);
            }
            form => {
                neighbour.send_control(LINK, Bytes::copy_from_slice(body));
                exchange(&mut rig, &mut neighbour, shelf, if form == 1 { &[] } else { body });
            }
        }
    }
    rig.finish();
});
