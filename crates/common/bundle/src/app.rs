//! What an app and its node say to each other. `harbor-applink` carries these packets, and has their version.
//!
//! A connection may carry many apps. Each has a slot number that the connecting side chooses.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use harbor_calls::{FromDesk, Name, ToDesk};
use harbor_region::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use crate::bulletin::{Bulletin, BulletinId, BulletinRequest};
use crate::{
    BundleId, Class, Envelope, Instant, Kind, Lifetime, Mailbox, Pass, PassTag, ResidentKey, Signature,
    Whereabouts,
};

pub const LARGEST_PACKET_BYTES: usize = Kind::Bulk.largest_sealed_bytes() + 256;
/// Room for an app's latest thousand conversations.
pub const LARGEST_DEPOSIT_BYTES: usize = 96 << 10;
/// A deposit that begins with this byte takes the place of any other that does, and no other takes its place.
pub const SINGLE_DEPOSIT: u8 = 4;
/// Comes before a deposit that a node sends on to its resident as a text.
pub const MAILED_DEPOSIT: [u8; 2] = [0xE0, 0x40];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet<T> {
    pub slot: u32,
    pub body: T,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToNode {
    /// Opens the slot. The node answers with a challenge.
    Hello,
    Attach(Box<Attach>),
    /// Closes the slot.
    Detach,
    /// Asks whether a message may be sent, before it has a position. Answers come in order.
    Admit {
        request: u64,
        class: Class,
        body_bytes: u32,
        to: Mailbox,
        lifetime: Lifetime,
    },
    /// Hands over a sealed envelope. It is never refused, but `Resubmit` may come in place of `Saved`.
    Submit(Submit),
    /// The app has a receipt for this envelope of its own, or no longer needs it sent.
    Release(BundleId),
    /// The app has stored this delivery, or had it already.
    Taken(u64),
    /// This delivery does not open with the app's keys.
    NotMine(u64),
    /// Asks what the network can do now for mail to this home.
    AskOutlook(NodeId),
    /// This delivery looks like one that the app had long ago, and can no longer check. It may be
    /// another resident's, so this is no claim to it.
    Stale(u64),
    /// Asks how long a file of this size would take to this home.
    AskEstimate {
        to_home: NodeId,
        bytes: u32,
    },
    Bulletin(BulletinRequest),
    /// Asks where a call should go.
    AskDesk,
    /// Asks the node to hand these bytes back at each attachment, after or in place of earlier ones. It may forget.
    Deposit {
        sealed: Bytes,
        replaces: bool,
    },
    /// The app has new keys, so it is handed again whatever it has declined.
    Reconsider,
    /// As `AskOutlook`, for the whole way to a resident, who may have left their home.
    AskWay(Mailbox),
    /// Asks how much mail the node still has for the app.
    AskBacklog,
    /// Stands for submitting this envelope again, if the node has it. The answer is `Saved` or `Lacks`.
    AskSaved(BundleId),
    Calls(FromDesk),
    /// These replace all that the app has listed before.
    Untaken(Vec<Untaken>),
    /// The file of this request will not be submitted after all.
    Forgo(u64),
    /// It follows the submissions that it names, and replaces any earlier one for that mailbox.
    Foresee(Foresight),
    /// For the note in the `Attach` that it follows, at a node of another county.
    Tag(PassTag),
}

/// The receipts that an app's messages to one contact are likely to get. If one comes while the app is closed, it stands
/// for a `Release` of those that it covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Foresight {
    pub to: Mailbox,
    pub messages: Vec<BundleId>,
    /// Each with its places among the messages.
    pub receipts: Vec<(ReceiptPrint, Range<u8>)>,
}

impl Foresight {
    pub const MOST_MESSAGES: usize = 64;
    pub const MOST_RECEIPTS: usize = 256;
}

/// The start of a receipt's id. It shows nothing of the receipt, so a node can know that, and can't make it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReceiptPrint(pub [u8; 12]);

impl ReceiptPrint {
    pub fn of(id: BundleId) -> Self {
        Self(std::array::from_fn(|place| id.0[place]))
    }
}

/// A node watches this many for a caller.
pub const MOST_UNTAKEN: usize = 4;

/// A caller's own call that a desk has shown, and nobody has taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Untaken {
    pub name: Name,
    /// The dispatcher who answered last.
    pub desk: Mailbox,
    /// Those that need a person, as she sealed them.
    pub words: Vec<(Name, Bytes)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attach {
    pub key: ResidentKey,
    pub home: NodeId,
    pub proof: Signature,
    /// Present once the resident has ever attached away from home.
    pub note: Option<Whereabouts>,
    /// The node where the app was attached before it came to this one.
    pub previous: Option<NodeId>,
    /// This is its first attachment since. A node that has lost its disk couldn't tell.
    pub has_moved: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submit {
    /// The `Admit` that this follows, if it was on this attachment.
    pub request: Option<u64>,
    pub envelope: Envelope,
    pub age: Duration,
    /// A node has saved this before, so a copy is probably on its way already.
    pub again: bool,
    /// Where the recipient last told the sender that they are attached, if not at home. Only a hint.
    pub seen_at: Option<NodeId>,
    /// Present if this text may wait at the node for more to the same person.
    pub train: Option<Train>,
}

/// One envelope that may travel in place of a text and those just before it, if they are all still at the node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Train {
    pub earlier: Vec<BundleId>,
    /// Empty if there are none.
    pub sealed: Bytes,
}

impl Train {
    pub const LARGEST_BYTES: usize = 1536;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToApp {
    Challenge(Challenge),
    Attached,
    /// The node has closed the slot: the proof failed, or it has no room. The app may try again.
    Detached,
    Admitted {
        request: u64,
    },
    Refused {
        request: u64,
        refusal: Refusal,
    },
    /// The envelope is on the node's disk.
    Saved(BundleId),
    Deliver(Delivery),
    Outlook {
        to_home: NodeId,
        outlook: Outlook,
    },
    /// The node had no room for some submissions, and has now. Submit again all that is unsaved.
    Resubmit,
    /// The node has closed the slot, as the same key has attached to it on another.
    Displaced,
    /// The node knows another note of this resident than the one in their `Attach`. Before `Attached`, it knew it
    /// already, and the app may have signed it itself. Afterwards it is a later one, and `Detached` follows.
    LaterNote(Box<Whereabouts>),
    /// There is no `wait` if no route can carry it.
    Estimate {
        to_home: NodeId,
        bytes: u32,
        wait: Option<Duration>,
    },
    /// This emergency is past an allowance, and travels as an ordinary text. It comes before `Saved`.
    Demoted(BundleId),
    Bulletin(Bulletin),
    /// The nearest dispatcher by the node's routes, unless its plan has none, and what the way there is like.
    Desk {
        to: Option<Mailbox>,
        outlook: Outlook,
    },
    /// What this key has left here, oldest first. It follows `Attached`.
    Deposit(Bytes),
    /// The texts to this mailbox have left, up to this one, and no more can join their train.
    Departed {
        to: Mailbox,
        last: BundleId,
    },
    Way {
        to: Mailbox,
        outlook: Outlook,
    },
    /// The node can't save this message for now. It may still send it on unsaved, so a receipt may come.
    Postponed {
        id: BundleId,
        cause: Obstacle,
    },
    /// The answer to `AskOutlook` about the node itself, while its disk fails and it passes only emergencies.
    Failing,
    /// As `LaterNote`, for a note that came by radio, and so without its signature.
    WordOfNote {
        at: NodeId,
        stamp_ms: u64,
    },
    /// The deliveries that the node has sent and had no answer to, and those that it has yet to send.
    Backlog {
        unanswered: u32,
        waiting: u32,
    },
    /// It has to be submitted.
    Lacks(BundleId),
    Calls(ToDesk),
    /// For a resident of the node's own county, if that has treaties. It follows `Attached`.
    Pass(Pass),
}

/// Why a node can't save a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// The part of its store that is open to this message is full.
    Room,
    /// Its disk fails, or is not keeping up.
    Disk,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// Names this delivery in the app's answer.
    pub number: u64,
    pub envelope: Envelope,
    pub age: Duration,
    /// It travelled as an emergency, and so earns an urgent receipt.
    pub urgent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Overload {
        retry_after: Duration,
    },
    Quota {
        retry_after: Duration,
    },
    Invalid,
    /// No route that works now could carry it within its lifetime, however idle.
    TooLarge {
        largest_bytes: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outlook {
    /// An IP path is up.
    Fast,
    /// An ordinary text should take about this long, by radio or through a planned window.
    Slow {
        wait: Duration,
        /// IP links lead off this island or a neighbour's, so radios or windows carry only the first or last part.
        is_last_mile: bool,
    },
    /// Mail will wait until a path appears.
    NoPath,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    pub node: NodeId,
    pub nonce: [u8; 16],
}

impl Challenge {
    /// At a node of another county, the home too must have its full name. So no county can pass another's challenge
    /// off as its own.
    pub fn prove(&self, key: &SigningKey, home: NodeId) -> Signature {
        Signature::sign(key, &self.statement(home))
    }

    /// For a visitor from another county, the node must have its full name.
    pub fn is_met_by(&self, attach: &Attach) -> bool {
        attach.key.signed(&self.statement(attach.home), attach.proof)
    }

    fn statement(&self, home: NodeId) -> Vec<u8> {
        [b"harbor attach 1", &crate::address::spell([self.node, home])[..], &self.nonce].concat()
    }
}

/// What a node's wall clock reads as a link opens. An app checks its own against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayClock {
    pub unix: Instant,
    /// Changes whenever the node starts. Within one run, `uptime` never steps.
    pub run: u64,
    pub uptime: Instant,
}

#[derive(Debug, thiserror::Error)]
#[error("malformed packet: {0}")]
pub struct PacketError(postcard::Error);

impl<T: Serialize + DeserializeOwned> Packet<T> {
    pub fn encode(&self) -> Bytes {
        postcard::to_allocvec(self).expect("a packet always encodes").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, PacketError> {
        postcard::from_bytes(bytes).map_err(PacketError)
    }
}

/// For a connection that carries one app.
impl From<ToNode> for Packet<ToNode> {
    fn from(body: ToNode) -> Self {
        Self { slot: 0, body }
    }
}
