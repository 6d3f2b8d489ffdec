//! What the app tells a resident. `page/types.js` has the same shapes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub revision: i64,
    pub region: Option<String>,
    pub me: Option<Me>,
    /// The nearest to the resident first.
    pub desks: Vec<Desk>,
    /// The node that the app is attached to.
    pub gateway: Option<String>,
    /// What the network can do now, across the region.
    pub network: Reach,
    /// The same for mail to particular nodes, by name: the homes of the conversations that are in use.
    pub reach: BTreeMap<String, Reach>,
    pub handover: Option<Handover>,
    /// Set while the app can't use its disk. It keeps trying.
    pub failure: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Me {
    pub key: String,
    pub name: String,
    pub home: String,
    /// The name and the card, as a text to share.
    pub card: String,
    pub is_desk: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Desk {
    pub key: String,
    pub name: String,
    /// An emergency goes to this desk unless the resident chooses otherwise.
    pub is_default: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    pub pace: Pace,
    pub text: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    #[default]
    Offline,
    /// Attached, and the node has not said yet.
    Unknown,
    Fast,
    Slow,
    NoPath,
}

/// A file on its way from this device to the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    pub message: i64,
    pub percent: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conversation {
    pub key: String,
    /// The resident's name for them, their desk's name, or else the start of their key.
    pub name: String,
    pub card: String,
    pub home: String,
    pub trust: Trust,
    pub is_desk: bool,
    pub safety_number: String,
    pub unread: u32,
    /// When the oldest emergency came that is not yet read, or at a desk not yet handled.
    pub emergency_at_ms: Option<i64>,
    pub last: Option<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    Stranger,
    Accepted,
    Verified,
    Blocked,
}

/// A line of a conversation: a message, a gap where one belongs, or a notice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// A conversation is in the order of its ids.
    pub id: i64,
    /// When it last changed.
    pub revision: i64,
    pub contact: String,
    /// The resident's name for the contact, or empty.
    pub name: String,
    pub state: State,
    /// Unix time at which it was written here, or came here.
    pub at_ms: i64,
    /// How long the nodes say that it travelled. It errs low.
    pub travelled_s: u32,
    pub is_emergency: bool,
    pub text: Option<String>,
    pub file: Option<File>,
    pub refusal: Option<Refusal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Ours, and only on this device.
    Waiting,
    /// Ours, and on a node's disk.
    Saved,
    /// Ours, and their app has confirmed it.
    Delivered,
    /// Ours, and no confirmation came in its lifetime. It may still have arrived.
    Expired,
    Refused,
    /// Ours, and still waiting in the backup that was restored. It may have gone since, and will not go now.
    Withheld,

    Received,
    /// Theirs and authentic, but not packed as any sound app would.
    Unreadable,
    /// They sent a message here that has not come yet.
    Pending,
    /// That message's lifetime has passed.
    Missing,
    /// This gap proved to be none. Only [`super::Command::Changes`] tells of it.
    Vacant,

    /// The name of this conversation was given to another key, or taken from one.
    KeyChanged,
    /// One of the two apps went back to a backup.
    Restored,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub name: String,
    pub size_bytes: u32,
    /// Present if it is safe to show in the page.
    pub picture: Option<Picture>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Picture {
    pub media_type: String,
    pub width: u32,
    pub height: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: String,
    pub retry_at_ms: Option<i64>,
}
