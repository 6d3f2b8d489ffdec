//! What one node says to its neighbour in one transfer, sealed so that only that neighbour can read it.

use bytes::Bytes;
use constant_time_eq::constant_time_eq_16;
use harbor_bundle::{Bundle, BundleId, Lifetime};
use serde::{Deserialize, Serialize};

use super::VERSION;
use crate::Fault;

const TAG_BYTES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    Bundle(Bundle),
    /// Sealed bytes of a large bundle. TCPCL can't interleave or resume transfers, so only by cutting
    /// it up can an emergency pass it, or the next session go on with it.
    Piece {
        id: BundleId,
        lifetime: Lifetime,
        offset: u32,
        sealed: Bytes,
    },
    Control(Bytes),
    /// The custody mark: the first `answered` transfers are settled, and every bundle among them is
    /// on disk, unless this mark or an earlier one lists it as refused.
    Mark {
        answered: u64,
        refused: Vec<u64>,
    },
    /// A bundle, less the first `offset` sealed bytes, which came as pieces.
    Rest {
        id: BundleId,
        offset: u32,
        bundle: Bundle,
    },
    /// How many sealed bytes of each of these bundles need not be sent again. It releases no custody.
    Remnants(Vec<(BundleId, u32)>),
}

/// Seals one direction of one session, in the SIV construction of RFC 5297 with keyed BLAKE3 as both its functions:
/// the tag of the plain text is also the nonce of the key stream. Keys across a foreign relay outlast their
/// sessions, and this stays safe when a transfer's number repeats.
#[derive(Clone)]
pub struct Key {
    tags: [u8; 32],
    stream: [u8; 32],
}

impl Key {
    pub fn new(secret: [u8; 32]) -> Self {
        let [tags, stream] = [b"tags", b"text"].map(|purpose| blake3::keyed_hash(&secret, purpose).into());
        Self { tags, stream }
    }

    /// Replaces the contents of `out` with the payload, as transfer `number`.
    pub fn seal(&self, number: u64, payload: &Payload, out: &mut Vec<u8>) {
        out.clear();
        *out = postcard::to_extend(&(VERSION, number, payload), std::mem::take(out))
            .expect("a Vec takes any number of bytes");
        self.encrypt(out);
    }

    /// The version stays in clear.
    pub(super) fn encrypt(&self, body: &mut Vec<u8>) {
        let tag = self.tag(body);
        self.mask(&tag, body.get_mut(1..).unwrap_or_default());
        body.extend_from_slice(&tag);
    }

    /// The transfer's number and payload. Nothing is decoded before the tag is found right.
    pub fn open(&self, sealed: &[u8]) -> Result<(u64, Payload), Fault> {
        let (body, tag) = sealed.split_last_chunk().ok_or(Fault::Forged)?;
        let mut body = body.to_vec();
        self.mask(tag, body.get_mut(1..).unwrap_or_default());
        if !constant_time_eq_16(tag, &self.tag(&body)) {
            return Err(Fault::Forged);
        }
        let Ok(((VERSION, number, payload), [])) = postcard::take_from_bytes(&body) else {
            return Err(Fault::BadPayload);
        };
        Ok((number, payload))
    }

    fn tag(&self, body: &[u8]) -> [u8; TAG_BYTES] {
        let hash = blake3::keyed_hash(&self.tags, body);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn mask(&self, tag: &[u8; TAG_BYTES], text: &mut [u8]) {
        let (mut stream, mut block) =
            (blake3::Hasher::new_keyed(&self.stream).update(tag).finalize_xof(), [0; 1024]);
        for chunk in text.chunks_mut(block.len()) {
            stream.fill(&mut block[..chunk.len()]);
            chunk.iter_mut().zip(&block).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}
