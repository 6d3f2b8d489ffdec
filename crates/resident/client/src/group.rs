//! What a resident sees of a group, and asks of one.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use serde::{Deserialize, Serialize};

use crate::{Body, Card, MessageId};

/// With the resident herself. Members who add people on both sides of a partition can take a group past it.
pub const MOST_MEMBERS: usize = 32;

/// Its maker draws it at random, and only those who have been members know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub [u8; 6]);

impl GroupId {
    /// Of the number's low 48 bits.
    pub fn numbered(number: u64) -> Self {
        let [_, _, low @ ..] = number.to_be_bytes();
        Self(low)
    }

    pub fn number(self) -> u64 {
        self.0.into_iter().fold(0, |number, byte| number << 8 | u64::from(byte))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub card: Card,
    /// By the word of whoever added them.
    pub name: String,
    pub is_walk_up: bool,
}

/// A group as this app knows it now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    pub id: GroupId,
    /// The resident's own key.
    pub me: ResidentKey,
    pub name: String,
    /// The resident is a member, and so can write to it.
    pub is_joined: bool,
    /// The app has been restored, and no member has yet said whether the list is still right.
    pub is_from_backup: bool,
    /// She is among these unless she has left or was removed.
    pub members: Vec<Member>,
    pub former: Vec<Member>,
    /// The members who have said that she is not on their list.
    pub unaware: Vec<ResidentKey>,
    /// Those who say that they are members, while some member who could say so too is silent. They get no post.
    pub claimants: Vec<Member>,
}

/// What one member does to a group's list, all at once. She leaves by removing herself.
#[derive(Clone, Debug, Default)]
pub struct GroupEdit {
    pub name: Option<String>,
    pub add: Vec<Member>,
    pub remove: Vec<ResidentKey>,
}

/// A message to a group.
#[derive(Clone, Debug)]
pub struct Post {
    pub id: MessageId,
    pub group: GroupId,
    pub body: Body,
    pub lifetime: Duration,
    /// Only for those members who are among these, as when it is sent again.
    pub only: Option<Vec<ResidentKey>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupChange {
    Named(String),
    Added(ResidentKey),
    Removed(ResidentKey),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupEvent {
    /// `by` has made these changes, by their own word. It is `None` for those that another member has passed on.
    Changed { group: Box<Group>, by: Option<ResidentKey>, changes: Vec<GroupChange> },
    /// Each copy is a message of its own, whose events follow.
    Posted { id: MessageId, group: GroupId, body: Body, copies: Vec<(ResidentKey, MessageId)> },
    /// This copy, which has just been cancelled, was never sealed, and so can't arrive.
    Unsent { id: MessageId },
}

/// What a message between two members has to do with their group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InGroup {
    /// A member wrote it to the group.
    Post(GroupId),
    /// Their apps keep the list with it. It is for nobody to read.
    Upkeep(GroupId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    #[error("you are not in this group")]
    NotJoined,
    #[error("a group may have at most 32 members")]
    TooManyMembers,
    #[error("too many people have been in this group; make a new one")]
    WornOut,
    #[error("the app has no room for another group")]
    TooManyGroups,
    #[error("there is nobody in this group to send it to")]
    Nobody,
    #[error("an emergency text or a check-in can’t go to a group")]
    Personal,
    #[error("this is too long for a group")]
    TooLong,
    #[error("each member gets a copy, and together they may have at most 32 MB")]
    TooLarge,
}
