//! Reading the history, and the marks that the resident puts on it. Each read takes one page through an
//! index, so a long conversation opens as fast as a short one.

use harbor_bundle::ResidentKey;
use harbor_client::Card;
use harbor_region::NodeId;
use rusqlite::types::FromSqlError;
use rusqlite::{Params, Row};

use super::{Spelt, Store};
use crate::api::{Label, Message, PAGE_ROWS, Trust};

/// A contact, and what in their conversation needs attention.
pub struct Known {
    pub card: Card,
    pub name: String,
    pub trust: Trust,
    pub unread: u32,
    pub emergency_at_ms: Option<i64>,
}

impl Store {
    pub fn contact(&self, key: &ResidentKey) -> rusqlite::Result<Option<Known>> {
        Ok(self.contacts_where("key = ?", [hex::encode(key.0)])?.pop())
    }

    /// Letter case makes no difference, unless two contacts differ in nothing else.
    pub fn contact_named(&self, name: &str) -> rusqlite::Result<Option<Known>> {
        let clause = "folded_name = ? AND name != '' ORDER BY name = ? DESC LIMIT 1";
        Ok(self.contacts_where(clause, (name.to_lowercase(), name))?.pop())
    }

    /// Open emergencies come first, the longest waiting on top, and the blocked come last.
    pub fn contacts(&self, search: &str, skip: u32) -> rusqlite::Result<Vec<Known>> {
        let clause = "instr(folded_name, ?1) OR instr(key, ?1) = 1
            ORDER BY trust = 'blocked', emergency_at_ms NULLS LAST, activity DESC LIMIT ?2 OFFSET ?3";
        self.contacts_where(clause, (search.to_lowercase(), PAGE_ROWS as i64, skip))
    }

    fn contacts_where(&self, clause: &str, params: impl Params) -> rusqlite::Result<Vec<Known>> {
        let sql = format!(
            "SELECT key, home, name, trust,
                (SELECT count(*) FROM message INDEXED BY message_unread WHERE contact = key AND is_unread),
                (SELECT min(at_ms) FROM message INDEXED BY message_open WHERE contact = key AND is_open)
                    AS emergency_at_ms
            FROM contact WHERE {clause}"
        );
        self.rows(&sql, params, |row| {
            let mut key = ResidentKey([0; 32]);
            hex::decode_to_slice(row.get::<_, String>(0)?, &mut key.0).map_err(FromSqlError::other)?;
            Ok(Known {
                card: Card { key, home: NodeId(row.get(1)?) },
                name: row.get(2)?,
                trust: row.get::<_, Spelt<_>>(3)?.0,
                unread: row.get(4)?,
                emergency_at_ms: row.get(5)?,
            })
        })
    }

    /// The last `count` lines before an id, oldest first.
    pub fn messages(
        &self,
        key: &ResidentKey,
        before: Option<i64>,
        count: usize,
    ) -> rusqlite::Result<Vec<Message>> {
        let clause = "contact = ? AND id < ? AND state != 'vacant' ORDER BY id DESC LIMIT ?";
        let mut messages =
            self.messages_where(clause, (hex::encode(key.0), before.unwrap_or(i64::MAX), count as i64))?;
        messages.reverse();
        Ok(messages)
    }

    pub fn changes(&self, key: Option<ResidentKey>, after: i64) -> rusqlite::Result<Vec<Message>> {
        let clause = "revision > ?1 AND (?2 IS NULL OR +contact = ?2) ORDER BY revision LIMIT ?3";
        self.messages_where(clause, (after, key.map(|key| hex::encode(key.0)), PAGE_ROWS as i64))
    }

    pub fn message_labelled(&self, label: Label) -> rusqlite::Result<Option<Message>> {
        Ok(self.messages_where("label = ?", [label.0])?.pop())
    }

    fn messages_where(&self, clause: &str, params: impl Params) -> rusqlite::Result<Vec<Message>> {
        let sql = format!(
            "SELECT id, revision, contact, coalesce((SELECT name FROM contact WHERE key = message.contact), ''),
                state, at_ms, travelled_s, is_emergency, text, file, refusal FROM message WHERE {clause}"
        );
        self.rows(&sql, params, read_message)
    }

    pub fn file(&self, message: i64) -> rusqlite::Result<Option<Vec<u8>>> {
        self.value("SELECT bytes FROM attachment WHERE message = ?", [message])
    }

    /// Files go to the gateway in the order of sending, so this is the one that is going now.
    pub fn first_waiting_file(&self) -> rusqlite::Result<Option<i64>> {
        self.value(
            "SELECT id FROM message WHERE state = 'waiting' AND file IS NOT NULL ORDER BY id LIMIT 1",
            [],
        )
    }

    pub fn mark_read(&self, key: &ResidentKey, revision: i64) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET is_unread = 0 WHERE contact = ? AND is_unread AND revision <= ?";
        self.amend(sql, (hex::encode(key.0), revision))
    }

    pub fn mark_handled(&self, key: &ResidentKey, revision: i64) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET is_open = 0 WHERE contact = ? AND is_open AND revision <= ?";
        self.amend(sql, (hex::encode(key.0), revision))
    }

    pub fn clear(&self, key: &ResidentKey) -> rusqlite::Result<()> {
        let sql = "DELETE FROM message WHERE contact = ? AND state NOT IN ('waiting', 'saved', 'pending')";
        self.amend(sql, [hex::encode(key.0)])
    }

    /// Raises the revision only if a row changed, or two open pages would wake each other for ever.
    fn amend(&self, sql: &str, params: impl Params) -> rusqlite::Result<()> {
        self.revise(|revisions| {
            self.run(sql, params)?;
            if self.db.changes() > 0 {
                revisions.take();
            }
            Ok(())
        })
    }
}

fn read_message(row: &Row<'_>) -> rusqlite::Result<Message> {
    Ok(Message {
        id: row.get(0)?,
        revision: row.get(1)?,
        contact: row.get(2)?,
        name: row.get(3)?,
        state: row.get::<_, Spelt<_>>(4)?.0,
        at_ms: row.get(5)?,
        travelled_s: row.get(6)?,
        is_emergency: row.get(7)?,
        text: row.get(8)?,
        file: row.get::<_, Option<Spelt<_>>>(9)?.map(|file| file.0),
        refusal: row.get::<_, Option<Spelt<_>>>(10)?.map(|refusal| refusal.0),
    })
}
