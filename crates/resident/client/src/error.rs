//! What can go wrong in a call. A bad delivery is no error: it is counted as a [`crate::Discard`].

use crate::{LONGEST_NAME_BYTES, RecordKey, StorageError};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Drop the client and open it again: its storage is as the last good `drive` left it.
    #[error("the app's storage failed: {0}")]
    Storage(#[from] StorageError),
    #[error("record {0:#x} of the app's storage is damaged or absent")]
    Damaged(RecordKey),
    #[error("the app's storage is of version {0}, which this app can't read")]
    Version(u8),
    #[error("the app's storage belongs to another identity")]
    WrongIdentity,
    #[error("the contact card's key is not one that a resident can have")]
    UnusableKey,
    #[error("there is no such contact")]
    UnknownContact,
    #[error("a name may have at most {LONGEST_NAME_BYTES} bytes")]
    NameTooLong,
    #[error("the app has no room for another conversation")]
    TooManyConversations,
    #[error("the region's plan doesn't name this app as an alerter")]
    NotAlerter,
    #[error("this app knows of no such alert, or of two that other alerters began in the same second")]
    UnknownAlert,
    #[error("this app has {} alerts in force; update or cancel one of those", harbor_alert::THREADS_EACH)]
    TooManyAlerts,
    #[error("the network still keeps {} alerts of this app; update one of those", harbor_alert::THREADS_EACH)]
    TooManyThreads,
    #[error("that alert is a drill, so its update must be marked as one; a real warning is a new alert")]
    AlertIsDrill,
    #[error("that alert is real, so a drill can't take its place")]
    AlertIsReal,
    #[error(transparent)]
    Alert(#[from] harbor_alert::AlertError),
    #[error("the region's plan has no desk that takes calls")]
    NoDesk,
    #[error("the words of a call or its reply must fit an emergency")]
    WordsTooLong,
    #[error("this dispatcher has no such call")]
    UnknownCall,
    #[error("this call has no room for another note or rank")]
    CallFull,
    #[error(transparent)]
    Group(#[from] crate::GroupError),
}
