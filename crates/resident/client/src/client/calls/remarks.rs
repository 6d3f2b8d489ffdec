//! What dispatchers keep with a call besides its marks. A remark is sealed so that only they can read or make one.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_calls::{Call, DESKS_TIME};

use super::Client;
use super::retelling::Twins;
use super::table::{Kept, Shown, name_of};
use crate::wire::{self, Remark};
use crate::{CallEvent, CallId, Error, Storage};

pub(super) fn print_of(sealed: &[u8]) -> [u8; 8] {
    std::array::from_fn(|place| sealed.get(place).copied().unwrap_or(0))
}

impl<S: Storage> Client<S> {
    /// The same remark always has the same bytes. `None` once this dispatcher has been revoked.
    pub(super) fn seal_remark(&self, remark: &Remark) -> Option<Bytes> {
        Some(self.calls.roles.first()?.remark_key().seal_loose(&[], 0, &wire::encode(remark)))
    }

    pub(super) fn open_remark(&self, sealed: &[u8]) -> Option<Remark> {
        let plain = self.calls.roles.iter().find_map(|role| role.remark_key().open_loose(&[], 0, sealed))?;
        wire::decode(&plain).ok()
    }

    pub(super) fn has_remark(&self, call: &Call, remark: &Remark) -> bool {
        !call.replies.is_empty() && self.seal_remark(remark).is_some_and(|it| call.replies.contains(&it))
    }

    /// This app made it, and so need not read it. False if there is no room for it.
    pub(super) fn add_remark(&self, kept: &mut Kept, remark: &Remark) -> bool {
        let added = self.seal_remark(remark).filter(|sealed| kept.call.add_remark(sealed.clone()));
        kept.read.extend(added.as_deref().map(print_of));
        added.is_some()
    }

    /// Adds remarks to the call that has this word, with this dispatcher's name.
    pub(super) fn remark(
        &mut self,
        now: Instant,
        word: CallId,
        add: impl FnOnce(&Self, &mut Kept),
    ) -> Result<(), Error> {
        let mut kept = Kept { changed: now, ..self.kept(self.call_for(name_of(word), None)?)? };
        let before = kept.call.clone();
        add(self, &mut kept);
        self.own_name().inspect(|name| _ = self.add_remark(&mut kept, name));
        self.write_news(now, &kept, &before);
        self.tell_gateway_of(&kept);
        self.put_kept(&kept);
        Ok(())
    }

    /// Tells the names of its dispatchers who have left the plan.
    pub(super) fn read_dispatchers(&mut self, Kept { call, read, .. }: &mut Kept) {
        for sealed in &call.replies {
            if !read.contains(&print_of(sealed))
                && let Some(Remark::Dispatcher { by, name }) = self.open_remark(sealed)
                && self.dispatcher(by).is_none()
            {
                self.tell(CallEvent::FormerDispatcher { desk: self.any_dispatcher(by), name });
                read.insert(print_of(sealed));
            }
        }
    }

    /// One that is about a word waits until that is shown.
    pub(super) fn read_remarks(
        &mut self,
        now: Instant,
        kept: &mut Kept,
        twins: &[Twins],
    ) -> Result<(), Error> {
        let unread = kept.call.replies.iter().filter(|sealed| !kept.read.contains(&print_of(sealed)));
        let (mut has_replies, mut names) = (false, Vec::new());
        for (remark, print) in
            Vec::from_iter(unread.filter_map(|it| Some((self.open_remark(it)?, print_of(it)))))
        {
            match remark {
                Remark::Holds { word, unix_s } => {
                    let Some(call) = self.shown_as(word, twins)? else { continue };
                    if Duration::from_secs(self.reckoned_s(now).abs_diff(unix_s).into()) < DESKS_TIME {
                        self.tell(CallEvent::WithHolder { call });
                    }
                    kept.read.insert(print);
                }
                Remark::Caller { word, name } => {
                    let Some(Shown { caller, .. }) = self.shown_word(name_of(word))? else { continue };
                    names.push(CallEvent::Named { caller, word: Some(word), name });
                    kept.read.insert(print);
                }
                Remark::Did(deed) => _ = self.tell_deed(&deed, twins)?.then(|| kept.read.insert(print)),
                Remark::Dispatcher { .. } => {}
                Remark::Late | Remark::MayDate { .. } | Remark::Crossed { .. } => _ = kept.read.insert(print),
                Remark::Said(_)
                | Remark::Retold { .. }
                | Remark::Unsaid(_)
                | Remark::Expired(_)
                | Remark::Awaited(_)
                | Remark::Confirmed(_) => has_replies = true,
            }
        }
        if has_replies {
            self.show_replies(now, kept, twins, &[])?;
        }
        names.into_iter().for_each(|named| self.tell(named));
        Ok(())
    }

    /// The id under which this app has shown a word, if it has.
    pub(super) fn shown_as(&self, word: CallId, twins: &[Twins]) -> Result<Option<CallId>, Error> {
        for id in [word].into_iter().chain(twins.iter().find_map(|twins| twins.other_than(word))) {
            if self.shown_word(name_of(id))?.is_some() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}
