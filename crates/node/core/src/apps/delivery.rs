//! Handing mail to apps, most urgent first, and no faster than they answer.
//!
//! A driver buffers whatever it is given, so these windows are all that bounds its memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use harbor_bundle::app::{Delivery, ToApp};
use harbor_bundle::{Bundle, BundleId, Instant, Kind, Lane};
use harbor_store::{Disk, Key};

use super::AppId;
use super::Apps;
use super::sessions::Session;
use super::unproven::is_reader;
use crate::context::Context;
use crate::custody::{Fingerprint, Place, Role};

/// What one app may have unanswered. Urgent bundles may be as many again, and are not held to any limit in bytes.
const WINDOW_BUNDLES: usize = 64;
/// Of its own: the longest text, or a full window of usual ones. That is 40 MiB if every connection has it all.
const OWN_BYTES: u32 = 10 << 10;
/// Of larger bundles, which also need room in the shared window.
const WINDOW_BYTES: u32 = 64 << 10;

/// What all apps together may have unanswered of those. It fills a gigabit with a round trip of 60 ms.
const SHARED_BYTES: u32 = 8 << 20;

/// How long an app that doesn't answer can keep other apps' files waiting.
const SHARED_TURN: Duration = Duration::from_secs(30);

/// A file outlasts its turn in the driver's memory if its app is slow. No more are handed over while the driver has
/// this much, but for small ones, which a few videos must not keep waiting.
const UNSENT_BYTES: usize = 24 << 20;
const SMALL_FILE_BYTES: u32 = 1 << 20;
const UNSENT_WITH_SMALL_BYTES: usize = 32 << 20;

/// A neighbour offers what was refused every few seconds. An app needs it again only if its receipt was lost.
const PREVIEW_REST: Duration = Duration::from_secs(600);
const MOST_PREVIEWS: usize = 256;

/// The store never has this many records.
const NO_KEY: Key = Key(u32::MAX);

/// Deliveries in one call of `drive`.
const SLICE: usize = 2048;

/// One app's deliveries.
#[derive(Default)]
pub struct Window {
    waiting: [VecDeque<Key>; Lane::ALL.len()],
    unanswered: Vec<Offer>,
    is_queued: bool,
    is_parked: bool,
    /// The messages that it was shown without custody, oldest first, and when each may be shown again.
    previewed: VecDeque<(Fingerprint, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    Taken,
    Stale,
    NotMine,
}

struct Offer {
    number: u64,
    key: Key,
    fingerprint: Fingerprint,
    bytes: u32,
    kind: Kind,
    /// What its sender has said of whether it is for this resident.
    is_theirs: Option<bool>,
}

#[derive(Default)]
pub struct Deliveries {
    /// Apps that may have something to be handed.
    due: VecDeque<AppId>,
    count: u64,
    /// The unanswered deliveries in the shared window, by number: their sizes and the ends of their turns.
    shared: BTreeMap<u64, (u32, Instant)>,
    shared_bytes: u32,
    /// Apps whose next bundle waits for room there, in order of asking.
    queue: VecDeque<AppId>,
    /// What the driver last said that it holds of files, and what it has been handed since.
    unsent_bytes: Option<usize>,
    /// Apps whose next bundle waits for that to fall, in order of asking.
    parked: Vec<AppId>,
}

fn is_large(bytes: u32) -> bool {
    bytes > OWN_BYTES
}

fn is_receipt(kind: Kind) -> bool {
    matches!(kind, Kind::Receipt | Kind::UrgentReceipt)
}

impl Window {
    /// False if the app has been shown this message lately.
    fn note_preview(&mut self, now: Instant, fingerprint: Fingerprint) -> bool {
        self.previewed.retain(|&(_, until)| now < until);
        let is_new = self.previewed.iter().all(|&(shown, _)| shown != fingerprint);
        if is_new && self.previewed.len() == MOST_PREVIEWS {
            self.previewed.pop_front();
        }
        self.previewed.extend(is_new.then_some((fingerprint, now + PREVIEW_REST)));
        is_new
    }

    pub(super) fn has_previewed(&self, now: Instant, id: BundleId) -> bool {
        self.previewed.iter().any(|&(shown, until)| shown == Fingerprint::of(id) && now < until)
    }

    pub(super) fn forget_preview(&mut self, fingerprint: Fingerprint) {
        self.previewed.retain(|&(shown, _)| shown != fingerprint);
    }

    fn has_room(&self, lane: Lane, bytes: u32) -> bool {
        if lane.is_urgent() {
            return self.unanswered.len() < 2 * WINDOW_BUNDLES;
        }
        let alike = self.unanswered.iter().filter(|offer| is_large(offer.bytes) == is_large(bytes));
        let taken: u32 = alike.map(|offer| offer.bytes).sum();
        let fits = if is_large(bytes) { taken < WINDOW_BYTES } else { taken + bytes <= OWN_BYTES };
        fits && self.unanswered.len() < WINDOW_BUNDLES
    }
}

impl Deliveries {
    pub fn deadline(&self) -> Option<Instant> {
        if !self.due.is_empty() || self.has_room() && !self.queue.is_empty() {
            return Some(Instant::ZERO);
        }
        self.shared.first_key_value().map(|(_, &(_, until))| until)
    }

    /// An app that has gone holds up no other.
    pub(super) fn release(&mut self, window: &Window) {
        window.unanswered.iter().for_each(|offer| self.end_turn(offer.number));
    }

    /// Returns the delivery's number.
    fn begin_turn(&mut self, now: Instant, bytes: u32) -> u64 {
        self.count += 1;
        if is_large(bytes) {
            self.shared.insert(self.count, (bytes, now + SHARED_TURN));
            self.shared_bytes += bytes;
            self.unsent_bytes.iter_mut().for_each(|unsent| *unsent += bytes as usize);
        }
        self.count
    }

    fn end_turn(&mut self, number: u64) {
        self.shared_bytes -= self.shared.remove(&number).map_or(0, |(bytes, _)| bytes);
    }

    fn has_room(&self) -> bool {
        self.shared_bytes < SHARED_BYTES
    }

    fn has_memory(&self, bytes: u32) -> bool {
        let most = if bytes > SMALL_FILE_BYTES { UNSENT_BYTES } else { UNSENT_WITH_SMALL_BYTES };
        !is_large(bytes) || self.unsent_bytes.is_none_or(|unsent| unsent + bytes as usize <= most)
    }

    /// The next app to serve, and whether its turn at the shared window has come.
    fn next(&mut self) -> Option<(AppId, bool)> {
        match self.due.pop_front() {
            Some(app) => Some((app, self.has_room() && self.queue.is_empty())),
            None => self.has_room().then(|| self.queue.pop_front())?.map(|app| (app, true)),
        }
    }
}

impl Apps {
    pub(super) fn offer(&mut self, app: AppId, key: Key, lane: Lane) {
        let Some(session) = self.sessions.get_mut(app) else { return };
        let waiting = &mut session.window.waiting[lane as usize];
        if waiting.is_empty() {
            self.deliveries.due.push_back(app);
        }
        waiting.push_back(key);
    }

    pub(super) fn tell_backlog(&mut self, app: AppId) {
        let Some(Window { waiting, unanswered, .. }) = self.sessions.get_mut(app).map(|it| &it.window) else {
            return;
        };
        let (unanswered, waiting) =
            (unanswered.len() as u32, waiting.iter().map(|keys| keys.len() as u32).sum());
        self.tell(app, ToApp::Backlog { unanswered, waiting });
    }

    /// True if an app may now be handed more.
    pub fn hear_unsent_bytes(&mut self, bytes: usize) -> bool {
        if self.deliveries.unsent_bytes.replace(bytes).is_some_and(|before| bytes < before) {
            for app in std::mem::take(&mut self.deliveries.parked) {
                let Some(session) = self.sessions.get_mut(app) else { continue };
                session.window.is_parked = false;
                self.deliveries.due.push_back(app);
            }
        }
        !self.deliveries.due.is_empty()
    }

    pub fn deliver<D: Disk>(&mut self, cx: &mut Context<D>) {
        while let Some((&number, &(_, until))) = self.deliveries.shared.first_key_value()
            && until <= cx.now
        {
            self.deliveries.end_turn(number);
        }
        for _ in 0..SLICE {
            let Some((app, may_share)) = self.deliveries.next() else { return };
            if self.deliver_next(cx, app, may_share).is_some() {
                self.deliveries.due.push_back(app);
            }
        }
    }

    /// `None` if the app can be handed nothing more for now.
    fn deliver_next<D: Disk>(&mut self, cx: &mut Context<D>, app: AppId, may_share: bool) -> Option<()> {
        let session = self.sessions.get_mut(app)?;
        let (resident, window) = (session.resident, &mut session.window);
        window.is_queued &= !may_share;
        let (lane, key) =
            Lane::ALL.into_iter().find_map(|lane| Some((lane, *window.waiting[lane as usize].front()?)))?;
        let entry = cx.custody.index.get(key).filter(|entry| {
            let is_out = |offer: &Offer| (offer.key, offer.fingerprint) == (key, entry.fingerprint);
            matches!(entry.place, Place::Mailbox | Place::Visiting(_))
                && entry.to == session.mailbox
                && !window.unanswered.iter().any(is_out)
                && !cx.custody.offers().has_served(key, resident)
        });
        let bytes = entry.map_or(0, |entry| cx.custody.sealed_bytes(key, &entry));
        if !window.has_room(lane, bytes) {
            return None;
        }
        if !self.deliveries.has_memory(bytes) {
            self.deliveries.parked.extend((!std::mem::replace(&mut window.is_parked, true)).then_some(app));
            return None;
        }
        if is_large(bytes) && !may_share {
            self.deliveries.queue.extend((!std::mem::replace(&mut window.is_queued, true)).then_some(app));
            return None;
        }
        let waiting = &mut window.waiting[lane as usize];
        waiting.pop_front();
        if waiting.is_empty() {
            waiting.shrink_to_fit();
        }
        if let Some(entry) = entry
            && let Some(bundle) = cx.custody.bundle(cx.now, key)
        {
            let (number, kind) = (self.deliveries.begin_turn(cx.now, bytes), bundle.envelope.kind);
            let urgent = kind == Kind::Emergency && entry.lane.is_urgent();
            let fingerprint = entry.fingerprint;
            let is_theirs = is_reader(bundle.route.reader, fingerprint, resident);
            window.unanswered.push(Offer { number, key, fingerprint, bytes, kind, is_theirs });
            if urgent && entry.role == Role::Transit && cx.custody.offers_mut().credit(key, resident) {
                self.shares.credit(cx.now, resident);
            }
            self.tell(
                app,
                ToApp::Deliver(Delivery {
                    number,
                    envelope: bundle.envelope,
                    age: bundle.age,
                    counting: bundle.route.counting,
                    urgent,
                }),
            );
        }
        Some(())
    }

    /// Shows the attached claimants a bundle that the store has no room for. A receipt may be all that can make some, and a
    /// message need not wait for what is held for others. Nobody takes custody by this, so it comes again.
    pub fn preview<D>(&mut self, cx: &Context<D>, id: BundleId, bundle: &Bundle) {
        let Bundle { envelope, age, .. } = bundle;
        if envelope.kind == Kind::Note || !cx.directory.is_attended(envelope.to) {
            return;
        }
        let (fingerprint, bytes) = (Fingerprint::of(id), envelope.sealed.len() as u32);
        let urgent = envelope.kind == Kind::Emergency && bundle.lane().is_urgent();
        let apps = cx.directory.claimants(envelope.to).filter_map(|claimant| claimant.app);
        for app in apps.collect::<Vec<_>>() {
            let Some(Session { window, resident, .. }) = self.sessions.get_mut(app) else { continue };
            let may_share = self.deliveries.has_room() && self.deliveries.queue.is_empty();
            if !window.has_room(if urgent { Lane::Emergency } else { Lane::Receipt }, bytes)
                || is_large(bytes) && !may_share
                || !self.deliveries.has_memory(bytes)
                || !is_receipt(envelope.kind) && !window.note_preview(cx.now, fingerprint)
            {
                continue;
            }
            let number = self.deliveries.begin_turn(cx.now, bytes);
            let is_theirs = is_reader(bundle.route.reader, fingerprint, *resident);
            window.unanswered.push(Offer {
                number,
                key: NO_KEY,
                fingerprint,
                bytes,
                kind: envelope.kind,
                is_theirs,
            });
            if envelope.kind == Kind::Bulk {
                self.previews.begin_turn(cx.now, number, id, *resident);
            }
            self.tell(
                app,
                ToApp::Deliver(Delivery {
                    number,
                    envelope: envelope.clone(),
                    age: *age,
                    counting: bundle.route.counting,
                    urgent,
                }),
            );
        }
    }

    pub(super) fn hear_answer<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        app: AppId,
        number: u64,
        answer: Answer,
    ) {
        let Some(session) = self.sessions.get_mut(app) else { return };
        let Some(offer) = session.window.unanswered.extract_if(.., |offer| offer.number == number).next()
        else {
            return cx.tally.drop("answer_to_no_delivery");
        };
        // Nothing has opened to show that a stale one is theirs. Only a receipt is made again if that is wrong.
        let is_taken = offer.is_theirs != Some(false)
            && (answer == Answer::Taken || answer == Answer::Stale && is_receipt(offer.kind));
        self.deliveries.end_turn(number);
        if session.window.waiting.iter().any(|keys| !keys.is_empty()) {
            self.deliveries.due.push_back(app);
        }
        cx.tally.count(if is_taken { "delivered" } else { "declined" });
        if offer.key == NO_KEY {
            return self.previews.hear_answer(number, is_taken);
        }
        // The bundle may have left since, and its key may be another's.
        if let Some(entry) = cx.custody.index.get(offer.key)
            && (entry.fingerprint, entry.to) == (offer.fingerprint, session.mailbox)
            && matches!(entry.place, Place::Mailbox | Place::Visiting(_))
        {
            let resident = session.resident;
            let is_taken = is_taken && self.may_take(cx, resident, offer.key, &entry);
            cx.custody.offers_mut().serve(offer.key, resident, is_taken);
            if !is_taken {
                self.handle_declined(cx, offer.key, &entry);
            } else if offer.is_theirs.is_some() {
                cx.custody.offers_mut().note_proven(offer.key);
            }
            self.close_round(cx, offer.key, &entry);
        }
    }
}
