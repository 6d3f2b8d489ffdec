//! What the app tells a resident.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Alert, Base64, Call, Degrees, Detour, Directions, Item, Party, Reach, Visit};

/// See [`Status::has_unopened_mail`].
pub const UNOPENED_MEMO: &str = "unopened mail";
/// See [`Status::may_lack_blocks`].
pub const NO_ROSTER_MEMO: &str = "no roster";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Status {
    pub revision: i64,
    pub region: Option<String>,
    pub me: Option<Me>,
    /// The nearest to the resident first.
    pub desks: Vec<Desk>,
    /// Their keys.
    #[serde(default)]
    pub post_offices: Vec<String>,
    /// The plan has a desk that takes calls. With an older plan, send an emergency text to `desks`.
    pub can_call: bool,
    /// This dispatcher is in another county, and has had a call that her plan is perhaps too old to open.
    pub has_unopened_call: bool,
    /// The plan says where on Earth its grid is, so a call can carry a position.
    pub takes_positions: bool,
    /// The node that the app is attached to, or its county if that is another.
    pub gateway: Option<String>,
    /// The network of that other county, as in `visits`. Its alerts are among ours, and a call should be made there.
    pub host: Option<String>,
    /// The other counties that mail can reach.
    #[serde(default)]
    pub counties: Vec<String>,
    /// Where that is, if the plan says.
    pub gateway_position: Option<Degrees>,
    /// While there is none: why the last thing that answered was of no use, such as another region's gateway.
    pub turned_away: Option<String>,
    /// While there is none: another way to call for help.
    pub detour: Option<Detour>,
    #[serde(default)]
    pub visits: Vec<Visit>,
    #[serde(default)]
    pub register: super::RegisterNews,
    /// What the network can do now, across the region.
    pub network: Reach,
    /// The same for the conversations that were opened last, by key.
    pub reach: BTreeMap<String, Reach>,
    pub handover: Option<Handover>,
    /// Set while the app can't use its disk. It keeps trying.
    pub failure: Option<String>,
    pub room: Room,
    /// There is no room even for the calls and emergencies that come, so they stay with the node.
    pub leaves_emergencies: bool,
    /// [`super::Command::MoveOut`] has made a backup, and nothing has come here since.
    pub is_moved_out: bool,
    /// Some mail has come since a restore that did not open. It holds until the memo `unopened mail` is emptied.
    pub has_unopened_mail: bool,
    /// No gateway has told the restored app whom its other device blocked. It holds until one does, or the memo
    /// `no roster` is emptied.
    pub may_lack_blocks: bool,
    pub attention: Attention,
    /// The newest first. Those that have ended stay for a day.
    pub alerts: Vec<Alert>,
    /// The app is at a host, which has yet to bring all of its own county's alerts.
    #[serde(default)]
    pub awaits_alerts: bool,
    #[serde(default)]
    pub notices: super::NoticeBoard,
    /// The serial of the app's plan.
    pub plan: Option<u64>,
    /// That of the gateway's newest. It comes after the gateway's alerts.
    pub gateway_plan: Option<u64>,
    /// Whether the gateway has on its disk the plan that this app last published, once it has said.
    pub is_published: Option<bool>,
}

/// What the device has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Room {
    #[default]
    Ample,
    /// Files are not sent, and those that come stay with the node.
    NoFiles,
    /// The same goes for ordinary texts.
    OnlyEmergencies,
}

/// Counts of messages, over all conversations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Attention {
    pub unread: u32,
    pub open_emergencies: u32,
    pub unseen_emergencies: u32,
    /// Those with an open emergency, by whether anybody has taken it.
    pub new_callers: u32,
    pub taken_callers: u32,
    /// Those whom this dispatcher has, with later words that nobody has taken.
    pub own_callers_with_news: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Me {
    pub key: String,
    pub name: String,
    pub home: String,
    /// The name and the card, as a text to share.
    pub card: String,
    pub is_desk: bool,
    pub is_alerter: bool,
    /// The plan lists this dispatcher with another home than their identity's, so no call reaches them.
    pub is_listed_elsewhere: bool,
    /// The identity was made on a page that a gateway served, so that gateway may know its keys.
    pub is_walk_up: bool,
    /// Whether the desks may have the resident's name, if they have said.
    pub shares_name: Option<bool>,
    /// A first message says who it is from.
    pub gives_name: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Desk {
    pub key: String,
    pub name: String,
    /// An emergency goes to this desk unless the resident chooses otherwise.
    pub is_default: bool,
}

/// How long a file would take.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Estimate {
    Refused,
    #[serde(untagged)]
    Seconds(u64),
}

/// A file on its way from this device to the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Handover {
    pub message: i64,
    pub percent: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Conversation {
    pub key: String,
    /// The resident's name for them, their desk's name, their own with a warning, or else the start of their key.
    pub name: String,
    pub is_named: bool,
    /// What they call themselves. Nothing confirms it, and no command takes it for a contact.
    pub claimed_name: Option<String>,
    pub is_family: bool,
    pub party: Party,
    /// Only with [`Party::Group`].
    pub group: Option<super::Group>,
    /// The name that was taken from this key and given to another.
    pub former_name: Option<String>,
    /// Empty, like the safety number, unless they are a [`Party::Person`].
    pub card: String,
    pub home: String,
    pub trust: Trust,
    pub is_desk: bool,
    pub is_walk_up: bool,
    pub consent: Consent,
    pub safety_number: String,
    pub unread: u32,
    pub first_unread: Option<i64>,
    /// Ours that were refused, expired or withheld, and have not been sent again.
    pub failed: u32,
    /// Those that are not yet read, or at a desk or from a stranger not yet closed.
    pub open_emergencies: u32,
    /// The one of them that was written first, and when.
    pub emergency: Option<Message>,
    pub emergency_at_ms: Option<i64>,
    /// In order of writing: the first and the latest of the open ones, or with [`Party::Dispatch`] the resident's
    /// latest call and the words that followed it.
    pub calls: Vec<Message>,
    /// The revision at which its messages were last cleared.
    pub cleared: i64,
    pub last: Option<Message>,
}

/// Whether private texts and files may be sent, where one of the two is a walk-up identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Consent {
    /// Neither is, or one is a desk.
    Needless,
    /// The plan has turned walk-up chat off.
    Forbidden,
    /// Theirs come meanwhile.
    AwaitsUs,
    Given,
}

/// A message that was looked for, and where it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Found {
    pub conversation: Conversation,
    pub message: Message,
}

/// A card that was found in a text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Offer {
    pub card: String,
    /// The name that stood beside it, or empty.
    pub name: String,
    /// The resident's name for them, if they have one already.
    pub known_as: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Trust {
    Stranger,
    Accepted,
    Verified,
    Blocked,
}

/// A line of a conversation: a message, a gap where one belongs, or a notice.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Message {
    pub id: i64,
    /// A conversation is in the order of these, as texts. That is the order of its ids, unless an app was restored.
    pub place: String,
    /// When it last changed.
    pub revision: i64,
    pub contact: String,
    /// The resident's name for the contact, or empty.
    pub name: String,
    /// These two are as in the [`Conversation`].
    pub claimed_name: Option<String>,
    pub is_walk_up: bool,
    pub state: State,
    /// Whose word it is that its lifetime has passed. Until the app has counted that, it is still sent or awaited.
    pub overdue: Option<Overdue>,
    /// Theirs, and some clock says that it was written while they were blocked.
    pub may_be_from_block: bool,
    /// What a line of [`State::Folded`] holds, in place of `text`, `file` and `item`.
    pub folded: Option<Folded>,
    /// On a `restored` line: what is above it and below it was written on two copies of their app, so the order may be wrong.
    pub is_divider: bool,
    /// How many messages the line stands for. Only a long gap has more than one.
    pub count: u32,
    /// Unix time at which it was written here, or came here.
    pub at_ms: i64,
    /// Unix time at which it was written. It is never after `at_ms`.
    pub written_at_ms: i64,
    /// From its writing until it came here. It errs low.
    pub travelled_s: u32,
    pub is_emergency: bool,
    /// While it is saved, how many machines were last known to have it: 1, or 2 for two or more. A post has the least of
    /// its saved copies'. A change of this is no change of revision.
    #[serde(default)]
    pub machines: Option<u8>,
    /// An emergency of ours that is past an allowance, and travels as an ordinary text.
    pub is_demoted: bool,
    /// An emergency of theirs that is not yet dealt with. Dealing with it is no change of revision.
    pub is_open: bool,
    pub handled_at_ms: Option<i64>,
    /// It failed, and a copy has been sent.
    pub is_resent: bool,
    /// It has no text, and says that its sender has agreed. Only 0.4.0 and earlier sent those.
    pub is_agreement: bool,
    pub text: Option<String>,
    pub file: Option<File>,
    pub item: Option<Item>,
    /// If the item is a position.
    pub directions: Option<Directions>,
    /// Why it was refused, or while it is waiting, why the gateway can't save it.
    pub refusal: Option<Refusal>,
    /// A call of ours, or any emergency of theirs.
    pub call: Option<Call>,
    /// The dispatcher who wrote this reply to a call, unless it is ours.
    pub author: Option<String>,
    /// For a colleague's reply, whether its caller's app is known to have it.
    pub is_confirmed: Option<bool>,
    /// For a reply to our call, the plan had dropped its dispatcher when it came. She may have written it before that.
    pub is_by_former: bool,
    /// A dispatcher has given it to a crew.
    pub job: Option<super::Job>,
    /// Of any line in a group, whose key is then the `contact`.
    pub group: Option<super::GroupLine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum Overdue {
    Device,
    Gateway,
    DeviceAndGateway,
    /// The sender's date on the message after a gap.
    Date,
    /// The time that the nodes have counted on that message.
    Age,
    /// Its lifetime goes on, but nothing has been confirmed in 72 hours.
    Unconfirmed,
    /// No clock says that it is overdue, but the app can't tell how long it has been.
    Untimed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Folded {
    pub text: Option<String>,
    pub file: Option<File>,
    pub item: Option<Item>,
    pub directions: Option<Directions>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Ours, and only on this device.
    Waiting,
    /// Ours, and on a node's disk.
    Saved,
    /// Ours, and their app has confirmed it.
    Delivered,
    /// Ours, and no confirmation came in its lifetime. It may still have arrived.
    Expired,
    Refused,
    /// Ours, and taken back. If a node had it, it may still arrive.
    Cancelled,
    /// A check-in of ours whose place a later one has taken. If it had set out, it may still arrive.
    Replaced,
    /// Ours, and still waiting in the backup that was restored. It may have gone since, and will not go now.
    Withheld,
    /// Ours, written after the backup that was restored, so it has no words. No confirmation is known, and its lifetime has passed.
    Forgotten,
    /// A reply to a call that a colleague sent.
    Colleagues,

    Received,
    /// Theirs, and kept out of sight, as it may have been written while they were blocked. No emergency is.
    Folded,
    /// Theirs and authentic, but not packed as any sound app would.
    Unreadable,
    /// They sent a message here that has not come yet.
    Pending,
    /// That message's lifetime has passed.
    Missing,
    /// A gap from before a restore. Its message may have gone to the device that the backup came from.
    Elsewhere,
    /// A gap whose message came while they were blocked.
    Discarded,
    /// This gap proved to be none, or this line was erased. Only [`super::Command::Changes`] tells of it.
    Vacant,

    /// The name of this conversation was given to another key, or taken from one.
    KeyChanged,
    /// One of the two apps went back to a backup.
    Restored,
    /// A group was named, or someone was added to it or removed.
    ListChanged,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS), ts(rename = "Attachment"))]
pub struct File {
    pub name: String,
    pub size_bytes: u32,
    /// Present if it is safe to show in the page.
    pub picture: Option<Picture>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Picture {
    pub media_type: String,
    pub width: u32,
    pub height: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Pixels {
    pub width: usize,
    pub rgba: Base64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Refusal {
    /// One of a few fixed sentences, which the page translates.
    pub reason: String,
    pub retry_at_ms: Option<i64>,
    /// If it was too large: the size of a file that would have fitted, under any name.
    pub largest_bytes: Option<u32>,
    /// It was waiting when the app started. If that was from a copy, the app that was copied may have sent it.
    #[serde(default)]
    pub may_have_gone: bool,
}

/// What to give ntfy's app. Whoever has the topic can tell when mail waits for this resident.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Bell {
    /// That of the gateway in reach.
    pub server: String,
    pub topic: String,
    /// On Android, opening it subscribes.
    pub link: String,
}
