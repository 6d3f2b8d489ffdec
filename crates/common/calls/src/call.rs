//! The value. Its join is commutative, associative and idempotent, so copies agree in whatever order they hear of changes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use harbor_region::{NodeId, Plan};
use serde::{Deserialize, Serialize};

use crate::{Initials, Mark, Marks, Source, Statement};

/// A caller's further words begin a new call.
pub const MOST_WORDS: usize = 64;
/// Further replies reach the caller, and not the other dispatchers.
pub const MOST_REPLIES: usize = 168;
/// Signs, claims, and what has become of replies, are no longer than this. They have their own room, which no reply can take.
const BRIEF_BYTES: usize = 24;
const MOST_BRIEF: usize = 3 * MOST_REPLIES;
/// Of one word or reply.
pub const LARGEST_SEALED_BYTES: usize = 800;
/// More new keys than a word lives to see.
const MOST_SEALINGS: usize = 10;
const MOST_STATEMENTS: usize = 32;
/// Twice the dispatchers that nodes choose among.
const MOST_STOPS: usize = 512;

/// Ends the claim of a close.
const CLOSED: u8 = 1;

/// No seal is as short.
pub const SIGN_BYTES: usize = 4;

/// A hash of a word's id, which only those who can read the word know. A call has the name of its first word.
pub type Name = [u8; 8];

pub fn name_of(id: u64) -> Name {
    let hash = blake3::derive_key("harbor call name 1", &id.to_be_bytes());
    std::array::from_fn(|place| hash[place])
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 4]);

/// A call, or any part of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Call {
    pub words: BTreeMap<Name, Word>,
    /// Sealed for dispatchers: their replies, and whatever else they keep with the call. Its [`Call::signs`] are here too.
    pub replies: BTreeSet<Bytes>,
    /// The desks that have shown it, each by its dispatchers' home.
    pub shown_at: BTreeSet<NodeId>,
    /// Each of these gateways is told of every change. The stop with the highest *turn* keeps the call, and moving it
    /// is giving another the next turn. One with turn zero has never had to find it a person.
    pub stops: BTreeMap<Stop, u16>,
    /// It has run out of desks to go to, so any dispatcher at any of its stops is shown it while it needs a person.
    pub is_for_anyone: bool,
}

/// One message of the caller's.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Word {
    /// As she sealed it, under each key for calls. It is empty while only its marks have come.
    pub sealed: BTreeSet<Bytes>,
    /// When a desk reckoned that it was written, if it doesn't say so itself. The earliest stands.
    pub unix_s: Option<u32>,
    /// None of them has only earlier marks than another.
    pub statements: BTreeSet<Statement>,
}

/// A desk, by its dispatchers' home, and a gateway at which they work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stop {
    pub desk: NodeId,
    pub gateway: NodeId,
}

fn is_brief(remark: &[u8]) -> bool {
    remark.len() <= BRIEF_BYTES
}

impl Digest {
    fn of(value: &impl Serialize) -> Self {
        let hash = blake3::hash(&postcard::to_allocvec(value).expect("a call always encodes"));
        Self(std::array::from_fn(|place| hash.as_bytes()[place]))
    }
}

impl Stop {
    pub fn home(desk: NodeId) -> Self {
        Self { desk, gateway: desk }
    }
}

impl Word {
    pub fn marks(&self) -> Marks {
        let mut marks = Marks::default();
        self.statements.iter().for_each(|statement| marks.merge(&statement.marks));
        marks
    }

    /// A take counts only while the plan lists its dispatcher.
    pub fn mark(&self, plan: &Plan) -> Mark {
        self.marks().mark_among(plan.region.desks.iter().map(|desk| desk.key))
    }

    fn supersedes(&self, old: &Statement) -> bool {
        self.statements.iter().any(|new| new.marks != old.marks && new.marks.covers(&old.marks))
    }

    fn join(&mut self, other: &Self) {
        // Copies, as a packet may be a slice of a large buffer.
        self.sealed.extend(other.sealed.iter().map(|sealed| Bytes::copy_from_slice(sealed)));
        self.unix_s = self.unix_s.into_iter().chain(other.unix_s).min();
        self.statements.extend(other.statements.iter().cloned());
        self.statements = self.statements.iter().filter(|it| !self.supersedes(it)).cloned().collect();
    }

    fn beyond(&self, known: &Self) -> Self {
        let statements = self.statements.difference(&known.statements).filter(|it| !known.supersedes(it));
        Self {
            sealed: &self.sealed - &known.sealed,
            unix_s: self.unix_s.filter(|&ours| known.unix_s.is_none_or(|theirs| ours < theirs)),
            statements: statements.cloned().collect(),
        }
    }
}

impl Call {
    pub fn of_word(name: Name, word: Word) -> Self {
        Self { words: [(name, word)].into(), ..Self::default() }
    }

    pub fn of_stop(stop: Stop, turn: u16) -> Self {
        Self { stops: [(stop, turn)].into(), ..Self::default() }
    }

    /// Returns what was new, which is empty if nothing has changed.
    pub fn join(&mut self, other: &Self) -> Self {
        let news = other.beyond(self);
        news.words.iter().for_each(|(&name, word)| self.words.entry(name).or_default().join(word));
        self.replies.extend(news.replies.iter().map(|sealed| Bytes::copy_from_slice(sealed)));
        self.shown_at.extend(&news.shown_at);
        self.stops.extend(&news.stops);
        self.is_for_anyone |= news.is_for_anyone;
        news
    }

    /// The least that `known` must join to have all of this.
    pub fn beyond(&self, known: &Self) -> Self {
        let none = Word::default();
        let words = self
            .words
            .iter()
            .map(|(name, word)| (*name, word.beyond(known.words.get(name).unwrap_or(&none))));
        let stops = self.stops.iter().filter(|&(stop, turn)| known.stops.get(stop) < Some(turn));
        Self {
            words: words.filter(|(_, word)| *word != none).collect(),
            replies: &self.replies - &known.replies,
            shown_at: &self.shown_at - &known.shown_at,
            stops: stops.map(|(&stop, &turn)| (stop, turn)).collect(),
            is_for_anyone: self.is_for_anyone && !known.is_for_anyone,
        }
    }

    /// What of another's copy is new, authentic and within the limits, and so may be joined. Nothing displaces what is here.
    pub fn screen(&self, theirs: Self, plan: &Plan, source: Source) -> Self {
        fn fit<T: Ord>(
            new: impl IntoIterator<Item = T>,
            held: usize,
            most: usize,
        ) -> impl Iterator<Item = T> {
            new.into_iter().take(most.saturating_sub(held))
        }
        let (news, none) = (theirs.written_out(plan, self).beyond(self), Word::default());
        let is_small = |sealed: &Bytes| sealed.len() <= LARGEST_SEALED_BYTES;
        let (old, new): (Vec<_>, Vec<_>) =
            news.words.into_iter().partition(|(name, _)| self.words.contains_key(name));
        let mut remarks = news.replies;
        let words = old.into_iter().chain(fit(new, self.words.len(), MOST_WORDS)).map(|(name, word)| {
            let ours = self.words.get(&name).unwrap_or(&none);
            let is_known = *ours != none || word.sealed.is_empty();
            let (marks, sealed) = (ours.marks(), word.sealed.into_iter().filter(is_small));
            let (statements, doubted): (BTreeSet<_>, _) =
                word.statements.into_iter().take(MOST_STATEMENTS).partition(|it| {
                    (ours.statements.len() < MOST_STATEMENTS || it.marks.covers(&marks) && it.marks != marks)
                        && it.is_credible(plan, source, name, is_known.then_some(&marks))
                });
            let closers = doubted.iter().filter_map(|it| it.former_closer(plan, name));
            let claims = closers.map(|by| Bytes::from([&name[..], &by, &[CLOSED]].concat()));
            remarks.extend(claims.filter(|claim| !self.replies.contains(claim)));
            let sealed = fit(sealed, ours.sealed.len(), MOST_SEALINGS).collect();
            (name, Word { sealed, unix_s: word.unix_s, statements })
        });
        let words = words.filter(|(_, word)| *word != none).collect();
        let (old, new): (Vec<_>, Vec<_>) =
            news.stops.into_iter().partition(|(stop, _)| self.stops.contains_key(stop));
        let replies = [true, false].into_iter().flat_map(|brief| {
            let alike = remarks.iter().filter(move |it| is_small(it) && is_brief(it) == brief);
            alike.take(self.room_for_remarks(brief)).cloned()
        });
        Self {
            words,
            replies: replies.collect(),
            shown_at: fit(news.shown_at, self.shown_at.len(), MOST_STOPS).collect(),
            stops: old.into_iter().chain(fit(new, self.stops.len(), MOST_STOPS)).collect(),
            is_for_anyone: news.is_for_anyone,
        }
    }

    /// The same in fewer bytes, for another gateway to [`Call::screen`].
    pub fn abbreviated(self, plan: &Plan) -> Self {
        self.map_statements(|statement| statement.abbreviated(plan))
    }

    /// The other's plan may still list a dispatcher whom ours has dropped. If she holds the call, what is `known` has her key.
    pub(crate) fn written_out(self, plan: &Plan, known: &Self) -> Self {
        let signers = known.words.values().flat_map(|word| &word.statements).filter_map(Statement::key);
        let keys = plan.region.desks.iter().map(|desk| desk.key).chain(signers);
        self.map_statements(|statement| statement.written_out(keys.clone()))
    }

    fn map_statements(mut self, change: impl Fn(Statement) -> Statement) -> Self {
        for word in self.words.values_mut() {
            word.statements = std::mem::take(&mut word.statements).into_iter().map(&change).collect();
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn digest(&self) -> Digest {
        Digest::of(self)
    }

    /// Its words, marks and replies.
    pub fn content(&self) -> Self {
        Self { words: self.words.clone(), replies: self.replies.clone(), ..Self::default() }
    }

    pub(crate) fn content_digest(&self) -> Digest {
        Digest::of(&(&self.words, &self.replies))
    }

    /// Whether it has any word, mark or reply.
    pub fn has_content(&self) -> bool {
        !self.words.is_empty() || !self.replies.is_empty()
    }

    /// Desks give all of one caller's calls the same *sign*, which says nothing of who she is.
    pub fn signs(&self) -> impl Iterator<Item = [u8; SIGN_BYTES]> {
        self.replies.iter().filter_map(|it| it[..].try_into().ok())
    }

    pub fn add_sign(&mut self, sign: [u8; SIGN_BYTES]) {
        self.add_remark(Bytes::copy_from_slice(&sign));
    }

    /// The words that were taken under 0.4.0, or closed by one who had left the plan when that was heard, and by whom. Nothing
    /// proves that a dispatcher did so, and it settles no word.
    pub fn claims(&self) -> impl Iterator<Item = (Name, Initials, Mark)> {
        self.replies.iter().filter_map(|it| {
            let (&word, rest) = it.split_first_chunk()?;
            match rest.split_first_chunk()? {
                (&by, []) => Some((word, by, Mark::Taken)),
                (&by, [CLOSED]) => Some((word, by, Mark::Closed)),
                _ => None,
            }
        })
    }

    /// The part that has a claim for each take here that no other gateway would believe.
    pub fn unsigned_takes(&self) -> Self {
        let claims = self.words.iter().flat_map(|(name, word)| {
            let unsigned = word.statements.iter().filter(|it| it.is_unsigned());
            unsigned.flat_map(|it| it.marks.holders()).map(|by| Bytes::from([&name[..], &by].concat()))
        });
        Self { replies: claims.collect(), ..Self::default() }
    }

    /// False if there is no room for it.
    pub fn add_remark(&mut self, remark: Bytes) -> bool {
        let has_room = self.room_for_remarks(is_brief(&remark)) > 0;
        self.replies.extend(has_room.then_some(remark));
        has_room
    }

    fn room_for_remarks(&self, brief: bool) -> usize {
        let most = if brief { MOST_BRIEF } else { MOST_REPLIES };
        most.saturating_sub(self.replies.iter().filter(|it| is_brief(it) == brief).count())
    }

    /// It keeps what has become of them, as whoever gets it may have the replies already.
    pub fn drop_replies(&mut self) {
        self.replies.retain(|it| is_brief(it));
    }

    /// Its marks alone, which settle any copy of its words that turns up. They say nothing of its caller.
    pub fn trace(&self) -> Self {
        let marked = self.words.iter().filter(|(_, word)| !word.statements.is_empty());
        let words = marked
            .map(|(&name, word)| (name, Word { statements: word.statements.clone(), ..Word::default() }));
        Self { words: words.collect(), ..Self::default() }
    }

    fn marks_of_words(&self, plan: &Plan) -> impl Iterator<Item = Mark> {
        self.words.values().filter(|word| !word.sealed.is_empty()).map(|word| word.mark(plan))
    }

    /// Whether it has a word that nobody has taken or closed.
    pub fn needs_person(&self, plan: &Plan) -> bool {
        self.marks_of_words(plan).any(|mark| mark == Mark::New)
    }

    pub fn is_unmarked(&self) -> bool {
        self.words.values().all(|word| word.statements.is_empty())
    }

    pub fn is_open(&self, plan: &Plan) -> bool {
        self.marks_of_words(plan).any(|mark| mark != Mark::Closed)
    }

    /// Whether this dispatcher has put back a word that still needs a person, and so is not that person.
    pub fn is_declined_by(&self, plan: &Plan, dispatcher: Initials) -> bool {
        let is_declined = |word: &&Word| word.marks().decliners().any(|by| by == dispatcher);
        self.words.values().filter(is_declined).any(|word| word.mark(plan) == Mark::New)
    }

    /// A copy of a word may wait at this desk, whose gateway must therefore hear what becomes of the call.
    pub fn note_tried(&mut self, desk: NodeId) {
        self.stops.entry(Stop::home(desk)).or_default();
    }

    /// The stop whose gateway must find it a person.
    pub fn keeper(&self) -> Option<Stop> {
        self.stops.iter().max_by_key(|&(stop, turn)| (turn, stop)).map(|(&stop, _)| stop)
    }
}
