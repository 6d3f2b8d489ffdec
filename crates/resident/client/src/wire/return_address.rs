//! What a message under an alias says in place of a header. It is inside the ciphertext.

use harbor_bundle::Mailbox;
use harbor_region::NodeId;

use super::{Extras, put, take};
use crate::Discard;

/// The usual address is one word of 16 bits: a clear top bit, the walk-up flag, the handle and the home.
const LONG: u16 = 1 << 15;
const WALK_UP: u16 = 1 << 14;
const HOME_BITS: u32 = 10;
const SHORT_HANDLES: u32 = 16;
/// In a long address, above the flags of the other extras.
const LONG_WALK_UP: u8 = 1 << 4;
const LONG_ASIDE: u8 = 1 << 5;
/// The code of the home's county follows the flags.
const LONG_ABROAD: u8 = 1 << 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReturnAddress {
    pub mailbox: Mailbox,
    pub is_walk_up: bool,
    /// The rest is as in an introduction's header.
    pub handle: u32,
    pub series: u64,
    pub number: u32,
    pub extras: u8,
}

impl ReturnAddress {
    pub const LEAST_BYTES: usize = 4;

    pub fn encode(&self) -> Vec<u8> {
        let &Self { mailbox: Mailbox { home, hint }, is_walk_up, handle, series, number, extras } = self;
        let mut bytes = hint.to_be_bytes().to_vec();
        if home.0 >> HOME_BITS == 0 && handle < SHORT_HANDLES && (series, number, extras) == (0, 1, 0) {
            let word = if is_walk_up { WALK_UP } else { 0 } | (handle as u16) << HOME_BITS | home.number();
            bytes.extend(word.to_be_bytes());
        } else {
            let aside = if extras & Extras::ASIDE != 0 { LONG_ASIDE } else { 0 };
            let flags = if is_walk_up { LONG_WALK_UP } else { 0 } | aside | (extras % Extras::ASIDE);
            bytes.extend((LONG | home.number()).to_be_bytes());
            bytes.push(flags | if home.is_abroad() { LONG_ABROAD } else { 0 });
            bytes.extend(home.county().into_iter().flat_map(|code| code.0.get().to_be_bytes()));
            put(&mut bytes, &(handle, series, number));
        }
        bytes
    }

    pub fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let [hint, word] = take::<[[u8; 2]; 2]>(bytes)?.map(u16::from_be_bytes);
        let mailbox = |home| Mailbox { home: NodeId::numbered(home), hint };
        if word & LONG == 0 {
            let (mailbox, handle) =
                (mailbox(word % (1 << HOME_BITS)), u32::from(word >> HOME_BITS) % SHORT_HANDLES);
            return Ok(Self {
                mailbox,
                is_walk_up: word & WALK_UP != 0,
                handle,
                series: 0,
                number: 1,
                extras: 0,
            });
        }
        let flags: u8 = take(bytes)?;
        let county = if flags & LONG_ABROAD == 0 { 0 } else { u16::from_be_bytes(take(bytes)?) };
        let (handle, series) = take(bytes)?;
        Ok(Self {
            mailbox: Mailbox { home: NodeId::from_parts(county, word & !LONG), hint },
            is_walk_up: flags & LONG_WALK_UP != 0,
            handle,
            series,
            number: super::header::take_number(bytes)?,
            extras: (flags % LONG_WALK_UP) | if flags & LONG_ASIDE != 0 { Extras::ASIDE } else { 0 },
        })
    }
}
