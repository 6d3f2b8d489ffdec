//! MeshCore's KISS modem.
//!
//! The firmware holds one frame, and left to itself waits half a second without sensing. So its own
//! contention is turned off. The host counts the wait, asks whether the channel is busy, and only then
//! hands the frame over. The firmware tells of a frame that it can't decode only when it is asked.
//!
//! Once the firmware has seen a frame's header, it next answers "clear" even if another frame has
//! begun. So after any sign of a frame the host asks twice, and believes only the second answer.
//!
//! To retune, it sets the radio and reads that back. The firmware writes the chip without leaving reception, and no board
//! was tried, so `harbor radio test` checks that a board then hears on its new tuning.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_modem::{Dial, Hold, ModemCommand, ModemEvent, ReceiverFault, Reception, Spec};
use harbor_region::{Channel, Tuning};

use crate::amplifier;
use crate::framing::Frame;
use crate::host::{KissError, Outbox, Protocol};
use crate::pulse::{Pulse, Silent};

const DATA: u8 = 0x00;
const TX_DELAY: u8 = 0x01;
const PERSISTENCE: u8 = 0x02;
const FULL_DUPLEX: u8 = 0x05;
const HARDWARE: u8 = 0x06;

// What follows `HARDWARE`. An answer has its question's code with the top bit set.
const SET_RADIO: u8 = 0x09;
const SET_POWER: u8 = 0x0A;
const GET_RADIO: u8 = 0x0B;
const IS_BUSY: u8 = 0x0E;
const GET_AIRTIME: u8 = 0x0F;
const GET_NAME: u8 = 0x16;
const REBOOT: u8 = 0x18;
const RADIO: u8 = GET_RADIO | 0x80;
const BUSY: u8 = IS_BUSY | 0x80;
const AIRTIME: u8 = GET_AIRTIME | 0x80;
const NAME: u8 = GET_NAME | 0x80;
const ERROR: u8 = 0xF1;
const TX_DONE: u8 = 0xF8;
const SIGNAL: u8 = 0xF9;

/// The firmware also reports this when its own output is backed up.
const ERROR_BUSY: u8 = 0x07;
/// An answer that takes this long was lost.
const LOST_ANSWER: Duration = Duration::from_millis(250);
/// How much later than the firmware's own time-outs its report of a frame may come.
const REPORT_GRACE: Duration = Duration::from_secs(2);
/// A board that restarts forgets its tuning, so a frame is sent only this soon after a read-back.
const TUNING_TRUSTED: Duration = Duration::from_secs(1);
/// The report of a frame's signal follows that frame at once, unless it has been turned off.
const SIGNAL_PATIENCE: Duration = Duration::from_millis(3);

pub(crate) struct MeshCore {
    channel: Channel,
    /// The next two are those of this dial, or of the one that it is moving to.
    dial: Dial,
    spec: Spec,
    tuning: Tuning,
    /// Until the modem has confirmed it: the dial that it is moving to, and when it was last told.
    moving: Option<(Dial, Instant)>,
    /// What to ask of the chip for full power at home and aside, once the board's name is known.
    chip_dbm: Option<[i8; 2]>,
    /// A frame whose signal has yet to be told, and until when that is awaited.
    heard: Option<(Bytes, Instant)>,
    is_attached: bool,
    pulse: Pulse,
    /// When the tuning was last asked for.
    checked_at: Instant,
    hold: Hold,
    /// When the channel's state was last asked for or learnt, and how many answers are awaited.
    sensed_at: Instant,
    answers_due: u8,
    /// The firmware may still remember a header.
    is_sense_stale: bool,
    /// While the modem has a frame: when it must have reported it.
    sending_until: Option<Instant>,
}

impl MeshCore {
    pub fn new(now: Instant, channel: &Channel, tuning: Tuning, seed: u64) -> Self {
        let spec = Spec::of(channel);
        Self {
            channel: channel.clone(),
            dial: Dial::HOME,
            spec,
            tuning,
            moving: None,
            chip_dbm: None,
            heard: None,
            is_attached: false,
            pulse: Pulse::new(now, Duration::ZERO),
            checked_at: now,
            hold: Hold::new(now, &spec, seed),
            sensed_at: now,
            answers_due: 0,
            is_sense_stale: false,
            sending_until: None,
        }
    }

    fn set_up(&mut self, out: &mut Outbox) {
        for (command, value) in [(TX_DELAY, 0), (PERSISTENCE, u8::MAX), (FULL_DUPLEX, 0)] {
            out.write(command, &[&[value]]);
        }
        self.set_radio(out);
        out.write(HARDWARE, &[&[GET_NAME]]);
        self.chip_dbm = None;
    }

    fn set_radio(&self, out: &mut Outbox) {
        let Tuning { frequency_hz, bandwidth_hz, spreading_factor, coding_rate, .. } = self.tuning;
        let (frequency, bandwidth) = (frequency_hz.to_le_bytes(), bandwidth_hz.to_le_bytes());
        out.write(HARDWARE, &[&[SET_RADIO], &frequency, &bandwidth, &[spreading_factor, coding_rate]]);
    }

    /// One move at a time, so that each answer can be told from an earlier one. It is repeated if its answer is lost.
    fn retune(&mut self, now: Instant, out: &mut Outbox) {
        let dial = match self.moving {
            Some((dial, told_at)) => (told_at + LOST_ANSWER <= now).then_some(dial),
            None if self.is_attached && self.sending_until.is_none() => self.hold.poll_retune(now),
            None => None,
        };
        let Some((dial, full_dbm)) = dial.zip(self.chip_dbm) else { return };
        self.tuning = dial.tuning(&self.channel).unwrap_or(self.tuning);
        (self.spec, self.moving, self.answers_due) = (self.spec.at(dial), Some((dial, now)), 0);
        let dbm = i16::from(full_dbm[usize::from(dial.side > 0)]) - i16::from(dial.softer_db);
        // Otherwise the firmware itself would wait for a clear channel.
        out.write(FULL_DUPLEX, &[&[(dial.side > 0).into()]]);
        out.write(HARDWARE, &[&[SET_POWER, dbm.max(amplifier::LEAST_CHIP_DBM) as u8]]);
        self.set_radio(out);
        self.ask_tuning(now, out);
    }

    fn handle_moved(&mut self, now: Instant) {
        if let Some((dial, _)) = self.moving.take() {
            (self.dial, self.is_sense_stale) = (dial, true);
            self.hold.set_clear(now);
        }
    }

    fn pass_on_heard(&mut self, reception: Option<Reception>, out: &mut Outbox) {
        out.events.extend(self.heard.take().map(|(frame, _)| ModemEvent::Heard(frame, reception)));
    }

    fn check_radio(&self, answer: [u8; 10]) -> Result<(), KissError> {
        let [f0, f1, f2, f3, b0, b1, b2, b3, spreading_factor, coding_rate] = answer;
        let settings = [
            ("frequency_hz", self.tuning.frequency_hz, u32::from_le_bytes([f0, f1, f2, f3])),
            ("bandwidth_hz", self.tuning.bandwidth_hz, u32::from_le_bytes([b0, b1, b2, b3])),
            ("spreading_factor", self.tuning.spreading_factor.into(), spreading_factor.into()),
            ("coding_rate", self.tuning.coding_rate.into(), coding_rate.into()),
        ];
        match settings.into_iter().find(|(_, wanted, used)| wanted != used) {
            None => Ok(()),
            Some((_, _, 0)) => Err(KissError::Restarted),
            Some((setting, wanted, used)) => Err(KissError::Setting { setting, wanted, used }),
        }
    }

    /// The tuning that it reads back is only an echo, but its airtime comes from the radio's driver.
    fn check_airtime(&self, used: u32) -> Result<(), KissError> {
        let wanted = self.spec.airtime(self.spec.most_bytes).as_millis() as u32;
        if used.abs_diff(wanted) > 1 + wanted / 100 {
            return Err(KissError::Setting { setting: "a full frame's airtime in ms", wanted, used });
        }
        Ok(())
    }

    /// A message of so many bytes has told of a frame's end. Every member's wait starts at the same
    /// time after that end, and early by the time that its question takes to reach the modem.
    fn handle_end(&mut self, now: Instant, bytes: usize) {
        let timing = self.spec.timing;
        if self.sending_until.is_none() {
            self.hold.set_clear(
                now + timing.clear.fixed.saturating_sub(timing.cable.least(bytes) + timing.cable.fixed),
            );
            self.sensed_at = now;
        }
    }

    fn handle_sensed(&mut self, now: Instant, is_busy: bool, out: &mut Outbox) {
        let is_last = self.answers_due == 1;
        self.answers_due = self.answers_due.saturating_sub(1);
        self.is_sense_stale |= is_busy;
        if !is_last || is_busy && self.hold.sense_busy(now) {
            return;
        }
        if self.hold.is_busy() {
            // If the frame was decoded, its report follows and sets the time exactly.
            self.hold.set_clear(now);
        } else if let Some(frame) = self.hold.release(self.sensed_at) {
            out.write(DATA, &[&frame]);
            out.events.extend(self.hold.is_watched.then_some(ModemEvent::Sending));
            self.sending_until = Some(now + 3 * self.spec.airtime(u8::MAX.into()) + REPORT_GRACE);
        }
    }

    /// During a wait it asks often enough to miss no frame, and during a frame in every slot.
    fn ask_at(&self) -> Option<Instant> {
        if self.hold.is_empty() || self.sending_until.is_some() || self.moving.is_some() {
            return None;
        }
        Some(match self.hold.due() {
            _ if self.answers_due > 0 => self.sensed_at + LOST_ANSWER,
            Some(due) => due
                .min(self.sensed_at + (self.spec.airtime(1) - self.spec.slot.min(self.spec.airtime(1) / 2))),
            None => self.sensed_at + self.spec.slot,
        })
    }

    fn ask_tuning(&mut self, now: Instant, out: &mut Outbox) {
        out.write(HARDWARE, &[&[GET_RADIO]]);
        self.checked_at = now;
    }
}

fn restart(out: &mut Outbox, cause: KissError) -> KissError {
    out.write(HARDWARE, &[&[REBOOT]]);
    cause
}

impl Protocol for MeshCore {
    fn handle_command(&mut self, now: Instant, command: ModemCommand, out: &mut Outbox) {
        out.events.extend(self.hold.handle(now, command));
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame, out: &mut Outbox) -> Result<(), KissError> {
        let reception = match (frame.command, &frame.data[..]) {
            (HARDWARE, &[SIGNAL, snr, rssi]) => Some(Reception {
                rssi_dbm: (rssi as i8).into(),
                snr_db: f32::from(snr as i8) / 4.0,
                dial: self.dial,
            }),
            _ => None,
        };
        self.pass_on_heard(reception, out);
        match (frame.command, &frame.data[..]) {
            (DATA, [_, ..]) if self.is_attached => {
                self.is_sense_stale = true;
                self.hold.handle_heard();
                self.handle_end(now, frame.data.len() + 3);
                self.heard = Some((frame.data, now + SIGNAL_PATIENCE));
            }
            (HARDWARE, [RADIO, answer @ ..]) => {
                let Ok(answer) = answer.try_into() else { return Ok(()) };
                match self.check_radio(answer) {
                    // It started in the middle of the setup, which is sent again.
                    Err(KissError::Restarted) if !self.is_attached => {}
                    // It answers a question from before the move.
                    Err(KissError::Setting { .. }) if self.moving.is_some() => {}
                    Err(error) => return Err(error),
                    Ok(()) if self.is_attached => {
                        self.pulse.handle_answer(now);
                        self.handle_moved(now);
                    }
                    Ok(()) => out.write(HARDWARE, &[&[GET_AIRTIME, self.spec.most_bytes as u8]]),
                }
            }
            (HARDWARE, [NAME, name @ ..]) if self.dial == Dial::HOME && self.moving.is_none() => {
                let [home, side] = [0, 1].map(|side| {
                    let power_dbm = self.channel.tuning_on(side).unwrap_or(self.tuning).power_dbm;
                    amplifier::chip_dbm(&String::from_utf8_lossy(name), power_dbm)
                });
                let chip_dbm = self.chip_dbm.insert([home?, side?]);
                out.write(HARDWARE, &[&[SET_POWER, chip_dbm[0] as u8]]);
            }
            (HARDWARE, &[AIRTIME, a, b, c, d]) if self.chip_dbm.is_some() && !self.is_attached => {
                self.check_airtime(u32::from_le_bytes([a, b, c, d]))?;
                self.pulse.handle_answer(now);
                self.is_attached = true;
                out.events.push_back(ModemEvent::Attached);
            }
            (HARDWARE, &[BUSY, busy]) => self.handle_sensed(now, busy != 0, out),
            (HARDWARE, &[TX_DONE, succeeded]) if self.sending_until.is_some() => {
                if succeeded == 0 {
                    return Err(restart(out, KissError::TransmitFailed));
                }
                (self.sending_until, out.has_sent) = (None, true);
                self.handle_end(now, frame.data.len() + 3);
                out.events.push_back(ModemEvent::Left);
            }
            (HARDWARE, &[ERROR, code]) if code != ERROR_BUSY => return Err(KissError::Reported(code)),
            _ => {}
        }
        Ok(())
    }

    fn drive(&mut self, now: Instant, out: &mut Outbox) -> Result<(), KissError> {
        match self.pulse.poll(now) {
            Ok(false) => {}
            Ok(true) => {
                if !self.is_attached {
                    self.set_up(out);
                }
                self.ask_tuning(now, out);
            }
            Err(Silent) if self.is_attached => return Err(restart(out, KissError::Hung)),
            Err(Silent) => return Err(KissError::Absent("MeshCore's KISS modem firmware")),
        }
        if self.sending_until.is_some_and(|until| until <= now) {
            return Err(restart(out, KissError::Mute));
        }
        if self.sending_until.is_none() && self.hold.has_sent_blind() {
            return Err(restart(out, KissError::Receiver(ReceiverFault::NeverClear)));
        }
        if self.heard.as_ref().is_some_and(|(_, until)| *until <= now) {
            self.pass_on_heard(None, out);
        }
        self.retune(now, out);
        if self.ask_at().is_some_and(|at| at <= now) {
            if self.checked_at + TUNING_TRUSTED <= now {
                self.ask_tuning(now, out);
            }
            (self.sensed_at, self.answers_due) =
                (now, 1 + u8::from(std::mem::take(&mut self.is_sense_stale)));
            (0..self.answers_due).for_each(|_| out.write(HARDWARE, &[&[IS_BUSY]]));
        }
        Ok(())
    }

    fn restart(&self, out: &mut Outbox) {
        out.write(HARDWARE, &[&[REBOOT]]);
    }

    fn deadline(&self) -> Option<Instant> {
        let (moved, heard) = (self.moving.map(|it| it.1 + LOST_ANSWER), self.heard.as_ref().map(|it| it.1));
        [Some(self.pulse.due), self.sending_until, self.ask_at(), moved, heard].into_iter().flatten().min()
    }
}
