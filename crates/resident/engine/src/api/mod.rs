//! The interface behind the page and the scripts. Each [`Command`] and each [`Output`] is one line of JSON.
//!
//! Commands are answered in order. A [`Status`] comes first, and again whenever it changes. Its
//! `revision` rises with every change to the history, which [`Command::Changes`] then tells.

mod alerts;
mod calls;
mod command;
mod family;
mod groups;
mod notices;
mod passkey;
mod post;
mod problem;
mod reach;
mod register;
#[cfg(test)]
mod typescript;
mod view;
mod visits;

pub use alerts::{Alert, AlertDetails, AlertDraft, AlertState, CapOrder, Flag, Shape, Wording};
pub use calls::*;
pub use command::{Base64, Command, Content, Label};
pub use family::{Bearing, Directions, Item, Relative};
pub use groups::*;
pub use notices::{Notice, NoticeBoard, NoticeDraft, NoticeKind};
pub use passkey::PasskeyStep;
pub use post::*;
pub use problem::{Cause, Problem};
pub use reach::{Pace, Phrase, Reach};
pub use register::*;
use serde::{Deserialize, Serialize};
pub use view::*;
pub use visits::{Detour, GuestCommand, Input, Placed, Visit};

/// A backup passes through memory whole.
pub const LARGEST_BACKUP_BYTES: usize = 256 << 20;
/// The largest backup in Base64, and room for the rest of its command.
pub const LONGEST_LINE_BYTES: usize = LARGEST_BACKUP_BYTES / 3 * 4 + (1 << 20);
/// The most rows in one answer.
pub const PAGE_ROWS: usize = 200;
/// A gateway sends its plan at once. One that takes longer must not hold an emergency back.
pub const PLAN_WAIT: std::time::Duration = std::time::Duration::from_secs(3);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Output {
    Answer(serde_json::Value),
    Problem(Problem),
    Status(Box<Status>),
}
