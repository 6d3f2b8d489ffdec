//! What this app's alerts say of the messages that it has read. Readers, colleagues and a restored app have only that.

use std::cmp::Reverse;
use std::collections::VecDeque;

use harbor_alert::{Dossier, Id, Incident, Message, Messages, Source};

use super::history::{History, Record, short};

/// Each takes air. A longer line keeps its first message, its latest, and any between that could still be issued.
const USUAL_REFERENCES: usize = 32;
/// An update every 40 minutes for a week, none of which has expired.
const MOST_REFERENCES: usize = 256;

/// What the message refers to, and what those have replaced in turn. A cancellation may have left a part in force.
fn ancestors(record: &Record, message: &Message, incident: &Incident, read: &[Record]) -> Vec<Id> {
    let mut unvisited = Vec::from_iter(incident.members().filter(|it| !it.is_cancellation));
    let (mut line, mut ids) = (VecDeque::from([message]), Vec::new());
    while let Some(later) = line.pop_front() {
        let mut references = Vec::from_iter(&later.references);
        references.sort_by_key(|name| Reverse(name.sent_s));
        for &id in references.iter().map(|name| &name.id).chain(&later.ancestors) {
            let is_meant = |it: &mut &Message| it.name.id == id && it.name.sent_s <= later.name.sent_s;
            line.extend(unvisited.extract_if(.., is_meant));
            ids.extend(Some(id).filter(|it| !ids.contains(it)));
        }
    }
    let has_expired = |wanted: &Id| {
        let mut named = read.iter().filter(|it| short(&it.name).id == *wanted).peekable();
        named.peek().is_some() && named.all(|it| it.expires_s.is_some_and(|at_s| at_s <= record.read_s))
    };
    if ids.len() > USUAL_REFERENCES {
        ids.extract_if(USUAL_REFERENCES - 1..ids.len() - 1, |it| has_expired(it)).for_each(drop);
    }
    if ids.len() > MOST_REFERENCES {
        ids.drain(MOST_REFERENCES - 1..ids.len() - 1);
    }
    ids
}

/// Its dossier has the message, and any others of its incident that this app has read and has not `published`.
pub fn of(record: &Record, history: &History, published: &[Message], is_overruled: bool) -> Source {
    let message = record.message();
    let incident = history.incident(&message);
    let others = history.read_of(&incident).into_iter().map(|(_, it)| it);
    let unpublished = others.filter(|it| published.iter().all(|other| other.name != it.name));
    let messages = Messages::pack(&Vec::from_iter([&message].into_iter().chain(unpublished).cloned()));
    let source = Source {
        name: message.name.id,
        references: ancestors(record, &message, &incident, &history.read),
        sent_s: message.name.sent_s.unwrap_or(0),
        places: record.places,
        shapes: record.shapes,
        texts: record.texts,
        early_blocks: record.early_blocks.try_into().unwrap_or(u8::MAX),
    };
    source.with(&Dossier { is_test: record.is_test, messages, is_overruled, ..Dossier::default() })
}

/// For a version that only narrows an alert, as the message with this `source` says.
pub fn of_narrowing(narrowed: Option<Source>, source: &Source) -> Source {
    let narrowed = narrowed.unwrap_or_default();
    let Dossier { is_by_hand, is_overruled, .. } = narrowed.dossier().unwrap_or_default();
    narrowed.with(&Dossier { is_by_hand, is_overruled, ..source.dossier().unwrap_or_default() })
}

/// The same for one that cancels it, which is the file's doing, even if the words that it ends are an alerter's.
pub fn of_cancellation(ended: Option<Source>, source: &Source) -> Source {
    let ended = ended.unwrap_or_default();
    let is_overruled = ended.dossier().is_some_and(|it| it.is_overruled);
    ended.with(&Dossier { is_overruled, ..source.dossier().unwrap_or_default() })
}
