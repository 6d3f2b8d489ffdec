//! What the neighbour on an unmetered link is owed. Such a link loses nothing while it is up, so each end says once
//! what it holds, and is then sent whatever it lacks. Across another make of node, which may, they say it again and again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_alert::LONGEST_LIFETIME;
use harbor_backoff::Backoff;
use harbor_bundle::Instant;
use harbor_bundle::app::BulletinId;
use harbor_carrier::Urgency;
use harbor_tap::Precedence;

use crate::bulletin::{Bulletin, kept_for};
use crate::fountain::Fountain;
use crate::shelf::Shelf;
use crate::wire::{Message, Summary};

/// Little enough that an emergency behind it on a slow link hardly waits.
const MESSAGE_BYTES: usize = 10 << 10;
const REPEAT_EVERY: Duration = Duration::from_secs(60);
/// To a far end that is silent, as its summaries pile up on the way.
const SLOWEST_REPEAT: Duration = Duration::from_secs(3600);

/// How long another make of node should keep a message for a far end that is away. Zero if it is not the spread's.
/// The time there is not added to an alert's age, so an alert is kept only for what is left of its life.
pub fn lifetime(message: &[u8]) -> Duration {
    match Message::decode(message) {
        Some(Message::Symbol(symbol)) => kept_for(&symbol.bytes)
            .filter(|_| symbol.index == 0)
            .map_or(LONGEST_LIFETIME, |kept| kept.saturating_sub(Duration::from_secs(symbol.age_s.into()))),
        Some(_) => LONGEST_LIFETIME,
        None => Duration::ZERO,
    }
}

pub struct Link {
    /// When the summary is next said again, if it ever is.
    pub repeats_at: Option<Instant>,
    pause: Backoff,
    /// What summaries have lately asked for, and when. Those that piled up all ask for the same.
    asked: Vec<(BulletinId, Instant)>,
    pub owes_summary: bool,
    owes_clock: bool,
    /// Where the next page of its summary begins.
    next_page: Option<BulletinId>,
    /// Each with the symbols that are left to send.
    owed: VecDeque<(usize, Fountain)>,
}

impl Link {
    pub fn greeting(now: Instant, is_foreign: bool) -> Self {
        Self {
            repeats_at: is_foreign.then_some(now + REPEAT_EVERY),
            pause: Backoff::new(REPEAT_EVERY, SLOWEST_REPEAT),
            asked: Vec::new(),
            owes_summary: true,
            owes_clock: false,
            next_page: None,
            owed: VecDeque::new(),
        }
    }

    /// A session can outlast a change of plan, and its far end then doesn't say again which alerts it lacks.
    pub fn carry_on(&mut self, earlier: &Self) {
        let owed = earlier.owed.iter().map(|(_, fountain)| &fountain.bulletin);
        owed.filter(|bulletin| bulletin.is_alert()).for_each(|alert| self.offer(alert));
    }

    pub fn drive(&mut self, now: Instant) {
        if self.repeats_at.is_some_and(|at| at <= now) {
            (self.owes_summary, self.repeats_at) = (true, Some(now + self.pause.fail()));
        }
    }

    /// In another make of node, a clock's reading or an age may wait for days.
    pub fn is_foreign(&self) -> bool {
        self.repeats_at.is_some()
    }

    pub fn tell_clock(&mut self) {
        self.owes_clock = !self.is_foreign();
    }

    /// An alert passes any plan. It also follows it, as only that plan may name its alerter.
    pub fn offer(&mut self, bulletin: &Bulletin) {
        if self.owed.iter().any(|(_, owed)| owed.bulletin.id == bulletin.id) {
            return;
        }
        let symbols = || Fountain::new(bulletin.clone(), MESSAGE_BYTES).map(|it| (it.count(), it));
        if bulletin.is_alert()
            && let Some(first_plan) = self.owed.iter().position(|(_, owed)| !owed.bulletin.is_alert())
            && let Some(symbols) = symbols()
        {
            self.owed.insert(first_plan, symbols);
        }
        self.owed.extend(symbols());
    }

    /// Only the end with the older plan answers with its own summary, so the two can't answer each other for ever.
    pub fn hear_summary(&mut self, now: Instant, summary: &Summary, shelf: &mut Shelf) {
        self.pause.reset();
        self.repeats_at = self.repeats_at.map(|at| at.min(now + REPEAT_EVERY));
        self.owes_summary |= shelf.plans.serial().is_some_and(|own| summary.plan > Some(own));
        let plan = summary.plan.and_then(|serial| shelf.plans.after(serial));
        let alerts =
            shelf.alerts.in_order(now).map(|held| &held.bulletin).filter(|alert| summary.lacks(alert.id));
        for bulletin in plan.iter().chain(alerts) {
            if self.is_asked_anew(now, bulletin.id) {
                self.offer(bulletin);
            }
        }
    }

    fn is_asked_anew(&mut self, now: Instant, id: BulletinId) -> bool {
        self.asked.retain(|&(_, at)| now < at + REPEAT_EVERY / 2);
        let is_new = self.asked.iter().all(|&(asked, _)| asked != id);
        self.asked.extend((is_new && self.repeats_at.is_some()).then_some((id, now)));
        is_new
    }

    pub fn is_due(&self) -> bool {
        self.owes_clock || self.owes_summary || self.next_page.is_some() || !self.owed.is_empty()
    }

    /// Alerts go with emergencies, and so does the summary that asks for them.
    pub fn precedence(&self) -> Precedence {
        let is_alert_next = self.owed.front().is_some_and(|(_, owed)| owed.bulletin.is_alert());
        match self.owes_summary || self.next_page.is_some() || is_alert_next {
            true => Precedence::As(Urgency::Flash),
            false => Precedence::Ahead,
        }
    }

    pub fn message(&mut self, now: Instant, shelf: &Shelf) -> Option<Bytes> {
        if let Some(unix_s) = shelf.clocks.own_s(now).filter(|_| std::mem::take(&mut self.owes_clock)) {
            return Some(Message::Clock { unix_s, is_answer: false }.encode());
        }
        if self.next_page.is_some() || std::mem::take(&mut self.owes_summary) {
            let mut ids = Vec::from_iter(shelf.alerts.in_order(now).map(|held| held.bulletin.id));
            ids.sort_unstable();
            let (page, next) = Summary::page(shelf.plans.serial(), &ids, self.next_page, MESSAGE_BYTES);
            self.next_page = next;
            return Some(Message::StampedSummary(page, shelf.timeline.stamp(now)).encode());
        }
        let (left, fountain) = self.owed.front_mut()?;
        let symbol = fountain.next(now);
        *left -= 1;
        self.owed.pop_front_if(|(left, _)| *left == 0);
        Some(Message::Symbol(symbol).encode())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lifetime_of(bulletin: Bulletin) -> Duration {
        let symbol = Fountain::new(bulletin, MESSAGE_BYTES).unwrap().next(Instant::ZERO);
        lifetime(&Message::Symbol(symbol).encode())
    }

    #[test]
    fn a_relay_keeps_plans_and_summaries_for_long_and_an_alert_for_the_rest_of_its_life() {
        let packed =
            harbor_alert::Alert::<&[u8]> { kept_s: 9000, ..Default::default() }.encode(vec![1; 65]).into();
        let alert = Bulletin::new(Instant::ZERO, BulletinId::of(b""), packed, Duration::from_secs(1000));
        assert_eq!(lifetime_of(alert), Duration::from_secs(8000));
        assert_eq!(lifetime_of(Bulletin::of_plan(b"a plan")), LONGEST_LIFETIME);
        let summary = Message::Summary(Summary::page(Some(1), &[], None, MESSAGE_BYTES).0);
        assert_eq!([lifetime(&summary.encode()), lifetime(&[4, 1])], [LONGEST_LIFETIME, Duration::ZERO]);
    }

    #[test]
    fn few_summaries_pile_up_and_a_pile_is_answered_once() {
        let (mut link, at) =
            (Link::greeting(Instant::ZERO, true), |s| Instant::ZERO + Duration::from_secs(s));
        let is_said = |&minute: &u64| {
            link.drive(at(minute * 60));
            std::mem::take(&mut link.owes_summary)
        };
        assert!((24..40).contains(&(0..24 * 60).filter(is_said).count()));
        assert_eq!([0, 1, 60].map(|s| link.is_asked_anew(at(s), BulletinId::of(b""))), [true, false, true]);
    }
}
