//! Writes postcards into the history.
//!
//! A postcard's line is in the conversation with its address, and follows its latest try at an office until one has told
//! its fate. An answer has its position in its office's log, and its `group_key` says where it is shown.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_client::{Body, Draft, Event};

use super::events::Place;
use super::groups::label_in;
use super::{Revisions, Spelt, Store};
use crate::api::{Fate, Item, Message, POSTCARD_OPEN_S, State};
use crate::{item, party};

/// The memo with the key of the office that last sent a postcard. Its number is the format's version.
pub const LAST_OFFICE: &str = "post office.1";
/// Before an office's key. The memo says when that office was last reminded, and when it last had a new postcard.
const REMINDED: &str = "post office reminded.1 ";
/// Thirty days of an office's usual quota.
const MOST_OPEN: u32 = 600;

fn reminder_of(office: &ResidentKey) -> String {
    format!("{REMINDED}{}", hex::encode(office.0))
}

fn item_in(body: &Body) -> Option<Item> {
    body.parts().unwrap_or_default().iter().find_map(item::of_part)
}

impl Store {
    /// False unless the event is about a postcard.
    pub(super) fn record_post(&self, event: &Event, revisions: &mut Revisions) -> rusqlite::Result<bool> {
        match event {
            Event::Queued { draft, .. }
                if let Some(Item::Postcard { to, number, .. }) = item_in(&draft.body) =>
            {
                self.note_try(draft, &to, number, revisions)?
            }
            Event::Queued { draft, .. }
                if matches!(item_in(&draft.body), Some(Item::OpenPostcards { .. })) => {}
            Event::Restored { contact } | Event::Forked { from: contact, .. }
                if !self.memos_from(&reminder_of(contact))?.is_empty() =>
            {
                self.set_reminded(contact, 0, self.now_ms.get())?
            }
            Event::Shown { from, pos, body, age } if self.office_name(from).is_some() => {
                let item = item_in(body);
                let thread = match item {
                    Some(Item::PostFate { number, fate }) => {
                        self.take_fate(from, number, fate, revisions).and(Ok(None))?
                    }
                    Some(Item::PostAnswer { ref from, number, .. }) => {
                        self.thread_of_answer(from, number, revisions)?
                    }
                    _ => return Ok(false),
                };
                self.cut_gap(from, *pos, revisions)?;
                let state = if thread.is_some() { State::Received } else { State::Vacant };
                let line = self.put(from, Place::Theirs { pos: *pos }, state, revisions.take())?;
                if let Some(thread) = thread {
                    // The office's own conversation may have shown a gap for it.
                    self.run(
                        "UPDATE message SET group_key = ?, awaited_in = contact WHERE id = ?",
                        (thread, line),
                    )?;
                    self.fill(line, body, Some(*age))?;
                    let sql = "UPDATE message SET item = ?, state = 'received' WHERE id = ?";
                    self.run(sql, (item.map(Spelt), line))?;
                }
            }
            Event::Queued { .. } | Event::Shown { .. } => return Ok(false),
            // An office's word outranks a receipt or an expiry.
            _ => {
                let Some(label) = label_in(&mut event.clone()).map(|it| it.0.cast_signed()) else {
                    return Ok(false);
                };
                let sql = "SELECT 1 FROM message WHERE label = ? AND item ->> 'kind' = 'postcard' AND item ->> 'fate' NOT IN ('forgotten')";
                return Ok(self.value::<bool>(sql, [label])?.is_some());
            }
        }
        Ok(true)
    }

    fn office_name(&self, key: &ResidentKey) -> Option<String> {
        let plan = self.plan.borrow();
        plan.iter()
            .flat_map(|it| &it.region.post_offices)
            .find(|it| it.key == key.0)
            .map(|it| it.name.clone())
    }

    pub fn begin_postcards(&self, address: &str) -> rusqlite::Result<()> {
        self.revise(|revisions| self.begin_outside(address, revisions).map(drop))
    }

    fn begin_outside(&self, address: &str, revisions: &mut Revisions) -> rusqlite::Result<String> {
        let key = hex::encode(party::outside(address).0);
        let sql = "INSERT OR IGNORE INTO contact (key, home, name, given_name, trust, activity) VALUES (?, 0, '', ?, 'accepted', ?)";
        self.run(sql, (&key, address, revisions.take())).and(Ok(key))
    }

    pub fn block_postcards(&self, key: &ResidentKey, is_blocked: bool) -> rusqlite::Result<()> {
        let sql = "UPDATE contact SET trust = iif(?, 'blocked', 'accepted'), unblocked_trust = 'accepted' WHERE key = ?";
        self.amend(sql, (is_blocked, &hex::encode(key.0)))
    }

    fn numbered(&self, kind: &str, number: u64) -> rusqlite::Result<Option<Message>> {
        let clause =
            "item ->> 'number' = ? AND item ->> 'kind' = ? AND (label IS NOT NULL OR group_key IS NOT NULL)";
        Ok(self.messages_where(clause, (number.cast_signed(), kind))?.pop())
    }

    fn note_try(
        &self,
        draft: &Draft,
        to: &str,
        number: u64,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let line = match self.numbered("postcard", number)? {
            Some(earlier) => earlier.id,
            None => {
                self.begin_outside(to, revisions)?;
                let line =
                    self.put(&party::outside(to), Place::Ours(draft.id), State::Waiting, revisions.take())?;
                self.fill(line, &draft.body, None).and(Ok(line))?
            }
        };
        self.begin_reminding(&draft.to.key)?;
        let label = draft.id.0.cast_signed();
        self.run(
            "REPLACE INTO erased_label SELECT label, id FROM message WHERE id = ? AND label != ?",
            [line, label],
        )?;
        let sql = "UPDATE message SET label = ?, item = json_set(item, '$.offices[#]', ?, '$.fate', NULL) WHERE id = ?";
        self.run(sql, (label, self.office_name(&draft.to.key).unwrap_or_default(), line))?;
        self.advance(draft.id, State::Waiting, None, revisions)
    }

    fn take_fate(
        &self,
        office: &ResidentKey,
        number: u64,
        fate: Fate,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let Some(Message { id, item: Some(Item::Postcard { fate: known, .. }), state, .. }) =
            self.numbered("postcard", number)?
        else {
            return Ok(());
        };
        if known >= Some(fate) || state == State::Cancelled && fate < Fate::Handed {
            return Ok(());
        }
        let state = match fate {
            Fate::Forgotten => state,
            Fate::Handed => self.begin_reminding(office).and(Ok(State::Delivered))?,
            _ => State::Refused,
        };
        let sql = "UPDATE message SET item = json_set(item, '$.fate', ?), state = ?, overdue = NULL, refusal = NULL, revision = ? WHERE id = ?";
        self.run(sql, (Spelt(fate), Spelt(state), revisions.take(), id))?;
        self.run(
            "REPLACE INTO memo SELECT ?, ? WHERE ?",
            (LAST_OFFICE, hex::encode(office.0), fate == Fate::Handed),
        )
    }

    /// `None` if another office has passed it in, or its writer is blocked.
    fn thread_of_answer(
        &self,
        from: &str,
        number: u64,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<Option<String>> {
        let is_blocked =
            self.contact(&party::outside(from))?.is_some_and(|it| it.trust == crate::api::Trust::Blocked);
        let is_wanted = !is_blocked && self.numbered("post_answer", number)?.is_none();
        is_wanted.then(|| self.begin_outside(from, revisions)).transpose()
    }

    /// Those that have left this device and that fewer than so many offices have had, and those that one has forgotten.
    pub fn unposted(&self, offices: usize) -> rusqlite::Result<Vec<Message>> {
        let clause = "id IN (SELECT id FROM message INDEXED BY message_unposted WHERE item ->> 'kind' = 'postcard'
                AND label IS NOT NULL AND coalesce(item ->> 'fate', 'no_way') IN ('no_way', 'forgotten'))
            AND (state IN ('saved', 'delivered') OR item ->> 'fate' = 'no_way') AND NOT is_resent
            AND (item ->> 'fate' = 'forgotten' OR (SELECT count(DISTINCT value) FROM json_each(item, '$.offices')) < ?)";
        self.messages_where(clause, [offices as i64])
    }

    /// Those that an office has had, and whose answers it may hold.
    pub fn open_postcards(&self) -> rusqlite::Result<Vec<Message>> {
        let clause = "id IN (SELECT id FROM message INDEXED BY message_post WHERE item ->> 'number' IS NOT NULL
            AND item ->> 'kind' = 'postcard' AND label IS NOT NULL AND state = 'delivered' AND at_ms > ? ORDER BY id DESC LIMIT ?)";
        self.messages_where(clause, (self.now_ms.get() - 2000 * i64::from(POSTCARD_OPEN_S), MOST_OPEN))
    }

    /// A reminder that is due already stays so.
    fn begin_reminding(&self, office: &ResidentKey) -> rusqlite::Result<()> {
        let now_ms = self.now_ms.get();
        self.set_reminded(office, self.reminded(office)?.map_or(now_ms, |it| it.0), now_ms)
    }

    fn reminded(&self, office: &ResidentKey) -> rusqlite::Result<Option<(i64, i64)>> {
        Ok(self.memos_from(&reminder_of(office))?.pop().and_then(|it| serde_json::from_str(&it.1).ok()))
    }

    fn set_reminded(&self, office: &ResidentKey, last_ms: i64, newest_ms: i64) -> rusqlite::Result<()> {
        self.run("REPLACE INTO memo VALUES (?, ?)", (reminder_of(office), format!("[{last_ms},{newest_ms}]")))
    }

    /// Each pause is as long as all since her newest postcard. A clock that was put back ends one.
    pub fn must_remind(&self, office: &ResidentKey, least_pause: Duration) -> rusqlite::Result<bool> {
        Ok(self.reminded(office)?.is_some_and(|(last_ms, newest_ms)| {
            let pause_ms = (last_ms - newest_ms).max(least_pause.as_millis() as i64);
            !(0..pause_ms).contains(&(self.now_ms.get() - last_ms))
        }))
    }

    pub fn note_reminder(&self, office: &ResidentKey) -> rusqlite::Result<()> {
        let newest_ms = self.reminded(office)?.map_or(0, |it| it.1);
        self.set_reminded(office, self.now_ms.get(), newest_ms)
    }
}
