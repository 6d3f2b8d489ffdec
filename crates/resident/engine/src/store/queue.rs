//! Reading a desk's queue. A caller has one place in it, however often they have called.

use std::time::Duration;

use harbor_bundle::ResidentKey;
use harbor_client::{CallId, Draft, MessageId};

use super::{Known, Spelt, Store};
use crate::api::{Label, Message, Only, PAGE_ROWS, Pin, Section};
use crate::party;

/// A dispatcher marks only the calls that are shown with the buttons, and then sees the next.
const MOST_SHOWN: u32 = harbor_client::MOST_WORDS as u32;

/// In one answer to a script, which is then about a megabyte.
const MOST_LISTED: u32 = 1000;

/// The two clocks are not read at the same moment, and a call's time of writing is to the second.
const LEAST_STEP_MS: i64 = 1000;

/// Each caller with an open call, when they first wrote, and who has taken them. Any words that no colleague has
/// make them new.
pub(super) const CALLERS: &str =
    "SELECT contact, min(written_at_ms - clock_ahead_ms) AS since_ms, min(id) AS first, iif(max(holder) = 2, 2, min(holder)) AS holder,
    min(holder) = 0 AS has_untaken FROM message INDEXED BY message_open WHERE is_open GROUP BY contact";
/// The lines of the resident's own calls.
const OWN: &str = "contact = ?1 AND call IS NOT NULL AND state NOT IN ('vacant', 'withheld')";
/// A close lasts only so long on its way, so a desk's word on a line from before `?2` may be out of date.
const IS_OVER: &str =
    "(call ->> 'stage' IN ('closed', 'expired') OR call ->> 'stage' IN ('shown', 'taken') AND at_ms < ?2)";

impl Store {
    /// By rank, and then by age. Of a dispatcher's own callers, those with new words come first.
    pub fn queue(&self, section: Section, only: Option<Only>, skip: u32) -> rusqlite::Result<Vec<Known>> {
        let holder = match section {
            Section::New => 0,
            Section::Taken => 1,
            Section::Mine => 2,
        };
        let (rank, need) = match only {
            Some(Only::Rank(rank)) => (Some(rank as u8), None),
            Some(Only::Need(need)) => (None, Some(Spelt(need))),
            None => (None, None),
        };
        let open = "FROM message INDEXED BY message_open WHERE contact = callers.contact AND is_open";
        let sql = format!(
            "SELECT unhex(contact), (SELECT min(CASE call ->> 'rank' WHEN 'life' THEN 0 WHEN 'lesser' THEN 2 ELSE 1 END) {open}) AS rank
            FROM ({CALLERS}) AS callers WHERE holder = ?1 AND (?2 IS NULL OR rank = ?2)
            AND (?3 IS NULL OR EXISTS (SELECT 1 {open} AND call ->> 'need' = ?3))
            ORDER BY has_untaken DESC, rank, since_ms, first LIMIT ?4 OFFSET ?5"
        );
        let keys =
            self.rows(&sql, (holder, rank, need, PAGE_ROWS as i64, skip), |row| row.get(0).map(ResidentKey))?;
        keys.iter().filter_map(|key| self.contact(key).transpose()).collect()
    }

    pub fn calls_after(&self, id: i64, with_closed: bool) -> rusqlite::Result<Vec<Message>> {
        let clause = "is_emergency AND state = 'received' AND id > ? AND (? OR is_open) ORDER BY id LIMIT ?";
        self.messages_where(clause, (id, with_closed, MOST_LISTED))
    }

    /// A page of all who have ever called, in the order in which they first did.
    pub fn callers(&self, skip: u32) -> rusqlite::Result<Vec<Known>> {
        let sql = "SELECT unhex(contact) FROM message WHERE is_emergency AND state = 'received'
            GROUP BY contact ORDER BY min(id) LIMIT ? OFFSET ?";
        let keys = self.rows(sql, (PAGE_ROWS as i64, skip), |row| row.get(0).map(ResidentKey))?;
        keys.iter().filter_map(|key| self.contact(key).transpose()).collect()
    }

    pub fn lines_of_calls(&self, key: &ResidentKey, with_replies: bool) -> rusqlite::Result<Vec<Message>> {
        let clause = "contact = ? AND (is_emergency AND state = 'received' OR ? AND text IS NOT NULL) ORDER BY shown_place";
        self.messages_where(clause, (hex::encode(key.0), with_replies))
    }

    /// The first, any that are taken, and the latest.
    pub fn open_calls(&self, key: &ResidentKey) -> rusqlite::Result<Vec<Message>> {
        let open = "SELECT id FROM message INDEXED BY message_open WHERE contact = ?1 AND is_open";
        let clause = format!(
            "id IN ({open} ORDER BY written_at_ms - clock_ahead_ms, id LIMIT 1) OR id IN ({open} ORDER BY holder DESC, written_at_ms - clock_ahead_ms DESC LIMIT 1)
                OR id IN ({open} ORDER BY written_at_ms - clock_ahead_ms DESC, id DESC LIMIT ?2) ORDER BY written_at_ms - clock_ahead_ms, id"
        );
        self.messages_where(&clause, (hex::encode(key.0), MOST_SHOWN))
    }

    /// The resident's latest call that is open, or else their latest, and the words that followed it.
    pub fn own_calls(&self) -> rusqlite::Result<Vec<Message>> {
        // Earlier releases did not note which call words follow.
        let first = "coalesce(call ->> 'follows', iif(call ->> 'is_follow_up', (SELECT max(id) FROM message AS earlier
            WHERE contact = ?1 AND id < message.id AND NOT call ->> 'is_follow_up'), NULL), id)";
        let clause = format!(
            "{OWN} AND {first} = (SELECT {first} FROM message WHERE {OWN} ORDER BY {IS_OVER}, id DESC LIMIT 1) ORDER BY id"
        );
        self.messages_where(&clause, self.own_calls_params())
    }

    pub fn has_open_call(&self) -> rusqlite::Result<bool> {
        let sql = format!("SELECT 1 FROM message WHERE {OWN} AND NOT {IS_OVER} LIMIT 1");
        Ok(self.value::<i64>(&sql, self.own_calls_params())?.is_some())
    }

    fn own_calls_params(&self) -> (String, i64) {
        (hex::encode(party::DISPATCH.0), self.now_ms.get() - Draft::DEFAULT_LIFETIME.as_millis() as i64)
    }

    /// A desk's calls that have come within this time, by their messages.
    pub fn calls_within(&self, span: Duration) -> rusqlite::Result<Vec<(i64, CallId)>> {
        let sql = "SELECT id, call_id FROM message INDEXED BY message_call WHERE is_emergency AND state = 'received'
            AND call_id IS NOT NULL AND at_ms > ? ORDER BY id";
        let since_ms = self.now_ms.get() - span.as_millis() as i64;
        self.rows(sql, [since_ms], |row| Ok((row.get(0)?, CallId(row.get::<_, i64>(1)?.cast_unsigned()))))
    }

    /// The wall clock has gone back by at least this much, and by enough that no open call has come in the future.
    pub fn note_clock_gone_back(&self, step: Duration) -> rusqlite::Result<()> {
        let sql = "SELECT max(at_ms - clock_ahead_ms) FROM message INDEXED BY message_open WHERE is_open";
        let Some(latest_ms): Option<i64> = self.value(sql, [])?.flatten() else { return Ok(()) };
        let step_ms = (step.as_millis() as i64).max(latest_ms - self.now_ms.get());
        if step_ms < LEAST_STEP_MS {
            return Ok(());
        }
        let sql = "UPDATE message SET clock_ahead_ms = clock_ahead_ms + ?1 WHERE is_open";
        self.revise(|revisions| {
            revisions.take();
            self.run(sql, [step_ms])
        })
    }

    pub fn time_since(&self, unix_ms: i64) -> Duration {
        Duration::from_millis((self.now_ms.get() - unix_ms).try_into().unwrap_or(0))
    }

    /// Those of the resident's own calls that have not been erased.
    pub fn labels_of_calls(&self) -> rusqlite::Result<Vec<MessageId>> {
        let sql = "SELECT label FROM message WHERE contact = ? AND call IS NOT NULL AND label IS NOT NULL";
        self.rows(sql, [hex::encode(party::DISPATCH.0)], |row| row.get(0).map(|label| Label(label).into()))
    }

    /// The words up to this revision that have been read and not taken, of callers whom this dispatcher has.
    pub fn later_words_opened(&self, revision: i64) -> rusqlite::Result<Vec<CallId>> {
        let sql = format!(
            "SELECT call_id FROM message INDEXED BY message_open WHERE is_open AND call_id IS NOT NULL
            AND call ->> 'stage' = 'shown' AND NOT is_unread AND revision <= ?
            AND contact IN (SELECT contact FROM ({CALLERS}) WHERE holder = 2)"
        );
        self.rows(&sql, [revision], |row| row.get(0).map(|id: i64| CallId(id.cast_unsigned())))
    }

    /// The open calls that nobody has taken, of this message's caller.
    pub fn untaken_beside(&self, message: i64) -> rusqlite::Result<Vec<i64>> {
        let sql = "SELECT id FROM message INDEXED BY message_open WHERE is_open AND call_id IS NOT NULL
            AND call ->> 'stage' = 'shown' AND contact = (SELECT contact FROM message WHERE id = ?) ORDER BY id";
        self.rows(sql, [message], |row| row.get(0))
    }

    /// Every word of this message's caller.
    pub fn words_beside(&self, message: i64) -> rusqlite::Result<Vec<(i64, CallId)>> {
        let sql = "SELECT id, call_id FROM message WHERE call_id IS NOT NULL AND state = 'received'
            AND contact = (SELECT contact FROM message WHERE id = ?) ORDER BY id";
        self.rows(sql, [message], |row| Ok((row.get(0)?, CallId(row.get::<_, i64>(1)?.cast_unsigned()))))
    }

    /// `None` for an emergency text.
    pub fn call_id(&self, message: i64) -> rusqlite::Result<Option<CallId>> {
        let id: Option<Option<i64>> = self.value("SELECT call_id FROM message WHERE id = ?", [message])?;
        Ok(id.flatten().map(|id| CallId(id.cast_unsigned())))
    }

    pub fn latest_call_from(&self, key: &ResidentKey) -> rusqlite::Result<Option<CallId>> {
        let sql = "SELECT call_id FROM message WHERE contact = ? AND call_id IS NOT NULL ORDER BY written_at_ms - clock_ahead_ms DESC, id DESC LIMIT 1";
        Ok(self.value(sql, [hex::encode(key.0)])?.map(|id: i64| CallId(id.cast_unsigned())))
    }

    /// The ids of a conversation's open emergencies as of a revision.
    pub fn open_at(&self, key: &ResidentKey, revision: i64) -> rusqlite::Result<Vec<i64>> {
        let sql =
            "SELECT id FROM message INDEXED BY message_open WHERE contact = ? AND is_open AND revision <= ?";
        self.rows(sql, (hex::encode(key.0), revision), |row| row.get(0))
    }

    /// Each caller is where they last said, unless that was days before their call, or else at their gateway, which `at_node` places.
    pub fn pins(&self, at_node: impl Fn(u32) -> Option<[f64; 2]>) -> rusqlite::Result<Vec<Pin>> {
        let sql = format!(
            "SELECT key, callers.holder, home, coalesce(call ->> '$.position.east_km', call ->> '$.earlier_position.place.east_km'),
                coalesce(call ->> '$.position.north_km', call ->> '$.earlier_position.place.north_km')
            FROM ({CALLERS}) AS callers JOIN contact ON key = callers.contact
            LEFT JOIN message ON id = (SELECT id FROM message INDEXED BY message_open WHERE contact = key AND is_open
                AND (call ->> 'position' IS NOT NULL OR written_at_ms - (call ->> '$.earlier_position.written_at_ms') < ?) ORDER BY written_at_ms - clock_ahead_ms DESC LIMIT 1) ORDER BY since_ms"
        );
        let pins = self.rows(&sql, [Draft::DEFAULT_LIFETIME.as_millis() as i64], |row| {
            let (contact, holder, home, east_km, north_km) =
                <(String, u8, u32, Option<f64>, Option<f64>)>::try_from(row)?;
            let exact = east_km.zip(north_km).map(<[f64; 2]>::from);
            let pin = |[east_km, north_km]: [f64; 2]| Pin {
                contact,
                east_km,
                north_km,
                is_exact: exact.is_some(),
                is_taken: holder > 0,
            };
            Ok(exact.or_else(|| at_node(home)).map(pin))
        })?;
        Ok(pins.into_iter().flatten().collect())
    }
}
