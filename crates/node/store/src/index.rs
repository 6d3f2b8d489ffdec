//! Where each key's record is, in 12 bytes a record.
//!
//! Keys are handed out lowest first and kept in pages, so memory returns after a burst even if one
//! record with a high key stays.

use std::collections::BTreeSet;

use crate::format::RECORD_OVERHEAD_BYTES;

/// A record's name: a small integer, stable across restarts, and reused once the record is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(pub u32);

impl Key {
    /// For use as a position in a `Vec`.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A frame's place in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u32,
    pub offset: u32,
    /// The whole frame's length.
    pub len: u32,
}

impl Place {
    /// Stands for a record that was found corrupt, whose key its owner has yet to remove.
    pub const LOST: Self = Self { segment: 0, offset: 0, len: 0 };

    pub fn end(self) -> u32 {
        self.offset + self.len
    }

    pub fn body_len(self) -> usize {
        (self.len as usize).saturating_sub(RECORD_OVERHEAD_BYTES)
    }
}

const PAGE_KEYS: usize = u64::BITS as usize;

#[derive(Debug)]
struct Page {
    used: u64,
    flagged: u64,
    places: [Place; PAGE_KEYS],
}

/// A page of 64 keys, with a bit for each.
#[derive(Clone, Copy, Debug)]
pub struct PageCensus {
    pub number: u32,
    pub used: u64,
    pub flagged: u64,
}

impl PageCensus {
    pub fn without(self, key: Key) -> Self {
        let (number, slot) = split(key);
        let others = !(u64::from(number == self.number as usize) << slot);
        Self { used: self.used & others, flagged: self.flagged & others, ..self }
    }
}

#[derive(Debug, Default)]
pub struct Index {
    pages: Vec<Option<Box<Page>>>,
    /// The positions in `pages` that have a free key.
    with_room: BTreeSet<usize>,
    pages_used: usize,
    len: usize,
}

fn split(key: Key) -> (usize, usize) {
    (key.index() / PAGE_KEYS, key.index() % PAGE_KEYS)
}

fn keys_in(page: usize, mut mask: u64) -> impl Iterator<Item = Key> {
    std::iter::from_fn(move || {
        let slot = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(Key((page * PAGE_KEYS) as u32 + slot))
    })
}

impl Index {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn pages_used(&self) -> usize {
        self.pages_used
    }

    pub fn lowest_free(&self) -> Key {
        let page = self.with_room.first().copied().unwrap_or(self.pages.len());
        Key((page * PAGE_KEYS) as u32 + self.mask(page).trailing_ones())
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<Place> {
        let (number, slot) = split(key);
        let page = self.page(number)?;
        (page.used >> slot & 1 == 1).then(|| page.places[slot])
    }

    pub fn is_flagged(&self, key: Key) -> bool {
        let (number, slot) = split(key);
        self.page(number).is_some_and(|page| page.flagged >> slot & 1 == 1)
    }

    /// Returns whether that changed anything. A free key has no flag.
    pub fn set_flag(&mut self, key: Key, flagged: bool) -> bool {
        let (number, slot) = split(key);
        let Some(Some(page)) = self.pages.get_mut(number) else { return false };
        let flags = (page.flagged & !(1 << slot) | u64::from(flagged) << slot) & page.used;
        std::mem::replace(&mut page.flagged, flags) != flags
    }

    /// Returns the key's previous place, and leaves its flag alone.
    pub fn insert(&mut self, key: Key, place: Place) -> Option<Place> {
        let previous = self.get(key);
        let (number, slot) = split(key);
        while self.pages.len() <= number {
            self.with_room.insert(self.pages.len());
            self.pages.push(None);
        }
        let page = self.pages[number].get_or_insert_with(|| {
            self.pages_used += 1;
            Box::new(Page { used: 0, flagged: 0, places: [Place::LOST; PAGE_KEYS] })
        });
        page.places[slot] = place;
        page.used |= 1 << slot;
        if previous.is_none() && page.used == u64::MAX {
            self.with_room.remove(&number);
        }
        self.len += usize::from(previous.is_none());
        previous
    }

    pub fn remove(&mut self, key: Key) -> Option<Place> {
        let place = self.get(key)?;
        let (number, slot) = split(key);
        let page = self.pages[number].as_mut()?;
        if page.used == u64::MAX {
            self.with_room.insert(number);
        }
        page.used &= !(1 << slot);
        page.flagged &= !(1 << slot);
        self.len -= 1;
        if page.used == 0 {
            self.pages[number] = None;
            self.pages_used -= 1;
            while self.pages.pop_if(|page| page.is_none()).is_some() {
                self.with_room.remove(&self.pages.len());
            }
        }
        Some(place)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key, Place)> {
        self.used_pages()
            .flat_map(|(number, page)| keys_in(number, page.used).map(|key| (key, page.places[split(key).1])))
    }

    /// Each page that has a key in use.
    pub fn census(&self) -> impl Iterator<Item = PageCensus> {
        self.used_pages().map(|(number, page)| PageCensus {
            number: number as u32,
            used: page.used,
            flagged: page.flagged,
        })
    }

    /// Removes every key that the census lacks, and takes its flags.
    pub fn apply_census(&mut self, census: impl Iterator<Item = PageCensus>) {
        let mut kept = vec![0; self.pages.len()];
        for counted in census {
            if let Some(Some(page)) = self.pages.get_mut(counted.number as usize) {
                page.flagged = counted.flagged & page.used;
                kept[counted.number as usize] = counted.used;
            }
        }
        for (number, kept) in kept.into_iter().enumerate() {
            for key in keys_in(number, self.mask(number) & !kept) {
                self.remove(key);
            }
        }
    }

    fn page(&self, number: usize) -> Option<&Page> {
        self.pages.get(number)?.as_deref()
    }

    fn mask(&self, number: usize) -> u64 {
        self.page(number).map_or(0, |page| page.used)
    }

    fn used_pages(&self) -> impl Iterator<Item = (usize, &Page)> {
        self.pages.iter().enumerate().filter_map(|(number, page)| Some((number, page.as_deref()?)))
    }
}
