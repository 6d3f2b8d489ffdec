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

pub use crate::bulletin::{Afar, Bulletin, BulletinId, BulletinRequest};
use crate::{
    BundleId, Class, Envelope, Instant, Kind, Lifetime, Mailbox, Pass, PassTag, ReaderCheck, ResidentKey,
    SealedStamp, Signature, Whereabouts,
};

pub const LARGEST_PACKET_BYTES: usize = Kind::Bulk.largest_sealed_bytes() + 256;
/// Room for an app's latest thousand conversations.
pub const LARGEST_DEPOSIT_BYTES: usize = 96 << 10;
/// Comes before a deposit that a node sends on to its resident as a text.
pub const MAILED_DEPOSIT: [u8; 2] = [0xE0, 0x40];

/// The first byte of a page of a list, whose number follows, and that of the one page that 0.6.0 had.
const PAGE: u8 = 17;
pub const FORMER_PAGE: u8 = 4;

/// How a page of an app's list of unconfirmed messages begins. Such a deposit takes the place of the last that began alike,
/// and no other takes its place.
pub fn list_header(page: u16) -> [u8; 3] {
    let [high, low] = page.to_be_bytes();
    [PAGE, high, low]
}

/// The pages that list emergencies, which wait for no other.
pub const URGENT_PAGES: Range<u16> = 0x7000..0x8000;
/// A page that lists a message is longer than this, and one with nothing on it is not.
const EMPTY_PAGE_BYTES: usize = 64;

/// Whether a deposit is a page that may list a message.
pub fn may_list_any(sealed: &[u8]) -> bool {
    list_page(sealed).is_some() && sealed.len() > EMPTY_PAGE_BYTES
}

/// Which page of that list a deposit is, if any.
pub fn list_page(sealed: &[u8]) -> Option<u16> {
    match *sealed {
        [FORMER_PAGE, ..] => Some(0),
        [PAGE, high, low, ..] => Some(u16::from_be_bytes([high, low])),
        _ => None,
    }
}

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
    /// Asks the node to hand these bytes back at each attachment, after or in place of earlier ones. It may forget
    /// all but a page of a list, which must come before the messages that it lists.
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
    /// It follows the submissions that it names, and replaces any earlier one for that mailbox. If its messages
    /// begin with all of that one's, those receipts stay behind its own.
    Foresee(Foresight),
    /// For the note in the `Attach` that it follows, at a node of another county.
    Tag(PassTag),
    /// A row for the register of who is safe. `harbor-register` defines these bytes.
    Register(Bytes),
    /// An `AskSaved` for each of up to [`MOST_IN_DIGEST`] texts.
    Digest(Vec<BundleId>),
}

pub const MOST_IN_DIGEST: usize = 256;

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
    /// The `Admit` that this follows, if it was on this attachment. Under a [`StandingLeave`], none has had this number.
    pub request: Option<u64>,
    pub envelope: Envelope,
    pub age: Duration,
    /// A node has saved this before, so a copy is probably on its way already.
    pub again: bool,
    /// Where the recipient last told the sender that they are attached, if not at home. Only a hint.
    pub seen_at: Option<NodeId>,
    /// Present if this text may wait at the node for more to the same person.
    pub train: Option<Train>,
    /// Without it, a node believes any app of that mailbox which says that it has taken the message.
    pub reader: Option<ReaderCheck>,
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
    /// The envelope is on the node's disk. For a message, this comes again whenever the count changes.
    Saved {
        id: BundleId,
        /// How many are known to have it: 1, or 2 for two or more.
        machines: u8,
    },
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
    /// What has become of the rows that the app has put in the register, and those that they draw.
    Register(Bytes),
    /// As `WordOfNote`, from a keeper abroad. It doesn't say where, and this node can't read it.
    SealedStamp(SealedStamp),
    /// Just before `Attached`: the node holds messages of this resident's, so a `Digest` is worth its round trip.
    Holding {
        takes_foresights: bool,
    },
    /// It replaces the last on this attachment.
    Leave(Option<StandingLeave>),
}

/// A node with ample room admits short texts in advance, for the homes that IP reaches. The app submits one at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandingLeave(Bytes);

impl StandingLeave {
    pub const LARGEST_BODY_BYTES: u32 = 1024;

    /// Of each node of the plan, whether it is reached.
    pub fn new(reach: &[bool]) -> Self {
        Self(
            reach
                .chunks(8)
                .map(|bits| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit)))
                .collect(),
        )
    }

    pub fn covers(&self, home: NodeId) -> bool {
        !home.is_abroad()
            && self.0.get(home.index() / 8).is_some_and(|byte| byte >> (home.index() % 8) & 1 == 1)
    }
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
    /// Since it was sealed.
    pub counting: crate::Counting,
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
    /// The node may go dark before a file has left it.
    LowBattery {
        retry_after: Duration,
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
        let packet = postcard::to_extend(self, Vec::with_capacity(self.encoded_bytes()));
        packet.expect("a packet always encodes").into()
    }

    pub fn encoded_bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("a packet always encodes")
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
