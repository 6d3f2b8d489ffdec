//! The app's own time, which no step of a wall clock moves.
//!
//! Every stored time and every timer is on one *steady* line. While the app runs, that follows the
//! device's monotonic clock. While it is closed or asleep only the wall clock goes on, and a leap of that
//! looks just like a correction. So such time counts once a gateway has borne it out.
//!
//! A gateway's uptime proves such time, and so does the device's own if it has not been booted. If only a gateway's wall clock bears it out, it is a guess, and the *counted* time is the
//! steady time without those.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;
use serde::{Deserialize, Serialize};

/// Two clocks that are this close agree.
pub const TOLERANCE: Duration = Duration::from_secs(60);
/// The two clocks are not read at the same moment, and a smaller difference may be no more than that.
pub const LEAST_LEAP: Duration = Duration::from_secs(1);

/// A packet that comes this long after a leap of the wall clock had not been waiting for the device to wake.
const WAKING: Duration = Duration::from_secs(5);

/// A reading of a device's two clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Now {
    /// Unix time, which may step either way.
    pub wall: Instant,
    /// Starts anywhere, and never steps. It may stand still while the device sleeps.
    pub steady: Instant,
}

/// What every clock that the app knows of reads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Readings {
    pub steady: Instant,
    pub counted: Instant,
    pub device: Instant,
    pub gateway: Instant,
    /// It differs between two readings if the app may have failed to count some of the time between them.
    pub breaks: u32,
    /// The device's clock is in doubt, and the gateway's is behind even that, or a neighbour's is ahead of the two.
    /// Both may leap without any time passing.
    pub may_both_be_slow: bool,
    /// It may have failed to count some since it last had a gateway.
    #[serde(skip)]
    pub is_adrift: bool,
    /// A gateway has borne out the device's wall clock.
    #[serde(skip)]
    pub is_borne_out: bool,
    /// A wall clock that reads less than this is slow, and will leap without any time passing.
    #[serde(skip)]
    pub passed: Instant,
}

impl Readings {
    /// Where `now` is the true time.
    pub fn true_at(now: Instant) -> Self {
        Self {
            steady: now,
            counted: now,
            device: now,
            gateway: now,
            breaks: 0,
            may_both_be_slow: false,
            is_adrift: false,
            is_borne_out: true,
            passed: Instant::ZERO,
        }
    }

    pub fn after(&self, span: Duration) -> Self {
        // A device that is behind its gateway may be put right, which is no sign that time has passed.
        let device = if self.gateway - self.device > TOLERANCE { self.gateway } else { self.device };
        let [steady, counted, device, gateway] =
            [self.steady, self.counted, device.max(self.passed), self.gateway.max(self.passed)]
                .map(|at| at + span);
        Self { steady, counted, device, gateway, ..*self }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Faith {
    /// No gateway has spoken for or against the wall clock since it may last have been set.
    Unchecked,
    Confirmed,
    Doubted,
}

/// A moment of a run on a device whose steady clock counts from its boot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct InBoot {
    boot: u64,
    reading: Now,
    now: Instant,
    was_away: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Clock {
    /// The steady time and the wall clock at the last reading.
    now: Instant,
    wall: Instant,
    pub faith: Faith,
    /// What the last gateway said, and our two times then.
    witness: Option<(GatewayClock, Now)>,
    /// A Unix time that had passed by then, whatever any clock read.
    passed: Instant,
    /// How much of the steady time rests on the word of wall clocks alone.
    guessed: Duration,
    /// How often a gateway has been unable to prove the time for which the app was away.
    breaks: u32,
    /// The latest Unix time on which the device and a gateway have ever agreed, with the time counted since.
    agreed: Instant,
    /// The app has been closed, or the device may have slept, since the witness.
    #[serde(skip)]
    was_away: bool,
    /// What [`Self::take_change`] last saw, unless a clock has leapt since.
    #[serde(skip)]
    seen: Option<(bool, bool)>,
    /// What the device's steady clock last read.
    #[serde(skip)]
    last_reading: Instant,
    #[serde(skip)]
    stored_faith: Option<Faith>,
    /// The steady time at the start, or at the last write that was for the clock alone.
    #[serde(skip)]
    stored_at: Instant,
    /// When the wall clock last leapt forward on this link, and how far.
    #[serde(skip)]
    open_leap: Option<(Instant, Duration)>,
    #[serde(skip)]
    boot: Option<u64>,
    /// What an earlier run has stored after these fields.
    #[serde(skip)]
    pub last_in_boot: Option<InBoot>,
}

impl Clock {
    pub fn new(now: Instant, wall: Instant) -> Self {
        Self {
            now,
            wall,
            faith: Faith::Unchecked,
            witness: None,
            passed: Instant::ZERO,
            guessed: Duration::ZERO,
            breaks: 0,
            agreed: Instant::ZERO,
            was_away: false,
            seen: None,
            last_reading: Instant::ZERO,
            stored_faith: None,
            stored_at: now,
            open_leap: None,
            boot: None,
            last_in_boot: None,
        }
    }

    /// Goes on from where the record ends.
    pub fn resume(&mut self, reading: Now) {
        (self.stored_faith, self.stored_at) = (Some(self.faith), self.now);
        if self.wall - reading.wall > TOLERANCE {
            self.faith = Faith::Doubted;
        }
        self.was_away = true;
        (self.wall, self.last_reading) = (reading.wall, reading.steady);
    }

    /// Returns how far the steady time has leapt, for the time that the app was closed in this boot.
    pub fn set_boot(&mut self, boot: u64) -> Duration {
        self.boot = Some(boot);
        let is_earlier = |it: &InBoot| it.boot == boot && it.reading.steady <= self.last_reading;
        let Some(last) = self.last_in_boot.take().filter(is_earlier) else { return Duration::ZERO };
        let proven = self.last_reading - last.reading.steady;
        let missed = leap(proven.saturating_sub(self.now - last.now));
        for at in [&mut self.now, &mut self.agreed, &mut self.stored_at] {
            *at += missed;
        }
        // A virtual machine that was paused has counted less than has passed.
        self.was_away = last.was_away || self.wall - (last.reading.wall + proven) > TOLERANCE;
        if last.reading.wall + proven - self.wall > TOLERANCE {
            self.faith = Faith::Doubted;
        }
        self.seen = None;
        missed
    }

    /// What to store for the next run.
    pub fn in_boot(&self) -> Option<InBoot> {
        let (reading, now, was_away) =
            (Now { wall: self.wall, steady: self.last_reading }, self.now, self.was_away);
        self.boot.map(|boot| InBoot { boot, reading, now, was_away }).or(self.last_in_boot)
    }

    /// This boot's number, and what the device's own steady clock reads.
    pub fn time_in_boot(&self, now: Instant) -> Option<(u64, Instant)> {
        Some((self.boot?, self.last_reading + (now - self.now)))
    }

    /// True once after each change of faith, which is worth a write of its own.
    pub fn take_news(&mut self) -> bool {
        self.stored_faith.replace(self.faith) != Some(self.faith)
    }

    pub fn stored_at(&self) -> Instant {
        self.stored_at
    }

    /// The next commit writes it.
    pub fn store(&mut self) {
        (self.stored_faith, self.stored_at) = (None, self.now);
    }

    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn wall(&self, now: Instant) -> Instant {
        self.wall + (now - self.now)
    }

    /// What the last gateway's wall clock reads by now, or less.
    pub fn gateways_wall(&self, now: Instant) -> Option<Instant> {
        self.witness.map(|(said, then)| said.unix + (now - then.steady))
    }

    /// The last gateway's run, and its uptime by now or less.
    pub fn gateways_uptime(&self, now: Instant) -> Option<(u64, Instant)> {
        self.witness.map(|(said, then)| (said.run, said.uptime + (now - then.steady)))
    }

    pub fn readings(&self, now: Instant) -> Readings {
        let device = self.wall(now);
        let gateway = self.gateways_wall(now).unwrap_or(device);
        Readings {
            steady: now,
            counted: Instant::ZERO + (now - Instant::ZERO).saturating_sub(self.guessed),
            device,
            gateway,
            breaks: self.breaks,
            may_both_be_slow: self.faith == Faith::Doubted && device - gateway > TOLERANCE,
            // While the link stands, a leap may yet prove to be a step.
            is_adrift: self.was_away && self.open_leap.is_none(),
            is_borne_out: self.faith == Faith::Confirmed,
            passed: self.passed,
        }
    }

    /// As they were when the last gateway spoke.
    pub fn witnessed_readings(&self) -> Readings {
        let then = self.witness.map_or(Now { wall: self.wall, steady: self.now }, |(_, then)| then);
        Readings { device: then.wall, ..self.readings(then.steady) }
    }

    /// True once after the readings have done anything but advance together.
    pub fn take_change(&mut self) -> bool {
        let Readings { is_adrift, is_borne_out, .. } = self.readings(self.now);
        self.seen.replace((is_adrift, is_borne_out)) != Some((is_adrift, is_borne_out))
    }

    /// True if the wall clock has been set, so that what it read before is of no use.
    pub fn read(&mut self, reading: Now, has_link: bool) -> bool {
        let elapsed = reading.steady - std::mem::replace(&mut self.last_reading, reading.steady);
        let expected = std::mem::replace(&mut self.wall, reading.wall) + elapsed;
        self.now += elapsed;
        self.agreed += elapsed;
        if !leap((expected - reading.wall).max(reading.wall - expected)).is_zero() {
            self.seen = None;
        }
        self.was_away |= reading.wall - expected > TOLERANCE;
        // A step back by just the lead that the clock had over the gateway's is a correction, and no part of any time
        // that passes. Any other may be a mistake that is undone later.
        if let Some((said, then)) = &mut self.witness {
            let corrected =
                Instant::ZERO + (then.wall - Instant::ZERO).saturating_sub(leap(expected - reading.wall));
            if agree(corrected, said.unix) {
                then.wall = corrected;
            }
        }
        if !has_link || expected - reading.wall > TOLERANCE {
            self.open_leap = None;
        } else if reading.wall - expected > TOLERANCE {
            self.open_leap = Some((self.now, reading.wall - expected));
        }
        // A clock that is right has no need to be set forward, so the device has slept.
        let has_slept = reading.wall > expected && self.faith == Faith::Confirmed && !has_link;
        if agree(expected, reading.wall) || has_slept {
            return false;
        }
        let is_right =
            self.witness.is_some_and(|(said, then)| agree(said.unix + (self.now - then.steady), self.wall));
        self.faith = if is_right { Faith::Confirmed } else { Faith::Doubted };
        true
    }

    /// A gateway drops the link of a device that sleeps. So a leap that the link has outlasted was a step, and no time.
    pub fn hear_packet(&mut self) {
        if let Some((_, step)) = self.open_leap.take_if(|(at, _)| *at + WAKING <= self.now)
            && let Some((_, then)) = &mut self.witness
        {
            then.wall += step;
            self.was_away = false;
            self.store();
        }
    }

    /// Returns how far the steady time has leapt, for the time that the app was closed or asleep, and whether the wall
    /// clock has proved to be set meanwhile. `passed` is a Unix time that is known to have passed.
    pub fn hear(&mut self, gateway: GatewayClock, passed: Instant) -> (Duration, bool) {
        self.open_leap = None;
        let (mut missed, mut was_set, mut may_be_set) = (Duration::ZERO, false, false);
        if let Some((said, then)) = self.witness {
            let (ours, ran) = (self.wall - then.wall, self.now - then.steady);
            if said.run == gateway.run {
                let proven = gateway.uptime - said.uptime;
                (missed, was_set) = (proven.saturating_sub(ran), !agree(then.wall + proven, self.wall));
                self.agreed += leap(missed);
            } else {
                missed = self.missed_by_walls((said, then), gateway);
                self.guessed += leap(missed);
                self.breaks = self.breaks.wrapping_add((self.was_away || !leap(missed).is_zero()).into());
                // A gateway's clock that has leapt as far may only have been slow, so it must also agree with ours.
                may_be_set = ours > ran + TOLERANCE;
            }
        }
        (self.was_away, self.seen) = (false, None);
        self.now += leap(missed);
        // The next gateway can bear that out again, and a full device must attach without a write.
        self.stored_at += leap(missed);
        if agree(gateway.unix, self.wall) {
            self.faith = Faith::Confirmed;
            self.agreed = self.agreed.max(gateway.unix.min(self.wall));
        } else if was_set || gateway.unix > self.wall {
            self.faith = Faith::Doubted;
        } else if may_be_set && self.faith == Faith::Confirmed {
            // A gateway that is behind has probably lost power. But that looks just the same as our clock set forward.
            self.faith = Faith::Unchecked;
        }
        self.witness = Some((gateway, Now { wall: self.wall, steady: self.now }));
        self.passed = passed;
        (leap(missed), was_set)
    }

    /// With no uptime to prove it, the time since the last witness is the lesser advance of the two wall clocks.
    fn missed_by_walls(&self, (said, then): (GatewayClock, Now), gateway: GatewayClock) -> Duration {
        // That one clock has gone back shows nothing about the other, which may have been slow.
        let elapsed = (self.wall - then.wall).min(gateway.unix - said.unix);
        let missed = elapsed.saturating_sub(self.now - then.steady);
        // Two clocks that were slow together and have been put right leap as if time had passed.
        let unix = self.wall.max(gateway.unix);
        let reached = [self.passed, self.agreed].into_iter().filter(|&at| at <= unix + TOLERANCE);
        reached.map(|at| unix - at).fold(missed, Duration::min)
    }
}

fn leap(difference: Duration) -> Duration {
    if difference < LEAST_LEAP { Duration::ZERO } else { difference }
}

fn agree(a: Instant, b: Instant) -> bool {
    (a - b).max(b - a) <= TOLERANCE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_that_a_gateway_bears_out_brings_no_write_nearer() {
        let at = |second| Instant::ZERO + Duration::from_secs(second);
        let mut clock = Clock::new(at(1000), at(1000));
        for second in [1000, 9000] {
            clock.resume(Now { wall: at(second), steady: at(0) });
            clock.hear(GatewayClock { unix: at(second), run: 1, uptime: at(second) }, at(0));
        }
        assert_eq!((clock.now(), clock.stored_at()), (at(9000), at(9000)));
    }
}
