//! Contacts, groups and families on the real engine and real nodes, in a time that the test controls.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

mod cards;
#[path = "../calls/county.rs"]
#[allow(dead_code, reason = "the tests of calls use the rest")]
mod county;
mod devices;
mod doubts;
mod family;
mod full_device;
mod groups;
mod marks;
mod passkey;
mod postcards;
mod random;
mod register;
mod street;
