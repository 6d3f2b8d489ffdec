//! The optional fields that come before the body, inside the ciphertext.

use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::{Aside, GapExpiry, put, take};
use crate::seal::Print;
use crate::{Discard, Purpose, Stats};

/// Consecutive messages that have all arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub first: u32,
    pub last: u32,
    pub digest: Print,
}

impl Run {
    /// An inverted digest confirms the messages, but tells their sender to go on naming theirs.
    pub fn confirming_no_name(self) -> Self {
        Self { digest: self.digest ^ Print([u8::MAX; 4]), ..self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extras {
    pub receipt: Option<Run>,
    pub gap_expiry: Option<GapExpiry>,
    /// The sender's handle for this conversation.
    pub handle: Option<u32>,
    /// The node where the sender is now attached.
    pub at: Option<NodeId>,
    pub aside: Aside,
}

impl Extras {
    pub const ASIDE: u8 = 1 << 4;
    /// Any [`Self::flags`] are below this.
    pub const FLAGS_END: u8 = 1 << 5;

    /// A bit for each field that is present, from the lowest, in the order of the fields.
    pub fn flags(&self) -> u8 {
        u8::from(self.receipt.is_some())
            | u8::from(self.gap_expiry.is_some()) << 1
            | u8::from(self.handle.is_some()) << 2
            | u8::from(self.at.is_some()) << 3
            | u8::from(self.aside != Aside::default()) << 4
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
        if self.aside != Aside::default() {
            field(Purpose::Session, &|bytes| self.aside.put(bytes));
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
            aside: has(4).then(|| Aside::take(bytes)).transpose()?.unwrap_or_default(),
        })
    }
}
