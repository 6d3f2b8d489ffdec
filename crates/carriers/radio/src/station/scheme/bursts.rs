//! Channel access for a modem that contends by itself, or never says when a frame has left.
//!
//! Its own contention keeps frames apart, so the host only orders them. The host learns of another's frame only when
//! that has ended, so a slot is as long as a control frame.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Instant, Lane};
use harbor_carrier::Backlog;
use harbor_modem::Spec;

use super::{Scheme, Slot, Traits};
use crate::access::contention::Claim;
use crate::access::{Priority, Timing};
use crate::station::schedule::Bid;
use crate::station::{Given, Shared, Station};
use crate::wire::frame::Frame;

/// Slots are long here, so the contention window has few, and routine news has half of those.
const WINDOW_SLOTS: u32 = 8;
/// The modem's own persistence usually lets a frame go within so many of its slots.
const PERSISTENCE_SLOTS: u32 = 8;
/// Both a poll and its answer contend, so the answer may take this many of the modem's waits. Their worst is too rare to wait for.
const WAITS_FOR_ANSWER: f64 = 2.5;
/// Once the modem has an urgent receipt, that contends as an emergency does. So it waits for a lull of this length.
const LULL_EXCHANGES: u32 = 2;
/// In a wave an answer is often only late, and repeats of more than so many control frames would fill the channel.
const CHEAP_TO_REPEAT: f64 = 3.5;
/// The modem needs room for a turn's poll, and for an answer.
const SPARE_FRAMES: u32 = 2;
/// A round's slots are so many times as long, as all whose slots come during a frame hand theirs over, and then contend.
const ROUND_STRETCH: u32 = 3;

pub struct Bursts;

impl Scheme for Bursts {
    fn timing(&self, spec: &Spec) -> Timing {
        let wait = Timing::own_wait(spec) + PERSISTENCE_SLOTS * spec.slot;
        Timing::new(spec, Timing::control(spec), wait.mul_f64(WAITS_FOR_ANSWER))
    }

    fn traits(&self, spec: &Spec) -> Traits {
        Traits {
            can_cut_in: false,
            has_deputies: false,
            most_frames: spec.frames_held() as u32 - SPARE_FRAMES,
            shares_turn: Some(Priority::Emergency),
            miss_allowance: 2,
            round_stretch: ROUND_STRETCH,
            can_keep_beat: false,
        }
    }

    fn slot(&self, station: &Station, now: Instant, claim: Claim) -> Slot {
        let contention = &station.contention;
        if claim.follows.is_some() {
            return Slot { wait: Duration::ZERO, at: now, opens_at: Instant::ZERO };
        }
        let slots = match claim.priority {
            Priority::Answer | Priority::Emergency => 0,
            Priority::Routine => claim.draw(WINDOW_SLOTS / 2, station.luck),
            _ => contention.lateness(claim) + claim.draw(WINDOW_SLOTS, station.luck),
        };
        let in_round = contention.urgent_rounds(now).and_then(|rounds| {
            rounds.slot_among_emergencies(now, claim, station.luck).or(rounds.slot(now, claim, station.luck))
        });
        let slots = in_round.map_or(slots, |slot| slot * ROUND_STRETCH);
        let wait = station.timing.slot * slots;
        let lull = if claim.priority == Priority::Expedited { LULL_EXCHANGES } else { 0 };
        let at =
            contention.opens_at(claim.priority).max(contention.cleared_at()).max(contention.lull_at(lull))
                + wait;
        Slot { wait, at, opens_at: at }
    }

    fn opens_empty(&self, _: &Station, _: Instant, _: Bid) -> bool {
        false
    }

    /// Duty is charged as each frame leaves, so what the modem holds must be counted here. A frame that had to wait for
    /// duty there would look like a failed modem, and all that its batch had sent would be sent again.
    fn make_room(
        &self,
        station: &mut Station,
        now: Instant,
        ready: Option<(Bid, Slot)>,
        _: &dyn Backlog,
    ) -> bool {
        let held: Duration = station.modem.frames().map(|given| station.spec.airtime(given.bytes())).sum();
        let has_duty = |(bid, _): (Bid, Slot)| {
            held + bid.airtime.min(station.timing.frame) <= station.duty.available(now, bid.spends_as)
        };
        station.modem.frames().count() < station.spec.frames_held()
            && (held.is_zero() || ready.is_some_and(has_duty))
    }

    /// When such a modem is said to have sent a frame, its answer has often come already. So it counts as sent now.
    fn give(
        &self,
        station: &mut Station,
        now: Instant,
        (bytes, given): (Bytes, Given),
        slot: Slot,
        shared: &mut Shared,
    ) -> bool {
        station.burst_until = station.burst_until.max(now) + station.spec.airtime(bytes.len());
        station.commit(station.burst_until, &given);
        given.frame.iter().for_each(|frame| station.pace_news(station.burst_until, frame, shared));
        station.modem.give(now, bytes, given, slot.wait, slot.at);
        true
    }

    fn handle_left(&self, _: &mut Station, _: Instant, _: &Given, _: &mut Shared) {}

    /// No answer can come while the channel is busy.
    fn handle_heard(&self, station: &mut Station, _: &Frame, airtime: Duration) {
        station.awaited.iter_mut().for_each(|awaited| awaited.until += airtime);
    }

    fn answer_slack(&self, _: &Station, _: Instant, _: u32) -> Duration {
        Duration::ZERO
    }

    /// Winning the channel costs more than most frames.
    fn repeats_unasked(&self, timing: &Timing, lane: Lane, airtime: Duration) -> bool {
        !lane.is_urgent() || airtime < timing.control.mul_f64(CHEAP_TO_REPEAT)
    }
}
