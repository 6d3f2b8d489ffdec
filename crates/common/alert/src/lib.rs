//! A signed public warning, and the rule for which ones hold. docs/reference/alerts.md has the rules.
//!
//! An [`Alert`] begins a [`Line`], or updates or cancels one. Nodes and apps each keep the latest [`Signed`] alert
//! of each [`Thread`] in a [`Ledger`].
//! Where alerts carry CAP messages, a [`Ruling`] says what the others leave of each.

mod alert;
mod area;
mod details;
mod encoding;
mod incident;
mod ledger;
mod rulings;
mod signed;
mod source;
mod zones;

pub use alert::{Alert, AlertError, Extras, LONGEST_LIFETIME, Sequel, Warning, Wording};
pub use area::{Area, Nodes, warnable};
pub use details::{Details, Flag};
pub use encoding::{LATEST_VERSION, Sections};
pub use incident::{Digest, Id, Incident, Message, Name};
pub use ledger::{Ledger, Line, THREADS_EACH, Thread};
pub use rulings::Ruling;
pub use signed::{LARGEST_BYTES, Signed, SignersDigest, signers_digest};
pub use source::{Dossier, Ending, Messages, Source, Version};
pub use zones::Zones;
