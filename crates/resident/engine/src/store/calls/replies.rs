//! The lines of replies to calls. Each has a position that names it, so it is written once however often it is told of.
//!
//! At a desk a reply stands below the latest word that its author had, so it never seems to answer a later one. Its caller
//! reads it where it was written among her own words.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_client::{Body, CallId, EarlierReply, Fate, MessageId, ShownReply};

use super::{ROUNDING_MS, ms_of};
use crate::api::{Label, State};
use crate::party;
use crate::store::events::Place as Line;
use crate::store::order::PLACE;
use crate::store::{Revisions, Spelt, Store};

/// A reply's date is the start of the second in which it was written.
const DATE_STEP_MS: i64 = 1000;
/// Earlier releases stored only when a reply came, and an age that is up to two seconds low.
const EARLIEST_DATE: &str =
    "iif(written_at_ms = at_ms, at_ms - 1000 * (coalesce(travelled_s, 0) + 2), written_at_ms)";

impl Store {
    pub(super) fn put_own_reply(
        &self,
        call: CallId,
        pos: u64,
        words: &Body,
        label: MessageId,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        if let Some(line) = self.message_labelled(Label(label.0.cast_signed()))? {
            return self.give_position(line.id, pos);
        }
        let Some((_, caller)) = self.line_of(call)? else { return Ok(()) };
        let id = self.put(&caller, Line::Ours(label), State::Waiting, revisions.take())?;
        self.give_position(id, pos)?;
        self.fill_reply(id, words, None, None)
    }

    pub(super) fn give_position(&self, id: i64, pos: u64) -> rusqlite::Result<()> {
        self.run("UPDATE OR IGNORE message SET pos = ? WHERE id = ?", (pos.cast_signed(), id))
    }

    pub(super) fn put_shown_reply(
        &self,
        reply: &ShownReply,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let Some((word, caller)) = self.line_of(reply.call)? else { return Ok(()) };
        let state = match reply.fate {
            Fate::Sent => State::Colleagues,
            Fate::Expired => State::Expired,
            Fate::Cancelled => State::Cancelled,
        };
        let line = self.reply_at(&caller, reply.pos)?;
        let sql = "SELECT author IS NOT NULL FROM message WHERE id = ?";
        let is_anothers = self.value(sql, [line.map(|(id, _)| id)])? == Some(true);
        let is_news = line.map_or(reply.is_new, |(_, old)| match old {
            State::Colleagues | State::Withheld => true,
            State::Expired if is_anothers => true,
            // Its author's app knows more than that it was sent.
            State::Waiting | State::Saved | State::Expired => reply.fate == Fate::Cancelled,
            _ => false,
        });
        if !is_news {
            return Ok(());
        }
        let id = self.put(&caller, Line::Theirs { pos: reply.pos }, state, revisions.take())?;
        if line.is_none_or(|(_, old)| old == State::Withheld) {
            self.fill_reply(id, &reply.words, None, reply.by)?;
        }
        // An author tells it from one of our own, which could be sent again.
        self.run("UPDATE message SET author = '' WHERE id = ? AND coalesce(author, label) IS NULL AND state != 'colleagues'", [id])?;
        self.run("UPDATE message SET is_confirmed = ? WHERE id = ?", (reply.is_confirmed, id))?;
        self.date_reply(id, reply.age)?;
        let sql = format!(
            "SELECT id FROM message WHERE contact = ? AND {PLACE} > ?
            AND (call_id IS NOT NULL OR pos IN (SELECT value FROM json_each(?))) ORDER BY {PLACE} LIMIT 1"
        );
        let next = self.value(&sql, (hex::encode(caller.0), self.place_of(word)?, Spelt(&reply.precedes)))?;
        self.keep_above(&caller, id, next).map(drop)
    }

    /// No clock can put it above what its author is known to have read.
    pub(super) fn place_heard_reply(
        &self,
        id: i64,
        age: Duration,
        answers: Option<MessageId>,
        after: &[u64],
    ) -> rusqlite::Result<()> {
        self.date_reply(id, age)?;
        let sql = format!(
            "SELECT id FROM message WHERE contact = ?1 AND text IS NOT NULL AND at_ms <= ?2
            AND iif(call IS NULL, {EARLIEST_DATE} - {DATE_STEP_MS} / 2, written_at_ms - {ROUNDING_MS}) > ?2 - ?3
            AND {PLACE} > (SELECT coalesce(max({PLACE}), '') FROM message WHERE contact = ?1
                AND (label = ?4 OR text IS NOT NULL AND pos IN (SELECT value FROM json_each(?5))))
            ORDER BY {PLACE} LIMIT 1"
        );
        let answers = answers.map(|label| label.0.cast_signed());
        let later = self.value(
            &sql,
            (hex::encode(party::DISPATCH.0), self.now_ms.get(), ms_of(age), answers, Spelt(after)),
        )?;
        self.keep_above(&party::DISPATCH, id, later).map(drop)
    }

    pub(super) fn order_heard_replies(
        &self,
        positions: &[u64],
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let mut next = None;
        for &pos in positions.iter().rev() {
            let Some((id, _)) = self.reply_at(&party::DISPATCH, pos)? else { continue };
            if self.keep_above(&party::DISPATCH, id, next.replace(id))? {
                self.run("UPDATE message SET revision = ? WHERE id = ?", (revisions.take(), id))?;
            }
        }
        Ok(())
    }

    /// For a word that a desk has given back, which its replies may have overtaken.
    pub(super) fn put_above_later_replies(&self, word: i64) -> rusqlite::Result<()> {
        let sql = format!(
            "SELECT id FROM message WHERE contact = ? AND pos IS NOT NULL
            AND written_at_ms + {DATE_STEP_MS} > (SELECT written_at_ms FROM message WHERE id = ?) ORDER BY {PLACE} LIMIT 1"
        );
        let later = self.value(&sql, (hex::encode(party::DISPATCH.0), word))?;
        // It passes none of her earlier words.
        let sql = format!(
            "SELECT id FROM message WHERE contact = ?1 AND {PLACE} >= ?2 AND {PLACE} > (SELECT coalesce(max({PLACE}), '')
                FROM message WHERE contact = ?1 AND call IS NOT NULL AND {PLACE} < ?3) ORDER BY {PLACE} LIMIT 1"
        );
        let Some(later) = later else { return Ok(()) };
        let next =
            self.value(&sql, (hex::encode(party::DISPATCH.0), self.place_of(later)?, self.place_of(word)?))?;
        self.keep_above(&party::DISPATCH, word, next).map(drop)
    }

    /// The replies without a position, to the calls that are open or have come to this desk within this time.
    pub fn earlier_replies(&self, span: Duration) -> rusqlite::Result<Vec<EarlierReply>> {
        let sql = format!(
            "SELECT id, label, author, text, written_at_ms, state, (SELECT call_id FROM message
                WHERE contact = reply.contact AND call_id IS NOT NULL AND {PLACE} < reply.at ORDER BY {PLACE} DESC LIMIT 1)
            FROM (SELECT *, {PLACE} AS at FROM message WHERE pos IS NULL AND call IS NULL AND text IS NOT NULL AND contact IN (
                SELECT contact FROM message INDEXED BY message_call
                WHERE is_emergency AND state = 'received' AND call_id IS NOT NULL AND (is_open OR at_ms > ?))) AS reply
            ORDER BY at"
        );
        let (me, plan) = (self.profile_key()?, self.plan.borrow().clone());
        let key_of = |name: String| {
            Some(ResidentKey(plan.as_ref()?.region.desks.iter().find(|desk| desk.name == name)?.key))
        };
        let replies = self.rows(&sql, [self.now_ms.get() - ms_of(span)], |row| {
            let (line, label, author, text, written_at_ms, Spelt(state), call) =
                <(i64, Option<i64>, Option<String>, String, i64, Spelt<State>, Option<i64>)>::try_from(row)?;
            Ok(call.map(|call| EarlierReply {
                line,
                call: CallId(call.cast_unsigned()),
                label: label.map(|label| Label(label).into()),
                by: if label.is_some() { me } else { author.and_then(key_of) },
                text,
                age: self.time_since(written_at_ms),
                fate: match state {
                    State::Cancelled | State::Withheld => Fate::Cancelled,
                    State::Expired => Fate::Expired,
                    _ => Fate::Sent,
                },
            }))
        })?;
        Ok(replies.into_iter().flatten().collect())
    }

    fn reply_at(&self, contact: &ResidentKey, pos: u64) -> rusqlite::Result<Option<(i64, State)>> {
        let sql = "SELECT id, state FROM message WHERE contact = ? AND pos = ?";
        let lines = self.rows(sql, (hex::encode(contact.0), pos.cast_signed()), |row| {
            <(i64, Spelt<State>)>::try_from(row)
        })?;
        Ok(lines.into_iter().next().map(|(id, Spelt(state))| (id, state)))
    }

    fn date_reply(&self, id: i64, age: Duration) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET written_at_ms = min(at_ms, ?2), travelled_s = max(at_ms - ?2, 0) / 1000 WHERE id = ?1";
        self.run(sql, (id, self.now_ms.get() - ms_of(age)))
    }

    /// True if the line had to move.
    fn keep_above(&self, contact: &ResidentKey, id: i64, next: Option<i64>) -> rusqlite::Result<bool> {
        match next {
            Some(next) if self.place_of(next)? < self.place_of(id)? => {
                self.put_above(contact, id, next).map(|()| true)
            }
            _ => Ok(false),
        }
    }
}
