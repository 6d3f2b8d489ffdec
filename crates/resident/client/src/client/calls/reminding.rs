//! A caller may have marks that a desk lacks: those of a revoked dispatcher, or of a device that was lost.
//!
//! She says so where it matters. Her word is not taken for a dispatcher's, and can only make her call need a person
//! again, or raise the rank of a mark that stands.

use std::collections::BTreeSet;

use harbor_bundle::{Instant, Kind, Mailbox, ResidentKey};

use super::Client;
use crate::state::{DeskCall, Marks, OwnCall, RESTORED_ROW, Table, initials};
use crate::wire::Errand;
use crate::{CallEvent, CallId, CallState, Draft, Error, Mark, Storage};

/// Later marks need room above it.
const HIGHEST_VERSION: u32 = u32::MAX - (1 << 24);

impl<S: Storage> Client<S> {
    /// This dispatcher has just sent these marks, and the call's own have taken them in.
    pub(super) fn remind_desk(&mut self, id: CallId, desk: ResidentKey, theirs: &Marks) -> Result<(), Error> {
        let Some(call) = self.calls.own.values().find(|call| call.is_known_as(id)) else { return Ok(()) };
        let (ours, by) = (call.pursuit.marks.clone(), initials(&desk));
        if self.is_reopened(theirs, &ours) || ours.only(by).unix_s() > theirs.only(by).unix_s() {
            self.enrol_with(self.listed(&desk), Kind::UrgentReceipt, Some(Errand::Remind(id, ours)))?;
        }
        Ok(())
    }

    /// A close may have expired while this app was away. A desk that hears from it repeats its marks.
    pub(super) fn ask_after_old_calls(&mut self, now: Instant) -> Result<(), Error> {
        let is_old = |call: &&OwnCall| {
            matches!(call.state, Some(CallState::Shown | CallState::Taken))
                && now - call.since >= Draft::DEFAULT_LIFETIME
        };
        let desks = self.calls.own.values().filter(is_old).filter_map(|call| self.listed(&call.desk?));
        let desks = BTreeSet::from_iter(desks);
        if desks.is_empty() || std::mem::replace(&mut self.calls.has_asked_after_old, true) {
            return Ok(());
        }
        self.enrol_with(desks, Kind::Receipt, None)
    }

    pub(super) fn hear_reminder(
        &mut self,
        now: Instant,
        from: Mailbox,
        call: CallId,
        hers: &Marks,
    ) -> Result<(), Error> {
        let is_hers = |it: &DeskCall| it.caller.as_ref().is_some_and(|(mailbox, _)| *mailbox == from);
        let Some(DeskCall { marks, .. }) = self.stored_desk_call(call)?.filter(is_hers) else {
            return Ok(());
        };
        let me = initials(&self.card().key);
        let (own, lost) = (marks.only(me), hers.only(me).unix_s());
        let restored: Option<u32> = self.records.find(Table::Dispatch, RESTORED_ROW)?;
        let is_since_restore = !own.is_void() && restored.is_some_and(|at| own.unix_s() >= at);
        // The lost device had a fast clock.
        if is_since_restore && own.unix_s() < lost && lost < HIGHEST_VERSION {
            return self.change_marks(now, call, |marks, me, _| marks.add(me, own.mark(), lost + 1));
        }
        if self.is_reopened(&marks, hers) {
            let above = lost.min(HIGHEST_VERSION) + 1;
            self.change_marks(now, call, |marks, me, unix_s| marks.set(me, Mark::New, unix_s.max(above)))?;
            self.tell(CallEvent::PutBack { call });
        }
        Ok(())
    }

    /// A desk has it as closed, and by the caller's later marks no person has it.
    fn is_reopened(&self, desks: &Marks, callers: &Marks) -> bool {
        let mut both = desks.clone();
        both.merge(callers);
        self.mark_of(desks) == Mark::Closed && self.mark_of(&both) == Mark::New
    }
}
