//! Large batches that were given up half sent. The neighbour keeps its part for hours, so if the node offers the
//! same bundle again, its batch goes on from where it was.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Lane};

use super::outbound::Stub;
use crate::wire::Member;

const MOST_BATCHES: usize = 16;

/// Oldest first, each with its neighbour and when it lapses.
#[derive(Default)]
pub struct Shelf(VecDeque<(Member, Stub, Instant)>);

impl Shelf {
    pub fn put(&mut self, to: Member, stub: Stub, lapses_at: Instant) {
        if self.0.len() == MOST_BATCHES {
            self.0.pop_front();
        }
        self.0.push_back((to, stub, lapses_at));
    }

    pub fn take(&mut self, way: (Member, Lane), bundle: &Bundle) -> Option<Stub> {
        self.0.remove(self.place(way, bundle)?).map(|(_, stub, _)| stub)
    }

    pub fn has(&self, way: (Member, Lane), bundle: &Bundle) -> bool {
        self.place(way, bundle).is_some()
    }

    fn place(&self, way: (Member, Lane), bundle: &Bundle) -> Option<usize> {
        self.0.iter().position(|(to, stub, _)| (*to, stub.lane) == way && stub.is_of(bundle))
    }

    /// Each with the time that it has left.
    pub fn iter(&self, now: Instant) -> impl Iterator<Item = (Member, Stub, Duration)> {
        self.0.iter().map(move |(to, stub, lapses_at)| (*to, stub.clone(), *lapses_at - now))
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|&(.., lapses_at)| now < lapses_at);
    }
}
