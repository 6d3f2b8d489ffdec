//! Postcards, which a post office carries to and from email and SMS.

use serde::{Deserialize, Serialize};

pub const LONGEST_POSTCARD_BYTES: usize = 1500;
/// To a phone number. With its heading it then fits ten texts, in any script.
pub const LONGEST_TEXTED_CHARS: usize = 250;
/// Each try costs the air of another postcard.
pub const MOST_OFFICES_TRIED: usize = 3;

/// For so long a postcard can be answered, and for as long again an office keeps an answer that it can't place.
pub const POSTCARD_OPEN_S: u32 = 30 * 24 * 3600;
/// In one message.
pub const MOST_POSTCARDS_RESTATED: usize = 50;

/// What an office needs to know of a postcard, so as to place its answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct OpenPostcard {
    pub to: String,
    pub number: u64,
    pub age_s: u32,
    /// Otherwise no office has told its fate.
    pub is_handed: bool,
}

/// What an office says of a postcard. A later one in this list outranks an earlier, whichever office says it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It once had the postcard, and has been put back from an older copy. Her app sends it again.
    Forgotten,
    /// It sends no email, no texts, or none to that number.
    NoWay,
    OverQuota,
    /// There is no such number, or the mail server or the SMS gateway has refused it.
    Refused,
    /// Its reader has asked for no more postcards.
    Stopped,
    /// The mail server or the SMS gateway has taken it. Nothing says whether it arrives.
    Handed,
    /// A mail server has reported that it could not be delivered.
    Returned,
}
