//! The messages of TCPCLv4 (RFC 9174).

use bytes::{Buf, BufMut, TryGetError};

use crate::Fault;

/// Version 4, without TLS.
pub const CONTACT_HEADER: &[u8] = b"dtn!\x04\x00";
const VERSION_OFFSET: usize = 4;
pub const KEEPALIVE_MESSAGE: &[u8] = &[KEEPALIVE];

const XFER_SEGMENT: u8 = 1;
const XFER_ACK: u8 = 2;
const XFER_REFUSE: u8 = 3;
const KEEPALIVE: u8 = 4;
const SESS_TERM: u8 = 5;
const MSG_REJECT: u8 = 6;
const SESS_INIT: u8 = 7;

/// The flags of a segment, which its acknowledgement repeats.
pub const END: u8 = 1;
pub const START: u8 = 2;

/// Reasons to refuse a transfer.
pub const COMPLETED: u8 = 1;
pub const NO_RESOURCES: u8 = 2;
pub const RETRANSMIT: u8 = 3;
pub const NOT_ACCEPTABLE: u8 = 4;

const CRITICAL: u8 = 1;
/// The only standard transfer extension. It merely announces a length that we bound anyway.
const TRANSFER_LENGTH: u16 = 1;
/// Our session extension, in the range for private use: "HR".
const CUSTODY_EXTENSION: u16 = 0x8000 | u16::from_be_bytes(*b"HR");

/// Bounds a node id, and a list of extension items. Ours are under 50 bytes.
const LARGEST_FIELD_BYTES: u64 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Init<'a> {
    pub keepalive_s: u16,
    pub segment_mru: u64,
    pub transfer_mru: u64,
    pub node_id: &'a [u8],
    /// The value of our session extension.
    pub custody: Option<&'a [u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    Init(Init<'a>),
    Segment { flags: u8, transfer: u64, data: &'a [u8] },
    Ack { flags: u8, transfer: u64, length: u64 },
    Refuse { reason: u8, transfer: u64 },
    Keepalive,
    Term { is_reply: bool, reason: u8 },
    Reject { reason: u8, header: u8 },
}

enum Stop {
    Incomplete,
    Bad(Fault),
}

impl From<TryGetError> for Stop {
    fn from(_: TryGetError) -> Self {
        Self::Incomplete
    }
}

/// Takes the contact header off the front of `input`. False while it is incomplete.
pub fn take_contact_header(input: &mut &[u8]) -> Result<bool, Fault> {
    match input.iter().zip(CONTACT_HEADER).position(|(got, expected)| got != expected) {
        Some(..VERSION_OFFSET) => Err(Fault::NotTcpcl),
        Some(VERSION_OFFSET) => Err(Fault::OtherVersion),
        // The flags may differ: TLS is used only if both ends offer it.
        _ => Ok(input.split_off(..CONTACT_HEADER.len()).is_some()),
    }
}

impl<'a> Message<'a> {
    /// Takes one message off the front of `input`, or nothing while it is incomplete. A length
    /// past its limit is refused at once, before the bytes that it promises are awaited.
    pub fn take(input: &mut &'a [u8], segment_mru: u64) -> Result<Option<Self>, Fault> {
        let mut rest = *input;
        match Self::read(&mut rest, segment_mru) {
            Ok(message) => {
                *input = rest;
                Ok(Some(message))
            }
            Err(Stop::Incomplete) => Ok(None),
            Err(Stop::Bad(fault)) => Err(fault),
        }
    }

    fn read(input: &mut &'a [u8], segment_mru: u64) -> Result<Self, Stop> {
        Ok(match input.try_get_u8()? {
            XFER_SEGMENT => {
                let (flags, transfer) = (input.try_get_u8()?, input.try_get_u64()?);
                if flags & START != 0 {
                    extension(input, TRANSFER_LENGTH)?;
                }
                Self::Segment { flags, transfer, data: counted(input, 8, segment_mru)? }
            }
            XFER_ACK => Self::Ack {
                flags: input.try_get_u8()?,
                transfer: input.try_get_u64()?,
                length: input.try_get_u64()?,
            },
            XFER_REFUSE => Self::Refuse { reason: input.try_get_u8()?, transfer: input.try_get_u64()? },
            KEEPALIVE => Self::Keepalive,
            SESS_TERM => Self::Term { is_reply: input.try_get_u8()? & 1 != 0, reason: input.try_get_u8()? },
            MSG_REJECT => Self::Reject { reason: input.try_get_u8()?, header: input.try_get_u8()? },
            SESS_INIT => Self::Init(Init {
                keepalive_s: input.try_get_u16()?,
                segment_mru: input.try_get_u64()?,
                transfer_mru: input.try_get_u64()?,
                node_id: counted(input, 2, LARGEST_FIELD_BYTES)?,
                custody: extension(input, CUSTODY_EXTENSION)?,
            }),
            header => return Err(Stop::Bad(Fault::UnknownMessage(header))),
        })
    }

    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Init(Init { keepalive_s, segment_mru, transfer_mru, node_id, custody }) => {
                out.put_u8(SESS_INIT);
                out.put_u16(keepalive_s);
                out.put_u64(segment_mru);
                out.put_u64(transfer_mru);
                put_counted(out, 2, node_id);
                let mut items = Vec::new();
                if let Some(value) = custody {
                    items.put_u8(0);
                    items.put_u16(CUSTODY_EXTENSION);
                    put_counted(&mut items, 2, value);
                }
                put_counted(out, 4, &items);
            }
            Self::Segment { flags, transfer, data } => {
                out.put_slice(&[XFER_SEGMENT, flags]);
                out.put_u64(transfer);
                if flags & START != 0 {
                    put_counted(out, 4, &[]);
                }
                put_counted(out, 8, data);
            }
            Self::Ack { flags, transfer, length } => {
                out.put_slice(&[XFER_ACK, flags]);
                out.put_u64(transfer);
                out.put_u64(length);
            }
            Self::Refuse { reason, transfer } => {
                out.put_slice(&[XFER_REFUSE, reason]);
                out.put_u64(transfer);
            }
            Self::Keepalive => out.put_u8(KEEPALIVE),
            Self::Term { is_reply, reason } => out.put_slice(&[SESS_TERM, is_reply.into(), reason]),
            Self::Reject { reason, header } => out.put_slice(&[MSG_REJECT, reason, header]),
        }
    }

    /// What the RFC has us say before we close for this fault, once contact headers are exchanged.
    pub fn farewell(fault: Fault) -> Option<Self> {
        let (unknown, idle_timeout, version_mismatch, contact_failure, resource_exhaustion) = (0, 1, 2, 4, 5);
        let reason = match fault {
            Fault::Closed | Fault::NotTcpcl => return None,
            Fault::UnknownMessage(header) => return Some(Self::Reject { reason: 1, header }),
            Fault::Terminated(reason) => return Some(Self::Term { is_reply: true, reason }),
            Fault::Silent | Fault::Stalled | Fault::HandshakeTimeout => idle_timeout,
            Fault::OtherVersion => version_mismatch,
            Fault::Stranger | Fault::Forged | Fault::UnknownExtension => contact_failure,
            Fault::TooLong | Fault::Crowded => resource_exhaustion,
            _ => unknown,
        };
        Some(Self::Term { is_reply: false, reason })
    }
}

/// Takes a length of `width` bytes, and then that many bytes.
fn counted<'a>(input: &mut &'a [u8], width: usize, limit: u64) -> Result<&'a [u8], Stop> {
    let length = input.try_get_uint(width)?;
    if length > limit {
        return Err(Stop::Bad(Fault::TooLong));
    }
    input.split_off(..length as usize).ok_or(Stop::Incomplete)
}

fn put_counted(out: &mut Vec<u8>, width: usize, bytes: &[u8]) {
    out.put_uint(bytes.len() as u64, width);
    out.put_slice(bytes);
}

/// Takes a list of extension items, and returns the value of the one type that we know there.
fn extension<'a>(input: &mut &'a [u8], known: u16) -> Result<Option<&'a [u8]>, Stop> {
    let item = |items: &mut &'a [u8]| -> Result<_, Stop> {
        Ok((items.try_get_u8()?, items.try_get_u16()?, counted(items, 2, LARGEST_FIELD_BYTES)?))
    };
    let mut items = counted(input, 4, LARGEST_FIELD_BYTES)?;
    let mut found = None;
    while !items.is_empty() {
        match item(&mut items) {
            Ok((_, kind, value)) if kind == known => found = Some(value),
            Ok((flags, ..)) if flags & CRITICAL == 0 => {}
            Ok(_) => return Err(Stop::Bad(Fault::UnknownExtension)),
            Err(_) => return Err(Stop::Bad(Fault::Unexpected)),
        }
    }
    Ok(found)
}
