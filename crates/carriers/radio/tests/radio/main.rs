//! Real radios on the lab's channel model, seen only through the public API.
//!
//! `rig` plays the channels and `host` plays each radio's node. In every test they also check that no
//! altered bundle arrives, that no age errs high, and that custody follows the receiver's disk.

mod airtime;
mod beat;
mod contacts;
mod custody;
mod delivery;
mod deputies;
mod files;
mod forgery;
mod heralds;
mod host;
mod masts;
mod modems;
mod news;
mod priority;
mod rig;
mod rounds;
mod scarcity;
mod sides;
mod waves;
