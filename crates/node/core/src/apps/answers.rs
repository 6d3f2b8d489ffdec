//! Desks' answers to calls, which yield to emergencies only for a while.
//!
//! An answer sets out as an urgent receipt. Where emergencies leave no lull, or only their own reserve of duty, that
//! would keep a caller in doubt for minutes. So once one is overdue, it joins the emergencies with others that wait at its
//! node, and they share a frame. So does urgent news of a move, for want of which an emergency may wait, and much later any other urgent note.
//! A call on its way to the next desk is far longer, so it joins them only when no emergency or answer waits, and within a share of the duty.
//! Gateways' other notes about calls go before texts that lack duty only within a share too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{Allowance, Call, Deferral, Instant, Lane};
use harbor_routing::Journey;
use harbor_store::{Disk, Key};

use super::calls::wait_for;
use super::desks::is_about_move;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Move, Place, Role};
use crate::transit::journey;
use crate::whereabouts::tells_of_moves;

/// About as many as fill a frame.
const MOST_AT_ONCE: usize = 6;
/// A node hastens one answer in this time, which is about a twentieth of a channel. On a trunk that calls have filled,
/// any more would come out of their time.
const PACE: Duration = Duration::from_secs(2);
/// It may run so many answers ahead of that pace.
const MOST_AHEAD: u32 = 6;
/// An answer that is overdue by this much goes whatever the pace. Its caller would soon send her call again, which is several
/// times as long, and those copies would keep the answers off the air.
const LONGEST_PACING: Duration = Duration::from_secs(15);
/// Where no modem hears all others, answers that join a wave spoil the calls that converge on their desk. So there they wait this
/// long for its end (journal/stalls.md).
const HUBLESS_OVERDUE: Duration = Duration::from_secs(100);
/// A phone may be on for only a minute.
const MOVE_OVERDUE: Duration = Duration::from_secs(10);
const NOTE_OVERDUE: Duration = Duration::from_secs(300);

/// Moves that join the emergencies take one part in so many of a window's duty. That is half of the least that texts leave.
const MOVES_SHARE: u32 = 16;
const MOVES_WINDOW: Duration = Duration::from_secs(3600);
/// And the other notes one in so many, in the same window. Calls that nobody takes would otherwise fill a scarce radio with them for hours.
const UPKEEP_SHARE: u32 = 10;
/// About what a hop adds to a note.
const OVERHEAD_BYTES: u32 = 24;

#[derive(Default)]
pub struct Answers {
    /// Those that this node holds as urgent receipts, by when they are overdue.
    held: BTreeMap<(Instant, Key), Fingerprint>,
    /// The answers among them.
    answers: BTreeSet<(Instant, Key)>,
    /// The same for the notes that move calls.
    moves: BTreeMap<(Instant, Key), Fingerprint>,
    hastening: Allowance,
    /// The duty that moves have taken as emergencies.
    moves_duty: Allowance,
    /// What other notes about calls have taken from texts.
    upkeep_duty: Allowance,
}

impl Answers {
    pub fn deadline(&self) -> Option<Instant> {
        self.moves.keys().next().map(|&(at, _)| at).into_iter().chain(self.next_batch()).min()
    }

    fn next_batch(&self) -> Option<Instant> {
        let allowed_at = self.hastening.allows_at(PACE * MOST_AHEAD);
        let latest = self.answers.first().map_or(allowed_at, |&(at, _)| at + LONGEST_PACING);
        self.held.first_key_value().map(|(&(at, _), _)| at.max(allowed_at.min(latest)))
    }

    /// Call it before routing, so that one which comes overdue keeps the budget that it came with.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        let second = cx.custody.clock.second(cx.now);
        for key in std::mem::take(&mut cx.custody.watched.answers) {
            if let Some(entry) =
                cx.custody.index.get(key).filter(|it| it.role != Role::Note || it.lane.is_urgent())
            {
                let patience = match entry.role {
                    Role::Note
                        if cx
                            .custody
                            .bundle(cx.now, key)
                            .is_some_and(|it| tells_of_moves(&it.envelope.sealed)) =>
                    {
                        MOVE_OVERDUE
                    }
                    Role::Note => NOTE_OVERDUE,
                    _ if leaves_by_hubless(cx, key, &entry) => HUBLESS_OVERDUE,
                    _ => Call::ANSWER_OVERDUE,
                };
                let overdue_at = cx.now + patience.saturating_sub(entry.age(second));
                self.held.insert((overdue_at, key), entry.fingerprint);
                self.answers.extend((entry.role != Role::Note).then_some((overdue_at, key)));
            }
        }
        while self.next_batch().is_some_and(|at| at <= cx.now)
            && let Some((&(_, key), &fingerprint)) = self.held.first_key_value()
        {
            match waiting(cx, key, fingerprint) {
                Some(_) => self.hasten(cx),
                None => _ = self.pop_oldest(),
            }
        }
        self.review_moves(cx);
    }

    fn review_moves<D: Disk>(&mut self, cx: &mut Context<D>) {
        for key in std::mem::take(&mut cx.custody.watched.desk_notes) {
            let Some((entry, note)) = cx.custody.index.get(key).zip(cx.custody.peek(cx.now, key)) else {
                continue;
            };
            if !is_about_move(&note.envelope.sealed) {
                self.charge_upkeep(cx, key, &entry, note.age);
            } else if entry.lane == Lane::UrgentReceipt {
                self.moves.insert((cx.now + Call::ANSWER_OVERDUE, key), entry.fingerprint);
            }
        }
        for ((_, key), fingerprint) in
            Vec::from_iter(self.moves.extract_if(..=(cx.now, Key(u32::MAX)), |_, _| true))
        {
            let Some(entry) = waiting(cx, key, fingerprint) else { continue };
            let sealed_bytes = cx.custody.bundle(cx.now, key).map_or(0, |it| it.envelope.sealed.len() as u32);
            let journey = Journey { target: entry.course.target, lane: Lane::Emergency, sealed_bytes };
            let duty = self.moves_duty.after(cx.now, cx.routes.toll(cx.now, journey) * MOVES_SHARE);
            if duty.owed(cx.now) <= MOVES_WINDOW
                && self.answers.is_empty()
                && self.hastening.paid_at() <= cx.now
                && !has_emergencies_ahead(cx, &entry)
            {
                self.moves_duty = duty;
                promote(cx, key, &entry);
                cx.routes.withdraw(Lane::UrgentReceipt, |ticket| cx.custody.redeem(ticket).is_none());
            } else {
                self.moves.insert((cx.now + Call::ANSWER_OVERDUE, key), fingerprint);
            }
        }
    }

    /// Past its share, a note takes its turn behind the texts that wait here.
    fn charge_upkeep<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        key: Key,
        entry: &Entry,
        age: Duration,
    ) -> Option<()> {
        let journey = journey(cx, key, entry);
        let port = cx.routes.route(cx.now, journey)?.hop.from;
        let has_texts = cx.routes.queues_at(port).any(|queue| queue.lane == Lane::Text);
        (has_texts && cx.routes.duty_used(port, Lane::Text) >= 1.0).then_some(())?;
        let toll_s = f64::from(journey.sealed_bytes + OVERHEAD_BYTES)
            / cx.routes.graph().segment(port).lasting_bytes_per_s();
        if self.upkeep_duty.owed(cx.now) <= MOVES_WINDOW {
            self.upkeep_duty.spend(cx.now, Duration::from_secs_f64(toll_s) * UPKEEP_SHARE);
        } else if entry.place == Place::Queued {
            cx.tally.count("desk_notes_deferred");
            cx.custody.apply(entry.tag(key), Move::Lane(Lane::Text));
            cx.custody.apply(entry.tag(key), Move::Defer(Deferral::of(age)));
        }
        Some(())
    }

    fn pop_oldest(&mut self) -> Option<((Instant, Key), Fingerprint)> {
        self.held.pop_first().inspect(|(place, _)| _ = self.answers.remove(place))
    }

    fn hasten<D: Disk>(&mut self, cx: &mut Context<D>) {
        let oldest = std::iter::from_fn(|| self.pop_oldest());
        let found = oldest.filter_map(|((_, key), fingerprint)| Some((key, waiting(cx, key, fingerprint)?)));
        for (key, entry) in Vec::from_iter(found.take(MOST_AT_ONCE)) {
            cx.tally.count("answers_hastened");
            self.hastening.spend(cx.now, PACE);
            promote(cx, key, &entry);
        }
        // A carrier would ask for a turn for them.
        cx.routes.withdraw(Lane::UrgentReceipt, |ticket| cx.custody.redeem(ticket).is_none());
    }
}

fn leaves_by_hubless<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) -> bool {
    let journey = journey(cx, key, entry);
    cx.routes.first_air(cx.now, journey).is_some_and(|(_, port)| !cx.routes.has_hub(port))
}

fn promote<D: Disk>(cx: &mut Context<D>, key: Key, entry: &Entry) {
    cx.custody.apply(entry.tag(key), Move::Lane(Lane::Emergency));
    if matches!(entry.place, Place::Leaving(_)) {
        cx.custody.requeue(key);
    }
}

/// Whether a new call would be late on this one's way, for the queues or the duty there.
fn has_emergencies_ahead<D>(cx: &mut Context<D>, entry: &Entry) -> bool {
    wait_for(cx, entry.course.target).is_none_or(|wait| wait >= Call::UNANSWERED)
}

fn waiting<D: Disk>(cx: &Context<D>, key: Key, fingerprint: Fingerprint) -> Option<Entry> {
    cx.custody.index.get(key).filter(|entry| {
        (entry.fingerprint, entry.lane) == (fingerprint, Lane::UrgentReceipt)
            && entry.course.target != cx.me
            && matches!(entry.place, Place::Queued | Place::Leaving(_) | Place::Parked(_))
    })
}
