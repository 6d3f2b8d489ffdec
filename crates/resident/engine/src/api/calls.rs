//! Calls for help, as a caller and a dispatcher see them. Each is a [`super::Message`] with a [`Call`].

use serde::{Deserialize, Serialize};

/// What stands at the other end of a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Party {
    /// Someone with a card.
    Person,
    /// Someone who has sent an emergency, and whose card has yet to follow. They can be answered.
    Unidentified,
    /// Whichever desk takes the resident's calls. A text to it is more words for the latest call.
    Dispatch,
    /// At a desk, one caller. A text to them answers their latest call.
    Caller,
    /// A text to it goes to each member.
    Group,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(default)]
pub struct Call {
    pub stage: Stage,
    /// The dispatchers who have taken or closed it, or for its caller the one who shows it. Two or more acted
    /// unawares of each other.
    pub by: Vec<String>,
    /// This dispatcher is one of them.
    pub is_mine: bool,
    /// It was taken under 0.4.0, by a gateway's word alone. It stays among the new calls, and anyone may take it.
    pub is_unconfirmed: bool,
    /// It is more words for an earlier call.
    pub is_follow_up: bool,
    /// For its caller, that call's `id`.
    pub follows: Option<i64>,
    /// Nobody has taken these later words, but they have just come to the screen of the colleague who has the call.
    pub is_with_holder: bool,
    /// How far this device's clock went back while it was open. Its place in the queue is that much before `written_at_ms`.
    pub clock_ahead_ms: i64,
    /// The store's revision when its marks last changed, or 0.
    pub marked_revision: i64,
    /// At a desk, the key on the caller's card, if they signed the call. It is then in that conversation too.
    pub sender: Option<String>,
    /// The caller's own word, if they chose to give it.
    pub name: Option<String>,
    /// The same.
    pub position: Option<Place>,
    /// Where the caller's app was attached, or abroad that county. For an emergency text, their home.
    pub gateway: Option<String>,
    pub gateway_position: Option<Place>,
    /// It came late or by way of another desk.
    pub may_be_elsewhere: bool,
    /// Another desk that does show it, by its only dispatcher or else by its gateway.
    pub elsewhere: Option<String>,
    /// It is an emergency text to this one device, so no colleague sees it or its marks.
    pub is_unshared: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It is only on the caller's device.
    #[default]
    Waiting,
    Saved,
    /// It was saved a while ago, and no desk has answered. The nodes keep trying.
    NobodyYet,
    /// No desk answered in its lifetime.
    Expired,
    /// A desk shows it, and no person has it.
    Shown,
    Taken,
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    New,
    Taken,
    Closed,
}

/// A part of a desk's queue. A caller is in one of them while any of their calls is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Section {
    New,
    /// Taken by another dispatcher, and not by this one. Later words that don't reach them make it new.
    Taken,
    Mine,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct Degrees {
    pub latitude: f64,
    pub longitude: f64,
}

/// On the plan's grid, and on the Earth if the plan says where its grid is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Place {
    pub east_km: f64,
    pub north_km: f64,
    pub degrees: Option<Degrees>,
}

/// The nodes that a caller can be at, and every caller who has an open call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Plot {
    pub gateways: Vec<(String, Place)>,
    pub callers: Vec<Pin>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Pin {
    pub contact: String,
    pub east_km: f64,
    pub north_km: f64,
    /// Otherwise it is their gateway's position.
    pub is_exact: bool,
    pub is_taken: bool,
}
