//! The whole system in virtual time: real apps, nodes, links and disks.

mod alerts;
mod astray;
mod bulk_for_air;
mod calls;
mod crowds;
mod detours;
mod fairness;
mod first_evacuee;
mod forgery;
mod full_modem;
mod harsh;
mod mirrors;
mod plaintext;
mod probes;
mod radios;
mod real_storm;
mod rosters;
mod seeds;
mod silent_cut;
mod stories;
mod story;
mod stranded;
mod trains;
mod traps;
mod valley;
mod windows;
