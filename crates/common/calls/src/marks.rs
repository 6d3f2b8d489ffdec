//! Who has taken or closed a call, as a multi-value register.
//!
//! A mark replaces all that its dispatcher had seen. So two that are left after a merge were made unawares of each
//! other, and dispatchers who have heard the same marks agree, in whatever order they heard them.

use serde::{Deserialize, Serialize};

/// As many as fit an emergency. Past this the oldest replaced entry is forgotten.
const MOST_ENTRIES: usize = 32;

/// The start of a dispatcher's key.
pub type Initials = [u8; 4];

/// What a dispatcher says of a call. Of marks that were made unawares of each other, the greatest stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mark {
    New,
    Closed,
    Taken,
}

/// In order of initials, and one for each dispatcher who has marked the call.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Marks(Vec<Entry>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Entry {
    by: Initials,
    version: u32,
    /// Absent once it has been replaced.
    mark: Option<Mark>,
}

pub fn initials([a, b, c, d, ..]: &[u8; 32]) -> Initials {
    [*a, *b, *c, *d]
}

impl Marks {
    /// The time keeps versions rising through a restore.
    pub fn set(&mut self, by: Initials, mark: Mark, unix_s: u32) {
        self.0.iter_mut().for_each(|entry| entry.mark = None);
        self.add(by, mark, unix_s);
    }

    /// Makes it new again, without saying that this dispatcher won't take it.
    pub fn reopen(&mut self, by: Initials, unix_s: u32) {
        self.add(by, Mark::New, unix_s);
        self.0.iter_mut().for_each(|entry| entry.mark = None);
    }

    /// Replaces only this dispatcher's own.
    pub fn add(&mut self, by: Initials, mark: Mark, unix_s: u32) {
        let version = self.0.iter().map(|entry| entry.version.saturating_add(1)).fold(unix_s, u32::max);
        self.merge(&Self(vec![Entry { by, version, mark: Some(mark) }]));
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort_by_key(|entry| (entry.by, std::cmp::Reverse(entry.version), entry.mark));
        self.0.dedup_by_key(|entry| entry.by);
        while self.0.len() > MOST_ENTRIES {
            let oldest = self.0.iter().min_by_key(|entry| (entry.mark.is_some(), entry.version)).copied();
            self.0.retain(|entry| Some(*entry) != oldest);
        }
    }

    /// Whether merging `other` would change nothing.
    pub fn covers(&self, other: &Self) -> bool {
        let mut both = self.clone();
        both.merge(other);
        both == *self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether none stands.
    pub fn is_void(&self) -> bool {
        self.0.iter().all(|entry| entry.mark.is_none())
    }

    /// This dispatcher's alone.
    pub fn only(&self, by: Initials) -> Self {
        Self(self.0.iter().copied().filter(|entry| entry.by == by).collect())
    }

    pub fn mark(&self) -> Mark {
        self.0.iter().filter_map(|entry| entry.mark).max().unwrap_or(Mark::New)
    }

    /// The mark that stands if only these dispatchers can hold a call. Anyone's close stands.
    pub fn mark_among(&self, keys: impl Iterator<Item = [u8; 32]> + Clone) -> Mark {
        let is_listed = |by| keys.clone().any(|key| initials(&key) == by);
        let standing = self.0.iter().filter(|entry| entry.mark != Some(Mark::Taken) || is_listed(entry.by));
        standing.filter_map(|entry| entry.mark).max().unwrap_or(Mark::New)
    }

    /// Those whose mark of taken or closed stands.
    pub fn holders(&self) -> impl Iterator<Item = Initials> {
        self.0.iter().filter(|entry| entry.mark > Some(Mark::New)).map(|entry| entry.by)
    }

    /// Those who have put it back, and whose mark stands.
    pub fn decliners(&self) -> impl Iterator<Item = Initials> {
        self.0.iter().filter(|entry| entry.mark == Some(Mark::New)).map(|entry| entry.by)
    }

    /// Those that stand, each with its dispatcher and its time. One who has opened a call again counts as having put it back.
    pub fn standing(&self) -> Vec<(Initials, Mark, u32)> {
        let reopening = self.0.iter().filter(|_| self.is_void()).max_by_key(|entry| entry.version);
        let standing = self.0.iter().filter(|entry| entry.mark.is_some()).chain(reopening);
        standing.map(|entry| (entry.by, entry.mark.unwrap_or(Mark::New), entry.version)).collect()
    }

    /// When the latest was made, by its dispatcher's clock, or a little later.
    pub fn unix_s(&self) -> u32 {
        self.0.iter().map(|entry| entry.version).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn dispatchers_agree_whatever_is_delayed_or_repeated() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2000 {
            let (mut desks, mut sent) = (vec![Marks::default(); 4], Vec::new());
            for _ in 0..12 {
                let who = rng.random_range(0..4);
                match sent.choose(&mut rng).filter(|_| rng.random()) {
                    Some(earlier) => desks[who].merge(earlier),
                    None => {
                        let mark = *[Mark::New, Mark::Taken, Mark::Closed].choose(&mut rng).unwrap();
                        desks[who].set([who as u8; 4], mark, rng.random_range(0..5));
                        assert!(desks[who].mark() == mark && desks[who].holders().count() <= 1);
                        sent.push(desks[who].clone());
                    }
                }
            }
            desks.iter_mut().for_each(|desk| sent.iter().for_each(|marks| desk.merge(marks)));
            assert!(desks.iter().all(|desk| *desk == desks[0]));
        }
    }
}
