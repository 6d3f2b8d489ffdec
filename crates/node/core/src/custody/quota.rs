//! Who may use how much of the store. The less urgent the traffic, the sooner it is turned away.

use std::num::NonZeroU8;

use harbor_bundle::{Bundle, Instant, Kind, Lane, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_store::{Disk, Key, RECORD_OVERHEAD_BYTES};
use rustc_hash::FxHashMap;

use super::bulk_for_air::BulkForAir;
use super::{Custody, Entry, Exemption, Fingerprint, Place, Record, Role, Sender, record};

/// Memory grows with the count of bundles, so a store is also full at this many: about 200 MiB.
const MAX_BUNDLES: u64 = 4_000_000;

/// Senders and destinations are held to their share only once the store is this full.
const CROWDED_PERCENT: u64 = 40;
const SHARE_PERCENT: u64 = 10;
/// One file may be larger than a share, beside this much. Receipts and texts may wait here for days.
const SLIGHT_PERCENT: u64 = 1;

/// A neighbouring county that holds under the first of these is held to no share, until all hold the second.
const MODEST_NEIGHBOUR_PERCENTS: [u64; 2] = [3, 50];

/// What is sealed already may go beyond a sender's share, up to this, if its mailbox is within its own. Otherwise
/// mail for one who never comes back would hold up the rest, and the receipts that release others' mail.
const SEALED_SHARE_PERCENT: u64 = 60;

/// Files that only pass may fill the store this far, and beyond it they pass one at a time. Any of them may stay after
/// all, so what they take beyond it does not count against other mail, and they leave that this much of the quota free.
const PASSING_FILES_PERCENT: u64 = 62;
const BESIDE_PASSING_FILE_PERCENT: u64 = 6;

/// Texts that wait for the radio leave the rest of their reserve to receipts. The next node may refuse a mailbox's for
/// days, so each has only a little of it.
const WAITING_TEXTS_PERCENT: u64 = 79;
const WAITING_SHARE_PERMILLE: u64 = 1;
/// Receipts that can't leave may fill that reserve for days. So a few more such texts are taken, in a part of the store
/// that lies above it and is otherwise only for what can leave at once.
const PASSING_PERCENT: u64 = 83;
const EXTRA_TEXTS_PERCENT: u64 = 1;
const MOST_EXTRA_TEXTS: usize = 16;

/// Emergencies that hold this much have had more than any other mail leaves them.
const FLOOD_PERCENT: u64 = 3;

/// Each of the last claims leaves the next at least this much: the longest call, and the record of a new caller.
const LEAST_RESERVE_BYTES: u64 = 768;

/// The store lets 64 MiB wait for a slow or failing disk. Other traffic stops a largest file short of the second of
/// these, and further emergencies at that, so that each leaves the next some thousands.
const MOST_UNSYNCED_BYTES: [u64; 2] = [48 << 20, 60 << 20];

const SHORT_TEXT_BYTES: u64 = 200;

const OVERHEAD_BYTES: u64 = (record::header_bytes(true) + RECORD_OVERHEAD_BYTES) as u64;

/// The strength of a bundle's claim on room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Bulk,
    Text,
    /// It frees room: it is a receipt, or it can leave again at once. Without this reserve, two full
    /// nodes would wait on each other for ever.
    Relief,
    /// The same for the receipt of an emergency, which also passes a failing disk.
    UrgentRelief,
    /// An emergency that is demoted or repeated. However many of these one sender makes, they leave room for the next two.
    FurtherEmergency,
    Emergency,
    /// Its sender has made no other lately, or it leaves again at once.
    FirstEmergency,
}

/// What is held for each mailbox.
#[derive(Default)]
pub struct Destinations {
    held: FxHashMap<(Mailbox, Holding), Held>,
    /// Of all emergencies, the count and the bytes.
    emergencies: (u64, u64),
    /// The same of all that has come from other counties.
    imports: (u64, u64),
    /// And of the files among that, and the emergencies.
    imported_files: (u64, u64),
    imported_emergencies: (u64, u64),
    /// And by the neighbour that brought it, where that is known.
    by_neighbour: FxHashMap<NonZeroU8, (u64, u64)>,
    file_bytes: u64,
    /// The last file that was let in to pass through a store with no room for it.
    pub(super) passing_file: Option<Fingerprint>,
    /// The texts that were let in to wait for the radio beyond their part of the store. Some may have left.
    extra_texts: Vec<(Key, Fingerprint)>,
    pub(super) bulk_for_air: BulkForAir,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Held {
    count: u32,
    /// Of all but files, which must not use up the share of their mailbox's texts.
    short_bytes: u32,
    bytes: u64,
}

/// Residents' own bundles are kept after they have left, so they must not use up the share of passing mail.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Holding {
    BoundFor(NodeId),
    OwnMessages,
    OwnReceipts,
}

impl Destinations {
    fn of(entry: &Entry) -> (Mailbox, Holding) {
        let holding = match entry.role {
            Role::Transit | Role::Note => Holding::BoundFor(entry.course.target),
            Role::OwnMessage => Holding::OwnMessages,
            Role::OwnReceipt => Holding::OwnReceipts,
        };
        (entry.to, holding)
    }

    /// What counts against one more bundle of this size.
    fn bytes(&self, mailbox: Mailbox, holding: Holding, more_bytes: u64) -> u64 {
        let held = self.held.get(&(mailbox, holding)).copied().unwrap_or_default();
        if is_file(more_bytes) { held.bytes } else { held.short_bytes.into() }
    }

    fn totals(&mut self, entry: &Entry, bytes: usize) -> impl Iterator<Item = &mut (u64, u64)> {
        let emergencies = entry.marks.is_emergency().then_some(&mut self.emergencies);
        let neighbours = entry.trail.brought_by.map(|county| self.by_neighbour.entry(county).or_default());
        let class = match entry.marks.is_emergency() {
            true => Some(&mut self.imported_emergencies),
            false => is_file(bytes as u64).then_some(&mut self.imported_files),
        };
        let imports = [Some(&mut self.imports), class].map(|it| it.filter(|_| entry.trail.is_imported()));
        [emergencies, neighbours].into_iter().chain(imports).flatten()
    }

    pub(super) fn add(&mut self, entry: &Entry, bytes: usize) {
        self.totals(entry, bytes).for_each(|total| *total = (total.0 + 1, total.1 + bytes as u64));
        let held = self.held.entry(Self::of(entry)).or_default();
        self.file_bytes += bytes as u64 - u64::from(short_bytes(bytes));
        held.count += 1;
        held.short_bytes = held.short_bytes.saturating_add(short_bytes(bytes));
        held.bytes += bytes as u64;
    }

    pub(super) fn subtract(&mut self, entry: &Entry, bytes: usize) {
        self.totals(entry, bytes)
            .for_each(|total| *total = (total.0.saturating_sub(1), total.1.saturating_sub(bytes as u64)));
        if let Some(held @ Held { count: 2.., .. }) = self.held.remove(&Self::of(entry)) {
            let rest = Held {
                count: held.count - 1,
                short_bytes: held.short_bytes.saturating_sub(short_bytes(bytes)),
                bytes: held.bytes.saturating_sub(bytes as u64),
            };
            self.held.insert(Self::of(entry), rest);
        }
        self.file_bytes = self.file_bytes.saturating_sub(bytes as u64 - u64::from(short_bytes(bytes)));
    }

    pub(super) fn counts(&self) -> impl PartialEq + use<> {
        let mut by_neighbour = self.by_neighbour.clone();
        by_neighbour.retain(|_, total| *total != (0, 0));
        let totals = [self.emergencies, self.imports, self.imported_files, self.imported_emergencies];
        (self.held.clone(), by_neighbour, totals, self.file_bytes)
    }

    pub(super) fn forget_counts(&mut self) {
        let Self { passing_file, extra_texts, bulk_for_air, .. } = std::mem::take(self);
        *self = Self { passing_file, extra_texts, bulk_for_air, ..Self::default() };
    }

    pub(super) fn note_exemption(&mut self, key: Key, record: &Record) {
        match record.exemption {
            Exemption::None | Exemption::Inherited => {}
            Exemption::WaitsForAir => self.bulk_for_air.0.push((key, record.fingerprint)),
            Exemption::PassesAlone => self.passing_file = Some(record.fingerprint),
        }
    }

    pub(super) fn shrink(&mut self) {
        self.held.shrink_to(2 * self.held.len());
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.held.capacity() * size_of::<((Mailbox, Holding), Held)>()
    }
}

/// Whether it is longer than the record of any text.
pub fn is_file(bytes: u64) -> bool {
    bytes > Kind::Normal.largest_sealed_bytes() as u64 + OVERHEAD_BYTES
}

fn short_bytes(bytes: usize) -> u32 {
    if is_file(bytes as u64) { 0 } else { bytes as u32 }
}

impl Claim {
    /// An emergency's claim comes from its flag. Its lane only orders it.
    pub fn of(kind: Kind, standing: Standing) -> Self {
        match (kind, standing.lane(kind)) {
            (Kind::Emergency, Lane::Emergency) => Self::Emergency,
            (Kind::Emergency, _) => Self::FurtherEmergency,
            (_, Lane::Emergency | Lane::UrgentReceipt) => Self::UrgentRelief,
            (_, Lane::Receipt) => Self::Relief,
            (_, Lane::Text) => Self::Text,
            (_, Lane::Bulk) => Self::Bulk,
        }
    }

    pub fn is_relief(self) -> bool {
        matches!(self, Self::Relief | Self::UrgentRelief)
    }

    pub fn is_emergency(self) -> bool {
        self >= Self::FurtherEmergency
    }

    /// How full of live records the store may be.
    fn full_percent(self) -> u64 {
        match self {
            Self::Bulk => 55,
            Self::Text => 75,
            Self::Relief | Self::UrgentRelief => 82,
            Self::FurtherEmergency => 98,
            Self::Emergency => 99,
            Self::FirstEmergency => 100,
        }
    }

    /// How much of a crowded store may be mail from other counties.
    fn import_percent(self) -> u64 {
        match self {
            Self::Bulk | Self::Text => 30,
            Self::Relief | Self::UrgentRelief | Self::FurtherEmergency => 35,
            Self::Emergency => 40,
            Self::FirstEmergency => 45,
        }
    }

    /// How much of its files' quota must still be free, which also holds when compaction lags. The largest photo fits
    /// a 16 MiB node.
    fn reserve_bytes(self, quota_bytes: u64) -> u64 {
        let (permille, stronger_claims) = match self {
            Self::Bulk | Self::Text => (40, 3),
            Self::Relief | Self::UrgentRelief => (30, 3),
            Self::FurtherEmergency => (15, 2),
            Self::Emergency => (5, 1),
            Self::FirstEmergency => (0, 0),
        };
        (quota_bytes / 1000 * permille).max(LEAST_RESERVE_BYTES * stronger_claims)
    }
}

impl<D: Disk> Custody<D> {
    pub fn quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    pub(super) fn emergency_bytes(&self) -> u64 {
        self.destinations.emergencies.1
    }

    pub(super) fn set_quota(&mut self, quota_bytes: u64) {
        self.quota_bytes = quota_bytes;
        self.store.set_quota(quota_bytes);
    }

    /// Whether it is too full for anybody's short text, and not just waiting for compaction.
    pub fn refuses_texts(&self) -> bool {
        !self.is_under(Claim::Text, SHORT_TEXT_BYTES)
    }

    /// Whether this many more sealed bytes fit the part of the quota that is open to the claim.
    pub fn has_room(&self, claim: Claim, sealed_bytes: u64) -> bool {
        self.is_under(claim, sealed_bytes) && self.leaves_free(sealed_bytes, claim)
    }

    fn is_under(&self, claim: Claim, sealed_bytes: u64) -> bool {
        self.percent_full_without(self.uncounted_inheritance_bytes(claim), sealed_bytes)
            < claim.full_percent()
            || claim != Claim::Bulk && !is_file(sealed_bytes) && {
                let beyond = self
                    .destinations
                    .file_bytes
                    .saturating_sub(self.quota_bytes / 100 * PASSING_FILES_PERCENT);
                self.percent_full_without(beyond.max(self.passing_file_bytes()), sealed_bytes)
                    < claim.full_percent()
            }
    }

    /// Zero once it has left.
    fn passing_file_bytes(&self) -> u64 {
        let mut copies =
            self.destinations.passing_file.into_iter().flat_map(|file| self.index.with_fingerprint(file));
        let file =
            copies.find(|(_, entry)| entry.role == Role::Transit && !matches!(entry.place, Place::Kept(_)));
        file.and_then(|(key, _)| self.store.record_len(key)).unwrap_or(0) as u64
    }

    /// Whether the store is past all but emergencies' part of it, and not just waiting for compaction.
    pub fn is_nearly_full(&self) -> bool {
        self.percent_full_with(0) >= Claim::Relief.full_percent()
    }

    /// The same for a bundle that leaves again at once. It may be larger than the reserve, or a store that is full of
    /// waiting mail would shut it out for good.
    pub fn has_room_to_pass(&self, claim: Claim, sealed_bytes: u64) -> bool {
        if claim.is_emergency() {
            let is_fresh = claim != Claim::FurtherEmergency;
            return self.has_room(if is_fresh { Claim::FirstEmergency } else { claim }, sealed_bytes);
        }
        if !is_file(sealed_bytes) {
            let is_open = self.is_under(Claim::Relief, 0) || self.percent_full_with(0) < PASSING_PERCENT;
            return is_open && self.leaves_free(sealed_bytes, Claim::Relief)
                || self.has_room_past_flood(sealed_bytes);
        }
        // One that is still here when the store has emptied again is like any other.
        let must_wait = self.percent_full_with(0) >= PASSING_FILES_PERCENT && self.passing_file_bytes() > 0;
        !must_wait
            && !self.is_nearly_full()
            && self.leaves_free(sealed_bytes, Claim::Relief)
            && self.store.room_bytes() + self.aside.bytes >= self.room_to_pass(sealed_bytes)
    }

    pub(super) fn room_to_pass(&self, file_bytes: u64) -> u64 {
        file_bytes + self.quota_bytes / 100 * BESIDE_PASSING_FILE_PERCENT
    }

    /// For mail that has been refused. Shares bind only in a crowded store, so the copies may be the cause of that too.
    pub(super) fn note_want_of_room(&mut self, claim: Claim, sealed_bytes: u64) {
        let seconds_bytes = self.aside.second_copy_bytes;
        self.aside.are_seconds_in_the_way |= seconds_bytes * 100 >= self.quota_bytes * SLIGHT_PERCENT
            && self.percent_full_with(sealed_bytes) >= CROWDED_PERCENT
            && self.percent_full_without(seconds_bytes, sealed_bytes) < claim.full_percent();
    }

    /// An idle store leaves some waste for good, which may be all that keeps a file out. Its bringer will try again.
    pub(super) fn make_room_for_refused(&mut self, sealed_bytes: u64) {
        if is_file(sealed_bytes) && !self.is_nearly_full() {
            self.store.want_room(self.room_to_pass(sealed_bytes).saturating_sub(self.aside.bytes));
        }
    }

    /// Whether a text that passes may wait for the radio in a store that is full for others.
    pub fn has_room_to_wait(&self, mailbox: Mailbox, target: NodeId, sealed_bytes: u64) -> bool {
        let held_bytes = self.destinations.bytes(mailbox, Holding::BoundFor(target), sealed_bytes);
        let percent = self.percent_full_with(sealed_bytes);
        held_bytes * 1000 < self.quota_bytes * WAITING_SHARE_PERMILLE
            && (percent < WAITING_TEXTS_PERCENT || percent < PASSING_PERCENT && self.has_few_extra_texts())
    }

    /// Takes custody of a text that has that room.
    pub fn take_in_to_wait(&mut self, now: Instant, bundle: Bundle) -> Option<Key> {
        let is_extra = self.percent_full_with(bundle.envelope.sealed.len() as u64) >= WAITING_TEXTS_PERCENT;
        let key = self.take_in(now, bundle, || true)?;
        if is_extra {
            let others = self.held_extra_texts().filter(|&(other, _)| other != key);
            self.destinations.extra_texts =
                others.chain(self.index.get(key).map(|it| (key, it.fingerprint))).collect();
        }
        Some(key)
    }

    fn held_extra_texts(&self) -> impl Iterator<Item = (Key, Fingerprint)> {
        let is_held = |&(key, whose): &_| self.index.get(key).is_some_and(|it| it.fingerprint == whose);
        self.destinations.extra_texts.iter().copied().filter(is_held)
    }

    fn has_few_extra_texts(&self) -> bool {
        let bytes: usize = self.held_extra_texts().filter_map(|(key, _)| self.store.record_len(key)).sum();
        self.held_extra_texts().count() < MOST_EXTRA_TEXTS
            && bytes as u64 * 100 < self.quota_bytes * EXTRA_TEXTS_PERCENT
    }

    /// Whether a text would have room, were it not for a flood of emergencies.
    pub fn is_shut_out_by_flood(&self, sealed_bytes: u64) -> bool {
        self.percent_full_beside_flood(sealed_bytes)
            .is_some_and(|percent| percent < Claim::Text.full_percent())
    }

    /// `None` if there is no flood.
    fn percent_full_beside_flood(&self, more_bytes: u64) -> Option<u64> {
        let (flood_bytes, percent) =
            (self.destinations.emergencies.1, |bytes| bytes * 100 / self.quota_bytes.max(1));
        (percent(flood_bytes) >= FLOOD_PERCENT)
            .then(|| percent(self.store.stats().live_bytes.saturating_sub(flood_bytes) + more_bytes))
    }

    /// One sender's emergencies may fill a store for days, and must not close the way through it. So what passes may
    /// use most of what they leave to fresh ones, which is more than compaction lets go to waste.
    fn has_room_past_flood(&self, sealed_bytes: u64) -> bool {
        let [further, fresh] =
            [Claim::FurtherEmergency, Claim::Emergency].map(|it| it.reserve_bytes(self.quota_bytes));
        self.percent_full_beside_flood(0).is_some_and(|percent| percent < Claim::Relief.full_percent())
            && self.percent_full_with(0) < Claim::FurtherEmergency.full_percent()
            && self.store.room_bytes() >= sealed_bytes + OVERHEAD_BYTES + fresh + (further - fresh) / 4
    }

    /// Whether a large file would be past bulk's part of the store, were no other file here.
    pub fn is_too_large_to_wait(&self, sealed_bytes: u64) -> bool {
        is_file(sealed_bytes)
            && self.percent_full_without(self.destinations.file_bytes, sealed_bytes)
                >= Claim::Bulk.full_percent()
            && sealed_bytes > self.largest_file_bytes() / 2
    }

    pub fn passes_alone(&self, sealed_bytes: u64) -> bool {
        is_file(sealed_bytes) && self.percent_full_with(sealed_bytes) >= PASSING_FILES_PERCENT
    }

    fn leaves_free(&self, sealed_bytes: u64, claim: Claim) -> bool {
        self.store.room_bytes() + self.aside.bytes
            >= sealed_bytes + OVERHEAD_BYTES + claim.reserve_bytes(self.quota_bytes)
            && (!is_file(sealed_bytes) || claim.is_emergency() || self.fits_disk(sealed_bytes))
    }

    /// Whether mail from other counties would still leave room for this one's own. The last part is for what can leave
    /// again at once. That may stay after all, and one file may be larger than a part. So what files take beyond their
    /// part counts against no other mail, and what all others take beyond theirs counts against no emergency.
    pub(super) fn has_room_for_imports(&self, claim: Claim, more_bytes: u64, can_leave: bool) -> bool {
        let percent = if can_leave { Claim::FirstEmergency } else { claim }.import_percent();
        let is_under = |[all, files, emergencies]: [u64; 3], most: u64| {
            let beyond =
                |held: u64, claim: Claim| held.saturating_sub((most * claim.import_percent()).div_ceil(100));
            let mut held =
                all.saturating_sub(if is_file(more_bytes) { 0 } else { beyond(files, Claim::Bulk) });
            if claim.is_emergency() {
                held -= beyond(held.saturating_sub(emergencies), Claim::Relief);
            }
            held * 100 < most * percent
        };
        let Destinations { imports, imported_files, imported_emergencies, .. } = self.destinations;
        let totals = [imports, imported_files, imported_emergencies];
        self.percent_full_with(more_bytes) < CROWDED_PERCENT
            || is_under(totals.map(|it| it.1), self.quota_bytes)
                && is_under(totals.map(|it| it.0), MAX_BUNDLES)
    }

    /// Whether a text would leave the last part of the reserve, which is only for what leaves again at once.
    pub fn leaves_room_to_pass(&self, text: &Bundle) -> bool {
        let (bytes, trail) = (text.envelope.sealed.len() as u64, text.route.trail);
        self.is_under(Claim::Relief, bytes)
            && (!trail.is_imported()
                || trail.brought_by.is_some_and(|county| self.is_modest(county, bytes))
                || self.has_room_for_imports(Claim::Relief, bytes, false))
    }

    /// Whether a neighbour has so little here that another's flood must not shut it out.
    pub(super) fn is_modest(&self, neighbour: NonZeroU8, more_bytes: u64) -> bool {
        let Destinations { by_neighbour, imports, .. } = &self.destinations;
        let held = [by_neighbour.get(&neighbour).copied().unwrap_or_default(), *imports];
        held.into_iter().zip(MODEST_NEIGHBOUR_PERCENTS).all(|((count, bytes), percent)| {
            (bytes + more_bytes) * 100 < self.quota_bytes * percent && count * 100 < MAX_BUNDLES * percent
        })
    }

    /// Whether a sender who also held this many more bytes would still leave room for others.
    pub fn is_within_share(&self, sender: Sender, claim: Claim, more_bytes: u64) -> bool {
        claim.is_emergency() || self.is_fair(self.held_by(sender), more_bytes)
    }

    /// Whether a sender has bundles here, and would have room and be within their share if those were gone.
    pub fn lacks_room_only_for_own(&self, sender: Sender, claim: Claim, more_bytes: u64) -> bool {
        let own_percent = self.held_by(sender) * 100 / self.quota_bytes.max(1);
        self.held_by(sender) > 0
            && self.percent_full_with(more_bytes).saturating_sub(own_percent) < claim.full_percent()
    }

    /// Whether anything but files waits here for a mailbox. Some of it may be receipts.
    pub fn has_short_mail_for(&self, mailbox: Mailbox) -> bool {
        let holdings = [Holding::BoundFor(self.me), Holding::OwnReceipts];
        holdings.into_iter().any(|holding| self.destinations.bytes(mailbox, holding, 0) > 0)
    }

    /// The most sealed bytes that a resident's file may have. It leaves a little for records that never go.
    pub fn largest_file_bytes(&self) -> u64 {
        let bytes = self.quota_bytes * Claim::Bulk.full_percent() / 100;
        bytes.saturating_sub(OVERHEAD_BYTES + self.quota_bytes / 1000)
    }

    /// As `is_within_share`, for an envelope that is sealed, and so can't be refused.
    pub fn may_submit(&self, sender: Sender, claim: Claim, to: Mailbox, more_bytes: u64) -> bool {
        let holding = if claim.is_relief() { Holding::OwnReceipts } else { Holding::OwnMessages };
        // It may itself be larger than a share, and what little else they have here may stay for days.
        self.is_within_share(sender, claim, more_bytes)
            || self.held_by(sender) * 100 < self.quota_bytes * SHARE_PERCENT
            || self.is_fair(self.destinations.bytes(to, holding, more_bytes), more_bytes)
                && self.held_by(sender) * 100 <= self.quota_bytes * SEALED_SHARE_PERCENT
    }

    /// Whether this many more bytes for one destination would still leave room for others. Its mail may
    /// wait for days, and all that must pass through this node would wait behind it.
    pub fn is_within_share_of(&self, mailbox: Mailbox, target: NodeId, more_bytes: u64) -> bool {
        self.is_fair(self.destinations.bytes(mailbox, Holding::BoundFor(target), more_bytes), more_bytes)
    }

    fn is_fair(&self, held_bytes: u64, more_bytes: u64) -> bool {
        held_bytes == 0
            || is_file(more_bytes) && held_bytes * 100 < self.quota_bytes * SLIGHT_PERCENT
            || self.percent_full_with(more_bytes) < CROWDED_PERCENT
            || (held_bytes + more_bytes) * 100 <= self.quota_bytes * SHARE_PERCENT
    }

    /// While the disk fails nothing is acknowledged, but emergencies and their receipts still pass through memory.
    pub fn disk_allows(&self, claim: Claim) -> bool {
        let stats = self.store.stats();
        match claim {
            Claim::Emergency | Claim::FirstEmergency => true,
            Claim::UrgentRelief | Claim::FurtherEmergency => stats.unsynced_bytes < MOST_UNSYNCED_BYTES[1],
            Claim::Bulk | Claim::Text | Claim::Relief => {
                !stats.failing && stats.unsynced_bytes < MOST_UNSYNCED_BYTES[0]
            }
        }
    }

    fn percent_full_with(&self, sealed_bytes: u64) -> u64 {
        self.percent_full_without(0, sealed_bytes)
    }

    fn percent_full_without(&self, ignored_bytes: u64, sealed_bytes: u64) -> u64 {
        let ignored_bytes =
            ignored_bytes.max(self.bulk_for_air_bytes()).max(self.uncounted_inheritance_bytes(Claim::Text));
        let bytes = self.store.stats().live_bytes.saturating_sub(self.aside.bytes + ignored_bytes)
            + sealed_bytes
            + OVERHEAD_BYTES;
        (bytes * 100 / self.quota_bytes.max(1)).max(self.index.len() as u64 * 100 / MAX_BUNDLES)
    }
}
