//! A *bell* is a subscription by ntfy's protocol, with which a gateway rings a phone whose page is closed.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// How every topic begins.
pub const PREFIX: &str = "harbor-";

/// As `harbor-es-` and 32 hexadecimal digits. It names its language, so that a gateway which has never met its owner can
/// ring for an alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topic {
    pub language: [u8; 2],
    pub secret: u128,
}

/// All that a gateway stores of a topic. Nobody can subscribe with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TopicPrint(pub [u8; 16]);

/// What a bell can tell of sealed mail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MailKind {
    Answer,
    Emergency,
    Other,
}

/// One bundle that waits for a bell's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Waiting {
    pub kind: MailKind,
    /// The same after a restart.
    pub id: u64,
}

impl Topic {
    pub fn print(&self) -> TopicPrint {
        let hash = blake3::derive_key("harbor bell topic 1", &self.secret.to_be_bytes());
        TopicPrint(std::array::from_fn(|place| hash[place]))
    }
}

impl fmt::Display for Topic {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{PREFIX}{}-{:032x}", String::from_utf8_lossy(&self.language), self.secret)
    }
}

/// Only what [`Topic`] prints is one.
impl FromStr for Topic {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (language, secret) = text.strip_prefix(PREFIX).and_then(|rest| rest.split_once('-')).ok_or(())?;
        let language: [u8; 2] = language.as_bytes().try_into().map_err(drop)?;
        let topic = Self { language, secret: u128::from_str_radix(secret, 16).map_err(drop)? };
        (language.iter().all(u8::is_ascii_lowercase) && topic.to_string() == text).then_some(topic).ok_or(())
    }
}
