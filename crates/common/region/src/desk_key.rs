//! A desk's or alerter's key in the region file. A slip in it would send every emergency to nobody.

use ed25519_dalek::VerifyingKey;

use crate::input::{FileError, Value};
use crate::{Alerter, Desk};

/// Catches all but one in 16 million slips.
const CHECK_BYTES: usize = 3;

impl Desk {
    /// The key in hex, a hyphen, and check digits.
    pub fn key_text(&self) -> String {
        text(&self.key)
    }

    /// Whether anyone can hold the key. Fifteen in sixteen slips fail this, even with no check digits.
    pub fn has_possible_key(&self) -> bool {
        VerifyingKey::from_bytes(&self.key)
            .is_ok_and(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
    }
}

impl Alerter {
    /// In the same form as a desk's.
    pub fn key_text(&self) -> String {
        text(&self.key)
    }
}

pub(crate) fn text(key: &[u8; 32]) -> String {
    format!("{}-{}", hex::encode(key), check_digits(key))
}

/// The check digits may be left out. `table` is the kind of table that has the key.
pub(crate) fn read(value: &Value, table: &str) -> Result<[u8; 32], FileError> {
    let (text, mut key) = (value.text()?.trim(), [0; 32]);
    let (digits, check) = text.split_once('-').map_or((text, None), |(digits, check)| (digits, Some(check)));
    let is_whole = hex::decode_to_slice(digits, &mut key).is_ok();
    if is_whole && check.is_none_or(|check| check.eq_ignore_ascii_case(&check_digits(&key))) {
        return Ok(key);
    }
    Err(value.error(format!(
        "this {table}'s \"key\" is cut short or mistyped; `harbor region {table}` writes it from the {table}'s card"
    )))
}

fn check_digits(key: &[u8; 32]) -> String {
    hex::encode(&blake3::hash(key).as_bytes()[..CHECK_BYTES])
}
