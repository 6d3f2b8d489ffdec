//! What nodes hold, and what an app and its gateway say about it.
//!
//! A row never changes, and is known by a hash of all of it. So none can take another's place.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{encode, hash};

pub const LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
/// Room for a name, a short text, and a signature or a card.
pub const LARGEST_SEALED_BYTES: usize = 400;

/// Stands for an address and any family word. Rows meet under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name(pub [u8; 8]);

/// Only a row's writer has it, until she takes the row back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(pub [u8; 16]);

/// The hash of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lock(pub [u8; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowId(pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub lock: Lock,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub name: Name,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// A resident's own word that she is safe.
    Record(Sealed),
    /// A volunteer's word for her.
    Hearsay(Sealed),
    /// A look-up. It can't be taken back, as she is to be told of each.
    Ask(Lock),
    /// What an asker leaves for her.
    Message(Sealed),
    /// Takes back the row with this token's lock.
    End(Token),
}

impl Token {
    pub fn lock(self) -> Lock {
        Lock(hash("harbor register lock 1", &self.0))
    }
}

impl Row {
    pub fn id(&self) -> RowId {
        RowId(hash("harbor register row 1", &encode(self)))
    }

    pub fn is_within_limits(&self) -> bool {
        self.body.sealed().is_none_or(|it| it.bytes.len() <= LARGEST_SEALED_BYTES)
    }
}

impl Body {
    pub fn sealed(&self) -> Option<&Sealed> {
        match self {
            Self::Record(it) | Self::Hearsay(it) | Self::Message(it) => Some(it),
            Self::Ask(_) | Self::End(_) => None,
        }
    }

    /// What a sealed row shares with its end.
    pub fn lock(&self) -> Option<Lock> {
        if let Self::End(token) = self { Some(token.lock()) } else { self.sealed().map(|it| it.lock) }
    }

    pub fn is_end(&self) -> bool {
        matches!(self, Self::End(_))
    }

    /// Whether whoever puts this under a name is given the other row. A volunteer gets nothing that is meant for her.
    pub fn draws(&self, other: &Self) -> bool {
        matches!(
            (self, other),
            (Self::Ask(_), Self::Record(_) | Self::Hearsay(_) | Self::End(_))
                | (Self::Record(_), Self::Ask(_) | Self::Message(_) | Self::End(_))
        )
    }

    pub fn ends(&self, other: &Self) -> bool {
        matches!(self, Self::End(token) if other.sealed().is_some_and(|it| it.lock == token.lock()))
    }

    pub fn is_like(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }
}

/// An app says this of each of its rows at each attachment, and hears of them until that ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FromApp {
    pub row: Row,
    pub age: Duration,
    /// A look-up comes with its token, so that nobody can look unnoticed by repeating another's.
    pub token: Option<Token>,
}

/// A packet has a list of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToApp {
    Standing(RowId, Standing),
    /// One that a row of the app's draws, and its age.
    Row(Row, Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is past a limit for now. The app tries again.
    Later,
    /// The gateway has it, and sends it on.
    Held,
    /// The node where its name is looked up has it. All that it draws from there has come.
    Placed,
    /// It has been taken back, or has had its time.
    Ended,
}
