//! Alerts, as the interface has them.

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
    /// Empty for the whole region.
    pub nodes: Vec<String>,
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct Wording {
    /// A tag such as `en` or `pt-BR`, or empty if it is not known.
    pub language: String,
    pub text: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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
}
