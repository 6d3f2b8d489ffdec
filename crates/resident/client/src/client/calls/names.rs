//! The names that a call keeps among its remarks, for desks that don't know its caller or its former dispatchers.

use bytes::Bytes;
use harbor_bundle::{Instant, Mailbox, ResidentKey};
use harbor_calls::{Call, Initials};

use super::desk::Opened;
use super::table::{Cause, Kept, name_of};
use super::{Client, NAME};
use crate::wire::{Remark, ToCaller};
use crate::{CallId, Error, Storage};

impl<S: Storage> Client<S> {
    fn callers_names(&self, call: &Call) -> Vec<(CallId, String)> {
        let names = call.replies.iter().filter_map(|it| match self.open_remark(it)? {
            Remark::Caller { word, name } => Some((word, name)),
            _ => None,
        });
        names.collect()
    }

    /// A word's name, unless that has yet to come, and the answer that its caller is owed. The call gains a name that only
    /// this desk had. One from a backup is shown, but the call gets it only from her.
    pub(super) fn name_word(
        &mut self,
        call: &mut Call,
        opened: &Opened,
    ) -> Result<(Option<String>, ToCaller), Error> {
        let (known, answer) = self.identify_caller(opened)?;
        if opened.text.name.is_some() || opened.is_nameless() {
            return Ok((known, answer));
        }
        let mut kept = self.callers_names(call);
        kept.sort_by_key(|&(word, _)| word == opened.id);
        if known.is_none() || self.may_have_old_name(opened.mailbox)? {
            return Ok(kept
                .pop()
                .map_or((known, ToCaller::ShownUnnamed), |(_, name)| (Some(name), ToCaller::Shown)));
        }
        let new = known.clone().filter(|name| !name.is_empty() && kept.iter().all(|(_, it)| it != name));
        let remark = new.and_then(|name| self.seal_remark(&Remark::Caller { word: opened.id, name }));
        remark.into_iter().for_each(|it| _ = call.add_remark(it));
        Ok((known, answer))
    }

    /// For a call that was shown before its name came, or under an earlier release.
    pub(super) fn name_call(&mut self, call: &mut Call) -> Result<(), Error> {
        let is_ticketed = |it: &Bytes| it.first() == Some(&harbor_bundle::Call::TICKETED);
        for (name, word) in call.words.clone() {
            if word.sealed.iter().any(is_ticketed)
                && self.callers_names(call).is_empty()
                && self.shown_word(name)?.is_some()
                && let Some(opened) = self.open_word(name, &word).filter(|it| it.text.name.is_none())
            {
                self.name_word(call, &opened)?;
            }
        }
        Ok(())
    }

    /// A name that was awaited has come from this mailbox.
    pub(super) fn name_calls_from(&mut self, now: Instant, mailbox: Mailbox) -> Result<(), Error> {
        for word in self.words_from(mailbox)? {
            self.join(now, self.call_for(name_of(word.id), None)?, &Call::default(), Cause::Letter)?;
        }
        Ok(())
    }

    /// Only one who has a word's secret can say what name went ahead of it.
    pub(super) fn take_name(
        &mut self,
        now: Instant,
        word: CallId,
        name: &str,
        tag: [u8; 8],
    ) -> Result<(), Error> {
        let Kept { name: whole, mut call, .. } = self.kept(self.call_for(name_of(word), None)?)?;
        let mut sealings = call.words.get(&name_of(word)).into_iter().flat_map(|it| &it.sealed);
        let is_hers = sealings.any(|sealed| {
            self.open_call(sealed).is_ok_and(|it| {
                (it.id, it.secret.tag(NAME, name.as_bytes())) == (word, tag)
                    && it.text.name.is_none()
                    && !it.is_nameless()
            })
        });
        let is_wanted = is_hers && self.callers_names(&call).iter().all(|&(named, _)| named != word);
        match self.seal_remark(&Remark::Caller { word, name: name.into() }).filter(|_| is_wanted) {
            Some(remark) if call.add_remark(remark.clone()) => self.join(now, whole, &call, Cause::Deed),
            _ => Ok(()),
        }
    }

    pub(super) fn own_name(&self) -> Option<Remark> {
        let me = self.desks().iter().find(|desk| desk.key == self.card().key.0)?;
        Some(Remark::Dispatcher { by: self.initials(), name: me.name.clone() })
    }

    /// One whom the plan doesn't list goes by the start of her key.
    pub(super) fn any_dispatcher(&self, by: Initials) -> ResidentKey {
        self.dispatcher(by).unwrap_or(ResidentKey(std::array::from_fn(|at| by.get(at).copied().unwrap_or(0))))
    }
}
