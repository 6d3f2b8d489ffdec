//! Who is away and which frequencies are in use, by the grants that a modem has overheard, and which are jammed.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_backoff::Backoff;
use harbor_bundle::Instant;

use crate::wire::Member;

/// After so many spoiled turns in a row a frequency is shunned, for longer each time.
const MOST_SPOILED: u32 = 3;
const SHUNNED_FOR: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(600));

#[derive(Clone, Copy)]
struct Frequency {
    busy_until: Instant,
    spoiled: u32,
    shunned_for: Backoff,
    shunned_until: Instant,
}

pub struct Bookings {
    /// By side, so the first is home.
    frequencies: Vec<Frequency>,
    away_until: BTreeMap<Member, Instant>,
}

impl Bookings {
    pub fn new(sides: u8) -> Self {
        let (busy_until, shunned_until) = (Instant::ZERO, Instant::ZERO);
        let free = Frequency { busy_until, spoiled: 0, shunned_for: SHUNNED_FOR, shunned_until };
        Self { frequencies: vec![free; usize::from(sides) + 1], away_until: BTreeMap::new() }
    }

    pub fn book(&mut self, now: Instant, ends: [Member; 2], side: u8, until: Instant) {
        self.away_until.retain(|_, until| now < *until);
        self.away_until.extend(ends.map(|end| (end, until)));
        self.frequencies
            .get_mut(usize::from(side))
            .into_iter()
            .for_each(|it| it.busy_until = it.busy_until.max(until));
    }

    /// It has been heard at home.
    pub fn note_return(&mut self, member: Member) {
        self.away_until.remove(&member);
    }

    /// This modem's own turn there has ended.
    pub fn end_turn(&mut self, now: Instant, side: u8, is_spoiled: bool) {
        let Some(it) = self.frequencies.get_mut(usize::from(side)).filter(|_| side > 0) else { return };
        (it.busy_until, it.spoiled) = (now, if is_spoiled { it.spoiled + 1 } else { 0 });
        match it.spoiled {
            0 => it.shunned_for.reset(),
            MOST_SPOILED.. => it.shunned_until = now + it.shunned_for.fail(),
            _ => {}
        }
    }

    pub fn away_until(&self, member: Member) -> Instant {
        self.away_until.get(&member).copied().unwrap_or_default()
    }

    /// Until then the home frequency is in use at a rate that can't be sensed.
    pub fn home_until(&self) -> Instant {
        self.frequencies[0].busy_until
    }

    /// `None` for one that is shunned, or that the plan lacks.
    pub fn free_at(&self, now: Instant, side: u8) -> Option<Instant> {
        self.frequencies.get(usize::from(side)).filter(|it| it.shunned_until <= now).map(|it| it.busy_until)
    }

    /// When the first side frequency is free. `None` if all are shunned, or there is none.
    pub fn first_free_at(&self, now: Instant) -> Option<Instant> {
        (1..self.frequencies.len() as u8).filter_map(|side| self.free_at(now, side)).min()
    }
}
