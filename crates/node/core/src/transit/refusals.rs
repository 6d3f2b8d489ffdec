//! Destinations whose mail a neighbour has had no room for.
//!
//! Such mail may wait for days. Were all of it tried again and again, it would fill the carriers' queues
//! and hold up mail that has room. So one bundle tries now and then, and the rest follow once it is taken.
//! The tries of all destinations together take a bounded share of a hop, in turn, and wait behind all other mail of their lane.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::{Instant, Lane, Mailbox, Standing};
use harbor_region::NodeId;
use harbor_routing::Hop;
use harbor_store::Key;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Role};

/// Rests are counted in whole seconds.
pub const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_BY_LINK: Duration = Duration::from_secs(15);
/// By air each try costs the neighbour duty. An emergency's then take at most a third of a duty of 1%.
const LONGEST_FOR_EMERGENCIES: Duration = Duration::from_secs(120);
const LONGEST_BY_AIR: Duration = Duration::from_secs(1800);

/// An entry's age is low by up to this.
const AGE_ERROR: Duration = Duration::from_secs(2);

/// A lane's tries take at most one part in so many of a hop.
const SHARE: u32 = 6;
/// A try lets mail pass that was sent up to this much later.
pub const YIELDS_FOR: Duration = Duration::from_secs(3600);

/// So many may be refused only as each has used up its own share.
const FEW_MAILBOXES: usize = 3;

/// A mailbox and its target. Each lane has its own claim on room, and so has an emergency in any. Repairs are
/// kept apart, as a neighbour with no room still takes a second copy of what it holds. So are notes, which take no
/// room at their target, and may be what makes some.
type Destination = (Mailbox, NodeId, Lane, [bool; 3]);

#[derive(Default)]
pub struct Refusals {
    refused: FxHashMap<Destination, Refusal>,
    /// Until when the tries' share is spoken for.
    booked: BTreeMap<(Hop, Lane), Instant>,
    /// The mailboxes whose tries have been brought forward, until their mail is woken.
    hastened: Vec<Mailbox>,
    next_review: Instant,
}

struct Refusal {
    since: Instant,
    last_at: Instant,
    /// How long a try may go unanswered before another goes.
    patience: Duration,
    next_try: Instant,
    /// The bundle that was refused last. They try in the order of their keys, as one may never fit.
    last: (Key, Fingerprint),
    /// When that order starts again, if no later bundle has tried.
    next_round: Instant,
    /// The bundle whose turn it is. It may go again if it comes back untried.
    trying: Option<Key>,
    /// The hop on which the next try has its place already, and from when.
    booking: Option<(Hop, Instant)>,
    under_way: Option<Try>,
    /// When the last try by air was made. A refusal by link brings the next one no sooner.
    aired_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Try {
    hop: Hop,
    bundle: (Key, Fingerprint),
    since: Instant,
    crossing: Duration,
}

/// The rest before another try, which adds an eighth to the wait so far.
pub fn back_off(waited: Duration, is_by_link: bool, lane: Lane) -> Duration {
    let by_air = if lane == Lane::Emergency { LONGEST_FOR_EMERGENCIES } else { LONGEST_BY_AIR };
    (waited / 8).clamp(SHORTEST_REST, if is_by_link { LONGEST_BY_LINK } else { by_air })
}

impl Refusals {
    pub fn note(&mut self, now: Instant, key: Key, entry: &Entry) {
        let destination = destination(entry);
        // A link's far end keeps the pieces of a few files that it has refused, and another try of those sends next to nothing.
        let was_cheap = |it: &Try| entry.marks.left_by_link() && (now - it.since) * SHARE < it.crossing;
        if let Some(cheap) = self.refused.get(&destination).and_then(|it| it.under_way).filter(was_cheap) {
            self.pass_turn_on(cheap, entry.lane, 1);
        }
        let (since, booking, aired_at) = self
            .refused
            .get(&destination)
            .map_or((now, None, None), |it| (it.since, it.booking, it.aired_at));
        let [gap, patience] =
            [now - since, Duration::MAX].map(|it| back_off(it, entry.marks.left_by_link(), entry.lane));
        let (next_try, next_round) = (now + gap, now + 2 * gap + SHORTEST_REST);
        self.refused.insert(
            destination,
            Refusal {
                since,
                last_at: now,
                patience,
                next_try,
                last: (key, entry.fingerprint),
                next_round,
                trying: None,
                booking,
                under_way: None,
                aired_at,
            },
        );
    }

    pub fn is_refused(&self, entry: &Entry) -> bool {
        self.refused.contains_key(&destination(entry))
    }

    /// Whether the way to a node is short of room for texts, and not just for those of a few mailboxes.
    pub fn is_full_towards(&self, target: NodeId) -> bool {
        let mut texts = self.refused.keys().filter(|it| it.1 == target && !it.2.is_urgent());
        texts.nth(FEW_MAILBOXES).is_some()
    }

    /// How long its destination's mail has been refused.
    pub fn age(&self, now: Instant, entry: &Entry) -> Duration {
        self.refused.get(&destination(entry)).map_or(Duration::ZERO, |refusal| now - refusal.since)
    }

    /// Lets a bundle try for the rest, on a hop that it needs so long to cross, or else says how long it must wait.
    pub fn take_turn<D>(
        &mut self,
        cx: &Context<D>,
        key: Key,
        entry: &Entry,
        (hop, crossing): (Hop, Duration),
    ) -> Result<(), Duration> {
        let Some(refusal) = self.refused.get_mut(&destination(entry)) else { return Ok(()) };
        let now = cx.now;
        // The long waits only save the air.
        if refusal.patience > LONGEST_BY_LINK && !cx.routes.graph().is_metered(hop.from) {
            (refusal.patience, refusal.next_try, refusal.next_round) = (LONGEST_BY_LINK, now, now);
        }
        // Each costs the neighbour duty, which it needs to empty its store.
        let is_by_air = cx.routes.graph().is_metered(hop.from);
        let air_turn = refusal.aired_at.map(|at| at + back_off(at - refusal.since, false, entry.lane));
        if let Some(turn) = air_turn.filter(|&turn| is_by_air && now < turn && refusal.trying != Some(key)) {
            return Err((turn - now).clamp(SHORTEST_REST, refusal.patience));
        }
        // A newcomer that has the last one's key has not had its turn.
        let is_later = key >= refusal.last.0 && (key, entry.fingerprint) != refusal.last;
        let turn = if is_later { refusal.next_try } else { refusal.next_try.max(refusal.next_round) };
        if now < turn && refusal.trying != Some(key) {
            return Err((turn - now).max(SHORTEST_REST));
        }
        // What was written after the last refusal has yet to cross once, like any other mail.
        let is_untried = entry.age(cx.custody.clock.second(now)) + AGE_ERROR < now - refusal.last_at;
        if refusal.trying != Some(key) && !is_untried {
            let (_, start) = refusal.booking.take().filter(|it| it.0 == hop).unwrap_or_else(|| {
                let booked = self.booked.entry((hop, entry.lane)).or_insert(now);
                let start = now.max(*booked);
                *booked = start + crossing * SHARE;
                (hop, start)
            });
            if start - now >= SHORTEST_REST {
                refusal.booking = Some((hop, start));
                return Err(start - now);
            }
        }
        (refusal.next_try, refusal.trying) = (now + refusal.patience, Some(key));
        refusal.aired_at = if is_by_air { Some(now) } else { refusal.aired_at };
        refusal.under_way = Some(Try { hop, bundle: (key, entry.fingerprint), since: now, crossing });
        Ok(())
    }

    /// A bundle has been taken. True if others may have been waiting for that.
    pub fn end(&mut self, entry: &Entry) -> bool {
        !self.refused.is_empty() && self.reopen(destination(entry))
    }

    fn reopen(&mut self, destination @ (_, _, lane, _): Destination) -> bool {
        let Some(ended) = self.refused.remove(&destination) else { return false };
        // Two follow each, so that one which still has no room doesn't stop the rest.
        ended.under_way.inspect(|&taken| self.pass_turn_on(taken, lane, 2));
        true
    }

    /// Wakes the mail whose turn has come early. A try's receipt may release it before the neighbour says that it was taken.
    pub fn review<D>(&mut self, cx: &mut Context<D>) {
        if !self.refused.is_empty() && self.next_review <= cx.now {
            self.next_review = cx.now + SHORTEST_REST;
            let is_gone = |Try { bundle: (key, fingerprint), .. }| {
                cx.custody.index.get(key).is_none_or(|it| it.fingerprint != fingerprint)
            };
            let released = self.refused.iter().filter(|(_, refusal)| refusal.under_way.is_some_and(is_gone));
            for destination in Vec::from_iter(released.map(|(&destination, _)| destination)) {
                self.reopen(destination);
                self.hastened.push(destination.0);
            }
        }
        cx.changes.mailboxes.extend(self.hastened.drain(..));
    }

    /// A try has wasted nothing, so it gives its share back, and so many of the next in turn go at once.
    fn pass_turn_on(&mut self, Try { hop, since, crossing, .. }: Try, lane: Lane, count: usize) {
        if let Some(booked) = self.booked.get_mut(&(hop, lane)) {
            *booked = since + (*booked - since).saturating_sub(crossing * SHARE);
        }
        for _ in 0..count {
            let waiting = self.refused.iter_mut().filter_map(|(&(mailbox, _, its_lane, _), refusal)| {
                let (its_hop, start) = refusal.booking.as_mut()?;
                ((its_lane, *its_hop) == (lane, hop) && *start > Instant::ZERO).then_some((mailbox, start))
            });
            let Some((mailbox, start)) = waiting.min_by_key(|(_, start)| **start) else { return };
            *start = Instant::ZERO;
            self.hastened.push(mailbox);
        }
    }

    /// Forgets those that no bundle has tried for long.
    pub fn shrink(&mut self, now: Instant) {
        self.refused.retain(|_, refusal| {
            now < refusal.next_try.max(refusal.next_round) + refusal.patience
                || refusal.booking.is_some_and(|(_, start)| now < start + refusal.patience)
                || refusal.under_way.is_some_and(|it| now < it.since + YIELDS_FOR + it.crossing)
        });
        self.booked.retain(|_, until| now < *until);
        self.refused.shrink_to(2 * self.refused.len());
    }
}

fn destination(entry: &Entry) -> Destination {
    let claim = [entry.marks.is_emergency(), entry.standing() == Standing::Repair, entry.role == Role::Note];
    (entry.to, entry.course.target, entry.lane, claim)
}
