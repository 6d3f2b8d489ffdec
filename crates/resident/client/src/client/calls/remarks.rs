//! What dispatchers keep with a call besides its marks. A remark is sealed so that only they can read or make one.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_calls::{Call, DESKS_TIME, MOST_REPLIES};

use super::Client;
use super::retelling::Twins;
use super::table::{Kept, name_of};
use crate::wire::{self, Remark, Reply};
use crate::{CallEvent, CallId, Error, Storage};

pub(super) fn print_of(sealed: &[u8]) -> [u8; 8] {
    sealed.first_chunk().copied().unwrap_or_default()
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

    /// This app made it, and so need not read it.
    pub(super) fn add_remark(&self, kept: &mut Kept, remark: &Remark) {
        if let Some(sealed) = self.seal_remark(remark).filter(|_| kept.call.replies.len() < MOST_REPLIES) {
            kept.read.insert(print_of(&sealed));
            kept.call.replies.insert(sealed);
        }
    }

    /// Adds it to the call that has this word.
    pub(super) fn remark(&mut self, now: Instant, word: CallId, remark: &Remark) -> Result<(), Error> {
        let mut kept = Kept { changed: now, ..self.kept(self.call_for(name_of(word), None)?)? };
        self.add_remark(&mut kept, remark);
        self.tell_gateway_of(&kept);
        self.put_kept(&kept);
        Ok(())
    }

    /// One that is about a word waits until that is shown.
    pub(super) fn read_remarks(
        &mut self,
        now: Instant,
        kept: &mut Kept,
        twins: &[Twins],
    ) -> Result<(), Error> {
        let unread = kept.call.replies.iter().filter(|sealed| !kept.read.contains(&print_of(sealed)));
        let mut remarks = Vec::from_iter(unread.filter_map(|it| Some((self.open_remark(it)?, print_of(it)))));
        remarks.sort();
        for (mut remark, print) in remarks {
            if let Remark::Said(Reply { word, .. }) | Remark::Holds { word, .. } = &mut remark
                && let Some(twin) = twins.iter().find_map(|twins| twins.other_than(*word))
                && self.shown_word(name_of(*word))?.is_none()
            {
                *word = twin;
            }
            match remark {
                Remark::Said(Reply { word, .. }) | Remark::Holds { word, .. }
                    if self.shown_word(name_of(word))?.is_none() =>
                {
                    continue;
                }
                Remark::Said(Reply { ref words, .. }) if super::await_model(words).is_err() => continue,
                Remark::Said(Reply { word, by, words, .. }) => {
                    let (by, words) = (self.dispatcher(by), wire::words_of(words));
                    self.tell(CallEvent::Replied { call: word, by, words, label: None })
                }
                Remark::Holds { word, unix_s }
                    if Duration::from_secs(self.reckoned_s(now).abs_diff(unix_s).into()) < DESKS_TIME =>
                {
                    self.tell(CallEvent::WithHolder { call: word })
                }
                Remark::Holds { .. } | Remark::Unsaid(_) | Remark::Late => {}
            }
            kept.read.insert(print);
        }
        Ok(())
    }

    /// The replies in the calls that have these words, but for those that were cancelled. The oldest comes first.
    pub(super) fn replies_beside(&self, words: impl Iterator<Item = CallId>) -> Result<Vec<Reply>, Error> {
        let names = words.map(|word| self.call_for(name_of(word), None));
        let mut remarks = BTreeSet::new();
        for name in names.collect::<Result<BTreeSet<_>, _>>()? {
            remarks.extend(self.kept(name)?.call.replies.iter().filter_map(|it| self.open_remark(it)));
        }
        let standing = remarks.iter().filter_map(|remark| match remark {
            Remark::Said(reply) if !remarks.contains(&Remark::Unsaid(reply.nonce)) => Some(reply.clone()),
            _ => None,
        });
        Ok(standing.collect())
    }
}
