//! The app's SQLite database. The client's records and the history that they speak of change in one
//! transaction, so a message is shown exactly once whenever the app is stopped.

mod backup;
mod calls;
mod contacts;
mod doubts;
mod events;
mod family;
mod gaps;
mod groups;
mod history;
mod marks;
mod members;
mod memos;
mod names;
mod notices;
mod order;
mod overdue;
mod post;
mod profile;
mod queue;
mod register;
mod room;
mod stand_ins;
mod tidings;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

pub use contacts::Known;
pub use doubts::Doubts;
use harbor_bundle::Instant;
use harbor_client::{Event, RecordKey, Storage, StorageError, Writes};
use harbor_region::{NodeId, Plan};
pub use history::Waits;
pub use members::GroupNames;
pub use post::LAST_OFFICE;
pub use profile::{Profile, Run};
pub use register::{Heard, MissingLine, Own, Purpose};
pub use room::Reserve;
use room::{Need, Space};
use rusqlite::config::DbConfig;
use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, OptionalExtension, Params, Row, ToSql};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
pub use tidings::{FIRST_MADE_UP, MOST_MARKS, Standing, Tidings, UNMARKED};

use crate::api::{Cause, Problem};

/// Each leads to the next version, and the first from an empty database. A released one never changes.
const MIGRATIONS: [&str; 10] = [
    include_str!("migrations/1.sql"),
    include_str!("migrations/2.sql"),
    include_str!("migrations/3.sql"),
    include_str!("migrations/4.sql"),
    include_str!("migrations/5.sql"),
    include_str!("migrations/6.sql"),
    include_str!("migrations/7.sql"),
    include_str!("migrations/8.sql"),
    include_str!("migrations/9.sql"),
    concat!(
        include_str!("migrations/10/messages.sql"),
        include_str!("migrations/10/family.sql"),
        include_str!("migrations/10/calls.sql"),
        include_str!("migrations/10/alerts.sql"),
        include_str!("migrations/10/register.sql"),
        include_str!("migrations/10/post.sql"),
    ),
];
/// These two of version 7 have a row for every message, and so may need more room than a full device has. They only
/// make reading faster, so they are left out of a migration, and built at the first start that has the room.
const LARGE_INDEXES: [&str; 2] = [
    "CREATE INDEX message_in_order ON message (contact, coalesce(place, printf('%012x', id)));",
    "CREATE INDEX message_in_thread ON message (coalesce(group_key, contact), coalesce(place, printf('%012x', id)));",
];
const OLD_INDEX: &str = "DROP INDEX message_in_order;";
/// A node drops its copy on our word, so every commit is synced. Old keys and erased messages are
/// overwritten, and the journal that held them is emptied at once, which a write-ahead log would not be.
const SETTINGS: &str = "PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;
    PRAGMA foreign_keys = ON; PRAGMA temp_store = MEMORY";
/// More than the app has.
const CACHED_STATEMENTS: usize = 256;

/// Clones share one connection: the client writes through one, and the engine reads through another.
#[derive(Clone)]
pub struct Store {
    db: Rc<Connection>,
    /// Unix time, as of the input that is being handled.
    now_ms: Rc<Cell<i64>>,
    /// Names are stored as the plan had them then, as the log outlasts a dispatcher's place in it.
    plan: Rc<RefCell<Option<Arc<Plan>>>>,
    foreign_desks: Rc<RefCell<Vec<String>>>,
    /// Positions are measured from here. Until the app has attached, it is the resident's home.
    last_gateway: Rc<Cell<Option<NodeId>>>,
    space: Rc<Space>,
}

impl Store {
    pub fn open(db: Connection) -> Result<Self, Problem> {
        Self::with_reserve(db, Box::new(()))
    }

    pub fn with_reserve(db: Connection, reserve: Box<dyn Reserve>) -> Result<Self, Problem> {
        db.execute_batch(SETTINGS)?;
        if !reserve.is_in_database() && db.pragma_query_value(None, "auto_vacuum", |row| row.get(0)) == Ok(0)
        {
            // It holds for a new database at once, and for an older one after its next `VACUUM`.
            let _ = db.execute_batch("PRAGMA auto_vacuum = INCREMENTAL");
        }
        // Or a statement with a `LIMIT ?` is compiled again each time that it runs.
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
        db.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
        let space = Rc::new(Space::new(reserve));
        let store = Self {
            db: Rc::new(db),
            now_ms: Rc::default(),
            plan: Rc::default(),
            foreign_desks: Rc::default(),
            last_gateway: Rc::default(),
            space,
        };
        store.migrate()?;
        if store.room() != crate::api::Room::Ample {
            store.review_room();
        }
        Ok(store)
    }

    pub fn set_clock(&self, wall: Instant) {
        self.now_ms.set((wall.as_micros() / 1000).cast_signed());
    }

    pub fn use_plan(&self, plan: Arc<Plan>) {
        self.plan.replace(Some(plan));
    }

    pub fn note_gateway(&self, attached: Option<NodeId>, home: NodeId) {
        self.last_gateway.set(attached.or(self.last_gateway.get()).or(Some(home)));
    }

    fn migrate(&self) -> Result<(), Problem> {
        let version: u32 = self.db.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let latest = MIGRATIONS.len();
        let Some(steps) = MIGRATIONS.get(version as usize..) else {
            let text =
                format_args!("the data has format version {version}, and this app reads up to {latest}");
            return Err(Problem::new(Cause::Storage, text));
        };
        if !steps.is_empty() {
            let steps = format!("{} PRAGMA user_version = {latest}", steps.concat());
            let steps =
                LARGE_INDEXES.iter().chain([&OLD_INDEX]).fold(steps, |steps, it| steps.replace(it, ""));
            // Without this, the app couldn't call for help either.
            self.transact(Need::OurEmergency, &mut || self.db.execute_batch(&steps))?;
        }
        if self.value::<bool>("SELECT 1 FROM sqlite_schema WHERE name = 'message_in_thread'", [])?.is_none() {
            let steps = [OLD_INDEX, &LARGE_INDEXES.concat()].concat();
            let _ = self.transact(Need::File, &mut || self.db.execute_batch(&steps));
        }
        Ok(())
    }

    fn run(&self, sql: &str, params: impl Params) -> rusqlite::Result<()> {
        self.run_for(Need::Upkeep, sql, params)
    }

    /// Outside a transaction, it makes one.
    fn run_for(&self, need: Need, sql: &str, params: impl Params) -> rusqlite::Result<()> {
        let (mut statement, mut params) = (self.db.prepare_cached(sql)?, Some(params));
        let mut execute = || match params.take() {
            Some(params) => statement.execute(params).map(drop),
            None => statement.raw_execute().map(drop),
        };
        if self.db.is_autocommit() { self.transact(need, &mut execute) } else { execute() }
    }

    fn value<T: FromSql>(&self, sql: &str, params: impl Params) -> rusqlite::Result<Option<T>> {
        self.db.prepare_cached(sql)?.query_row(params, |row| row.get(0)).optional()
    }

    fn rows<T>(
        &self,
        sql: &str,
        params: impl Params,
        read: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<Vec<T>> {
        self.db.prepare_cached(sql)?.query_map(params, read)?.collect()
    }

    fn revise(&self, change: impl FnMut(&mut Revisions) -> rusqlite::Result<()>) -> rusqlite::Result<()> {
        self.revise_for(Need::Upkeep, change)
    }

    /// One transaction, in which each change takes a revision of its own from the counter.
    fn revise_for(
        &self,
        need: Need,
        mut change: impl FnMut(&mut Revisions) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        self.transact(need, &mut || {
            let first = self.revision()?;
            let mut revisions = Revisions(first);
            change(&mut revisions)?;
            if revisions.0 != first {
                self.run("UPDATE profile SET revision = ?", [revisions.0])?;
            }
            Ok(())
        })
    }

    pub fn revision(&self) -> rusqlite::Result<i64> {
        Ok(self.value("SELECT revision FROM profile", [])?.unwrap_or(0))
    }
}

struct Revisions(i64);

impl Revisions {
    fn take(&mut self) -> i64 {
        self.0 += 1;
        self.0
    }
}

impl Storage for Store {
    fn get(&self, key: RecordKey) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.value("SELECT value FROM record WHERE key = ?", [key.cast_signed()])?)
    }

    fn keys(&self) -> Result<Vec<RecordKey>, StorageError> {
        Ok(self.rows("SELECT key FROM record ORDER BY key", [], |row| row.get(0).map(i64::cast_unsigned))?)
    }

    fn commit(&mut self, writes: Writes, events: &[Event]) -> Result<(), StorageError> {
        Ok(self.revise_for(self.take_need(events), |revisions| {
            for (key, value) in &writes {
                match value {
                    Some(value) => {
                        self.run("REPLACE INTO record VALUES (?, ?)", (key.cast_signed(), value))?
                    }
                    None => self.run("DELETE FROM record WHERE key = ?", [key.cast_signed()])?,
                }
            }
            events.iter().try_for_each(|event| self.record(event, revisions))?;
            self.doubt_old_gaps(events, revisions)?;
            events.iter().try_for_each(|event| self.follow_own_name(event))?;
            events.iter().try_for_each(|event| self.follow_restores(event))?;
            events.iter().try_for_each(|event| self.share_gaps(event, revisions))
        })?)
    }
}

/// A column that holds a value as the interface spells it: a bare word, or else a JSON object.
struct Spelt<T>(T);

impl<T: Serialize> ToSql for Spelt<T> {
    fn to_sql(&self, column: Assign<'_>) -> rusqlite::Result<()> {
        match serde_json::to_value(&self.0) {
            Ok(Value::String(word)) => word.to_sql(column),
            Ok(object) => object.to_string().to_sql(column),
            Err(error) => Err(rusqlite::Error::ToSqlConversionFailure(error.into())),
        }
    }
}

impl<T: DeserializeOwned> FromSql for Spelt<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        let text = value.as_str()?;
        let parsed = if text.starts_with('{') {
            serde_json::from_str(text)
        } else {
            serde_json::from_value(text.into())
        };
        parsed.map(Self).map_err(FromSqlError::other)
    }
}
