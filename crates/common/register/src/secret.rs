//! What only those who know an address, and any family word, can work out.

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use argon2::{Algorithm, Argon2, Params, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::{Address, Lock, Name, Sealed, decode, encode, hash};

/// 19 MiB and two passes. A phone's page never gives memory back, and a volunteer's list pays this for each row.
const COST: Params = match Params::new(19 << 10, 2, 1, None) {
    Ok(params) => params,
    Err(_) => panic!("these settings are within Argon2's limits"),
};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret([u8; 32]);

impl Secret {
    /// This is slow on purpose. The region's founding key is the salt, so no table of guesses serves two regions.
    pub fn derive(founder: &[u8; 32], address: &Address, word: &str) -> Self {
        let (mut secret, input) = ([0; 32], encode(&(address.as_str(), Self::plain_word(word))));
        Argon2::new(Algorithm::Argon2id, Version::V0x13, COST)
            .hash_password_into(&input, &hash::<16>("harbor register salt 1", founder), &mut secret)
            .expect("the input is within Argon2's limits");
        Self(secret)
    }

    /// A family word is agreed by mouth, so case, accents, spaces and punctuation make no difference.
    pub fn plain_word(word: &str) -> String {
        let counts =
            |c: &char| !(c.is_whitespace() || c.is_ascii_punctuation() || is_combining_mark(*c) || *c == '’');
        word.nfkd().flat_map(char::to_lowercase).filter(counts).collect()
    }

    pub fn name(&self) -> Name {
        Name(hash("harbor register name 1", &self.0))
    }

    /// The tag covers the lock, so a copy of a row can't outlast its taking back.
    pub fn seal(&self, purpose: &str, lock: Lock, plain: &impl Serialize) -> Sealed {
        let bytes = self.cipher().encrypt([purpose.as_bytes(), &lock.0], &encode(plain));
        Sealed { lock, bytes: bytes.expect("two headers are within the limit").into() }
    }

    pub fn open<T: DeserializeOwned>(&self, purpose: &str, sealed: &Sealed) -> Option<T> {
        decode(&self.cipher().decrypt([purpose.as_bytes(), &sealed.lock.0], &sealed.bytes).ok()?)
    }

    fn cipher(&self) -> Aes256Siv {
        Aes256Siv::new(&hash::<64>("harbor register key 1", &self.0).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_opens_only_with_its_number_word_region_purpose_and_lock() {
        let derive =
            |region, number: &str, word| Secret::derive(&[region; 32], &number.parse().unwrap(), word);
        let secret = derive(1, "828 555 0134", "Piña colada");
        let sealed = secret.seal("record", Lock([1; 8]), &"safe");
        assert_eq!(
            derive(1, "+18285550134", " pina-COLADA").open("record", &sealed),
            Some("safe".to_owned())
        );
        for other in [
            derive(2, "8285550134", "pinacolada"),
            derive(1, "8285550135", "pinacolada"),
            derive(1, "8285550134", ""),
        ] {
            assert!(other.name() != secret.name() && other.open::<String>("record", &sealed).is_none());
        }
        assert_eq!(secret.open::<String>("message", &sealed), None);
        assert_eq!(secret.open::<String>("record", &Sealed { lock: Lock([2; 8]), ..sealed }), None);
    }
}
