//! Giving a caller back the calls that her app has forgotten, as after a restore.
//!
//! Her app asks when it enrols anew, or hears of a call that it doesn't know. Desks then return each as she sealed it,
//! or as they have retold it.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox};

use super::caller::MEMORY;
use super::retelling::{RETOLD_FORM, RETOLD_NONCE};
use super::sealing::unseal;
use super::{CALL, Client, Stop};
use crate::seal::{Key, Secret};
use crate::state::{CallCopy, ERASED_ROW, OwnCall, Pursuit, SealedCall, Table, WITHHELD_ROW};
use crate::wire::{CallHeader, CallText, ReturnAddress, ToCaller};
use crate::{CallDraft, CallEvent, CallId, Discard, Error, Mark, MessageId, Storage};

/// Desks return only a mailbox's latest few.
const MOST_ERASED: usize = 1024;

impl<S: Storage> Client<S> {
    /// An app that enrols anew may have lost what it had heard of its calls, or with `has_forgotten` those too.
    pub(super) fn repeat_marks(
        &mut self,
        now: Instant,
        to: Mailbox,
        has_forgotten: bool,
    ) -> Result<(), Error> {
        for call in self.calls_of(to)? {
            let (CallCopy { sent, sealed, .. }, record) =
                (self.records.get(Table::CallCopy, call.0)?, self.shown_call(call)?);
            let Some((_, secret)) = record.caller.as_ref().filter(|_| now - sent < MEMORY) else { continue };
            if !has_forgotten {
                self.send_marks_to_caller(now, call, &record);
                continue;
            }
            // It is in whole minutes, so that an app which asks again soon gets no second letter.
            let (home, age_min) = (self.card().home, ((now - sent).as_secs() / 60) as u32);
            let retold = self.retold_text(&sealed);
            let word = ToCaller::Yours { home, call, marks: record.marks.clone(), sealed, age_min, retold };
            let mut envelope = self.seal_to_caller(call, (to, secret), Kind::Emergency, &word);
            if self.mark_of(&record.marks) == Mark::Closed || !envelope.is_within_limits() {
                envelope.kind = Kind::Normal;
            }
            self.send_letter(now, envelope, secret, None);
        }
        Ok(())
    }

    /// A call that is waiting in a backup may have gone since, and then comes back as the line that it has.
    pub(super) fn note_withheld(&mut self) -> Result<(), Error> {
        let mut withheld: Vec<(CallId, MessageId)> =
            self.records.get_or_default(Table::Dispatch, WITHHELD_ROW)?;
        let (me, before) = (self.card().mailbox(), withheld.len());
        for OwnCall { draft, pursuit, .. } in self.calls.own.values().filter(|call| call.state.is_none()) {
            let nonces = pursuit.nonce.into_iter().chain([RETOLD_NONCE]);
            withheld.extend(nonces.map(|nonce| (CallId::hashed(me, nonce, &draft.words), draft.id)));
        }
        if withheld.len() > before {
            self.records.put(
                Table::Dispatch,
                WITHHELD_ROW,
                &&withheld[withheld.len().saturating_sub(MOST_ERASED)..],
            );
        }
        Ok(())
    }

    /// So that no desk brings it back.
    pub(super) fn note_erased(&mut self, call: &OwnCall) -> Result<(), Error> {
        let mut erased: Vec<CallId> = self.records.get_or_default(Table::Dispatch, ERASED_ROW)?;
        erased.extend(call.sealed.iter().chain(&call.pursuit.earlier).flat_map(SealedCall::ids));
        self.records.put(Table::Dispatch, ERASED_ROW, &&erased[erased.len().saturating_sub(MOST_ERASED)..]);
        Ok(())
    }

    pub(super) fn has_forgotten(&self, id: CallId) -> Result<bool, Error> {
        let erased = || self.records.get_or_default::<Vec<CallId>>(Table::Dispatch, ERASED_ROW);
        Ok(!self.calls.own.values().any(|call| call.is_known_as(id)) && !erased()?.contains(&id))
    }

    /// Makes it one of this app's own again, which awaits its first answer.
    pub(super) fn recall_call(
        &mut self,
        now: Instant,
        (id, secret, desk): (CallId, &Secret, Mailbox),
        whole: &Bytes,
        retold: Option<&[u8]>,
        counted: Duration,
    ) -> Result<(), Stop> {
        let mut sealed = &whole[..];
        let is_keyed = matches!(CallHeader::take_call(&mut sealed)?, CallHeader::Keyed(_));
        let header = &whole[..whole.len() - sealed.len()];
        let retold_plain = retold.map(|text| (text.to_vec(), RETOLD_FORM));
        let plain = retold_plain.or_else(|| unseal(&Key::derive(secret, CALL), header, sealed));
        let (plain, form) = plain.ok_or(Discard::Unopened)?;
        let mut rest = &plain[..];
        is_keyed.then(|| ReturnAddress::take(&mut rest)).transpose()?;
        let text = CallText::decode(rest, form)?;
        super::await_model(text.words.packed())?;
        let at = Instant::ZERO + (now - Instant::ZERO).saturating_sub(counted);
        let envelope =
            Envelope { to: desk, kind: Kind::Emergency, lifetime: Lifetime::DEFAULT, sealed: whole.clone() };
        let call_key = self.call_key().unwrap_or_default();
        let (by_tag, sealed) = (
            CallId::starting(sealed),
            SealedCall { call: id, secret: secret.clone(), call_key, envelope, at },
        );
        // A desk that showed it under an earlier release has given it back already, by its tag.
        if !self.has_forgotten(by_tag)? {
            let mut sealed = Some(sealed);
            self.edit_calls(|it| it.is_known_as(by_tag), |_, it| it.pursuit.earlier.extend(sealed.take()));
            return Ok(());
        }
        let first = text.follows.and_then(|first| self.calls.own.values().find(|it| it.is_known_as(first)));
        let is_named = text.name.as_ref().map_or(!is_keyed, |name| !name.is_empty());
        let gateway = self.node(text.gateway.unwrap_or(self.card().home));
        let withheld: Vec<(CallId, MessageId)> =
            self.records.get_or_default(Table::Dispatch, WITHHELD_ROW)?;
        // A retold copy has lost its nonce, and is known by its words. Only one can take a line's place.
        let sought = retold.map_or(id, |_| CallId::hashed(self.card().mailbox(), RETOLD_NONCE, &text.words));
        let is_free = |label| self.calls.own.values().all(|call| call.draft.id != label);
        let line = withheld.iter().find(|it| it.0 == sought && (retold.is_none() || is_free(it.1)));
        let draft = CallDraft {
            id: line.map_or(MessageId(id.0), |it| it.1),
            words: text.words,
            name: text.name.unwrap_or_default(),
            position: text.position.and_then(|fix| fix.spot(self.origin(), gateway)),
            follows: first.map(|first| first.draft.id),
        };
        self.add_call(OwnCall {
            draft: draft.clone(),
            pressed: at,
            written: None,
            sealed: Some(sealed),
            state: None,
            since: now,
            desk: None,
            mark_stamp: 0,
            replies: Vec::new(),
            // With no nonce it is never sealed anew, which would need the name that went ahead.
            pursuit: Pursuit::default(),
        });
        self.tell(CallEvent::Recalled {
            draft,
            is_named,
            age: text.written.age(self.true_time(now), counted),
        });
        Ok(())
    }
}

impl OwnCall {
    pub(super) fn is_known_as(&self, id: CallId) -> bool {
        self.sealed.iter().chain(&self.pursuit.earlier).flat_map(SealedCall::ids).any(|it| it == id)
    }
}
