//! A signed, silent notice of where there is water, food, fuel or shelter, or that a road is closed.
//! docs/reference/notices.md has the rules.
//!
//! Nodes and apps each keep the latest [`Signed`] [`Notice`] of each [`Slot`] on a [`Board`], and show its [`Entry`]s.

mod board;
mod listing;
mod notice;
mod signed;

pub use board::{Board, MOST_EACH, Signers};
pub use listing::{Entry, MOST_SHOWN};
pub use notice::{Kind, LONGEST_LIFETIME_S, Notice, NoticeError, Topic};
pub use signed::{LARGEST_BYTES, Rank, Signed, Slot};
