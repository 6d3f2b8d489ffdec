//! Working a call: marks and replies, and how they reach the caller and the other dispatchers.
//!
//! Dispatchers with one home are *colleagues*, and share every call. Other desks hear only of a call that has
//! *spread*, as no other can be at two desks.

use std::time::Duration;

use harbor_bundle::{Class, Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey};
use harbor_region::Desk;

use super::desk::Way;
use super::{Arrived, Client, Stop};
use crate::seal::{Key, Print, Secret, pair_secret};
use crate::state::{DeskCall, Marks, Table, initials};
use crate::wire::{self, CallHeader, ToCaller, ToDispatcher, Written};
use crate::{Body, CallEvent, CallId, Discard, Error, Mark, MessageId, Purpose, Storage};

/// Each direction has its own, apart from those of the two dispatchers' conversation.
fn key_between(pair: &Secret, from: &ResidentKey) -> Key {
    Key::derive(pair, &[&b"to dispatcher"[..], &from.0].concat())
}

impl<S: Storage> Client<S> {
    /// Takes a call, closes it, or with [`Mark::New`] puts it back. It replaces every mark that has been reported.
    pub fn mark(&mut self, now: Instant, call: CallId, mark: Mark) -> Result<(), Error> {
        self.attend()?;
        let mut record = self.shown_call(call)?;
        let unix_s = (self.fresh_stamp_ms(now, 0) / 1000).try_into().unwrap_or(u32::MAX);
        record.marks.set(initials(&self.card().key), mark, unix_s);
        self.tell_marks(call, &record);
        self.send_mark_to_caller(now, call, &record);
        let word = ToDispatcher::Marks(call, record.marks.clone());
        self.tell_colleagues(now, &word);
        if record.is_spread {
            self.tell_other_desks(now, Kind::Emergency, &word);
        }
        self.records.put(Table::DeskCall, call.0, &record);
        Ok(())
    }

    /// Writes to a call's caller, as an emergency. `label` comes back in events.
    pub fn reply(&mut self, now: Instant, call: CallId, label: MessageId, words: Body) -> Result<(), Error> {
        let packed =
            words.packed.clone().filter(|_| words.class == Class::Emergency).ok_or(Error::WordsTooLong)?;
        let Some((to, secret)) = self.shown_call(call)?.caller else { return Err(Error::UnknownCall) };
        self.attend()?;
        let nonce = u32::from_be_bytes(self.random.draw().tag(b"nonce", &[]));
        let written = self.true_time(now).map_or(Written::Unknown, Written::second).encode().into();
        let word = ToCaller::Reply { home: self.card().home, nonce, written, words: packed.clone() };
        let envelope = self.seal_to_caller(call, (to, &secret), Kind::Emergency, &word);
        self.send_letter(now, envelope, &secret, Some(label));
        self.tell_colleagues(now, &ToDispatcher::Replied { call, nonce, words: packed });
        self.tell(CallEvent::Replied { call, by: self.card().key, words, label: Some(label) });
        Ok(())
    }

    fn shown_call(&self, call: CallId) -> Result<DeskCall, Error> {
        let record =
            self.stored_desk_call(call)?.filter(|record| record.caller.is_some() && self.is_dispatcher());
        record.ok_or(Error::UnknownCall)
    }

    pub(super) fn is_colleague(&self, desk: &Desk) -> bool {
        let me = self.card().key.0;
        self.desks().iter().any(|mine| mine.key == me && mine.home == desk.home)
    }

    pub(super) fn tell_marks(&mut self, call: CallId, record: &DeskCall) {
        let keys = || self.desks().iter().map(|desk| ResidentKey(desk.key));
        let by =
            record.marks.holders().filter_map(|holder| keys().find(|key| initials(key) == holder)).collect();
        self.tell(CallEvent::Marked { call, mark: record.marks.mark(), by });
    }

    fn send_mark_to_caller(&mut self, now: Instant, call: CallId, record: &DeskCall) {
        if let Some((to, secret)) = &record.caller {
            let (mark, stamp) = (record.marks.mark(), record.marks.stamp());
            let word = ToCaller::Marked { home: self.card().home, mark, stamp };
            let envelope = self.seal_to_caller(call, (*to, secret), Kind::Emergency, &word);
            self.send_letter(now, envelope, secret, None);
        }
    }

    pub(super) fn tell_colleagues(&mut self, now: Instant, word: &ToDispatcher) {
        self.tell_dispatchers(now, true, Kind::Emergency, word);
    }

    fn tell_other_desks(&mut self, now: Instant, kind: Kind, word: &ToDispatcher) {
        self.tell_dispatchers(now, false, kind, word);
    }

    fn tell_dispatchers(&mut self, now: Instant, are_colleagues: bool, kind: Kind, word: &ToDispatcher) {
        let (me, plain) = (self.card(), wire::encode(word));
        let header = CallHeader::ToDispatcher(me.mailbox().hint).encode();
        let desks = self
            .desks()
            .iter()
            .filter(|desk| desk.key != me.key.0 && self.is_colleague(desk) == are_colleagues);
        for (key, to) in Vec::from_iter(desks.map(|desk| (ResidentKey(desk.key), Mailbox::of(desk)))) {
            let Some(pair) = pair_secret(&self.identity, &key) else { continue };
            let sealed = key_between(&pair, &me.key).seal_loose(&header, 0, &plain);
            self.stats.spend(Purpose::Dispatch, sealed.len());
            self.send_letter(now, Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed }, &pair, None);
        }
    }

    /// A shown call has proved to be at more than one desk. The others learn of it once, and of any marks so far.
    pub(super) fn spread(&mut self, now: Instant, call: CallId, is_new: bool) -> Result<(), Error> {
        let mut record = self.shown_call(call)?;
        if is_new || !std::mem::replace(&mut record.is_spread, true) {
            self.tell_other_desks(now, Kind::Normal, &ToDispatcher::Has(call));
            if !record.marks.is_empty() {
                self.tell_other_desks(now, Kind::Emergency, &ToDispatcher::Marks(call, record.marks.clone()));
            }
            self.records.put(Table::DeskCall, call.0, &record);
        }
        Ok(())
    }

    /// Only a dispatcher whom the present plan lists is heard.
    pub(super) fn receive_from_dispatcher(&mut self, arrived: Arrived<'_>, hint: u16) -> Result<(), Stop> {
        let mut senders =
            self.desks().iter().filter(|desk| self.is_dispatcher() && Mailbox::of(desk).hint == hint);
        let opened = senders.find_map(|desk| {
            let pair = pair_secret(&self.identity, &ResidentKey(desk.key))?;
            let plain =
                key_between(&pair, &ResidentKey(desk.key)).open_loose(arrived.header, 0, arrived.sealed)?;
            Some((desk.clone(), pair, plain))
        });
        let (desk, pair, plain) = opened.ok_or(Discard::Unopened)?;
        match wire::decode(&plain)? {
            ToDispatcher::Call { sealed, age_s, is_spread, may_be_elsewhere } => {
                let age = Duration::from_secs(age_s.into()) + arrived.delivery.age;
                self.receive_shared_call(arrived, &sealed, Way { age, is_spread, may_be_elsewhere })?;
            }
            ToDispatcher::Has(call) => self.hear_of(arrived.now, &desk, call, &Marks::default())?,
            ToDispatcher::Marks(call, marks) => self.hear_of(arrived.now, &desk, call, &marks)?,
            ToDispatcher::Replied { call, words, .. } => {
                super::await_model(&words)?;
                // Its sender repeats it until the call has come.
                let record = self.stored_desk_call(call)?.filter(|record| record.caller.is_some());
                let mut record = record.ok_or(Discard::Stale)?;
                if !record.replies.contains(&Print::of(arrived.tag)) {
                    record.replies.push(Print::of(arrived.tag));
                    self.records.put(Table::DeskCall, call.0, &record);
                    let (by, words) = (ResidentKey(desk.key), wire::words_of(words));
                    self.tell(CallEvent::Replied { call, by, words, label: None });
                    self.attend()?;
                }
            }
        }
        self.acknowledge(arrived, Mailbox::of(&desk), &pair);
        Ok(())
    }

    fn hear_of(&mut self, now: Instant, from: &Desk, call: CallId, marks: &Marks) -> Result<(), Stop> {
        let mut record = self.desk_call(call)?;
        let (is_shown, is_far, before) =
            (record.caller.is_some(), !self.is_colleague(from), record.marks.clone());
        if is_far && record.elsewhere.is_none() {
            record.elsewhere = Some(ResidentKey(from.key));
            if is_shown {
                self.tell(CallEvent::Elsewhere { call, desk: ResidentKey(from.key) });
            }
        }
        record.marks.merge(marks);
        match is_far {
            true => self.stop_passing_on(call, &record, from)?,
            false if record.marks != before => self.attend()?,
            false => {}
        }
        if is_shown && record.marks != before {
            self.tell_marks(call, &record);
            // Each side has told the caller only its own half.
            let me = initials(&self.card().key);
            if record.marks.holders().any(|holder| holder == me) {
                self.send_mark_to_caller(now, call, &record);
            }
        }
        record.is_spread |= is_far && !is_shown;
        self.records.put(Table::DeskCall, call.0, &record);
        if is_far && is_shown {
            self.spread(now, call, false)?;
        }
        Ok(())
    }
}
