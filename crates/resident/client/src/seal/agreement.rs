//! Diffie-Hellman: once between two identities, and again and again between fresh keys.
//!
//! Public keys are in Ed25519's form. The shared secret is X25519's for the converted keys, worked out
//! on the Edwards curve because that is faster.

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use harbor_bundle::ResidentKey;

use super::Secret;
use crate::Identity;

/// `None` for bytes that are no point of the curve, or one whose shared secrets anyone can guess.
fn point(public: [u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(public).decompress().filter(|point| !point.is_small_order())
}

pub(super) fn agree(mine: &Secret, theirs: [u8; 32]) -> Option<Secret> {
    Some(Secret(point(theirs)?.mul_clamped(mine.0).to_montgomery().to_bytes()))
}

pub fn is_usable(key: &ResidentKey) -> bool {
    point(key.0).is_some()
}

/// The secret that two residents share without having spoken. `None` if the key is unusable.
pub fn pair_secret(me: &Identity, peer: &ResidentKey) -> Option<Secret> {
    let shared = agree(&Secret(me.signing.to_scalar_bytes()), peer.0)?;
    Some(pair_from(&shared, me.card().key, *peer))
}

/// Several public keys give the same shared secret, so both are hashed in.
pub(super) fn pair_from(shared: &Secret, mine: ResidentKey, peer: ResidentKey) -> Secret {
    let mut hasher = blake3::Hasher::new_derive_key("harbor pair secret 1");
    hasher.update(&shared.0).update(&mine.min(peer).0).update(&mine.max(peer).0);
    Secret(hasher.finalize().into())
}

pub fn fresh_public(fresh: &Secret) -> [u8; 32] {
    EdwardsPoint::mul_base_clamped(fresh.0).compress().to_bytes()
}

/// The root of a new ratchet. Both public keys travelled sealed under `pair`, which vouches for them.
pub fn fresh_root(pair: &Secret, mine: &Secret, theirs: [u8; 32]) -> Option<Secret> {
    Some(root_from(pair, &agree(mine, theirs)?))
}

pub(super) fn root_from(pair: &Secret, shared: &Secret) -> Secret {
    let mut hasher = blake3::Hasher::new_derive_key("harbor ratchet root 1");
    hasher.update(&pair.0).update(&shared.0);
    Secret(hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shared_secret_is_that_of_x25519() {
        let mut random = Secret([1; 32]);
        for _ in 0..20 {
            let (mine, theirs) = (random.draw(), random.draw());
            let converted = x25519_dalek::x25519(theirs.0, x25519_dalek::X25519_BASEPOINT_BYTES);
            assert_eq!(
                agree(&mine, fresh_public(&theirs)).unwrap().0,
                x25519_dalek::x25519(mine.0, converted)
            );
        }
    }
}
