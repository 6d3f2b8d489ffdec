//! An alert's bytes, in each version. An alert has the earliest version that can hold it.
//!
//! | version | the alert in postcard, and then |
//! | --- | --- |
//! | 1 | Nothing |
//! | 2 | Its [`Extras`] |
//! | 3 | Those, and whichever it has of an origin and a first date |
//! | 4 | Its extras, and a list of sections in rising order of their tags. One with an unknown tag is kept, and not read |

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Alert, Details, Extras};

pub const LATEST_VERSION: u8 = 4;

/// The tags of sections.
const ORIGIN: u8 = 1;
const FIRST_DATE: u8 = 2;
const DETAILS: u8 = 3;
const TIME_UNSURE: u8 = 4;

/// By their tags.
pub type Sections = BTreeMap<u8, Vec<u8>>;

pub(crate) fn encode(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("a vector always has room")
}

fn section(tag: u8, value: Option<impl Serialize>) -> Option<(u8, Vec<u8>)> {
    Some((tag, encode(&value?, Vec::new())))
}

/// The outer `None` is for a malformed one.
fn take<T: DeserializeOwned>(sections: &mut Sections, tag: u8) -> Option<Option<T>> {
    sections.remove(&tag).map(|bytes| postcard::from_bytes(&bytes)).transpose().ok()
}

impl<T> Alert<T> {
    fn details(&self) -> Option<&Details> {
        self.warning.as_ref().map(|it| &it.details).filter(|&it| *it != Details::default())
    }

    pub fn version(&self) -> u8 {
        let Extras { origin, first_dated_s, is_time_unsure, unread, .. } = &self.extras;
        if self.details().is_some() || *is_time_unsure || !unread.is_empty() {
            LATEST_VERSION
        } else {
            1 + u8::from(self.extras != Extras::default())
                + u8::from(origin.is_some() || first_dated_s.is_some())
        }
    }

    /// Appends it, without its version.
    pub fn encode(&self, bytes: Vec<u8>) -> Vec<u8>
    where
        T: Serialize,
    {
        let (mut bytes, extras) = (encode(self, bytes), &self.extras);
        match self.version() {
            1 => {}
            2 | 3 => {
                bytes = encode(extras, bytes);
                bytes.extend(extras.origin.iter().flatten());
                bytes.extend(extras.first_dated_s.into_iter().flat_map(u32::to_be_bytes));
            }
            _ => {
                let known = [
                    section(ORIGIN, extras.origin),
                    section(FIRST_DATE, extras.first_dated_s),
                    section(DETAILS, self.details()),
                    section(TIME_UNSURE, extras.is_time_unsure.then_some(())),
                ];
                let sections =
                    Sections::from_iter(extras.unread.clone().into_iter().chain(known.into_iter().flatten()));
                bytes = encode(&(extras, sections), bytes);
            }
        }
        bytes
    }

    /// The versions before 4 are told apart by their lengths, so any of them stands for all.
    pub fn decode<'a>(version: u8, bytes: &'a [u8]) -> Option<Self>
    where
        T: Deserialize<'a>,
    {
        let (mut alert, rest) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        if rest.is_empty() {
            return Some(alert);
        }
        let (extras, rest) = postcard::take_from_bytes::<Extras>(rest).ok()?;
        if version < LATEST_VERSION {
            let (origin, rest) =
                rest.split_first_chunk().map_or((None, rest), |(it, rest)| (Some(*it), rest));
            let first_dated_s =
                if rest.is_empty() { None } else { Some(u32::from_be_bytes(rest.try_into().ok()?)) };
            return Some(Self { extras: Extras { origin, first_dated_s, ..extras }, ..alert });
        }
        let mut sections: Sections = postcard::from_bytes(rest).ok()?;
        if let Some(details) = take(&mut sections, DETAILS)? {
            alert.warning.as_mut()?.details = details;
        }
        let (origin, first_dated_s) = (take(&mut sections, ORIGIN)?, take(&mut sections, FIRST_DATE)?);
        let is_time_unsure = take::<()>(&mut sections, TIME_UNSURE)?.is_some();
        Some(Self {
            extras: Extras { origin, first_dated_s, is_time_unsure, unread: sections, ..extras },
            ..alert
        })
    }
}
