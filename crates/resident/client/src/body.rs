//! What a resident wrote, packed for the air.

use bytes::Bytes;
use harbor_bundle::Class;
use serde::{Deserialize, Serialize};

use crate::{CheckIn, Part, Repeat, Tagged};

/// More than any app puts in one body.
const MOST_PARTS: usize = 16;

/// A message's bytes in packed form. Packing and unpacking are pure, and cost far more than sealing,
/// so a driver may do them on any thread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body {
    pub(crate) class: Class,
    /// `None` if the bytes were over the class's limit.
    pub(crate) packed: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the message is over its size limit, or was not packed by a sound app")]
pub struct BodyError;

impl Body {
    /// Bytes over the class's limit make a body that is refused as invalid when it is sent.
    pub fn pack(class: Class, plain: &[u8]) -> Self {
        Self::packed_by(harbor_text::pack, class, plain)
    }

    /// For words that must not wait until a walk-up phone has fetched the text model. They take three times the air.
    pub fn without_model(class: Class, plain: &[u8]) -> Self {
        Self::packed_by(harbor_text::store, class, plain)
    }

    fn packed_by(pack: fn(&[u8]) -> Vec<u8>, class: Class, plain: &[u8]) -> Self {
        let fits = plain.len() <= class.largest_body_bytes();
        Self { class, packed: fits.then(|| pack(plain).into()) }
    }

    /// For a message that is only its parts. It needs at least one.
    pub fn wordless() -> Self {
        Self { class: Class::Normal, packed: Some(Bytes::new()) }
    }

    /// Puts a part before the others. It counts towards the class's limit.
    pub fn with(self, part: Part) -> Self {
        let packed = self.packed.map(|rest| Bytes::from([&part.encode(), &rest[..]].concat()));
        Self { packed: packed.filter(|it| it.len() <= self.class.largest_packed_bytes()), ..self }
    }

    pub fn with_if_it_fits(self, part: Part) -> Self {
        Some(self.clone().with(part)).filter(Self::fits).unwrap_or(self)
    }

    /// False if it would be refused for its size.
    pub fn fits(&self) -> bool {
        self.packed.is_some()
    }

    /// The words or the file, without the parts.
    pub fn unpack(&self) -> Result<Vec<u8>, BodyError> {
        let Some(words) = self.split()?.1 else { return Ok(Vec::new()) };
        harbor_text::unpack(words, self.class.largest_body_bytes()).map_err(|_| BodyError)
    }

    pub fn parts(&self) -> Result<Vec<Part>, BodyError> {
        Ok(self.split()?.0)
    }

    /// The first sound part of that kind.
    pub fn find<T: Tagged>(&self) -> Option<T> {
        self.parts().ok()?.iter().find_map(Part::read)
    }

    pub fn check_in(&self) -> Option<CheckIn> {
        self.parts().ok()?.into_iter().find_map(|it| if let Part::CheckIn(it) = it { Some(it) } else { None })
    }

    /// Whether it starts, ends or repeats a word that stands in Family.
    pub fn is_tiding(&self) -> bool {
        let is_it =
            |it: &Part| matches!(it, Part::CheckIn(_) | Part::NeedEnded) || it.read::<Repeat>().is_some();
        self.class == Class::Emergency || self.parts().is_ok_and(|parts| parts.iter().any(is_it))
    }

    pub fn has_words(&self) -> bool {
        self.split().is_ok_and(|(_, words)| words.is_some())
    }

    pub(crate) fn awaits_model(&self) -> bool {
        self.split().is_ok_and(|(_, words)| words.is_some_and(harbor_text::awaits_model))
    }

    fn split(&self) -> Result<(Vec<Part>, Option<&[u8]>), BodyError> {
        let (mut rest, mut parts) = (self.packed.as_deref().ok_or(BodyError)?, Vec::new());
        while let Some(part) = Part::take(&mut rest)? {
            if parts.len() == MOST_PARTS {
                return Err(BodyError);
            }
            parts.push(part);
        }
        let words = (parts.is_empty() || !rest.is_empty()).then_some(rest);
        Ok((parts, words))
    }

    pub fn class(&self) -> Class {
        self.class
    }

    pub fn packed(&self) -> &[u8] {
        self.packed.as_deref().unwrap_or_default()
    }
}
