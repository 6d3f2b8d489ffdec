//! Working a call: marks, and how they reach the caller and the other dispatchers.
//!
//! Dispatchers with one home are *colleagues*, and share every call. Other desks hear only of a call that has
//! *spread*, or may yet.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey};
use harbor_region::Desk;

use super::Client;
use super::unseen::ALARM_TIME;
use crate::seal::{Key, Secret, pair_secret};
use crate::state::{Chore, DeskCall, Marks, Table, initials};
use crate::wire::{self, CallHeader, ToCaller, ToDispatcher};
use crate::{CallEvent, CallId, Error, Mark, Purpose, Storage};

/// A caller who has not acknowledged a mark by then may have closed their app before the first answer came.
const CALLER_AWAY_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub(super) enum Audience<'a> {
    Colleagues,
    OtherDesks,
    /// By their places in the plan.
    Among(&'a [u8]),
    Only([u8; 32]),
}

/// Each direction has its own, apart from those of the two dispatchers' conversation.
pub(super) fn key_between(pair: &Secret, from: &ResidentKey) -> Key {
    Key::derive(pair, &[&b"to dispatcher"[..], &from.0].concat())
}

impl<S: Storage> Client<S> {
    /// Takes a call, closes it, or with [`Mark::New`] puts it back. It replaces every mark that has been reported.
    pub fn mark(&mut self, now: Instant, call: CallId, mark: Mark) -> Result<(), Error> {
        self.attend(now);
        self.change_marks(now, call, |marks, me, unix_s| marks.set(me, mark, unix_s))
    }

    /// Takes back this dispatcher's own mark, and leaves any that others made unawares of it.
    pub fn withdraw_mark(&mut self, now: Instant, call: CallId) -> Result<(), Error> {
        self.attend(now);
        self.change_marks(now, call, |marks, me, unix_s| marks.add(me, Mark::New, unix_s))
    }

    /// Takes a call that nobody has ever marked, and leaves any other as it is.
    pub fn take_if_unmarked(&mut self, now: Instant, call: CallId) -> Result<(), Error> {
        let is_unmarked = |record: DeskCall| record.caller.is_some() && record.marks.is_empty();
        match self.is_dispatcher() && self.stored_desk_call(call)?.is_some_and(is_unmarked) {
            true => self.mark(now, call, Mark::Taken),
            false => Ok(()),
        }
    }

    pub(super) fn version_at(&self, now: Instant) -> u32 {
        (self.fresh_stamp_ms(now, 0) / 1000).try_into().unwrap_or(u32::MAX)
    }

    pub(super) fn change_marks(
        &mut self,
        now: Instant,
        call: CallId,
        change: impl FnOnce(&mut Marks, [u8; 4], u32),
    ) -> Result<(), Error> {
        let mut record = self.shown_call(call)?;
        change(&mut record.marks, initials(&self.card().key), self.version_at(now));
        let is_put_back = self.mark_of(&record.marks) == Mark::New;
        self.stop_passing_on(call, &record)?;
        self.tell_marks(call, &record);
        let letter = self.send_marks_to_caller(now, call, &record);
        let word = ToDispatcher::Marks(call, record.marks.clone());
        self.tell_dispatchers(now, Audience::Colleagues, Kind::Emergency, &word);
        record.is_spread |= is_put_back;
        if record.is_spread {
            self.tell_dispatchers(now, Audience::OtherDesks, Kind::Emergency, &word);
        } else if let Some(letter) = letter {
            let earlier = self.calls.chores.get(&call).map(|&(due, _)| due);
            self.set_chore(call, earlier.unwrap_or(now + CALLER_AWAY_AFTER), Chore::Announce { letter });
        }
        self.records.put(Table::DeskCall, call.0, &record);
        if is_put_back { self.hand_over(now, call, &[]) } else { Ok(()) }
    }

    /// The node of a caller who has had no answer repeats the call, and that goes to other desks once this one is dark.
    pub(super) fn announce_if_unheard(
        &mut self,
        now: Instant,
        call: CallId,
        letter: u64,
    ) -> Result<(), Error> {
        if self.has_letter(letter)? { self.announce_marks(now, call) } else { Ok(()) }
    }

    /// A copy may be on its way to another desk, and get there when nobody here is left to say what became of the call.
    /// So its marks go to all desks, those so far too.
    pub(super) fn announce_marks(&mut self, now: Instant, call: CallId) -> Result<(), Error> {
        let mut record = self.shown_call(call)?;
        if !std::mem::replace(&mut record.is_spread, true) {
            if !record.marks.is_empty() {
                let word = ToDispatcher::Marks(call, record.marks.clone());
                self.tell_dispatchers(now, Audience::OtherDesks, Kind::Normal, &word);
            }
            self.records.put(Table::DeskCall, call.0, &record);
        }
        Ok(())
    }

    /// Colleagues take a caller's later words for new, unless they hear that these have reached whoever has the call.
    pub(super) fn tell_if_holder(
        &mut self,
        now: Instant,
        call: CallId,
        follows: Option<CallId>,
    ) -> Result<(), Error> {
        let Some(DeskCall { marks, .. }) =
            follows.map(|first| self.stored_desk_call(first)).transpose()?.flatten()
        else {
            return Ok(());
        };
        if self.mark_of(&marks) == Mark::Taken && self.holders(&marks).contains(&self.card().key) {
            self.tell_dispatchers(now, Audience::Colleagues, Kind::Emergency, &ToDispatcher::Holds(call));
        }
        Ok(())
    }

    pub(super) fn shown_call(&self, call: CallId) -> Result<DeskCall, Error> {
        let record =
            self.stored_desk_call(call)?.filter(|record| record.caller.is_some() && self.is_dispatcher());
        record.ok_or(Error::UnknownCall)
    }

    pub(super) fn is_colleague(&self, desk: &Desk) -> bool {
        let me = self.card().key.0;
        self.desks().iter().any(|mine| mine.key == me && mine.home == desk.home)
    }

    /// A take counts only while the plan lists its dispatcher. It is kept, as our plan may be the older one.
    pub(super) fn mark_of(&self, marks: &Marks) -> Mark {
        marks.mark_among(self.desks().iter().map(|desk| desk.key))
    }

    /// Those of them whom the plan lists.
    pub(super) fn holders(&self, marks: &Marks) -> Vec<ResidentKey> {
        let keys = || self.desks().iter().map(|desk| ResidentKey(desk.key));
        marks.holders().filter_map(|holder| keys().find(|key| initials(key) == holder)).collect()
    }

    pub(super) fn tell_marks(&mut self, call: CallId, DeskCall { marks, .. }: &DeskCall) {
        self.note_for_gateway(call);
        self.tell(CallEvent::Marked {
            call,
            mark: self.mark_of(marks),
            by: self.holders(marks),
            unix_s: marks.unix_s(),
        });
    }

    /// Returns the letter's row.
    pub(super) fn send_marks_to_caller(
        &mut self,
        now: Instant,
        call: CallId,
        record: &DeskCall,
    ) -> Option<u64> {
        let (to, secret) = record.caller.as_ref().filter(|_| !record.marks.is_empty())?;
        let word = ToCaller::Marks { home: self.card().home, call, marks: record.marks.clone() };
        let envelope = self.seal_to_caller(call, (*to, secret), Kind::Emergency, &word);
        Some(self.send_letter(now, envelope, secret, None))
    }

    pub(super) fn audience(&self, audience: Audience<'_>) -> Vec<(ResidentKey, Mailbox)> {
        let me = self.card().key.0;
        let desks = self.desks().iter().enumerate().filter(|&(index, desk)| {
            desk.key != me
                && match audience {
                    Audience::Colleagues => self.is_colleague(desk),
                    Audience::OtherDesks => !self.is_colleague(desk),
                    Audience::Among(places) => places.iter().any(|&place| usize::from(place) == index),
                    Audience::Only(key) => desk.key == key,
                }
        });
        desks.map(|(_, desk)| (ResidentKey(desk.key), Mailbox::of(desk))).collect()
    }

    /// Returns the letters' rows.
    pub(super) fn tell_dispatchers(
        &mut self,
        now: Instant,
        audience: Audience<'_>,
        kind: Kind,
        word: &ToDispatcher,
    ) -> Vec<u64> {
        let (twin, mut rows) = (self.under_other_id(word), Vec::new());
        let lifetime = match word {
            ToDispatcher::Seen(_) | ToDispatcher::Holds(_) | ToDispatcher::Unseen(_) => {
                Lifetime::at_least(ALARM_TIME)
            }
            // One who is away for longer than it lasts would come back to a call that is new for them.
            ToDispatcher::Marks(..) => Lifetime::at_least(super::caller::MEMORY),
            _ => Lifetime::DEFAULT,
        };
        let audience = self.audience(audience);
        for (word, &(key, to)) in
            [word].into_iter().chain(&twin).flat_map(|word| audience.iter().map(move |to| (word, to)))
        {
            let Some((sealed, pair)) = self.seal_to_dispatcher(&key, word) else { continue };
            self.stats.spend(Purpose::Dispatch, sealed.len());
            rows.push(self.send_letter(now, Envelope { to, kind, lifetime, sealed }, &pair, None));
        }
        rows
    }

    /// With the secret that the two share.
    pub(super) fn seal_to_dispatcher(
        &self,
        to: &ResidentKey,
        word: &ToDispatcher,
    ) -> Option<(Bytes, Secret)> {
        let (me, pair) = (self.card(), pair_secret(&self.identity, to)?);
        let header = CallHeader::ToDispatcher(me.mailbox().hint).encode();
        Some((key_between(&pair, &me.key).seal_loose(&header, 0, &wire::encode(word)), pair))
    }

    /// A shown call has proved to be at more than one desk. The others learn of it once, and of any marks so far.
    pub(super) fn spread(
        &mut self,
        now: Instant,
        call: CallId,
        is_new: bool,
        word: &ToDispatcher,
    ) -> Result<(), Error> {
        let mut record = self.shown_call(call)?;
        if is_new || !std::mem::replace(&mut record.is_spread, true) {
            self.tell_dispatchers(now, Audience::OtherDesks, Kind::Normal, word);
            if !record.marks.is_empty() {
                let word = ToDispatcher::Marks(call, record.marks.clone());
                self.tell_dispatchers(now, Audience::OtherDesks, Kind::Emergency, &word);
            }
            self.records.put(Table::DeskCall, call.0, &record);
        }
        Ok(())
    }
}
