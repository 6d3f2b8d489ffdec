//! What a resident asks of the client, and what the client tells them.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::app::{Obstacle, Outlook, Refusal};
use harbor_bundle::{Instant, ResidentKey};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Body, CallEvent, Card, FamilyEvent, Lateness};

/// The caller's own label for a message that it sends. It comes back in events, and is never sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId(pub u64);

/// A message to send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    pub id: MessageId,
    pub to: Card,
    pub body: Body,
    /// Counted from the send. Over [`harbor_bundle::Lifetime::LONGEST`], that applies instead.
    pub lifetime: Duration,
}

impl Draft {
    pub const DEFAULT_LIFETIME: Duration = harbor_region::Region::DEFAULT_LIFETIME;
}

/// Whether the resident wants to hear from someone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    /// They wrote first. Their messages are shown and receipted, as they may be calls for help.
    Stranger,
    Accepted,
    /// The two have compared safety numbers.
    Verified,
    /// Their messages are discarded, and earn no receipt.
    Blocked,
}

/// Someone with whom the resident has a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    pub card: Card,
    /// The resident's own name for them, or empty. It is never sent.
    pub name: String,
    pub trust: Trust,
    /// They have said so, which holds for good, or a card has and they have yet to deny it.
    pub is_walk_up: bool,
}

/// A `pos` is a message's place among those from one resident to another, counted from 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The client has taken this draft, which waits for a node. Every `send` gives one.
    Queued {
        draft: Draft,
        at: Instant,
    },
    /// A node has the message on its disk.
    Accepted {
        id: MessageId,
        pos: u64,
    },
    /// So many machines are known to have this saved message or call: 1, or 2 for two or more.
    Counted {
        id: MessageId,
        machines: u8,
    },
    /// This emergency is past an allowance, so the node sends it as an ordinary text.
    Demoted {
        id: MessageId,
    },
    /// Why the node can't save this message or call for now. It is `None` once that node is no longer there to say.
    Postponed {
        id: MessageId,
        cause: Option<Obstacle>,
    },
    /// The message took no position, and will not be sent.
    Refused {
        id: MessageId,
        refusal: Refusal,
    },
    /// Follows `Refused` for a draft that was waiting when the app started. Any start may be from a copy, whose other
    /// life has sent it.
    MayHaveGone {
        id: MessageId,
    },
    /// The recipient's app has stored it. Always follows `Accepted`, and may follow `Expired`.
    Delivered {
        id: MessageId,
    },
    /// Its lifetime passed without a receipt. It has a `pos` if it took one but was never accepted.
    /// If that is only presumed, `Overdue` follows at once.
    Expired {
        id: MessageId,
        pos: Option<u64>,
    },
    /// It has become overdue, or is so in another way, or no longer. While it is overdue, it is sent as ever.
    Overdue {
        id: MessageId,
        lateness: Lateness,
    },
    /// The resident took it back. If a node had it, it may still arrive, and `Delivered` may follow.
    Cancelled {
        id: MessageId,
    },
    /// A later check-in has taken this one's place. If it had left its node, `Delivered` may follow.
    Replaced {
        id: MessageId,
    },
    /// The check-in that replaced it has been cancelled, so it waits for a node again.
    Revived {
        id: MessageId,
    },
    /// It was a draft in the backup, so it may have been sent since. It will not be sent now.
    Withheld {
        id: MessageId,
    },
    /// The roster has told of a message that was written after the backup. Its lifetime has passed, and no receipt is known.
    Forgotten {
        to: ResidentKey,
        /// It was a copy of a post to this group.
        group: Option<crate::GroupId>,
        id: MessageId,
        /// Names the report, which the copies of one post share.
        label: MessageId,
        /// Otherwise a receipt or a later roster has taken that back.
        holds: bool,
    },

    /// A message to show in its place. It may replace a gap that was pending or missing.
    /// `age` is how long ago it was written. It errs low: by up to 20 minutes for an ordinary text that
    /// was sent by radio, and by any time on a node that was down if either app's clock is in doubt.
    Shown {
        from: ResidentKey,
        pos: u64,
        body: Body,
        age: Duration,
    },
    /// Follows `Shown`, if some clock says that the message was written while its sender was blocked.
    MayBeFromBlock {
        from: ResidentKey,
        pos: u64,
    },
    /// A roster has told of a block that the backup lacks, at these Unix times. Whatever was written then and has been
    /// shown since the restore is as `MayBeFromBlock`.
    RecalledBlock {
        from: ResidentKey,
        span: Range<Instant>,
        /// Otherwise a later roster has said that there was none then, which takes those labels back.
        holds: bool,
    },
    /// Messages that were sent before a shown one have not come yet. There may be 65,536 of them.
    Pending {
        from: ResidentKey,
        positions: Range<u64>,
    },
    /// Their lifetime has passed. If that is only presumed, `GapOverdue` follows at once.
    Missing {
        from: ResidentKey,
        positions: Range<u64>,
    },
    /// As `Overdue`, for gaps.
    GapOverdue {
        from: ResidentKey,
        positions: Range<u64>,
        lateness: Lateness,
    },
    /// Follows `Pending` in an app that was once restored, if its earlier life can't have receipted these.
    Awaited {
        from: ResidentKey,
        positions: Range<u64>,
    },
    /// These gaps are check-ins that a later one has replaced, so hide them. One that had set out may still be `Shown`.
    Skipped {
        from: ResidentKey,
        positions: Range<u64>,
    },
    /// These gaps are messages that came while their sender was blocked, and have been thrown away.
    Discarded {
        from: ResidentKey,
        positions: Range<u64>,
    },

    /// After a restore, this gap proved to be for messages that stand elsewhere, or this divider has moved. Remove it.
    Vacant {
        from: ResidentKey,
        positions: Range<u64>,
    },
    /// A divider. What stands above it and below it was written on two copies of their app, so the order may be wrong.
    Forked {
        from: ResidentKey,
        pos: u64,
    },
    /// These lines now stand directly above others. They are new, or have proved to be older. It takes a restore.
    Above {
        from: ResidentKey,
        positions: Range<u64>,
        /// From the nearest, and never empty. The further ones serve if the resident has cleared that.
        below: Vec<Range<u64>>,
    },
    /// Some mail has come since a restore that did not open. It is said once for each restore, and may be of a forgery.
    Unopened,
    /// A roster that another life left has come, so the app knows of the blocks that it made by then.
    RosterCame,

    /// A conversation has begun, or its name or trust has changed. Comes before its first message.
    Contact(Contact),
    /// An emergency to them has gone under our alias, so they may know us by this stand-in for a while.
    Aliased {
        to: ResidentKey,
        stand_in: ResidentKey,
    },
    /// The contact who was known by this [stand-in](ResidentKey::is_stand_in) has proved to have this key.
    /// The conversation goes on under it, and no other has it yet.
    Identified {
        stand_in: ResidentKey,
        key: ResidentKey,
    },
    /// A card with another key was added under a known name. The old conversation stays, unnamed.
    KeyChanged {
        name: String,
        old: ResidentKey,
        new: ResidentKey,
    },
    /// This contact's app or ours went back to an earlier state. Messages from before this point may
    /// be absent on one side, or out of order.
    Restored {
        contact: ResidentKey,
    },

    /// An alert or an update has come, has been checked, and is in force. See [`crate::Client::alerts`].
    Alert(harbor_alert::Signed),
    Call(CallEvent),
    Group(crate::GroupEvent),
    Family(FamilyEvent),

    Attached {
        node: NodeId,
    },
    Detached,
    /// Another device has attached with this identity. See [`crate::Client::is_displaced`].
    Displaced,
    /// Another device had the identity while this one was away. This one has it again, and goes on as after a restore.
    Returned,
    /// The roster shows that this app was put back with no sign of it, so it may have forgotten some of what it wrote.
    WentBack,
    /// The node's answer to [`crate::Client::ask_outlook`], which `send` asks too.
    Outlook {
        to_home: NodeId,
        outlook: Outlook,
    },
    /// Its answer about itself, while it can save nothing.
    GatewayFailing,
}
