//! A notice as it is stored and sent: the version, the start of its signer's key, the notice in postcard, and an Ed25519
//! signature.

use bytes::Bytes;
use ed25519_dalek::{SIGNATURE_LENGTH, Signature, Signer, SigningKey, VerifyingKey};
use harbor_bundle::ResidentKey;
use harbor_bundle::app::BulletinId;

use crate::{Notice, NoticeError, Signers};

const VERSION: u8 = 1;
const CONTEXT: &[u8] = b"harbor notice";
/// More than any notice takes.
pub const LARGEST_BYTES: usize = 512;

/// A digest of a signer and a [topic](crate::Topic). Each version of a notice has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(pub [u8; 16]);

/// Among the versions of a topic.
pub type Rank = (u32, BulletinId);

/// A notice whose signature has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    bytes: Bytes,
    pub id: BulletinId,
    pub signer: ResidentKey,
    pub slot: Slot,
    pub notice: Notice,
}

impl Signed {
    pub fn new(key: &SigningKey, notice: &Notice, signers: &Signers) -> Result<Self, NoticeError> {
        notice.check()?;
        let [first, second, ..] = ResidentKey::of(key).0;
        let body =
            postcard::to_extend(notice, vec![VERSION, first, second]).expect("a vector always has room");
        let signature = key.sign(&[CONTEXT, &body].concat());
        Self::open([&body[..], &signature.to_bytes()].concat().into(), signers)
    }

    pub fn open(bytes: Bytes, signers: &Signers) -> Result<Self, NoticeError> {
        let parts = bytes.split_last_chunk::<SIGNATURE_LENGTH>().filter(|_| bytes.len() <= LARGEST_BYTES);
        let Some((body @ [VERSION, first, second, rest @ ..], signature)) = parts else {
            return Err(NoticeError::Malformed);
        };
        let notice: Notice = postcard::from_bytes(rest).map_err(|_| NoticeError::Malformed)?;
        notice.check()?;
        let has_signed = |key: &ResidentKey| {
            key.0.starts_with(&[*first, *second])
                && signers.allow(key, &notice.place)
                && VerifyingKey::from_bytes(&key.0).is_ok_and(|key| {
                    key.verify_strict(&[CONTEXT, body].concat(), &Signature::from_bytes(signature)).is_ok()
                })
        };
        let signer = signers.keys().find(has_signed).ok_or(NoticeError::Signature)?;
        let (kind, place) = notice.topic();
        let hash =
            blake3::Hasher::new().update(&signer.0).update(&[kind as u8]).update(place.as_bytes()).finalize();
        let slot = Slot(std::array::from_fn(|at| hash.as_bytes()[at]));
        Ok(Self { id: BulletinId::of(&bytes), bytes, signer, slot, notice })
    }

    pub fn rank(&self) -> Rank {
        (self.notice.posted_s.saturating_add(self.notice.lead_s), self.id)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}
