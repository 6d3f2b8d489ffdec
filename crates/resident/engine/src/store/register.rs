//! The app's tables for the register of who is safe.

use harbor_register::{Name, Row, RowId, Secret, Token, decode, encode};
use serde::{Deserialize, Serialize};

use super::{Need, Spelt, Store};
use crate::api::{Item, State};

/// A row that this app has put.
#[derive(Clone, Serialize, Deserialize)]
pub struct Own {
    pub row: Row,
    pub token: Token,
    pub secret: Secret,
    pub purpose: Purpose,
    /// In its one spelling, and as it was typed.
    pub address: String,
    pub typed: String,
    pub has_word: bool,
    pub at_ms: i64,
    pub is_placed: bool,
}

/// An end has that of the row which it takes back.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Record,
    Hearsay,
    LookUp,
    Message,
    /// A desk's look-up of someone who is reported missing.
    Missing,
}

pub struct Heard {
    pub row: Row,
    pub at_ms: i64,
    pub is_read: bool,
}

/// A message that reports someone missing, or closes such a report.
pub struct MissingLine {
    pub contact: String,
    pub contact_name: String,
    pub state: State,
    pub item: Item,
    pub words: String,
    pub written_at_ms: i64,
}

impl Store {
    /// One transaction. It takes no room that is held back for emergencies.
    pub fn change_register(&self, mut change: impl FnMut() -> rusqlite::Result<()>) -> rusqlite::Result<()> {
        self.transact(Need::Text, &mut change)
    }

    pub fn own_rows(&self) -> rusqlite::Result<Vec<Own>> {
        self.own_rows_where("1", [])
    }

    pub fn own_rows_for(&self, address: &str) -> rusqlite::Result<Vec<Own>> {
        self.own_rows_where("address = ?", [address])
    }

    pub fn own_rows_under(&self, name: Name) -> rusqlite::Result<Vec<Own>> {
        self.own_rows_where("name = ?", [&name.0[..]])
    }

    pub fn own_row(&self, id: RowId) -> rusqlite::Result<Option<Own>> {
        Ok(self.own_rows_where("id = ?", [&id.0[..]])?.pop())
    }

    fn own_rows_where(&self, condition: &str, params: impl rusqlite::Params) -> rusqlite::Result<Vec<Own>> {
        let sql = format!("SELECT entry FROM register_own WHERE {condition} ORDER BY rowid");
        Ok(self
            .rows(&sql, params, |row| row.get::<_, Vec<u8>>(0))?
            .iter()
            .filter_map(|it| decode(it))
            .collect())
    }

    pub fn count_own_rows(&self) -> rusqlite::Result<u32> {
        Ok(self.value("SELECT count(*) FROM register_own", [])?.unwrap_or(0))
    }

    pub fn keep_own_row(&self, own: &Own) -> rusqlite::Result<()> {
        let sql =
            "INSERT INTO register_own VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET entry = excluded.entry";
        self.run(sql, (&own.row.id().0[..], &own.row.name.0[..], &own.address, encode(own)))
    }

    /// What was heard under its name goes with the last row there.
    pub fn drop_own_row(&self, own: &Own) -> rusqlite::Result<()> {
        self.run("DELETE FROM register_own WHERE id = ?", [&own.row.id().0[..]])?;
        let sql = "DELETE FROM register_heard WHERE name = ?1 AND NOT EXISTS (SELECT 1 FROM register_own WHERE name = ?1)";
        self.run(sql, [&own.row.name.0[..]])
    }

    pub fn heard_rows(&self, name: Name) -> rusqlite::Result<Vec<Heard>> {
        let sql = "SELECT row, at_ms, is_read FROM register_heard WHERE name = ? ORDER BY at_ms DESC";
        let rows =
            self.rows(sql, [&name.0[..]], |it| Ok((it.get::<_, Vec<u8>>(0)?, it.get(1)?, it.get(2)?)))?;
        Ok(rows
            .into_iter()
            .filter_map(|(row, at_ms, is_read)| Some(Heard { row: decode(&row)?, at_ms, is_read }))
            .collect())
    }

    /// The ends of this row, or the rows that this end takes back.
    pub fn heard_with_lock_of(&self, row: &Row) -> rusqlite::Result<Vec<Row>> {
        let sql = "SELECT row FROM register_heard WHERE name = ? AND lock = ?";
        let lock = row.body.lock().map(|it| it.0.to_vec());
        let rows = self.rows(sql, (&row.name.0[..], lock), |it| it.get::<_, Vec<u8>>(0))?;
        Ok(rows.iter().filter_map(|it| decode(it)).collect())
    }

    pub fn count_heard_rows(&self, name: Name) -> rusqlite::Result<u32> {
        Ok(self.value("SELECT count(*) FROM register_heard WHERE name = ?", [&name.0[..]])?.unwrap_or(0))
    }

    pub fn keep_heard_row(&self, Heard { row, at_ms, is_read }: &Heard) -> rusqlite::Result<()> {
        let sql = "INSERT OR IGNORE INTO register_heard VALUES (?, ?, ?, ?, ?, ?)";
        let lock = row.body.lock().map(|it| it.0.to_vec());
        self.run(sql, (&row.id().0[..], &row.name.0[..], encode(row), at_ms, is_read, lock))
    }

    pub fn drop_heard_row(&self, row: &Row) -> rusqlite::Result<()> {
        self.run("DELETE FROM register_heard WHERE id = ?", [&row.id().0[..]])
    }

    /// Each conversation's are in its own order. Those of a blocked contact are left out.
    pub fn missing_lines(&self) -> rusqlite::Result<Vec<MissingLine>> {
        let sql = "SELECT contact, iif(name = '', coalesce(claimed_name, ''), name), state, item, coalesce(text, ''), written_at_ms
            FROM message INDEXED BY message_missing JOIN contact ON key = contact
            WHERE item ->> 'kind' = 'missing' AND trust != 'blocked' AND state != 'folded' AND group_key IS NULL
            ORDER BY coalesce(place, printf('%012x', id))";
        self.rows(sql, [], |row| {
            let (contact, contact_name, Spelt(state), Spelt(item), words, written_at_ms) = row.try_into()?;
            Ok(MissingLine { contact, contact_name, state, item, words, written_at_ms })
        })
    }

    pub fn count_missing_lines(&self) -> rusqlite::Result<u32> {
        let sql = "SELECT count(*) FROM message INDEXED BY message_missing WHERE item ->> 'kind' = 'missing'";
        Ok(self.value(sql, [])?.unwrap_or(0))
    }

    pub fn count_unread_rows(&self) -> rusqlite::Result<u32> {
        Ok(self.value("SELECT count(*) FROM register_heard WHERE NOT is_read", [])?.unwrap_or(0))
    }

    pub fn mark_rows_read(&self) -> rusqlite::Result<()> {
        self.run("UPDATE register_heard SET is_read = 1 WHERE NOT is_read", [])
    }
}
