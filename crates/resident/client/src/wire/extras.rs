//! The optional fields that come before the body, inside the ciphertext.

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::{GapExpiry, put, take};
use crate::seal::Print;
use crate::{Discard, Purpose, Stats};

/// Consecutive messages that have all arrived, with no such message on either side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: u32,
    pub last: u32,
    pub digest: Print,
}

/// Where a message stood in an earlier series. A replacement that has a salt lists these after its extras.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub series: u64,
    pub number: u32,
    pub print: Print,
}

impl Place {
    /// One for each series that a contact may begin in the longest lifetime.
    pub const MOST: usize = 255;

    pub fn take_all(bytes: &mut &[u8]) -> Result<Vec<Self>, Discard> {
        Some(take::<Vec<Self>>(bytes)?).filter(|places| places.len() <= Self::MOST).ok_or(Discard::Malformed)
    }
}

/// Tells a message from one with the same words that its sender has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Salt {
    Short([u8; 3]),
    /// Enough to tell it from all other messages, whatever their numbers.
    Long([u8; 7]),
}

impl Salt {
    /// In the first byte.
    const LONG: u8 = 0x80;

    pub fn new(mut bytes: [u8; 7], is_long: bool) -> Self {
        bytes[0] = bytes[0] & !Self::LONG | if is_long { Self::LONG } else { 0 };
        if is_long { Self::Long(bytes) } else { Self::Short([bytes[0], bytes[1], bytes[2]]) }
    }

    fn bytes(&self) -> &[u8] {
        match self {
            Self::Short(bytes) => bytes,
            Self::Long(bytes) => bytes,
        }
    }

    fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let is_long = bytes.first().is_some_and(|first| first & Self::LONG != 0);
        if is_long { take(bytes).map(Self::Long) } else { take(bytes).map(Self::Short) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extras {
    pub receipt: Option<Run>,
    pub gap_expiry: Option<GapExpiry>,
    /// The sender's handle for this conversation.
    pub handle: Option<u32>,
    /// The node where the sender is now attached.
    pub at: Option<NodeId>,
    pub salt: Option<Salt>,
}

impl Extras {
    pub const SALTED: u8 = 1 << 4;
    /// Any [`Self::flags`] are below this.
    pub const FLAGS_END: u8 = 1 << 5;

    /// A bit for each field that is present, from the lowest, in the order of the fields.
    pub fn flags(&self) -> u8 {
        u8::from(self.receipt.is_some())
            | u8::from(self.gap_expiry.is_some()) << 1
            | u8::from(self.handle.is_some()) << 2
            | u8::from(self.at.is_some()) << 3
            | u8::from(self.salt.is_some()) << 4
    }

    pub fn encode(&self, stats: &mut Stats) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut field = |purpose, write: &dyn Fn(&mut Vec<u8>)| {
            let before = bytes.len();
            write(&mut bytes);
            stats.spend(purpose, bytes.len() - before);
        };
        if let Some(run) = self.receipt {
            field(Purpose::RidingReceipt, &|bytes| put(bytes, &run));
        }
        if let Some(GapExpiry(code)) = self.gap_expiry {
            field(Purpose::GapExpiry, &|bytes| put(bytes, &code));
        }
        if let Some(handle) = self.handle {
            field(Purpose::FirstContact, &|bytes| put(bytes, &handle));
        }
        if let Some(NodeId(at)) = self.at {
            field(Purpose::Move, &|bytes| put(bytes, &at));
        }
        if let Some(salt) = self.salt {
            field(Purpose::Session, &|bytes| bytes.extend(salt.bytes()));
        }
        bytes
    }

    pub fn take(flags: u8, bytes: &mut &[u8]) -> Result<Self, Discard> {
        let has = |bit: u8| flags >> bit & 1 == 1;
        Ok(Self {
            receipt: has(0).then(|| take(bytes)).transpose()?,
            gap_expiry: has(1).then(|| take(bytes).map(GapExpiry)).transpose()?,
            handle: has(2).then(|| take(bytes)).transpose()?,
            at: has(3).then(|| take(bytes).map(NodeId)).transpose()?,
            salt: has(4).then(|| Salt::take(bytes)).transpose()?,
        })
    }
}
