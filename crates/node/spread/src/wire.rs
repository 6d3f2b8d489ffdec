//! A message is [`TOPIC`], which is also the version, and then a [`Message`] in postcard.

use bytes::Bytes;
use harbor_bundle::app::BulletinId;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use crate::timeline::{Mark, Run};

/// The router's and health's messages start with other bytes.
pub const TOPIC: u8 = 0x43;
/// The most that a message adds to its symbol.
pub const SYMBOL_HEADER_BYTES: usize = 20;
/// The most that a summary takes with no ids: its serial, both bounds and a count.
const SUMMARY_HEADER_BYTES: usize = 25;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Symbol(Symbol),
    Summary(Summary),
    /// Only `holder` answers. No `symbols` asks for all.
    Request {
        holder: NodeId,
        wanted: Wanted,
        symbols: u16,
    },
    /// What the sender's own wall clock reads. It asks for any earlier clocks unless it answers another.
    Clock {
        unix_s: u32,
        is_answer: bool,
    },
    /// Of an alert that another has replaced. The air keeps no order, so it is taken only after that one.
    ReplacedSymbol(Symbol),
    /// With the name and age of the sender's run.
    StampedSummary(Summary, (Run, u32)),
    /// Asks how many seconds ago some marks were, and says that of others.
    Marks {
        asked: Vec<Mark>,
        ages: Vec<(Mark, u32)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symbol {
    pub id: BulletinId,
    pub age_s: u32,
    pub is_age_whole: bool,
    /// Of the whole bulletin.
    pub length: u32,
    pub index: u16,
    pub bytes: Bytes,
}

/// What a node holds, or a page of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Its newest plan's serial, if it spreads plans.
    pub plan: Option<u64>,
    /// The page covers the ids above this.
    after: Option<BulletinId>,
    /// And, unless it is the last, up to its own last.
    is_last: bool,
    pub alerts: Vec<BulletinId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    Bulletin(BulletinId),
    /// The next plan after this serial.
    PlanAfter(u64),
}

impl Summary {
    /// The page of `sorted` that begins after an id, and where the next one begins.
    pub fn page(
        plan: Option<u64>,
        sorted: &[BulletinId],
        after: Option<BulletinId>,
        room_bytes: usize,
    ) -> (Self, Option<BulletinId>) {
        let most = (room_bytes.saturating_sub(SUMMARY_HEADER_BYTES) / size_of::<BulletinId>()).max(1);
        let rest = &sorted[sorted.partition_point(|&id| Some(id) <= after)..];
        let (alerts, is_last) = (rest[..rest.len().min(most)].to_vec(), rest.len() <= most);
        let next = alerts.last().copied().filter(|_| !is_last);
        (Self { plan, after, is_last, alerts }, next)
    }

    pub fn lacks(&self, id: BulletinId) -> bool {
        let is_covered = Some(id) > self.after && (self.is_last || Some(&id) < self.alerts.last());
        is_covered && !self.alerts.contains(&id)
    }
}

impl Message {
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![TOPIC]).expect("a vector always has room").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[TOPIC])?).ok()
    }
}
