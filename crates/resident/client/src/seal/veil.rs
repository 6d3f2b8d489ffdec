//! Hides who a first contact is from: the sender's card, masked under a key that only the recipient can
//! work out. The envelope's tag covers it, and so proves the card.

use harbor_bundle::ResidentKey;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::Secret;
use super::agreement::{agree, fresh_public};
use crate::{Card, Identity};

/// In the home's number, of which no region uses this many.
const WALK_UP: u16 = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Veil {
    public: [u8; 32],
    key: [u8; 32],
    home: [u8; 2],
}

impl Veil {
    /// It is the same each time, so that a restored app makes the same envelope of the same message.
    /// `to` must be usable.
    pub fn over(me: &Identity, to: &ResidentKey) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("harbor veil secret 1");
        let secret = Secret(hasher.update(me.signing.as_bytes()).update(&to.0).finalize().into());
        let shared = agree(&secret, to.0).expect("a conversation's key is usable");
        let home = me.card().home.number() | if me.is_walk_up { WALK_UP } else { 0 };
        Self { public: fresh_public(&secret), key: me.card().key.0, home: home.to_be_bytes() }
            .masked(&shared, to)
    }

    /// The card that it claims, and whether that is a walk-up identity.
    pub fn lift(self, me: &Identity) -> Option<(Card, bool)> {
        let shared = agree(&Secret(me.signing.to_scalar_bytes()), self.public)?;
        let Self { key, home, .. } = self.masked(&shared, &me.card().key);
        let home = u16::from_be_bytes(home);
        Some((Card { key: ResidentKey(key), home: NodeId::numbered(home & !WALK_UP) }, home & WALK_UP != 0))
    }

    fn masked(mut self, shared: &Secret, to: &ResidentKey) -> Self {
        let mut mask = [0; 34];
        let mut hasher = blake3::Hasher::new_derive_key("harbor veil mask 1");
        hasher.update(&shared.0).update(&self.public).update(&to.0).finalize_xof().fill(&mut mask);
        self.key.iter_mut().chain(&mut self.home).zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        self
    }
}
