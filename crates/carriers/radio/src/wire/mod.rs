//! The bytes on the air. Bundles are packed into a batch, the batch is sealed for one neighbour, and
//! frames carry its fragments, the acknowledgements and the router's news.

pub mod aside;
pub mod batch;
mod bits;
pub mod brief;
mod coder;
mod covers;
pub mod frame;
pub mod hello;
pub mod introduction;
pub mod keys;
pub mod late;
pub mod proof;
mod table;

/// Stated in every hello, and part of every other key, so that other versions' frames never verify.
pub const VERSION: u8 = 7;

/// A place in the channel's list of members.
pub type Member = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("it ends too soon")]
    Truncated,
    #[error("it has an invalid {0}")]
    Invalid(&'static str),
}
