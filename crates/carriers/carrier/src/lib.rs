//! What a node asks of any carrier: move these bundles, and say who has custody.
//!
//! Every adapter implements [`Carrier`]. None owns a socket, a file or a clock: bytes come in
//! through its `handle_*` methods and go out through its `poll_*` methods.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane, Lifetime, Standing};
use harbor_region::NodeId;

/// The node's name for one handover of one bundle. It is never used for another, so the node can
/// void a handover by forgetting its ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// The carrier's name for a bundle that it has received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Arrival(pub u64);

/// What a carrier needs to queue a bundle. The bytes stay on the [`Shelf`] until its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parcel {
    pub ticket: Ticket,
    pub lane: Lane,
    pub sealed_bytes: u32,
    pub age: Duration,
    pub lifetime: Lifetime,
    /// These two are as in the bundle's route.
    pub standing: Standing,
    pub overland: bool,
}

/// The node's store, as a carrier sees it.
pub trait Shelf {
    /// The bundle as it should leave now, or `None` if the ticket is void. The carrier then
    /// forgets the ticket and says no more of it.
    fn load(&mut self, now: Instant, ticket: Ticket) -> Option<Bundle>;
}

/// The node's answer to an arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is on disk, or needs no keeping. The sender may let go.
    Kept,
    /// It is not on disk. The sender must keep it.
    Full,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// An authenticated peer sent this. The node owes one [`Carrier::settle`] for it.
    Arrived { arrival: Arrival, from: NodeId, bundle: Bundle },
    /// The next hop has it on disk.
    Handed(Ticket),
    /// It left for a peer that promises nothing, so the node keeps its copy.
    Relayed(Ticket),
    /// The carrier has given up on this ticket. The node routes the bundle afresh.
    Returned(Ticket),
    /// The next hop had no room for it. The node tries again, but sparingly.
    Refused(Ticket),
}

pub trait Carrier {
    /// Where the carrier is to take a bundle: one of its links, or a distant target.
    type Hop;

    fn offer(&mut self, now: Instant, hop: Self::Hop, parcel: Parcel);

    fn settle(&mut self, now: Instant, arrival: Arrival, verdict: Verdict);

    /// Runs the timers that are due, and sends what can be sent. The node calls it after each
    /// batch of inputs, offers and verdicts, and at [`Carrier::deadline`].
    fn drive(&mut self, now: Instant, shelf: &mut dyn Shelf);

    fn poll_event(&mut self) -> Option<Event>;

    fn deadline(&self) -> Option<Instant>;
}
