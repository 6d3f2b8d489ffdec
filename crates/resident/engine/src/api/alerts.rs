//! Alerts, as the interface has them.

pub use harbor_alert::Flag;
use serde::{Deserialize, Serialize};

/// The latest alert of one thread.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Alert {
    /// It changes with each update.
    pub id: String,
    /// When its first version was issued, in Unix seconds. Alerters name it by this.
    pub thread: u32,
    /// The name that the plan gives its signer, unless that has been revoked.
    pub from: Option<String>,
    pub state: AlertState,
    pub issued_s: u32,
    /// There is none for a cancellation.
    pub expires_s: Option<u32>,
    /// A cancelled alert has those of its last version, if this app had that.
    pub wordings: Vec<Wording>,
    pub is_test: bool,
    #[serde(flatten)]
    pub details: AlertDetails,
    /// Empty for the whole region. A cancelled alert has only those where it is lifted.
    pub nodes: Vec<String>,
    /// Where a cancelled alert is still in force.
    pub stands_at: Vec<String>,
    /// When this app last had all changes to it, by this device's clock. There is none while they come as they are made.
    pub checked_s: Option<u32>,
    /// It has expired by its date, but a clock that was slow may have given it that.
    pub may_stand: bool,
    /// Its sender's app could not tell the time, so it may be out of date.
    pub is_time_unsure: bool,
    /// The plan no longer lists its signer.
    pub is_from_former_alerter: bool,
    /// It is the resident's own, and waited for a gateway for an unknown time. They should update or cancel it.
    pub is_in_question: bool,
    /// Its area has the resident's home, or the node where they last attached.
    pub is_here: bool,
    /// The resident should be told of it, and has not yet put it away.
    pub is_news: bool,
    pub is_read: bool,
    /// The resident has signed this version.
    pub is_own: bool,
    /// The resident is an alerter, and may update or cancel it by its `thread`.
    pub can_revise: bool,
    /// It is the resident's own, and no node has it yet.
    pub is_waiting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum AlertState {
    Current,
    /// It has expired by this device's clock, which no gateway's bears out.
    Unsure,
    Expired,
    /// Also where an update has left the resident out of its area.
    Cancelled,
    /// Its signer's key has been revoked.
    Withdrawn,
    /// Its words say that a danger is over.
    AllClear,
}

impl AlertState {
    pub fn is_in_force(self) -> bool {
        matches!(self, Self::Current | Self::Unsure)
    }
}

/// What an alert says besides its words.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(default)]
pub struct AlertDetails {
    /// When the danger begins, in Unix seconds, if that is after it was written.
    pub onset_s: Option<u32>,
    /// CAP's words for what to do, how soon, how bad and how sure.
    #[cfg_attr(test, ts(type = "Array<string>"))]
    pub flags: Vec<Flag>,
    /// For each wording in turn, the name of the danger, unless its text has that.
    pub events: Vec<String>,
}

impl From<harbor_alert::Details> for AlertDetails {
    fn from(harbor_alert::Details { onset_s, flags, events }: harbor_alert::Details) -> Self {
        Self { onset_s, flags: flags.into_iter().collect(), events }
    }
}

impl From<AlertDetails> for harbor_alert::Details {
    fn from(AlertDetails { onset_s, flags, events }: AlertDetails) -> Self {
        Self { onset_s, flags: flags.into_iter().collect(), events }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct Wording {
    /// A tag such as `en` or `pt-BR`, or empty if it is not known.
    pub language: String,
    pub text: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct AlertDraft {
    /// The thread that it updates.
    pub thread: Option<u32>,
    /// The first is for readers who have none of the languages.
    pub wordings: Vec<Wording>,
    pub lifetime_s: u32,
    pub is_test: bool,
    /// Empty for the whole region.
    pub area: Vec<Shape>,
    #[serde(default)]
    pub details: AlertDetails,
}

/// What a CAP file would have this app do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct CapOrder {
    /// The file's sender and identifier.
    pub name: String,
    /// What has become of it, if it has been issued before. It then does nothing.
    pub issued: Option<Alert>,
    pub draft: Option<AlertDraft>,
    /// For other areas that have their own words.
    pub further_drafts: Vec<AlertDraft>,
    pub cancels: Vec<Alert>,
    /// The alerts that it ends only in part, each with just the nodes where it does.
    pub lifts: Vec<Alert>,
    /// The alerts that it refers to and leaves as they are, if it is an update that says nothing.
    pub leaves: Vec<Alert>,
    /// Two Unix times that it may be, at which the file gives different alerts. It does nothing until `now_s` is given.
    pub unsure_s: Option<[i64; 2]>,
    /// How the alert differs from what the file asks.
    pub cautions: Vec<String>,
}

/// Points are a latitude and a longitude.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Shape {
    /// A node, and those within this distance of it.
    Near {
        node: String,
        km: f64,
    },
    Circle {
        centre: [f64; 2],
        km: f64,
    },
    Polygon(Vec<[f64; 2]>),
    /// A shape without these polygons.
    Holed {
        outline: Box<Shape>,
        holes: Vec<Vec<[f64; 2]>>,
    },
}
