//! Rewrites the records of version 3, and those that the upgrades of earlier versions have just written.

use super::{Profile, Records, Table};
use crate::{Error, Storage};

/// The writes join the next commit, so a crash leaves one version or the other.
pub fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    let (_, profile): (u8, Profile) = records.get(Table::Profile, 0)?;
    records.put_profile(&profile);
    Ok(())
}
