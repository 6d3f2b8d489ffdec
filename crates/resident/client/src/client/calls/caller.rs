//! A resident's own calls: the press, the wait for an answer, and what they hear from the desk.

use std::time::Duration;

use harbor_bundle::app::{Submit, ToNode};
use harbor_bundle::{BundleId, Class, Instant, Kind, Mailbox, ResidentKey};

use super::{Arrived, Client, Stop, TO_CALLER};
use crate::seal::{Key, Print};
use crate::state::{OwnCall, Table};
use crate::wire::{self, ToCaller, Written};
use crate::{CallDraft, CallEvent, CallState, Discard, Draft, Error, Mark, Storage};

/// Longer than nearly every answer takes in a storm.
const NOBODY_YET_AFTER: Duration = Duration::from_secs(30);
/// A dispatcher's word is heard for this long after the call.
const MEMORY: Duration = Duration::from_secs(14 * 86_400);
/// A forged answer costs a decryption for each. Past this the oldest that is answered is forgotten.
const MOST_CALLS: usize = 1024;

pub(super) fn deadline(call: &OwnCall) -> Option<Instant> {
    let sealed = call.sealed.as_ref()?;
    Some(match call.state {
        Some(CallState::Saved) => call.since + NOBODY_YET_AFTER,
        Some(CallState::NobodyYet) => sealed.at + Draft::DEFAULT_LIFETIME,
        // One that no node has saved is sent however long that takes.
        None => return None,
        Some(_) => sealed.at + MEMORY,
    })
}

impl<S: Storage> Client<S> {
    /// Makes one call, with or without a node. Events tell what becomes of it.
    pub fn call(&mut self, now: Instant, mut draft: CallDraft) -> Result<(), Error> {
        if !self.can_call() {
            return Err(Error::NoDesk);
        }
        if draft.words.class != Class::Emergency || draft.words.packed.is_none() {
            return Err(Error::WordsTooLong);
        }
        if self.calls.own.len() >= MOST_CALLS {
            let is_over = |call: &OwnCall| call.sealed.is_some() && call.on_its_way().is_none();
            let (&row, _) =
                self.calls.own.iter().find(|(_, call)| is_over(call)).ok_or(Error::TooManyCalls)?;
            self.forget_call(row);
        }
        self.take_back_identity(now)?;
        draft.name = super::enrolment::cut_short(&draft.name).to_owned();
        let call = OwnCall {
            draft: draft.clone(),
            pressed: now,
            written: self.wall_unless_doubted(now),
            sealed: None,
            state: None,
            since: now,
            desk: None,
            mark_stamp: 0,
            replies: Vec::new(),
        };
        self.put_call(self.calls.own.last_key_value().map_or(0, |(row, _)| row + 1), call);
        self.tell(CallEvent::Queued { draft, at: now });
        self.ask_desk_for_calls();
        Ok(())
    }

    fn put_call(&mut self, row: u64, call: OwnCall) {
        self.records.put(Table::OwnCall, row, &call);
        self.calls.own.insert(row, call);
    }

    fn forget_call(&mut self, row: u64) {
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

    pub(super) fn ask_desk_for_calls(&mut self) {
        if self.calls.own.values().any(|call| call.sealed.is_none()) {
            self.tell_node(ToNode::AskDesk);
        }
    }

    pub(super) fn submit_call(&mut self, now: Instant, call: &OwnCall) {
        if let Some(sealed) = call.on_its_way() {
            // With no time of writing, the age is all that says how long it has waited.
            let since = if self.true_time(now).is_some() { sealed.at } else { call.pressed };
            let (envelope, age) = (sealed.envelope.clone(), (now - since).min(Draft::DEFAULT_LIFETIME / 2));
            let again = call.state.is_some();
            self.tell_node(ToNode::Submit(Submit {
                request: None,
                envelope,
                age,
                again,
                seen_at: None,
                train: None,
            }));
        }
    }

    pub(super) fn resubmit_calls(&mut self, now: Instant) {
        let own = std::mem::take(&mut self.calls.own);
        own.values().for_each(|call| self.submit_call(now, call));
        self.calls.own = own;
        self.ask_desk_for_calls();
    }

    pub(super) fn save_call(&mut self, now: Instant, bundle: BundleId) {
        let is_it = |call: &OwnCall| {
            call.state.is_none() && call.on_its_way().is_some_and(|it| it.envelope.id() == bundle)
        };
        self.edit_calls(is_it, |client, call| client.advance(now, call, CallState::Saved));
    }

    pub(in crate::client) fn demote_call(&mut self, bundle: BundleId) {
        let is_it = |call: &&OwnCall| call.on_its_way().is_some_and(|it| it.envelope.id() == bundle);
        if let Some(id) = self.calls.own.values().find(is_it).map(|call| call.draft.id) {
            self.tell(CallEvent::Demoted { id });
        }
    }

    fn advance(&mut self, now: Instant, call: &mut OwnCall, state: CallState) {
        let bundle = call.on_its_way().map(|sealed| sealed.envelope.id());
        (call.state, call.since) = (Some(state), now);
        if let Some(bundle) = bundle.filter(|_| call.on_its_way().is_none()) {
            self.tell_node(ToNode::Release(bundle));
        }
        self.tell(CallEvent::Progress { id: call.draft.id, state, desk: call.desk });
    }

    pub(super) fn wake_calls(&mut self, now: Instant) {
        let is_due = |call: &OwnCall| deadline(call).is_some_and(|at| at <= now);
        for (from, to) in
            [(CallState::Saved, CallState::NobodyYet), (CallState::NobodyYet, CallState::Expired)]
        {
            self.edit_calls(
                |call| call.state == Some(from) && is_due(call),
                |client, call| client.advance(now, call, to),
            );
        }
        let old = Vec::from_iter(self.calls.own.iter().filter(|(_, call)| is_due(call)).map(|(&row, _)| row));
        old.into_iter().for_each(|row| self.forget_call(row));
    }

    pub(super) fn receive_from_desk(&mut self, arrived: Arrived<'_>) -> Result<(), Stop> {
        let mut sealed = self.calls.own.values().rev().filter_map(|call| call.sealed.as_ref());
        let opened = sealed.find_map(|it| {
            let plain =
                Key::derive(&it.secret, TO_CALLER).open_loose(arrived.header, it.call.0, arrived.sealed)?;
            Some((it.call, it.secret.clone(), it.call_key, plain))
        });
        let (id, secret, call_key, plain) = opened.ok_or(Discard::Unopened)?;
        let (hint, word): ([u8; 2], ToCaller) = wire::decode(&plain)?;
        if let ToCaller::Reply { words, .. } = &word {
            super::await_model(words)?;
        }
        let (now, hint) = (arrived.now, u16::from_be_bytes(hint));
        let listed = self.desks().iter().find(|desk| Mailbox::of(desk).hint == hint);
        let (desk, listed) = (listed.map(|desk| ResidentKey(desk.key)), listed.map(Mailbox::of));
        match word {
            ToCaller::Shown => {}
            ToCaller::ShownUnnamed => self.enrol_with(listed, Kind::UrgentReceipt)?,
            ToCaller::ShownAndGranted(grant) => self.take_grant(call_key, grant)?,
            ToCaller::Marked { home, .. } | ToCaller::Reply { home, .. } => {
                self.acknowledge(arrived, Mailbox { home, hint }, &secret)
            }
        }
        let is_it = |call: &OwnCall| call.sealed.as_ref().is_some_and(|it| it.call == id);
        self.edit_calls(is_it, |client, call| {
            if call.on_its_way().is_some() || call.state == Some(CallState::Expired) {
                call.desk = desk;
                client.advance(now, call, CallState::Shown);
            }
            match &word {
                &ToCaller::Marked { mark, stamp, .. } if stamp > call.mark_stamp => {
                    (call.mark_stamp, call.desk) = (stamp, desk);
                    let state = match mark {
                        Mark::New => CallState::Shown,
                        Mark::Taken => CallState::Taken,
                        Mark::Closed => CallState::Closed,
                    };
                    client.advance(now, call, state);
                }
                ToCaller::Reply { written, words, .. } if !call.replies.contains(&Print::of(arrived.tag)) => {
                    call.replies.push(Print::of(arrived.tag));
                    let written = Written::take(&mut &written[..]).unwrap_or(Written::Unknown);
                    let age = written.age(client.true_time(now), arrived.delivery.age);
                    client.tell(CallEvent::Reply {
                        id: call.draft.id,
                        desk,
                        words: wire::words_of(words.clone()),
                        age,
                    });
                }
                _ => {}
            }
        });
        Ok(())
    }
}
