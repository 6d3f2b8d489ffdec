//! What one node says to its neighbour in one transfer, and the tag that proves who said it.

use bytes::Bytes;
use constant_time_eq::constant_time_eq_16;
use harbor_bundle::{Bundle, BundleId, Lifetime, Obstacle};
use serde::{Deserialize, Serialize};

use crate::Fault;

const VERSION: u8 = 2;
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

/// Authenticates one direction of one session.
#[derive(Clone)]
pub struct Key(pub [u8; 32]);

impl Key {
    /// Replaces the contents of `out` with the payload, as transfer `number`. A searching bundle's
    /// obstacles follow it.
    pub fn seal(&self, number: u64, payload: &Payload, out: &mut Vec<u8>) {
        out.clear();
        *out = postcard::to_extend(&(VERSION, number, payload), std::mem::take(out))
            .expect("a Vec takes any number of bytes");
        if let Payload::Bundle(bundle) | Payload::Rest { bundle, .. } = payload
            && let Some(obstacles) = &bundle.route.search
        {
            *out =
                postcard::to_extend(obstacles, std::mem::take(out)).expect("a Vec takes any number of bytes");
        }
        let tag = self.tag(out);
        out.extend_from_slice(&tag);
    }

    /// The transfer's number and payload. Nothing is decoded before the tag is found right.
    pub fn open(&self, sealed: &[u8]) -> Result<(u64, Payload), Fault> {
        let (body, tag) = sealed.split_last_chunk().ok_or(Fault::Forged)?;
        if !constant_time_eq_16(tag, &self.tag(body)) {
            return Err(Fault::Forged);
        }
        let Ok(((VERSION, number, mut payload), rest)) = postcard::take_from_bytes(body) else {
            return Err(Fault::BadPayload);
        };
        if !rest.is_empty() {
            match (&mut payload, postcard::take_from_bytes::<Vec<Obstacle>>(rest)) {
                (Payload::Bundle(bundle) | Payload::Rest { bundle, .. }, Ok((obstacles, [])))
                    if obstacles.len() <= Obstacle::MOST =>
                {
                    bundle.route.search = Some(obstacles)
                }
                _ => return Err(Fault::BadPayload),
            }
        }
        Ok((number, payload))
    }

    fn tag(&self, body: &[u8]) -> [u8; TAG_BYTES] {
        let hash = blake3::keyed_hash(&self.0, body);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
