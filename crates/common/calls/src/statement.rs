//! A dispatcher's signature on the marks of a word, so that no gateway can take or close a call.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use harbor_region::{Holder, Plan, Role};
use serde::{Deserialize, Serialize};

use crate::{Initials, Mark, Marks, Name, initials};

/// All the marks that one dispatcher knew of. So they can vouch for those of one who has been revoked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Statement {
    pub marks: Marks,
    by: Signatory,
    /// In halves, because serde stops at arrays of 32.
    signature: [[u8; 32]; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Signatory {
    Key([u8; 32]),
    /// Only between gateways, whose plans have the rest.
    Initials(Initials),
}

/// Where a copy of a call comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// An app's own gateway, which is trusted to have heard a revoked dispatcher before the revocation.
    OwnGateway,
    /// For a gateway, a listed dispatcher's app, which is trusted as far.
    OwnApp,
    /// The gateway from which a mirror, or another gateway of a desk that shows the call, first gets it. With no earlier marks to
    /// judge by, they trust it as that desk's apps have.
    FirstCopy,
    OtherGateway,
}

fn text(word: Name, marks: &Marks) -> Vec<u8> {
    postcard::to_extend(&(word, marks), b"harbor call marks 1".to_vec()).expect("marks always encode")
}

impl Statement {
    pub fn sign(key: &SigningKey, word: Name, marks: Marks) -> Self {
        let signature = key.sign(&text(word, &marks));
        let by = Signatory::Key(key.verifying_key().to_bytes());
        Self { marks, by, signature: [*signature.r_bytes(), *signature.s_bytes()] }
    }

    /// It counts only in the table that it is put in. Earlier releases stored marks without signatures.
    pub fn unsigned(marks: Marks) -> Self {
        Self { marks, by: Signatory::Key([0; 32]), signature: [[0; 32]; 2] }
    }

    pub(crate) fn is_unsigned(&self) -> bool {
        self.key() == Some([0; 32])
    }

    /// Whether the plan lists the dispatcher who signed it.
    pub fn is_by_listed(&self, plan: &Plan) -> bool {
        plan.region.desks.iter().any(|desk| self.by == Signatory::Key(desk.key))
    }

    pub(crate) fn abbreviated(self, plan: &Plan) -> Self {
        match self.by {
            Signatory::Key(key) if self.is_by_listed(plan) => {
                Self { by: Signatory::Initials(initials(&key)), ..self }
            }
            _ => self,
        }
    }

    pub(crate) fn key(&self) -> Option<[u8; 32]> {
        if let Signatory::Key(key) = self.by { Some(key) } else { None }
    }

    pub(crate) fn written_out(self, mut keys: impl Iterator<Item = [u8; 32]>) -> Self {
        let key = keys.find(|key| self.by == Signatory::Initials(initials(key)));
        Self { by: key.map_or(self.by, Signatory::Key), ..self }
    }

    /// A thief may have a former dispatcher's key. So from afar it can only settle a word that she still holds by the
    /// marks that are `known`, or make one need a person again. She can't come to hold an open one that way.
    /// No marks are known of a word that comes here with this statement. Only a revoked key is doubted then.
    pub(crate) fn is_credible(&self, plan: &Plan, source: Source, word: Name, known: Option<&Marks>) -> bool {
        let Signatory::Key(key) = self.by else { return false };
        let mark = |marks: &Marks| marks.mark_among(plan.region.desks.iter().map(|desk| desk.key));
        let is_harmless = source != Source::OtherGateway
            || known.is_none() && !plan.voids(&Holder { role: Role::Desk, name: "", key: &key })
            || known.is_some_and(|known| known.holders().any(|holder| holder == initials(&key)))
            || mark(&self.marks) == Mark::New
                && (self.marks.holders().next().is_none() || known.map(mark) == Some(Mark::Closed));
        (self.is_by_listed(plan) || is_harmless && plan.has_retired_desk(&key)) && self.is_authentic(word)
    }

    /// Its signer, if that is a former dispatcher who says that she has closed the word.
    pub(crate) fn former_closer(&self, plan: &Plan, word: Name) -> Option<Initials> {
        let key = self.key().filter(|key| !self.is_by_listed(plan) && plan.has_retired_desk(key))?;
        let is_close = self.marks.only(initials(&key)).mark() == Mark::Closed;
        (is_close && self.is_authentic(word)).then(|| initials(&key))
    }

    fn is_authentic(&self, word: Name) -> bool {
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        let key = self.key().and_then(|key| VerifyingKey::from_bytes(&key).ok());
        key.is_some_and(|key| key.verify_strict(&text(word, &self.marks), &signature).is_ok())
    }
}
