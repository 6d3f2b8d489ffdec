//! The emergency allowance. Past it, a sender's flagged texts travel as ordinary ones.

use std::time::Duration;

use harbor_bundle::{Instant, Kind, ResidentKey, Standing};
use harbor_region::Desk;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::custody::Sender;

/// Enough for a frantic few minutes. One a minute after that is under 1% of a channel.
const BURST: u32 = 10;
const REFILL: Duration = Duration::from_secs(60);

/// A desk answers a whole district.
const DESK_FACTOR: u32 = 50;

/// An account that is unused for this long is full again, and its replies are stale.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

/// Keeps the table under 1 MiB. While it is full, newcomers are given the benefit of the doubt.
const MAX_ACCOUNTS: usize = 14_000;

#[derive(Default)]
pub struct Allowances {
    desks: FxHashSet<ResidentKey>,
    accounts: FxHashMap<Sender, Account>,
    next_pruning: Instant,
    peak_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// When the allowance will be whole again.
    whole_at: Instant,
    used_at: Instant,
    /// Each emergency that a resident is handed earns one reply and one urgent receipt.
    replies: u32,
    receipts: u32,
}

impl Allowances {
    pub fn set_desks(&mut self, desks: &[Desk]) {
        self.desks = desks.iter().map(|desk| ResidentKey(desk.key)).collect();
    }

    /// How a submission of this kind would travel now.
    pub fn standing(&self, now: Instant, sender: &ResidentKey, kind: Kind) -> Standing {
        let account = self.accounts.get(&Sender::of(sender));
        let is_allowed = match kind {
            Kind::Emergency => account.is_none_or(|account| {
                account.replies > 0 || account.whole_at - now <= REFILL * BURST - self.refill(sender)
            }),
            Kind::UrgentReceipt => account.map_or(self.is_full(), |account| account.receipts > 0),
            _ => true,
        };
        if is_allowed { Standing::Fresh } else { Standing::Demoted }
    }

    /// Counts a submission against its sender. One that is demoted costs nothing.
    pub fn charge(&mut self, now: Instant, sender: &ResidentKey, kind: Kind) {
        let refill = self.refill(sender);
        if matches!(kind, Kind::Emergency | Kind::UrgentReceipt)
            && self.standing(now, sender, kind) == Standing::Fresh
            && let Some(account) = self.account(now, sender)
        {
            match kind {
                Kind::UrgentReceipt => account.receipts = account.receipts.saturating_sub(1),
                _ if account.replies > 0 => account.replies -= 1,
                _ => account.whole_at = account.whole_at.max(now) + refill,
            }
        }
    }

    pub fn credit_urgent_delivery(&mut self, now: Instant, resident: &ResidentKey) {
        if let Some(account) = self.account(now, resident) {
            account.replies = account.replies.saturating_add(1);
            account.receipts = account.receipts.saturating_add(1);
        }
    }

    /// The size of the table now, and at its largest. It is all that outlasts the bundles that it counts.
    pub fn memory_bytes(&self) -> (usize, usize) {
        (self.accounts.capacity() * size_of::<(Sender, Account)>(), self.peak_bytes)
    }

    fn is_full(&self) -> bool {
        self.accounts.len() >= MAX_ACCOUNTS
    }

    fn refill(&self, sender: &ResidentKey) -> Duration {
        if self.desks.contains(sender) { REFILL / DESK_FACTOR } else { REFILL }
    }

    fn account(&mut self, now: Instant, resident: &ResidentKey) -> Option<&mut Account> {
        if self.next_pruning <= now {
            self.next_pruning = now + REFILL;
            self.accounts.retain(|_, account| now - account.used_at < FORGET_AFTER);
            self.accounts.shrink_to_fit();
        }
        let sender = Sender::of(resident);
        if !self.is_full() {
            self.accounts.entry(sender).or_default();
            self.peak_bytes = self.peak_bytes.max(self.memory_bytes().0);
        }
        let account = self.accounts.get_mut(&sender)?;
        account.used_at = now;
        Some(account)
    }
}
