//! A group's name and members, as one value that only grows. Apps that have joined the same changes to it have the same
//! list, in whatever order those came.

use std::collections::BTreeMap;

use harbor_bundle::ResidentKey;
use serde::{Deserialize, Serialize};

use crate::seal::is_usable;
use crate::{GroupChange, LONGEST_NAME_BYTES, Member, wire};

/// Members and former ones. Their summary always fits a text.
pub const MOST_ENTRIES: usize = 384;
/// So many entries fit a text, with names of this length.
pub const ENTRIES_A_PIECE: usize = 64;
const LONGEST_MEMBER_NAME_BYTES: usize = 64;
/// These keep a dishonest member from using up a counter, which would fix a name or a member for good.
const HIGHEST_FIRST_TURN: u64 = 1 << 62;
const LONGEST_LEAP: u64 = 1 << 16;

/// Stands for a list. If two should share one, they go unrepaired only until the next change.
pub type Digest = [u8; 3];

/// The start of the key of whoever wrote a name. It goes wherever the name does, so that a block holds at second hand.
pub type Author = [u8; 4];

/// Of two with one turn, the later in the alphabet holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Title {
    pub turn: u64,
    pub text: String,
    pub by: Author,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub member: Member,
    /// How often they have been added or removed, so it is odd while they are a member.
    pub turn: u64,
    pub by: Author,
}

/// Some of a list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub title: Option<Title>,
    pub entries: Vec<Entry>,
}

/// All that tells a list from another, in a quarter of its bytes. Each key is cut to its start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    title: Title,
    turns: BTreeMap<[u8; 8], u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct List {
    pub title: Title,
    pub entries: BTreeMap<ResidentKey, Entry>,
}

pub fn is_in(turn: u64) -> bool {
    turn % 2 == 1
}

pub fn start_of<const BYTES: usize>(key: &ResidentKey) -> [u8; BYTES] {
    std::array::from_fn(|index| key.0[index])
}

fn is_in_reach(turn: u64, ours: u64) -> bool {
    turn <= if ours == 0 { HIGHEST_FIRST_TURN } else { ours + LONGEST_LEAP }
}

impl Entry {
    /// Nobody new learns the name of someone who has gone.
    pub fn new(member: &Member, turn: u64, by: Author) -> Self {
        let length = if is_in(turn) { member.name.floor_char_boundary(LONGEST_MEMBER_NAME_BYTES) } else { 0 };
        Self { member: Member { name: member.name[..length].to_owned(), ..*member }, turn, by }
    }

    fn at(&self, turn: u64) -> Self {
        Self::new(&self.member, turn, self.by)
    }

    pub fn key(&self) -> ResidentKey {
        self.member.card.key
    }
}

impl List {
    pub fn turn_of(&self, key: &ResidentKey) -> u64 {
        self.entries.get(key).map_or(0, |entry| entry.turn)
    }

    pub fn has(&self, key: &ResidentKey) -> bool {
        is_in(self.turn_of(key))
    }

    pub fn members(&self) -> impl Iterator<Item = ResidentKey> {
        self.entries.values().filter(|entry| is_in(entry.turn)).map(Entry::key)
    }

    pub fn summary(&self) -> Summary {
        let turns = self.entries.iter().map(|(key, entry)| (start_of(key), entry.turn)).collect();
        Summary { title: self.title.clone(), turns }
    }

    pub fn digest(&self) -> Digest {
        let hash = blake3::hash(&wire::encode(&self.summary()));
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    pub fn lacks_any_of(&self, theirs: &Summary) -> bool {
        let ours = self.summary();
        theirs.title > ours.title || theirs.turns.iter().any(|(key, turn)| Some(turn) > ours.turns.get(key))
    }

    /// What they lack. Each piece also has the entries of `always`, so that any of them can come first.
    pub fn beyond(&self, theirs: &Summary, always: &[ResidentKey]) -> Vec<Piece> {
        let title = (self.title > theirs.title).then(|| self.title.clone());
        let is_news = |entry: &&Entry| Some(&entry.turn) > theirs.turns.get(&start_of(&entry.key()));
        let news = self.entries.values().filter(is_news).map(|entry| entry.at(entry.turn));
        let (common, rest): (Vec<_>, Vec<_>) = news.partition(|entry| always.contains(&entry.key()));
        let chunks = rest.chunks(ENTRIES_A_PIECE).chain(rest.is_empty().then_some(&[][..]));
        let pieces = chunks.map(|chunk| Piece { title: title.clone(), entries: [&common, chunk].concat() });
        pieces.filter(|piece| *piece != Piece::default()).collect()
    }

    /// The piece that gives someone whom it has listed this turn.
    pub fn turning(&self, key: &ResidentKey, turn: u64) -> Piece {
        let entry = self.entries.get(key).map(|entry| entry.at(turn));
        Piece { title: None, entries: Vec::from_iter(entry) }
    }

    /// Returns the changes that a resident would notice.
    pub fn join(&mut self, Piece { title, entries }: Piece) -> Vec<GroupChange> {
        let mut changes = Vec::new();
        if let Some(title) = title.filter(|title| *title > self.title)
            && is_in_reach(title.turn, self.title.turn)
            && title.text.len() <= LONGEST_NAME_BYTES
        {
            changes.extend((title.text != self.title.text).then(|| GroupChange::Named(title.text.clone())));
            self.title = title;
        }
        for Entry { member, turn, by } in entries {
            let (key, old) = (member.card.key, self.turn_of(&member.card.key));
            let has_room = old > 0 || self.entries.len() < MOST_ENTRIES && is_usable(&key);
            if turn <= old || !is_in_reach(turn, old) || !has_room {
                continue;
            }
            let new = Entry::new(&member, turn, by);
            let entry = self.entries.entry(key).or_insert_with(|| new.clone());
            *entry = if is_in(turn) { new } else { Entry { turn, ..entry.clone() } };
            match (is_in(old), is_in(turn)) {
                (false, true) => changes.push(GroupChange::Added(key)),
                (true, false) => changes.push(GroupChange::Removed(key)),
                _ => {}
            }
        }
        changes
    }
}
