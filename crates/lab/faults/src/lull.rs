//! Tells when a calm has nothing left to play.
//!
//! A run ends by itself once every send is settled. One with a new plan, or with a message that a restore made its
//! sender forget, would go on for the whole calm, which costs many times what its faults did.

use std::time::Duration;

use harbor_stack::Status;

/// The longest short lifetime that a trial draws, so that every expiry is played.
const LULL: Duration = Duration::from_secs(1800);

/// A time after the faults in which no node has a bundle to send or repair, and an app has answered for any that
/// still waits in a mailbox. So mail for someone who has left keeps the run going to its end.
pub(crate) struct Lull {
    since: Duration,
    now: Duration,
}

impl Lull {
    pub fn after(storm: Duration) -> Self {
        Self { since: storm, now: Duration::ZERO }
    }

    pub fn observe(&mut self, at: Duration, status: &Status, is_mail_owed: bool) {
        self.now = at;
        if is_mail_owed || status.node.store.bundles > status.node.in_mailboxes {
            self.since = self.since.max(at);
        }
    }

    pub fn has_lasted(&self) -> bool {
        self.now > self.since + LULL
    }
}
