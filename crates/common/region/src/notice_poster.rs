//! Those who may post notices for one place, without being alerters.

use serde::{Deserialize, Serialize};

use crate::input::{FileError, Value};
use crate::{desk_key, parse};

/// Each adds about 70 bytes to the plan.
pub(crate) const MOST_NOTICE_POSTERS: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticePoster {
    pub name: String,
    pub key: [u8; 32],
    /// As her notices name it.
    pub place: String,
}

impl NoticePoster {
    pub const LONGEST_PLACE_BYTES: usize = 80;

    /// In the same form as a desk's.
    pub fn key_text(&self) -> String {
        desk_key::text(&self.key)
    }

    pub(crate) fn read(table: &Value) -> Result<Self, FileError> {
        let fields = table.fields()?.only(&["name", "key", "place"])?;
        let value = fields.require("place")?;
        let place = value.text()?.trim().to_owned();
        if !(1..=Self::LONGEST_PLACE_BYTES).contains(&place.len()) {
            return Err(value.error(format!("a \"place\" has from 1 to {} bytes", Self::LONGEST_PLACE_BYTES)));
        }
        Ok(Self {
            name: parse::name(fields)?,
            key: desk_key::read(fields.require("key")?, "notice-poster")?,
            place,
        })
    }
}
