//! An RNode.
//!
//! The firmware answers each setting with what it was told, and learns what the chip makes of it only
//! while the radio is on. One that was left in TNC mode starts with its own tuning, and takes up another
//! only when its radio is turned on. So the radio is turned off, tuned, turned on and then read back.
//!
//! It contends for the channel by its own rules, and never says that a frame has left: its READY command
//! only tells whether its queue has room.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Access, Dial, Estimate, Ledger, ModemCommand, ModemEvent, Reception, Spec, UNSEEN_WAIT};
use harbor_region::{Channel, Tuning};

use crate::departures::Departures;
use crate::framing::Frame;
use crate::host::{KissError, Outbox, Protocol};
use crate::pulse::{Pulse, Silent};
use crate::stragglers::Stragglers;

const DATA: u8 = 0x00;
const FREQUENCY: u8 = 0x01;
const BANDWIDTH: u8 = 0x02;
const POWER: u8 = 0x03;
const SPREADING_FACTOR: u8 = 0x04;
const CODING_RATE: u8 = 0x05;
const RADIO_STATE: u8 = 0x06;
const RSSI: u8 = 0x23;
const SNR: u8 = 0x24;
/// It begins with the share of the last 15 s for which the modem was sending.
const AIRTIME_STATISTICS: u8 = 0x25;
const RESET: u8 = 0x55;
const ERROR: u8 = 0x90;

const RADIO_OFF: u8 = 0x00;
const RADIO_ON: u8 = 0x01;
const ASK: u8 = 0xFF;
const RESET_KEY: u8 = 0xF8;
const RSSI_OFFSET_DB: f32 = 157.0;
/// The radio chip tunes in steps of about 61 Hz, and the firmware reports where it landed.
const TUNING_TOLERANCE_HZ: u32 = 100;
/// The firmware sends nothing while it takes the channel for busy, which noise can make it do for ever.
const MUTE: Duration = Duration::from_secs(90);
/// A frame that is taken to have left counts against the duty for only [`UNSEEN_WAIT`] longer. If it is still in the modem
/// shortly before then, a restart must throw it away.
const OVERDUE: Duration = UNSEEN_WAIT.saturating_sub(Duration::from_secs(5));

/// A slow board answers each repeated question, so no stage may be upset by a second answer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Stopping,
    Tuning,
    Starting,
    ReadingBack,
    Attached,
}

pub(crate) struct RNode {
    spec: Spec,
    tuning: Tuning,
    stage: Stage,
    pulse: Pulse,
    estimate: Estimate,
    /// Since when it has had frames, and neither heard any nor shown any airtime.
    unproven_since: Option<Instant>,
    departures: Departures,
    stragglers: Stragglers,
    rssi_dbm: f32,
    /// It comes just before its frame.
    reception: Option<Reception>,
}

impl RNode {
    pub fn new(now: Instant, channel: &Channel, tuning: Tuning) -> Self {
        let spec = Spec::of(channel);
        // The firmware reads nothing from its host during a burst.
        let longest_burst = spec.airtime(spec.most_bytes) * spec.frames_held() as u32;
        let (pulse, estimate) = (Pulse::new(now, longest_burst), Estimate::new(spec));
        Self {
            spec,
            tuning,
            stage: Stage::Stopping,
            pulse,
            estimate,
            unproven_since: None,
            departures: Departures::default(),
            stragglers: Stragglers::new(Ledger::grace(channel)),
            rssi_dbm: 0.0,
            reception: None,
        }
    }

    /// Each one's command, name, value and width in bytes.
    fn settings(&self) -> [(u8, &'static str, u32, usize); 5] {
        let tuning = self.tuning;
        [
            (FREQUENCY, "frequency_hz", tuning.frequency_hz, 4),
            (BANDWIDTH, "bandwidth_hz", tuning.bandwidth_hz, 4),
            (POWER, "power_dbm", tuning.power_dbm.into(), 1),
            (SPREADING_FACTOR, "spreading_factor", tuning.spreading_factor.into(), 1),
            (CODING_RATE, "coding_rate", tuning.coding_rate.into(), 1),
        ]
    }

    fn tune(&self, out: &mut Outbox) {
        for (command, _, value, bytes) in self.settings() {
            out.write(command, &[&value.to_be_bytes()[4 - bytes..]]);
        }
        out.write(RADIO_STATE, &[&[RADIO_ON]]);
    }

    fn read_back(&self, out: &mut Outbox) {
        for (command, _, _, bytes) in self.settings() {
            out.write(command, &[if bytes == 1 { &[ASK] } else { &[0; 4] }]);
        }
    }

    fn handle_radio_state(&mut self, is_on: bool, out: &mut Outbox) -> Result<(), KissError> {
        match (self.stage, is_on) {
            (Stage::Stopping, true) => out.write(RADIO_STATE, &[&[RADIO_OFF]]),
            (Stage::Stopping, false) => {
                self.tune(out);
                self.stage = Stage::Tuning;
            }
            (Stage::Starting, true) => {
                self.read_back(out);
                self.stage = Stage::ReadingBack;
            }
            (Stage::Tuning, _) | (_, true) => {}
            (_, false) => return Err(KissError::RadioOff),
        }
        Ok(())
    }

    /// The last of the settings has been answered.
    fn handle_settings(&mut self, now: Instant, out: &mut Outbox) {
        match self.stage {
            Stage::Stopping | Stage::Starting => {}
            Stage::Tuning => self.stage = Stage::Starting,
            Stage::ReadingBack | Stage::Attached => {
                out.events.extend((self.stage != Stage::Attached).then_some(ModemEvent::Attached));
                self.stage = Stage::Attached;
                self.pulse.handle_answer(now);
            }
        }
    }

    fn check_setting(&self, frame: &Frame) -> Result<(), KissError> {
        let used = frame.data.iter().fold(0u32, |value, &byte| value << 8 | u32::from(byte));
        let tolerance = if frame.command == FREQUENCY { TUNING_TOLERANCE_HZ } else { 0 };
        match self.settings().into_iter().find(|setting| setting.0 == frame.command) {
            Some((_, setting, wanted, _)) if wanted.abs_diff(used) > tolerance => {
                Err(KissError::Setting { setting, wanted, used })
            }
            _ => Ok(()),
        }
    }
}

fn reset(out: &mut Outbox) {
    out.write(RESET, &[&[RESET_KEY]]);
}

fn restart(out: &mut Outbox, cause: KissError) -> KissError {
    reset(out);
    cause
}

impl Protocol for RNode {
    fn handle_command(&mut self, now: Instant, command: ModemCommand, out: &mut Outbox) {
        // It would read KISS's settings for contention as its bandwidth and its power.
        let ModemCommand::Transmit(frame) = command else { return out.events.extend(command.refusal()) };
        out.write(DATA, &[&frame]);
        self.estimate.handle_given(now, frame.len(), Access::DEFAULT);
        self.unproven_since.get_or_insert(now);
        self.departures.handle_given(now);
        self.stragglers.handle_given(now, self.spec.airtime(frame.len()));
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame, out: &mut Outbox) -> Result<(), KissError> {
        match (frame.command, &frame.data[..]) {
            (RADIO_STATE, state) => self.handle_radio_state(state == [RADIO_ON], out)?,
            (ERROR, &[code, ..]) => return Err(KissError::Reported(code)),
            // Opening the port again would only restart the board again.
            (RESET, _) if self.stage != Stage::Attached => self.stage = Stage::Stopping,
            (DATA, _) if self.stage != Stage::Attached => {}
            (RESET, _) => return Err(KissError::Restarted),
            (DATA, [_, ..]) => {
                self.unproven_since = self.unproven_since.map(|_| now);
                self.estimate.handle_heard(frame.data.len());
                out.events.push_back(ModemEvent::Heard(frame.data, self.reception.take()));
            }
            (RSSI, &[rssi]) => self.rssi_dbm = f32::from(rssi) - RSSI_OFFSET_DB,
            (SNR, &[snr]) => {
                self.reception = Some(Reception {
                    rssi_dbm: self.rssi_dbm,
                    snr_db: f32::from(snr as i8) / 4.0,
                    dial: Dial::HOME,
                })
            }
            (AIRTIME_STATISTICS, [0, 0, ..])
                if self.unproven_since.is_some_and(|since| since + MUTE <= now)
                    || self.departures.presumed_since().is_some_and(|since| since + OVERDUE <= now) =>
            {
                return Err(restart(out, KissError::Mute));
            }
            (AIRTIME_STATISTICS, &[high, low, ..]) => {
                self.unproven_since.take_if(|_| [high, low] != [0, 0]);
                let sent = self.departures.handle_airtime(now, u16::from_be_bytes([high, low]));
                out.has_sent |= !sent.is_zero();
                let late = self.stragglers.handle_sent(now, sent);
                out.events.extend((!late.is_zero()).then_some(ModemEvent::SentLate(late)));
            }
            // In TNC mode it announces its own tuning.
            _ if self.stage == Stage::Stopping => {}
            (CODING_RATE, _) => {
                self.check_setting(&frame)?;
                self.handle_settings(now, out);
            }
            _ => self.check_setting(&frame)?,
        }
        Ok(())
    }

    fn drive(&mut self, now: Instant, out: &mut Outbox) -> Result<(), KissError> {
        while self.estimate.poll_left(now) {
            out.events.push_back(ModemEvent::Left);
            self.departures.presume_left(now);
        }
        match (self.pulse.poll(now), self.stage) {
            (Ok(false), _) => {}
            (Ok(true), Stage::Stopping) => out.write(RADIO_STATE, &[&[ASK]]),
            (Ok(true), Stage::Tuning | Stage::Starting) => self.tune(out),
            (Ok(true), Stage::ReadingBack | Stage::Attached) => {
                out.write(RADIO_STATE, &[&[ASK]]);
                self.read_back(out);
            }
            (Err(Silent), Stage::Attached) => return Err(restart(out, KissError::Hung)),
            (Err(Silent), _) => return Err(KissError::Absent("RNode firmware")),
        }
        Ok(())
    }

    fn restart(&self, out: &mut Outbox) {
        reset(out);
    }

    fn deadline(&self) -> Option<Instant> {
        Some(self.estimate.deadline().map_or(self.pulse.due, |left| left.min(self.pulse.due)))
    }
}
