//! The bundles that are searching for their way. A restart forgets them, and they begin again.

use harbor_bundle::{Instant, Obstacle};
use harbor_store::Key;
use rustc_hash::FxHashMap;

/// Over half a day of one modem's duty, in some 10 MiB. Any more bundles take the usual ways.
const MAX_SEARCHES: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct Search {
    pub obstacles: Vec<Obstacle>,
    /// Since when it has had no way, or has waited for a window.
    pub held_since: Option<Instant>,
}

#[derive(Default)]
pub struct Searches(FxHashMap<Key, Search>);

impl Searches {
    pub fn get(&self, key: Key) -> Option<&Search> {
        self.0.get(&key)
    }

    /// False if there are too many.
    pub fn set(&mut self, key: Key, search: Search) -> bool {
        self.end(key);
        self.0.len() < MAX_SEARCHES && self.0.insert(key, search).is_none()
    }

    /// Takes up the search that a bundle arrived with, if any.
    pub fn adopt(&mut self, key: Key, obstacles: Option<Vec<Obstacle>>) {
        if let Some(obstacles) = obstacles {
            self.set(key, Search { obstacles, held_since: None });
        }
    }

    pub fn end(&mut self, key: Key) {
        self.0.remove(&key);
    }

    pub fn shrink(&mut self) {
        self.0.shrink_to(2 * self.0.len());
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(Key, Search, [Obstacle; Obstacle::MOST])>()
    }
}
