//! A prepared phone's reserve: pages of the database itself, on top of the worker's ballast file.
//!
//! Chromium lets a file grow only to the next power of two, or not at all. So room that is given back
//! outside the file is of no use to a large database.

use harbor_engine::{Database, Reserve};

use crate::Host;

const PIECES: u32 = 16;
const PIECE_BYTES: u32 = 64 << 10;

pub struct Spare {
    /// A connection of its own, which erases nothing as it deletes, and so needs almost no journal.
    database: Database,
    host: Host,
}

impl Spare {
    pub fn new(database: Database, host: Host) -> Self {
        let _ = database.execute_batch("PRAGMA journal_mode = TRUNCATE; PRAGMA secure_delete = OFF");
        Self { database, host }
    }

    fn pieces(&self) -> u32 {
        self.database.query_row("SELECT count(*) FROM spare", [], |row| row.get(0)).unwrap_or(0)
    }

    fn fill(&self) -> bool {
        let piece = format!("INSERT INTO spare VALUES (zeroblob({PIECE_BYTES}));");
        let pieces = piece.repeat(PIECES.saturating_sub(self.pieces()) as usize);
        self.database.unchecked_transaction().is_ok_and(|transaction| {
            let filled = transaction
                .execute_batch(&format!("CREATE TABLE IF NOT EXISTS spare (bytes BLOB); {pieces}"));
            filled.and_then(|()| transaction.commit()).is_ok()
        })
    }
}

impl Reserve for Spare {
    fn top_up(&mut self) -> bool {
        self.host.top_up() && self.fill()
    }

    fn refill(&mut self) {
        self.fill();
    }

    fn left(&self) -> f32 {
        self.pieces() as f32 / PIECES as f32
    }

    fn spend(&mut self) -> bool {
        let sql = "DELETE FROM spare WHERE rowid = (SELECT max(rowid) FROM spare)";
        self.host.spend() | (self.database.execute(sql, []) == Ok(1))
    }
}
