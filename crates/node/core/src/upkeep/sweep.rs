//! One walk over the index stands in for a timer and a queue for each waiting bundle, which a million
//! of them could not afford. A round starts when something is due or has changed, and goes in slices. Only new routes
//! have it visit all mail. Otherwise it visits the runs of keys that are due, and the mail of the mailboxes that it has news of.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use harbor_bundle::app::ToApp;
use harbor_bundle::{Bundle, BundleId, Instant, Mailbox};
use harbor_region::NodeId;
use harbor_routing::Router;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashSet;

use super::repair::{self, Repair};
use crate::apps::{AppId, Apps};
use crate::context::Context;
use crate::custody::{Course, Custody, Entry, Flag, Move, Place, Reason, Role, Second, Sender, Stage};
use crate::post::Letter;
use crate::transit::journey;
use crate::whereabouts::releases::{Release, Trails};
use crate::whereabouts::{Whereabouts, detours};

/// Entries visited in one call of `drive`.
const SLICE: usize = 4096;
const HINT_SLOTS: usize = 1024;

/// The rest after a round grows with the index, so that sweeps take a small share of a core.
const SHORTEST_REST: Duration = Duration::from_millis(10);
const REST_FOR_EACH_ENTRY: Duration = Duration::from_nanos(500);

/// A backlog joins a queue only up to this many bundles, as each takes twice the memory there. The rest wait for a
/// later round, and this is as much as fiber carries between two. One more slice fills a power of two.
const MOST_QUEUED: u32 = (1 << 16) - SLICE as u32;

/// What the node's other parts have seen since the sweep last looked.
#[derive(Default)]
pub struct Changes {
    /// Mailboxes whose mail may have somewhere new to go.
    pub mailboxes: FxHashSet<Mailbox>,
    /// Those of them that a resident has attached at or moved with.
    arrivals: FxHashSet<Mailbox>,
    pub letters: Vec<Letter>,
    /// Letters of the register of who is safe, each with its age.
    pub safe_notes: Vec<(Duration, bytes::Bytes)>,
    /// Bundles that have found no room in this turn, and whose recipients may be attached.
    pub unstored: Vec<Bundle>,
    /// Files for this node that have been refused in this turn, and are too large ever to wait in its store.
    pub oversized: Vec<Bundle>,
    /// The receipts that keepers have shown to this node, whose disk is full.
    pub shown_receipts: Vec<(Mailbox, BundleId)>,
    /// Messages whose receipts have come.
    pub receipted: Vec<Entry>,
    /// The mailboxes of receipts whose apps are closed, and have foreseen none here.
    pub unread_receipts: Vec<Mailbox>,
    /// Those of this home's residents, for the nodes that they have visited.
    pub releases: BTreeSet<Release>,
    /// Nodes that had the first copies of messages whose senders have moved here.
    pub first_origins: Vec<NodeId>,
    /// The same with each such message, for the shadows.
    pub brought: Vec<(NodeId, Key)>,
    /// Residents who were last here, or live here, and whose identity another device has taken over at that node.
    pub taken_over: Vec<(Sender, Mailbox, NodeId)>,
    /// Attached visitors whose keepers abroad have later notes of them, with what their apps are told of that.
    pub outranked: Vec<(AppId, ToApp)>,
    /// What other gateways say of calls, each with the node that it was for and its age.
    pub desk_notes: Vec<(NodeId, Duration, bytes::Bytes)>,
    /// The same on their way out, for gateways that only a neighbour may reach.
    pub notes_round: Vec<(NodeId, Vec<u8>)>,
    /// What other counties' nodes ask and say about alerts.
    pub alert_letters: Vec<bytes::Bytes>,
}

impl Changes {
    /// A resident of this mailbox has attached here, or is known to be somewhere new.
    pub fn note_arrival(&mut self, mailbox: Mailbox) {
        self.mailboxes.insert(mailbox);
        self.arrivals.insert(mailbox);
    }
}

pub struct Sweep {
    repair: Repair,
    trails: Trails,
    /// The router's epoch when the last round began. `None` if the router is new, and lacks the old one's queues.
    epoch: Option<u64>,
    has_begun: bool,
    round: Option<Round>,
    rests_until: Instant,
}

/// What had happened since the round before.
struct Round {
    /// The keys that are visited whatever their mailbox.
    due: VecDeque<Range<usize>>,
    has_new_routes: bool,
    has_new_router: bool,
    mailboxes: FxHashSet<Mailbox>,
    arrivals: FxHashSet<Mailbox>,
    /// A sieve for the hints of the mailboxes.
    hints: Box<[bool; HINT_SLOTS]>,
    next: usize,
    /// No key from `next` up to this passes the sieve.
    next_sifted: usize,
}

impl Round {
    /// With whether it is due.
    fn next_key<D>(&mut self, custody: &Custody<D>) -> Option<(Key, bool)> {
        while self.due.pop_front_if(|keys| keys.end <= self.next).is_some() {}
        let due = self.due.front().map_or(usize::MAX, |keys| keys.start.max(self.next));
        if due > self.next && self.next_sifted <= self.next {
            let has_news = |hint: u16| self.hints[usize::from(hint) % HINT_SLOTS];
            self.next_sifted =
                custody.index.find_hint(Key(self.next as u32), has_news).map_or(usize::MAX, Key::index);
        }
        let key = due.min(self.next_sifted.max(self.next));
        self.next = key.saturating_add(1);
        (key < custody.index.end()).then_some((Key(key as u32), key == due))
    }
}

impl Sweep {
    pub fn new(now: Instant) -> Self {
        Self {
            repair: Repair::new(now),
            trails: Trails::default(),
            epoch: Some(0),
            has_begun: false,
            round: None,
            rests_until: now,
        }
    }

    /// Whether every entry has been seen since the reviews were cleared, and since the router was replaced.
    pub fn is_at_rest(&self) -> bool {
        self.has_begun && self.round.is_none() && self.epoch.is_some()
    }

    pub fn recall_handovers(&mut self) {
        self.epoch = None;
    }

    pub fn deadline<D>(&self, custody: &Custody<D>, router: &Router, changes: &Changes) -> Option<Instant> {
        if !changes.releases.is_empty() {
            return Some(Instant::ZERO);
        }
        let due =
            if self.round.is_some() || self.epoch != Some(router.epoch()) || !changes.mailboxes.is_empty() {
                Instant::ZERO
            } else if custody.reviews.next() != Second::NEVER {
                custody.clock.start_of(custody.reviews.next())
            } else {
                return None;
            };
        Some(due.max(self.rests_until))
    }

    pub fn drive<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps, whereabouts: &mut Whereabouts) {
        self.repair.take_changes(cx);
        self.trails.pass_on(cx);
        if self.deadline(cx.custody, cx.routes, cx.changes).is_none_or(|due| cx.now < due) {
            return;
        }
        let mut round = self.round.take().unwrap_or_else(|| self.start_round(cx, apps));
        let end = cx.custody.index.end();
        for _ in 0..SLICE {
            let Some((key, is_due)) = round.next_key(cx.custody) else { break };
            match cx.custody.index.get(key) {
                Some(entry) if is_due || round.mailboxes.contains(&entry.to) => {
                    self.visit(cx, apps, whereabouts, &round, key, &entry)
                }
                Some(_) => {}
                None => self.repair.forget(key),
            }
        }
        if round.next < end {
            self.round = Some(round);
        } else {
            self.rests_until = cx.now + SHORTEST_REST + REST_FOR_EACH_ENTRY * end as u32;
        }
    }

    fn start_round<D: Disk>(&mut self, cx: &mut Context<D>, apps: &mut Apps) -> Round {
        let last = self.epoch.replace(cx.routes.epoch());
        let (second, mut due) = (cx.custody.clock.second(cx.now), VecDeque::new());
        if !std::mem::replace(&mut self.has_begun, true) || last != self.epoch {
            cx.custody.reviews.take(Second::NEVER);
            due.push_back(0..usize::MAX);
        } else if cx.custody.reviews.next() <= second {
            due = cx.custody.reviews.take(second);
        }
        if !due.is_empty() {
            self.repair.start_round(cx, last != self.epoch);
        }
        let mailboxes = std::mem::take(&mut cx.changes.mailboxes);
        let arrivals = std::mem::take(&mut cx.changes.arrivals);
        for &mailbox in &arrivals {
            self.trails.note_arrival(cx, mailbox);
            apps.unproven.note_arrival(cx, mailbox);
        }
        let mut hints = Box::new([false; HINT_SLOTS]);
        mailboxes.iter().for_each(|it| hints[usize::from(it.hint) % HINT_SLOTS] = true);
        Round {
            hints,
            due,
            has_new_routes: last != self.epoch,
            has_new_router: last.is_none(),
            next_sifted: if mailboxes.is_empty() { usize::MAX } else { 0 },
            mailboxes,
            arrivals,
            next: 0,
        }
    }

    fn visit<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        apps: &mut Apps,
        whereabouts: &mut Whereabouts,
        round: &Round,
        key: Key,
        entry: &Entry,
    ) {
        let second = cx.custody.clock.second(cx.now);
        if entry.expires <= second {
            cx.tally.drop("expired");
            cx.custody.apply(entry.tag(key), Move::End(Reason::Expired));
            return;
        }
        cx.custody.reviews.ask(key, entry.expires);
        let has_news = round.mailboxes.contains(&entry.to);
        let is_waiting = matches!(entry.place, Place::Parked(_) | Place::Leaving(_));
        if is_waiting && round.has_new_routes && detours::can_go_home(cx, entry) {
            return cx.custody.redirect(cx.now, key, Course::to(entry.to.home, Stage::Open));
        }
        if has_news
            && round.arrivals.contains(&entry.to)
            && (is_waiting || entry.is_own() && matches!(entry.place, Place::Kept(_)))
        {
            if !detours::send_spares(cx, key, entry) && entry.role != Role::Note {
                // Any spare that it has sent went to where they were before.
                cx.custody.apply(entry.tag(key), Move::Mark(Flag::Detoured, false));
            }
        } else if is_waiting && round.has_new_routes {
            // A link may have come up to its reader, or a disk that had no room for a spare may have recovered.
            if detours::passes_claimant(cx, key, entry) {
                detours::serve_those_near(cx, key, entry);
            } else {
                whereabouts.look_past_window(cx, key, entry);
            }
        } else if entry.place == Place::Mailbox
            && (has_news && round.arrivals.contains(&entry.to)
                || round.has_new_routes && !entry.marks.has_detoured())
        {
            detours::follow_round(cx, key, entry);
        }
        let wakes = match entry.place {
            Place::Queued => false,
            Place::Mailbox | Place::Visiting(_) => {
                return apps.review(cx, whereabouts, key, entry, has_news, round.has_new_routes);
            }
            Place::Parked(until) if until <= second || has_news || round.has_new_routes => {
                if let Some(wait) = wait_for_full_queue(cx, key, entry) {
                    return cx.custody.rest(cx.now, key, wait);
                }
                true
            }
            Place::Parked(until) => return cx.custody.reviews.ask(key, until),
            Place::Leaving(_) => round.has_new_router,
            Place::Kept(since) if !entry.is_own() => {
                return apps.review_aside(cx, key, entry, since, has_news);
            }
            Place::Kept(_)
                if has_news && round.arrivals.contains(&entry.to) && repair::is_slack(cx, entry) =>
            {
                return self.repair.begin_again(cx, apps, key, entry);
            }
            Place::Kept(since)
                if !has_news && !round.has_new_routes && self.repair.rests(cx, key, entry, since) =>
            {
                false
            }
            Place::Kept(since) => return self.repair.review(cx, apps, key, entry, since),
        };
        if wakes {
            cx.custody.requeue(key);
        }
    }
}

/// Whole seconds, within half the time that the queue will take to clear. `None` if the bundle's queue has room.
fn wait_for_full_queue<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> Option<Duration> {
    if cx.custody.index.len() <= MOST_QUEUED as usize {
        return None;
    }
    let journey = journey(cx, key, entry);
    let step = cx.routes.route(cx.now, journey)?;
    (cx.routes.queued_for(step.hop, entry.lane) >= MOST_QUEUED)
        .then(|| Duration::from_secs(step.wait.as_secs() / 2))
}
