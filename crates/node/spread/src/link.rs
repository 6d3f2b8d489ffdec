//! What the neighbour on an unmetered link is owed. Such a link loses nothing while it is up, so each end says once
//! what it holds, and is then sent whatever it lacks. Across another make of node, which may, they say it again and again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;

use crate::bulletin::Bulletin;
use crate::fountain::Fountain;
use crate::shelf::Shelf;
use crate::wire::{Message, Summary};

/// Little enough that an emergency behind it on a slow link hardly waits.
const MESSAGE_BYTES: usize = 10 << 10;
const REPEAT_EVERY: Duration = Duration::from_secs(60);

pub struct Link {
    /// When the summary is next said again, if it ever is.
    pub repeats_at: Option<Instant>,
    pub owes_summary: bool,
    /// Where the next page of its summary begins.
    next_page: Option<BulletinId>,
    /// Each with the symbols that are left to send.
    owed: VecDeque<(usize, Fountain)>,
}

impl Link {
    pub fn greeting(now: Instant, is_foreign: bool) -> Self {
        Self {
            repeats_at: is_foreign.then_some(now + REPEAT_EVERY),
            owes_summary: true,
            next_page: None,
            owed: VecDeque::new(),
        }
    }

    pub fn drive(&mut self, now: Instant) {
        if self.repeats_at.is_some_and(|at| at <= now) {
            (self.owes_summary, self.repeats_at) = (true, Some(now + REPEAT_EVERY));
        }
    }

    pub fn offer(&mut self, bulletin: &Bulletin) {
        if self.owed.iter().all(|(_, owed)| owed.bulletin.id != bulletin.id) {
            self.owed.extend(Fountain::new(bulletin.clone(), MESSAGE_BYTES).map(|it| (it.count(), it)));
        }
    }

    /// Only the end with the older plan answers with its own summary, so the two can't answer each other for ever.
    pub fn hear_summary(&mut self, now: Instant, summary: &Summary, shelf: &mut Shelf) {
        self.owes_summary |= shelf.plans.serial().is_some_and(|own| summary.plan > Some(own));
        let plan = summary.plan.and_then(|serial| shelf.plans.after(serial));
        let alerts =
            shelf.alerts.live(now).map(|held| &held.bulletin).filter(|alert| summary.lacks(alert.id));
        plan.iter().chain(alerts).for_each(|bulletin| self.offer(bulletin));
    }

    pub fn is_due(&self) -> bool {
        self.owes_summary || self.next_page.is_some() || !self.owed.is_empty()
    }

    pub fn message(&mut self, now: Instant, shelf: &Shelf) -> Option<Bytes> {
        if self.next_page.is_some() || std::mem::take(&mut self.owes_summary) {
            let mut ids = Vec::from_iter(shelf.alerts.live(now).map(|held| held.bulletin.id));
            ids.sort_unstable();
            let (page, next) = Summary::page(shelf.plans.serial(), &ids, self.next_page, MESSAGE_BYTES);
            self.next_page = next;
            return Some(Message::Summary(page).encode());
        }
        let (left, fountain) = self.owed.front_mut()?;
        let symbol = fountain.next(now);
        *left -= 1;
        self.owed.pop_front_if(|(left, _)| *left == 0);
        Some(Message::Symbol(symbol).encode())
    }
}
