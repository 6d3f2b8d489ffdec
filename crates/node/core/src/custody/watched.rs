//! The calls, answers and receipts that have come, or come again, since `apps` last looked. An entry doesn't say what it holds.

use harbor_bundle::{Call, Kind};
use harbor_calls::letter::ToHome;
use harbor_store::Key;

/// The first byte of a note that is about a call, and only for the node that is its home.
pub const DESK_NOTE_V1: u8 = 4;

#[derive(Default)]
pub struct Watched {
    /// Each with the print of what its caller sealed.
    pub calls: Vec<(Key, u64)>,
    /// With the notes, which may be hastened alike.
    pub answers: Vec<Key>,
    /// Desks' marks and replies.
    pub words: Vec<Key>,
    /// Those of dispatchers abroad to their homes.
    pub letters: Vec<Key>,
    pub receipts: Vec<Key>,
    /// Gateways' notes about calls.
    pub desk_notes: Vec<Key>,
}

impl Watched {
    /// Those that came late in a turn need another, as one may be overdue already.
    pub fn has_any_to_hasten(&self) -> bool {
        !(self.answers.is_empty() && self.desk_notes.is_empty())
    }

    pub(super) fn note(&mut self, key: Key, kind: Kind, sealed: &[u8]) {
        self.calls.extend(Call::as_sealed(kind, sealed).map(|sealed| (key, harbor_sync::print(sealed))));
        self.words.extend(Call::is_word_to_caller(kind, sealed).then_some(key));
        self.letters.extend((kind != Kind::Note && sealed.starts_with(&ToHome::FORM)).then_some(key));
        self.receipts.extend(matches!(kind, Kind::Receipt | Kind::UrgentReceipt).then_some(key));
        let is_short_note = kind == Kind::Note && sealed.first() != Some(&DESK_NOTE_V1);
        self.desk_notes.extend((kind == Kind::Note && !is_short_note).then_some(key));
        self.answers.extend((is_short_note || Call::is_answer(kind, sealed)).then_some(key));
    }
}
