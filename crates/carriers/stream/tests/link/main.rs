//! The carrier as two nodes see it, across a modelled link.

mod custody;
mod fading;
mod foreign;
mod forgery;
mod liveness;
mod pair;
mod resuming;
mod slow;
