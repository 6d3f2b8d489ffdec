//! The calls and answers that have come, or come again, since `apps` last looked. An entry doesn't say what it holds.

use harbor_bundle::{Call, Kind};
use harbor_store::Key;

#[derive(Default)]
pub struct Watched {
    pub calls: Vec<Key>,
    /// With the notes, which may be hastened alike.
    pub answers: Vec<Key>,
    /// Desks' marks and replies.
    pub words: Vec<Key>,
    /// The same as `answers`, for another reader.
    pub showings: Vec<Key>,
}

impl Watched {
    pub(super) fn note(&mut self, key: Key, kind: Kind, sealed: &[u8]) {
        self.calls.extend(Call::is_call(kind, sealed).then_some(key));
        self.words.extend(Call::is_word_to_caller(kind, sealed).then_some(key));
        self.showings.extend(Call::is_answer(kind, sealed).then_some(key));
        self.answers.extend((kind == Kind::Note || Call::is_answer(kind, sealed)).then_some(key));
    }
}
