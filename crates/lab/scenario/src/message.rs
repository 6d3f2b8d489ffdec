//! A message that the timeline has a resident send.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use harbor_bundle::Class;
use harbor_region::FileError;
use harbor_region::input::{Data, Value};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::ResidentId;

#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    pub id: MessageId,
    pub from: ResidentId,
    pub to: ResidentId,
    pub class: Class,
    pub body: Body,
    pub lifetime: Duration,
}

/// A call or an alert, whose readers the product chooses.
#[derive(Clone, Debug, PartialEq)]
pub struct Notice {
    pub id: MessageId,
    pub from: ResidentId,
    pub text: String,
}

/// The timeline's name for a message. Only the history uses it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum MessageId {
    Number(u64),
    /// A negative or fractional number.
    OtherNumber(serde_json::Number),
    Text(Box<str>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    Text(String),
    /// This many bytes, which follow from the message's id.
    Bytes(usize),
    CheckIn(CheckIn),
}

/// "I'm safe", or "I need supplies", with no words.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CheckIn {
    pub needs_supplies: bool,
    /// It may take the place of a call for supplies.
    pub replaces_need: bool,
    /// Zero if unsaid.
    pub people: u8,
}

impl CheckIn {
    pub const MOST_PEOPLE: u8 = 31;

    /// What its digest is of.
    pub fn text(self) -> String {
        format!("{} {}", if self.needs_supplies { "supplies" } else { "safe" }, self.people)
    }
}

/// The first eight bytes of a body's SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 8]);

impl Message {
    pub const DEFAULT_LIFETIME: Duration = harbor_region::Region::DEFAULT_LIFETIME;

    pub fn body_len(&self) -> usize {
        match &self.body {
            Body::Text(text) => text.len(),
            Body::Bytes(length) => *length,
            Body::CheckIn(_) => 0,
        }
    }

    pub fn body_bytes(&self) -> Cow<'_, [u8]> {
        match &self.body {
            Body::Text(text) => text.as_bytes().into(),
            Body::CheckIn(check_in) => check_in.text().into_bytes().into(),
            Body::Bytes(length) => {
                let blocks = (0u64..).map(|block| Sha256::digest(format!("{}:{block}", self.id)));
                blocks.flatten().take(*length).collect()
            }
        }
    }
}

impl MessageId {
    pub(crate) fn read(value: &Value) -> Result<Self, FileError> {
        let id = match &value.data {
            Data::Whole(whole) => u64::try_from(*whole)
                .map(Self::Number)
                .ok()
                .or_else(|| serde_json::Number::from_i128(*whole).map(Self::OtherNumber)),
            Data::Real(real) => serde_json::Number::from_f64(*real).map(Self::OtherNumber),
            Data::Text(text) => Some(Self::Text(text.as_ref().into())),
            _ => None,
        };
        id.ok_or_else(|| value.expected("a number or a string"))
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(f),
            Self::OtherNumber(number) => number.fmt(f),
            Self::Text(text) => text.fmt(f),
        }
    }
}

impl Digest {
    pub fn of(body: &[u8]) -> Self {
        let hash = Sha256::digest(body);
        Self(std::array::from_fn(|index| hash[index]))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}
