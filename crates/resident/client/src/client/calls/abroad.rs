//! A dispatcher in another county, where no gateway keeps her calls, moves them on or tells other desks of her marks.
//!
//! Her app shows a call that comes to it, but leaves it with the nodes, which go on seeking a desk until she has taken it.

use harbor_bundle::{Instant, Kind};
use harbor_calls::{Marks, Name};
use harbor_region::Desk;

use super::Client;
use super::table::name_of;
use crate::wire::ToDispatcher;
use crate::{CallId, Error, Mark, Storage};

impl<S: Storage> Client<S> {
    fn other_dispatchers(&self) -> impl Iterator<Item = &Desk> {
        self.desks().iter().filter(|desk| desk.key != self.card().key.0)
    }

    /// Her answer would end the search for a dispatcher who may be on shift.
    pub(super) fn is_last_resort(&self) -> bool {
        self.is_abroad() && self.other_dispatchers().next().is_some()
    }

    pub(super) fn leaves_with_nodes(&self, call: Name, word: Name) -> Result<bool, Error> {
        let is_new = |word: &harbor_calls::Word| self.mark_of(&word.marks()) == Mark::New;
        Ok(self.is_abroad() && self.kept(call)?.call.words.get(&word).is_none_or(is_new))
    }

    pub(super) fn send_marks_home(&mut self, now: Instant, word: CallId, marks: &Marks) {
        for desk in Vec::from_iter(self.other_dispatchers().filter(|_| self.is_abroad()).cloned()) {
            self.write_to_dispatcher(now, &desk, Kind::Emergency, &ToDispatcher::Marks(word, marks.clone()));
        }
    }

    /// Tells one who has written of a word's marks any that she lacks.
    pub(super) fn answer_marks(
        &mut self,
        now: Instant,
        desk: &Desk,
        word: CallId,
        hers: &Marks,
    ) -> Result<(), Error> {
        if let Some(shown) = self.shown_word(name_of(word))?.filter(|it| !hers.covers(&it.told.marks)) {
            self.write_to_dispatcher(
                now,
                desk,
                Kind::Emergency,
                &ToDispatcher::Marks(word, shown.told.marks),
            );
        }
        Ok(())
    }
}
