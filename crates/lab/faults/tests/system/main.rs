//! The whole system in virtual time: real apps, nodes, links and disks.

mod astray;
mod forgery;
mod plaintext;
mod seeds;
mod stories;
mod stranded;
mod traps;
mod valley;
mod windows;
