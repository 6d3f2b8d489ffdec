//! What the resident does to the history: reading, handling and erasing. Each acts only on what they saw.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use rusqlite::Params;

use super::Store;
use super::groups::{IS_MARKER, THREAD};
use super::order::PLACE;
use super::tidings::HUSK;
use crate::api::Mark;

/// Nothing is erased that may still change, or that somebody must still deal with. Nor is a desk's log,
/// which the third parameter asks for, nor the resident's own open call since the fourth.
const IS_SETTLED: &str = "state NOT IN ('waiting', 'saved', 'pending') AND NOT is_open
    AND NOT (state = 'expired' AND overdue IS NOT NULL)
    AND NOT EXISTS (SELECT 1 FROM copy WHERE copy.message = id
        AND (copy.state IN ('waiting', 'saved') OR copy.state = 'expired' AND copy.overdue IS NOT NULL))
    AND NOT (state = 'delivered' AND call IS NOT NULL AND call ->> 'stage' != 'closed' AND at_ms > ?4)
    AND NOT (?3 AND is_emergency AND state = 'received')";
const IS_GAP: &str = "pos IS NOT NULL AND state IN ('missing', 'elsewhere')";
const IS_SHARED: &str = "coalesce(awaited_in, '') != ''";

impl Store {
    /// Lines above those in sight count as read too, unless they are emergencies.
    pub fn mark_read(
        &self,
        key: &ResidentKey,
        revision: i64,
        [first, last]: [i64; 2],
        closes_emergencies: bool,
    ) -> rusqlite::Result<()> {
        let sql = format!("UPDATE message INDEXED BY message_unread SET is_unread = 0, is_open = is_open AND NOT ?5
            WHERE {THREAD} = ?1 AND is_unread AND revision <= ?2 AND {PLACE} <= ?4 AND ({PLACE} >= ?3 OR NOT is_emergency)");
        let (first, last) = (self.place_of(first)?, self.place_of(last)?);
        self.amend(&sql, (&hex::encode(key.0), revision, &first, &last, closes_emergencies))
    }

    /// For an emergency that no other dispatcher sees.
    pub fn mark_alone(&self, message: i64, mark: Mark, me: ResidentKey) -> rusqlite::Result<()> {
        self.revise(|revisions| {
            self.put_mark(
                message,
                mark,
                Vec::from_iter((mark != Mark::New).then_some(me)).as_slice(),
                revisions,
            )
        })
    }

    /// A desk whose plan did not list it yet has closed by reading them the emergencies that it must still work.
    pub fn reopen_merely_read(&self, within: Duration) -> rusqlite::Result<()> {
        let sql =
            "UPDATE message INDEXED BY message_call SET is_open = 1 WHERE is_emergency AND state = 'received'
            AND NOT is_open AND handled_at_ms IS NULL AND at_ms > ?";
        self.amend(sql, [self.now_ms.get() - within.as_millis() as i64])
    }

    pub fn mark_resent(&self, message: i64) -> rusqlite::Result<()> {
        let sql = "UPDATE message SET is_resent = 1, revision = ? WHERE id = ?";
        self.revise(|revisions| self.run(sql, (revisions.take(), message)))
    }

    /// The row stays as a vacant one, which is how a page learns of it.
    pub fn erase(&self, message: i64, keeps_log: bool) -> rusqlite::Result<()> {
        self.revise(|revisions| {
            let sender = self.value("SELECT unhex(contact) FROM message WHERE id = ?", [message])?;
            let husks = sender.map_or(Ok(Vec::new()), |key| self.review_husks(&ResidentKey(key)))?;
            self.vacate(message, Some(revisions.take()), keeps_log, husks.contains(&message))
        })
    }

    fn vacate(
        &self,
        message: i64,
        revision: Option<i64>,
        keeps_log: bool,
        leaves_husk: bool,
    ) -> rusqlite::Result<()> {
        let sql = format!(
            "UPDATE message SET state = 'vacant', label = NULL, text = NULL, file = NULL, refusal = NULL,
                call = NULL, author = NULL, item = NULL, is_unread = 0, revision = coalesce(?1, revision),
                husk = iif(?5, coalesce(husk, {HUSK}), NULL), tiding = iif(?5, tiding, NULL)
                WHERE id = ?2 AND {IS_SETTLED}"
        );
        self.run(&sql, (revision, message, keeps_log, self.open_since_ms(), leaves_husk))?;
        self.run("DELETE FROM attachment WHERE message = ? AND changes() > 0", [message])?;
        self.run(
            "DELETE FROM copy WHERE message = (SELECT id FROM message WHERE id = ? AND state = 'vacant')",
            [message],
        )
    }

    /// A gap stays as a vacant row with no time, to hold the place of a message that comes after all.
    pub fn clear(&self, key: &ResidentKey, revision: i64, keeps_log: bool) -> rusqlite::Result<()> {
        let key = hex::encode(key.0);
        self.revise(|revisions| {
            let sql = format!("SELECT DISTINCT unhex(contact) FROM message WHERE {THREAD} = ?");
            for sender in self.rows(&sql, [&key], |row| row.get(0).map(ResidentKey))? {
                for line in self.review_husks(&sender)? {
                    let sql =
                        format!("SELECT 1 FROM message WHERE id = ? AND {THREAD} = ? AND revision <= ?");
                    if self.value::<bool>(&sql, (line, &key, revision))?.is_some() {
                        self.vacate(line, None, keeps_log, true)?;
                    }
                }
            }
            let sql = format!(
                "DELETE FROM message WHERE {THREAD} = ? AND revision <= ? AND {IS_SETTLED} AND husk IS NULL
                    AND NOT ({IS_GAP}) AND NOT ({IS_MARKER} AND {IS_SHARED}) AND NOT (state = 'vacant' AND at_ms = 0)"
            );
            self.run(&sql, (&key, revision, keeps_log, self.open_since_ms()))?;
            let sql = format!(
                "UPDATE message SET state = 'vacant', overdue = NULL, at_ms = 0, written_at_ms = 0
                WHERE contact = ? AND revision <= ? AND {IS_GAP} AND NOT {IS_SHARED}"
            );
            self.run(&sql, (&key, revision))?;
            let sql = format!(
                "UPDATE message INDEXED BY message_marker SET awaited_in = replace(awaited_in, ?1, '')
                WHERE {IS_MARKER} AND instr(awaited_in, ?1) AND revision <= ?2 AND state != 'pending'"
            );
            self.run(&sql, (&key, revision))?;
            self.run("UPDATE contact SET cleared = ? WHERE key = ?", (revisions.take(), &key))
        })
    }

    /// A call that no desk ever closes must not stay for good.
    fn open_since_ms(&self) -> i64 {
        self.now_ms.get() - harbor_client::Draft::DEFAULT_LIFETIME.as_millis() as i64
    }

    /// Raises the revision only if a row changed, or two open pages would wake each other for ever.
    pub(super) fn amend(&self, sql: &str, params: impl Params + Copy) -> rusqlite::Result<()> {
        self.revise(|revisions| {
            self.run(sql, params)?;
            if self.db.changes() > 0 {
                revisions.take();
            }
            Ok(())
        })
    }
}
