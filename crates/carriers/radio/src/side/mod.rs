//! What a modem knows that bears on *side turns*, in which two members leave the home channel for another frequency or a
//! quicker rate. `path` follows each neighbour's signal, `bookings` who is away and where, and `palette` says which
//! frequencies are best used here. `station::side` acts on them.

pub mod bookings;
pub mod palette;
pub mod path;
