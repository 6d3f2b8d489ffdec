//! What a resident can ask of the app. Each command's comment names its answer, if it has one.

use data_encoding::BASE64;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Trust;

/// Wherever a command has a `contact`, it takes a key, a card, or the name of a contact or a desk.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Command {
    /// Takes the region's signed plan. Once there is an identity, only a later plan of the same operator.
    SetRegion {
        plan: Base64,
    },
    /// The names of the nodes that can be a home.
    Homes,
    CreateIdentity {
        name: String,
        home: String,
    },
    /// Changes the name on the resident's own card.
    Rename {
        name: String,
    },
    /// The sealed backup, as [`Base64`].
    Backup {
        passphrase: String,
        with_files: bool,
    },
    Restore {
        backup: Base64,
        passphrase: String,
    },

    /// The resident's card as rows of a QR code, with `#` for a dark module.
    CardQr,
    /// The text of the QR code in a picture that has one byte of brightness for each pixel.
    ReadQr {
        width: usize,
        pixels: Base64,
    },
    /// Adds, accepts or renames: a [`super::Conversation`]. An empty name means the one on the card.
    /// Only with `replace` is a name taken from another key.
    AddContact {
        card: String,
        name: String,
        replace: bool,
    },
    SetTrust {
        contact: String,
        trust: Trust,
    },

    /// The first page of [`super::Conversation`]s whose name holds `search`, open emergencies first.
    Conversations {
        search: String,
        skip: u32,
    },
    /// One [`super::Conversation`]. From now on, the status tells what the network can do for it.
    Open {
        contact: String,
    },
    /// The page of [`super::Message`]s before the one with this id, or the last page. Oldest first.
    Messages {
        contact: String,
        before: Option<i64>,
    },
    /// The first page of [`super::Message`]s that changed after this revision, in order of change.
    Changes {
        contact: Option<String>,
        after: i64,
    },
    /// The bytes of a message's file, as [`Base64`].
    File {
        message: i64,
    },
    /// The new [`super::Message`]. If `label` was used before, it is that message, and nothing is sent.
    Send {
        contact: String,
        label: Label,
        content: Content,
    },
    /// The resident has seen this conversation as it was at `revision`.
    MarkRead {
        contact: String,
        revision: i64,
    },
    /// A desk has dealt with the emergencies that this conversation had at `revision`.
    MarkHandled {
        contact: String,
        revision: i64,
    },
    /// Erases a conversation's messages from this device, except those still on their way.
    Clear {
        contact: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Content {
    Text(String),
    Emergency(String),
    File { name: String, bytes: Base64 },
}

/// A random number that the caller gives each message, so that it can repeat a send whose answer was lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Label(pub i64);

impl Label {
    pub fn random() -> Self {
        Self(i64::from_le_bytes(crate::random()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Base64(pub Vec<u8>);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        BASE64.decode(text.as_bytes()).map(Self).map_err(serde::de::Error::custom)
    }
}
