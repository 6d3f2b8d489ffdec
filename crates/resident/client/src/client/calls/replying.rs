//! A dispatcher's words to a caller.
//!
//! Each reply has a random number, and lists its dispatcher's unconfirmed replies and the others' latest. So the caller can
//! hold their places, with no count that a restore at either end could upset. It joins its call once a node has it, as
//! until then it can be taken back. One that a node may have joins it as cancelled.

use harbor_bundle::app::ToNode;
use harbor_bundle::{Class, Instant, Kind};

use super::Client;
use super::replies::pos_of;
use super::table::{Shown, name_of};
use crate::state::{Letter, Table};
use crate::wire::{self, Remark, Reply, ToCaller, Written};
use crate::{Body, CallEvent, CallId, Draft, Error, Event, MessageId, Storage};

/// As many as fit an emergency beside the longest words.
pub(super) const MOST_LISTED: usize = 32;
/// Each adds four bytes to a reply.
const MOST_OF_COLLEAGUES: usize = 8;

impl<S: Storage> Client<S> {
    /// Writes to a word's caller, as an emergency. `label` comes back in events.
    pub fn reply(&mut self, now: Instant, call: CallId, label: MessageId, words: Body) -> Result<(), Error> {
        let packed =
            words.packed.clone().filter(|_| words.class == Class::Emergency).ok_or(Error::WordsTooLong)?;
        let (_, shown) = self.word_at_desk(call)?;
        self.attend(now);
        let (me, unix_s, nonce) =
            (self.initials(), self.reckoned_s(now), self.random.draw().tag(b"nonce", &[]));
        let (known, mut earlier) = (self.replies_to(&shown)?, self.unconfirmed_replies_to(&shown)?);
        let rank = known.iter().chain(&earlier).map(|it| it.rank.saturating_add(1)).fold(unix_s, u32::max);
        // Only its author knows whether a reply has arrived.
        let is_recent =
            |it: &Reply| u64::from(unix_s.saturating_sub(it.unix_s)) < Draft::DEFAULT_LIFETIME.as_secs();
        earlier.extend(
            known.into_iter().rev().filter(|it| it.by != me && is_recent(it)).take(MOST_OF_COLLEAGUES),
        );
        earlier.sort();
        let said = ToCaller::Said {
            home: self.card().home,
            call,
            nonce,
            after: earlier[earlier.len().saturating_sub(MOST_LISTED)..].iter().map(|it| it.nonce).collect(),
            written: self.true_time(now).map_or(Written::Unknown, Written::whole).encode().into(),
            words: packed.clone(),
        };
        let letter = self.write_to_caller(now, &shown, Kind::Emergency, &said, Some(label));
        self.keep_reply(letter, Reply { rank, unix_s, nonce, word: call, by: me, words: packed });
        self.tell(CallEvent::ReplyQueued { call, pos: pos_of(nonce), words, label });
        Ok(())
    }

    /// For as long as the letter in this row is unconfirmed.
    pub(super) fn keep_reply(&mut self, letter: u64, reply: Reply) {
        self.records.put(Table::Reply, letter, &reply);
        self.calls.replies.insert(letter, reply);
    }

    /// A caller reads the replies to all of her calls in one conversation.
    fn replies_to(&self, shown: &Shown) -> Result<Vec<Reply>, Error> {
        let hers = self.words_from(shown.mailbox)?.into_iter().filter(|it| self.are_one_caller(it, shown));
        self.replies_beside(hers.map(|it| it.id).chain([shown.id]))
    }

    fn unconfirmed_replies_to(&self, shown: &Shown) -> Result<Vec<Reply>, Error> {
        let mut replies = Vec::new();
        for reply in self.calls.replies.values() {
            let hers = self.shown_word(name_of(reply.word))?.filter(|it| self.are_one_caller(it, shown));
            replies.extend(hers.map(|_| reply.clone()));
        }
        Ok(replies)
    }

    /// Tells the other dispatchers how the reply in this letter has fared, and its words if they lack them.
    pub(super) fn share_reply(
        &mut self,
        now: Instant,
        letter: u64,
        fate: fn([u8; 4]) -> Remark,
    ) -> Result<(), Error> {
        let Some(reply) = self.calls.replies.get(&letter).cloned() else { return Ok(()) };
        self.remark(now, reply.word, |client, kept| {
            let is_shared = client.thread_of(&kept.call).iter().any(|entry| entry.goes_by(reply.nonce));
            if is_shared || client.add_remark(kept, &Remark::Said(reply.clone())) {
                client.add_remark(kept, &fate(reply.nonce));
            }
        })
    }

    /// Stops sending a reply. False if it is settled already.
    pub fn cancel_reply(&mut self, now: Instant, label: MessageId) -> Result<bool, Error> {
        let letter = self.reply_letters()?.into_iter().find(|(_, letter)| letter.label == Some(label));
        let Some((row, letter)) = letter else { return Ok(false) };
        if let Some(reply @ Reply { word, nonce, .. }) = self.calls.replies.get(&row).cloned()
            && let Some(shown) = self.shown_word(name_of(word))?
        {
            // Our later replies hold a place for it, and so may those of others who have heard of it.
            let others = [self.replies_to(&shown)?, self.unconfirmed_replies_to(&shown)?].concat();
            if letter.is_saved || others.iter().any(|other| other.rank > reply.rank) {
                let unsaid = ToCaller::Unsaid { home: self.card().home, call: word, nonce };
                self.write_to_caller(now, &shown, Kind::Emergency, &unsaid, None);
            }
        }
        if letter.may_be_known() {
            self.share_reply(now, row, Remark::Unsaid)?;
        }
        self.drop_letter(row)?;
        self.events.push(Event::Cancelled { id: label });
        Ok(true)
    }

    /// A reply that was waiting in a backup may have been sent or cancelled since.
    pub(super) fn withhold_replies(&mut self) -> Result<(), Error> {
        for (row, Letter { label, .. }) in self.unsaved_replies()? {
            // A line from an earlier release has yet to get the position by which its call would know it.
            if let Some((Reply { word, nonce, words, .. }, label)) =
                self.calls.replies.get(&row).cloned().zip(label)
            {
                self.tell(CallEvent::ReplyQueued {
                    call: word,
                    pos: pos_of(nonce),
                    words: wire::words_of(words),
                    label,
                });
            }
            self.events.staged.extend(label.map(|id| Event::Withheld { id }));
            // If a node has saved it since, it must go on.
            self.stop_submitting(row)?;
        }
        Ok(())
    }

    /// Call as an attachment begins. No desk would have a line for a reply from one whom its gateway's plan has dropped.
    pub(super) fn hold_replies(&mut self) -> Result<(), Error> {
        self.calls.holds_replies = !self.unsaved_replies()?.is_empty();
        if self.calls.holds_replies {
            self.tell_node(ToNode::AskDesk);
        }
        Ok(())
    }

    pub(super) fn release_replies(&mut self, now: Instant) -> Result<(), Error> {
        if std::mem::take(&mut self.calls.holds_replies) {
            self.resubmit_letters(now, self.unsaved_replies()?.into_iter().map(|(row, _)| row).collect())?;
        }
        Ok(())
    }

    /// Call with each plan.
    pub(super) fn refuse_replies_if_unlisted(&mut self) -> Result<(), Error> {
        if self.listed(&self.card().key).is_none() {
            for (row, Letter { label, has_left, .. }) in self.unsaved_replies()? {
                label.into_iter().for_each(|label| self.tell(CallEvent::ReplyRefused { label, has_left }));
                self.drop_letter(row)?;
            }
        }
        Ok(())
    }

    fn unsaved_replies(&self) -> Result<Vec<(u64, Letter)>, Error> {
        let mut letters = self.reply_letters()?;
        letters.retain(|(_, letter)| !letter.is_saved);
        Ok(letters)
    }

    pub(super) fn reply_letters(&self) -> Result<Vec<(u64, Letter)>, Error> {
        Ok(self.letters()?.into_iter().filter(|(_, letter)| letter.label.is_some()).collect())
    }
}
