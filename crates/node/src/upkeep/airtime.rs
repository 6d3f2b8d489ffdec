//! When a missing receipt is worth airtime.
//!
//! On busy radios a late receipt is normal, and a needless copy makes every other one later. So a
//! message counts as lost only when no backlog can explain the wait, and even then a budget applies.

use std::time::Duration;

use harbor_bundle::Instant;

use crate::transit::CALM_BACKLOG;

/// The last bundles of a backlog, and their receipts, arrive within this time of its end.
const CALM_NEEDED: Duration = Duration::from_secs(90);

/// A receipt that was slow shows that others may be on their way, for this share of the time it took.
const SLOW_RECEIPT_DIVISOR: u32 = 4;

/// But only up to this. A receipt may also be slow because its message waited for a person or a note.
const LONGEST_DRAIN: Duration = Duration::from_secs(600);

/// With the fiber up, the radios carry only last hops, whose receipts come in a steady flow until the end.
const LONGEST_WIDE_DRAIN: Duration = Duration::from_secs(60);

/// Many missing receipts mean congestion, and a few mean loss. A node that lacks only this many waits
/// this much longer, and then heeds only the backlog on each message's own way.
const MAX_STRAGGLERS: u32 = 16;
const STRAGGLER_WAIT: Duration = Duration::from_secs(300);

/// With the fiber up, a message's own way is a last hop, and backlogs elsewhere can't explain its wait.
const WIDE_STRAGGLER_WAIT: Duration = Duration::from_secs(30);

/// On radios that are never calm, a receipt is overdue after this many times their worst backlog.
/// A backlog is counted in airtime, and a modem may be on the air only a tenth of the time.
const BACKLOGS_TO_WAIT: u32 = 20;

/// Repair may add this share to what the node's own residents put on the air.
const SHARE_OF_TRAFFIC: f64 = 0.03;

/// While the radios are calm, it may also use this share of what the node's modem can sustain.
const SHARE_OF_IDLE_RADIO: f64 = 0.15;

/// The most that is saved up: about twenty texts.
const MAX_BUDGET_BYTES: f64 = 2048.0;

/// A copy takes at most this from the budget. The rest is a debt, which holds up only other large ones.
const LARGEST_CHARGE_BYTES: f64 = MAX_BUDGET_BYTES / 4.0;

/// Each earlier try needs this much more saved up, so that mail which nobody answers can't take it all.
const SAVINGS_A_TRY_BYTES: f64 = 64.0;

/// What a copy costs besides its sealed bytes: its header, and the receipt that it earns.
const OVERHEAD_BYTES: f64 = 40.0;

pub struct Airtime {
    calm_since: Option<Instant>,
    /// The worst backlog since the radios were last calm.
    worst_backlog: Duration,
    /// Until then, slow receipts are still coming in.
    draining_until: Instant,
    /// May fall below zero, so that a bundle of any size gets its turn.
    budget_bytes: f64,
    debt_bytes: f64,
    gauged: Instant,
    /// Messages that wait for a receipt by radio, as counted in the last patrol and in this one.
    awaited: u32,
    awaited_so_far: u32,
}

impl Airtime {
    pub fn new(now: Instant) -> Self {
        Self {
            calm_since: None,
            worst_backlog: Duration::ZERO,
            draining_until: now,
            budget_bytes: MAX_BUDGET_BYTES / 4.0,
            debt_bytes: 0.0,
            gauged: now,
            awaited: 0,
            awaited_so_far: 0,
        }
    }

    /// Takes a sample of the longest backlog that is known anywhere.
    pub fn gauge(&mut self, now: Instant, backlog: Duration, radio_bytes_per_s: f64) {
        self.calm_since = (backlog <= CALM_BACKLOG).then(|| self.calm_since.unwrap_or(now));
        if self.calm_for(now) >= CALM_NEEDED {
            self.worst_backlog = backlog;
        }
        // Slow receipts put off the spending, and need not stop the saving too.
        if self.is_calm(now) {
            self.earn((now - self.gauged).as_secs_f64() * radio_bytes_per_s * SHARE_OF_IDLE_RADIO);
        }
        self.worst_backlog = self.worst_backlog.max(backlog);
        self.gauged = now;
    }

    pub fn start_count(&mut self) {
        self.awaited = std::mem::take(&mut self.awaited_so_far);
    }

    pub fn count_awaited(&mut self) {
        self.awaited_so_far += 1;
    }

    pub fn hear_receipt(&mut self, now: Instant, waited: Duration, is_wide: bool) {
        let longest = if is_wide { LONGEST_WIDE_DRAIN } else { LONGEST_DRAIN };
        self.draining_until = self.draining_until.max(now + (waited / SLOW_RECEIPT_DIVISOR).min(longest));
    }

    pub fn credit_first_copy(&mut self, sealed_bytes: u32) {
        self.earn(cost(sealed_bytes) * SHARE_OF_TRAFFIC);
    }

    pub fn spend(&mut self, sealed_bytes: u32) {
        let charge = cost(sealed_bytes).min(LARGEST_CHARGE_BYTES);
        self.budget_bytes -= charge;
        self.debt_bytes += cost(sealed_bytes) - charge;
    }

    pub fn has_budget(&self, sealed_bytes: u32, tries: u8) -> bool {
        let savings = (SAVINGS_A_TRY_BYTES * f64::from(tries)).min(MAX_BUDGET_BYTES - LARGEST_CHARGE_BYTES);
        self.budget_bytes > savings && (cost(sealed_bytes) <= LARGEST_CHARGE_BYTES || self.debt_bytes <= 0.0)
    }

    /// How long both the reported backlogs and this node's own receipts have shown no congestion.
    pub fn calm_for(&self, now: Instant) -> Duration {
        self.calm_since.map_or(Duration::ZERO, |since| now - since.max(self.draining_until))
    }

    /// Whether a receipt that idle radios would have brought `late` ago must have been lost.
    pub fn is_lost(
        &self,
        now: Instant,
        late: Duration,
        has_fiber: bool,
        is_way_calm: impl FnOnce() -> bool,
    ) -> bool {
        let is_overdue = late >= self.worst_backlog.max(CALM_BACKLOG) * BACKLOGS_TO_WAIT;
        let is_straggler = self.awaited <= MAX_STRAGGLERS
            && late >= if has_fiber { WIDE_STRAGGLER_WAIT } else { STRAGGLER_WAIT };
        now >= self.draining_until && (self.is_calm(now) || is_overdue || is_straggler && is_way_calm())
    }

    /// Whether the reported backlogs have been short for long enough.
    fn is_calm(&self, now: Instant) -> bool {
        self.calm_since.is_some_and(|since| now - since >= CALM_NEEDED)
    }

    /// Half goes to any debt, and so does all that the budget has no room for.
    fn earn(&mut self, bytes: f64) {
        let repaid = (bytes / 2.0).max(self.budget_bytes + bytes - MAX_BUDGET_BYTES).min(self.debt_bytes);
        self.debt_bytes -= repaid;
        self.budget_bytes = (self.budget_bytes + bytes - repaid).min(MAX_BUDGET_BYTES);
    }
}

fn cost(sealed_bytes: u32) -> f64 {
    f64::from(sealed_bytes) + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long after a receipt that took six hours, on calm radios, a missing one counts as lost.
    fn pause_after_slow_receipt(is_wide: bool) -> Option<Duration> {
        let mut airtime = Airtime::new(Instant::ZERO);
        airtime.gauge(Instant::ZERO, Duration::ZERO, 30.0);
        let heard = Instant::ZERO + Duration::from_secs(6 * 3600);
        airtime.hear_receipt(heard, heard - Instant::ZERO, is_wide);
        let mut pauses = (0..7200).map(Duration::from_secs);
        pauses.find(|&pause| airtime.is_lost(heard + pause, pause, is_wide, || true))
    }

    #[test]
    fn with_the_fiber_up_a_backlog_elsewhere_holds_a_lone_repair_back_only_briefly() {
        let mut airtime = Airtime::new(Instant::ZERO);
        airtime.gauge(Instant::ZERO, 2 * CALM_BACKLOG, 30.0);
        let is_lost = |has_fiber, is_way_calm| {
            airtime.is_lost(Instant::ZERO, WIDE_STRAGGLER_WAIT, has_fiber, || is_way_calm)
        };
        assert!(is_lost(true, true) && !is_lost(true, false) && !is_lost(false, true));
    }

    #[test]
    fn the_budget_grows_on_calm_radios_while_slow_receipts_come_in() {
        let (mut airtime, heard) = (Airtime::new(Instant::ZERO), Instant::ZERO + CALM_NEEDED);
        airtime.gauge(Instant::ZERO, Duration::ZERO, 30.0);
        airtime.spend(1000);
        airtime.hear_receipt(heard, LONGEST_DRAIN, false);
        assert!(!airtime.has_budget(60, 0));
        airtime.gauge(heard, Duration::ZERO, 30.0);
        assert!(airtime.has_budget(60, 0));
    }

    #[test]
    fn a_photos_repair_holds_up_the_next_photo_and_no_text() {
        let mut airtime = Airtime::new(Instant::ZERO);
        airtime.spend(30_000);
        airtime.earn(200.0);
        assert!(airtime.has_budget(60, 0) && !airtime.has_budget(30_000, 0));
        airtime.earn(32_000.0);
        assert!(airtime.has_budget(30_000, u8::MAX));
    }

    #[test]
    fn a_short_budget_is_shared_by_all_that_want_it() {
        let (mut airtime, mut tries) = (Airtime::new(Instant::ZERO), [0; 10]);
        for _ in 0..1000 {
            airtime.earn(10.0);
            for tries in &mut tries {
                if airtime.has_budget(60, *tries) {
                    airtime.spend(60);
                    *tries += 1;
                }
            }
        }
        assert!(tries.iter().all(|tries| (9..=11).contains(tries)), "{tries:?}");
    }

    #[test]
    fn one_very_slow_receipt_holds_repair_back_only_for_a_while() {
        assert_eq!(pause_after_slow_receipt(false), Some(LONGEST_DRAIN));
        assert_eq!(pause_after_slow_receipt(true), Some(LONGEST_WIDE_DRAIN));
    }
}
