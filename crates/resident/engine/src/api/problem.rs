//! Why a command was not carried out.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[error("{text}")]
pub struct Problem {
    pub cause: Cause,
    /// For the resident to read.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Invalid,
    NoIdentity,
    NotFound,
    /// The name belongs to another key, which may mean a new device or an impostor.
    NameTaken,
    /// Another dispatcher has taken or closed the call.
    CallHeld,
    /// The disk failed, or holds something that this version can't read.
    Storage,
}

impl Problem {
    pub fn new(cause: Cause, text: impl Display) -> Self {
        Self { cause, text: text.to_string() }
    }

    pub fn invalid(text: impl Display) -> Self {
        Self::new(Cause::Invalid, text)
    }

    pub fn no_identity() -> Self {
        Self::new(Cause::NoIdentity, "there is no identity here yet; `harbor app init` makes one")
    }

    pub fn storage(error: impl Display) -> Self {
        Self::new(Cause::Storage, format_args!("the app's storage failed: {error}"))
    }
}

impl From<rusqlite::Error> for Problem {
    fn from(error: rusqlite::Error) -> Self {
        Self::storage(error)
    }
}

impl From<harbor_client::Error> for Problem {
    fn from(error: harbor_client::Error) -> Self {
        use harbor_client::Error::*;
        let cause = match error {
            UnusableKey | NameTooLong | TooManyConversations | NoDesk | WordsTooLong => Cause::Invalid,
            harbor_client::Error::NotAlerter
            | harbor_client::Error::TooManyAlerts
            | harbor_client::Error::TooManyThreads
            | harbor_client::Error::AlertIsDrill
            | harbor_client::Error::AlertIsReal
            | harbor_client::Error::Group(_)
            | harbor_client::Error::Alert(_) => Cause::Invalid,
            UnknownContact | UnknownAlert | UnknownCall => Cause::NotFound,
            CallFull => Cause::Invalid,
            _ => Cause::Storage,
        };
        Self::new(cause, error)
    }
}
