//! The bundles that wait for the air, by where they are bound, oldest first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use harbor_bundle::{Instant, Lane, Standing};
use harbor_carrier::{Parcel, Ticket};
use harbor_region::NodeId;

use crate::track::Track;
use crate::wire::packing::packed_bytes;

/// Nobody waits for a receipt as for a text, so in a backlog it lets this much newer texts pass.
const RECEIPT_DEFERRAL: Duration = Duration::from_secs(2 * 3600);
/// Time for the first copy's receipt to come, and make the second needless.
const REPAIR_DEFERRAL: Duration = Duration::from_secs(3600);
/// From when it was queued. After that, a copy that was put last ranks with bulk.
const PUT_LAST_FOR: Duration = Duration::from_secs(2 * 3600);
/// Bulk yields to receipts too. Only copies that were put last fall due later still.
const LONGEST_DEFERRAL: Duration = Duration::from_secs(3 * 3600);

/// When a bundle's turn comes, in milliseconds on the node's clock. For a text that is when it was
/// sent, which may be before the clock began. Receipts, repairs and bulk fall due later, so they yield to
/// texts, but not for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Due(pub i64);

/// Bundles that take the same route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub track: Track,
    pub target: NodeId,
    pub overland: bool,
    /// The target is a neighbour, and no other may take them.
    pub is_direct: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Waiting {
    pub due: Due,
    pub ticket: Ticket,
    pub lane: Lane,
    pub flow: Flow,
    pub is_deferred: bool,
    pub queued_at: Instant,
    /// About what it takes up in a batch.
    pub bytes: u32,
}

#[derive(Default)]
pub struct Queue {
    heap: BinaryHeap<Reverse<Waiting>>,
    pub text_bytes: usize,
    pub all_bytes: usize,
}

#[derive(Default)]
pub struct Queues {
    flows: BTreeMap<Flow, Queue>,
    counts: [u64; Lane::ALL.len()],
    has_lost: bool,
}

impl Due {
    pub fn at(instant: Instant) -> Self {
        Self((instant.as_micros() / 1000) as i64)
    }

    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis() as i64))
    }

    pub fn minus(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_millis() as i64))
    }

    /// Only copies that were put last fall due after this.
    pub fn last_from(now: Instant) -> Self {
        Self::at(now).plus(LONGEST_DEFERRAL)
    }

    pub fn is_last(self, now: Instant) -> bool {
        self > Self::last_from(now)
    }

    /// How much later than it was sent the parcel falls due.
    fn deferral(parcel: &Parcel) -> Duration {
        let lifetime = parcel.lifetime.duration();
        match (parcel.lane, parcel.standing) {
            (Lane::Bulk, _) => LONGEST_DEFERRAL.min(lifetime / 4),
            (Lane::Receipt, _) => RECEIPT_DEFERRAL.min(lifetime / 8),
            // A second copy is probably needless, and its age would put it before every first one.
            (Lane::Text, Standing::Repair) => parcel.age + REPAIR_DEFERRAL.min(lifetime / 16),
            (Lane::Emergency, Standing::Repair) => parcel.age,
            (Lane::Emergency | Lane::UrgentReceipt | Lane::Text, _) => Duration::ZERO,
        }
    }
}

impl Waiting {
    pub fn new(now: Instant, target: NodeId, overland: bool, parcel: &Parcel) -> Self {
        let deferral = Due::deferral(parcel);
        Self {
            due: Due::at(now).minus(parcel.age).plus(deferral),
            ticket: parcel.ticket,
            lane: parcel.lane,
            flow: Flow {
                track: Track::of(parcel.lane, parcel.standing, parcel.sealed_bytes),
                target,
                overland,
                is_direct: false,
            },
            is_deferred: !deferral.is_zero(),
            queued_at: now,
            bytes: packed_bytes(parcel.sealed_bytes) as u32,
        }
    }

    pub fn text_bytes(&self) -> usize {
        if self.is_deferred { 0 } else { self.bytes as usize }
    }
}

impl Queue {
    pub fn head(&self) -> Option<&Waiting> {
        self.heap.peek().map(|Reverse(waiting)| waiting)
    }
}

impl Queues {
    pub fn push(&mut self, waiting: Waiting) {
        let queue = self.flows.entry(waiting.flow).or_default();
        queue.heap.push(Reverse(waiting));
        queue.all_bytes += waiting.bytes as usize;
        queue.text_bytes += waiting.text_bytes();
        self.counts[waiting.lane as usize] += 1;
    }

    pub fn pop(&mut self, flow: Flow) -> Option<Waiting> {
        let queue = self.flows.get_mut(&flow)?;
        let Reverse(waiting) = queue.heap.pop()?;
        queue.all_bytes -= waiting.bytes as usize;
        queue.text_bytes -= waiting.text_bytes();
        if queue.heap.is_empty() {
            self.flows.remove(&flow);
        }
        self.counts[waiting.lane as usize] -= 1;
        self.has_lost = true;
        Some(waiting)
    }

    /// Puts what now waits in these flows behind everything else.
    pub fn put_last(&mut self, is_chosen: impl Fn(Flow) -> bool) {
        let defer = |Reverse(waiting): Reverse<Waiting>| {
            Reverse(Waiting {
                due: Due::last_from(waiting.queued_at).plus(PUT_LAST_FOR),
                is_deferred: true,
                ..waiting
            })
        };
        for (_, queue) in self.flows.iter_mut().filter(|(flow, _)| is_chosen(**flow)) {
            (queue.heap, queue.text_bytes) = (queue.heap.drain().map(defer).collect(), 0);
            self.has_lost = true;
        }
    }

    pub fn head(&self, flow: Flow) -> Option<&Waiting> {
        self.flows.get(&flow)?.head()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Flow, &Queue)> {
        self.flows.iter().map(|(&flow, queue)| (flow, queue))
    }

    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn counts(&self) -> [u64; Lane::ALL.len()] {
        self.counts
    }

    /// Whether any bundle has left, or lost its place, since this was last asked.
    pub fn take_has_lost(&mut self) -> bool {
        std::mem::take(&mut self.has_lost)
    }
}
