//! What names a message, whatever seals it. It follows the header, in the clear, as it chooses the key.

use harbor_bundle::cover;
use serde::{Deserialize, Serialize};

use super::take;
use crate::Discard;
use crate::seal::{Branch, Print};

const MARK_BITS: u32 = cover::Stamp::MARK_BITS;
const IS_NAMED: u16 = 1 << MARK_BITS;
/// The two bits above these say what there is of the parent.
const NAME_BITS: u32 = cover::Stamp::NAME_BITS;

/// A draft gets one when it is written. The first of a start is random, and later ones count up and wrap round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(pub(super) u16);

/// Random, and the same for all the drafts of one start to one contact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name(u32);

/// The mark of the message whose number is one lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parent {
    /// It is one lower too.
    Implied,
    /// That message has been confirmed, or there is none.
    Unsaid,
    Stated(Mark),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub mark: Mark,
    /// Without these, the message is *bare*, and its parent is implied.
    pub start: Option<(Name, Parent)>,
}

/// Stands for a draft's words in its fingerprint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    pub print: Print,
    /// The ratchet whose key made the print, if any did.
    pub ratchet: Option<u64>,
}

/// Two envelopes with the same one hold the same message.
pub type Fingerprint = [Print; 2];

impl Mark {
    pub fn new(bits: u32) -> Self {
        Self(bits as u16 % IS_NAMED)
    }

    pub fn bits(self) -> u16 {
        self.0
    }

    pub fn plus(self, steps: u32) -> Self {
        Self::new(steps.wrapping_add(self.0.into()))
    }

    /// Less a message's number, this is its *offset*. That stays the same in a start until a draft is dropped.
    pub fn minus(self, steps: u32) -> Self {
        self.plus(steps.wrapping_neg())
    }

    /// By the shorter way round.
    pub fn steps_after(self, other: Self) -> i32 {
        i32::from((self.0.wrapping_sub(other.0) << 1).cast_signed() >> 1)
    }
}

impl Name {
    pub fn new(bits: u32) -> Self {
        Self(bits % (1 << NAME_BITS))
    }
}

impl Stamp {
    pub fn name(self) -> Option<Name> {
        self.start.map(|(name, _)| name)
    }

    pub fn parent(self) -> Option<Mark> {
        match self.start {
            None | Some((_, Parent::Implied)) => Some(self.mark.minus(1)),
            Some((_, Parent::Stated(mark))) => Some(mark),
            Some((_, Parent::Unsaid)) => None,
        }
    }

    /// What a message has that is this many further on in the same start.
    pub fn after(self, steps: u32) -> Self {
        let start =
            self.start.map(|(name, parent)| (name, if steps == 0 { parent } else { Parent::Implied }));
        Self { mark: self.mark.plus(steps), start }
    }

    pub fn branch(self) -> Branch {
        let bough = self.mark.0 ^ self.name().map_or(0, |name| name.0 as u16);
        Branch::on_bough(
            bough,
            self.name().map(|name| name.0 >> u16::BITS << MARK_BITS | u32::from(self.mark.0)),
        )
    }

    /// A named draft may get another number in each life of its app. A bare one can't.
    pub fn fingerprint(self, number: u32, check: Check) -> Fingerprint {
        let mut hasher = blake3::Hasher::new_derive_key("harbor message fingerprint 1");
        Print::pair(
            hasher.update(&super::encode(&(self.mark, self.name().ok_or(number), check.print))).finalize(),
        )
    }

    pub fn encode(&self) -> Vec<u8> {
        let Some((Name(name), parent)) = self.start else { return self.mark.0.to_be_bytes().into() };
        let (code, stated) = match parent {
            Parent::Implied => (0, None),
            Parent::Unsaid => (1, None),
            Parent::Stated(Mark(mark)) => (2, Some(mark.to_be_bytes())),
        };
        let (mark, name) = ((IS_NAMED | self.mark.0).to_be_bytes(), (code << NAME_BITS | name).to_be_bytes());
        [&mark, &name[1..], stated.as_slice().as_flattened()].concat()
    }

    pub fn take(bytes: &mut &[u8]) -> Result<Self, Discard> {
        let word = u16::from_be_bytes(take(bytes)?);
        let mark = Mark::new(word.into());
        if word & IS_NAMED == 0 {
            return Ok(Self { mark, start: None });
        }
        let [high, middle, low] = take(bytes)?;
        let bits = u32::from_be_bytes([0, high, middle, low]);
        let parent = match bits >> NAME_BITS {
            0 => Parent::Implied,
            1 => Parent::Unsaid,
            2 => Parent::Stated(Mark::new(u16::from_be_bytes(take(bytes)?).into())),
            _ => return Err(Discard::Malformed),
        };
        Ok(Self { mark, start: Some((Name::new(bits), parent)) })
    }
}
