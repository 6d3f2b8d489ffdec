//! Who a resident is.

use ed25519_dalek::SigningKey;
use harbor_bundle::{ResidentKey, Signature};
use harbor_region::NodeId;

use crate::Card;
use crate::seal::Rehearsal;

const RECORD: &[u8] = b"harbor register record 1";

/// A resident's private key and first home. The driver stores it, apart from the client's records.
#[derive(Clone)]
pub struct Identity {
    pub(crate) signing: SigningKey,
    home: NodeId,
    /// Only while the lab acquaints it with another.
    pub(crate) rehearsal: Option<Box<Rehearsal>>,
    /// It was made by code that a gateway served, so its key may be known to others. Contacts are told.
    pub is_walk_up: bool,
}

impl Identity {
    /// `secret` must be 32 random bytes.
    pub fn new(secret: [u8; 32], home: NodeId) -> Self {
        Self { signing: SigningKey::from_bytes(&secret), home, rehearsal: None, is_walk_up: false }
    }

    /// For a record in the register of who is safe. No other signature begins so.
    pub fn sign_record(&self, statement: &[u8]) -> Signature {
        Signature::sign(&self.signing, &[RECORD, statement].concat())
    }

    pub fn has_signed_record(key: &ResidentKey, statement: &[u8], signature: Signature) -> bool {
        key.signed(&[RECORD, statement].concat(), signature)
    }

    pub fn card(&self) -> Card {
        Card { key: ResidentKey::of(&self.signing), home: self.home }
    }
}
