//! Checks a history against the five promises, and works out the headline figures.
//!
//! It sees only what residents saw: the timeline's sends and the apps' events. It uses no code of
//! the node or the client, so it can't share their mistakes.
//!
//! A [`Checker`] notes each send in a ledger, takes the events, and then judges each message from
//! its sender's side and each conversation from its recipient's. It also finds the `stalls` of emergencies
//! and calls, by the `openings` that the timeline's [`past`] of outages left them.

mod backups;
mod checker;
mod fault;
mod figures;
mod groups;
mod ledger;
mod notices;
mod openings;
pub mod past;
mod plans;
mod presence;
mod recipient;
mod register;
mod report;
mod restored;
mod sender;
mod slow_texts;
mod stalls;
mod verdict;

pub use checker::{Checker, Options, check, check_folder};
pub use fault::{Breach, Fault, Promise};
pub use figures::{Cohort, Curve, Figures, Sort, Trip, Waits};
pub use report::{Limit, Report};
pub use verdict::{Unfinished, Unshown, Verdict};
