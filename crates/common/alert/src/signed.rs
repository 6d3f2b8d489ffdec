//! An alert as apps and disks have it: the version, its [encoding](crate::encoding), and an Ed25519 signature.

use std::collections::BTreeSet;

use bytes::Bytes;
use ed25519_dalek::{SIGNATURE_LENGTH, Signature, Signer, SigningKey, VerifyingKey};
use harbor_bundle::ResidentKey;
use harbor_bundle::app::BulletinId;

use crate::{Alert, AlertError, Dossier, LATEST_VERSION, LONGEST_LIFETIME, Line, Thread, Version, Warning};

const CONTEXT: &[u8] = b"harbor alert";
/// Room for the 1,800 characters of a broadcast alert in four languages, and it is still one packet to an app.
pub const LARGEST_BYTES: usize = 8000;

/// An alert whose signature has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    bytes: Bytes,
    pub id: BulletinId,
    pub thread: Thread,
    pub line: Line,
    pub issued_s: u32,
    pub kept_s: u32,
    /// What its dossier says that it replaces, if it has one.
    replaced: Option<Vec<Version>>,
}

pub type SignersDigest = [u8; 4];

/// Shows whether two plans believe the same alerters.
pub fn signers_digest(keys: impl IntoIterator<Item = ResidentKey>) -> SignersDigest {
    let keys = Vec::from_iter(BTreeSet::from_iter(keys.into_iter().map(|key| key.0)));
    let hash = blake3::hash(keys.as_flattened());
    std::array::from_fn(|place| hash.as_bytes()[place])
}

impl Warning {
    /// Whether an alert that carries it can be signed.
    pub fn check(&self) -> Result<(), AlertError> {
        let (issued_s, kept_s) = (u32::MAX, LONGEST_LIFETIME.as_secs() as u32);
        let warning = Some(self.clone());
        let alert = Alert { issued_s, revises_s: issued_s, kept_s, warning, ..Alert::default() };
        alert.check()?;
        (body(&alert).len() + SIGNATURE_LENGTH <= LARGEST_BYTES).then_some(()).ok_or(AlertError::TooLarge)
    }
}

impl Signed {
    /// It fills in `signer`.
    pub fn new(key: &SigningKey, alert: Alert) -> Result<Self, AlertError> {
        let public = ResidentKey::of(key);
        let alert = Alert { signer: [public.0[0], public.0[1]], ..alert };
        let signature = key.sign(&[CONTEXT, &body(&alert)].concat());
        Self::open(Self::join(&alert, &signature.to_bytes()), [public])
    }

    /// `keys` are those that may sign alerts.
    pub fn open(bytes: Bytes, keys: impl IntoIterator<Item = ResidentKey>) -> Result<Self, AlertError> {
        if bytes.len() > LARGEST_BYTES {
            return Err(AlertError::TooLarge);
        }
        let (alert, signature) = split(&bytes).ok_or(AlertError::Malformed)?;
        // Nodes take an alert apart for the air, so only the one encoding can be put together again.
        if Self::join(&alert, signature) != bytes {
            return Err(AlertError::Malformed);
        }
        let statement = [CONTEXT, &bytes[..bytes.len() - SIGNATURE_LENGTH]].concat();
        let has_signed = |key: &ResidentKey| {
            key.0.starts_with(&alert.signer)
                && VerifyingKey::from_bytes(&key.0)
                    .is_ok_and(|key| key.verify_strict(&statement, &Signature::from_bytes(signature)).is_ok())
        };
        let key = keys.into_iter().find(has_signed).ok_or(AlertError::Signature)?;
        alert.check()?;
        let Alert { issued_s, revises_s, kept_s, .. } = alert;
        let thread = Thread { key, begun_s: issued_s - revises_s };
        let line =
            Line { origin: alert.extras.origin.unwrap_or(Line::origin_of(&key)), begun_s: thread.begun_s };
        let replaced = alert.extras.source.and_then(|it| it.dossier()).map(|it| it.replaced);
        Ok(Self { id: BulletinId::of(&bytes), bytes, thread, line, issued_s, kept_s, replaced })
    }

    /// By when it was signed.
    pub fn rank(&self) -> (u32, [u8; 6]) {
        (self.issued_s, self.id.0)
    }

    /// Alerters who are cut off from each other may give one line to files for different parts of its area. So an alert
    /// with a dossier replaces only what that names, and [rulings](crate::Ruling) settle the rest.
    pub fn replaces(&self, old: &Self) -> bool {
        let names = |all: &Vec<Version>| {
            self.thread == old.thread || all.iter().any(|it| it.covers(&Version::of(old)))
        };
        self.rank() > old.rank() && self.replaced.as_ref().map_or(self.line == old.line, names)
    }

    pub fn may_end_others(&self) -> bool {
        self.issued_s > self.thread.begun_s || self.dossier().is_some_and(|it| it.may_end_others())
    }

    pub fn is_cancellation_by_hand(&self) -> bool {
        self.alert().warning.is_none() && self.dossier().is_some_and(|it| it.is_by_hand)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn alert(&self) -> Alert {
        self.parts().0
    }

    pub fn dossier(&self) -> Option<Dossier> {
        self.alert().extras.source?.dossier()
    }

    pub fn parts(&self) -> (Alert, &[u8; SIGNATURE_LENGTH]) {
        split(&self.bytes).expect("it was read when it was opened")
    }

    /// Undoes [`Self::parts`].
    pub fn join(alert: &Alert, signature: &[u8; SIGNATURE_LENGTH]) -> Bytes {
        [&body(alert), &signature[..]].concat().into()
    }
}

fn body(alert: &Alert) -> Vec<u8> {
    alert.encode(vec![alert.version()])
}

fn split(bytes: &[u8]) -> Option<(Alert, &[u8; SIGNATURE_LENGTH])> {
    let (&version, rest) =
        bytes.split_first().filter(|(version, _)| (1..=LATEST_VERSION).contains(version))?;
    let (body, signature) = rest.split_last_chunk()?;
    Some((Alert::decode(version, body)?, signature))
}
