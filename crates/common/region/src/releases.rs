//! What the plan says of releases of the program.

use crate::desk_key;
use crate::input::{Fields, FileError};

const LARGEST_WORD_BYTES: usize = 512;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Releases {
    /// With none, nodes take no release.
    pub key: Option<[u8; 32]>,
    /// The signed word for a switch, or nothing. Only a plan takes it to a node that has just a radio.
    pub switch: Vec<u8>,
}

impl Releases {
    pub fn key_text(key: &[u8; 32]) -> String {
        desk_key::text(key)
    }

    pub(crate) fn read(file: Fields) -> Result<Self, FileError> {
        let key = file.optional("release_key", |value| {
            let slip = "\"release_key\" is cut short or mistyped; `harbor release key` writes it";
            desk_key::read(value, "").map_err(|_| value.error(slip))
        })?;
        let switch = file.optional("release_switch", |value| {
            let word = hex::decode(value.text()?.trim()).ok().filter(|it| it.len() <= LARGEST_WORD_BYTES);
            word.ok_or_else(|| value.error("\"release_switch\" is mistyped, and may be left out"))
        })?;
        Ok(Self { key, switch: switch.unwrap_or_default() })
    }
}
