//! A call's replies as every desk reads them: each once, in order, with its date and its fate. All of that is a function of
//! the call's remarks, so it is the same in whatever order those came.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::Call;

use super::Client;
use super::remarks::print_of;
use super::replies::pos_of;
use super::retelling::Twins;
use super::table::{Kept, name_of};
use crate::wire::{self, Remark, Reply};
use crate::{CallEvent, CallId, Error, Fate, ShownReply, Storage};

/// All that a call says of one reply.
pub(super) struct Entry {
    pub reply: Reply,
    pub is_retold: bool,
    /// The nonce that its caller knows it by, if anybody has kept that.
    pub sent_as: Option<[u8; 4]>,
    fate: Fate,
    /// Of the remarks that have its words, and of those that give its fate.
    prints: Vec<[u8; 8]>,
    fate_prints: Vec<[u8; 8]>,
}

impl Entry {
    pub fn has_line(&self, kept: &Kept) -> bool {
        self.prints.iter().any(|print| kept.read.contains(print))
    }

    /// A desk that retells a letter knows only when it came, so a retold reply's rank just settles ties.
    fn order(&self) -> (u32, &Reply) {
        (if self.is_retold { self.reply.unix_s } else { u32::MAX }, &self.reply)
    }

    fn goes_by(&self, nonce: [u8; 4]) -> bool {
        self.reply.nonce == nonce || self.sent_as == Some(nonce)
    }
}

impl<S: Storage> Client<S> {
    /// The oldest comes first.
    pub(super) fn thread_of(&self, call: &Call) -> Vec<Entry> {
        let opened = call.replies.iter().filter_map(|it| Some((self.open_remark(it)?, print_of(it))));
        let (mut entries, mut fates) = (BTreeMap::new(), Vec::new());
        for (remark, print) in BTreeSet::from_iter(opened) {
            let mut add = |sent_as, reply: Reply, is_retold| {
                let (fate, prints, fate_prints) = (Fate::Sent, Vec::new(), Vec::new());
                let entry = entries.entry(reply.nonce).or_insert(Entry {
                    reply: reply.clone(),
                    is_retold,
                    sent_as,
                    fate,
                    prints,
                    fate_prints,
                });
                // A letter's age errs low.
                if reply.unix_s < entry.reply.unix_s {
                    entry.reply = reply;
                }
                entry.sent_as = entry.sent_as.or(sent_as);
                entry.prints.push(print);
            };
            match remark {
                Remark::Said(reply) => add(Some(reply.nonce), reply, false),
                Remark::Retold { reply, sent_as } => add(sent_as, reply, true),
                Remark::Unsaid(nonce) => fates.push((nonce, Fate::Cancelled, print)),
                Remark::Expired(nonce) => fates.push((nonce, Fate::Expired, print)),
                Remark::Holds { .. }
                | Remark::Late
                | Remark::Crossed { .. }
                | Remark::Caller { .. }
                | Remark::Dispatcher { .. } => {}
            }
        }
        let mut entries = Vec::from_iter(entries.into_values());
        for (nonce, fate, print) in fates {
            for entry in entries.iter_mut().filter(|entry| entry.goes_by(nonce)) {
                entry.fate = entry.fate.max(fate);
                entry.fate_prints.push(print);
            }
        }
        entries.sort_by(|a, b| a.order().cmp(&b.order()));
        entries
    }

    /// Tells of each reply that has an unread remark, and of those at the positions that are wanted `again`.
    pub(super) fn show_replies(
        &mut self,
        now: Instant,
        kept: &mut Kept,
        twins: &[Twins],
        again: &[u64],
    ) -> Result<(), Error> {
        let thread = self.thread_of(&kept.call);
        for (place, entry @ Entry { reply, fate, .. }) in thread.iter().enumerate() {
            let (pos, prints) = (pos_of(reply.nonce), || entry.prints.iter().chain(&entry.fate_prints));
            let is_told = prints().all(|print| kept.read.contains(print)) && !again.contains(&pos);
            if is_told || super::await_model(&reply.words).is_err() {
                continue;
            }
            let Some(call) = self.shown_as(reply.word, twins)? else { continue };
            let own = self.calls.replies.values().filter(|&own| entry.is_retold || own > reply);
            let later = thread[place + 1..].iter().map(|it| &it.reply).chain(own);
            self.tell(CallEvent::Replied(Box::new(ShownReply {
                call,
                pos,
                precedes: later.map(|it| pos_of(it.nonce)).collect(),
                by: Some(self.any_dispatcher(reply.by)),
                words: wire::words_of(reply.words.clone()),
                age: (self.reckoned(now) - Instant::ZERO)
                    .saturating_sub(Duration::from_secs(reply.unix_s.into())),
                fate: *fate,
                is_new: !entry.has_line(kept),
            })));
            kept.read.extend(prints());
            // A backup may still be sending what was cancelled after it was made.
            let own = self.calls.replies.iter().find(|(_, own)| entry.goes_by(own.nonce));
            if let Some((&letter, _)) = own.filter(|_| *fate == Fate::Cancelled) {
                self.drop_letter(letter)?;
            }
        }
        Ok(())
    }

    /// The replies in the calls that have these words, as their caller knows them, but for those that were cancelled. The
    /// oldest comes first.
    pub(super) fn replies_beside(&self, words: impl Iterator<Item = CallId>) -> Result<Vec<Reply>, Error> {
        let names = words.map(|word| self.call_for(name_of(word), None));
        let mut replies = BTreeSet::new();
        for name in names.collect::<Result<BTreeSet<_>, _>>()? {
            let standing =
                self.thread_of(&self.kept(name)?.call).into_iter().filter(|it| it.fate != Fate::Cancelled);
            replies.extend(standing.filter_map(|it| Some(Reply { nonce: it.sent_as?, ..it.reply })));
        }
        Ok(replies.into_iter().collect())
    }

    /// Whether this reply of ours is part of its call.
    pub(super) fn is_shared(&self, reply: &Reply) -> Result<bool, Error> {
        let kept = self.kept(self.call_for(name_of(reply.word), None)?)?;
        Ok(self.thread_of(&kept.call).iter().any(|entry| entry.goes_by(reply.nonce)))
    }
}
