//! A second disk for what would otherwise be on one.

pub mod ties;
