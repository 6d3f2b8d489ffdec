//! The chip's commands, for moving frames and reading its state.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use harbor_modem::{Dial, Reception};

use crate::{Antenna, Board};

const CLEAR_IRQ_STATUS: u8 = 0x02;
const WRITE_REGISTER: u8 = 0x0D;
const WRITE_BUFFER: u8 = 0x0E;
const GET_IRQ_STATUS: u8 = 0x12;
const GET_RX_BUFFER_STATUS: u8 = 0x13;
const GET_PACKET_STATUS: u8 = 0x14;
const READ_REGISTER: u8 = 0x1D;
const READ_BUFFER: u8 = 0x1E;
pub(crate) const SET_STANDBY: u8 = 0x80;
const SET_RX: u8 = 0x82;
const SET_TX: u8 = 0x83;
const SET_CAD_PARAMS: u8 = 0x88;
const SET_PACKET_PARAMS: u8 = 0x8C;
const SET_CAD: u8 = 0xC5;

/// GetStatus, which changes nothing. A sleeping chip loses the command that wakes it.
pub(crate) const WAKE: [u8; 2] = [0xC0, 0x00];

pub(crate) const IQ_REGISTER: u16 = 0x0736;

const STANDBY_WITH_OSCILLATOR: u8 = 0x01;
const RX_CONTINUOUS: [u8; 3] = [0xFF; 3];
/// A scan takes two symbols, and ends in standby. Its thresholds are RadioLib's: the least, and a peak of this over the spreading factor.
const CAD_TWO_SYMBOLS: u8 = 0x01;
const CAD_LEAST: u8 = 10;
const CAD_PEAK_OVER_FACTOR: u8 = 13;
/// The unit of the chip's timers.
const TICK: Duration = Duration::from_nanos(15_625);

/// The chip's interrupt flags.
pub(crate) mod irq {
    pub const TX_DONE: u16 = 1 << 0;
    pub const RX_DONE: u16 = 1 << 1;
    pub const PREAMBLE: u16 = 1 << 2;
    pub const HEADER_VALID: u16 = 1 << 4;
    pub const HEADER_ERROR: u16 = 1 << 5;
    pub const CRC_ERROR: u16 = 1 << 6;
    pub const CAD_DONE: u16 = 1 << 7;
    pub const CAD_DETECTED: u16 = 1 << 8;
    pub const TIMEOUT: u16 = 1 << 9;
    /// A valid header matters only when a frame waits, so it wakes nobody.
    pub const ON_DIO1: u16 = TX_DONE | RX_DONE | PREAMBLE | HEADER_ERROR | CAD_DONE | TIMEOUT;
    pub const ALL: u16 = ON_DIO1 | HEADER_VALID | CRC_ERROR | CAD_DETECTED;
}

/// The flags, and where the last frame heard lies and how strong it was.
pub(crate) struct Snapshot {
    pub flags: u16,
    offset: u8,
    length: u8,
    pub reception: Reception,
}

pub(crate) struct Chip<B> {
    pub board: B,
    pub preamble_symbols: u16,
    /// What the IQ register must hold. It is kept here to save a read before each frame.
    pub iq_setup: u8,
}

/// The three bytes of a timer, which all ones would turn off.
pub(crate) fn ticks(span: Duration) -> [u8; 3] {
    let [_, high, middle, low] = ((span.as_nanos() / TICK.as_nanos()).min(0xFF_FFFE) as u32).to_be_bytes();
    [high, middle, low]
}

impl<B: Board> Chip<B> {
    pub fn command(&mut self, opcode: u8, parameters: &[&[u8]]) -> io::Result<()> {
        self.board.write(&[&[opcode], &parameters.concat()[..]].concat())
    }

    /// Gives the status byte, and the bytes that follow it.
    pub fn read(&mut self, request: &[u8], bytes: usize) -> io::Result<(u8, Vec<u8>)> {
        let mut command = request.to_vec();
        command.resize(request.len() + 1 + bytes, 0);
        self.board.transfer(&mut [&mut command])?;
        Ok((command[request.len()], command.split_off(request.len() + 1)))
    }

    pub fn read_registers(&mut self, address: u16, bytes: usize) -> io::Result<Vec<u8>> {
        let [high, low] = address.to_be_bytes();
        Ok(self.read(&[READ_REGISTER, high, low], bytes)?.1)
    }

    pub fn write_registers(&mut self, address: u16, values: &[u8]) -> io::Result<()> {
        self.command(WRITE_REGISTER, &[&address.to_be_bytes(), values])
    }

    /// Reads the flags and clears those that were set, so that none that comes meanwhile is lost.
    pub fn take_snapshot(&mut self, dial: Dial) -> io::Result<Snapshot> {
        let (mut flags, mut buffer) = ([GET_IRQ_STATUS, 0, 0, 0], [GET_RX_BUFFER_STATUS, 0, 0, 0]);
        let mut packet = [GET_PACKET_STATUS, 0, 0, 0, 0];
        self.board.transfer(&mut [&mut flags, &mut buffer, &mut packet])?;
        if flags[2..] != [0, 0] {
            self.command(CLEAR_IRQ_STATUS, &[&flags[2..]])?;
        }
        let reception = Reception {
            rssi_dbm: f32::from(packet[2]) / -2.0,
            snr_db: f32::from(packet[3] as i8) / 4.0,
            dial,
        };
        Ok(Snapshot {
            flags: u16::from_be_bytes([flags[2], flags[3]]),
            length: buffer[2],
            offset: buffer[3],
            reception,
        })
    }

    pub fn read_frame(&mut self, snapshot: &Snapshot) -> io::Result<Bytes> {
        Ok(self.read(&[READ_BUFFER, snapshot.offset], snapshot.length.into())?.1.into())
    }

    /// The chip stops by itself after `limit`, whatever becomes of the host.
    pub fn transmit(&mut self, frame: &[u8], limit: Duration) -> io::Result<()> {
        self.stand_by()?;
        self.set_length(frame.len() as u8)?;
        self.command(WRITE_BUFFER, &[&[0], frame])?;
        self.clear_flags()?;
        self.board.set_antenna(Antenna::Transmit)?;
        self.command(SET_TX, &[&ticks(limit)])
    }

    /// Looks for the chirps of a frame, which the chip calls channel activity detection.
    pub fn scan(&mut self, spreading_factor: u8) -> io::Result<()> {
        self.stand_by()?;
        let thresholds = [spreading_factor + CAD_PEAK_OVER_FACTOR, CAD_LEAST];
        self.command(SET_CAD_PARAMS, &[&[CAD_TWO_SYMBOLS], &thresholds, &[0; 4]])?;
        self.clear_flags()?;
        self.command(SET_CAD, &[])
    }

    pub fn clear_flags(&mut self) -> io::Result<()> {
        self.command(CLEAR_IRQ_STATUS, &[&irq::ALL.to_be_bytes()])
    }

    pub fn listen(&mut self) -> io::Result<()> {
        self.set_length(u8::MAX)?;
        self.board.set_antenna(Antenna::Receive)?;
        self.command(SET_RX, &[&RX_CONTINUOUS])
    }

    pub fn stand_by(&mut self) -> io::Result<()> {
        self.command(SET_STANDBY, &[&[STANDBY_WITH_OSCILLATOR]])
    }

    /// With an explicit header, a CRC and the usual IQ.
    pub fn set_length(&mut self, bytes: u8) -> io::Result<()> {
        self.command(SET_PACKET_PARAMS, &[&self.preamble_symbols.to_be_bytes(), &[0x00, bytes, 0x01, 0x00]])?;
        // Erratum 15.4. That command resets the register, and the chip may then hear nothing.
        self.write_registers(IQ_REGISTER, &[self.iq_setup])
    }
}
