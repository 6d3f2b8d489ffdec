//! The bundles that a node holds: their records in the store, and their entries in memory.
//!
//! Nothing is remembered of a bundle once it is let go. "Seen before" is no reason to discard one,
//! as it may rightly come back, so the only duplicates that a node knows are those that it holds.

mod accounts;
mod acks;
mod apply;
mod aside;
mod books;
mod bulk_for_air;
mod chains;
mod clock;
mod draining;
mod entry;
mod exposure;
mod index;
mod inherited;
mod misfits;
mod moves;
mod offers;
mod orphans;
mod pages;
mod quota;
pub mod record;
mod released;
mod reviews;
mod timekeeping;
mod unanswered;
mod unreadable;
mod unstored;
mod watched;

use std::collections::VecDeque;

use harbor_bundle::{Bundle, BundleId, Instant, Kind, Lane};
use harbor_carrier::Ticket;
use harbor_region::NodeId;
use harbor_store::{Disk, Error, Key, Mark, Stats, Store};

use accounts::Accounts;
pub use acks::Ack;
use apply::Ends;
pub use apply::{Move, Reason};
use aside::Aside;
pub use books::{Books, QuotaRefusal};
pub use clock::{Clock, Second};
pub use entry::{Course, Entry, Fingerprint, Flag, Marks, Place, Purpose, Role, Serial, Stage};
use exposure::Exposure;
pub use exposure::{Rank, Tag};
pub use index::Index;
use inherited::Inherited;
use misfits::Misfits;
use offers::Offers;
pub use orphans::Orphans;
pub use pages::Pages;
use quota::Destinations;
pub use quota::{Claim, is_file};
use record::Exemption;
pub use record::{Record, Sender};
pub use released::Release;
use released::Released;
use reviews::Reviews;
pub use timekeeping::{Readings, Timekeeper};
use unanswered::Unanswered;
use unreadable::Unreadable;
use unstored::Unstored;
pub use watched::DESK_NOTE_V1;
use watched::Watched;

pub struct Custody<D> {
    me: NodeId,
    /// Keys that wait to be routed, by lane. One is stale unless its place is [`Place::Queued`].
    unrouted: [VecDeque<Key>; Lane::ALL.len()],
    pub watched: Watched,
    offers: Offers,
    unreadable: Unreadable,
    /// In the order of their marks.
    acks: VecDeque<(Mark, Ack)>,
    unanswered: Unanswered,
    store: Store<D>,
    failing_since: Option<Instant>,
    pub index: Index,
    pub clock: Clock,
    timekeeper: Timekeeper,
    /// It is above the plan's while the store is `draining`.
    quota_bytes: u64,
    planned_quota_bytes: u64,
    accounts: Accounts,
    released: Released,
    destinations: Destinations,
    aside: Aside,
    inherited: Inherited,
    exposure: Exposure,
    misfits: Misfits,
    unstored: Unstored,
    /// For whoever reads the books, if anyone does.
    refusals: Option<Vec<QuotaRefusal>>,
    pub ends: Ends,
    /// The last move that was refused for breaking an invariant.
    breach: Option<&'static str>,
    serial: u32,
    pub reviews: Reviews,
}

impl<D: Disk> Custody<D> {
    /// Indexes every bundle on the disk, and shows `other` each record that is not a bundle.
    pub fn open(
        me: NodeId,
        disk: D,
        config: harbor_store::Config,
        now: Instant,
        mut other: impl FnMut(Key, &[u8]),
    ) -> Result<Self, Error> {
        let mut entries = index::Entries::new();
        let (mut accounts, mut released) = (Accounts::new(), Released::default());
        let (mut destinations, mut inherited) = (Destinations::default(), Inherited::new());
        let mut watched = Watched::default();
        let mut exposure = Exposure::default();
        let mut readings = Readings::default();
        let mut store = Store::open(disk, config, |key, bytes| {
            if readings.replay(key, bytes) || released.replay(key, bytes) {
                return;
            }
            let Some((record, sealed)) = Record::decode_header(bytes) else { return other(key, bytes) };
            readings.note_bundle(record.written);
            exposure.set(key, record.stands_alone);
            if let Some(sender) = record.sender {
                accounts.charge(key, sender, bytes.len());
            }
            destinations.note_exemption(key, &record);
            inherited.note(key, &record, bytes.len());
            watched.note(key, record.bundle.envelope.kind, sealed);
            entries.insert(key, record.entry());
        })?;
        let (clock, timekeeper) = readings.resume(now, &mut store);
        let mut index = Index::new(entries, config.seed as usize);
        for key in (0..index.end() as u32).map(Key) {
            // The first sweep wakes whatever is parked, a slice at a time.
            let (kept, parked) =
                (Place::Kept(Second::after(clock.uptime_at_boot)), Place::Parked(Second::default()));
            let place = if store.is_flagged(key) { kept } else { parked };
            index.get(key).inspect(|entry| index.replace(key, entry, Entry { place, ..*entry }));
        }
        let quota_bytes = config.quota_bytes;
        let mut custody = Self {
            me,
            unrouted: Default::default(),
            watched,
            offers: Offers::default(),
            unreadable: Unreadable::default(),
            acks: VecDeque::new(),
            unanswered: Unanswered::default(),
            store,
            failing_since: None,
            index,
            clock,
            timekeeper,
            quota_bytes,
            planned_quota_bytes: quota_bytes,
            accounts,
            released,
            destinations,
            aside: Aside::default(),
            inherited,
            exposure,
            misfits: Misfits::default(),
            unstored: Unstored::default(),
            refusals: None,
            ends: Ends::default(),
            breach: None,
            serial: 0,
            reviews: Reviews::default(),
        };
        for key in (0..custody.index.end() as u32).map(Key) {
            let Some(entry) = custody.index.get(key) else { continue };
            custody.count(key, &entry, custody.store.record_len(key).unwrap_or(0));
            match custody.store.is_flagged(key) {
                // One that its sender has brought stays exposed, as its record says.
                true if !entry.is_own() => custody.exposure.set(key, false),
                false if custody.is_origin_of(entry.fingerprint) => custody.exposure.set(key, true),
                _ => {}
            }
        }
        Ok(custody)
    }

    /// The bundle can be sent on at once, but is safe only when the store says that it is durable.
    fn insert(&mut self, record: &Record) -> Result<Key, Error> {
        let (bytes, entry) = (record.encode(), record.entry());
        if self.is_copy_too_many(entry.fingerprint, bytes.len() as u64) {
            return Err(Error::Quota);
        }
        if entry.lane.is_urgent() || entry.marks.is_emergency() {
            self.store.rush();
        }
        // Whoever waits for it says so by `acknowledge`.
        let put = |store: &mut Store<D>| store.put(&bytes);
        let is_receipt = record.bundle.envelope.kind == Kind::Receipt;
        let key = if is_receipt { self.store.unhurried(put) } else { put(&mut self.store) }.inspect_err(
            |error| {
                self.aside.is_in_the_way |= matches!(error, Error::Quota) && self.aside.bytes > 0;
            },
        )?;
        self.timekeeper.note_bundle();
        if quota::is_file(bytes.len() as u64) {
            self.note_unsaved_file(key, entry.fingerprint);
        }
        if let Some(sender) = record.sender {
            self.accounts.charge(key, sender, bytes.len());
        }
        self.index.insert(key, entry);
        self.destinations.note_exemption(key, record);
        self.inherited.note(key, record, bytes.len());
        self.set_exposed(key, self.is_origin_of(entry.fingerprint));
        self.count(key, &entry, bytes.len());
        self.reviews.ask(key, entry.expires);
        Ok(key)
    }

    /// Replaces a bundle's record, which makes this node its custodian again. The caller must have it routed.
    fn rewrite(&mut self, key: Key, record: &Record) -> Result<(), Error> {
        let (bytes, old_len) = (record.encode(), self.store.record_len(key).unwrap_or(0));
        let entry = self.index.get(key).ok_or(Error::NoSuchKey)?;
        if self.is_copy_too_many(entry.fingerprint, bytes.len() as u64) {
            return Err(Error::Quota);
        }
        self.store.replace(key, &bytes)?;
        // Its header may be of another length.
        if let Some(sender) = self.accounts.refund(key, old_len) {
            self.accounts.charge(key, sender, bytes.len());
        }
        let (marks, has_long_header) = (entry.marks.in_latest_version(), record.has_long_header());
        let new = Entry { marks, has_long_header, place: Place::Queued, ..entry };
        self.inherited.forget(key);
        self.inherited.note(key, record, bytes.len());
        self.uncount(&entry, old_len);
        self.count(key, &new, bytes.len());
        self.index.replace(key, &entry, new);
        if self.is_origin_of(entry.fingerprint) {
            self.set_exposed(key, true);
        }
        Ok(())
    }

    /// The record for a bundle that another node, or this one, has made.
    pub fn record_of(&self, now: Instant, id: BundleId, bundle: Bundle) -> Record {
        let (fingerprint, written) = (Fingerprint::of(id), self.clock.uptime(now));
        Record {
            bundle,
            fingerprint,
            written,
            sender: None,
            has_returned: self.is_origin_of(fingerprint),
            stands_alone: false,
            exemption: Exemption::None,
            is_first_version: false,
        }
    }

    /// For the records that are no bundles, and for the driver's syncs.
    pub fn store_mut(&mut self) -> &mut Store<D> {
        &mut self.store
    }

    pub fn store_and_index(&mut self) -> (&mut Store<D>, &Index) {
        (&mut self.store, &self.index)
    }

    pub fn store_stats(&self) -> Stats {
        self.store.stats()
    }

    /// How often a record that may be a resident's own has been found corrupt or unreadable.
    pub fn damaged_records(&self) -> u64 {
        self.store.stats().corrupt_records + self.unreadable.own
    }

    /// How often an exposed record has been found so.
    pub fn lost_records(&self) -> u64 {
        self.store.stats().corrupt_records + self.unreadable.exposed
    }

    pub fn into_disk(self) -> D {
        self.store.into_disk()
    }

    pub fn offers(&self) -> &Offers {
        &self.offers
    }

    pub fn offers_mut(&mut self) -> &mut Offers {
        &mut self.offers
    }

    /// Gives back the memory of a backlog that has cleared.
    pub fn shrink(&mut self) {
        self.index.shrink();
        self.offers.shrink();
        self.unanswered.shrink();
        self.acks.shrink_to(2 * self.acks.len());
        self.unrouted.iter_mut().filter(|keys| keys.is_empty()).for_each(VecDeque::shrink_to_fit);
        self.destinations.shrink();
        self.accounts.shrink();
    }

    pub fn memory_bytes(&self) -> usize {
        self.index.memory_bytes()
            + self.unrouted.iter().map(VecDeque::capacity).sum::<usize>() * size_of::<Key>()
            + self.destinations.memory_bytes()
            + self.inherited.memory_bytes()
            + self.accounts.memory_bytes()
    }

    /// Call before any bundle moves in a turn.
    pub fn note_turn(&mut self, now: Instant) {
        self.timekeeper.note_turn(now, &self.clock);
    }

    pub fn read(&mut self, key: Key) -> Result<Record, Error> {
        Record::decode_in_run(&self.store.get(key)?, self.timekeeper.unbroken_after).ok_or(Error::Corrupt)
    }

    /// A stored copy of this very bundle, among the entries that `fits` accepts.
    pub fn find(&mut self, id: BundleId, fits: impl Fn(&Entry) -> bool) -> Option<(Key, Record)> {
        let candidates = self.index.with_fingerprint(Fingerprint::of(id));
        let keys: Vec<_> = candidates
            .filter(|(key, entry)| fits(entry) && !self.is_unstored(*key))
            .map(|(key, _)| key)
            .collect();
        keys.into_iter().find_map(|key| {
            Some((key, self.read(key).ok()?)).filter(|(_, record)| record.bundle.envelope.id() == id)
        })
    }

    /// The bundle as it stands now. A corrupt one is dropped, and an unreadable one is tried later.
    pub fn bundle(&mut self, now: Instant, key: Key) -> Option<Bundle> {
        self.record_now(now, key).map(|record| record.bundle)
    }

    /// The same, but a failed read changes nothing.
    pub fn peek(&mut self, now: Instant, key: Key) -> Option<Bundle> {
        let (entry, mut record) = (self.index.get(key)?, self.read(key).ok()?);
        self.bring_up_to_date(now, &mut record, &entry);
        Some(record.bundle)
    }

    fn bring_up_to_date(&self, now: Instant, record: &mut Record, entry: &Entry) {
        let (bundle, uptime) = (&mut record.bundle, self.clock.uptime(now));
        bundle.age += uptime.saturating_sub(std::mem::replace(&mut record.written, uptime));
        bundle.route = entry.course.onto(bundle.route.clone());
        (bundle.route.standing, bundle.route.trail) = (entry.standing(), entry.trail);
        (bundle.route.overland, bundle.route.deferral) = (entry.marks.is_overland(), entry.deferral);
        if entry.marks.is_emergency() && entry.tries > 0 {
            bundle.route.deferral = entry.deferral.unmarked();
        }
    }

    /// As `bundle`, in a record, as if it were written now.
    pub fn record_now(&mut self, now: Instant, key: Key) -> Option<Record> {
        let entry = self.index.get(key)?;
        match self.read(key) {
            Ok(mut record) => {
                self.bring_up_to_date(now, &mut record, &entry);
                if self.unreadable.forget(key) && !self.store.is_flagged(key) {
                    self.set_exposed(key, self.is_origin_of(entry.fingerprint));
                }
                return Some(record);
            }
            Err(Error::Corrupt) => _ = self.apply(entry.tag(key), Move::End(Reason::Corrupt)),
            Err(_) => {
                self.unreadable.exposed += u64::from(self.exposure.has(key));
                // Its mirror hands it back, and that copy is the one to guard.
                self.set_exposed(key, false);
                let rest = self.unreadable.note(now, key, &entry, &self.index);
                self.rest(now, key, rest);
            }
        }
        None
    }

    /// Whether it is kept, or is being sent again after that.
    pub fn is_for_repair(&self, key: Key) -> bool {
        self.store.is_flagged(key) || self.index.get(key).is_some_and(|it| matches!(it.place, Place::Kept(_)))
    }

    pub fn sealed_bytes(&self, key: Key, entry: &Entry) -> u32 {
        let bytes = self.store.unstored_len(key).or_else(|| self.store.record_len(key));
        bytes.unwrap_or(0).saturating_sub(record::header_bytes_of(entry)) as u32
    }

    /// Starts a handover.
    pub fn hand_out(&mut self, key: Key) -> Ticket {
        self.serial = self.serial.wrapping_add(1);
        self.apply_at(key, Move::Wait(Place::Leaving(Serial(self.serial))));
        Ticket(u64::from(self.serial) << 32 | u64::from(key.0))
    }

    /// The bundle that a ticket is for, unless that handover is void.
    pub fn redeem(&self, Ticket(ticket): Ticket) -> Option<(Key, Entry)> {
        let (key, serial) = (Key(ticket as u32), Serial((ticket >> 32) as u32));
        let entry = self.index.get(key)?;
        (entry.place == Place::Leaving(serial)).then_some((key, entry))
    }
}

impl<D> Custody<D> {}

/// The bundles that a node which started on this disk would be the custodian of: each one's key, and the start of its id.
/// Copies that are kept only for repair are left out.
pub fn bundles_in_custody<D: Disk>(disk: D) -> Result<Vec<(Key, [u8; 4])>, Error> {
    Ok(bundles_on(disk)?.into_iter().filter(|it| !it.2).map(|(key, name, _)| (key, name)).collect())
}

/// The same with those copies, and whether each is one.
pub fn bundles_on<D: Disk>(disk: D) -> Result<Vec<(Key, [u8; 4], bool)>, Error> {
    let (config, mut bundles) = (harbor_store::Config { quota_bytes: u64::MAX, seed: 0 }, Vec::new());
    let store = Store::open(disk, config, |key, bytes| {
        bundles.extend(
            Record::decode_header(bytes).map(|(record, _)| (key, record.fingerprint.0.to_be_bytes())),
        );
    })?;
    Ok(bundles.into_iter().map(|(key, name)| (key, name, store.is_flagged(key))).collect())
}
