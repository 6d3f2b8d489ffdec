//! Rewrites the records of version 3, and those that the upgrades of earlier versions have just written.

use super::{Profile, Pursuit, Records, Table};
use crate::{Error, Storage, wire};

/// The writes join the next commit, so a crash leaves one version or the other.
pub fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    let (_, profile): (u8, Profile) = records.get(Table::Profile, 0)?;
    records.put_profile(&profile);
    for row in Table::OwnCall.rows(&records.storage.keys()?) {
        records.append(Table::OwnCall, row, &wire::encode(&Pursuit::default()))?;
    }
    Ok(())
}
