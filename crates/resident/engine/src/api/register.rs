//! The register of who is safe. A `who` is a phone number or an email address, however it is typed, and an empty `word`
//! is no family word.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum RegisterChange {
    /// Posts the resident's record, in place of her earlier one under that address.
    Post {
        who: String,
        word: String,
        name: String,
        needs_supplies: bool,
        people: Option<u8>,
        words: String,
    },
    /// Posts a second-hand record of someone who has agreed to it.
    PostFor {
        who: String,
        name: String,
    },
    /// Takes back what this app has posted under that address, for herself or for another.
    TakeBack {
        who: String,
    },
    /// Asks for the records under that address, now and for 30 days. With a word, it asks with it and without.
    LookUp {
        who: String,
        word: String,
    },
    /// Leaves words and the resident's card, under the word of her look-up if that had one.
    LeaveMessage {
        who: String,
        words: String,
    },
    /// Forgets a look-up, and takes back its message.
    StopLooking {
        who: String,
    },
    /// Writes to the three nearest dispatchers. On a walk-up page, that agrees to private texts with them.
    ReportMissing {
        who: String,
        name: String,
        words: String,
    },
    /// Closes the resident's own reports under that address, or at a desk all that it has. Their other sides are told.
    CloseReports {
        who: String,
    },
    MarkRead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct RegisterNews {
    /// Rises with each change, while the app runs.
    pub revision: u32,
    /// Records, messages and others' look-ups that have come.
    pub unread: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct RegisterView {
    /// The latest first, as in every list here.
    pub postings: Vec<Posting>,
    pub look_ups: Vec<LookUp>,
}

/// How far a record, a look-up or a message has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// For a gateway of the resident's own county.
    Waiting,
    /// The gateway's limits hold it back. The app keeps trying.
    Limited,
    OnItsWay,
    /// The register has it, and has answered a look-up.
    Done,
}

/// A record that this app has posted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Posting {
    pub who: String,
    pub has_word: bool,
    pub is_second_hand: bool,
    /// `None` while it is being taken back. The posting goes once that is done.
    pub record: Option<SafeRecord>,
    pub progress: Progress,
    /// When others have looked it up.
    pub asked_at_ms: Vec<i64>,
    pub messages: Vec<LeftMessage>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct LookUp {
    pub who: String,
    pub has_word: bool,
    pub at_ms: i64,
    pub progress: Progress,
    pub records: Vec<SafeRecord>,
    /// The words that the resident has left, and how far they have got.
    pub message: Option<(String, Progress)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct SafeRecord {
    /// Its writer's word, as are all of these but the last two.
    pub name: String,
    pub written_at_ms: i64,
    pub needs_supplies: bool,
    pub people: Option<u8>,
    pub words: String,
    pub is_second_hand: bool,
    /// With neither of these, it is not verified.
    pub has_word: bool,
    /// The reader's name for the contact who signed it.
    pub signed_by: Option<String>,
}

/// Anyone could have left it, under any name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct LeftMessage {
    pub name: String,
    /// Write to this to answer.
    pub card: String,
    pub words: String,
    pub at_ms: i64,
}

/// What a volunteer's spreadsheet holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct SafeList {
    /// A name and an address, for each address of each person who agreed.
    pub people: Vec<(String, String)>,
    /// The line of each row or address that is left out, and why.
    pub left_out: Vec<(usize, String)>,
}

/// All the reports under one address: the resident's own, or at a desk everyone's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct MissingPerson {
    pub who: String,
    pub is_open: bool,
    /// The oldest first.
    pub reports: Vec<MissingReport>,
    /// With any of these she is reported safe, which closes nothing.
    pub records: Vec<SafeRecord>,
    pub look_up: Progress,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct MissingReport {
    /// The conversation that it is in, which is with its dispatcher or its asker.
    pub contact: String,
    pub contact_name: String,
    pub state: super::State,
    pub who: String,
    pub name: String,
    pub words: String,
    pub written_at_ms: i64,
    pub is_closed: bool,
}
