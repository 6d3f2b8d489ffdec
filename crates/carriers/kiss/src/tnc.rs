//! The modem's side of standard KISS with ACKMODE, as the emulator speaks it.

use bytes::Bytes;

use crate::framing::{self, Frame, Reader};
use crate::standard;

/// The two bytes with which a host asks to be told that a frame has left.
pub type Tag = [u8; 2];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Persistence(u8),
    /// In units of 10 ms.
    SlotTime(u8),
    Transmit {
        tag: Option<Tag>,
        frame: Bytes,
    },
}

#[derive(Debug, Default)]
pub struct RequestReader(Reader);

impl RequestReader {
    /// The requests that these bytes complete. Other commands are ignored, as KISS requires.
    pub fn read(&mut self, bytes: &[u8]) -> Vec<Request> {
        bytes.iter().filter_map(|&byte| self.0.push(byte)).filter_map(request).collect()
    }
}

fn request(Frame { command, data }: Frame) -> Option<Request> {
    match (command, &data[..]) {
        (standard::DATA, [_, ..]) => Some(Request::Transmit { tag: None, frame: data }),
        (standard::ACKMODE, &[a, b, _, ..]) => {
            Some(Request::Transmit { tag: Some([a, b]), frame: data.slice(2..) })
        }
        (standard::PERSISTENCE, &[value]) => Some(Request::Persistence(value)),
        (standard::SLOT_TIME, &[value]) => Some(Request::SlotTime(value)),
        _ => None,
    }
}

pub fn write_heard(out: &mut Vec<u8>, frame: &[u8]) {
    framing::write(out, standard::DATA, &[frame]);
}

pub fn write_left(out: &mut Vec<u8>, tag: Tag) {
    framing::write(out, standard::ACKMODE, &[&tag]);
}
