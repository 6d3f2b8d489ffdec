//! Giving a caller back the calls that her app has forgotten, as after a restore.
//!
//! Her app asks when it enrols anew, or hears of a call that it doesn't know. Desks then return each as she sealed it,
//! or as they have retold it, and the replies that it has had.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox};

use super::caller::MEMORY;
use super::replying::MOST_LISTED;
use super::retelling::{RETOLD_FORM, RETOLD_NONCE};
use super::sealing::unseal;
use super::table::{Shown, name_of};
use super::{CALL, Client, Stop, earlier_by};
use crate::seal::{Key, Secret};
use crate::state::{ERASED_ROW, OwnCall, Pursuit, RESTORED_ROW, SealedCall, Table, Timing, WITHHELD_ROW};
use crate::wire::{CallHeader, CallText, ReturnAddress, ToCaller};
use crate::{CallDraft, CallEvent, CallId, Discard, Error, Mark, MessageId, Storage};

/// Desks return only a mailbox's latest few.
const MOST_ERASED: usize = 1024;
/// As many as fit an emergency beside a ticket and the longest name.
const MOST_KEYS: usize = 8;

impl<S: Storage> Client<S> {
    /// An app that enrols anew may have lost what it had heard of its calls, or with `has_forgotten` those too.
    pub(super) fn repeat_marks(
        &mut self,
        now: Instant,
        to: Mailbox,
        has_forgotten: bool,
    ) -> Result<(), Error> {
        // Wall clocks alone can't make an open call too old for its caller to hear of.
        let counted = self.readings(now).counted;
        let age = |word: &Shown| if word.told.mark == Mark::Closed { now } else { counted } - word.sent;
        let mut words = self.whole_calls_from(to)?;
        words.retain(|word| age(word) < MEMORY);
        if !has_forgotten {
            words.iter().for_each(|word| self.send_marks_to_caller(now, word));
            return Ok(());
        }
        let is_open = words.iter().any(|word| word.told.mark != Mark::Closed);
        let (home, kind) = (self.card().home, if is_open { Kind::Emergency } else { Kind::Normal });
        for word in &words {
            let Some(sealed) = self.sealing_of(word)? else { continue };
            // It is in whole minutes, so that an app which asks again soon gets no second letter.
            let (age_min, retold) = (((now - word.sent).as_secs() / 60) as u32, self.retold_text(&sealed));
            let yours = ToCaller::Yours {
                home,
                call: word.id,
                marks: word.told.marks.clone(),
                sealed,
                age_min,
                retold,
            };
            self.write_to_caller(now, word, kind, &yours, None);
        }
        let (mut replies, mut after) = (self.replies_beside(words.iter().map(|word| word.id))?, Vec::new());
        for reply in replies.split_off(replies.len().saturating_sub(MOST_LISTED)) {
            let Some(word) = words.iter().find(|word| word.id == reply.word) else { continue };
            // Two apps may share a mailbox.
            let hers = after.iter().filter(|&&(other, _)| self.are_one_caller(other, word));
            let (nonce, listed) = (reply.nonce, hers.map(|&(_, nonce)| nonce).collect());
            self.write_to_caller(now, word, kind, &ToCaller::SaidBefore { home, reply, after: listed }, None);
            after.push((word, nonce));
        }
        Ok(())
    }

    /// Its latest words, with every other word of their calls. The oldest comes first.
    fn whole_calls_from(&self, mailbox: Mailbox) -> Result<Vec<Shown>, Error> {
        let (mut calls, mut words) = (BTreeSet::new(), Vec::new());
        for latest in self.words_from(mailbox)? {
            let call = self.call_for(name_of(latest.id), None)?;
            for word in self.kept(call)?.call.words.into_keys().filter(|_| !calls.contains(&call)) {
                words.extend(self.shown_word(word)?.filter(|it| it.mailbox == mailbox));
            }
            calls.insert(call);
        }
        words.sort_by_key(|word| word.sent);
        Ok(words)
    }

    /// The keys for calls of this mailbox's latest words, but for this role's. A backup may be older than any of them.
    pub(super) fn other_keys_of(&self, mailbox: Mailbox, role: usize) -> Result<Vec<[u8; 32]>, Error> {
        let mut keys = Vec::new();
        for word in self.words_from(mailbox)?.iter().rev() {
            let opened = self.sealing_of(word)?.and_then(|sealed| self.open_call(&sealed).ok());
            let key = opened.filter(|it| it.role != role).map(|it| self.calls.roles[it.role].call_key());
            keys.extend(key.filter(|key| !keys.contains(key) && keys.len() < MOST_KEYS));
        }
        Ok(keys)
    }

    /// The one that is under the secret with which it was shown.
    pub(super) fn sealing_of(&self, shown: &Shown) -> Result<Option<Bytes>, Error> {
        let (name, print) = (name_of(shown.id), |secret: &Secret| -> [u8; 16] { secret.tag(b"print", &[]) });
        let word = self.kept(self.call_for(name, None)?)?.call.words.remove(&name).unwrap_or_default();
        let is_it =
            |sealed: &Bytes| self.open_call(sealed).is_ok_and(|it| print(&it.secret) == print(&shown.secret));
        Ok(word.sealed.into_iter().find(is_it))
    }

    pub(super) fn note_forgetting(&mut self) {
        self.records.put(Table::Dispatch, RESTORED_ROW, &None::<Instant>);
    }

    /// A restored app's clock may be anywhere, so the time for which a call stays open counts from its first call since.
    pub(super) fn may_have_forgotten_calls(&mut self, now: Instant) -> Result<bool, Error> {
        let counted = self.readings(now).counted;
        let since: Option<Option<Instant>> = self.records.find(Table::Dispatch, RESTORED_ROW)?;
        if since == Some(None) {
            self.records.put(Table::Dispatch, RESTORED_ROW, &Some(counted));
        }
        Ok(since.is_some_and(|since| counted - since.unwrap_or(counted) < Lifetime::DEFAULT.duration()))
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
        Ok(!self.is_own_call(id) && !erased()?.contains(&id))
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
        let at = earlier_by(now, counted);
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
        let age = text.age(self.true_time(now), counted);
        let draft = CallDraft {
            id: line.map_or(MessageId(id.0), |it| it.1),
            words: text.words,
            name: text.name.unwrap_or_default(),
            position: text.position.and_then(|fix| fix.spot(self.origin(), gateway)),
            follows: first.map(|first| first.draft.id),
        };
        self.add_call(OwnCall {
            is_signed: text.signature.is_some(),
            need: text.need,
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
            timing: Timing::default(),
        });
        self.tell(CallEvent::Recalled { draft, need: text.need, is_named, age });
        Ok(())
    }
}

impl OwnCall {
    pub(super) fn is_known_as(&self, id: CallId) -> bool {
        self.sealed.iter().chain(&self.pursuit.earlier).flat_map(SealedCall::ids).any(|it| it == id)
    }
}
