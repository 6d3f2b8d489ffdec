//! A resident's own calls: the press, and the wait for an answer.

use std::time::Duration;

use harbor_bundle::app::{Submit, ToNode};
use harbor_bundle::{BundleId, Call, Class, Instant, MOST_DISPATCHERS, Mailbox};

use super::overdue::expiry_of;
use super::{Client, earlier_by};
use crate::clock::Readings;
use crate::state::{OwnCall, Pursuit, SealedCall, Table, Timing};
use crate::{CallDraft, CallEvent, CallState, Draft, Error, Event, Lateness, MessageId, Press, Storage};

/// Longer than nearly every answer takes in a storm.
const NOBODY_YET_AFTER: Duration = Duration::from_secs(30);
/// A dispatcher's word is heard for this long after a call of the usual lifetime.
pub(super) const MEMORY: Duration = Duration::from_secs(14 * 86_400);
/// A forged answer costs a decryption for each. Past this the oldest that is answered is forgotten, and no other.
const MOST_CALLS: usize = 1024;

pub(super) fn deadline(call: &OwnCall, now: &Readings) -> Option<Instant> {
    let sealed = call.sealed.as_ref()?;
    match call.state? {
        CallState::Saved => Some(call.since + NOBODY_YET_AFTER),
        CallState::NobodyYet => None,
        _ => Some(sealed.at + (MEMORY - Draft::DEFAULT_LIFETIME) + sealed.lifetime() + call.guessed(now)),
    }
}

impl<S: Storage> Client<S> {
    /// Makes one call, with or without a node. Events tell what becomes of it.
    pub fn call(&mut self, now: Instant, draft: CallDraft) -> Result<(), Error> {
        self.press(now, draft, Press::default())
    }

    /// The same, with whatever else there is to say of it.
    pub fn press(&mut self, now: Instant, mut draft: CallDraft, press: Press) -> Result<(), Error> {
        let Press { need, age, is_signed } = press;
        if !self.can_call() {
            return Err(Error::NoDesk);
        }
        if draft.words.class != Class::Emergency || draft.words.packed.is_none() {
            return Err(Error::WordsTooLong);
        }
        let is_over = |call: &OwnCall| call.sealed.is_some() && call.unanswered().is_none();
        while self.calls.own.len() >= MOST_CALLS
            && let Some((&row, _)) = self.calls.own.iter().find(|(_, call)| is_over(call))
        {
            self.erase_call(row)?;
        }
        self.take_back_identity(now)?;
        draft.name = super::enrolment::cut_short(&draft.name).to_owned();
        let pressed = earlier_by(now, age);
        let call = OwnCall {
            draft: draft.clone(),
            pressed,
            written: self.wall_unless_doubted(now).map(|wall| earlier_by(wall, age)),
            sealed: None,
            state: None,
            since: now,
            desk: None,
            mark_stamp: 0,
            replies: Vec::new(),
            pursuit: Pursuit {
                nonce: Some(self.draw_nonce(earlier_by(self.wall(now), age))),
                origin: self.origin(),
                ..Pursuit::default()
            },
            timing: Timing::default(),
            is_signed,
            need,
        };
        self.add_call(call);
        self.tell(CallEvent::Queued { draft, need, age });
        self.ask_desk_for_calls();
        Ok(())
    }

    /// Has this call tell its desk that another may have it. One that has set out is sealed anew, and keeps its id.
    pub fn note_call_is_shared(&mut self, id: MessageId) {
        for call in self.calls.own.values_mut().filter(|it| it.draft.id == id && !it.pursuit.is_shared) {
            call.pursuit.is_shared = true;
            call.pursuit.must_say_shared = call.pursuit.nonce.is_some() && call.on_its_way().is_some();
        }
        if self.calls.own.values().any(|call| call.pursuit.must_say_shared) {
            self.ask_desk_for_calls();
        }
    }

    /// How long ago one of this app's calls was written, though the clock have been set since.
    pub fn time_since_call(&self, now: Instant, id: MessageId) -> Option<Duration> {
        let call = self.calls.own.values().find(|call| call.draft.id == id)?;
        Some(call.age(now, self.wall(now)))
    }

    /// Forgets the words, name and position of every other call that is no longer on its way. Replies still come.
    pub fn keep_only_calls(&mut self, ids: &[MessageId]) -> Result<(), Error> {
        let is_erased = |call: &OwnCall| {
            call.state.is_some() && call.on_its_way().is_none() && !ids.contains(&call.draft.id)
        };
        for (row, call) in Vec::from_iter(self.calls.own.extract_if(.., |_, call| is_erased(call))) {
            self.release_call(&call);
            self.note_erased(&call)?;
            self.forget_call(row);
        }
        Ok(())
    }

    pub(super) fn add_call(&mut self, call: OwnCall) {
        self.put_call(self.calls.own.last_key_value().map_or(0, |(row, _)| row + 1), call);
    }

    fn erase_call(&mut self, row: u64) -> Result<(), Error> {
        self.records.remove(Table::OwnCall, row);
        self.calls.own.remove(&row).map_or(Ok(()), |call| self.note_erased(&call))
    }

    fn put_call(&mut self, row: u64, call: OwnCall) {
        self.calls.must_leave_untaken |= call.state.is_some() && call.on_its_way().is_none();
        self.records.put(Table::OwnCall, row, &call);
        self.calls.own.insert(row, call);
    }

    fn forget_call(&mut self, row: u64) {
        self.calls.must_leave_untaken = true;
        self.records.remove(Table::OwnCall, row);
        self.calls.own.remove(&row);
    }

    /// Changes each call that `applies`, oldest first.
    pub(super) fn edit_calls(
        &mut self,
        applies: impl Fn(&OwnCall) -> bool,
        mut edit: impl FnMut(&mut Self, &mut OwnCall),
    ) {
        let rows =
            Vec::from_iter(self.calls.own.iter().filter(|(_, call)| applies(call)).map(|(&row, _)| row));
        for row in rows {
            if let Some(mut call) = self.calls.own.remove(&row) {
                edit(self, &mut call);
                self.put_call(row, call);
            }
        }
    }

    /// The wall clock has been set, so what it read before says nothing.
    pub(in crate::client) fn doubt_dates_of_calls(&mut self) {
        self.edit_calls(|call| call.sealed.is_none(), |_, call| call.written = None);
    }

    /// This much time passed while the app was closed. It counts against nothing that no node has saved, which may
    /// have been written since.
    pub(in crate::client) fn spare_calls(&mut self, missed: Duration) {
        self.edit_calls(
            |call| call.state.is_none(),
            |_, call| {
                call.pressed += missed;
                call.sealed.iter_mut().for_each(|sealed| sealed.at += missed);
            },
        );
        self.spare_letters(missed);
    }

    /// One that was shown in a backup may have been closed since.
    pub(super) fn withhold_shown_calls(&mut self) {
        self.edit_calls(
            |call| call.state.is_some() && call.on_its_way().is_none(),
            |_, OwnCall { pursuit, .. }| {
                (pursuit.is_from_backup, pursuit.is_asking, pursuit.ask_at) = (true, false, None)
            },
        );
    }

    pub(in crate::client) fn withhold_old_calls(
        &mut self,
        now: Instant,
        backups_age: Duration,
    ) -> Result<(), Error> {
        let old = self
            .calls
            .own
            .values()
            .filter(|it| it.age(now, self.wall(now)).min(backups_age) >= Draft::DEFAULT_LIFETIME);
        let old = Vec::from_iter(old.map(|it| it.draft.id));
        self.withhold_waiting_calls(|id| old.contains(&id))
    }

    /// Stops these among the calls that no node has saved.
    pub fn withhold_waiting_calls(&mut self, which: impl Fn(MessageId) -> bool) -> Result<(), Error> {
        self.note_withheld()?;
        let waiting = self.calls.own.iter().filter(|(_, call)| call.state.is_none() && which(call.draft.id));
        for (row, id) in Vec::from_iter(waiting.map(|(&row, call)| (row, call.draft.id))) {
            self.forget_call(row);
            self.events.push(Event::Withheld { id });
        }
        Ok(())
    }

    pub(super) fn ask_desk_for_calls(&mut self) {
        if self.calls.own.values().any(|call| self.wants_sealing(call)) {
            self.tell_node(ToNode::AskDesk);
        }
    }

    /// With no time of writing, its age is all that says how long it has waited, so that has the guessed time too.
    /// However long it has waited, nodes get half of its lifetime to carry it.
    pub(super) fn age_of_call(&self, now: Instant, call: &OwnCall, sealed: &SealedCall) -> Duration {
        let since = if self.true_time(now).is_some() { sealed.at } else { call.pressed };
        (now - since)
            .saturating_sub(call.guessed(&self.readings(now)) * call.timing.is_dated.into())
            .min(sealed.lifetime() / 2)
    }

    pub(super) fn submit_call(&mut self, now: Instant, call: &OwnCall) {
        if let Some(sealed) = call.unanswered() {
            self.submit_sealing(now, call, sealed, call.state.is_some());
            if self.is_abroad() {
                self.ask_outlook(self.card().home);
            }
        }
    }

    fn submit_sealing(&mut self, now: Instant, call: &OwnCall, sealed: &SealedCall, again: bool) {
        let (envelope, age) = (sealed.envelope.clone(), self.age_of_call(now, call, sealed));
        self.forget_release(envelope.id());
        self.tell_node(ToNode::Submit(Submit {
            request: None,
            envelope,
            age,
            again,
            seen_at: None,
            train: None,
            reader: None,
        }));
    }

    /// For a caller abroad whose gateway has no path to her county. Only its nodes know the desks, so she herself sends a
    /// copy to each further dispatcher, who may have fled too. Copies count as repeats, and leave her allowance to new words.
    pub(in crate::client) fn call_every_dispatcher(&mut self, now: Instant) {
        let desks = Vec::from_iter(self.desks().iter().take(MOST_DISPATCHERS).map(Mailbox::of));
        let mut copied = std::mem::take(&mut self.link.copied_calls);
        let due = self
            .calls
            .own
            .values()
            .filter(|call| call.on_its_way().is_some_and(|it| copied.insert(it.envelope.id())));
        let due = Vec::from_iter(due.map(|call| call.draft.id));
        self.link.copied_calls = copied;
        self.edit_calls(
            |call| due.contains(&call.draft.id),
            |client, call| {
                let Some(first) = call.on_its_way().cloned() else { return };
                let Some(mut moved) = Call::of(&first.envelope) else { return };
                (0..desks.len()).for_each(|place| moved.note_tried(place));
                for &to in &desks {
                    if to == first.envelope.to || to == client.card().mailbox() {
                        continue;
                    }
                    let copy = SealedCall { envelope: moved.readdress(&first.envelope, to), ..first.clone() };
                    client.submit_sealing(now, call, &copy, true);
                    if call.pursuit.earlier.iter().all(|it| it.envelope != copy.envelope) {
                        call.pursuit.earlier.push(copy);
                    }
                }
            },
        );
    }

    pub(super) fn resubmit_calls(&mut self, now: Instant) {
        let own = std::mem::take(&mut self.calls.own);
        own.values().for_each(|call| self.submit_call(now, call));
        self.calls.own = own;
        self.ask_desk_for_calls();
    }

    pub(super) fn save_call(&mut self, now: Instant, bundle: BundleId) {
        let is_it = |call: &OwnCall| {
            let mut sealings = call.sealed.iter().chain(&call.pursuit.earlier);
            call.state.is_none() && sealings.any(|it| it.envelope.id() == bundle)
        };
        self.edit_calls(is_it, |client, call| client.advance(now, call, CallState::Saved));
    }

    fn call_in(&self, bundle: BundleId) -> Option<&OwnCall> {
        self.calls.own.values().find(|call| call.on_its_way().is_some_and(|it| it.envelope.id() == bundle))
    }

    pub(in crate::client) fn unsaved_call(&self, bundle: BundleId) -> Option<crate::MessageId> {
        self.call_in(bundle).filter(|call| call.state.is_none()).map(|call| call.draft.id)
    }

    pub(in crate::client) fn demote_call(&mut self, bundle: BundleId) {
        if let Some(id) = self.call_in(bundle).map(|call| call.draft.id) {
            self.tell(CallEvent::Demoted { id });
        }
    }

    pub(super) fn advance(&mut self, now: Instant, call: &mut OwnCall, state: CallState) {
        // Nodes keep an expired one until they have counted its lifetime too.
        let is_unanswered =
            |call: &OwnCall| call.on_its_way().is_some() || call.state == Some(CallState::Expired);
        let was_unanswered = is_unanswered(call);
        (call.state, call.since) = (Some(state), now);
        // Its new stage replaces any label, which then comes again if it still holds.
        let expiry = call.timing.expiry.or_else(|| expiry_of(call, &self.readings(now)));
        call.timing.expiry = expiry.map(|expiry| expiry.with_told(Lateness::InTime));
        Self::plan_reminder(now, call);
        if was_unanswered && !is_unanswered(call) {
            self.release_call(call);
        }
        self.tell(CallEvent::Progress { id: call.draft.id, state, desk: call.desk });
    }

    pub(super) fn wake_calls(&mut self, now: Instant) -> Result<(), Error> {
        let readings = self.readings(now);
        let is_due = |call: &OwnCall| deadline(call, &readings).is_some_and(|at| at <= now);
        self.edit_calls(
            |call| call.state == Some(CallState::Saved) && is_due(call),
            |client, call| client.advance(now, call, CallState::NobodyYet),
        );
        let old = Vec::from_iter(self.calls.own.iter().filter(|(_, call)| is_due(call)).map(|(&row, _)| row));
        old.into_iter().try_for_each(|row| self.erase_call(row))
    }
}
