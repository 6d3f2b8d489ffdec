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
    /// An email address or a phone number. A text to it is a postcard.
    Outside,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(default)]
pub struct Call {
    pub stage: Stage,
    /// What its caller chose, if she did.
    pub need: Option<Need>,
    /// At a desk, the latest that a dispatcher gave these words, or else that of their `need`.
    pub rank: Rank,
    /// At a desk, what dispatchers and crews have done with these words, the oldest first.
    pub log: Vec<Deed>,
    /// The dispatchers who have taken or closed it, or for its caller the one who shows it. Two or more acted
    /// unawares of each other.
    pub by: Vec<String>,
    /// This dispatcher is one of them.
    pub is_mine: bool,
    /// It was taken under 0.4.0, by a gateway's word alone. It stays among the new calls, and anyone may take it.
    pub is_unconfirmed: bool,
    /// The name, which may be empty, of one whose key closed it though she is no longer listed. A thief may have that key, so
    /// the call stays open.
    pub closed_by_former: Option<String>,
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
    /// At a desk, if it has no position, the last that its caller gave before.
    pub earlier_position: Option<DatedPlace>,
    /// It waited on its caller's device, so she may have written it far from `gateway`.
    pub has_waited: bool,
    /// The clocks that dated it disagreed, and it has the later date.
    pub may_be_older: bool,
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

/// What a call may say besides its words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(default, deny_unknown_fields)]
pub struct CallDetails {
    #[cfg_attr(test, ts(optional = nullable))]
    pub need: Option<Need>,
    /// For a call to another county: whether its words also join the resident's open call at home. Without a choice they
    /// do, unless that would put a name to them.
    #[cfg_attr(test, ts(optional = nullable))]
    pub tells_own_desk: Option<bool>,
    /// Its words and position are this old, as they have waited for another network.
    #[cfg_attr(test, ts(as = "Option<_>", optional))]
    pub age_s: u32,
}

/// All but the first can wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Need {
    Life,
    Medicine,
    Supplies,
    Transport,
    Information,
}

/// The most urgent is first. A caller has the most urgent rank of her open words.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Rank {
    Life,
    #[default]
    Usual,
    Lesser,
}

/// A line of a call's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Deed {
    /// By its dispatcher's clock.
    pub at_ms: i64,
    /// Her name, which is empty if no plan here has had it.
    pub by: String,
    pub act: Act,
    /// It is above that of each deed that she knew of. It is zero for a mark.
    pub order: u8,
    /// Its call had no room for it, so no colleague has it.
    #[serde(default)]
    pub is_only_here: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Act {
    Mark { mark: Mark },
    Rank { rank: Rank },
    Note { text: String },
    Crew { step: CrewStep, name: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum CrewStep {
    Sent,
    OnTheWay,
    Done,
}

/// The message's text has its caller, their place and their words. Any that don't fit follow as emergency texts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Job {
    pub number: u32,
    pub at: Option<Degrees>,
}

/// All that has happened in one caller's calls, the oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct CallerLog {
    pub contact: String,
    pub name: String,
    pub events: Vec<Happening>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Happening {
    pub at_ms: i64,
    /// `written`, `arrived`, `taken`, `put_back`, `closed`, `rank`, `note`, `reply`, `crew_sent`, `crew_on_the_way` or `crew_done`.
    pub event: String,
    pub author: String,
    pub text: String,
    /// The need of a call, what became of a reply, or the dispatcher who heard from a crew.
    pub detail: String,
}

/// The callers of a queue who have this rank, or have named this need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Only {
    Rank(Rank),
    Need(Need),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct DatedPlace {
    pub place: Place,
    pub written_at_ms: i64,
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
    /// Of the grid, if the plan has a place on Earth.
    pub origin: Option<Degrees>,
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
