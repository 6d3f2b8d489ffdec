//! What an alert says of the message that it carries. A restored app gets its alerts back from the network, but not its
//! memos, and works out from this which files they were issued for.

use harbor_alert::Source;
use harbor_cap::Name;

use super::history::{Nodes, Record};

fn digest(name: &Name) -> [u8; 6] {
    let hash = blake3::hash(name.id.as_bytes());
    std::array::from_fn(|place| hash.as_bytes()[place])
}

pub fn of(record: &Record) -> Source {
    let by_date = || record.references.iter().map(|name| (name.sent_s, digest(name)));
    let mut references =
        Vec::from_iter(by_date().min().into_iter().chain(by_date().max()).map(|(_, digest)| digest));
    references.dedup();
    Source {
        name: digest(&record.name),
        references,
        sent_s: record.name.sent_s.and_then(|sent_s| sent_s.try_into().ok()).unwrap_or(0),
        places: record.places,
        shapes: record.shapes,
        texts: record.texts,
        early_blocks: record.early_blocks.try_into().unwrap_or(u8::MAX),
    }
}

/// The latest alert of one of this app's threads.
pub struct Carrier {
    pub source: Source,
    /// Its thread, and its own date.
    pub version: (u32, u32),
    pub is_test: bool,
    pub nodes: Nodes,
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
    for Carrier { source, version, is_test, nodes } in carriers {
        let name = Name { id: id(&source.name), sent_s: Some(source.sent_s.into()) };
        let place = known.iter().position(|record| record.name == name).unwrap_or(known.len());
        if place == known.len() {
            known.push(Record {
                name,
                references: source.references.iter().map(|it| Name { id: id(it), sent_s: None }).collect(),
                is_test,
                early_blocks: source.early_blocks.into(),
                places: source.places,
                shapes: source.shapes,
                texts: source.texts,
                ..Record::default()
            });
        }
        let record = &mut known[place];
        if place >= remembered {
            record.nodes.get_or_insert_default().extend(nodes);
        }
        if record.threads.iter().all(|&(thread, _)| thread != version.0) {
            record.threads.push(version);
            record.outcome.get_or_insert(version);
        }
    }
}
