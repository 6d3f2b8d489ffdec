//! What a dispatcher's app and its gateway say to each other about calls. Their link is ordered and cheap.

use serde::{Deserialize, Serialize};

use crate::{Call, Digest, Name};

/// In one [`FromDesk::Has`]. An app with more lists the open ones first, and then the latest.
pub const MOST_LISTED: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromDesk {
    /// Its open calls, and those that have changed in the last 14 days. The gateway answers with a `Join` for each that
    /// differs or that the app should have, and then with `Wants`. Until then it tells the app of no call.
    Has(Vec<(Name, Digest)>),
    /// The whole of a call that the app has changed, or that the gateway wants.
    Join(Name, Call),
    /// A person is at this app now.
    Attended,
    /// Whether this app shows calls to anybody. It does until it says otherwise.
    Shows(bool),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToDesk {
    /// The whole of a call. The app answers only if it adds to it, as by showing it.
    Join(Name, Call),
    /// The listed calls that differ here. It ends the answer to `Has`.
    Wants(Vec<Name>),
    /// The gateway has a new plan, and may now believe what it did not. The app says `Has` again.
    Compare,
    /// The whole of a call that the app lacks, and that may belong with one that it shows. The app answers only if it does.
    Kin { of: Name, name: Name, call: Box<Call> },
}
