//! The bytes on the air. Bundles are packed into a batch, the batch is sealed for one neighbour,
//! and frames carry its pieces, the answers to it and a little gossip.

pub mod frame;
pub mod packing;
pub mod seal;
pub mod status;

use bytes::{Buf, Bytes, TryGetError};

/// Stated in every status, and part of every key, so that other versions' frames never verify.
pub const VERSION: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("it ends too soon")]
    Truncated,
    #[error("it has an invalid {0}")]
    Invalid(&'static str),
}

impl From<TryGetError> for Malformed {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

fn put_varint(out: &mut Vec<u8>, value: u32) {
    out.extend_from_slice(postcard::to_slice(&value, &mut [0; 5]).expect("five bytes hold any u32"));
}

pub fn varint_bytes(value: usize) -> usize {
    (value.max(1).ilog2() / 7 + 1) as usize
}

fn take_varint(bytes: &mut Bytes) -> Result<u32, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| Malformed::Invalid("number"))?;
    bytes.advance(bytes.len() - rest.len());
    Ok(value)
}

fn take_bytes(bytes: &mut Bytes, count: usize) -> Result<Bytes, Malformed> {
    if count <= bytes.len() { Ok(bytes.split_to(count)) } else { Err(Malformed::Truncated) }
}
