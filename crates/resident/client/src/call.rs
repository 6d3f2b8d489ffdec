//! What callers and dispatchers ask of the client, and what it tells them.

use std::time::Duration;

use harbor_bundle::{Call, Envelope, ResidentKey};
pub use harbor_calls::{MOST_WORDS, Mark};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::wire::CallHeader;
use crate::{Body, Lateness, MessageId};

/// With the longest words and a position, a call is then still within an emergency's size.
pub const LONGEST_CALLER_NAME_BYTES: usize = 60;

/// Whether it is a call, or a letter about one.
pub fn is_about_calls(envelope: &Envelope) -> bool {
    Call::is_call(envelope.kind, &envelope.sealed)
        || envelope.sealed.starts_with(&harbor_calls::letter::FromHome::FORM)
        || envelope.sealed.starts_with(&harbor_calls::letter::PlanStep::FORM)
        || CallHeader::take_letter(&mut &envelope.sealed[..]).is_some()
}

/// Names one word of a call alike on every device: 56 bits of a hash of its caller's mailbox, its nonce and its words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId(pub u64);

/// A place on the plan's grid. A call gives it to 10 m.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spot {
    pub east_m: i32,
    pub north_m: i32,
}

/// What a caller may say of her need with one tap. All but the first can wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    Life,
    Medicine,
    Supplies,
    Transport,
    Information,
}

/// A word's place in a desk's queue, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    Life,
    Usual,
    Lesser,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CrewStep {
    Sent,
    OnTheWay,
    Done,
}

/// What a dispatcher has done with a call, besides replying. Its caller is told only of marks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Act {
    Marked(Mark),
    Ranked(Rank),
    Noted(String),
    /// With the dispatcher's name for the crew.
    Crew(CrewStep, String),
}

/// Of a note, or a crew's name.
pub const LONGEST_NOTE_BYTES: usize = 400;

/// How a call was made, besides its draft.
#[derive(Clone, Copy, Debug, Default)]
pub struct Press {
    pub need: Option<Need>,
    /// Its words were written this long ago, under another identity.
    pub age: Duration,
    /// For 96 more bytes, it proves to the desks whose card it is from.
    pub is_signed: bool,
}

/// One press of the emergency button.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallDraft {
    pub id: MessageId,
    /// Packed as an emergency.
    pub words: Body,
    /// Empty without the caller's consent. A longer one than [`LONGEST_CALLER_NAME_BYTES`] is cut short.
    pub name: String,
    pub position: Option<Spot>,
    /// These are more words for that earlier call, and go to the desk that has it.
    pub follows: Option<MessageId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallState {
    /// A node has it on disk.
    Saved,
    /// That was a while ago, and no desk has answered. Nodes keep trying.
    NobodyYet,
    /// A desk shows it, and no person has it.
    Shown,
    Taken,
    Closed,
    /// No desk answered within its lifetime. If that is only presumed, [`CallEvent::Overdue`] follows.
    Expired,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShownCall {
    pub call: CallId,
    pub follows: Option<CallId>,
    /// The same for all of one app's calls with a name, and another for those without, until a dispatcher is revoked.
    /// Words that follow a call have that call's.
    pub caller: u64,
    /// The key on its caller's card, if that has signed it.
    pub sender: Option<ResidentKey>,
    /// The caller's own word, like the position. [`CallEvent::Named`] may bring it later.
    pub name: Option<String>,
    pub position: Option<Spot>,
    /// Where the caller's app was attached.
    pub gateway: NodeId,
    pub words: Body,
    pub need: Option<Need>,
    /// It waited on its caller's device, so she may have written it far from `gateway`.
    pub has_waited: bool,
    /// How long ago it was written.
    pub age: Duration,
    /// The clocks that dated it disagreed, and nothing says which was right.
    pub may_be_older: bool,
    pub is_walk_up: bool,
    /// It came late, or by way of another desk, so another desk may have it too.
    pub may_be_elsewhere: bool,
}

/// What every dispatcher knows of how a reply has fared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Sent,
    Expired,
    Cancelled,
}

/// A reply as its call has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShownReply {
    /// The latest word that its author had. It stands between that and the next.
    pub call: CallId,
    /// Names its line.
    pub pos: u64,
    /// The replies that stand below it.
    pub precedes: Vec<u64>,
    pub by: Option<ResidentKey>,
    pub words: Body,
    pub age: Duration,
    pub fate: Fate,
    /// Whether the caller's app is known to have it. The author of one from before 0.6.0 says nothing of that.
    pub is_confirmed: Option<bool>,
    /// Otherwise it has had a line, which may have been erased.
    pub is_new: bool,
}

/// A reply in a desk's history, to which an earlier release gave no position.
pub struct EarlierReply {
    /// It comes back in [`CallEvent::ReplyPlaced`].
    pub line: i64,
    /// The word above it.
    pub call: CallId,
    pub label: Option<MessageId>,
    pub by: Option<ResidentKey>,
    pub text: String,
    pub age: Duration,
    pub fate: Fate,
}

/// A `desk` is a dispatcher's key in the plan. The caller's plan may lack them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallEvent {
    /// The client has this call, which waits for a node. Every `call` gives one.
    Queued {
        draft: CallDraft,
        need: Option<Need>,
        age: Duration,
    },
    /// A desk has given back a call that this app had forgotten. A name that went ahead of it is not in `draft`.
    Recalled {
        draft: CallDraft,
        need: Option<Need>,
        is_named: bool,
        age: Duration,
    },
    /// It has set out, and desks will know it by this id.
    Sealed {
        id: MessageId,
        call: CallId,
    },
    Progress {
        id: MessageId,
        state: CallState,
        desk: Option<ResidentKey>,
    },
    /// As [`Event::Overdue`](crate::Event::Overdue).
    Overdue {
        id: MessageId,
        lateness: Lateness,
    },
    /// It had been shown only by the caller's own app, or by a dispatcher who has gone.
    ShownElsewhere {
        id: MessageId,
        desk: ResidentKey,
    },
    /// It is past an allowance, so the node sends it as an ordinary text.
    Demoted {
        id: MessageId,
    },
    /// `pos` names its line, which may have been pending or missing. A new one goes by its age, but below the word that it
    /// `answers`, and below the replies that it comes `after`.
    Reply {
        pos: u64,
        answers: Option<MessageId>,
        after: Vec<u64>,
        desk: Option<ResidentKey>,
        /// The plan has dropped its dispatcher, though perhaps only since she wrote it.
        is_by_former: bool,
        words: Body,
        age: Duration,
    },
    /// These replies were written in this order.
    RepliesOrdered {
        positions: Vec<u64>,
    },
    /// The next reply has overtaken this one.
    ReplyPending {
        pos: u64,
    },
    /// If that is only presumed, `ReplyOverdue` follows at once.
    ReplyMissing {
        pos: u64,
    },
    /// As [`Event::GapOverdue`](crate::Event::GapOverdue).
    ReplyOverdue {
        pos: u64,
        lateness: Lateness,
    },
    /// Its dispatcher has cancelled it.
    ReplyVacant {
        pos: u64,
    },

    /// This and the rest are for dispatchers. No event about a call comes before this one.
    Shown(Box<ShownCall>),
    /// It has gone on to another desk, or a copy may wait at one.
    MayBeElsewhere {
        call: CallId,
    },
    Named {
        caller: u64,
        /// This word has the name even if it was shown with another.
        word: Option<CallId>,
        name: String,
    },
    /// Later events give this in place of the key of one whom the plan no longer lists.
    FormerDispatcher {
        desk: ResidentKey,
        name: String,
    },
    /// The plan has come that has its gateway.
    Placed {
        call: CallId,
        gateway: NodeId,
        position: Option<Spot>,
    },
    /// Another desk shows it too.
    Elsewhere {
        call: CallId,
        desk: ResidentKey,
    },
    /// It follows a call that another dispatcher has taken, whose app has just shown it.
    WithHolder {
        call: CallId,
    },
    /// `by` are those who hold it, taken or closed. Two or more did so unawares of each other.
    Marked {
        call: CallId,
        mark: Mark,
        by: Vec<ResidentKey>,
        /// When the latest of them was made, by its dispatcher's clock.
        unix_s: u32,
    },
    /// A gateway says that this dispatcher took it under 0.4.0, or that her key closed it though she is no longer listed. It
    /// still needs a person.
    Claimed {
        call: CallId,
        mark: Mark,
        by: ResidentKey,
    },
    /// A line of the call's log, which may be told again. Of two ranks, that with the higher `order` stands, or else the more urgent.
    Did {
        call: CallId,
        act: Act,
        by: ResidentKey,
        unix_s: u32,
        order: u8,
    },
    /// It had been taken or closed, and is new again by no wish of this dispatcher's. It follows `Marked`.
    PutBack {
        call: CallId,
    },
    /// The client has our reply, which waits for a node. A restore may repeat this.
    ReplyQueued {
        call: CallId,
        pos: u64,
        words: Body,
        label: MessageId,
    },
    /// Anyone's reply, whenever its call says something new of it.
    Replied(Box<ShownReply>),
    /// The position of an [`EarlierReply`].
    ReplyPlaced {
        line: i64,
        pos: u64,
    },
    /// A node has our reply on disk.
    ReplySaved {
        label: MessageId,
    },
    /// Its lifetime passed with no word from the caller's app.
    ReplyExpired {
        label: MessageId,
    },
    /// The plan no longer lists its dispatcher, and no node had saved it. One may have had it all the same if it `has_left`.
    ReplyRefused {
        label: MessageId,
        has_left: bool,
    },
    /// The caller's app has stored it.
    ReplyDelivered {
        label: MessageId,
    },
}
