//! Writes the client's events into the history.

use std::time::Duration;

use harbor_bundle::{Class, ResidentKey, app};
use harbor_client::{Body, Contact, Event, MessageId};

use super::{Revisions, Spelt, Store};
use crate::agreement::is_agreement;
use crate::api::{NO_ROSTER_MEMO, Refusal, State, Trust, UNOPENED_MEMO};
use crate::attachment;

/// Signs of a restore that come within this time, with nothing of ours between them, have one notice.
const ONE_RESTORE: Duration = Duration::from_secs(600);

/// What tells one line of a conversation from the others.
#[derive(Clone, Copy)]
pub(super) enum Place {
    Ours(MessageId),
    Theirs {
        pos: u64,
    },
    /// It has no position.
    Notice,
}

impl Store {
    pub(super) fn record(&self, event: &Event, revisions: &mut Revisions) -> rusqlite::Result<()> {
        if self.record_post(event, revisions)? || self.record_in_group(event, revisions)? {
            return Ok(());
        }
        let mut put = |contact, place, state| self.put(contact, place, state, revisions.take());
        match event {
            Event::Queued { draft, .. } => {
                let id = put(&draft.to.key, Place::Ours(draft.id), State::Waiting)?;
                if let Some(check_in) = draft.body.check_in() {
                    self.settle_failed_check_ins(&draft.to.key, check_in, revisions)?;
                }
                self.fill(id, &draft.body, None)
            }
            Event::Accepted { id, .. } => self.advance(*id, State::Saved, None, revisions),
            Event::Counted { id, machines } => self.count_machines(*id, *machines, revisions),
            Event::Delivered { id } => self.advance(*id, State::Delivered, None, revisions),
            Event::Expired { id, .. } => self.advance(*id, State::Expired, None, revisions),
            Event::Overdue { id, lateness } => self.label_message(*id, *lateness, revisions),
            Event::Demoted { id } => {
                let sql = "UPDATE message SET is_demoted = 1, revision = ? WHERE label = ?";
                self.run(sql, (revisions.take(), id.0.cast_signed()))
            }
            Event::Replaced { id } => self.advance(*id, State::Replaced, None, revisions),
            Event::Revived { id } => self.advance(*id, State::Waiting, None, revisions),
            Event::Cancelled { id } => self.advance(*id, State::Cancelled, None, revisions),
            Event::Withheld { id } => self.advance(*id, State::Withheld, None, revisions),
            Event::Forgotten { to, group, id, label, holds: true } => {
                let sql = "SELECT 1 FROM message WHERE label IN (?1, ?2) UNION ALL SELECT 1 FROM copy WHERE label = ?1
                    UNION ALL SELECT 1 FROM erased_label WHERE label IN (?1, ?2)";
                // Another copy of the post has been reported, or the backup had it as a draft that may not have gone.
                if self.value::<bool>(sql, [id, label].map(|it| it.0.cast_signed()))?.is_some() {
                    return Ok(());
                }
                let to = group.map_or(*to, crate::party::group);
                let line = self.put(&to, Place::Ours(*label), State::Forgotten, revisions.take())?;
                self.run("UPDATE message SET is_unread = 1 WHERE id = ?", [line])?;
                let sql = "UPDATE contact SET activity = ? WHERE key = ?";
                self.run(sql, (revisions.take(), hex::encode(to.0)))
            }
            Event::Forgotten { label: id, .. } => {
                let sql = "UPDATE message SET state = 'vacant', is_unread = 0, revision = ?
                    WHERE label = ? AND state = 'forgotten'";
                self.run(sql, (revisions.take(), id.0.cast_signed()))
            }
            Event::Postponed { id, cause } => {
                let sql = "UPDATE message SET refusal = ?, revision = ? WHERE label = ? AND state = ?";
                let why = cause.map(explain_wait).map(Spelt);
                self.run(sql, (why, revisions.take(), id.0.cast_signed(), Spelt(State::Waiting)))
            }
            Event::Refused { id, refusal } => {
                self.advance(*id, State::Refused, Some(explain(*refusal, self.now_ms.get())), revisions)
            }
            Event::MayHaveGone { id } => {
                let sql = "UPDATE message SET refusal = json_set(refusal, '$.may_have_gone', json('true')) WHERE label = ?";
                self.run(sql, [id.0.cast_signed()])
            }

            Event::Shown { from, pos, body, age } => {
                let id = self.put_theirs(from, *pos, State::Received, revisions)?;
                self.fill(id, body, Some(*age))
            }
            Event::MayBeFromBlock { from, pos } => {
                self.label_from_block(from, pos.cast_signed(), true, revisions)
            }
            // What the backup has came before any block that it lacks, whatever the lost device's clock said.
            Event::RecalledBlock { from, span, holds } => {
                let sql = "SELECT pos FROM message WHERE contact = ? AND state IN ('received', 'folded')
                    AND may_be_from_block != ? AND written_at_ms BETWEEN ? AND ?
                    AND id > (SELECT restored_after FROM profile)";
                let [start, end] = [span.start, span.end].map(|it| (it.as_micros() / 1000).cast_signed());
                let params = (hex::encode(from.0), holds, start, end);
                let positions = self.rows(sql, params, |row| row.get(0))?;
                positions.into_iter().try_for_each(|pos| self.label_from_block(from, pos, *holds, revisions))
            }
            Event::Pending { from, positions } => {
                self.open_gap(from, positions.clone(), self.kind_of_gap(from)?, revisions)
            }
            Event::Missing { from, positions } => {
                // Who has written since our restore has sent again all that the other device did not confirm.
                let unexplained = Some(self.kind_of_gap(from)?).filter(|&kind| kind == State::Elsewhere);
                [State::Pending].into_iter().chain(unexplained).try_for_each(|old| {
                    self.change_gap(from, positions.clone(), (old, State::Missing), revisions)
                })
            }
            Event::GapOverdue { from, positions, lateness } => {
                self.label_gap(from, positions.clone(), *lateness, revisions)
            }
            Event::Awaited { from, positions } => {
                self.change_gap(from, positions.clone(), (State::Elsewhere, State::Pending), revisions)
            }
            Event::Discarded { from, positions } => {
                self.explain_gap(from, positions.clone(), State::Discarded, revisions)
            }
            Event::Skipped { from, positions } => {
                self.explain_gap(from, positions.clone(), State::Vacant, revisions)?;
                // With no time, it holds its place even if the conversation is cleared.
                let sql = "UPDATE message SET at_ms = 0, written_at_ms = 0
                    WHERE contact = ? AND pos >= ? AND pos < ? AND state = 'vacant'";
                self.run(
                    sql,
                    (hex::encode(from.0), positions.start.cast_signed(), positions.end.cast_signed()),
                )
            }
            Event::Vacant { from, positions } => {
                self.change_gap(from, positions.clone(), (State::Restored, State::Vacant), revisions)?;
                self.explain_gap(from, positions.clone(), State::Vacant, revisions)
            }
            Event::Forked { from, pos } => put(from, Place::Theirs { pos: *pos }, State::Restored).map(drop),
            Event::Above { from, positions, below } => self.lift(from, positions.clone(), below, revisions),
            Event::Unopened => {
                revisions.take();
                self.run("REPLACE INTO memo VALUES (?, 'yes')", [UNOPENED_MEMO])
            }
            Event::RosterCame => self.run("DELETE FROM memo WHERE key = ?", [NO_ROSTER_MEMO]),

            Event::KeyChanged { name, old, new } => {
                self.run("UPDATE contact SET former_name = ? WHERE key = ?", (name, hex::encode(old.0)))?;
                // Her check-ins are for the person, and whoever holds the old key may be somebody else.
                let sql = "UPDATE contact SET is_family = key = ?2 WHERE key IN (?1, ?2)
                    AND (SELECT is_family FROM contact WHERE key = ?1)";
                self.run(sql, (hex::encode(old.0), hex::encode(new.0)))?;
                put(old, Place::Notice, State::KeyChanged)?;
                put(new, Place::Notice, State::KeyChanged)?;
                self.groups_with(old)?.iter().try_for_each(|group| {
                    self.put(group, Place::Notice, State::KeyChanged, revisions.take()).map(drop)
                })
            }
            Event::Restored { contact } if self.has_just_told_of_restore(contact)? => Ok(()),
            Event::Restored { contact } => put(contact, Place::Notice, State::Restored).map(drop),
            Event::Identified { stand_in, key } => self.identify(stand_in, key, revisions),
            Event::Aliased { .. } => Ok(()),
            Event::Returned => self.note_other_device(revisions),
            Event::WentBack => self.note_going_back(),
            Event::Family(event) => self.record_family(*event),
            Event::Call(event) => self.record_call(event, revisions),
            Event::Contact(contact) => self.put_contact(contact, revisions.take()),
            // Alerts are in the client's own records.
            Event::Alert(_) => Ok(()),
            Event::Group(_)
            | Event::Attached { .. }
            | Event::Detached
            | Event::Displaced
            | Event::Outlook { .. }
            | Event::GatewayFailing => Ok(()),
        }
    }

    fn label_from_block(
        &self,
        from: &ResidentKey,
        pos: i64,
        is_labelled: bool,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET may_be_from_block = ?3, revision = ?4, state = CASE
                WHEN state NOT IN ('received', 'folded') THEN state
                WHEN ?3 AND NOT (is_emergency OR is_agreement) THEN 'folded' ELSE 'received' END
            WHERE contact = ?1 AND pos = ?2";
        self.run(sql, (hex::encode(from.0), pos, is_labelled, revisions.take()))
    }

    /// One restore shows in many ways.
    fn has_just_told_of_restore(&self, contact: &ResidentKey) -> rusqlite::Result<bool> {
        let sql = "SELECT state, at_ms, label IS NOT NULL FROM message WHERE contact = ? AND NOT (state = 'restored' AND pos IS NOT NULL)
            ORDER BY id DESC LIMIT 256";
        let read = |row: &rusqlite::Row<'_>| <(Spelt<State>, i64, bool)>::try_from(row);
        let lines = self.rows(sql, [hex::encode(contact.0)], read)?;
        let mut theirs = lines.into_iter().take_while(|&(.., is_ours)| !is_ours);
        Ok(theirs
            .any(|(Spelt(state), at_ms, _)| state == State::Restored && self.time_since(at_ms) < ONE_RESTORE))
    }

    /// A gap that shows itself now may be one that the device before a restore had filled.
    fn kind_of_gap(&self, contact: &ResidentKey) -> rusqlite::Result<State> {
        let sql = "SELECT iif(restored_at_ms IS NULL, 'pending', 'elsewhere') FROM contact WHERE key = ?";
        Ok(self.value(sql, [hex::encode(contact.0)])?.map_or(State::Pending, |Spelt(state)| state))
    }

    /// A message from before our restore may come after a later one, if it is of a life that its sender has forgotten.
    /// The other device may have filled the gaps that it shows.
    pub(super) fn doubt_old_gaps(&self, events: &[Event], revisions: &mut Revisions) -> rusqlite::Result<()> {
        for (place, event) in events.iter().enumerate() {
            let Event::Pending { from, positions } = event else { continue };
            let Some(restored_at_ms) = self.value("SELECT restored_at_ms FROM profile", [])?.flatten() else {
                break;
            };
            let later = &events[place + 1..];
            let age = later.iter().find_map(|it| match it {
                Event::Shown { from: sender, age, .. } if sender == from => Some(*age),
                _ => None,
            });
            let awaited_end = match later.first() {
                Some(Event::Awaited { positions, .. }) => positions.end,
                _ => positions.start,
            };
            if age > Some(self.time_since(restored_at_ms)) && awaited_end < positions.end {
                self.change_gap(
                    from,
                    awaited_end..positions.end,
                    (State::Pending, State::Elsewhere),
                    revisions,
                )?;
            }
        }
        Ok(())
    }

    fn put_theirs(
        &self,
        from: &ResidentKey,
        pos: u64,
        state: State,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<i64> {
        self.cut_gap(from, pos, revisions)?;
        self.put(from, Place::Theirs { pos }, state, revisions.take())
    }

    /// Adds a line at the end, or changes the one at this position. Returns its id.
    pub(super) fn put(
        &self,
        contact: &ResidentKey,
        place: Place,
        state: State,
        revision: i64,
    ) -> rusqlite::Result<i64> {
        let (label, pos) = match place {
            Place::Ours(id) => (Some(id.0.cast_signed()), None),
            Place::Theirs { pos } => (None, Some(pos.cast_signed())),
            Place::Notice => (None, None),
        };
        let sql = "INSERT INTO message (contact, label, pos, state, at_ms, written_at_ms, revision)
            VALUES (?1, ?2, ?3, ?4, ?5, ?5, ?6) ON CONFLICT (contact, pos) DO UPDATE
            SET state = ?4, overdue = NULL, revision = ?6 RETURNING id";
        let params = (hex::encode(contact.0), label, pos, Spelt(state), self.now_ms.get(), revision);
        self.db.prepare_cached(sql)?.query_row(params, |row| row.get(0))
    }

    /// Gives a line its content. Only a message of theirs has `travelled`.
    pub(super) fn fill(&self, id: i64, body: &Body, travelled: Option<Duration>) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET at_ms = ?2, travelled_s = ?3, is_emergency = ?4, is_unread = ?5,
            is_open = ?4 AND ?5, written_at_ms = ?2 - 1000 * ?3 WHERE id = ?1";
        let travelled_s = travelled.map_or(0, |age| u32::try_from(age.as_secs()).unwrap_or(u32::MAX));
        self.run(
            sql,
            (id, self.now_ms.get(), travelled_s, body.class() == Class::Emergency, travelled.is_some()),
        )?;
        let sql = "UPDATE contact SET activity = iif(key = coalesce(group_key, key), revision, activity),
                restored_at_ms = iif(is_unread AND written_at_ms >= restored_at_ms, NULL, restored_at_ms)
            FROM message WHERE id = ? AND key IN (message.contact, group_key)";
        self.run(sql, [id])?;
        self.take_job(id, body, travelled.is_some())?;
        let has_item = self.take_parts(id, body, travelled.is_some())?;
        match body.unpack() {
            Ok(plain) if body.class() == Class::Bulk => {
                let (file, bytes) = attachment::unwrap(&plain);
                self.run("UPDATE message SET file = ?2 WHERE id = ?1", (id, Spelt(file)))?;
                self.run("REPLACE INTO attachment VALUES (?, ?)", (id, bytes))
            }
            Ok(plain) if is_agreement(&plain) => {
                self.run("UPDATE message SET is_agreement = 1 WHERE id = ?", [id])
            }
            Ok(_) if has_item && !body.has_words() => Ok(()),
            Ok(plain) if body.has_words() => {
                if travelled.is_none() {
                    self.forget_sent_draft(id, &String::from_utf8_lossy(&plain))?;
                }
                self.run("UPDATE message SET text = ?2 WHERE id = ?1", (id, String::from_utf8_lossy(&plain)))
            }
            _ => self.run("UPDATE message SET state = ?2 WHERE id = ?1", (id, Spelt(State::Unreadable))),
        }
    }

    /// The line keeps its revision, so a script that follows changes sees each state once.
    fn count_machines(&self, id: MessageId, machines: u8, revisions: &mut Revisions) -> rusqlite::Result<()> {
        for table in ["message", "copy"] {
            let sql = format!(
                "UPDATE {table} SET machines = ?1 WHERE label = ?2 AND machines IS NOT ?1 RETURNING 1"
            );
            if self.value::<bool>(&sql, (machines, id.0.cast_signed()))?.is_some() {
                revisions.take();
            }
        }
        Ok(())
    }

    pub(super) fn advance(
        &self,
        id: MessageId,
        state: State,
        refusal: Option<Refusal>,
        revisions: &mut Revisions,
    ) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET state = ?, overdue = NULL, refusal = ?, revision = ? WHERE label = ?";
        self.run(sql, (Spelt(state), refusal.map(Spelt), revisions.take(), id.0.cast_signed()))
    }

    fn put_contact(
        &self,
        Contact { card, name, trust, is_walk_up }: &Contact,
        revision: i64,
    ) -> rusqlite::Result<()> {
        let trust = match trust {
            harbor_client::Trust::Stranger => Trust::Stranger,
            harbor_client::Trust::Accepted => Trust::Accepted,
            harbor_client::Trust::Verified => Trust::Verified,
            harbor_client::Trust::Blocked => Trust::Blocked,
        };
        let sql = "INSERT INTO contact (key, home, name, trust, activity, is_walk_up, restored_at_ms)
            VALUES (?1, ?2, ?3, ?4, ?5, ?6, (SELECT restored_at_ms FROM profile))
            ON CONFLICT DO UPDATE SET home = ?2, name = ?3, trust = ?4, is_walk_up = ?6,
                unblocked_trust = iif(trust = 'blocked', unblocked_trust, trust),
                former_name = iif(?3 = '', former_name, NULL)";
        self.run(sql, (hex::encode(card.key.0), card.home.0, name, Spelt(trust), revision, is_walk_up))
    }
}

fn explain_wait(cause: app::Obstacle) -> Refusal {
    let reason = match cause {
        app::Obstacle::Room => "the gateway had no room to save it, and the app keeps trying",
        app::Obstacle::Disk => "the gateway's storage was failing, and the app keeps trying",
    };
    Refusal { reason: reason.into(), retry_at_ms: None, largest_bytes: None, may_have_gone: false }
}

fn explain(refusal: app::Refusal, now_ms: i64) -> Refusal {
    let (reason, retry_after) = match refusal {
        app::Refusal::Overload { retry_after } => ("the network is too busy for files", Some(retry_after)),
        app::Refusal::LowBattery { retry_after } => {
            ("the gateway's battery is too low for files", Some(retry_after))
        }
        app::Refusal::Quota { retry_after } => ("there is no room to store it", Some(retry_after)),
        app::Refusal::TooLarge { .. } => ("it is too large for the gateways and links that work now", None),
        app::Refusal::Invalid => ("the gateway does not take this message or address", None),
    };
    let after_ms = |wait: Duration| now_ms.saturating_add(wait.as_millis().try_into().unwrap_or(i64::MAX));
    let largest_bytes = match refusal {
        // The node speaks of the packed body, which also has the file's name, and may be a byte longer for packing.
        app::Refusal::TooLarge { largest_bytes } => {
            Some(largest_bytes.saturating_sub(crate::attachment::LONGEST_HEAD_BYTES as u32 + 1))
        }
        _ => None,
    };
    Refusal {
        reason: reason.into(),
        retry_at_ms: retry_after.map(after_ms),
        largest_bytes,
        may_have_gone: false,
    }
}

#[cfg(test)]
mod tests {
    use harbor_bundle::Instant;
    use harbor_client::{Card, Draft, Storage, StorageError, Writes};
    use harbor_region::NodeId;

    use super::*;

    #[test]
    fn a_message_says_why_it_waits_only_while_it_does() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let (to, id) = (Card { key: ResidentKey([1; 32]), home: NodeId(0) }, MessageId(1));
        let draft =
            Draft { id, to, body: Body::pack(Class::Normal, b"text"), lifetime: Draft::DEFAULT_LIFETIME };
        let postponed = Event::Postponed { id, cause: Some(app::Obstacle::Room) };
        for (event, state, says_why) in [
            (Event::Queued { draft, at: Instant::ZERO }, State::Waiting, false),
            (postponed.clone(), State::Waiting, true),
            (Event::Accepted { id, pos: 1 }, State::Saved, false),
            (postponed, State::Saved, false),
        ] {
            store.commit(Writes::new(), &[event])?;
            let message = store.messages(&to.key, None, 1)?.remove(0);
            assert_eq!((message.state, message.refusal.is_some()), (state, says_why));
        }
        Ok(())
    }

    #[test]
    fn a_text_that_a_later_one_has_overtaken_is_no_wait() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let (to, body) =
            (Card { key: ResidentKey([1; 32]), home: NodeId(0) }, Body::pack(Class::Normal, b"text"));
        for id in [1, 2].map(MessageId) {
            let draft = Draft { id, to, body: body.clone(), lifetime: Draft::DEFAULT_LIFETIME };
            store.commit(
                Writes::new(),
                &[Event::Queued { draft, at: Instant::ZERO }, Event::Accepted { id, pos: id.0 }],
            )?;
        }
        store.set_clock(Instant::ZERO + Duration::from_secs(600));
        assert_eq!(store.waits(Some(to.key))?.text_s, 600);
        store.commit(Writes::new(), &[Event::Delivered { id: MessageId(2) }])?;
        assert_eq!(store.waits(Some(to.key))?.text_s, 0);
        Ok(())
    }

    #[test]
    fn what_may_be_from_a_block_is_folded_unless_it_is_an_emergency() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let from = ResidentKey([1; 32]);
        for (pos, class, state) in [(1, Class::Normal, State::Folded), (2, Class::Emergency, State::Received)]
        {
            let shown = Event::Shown { from, pos, body: Body::pack(class, b"text"), age: Duration::ZERO };
            store.commit(Writes::new(), &[shown, Event::MayBeFromBlock { from, pos }])?;
            let line = store.messages(&from, None, 1)?.remove(0);
            assert_eq!(
                (line.state, line.may_be_from_block, line.text.is_none()),
                (state, true, state == State::Folded)
            );
            assert_eq!(line.folded.map_or(line.text, |folded| folded.text).as_deref(), Some("text"));
        }
        Ok(())
    }

    #[test]
    fn a_refusal_of_a_draft_from_an_earlier_run_says_that_it_may_have_gone() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let (to, id) = (Card { key: ResidentKey([1; 32]), home: NodeId(0) }, MessageId(1));
        let draft = Draft { id, to, body: Body::pack(Class::Bulk, b"photo"), lifetime: Duration::MAX };
        let refused = Event::Refused { id, refusal: app::Refusal::Invalid };
        for (events, may_have_gone) in [
            (vec![Event::Queued { draft, at: Instant::ZERO }, refused], false),
            (vec![Event::MayHaveGone { id }], true),
        ] {
            store.commit(Writes::new(), &events)?;
            assert_eq!(
                store.messages(&to.key, None, 1)?.remove(0).refusal.map(|it| it.may_have_gone),
                Some(may_have_gone)
            );
        }
        Ok(())
    }

    #[test]
    fn the_signs_of_one_restore_have_one_notice() -> Result<(), StorageError> {
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let (from, body) = (ResidentKey([1; 32]), Body::pack(Class::Normal, b"text"));
        let mut counts = Vec::new();
        for (pos, at_s) in (1..).zip([0, 1, 100, 3600]) {
            store.set_clock(Instant::ZERO + Duration::from_secs(at_s));
            let shown = Event::Shown { from, pos, body: body.clone(), age: Duration::ZERO };
            store.commit(Writes::new(), &[Event::Restored { contact: from }, shown])?;
            counts.push(
                store.messages(&from, None, 99)?.iter().filter(|it| it.state == State::Restored).count(),
            );
        }
        assert_eq!(counts, [1, 1, 1, 2]);
        Ok(())
    }

    #[test]
    fn a_file_of_the_largest_size_that_is_named_fits_under_any_name() {
        let named = explain(app::Refusal::TooLarge { largest_bytes: 5000 }, 0).largest_bytes.unwrap();
        let body = crate::attachment::wrap(&"n".repeat(300), &vec![0xFF; named as usize]).unwrap();
        assert!((4999..=5000).contains(&Body::pack(Class::Bulk, &body).packed().len()));
    }

    #[test]
    fn a_line_keeps_its_place_through_every_change_of_state() -> Result<(), StorageError> {
        use State::{Delivered, Expired, Missing, Pending, Received, Waiting};
        let mut store = Store::open(rusqlite::Connection::open_in_memory()?)?;
        let (from, id, body) =
            (ResidentKey([1; 32]), MessageId(u64::MAX), Body::pack(Class::Normal, b"text"));
        let to = Card { key: from, home: NodeId(0) };
        let draft = Draft { id, to, body: body.clone(), lifetime: Draft::DEFAULT_LIFETIME };
        let shown = |pos| Event::Shown { from, pos, body: body.clone(), age: Duration::ZERO };
        let mut after = |events: &[Event]| -> Result<Vec<State>, StorageError> {
            store.commit(Writes::new(), events)?;
            Ok(store.messages(&from, None, 10)?.iter().map(|message| message.state).collect())
        };

        after(&[Event::Pending { from, positions: 1..3 }])?;
        let states = after(&[shown(3), Event::Queued { draft, at: Instant::ZERO }])?;
        assert_eq!(states, [Pending, Pending, Received, Waiting]);
        let states = after(&[Event::Missing { from, positions: 1..2 }, Event::Expired { id, pos: None }])?;
        assert_eq!(states, [Missing, Pending, Received, Expired]);
        let states = after(&[shown(1), Event::Vacant { from, positions: 2..3 }, Event::Delivered { id }])?;
        assert_eq!(states, [Received, Received, Delivered]);
        Ok(())
    }
}
