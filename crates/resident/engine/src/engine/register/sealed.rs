//! What a record and a message say, under their seals.

use harbor_bundle::{ResidentKey, Signature};
use harbor_client::{Identity, PassedCard};
use harbor_register::{Body, Lock, Name, Row, Secret, encode};
use serde::{Deserialize, Serialize};

/// Each is also the version of what it seals.
const RECORD: &str = "record 1";
const HEARSAY: &str = "hearsay 1";
const MESSAGE: &str = "message 1";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Word {
    pub unix_minute: u32,
    pub name: String,
    pub needs_supplies: bool,
    /// Zero if that is unsaid.
    pub people: u8,
    pub words: String,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub word: Word,
    /// It has no key, so it tells nothing to a reader who lacks her card. The byte spares him most of his contacts.
    signature: Option<(u8, Signature)>,
}

#[derive(Serialize, Deserialize)]
pub struct Message {
    pub from: PassedCard,
    pub words: String,
}

impl Record {
    pub fn seal(secret: &Secret, lock: Lock, word: Word, signer: Option<&Identity>) -> Body {
        let sign = |it: &Identity| {
            (hint(&it.card().key, lock), it.sign_record(&statement(secret.name(), lock, &word)))
        };
        Body::Record(secret.seal(RECORD, lock, &Self { signature: signer.map(sign), word }))
    }

    /// It has no room for a place.
    pub fn seal_hearsay(secret: &Secret, lock: Lock, unix_minute: u32, name: &str) -> Body {
        Body::Hearsay(secret.seal(HEARSAY, lock, &(unix_minute, name)))
    }

    pub fn open(secret: &Secret, row: &Row) -> Option<Self> {
        match &row.body {
            Body::Record(sealed) => secret.open(RECORD, sealed),
            Body::Hearsay(sealed) => {
                let (unix_minute, name) = secret.open(HEARSAY, sealed)?;
                Some(Self { word: Word { unix_minute, name, ..Word::default() }, signature: None })
            }
            _ => None,
        }
    }

    pub fn is_signed_by(&self, row: &Row, key: &ResidentKey) -> bool {
        self.signature.zip(row.body.sealed()).is_some_and(|((its_hint, signature), sealed)| {
            its_hint == hint(key, sealed.lock)
                && Identity::has_signed_record(key, &statement(row.name, sealed.lock, &self.word), signature)
        })
    }
}

impl Message {
    pub fn seal(&self, secret: &Secret, lock: Lock) -> Body {
        Body::Message(secret.seal(MESSAGE, lock, self))
    }

    pub fn open(secret: &Secret, row: &Row) -> Option<Self> {
        if let Body::Message(sealed) = &row.body { secret.open(MESSAGE, sealed) } else { None }
    }
}

pub fn opens(secret: &Secret, row: &Row) -> bool {
    Record::open(secret, row).is_some() || Message::open(secret, row).is_some()
}

fn statement(name: Name, lock: Lock, word: &Word) -> Vec<u8> {
    encode(&(name, lock, word))
}

/// It is another for each record, so it links none to another or to her mailbox.
fn hint(key: &ResidentKey, lock: Lock) -> u8 {
    blake3::keyed_hash(&key.0, &lock.0).as_bytes()[0]
}
