//! Diffie-Hellman for the lab, which holds both sides' secrets and sets up 160,000 pairs of apps before each run.
//!
//! With both secrets, the shared point is one multiple of the base point, which a table gives in a fifth of the
//! time. Every result is the one that `agreement` gives. The table's timing shows the secrets, so no real app uses it.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::traits::Identity as _;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::{Secret, agreement};
use crate::Identity;

/// For each byte of a scalar, what each of its values adds.
static MULTIPLES: LazyLock<Vec<Vec<EdwardsPoint>>> = LazyLock::new(|| {
    let units =
        std::iter::successors(Some(ED25519_BASEPOINT_POINT), |unit| Some(unit * Scalar::from(256u16)));
    let row = |unit| std::iter::successors(Some(EdwardsPoint::identity()), move |sum| Some(sum + unit));
    units.take(32).map(|unit| row(unit).take(256).collect()).collect()
});

fn times_base(scalar: Scalar) -> EdwardsPoint {
    // All are fetched before any is added, so that the waits for memory overlap.
    let terms: [_; 32] = std::array::from_fn(|place| MULTIPLES[place][usize::from(scalar[place])]);
    terms.iter().sum()
}

fn scalar(secret: [u8; 32]) -> Scalar {
    Scalar::from_bytes_mod_order(clamp_integer(secret))
}

fn shared(product: Scalar) -> Secret {
    Secret(times_base(product).to_montgomery().to_bytes())
}

/// The fresh keys of one meeting of two apps.
#[derive(Clone, Default)]
pub struct Rehearsal {
    /// Each public key, with its secret.
    keys: Vec<([u8; 32], Scalar)>,
    /// By the product of two secrets, for the side that comes second.
    agreed: Vec<(Scalar, Secret)>,
}

impl Rehearsal {
    pub fn pair_secret(a: &Identity, b: &Identity) -> Secret {
        let product = scalar(a.signing.to_scalar_bytes()) * scalar(b.signing.to_scalar_bytes());
        agreement::pair_from(&shared(product), a.card().key, b.card().key)
    }

    pub fn fresh_public(&mut self, fresh: &Secret) -> [u8; 32] {
        let secret = scalar(fresh.0);
        let public = times_base(secret).compress().to_bytes();
        self.keys.push((public, secret));
        public
    }

    /// `None` if their key was not made here.
    pub fn fresh_root(&mut self, pair: &Secret, mine: &Secret, theirs: [u8; 32]) -> Option<Secret> {
        let product = scalar(mine.0) * self.keys.iter().find(|key| key.0 == theirs)?.1;
        let place = self.agreed.iter().position(|known| known.0 == product).unwrap_or_else(|| {
            self.agreed.push((product, shared(product)));
            self.agreed.len() - 1
        });
        Some(agreement::root_from(pair, &self.agreed[place].1))
    }
}

#[cfg(test)]
mod tests {
    use harbor_region::NodeId;

    use super::*;

    #[test]
    fn every_result_is_that_of_a_real_agreement() {
        let mut random = Secret([1; 32]);
        for _ in 0..20 {
            let [a, b] = [random.draw(), random.draw()].map(|secret| Identity::new(secret.0, NodeId(0)));
            let pair = Rehearsal::pair_secret(&a, &b);
            assert_eq!(pair.0, agreement::pair_secret(&a, &b.card().key).unwrap().0);

            let (mut rehearsal, secrets) = (Rehearsal::default(), [random.draw(), random.draw()]);
            let publics = secrets.each_ref().map(|secret| rehearsal.fresh_public(secret));
            assert_eq!(publics, secrets.each_ref().map(agreement::fresh_public));
            for (mine, theirs) in [(&secrets[0], publics[1]), (&secrets[1], publics[0])] {
                let real = agreement::fresh_root(&pair, mine, theirs).unwrap();
                assert_eq!(rehearsal.fresh_root(&pair, mine, theirs).unwrap().0, real.0);
            }
        }
    }
}
