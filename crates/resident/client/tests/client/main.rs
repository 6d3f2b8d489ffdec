//! The client, driven through its public API against a stand-in for the network.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

mod alert_threads;
mod alerts;
mod aliases;
mod blocks;
mod calls;
mod check_ins;
mod clocks;
mod desks;
mod devices;
mod forgery;
mod forks;
mod gap_times;
mod groups;
mod lifetimes;
mod lives;
mod naming;
mod order;
mod people;
mod random;
mod receipts;
mod releases;
mod restore;
mod roster;
mod sending;
mod starts;
mod thieves;
mod traces;
mod trains;
mod unread;
mod untold;
mod version_1;
mod version_4_series;
mod world;
mod wrong_clocks;
