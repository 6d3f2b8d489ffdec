//! The bytes on the air. Bundles are packed into a batch, the batch is sealed for one neighbour, and
//! frames carry its fragments, the acknowledgements and the router's news.

pub mod batch;
mod bits;
mod brief;
pub mod frame;
pub mod hello;
pub mod keys;
pub mod proof;

/// Stated in every hello, and part of every other key, so that other versions' frames never verify.
pub const VERSION: u8 = 5;
/// Its frames differ only in their keys. But its nodes serve apps that would misread today's envelopes.
pub const LAST_VERSION: u8 = 4;

/// A place in the channel's list of members.
pub type Member = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("it ends too soon")]
    Truncated,
    #[error("it has an invalid {0}")]
    Invalid(&'static str),
}
