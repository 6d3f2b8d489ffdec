//! The bundles that wait for each first hop, in order of due time. They stay here until a carrier takes them, so
//! a change of route or price can still move them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use harbor_bundle::{Budget, Instant, Lane};
use harbor_carrier::{Contact, Due, Queue, Ticket};

use crate::graph::{CarrierId, Graph, Hop, PortId};
use crate::search::Journey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Waiting {
    pub due: Due,
    pub ticket: Ticket,
    pub journey: Journey,
    /// Of the route that it was queued for.
    pub metered_hops: u8,
    /// What it will have left after this hop.
    pub budget: Budget,
}

/// One carrier's queues, and beside each its hop and its bundles.
#[derive(Default)]
struct Shelf {
    queues: Vec<Queue>,
    heaps: Vec<(Hop, BinaryHeap<Reverse<Waiting>>)>,
    revision: u64,
}

#[derive(Default)]
pub(crate) struct Queues {
    /// By carrier.
    shelves: Vec<Shelf>,
}

impl Shelf {
    fn place(&self, contact: Contact, lane: Lane) -> Result<usize, usize> {
        self.queues.binary_search_by_key(&(contact, lane), |queue| (queue.contact, queue.lane))
    }

    /// Brings a queue up to date after its heap has changed by so many bytes.
    fn settle(&mut self, place: usize, change: i64) {
        self.revision += 1;
        let (queue, (_, heap)) = (&mut self.queues[place], &self.heaps[place]);
        match heap.peek() {
            Some(Reverse(next)) => {
                (queue.due, queue.next_sealed_bytes, queue.bundles) =
                    (next.due, next.journey.sealed_bytes, heap.len() as u32);
                queue.sealed_bytes = queue.sealed_bytes.strict_add_signed(change);
            }
            None => _ = (self.queues.remove(place), self.heaps.remove(place)),
        }
    }
}

impl Queues {
    pub fn queues(&self, carrier: CarrierId) -> &[Queue] {
        self.shelves.get(carrier.index()).map_or(&[], |shelf| &shelf.queues)
    }

    pub fn revision(&self, carrier: CarrierId) -> u64 {
        self.shelves.get(carrier.index()).map_or(0, |shelf| shelf.revision)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Hop, &Queue)> {
        self.shelves.iter().flat_map(|shelf| shelf.heaps.iter().map(|(hop, _)| *hop).zip(&shelf.queues))
    }

    pub fn at(&self, port: PortId) -> impl Iterator<Item = &Queue> {
        self.iter().filter(move |(hop, _)| hop.from == port).map(|(_, queue)| queue)
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        let heaps = self.shelves.iter().flat_map(|shelf| &shelf.heaps);
        heaps.flat_map(|(_, heap)| heap).map(|Reverse(waiting)| waiting.ticket)
    }

    pub fn memory_bytes(&self) -> usize {
        let heaps = self.shelves.iter().flat_map(|shelf| &shelf.heaps);
        heaps.map(|(_, heap)| heap.capacity() * size_of::<Waiting>()).sum()
    }

    fn shelf(&mut self, carrier: CarrierId) -> &mut Shelf {
        let place = carrier.index();
        self.shelves.resize_with(self.shelves.len().max(place + 1), Shelf::default);
        &mut self.shelves[place]
    }

    pub fn push(&mut self, now: Instant, graph: &Graph, hop: Hop, waiting: Waiting) {
        let Waiting { due, journey: Journey { lane, sealed_bytes, .. }, .. } = waiting;
        let (shelf, contact) = (self.shelf(graph.owner(hop.from).0), graph.contact(hop));
        let place = shelf.place(contact, lane).unwrap_or_else(|place| {
            let queue =
                Queue { contact, lane, bundles: 0, sealed_bytes: 0, due, next_sealed_bytes: 0, since: now };
            shelf.queues.insert(place, queue);
            shelf.heaps.insert(place, (hop, BinaryHeap::new()));
            place
        });
        shelf.heaps[place].1.push(Reverse(waiting));
        shelf.settle(place, sealed_bytes.into());
    }

    pub fn pop(
        &mut self,
        carrier: CarrierId,
        contact: Contact,
        lane: Lane,
        most_bytes: u32,
    ) -> Option<(Hop, Waiting)> {
        let shelf = self.shelves.get_mut(carrier.index())?;
        let place =
            shelf.place(contact, lane).ok().filter(|&it| shelf.queues[it].next_sealed_bytes <= most_bytes)?;
        let (hop, heap) = &mut shelf.heaps[place];
        let (hop, Reverse(waiting)) = (*hop, heap.pop()?);
        shelf.settle(place, -i64::from(waiting.journey.sealed_bytes));
        Some((hop, waiting))
    }

    /// Takes out the bundles of one queue that `leaves` chooses.
    pub fn extract(&mut self, graph: &Graph, hop: Hop, lane: Lane, mut leaves: impl FnMut(&Waiting) -> bool) {
        let shelf = self.shelf(graph.owner(hop.from).0);
        let Ok(place) = shelf.place(graph.contact(hop), lane) else { return };
        let mut change = None;
        shelf.heaps[place].1.retain(|Reverse(waiting)| {
            let is_leaving = leaves(waiting);
            if is_leaving {
                *change.get_or_insert(0) -= i64::from(waiting.journey.sealed_bytes);
            }
            !is_leaving
        });
        change.inspect(|&change| shelf.settle(place, change));
    }
}
