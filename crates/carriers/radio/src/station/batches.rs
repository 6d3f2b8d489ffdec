//! A station's batches, from the queue to the neighbour's disk.

use std::time::Duration;

use harbor_bundle::{Bundle, Instant, Kind, Standing};
use harbor_carrier::{Event, Shelf};
use rand::RngExt;

use super::duty::Need;
use super::telling::ANSWER_BYTES;
use super::{Awaited, Common, Station, TURN_PIECES};
use crate::dispatch::{Limits, Pile, has_better_exit, is_resting, patience};
use crate::link::outbound::{Batch, Outcome};
use crate::queue::Due;
use crate::stats::Tally;
use crate::track::Track;
use crate::wire::frame::{Answer, BATCH_NUMBERS, Label, Member, PIECE_HEADER_BYTES, Progress, Room};
use crate::wire::packing::Packer;
use crate::wire::seal::SEAL_BYTES;

/// Batches that wait for word of custody. Past this, a slow disk next door holds up the queue.
pub const MOST_LANDED: usize = 64;
/// How long to wait for that word before asking. The bundles are on their way meanwhile.
const LANDED_WAIT: Duration = Duration::from_secs(30);
/// A disk that hasn't synced after this many waits is failing.
const MOST_LANDINGS: u32 = 4;
/// The channel may be lossier than its plan says, and a poll costs little.
const FEWEST_MISSES: i32 = 9;
/// However lossy the channel, its bundles should try another way after this many.
const MOST_MISSES: i32 = 24;
/// The accepted chance of taking a live neighbour for silent.
const FALSE_SILENCE_CHANCE: f64 = 1e-4;
/// Back-off grows by a step with each miss, and stops here so that a retry is never far off.
const MOST_BACK_OFF_STEPS: u32 = 6;
/// The last frame of a full batch keeps this much free, for a status.
const STATUS_ROOM_BYTES: usize = 44;

/// Emergencies that have piled up go together in up to so many frames. The first waits for the
/// last, but a channel that is full of them would otherwise spend a third of its time on overhead.
const EMERGENCY_PIECES: usize = 3;
/// Within a turn, a batch of more pieces than this is worth a poll first.
const UNPOLLED_PIECES: u32 = 5;

/// Where a second answer is dearer than time, the first waits this long for the disk, unless it is for an emergency.
const THRIFTY_DISK_PATIENCE: Duration = Duration::from_secs(1);

/// A batch under way, and how its polls have fared.
pub struct Sending {
    pub batch: Batch,
    /// When its oldest bundle fell due.
    pub due: Due,
    /// The neighbour must say what it has before another piece goes.
    pub needs_poll: bool,
    /// Polls in a row that went unanswered.
    pub misses: u32,
    pub not_before: Instant,
    /// How often the neighbour has said only "heard".
    landings: u32,
    /// What the bytes that have yet to go on the air are for.
    purposes: Vec<(&'static str, usize)>,
}

impl Sending {
    /// Counts bytes that go on the air for the first time, by what they are for.
    pub fn count_first_sent(&mut self, mut bytes: usize, air_bytes: &mut Tally) {
        while bytes > 0 {
            let (purpose, share) = self.purposes.pop().unwrap_or(("resent", bytes));
            air_bytes.add(purpose, share.min(bytes));
            self.purposes.extend((share > bytes).then(|| (purpose, share - bytes)));
            bytes = bytes.saturating_sub(share);
        }
    }
}

fn purpose(bundle: &Bundle) -> &'static str {
    match bundle.envelope.kind {
        _ if bundle.route.standing == Standing::Repair => "repair",
        Kind::Emergency => "emergency",
        Kind::Normal => "text",
        Kind::Bulk => "bulk",
        Kind::UrgentReceipt | Kind::Receipt => "receipt",
        Kind::Note => "whereabouts",
    }
}

impl Station {
    /// Makes a batch of the pile, unless nothing in it is still wanted.
    pub(super) fn start_batch(
        &mut self,
        now: Instant,
        pile: Pile,
        common: &mut Common,
        shelf: &mut dyn Shelf,
    ) {
        let (track, to, limits) = (pile.track, pile.to, self.limits(now, pile, common));
        let mut taken = common.dispatch.take(now, self.modem, pile, limits, shelf);
        common.dispatch.survey();
        let Some((due, keys)) = taken.first().map(|(waiting, _)| waiting.due).zip(self.keys(common, to))
        else {
            return;
        };
        taken.sort_by_key(|(_, bundle)| Packer::order(bundle));
        let bundles = || taken.iter().map(|(_, bundle)| bundle);
        let packed = common.dispatch.routes.atlas.packer.pack(track, bundles());
        let mut purposes: Vec<_> =
            bundles().map(|bundle| (purpose(bundle), bundle.envelope.sealed.len())).collect();
        let sealed_bytes: usize = purposes.iter().map(|(_, bytes)| bytes).sum();
        purposes.extend([("bundle headers", packed.len() - sealed_bytes), ("link tags", SEAL_BYTES)]);

        let number = self.batch_numbers.entry((to, track)).or_insert_with(|| common.rng.random());
        *number = number.wrapping_add(1);
        let label = Label { track, number: *number % BATCH_NUMBERS };
        let sealed = keys.outbound.seal(track, common.rng.random(), &packed);
        let parcels = taken.into_iter().map(|(waiting, _)| waiting).collect();
        let batch = Batch::new(to, label, parcels, sealed, self.channel.frame_bytes);
        // A poll first finds a collision, a dead neighbour or a crowded one at little cost.
        let neighbour = common.dispatch.routes.neighbours.get(self.modem, to);
        let needs_poll = !track.is_urgent()
            && match self.is_thrifty() {
                true => neighbour.misses > 0,
                false => batch.pieces() > UNPOLLED_PIECES || neighbour.said_room >= Room::Crowded,
            };
        let sending = Sending { batch, due, needs_poll, misses: 0, not_before: now, landings: 0, purposes };
        self.sending[track as usize] = Some(sending);
    }

    fn limits(&self, now: Instant, pile: Pile, common: &Common) -> Limits {
        let piece_bytes = self.channel.frame_bytes - PIECE_HEADER_BYTES - 1;
        // An answer must have room for a bit about each.
        let bundles = 8 * (self.channel.frame_bytes - 12);
        if pile.track.is_urgent() {
            let pieces = if pile.track == Track::Emergency { EMERGENCY_PIECES } else { 1 };
            return Limits { bytes: pieces * piece_bytes - SEAL_BYTES - 4, bundles, horizon: Due(i64::MAX) };
        }
        let affordable = self.duty.available(Need::Text).as_secs_f64() / self.frame_time.as_secs_f64();
        // Each batch costs an answer and a part-filled frame, so a thrifty one may take several turns.
        let (most_pieces, status_bytes) = match self.is_thrifty() {
            true => (TURN_PIECES, 0),
            false => (self.turn_pieces.min(self.turn.unwrap_or(u32::MAX)), STATUS_ROOM_BYTES),
        };
        let pieces = (affordable as u32).min(most_pieces) as usize;
        let others = common.dispatch.work(self.modem).piles.iter().filter(|other| other.to != pile.to);
        let rival = others.map(|other| other.due).chain(self.oldest_rival(common)).min();
        let mut horizon = rival.map_or(Due(i64::MAX), |rival| patience(now, rival.max(pile.due)));
        if !self.can_afford(Need::Deferred) {
            horizon = horizon.min(Due::at(now));
        } else if !pile.due.is_last(now) {
            horizon = horizon.min(Due::last_from(now));
        }
        Limits { bytes: (pieces * piece_bytes).saturating_sub(status_bytes), bundles, horizon }
    }

    /// Gives whether this modem has the floor again. `is_reply` says that the answer is its
    /// frame's last, as a reply to a poll is.
    pub(super) fn handle_answer(
        &mut self,
        now: Instant,
        from: Member,
        answer: &Answer,
        is_reply: bool,
        common: &mut Common,
    ) -> bool {
        let Some(key) = self.keys(common, from).map(|keys| keys.outbound) else { return false };
        let judge = |sending: &mut Sending| {
            (sending.batch.to == from).then(|| sending.batch.handle_answer(answer, &key)).flatten()
        };
        let is_stored = matches!(answer.progress, Progress::Stored { .. });
        let mut landed = self.landed.iter_mut().enumerate().filter(|_| is_stored);
        if let Some((place, outcome)) = landed.find_map(|(place, sending)| Some((place, judge(sending)?))) {
            let sending = self.landed.remove(place);
            self.conclude(now, sending, outcome, common);
            return false;
        }

        let mut open = Track::ALL.into_iter().zip(&mut self.sending);
        let judged = open.find_map(|(track, sending)| Some((track, judge(sending.as_mut()?)?)));
        let is_awaited = |awaited: &mut Awaited| {
            awaited.from == from
                && judged.as_ref().map_or(is_reply, |(track, _)| awaited.track == Some(*track))
        };
        let awaited = self.awaited.take_if(is_awaited);
        if awaited.is_some() || judged.is_some() {
            common.dispatch.routes.neighbours.answered(self.modem, from);
        }
        let Some(track) =
            judged.as_ref().map(|(track, _)| *track).or(awaited.and_then(|awaited| awaited.track))
        else {
            return false;
        };
        let Some(mut sending) = self.sending[track as usize].take() else { return false };
        // A reply about an older batch with the same label means that none of this one has come.
        let outcome = judged.map_or_else(|| sending.batch.plan_round(0, 0), |(_, outcome)| outcome);
        // An ordinary turn may go on with another batch. An urgent one lets the next sender in.
        (self.conclude(now, sending, outcome, common) || !track.is_urgent()) && awaited.is_some()
    }

    /// Gives whether the batch has more to send.
    fn conclude(
        &mut self,
        now: Instant,
        mut sending: Sending,
        outcome: Outcome,
        common: &mut Common,
    ) -> bool {
        let (to, track) = (sending.batch.to, sending.batch.label.track);
        sending.misses = 0;
        match outcome {
            Outcome::Unfinished if sending.batch.is_untouched() && self.has_better_hope(&sending, common) => {
            }
            Outcome::Unfinished => {
                (sending.needs_poll, sending.not_before) = (false, now);
                self.sending[track as usize] = Some(sending);
                return true;
            }
            Outcome::Heard if sending.landings < MOST_LANDINGS => {
                sending.landings += 1;
                sending.not_before = now + LANDED_WAIT;
                self.landed.push(sending);
                return false;
            }
            Outcome::Heard | Outcome::Hopeless => {
                common.dispatch.routes.neighbours.stored(now, self.modem, to, track.is_urgent(), false);
            }
            Outcome::Stored { refused } => {
                common.dispatch.routes.neighbours.stored(
                    now,
                    self.modem,
                    to,
                    track.is_urgent(),
                    refused.is_empty(),
                );
                for (place, parcel) in sending.batch.parcels.iter().enumerate() {
                    let is_refused = refused.get(place / 8).is_some_and(|bits| bits >> (place % 8) & 1 == 1);
                    let event = if is_refused { Event::Refused } else { Event::Handed };
                    common.dispatch.events.push_back(event(parcel.ticket));
                }
                return false;
            }
        }
        give_back(&sending, common);
        false
    }

    /// Whether the batch's bundles would now go to another neighbour, or wait for one.
    fn has_better_hope(&self, sending: &Sending, common: &mut Common) -> bool {
        let (routes, batch) = (&mut common.dispatch.routes, &sending.batch);
        let neighbour = routes.neighbours.get(self.modem, batch.to);
        let has_cause = neighbour.is_doubted() || neighbour.room >= Room::Crowded;
        has_cause
            && batch.parcels.iter().any(|parcel| {
                let step =
                    routes.step_of(parcel.flow).filter(|step| usize::from(step.exit.modem) == self.modem);
                step.is_none_or(|step| step.to != batch.to || is_resting(routes, parcel.flow, step))
            })
    }

    /// Gives up on an answer that is overdue, and asks after batches whose word is.
    pub(super) fn run_timers(&mut self, now: Instant, common: &mut Common) {
        if let Some(awaited) = self.awaited
            && self.is_time(now, awaited.since + self.answer_wait(awaited.track))
        {
            self.awaited = None;
            self.handle_miss(now, awaited, common);
        }
        for place in (0..self.landed.len()).rev() {
            let (track, at) = (self.landed[place].batch.label.track, self.landed[place].not_before);
            let has_emergency =
                common.dispatch.work(self.modem).piles.iter().any(|pile| pile.track == Track::Emergency);
            let may_ask = self.sending[track as usize].is_none()
                && (!has_emergency || self.landed.len() >= MOST_LANDED);
            if self.is_time(now, at) && may_ask {
                let sending = Sending { needs_poll: true, ..self.landed.remove(place) };
                self.sending[track as usize] = Some(sending);
            }
        }
    }

    fn answer_wait(&self, track: Option<Track>) -> Duration {
        let patience = self.disk_patience(track.unwrap_or(Track::Long));
        2 * self.floor.slot + patience + self.channel.airtime(ANSWER_BYTES) + self.floor.lag.margin()
    }

    /// How long an answer waits for the disk before it says only "heard". Those who might cut in
    /// on an urgent one leave it under a slot.
    pub(super) fn disk_patience(&self, track: Track) -> Duration {
        let usual = Duration::from_millis(if track.is_urgent() { 7 } else { 40 });
        if self.is_thrifty() && track != Track::Emergency { THRIFTY_DISK_PATIENCE } else { usual }
    }

    fn handle_miss(&mut self, now: Instant, Awaited { from, track, .. }: Awaited, common: &mut Common) {
        let port = self.port(common, from);
        let Some(track) = track else {
            self.lose_floor();
            return common.dispatch.routes.outages.probe_failed(
                now,
                port,
                self.channel.burst.ceil().max(1.0) as u32,
            );
        };
        let misses = common.dispatch.routes.neighbours.missed(now, self.modem, from);
        let Some(mut sending) = self.sending[track as usize].take() else { return self.lose_floor() };
        sending.misses += 1;
        self.fall_out_of_step(common);
        // The neighbour may well have an ordinary batch whole, and a second copy would be dear.
        let is_cheap_to_drop = track.is_urgent() || sending.batch.is_untouched();
        let mute_wait = self.mute_wait(now, from, sending.misses);
        if is_cheap_to_drop || sending.misses > 2 {
            self.lose_floor();
            let longest = self.longest_back_off(track, sending.misses).max(mute_wait.unwrap_or_default());
            sending.not_before = now + longest.mul_f64(common.rng.random());
        }
        // Asking costs the channel less, and sending again costs the bundle less.
        sending.needs_poll = !track.is_urgent() || sending.misses.is_multiple_of(3);
        if !sending.needs_poll {
            sending.batch.repeat_last_piece();
        }

        let is_silent = mute_wait.is_none()
            && misses >= self.misses_to_give_up() * if is_cheap_to_drop || self.is_thrifty() { 1 } else { 2 };
        if is_silent {
            common.dispatch.routes.outages.neighbour_silent(now, port);
        }
        if is_silent || is_cheap_to_drop && self.has_better_hope(&sending, common) {
            self.lose_floor();
            give_back(&sending, common);
        } else {
            self.sending[track as usize] = Some(sending);
        }
    }

    fn longest_back_off(&self, track: Track, misses: u32) -> Duration {
        // Where all hear each other, the first misses are losses rather than collisions.
        let (free_misses, frames_each_step) = if track.is_urgent() { (12, 1) } else { (2, 3) };
        let steps = misses.saturating_sub(if self.is_mesh { free_misses } else { 0 });
        self.frame_time * steps.min(MOST_BACK_OFF_STEPS) * frames_each_step
    }

    /// So many misses in a row that the channel's own losses can hardly explain them.
    fn misses_to_give_up(&self) -> u32 {
        // The poll and its answer must both arrive, and neither collide.
        let fails = 1.0 - (1.0 - self.channel.loss).powi(2) * if self.is_mesh { 0.95 } else { 0.7 };
        let fails_again = fails.max(1.0 - 1.0 / self.channel.burst.max(1.0));
        (FEWEST_MISSES..MOST_MISSES)
            .find(|&misses| fails_again.powi(misses) < FALSE_SILENCE_CHANCE)
            .unwrap_or(MOST_MISSES) as u32
    }

    /// Returns the urgent batches that this modem has no duty left for, if a sibling is better placed.
    pub fn abandon_unaffordable(&mut self, now: Instant, common: &mut Common) {
        let is_stuck =
            Track::ALL.map(|track| track.is_urgent() && !self.can_afford(Need::of(now, track, Due::at(now))));
        let routes = &mut common.dispatch.routes;
        let is_moot = Track::ALL.map(|track| {
            let mut parcels = self.sending[track as usize].iter().flat_map(|sending| &sending.batch.parcels);
            is_stuck[track as usize] && parcels.any(|parcel| has_better_exit(routes, parcel.flow))
        });
        self.abandon(common, |batch| is_moot[batch.label.track as usize]);
    }

    /// Returns every batch to the node, as no word of custody will reach this modem.
    pub(super) fn abandon_all(&mut self, common: &mut Common) {
        self.abandon(common, |_| true);
        self.landed.drain(..).for_each(|sending| give_back(&sending, common));
    }

    /// Returns to the node every batch under way that `is_moot`.
    pub fn abandon(&mut self, common: &mut Common, is_moot: impl Fn(&Batch) -> bool) {
        let open =
            self.sending.iter_mut().filter_map(|sending| sending.take_if(|sending| is_moot(&sending.batch)));
        open.for_each(|sending| give_back(&sending, common));
    }
}

fn give_back(sending: &Sending, common: &mut Common) {
    common.dispatch.events.extend(sending.batch.parcels.iter().map(|parcel| Event::Returned(parcel.ticket)));
}
