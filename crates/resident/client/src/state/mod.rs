//! What the client remembers. Storage holds it all; memory holds only indexes and what is in use.

mod blocks;
mod book;
mod calls;
mod conversation;
mod inbox;
mod outbox;
mod pages;
mod records;
mod sent;
mod starts;
mod syncing;
mod version_1;
mod version_2;
mod version_3;
mod version_4;
mod version_4_series;

pub use blocks::{Block, Blocked};
pub use book::Book;
pub use calls::{
    Caller, Calls, DISPATCHERS_ROW, DROPPED_ROW, ERASED_ROW, FORMER_ROW, HEARD_ROW, HOLDERS_ROW, Heard,
    LEFT_ROW, Letter, OwnCall, Pursuit, REGISTRATION_ROW, RESTORED_ROW, ROLES_ROW, Registration, SealedCall,
    Timing, WITHHELD_ROW, if_stored,
};
pub use conversation::{AliasUse, Conversation, Hold, PendingOffer, Sending, Waiting};
pub use inbox::{Inbox, Prints};
pub use outbox::{Outbox, Outgoing, Sealed, Sealing};
pub use pages::Pages;
pub use records::{Profile, Records, Table};
pub use starts::{Naming, Start, Starts};
pub use syncing::{Doubted, Syncing};
