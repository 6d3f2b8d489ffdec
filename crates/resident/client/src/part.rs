//! What a message says besides its words.
//!
//! A packed body is any number of *parts*, and then the packed words. Each part begins with a byte that no packed text
//! does, so a plain text pays nothing for them. They are sealed, numbered and confirmed with the rest of the body.
//!
//! The variants of [`Part`] are closed. A new kind of part is a type that implements [`Tagged`], and states its length,
//! so that an app that doesn't know it still shows what stands beside it.

use data_encoding::BASE32_NOPAD_NOCASE as BASE32;
use harbor_text::NO_TEXT;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{BodyError, CardError, PrintedCard};

/// A variant's place in this list is its byte on the air.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// "Are you safe?"
    Ask,
    /// What its sender calls herself. Nothing vouches for it.
    Name(String),
    Position(Position),
    Card(PassedCard),
    /// The message belongs to a group. `client/groups/word.rs` defines these bytes.
    Group(Vec<u8>),
    /// Its sender's earlier calls for supplies are over. It says nothing else of how she is.
    NeedEnded,
    /// Its byte has the top bit set, and the rest of that byte is the whole check-in.
    #[serde(skip)]
    CheckIn(CheckIn),
    /// A [`Tagged`] part, which this app may or may not know.
    #[serde(skip)]
    Tagged {
        tag: u8,
        bytes: Vec<u8>,
    },
}

/// A part that goes as its tag, its length and its fields in postcard. A reader passes over any bytes after the
/// fields that it knows. `docs/internals/formats.md` lists the tags in use.
pub trait Tagged: Serialize + DeserializeOwned {
    /// From `06` to `7F`. Any other fails to compile.
    const TAG: u8;
}

/// "I'm safe", or "I need supplies". All have one length, so a relay can't tell them apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckIn {
    pub needs_supplies: bool,
    /// Its sender has said that this takes the place of her earlier calls for supplies.
    pub replaces_need: bool,
    /// How many people it speaks for, or zero if that is unsaid. More than [`Self::MOST_PEOPLE`] go as that many.
    pub people: u8,
}

/// In hundred-thousandths of a degree, which is about a metre. Its length is the same everywhere on Earth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    #[serde(with = "postcard::fixint::be")]
    latitude: i32,
    #[serde(with = "postcard::fixint::be")]
    longitude: i32,
}

/// Somebody else's card, with the sender's name for them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassedCard {
    pub name: String,
    /// The digit of the printed card's version, and the bytes that its other digits spell.
    version: u8,
    bytes: Vec<u8>,
}

const FIRST_TAG: u8 = 6;
const IS_CHECK_IN: u8 = 1 << 7;
const NEEDS_SUPPLIES: u8 = 1 << 6;
const REPLACES_NEED: u8 = 1 << 5;

impl Part {
    pub fn tagged<T: Tagged>(it: &T) -> Self {
        const { assert!(FIRST_TAG <= T::TAG && T::TAG < IS_CHECK_IN) };
        Self::Tagged { tag: T::TAG, bytes: crate::wire::encode(it) }
    }

    /// `None` for any other part, and for one that no sound app would send.
    pub fn read<T: Tagged>(&self) -> Option<T> {
        match self {
            Self::Tagged { tag, bytes } if *tag == T::TAG => postcard::from_bytes(bytes).ok(),
            _ => None,
        }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        match self {
            Self::CheckIn(it) => {
                let flags =
                    u8::from(it.needs_supplies) * NEEDS_SUPPLIES + u8::from(it.replaces_need) * REPLACES_NEED;
                vec![NO_TEXT, IS_CHECK_IN | flags | it.people.min(CheckIn::MOST_PEOPLE)]
            }
            Self::Tagged { tag, bytes } => crate::wire::encode(&(NO_TEXT, tag, bytes)),
            _ => crate::wire::encode(&(NO_TEXT, self)),
        }
    }

    /// `None` if the words come next.
    pub(crate) fn take(packed: &mut &[u8]) -> Result<Option<Self>, BodyError> {
        let (part, rest) = match *packed {
            [NO_TEXT, byte @ IS_CHECK_IN..=u8::MAX, rest @ ..] => {
                let (needs_supplies, replaces_need) = (byte & NEEDS_SUPPLIES != 0, byte & REPLACES_NEED != 0);
                let people = byte & CheckIn::MOST_PEOPLE;
                (Self::CheckIn(CheckIn { needs_supplies, replaces_need, people }), rest)
            }
            [NO_TEXT, tag @ FIRST_TAG..IS_CHECK_IN, rest @ ..] => {
                let (bytes, rest) = postcard::take_from_bytes::<&[u8]>(rest).map_err(|_| BodyError)?;
                (Self::Tagged { tag: *tag, bytes: bytes.to_vec() }, rest)
            }
            [NO_TEXT, rest @ ..] => postcard::take_from_bytes(rest).map_err(|_| BodyError)?,
            _ => return Ok(None),
        };
        *packed = rest;
        Ok(Some(part))
    }
}

impl CheckIn {
    pub const MOST_PEOPLE: u8 = REPLACES_NEED - 1;
}

impl Position {
    const STEPS_A_DEGREE: f64 = 100_000.0;

    /// `None` if there is no such place.
    pub fn new(degrees: [f64; 2]) -> Option<Self> {
        let [latitude, longitude] = degrees.map(|it| (it * Self::STEPS_A_DEGREE).round() as i32);
        is_on_earth(degrees).then_some(Self { latitude, longitude })
    }

    /// The latitude and the longitude, unless a faulty app has sent ones that no place has.
    pub fn degrees(self) -> Option<[f64; 2]> {
        Some([self.latitude, self.longitude].map(|it| f64::from(it) / Self::STEPS_A_DEGREE))
            .filter(|&degrees| is_on_earth(degrees))
    }
}

fn is_on_earth([latitude, longitude]: [f64; 2]) -> bool {
    latitude.abs() <= 90.0 && longitude.abs() <= 180.0
}

impl PassedCard {
    pub fn new(name: String, card: &PrintedCard) -> Self {
        let text = card.to_string();
        let (prefix, digits) = text.split_once(':').expect("a card has a colon");
        let bytes = BASE32.decode(digits.as_bytes()).expect("a card is in base 32");
        Self { name, version: prefix.bytes().last().unwrap_or_default(), bytes }
    }

    pub fn printed(&self) -> Result<PrintedCard, CardError> {
        format!("HARBOR{}:{}", char::from(self.version), BASE32.encode(&self.bytes)).parse()
    }
}
