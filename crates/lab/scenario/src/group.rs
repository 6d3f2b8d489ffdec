//! What the timeline has residents do in groups, and what their apps report of those.

use std::time::Duration;

use crate::{Digest, MessageId, ResidentId};

/// A group's number is its id in the apps, which has 48 bits.
pub(crate) const HIGHEST_GROUP: u64 = (1 << 48) - 1;

/// A resident who is not in the group, by their own app, does nothing.
#[derive(Clone, Debug, PartialEq)]
pub struct GroupStep {
    pub group: u64,
    pub from: ResidentId,
    pub deed: Deed,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Deed {
    Make { name: String, members: Vec<ResidentId> },
    Edit { name: Option<String>, add: Vec<ResidentId>, remove: Vec<ResidentId> },
    Post { id: MessageId, text: String },
}

/// A group as one resident's app now shows it.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    pub resident: ResidentId,
    pub group: u64,
    pub name: String,
    /// Empty unless the resident is among them.
    pub members: Vec<ResidentId>,
    /// The members who have said that they don't list the resident.
    pub unaware: Vec<ResidentId>,
}

/// A message that an app has made: one member's copy of a post, or a word about a group's list.
#[derive(Clone, Debug, PartialEq)]
pub struct AppMessage {
    pub id: MessageId,
    pub from: ResidentId,
    pub to: ResidentId,
    pub digest: Digest,
    pub lifetime: Duration,
    /// The latest of the timeline's sends that the app had been given.
    pub after: Option<MessageId>,
    pub post: Option<MessageId>,
}

impl Digest {
    /// It covers the group too, so a post that is shown in another counts as altered.
    pub fn of_post(group: u64, text: &[u8]) -> Self {
        Self::of(&[format!("{group}:").as_bytes(), text].concat())
    }
}
