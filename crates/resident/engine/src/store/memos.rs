//! Texts that the page keeps here, such as drafts and settings. A browser's own storage would not do:
//! it belongs to a port, which changes with each run and may next be another program's.

use std::collections::BTreeMap;

use super::{Need, Store};
use crate::api::Problem;

/// Eight times the longest text that can be sent.
const LARGEST_MEMO_BYTES: usize = 64 << 10;
const MOST_MEMOS: u32 = 10_000;

impl Store {
    /// The page may not live to say that its draft has gone. What it last saved may lack the last words.
    pub(super) fn forget_sent_draft(&self, line: i64, text: &str) -> rusqlite::Result<()> {
        let sql = "DELETE FROM memo WHERE key = (SELECT 'draft ' || contact FROM message WHERE id = ?)
            AND instr(?, trim(text, char(9, 10, 32))) = 1";
        self.run(sql, (line, text))
    }

    /// All but the history of CAP files, which may be large.
    pub fn memos(&self) -> rusqlite::Result<BTreeMap<String, String>> {
        let rows = self.rows("SELECT key, text FROM memo WHERE key NOT GLOB 'cap.[0-9] *'", [], |row| {
            Ok((row.get(0)?, row.get(1)?))
        })?;
        Ok(rows.into_iter().collect())
    }

    /// Those whose keys begin so.
    pub fn memos_from(&self, prefix: &str) -> rusqlite::Result<Vec<(String, String)>> {
        let sql = "SELECT key, text FROM memo WHERE key >= ?1 AND key < ?1 || char(0x10FFFF)";
        self.rows(sql, [prefix], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    pub fn set_memo(&self, key: &str, text: &str) -> Result<(), Problem> {
        let others = || self.value("SELECT count(*) FROM memo WHERE key != ?", [key]);
        if !text.is_empty() && (key.len() + text.len() > LARGEST_MEMO_BYTES || others()? >= Some(MOST_MEMOS))
        {
            return Err(Problem::invalid("this draft is too long to keep, or there are too many"));
        }
        self.set_own_memo(key, text)
    }

    /// For one that the engine writes, whose size the plan bounds.
    pub fn set_own_memo(&self, key: &str, text: &str) -> Result<(), Problem> {
        // The client has no part in it, so this is no failure of the app's storage.
        let unkept = |error| Problem::invalid(format_args!("this draft can't be kept: {error}"));
        if text.is_empty() {
            return self.run("DELETE FROM memo WHERE key = ?", [key]).map_err(unkept);
        }
        self.run_for(Need::Text, "REPLACE INTO memo VALUES (?, ?)", (key, text)).map_err(unkept)
    }
}
