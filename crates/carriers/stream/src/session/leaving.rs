//! A bundle that goes in pieces, from wherever the neighbour's remnant of it ends.

use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant};
use harbor_carrier::{Backlog, Ticket};

use crate::remnants::MOST_REMNANTS;
use crate::wire::payload::Payload;

/// A bundle whose pieces took longer than this is loaded again for its last transfer.
const STALE: Duration = Duration::from_secs(1);

/// How many bytes of each bundle the neighbour is thought to hold. If it doesn't, it refuses the bundle.
#[derive(Default)]
pub struct HeadStarts(Vec<(BundleId, u32)>);

impl HeadStarts {
    pub fn replace(&mut self, list: Vec<(BundleId, u32)>) {
        self.0 = list;
    }

    fn add(&mut self, id: BundleId, bytes: usize) {
        self.0.insert(0, (id, bytes as u32));
        self.0.truncate(MOST_REMNANTS);
    }

    /// Each is used once, so a wrong one spoils only one try.
    fn take(&mut self, id: BundleId) -> usize {
        self.0.extract_if(.., |start| start.0 == id).last().map_or(0, |(_, bytes)| bytes as usize)
    }
}

pub struct Leaving {
    pub ticket: Ticket,
    id: BundleId,
    bundle: Bundle,
    loaded: Instant,
    /// The first sealed byte that the neighbour lacks.
    offset: usize,
}

impl Leaving {
    pub fn new(now: Instant, ticket: Ticket, bundle: Bundle) -> Self {
        Self { ticket, id: bundle.envelope.id(), bundle, loaded: now, offset: 0 }
    }

    /// `None` once the rest fits one transfer.
    pub fn next_piece(&mut self, piece_bytes: usize, head_starts: &mut HeadStarts) -> Option<Payload> {
        let envelope = &self.bundle.envelope;
        self.offset = self.offset.max(head_starts.take(self.id)).min(envelope.sealed.len());
        let (start, end) = (self.offset, self.offset.saturating_add(piece_bytes));
        (end < envelope.sealed.len()).then(|| {
            self.offset = end;
            let sealed = envelope.sealed.slice(start..end);
            Payload::Piece { id: self.id, lifetime: envelope.lifetime, offset: start as u32, sealed }
        })
    }

    /// For a ticket that has become void. Any that replaces it sends only the rest.
    pub fn abandon(&self, head_starts: &mut HeadStarts) {
        head_starts.add(self.id, self.offset);
    }

    /// The last transfer, with the bundle's age as it now is. `None` if the ticket has become void, as
    /// it does when another copy reaches our node. The ticket that replaces it then sends only the rest.
    pub fn finish(
        self,
        now: Instant,
        backlog: &mut dyn Backlog,
        head_starts: &mut HeadStarts,
    ) -> Option<Payload> {
        let fresh =
            if now - self.loaded > STALE { backlog.load(now, self.ticket) } else { Some(self.bundle) };
        let Some(mut bundle) = fresh else {
            head_starts.add(self.id, self.offset);
            return None;
        };
        bundle.envelope.sealed = bundle.envelope.sealed.slice(self.offset..);
        Some(Payload::Rest { id: self.id, offset: self.offset as u32, bundle })
    }
}
