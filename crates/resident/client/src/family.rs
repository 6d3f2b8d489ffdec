//! What lets a relative's app say again all that stands, for a reader who may have lost some of it.
//!
//! A call for supplies or an emergency is named by its message's mark, which both apps know at no cost in air. An app
//! that restates ends only what it names, so nothing ends because that app has forgotten it.

use harbor_bundle::ResidentKey;
use serde::{Deserialize, Serialize};

use crate::{MessageId, Tagged};

/// Goes with a check-in, after a [`Repeat`] of each word that its reader may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restatement {
    /// The [`Doubt`] that its sender last heard of.
    pub answers: u16,
    /// The marks of all that stands, unless its sender may have forgotten some.
    pub standing: Option<Vec<u16>>,
    pub ended: Vec<u16>,
    /// The marks of the reader's own words that stand, unless its sender is in doubt of those.
    pub yours: Option<Vec<u16>>,
}

/// The message says again a call for supplies or an emergency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeat {
    pub mark: u16,
    pub age_s: u32,
    pub is_emergency: bool,
    /// Its sender has erased the words, so a reader who has them keeps them.
    pub is_erased: bool,
}

/// Asks for a [`Restatement`]. The name keeps one that was made for an earlier doubt from settling this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt(pub u16);

impl Tagged for Restatement {
    const TAG: u8 = 6;
}

impl Tagged for Repeat {
    const TAG: u8 = 7;
}

impl Tagged for Doubt {
    const TAG: u8 = 8;
}

impl Doubt {
    /// The offer that tells of a restore names it already.
    pub(crate) fn of_restore(name: u64) -> Self {
        Self((name >> 1) as u16)
    }
}

/// What an app needs, besides the messages, to say truly how a relative is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FamilyEvent {
    /// Follows `Queued`, for a message that [says how its sender is](crate::Body::is_tiding). A mark has 15 bits.
    Sent { id: MessageId, mark: u16 },
    /// Follows `Shown` in the same way.
    Came { from: ResidentKey, pos: u64, mark: u16 },
    /// This app has gone back in time, and had more of this conversation than it has now.
    Forgot { contact: ResidentKey },
    /// An offer that tells them of our restore has been made.
    Told { to: ResidentKey, doubt: Doubt },
    /// Such an offer of theirs has come.
    Heard { from: ResidentKey, doubt: Doubt },
    /// A block has discarded something that they wrote.
    Discarded { from: ResidentKey, is_tiding: bool },
    /// The roster says that the resident put them in her family, or took them out, after her backup.
    Recalled { contact: ResidentKey, is_family: bool },
}
