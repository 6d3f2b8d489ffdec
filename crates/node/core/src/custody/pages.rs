//! A table by key whose memory follows what it holds.
//!
//! A vector would stay as long as its highest key, so one bundle that outlasts a storm would keep all of
//! the storm's memory. The store gives out the lowest free key, so the pages in use stay well filled.

use harbor_store::Key;

const PAGE_KEYS: usize = u64::BITS as usize;

pub struct Pages<T> {
    /// It never ends in `None`, and no page is empty.
    pages: Vec<Option<Box<Page<T>>>>,
}

struct Page<T> {
    /// A bit for each slot. The others hold values that mean nothing.
    used: u64,
    slots: [T; PAGE_KEYS],
}

#[inline]
fn split(key: Key) -> (usize, usize) {
    (key.index() / PAGE_KEYS, key.index() % PAGE_KEYS)
}

impl<T: Copy> Pages<T> {
    pub fn new() -> Self {
        Self { pages: Vec::new() }
    }

    /// One past the highest key.
    pub fn end(&self) -> usize {
        let spare = self.pages.last().and_then(Option::as_ref).map_or(0, |page| page.used.leading_zeros());
        self.pages.len() * PAGE_KEYS - spare as usize
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.capacity() * size_of::<usize>()
            + self.pages.iter().flatten().count() * size_of::<Page<T>>()
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<T> {
        let (number, slot) = split(key);
        let page = self.pages.get(number)?.as_ref()?;
        (page.used >> slot & 1 == 1).then(|| page.slots[slot])
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key, T)> {
        (0..self.end() as u32).filter_map(|key| Some((Key(key), self.get(Key(key))?)))
    }

    /// The first key from `from` on whose value fits, without copying the rest.
    pub fn find(&self, from: Key, fits: impl Fn(&T) -> bool) -> Option<Key> {
        let (first, skipped) = split(from);
        self.pages.iter().enumerate().skip(first).find_map(|(number, page)| {
            let (page, start) = (page.as_ref()?, if number == first { skipped } else { 0 });
            let slot =
                (start..PAGE_KEYS).find(|&slot| fits(&page.slots[slot]) && page.used >> slot & 1 == 1)?;
            Some(Key((number * PAGE_KEYS + slot) as u32))
        })
    }

    pub fn insert(&mut self, key: Key, value: T) {
        let (number, slot) = split(key);
        if self.pages.len() <= number {
            self.pages.resize_with(number + 1, || None);
        }
        let page = self.pages[number].get_or_insert_with(|| Box::new(Page { used: 0, slots: [value; _] }));
        page.used |= 1 << slot;
        page.slots[slot] = value;
    }

    pub fn remove(&mut self, key: Key) -> Option<T> {
        let (value, (number, slot)) = (self.get(key)?, split(key));
        self.pages[number].take_if(|page| {
            page.used &= !(1 << slot);
            page.used == 0
        });
        while self.pages.pop_if(|last| last.is_none()).is_some() {}
        if self.pages.capacity() > 4 * self.pages.len() {
            self.pages.shrink_to_fit();
        }
        Some(value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_and_ends_with_no_memory() {
        let (mut rng, mut pages, mut model) = (ChaCha8Rng::seed_from_u64(1), Pages::new(), BTreeMap::new());
        for step in 0..5000 {
            let key = Key(rng.random_range(0..5) * 64 + [0, 1, 63][rng.random_range(0..3)]);
            if rng.random_ratio(1, 3) {
                pages.insert(key, step);
                model.insert(key, step);
            } else {
                assert_eq!(pages.remove(key), model.remove(&key));
            }
            assert!(pages.iter().eq(model.clone()));
            assert_eq!(pages.end(), model.last_key_value().map_or(0, |(key, _)| key.index() + 1));
        }
        model.into_keys().for_each(|key| _ = pages.remove(key));
        assert_eq!(pages.memory_bytes(), 0);
    }
}
