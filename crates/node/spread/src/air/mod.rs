//! What to say on one shared channel, and when.
//!
//! A new bulletin is pushed by whoever wins its `election`. Whoever then lacks a part asks the sender for more. Whoever
//! missed all of it learns so from a summary, which `trickle` times.

mod election;
mod offers;
mod requests;
mod trickle;

use std::cmp::Ordering;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::BulletinId;
use harbor_bundle::{Allowance, Instant};
use harbor_carrier::{Segment, Urgency};
use harbor_region::NodeId;
use harbor_routing::Graph;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use self::election::covers;
pub use self::election::{Member, hears};
use self::offers::Offer;
use self::requests::Request;
use self::trickle::{REDUNDANCY, Trickle};
use crate::shelf::Shelf;
use crate::wire::{Message, Summary, Wanted};

/// For this long a leaf's requests wait for a lull, as routine news does.
const LEAF_PATIENCE: Duration = Duration::from_secs(30);
/// A collision makes all members lack the same symbol, and a modem can't take a request back. So they ask at a rate that
/// lets the first be heard before many more have followed.
const REQUESTS_EACH_FRAME: u32 = 2;
const MOST_TRIES: u32 = 5;
/// A neighbour whose summary stays behind can have this node repeat its own only so often.
const PROVOKED_EVERY: Duration = Duration::from_secs(120);

/// A stamp adds up to nine bytes to a summary, and is repeated only for those who have missed it.
const STAMP_EVERY: Duration = Duration::from_secs(600);

/// While an alert is younger than this, summaries stay frequent. A neighbour who has missed it can't know, and may say
/// nothing when it hears again.
const REMINDED_FOR: Duration = Duration::from_secs(86_400);
/// They are at least this far apart, and keep to these shares of the channel's time and of a modem's duty.
const LEAST_REMINDER_PAUSE: Duration = Duration::from_secs(60);
const REMINDER_SHARE: f64 = 0.002;
const REMINDER_DUTY_SHARE: f64 = 0.05;
/// About what a summary takes besides its ids.
const BARE_SUMMARY_BYTES: usize = 12;

/// What a channel borrows for one call.
pub struct Context<'a> {
    pub now: Instant,
    pub me: NodeId,
    pub segment: &'a Segment,
    pub shelf: &'a mut Shelf,
    pub rng: &'a mut ChaCha8Rng,
}

pub struct Air {
    room_bytes: usize,
    /// About how long a full frame takes.
    frame: Duration,
    /// The time over which members spread their requests.
    scatter: Duration,
    /// See [`is_leaf`].
    is_leaf: bool,
    offers: Vec<Offer>,
    requests: Vec<Request>,
    senders: VecDeque<(BulletinId, NodeId)>,
    trickle: Trickle,
    /// Where the next page of this node's summary begins.
    page_after: Option<BulletinId>,
    provoked_at: BTreeMap<NodeId, Instant>,
    /// The neighbours that have been heard since the last new bulletin.
    heard: BTreeSet<NodeId>,
    time_used: Allowance,
    rescues_at: Instant,
    /// From when a summary again says how long this node has been running.
    stamps_at: Instant,
    /// When to say what this node's clock reads.
    clock_at: Option<Instant>,
    /// That is due to a start or a step, and to no neighbour's reading.
    is_clock_new: bool,
}

impl Context<'_> {
    fn member(&self, node: NodeId) -> Option<Member> {
        self.segment.members.iter().position(|&member| member == node).map(|place| place as Member)
    }

    /// Whether what this neighbour says reaches all that this node's words would.
    fn speaks_for_me(&self, node: NodeId) -> bool {
        self.member(node).zip(self.member(self.me)).is_some_and(|(other, me)| covers(self.segment, other, me))
    }

    /// The longest that summaries should be apart, while there is a young alert.
    fn reminder_pause(&self) -> Option<Duration> {
        let ages = || self.shelf.alerts.live(self.now).map(|held| held.bulletin.age(self.now));
        ages().find(|&age| age < REMINDED_FOR)?;
        let airtime = self.segment.airtime(BARE_SUMMARY_BYTES + ages().count() * size_of::<BulletinId>());
        let duty = self.segment.lasting_bytes_per_s() / self.segment.bytes_per_s;
        Some(airtime.div_f64(REMINDER_SHARE.min(REMINDER_DUTY_SHARE * duty)).max(LEAST_REMINDER_PAUSE))
    }

    /// The alerts that this node would send if it were asked, in order.
    fn listed(&self) -> Vec<BulletinId> {
        let airable = self.shelf.alerts.in_order(self.now).filter(|held| held.airs_at <= self.now);
        let mut ids = Vec::from_iter(airable.map(|held| held.bulletin.id));
        ids.sort_unstable();
        ids
    }
}

/// Whether some members of the segment are hidden from each other, and the node has no other to pass anything on to.
pub fn is_leaf(graph: &Graph, segment: &Segment, node: NodeId) -> bool {
    segment.hearers.is_some() && graph.ports_of(node).len() == 1
}

impl Air {
    /// It begins with a summary, which has neighbours say if they hold more.
    pub fn new(
        now: Instant,
        segment: &Segment,
        room_bytes: usize,
        is_leaf: bool,
        rng: &mut ChaCha8Rng,
    ) -> Self {
        let frame = Duration::from_secs_f64(room_bytes as f64 / segment.bytes_per_s);
        let (offers, requests, senders, provoked_at) = Default::default();
        // The mean, as that will do.
        let pairs = segment.hearers.as_ref().map(|all| all.iter().map(Vec::len).sum::<usize>());
        let neighbours = pairs.map_or(segment.members.len() - 1, |pairs| pairs / segment.members.len());
        let trickle = Trickle::new(now, frame, neighbours as u32, segment.hearers.is_none(), rng.random());
        Self {
            room_bytes,
            frame,
            scatter: frame * neighbours as u32 / REQUESTS_EACH_FRAME,
            is_leaf,
            offers,
            requests,
            senders,
            trickle,
            page_after: None,
            provoked_at,
            heard: BTreeSet::new(),
            time_used: Allowance::UNUSED,
            rescues_at: now,
            stamps_at: now,
            clock_at: None,
            is_clock_new: false,
        }
    }

    pub fn room_bytes(&self) -> usize {
        self.room_bytes
    }

    pub fn forget_who_was_heard(&mut self) {
        self.heard.clear();
    }

    /// One who has been silent since before the news may have been cut off. True if that brings a summary forward.
    pub fn hear_from(&mut self, cx: &mut Context, from: NodeId) -> bool {
        self.heard.insert(from)
            && cx.shelf.has_news(cx.now)
            && self.trickle.hasten(cx.now, || cx.rng.random())
    }

    pub fn tell_clock(&mut self, cx: &mut Context) {
        self.is_clock_new = true;
        self.owe_clock(cx);
    }

    fn owe_clock(&mut self, cx: &mut Context) {
        let turn = self.turn(cx.rng.random());
        self.clock_at.get_or_insert(cx.now + turn);
    }

    /// How long to wait before saying what other members may say too. `luck` is from 0 to 1.
    pub fn turn(&self, luck: f64) -> Duration {
        (self.frame + 2 * self.scatter).mul_f64(luck)
    }

    /// An answer is left out if a neighbour has already said as much to all who would hear it.
    pub fn hear_clock(&mut self, cx: &mut Context, from: NodeId, needs_answer: bool) {
        if needs_answer {
            self.owe_clock(cx);
        } else if cx.speaks_for_me(from) && cx.shelf.clocks.agrees_with(from) {
            self.clock_at = None;
        }
    }

    /// A node that starts must come to share a mark with its neighbours, so only a stamped summary can stand for its first.
    pub fn hear_summary(&mut self, cx: &mut Context, from: NodeId, summary: &Summary, is_stamped: bool) {
        let unknown = Vec::from_iter(summary.alerts.iter().copied().filter(|&id| !cx.shelf.knows(id)));
        unknown.iter().for_each(|&id| self.ask_for_all(cx, from, Wanted::Bulletin(id)));
        self.ask_for_plan(cx, from, summary);
        self.rescue_if_renumbered(cx, summary.plan);
        let plans =
            cx.shelf.plans.serial().zip(summary.plan).map_or(Ordering::Equal, |(own, other)| other.cmp(&own));
        let is_behind = plans.is_lt() || cx.listed().into_iter().any(|id| summary.lacks(id));
        if is_behind {
            self.provoked_at.retain(|_, at| cx.now - *at < PROVOKED_EVERY);
            if let Entry::Vacant(entry) = self.provoked_at.entry(from) {
                entry.insert(cx.now);
                self.trickle.reset(cx.now, cx.rng.random());
            }
        } else if unknown.is_empty() && plans.is_eq() && (is_stamped || !self.trickle.is_starting) {
            self.trickle.agree(cx.now, if cx.speaks_for_me(from) { REDUNDANCY } else { 1 });
        }
    }

    /// Drops whatever has become needless, and runs the timers.
    pub fn drive(&mut self, cx: &mut Context) {
        self.review_offers(cx);
        self.requests.retain(|request| match request.wanted {
            Wanted::Bulletin(id) => !cx.shelf.knows(id),
            Wanted::PlanAfter(serial) => cx.shelf.plans.serial() == Some(serial),
        });
        if self.requests.extract_if(.., |it| it.tries >= MOST_TRIES && it.at <= cx.now).count() > 0 {
            // Another neighbour may have it, and will say so.
            self.trickle.reset(cx.now, cx.rng.random());
        }
        self.trickle.limit(cx.reminder_pause());
        self.trickle.drive(cx.now, cx.shelf.has_news(cx.now), || cx.rng.random());
    }

    /// How soon it should speak, if it has anything to say.
    pub fn urgency(&self, now: Instant, shelf: &Shelf) -> Option<Urgency> {
        let flash_if = |is_pressing| if is_pressing { Urgency::Flash } else { Urgency::Routine };
        let offer = self.due_offer(now).map(|place| flash_if(self.offers[place].is_pressing()));
        let first_due = self.requests.iter().map(|it| it.at).min().filter(|&at| at <= now);
        let request = first_due.map(|at| flash_if(!self.is_leaf || now - at >= LEAF_PATIENCE));
        let summary = self.trickle.is_due(now).then(|| {
            flash_if(
                self.trickle.is_starting
                    || !self.is_leaf && self.trickle.is_pressing() && shelf.has_news(now),
            )
        });
        let clock = self.clock_at.filter(|&at| at <= now).map(|_| Urgency::Routine);
        [offer, request, summary, clock].into_iter().flatten().min()
    }

    /// The next time at which something falls due.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let offers = self.offers.iter().map(|offer| self.ready_at(offer));
        let requests = self.requests.iter().flat_map(|it| [it.at, it.at + LEAF_PATIENCE]);
        let all = offers.chain(requests).chain(self.trickle.deadline(now)).chain(self.clock_at);
        all.filter(|&at| now < at).min()
    }

    /// The next message if it fits, with whether it is a part of an alert.
    pub fn message(&mut self, cx: &mut Context, most_bytes: usize) -> Option<(Bytes, bool)> {
        let fits = |message: Message| Some(message.encode()).filter(|bytes| bytes.len() <= most_bytes);
        let offer = self.due_offer(cx.now);
        let small = offer.filter(|&place| self.offers[place].is_pressing());
        if let Some(place) = small {
            return self.symbol(cx.now, place, most_bytes);
        }
        if let Some(request) = self.requests.iter_mut().find(|it| it.at <= cx.now && it.tries < MOST_TRIES) {
            let Request { holder, wanted, symbols, .. } = *request;
            let bytes = fits(Message::Request { holder, wanted, symbols })?;
            request.at = cx.now
                + request.patience.mul_f64(f64::from(1 << request.tries) * (1.0 + cx.rng.random::<f64>()));
            request.tries += 1;
            return Some((bytes, false));
        }
        if self.trickle.is_due(cx.now) || self.trickle.may_ride(cx.now) {
            let (summary, next) =
                Summary::page(cx.shelf.plans.serial(), &cx.listed(), self.page_after, self.room_bytes);
            let stamped = Message::StampedSummary(summary.clone(), cx.shelf.timeline.stamp(cx.now));
            let stamped = fits(stamped).filter(|_| self.stamps_at <= cx.now);
            stamped.iter().for_each(|_| self.stamps_at = cx.now + STAMP_EVERY);
            let bytes = stamped.or_else(|| fits(Message::Summary(summary)))?;
            self.page_after = next;
            self.trickle.agree(cx.now, if next.is_none() { REDUNDANCY } else { 0 });
            return Some((bytes, false));
        }
        if let Some(unix_s) =
            cx.shelf.clocks.own_s(cx.now).filter(|_| self.clock_at.is_some_and(|at| at <= cx.now))
        {
            let bytes = fits(Message::Clock { unix_s, is_answer: !self.is_clock_new })?;
            (self.clock_at, self.is_clock_new) = (None, false);
            return Some((bytes, false));
        }
        self.symbol(cx.now, offer?, most_bytes)
    }
}
