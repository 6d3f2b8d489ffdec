//! Who a resident is.

use ed25519_dalek::SigningKey;
use harbor_bundle::ResidentKey;
use harbor_region::NodeId;

use crate::Card;
use crate::seal::Rehearsal;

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

    pub fn card(&self) -> Card {
        Card { key: ResidentKey::of(&self.signing), home: self.home }
    }
}
