//! A call that an earlier release showed goes by its tag there, and by a hash at every other desk.
//!
//! A dispatcher hears of a call under either id, and speaks of it under both once another has used the other.

use harbor_bundle::{Instant, Kind};

use super::dispatchers::Audience;
use super::{Client, Stop};
use crate::state::{DeskCall, Table};
use crate::wire::ToDispatcher;
use crate::{CallId, Error, Storage};

impl<S: Storage> Client<S> {
    /// Takes up, in the call's record, what has been heard under its other id.
    pub(super) fn note_other_id(
        &mut self,
        id: CallId,
        other: CallId,
        record: &mut DeskCall,
    ) -> Result<(), Error> {
        if id != other && self.other_id(other)?.is_none() {
            self.records.put(Table::OtherId, other.0, &id);
            if let Some(DeskCall { caller: None, marks, elsewhere, .. }) = self.stored_desk_call(other)? {
                self.records.put(Table::OtherId, id.0, &other);
                record.marks.merge(&marks);
                (record.elsewhere, record.is_spread) = (record.elsewhere.or(elsewhere), true);
            }
        }
        Ok(())
    }

    /// The id under which this desk shows the call that another dispatcher names. `by_tag` is its other id, if they said.
    pub(super) fn own_id(
        &mut self,
        now: Instant,
        named: CallId,
        by_tag: Option<CallId>,
    ) -> Result<CallId, Stop> {
        let shown = |id| Ok::<_, Error>(self.stored_desk_call(id)?.filter(|it| it.caller.is_some()));
        let Some(id) = self.other_id(named)?.or(by_tag) else { return Ok(named) };
        let (None, Some(DeskCall { marks, .. })) = (shown(named)?, shown(id)?) else { return Ok(named) };
        if self.other_id(id)?.is_none() {
            self.records.put(Table::OtherId, named.0, &id);
            self.records.put(Table::OtherId, id.0, &named);
            // Their answer brings whatever this desk has heard and not understood.
            for audience in [Audience::Colleagues, Audience::OtherDesks] {
                self.tell_dispatchers(
                    now,
                    audience,
                    Kind::Emergency,
                    &ToDispatcher::Marks(id, marks.clone()),
                );
            }
        }
        Ok(id)
    }

    /// The same marks for those who know the call by its other id.
    pub(super) fn under_other_id(&self, word: &ToDispatcher) -> Option<ToDispatcher> {
        let ToDispatcher::Marks(id, marks) = word else { return None };
        Some(ToDispatcher::Marks(self.other_id(*id).ok()??, marks.clone()))
    }

    pub(super) fn other_id(&self, id: CallId) -> Result<Option<CallId>, Error> {
        if id.0 >> 56 == 0 { self.records.find(Table::OtherId, id.0) } else { Ok(None) }
    }
}
