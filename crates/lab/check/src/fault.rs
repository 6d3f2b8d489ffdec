//! Every way in which a history can break a promise.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    ExactlyOnce,
    Ordered,
    /// The half of "relays see nothing" that apps can witness.
    Authentic,
    NeverLostToOverload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    SilentlyDropped,
    DeliveredUnshown,
    DeliveredUnaccepted,
    ExpiredEarly,
    OverdueEarly,
    ExpiredAfterDelivery,
    NothingAnswered,
    WithheldWithoutCause,
    CallUnshown,
    ReplacedWithoutCause,
    StoppedWithoutCause,
    MemberLeftOut,
    ShownTwice,
    TwoPositions,
    OutOfOrder,
    PositionSkipped,
    GapUnmarked,
    GapOverMessage,
    MissingEarly,
    MissingLate,
    SkippedWithoutCause,
    Altered,
    Invented,
    BeforeItsSend,
    FalseRestore,
    CopyToOutsider,
    ListInvented,
    RefusedWithoutCause,
    RefusedYetCarried,
    AcceptedOversize,
}

/// How often one fault occurred, and the first place where it was found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub count: u64,
    pub example: String,
}

impl Promise {
    pub const ALL: [Self; 5] =
        [Self::Durable, Self::ExactlyOnce, Self::Ordered, Self::Authentic, Self::NeverLostToOverload];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Durable => "Saved means durable",
            Self::ExactlyOnce => "Exactly once",
            Self::Ordered => "Per-sender order",
            Self::Authentic => "Nothing forged or altered",
            Self::NeverLostToOverload => "Overload delays, never loses",
        })
    }
}

impl Fault {
    pub fn promise(self) -> Promise {
        self.meaning().0
    }

    fn meaning(self) -> (Promise, &'static str) {
        use Promise::{Authentic, Durable, ExactlyOnce, NeverLostToOverload, Ordered};
        match self {
            Self::SilentlyDropped => (Durable, "neither delivered nor reported expired in time"),
            Self::DeliveredUnshown => (Durable, "reported delivered before it was shown"),
            Self::DeliveredUnaccepted => (Durable, "reported delivered before it was accepted"),
            Self::OverdueEarly => (Durable, "called overdue within its lifetime, though no clock was wrong"),
            Self::ExpiredEarly => (Durable, "reported expired within its lifetime"),
            Self::ExpiredAfterDelivery => (Durable, "reported expired after it was delivered"),
            Self::NothingAnswered => (Durable, "no send got any answer"),
            Self::WithheldWithoutCause => (Durable, "withheld, though it was not waiting in a backup"),
            Self::CallUnshown => (Durable, "a call that no desk showed"),
            Self::StoppedWithoutCause => {
                (Durable, "stopped, though it was not an unsaved copy for a removed member")
            }
            Self::ReplacedWithoutCause => {
                (Durable, "replaced, though no later check-in could take its place")
            }
            Self::MemberLeftOut => (Durable, "a post with no copy for one of its group's members"),
            Self::ShownTwice => (ExactlyOnce, "shown more than once"),
            Self::TwoPositions => (ExactlyOnce, "given two positions"),
            Self::OutOfOrder => (Ordered, "placed out of send order"),
            Self::PositionSkipped => (Ordered, "placed behind a position that no message fills"),
            Self::GapUnmarked => (Ordered, "shown while a gap before it was unmarked"),
            Self::GapOverMessage => (Ordered, "marked as a gap after it was shown"),
            Self::MissingEarly => (Ordered, "marked missing within its lifetime"),
            Self::MissingLate => (Ordered, "left pending for too long after its expiry"),
            Self::SkippedWithoutCause => {
                (Ordered, "a gap hidden, though no later check-in could take its place")
            }
            Self::Altered => (Authentic, "shown with another body than was sent"),
            Self::Invented => (Authentic, "a message or gap that nobody sent"),
            Self::BeforeItsSend => (Authentic, "seen before it was sent"),
            Self::FalseRestore => (Authentic, "a sign of a restore where there was none"),
            Self::CopyToOutsider => {
                (Authentic, "a post sent twice to a member, or to someone whom its sender did not list")
            }
            Self::ListInvented => (Authentic, "a change to a group that nobody made"),
            Self::RefusedWithoutCause => (NeverLostToOverload, "refused for a reason that does not apply"),
            Self::RefusedYetCarried => (NeverLostToOverload, "refused or withheld, and yet carried"),
            Self::AcceptedOversize => (NeverLostToOverload, "taken though over its class's size limit"),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.meaning().1)
    }
}

#[derive(Default)]
pub(crate) struct Findings(pub BTreeMap<Fault, Breach>);

impl Findings {
    pub fn add(&mut self, fault: Fault, example: impl FnOnce() -> String) {
        self.0.entry(fault).or_insert_with(|| Breach { count: 0, example: example() }).count += 1;
    }
}
