//! Which page of the roster's list of unconfirmed messages each message is on.
//!
//! A new message goes on the first page that has room, and never moves. Its serial names that page, so nothing more is stored.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::app::URGENT_PAGES;

/// A page is deposited whole whenever it changes, so it is short. All pages together hold two full outboxes.
const PAGE_LENGTH: usize = 16;

#[derive(Default)]
pub struct Pages {
    /// Of the unexpired messages.
    serials: BTreeSet<(u16, u64)>,
    /// How many messages of a forgotten life each page lists besides.
    recalled: BTreeMap<u16, usize>,
    /// No page before this has room.
    first_open: u16,
    /// Those that have changed since they were deposited.
    pub stale: BTreeSet<u16>,
}

impl Pages {
    pub fn of(serial: u64) -> u16 {
        serial as u16
    }

    /// The least serial from this one on whose page is the first with room.
    pub fn serial_from(&mut self, least: u64, is_emergency: bool) -> Option<u64> {
        let urgent = URGENT_PAGES.take_while(|_| is_emergency).find(|&page| self.length(page) < PAGE_LENGTH);
        let page = urgent.or_else(|| self.with_room())?;
        Some(least + u64::from(page.wrapping_sub(Self::of(least))))
    }

    fn with_room(&mut self) -> Option<u16> {
        self.first_open =
            (self.first_open..URGENT_PAGES.start).find(|&page| self.length(page) < PAGE_LENGTH)?;
        Some(self.first_open)
    }

    pub fn serials(&self, page: u16) -> impl Iterator<Item = u64> {
        self.serials.range((page, u64::MIN)..=(page, u64::MAX)).map(|&(_, serial)| serial)
    }

    pub fn in_use(&self) -> impl Iterator<Item = u16> {
        self.serials.iter().map(|&(page, _)| page)
    }

    pub fn insert(&mut self, serial: u64) {
        self.serials.insert((Self::of(serial), serial));
    }

    pub fn remove(&mut self, serial: u64) {
        self.serials.remove(&(Self::of(serial), serial));
        if self.serials.is_empty() {
            // An emptied tree keeps a node.
            self.serials = BTreeSet::new();
        }
        self.review(Self::of(serial));
    }

    pub fn set_recalled(&mut self, page: u16, count: usize) {
        self.recalled.remove(&page);
        self.recalled.extend((count > 0).then_some((page, count)));
        self.review(page);
    }

    fn length(&self, page: u16) -> usize {
        self.serials(page).count() + self.recalled.get(&page).unwrap_or(&0)
    }

    fn review(&mut self, page: u16) {
        if self.length(page) < PAGE_LENGTH {
            self.first_open = self.first_open.min(page);
        }
    }
}
