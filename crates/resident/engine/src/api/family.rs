//! What a message may carry besides words or a file, and what the resident knows of her family.

use serde::{Deserialize, Serialize};

use super::{Conversation, Degrees, Message};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Item {
    /// "I'm safe", or "I need supplies".
    CheckIn {
        needs_supplies: bool,
        /// How many it speaks for.
        people: Option<u8>,
        /// It takes the place of its sender's earlier calls for supplies, which otherwise stand.
        #[serde(default)]
        replaces_need: bool,
        /// The id of an earlier line, whose call for supplies it says again after a restore. A command's is ignored.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[cfg_attr(test, ts(optional))]
        repeats: Option<i64>,
    },
    /// "Are you safe?"
    Ask,
    /// Its sender's earlier calls for supplies are over. It is for someone who gets no check-in that says so.
    NeedEnded,
    /// Says an emergency again, with its first date, for a reader who may have lost it. No command can send one.
    EarlierEmergency,
    Position {
        at: Degrees,
    },
    /// Reports someone missing to a dispatcher, or closes that report. `who` is her phone number or email address.
    Missing {
        who: String,
        name: String,
        is_closed: bool,
    },
    /// Words for someone outside. `number` is random, and the same at each office that it goes to.
    Postcard {
        to: String,
        name: String,
        #[serde(default)]
        language: String,
        number: u64,
        /// How long before this try it was written.
        #[serde(default)]
        age_s: u32,
        /// These two are known only to its sender: the names of the offices that it has gone to, and their word.
        #[serde(default)]
        offices: Vec<String>,
        #[serde(default)]
        fate: Option<super::Fate>,
    },
    /// Reminds an office, which can't know whether it has been put back from a copy. It makes no line at its sender.
    OpenPostcards {
        name: String,
        language: String,
        postcards: Vec<super::OpenPostcard>,
    },
    /// An office's word on the postcard with this number. It makes no line of its own.
    PostFate {
        number: u64,
        fate: super::Fate,
    },
    /// What an office passes in. Two with one number are shown once.
    PostAnswer {
        from: String,
        number: u64,
        /// A file, or the end of its words, has been left out.
        is_partial: bool,
    },
    /// Somebody else's. The name is the sender's for them, and may be empty.
    Card {
        name: String,
        card: String,
    },
}

/// How to find the position in a message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Directions {
    /// A `geo:` link, which a map app opens.
    pub link: String,
    /// The gateway that the app last used, and the way from there, if the plan says where on Earth it is.
    pub gateway: Option<String>,
    pub bearing: Option<Bearing>,
}

/// As the crow flies.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Bearing {
    pub km: f64,
    /// Clockwise from true north.
    pub degrees: u16,
}

/// Someone whom the resident checks in to, who has her call for supplies, or who has checked in to her or asked after
/// her. A message that has been erased is here without its words.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Relative {
    pub conversation: Conversation,
    /// Their latest message of any kind, and their latest check-in.
    pub heard: Option<Message>,
    pub check_in: Option<Message>,
    /// Their calls for supplies, oldest first, until they have said that those are over, and the latest of them.
    pub needs: Vec<Message>,
    pub need: Option<Message>,
    /// Their latest emergency, unless they have checked in as safe since.
    pub emergency: Option<Message>,
    /// "I'm safe" is the latest that they are known to have written.
    pub is_safe: bool,
    /// The app has gone back in time, and theirs has yet to restate all that stands.
    pub is_from_backup: bool,
    /// The same, as a block has discarded a check-in or an emergency of theirs.
    pub is_from_block: bool,
    /// The app has gone back in time, so they may hold a call of the resident's that it has forgotten.
    pub is_ours_from_backup: bool,
    /// The same of the resident's to them.
    pub our_check_in: Option<Message>,
    pub our_needs: Vec<Message>,
    pub our_need: Option<Message>,
    /// When she asked after them, if nothing has come that they wrote since.
    pub asked: Option<Message>,
    /// They have asked after her since her last check-in that has not failed.
    pub is_asking: bool,
    /// Nothing has come that they wrote in the last six hours.
    pub is_silent: bool,
    /// They are of her family and silent, or their row is in doubt, and she has no question on its way or from the last hour.
    pub is_worth_asking: bool,
}
