//! When a row in Family can't be relied on, and what settles that.
//!
//! A restore or a block may have taken any of a relative's words. Their row is then in doubt until their app has
//! restated all that stands, in answer to that very doubt. No clock has a say.

use harbor_bundle::ResidentKey;
use harbor_client::{Doubt, Event, FamilyEvent, Restatement};

use super::{Spelt, Store};

/// What the app may lack of one conversation, and what they may.
#[derive(Default)]
pub struct Doubts {
    /// It is there while their row is in doubt.
    pub ours: Option<Doubt>,
    pub is_from_block: bool,
    /// The latest that they have told of.
    pub theirs: u16,
    /// Their app may have lost our lines up to the one with this id.
    pub lost_up_to: Option<i64>,
    /// Our app may have forgotten lines of ours that came after this one.
    pub forgot_after: Option<i64>,
    /// A block has discarded something of theirs after this line.
    pub discarded_after: Option<i64>,
}

const LAST_LINE: &str = "(SELECT coalesce(max(id), 0) FROM message)";

fn new_name() -> u16 {
    u16::from_le_bytes(crate::random())
}

impl Store {
    pub fn doubts(&self, key: &ResidentKey) -> rusqlite::Result<Doubts> {
        let sql = "SELECT doubt, is_from_block, their_doubt, restored_after, forgot_after, discarded_after
            FROM contact WHERE key = ?";
        let read = |row: &rusqlite::Row<'_>| {
            let (ours, is_from_block, theirs, lost_up_to, forgot_after, discarded_after) = row.try_into()?;
            let ours = Option::<i64>::map(ours, |name| Doubt(name as u16));
            Ok(Doubts { ours, is_from_block, theirs, lost_up_to, forgot_after, discarded_after })
        };
        Ok(self.rows(sql, [hex::encode(key.0)], read)?.pop().unwrap_or_default())
    }

    /// This app has gone back in time, so every row is in doubt anew.
    pub(super) fn doubt_everyone(&self) -> rusqlite::Result<()> {
        let sql = format!(
            "UPDATE contact SET is_from_backup = 1, doubt = ?, awaited = NULL, forgot_after = {LAST_LINE}
            WHERE key NOT IN (SELECT group_key FROM member)"
        );
        self.run(&sql, [new_name()])
    }

    pub(super) fn record_family(&self, event: FamilyEvent) -> rusqlite::Result<()> {
        let update = |key: ResidentKey, change: &str, value: u16| {
            self.run(&format!("UPDATE contact SET {change} AND key = ?2"), (value, hex::encode(key.0)))
        };
        match event {
            FamilyEvent::Sent { id, mark } => {
                let sql = "SELECT id, unhex(contact) FROM message WHERE label = ?";
                let line = self.rows(sql, [id.0.cast_signed()], |row| row.try_into())?.pop();
                line.map_or(Ok(()), |(id, key)| self.mark_ours(&ResidentKey(key), id, mark))
            }
            FamilyEvent::Came { from, pos, mark } => {
                let sql = "UPDATE message SET tiding = json_set(coalesce(tiding, '{}'), '$.mark', ?)
                    WHERE contact = ? AND pos = ?";
                self.run(sql, (mark, hex::encode(from.0), pos.cast_signed()))?;
                self.review_doubt(&from)
            }
            // One restore shows in many ways, and they may have been told its name already.
            FamilyEvent::Forgot { contact } => {
                let change = format!(
                    "is_from_backup = 1, doubt = coalesce(doubt, ?1),
                    forgot_after = coalesce(iif(is_from_backup, forgot_after, NULL), {LAST_LINE}) WHERE TRUE"
                );
                update(contact, &change, new_name())
            }
            FamilyEvent::Told { to, doubt } => update(to, "doubt = ?1 WHERE doubt IS NOT NULL", doubt.0),
            FamilyEvent::Heard { from, doubt } => self.hear_doubt(&from, doubt),
            FamilyEvent::Discarded { from, is_tiding } => {
                update(from, &format!("discarded_after = {LAST_LINE} WHERE ?1"), 1)?;
                let change = "is_from_block = 1, doubt = ?1, awaited = NULL WHERE TRUE";
                if is_tiding { update(from, change, new_name()) } else { Ok(()) }
            }
            FamilyEvent::Recalled { contact, is_family } => {
                update(contact, "is_family = ?1 WHERE TRUE", is_family.into())
            }
        }
    }

    pub(super) fn hear_doubt(&self, from: &ResidentKey, Doubt(name): Doubt) -> rusqlite::Result<()> {
        let sql = format!("UPDATE contact SET their_doubt = ?, restored_after = {LAST_LINE} WHERE key = ?");
        self.run(&sql, (name, hex::encode(from.0)))
    }

    /// It is kept apart from the notice, which can be erased.
    pub(super) fn follow_restores(&self, event: &Event) -> rusqlite::Result<()> {
        let (Event::Restored { contact } | Event::Forked { from: contact, .. }) = event else {
            return Ok(());
        };
        let sql = format!("UPDATE contact SET restored_after = {LAST_LINE} WHERE key = ?");
        self.run(&sql, [hex::encode(contact.0)])
    }

    pub(super) fn hear_restatement(&self, from: &ResidentKey, said: &Restatement) -> rusqlite::Result<()> {
        let key = hex::encode(from.0);
        let sql = "SELECT 1 FROM contact WHERE key = ? AND (doubt < 0 OR doubt = ?)";
        if self.value::<bool>(sql, (&key, said.answers))?.is_none() {
            return Ok(());
        }
        if let Some(standing) = &said.standing {
            self.run("UPDATE contact SET awaited = ? WHERE key = ?", (Spelt(standing), &key))?;
        }
        if let (Some(theirs), Some(after)) = (&said.yours, self.doubts(from)?.forgot_after) {
            // What she has written since may still be on its way.
            let ours = Vec::from_iter(self.tidings(from)?.under_way.standing());
            let is_known = |mark: &u16| ours.iter().any(|it| it.mark == *mark);
            if theirs.iter().all(is_known)
                && ours.iter().all(|it| it.line > after || theirs.contains(&it.mark))
            {
                self.run("UPDATE contact SET forgot_after = NULL WHERE key = ?", [&key])?;
            }
        }
        Ok(())
    }

    /// A restatement may pass the repeats that went with it.
    fn review_doubt(&self, of: &ResidentKey) -> rusqlite::Result<()> {
        let sql = "SELECT value FROM contact, json_each(awaited) WHERE contact.key = ?";
        let awaited: Vec<u16> = self.rows(sql, [hex::encode(of.0)], |row| row.get(0))?;
        if !awaited.is_empty() {
            let words = self.tidings(of)?.theirs;
            if !awaited.iter().all(|&mark| words.has_had(mark)) {
                return Ok(());
            }
        }
        let sql = "UPDATE contact SET doubt = NULL, awaited = NULL, is_from_backup = 0, is_from_block = 0
            WHERE key = ? AND awaited IS NOT NULL";
        self.run(sql, [hex::encode(of.0)])
    }
}
