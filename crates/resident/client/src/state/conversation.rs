//! All that an app knows of one other resident.

use std::time::Duration;

use harbor_bundle::{BundleId, Instant, Lifetime, ResidentKey};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Inbox;
use crate::seal::{Alias, Key, Print, Ratchet, Secret};
use crate::wire::{Cancelled, Horizon, Mark};
use crate::{Card, Contact};

/// The gap of any further one stays pending until its expiry.
const MOST_CANCELLED: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Conversation {
    pub contact: Contact,
    pub pair: Secret,
    /// Our number for this conversation, and theirs.
    pub handle: u32,
    pub their_handle: Option<u32>,
    pub they_know_our_handle: bool,
    /// Where they last said they were, and where we last said we were, if not at home.
    pub seen_at: Option<NodeId>,
    pub told_at: Option<NodeId>,
    pub sending: Sending,
    pub inbox: Inbox,
    /// Present while receipts are owed.
    pub hold: Option<Hold>,
    /// The latest receipt that may be stuck in a queue, with its run's first number.
    pub slow_receipt: Option<(BundleId, u32)>,
    /// A review is due, and awaits the node's outlook.
    pub awaits_outlook: bool,
    /// It began before version 2, so their messages may lack a time of writing.
    pub may_get_version_1: bool,
    /// The secret and the stand-in of an alias that one of us has used. While they are known only by their
    /// stand-in, those are in `pair` and `contact` instead.
    pub alias: Option<(AliasUse, Secret, ResidentKey)>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum AliasUse {
    /// Ours, and they may know us by nothing else.
    Worn,
    /// Ours, but they have since shown that they know who we are.
    Shed,
    Theirs,
}

/// Our direction.
#[derive(Default, Serialize, Deserialize)]
pub struct Sending {
    /// They have answered something since either app was last restored.
    pub is_confirmed: bool,
    /// The latest number.
    pub count: u32,
    /// The same, but that no position is given out again.
    pub last_pos: u64,
    /// Covers every message.
    pub horizon: Horizon,
    /// Until they have confirmed a message that says so. With each, the number of the first that does.
    pub cancelled: Vec<(Cancelled, Option<u32>)>,
    pub ratchet: Option<Ratchet>,
    pub offer: Option<PendingOffer>,
    /// The stamp of our latest offer, when it was made, and the count at that time.
    pub offer_stamp: u64,
    pub offered_ms: u64,
    pub offered_at_count: u32,
    /// Names our restore from a backup, until they have answered an offer that says so.
    pub restore: Option<u64>,
    /// The first number since then, until they have confirmed one.
    pub restored_at: Option<u32>,
    /// Each message introduces us until they answer.
    pub doubts_handle: bool,
    /// They have gone back in time, and have confirmed nothing since.
    pub they_forgot: bool,
    pub waiting: Option<Waiting>,
    /// When to think again about making an offer.
    pub review_at: Option<Instant>,
    /// Receipts of version 4 are bound to this.
    pub former_series: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PendingOffer {
    pub secret: Secret,
    pub bundle: BundleId,
    /// The number of the oldest message that it named.
    pub oldest: Option<u32>,
}

/// Messages have been without any receipt since this time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiting {
    pub since: Instant,
    pub is_urgent: bool,
}

/// Receipts that are waiting for a reply to ride on, for more messages to cover, or for calm.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Hold {
    pub since: Instant,
    pub review_at: Instant,
    /// The soonest that the sender may report one of the messages expired.
    pub expiry: Instant,
    /// The longest of their lifetimes.
    pub lifetime: Lifetime,
}

impl Hold {
    /// When the sender of a message of this age may report it expired. The lifetime code rounds up by at most an eighth.
    pub fn expiry(now: Instant, lifetime: Lifetime, age: Duration) -> Instant {
        now + (lifetime.duration() / 9 * 8).saturating_sub(age)
    }

    /// About how long the slowest of the messages took to come.
    pub fn travelled(&self) -> Duration {
        Self::expiry(self.since, self.lifetime, Duration::ZERO) - self.expiry
    }
}

impl Conversation {
    pub fn new(contact: Contact, pair: Secret, handle: u32) -> Self {
        Self {
            contact,
            pair,
            handle,
            their_handle: None,
            they_know_our_handle: false,
            seen_at: None,
            told_at: None,
            sending: Sending::default(),
            inbox: Inbox::default(),
            hold: None,
            slow_receipt: None,
            awaits_outlook: false,
            may_get_version_1: false,
            alias: None,
        }
    }

    pub fn their_lasting_key(&self) -> Key {
        Key::lasting(&self.pair, &self.contact.card.key)
    }

    /// What they may have sealed with while one of us was known only by an alias. The record has room for one alias,
    /// though each of us may have used ours, and a restore may have made us forget either.
    pub fn their_aliased_keys(&self, me: &ResidentKey, was_restored: bool) -> Vec<Key> {
        let Card { key: them, .. } = &self.contact.card;
        if them.is_stand_in() || self.alias.is_none() && !was_restored {
            return Vec::new();
        }
        let (theirs, ours) = (Alias::between(&self.pair, them, me), Alias::between(&self.pair, me, them));
        let stand_in = theirs.stand_in(self.contact.card.mailbox().hint);
        vec![Key::lasting(&theirs.secret, &stand_in), Key::lasting(&ours.secret, them)]
    }

    /// For an envelope that doesn't say who it is from.
    pub fn our_lasting_key(&self, me: &ResidentKey) -> Key {
        match &self.alias {
            Some((AliasUse::Worn, secret, stand_in)) => Key::lasting(secret, stand_in),
            _ => Key::lasting(&self.pair, me),
        }
    }

    pub fn wears_alias(&self) -> bool {
        matches!(self.alias, Some((AliasUse::Worn, ..)))
    }

    pub fn shed_alias(&mut self) {
        if let Some((used @ AliasUse::Worn, ..)) = &mut self.alias {
            *used = AliasUse::Shed;
        }
    }

    /// It stays the same when a stand-in is identified.
    pub fn seal_of(&self, bundle: BundleId) -> Print {
        match &self.alias {
            Some((AliasUse::Theirs, secret, _)) => secret.seal_of(bundle),
            _ => self.pair.seal_of(bundle),
        }
    }

    pub fn review_at(&self) -> Option<Instant> {
        let due = [self.hold.map(|hold| hold.review_at), self.sending.review_at];
        due.into_iter().flatten().min().filter(|_| !self.awaits_outlook)
    }
}

impl Sending {
    pub fn note_cancelled(&mut self, new: Cancelled) {
        let has_room = self.cancelled.len() < MOST_CANCELLED;
        match self.cancelled.last_mut() {
            Some((last, None)) if !last.is_replaced && last.last + 1 == new.first => {
                *last = Cancelled { first: last.first, ..new }
            }
            Some((last, None)) if !last.is_replaced && new.last + 1 == last.first => last.first = new.first,
            _ => self.cancelled.extend(has_room.then_some((new, None))),
        }
    }

    /// It goes before the others, so that the check-in which replaces it has room to say so.
    pub fn note_replaced(&mut self, mut new: Cancelled) {
        self.cancelled.retain(|(old, _)| {
            let is_joined = old.is_replaced && (new.first - 1..=new.last).contains(&old.last);
            new.first = if is_joined { new.first.min(old.first) } else { new.first };
            !is_joined
        });
        self.cancelled.insert(0, (new, None));
        self.cancelled.truncate(MOST_CANCELLED);
        self.forget_telling_of_excess();
    }

    /// This message is on its way after all, so later ones no longer call it replaced.
    pub fn note_standing(&mut self, number: u32, parent: Option<Mark>) {
        let has_it = |(run, _): &(Cancelled, _)| run.is_replaced && (run.first..=run.last).contains(&number);
        while let Some(index) = self.cancelled.iter().position(has_it) {
            let (run, _) = self.cancelled[index];
            let below = parent.map(|mark| Cancelled { last: number - 1, mark, ..run });
            let parts = [Cancelled { first: number + 1, ..run }].into_iter().chain(below);
            self.cancelled.splice(index..=index, parts.filter(|it| it.first <= it.last).map(|it| (it, None)));
            self.forget_telling_of_excess();
        }
    }

    /// Later messages no longer tell of these, so their receipts prove nothing about them.
    fn forget_telling_of_excess(&mut self) {
        self.cancelled.iter_mut().skip(Cancelled::MOST).for_each(|(_, told_in)| *told_in = None);
    }

    /// They have confirmed the message with this number, and so all that it said.
    pub fn note_confirmed(&mut self, number: u32) {
        (self.is_confirmed, self.doubts_handle, self.they_forgot) = (true, false, false);
        self.restored_at.take_if(|first| *first <= number);
        self.cancelled.retain(|&(_, told_in)| told_in.is_none_or(|first| number < first));
    }

    pub fn since_offer(&self, now: Instant) -> Duration {
        now - (Instant::ZERO + Duration::from_millis(self.offered_ms))
    }
}
