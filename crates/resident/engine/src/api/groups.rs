//! What the app tells a resident of a group.

use serde::{Deserialize, Serialize};

use super::State;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Group {
    /// The resident is a member, and so can write to it and change it.
    pub is_joined: bool,
    /// The app has been restored, and no member has yet said whether the list is still right.
    pub is_from_backup: bool,
    /// Some word about the list is only on this device so far.
    pub is_unsaved: bool,
    pub members: Vec<Member>,
    /// Those who say that they are members, which no member has confirmed. They get none of the resident's posts.
    pub claimants: Vec<Member>,
}

/// Someone who is in a group or has written to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Member {
    pub key: String,
    /// Unless they are a contact, it is the word of whoever added them, or empty.
    pub name: String,
    pub is_contact: bool,
    pub is_me: bool,
    pub is_blocked: bool,
    pub is_walk_up: bool,
    /// The resident has given their name to another key, so this one gets none of her posts.
    pub is_replaced: bool,
    pub standing: Standing,
    /// These two only in a [`Group`]. No treaty of the resident's county reaches theirs.
    pub lacks_treaty: bool,
    pub card: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    Listed,
    /// They are on the resident's list, and have said that she is not on theirs.
    Unaware,
    #[default]
    Unlisted,
}

/// What a line of a group has besides the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct GroupLine {
    /// Who wrote it, is awaited, or made the change. It is null for ours, and for a change that another has passed on.
    pub from: Option<Member>,
    /// Of ours, one for each member to whom it went.
    pub copies: Vec<MemberCopy>,
    /// Of ours, how many members have no copy, leaving aside those whom the resident added later.
    pub left_out: u32,
    pub change: Option<ListChange>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct MemberCopy {
    pub to: Member,
    pub state: State,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct ListChange {
    pub name: Option<String>,
    pub added: Vec<Member>,
    pub removed: Vec<Member>,
}
