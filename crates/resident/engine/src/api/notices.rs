//! The notice board, as the interface has it.

pub use harbor_notice::{Entry as Notice, Kind as NoticeKind};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct NoticeBoard {
    /// How many notices are up.
    pub count: usize,
    /// It moves whenever any changes.
    pub revision: u32,
    /// The gateway has given all that it had when the app attached.
    pub is_whole: bool,
    /// The places that the resident may post for, if they may post. With none, that is any.
    pub places: Option<Vec<String>>,
    /// How many of their own no gateway has yet.
    pub waiting: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(deny_unknown_fields)]
pub struct NoticeDraft {
    pub kind: NoticeKind,
    /// It may be empty if the resident may post for only one.
    pub place: String,
    /// A gateway near it. With none, it is listed first everywhere.
    pub near: Option<String>,
    pub hours: String,
    pub text: String,
    /// Zero takes down the notice of this kind for this place.
    pub lifetime_s: u32,
}
