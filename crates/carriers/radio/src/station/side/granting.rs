//! The answer to a request for a side turn. The receiver has just measured the sender's signal, so it chooses.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Backlog, Due};
use harbor_modem::Dial;

use crate::access::Priority;
use crate::station::{Poll, Shared, Station};
use crate::wire::Member;
use crate::wire::aside::{self, Aside};
use crate::wire::frame::Reservation;

/// A turn has time to repeat one frame in so many, besides its spare.
const REPEAT_EVERY: f64 = 10.0;

impl Station {
    /// Puts terms to the requests that have just come.
    pub(in crate::station) fn grant_side_turns(
        &mut self,
        now: Instant,
        backlog: &dyn Backlog,
        shared: &Shared,
    ) {
        for mut owed in std::mem::take(&mut self.owed) {
            if let Poll::Request { from, granted, .. } = &mut owed.poll
                && let Some(Aside::Proposed(sides)) = granted.aside
            {
                // Any answer would spoil a turn, of others or of this node's other modem.
                if now < self.sides.bookings.home_until().max(self.perch.others.away_until) {
                    continue;
                }
                let is_in_wave = now + 2 * self.timing.frame < self.perch.others.quiet_until;
                let declined = if is_in_wave { Reservation::IN_WAVE } else { Reservation::NONE };
                *granted = self.terms(now, (*from, sides), *granted, backlog, shared).unwrap_or(declined);
            }
            self.owed.push_back(owed);
        }
    }

    /// `None` declines.
    fn terms(
        &self,
        now: Instant,
        (from, proposed): (Member, [u8; 2]),
        asked: Reservation,
        backlog: &dyn Backlog,
        shared: &Shared,
    ) -> Option<Reservation> {
        (!self.has_emergency(now, backlog) && now >= self.perch.others.quiet_until).then_some(())?;
        let has_duty = proposed[0] > 0 && self.has_side_duty(now, Priority::Answer);
        let side = match self.sides.bookings.first_free_at(now).filter(|_| has_duty) {
            None => 0,
            Some(_) => {
                let free = self.free_sides(now, now + self.timing.control, from, shared);
                proposed.into_iter().find(|side| free.contains(side)).or(free.first().copied())?
            }
        };
        let path = self.sides.paths.get(&from).filter(|path| !path.stays_home(now));
        let dial = path.and_then(|path| path.dial(&self.spec, side));
        let Some(dial) = dial.filter(|dial| !dial.meets(Dial::HOME)) else {
            let most = 8 * self.turn_frames(now, from, asked.lane, Due::at(now)) as u16;
            return Some(Reservation { eighths: asked.eighths.min(most), aside: None, ..asked });
        };

        let (most, frame) = (f64::from(self.sides.turn_frames(dial)), self.sides.pace(dial).1.frame);
        let affordable =
            self.duty_on(side).available(now, Priority::Ordinary).div_duration_f64(frame).floor();
        // A request for next to nothing may be a replay.
        let back_bytes = if asked.eighths > 1 { self.waiting_bytes(from, Lane::Text, backlog) } else { 0 };
        let back = (back_bytes as f64 / self.bytes_a_frame() as f64).min(affordable).min(most);
        let there = (f64::from(asked.eighths) / 8.0).min(most - back.min((most / 2.0).floor()));
        let lasts = self.lead_in()
            + self.sides.spare(dial)
            + self.time_for(dial, there)
            + self.time_for(dial, back.min(most - there));
        let ticks = lasts.div_duration_f64(aside::tick(self.timing.frame)).ceil() as u16;
        let aside = Aside::Granted { dial, frames: there.ceil() as u8 };
        Some(Reservation { lane: asked.lane, eighths: ticks.min(u8::MAX.into()), aside: Some(aside) })
    }

    /// For so many frames one way, their answer, and on a side frequency the repeats that a long turn is likely to need.
    fn time_for(&self, dial: Dial, frames: f64) -> Duration {
        let timing = self.sides.pace(dial).1;
        let repeats = if dial.side > 0 { (frames / REPEAT_EVERY).floor() } else { 0.0 };
        if frames > 0.0 {
            timing.frame.mul_f64(frames + repeats) + timing.control + timing.answer
        } else {
            Duration::ZERO
        }
    }
}
