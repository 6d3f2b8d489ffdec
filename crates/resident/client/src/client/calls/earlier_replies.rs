//! Replies from before an upgrade. 0.5.0 kept them in their calls, but did not note which line each has. Releases before it
//! kept them only as lines, and as letters to colleagues.
//!
//! Whoever has one of the latter *retells* it. It goes by its words and by how often those were said before, so all who retell
//! it make the same reply of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use harbor_bundle::{Class, Instant};
use harbor_calls::initials;
use harbor_region::Desk;

use super::remarks::print_of;
use super::replies::pos_of;
use super::table::{Cause, Kept, Shown, name_of};
use super::{Arrived, Client, Stop};
use crate::seal::Print;
use crate::wire::{self, Remark, Reply};
use crate::{Body, CallEvent, CallId, Discard, EarlierReply, Error, Fate, Storage};

/// The date of an unconfirmed reply of 0.4.0, which only the history has.
pub(super) const UNDATED: u32 = 0;

/// Added to the rank of a reply that is retold from a letter. Letters come in any order, so its author's own word replaces that.
pub(super) const FROM_LETTER: u32 = 1 << 13;

fn text_of(words: &Bytes) -> Vec<u8> {
    wire::words_of(words.clone()).unpack().map(|plain| plain.to_vec()).unwrap_or_default()
}

/// The first for these words that this app has yet to use in this call.
fn take_nonce(text: &[u8], Kept { name, read, .. }: &mut Kept) -> [u8; 4] {
    let mut nonces = (0u32..).map(|repeat| {
        Print::of(&blake3::derive_key("harbor retold reply 1", &wire::encode(&(*name, repeat, text)))).0
    });
    nonces.find(|nonce| read.insert(print_of(nonce))).expect("the numbers outlast any list")
}

impl<S: Storage> Client<S> {
    /// Gives each of a history's replies its position, and its call any that it lacks. The oldest comes first.
    pub fn place_earlier_replies(&mut self, now: Instant, lines: Vec<EarlierReply>) -> Result<(), Error> {
        let mut lines = Vec::from_iter(lines.into_iter().filter_map(|line| {
            let (name, Shown { caller, .. }) = self.word_at_desk(line.call).ok()?;
            Some((name, caller, line, false))
        }));
        let mut said = if lines.is_empty() { Vec::new() } else { self.replies_with_lines()? };
        // A history knows only the word above a line. A reply that came late may stand below any of its caller's calls.
        for must_be_above in [true, false] {
            for (name, caller, line, is_found) in lines.iter_mut().rev().filter(|(.., is_found)| !is_found) {
                let place = said.iter().rposition(|(call, whose, text)| {
                    text == line.text.as_bytes() && if must_be_above { call == name } else { whose == caller }
                });
                if let Some(place) = place {
                    (*name, *is_found) = (said.remove(place).0, true);
                }
            }
        }
        let mut calls = BTreeMap::<_, Vec<_>>::new();
        lines.into_iter().for_each(|(name, _, line, _)| calls.entry(name).or_default().push(line));
        calls.into_iter().try_for_each(|(name, lines)| self.place_replies_of(now, name, &lines))
    }

    /// The call, the caller and the text of each reply that 0.5.0 kept in a call and showed.
    fn replies_with_lines(&self) -> Result<Vec<(harbor_calls::Name, u64, Vec<u8>)>, Error> {
        let mut said = Vec::new();
        for kept in self.live_calls()? {
            for entry in self.thread_of(&kept.call).iter().filter(|it| !it.is_retold && it.has_line(&kept)) {
                let shown = self.shown_word(name_of(entry.reply.word))?;
                said.extend(shown.map(|shown| (kept.name, shown.caller, text_of(&entry.reply.words))));
            }
        }
        Ok(said)
    }

    fn place_replies_of(
        &mut self,
        now: Instant,
        name: harbor_calls::Name,
        lines: &[EarlierReply],
    ) -> Result<(), Error> {
        let (mut kept, letters) = (self.kept(name)?, self.reply_letters()?);
        let mut said = self.thread_of(&kept.call);
        said.retain(|it| !it.is_retold && it.has_line(&kept));
        let (mut placed, mut untold) = (Vec::new(), Vec::new());
        for (rank, line) in lines.iter().enumerate().rev() {
            let letter = letters.iter().find(|(_, letter)| letter.label == line.label);
            let own = letter.and_then(|(row, letter)| Some((self.calls.replies.get(row)?, letter.is_saved)));
            let place = said.iter().rposition(|it| match own {
                Some((own, _)) => it.reply.nonce == own.nonce,
                None => text_of(&it.reply.words) == line.text.as_bytes(),
            });
            match (place, own) {
                (Some(place), _) => placed.push((line.line, said.remove(place).reply.nonce)),
                (None, Some((own, false))) if own.unix_s != UNDATED => placed.push((line.line, own.nonce)),
                _ => untold.push((rank as u32, line, own.map(|(own, _)| own.nonce))),
            }
        }
        // Colleagues may never have had one that was cancelled, so it must not count before the others.
        untold.sort_by_key(|&(rank, line, _)| (line.fate == Fate::Cancelled, rank));
        let is_open = self.plan.as_deref().is_some_and(|plan| kept.call.is_open(plan));
        for (rank, line, sent_as) in untold {
            let nonce = take_nonce(line.text.as_bytes(), &mut kept);
            placed.push((line.line, nonce));
            let words = Body::without_model(Class::Emergency, line.text.as_bytes()).packed;
            if let Some(words) =
                words.filter(|_| (is_open || sent_as.is_some()) && line.fate != Fate::Cancelled)
            {
                let (unix_s, by) =
                    (self.reckoned_s_before(now, line.age), line.by.map(|key| initials(&key.0)));
                let reply = Reply { rank, unix_s, nonce, word: line.call, by: by.unwrap_or_default(), words };
                self.add_remark(&mut kept, &Remark::Retold { reply, sent_as });
                (line.fate == Fate::Expired).then(|| self.add_remark(&mut kept, &Remark::Expired(nonce)));
            }
        }
        placed
            .iter()
            .for_each(|&(line, nonce)| self.tell(CallEvent::ReplyPlaced { line, pos: pos_of(nonce) }));
        let (twins, positions) =
            (self.twins(&kept.call, &kept.call), Vec::from_iter(placed.iter().map(|it| pos_of(it.1))));
        self.show_replies(now, &mut kept, &twins, &positions)?;
        if kept != self.kept(name)? {
            self.tell_gateway_of(&kept);
            self.put_kept(&kept);
        }
        Ok(())
    }

    /// Joins a reply that a colleague had sent as a letter.
    pub(super) fn receive_earlier_reply(
        &mut self,
        Arrived { now, tag, delivery, .. }: Arrived<'_>,
        from: &Desk,
        (word, sent_as, words): (CallId, Option<[u8; 4]>, Bytes),
    ) -> Result<(), Stop> {
        super::await_model(&words)?;
        // Its sender repeats it until the call has come.
        let mut kept = self.kept(self.kept_word(name_of(word))?.ok_or(Discard::Stale)?.call)?;
        let thread = self.thread_of(&kept.call);
        if !kept.read.insert(print_of(&Print::of(tag).0)) {
            return Ok(());
        }
        let nonce = take_nonce(&text_of(&words), &mut kept);
        self.put_kept(&kept);
        if thread.iter().any(|it| it.reply.nonce == nonce || sent_as.is_some() && it.sent_as == sent_as) {
            return Ok(());
        }
        let (rank, unix_s) = (
            FROM_LETTER + thread.iter().filter(|it| it.is_retold).count() as u32,
            self.reckoned_s_before(now, delivery.age),
        );
        let reply = Reply { rank, unix_s, nonce, word, by: initials(&from.key), words };
        let part = harbor_calls::Call {
            replies: self.seal_remark(&Remark::Retold { reply, sent_as }).into_iter().collect(),
            ..Default::default()
        };
        Ok(self.join(now, kept.name, &part, Cause::Letter)?)
    }
}
