//! What an alert says of the CAP message that it carries, and of the others that its signer has opened.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::incident::{Digest, Id, Message, Name};
use crate::{Area, Nodes, Signed, Zones};

/// Each takes air. What older ones have replaced is nearly always among the [`Source::ancestors`] of a later one.
const MOST_MESSAGES: usize = 12;
const MOST_MESSAGES_BYTES: usize = 500;
/// Of one message: its first, and its latest.
const MOST_REFERENCES: usize = 8;

/// The CAP message that a thread carries. An alerter reads this who has never had the file, or has forgotten it in a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub name: Id,
    /// The messages that it has replaced, the latest first. A mark and a [`Dossier`] follow them, in a form that
    /// release 0.5 takes for the names of unknown messages. So its nodes and apps still carry and show the alert.
    pub references: Vec<Id>,
    /// Unix time.
    pub sent_s: u32,
    /// Digests of its areas' names, of their shapes, and of its texts. With no texts, it is only there for its dossier.
    pub places: Option<Digest>,
    pub shapes: Option<Digest>,
    pub texts: Option<Digest>,
    /// How many of its blocks had yet to take effect.
    pub early_blocks: u8,
}

/// What one signer has done in an incident. It repeats no colleague's messages or endings, so that revoking a key
/// undoes those.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dossier {
    pub is_test: bool,
    /// Its words are an alerter's own, or it is a cancellation that she made with no file.
    pub is_by_hand: bool,
    /// It replaces these and its own key's last, and no version that its signer had not heard of.
    pub replaced: Vec<Version>,
    pub endings: Vec<Ending>,
    pub messages: Messages,
    /// Its message went to the whole region, whatever that draws.
    pub is_overruled: bool,
}

/// An alert, with all before it in its thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The start of the key.
    signer: [u8; 4],
    pub begun_s: u32,
    revises_s: u32,
}

/// Where an alerter has taken a message's words back with no file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    pub name: Name,
    /// A block that takes effect later is not ended.
    pub early_blocks: u8,
    pub area: Area,
}

/// Each name and each outline is written once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Messages {
    names: Vec<Name>,
    outlines: Vec<(Option<Digest>, Option<Digest>, Option<Area>)>,
    entries: Vec<Entry>,
    /// Each with the place of its outline.
    zones: Vec<(u8, Zones)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    name: u8,
    references: Vec<u8>,
    is_cancellation: bool,
    outline: u8,
    spared: Area,
    worded_until_s: u32,
}

impl Source {
    /// That of its message, if it has one.
    pub fn file(&self) -> Option<Name> {
        self.texts.map(|_| Name { id: self.name, sent_s: Some(self.sent_s) })
    }

    pub fn ancestors(&self) -> &[Id] {
        let mark = self.mask(&[Id::default()])[0];
        &self.references[..self.references.iter().take_while(|&&it| it != mark).count()]
    }

    /// An earlier release's has none.
    pub fn dossier(&self) -> Option<Dossier> {
        let mut plain = self.mask(&self.references[self.ancestors().len()..]);
        // Fields that its signer's build lacked are empty.
        plain.extend((plain.len() > 1).then_some(Id::default()));
        postcard::from_bytes(plain.get(1..)?.as_flattened()).ok()
    }

    pub fn without_dossier(self) -> Self {
        Self { references: self.ancestors().to_vec(), ..self }
    }

    pub fn with(mut self, dossier: &Dossier) -> Self {
        let mut plain = encode(dossier, Id::default().into());
        plain.resize(plain.len().next_multiple_of(size_of::<Id>()), 0);
        self.references = [self.ancestors(), &self.mask(plain.as_chunks().0)].concat();
        self
    }

    /// It keeps no secret. Release 0.5 would join two incidents whose dossiers had six bytes alike.
    fn mask(&self, ids: &[Id]) -> Vec<Id> {
        let mut masked = vec![Id::default(); ids.len()];
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.name).update(&self.sent_s.to_be_bytes());
        hasher.finalize_xof().fill(masked.as_flattened_mut());
        masked.as_flattened_mut().iter_mut().zip(ids.as_flattened()).for_each(|(mask, byte)| *mask ^= byte);
        masked
    }

    /// As much of its message as it tells with no dossier, for an alert that warns these nodes.
    pub fn message(&self, is_test: bool, nodes: Nodes) -> Option<Message> {
        let Self { places, shapes, .. } = *self;
        let (name, ancestors, nodes) = (self.file()?, self.ancestors().to_vec(), Some(nodes));
        Some(Message { name, ancestors, is_test, places, shapes, nodes, ..Message::default() })
    }
}

impl Version {
    pub fn of(signed: &Signed) -> Self {
        let (signer, begun_s) = (std::array::from_fn(|at| signed.thread.key.0[at]), signed.thread.begun_s);
        Self { signer, begun_s, revises_s: signed.issued_s - begun_s }
    }

    pub fn covers(&self, other: &Self) -> bool {
        (self.signer, self.begun_s) == (other.signer, other.begun_s) && other.revises_s <= self.revises_s
    }
}

impl Messages {
    /// The first, and as many of the latest others as there is room for. Of two with one name, the first counts.
    pub fn pack(messages: &[Message]) -> Self {
        let (mut packed, mut rest) = (Self::default(), Vec::from_iter(messages));
        let mut next = messages.first();
        while let Some(message) = next.filter(|_| packed.entries.len() < MOST_MESSAGES) {
            let mut more = packed.clone();
            more.push(message);
            if !packed.entries.is_empty() && encode(&more, Vec::new()).len() > MOST_MESSAGES_BYTES {
                break;
            }
            packed = more;
            rest.retain(|it| it.name != message.name);
            next = rest.iter().copied().min_by_key(|it| Reverse(it.name.sent_s));
        }
        packed
    }

    fn push(&mut self, message: &Message) {
        let Message { name, references, places, shapes, nodes, spared, .. } = message;
        let is_kept = |name: &&Name| {
            let later = references.iter().filter(|it| (it.sent_s, it.id) > (name.sent_s, name.id)).count();
            later < MOST_REFERENCES - 1 || later == references.len() - 1
        };
        let area = |nodes: &Nodes| Area::from_iter(nodes.iter().copied());
        let kept = references.iter().filter(is_kept).take(MOST_REFERENCES);
        let outline = place_in(&mut self.outlines, (*places, *shapes, nodes.as_ref().map(area)));
        let zones = message.zones.clone().filter(Zones::are_told);
        let is_new = self.zones.iter().all(|it| it.0 != outline);
        self.zones.extend(zones.filter(|_| is_new).map(|it| (outline, it)));
        self.entries.push(Entry {
            name: place_in(&mut self.names, *name),
            references: kept.map(|&it| place_in(&mut self.names, it)).collect(),
            is_cancellation: message.is_cancellation,
            outline,
            spared: area(spared),
            worded_until_s: message.worded_until_s,
        });
    }
}

impl Dossier {
    pub fn may_end_others(&self) -> bool {
        !self.replaced.is_empty() || self.messages.entries.iter().any(|entry| !entry.references.is_empty())
    }

    /// `all` are the nodes that can be warned.
    pub fn messages(&self, all: &Nodes) -> Vec<Message> {
        let Messages { names, outlines, entries, zones } = &self.messages;
        let name = |&place: &u8| names.get(usize::from(place)).copied();
        let listed = |area: &Area| if area.is_region() { Nodes::new() } else { area.among(all) };
        let message = |entry: &Entry| {
            let (places, shapes, nodes) = outlines.get(usize::from(entry.outline))?;
            Some(Message {
                name: name(&entry.name)?,
                references: entry.references.iter().take(MOST_REFERENCES).filter_map(name).collect(),
                ancestors: Vec::new(),
                is_test: self.is_test,
                is_cancellation: entry.is_cancellation,
                places: *places,
                shapes: *shapes,
                zones: zones.iter().find(|it| it.0 == entry.outline).map(|it| it.1.clone()),
                nodes: nodes.as_ref().map(listed),
                spared: listed(&entry.spared),
                worded_until_s: entry.worded_until_s,
            })
        };
        entries.iter().take(MOST_MESSAGES).filter_map(message).collect()
    }
}

fn place_in<T: PartialEq>(table: &mut Vec<T>, item: T) -> u8 {
    let place = table.iter().take_while(|&it| *it != item).count();
    table.extend((place == table.len()).then_some(item));
    place as u8
}
