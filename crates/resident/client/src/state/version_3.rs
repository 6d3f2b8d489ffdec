//! Rewrites the records of version 3, and those that the upgrades of earlier versions have just written.

use std::ops::Range;

use harbor_bundle::Instant;

use super::{Block, Profile, Pursuit, Records, Table};
use crate::clock::Utmost;
use crate::{Error, Storage, wire};

/// The writes join the next commit, so a crash leaves one version or the other.
pub fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    let (_, profile): (u8, Profile) = records.get(Table::Profile, 0)?;
    records.put_profile(&profile);
    upgrade_times(records)?;
    for row in Table::OwnCall.rows(&records.storage.keys()?) {
        records.append(Table::OwnCall, row, &wire::encode(&Pursuit::default()))?;
    }
    Ok(())
}

const CLOCK_ROW: u64 = 2;

/// The utmost time begins at the steady time, in which blocks were kept.
fn upgrade_times<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    // A clock's record begins with its steady time.
    if let Some(now) = records.find::<Instant>(Table::Profile, CLOCK_ROW)? {
        records.append(Table::Profile, CLOCK_ROW, &wire::encode(&(Utmost::new(now), Instant::ZERO)))?;
    }
    for row in Table::Blocks.rows(&records.storage.keys()?) {
        let spans: Vec<Range<Instant>> = records.get(Table::Blocks, row)?;
        let blocks = Vec::from_iter(spans.into_iter().map(|span| Block { began: span.start, span }));
        records.put(Table::Blocks, row, &blocks);
    }
    Ok(())
}
