//! Rewrites the records of version 4, and those that the upgrades of earlier versions have just written.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use harbor_bundle::Instant;
use serde::{Deserialize, Serialize};

use super::{Block, Blocked, Outgoing, Profile, Records, Table, version_3};
use crate::clock::Now;
use crate::expiry::{Expiry, TimeLeft};
use crate::{Error, Storage, wire};

pub(super) const CLOCK_ROW: u64 = 2;

/// A time that went as fast as any clock said, and three fields that are of no more use.
pub(super) type Utmost = (Instant, Instant, bool, Duration);
/// After the utmost time come a time that had passed, the end of the last guess, and the steady clock's last reading.
type OldClock = (version_3::OldClock, Utmost, Instant, Instant, Instant);
/// Its span in the utmost time, its start in the steady time, and two fields that are of no more use.
pub(super) type OldBlock = (Range<Instant>, Instant, Option<(Now, Duration)>, OldInquiry);

#[derive(Serialize, Deserialize)]
pub(super) enum OldInquiry {
    Unasked,
    Asked(Instant),
    Heard(Instant, Duration),
    Doubtful,
}

/// The writes join the next commit, so a crash leaves one version or the other.
pub fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    let (_, profile): (u8, Profile) = records.get(Table::Profile, 0)?;
    records.put_profile(&profile);
    let old: Option<OldClock> = records.find(Table::Profile, CLOCK_ROW)?;
    if let Some((head, _, passed, ..)) = old {
        records.put(Table::Profile, CLOCK_ROW, &(head, passed, Duration::ZERO, 0_u32, Instant::ZERO));
    }
    for row in records.rows(Table::Disputes)? {
        records.remove(Table::Disputes, row);
    }
    super::version_4_series::upgrade(records)?;
    upgrade_outbox(records, old.map_or(Instant::ZERO, |(.., guessed_until, _)| guessed_until))?;
    upgrade_blocks(records, old)
}

/// Nothing says how much of a message's age was guessed, so it is counted from the last guess.
fn upgrade_outbox<S: Storage>(records: &mut Records<S>, guessed_until: Instant) -> Result<(), Error> {
    let readings = records.clock()?.map(|clock| clock.witnessed_readings());
    for row in records.rows(Table::Outgoing)? {
        records.append(Table::Outgoing, row, &wire::encode(&None::<Expiry>))?;
        let message: Outgoing = records.get(Table::Outgoing, row)?;
        if let Some(now) = readings.filter(|_| !message.is_expired) {
            let left = message.expiry - now.steady;
            let left = TimeLeft {
                most: left + (guessed_until - message.sent) * message.is_accepted.into(),
                ..TimeLeft::exactly(left)
            };
            records.put(
                Table::Outgoing,
                row,
                &Outgoing { by_clocks: Some(Expiry::new(&now, left)), ..message },
            );
        }
    }
    Ok(())
}

fn upgrade_blocks<S: Storage>(records: &mut Records<S>, clock: Option<OldClock>) -> Result<(), Error> {
    let moment = |at: Instant| {
        clock.map_or(Now { wall: at, steady: at }, |((steady, wall, ..), (utmost, ..), ..)| {
            let back = |now: Instant| Instant::ZERO + (now + (at - Instant::ZERO) - utmost);
            Now { wall: back(wall), steady: back(steady) }
        })
    };
    for row in records.rows(Table::Blocks)? {
        let block = |(span, began, ..): OldBlock| Block {
            began: Now { steady: began, ..moment(span.start) },
            ended: moment(span.end),
            had_true_time: false,
        };
        let blocks = Vec::from_iter(records.get::<Vec<OldBlock>>(Table::Blocks, row)?.into_iter().map(block));
        records.put(Table::Blocks, row, &blocks);
    }
    for row in records.rows(Table::Blocked)? {
        let runs: Vec<(Instant, u64, RangeInclusive<u32>)> = records.get(Table::Blocked, row)?;
        let blocked = runs.into_iter().map(|(_, series, numbers)| Blocked {
            numbers,
            offset: wire::Place::naming(series, 0).0,
            fingerprint: None,
        });
        records.put(Table::Blocked, row, &Vec::from_iter(blocked));
    }
    Ok(())
}
