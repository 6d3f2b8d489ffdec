//! The resident's library: keys, sealing, the outbox, receipts, and each conversation's order.
//!
//! [`Client`] is a state machine with no sockets, files, clocks or randomness of its own.
//!
//! | module | job |
//! | --- | --- |
//! | `client` | What the app does. Follow a message through `send`, `receive` and `receipts` |
//! | `clock` | Its own time, which no step of a wall clock moves |
//! | `expiry` | When a message is overdue, and when its lifetime has ended |
//! | `log` | What has come from one contact, and in what order it stands |
//! | `part` | What a message says besides its words: a check-in, a name, a position or a card |
//! | `state` | What it remembers, and the records that hold it |
//! | `wire` | The bytes of a sealed envelope |
//! | `seal` | The cryptography |

mod body;
mod call;
mod card;
mod client;
mod clock;
mod error;
mod event;
mod expiry;
mod family;
mod group;
mod identity;
mod log;
mod part;
mod seal;
mod state;
mod stats;
mod storage;
mod wire;

pub use body::{Body, BodyError};
pub use call::{
    Act, CallDraft, CallEvent, CallId, CallState, CrewStep, EarlierReply, Fate, LONGEST_CALLER_NAME_BYTES,
    LONGEST_NOTE_BYTES, MOST_WORDS, Mark, Need, Press, Rank, ShownCall, ShownReply, Spot, is_about_calls,
};
pub use card::{Card, CardError, PrintedCard, safety_number};
pub use client::{AlertStanding, Client, KnownAlert, LONGEST_NAME_BYTES, Term, acquaint, enrol};
pub use clock::Now;
pub use error::Error;
pub use event::{Contact, Draft, Event, MessageId, Trust};
pub use expiry::{Lateness, OverdueBy};
pub use family::{Doubt, FamilyEvent, Repeat, Restatement};
pub use group::{
    Group, GroupChange, GroupEdit, GroupError, GroupEvent, GroupId, InGroup, MOST_MEMBERS, Member, Post,
};
pub use identity::Identity;
pub use part::{CheckIn, Part, PassedCard, Position, Tagged};
pub use stats::{Discard, Purpose, Stats};
pub use storage::{MemoryStorage, RecordKey, Storage, StorageError, Writes, file_records};
pub use wire::check_parsers;
