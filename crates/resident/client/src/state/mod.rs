//! What the client remembers. Storage holds it all; memory holds only indexes and what is in use.

mod blocks;
mod book;
mod calls;
mod conversation;
mod inbox;
mod marks;
mod outbox;
mod records;
mod series;
mod version_1;
mod version_2;
mod version_3;
mod version_4;

pub use blocks::{Block, Blocked};
pub use book::Book;
pub use calls::{
    CallCopy, Caller, Calls, Chore, DeskCall, ERASED_ROW, FORMER_ROW, HEARD_ROW, Heard, Letter, OUTSET_ROW,
    Outset, OwnCall, Pursuit, REGISTRATION_ROW, RESTORED_ROW, ROLES_ROW, Registration, SealedCall, SentReply,
    WITHHELD_ROW,
};
pub use conversation::{AliasUse, Conversation, Hold, PendingOffer, Sending, Waiting};
pub use inbox::{Arrival, Inbox, Prints};
pub use marks::{Marks, initials};
pub use outbox::{Outbox, Outgoing, Sealed};
pub use records::{Profile, Records, Table};
pub use series::{Owed, Series};
