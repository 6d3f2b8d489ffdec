//! What the office remembers on disk. A postcard's words are here only until it has gone.

use std::path::Path;

use anyhow::{Context, ensure};
use harbor_desktop::api::{Fate, POSTCARD_OPEN_S};
use rusqlite::{Connection, OptionalExtension, Params, Row};
use serde::{Deserialize, Serialize};

use crate::languages::Language;
use crate::way::Kind;
use crate::{DAY_S, now_s};

const VERSION: i64 = 1;
const SETTINGS: &str = "PRAGMA synchronous = FULL; PRAGMA secure_delete = ON; PRAGMA busy_timeout = 30000";
const TABLES: &str = "BEGIN;
    -- `entry` is a Postcard. `must_tell` is of its fate to its resident, and `must_share` to the other offices.
    CREATE TABLE postcard (token TEXT PRIMARY KEY, address TEXT, taken_s INT, entry TEXT, must_tell INT, must_share INT);
    CREATE INDEX postcard_to ON postcard (address);
    CREATE INDEX postcard_owed ON postcard (token) WHERE must_tell OR must_share;
    -- A letter with no postcard is the office's own.
    CREATE TABLE outbox (token TEXT PRIMARY KEY, kind TEXT, address TEXT, words TEXT, rank INT, since_s INT, due_s INT,
        is_borrowed INT, is_shared INT);
    CREATE INDEX outbox_unshared ON outbox (kind) WHERE NOT is_shared;
    CREATE INDEX outbox_in_order ON outbox (kind, rank);
    -- Texts that have come.
    CREATE TABLE inbox (number INT UNIQUE, address TEXT, words TEXT, at_s INT);
    -- What has been charged to each quota.
    CREATE TABLE charge (quota TEXT, what TEXT, at_s INT, PRIMARY KEY (quota, what));
    CREATE INDEX charge_by_time ON charge (quota, at_s);
    -- Who has said STOP or START, and when.
    CREATE TABLE wish (address TEXT PRIMARY KEY, is_stop INT, at_s INT);
    -- `told` stands for the records of which the asker was last told.
    CREATE TABLE search (address TEXT, who TEXT, at_s INT, told TEXT, PRIMARY KEY (address, who));
    PRAGMA user_version = 1; COMMIT";

/// For so long a postcard can be answered, and an answer is sent again.
pub const OPEN_S: i64 = POSTCARD_OPEN_S as i64;
/// The writer of a late answer is told that it is late.
const REMEMBERED_S: i64 = 180 * DAY_S;

#[derive(Clone, Serialize, Deserialize)]
pub struct Postcard {
    pub token: String,
    /// Her key, and her card.
    pub resident: String,
    pub card: String,
    pub number: u64,
    pub name: String,
    #[serde(default)]
    pub language: Language,
    /// As her app spells it, and as the office does.
    pub to: String,
    pub address: String,
    pub written_s: i64,
    pub taken_s: i64,
    pub fate: Option<Fate>,
    /// Another office has taken or sent it.
    pub is_borrowed: bool,
    /// Only its resident's app says that it went.
    #[serde(default)]
    pub is_recalled: bool,
}

pub struct Waiting {
    pub token: String,
    pub address: String,
    pub words: String,
    pub since_s: i64,
}

pub struct Ledger(Connection);

impl Ledger {
    pub fn open(folder: &Path) -> anyhow::Result<Self> {
        let path = folder.join("post.db");
        if !path.exists() {
            harbor_lasting::write_new(&path, harbor_lasting::PRIVATE, &[])?;
        }
        let db = Connection::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        db.execute_batch(SETTINGS)?;
        match db.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => db.execute_batch(TABLES)?,
            version => ensure!(version == VERSION, "{} is of a later release", path.display()),
        }
        Ok(Self(db))
    }

    pub fn run(&self, sql: &str, params: impl Params) -> anyhow::Result<()> {
        Ok(self.0.prepare_cached(sql)?.execute(params).map(drop)?)
    }

    pub fn rows<T>(&self, sql: &str, params: impl Params) -> anyhow::Result<Vec<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
    {
        Ok(self.0.prepare_cached(sql)?.query_map(params, |row| row.try_into())?.collect::<Result<_, _>>()?)
    }

    pub fn count(&self, sql: &str, params: impl Params) -> anyhow::Result<u32> {
        Ok(self.0.prepare_cached(sql)?.query_row(params, |row| row.get(0)).optional()?.unwrap_or(0))
    }

    pub fn at_once<T>(&self, change: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let transaction =
            rusqlite::Transaction::new_unchecked(&self.0, rusqlite::TransactionBehavior::Immediate)?;
        let outcome = change()?;
        transaction.commit()?;
        Ok(outcome)
    }

    pub fn postcards(&self, clause: &str, params: impl Params) -> anyhow::Result<Vec<Postcard>> {
        let entries =
            self.rows::<(String,)>(&format!("SELECT entry FROM postcard WHERE {clause}"), params)?;
        entries.iter().map(|(it,)| Ok(serde_json::from_str(it)?)).collect()
    }

    pub fn postcard(&self, token: &str) -> anyhow::Result<Option<Postcard>> {
        Ok(self.postcards("token = ?", [token])?.pop())
    }

    /// One that has a fate leaves the outbox.
    pub fn keep(&self, postcard: &Postcard, must_tell: bool, must_share: bool) -> anyhow::Result<()> {
        let sql = "INSERT INTO postcard VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE
            SET entry = ?4, must_tell = must_tell OR ?5, must_share = must_share OR ?6";
        let Postcard { token, address, taken_s, fate, .. } = postcard;
        self.run(sql, (token, address, taken_s, serde_json::to_string(postcard)?, must_tell, must_share))?;
        fate.map_or(Ok(()), |_| self.unqueue(token))
    }

    /// The lowest rank goes first.
    pub fn queue(
        &self,
        token: &str,
        address: &str,
        words: &str,
        rank: u32,
        is_borrowed: bool,
    ) -> anyhow::Result<()> {
        let sql = "INSERT OR IGNORE INTO outbox VALUES (?1, ?2, ?3, ?4, ?5, ?6, 0, ?7, ?7)";
        self.run(sql, (token, Kind::of(address).name(), address, words, rank, now_s(), is_borrowed))
    }

    pub fn unqueue(&self, token: &str) -> anyhow::Result<()> {
        self.run("DELETE FROM outbox WHERE token = ?", [token])
    }

    /// This office can't send, and another may. So the others are to get the words of all that waits.
    pub fn hand_over(&self, kind: Kind) -> anyhow::Result<()> {
        self.at_once(|| {
            let sql = "UPDATE postcard SET must_share = 1 WHERE token IN (SELECT token FROM outbox WHERE kind = ? AND NOT is_shared)";
            self.run(sql, [kind.name()])?;
            self.run("UPDATE outbox SET is_shared = 1 WHERE kind = ? AND NOT is_shared", [kind.name()])
        })
    }

    /// No wait is longer than a day, so one that seems so is from before the clock was put back.
    pub fn due(&self, kind: Kind, with_borrowed: bool, most: u32) -> anyhow::Result<Vec<Waiting>> {
        let sql = "SELECT token, address, words, since_s FROM outbox WHERE kind = ?1 AND due_s NOT BETWEEN ?2 + 1 AND ?2 + ?3
            AND (?5 OR NOT is_borrowed) ORDER BY rank, rowid LIMIT ?4";
        let rows = self.rows(sql, (kind.name(), now_s(), DAY_S, most, with_borrowed))?.into_iter();
        Ok(rows.map(|(token, address, words, since_s)| Waiting { token, address, words, since_s }).collect())
    }

    /// How much of a quota the last day has used.
    pub fn used(&self, quota: &str) -> anyhow::Result<u32> {
        let sql = "SELECT count(*) FROM charge WHERE quota = ?1 AND at_s BETWEEN ?2 - ?3 AND ?2 + ?3";
        self.count(sql, (quota, now_s(), DAY_S))
    }

    pub fn is_charged(&self, quota: &str, what: &str) -> anyhow::Result<bool> {
        Ok(self.count("SELECT 1 FROM charge WHERE quota = ? AND what = ?", (quota, what))? > 0)
    }

    /// False, and nothing is charged, if any of these quotas is used up. One thing is charged only once.
    pub fn charge(&self, quotas: &[(&str, u32)], what: &str) -> anyhow::Result<bool> {
        for &(quota, most) in quotas {
            if !self.is_charged(quota, what)? && self.used(quota)? >= most {
                return Ok(false);
            }
        }
        let sql = "INSERT OR IGNORE INTO charge VALUES (?, ?, ?)";
        quotas.iter().try_for_each(|(quota, _)| self.run(sql, (quota, what, now_s()))).and(Ok(true))
    }

    pub fn has_stopped(&self, address: &str) -> anyhow::Result<bool> {
        Ok(self.count("SELECT is_stop FROM wish WHERE address = ?", [address])? > 0)
    }

    pub fn note_wish(&self, address: &str, is_stop: bool, at_s: i64) -> anyhow::Result<()> {
        let sql = "INSERT INTO wish VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET is_stop = ?2, at_s = ?3 WHERE at_s <= ?3";
        self.run(sql, (address, is_stop, at_s))
    }

    pub fn forget_old(&self) -> anyhow::Result<()> {
        self.run(
            "DELETE FROM postcard WHERE taken_s < ? AND token NOT IN (SELECT token FROM outbox)",
            [now_s() - REMEMBERED_S],
        )?;
        self.run("DELETE FROM charge WHERE at_s < ?", [now_s() - OPEN_S])?;
        self.run("DELETE FROM inbox WHERE at_s < ?", [now_s() - OPEN_S])
    }
}
