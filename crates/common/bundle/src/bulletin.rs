//! What an app and its node say about alerts, notices and plans, which are public and signed.

use std::time::Duration;

use bytes::Bytes;
use harbor_region::{CountyCode, NodeId};
use serde::{Deserialize, Serialize};

/// The start of the hash of a signed alert, or of a plan's difference. It only spares sending one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BulletinId(pub [u8; 6]);

impl BulletinId {
    pub fn of(bytes: &[u8]) -> Self {
        let hash = blake3::hash(bytes);
        Self(std::array::from_fn(|place| hash.as_bytes()[place]))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulletinRequest {
    /// An alert that this app has signed. Its age is whole if none of the app's clocks says that it is older.
    Issue { alert: Bytes, age: Duration, is_age_whole: bool },
    /// Asks for the live alerts again. An app is sent them unasked as it attaches.
    Alerts,
    /// Asks for the next plan after this serial.
    PlanAfter(u64),
    /// A signed plan that is newer than the node's.
    Publish(Bytes),
    /// Asks for the alerts of other counties, each named by the full name of one of its nodes. It replaces the last.
    Follow(Vec<NodeId>),
    /// Asks for the notices but these, and from then on for each new one.
    Notices(Vec<BulletinId>),
    /// A notice that this app has signed. It is answered as an alert is.
    Post(Bytes),
    /// The topic that rings when mail waits here for this app, if any should. It replaces the last.
    Bell(Option<crate::bell::TopicPrint>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bulletin {
    /// The app checks its signature. Its age errs low, and `oldest` is the most that it can be, if the node has
    /// anything but its own wall clock to tell that by.
    Alert { signed: Bytes, age: Duration, oldest: Option<Duration> },
    /// The plan that the app published, or its own alert or a later one, is on the node's disk.
    Saved(BulletinId),
    /// The key is over its allowance. With no `retry_after`, the node's plan doesn't name it, or it won't take the plan.
    Declined { id: BulletinId, retry_after: Option<Duration> },
    /// That of the node's newest plan. It comes when that changes, and when there is no plan to answer with.
    PlanSerial(u64),
    /// A [`harbor_region::delta`], and the serial of the node's newest plan, which may be further on.
    Plan { delta: Bytes, newest: u64 },
    /// The Unix time by the latest clock among the node's neighbours, while that is ahead of its own.
    LaterClock(Option<crate::Instant>),
    /// Of a county that the app follows.
    Afar(CountyCode, Afar),
    /// The app checks its signature.
    Notice(Bytes),
    /// Those were all that the app asked for.
    NoMoreNotices,
}

/// A gateway's word of another county's alerts, which it can't check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Afar {
    /// Its age errs low.
    Alert { signed: Bytes, age: Duration },
    /// Those were all that the county had at most this long ago, from the alerters who have this digest.
    Whole { signers: [u8; 4], age: Duration },
}
