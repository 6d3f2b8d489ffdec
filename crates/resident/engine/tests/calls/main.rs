//! Callers and dispatchers on the real engine and real nodes, in a time that the test controls.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

mod closes;
mod county;
mod crews;
mod desk_texts;
mod handovers;
mod kin;
mod leaps;
mod plans;
mod random;
mod replies;
mod restores;
mod shifts;
mod standby;
mod sticks;
mod storms;
mod stranded;
mod successors;
mod triage;
mod upgrades;
mod values;
mod whole;
mod words;
