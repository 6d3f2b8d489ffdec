//! Calls that 0.3.0 showed. It kept no sealed copy, so this dispatcher seals one from what she was shown.
//!
//! For nodes that is a call like any other. It has the id and the secret of the first, which only a dispatcher may choose.
//! That release knew a word by its tag, so a desk that gets the caller's own copy knows it by another id. The two are *twins*.

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_calls::{Call, Marks};

use super::desk::Opened;
use super::table::{Cause, Shown, name_of};
use super::{Client, earlier_by};
use crate::seal::{Role, Ticket};
use crate::wire::{self, CallHeader, CallText, Fix, Retold, Written};
use crate::{CallId, Discard, Error, ShownCall, Storage};

/// It stands in the header, and says nothing.
const TICKET: Ticket = Ticket([0; 6]);
/// The history has not kept the true one.
pub(super) const RETOLD_NONCE: u32 = 0;
/// The history has its position on the grid.
pub(super) const RETOLD_FORM: u64 = CallText::EARLIER;

/// One word's two ids.
pub(super) struct Twins {
    pub by_nonce: CallId,
    pub by_tag: CallId,
}

impl Twins {
    pub fn other_than(&self, id: CallId) -> Option<CallId> {
        (id == self.by_tag).then_some(self.by_nonce).or((id == self.by_nonce).then_some(self.by_tag))
    }
}

fn unseal(role: &Role, whole: &[u8]) -> Option<Vec<u8>> {
    let header = CallHeader::Ticketed(TICKET).encode();
    let sealed = whole.strip_prefix(&header[..])?;
    role.retelling_key().open_loose(&header, 0, sealed)
}

impl<S: Storage> Client<S> {
    /// This dispatcher has shown the call, and has nothing that nodes or colleagues could take on.
    pub fn must_retell(&self, call: CallId) -> Result<bool, Error> {
        let Some(word) = self.kept_word(name_of(call))?.filter(|it| it.shown.is_some()) else {
            return Ok(false);
        };
        let words = self.kept(word.call)?.call.words;
        Ok(self.is_dispatcher() && words.get(&name_of(call)).is_none_or(|word| word.sealed.is_empty()))
    }

    pub fn retell(&mut self, now: Instant, shown: ShownCall) -> Result<(), Error> {
        let ShownCall { call, caller, name, position, gateway, words, age, is_walk_up, .. } = shown;
        let (whole, word) = self.word_at_desk(call)?;
        let (mailbox, secret, earlier) = (word.mailbox, word.secret.clone(), |time| earlier_by(time, age));
        let text = CallText {
            is_shared: false,
            form: RETOLD_FORM,
            nonce: RETOLD_NONCE,
            is_walk_up,
            need: None,
            has_waited: false,
            written: self.true_time(now).map_or(Written::Unknown, |unix| Written::whole(earlier(unix))),
            gateway: Some(gateway),
            name: Some(super::enrolment::cut_short(&name.unwrap_or_default()).to_owned()),
            position: position.map(Fix::on_grid),
            follows: None,
            signature: None,
            words,
        };
        let plain = [wire::encode(&Retold { call, mailbox, secret, caller }), text.encode()].concat();
        let sealed =
            self.calls.roles[0].retelling_key().seal_loose(&CallHeader::Ticketed(TICKET).encode(), 0, &plain);
        self.put_word(name_of(call), whole, Some(Shown { caller, sent: earlier(now), ..word }));
        self.join(now, whole, &self.part_with(now, call, sealed, Some(age)), Cause::Deed)?;
        self.note_call_of(mailbox, call)
    }

    /// The words that the first of these has by their nonces and the second by their tags.
    pub(super) fn twins(&self, later: &Call, earlier: &Call) -> Vec<Twins> {
        let sealings =
            later.words.iter().flat_map(|(&name, word)| word.sealed.iter().map(move |it| (name, it)));
        let twins = sealings.filter_map(|(name, whole)| {
            harbor_bundle::Call::name_by_tag(whole)
                .filter(|it| *it != name && earlier.words.contains_key(it))?;
            // A gateway could give any bytes the tag of a word that is closed.
            let (opened, mut tag) = (self.open_call(whole).ok()?, &whole[..]);
            CallHeader::take_call(&mut tag).ok()?;
            let by_nonce = CallId::of(opened.mailbox, &opened.text, tag);
            (name_of(by_nonce) == name).then(|| Twins { by_nonce, by_tag: CallId::starting(tag) })
        });
        twins.collect()
    }

    /// Signs for each twin the marks that the other has.
    pub(super) fn even_out_twins(&self, call: &mut Call) {
        for Twins { by_nonce, by_tag } in self.twins(call, call) {
            let (names, mut marks) = ([by_nonce, by_tag].map(name_of), Marks::default());
            names.iter().for_each(|name| marks.merge(&call.words[name].marks()));
            for name in names {
                (call.words[&name].marks() != marks).then(|| call.join(&self.signed(name, marks.clone())));
            }
        }
    }

    /// What such a copy says, for its caller. `None` for a call that she sealed herself.
    pub(super) fn retold_text(&self, whole: &[u8]) -> Option<Bytes> {
        let plain = self.calls.roles.iter().find_map(|role| unseal(role, whole))?;
        let mut rest = &plain[..];
        Retold::take(&mut rest).ok()?;
        Some(Bytes::copy_from_slice(rest))
    }

    /// `None` unless it is such a copy, under this one of the dispatchers' secrets.
    pub(super) fn open_retold(
        &self,
        (index, role): (usize, &Role),
        whole: &[u8],
    ) -> Result<Option<Opened>, Discard> {
        let Some(plain) = unseal(role, whole) else { return Ok(None) };
        let mut rest = &plain[..];
        let Retold { call, mailbox, secret, caller } = Retold::take(&mut rest)?;
        Ok(Some(Opened {
            id: call,
            role: index,
            secret,
            mailbox,
            ticket: TICKET,
            keyed: None,
            retold_caller: Some(caller),
            text: CallText::decode(rest, RETOLD_FORM)?,
        }))
    }
}
