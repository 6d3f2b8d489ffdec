//! A dispatcher's words to a caller, at both ends.
//!
//! Each reply has a random number, and lists its dispatcher's unconfirmed replies and their colleagues' latest. So
//! the caller can hold their places, with no count that a restore at either end could upset.

use bytes::Bytes;
use harbor_bundle::{Class, Instant, Kind, ResidentKey};
use harbor_region::Desk;

use super::dispatchers::Audience;
use super::{Arrived, Client, Stop};
use crate::seal::Print;
use crate::state::{CallCopy, HEARD_ROW, Heard, Letter, SentReply, Table};
use crate::wire::{self, ToCaller, ToDispatcher, Written};
use crate::{Body, CallEvent, CallId, Discard, Error, MessageId, Storage};

/// As many as fit an emergency beside the longest words.
const MOST_LISTED: usize = 32;
/// Each adds four bytes to a reply.
const MOST_OF_COLLEAGUES: usize = 8;
/// Far more than one caller gets in a reply's lifetime, after which it can't come again.
const MOST_HEARD: usize = 4096;

/// A reply as its caller has opened it.
pub(super) struct Said<'a> {
    pub desk: Option<ResidentKey>,
    pub nonce: u32,
    pub after: &'a [[u8; 4]],
    pub written: &'a [u8],
    pub words: &'a Bytes,
}

fn pos_of(nonce: u32) -> u64 {
    1 << 32 | u64::from(nonce)
}

impl<S: Storage> Client<S> {
    /// Writes to a call's caller, as an emergency. `label` comes back in events.
    pub fn reply(&mut self, now: Instant, call: CallId, label: MessageId, words: Body) -> Result<(), Error> {
        let packed =
            words.packed.clone().filter(|_| words.class == Class::Emergency).ok_or(Error::WordsTooLong)?;
        let Some((to, secret)) = self.shown_call(call)?.caller else { return Err(Error::UnknownCall) };
        self.attend(now);
        let (row, mut sent) = self.unconfirmed_replies(call)?;
        let nonce = self.random.draw().tag(b"nonce", &[]);
        let word = ToCaller::Said {
            home: self.card().home,
            call,
            nonce,
            after: self.replies_before(now, call)?,
            written: self.true_time(now).map_or(Written::Unknown, Written::second).encode().into(),
            words: packed.clone(),
        };
        let envelope = self.seal_to_caller(call, (to, &secret), Kind::Emergency, &word);
        let letter = self.send_letter(now, envelope, &secret, Some(label));
        let word = ToDispatcher::Said { call, nonce, words: packed };
        let copies = self.tell_dispatchers(now, Audience::Colleagues, Kind::Emergency, &word);
        sent.push(SentReply { label, nonce, letter, copies });
        self.records.put(Table::SentReplies, row, &sent);
        self.tell(CallEvent::Replied { call, by: self.card().key, words, label: Some(label) });
        Ok(())
    }

    /// The nonces of those that the caller may lack, oldest first. Only its author knows whether one has arrived.
    fn replies_before(&self, now: Instant, call: CallId) -> Result<Vec<[u8; 4]>, Error> {
        let mut earlier = Vec::new();
        for call in self.call_apart_from(call)?.into_iter().chain([call]) {
            let (row, sent) = self.unconfirmed_replies(call)?;
            let heard: Vec<(Instant, [u8; 4])> = self.records.get_or_default(Table::HeardReplies, row)?;
            earlier.extend(heard.into_iter().filter(|&(at, _)| now - at < crate::Draft::DEFAULT_LIFETIME));
            let mut latest = Instant::ZERO;
            for reply in sent {
                // Our own keep their order, whatever the clock has done.
                latest = latest.max(self.records.get::<Letter>(Table::Letter, reply.letter)?.sent);
                earlier.push((latest, reply.nonce));
            }
        }
        earlier.sort_by_key(|&(at, _)| at);
        Ok(earlier[earlier.len().saturating_sub(MOST_LISTED)..].iter().map(|&(_, nonce)| nonce).collect())
    }

    /// A call of the same caller's that has her name if this one has none, or the reverse. She reads the replies to
    /// both in one conversation.
    fn call_apart_from(&self, call: CallId) -> Result<Option<CallId>, Error> {
        let Some((mailbox, _)) = self.stored_desk_call(call)?.and_then(|record| record.caller) else {
            return Ok(None);
        };
        let row = self.row_of_caller(call)?;
        for other in self.calls_of(mailbox)? {
            if self.are_one_caller(row, self.row_of_caller(other)?) {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Stops sending a reply to this call's caller. False if it is settled already.
    pub fn cancel_reply(&mut self, now: Instant, call: CallId, label: MessageId) -> Result<bool, Error> {
        let (row, sent) = self.unconfirmed_replies(call)?;
        let Some(reply) = sent.into_iter().find(|reply| reply.label == label) else {
            // An earlier release listed none of its replies.
            let unlisted = self.reply_letters()?.into_iter().find(|(_, letter)| letter.label == Some(label));
            let Some((row, _)) = unlisted else { return Ok(false) };
            self.drop_letter(row)?;
            self.events.push(crate::Event::Cancelled { id: label });
            return Ok(true);
        };
        // Our later replies hold a place for it, and so may those of colleagues who have heard of it.
        let Letter { is_saved, .. } = self.records.get(Table::Letter, reply.letter)?;
        let all: Vec<SentReply> = self.records.get(Table::SentReplies, row)?;
        let may_be_listed =
            all.last().is_some_and(|last| last.label != label) || self.call_apart_from(call)?.is_some();
        if (is_saved && !reply.copies.is_empty() || may_be_listed)
            && let Some((to, secret)) = self.stored_desk_call(call)?.and_then(|record| record.caller)
        {
            let word = ToCaller::Unsaid { home: self.card().home, call, nonce: reply.nonce };
            let envelope = self.seal_to_caller(call, (to, &secret), Kind::Emergency, &word);
            self.send_letter(now, envelope, &secret, None);
        }
        self.drop_reply(reply)?;
        self.events.push(crate::Event::Cancelled { id: label });
        Ok(true)
    }

    /// A reply that was waiting in a backup may have been sent or cancelled since.
    pub(super) fn withhold_replies(&mut self) -> Result<(), Error> {
        for row in self.records.rows(Table::SentReplies)? {
            for reply in self.records.get::<Vec<SentReply>>(Table::SentReplies, row)? {
                if let Some(Letter { is_saved: false, .. }) =
                    self.records.find(Table::Letter, reply.letter)?
                {
                    self.events.push(crate::Event::Withheld { id: reply.label });
                    self.drop_reply(reply)?;
                }
            }
        }
        // An earlier release listed none of its replies.
        for (row, Letter { label, .. }) in self.reply_letters()?.into_iter().filter(|(_, it)| !it.is_saved) {
            self.events.staged.extend(label.map(|id| crate::Event::Withheld { id }));
            self.drop_letter(row)?;
        }
        Ok(())
    }

    fn reply_letters(&self) -> Result<Vec<(u64, Letter)>, Error> {
        let mut replies = Vec::new();
        for &(_, row) in &self.calls.letters {
            let letter: Letter = self.records.get(Table::Letter, row)?;
            replies.extend(letter.label.is_some().then_some((row, letter)));
        }
        Ok(replies)
    }

    /// Colleagues must still learn of one that a node has, as it may arrive.
    fn drop_reply(&mut self, SentReply { letter, copies, .. }: SentReply) -> Result<(), Error> {
        let Letter { is_saved, .. } = self.records.get(Table::Letter, letter)?;
        for row in copies.into_iter().filter(|_| !is_saved).chain([letter]) {
            if self.has_letter(row)? {
                self.drop_letter(row)?;
            }
        }
        Ok(())
    }

    /// To this call's caller, oldest first, with the row that lists them.
    fn unconfirmed_replies(&self, call: CallId) -> Result<(u64, Vec<SentReply>), Error> {
        let row = self.row_of_caller(call)?;
        let mut unconfirmed = Vec::new();
        for reply in self.records.get_or_default::<Vec<SentReply>>(Table::SentReplies, row)? {
            if self.has_letter(reply.letter)? {
                unconfirmed.push(reply);
            }
        }
        Ok((row, unconfirmed))
    }

    fn row_of_caller(&self, call: CallId) -> Result<u64, Error> {
        Ok(self.records.find(Table::CallCopy, call.0)?.map_or(call.0, |copy: CallCopy| copy.caller))
    }

    /// A colleague has replied. With a `nonce`, our replies hold a place for it.
    pub(super) fn hear_of_reply(
        &mut self,
        arrived: Arrived<'_>,
        from: &Desk,
        call: CallId,
        nonce: Option<[u8; 4]>,
        words: Bytes,
    ) -> Result<(), Stop> {
        super::await_model(&words)?;
        // Its sender repeats it until the call has come.
        let record = self.stored_desk_call(call)?.filter(|record| record.caller.is_some());
        let mut record = record.ok_or(Discard::Stale)?;
        if !record.replies.contains(&Print::of(arrived.tag)) {
            record.replies.push(Print::of(arrived.tag));
            self.records.put(Table::DeskCall, call.0, &record);
            let row = self.row_of_caller(call)?;
            let mut heard: Vec<(Instant, [u8; 4])> = self.records.get_or_default(Table::HeardReplies, row)?;
            let at = Instant::ZERO + (arrived.now - Instant::ZERO).saturating_sub(arrived.delivery.age);
            heard.extend(nonce.map(|nonce| (at, nonce)));
            self.records.put(
                Table::HeardReplies,
                row,
                &&heard[heard.len().saturating_sub(MOST_OF_COLLEAGUES)..],
            );
            let (by, words) = (ResidentKey(from.key), wire::words_of(words));
            self.tell(CallEvent::Replied { call, by, words, label: None });
        }
        Ok(())
    }

    /// Shows a reply once, after a line for each that it has overtaken.
    pub(super) fn show_reply(&mut self, arrived: Arrived<'_>, said: &Said<'_>) -> Result<(), Error> {
        let (now, age) = (arrived.now, arrived.delivery.age);
        let (pos, mut heard) = (pos_of(said.nonce), self.heard()?);
        if heard.contains(&Heard::Shown(pos)) {
            return Ok(());
        }
        let until = now + crate::Draft::DEFAULT_LIFETIME.saturating_sub(age);
        for pos in said.after.iter().map(|&nonce| pos_of(u32::from_be_bytes(nonce))) {
            if heard.iter().all(|it| it.pos() != pos) {
                heard.push(Heard::Pending(pos, until));
                self.tell(CallEvent::ReplyPending { pos });
            }
        }
        heard.retain(|it| it.pos() != pos);
        heard.push(Heard::Shown(pos));
        let written = Written::take(&mut &said.written[..]).unwrap_or(Written::Unknown);
        let (words, age) = (wire::words_of(said.words.clone()), written.age(self.true_time(now), age));
        self.tell(CallEvent::Reply { pos, desk: said.desk, words, age });
        self.put_heard(heard);
        Ok(())
    }

    /// Holds no place for a cancelled reply. It is still shown if it comes.
    pub(super) fn vacate_reply(&mut self, nonce: [u8; 4]) -> Result<(), Error> {
        let (pos, mut heard) = (pos_of(u32::from_be_bytes(nonce)), self.heard()?);
        if !heard.contains(&Heard::Shown(pos)) {
            heard.retain(|it| it.pos() != pos);
            heard.push(Heard::Missing(pos));
            self.tell(CallEvent::ReplyVacant { pos });
            self.put_heard(heard);
        }
        Ok(())
    }

    pub(super) fn expire_reply_gaps(&mut self, now: Instant) -> Result<(), Error> {
        if self.calls.gap_expiry.is_some_and(|at| at <= now) {
            let mut heard = self.heard()?;
            for gap in heard.iter_mut().filter(|it| it.until().is_some_and(|at| at <= now)) {
                *gap = Heard::Missing(gap.pos());
                self.tell(CallEvent::ReplyMissing { pos: gap.pos() });
            }
            self.put_heard(heard);
        }
        Ok(())
    }

    fn heard(&self) -> Result<Vec<Heard>, Error> {
        self.records.get_or_default(Table::Dispatch, HEARD_ROW)
    }

    fn put_heard(&mut self, mut heard: Vec<Heard>) {
        let forgotten = Vec::from_iter(heard.drain(..heard.len().saturating_sub(MOST_HEARD)));
        for pos in forgotten.iter().filter(|it| it.until().is_some()).map(Heard::pos) {
            self.tell(CallEvent::ReplyMissing { pos });
        }
        self.calls.gap_expiry = heard.iter().filter_map(Heard::until).min();
        self.records.put(Table::Dispatch, HEARD_ROW, &heard);
    }
}
