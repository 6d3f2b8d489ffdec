//! A signed public warning, and the rule for which ones hold. docs/reference/alerts.md has the rules.
//!
//! An [`Alert`] begins a [`Line`], or updates or cancels one. Nodes and apps each keep the latest [`Signed`] alert
//! of each [`Thread`] in a [`Ledger`].

mod alert;
mod area;
mod ledger;
mod signed;

pub use alert::{Alert, AlertError, Extras, LONGEST_LIFETIME, Sequel, Source, Warning, Wording};
pub use area::Area;
pub use ledger::{Ledger, Line, MOST_CURRENT, THREADS_EACH, Thread};
pub use signed::{LARGEST_BYTES, Signed};
