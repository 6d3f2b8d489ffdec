//! The notices that this app has, as they were signed.

use harbor_bundle::app::BulletinId;

use super::{Need, Store};

/// With whether it is the resident's own, and no gateway has it yet.
pub type StoredNotice = (Vec<u8>, bool);

impl Store {
    pub fn notices(&self) -> rusqlite::Result<Vec<StoredNotice>> {
        self.rows("SELECT signed, is_waiting FROM notice", [], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// All or none. One with no notice is removed.
    pub fn set_notices(&self, changes: &[(BulletinId, Option<StoredNotice>)]) -> rusqlite::Result<()> {
        self.transact(Need::Text, &mut || {
            changes.iter().try_for_each(|(id, notice)| match notice {
                Some((signed, is_waiting)) => {
                    self.run("REPLACE INTO notice VALUES (?, ?, ?)", (id.0, signed, is_waiting))
                }
                None => self.run("DELETE FROM notice WHERE id = ?", [id.0]),
            })
        })
    }
}
