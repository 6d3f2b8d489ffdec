//! The messages that have no receipt yet. Their bodies and envelopes stay in storage.
//!
//! An expired message stays too, without them. Its receipt may come late. So does a replaced draft, which keeps its turn.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use harbor_bundle::{BundleId, Class, Instant, Lifetime};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::{Naming, Pages, Records, Table};
use crate::expiry::Expiry;
use crate::seal::Print;
use crate::{MessageId, Storage};

/// Enough for a desk to write to every resident of the largest region at once, twice.
const MOST_UNEXPIRED: usize = 200_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Outgoing {
    pub id: MessageId,
    pub handle: u32,
    pub to_home: NodeId,
    pub class: Class,
    pub body_bytes: u32,
    /// What the wall clock read, unless it was in doubt or has been set since.
    pub written: Option<Instant>,
    /// These two move on by any time that does not count against it.
    pub sent: Instant,
    pub expiry: Instant,
    pub lifetime: Lifetime,
    /// Absent if version 4 or an earlier one took the draft.
    pub naming: Option<Naming>,
    /// Present once a node has admitted it.
    pub sealed: Option<Sealed>,
    pub is_accepted: bool,
    pub is_expired: bool,
    /// Present on a real device, once it is accepted.
    pub by_clocks: Option<Expiry>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sealed {
    pub pos: u64,
    pub number: u32,
    pub bundle: BundleId,
    pub ratchet: Option<u64>,
    pub sealing: Sealing,
    /// Of its first and last envelopes of version 4 or earlier.
    pub former_prints: Option<[Print; 2]>,
}

/// What a message's latest envelope needs of its recipient, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Sealing {
    /// That they remember an alias.
    Aliased,
    /// That they remember their handle for us, or a ratchet.
    Known,
    /// Nothing to open, but its receipt rests on all that came before it.
    Introduced,
    /// Nothing, so no message is sealed again twice.
    Again,
}

/// Serials rise in the order of sending. The low bits of each name its page.
#[derive(Default)]
pub struct Outbox {
    messages: BTreeMap<u64, Box<Outgoing>>,
    by_number: BTreeMap<(u32, u32), u64>,
    /// The handles and serials of those that have no number yet.
    drafts: BTreeSet<(u32, u64)>,
    by_bundle: BTreeMap<BundleId, u64>,
    expiries: BTreeSet<(Instant, u64)>,
    next_serial: u64,
    /// The conversations that have envelopes whose receipts the node has yet to be told of.
    pub unforeseen: BTreeSet<u32>,
    pub pages: Pages,
}

impl Outbox {
    /// The next of its conversation and the last say where a receipt's run may begin and end, so theirs change too.
    fn untrace(&mut self, serial: u64, message: &Outgoing) {
        let number = message.sealed.map_or(0, |sealed| sealed.number);
        let others = [
            self.among(message.handle, number + 1..=u32::MAX).next(),
            self.all_of(message.handle).rfind(|it| it.0 != serial),
        ];
        let serials = others.into_iter().flatten().map(|it| it.0).chain([serial]);
        self.pages.stale.extend(Vec::from_iter(serials.map(Pages::of)));
    }

    /// `None` if the outbox is full.
    pub fn next_serial(&mut self, class: Class) -> Option<u64> {
        self.pages
            .serial_from(self.next_serial, class == Class::Emergency)
            .filter(|_| self.expiries.len() < MOST_UNEXPIRED)
    }

    pub fn get(&self, serial: u64) -> Option<Outgoing> {
        self.messages.get(&serial).map(|message| **message)
    }

    pub fn find_unexpired(&self, now: Instant, id: MessageId) -> Option<(u64, Outgoing)> {
        self.unexpired(now).into_iter().find(|(_, message)| message.id == id)
    }

    pub fn drafts(&self) -> impl Iterator<Item = u64> {
        self.drafts.iter().map(|&(_, serial)| serial).filter(|serial| !self.messages[serial].is_expired)
    }

    pub fn replaced_drafts(&self) -> impl Iterator<Item = u64> {
        self.drafts.iter().map(|&(_, serial)| serial).filter(|serial| self.messages[serial].is_expired)
    }

    pub fn drafts_for(&self, handle: u32) -> impl Iterator<Item = u64> {
        self.unnumbered(handle).filter(|(_, message)| !message.is_expired).map(|(serial, _)| serial)
    }

    /// A conversation's drafts in order, with the replaced ones.
    pub fn unnumbered(&self, handle: u32) -> impl Iterator<Item = (u64, Outgoing)> {
        self.drafts
            .range((handle, 0)..=(handle, u64::MAX))
            .map(|(_, serial)| (*serial, *self.messages[serial]))
    }

    /// Lists a message that storage already has.
    pub fn index(&mut self, serial: u64, message: Outgoing) {
        self.unindex(serial);
        self.next_serial = self.next_serial.max(serial + 1);
        if !message.is_expired {
            self.expiries.insert((message.expiry, serial));
            self.pages.insert(serial);
        } else {
            self.pages.remove(serial);
        }
        if let Some(sealed) = message.sealed {
            self.by_number.insert((message.handle, sealed.number), serial);
            // One that was cancelled or has expired is released, so a `Saved` that crossed that means nothing.
            if !message.is_expired {
                self.by_bundle.insert(sealed.bundle, serial);
            }
        } else {
            self.drafts.insert((message.handle, serial));
        }
        self.messages.insert(serial, Box::new(message));
    }

    fn unindex(&mut self, serial: u64) {
        let Some(message) = self.messages.remove(&serial) else { return };
        self.expiries.remove(&(message.expiry, serial));
        self.drafts.remove(&(message.handle, serial));
        if let Some(sealed) = message.sealed {
            self.by_number.remove(&(message.handle, sealed.number));
            self.by_bundle.remove(&sealed.bundle);
        }
    }

    pub fn put<S: Storage>(&mut self, records: &mut Records<S>, serial: u64, message: Outgoing) {
        records.put(Table::Outgoing, serial, &message);
        let bundle = |message: Outgoing| Some(message.sealed?.bundle);
        self.unforeseen
            .extend((bundle(message) != self.get(serial).and_then(bundle)).then_some(message.handle));
        let is_awaited = |message: Outgoing| message.sealed.is_some() && !message.is_expired;
        if is_awaited(message) != self.get(serial).is_some_and(is_awaited) {
            self.untrace(serial, &message);
        }
        if message.is_expired {
            records.remove(Table::Body, serial);
            records.remove(Table::Envelope, serial);
            records.remove(Table::Recipe, serial);
        }
        self.index(serial, message);
    }

    pub fn remove<S: Storage>(&mut self, records: &mut Records<S>, serial: u64) {
        for table in [Table::Outgoing, Table::Body, Table::Envelope, Table::Recipe, Table::ReplacedBy] {
            records.remove(table, serial);
        }
        if let Some(message) = self.get(serial).filter(|it| it.sealed.is_some() && !it.is_expired) {
            self.untrace(serial, &message);
        }
        self.unindex(serial);
        self.pages.remove(serial);
        if self.messages.is_empty() {
            // An emptied tree keeps a node, and the lab has 100,000 idle apps.
            *self = Self {
                next_serial: self.next_serial,
                pages: std::mem::take(&mut self.pages),
                ..Self::default()
            };
        }
    }

    pub fn unexpired(&self, now: Instant) -> Vec<(u64, Outgoing)> {
        let unexpired =
            self.messages.iter().filter(|(_, message)| !message.is_expired && now < message.expiry);
        unexpired.map(|(&serial, message)| (serial, **message)).collect()
    }

    /// Stores each unexpired message or replaced draft for which `edit` returns true.
    pub fn edit<S: Storage>(
        &mut self,
        records: &mut Records<S>,
        mut edit: impl FnMut(&mut Outgoing) -> bool,
    ) {
        let replaced = Vec::from_iter(self.replaced_drafts().map(|serial| (serial, *self.messages[&serial])));
        for (serial, mut message) in self.unexpired(Instant::ZERO).into_iter().chain(replaced) {
            if edit(&mut message) {
                self.put(records, serial, message);
            }
        }
    }

    pub fn has_unaccepted_emergency(&self) -> bool {
        self.messages.values().any(|it| it.class == Class::Emergency && !it.is_accepted && !it.is_expired)
    }

    pub fn last_sent(&self) -> Instant {
        self.messages.values().map(|message| message.sent).max().unwrap_or_default()
    }

    /// The sealed messages of a conversation with these numbers, in order.
    pub fn among(
        &self,
        handle: u32,
        numbers: RangeInclusive<u32>,
    ) -> impl DoubleEndedIterator<Item = (u64, Outgoing, Sealed)> {
        let (first, last) = numbers.into_inner();
        self.by_number.range((handle, first)..=(handle, last)).filter_map(|(_, &serial)| {
            let message = self.get(serial)?;
            Some((serial, message, message.sealed?))
        })
    }

    pub fn all_of(&self, handle: u32) -> impl DoubleEndedIterator<Item = (u64, Outgoing, Sealed)> {
        self.among(handle, 0..=u32::MAX)
    }

    pub fn unaccepted(&self, bundle: &BundleId) -> Option<u64> {
        self.sealed_in(bundle).filter(|serial| !self.messages[serial].is_accepted)
    }

    /// The unexpired message whose latest envelope this is.
    pub fn sealed_in(&self, bundle: &BundleId) -> Option<u64> {
        self.by_bundle.get(bundle).copied()
    }

    /// The soonest expiry, and whose it is.
    pub fn deadline(&self) -> Option<(Instant, u64)> {
        self.expiries.first().copied()
    }
}
