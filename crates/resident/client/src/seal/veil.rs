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
    /// The code of the sender's, if it is not the recipient's. A header has it apart from the rest.
    #[serde(skip)]
    pub county: Option<[u8; 2]>,
}

impl Veil {
    /// It is the same each time, so that a restored app makes the same envelope of the same message.
    /// `home` is ours as the recipient names it, and `to` must be usable.
    pub fn over(me: &Identity, home: NodeId, to: &ResidentKey) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("harbor veil secret 1");
        let secret = Secret(hasher.update(me.signing.as_bytes()).update(&to.0).finalize().into());
        let shared = agree(&secret, to.0).expect("a conversation's key is usable");
        let county = home.county().map(|code| code.0.get().to_be_bytes());
        let home = (home.number() | if me.is_walk_up { WALK_UP } else { 0 }).to_be_bytes();
        Self { public: fresh_public(&secret), key: me.card().key.0, home, county }.masked(&shared, to)
    }

    /// The card that it claims, and whether that is a walk-up identity.
    pub fn lift(self, me: &Identity) -> Option<(Card, bool)> {
        let shared = agree(&Secret(me.signing.to_scalar_bytes()), self.public)?;
        let Self { key, home, county, .. } = self.masked(&shared, &me.card().key);
        let [county, number] = [county.unwrap_or_default(), home].map(u16::from_be_bytes);
        let home = NodeId::from_parts(county, number & !WALK_UP);
        Some((Card { key: ResidentKey(key), home }, number & WALK_UP != 0))
    }

    pub fn with_county(self, county: Option<[u8; 2]>) -> Self {
        Self { county, ..self }
    }

    fn masked(mut self, shared: &Secret, to: &ResidentKey) -> Self {
        let mut mask = [0; 36];
        let mut hasher = blake3::Hasher::new_derive_key("harbor veil mask 1");
        hasher.update(&shared.0).update(&self.public).update(&to.0).finalize_xof().fill(&mut mask);
        let card = self.key.iter_mut().chain(&mut self.home).chain(self.county.iter_mut().flatten());
        card.zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        self
    }
}
