//! The bytes on a connection, from the outside in: [`tcpcl`] messages carry [`bpv7`] bundles, and
//! each of those holds one authenticated [`payload`].

pub mod bpv7;
pub mod payload;
pub mod tcpcl;

#[cfg(test)]
mod tests;

/// Of the payloads, and so of all that nodes say to each other on a link.
pub const VERSION: u8 = 7;
