//! Bringing the chip from reset to listening, and checking that it still is.

use std::ops::RangeInclusive;
use std::time::Duration;

use harbor_region::{ModemKind, Tuning, Wiring};

use crate::chip::{Chip, IQ_REGISTER, SET_STANDBY, irq, ticks};
use crate::{Board, ChipError};

const CLEAR_DEVICE_ERRORS: u8 = 0x07;
const SET_DIO_IRQ_PARAMS: u8 = 0x08;
const GET_PACKET_TYPE: u8 = 0x11;
const GET_DEVICE_ERRORS: u8 = 0x17;
const SET_SLEEP: u8 = 0x84;
const SET_RF_FREQUENCY: u8 = 0x86;
const CALIBRATE: u8 = 0x89;
const SET_PACKET_TYPE: u8 = 0x8A;
const SET_MODULATION_PARAMS: u8 = 0x8B;
const SET_TX_PARAMS: u8 = 0x8E;
const SET_BUFFER_BASE_ADDRESS: u8 = 0x8F;
const SET_FALLBACK_MODE: u8 = 0x93;
const SET_PA_CONFIG: u8 = 0x95;
const SET_REGULATOR_MODE: u8 = 0x96;
const SET_DIO3_AS_TCXO: u8 = 0x97;
const CALIBRATE_IMAGE: u8 = 0x98;
const SET_DIO2_AS_SWITCH: u8 = 0x9D;

const VERSION_REGISTER: u16 = 0x0320;
const SYNC_WORD_REGISTER: u16 = 0x0740;
const MODULATION_REGISTER: u16 = 0x0889;
const RX_GAIN_REGISTER: u16 = 0x08AC;
const TX_CLAMP_REGISTER: u16 = 0x08D8;

const LORA: u8 = 0x01;
const WARM_START: u8 = 0x04;
const DC_DC: u8 = 0x01;
const ALL_BLOCKS: u8 = 0x7F;
const FALL_BACK_TO_OSCILLATOR: u8 = 0x30;
/// The amplifier's duty, size, choice and table for 22 dBm.
const HIGH_POWER_AMPLIFIER: [u8; 4] = [0x04, 0x07, 0x00, 0x01];
const USUAL_IQ: u8 = 0x04;
const RAMP_200_US: u8 = 0x04;
const BOOSTED_GAIN: u8 = 0x96;
/// The usual one for private networks. With another, the chip would find no header in other
/// gadgets' frames, and the driver would talk over them.
const SYNC_WORD: [u8; 2] = [0x14, 0x24];
const OSCILLATOR_ERROR: u16 = 1 << 5;
const MODE_BITS: u8 = 0x70;
const MODE_RX: u8 = 0x50;
/// A voltage's code is its place here.
const TCXO_MV: [u16; 8] = [1600, 1700, 1800, 2200, 2400, 2700, 3000, 3300];
const TCXO_START: Duration = Duration::from_millis(5);
pub(crate) const CHIP_DBM: RangeInclusive<i16> = -9..=22;
const CRYSTAL_HZ: u64 = 32_000_000;

/// What to ask of the chip, for that power at the antenna socket.
pub(crate) fn chip_dbm(tuning: &Tuning, wiring: &Wiring) -> Result<i16, ChipError> {
    Some(i16::from(tuning.power_dbm) - i16::from(wiring.gain_db))
        .filter(|dbm| CHIP_DBM.contains(dbm))
        .ok_or(ChipError::Unsupported("power_dbm, as the chip gives -9 to 22"))
}

impl<B: Board> Chip<B> {
    pub(crate) fn set_up(&mut self, tuning: &Tuning, wiring: &Wiring) -> Result<(), ChipError> {
        self.board.reset()?;
        self.configure(tuning, wiring)
    }

    /// After a strong signal the gain control can stay low, and the chip then misses distant nodes.
    /// Only sleep powers it down. Calibration undoes other settings, so all are made again.
    pub(crate) fn reset_gain(&mut self, tuning: &Tuning, wiring: &Wiring) -> Result<(), ChipError> {
        self.command(SET_STANDBY, &[&[0]])?;
        self.command(SET_SLEEP, &[&[WARM_START]])?;
        self.board.wake()?;
        self.configure(tuning, wiring)
    }

    fn configure(&mut self, tuning: &Tuning, wiring: &Wiring) -> Result<(), ChipError> {
        self.command(SET_STANDBY, &[&[0]])?;
        if self.read_registers(VERSION_REGISTER, 5)? != b"SX126" {
            return Err(ChipError::Absent);
        }
        self.command(SET_REGULATOR_MODE, &[&[DC_DC]])?;
        if let Some(mv) = wiring.tcxo_mv {
            let code =
                TCXO_MV.iter().position(|&known| known == mv).ok_or(ChipError::Unsupported("tcxo_mv"))?;
            self.command(SET_DIO3_AS_TCXO, &[&[code as u8], &ticks(TCXO_START)])?;
        }
        // A TCXO had no supply at reset, so the chip's own calibration failed.
        self.command(CLEAR_DEVICE_ERRORS, &[&[0, 0]])?;
        self.command(CALIBRATE, &[&[ALL_BLOCKS]])?;
        self.command(SET_DIO2_AS_SWITCH, &[&[wiring.dio2_switch.into()]])?;
        self.command(SET_PACKET_TYPE, &[&[LORA]])?;
        self.tune(tuning)?;
        self.set_power(chip_dbm(tuning, wiring)?)?;
        self.command(SET_BUFFER_BASE_ADDRESS, &[&[0, 0]])?;
        self.command(SET_FALLBACK_MODE, &[&[FALL_BACK_TO_OSCILLATOR]])?;
        self.command(SET_DIO_IRQ_PARAMS, &[&irq::ALL.to_be_bytes(), &irq::ON_DIO1.to_be_bytes(), &[0; 4]])?;
        self.stand_by()?;
        self.listen()?;
        self.check()
    }

    /// The chip can't read back its tuning. But one that has reset is in another mode, with another
    /// kind of packet.
    pub(crate) fn check(&mut self) -> Result<(), ChipError> {
        let errors = self.read(&[GET_DEVICE_ERRORS], 2)?.1;
        let (status, packet_type) = self.read(&[GET_PACKET_TYPE], 1)?;
        let is_set_up = packet_type == [LORA] && self.read_registers(SYNC_WORD_REGISTER, 2)? == SYNC_WORD;
        match u16::from_be_bytes([errors[0], errors[1]]) {
            _ if !is_set_up => Err(ChipError::Lost),
            0 if status & MODE_BITS == MODE_RX => Ok(()),
            0 => Err(ChipError::Lost),
            errors if errors & OSCILLATOR_ERROR != 0 => Err(ChipError::Oscillator),
            errors => Err(ChipError::Device(errors)),
        }
    }

    fn tune(&mut self, tuning: &Tuning) -> Result<(), ChipError> {
        let mhz = tuning.frequency_hz / 1_000_000;
        // The image is calibrated over a span, in steps of 4 MHz.
        let span = match mhz {
            863..=870 => [0xD7, 0xDB],
            902..=928 => [0xE1, 0xE9],
            150..960 => [(mhz / 4 - 1) as u8, (mhz / 4 + 2) as u8],
            _ => return Err(ChipError::Unsupported("frequency_hz")),
        };
        self.command(CALIBRATE_IMAGE, &[&span])?;
        self.set_frequency_and_rate(tuning)?;
        self.iq_setup = self.read_registers(IQ_REGISTER, 1)?[0] | USUAL_IQ;
        self.set_length(u8::MAX)?;
        // Erratum 15.1.
        self.change_bits(MODULATION_REGISTER, 0x04, tuning.bandwidth_hz != 500_000)?;
        self.write_registers(SYNC_WORD_REGISTER, &SYNC_WORD)?;
        Ok(self.write_registers(RX_GAIN_REGISTER, &[BOOSTED_GAIN])?)
    }

    /// Within the band and the bandwidth that it was set up for. It reads nothing and keeps the oscillator running, so it
    /// takes under a millisecond. The chip takes these settings only in standby.
    pub(crate) fn retune(&mut self, tuning: &Tuning, dbm: i16) -> Result<(), ChipError> {
        self.stand_by()?;
        self.set_frequency_and_rate(tuning)?;
        self.command(SET_TX_PARAMS, &[&[dbm as u8, RAMP_200_US]])?;
        self.clear_flags()?;
        Ok(self.listen()?)
    }

    fn set_frequency_and_rate(&mut self, tuning: &Tuning) -> Result<(), ChipError> {
        let bandwidth = tuning.bandwidth_code().ok_or(ChipError::Unsupported("bandwidth_hz"))?;
        let steps = ((u64::from(tuning.frequency_hz) << 25) + CRYSTAL_HZ / 2) / CRYSTAL_HZ;
        self.command(SET_RF_FREQUENCY, &[&(steps as u32).to_be_bytes()])?;
        self.preamble_symbols = ModemKind::Sx1262.preamble_symbols(tuning);
        let modulation =
            [tuning.spreading_factor, bandwidth, tuning.coding_rate - 4, tuning.is_low_rate().into()];
        Ok(self.command(SET_MODULATION_PARAMS, &[&modulation])?)
    }

    fn set_power(&mut self, dbm: i16) -> Result<(), ChipError> {
        self.command(SET_PA_CONFIG, &[&HIGH_POWER_AMPLIFIER])?;
        self.command(SET_TX_PARAMS, &[&[dbm as u8, RAMP_200_US]])?;
        // Erratum 15.2.
        self.change_bits(TX_CLAMP_REGISTER, 0x1E, true)
    }

    fn change_bits(&mut self, register: u16, bits: u8, are_set: bool) -> Result<(), ChipError> {
        let value = self.read_registers(register, 1)?[0];
        Ok(self.write_registers(register, &[if are_set { value | bits } else { value & !bits }])?)
    }
}
