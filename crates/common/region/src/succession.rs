//! Replacing the operator's key.
//!
//! Key files, apps and contact cards know a region by its founding key. Each plan carries the signed handovers
//! that lead from there to the key that signed it, so whoever knows the first can check the last.

use std::time::Duration;

use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{OperatorId, OperatorKey, Plan, PlanError, PublicKey};

/// Each handover starts a new range of serials, so no serial that an old key has signed can outrank the new key's.
/// A range is over 30,000 years of Unix time.
const SERIALS_EACH: u64 = 1_000_000_000_000;
/// Every plan carries them all, and they are checked before its signature is.
const MOST_HANDOVERS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Succession {
    /// `None` in a plan that has never been signed.
    pub(crate) founder: Option<OperatorId>,
    pub(crate) handovers: Vec<Handover>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    operator: [u8; 32],
    /// Once there is one, only it can sign the next handover, so a thief of the operator's key can't.
    spare: Option<[u8; 32]>,
    signature: [[u8; 32]; 2],
}

impl Succession {
    /// The key that the region is known by.
    pub fn founder(&self) -> Option<OperatorId> {
        self.founder
    }

    /// The key that signs plans now.
    pub fn operator(&self) -> Option<OperatorId> {
        self.handovers.last().map(|last| OperatorId(last.operator)).or(self.founder)
    }

    pub fn spare(&self) -> Option<OperatorId> {
        self.handovers.last()?.spare.map(OperatorId)
    }

    /// The only key that can sign the next handover.
    pub fn next_signer(&self) -> Option<OperatorId> {
        self.signer_at(self.handovers.len())
    }

    fn signer_at(&self, place: usize) -> Option<OperatorId> {
        self.handovers[..place]
            .last()
            .map(|last| OperatorId(last.spare.unwrap_or(last.operator)))
            .or(self.founder)
    }

    /// The serials that the present key may give.
    pub fn serials(&self) -> std::ops::Range<u64> {
        let first = self.handovers.len() as u64 * SERIALS_EACH;
        first..first + SERIALS_EACH
    }

    /// `signer` is the spare key, or the operator's if there is no spare.
    pub fn hand_over(
        &mut self,
        signer: &OperatorKey,
        operator: OperatorId,
        spare: Option<OperatorId>,
    ) -> Result<(), PlanError> {
        let founder = *self.founder.get_or_insert(signer.id());
        if self.next_signer() != Some(signer.id()) || self.handovers.len() == MOST_HANDOVERS {
            return Err(PlanError::Handover);
        }
        let mut handover = Handover {
            operator: operator.0,
            spare: spare.map(|spare| spare.0),
            signature: Default::default(),
        };
        let signature = signer.signing.sign(&handover.statement(&founder, self.handovers.len()));
        handover.signature = [*signature.r_bytes(), *signature.s_bytes()];
        self.handovers.push(handover);
        Ok(())
    }

    pub(crate) fn check(founder: OperatorId, handovers: Vec<Handover>) -> Result<Self, PlanError> {
        if handovers.len() > MOST_HANDOVERS {
            return Err(PlanError::Signature);
        }
        let mut signer = founder;
        for (place, handover) in handovers.iter().enumerate() {
            let [r, s] = handover.signature;
            signer.verify(&handover.statement(&founder, place), &Signature::from_components(r, s))?;
            signer = OperatorId(handover.spare.unwrap_or(handover.operator));
        }
        Ok(Self { founder: Some(founder), handovers })
    }

    /// False for a line of keys that branches off, as one by a key that has since been replaced does, unless the key
    /// that `earlier` awaits has signed a later handover in it. That key could as well have handed `earlier` over.
    pub fn continues(&self, earlier: &Self) -> bool {
        let mut later = earlier.handovers.len()..self.handovers.len();
        self.handovers.starts_with(&earlier.handovers)
            || later.any(|place| self.signer_at(place) == earlier.next_signer())
    }

    /// Hands over as [`Self::hand_over`] does, in such a way that this line [continues](Self::continues) a branch too.
    /// `signers` are those that each of the two awaits.
    pub fn join(
        &mut self,
        branch: &Self,
        signers: [&OperatorKey; 2],
        operator: OperatorId,
    ) -> Result<(), PlanError> {
        let ([mut signer, theirs], spare) = (signers, self.spare());
        while signer.id() != theirs.id() || self.handovers.len() < branch.handovers.len() {
            self.hand_over(signer, operator, Some(theirs.id()))?;
            signer = theirs;
        }
        self.hand_over(signer, operator, spare)
    }

    /// For one who has yet to get the plan that has it.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_allocvec(&self.handovers).expect("a vector always has room")
    }

    /// Undoes [`Self::to_bytes`], if that line continues this one.
    pub fn continuation(&self, bytes: &[u8]) -> Option<Self> {
        Self::check(self.founder?, postcard::from_bytes(bytes).ok()?)
            .ok()
            .filter(|later| later.continues(self))
    }
}

impl Plan {
    /// In Unix time, by the operator's clock. A serial counts from that second.
    pub fn signed_at(&self) -> Duration {
        Duration::from_secs(self.operators_serial().saturating_sub(self.succession.serials().start))
    }
}

impl Handover {
    fn statement(&self, founder: &OperatorId, place: usize) -> Vec<u8> {
        let spare = self.spare.as_ref().map_or(&[][..], |spare| spare);
        [b"harbor handover 1", &founder.0[..], &[place as u8], &self.operator, spare].concat()
    }
}

impl OperatorId {
    /// The public key of [`OperatorKey::watching_keys`].
    pub fn watching_key(&self) -> Option<PublicKey> {
        Some(PublicKey(VerifyingKey::from_bytes(&self.0).ok()?.to_montgomery().to_bytes()))
    }

    pub(crate) fn verify(&self, statement: &[u8], signature: &Signature) -> Result<(), PlanError> {
        VerifyingKey::from_bytes(&self.0)
            .and_then(|key| key.verify_strict(statement, signature))
            .map_err(|_| PlanError::Signature)
    }
}
