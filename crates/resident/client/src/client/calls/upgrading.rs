//! Joining to the table what 0.4.0 and earlier left: a dispatcher's records, and letters between dispatchers.
//!
//! The records wait for the plan, as only its secrets show which words belong together.

use bytes::Bytes;
use harbor_bundle::{Instant, Mailbox, ResidentKey};
use harbor_calls::{Call, Marks, Word};
use harbor_region::{Desk, NodeId};
use serde::Deserialize;

use super::caller::MEMORY;
use super::earlier_replies::UNDATED;
use super::remarks::print_of;
use super::table::{Cause, Kept, Shown, Told, name_of};
use super::{Arrived, Client, Stop, TO_CALLER, earlier_by};
use crate::seal::{Key, Print, Secret, TAG_BYTES};
use crate::state::{Letter, Table};
use crate::wire::{self, CallHeader, Fix, Reply, ToCaller, ToDispatcher};
use crate::{CallId, Discard, Error, Mark, Storage};

/// Between the header of a shared call and the call: a tag, its sender's mailbox, an age and two flags.
const SHARING_BYTES: usize = TAG_BYTES + 10;

/// The start of a row of [`Table::DeskCall`].
#[derive(Deserialize)]
struct DeskCall {
    /// Absent if only its marks had come.
    caller: Option<(Mailbox, Secret)>,
    is_spread: bool,
    elsewhere: Option<ResidentKey>,
    marks: Marks,
    /// The tags of colleagues' replies.
    replies: Vec<Print>,
}

/// The start of a row of [`Table::CallCopy`], which 0.3.0 lacked.
#[derive(Deserialize)]
struct CallCopy {
    sealed: Bytes,
    sent: Instant,
    caller: u64,
    may_be_elsewhere: bool,
    unplaced: Option<(NodeId, Option<Fix>)>,
}

impl<S: Storage> Client<S> {
    pub(super) fn upgrade_desk(&mut self, now: Instant) -> Result<(), Error> {
        if !self.is_dispatcher() || !std::mem::take(&mut self.calls.has_earlier_records) {
            return Ok(());
        }
        let mut words = Vec::new();
        for row in self.records.rows(Table::DeskCall)? {
            words.push((CallId(row), self.records.find::<CallCopy>(Table::CallCopy, row)?));
        }
        words.sort_by_key(|(_, copy)| copy.as_ref().map(|copy| copy.sent));
        words.into_iter().try_for_each(|(id, copy)| self.upgrade_word(now, id, copy))?;
        for table in Table::OF_EARLIER_DESKS {
            self.records.rows(table)?.into_iter().for_each(|row| self.records.remove(table, row));
        }
        let mut letters = self.letters()?;
        letters.sort_by_key(|(_, letter)| letter.sent);
        letters
            .into_iter()
            .zip(0..)
            .try_for_each(|((row, letter), rank)| self.upgrade_letter(row, &letter, rank))
    }

    fn upgrade_word(&mut self, now: Instant, id: CallId, copy: Option<CallCopy>) -> Result<(), Error> {
        let DeskCall { caller, is_spread, elsewhere, marks, replies } =
            self.records.get(Table::DeskCall, id.0)?;
        let opened = copy.as_ref().and_then(|copy| self.open_call(&copy.sealed).ok());
        let (name, mark) = (name_of(id), self.mark_of(&marks));
        let mut kept = self.kept(self.call_for(name, opened.and_then(|opened| opened.text.follows))?)?;
        let sent = copy.as_ref().map_or(earlier_by(now, MEMORY), |copy| copy.sent);
        kept.changed = kept.changed.max(sent);
        kept.read.extend(replies.iter().map(|tag| print_of(&wire::encode(tag))));
        kept.call.join(&self.signed(name, marks.clone()));
        if let Some(copy) = &copy {
            kept.call.join(&self.part_with(now, id, copy.sealed.clone(), Some(now - sent)));
        }
        kept.call.shown_at.extend(caller.is_some().then(|| self.own_desk()));
        // That release told all desks of the marks of a call that might be at any.
        if is_spread && mark != Mark::Closed && caller.is_some() {
            kept.call.join(&self.tried_everywhere());
        }
        if let Some((mailbox, _)) = caller.as_ref().filter(|_| mark != Mark::Closed) {
            kept.call.add_sign(self.calls.roles[0].sign_of(*mailbox));
        }
        let shown = caller.map(|(mailbox, secret)| {
            let (caller, may_be_elsewhere, unplaced) =
                copy.map_or((id.0, false, None), |it| (it.caller, it.may_be_elsewhere, it.unplaced));
            // The plan may have dropped its holder since.
            let told = Told {
                mark: marks.mark(),
                marks,
                may_be_elsewhere,
                is_elsewhere: elsewhere.is_some(),
                unplaced,
            };
            Shown { id, mailbox, secret, told, caller, sent, takers: Vec::new() }
        });
        self.put_word(name, kept.name, shown);
        self.put_kept(&kept);
        Ok(())
    }

    /// Gateways now move and share calls, and later replies must list an unconfirmed one.
    fn upgrade_letter(&mut self, row: u64, letter: &Letter, rank: u32) -> Result<(), Error> {
        let mut sealed = &letter.envelope.sealed[..];
        if matches!(CallHeader::take_letter(&mut sealed), None | Some(CallHeader::Shared)) {
            return self.drop_letter(row);
        }
        let header = CallHeader::ToCaller.encode();
        let open = |shown: Shown| Key::derive(&shown.secret, TO_CALLER).open_loose(&header, 0, sealed);
        if let Some(plain) = self.words_from(letter.envelope.to)?.into_iter().find_map(open)
            && let Ok((_, ToCaller::Said { call, nonce, words, .. })) = wire::decode::<([u8; 2], _)>(&plain)
        {
            let (unix_s, by) = (UNDATED, self.initials());
            self.keep_reply(row, Reply { rank, unix_s, nonce, word: call, by, words });
        }
        Ok(())
    }

    /// A gateway of 0.4.0 kept a call's marks as a letter from a dispatcher to herself.
    pub(super) fn read_earlier_letters(&self, Kept { call, read, .. }: &mut Kept) {
        let unread = call.replies.iter().filter(|sealed| !read.contains(&print_of(sealed)));
        for (sealed, (.., word)) in
            Vec::from_iter(unread.filter_map(|it| Some((it.clone(), self.open_from_dispatcher(it)?))))
        {
            read.insert(print_of(&sealed));
            self.part_in(word).into_iter().for_each(|(_, part)| _ = call.join(&part));
        }
    }

    /// The word that a letter is about and the one that this follows, and what the letter adds to its call.
    fn part_in(&self, word: ToDispatcher) -> Option<((CallId, Option<CallId>), Call)> {
        let (sealed, marks) = match word {
            ToDispatcher::Marks(id, marks) => return Some(((id, None), self.signed(name_of(id), marks))),
            ToDispatcher::Mine { sealed, marks } => (sealed, marks),
            ToDispatcher::Call { sealed, .. } => (sealed, Marks::default()),
            _ => return None,
        };
        let opened = self.open_call(&sealed).ok()?;
        let mut part = self.signed(name_of(opened.id), marks);
        part.join(&Call::of_word(name_of(opened.id), Word { sealed: [sealed].into(), ..Word::default() }));
        part.shown_at.insert(self.own_desk());
        Some(((opened.id, opened.text.follows), part))
    }

    pub(super) fn receive_earlier_letter(
        &mut self,
        arrived: Arrived<'_>,
        from: &Desk,
        word: ToDispatcher,
    ) -> Result<(), Stop> {
        match word {
            ToDispatcher::Said { call, nonce, words } => {
                self.receive_earlier_reply(arrived, from, (call, Some(nonce), words))
            }
            ToDispatcher::Replied { call, words, .. } => {
                self.receive_earlier_reply(arrived, from, (call, None, words))
            }
            word => Ok(self.join_letter(arrived.now, word).map(drop)?),
        }
    }

    /// Anyone may hand a desk a call, so who shared it is no matter. They let go of it when they were upgraded.
    pub(super) fn receive_shared_call(&mut self, arrived: Arrived<'_>) -> Result<(), Stop> {
        let sealed = Bytes::copy_from_slice(arrived.sealed.get(SHARING_BYTES..).ok_or(Discard::Malformed)?);
        let is_joined =
            self.join_letter(arrived.now, ToDispatcher::Mine { sealed, marks: Marks::default() })?;
        if is_joined { Ok(()) } else { Err(Discard::Unopened.into()) }
    }

    fn join_letter(&mut self, now: Instant, word: ToDispatcher) -> Result<bool, Error> {
        let Some(((id, follows), part)) = self.part_in(word) else { return Ok(false) };
        self.join(now, self.call_for(name_of(id), follows)?, &part, Cause::Letter).map(|()| true)
    }
}
