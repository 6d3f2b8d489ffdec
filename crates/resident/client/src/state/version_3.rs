//! Rewrites the records of version 3, and those that the upgrades of earlier versions have just written.

use std::ops::Range;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;

use super::version_4::{CLOCK_ROW, OldBlock, OldInquiry, Utmost};
use super::version_4_series::OldConversation;
use super::{Profile, Pursuit, Records, Table};
use crate::clock::{Faith, Now};
use crate::{Error, Storage, wire};

/// The writes join the next commit, so a crash leaves one version or the other.
pub fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    let (_, profile): (u8, Profile) = records.get(Table::Profile, 0)?;
    records.put_profile(&profile);
    upgrade_times(records)?;
    for row in Table::Conversation.rows(&records.storage.keys()?) {
        let (_, _, _, inbox, ..): OldConversation = records.get(Table::Conversation, row)?;
        if !inbox.prints.is_complete() {
            records.put(Table::LostPrints, row, &true);
        }
    }
    for row in Table::OwnCall.rows(&records.storage.keys()?) {
        records.append(Table::OwnCall, row, &wire::encode(&Pursuit::default()))?;
    }
    Ok(())
}

/// The steady time, the wall clock, the faith in it, and the witness.
pub(super) type OldClock = (Instant, Instant, Faith, Option<(GatewayClock, Now)>);

/// The utmost time begins at the steady time, in which blocks were kept.
fn upgrade_times<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    if let Some((now, ..)) = records.find::<OldClock>(Table::Profile, CLOCK_ROW)? {
        let utmost: Utmost = (now, now, false, Duration::ZERO);
        records.append(
            Table::Profile,
            CLOCK_ROW,
            &wire::encode(&(utmost, Instant::ZERO, now, Instant::ZERO)),
        )?;
    }
    for row in Table::Blocks.rows(&records.storage.keys()?) {
        let spans: Vec<Range<Instant>> = records.get(Table::Blocks, row)?;
        let blocks: Vec<OldBlock> =
            spans.into_iter().map(|span| (span.clone(), span.start, None, OldInquiry::Unasked)).collect();
        records.put(Table::Blocks, row, &blocks);
    }
    Ok(())
}
