//! Routers joined by links that deliver in order after a delay, in virtual time.

mod air;
mod foreign;
mod large;
mod link_state;
mod loops;
mod net;
mod turns;
mod windows;
