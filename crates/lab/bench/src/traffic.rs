//! Numbered bundles, from a source through the node under test to a sink that checks each one.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use harbor_bundle::{Bundle, Envelope, Instant, Kind, Lifetime, Mailbox, Route};
use harbor_carrier::{Carrier, Event, Ticket, Verdict};
use harbor_region::{LinkId, NodeId};

use crate::{Neighbour, PATIENCE, Rig};

pub(crate) const UNDER_TEST: NodeId = NodeId(1);
pub(crate) const SINK: NodeId = NodeId(2);
pub(crate) const FROM_SOURCE: LinkId = LinkId(0);
pub(crate) const TO_SINK: LinkId = LinkId(1);
/// Each payload starts with its number, so that no two are alike.
const SMALLEST_PAYLOAD_BYTES: usize = size_of::<u64>();
const LARGEST_PAYLOAD_BYTES: usize = Kind::Normal.largest_sealed_bytes();

#[derive(Clone, Copy)]
pub struct Load {
    pub bundles: u64,
    pub payload_bytes: usize,
    /// The most that the source leaves unacknowledged.
    pub in_flight: u64,
}

impl Load {
    pub(crate) fn bundle(&self, ticket: Ticket) -> Bundle {
        let mut sealed = vec![0xa5; self.payload_bytes];
        sealed[..SMALLEST_PAYLOAD_BYTES].copy_from_slice(&ticket.0.to_be_bytes());
        let to = Mailbox { home: SINK, hint: ticket.0 as u16 };
        let envelope =
            Envelope { to, kind: Kind::Normal, lifetime: Lifetime::DEFAULT, sealed: sealed.into() };
        Bundle { envelope, route: Route::to(SINK), age: Duration::ZERO }
    }
}

/// The three nodes in a row, if the load is one that they can carry.
pub(crate) fn rig(program: &Path, folder: &Path, load: Load) -> anyhow::Result<Rig> {
    let sizes = SMALLEST_PAYLOAD_BYTES..=LARGEST_PAYLOAD_BYTES;
    ensure!(sizes.contains(&load.payload_bytes), "a payload has {} to {} bytes", sizes.start(), sizes.end());
    Rig::new(program, folder, &["source", "node", "sink"], &[["source", "node"], ["sink", "node"]])
}

/// Returns once the source's link is up.
pub(crate) fn greet(source: &mut Neighbour, load: Load) -> anyhow::Result<()> {
    while !source.router.reaches(UNDER_TEST) {
        ensure!(source.now() - Instant::ZERO < PATIENCE, "the link to the node never came up");
        source.exchange(load)?;
    }
    Ok(())
}

/// Returns once the node has taken custody of the bundles with these numbers.
pub(crate) fn send(source: &mut Neighbour, load: Load, numbers: Range<u64>) -> anyhow::Result<()> {
    let count = numbers.end - numbers.start;
    let (mut fresh, mut returned) = (numbers.map(Ticket), Vec::new());
    let (mut in_flight, mut handed, mut progress_at) = (0, 0, source.now());
    while handed < count {
        let now = source.now();
        ensure!(now - progress_at < PATIENCE, "the node stopped after taking {handed} bundles");
        while in_flight < load.in_flight
            && let Some(ticket) = returned.pop().or_else(|| fresh.next())
        {
            source.queue.push_back(ticket);
            in_flight += 1;
        }
        source.exchange(load)?;
        while let Some(event) = source.events.pop_front() {
            match event {
                Event::Handed(_) => (handed, progress_at) = (handed + 1, now),
                Event::Returned(ticket) | Event::Refused(ticket) => returned.push(ticket),
                _ => bail!("the node did not take custody: {event:?}"),
            }
            in_flight -= 1;
        }
    }
    Ok(())
}

/// Takes every bundle of the load, and returns when the first one came.
pub(crate) fn receive(sink: &mut Neighbour, load: Load) -> anyhow::Result<std::time::Instant> {
    let mut first_at = None;
    let mut is_missing = vec![true; usize::try_from(load.bundles)?];
    let (mut missing, mut progress_at) = (load.bundles, sink.now());
    while missing > 0 {
        sink.exchange(load)?;
        let now = sink.now();
        ensure!(now - progress_at < PATIENCE, "{missing} bundles never came");
        while let Some(Event::Arrived { arrival, bundle, .. }) = sink.events.pop_front() {
            let number =
                bundle.envelope.sealed.first_chunk().map_or(u64::MAX, |&bytes| u64::from_be_bytes(bytes));
            let sent = (number < load.bundles).then(|| load.bundle(Ticket(number)));
            ensure!(sent.is_some_and(|sent| sent.envelope == bundle.envelope), "a bundle was altered");
            missing -= u64::from(std::mem::take(&mut is_missing[number as usize]));
            progress_at = now;
            first_at.get_or_insert_with(std::time::Instant::now);
            sink.streams.settle(now, arrival, Verdict::Kept);
        }
    }
    first_at.context("the load is empty")
}
