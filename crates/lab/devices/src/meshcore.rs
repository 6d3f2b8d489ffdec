//! MeshCore's KISS modem, after `KissModem.cpp` in its firmware.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_kiss::framing::Frame;
use harbor_modem::Access;
use harbor_region::{ModemKind, Tuning};
use rand::RngExt;

use crate::device::{Ailment, Device, Stimulus, Surroundings, UNTUNED};

/// The firmware reads the radio's flags this often by itself, to sample the noise floor.
const NOISE_SAMPLE_EVERY: Duration = Duration::from_secs(2);
/// From a preamble's end to the header's, in quarters of a symbol.
const HEADER_QUARTERS: u32 = 49;

enum Sending {
    Idle,
    /// It sends anyway at that time.
    AwaitingClear(Bytes, Instant),
    /// After a bad draw.
    Sleeping(Bytes, Instant),
    Committed,
}

pub(crate) struct MeshCore {
    tuning: Tuning,
    tx_delay: Duration,
    access: Access,
    is_full_duplex: bool,
    sending: Sending,
    /// The radio restarts its oscillator after each frame, and can start none meanwhile.
    ready_at: Instant,
    /// When the header of the latest frame on the air is complete.
    header_at: Instant,
    /// The last look at the flags found a header. If the next finds none, it says "clear" whatever else it finds.
    has_seen_header: bool,
    noise_sample_at: Option<Instant>,
    is_never_clear: bool,
    stays_put: bool,
}

impl MeshCore {
    pub fn new() -> Self {
        Self {
            tuning: UNTUNED,
            tx_delay: Duration::from_millis(500),
            access: Access::DEFAULT,
            is_full_duplex: false,
            sending: Sending::Idle,
            ready_at: Instant::ZERO,
            header_at: Instant::ZERO,
            has_seen_header: false,
            noise_sample_at: None,
            is_never_clear: false,
            stays_put: false,
        }
    }

    /// As `CustomSX1262.h` reads the flags.
    fn is_receiving(&mut self, around: &Surroundings) -> bool {
        let has_preamble =
            !matches!(self.sending, Sending::Committed) && around.is_tuned(self.tuning) && !around.is_clear();
        let has_header = has_preamble && around.now >= self.header_at;
        let had_header = std::mem::replace(&mut self.has_seen_header, has_header);
        self.is_never_clear || has_header || has_preamble && !had_header
    }

    fn handle_sensed(&mut self, around: &mut Surroundings) {
        if !around.is_tuned(self.tuning) {
            return;
        }
        let quarters = 4 * u32::from(ModemKind::MeshCore.preamble_symbols(&self.tuning)) + HEADER_QUARTERS;
        let header_ends = self.tuning.symbol() * quarters / 4;
        self.header_at = around.now + header_ends.saturating_sub(around.sense(self.tuning));
        // A sample that has come due was taken in the gap before this frame.
        let first = around.now + NOISE_SAMPLE_EVERY.mul_f64(around.rng.random());
        let sample_at = self.noise_sample_at.get_or_insert(first);
        while *sample_at <= around.now {
            *sample_at += NOISE_SAMPLE_EVERY;
            self.has_seen_header = false;
        }
    }

    fn take(&mut self, Frame { command, data }: Frame, around: &mut Surroundings) {
        match (command, &data[..]) {
            (0x00, _) if !matches!(self.sending, Sending::Idle) => around.say(0x06, &[&[0xF1, 0x07]]),
            (0x00, _) if (1..=255).contains(&data.len()) => self.await_clear(data, around),
            (0x01, &[delay, ..]) => self.tx_delay = Access::from_kiss(0, delay).wait,
            (0x02, &[persistence, ..]) => self.access.persistence = persistence,
            (0x03, &[slot_time, ..]) => self.access = Access::from_kiss(self.access.persistence, slot_time),
            (0x05, &[duplex, ..]) => self.is_full_duplex = duplex != 0,
            (0x06, [_, ..]) => {
                let answer = self.answer(&data, around);
                around.say(0x06, &[&answer]);
            }
            _ => {}
        }
    }

    fn answer(&mut self, request: &[u8], around: &mut Surroundings) -> Vec<u8> {
        let tuning = self.tuning;
        match *request {
            [0x09, f0, f1, f2, f3, b0, b1, b2, b3, spreading_factor, coding_rate, ..] => {
                let [frequency_hz, bandwidth_hz] =
                    [[f0, f1, f2, f3], [b0, b1, b2, b3]].map(u32::from_le_bytes);
                self.tuning = Tuning { frequency_hz, bandwidth_hz, spreading_factor, coding_rate, ..tuning };
                if !self.stays_put {
                    around.move_to(self.tuning, tuning.power_dbm as i8);
                }
            }
            [0x0A, power_dbm, ..] => self.tuning.power_dbm = power_dbm,
            [0x0B, ..] => {
                let (frequency, bandwidth) =
                    (tuning.frequency_hz.to_le_bytes(), tuning.bandwidth_hz.to_le_bytes());
                return [&[0x8B][..], &frequency, &bandwidth, &[tuning.spreading_factor, tuning.coding_rate]]
                    .concat();
            }
            [0x0E, ..] => return vec![0x8E, self.is_receiving(around).into()],
            [0x0F, bytes, ..] => {
                let tuning = if around.is_tuned(tuning) {
                    tuning
                } else {
                    Tuning { bandwidth_hz: 62_500, ..Tuning::LAB }
                };
                let airtime = tuning.airtime(ModemKind::MeshCore.preamble_symbols(&tuning), bytes.into());
                return [&[0x8F][..], &(airtime.as_millis() as u32).to_le_bytes()].concat();
            }
            [0x16, ..] => return [&[0x96][..], b"Heltec V3"].concat(),
            [0x18, ..] => around.restarts = true,
            [0x09 | 0x0A | 0x0F, ..] => return vec![0xF1, 0x01],
            _ => return vec![0xF1, 0x05],
        }
        vec![0xF0]
    }

    fn await_clear(&mut self, frame: Bytes, around: &mut Surroundings) {
        self.sending = Sending::AwaitingClear(frame, around.now + around.profile.spec.airtime(255) * 3 / 2);
        self.contend(around);
    }

    fn contend(&mut self, around: &mut Surroundings) {
        // The firmware reads the flags only while it waits for a clear channel.
        let is_waiting = matches!(self.sending, Sending::AwaitingClear(..));
        let is_receiving = is_waiting && self.is_receiving(around) && !self.is_full_duplex;
        match std::mem::replace(&mut self.sending, Sending::Idle) {
            Sending::Sleeping(frame, until) if until <= around.now => self.await_clear(frame, around),
            Sending::AwaitingClear(frame, until) if !is_receiving || until <= around.now => {
                if is_receiving || self.is_full_duplex || around.rng.random::<u8>() <= self.access.persistence
                {
                    self.commit(frame, around);
                } else {
                    self.sending = Sending::Sleeping(frame, around.now + self.access.wait);
                }
            }
            unchanged => self.sending = unchanged,
        }
    }

    /// The profile's key-up runs from the host's question, and so includes the cable each way.
    fn commit(&mut self, frame: Bytes, around: &mut Surroundings) {
        let timing = around.profile.timing;
        let key_up = timing.key_up.fixed.saturating_sub(2 * timing.cable.fixed);
        let takes = (self.ready_at - around.now) + self.tx_delay + key_up;
        around.move_to(self.tuning, self.tuning.power_dbm as i8);
        around.send(frame, takes, around.is_tuned(self.tuning));
        self.sending = Sending::Committed;
    }
}

impl Device for MeshCore {
    fn handle(&mut self, stimulus: Stimulus, around: &mut Surroundings) {
        if matches!(stimulus, Stimulus::Left | Stimulus::Faded) {
            self.ready_at = around.now + around.profile.timing.clear.fixed;
        }
        match stimulus {
            Stimulus::Message(frame) => self.take(frame, around),
            Stimulus::Heard(frame, reception) if around.is_tuned(self.tuning) => {
                around.say(0x00, &[&frame]);
                around.say(
                    0x06,
                    &[&[0xF9, (reception.snr_db * 4.0) as i8 as u8, reception.rssi_dbm as i8 as u8]],
                );
            }
            Stimulus::Left => {
                self.sending = Sending::Idle;
                around.say(0x06, &[&[0xF8, 0x01]]);
            }
            Stimulus::Faded | Stimulus::Timer => self.contend(around),
            Stimulus::Sensed => self.handle_sensed(around),
            Stimulus::Ailment(Ailment::NeverClear) => self.is_never_clear = true,
            Stimulus::Ailment(Ailment::StaysPut) => self.stays_put = true,
            Stimulus::Heard(..) | Stimulus::Ailment(_) => {}
        }
    }

    fn deadline(&self) -> Option<Instant> {
        match self.sending {
            Sending::AwaitingClear(_, until) | Sending::Sleeping(_, until) => Some(until),
            Sending::Idle | Sending::Committed => None,
        }
    }
}
