//! What an alert says of the message that it carries. A colleague, or a restored app, gets alerts from the network but no
//! memos, and works out from this which files they were issued for.

use std::cmp::Reverse;
use std::collections::VecDeque;

use harbor_alert::Source;
use harbor_cap::Name;

use super::cover;
use super::history::{Nodes, Record};
use crate::api::Alert;

/// Each takes air. A longer line keeps its first message, its latest, and any between that could still be issued.
const USUAL_REFERENCES: usize = 32;
/// An update every 40 minutes for a week, none of which has expired.
const MOST_REFERENCES: usize = 256;

/// A message that was only recalled has its digest for an id, and any other id has a comma.
fn digest(name: &Name) -> [u8; 6] {
    let hash = blake3::hash(name.id.as_bytes());
    hex::FromHex::from_hex(&name.id).unwrap_or_else(|_| std::array::from_fn(|place| hash.as_bytes()[place]))
}

/// What the message refers to, and what those have replaced in turn. A cancellation may have left a part in force.
fn replaced(record: &Record, known: &[Record]) -> Vec<[u8; 6]> {
    let mut unvisited =
        Vec::from_iter(known.iter().filter(|it| it.is_test == record.is_test && !it.is_cancellation));
    let (mut line, mut digests) = (VecDeque::from([record]), Vec::new());
    while let Some(later) = line.pop_front() {
        let mut references = Vec::from_iter(&later.references);
        references.sort_by_key(|name| Reverse(name.sent_s));
        for name in references {
            let is_meant = |it: &mut &Record| it.name.id == name.id && it.name.sent_s <= later.name.sent_s;
            line.extend(unvisited.extract_if(.., is_meant));
            digests.extend(Some(digest(name)).filter(|it| !digests.contains(it)));
        }
    }
    let has_expired = |wanted: &[u8; 6]| {
        let mut named = known.iter().filter(|it| digest(&it.name) == *wanted).peekable();
        named.peek().is_some() && named.all(|it| it.expires_s.is_some_and(|at_s| at_s <= record.read_s))
    };
    if digests.len() > USUAL_REFERENCES {
        digests.extract_if(USUAL_REFERENCES - 1..digests.len() - 1, |it| has_expired(it)).for_each(drop);
    }
    if digests.len() > MOST_REFERENCES {
        digests.drain(MOST_REFERENCES - 1..digests.len() - 1);
    }
    digests
}

pub fn of(record: &Record, known: &[Record]) -> Source {
    Source {
        name: digest(&record.name),
        references: replaced(record, known),
        sent_s: record.name.sent_s.and_then(|sent_s| sent_s.try_into().ok()).unwrap_or(0),
        places: record.places,
        shapes: record.shapes,
        texts: record.texts.filter(|_| !record.is_cancellation),
        early_blocks: record.early_blocks.try_into().unwrap_or(u8::MAX),
    }
}

/// What a thread's cancellation carries in place of `ended`. Colleagues learn of a Cancel from this alone, and of an
/// Update from its own alerts. It names the ended message and what that had replaced, then itself, and then the rest.
pub fn of_cancellation(source: &Source, ended: Option<Source>) -> Option<Source> {
    let mut references =
        Vec::from_iter(ended.into_iter().flat_map(|it| [vec![it.name], it.references].concat()));
    let others = Vec::from_iter(source.references.iter().filter(|it| !references.contains(it)));
    references.extend([&source.name].into_iter().chain(others));
    source.texts.is_none().then(|| Source { references, ..source.clone() })
}

/// Adds what such a source tells of the message that it has ended.
fn recall_ended(
    known: &mut Vec<Record>,
    message: &Record,
    carrier: &Carrier,
    id: impl Fn(&[u8; 6]) -> String,
) {
    let Carrier { source, version, is_test, .. } = carrier;
    let Some((ended, rest)) = source.references.split_first().filter(|_| source.texts.is_none()) else {
        return;
    };
    let sent_s = Some(source.sent_s.into());
    let is_it = |it: &Record| !it.is_cancellation && digest(&it.name) == *ended && it.name.sent_s <= sent_s;
    if !known.iter().any(is_it) {
        known.push(Record {
            name: if is_it(message) { message.name.clone() } else { Name { id: id(ended), sent_s } },
            is_test: *is_test,
            is_recalled: true,
            // Its place is not known, so it replaces no sibling.
            places: Some([0; 8]),
            outcome: Some(*version),
            ..Record::default()
        });
    }
    for record in known.iter_mut().filter(|it| it.is_recalled && is_it(it)) {
        let replaced = rest.iter().take_while(|&name| *name != source.name);
        record.references.extend(replaced.map(|name| Name { id: id(name), sent_s: None }));
    }
}

pub fn is_of(source: &Source, message: &Record) -> bool {
    digest(&message.name) == source.name && message.name.sent_s == Some(source.sent_s.into())
}

/// Whether the message is that one, or refers to it.
pub fn is_named(source: &Source, message: &Record) -> bool {
    message.references.iter().chain([&message.name]).any(|name| digest(name) == source.name)
}

/// The latest alert of one thread.
#[derive(Clone)]
pub struct Carrier {
    pub source: Source,
    /// Its thread, and its own date.
    pub version: (u32, u32),
    pub is_test: bool,
    pub nodes: Nodes,
}

impl Carrier {
    pub fn name(&self) -> (u32, [u8; 6]) {
        (self.version.0, self.source.name)
    }

    pub fn is_listed_in(&self, alerts: &[Alert]) -> bool {
        alerts.iter().any(|alert| alert.thread == self.version.0)
    }
}

/// Adds a record for each message that an alert carries and `known` lacks. `message` is the one that is being read.
pub fn recall(known: &mut Vec<Record>, message: &Record, carriers: Vec<Carrier>) {
    let names = known.iter().chain([message]).flat_map(|it| it.references.iter().chain([&it.name]));
    let names = Vec::from_iter(names.map(|name| (digest(name), name.id.clone())));
    // One that no file has named yet goes by its digest.
    let id = |wanted: &[u8; 6]| {
        names
            .iter()
            .find(|(digest, _)| digest == wanted)
            .map_or_else(|| hex::encode(wanted), |(_, id)| id.clone())
    };
    let remembered = known.len();
    for Carrier { source, version, is_test, nodes } in carriers.clone() {
        let name = Name { id: id(&source.name), sent_s: Some(source.sent_s.into()) };
        let place = known.iter().position(|record| record.name == name).unwrap_or(known.len());
        if place == known.len() {
            known.push(Record {
                name,
                is_recalled: true,
                is_test,
                is_cancellation: source.texts.is_none(),
                early_blocks: source.early_blocks.into(),
                places: source.places,
                shapes: source.shapes,
                texts: source.texts,
                ..Record::default()
            });
        }
        let record = &mut known[place];
        if record.is_recalled {
            let names = source.references.iter().map(|it| Name { id: id(it), sent_s: None });
            let lacking = names.filter(|name| record.references.iter().all(|it| it.id != name.id));
            record.references.extend(Vec::from_iter(lacking));
        }
        if record.is_cancellation && place >= remembered && source.shapes.is_some() {
            // Its outline is known only to hold what it has ended.
            let ended = record.nodes.get_or_insert_default();
            ended.extend(&nodes);
            record.cover = Some(ended.iter().map(|&node| (node, cover::all_cells().collect())).collect());
        }
        // It may have more to end, so it never counts as issued.
        if record.is_cancellation {
            continue;
        }
        if place >= remembered {
            record.nodes.get_or_insert_default().extend(nodes);
        }
        if record.threads.iter().all(|&(thread, _)| thread != version.0) {
            record.threads.push(version);
            record.outcome.get_or_insert(version);
        }
    }
    for carrier in &carriers {
        recall_ended(known, message, carrier, id);
    }
}
