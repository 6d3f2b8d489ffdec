//! Contact cards, and the safety number with which two people check that they hold each other's.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD_NOCASE as BASE32;
use harbor_bundle::{Mailbox, ResidentKey};
use harbor_region::{NodeId, OperatorId, Region};
use serde::{Deserialize, Serialize};

use crate::seal::is_usable;

/// The digit of the version and a colon follow.
const PREFIX: &str = "HARBOR";
/// Catches all but one in 16 million typing mistakes.
const CHECK_BYTES: usize = 3;
const WALK_UP: u8 = 1;
/// Of the founding key. They only find the county's row in a signed plan.
const COUNTY_BYTES: usize = 5;

/// All that is needed to write to a resident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Card {
    pub key: ResidentKey,
    pub home: NodeId,
}

/// A card as people pass it on. Its text is 80 capitals and digits, which a QR code holds in its compact
/// alphanumeric mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrintedCard {
    /// As its owner's county names it. [`Self::check`] gives the one to write to.
    pub card: Card,
    pub is_walk_up: bool,
    /// Stands for the operator and the home's name, neither of which a later plan can change. A card of
    /// version 1 has none.
    mark: Option<[u8; 2]>,
    /// Since version 3.
    county: Option<[u8; COUNTY_BYTES]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CardError {
    #[error("a contact card starts with {PREFIX}, a digit and a colon")]
    Prefix,
    #[error("the contact card is of a later version; update the app")]
    Version,
    #[error("the contact card is cut short or mistyped")]
    Mistyped,
    #[error("the contact card's key is not one that a resident can have")]
    Key,
    #[error(
        "this card is from another region, and no treaty carries mail there, so no message could reach its owner"
    )]
    OtherRegion,
    #[error("this card may be from another region, and is too old to say which; ask its owner for a new one")]
    Outdated,
    #[error("this card is from another region, or from a newer plan of this one")]
    UnknownHome,
}

impl Card {
    pub fn mailbox(&self) -> Mailbox {
        self.key.mailbox(self.home)
    }
}

impl PrintedCard {
    pub fn new(card: Card, is_walk_up: bool, operator: &OperatorId, region: &Region) -> Self {
        let mark = Some(mark(card, operator, region).unwrap_or_default());
        let founder_of = |code| region.county(code).map_or([0; 32], |county| county.founder);
        let county = card.home.county().map_or(operator.0, founder_of).first_chunk().copied();
        Self { card: Card { home: NodeId::numbered(card.home.number()), ..card }, is_walk_up, mark, county }
    }

    /// Whether its owner's home is in this very region.
    pub fn is_of(&self, operator: &OperatorId, region: &Region) -> bool {
        self.check(operator, region).is_ok_and(|card| !card.home.is_abroad())
    }

    /// The card as this region names it, if mail from here can reach it.
    pub fn check(&self, operator: &OperatorId, region: &Region) -> Result<Card, CardError> {
        if let Some(start) = self.county.filter(|start| !operator.0.starts_with(start)) {
            let county = region.counties().iter().find(|county| county.founder.starts_with(&start));
            let home = self.card.home.in_county(county.ok_or(CardError::OtherRegion)?.code);
            return Ok(Card { home, ..self.card });
        }
        // One that was passed on in another county, which doesn't know the home's name, has a blank mark.
        let stated = self.mark.filter(|&mark| self.county.is_none() || mark != [0; 2]);
        match mark(self.card, operator, region) {
            Some(ours) if stated.is_none_or(|mark| mark == ours) => Ok(self.card),
            _ if self.county.is_none() && !region.counties().is_empty() => Err(CardError::Outdated),
            Some(_) => Err(CardError::OtherRegion),
            None => Err(CardError::UnknownHome),
        }
    }
}

fn mark(card: Card, operator: &OperatorId, region: &Region) -> Option<[u8; 2]> {
    let home = region.nodes.get(card.home.index()).filter(|_| !region.is_guest(card.home))?;
    let hash = blake3::keyed_hash(&operator.0, home.name.as_bytes());
    hash.as_bytes().first_chunk().copied()
}

impl fmt::Display for PrintedCard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [&self.card.key.0[..], &self.card.home.number().to_be_bytes()].concat();
        if let Some([high, low]) = self.mark {
            bytes.extend([high, low, if self.is_walk_up { WALK_UP } else { 0 }]);
        }
        bytes.extend(self.county.iter().flatten());
        bytes.extend(&blake3::hash(&bytes).as_bytes()[..CHECK_BYTES]);
        let version = 1 + u8::from(self.mark.is_some()) + u8::from(self.county.is_some());
        write!(f, "{PREFIX}{version}:{}", BASE32.encode(&bytes))
    }
}

/// Letter case, white space and hyphens make no difference.
impl FromStr for PrintedCard {
    type Err = CardError;

    fn from_str(text: &str) -> Result<Self, CardError> {
        let text = text.replace(|c: char| c.is_whitespace() || c == '-', "").to_ascii_uppercase();
        let (version, digits) =
            text.strip_prefix(PREFIX).and_then(|rest| rest.split_once(':')).ok_or(CardError::Prefix)?;
        match version.parse::<u8>() {
            Ok(1..=3) => {}
            Ok(4..) => return Err(CardError::Version),
            _ => return Err(CardError::Prefix),
        }
        let bytes = BASE32.decode(digits.as_bytes()).map_err(|_| CardError::Mistyped)?;
        let (key, rest) = bytes.split_first_chunk().ok_or(CardError::Mistyped)?;
        let (home, rest) = rest.split_first_chunk().ok_or(CardError::Mistyped)?;
        let (mark, is_walk_up, county) = match *rest {
            [high, low, flags, ref county @ .., _, _, _] => {
                (Some([high, low]), flags == WALK_UP, county.try_into().ok())
            }
            _ => (None, false, None),
        };
        let card = Card { key: ResidentKey(*key), home: NodeId::numbered(u16::from_be_bytes(*home)) };
        let printed = Self { card, is_walk_up, mark, county };
        if printed.to_string() != text {
            return Err(CardError::Mistyped);
        }
        is_usable(&card.key).then_some(printed).ok_or(CardError::Key)
    }
}

/// Twelve groups of five digits, the same on both people's screens. Each key makes one half, so an
/// impostor needs a second preimage of about 100 bits, and a collision is of no use.
pub fn safety_number(a: &ResidentKey, b: &ResidentKey) -> String {
    let groups = [a.min(b), a.max(b)].into_iter().flat_map(|key| {
        let hash = blake3::derive_key("harbor safety number 1", &key.0);
        (0..6).map(move |group| {
            let value = hash[group * 5..][..5].iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
            format!("{:05}", value % 100_000)
        })
    });
    groups.collect::<Vec<_>>().join(" ")
}
