//! A backup: a copy of the database, sealed with a passphrase.
//!
//! It is `HARBORBK`, a version byte, a 16-byte salt, and the database under ChaCha20-Poly1305. The key is
//! Argon2id of the passphrase and the salt, so it is used once and the nonce can be zero.

use std::rc::Rc;

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::aead::AeadInOut;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use rusqlite::{Connection, MAIN_DB, params_from_iter};

use super::{Revisions, Store};
use crate::api::{LARGEST_BACKUP_BYTES, NO_ROSTER_MEMO, Problem};

const MARK: &[u8] = b"HARBORBK\x01";
/// A copy that takes over skips at least this many revisions, and a random number more, so that it gives none that a
/// script has seen from another copy.
const LEAST_LEAP: i64 = 1 << 24;
const SALT_BYTES: usize = 16;
const SHORTEST_PASSPHRASE_CHARS: usize = 8;
/// The second of RFC 9106's recommended settings: 64 MiB, three passes, four lanes.
const COST: Params = match Params::new(64 << 10, 3, 4, None) {
    Ok(params) => params,
    Err(_) => panic!("these settings are within Argon2's limits"),
};

impl Store {
    pub fn backup(&self, passphrase: &str, with_files: bool) -> Result<Vec<u8>, Problem> {
        self.sealed_copy(passphrase, with_files, false)
    }

    /// It knows that this copy takes no mail after it.
    pub fn last_backup(&self, passphrase: &str) -> Result<Vec<u8>, Problem> {
        self.sealed_copy(passphrase, true, true)
    }

    fn sealed_copy(&self, passphrase: &str, with_files: bool, is_last: bool) -> Result<Vec<u8>, Problem> {
        if passphrase.chars().count() < SHORTEST_PASSPHRASE_CHARS {
            return Err(Problem::invalid(format_args!(
                "a passphrase needs at least {SHORTEST_PASSPHRASE_CHARS} characters"
            )));
        }
        let mut copy = Self::open(Connection::open_in_memory()?)?;
        copy.replace_with(self, with_files)?;
        copy.set_moved_out(is_last)?;
        let mut bytes =
            Rc::get_mut(&mut copy.db).expect("the copy has no clone").serialize(MAIN_DB)?.to_vec();
        drop(copy);
        if bytes.len() >= LARGEST_BACKUP_BYTES {
            return Err(Problem::invalid("the backup would be over 256 MB; leave out photos and files"));
        }
        let salt = crate::random::<SALT_BYTES>();
        cipher(passphrase, &salt)?
            .encrypt_in_place(&Nonce::default(), MARK, &mut bytes)
            .map_err(Problem::invalid)?;
        Ok([MARK, &salt, &bytes].concat())
    }

    /// A store in memory, with what the backup holds.
    pub fn unseal(backup: &[u8], passphrase: &str) -> Result<Self, Problem> {
        let parts = backup.strip_prefix(MARK).and_then(|rest| rest.split_at_checked(SALT_BYTES));
        let (salt, sealed) =
            parts.ok_or_else(|| Problem::invalid("this is not a backup that this version can read"))?;
        let mut bytes = sealed.to_vec();
        let opened = cipher(passphrase, salt)?.decrypt_in_place(&Nonce::default(), MARK, &mut bytes);
        opened.map_err(|_| Problem::invalid("the passphrase is wrong, or the backup is damaged"))?;
        let mut copy = Connection::open_in_memory()?;
        copy.deserialize_read_exact(MAIN_DB, &*bytes, bytes.len(), false)?;
        drop(bytes);
        // Opening brings an older backup up to this version.
        Self::open(copy)
    }

    /// Replaces all that is here, or nothing. What was missing from the backup may have come since.
    pub fn restore(&self, backup: &Self) -> Result<(), Problem> {
        backup.now_ms.set(self.now_ms.get());
        if backup.profile()?.is_moved_out {
            // No device has had mail since, so a gap still stands for a message on its way.
            backup.revise(|revisions| backup.skip_revisions(revisions))?;
            backup.set_moved_out(false)?;
        } else {
            backup.take_over()?;
        }
        self.replace_with(backup, true)
    }

    /// Another copy of the app has had the identity until now.
    pub fn take_over(&self) -> rusqlite::Result<()> {
        self.revise(|revisions| {
            self.skip_revisions(revisions)?;
            self.run("REPLACE INTO memo VALUES (?, 'yes')", [NO_ROSTER_MEMO])?;
            self.note_other_device(revisions)
        })
    }

    fn skip_revisions(&self, revisions: &mut Revisions) -> rusqlite::Result<()> {
        let before = revisions.0;
        revisions.0 += LEAST_LEAP + i64::from(u32::from_le_bytes(crate::random())) * 16;
        self.run("INSERT INTO leap VALUES (?, ?)", [before, revisions.0])
    }

    /// The revision to go on from, for a reader who has seen `revision`. One that this store has skipped or not reached
    /// is another copy's. If that is the copy that we took over from, all since then is new to them. Any other may have
    /// parted from us at the earliest take-over.
    pub fn known_revision(&self, revision: i64) -> rusqlite::Result<i64> {
        let sql =
            "SELECT coalesce((SELECT after FROM leap WHERE ?1 > before AND ?1 < min(before + ?2, after)),
            iif(?1 > revision OR EXISTS (SELECT 1 FROM leap WHERE ?1 > before AND ?1 < after),
                (SELECT coalesce(min(after), 0) FROM leap), ?1)) FROM profile";
        Ok(self.value(sql, [revision, LEAST_LEAP])?.unwrap_or(revision))
    }

    /// A line's id says whether it is from before this, whatever the clock has read.
    pub(super) fn note_going_back(&self) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET restored_after = (SELECT coalesce(max(id), 0) FROM message)", [])?;
        self.doubt_everyone()
    }

    /// It may have filled any gap.
    pub(super) fn note_other_device(&self, revisions: &mut Revisions) -> rusqlite::Result<()> {
        self.run("UPDATE profile SET restored_at_ms = ?, is_moved_out = 0", [self.now_ms.get()])?;
        self.note_going_back()?;
        self.run("UPDATE contact SET restored_at_ms = ?", [self.now_ms.get()])?;
        let sql = "UPDATE message SET state = 'elsewhere', revision = ? WHERE id = ?";
        let gaps = self.rows("SELECT id FROM message WHERE state = 'pending'", [], |row| row.get(0))?;
        gaps.into_iter().try_for_each(|id: i64| self.run(sql, (revisions.take(), id)))
    }

    /// Only rows are copied, so a backup can bring no schema of its own. A copy always knows that it is one.
    fn replace_with(&self, source: &Self, with_files: bool) -> Result<(), Problem> {
        let left_out = if with_files { Vec::new() } else { harbor_client::file_records(source.clone())? };
        let left_out = left_out.iter().map(u64::to_string).collect::<Vec<_>>().join(",");
        let transaction = self.db.unchecked_transaction()?;
        for table in [
            "profile",
            "record",
            "contact",
            "message",
            "memo",
            "register_own",
            "register_heard",
            "erased_label",
            "member",
            "copy",
            "leap",
            "sqlite_sequence",
        ]
        .into_iter()
        .chain(with_files.then_some("attachment"))
        {
            self.db.execute(&format!("DELETE FROM {table}"), [])?;
            let clause =
                if table == "record" { format!("WHERE key NOT IN ({left_out})") } else { String::new() };
            let mut select = source.db.prepare(&format!("SELECT * FROM {table} {clause}"))?;
            let columns = select.column_count();
            let mut insert =
                self.db.prepare(&format!("INSERT INTO {table} VALUES ({})", vec!["?"; columns].join(",")))?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                insert.execute(params_from_iter((0..columns).map(|column| row.get_ref_unwrap(column))))?;
            }
        }
        self.db.execute("UPDATE profile SET is_restored = 1", [])?;
        Ok(transaction.commit()?)
    }
}

fn cipher(passphrase: &str, salt: &[u8]) -> Result<ChaCha20Poly1305, Problem> {
    let mut key = [0; 32];
    let argon = Argon2::new(Algorithm::Argon2id, Version::V0x13, COST);
    argon.hash_password_into(passphrase.as_bytes(), salt, &mut key).map_err(Problem::invalid)?;
    Ok(ChaCha20Poly1305::new(&key.into()))
}

#[cfg(test)]
mod tests {
    use harbor_bundle::ResidentKey;
    use harbor_client::{Card, Contact, Event, Storage, StorageError, Trust, Writes};
    use harbor_region::NodeId;

    use super::*;
    use crate::api::State;

    const PASSPHRASE: &str = "correct horse";
    const BEN: ResidentKey = ResidentKey([1; 32]);

    fn add_gap(store: &mut Store, pos: u64) -> Result<(), StorageError> {
        let card = Card { key: BEN, home: NodeId(0) };
        let contact = Contact { card, name: String::new(), trust: Trust::Accepted, is_walk_up: false };
        store.commit(
            Writes::new(),
            &[Event::Contact(contact), Event::Pending { from: BEN, positions: pos..pos + 1 }],
        )
    }

    fn restored(backup: &[u8]) -> Result<Store, Problem> {
        let store = Store::open(Connection::open_in_memory()?)?;
        store.restore(&Store::unseal(backup, PASSPHRASE)?).and(Ok(store))
    }

    #[test]
    fn a_revision_of_any_other_copy_misses_nothing_that_comes_after_a_restore() -> Result<(), StorageError> {
        let mut first = Store::open(Connection::open_in_memory()?)?;
        let backup = first.backup(PASSPHRASE, true)?;
        (1..20).try_for_each(|pos| add_gap(&mut first, pos))?;
        let mut copies = [first, restored(&backup)?, restored(&backup)?];
        let seen = [copies[0].revision()?, copies[1].revision()?, copies[2].revision()?];
        for (copy, others) in [(1, [0, 2]), (2, [0, 1])] {
            (1..=50).try_for_each(|pos| add_gap(&mut copies[copy], pos))?;
            for other in others {
                assert_eq!(copies[copy].changes(None, seen[other])?.len(), 50);
            }
        }
        Ok(())
    }

    #[test]
    fn after_a_move_a_gap_is_still_on_its_way() -> Result<(), StorageError> {
        let mut old = Store::open(Connection::open_in_memory()?)?;
        add_gap(&mut old, 1)?;
        for (backup, state) in [
            (old.last_backup(PASSPHRASE)?, State::Pending),
            (old.backup(PASSPHRASE, true)?, State::Elsewhere),
        ] {
            let mut new = restored(&backup)?;
            add_gap(&mut new, 5)?;
            assert_eq!(Vec::from_iter(new.messages(&BEN, None, 10)?.iter().map(|it| it.state)), [state; 2]);
            assert!(!new.profile()?.is_moved_out);
        }
        Ok(())
    }
}
