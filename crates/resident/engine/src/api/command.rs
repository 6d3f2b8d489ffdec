//! What a resident can ask of the app. Each command's comment names its answer, if it has one.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{AlertDraft, Degrees, Item, Mark, Problem, Section, Trust};

/// Wherever a command has a `contact`, it takes a key, a card, or the name of a contact, a desk or a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Command {
    /// Takes the region's signed plan. Once there is an identity, only a later plan of the same operator.
    SetRegion {
        plan: Base64,
    },
    /// Takes a plan of the same region under an unrelated key, as after the operator has lost theirs. Only the user can
    /// tell that it is the operator's.
    TrustNewOperator {
        plan: Base64,
    },
    /// Another place to look for a gateway: `HOST`, `HOST:PORT`, or the link on its poster.
    AddGateway {
        address: String,
    },
    /// The names of the nodes that can be a home.
    Homes,
    /// Posts to the register of who is safe, looks someone up there, or takes either back.
    ChangeRegister {
        change: super::RegisterChange,
    },
    /// A [`super::RegisterView`].
    ShowRegister,
    /// Each [`super::MissingPerson`].
    MissingPeople,
    /// The [`super::SafeList`] in a volunteer's CSV file. It posts nothing.
    ReadSafeList {
        text: String,
    },
    CreateIdentity {
        name: String,
        home: String,
        #[serde(default)]
        #[cfg_attr(test, ts(as = "Option<_>", optional))]
        is_walk_up: bool,
    },
    /// [`Base64`] or null, as the step says.
    Passkey {
        step: super::PasskeyStep,
    },
    /// Changes the name on the resident's own card.
    Rename {
        name: String,
    },
    /// The sealed backup, as [`Base64`].
    Backup {
        passphrase: String,
        with_files: bool,
    },
    /// A whole backup, as [`Base64`], after which this copy takes no mail until [`Self::UseHere`] or a send.
    MoveOut {
        passphrase: String,
    },
    Restore {
        backup: Base64,
        passphrase: String,
    },

    /// Gives the app's plan to its gateway, from where it spreads to the whole network.
    PublishPlan,

    /// The new [`super::Alert`]. The same draft within a minute is that alert, and nothing is sent.
    IssueAlert {
        draft: AlertDraft,
    },
    /// The cancelled [`super::Alert`].
    CancelAlert {
        thread: u32,
    },
    /// The [`super::CapOrder`] of a CAP file. Nothing is sent. With `everywhere`, its area is ignored.
    /// `now_s` is the Unix time by the alerter's own word, in place of any clock's.
    ReadCap {
        file: Base64,
        everywhere: bool,
        #[serde(default)]
        now_s: Option<u32>,
    },
    /// Carries that order out, and answers with the [`super::Alert`]s that it has issued or cancelled.
    IssueCap {
        file: Base64,
        everywhere: bool,
        #[serde(default)]
        now_s: Option<u32>,
    },
    MarkAlertRead {
        id: String,
    },
    /// The [`super::Notice`]s that are up, the nearest first.
    Notices,
    PostNotice {
        draft: super::NoticeDraft,
    },

    /// Has gateways ring for this resident by ntfy's protocol, in the language with this code. Asking again gives the same secret.
    Bell {
        language: String,
    },
    /// The topic no longer rings for mail, at each gateway once the app has attached there.
    StopBell,

    /// Keeps a draft or a setting for the page. An empty text removes it.
    SetMemo {
        key: String,
        text: String,
    },
    /// All of them, by key.
    Memos,

    /// The resident's card, or a link to it, as rows of a QR code, with `#` for a dark module.
    CardQr {
        link: Option<String>,
    },
    /// The [`super::Offer`] of the card that is somewhere in a text.
    ReadCard {
        text: String,
    },
    /// The text of the QR code in a picture that has one byte of brightness for each pixel.
    ReadQr {
        width: usize,
        pixels: Base64,
    },
    /// Adds, accepts or renames: a [`super::Conversation`]. An empty name means the one on the card.
    /// Only with `replace` is a name taken from another key.
    AddContact {
        card: String,
        name: String,
        replace: bool,
    },
    SetTrust {
        contact: String,
        trust: Trust,
    },
    /// Agrees to private texts although one of the two is a walk-up identity. Nothing is sent.
    Agree {
        contact: String,
    },
    /// Whether a first message says who it is from.
    GiveName {
        is_given: bool,
    },
    /// Whether the resident's check-ins are for them.
    SetFamily {
        contact: String,
        is_family: bool,
    },
    /// All the [`super::Relative`]s.
    Family,
    /// The [`Degrees`] of a position that was typed.
    ReadPosition {
        text: String,
    },
    /// The [`super::Bearing`] of one place from another.
    Bearing {
        from: Degrees,
        to: Degrees,
    },
    /// Goes back to the trust that they had before they were blocked.
    Unblock {
        contact: String,
    },

    /// The new group's [`super::Conversation`]. If `label` has made one before, it is that group.
    MakeGroup {
        label: Label,
        name: String,
        members: Vec<String>,
    },
    /// Changes a group for all its members, and answers with its [`super::Conversation`].
    EditGroup {
        group: String,
        #[serde(default)]
        #[cfg_attr(test, ts(as = "Option<_>", optional))]
        name: Option<String>,
        #[serde(default)]
        #[cfg_attr(test, ts(as = "Option<_>", optional))]
        add: Vec<String>,
        #[serde(default)]
        #[cfg_attr(test, ts(as = "Option<_>", optional))]
        remove: Vec<String>,
    },
    /// The same answer.
    LeaveGroup {
        group: String,
    },

    /// A page of [`super::Conversation`]s whose name holds the words of `search`, open emergencies first.
    Conversations {
        search: String,
        /// Null gives all of them at once, as each message that comes between two pages changes their order.
        skip: Option<u32>,
        #[serde(default)]
        #[cfg_attr(test, ts(as = "Option<_>", optional))]
        without_emergencies: bool,
    },
    /// A page of [`super::Found`] messages that hold these words, the newest first.
    Search {
        words: String,
        skip: u32,
    },
    /// A page of [`super::Found`] emergencies: all in order of arrival, or the handled, the latest first.
    Emergencies {
        only_handled: bool,
        skip: u32,
    },
    /// One [`super::Conversation`]. From now on, the status tells what the network can do for it.
    Open {
        contact: String,
    },
    /// The [`super::Conversation`] with an email address or a phone number, which is begun if need be.
    OpenPostcards {
        who: String,
        /// Two letters. The office adds its own words to her postcards in this language too, if it knows it.
        #[serde(default)]
        language: String,
    },
    /// The page of [`super::Message`]s before the one with this id, or the last page. Oldest first.
    Messages {
        contact: String,
        before: Option<i64>,
    },
    /// The page of [`super::Message`]s that begins at this id.
    MessagesFrom {
        contact: String,
        first: i64,
    },
    /// The first page of [`super::Message`]s that changed after this revision, in order of change.
    Changes {
        contact: Option<String>,
        after: i64,
    },
    /// The bytes of a message's file, as [`Base64`].
    File {
        message: i64,
    },
    /// The gateway's [`super::Estimate`] for a file of this size. It is null until the gateway has
    /// answered, so ask again.
    Estimate {
        contact: String,
        bytes: u32,
    },
    /// The [`super::Pixels`] of a HEIC photo, reduced if it is large.
    DecodePhoto {
        bytes: Base64,
    },
    /// The new [`super::Message`]. If `label` was used before, it is that message, and nothing is sent.
    Send {
        contact: String,
        label: Label,
        content: Content,
    },
    /// A call, with the resident's name unless they have chosen not to give it. Under a plan with no key for calls it is
    /// an emergency text to each of the nearest dispatchers. The answer is its messages.
    TextDesks {
        label: Label,
        words: String,
    },
    /// Calls for help: the new [`super::Message`], with `label` as in a send. The resident's choice about their
    /// name holds until they change it.
    Call {
        label: Label,
        words: String,
        with_name: bool,
        position: Option<Degrees>,
        #[serde(default)]
        #[cfg_attr(test, ts(as = "Option<_>", optional))]
        details: super::CallDetails,
    },
    /// Whether the resident's name goes ahead to the desks, which makes a call shorter.
    ShareName {
        is_shared: bool,
    },
    /// A page of a desk's [`super::Conversation`]s, by rank, and then by when their oldest open call was written.
    Queue {
        section: Section,
        skip: u32,
        #[serde(default)]
        #[cfg_attr(test, ts(optional = nullable))]
        only: Option<super::Only>,
    },
    /// Gives these calls a rank, for every dispatcher to see. Their caller is not told.
    RankCalls {
        messages: Vec<i64>,
        rank: super::Rank,
    },
    /// Gives a contact the open words and the place of this call's caller, as an emergency: the new [`super::Message`], with
    /// `label` as in a send. The call's log then has that, and the crew's answers.
    SendCrew {
        message: i64,
        crew: String,
        label: Label,
    },
    /// Tells the dispatcher who gave this job that it is under way or done: the new [`super::Message`].
    AnswerJob {
        message: i64,
        is_done: bool,
        words: String,
        label: Label,
    },
    /// Up to a thousand of a desk's open calls, or of all, as [`super::Message`]s whose ids are above `after`, in order of those.
    Calls {
        with_closed: bool,
        after: i64,
    },
    /// A page of a desk's [`super::CallerLog`]s.
    CallLog {
        skip: u32,
    },
    /// Adds a note to a call, for every dispatcher to see. Its caller is not told.
    NoteCall {
        message: i64,
        text: String,
    },
    /// Marks these calls, for every dispatcher and their caller to see. Without `take_over`, it marks none if
    /// another dispatcher has taken or closed any of them.
    MarkCalls {
        messages: Vec<i64>,
        mark: Mark,
        take_over: bool,
        /// The highest `marked_revision` of the calls as they were shown. No later mark is taken over.
        #[serde(default)]
        seen: Option<i64>,
    },
    /// Somebody will see this desk's calls. An app that was started for a script which prints none leaves them with its
    /// gateway until then.
    ShowCalls,
    /// A person is at this desk. Unless one is within a minute of a call, that goes on to the next desk. A mark or a
    /// reply says the same.
    Attend,
    /// The [`super::Plot`] of a desk's open calls.
    Plot,
    /// The copy of a failed [`super::Message`]. It is sent once, however often this is asked.
    SendAgain {
        message: i64,
    },
    /// Stops sending a message that is waiting or saved. Answers with the [`super::Message`].
    Cancel {
        message: i64,
    },
    /// Whether all the mail that the gateway had waiting has come. It is false until the gateway has said so, so ask
    /// again.
    Collect,
    /// Takes the identity back from another device.
    UseHere,
    /// The resident has seen this conversation as it was at `revision`: all of it, or down to the second
    /// of two ids. An emergency counts as seen only if it is between them.
    MarkRead {
        contact: String,
        revision: i64,
        in_sight: Option<[i64; 2]>,
    },
    /// A desk has dealt with the emergencies that this conversation had at `revision`.
    MarkHandled {
        contact: String,
        revision: i64,
    },
    /// Closes one emergency, or opens it again.
    SetHandled {
        message: i64,
        is_handled: bool,
    },
    /// Erases a conversation from this device, as it is now or was at `revision`. Messages that are still on
    /// their way stay, and so do open emergencies and all of a desk's log.
    Clear {
        contact: String,
        revision: Option<i64>,
    },
    /// The same for one message.
    Erase {
        message: i64,
    },
}

impl Command {
    /// Whether it may hold megabytes.
    pub(crate) fn is_bulky(&self) -> bool {
        matches!(
            self,
            Self::Restore { .. }
                | Self::DecodePhoto { .. }
                | Self::Send { content: Content::File { .. }, .. }
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Content {
    Text(String),
    Emergency(String),
    File {
        name: String,
        bytes: Base64,
    },
    /// The words may be empty.
    Item {
        item: Item,
        words: String,
    },
}

/// A random number that the caller gives each message, so that it can repeat a send whose answer was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Label(pub i64);

impl Label {
    pub fn random() -> Self {
        Self(i64::from_le_bytes(crate::random()))
    }

    /// A step of a generator with a full period, so it meets neither its own chain nor small labels.
    pub(crate) fn of_copy(self) -> Self {
        Self(self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(ts_rs::TS), ts(type = "string"))]
pub struct Base64(pub Vec<u8>);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&BASE64_STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        BASE64_STANDARD.decode(text.as_bytes()).map(Self).map_err(serde::de::Error::custom)
    }
}

impl std::str::FromStr for Command {
    type Err = Problem;

    fn from_str(line: &str) -> Result<Self, Problem> {
        serde_json::from_str(line).map_err(|error| Problem::invalid(format_args!("not a command: {error}")))
    }
}
