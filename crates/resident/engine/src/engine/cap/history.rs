//! The CAP messages that this app has read, and those that alerts tell it of.

use std::collections::BTreeSet;

use harbor_alert::{Digest, Id, Incident, Message, Nodes};
use harbor_cap::Name;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::cover::{self, Cover, OWN_CELL};
use super::times::narrow;
use crate::api::{Alert, AlertState};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Record {
    pub name: Name,
    pub references: Vec<Name>,
    pub is_test: bool,
    pub is_cancellation: bool,
    /// `None` unless it draws its whole area.
    pub nodes: Option<Nodes>,
    /// `None` then too, and where it was applied to the whole region.
    pub cover: Option<Cover>,
    /// How many of its blocks had yet to take effect.
    pub early_blocks: usize,
    /// Of its areas' names, of their shapes, and of its texts, if it has any.
    pub places: Option<Digest>,
    pub shapes: Option<Digest>,
    pub texts: Option<Digest>,
    /// The threads that carry its warnings, each with the date of the alert that was issued for it.
    pub threads: Vec<(u32, u32)>,
    /// One of the threads that it acted on, in the same form.
    pub outcome: Option<(u32, u32)>,
    /// When this app read it, in Unix time.
    pub read_s: i64,
    /// When it can no longer be issued, if that is known.
    #[serde(default)]
    pub expires_s: Option<i64>,
    /// Release 0.5 knew of it only from the alert that carries it.
    #[serde(default)]
    pub is_recalled: bool,
    /// The alerts that it has been applied to, each as its thread and the digest of its file's name.
    #[serde(default)]
    pub seen: Option<Vec<(u32, [u8; 6])>>,
    /// It had nothing to issue or to end when it was opened.
    #[serde(default)]
    pub was_idle: bool,
    /// The nodes of its area that it was issued to with no words, and the Unix time until which the others' last.
    #[serde(default)]
    pub wordless: Nodes,
    #[serde(default)]
    pub worded_until_s: u32,
    /// The nodes that have no words yet, as their blocks take effect later.
    #[serde(default)]
    pub waiting: Nodes,
    #[serde(default)]
    pub zones: Option<Zones>,
    #[serde(default)]
    pub has_only_points: bool,
}

/// What a message calls its areas.
#[derive(Clone, Serialize, Deserialize)]
pub struct Zones {
    pub codes: BTreeSet<String>,
    pub names: BTreeSet<String>,
}

pub struct History {
    pub read: Vec<Record>,
    /// Those of the records, in the same order, and then those that alerts tell of.
    messages: Vec<Message>,
}

/// A message that release 0.5 only recalled has its digest for an id, and any other id has a comma.
fn id_of(id: &str) -> Id {
    let hash = blake3::hash(id.as_bytes());
    hex::FromHex::from_hex(id).unwrap_or_else(|_| std::array::from_fn(|place| hash.as_bytes()[place]))
}

/// As alerts have it.
pub fn short(name: &Name) -> harbor_alert::Name {
    harbor_alert::Name { id: id_of(&name.id), sent_s: name.sent_s.map(narrow) }
}

impl Record {
    pub fn message(&self) -> Message {
        // All that were issued in one thread are of one incident.
        let thread = self.undated_thread().map(|it| Name { id: format!("thread,{it}"), sent_s: None });
        let cover = self.cover.as_ref().filter(|_| self.is_cancellation);
        let leaves_ground = |node: &NodeId| cover.is_some_and(|it| !it.is_whole(*node));
        let edge = self.nodes.iter().flatten().copied().filter(leaves_ground);
        Message {
            name: short(&self.name),
            references: self.references.iter().chain(&thread).map(short).collect(),
            ancestors: Vec::new(),
            is_test: self.is_test,
            is_cancellation: self.is_cancellation,
            places: self.places,
            shapes: self.shapes,
            zones: self
                .zones
                .as_ref()
                .map(|it| harbor_alert::Zones::new(&it.codes, &it.names).with_wording(&it.names)),
            nodes: self.nodes.clone(),
            spared: edge.chain(self.wordless.iter().copied()).collect(),
            worded_until_s: self.worded_until_s,
        }
    }

    /// The thread of a message that release 0.3 or an earlier one issued. Those kept nothing else of it but its id.
    fn undated_thread(&self) -> Option<u32> {
        self.outcome.filter(|_| self.name.sent_s.is_none()).map(|(thread, _)| thread)
    }
}

impl History {
    pub fn new(read: Vec<Record>, told: &[Message]) -> Self {
        Self { messages: read.iter().map(Record::message).chain(told.iter().cloned()).collect(), read }
    }

    pub fn incident<'a>(&'a self, message: &'a Message) -> Incident<'a> {
        Incident::of(message, &self.messages)
    }

    pub fn read_of(&self, incident: &Incident) -> Vec<(&Record, &Message)> {
        let is_member = |it: &Message| incident.members().any(|member| std::ptr::eq(member, it));
        self.read.iter().zip(&self.messages).filter(|(_, it)| is_member(it)).collect()
    }

    pub fn record_of(&self, message: &Message) -> Option<&Record> {
        self.read.iter().zip(&self.messages).find(|(_, it)| it.name == message.name).map(|(record, _)| record)
    }

    /// It may then have warned any of the ground near its nodes.
    pub fn lacks_outline_of(&self, message: &Message) -> bool {
        message.shapes.is_some()
            && self.record_of(message).is_none_or(|it| it.is_recalled && it.cover.is_none())
    }

    /// Those of these nodes at which no other message has replaced this one. Where this app has the outlines, it can
    /// lift a warning near the edge of a cancellation, which a reader can't.
    pub fn remains(&self, incident: &Incident, message: &Message, nodes: Nodes) -> Nodes {
        let (mut nodes, cancellations) = incident.remains_but_for_outlines(message, nodes);
        let cover_of = |message| self.record_of(message).and_then(|it| it.cover.as_ref());
        let lifting = Vec::from_iter(cancellations.iter().copied().filter_map(cover_of));
        let (warned, is_unknown) = (cover_of(message), self.lacks_outline_of(message));
        let is_lifted = |node| {
            let mut cells = Vec::from_iter(warned.iter().flat_map(|cover| cover.at(node)));
            cells.extend(is_unknown.then(cover::all_cells).into_iter().flatten());
            // With no outline, nothing is known to be warned but the node itself.
            cells.extend(cells.is_empty().then_some(OWN_CELL));
            cells.into_iter().all(|cell| lifting.iter().any(|cover| cover.has(node, cell)))
        };
        nodes.retain(|&node| !cancellations.iter().any(|it| it.covers(node)));
        nodes.retain(|&node| lifting.is_empty() || !is_lifted(node));
        nodes
    }

    /// The messages that a thread carries whose alert doesn't say so.
    pub fn carried_in(&self, incident: &Incident, thread: u32) -> Vec<&Message> {
        let date_s = |record: &Record| record.threads.iter().filter(|it| it.0 == thread).map(|it| it.1).max();
        let read = self.read_of(incident);
        let latest_s = read.iter().filter_map(|(record, _)| date_s(record)).max();
        let latest = read.into_iter().filter(|(record, _)| latest_s.is_some() && date_s(record) == latest_s);
        latest.map(|(_, message)| message).collect()
    }

    /// Whether an undated message may have replaced this one, or a cancellation of the same time have ended it.
    /// Any such was sent before the thread's latest alert was issued, and before the files that have acted on it since.
    pub fn may_have_overtaken(&self, incident: &Incident, message: &Record, alert: &Alert) -> bool {
        let read = Vec::from_iter(self.read_of(incident).into_iter().map(|(record, _)| record));
        let is_referred = |it: &&Record| message.references.iter().any(|name| name.id == it.name.id);
        let undated = || read.iter().filter(|it| it.undated_thread() == Some(alert.thread));
        let has_acted = |it: &&&Record| it.threads.iter().chain(&it.outcome).any(|it| it.0 == alert.thread);
        let since = read.iter().filter(has_acted).filter_map(|it| it.name.sent_s);
        let latest_s = since.fold(alert.issued_s.into(), i64::min);
        undated().any(is_referred)
            && (alert.state == AlertState::Cancelled || !undated().all(is_referred))
            && message.name.sent_s <= Some(latest_s)
    }
}

pub fn digest(items: impl IntoIterator<Item = String>) -> Option<Digest> {
    let items = Some(BTreeSet::from_iter(items)).filter(|items| !items.is_empty())?;
    blake3::hash(Vec::from_iter(items).join("\0").as_bytes()).as_bytes().first_chunk().copied()
}
