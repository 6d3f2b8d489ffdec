//! Who the resident is, and in which region.

use harbor_client::Identity;
use harbor_region::NodeId;

use super::Store;

pub struct Profile {
    pub plan: Option<Vec<u8>>,
    pub identity: Option<Identity>,
    pub name: String,
    pub is_restored: bool,
    pub is_walk_up: bool,
    pub is_moved_out: bool,
    pub shares_name: Option<bool>,
    pub gives_name: bool,
}

/// One start of the app, and what marked its folder then.
pub struct Run {
    pub number: i64,
    pub file: String,
}

impl Store {
    pub fn last_run(&self) -> rusqlite::Result<Option<Run>> {
        let read = |row: &rusqlite::Row<'_>| Ok(Run { number: row.get(0)?, file: row.get(1)? });
        Ok(self.rows("SELECT number, file FROM run", [], read)?.pop())
    }

    pub fn set_run(&self, Run { number, file }: &Run, is_restored: bool) -> rusqlite::Result<()> {
        self.revise(|_| {
            self.run("REPLACE INTO run VALUES (1, ?, ?)", (number, file))?;
            self.run("UPDATE profile SET is_restored = 1 WHERE ?", [is_restored])
        })
    }

    pub fn profile(&self) -> rusqlite::Result<Profile> {
        self.db.query_row(
            "SELECT plan, secret, home, name, is_restored, is_walk_up, is_moved_out, shares_name,
                gives_name FROM profile",
            [],
            |row| {
                let identity = Option::zip(row.get(1)?, row.get(2)?);
                Ok(Profile {
                    plan: row.get(0)?,
                    identity: identity.map(|(secret, home)| Identity::new(secret, NodeId(home))),
                    name: row.get(3)?,
                    is_restored: row.get(4)?,
                    is_walk_up: row.get(5)?,
                    is_moved_out: row.get(6)?,
                    shares_name: row.get(7)?,
                    gives_name: row.get(8)?,
                })
            },
        )
    }

    pub fn secret(&self) -> rusqlite::Result<Option<[u8; 32]>> {
        Ok(self.value("SELECT secret FROM profile", [])?.flatten())
    }

    pub fn set_plan(&self, plan: &[u8]) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET plan = ?", [plan])
    }

    pub fn set_identity(
        &self,
        secret: [u8; 32],
        home: NodeId,
        name: &str,
        is_walk_up: bool,
    ) -> rusqlite::Result<()> {
        let sql = "UPDATE profile SET secret = ?, home = ?, name = ?, is_walk_up = ?";
        self.run(sql, (secret, home.0, name, is_walk_up))
    }

    pub fn set_name(&self, name: &str) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET name = ?", [name])
    }

    pub fn set_shares_name(&self, is_shared: bool) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET shares_name = ?", [is_shared])
    }

    pub fn set_gives_name(&self, is_given: bool) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET gives_name = ?", [is_given])
    }

    pub fn set_moved_out(&self, is_moved_out: bool) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET is_moved_out = ?", [is_moved_out])
    }

    /// It is made at the first start that has the room.
    pub fn device_name(&self) -> rusqlite::Result<Option<Vec<u8>>> {
        let read = || self.value("SELECT name FROM device", []);
        if read()?.is_none() {
            let _ = self.run("INSERT INTO device VALUES (?)", [crate::random::<16>()]);
        }
        read()
    }

    pub fn forget_device_name(&self) -> rusqlite::Result<()> {
        self.run("DELETE FROM device", [])
    }

    pub fn finish_restore(&self) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET is_restored = 0", [])
    }
}
