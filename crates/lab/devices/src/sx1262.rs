//! An SX1262: its SPI commands, modes, flags and interrupt line.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_kiss::framing::Frame;
use harbor_modem::Reception;
use harbor_region::{ModemKind, Tuning};
use harbor_sx1262::remote;

use crate::device::{Ailment, Device, RECEPTION, Stimulus, Surroundings, UNTUNED};

const TX_DONE: u16 = 0x01;
const RX_DONE: u16 = 0x02;
const PREAMBLE: u16 = 0x04;
const HEADER_VALID: u16 = 0x10;
const CRC_ERROR: u16 = 0x40;
const CAD_DONE: u16 = 0x80;
const CAD_DETECTED: u16 = 0x100;
const SYNC_WORD: [(u16, u8); 2] = [(0x0740, 0x14), (0x0741, 0x24)];
/// A register and its bit that must be set to hear the usual IQ. RNode's firmware says that each
/// SetPacketParams undoes it.
const USUAL_IQ: (u16, u8) = (0x0736, 0x04);
/// Sooner than a header would follow a preamble.
const NOISE_EVERY: Duration = Duration::from_millis(30);
const FREQUENCY_STEP_HZ: f64 = 32e6 / (1 << 25) as f64;

/// As the status byte has it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Sleep = 0x00,
    Standby = 0x20,
    Rx = 0x50,
    Tx = 0x60,
}

pub(crate) struct Sx1262 {
    mode: Mode,
    is_lora: bool,
    tuning: Tuning,
    is_low_rate: bool,
    power_dbm: i8,
    reception: Reception,
    /// The preamble's symbols, the header's kind, the length, the CRC and the IQ.
    packet: (u16, u8, u8, u8, u8),
    registers: BTreeMap<u16, u8>,
    buffer: [u8; 256],
    tx_base: u8,
    /// The length and offset of the last frame heard. Each follows the one before in the buffer.
    received: (u8, u8),
    flags: u16,
    enabled: u16,
    on_dio1: u16,
    /// It has flagged a preamble, and not yet the end of that frame.
    is_locked: bool,
    header_at: Option<Instant>,
    /// The flags that a frame's end is about to raise.
    ending: Option<(Instant, u16)>,
    has_low_gain: bool,
    /// When noise next raises the preamble flag.
    noise_at: Option<Instant>,
}

impl Sx1262 {
    pub fn new() -> Self {
        Self {
            mode: Mode::Standby,
            is_lora: false,
            tuning: UNTUNED,
            is_low_rate: false,
            power_dbm: 0,
            reception: RECEPTION,
            packet: (0, 0, 0, 0, 0),
            registers: (0x0320..).zip(*b"SX1261 V2D 2D02").chain(SYNC_WORD).collect(),
            buffer: [0; 256],
            tx_base: 0,
            received: (0, 0),
            flags: 0,
            enabled: 0,
            on_dio1: 0,
            is_locked: false,
            header_at: None,
            ending: None,
            has_low_gain: false,
            noise_at: None,
        }
    }

    fn is_tuned(&self, around: &Surroundings) -> bool {
        let (preamble, header, _, crc, iq) = self.packet;
        self.is_lora
            && around.is_tuned(self.tuning)
            && self.is_low_rate == self.tuning.is_low_rate()
            && (preamble, header, crc, iq) == (ModemKind::Sx1262.preamble_symbols(&self.tuning), 0, 1, 0)
            && SYNC_WORD.iter().all(|(address, value)| self.registers.get(address) == Some(value))
    }

    fn can_hear(&self, around: &Surroundings) -> bool {
        let has_usual_iq = self.registers.get(&USUAL_IQ.0).is_some_and(|value| value & USUAL_IQ.1 != 0);
        self.mode == Mode::Rx && self.is_tuned(around) && has_usual_iq && !self.has_low_gain
    }

    fn raise(&mut self, flags: u16, around: &mut Surroundings) {
        let was_high = self.flags & self.on_dio1 != 0;
        self.flags |= flags & self.enabled;
        if !was_high && self.flags & self.on_dio1 != 0 {
            around.say(remote::INTERRUPT, &[]);
        }
    }

    fn set_mode(&mut self, mode: Mode) {
        (self.mode, self.is_locked, self.header_at, self.ending) = (mode, false, None, None);
    }

    /// The chip answers with its status until it has data to give.
    fn read(&mut self, command: &[u8], around: &mut Surroundings) -> Vec<u8> {
        if self.header_at.take_if(|at| *at <= around.now).is_some() {
            self.raise(HEADER_VALID, around);
        }
        let (status_bytes, data) = match *command {
            [0x11, ..] => (2, vec![self.is_lora.into()]),
            [0x12, ..] => (2, self.flags.to_be_bytes().to_vec()),
            [0x13, ..] => (2, vec![self.received.0, self.received.1]),
            [0x14, ..] => {
                (2, vec![(self.reception.rssi_dbm * -2.0) as u8, (self.reception.snr_db * 4.0) as i8 as u8])
            }
            [0x1D, high, low, ..] => {
                let addresses = (u16::from_be_bytes([high, low])..=u16::MAX).take(command.len());
                (4, addresses.map(|address| self.registers.get(&address).copied().unwrap_or(0)).collect())
            }
            [0x1E, offset, ..] => (3, self.in_buffer(offset, command.len())),
            _ => (2, Vec::new()),
        };
        let answer =
            std::iter::repeat_n(self.mode as u8, status_bytes).chain(data).chain(std::iter::repeat(0));
        answer.take(command.len()).collect()
    }

    fn write(&mut self, command: &[u8], around: &mut Surroundings) {
        match *command {
            _ if self.mode == Mode::Sleep => self.set_mode(Mode::Standby),
            [0x02, high, low] => {
                let kept = std::mem::take(&mut self.flags) & !u16::from_be_bytes([high, low]);
                self.raise(kept, around);
            }
            [0x08, a, b, c, d, _, _, _, _] => {
                [self.enabled, self.on_dio1] = [[a, b], [c, d]].map(u16::from_be_bytes)
            }
            [0x0D, high, low, ref values @ ..] => self
                .registers
                .extend((u16::from_be_bytes([high, low])..=u16::MAX).zip(values.iter().copied())),
            [0x0E, offset, ref bytes @ ..] => self.fill_buffer(offset, bytes),
            _ if self.mode == Mode::Tx => {}
            [0x80, _] => self.set_mode(Mode::Standby),
            [0x82, 0xFF, 0xFF, 0xFF] => {
                around.move_to(self.tuning, self.power_dbm);
                self.set_mode(Mode::Rx);
            }
            [0x83, _, _, _] => {
                let frame = Bytes::from(self.in_buffer(self.tx_base, self.packet.2.into()));
                let key_up = around.draw(around.profile.timing.key_up, frame.len());
                around.move_to(self.tuning, self.power_dbm);
                around.send(frame, key_up, self.is_tuned(around));
                self.set_mode(Mode::Tx);
            }
            [0xC5] if self.mode == Mode::Standby => {
                let has_found = around.air.scan(around.now, around.member) && !self.has_low_gain;
                let flags = if has_found { CAD_DONE | CAD_DETECTED } else { CAD_DONE };
                self.ending = Some((around.now + around.sense(self.tuning) / 2, flags));
            }
            [0x84, 0x04] if self.mode == Mode::Standby => {
                self.has_low_gain = false;
                self.set_mode(Mode::Sleep);
            }
            // A frequency or a rate is taken only in standby.
            [0x86 | 0x8B, ..] if self.mode == Mode::Rx => {}
            [0x8E, dbm, _] => self.power_dbm = dbm as i8,
            [0x86, a, b, c, d] => {
                let hz = f64::from(u32::from_be_bytes([a, b, c, d])) * FREQUENCY_STEP_HZ;
                let mut planned = (0..).map_while(|side| Some(around.channel.tuning_on(side)?.frequency_hz));
                let near = planned.find(|&channel| (f64::from(channel) - hz).abs() < FREQUENCY_STEP_HZ);
                self.tuning.frequency_hz = near.unwrap_or(hz as u32);
            }
            [0x8A, kind] => self.is_lora = kind == 0x01,
            [0x8B, spreading_factor, code, rate, low_rate] => {
                let width = Tuning::BANDWIDTHS_HZ.iter().find(|width| width.1 == code);
                let (bandwidth_hz, coding_rate) = (width.map_or(0, |width| width.0), rate.wrapping_add(4));
                self.tuning = Tuning { spreading_factor, bandwidth_hz, coding_rate, ..self.tuning };
                self.is_low_rate = low_rate == 1;
            }
            [0x8C, high, low, header, length, crc, iq] => {
                self.packet = (u16::from_be_bytes([high, low]), header, length, crc, iq);
                *self.registers.entry(USUAL_IQ.0).or_default() &= !USUAL_IQ.1;
            }
            [0x8F, tx_base, rx_base] => (self.tx_base, self.received) = (tx_base, (0, rx_base)),
            _ => {}
        }
    }

    fn in_buffer(&self, offset: u8, bytes: usize) -> Vec<u8> {
        self.buffer.iter().cycle().skip(offset.into()).take(bytes).copied().collect()
    }

    fn fill_buffer(&mut self, offset: u8, bytes: &[u8]) {
        (usize::from(offset)..).zip(bytes).for_each(|(place, &byte)| self.buffer[place % 256] = byte);
    }

    /// The socket stands in for SPI, and takes no time for each byte. So the time to read a frame
    /// out is added here, for every member alike.
    fn end(&mut self, flags: u16, around: &mut Surroundings) {
        let (timing, bytes) = (around.profile.timing, around.air.last_frame_bytes());
        let at = around.now + around.draw(timing.clear, 0) + timing.cable.each_byte * bytes as u32;
        (self.is_locked, self.header_at, self.ending) = (false, None, Some((at, flags)));
    }
}

impl Device for Sx1262 {
    fn handle(&mut self, stimulus: Stimulus, around: &mut Surroundings) {
        match stimulus {
            Stimulus::Message(Frame { command: remote::RESET, .. }) => around.restarts = true,
            Stimulus::Message(Frame { command: remote::WRITE, data }) => self.write(&data, around),
            Stimulus::Message(Frame { data, .. }) => {
                let answer = self.read(&data, around);
                around.say(remote::TRANSFER, &[&answer]);
            }
            Stimulus::Sensed if self.can_hear(around) => {
                if let Some((_, flags)) = self.ending.take() {
                    self.raise(flags, around);
                }
                let header_ends = self.tuning.symbol() * (4 * u32::from(self.packet.0) + 49) / 4;
                let header_at = around.now + header_ends.saturating_sub(around.sense(self.tuning));
                (self.is_locked, self.header_at) = (true, Some(header_at));
                self.raise(PREAMBLE, around);
            }
            Stimulus::Heard(frame, reception) if self.is_locked => {
                self.reception = reception;
                self.received = (frame.len() as u8, self.received.1.wrapping_add(self.received.0));
                self.fill_buffer(self.received.1, &frame);
                self.end(HEADER_VALID | RX_DONE, around);
            }
            // The profile has a modem sense frames that overlap until the last has ended.
            Stimulus::Faded if self.is_locked && around.is_clear() => self.end(RX_DONE | CRC_ERROR, around),
            Stimulus::Left => self.end(TX_DONE, around),
            Stimulus::Ailment(Ailment::LowGain) => self.has_low_gain = true,
            Stimulus::Ailment(Ailment::NeverClear) => self.noise_at = Some(around.now),
            Stimulus::Timer if self.noise_at.is_some_and(|at| at <= around.now) => {
                self.noise_at = Some(around.now + NOISE_EVERY);
                if self.mode == Mode::Rx {
                    self.raise(PREAMBLE, around);
                }
            }
            Stimulus::Timer => {
                let Some((_, flags)) = self.ending.take() else { return };
                if flags == TX_DONE {
                    self.set_mode(Mode::Standby);
                }
                self.raise(flags, around);
            }
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.ending.map(|(at, _)| at).into_iter().chain(self.noise_at).min()
    }
}
