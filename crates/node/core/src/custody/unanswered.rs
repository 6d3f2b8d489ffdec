//! Neighbours' bundles whose answers wait for the disk, and those of them that have left again meanwhile.
//!
//! A bundle goes on before it is durable. Once the next node or its reader has it, this disk adds nothing. If its bringer
//! still had to keep it, it would come again, travel on again and earn another receipt, for as long as the disk was too slow.

use harbor_carrier::Arrival;
use harbor_routing::CarrierId;
use harbor_store::{Key, Mark};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Unanswered {
    /// The latest arrival of each record, with the mark that its answer waits for.
    held: FxHashMap<Key, (Mark, (CarrierId, Arrival))>,
    gone_on: FxHashMap<(CarrierId, Arrival), Mark>,
}

impl Unanswered {
    pub fn note_arrival(&mut self, key: Key, mark: Mark, arrival: (CarrierId, Arrival)) {
        self.held.insert(key, (mark, arrival));
    }

    pub fn note_end(&mut self, key: Key, has_gone_on: bool) {
        if let Some((mark, arrival)) = self.held.remove(&key).filter(|_| has_gone_on) {
            self.gone_on.insert(arrival, mark);
        }
    }

    pub fn take_gone_on(&mut self, arrival: (CarrierId, Arrival)) -> bool {
        self.gone_on.remove(&arrival).is_some()
    }

    pub fn note_durable(&mut self, durable: Mark) {
        self.held.retain(|_, (mark, _)| durable < *mark);
        self.gone_on.retain(|_, mark| durable < *mark);
    }

    pub fn shrink(&mut self) {
        self.held.shrink_to(2 * self.held.len());
        self.gone_on.shrink_to(2 * self.gone_on.len());
    }
}
