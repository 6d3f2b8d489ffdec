//! Rewrites the conversations and the outbox of version 4, which numbered messages anew in a *series* after each
//! restore. Each series becomes a start whose marks follow from its id, and our numbers go on from our last series.

use harbor_bundle::{BundleId, Class, Instant, Lifetime, ResidentKey};
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::{
    AliasUse, Conversation, Hold, Inbox, Naming, Prints, Records, Sealed, Sealing, Sending, Table, Waiting,
};
use crate::clock::Readings;
use crate::expiry::{Expiry, TimeLeft};
use crate::log::{Come, Entry, Line, Log, Moment, Owed, What, When};
use crate::seal::{Print, Ratchet, Secret};
use crate::wire::{Horizon, Place, Run};
use crate::{Contact, Error, MessageId, Storage};

const NEVER: Instant = Instant::from_micros(u64::MAX / 2);

/// The pair secret, both handles, whether they know ours, where they were seen, and where we said we were.
pub(super) type Acquaintance = (Secret, u32, Option<u32>, bool, Option<NodeId>, Option<NodeId>);
/// The held receipts, the slow one, and whether a review awaits an outlook.
pub(super) type OldReview = (Option<Hold>, Option<(BundleId, u64, u32)>, bool);
pub(super) type OldConversation =
    (Contact, Acquaintance, OldSending, OldInbox, OldReview, bool, Option<(AliasUse, Secret, ResidentKey)>);

#[derive(Serialize, Deserialize)]
pub(super) struct OldSending {
    series: u64,
    is_confirmed: bool,
    count: u32,
    digest: Print,
    last_pos: u64,
    horizon: Horizon,
    ratchet: Option<Ratchet>,
    offer: Option<(Secret, BundleId)>,
    offered_ms: u64,
    offered_at_count: u32,
    restore: Option<u64>,
    waiting: Option<Waiting>,
    review_at: Option<Instant>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct OldInbox {
    pub series: Vec<Series>,
    pub last_pos: u64,
    pub prints: Prints,
    pub seals: Prints,
    /// By series, the stamp of their latest offer.
    pub offers: Vec<(u64, u64)>,
    pub unused: Option<u64>,
    pub restore: Option<u64>,
}

pub(super) type Series = (u64, Vec<Span>, Vec<Ratchet>);
/// A gap's first number, its position and when it turns missing, and then the run that follows it.
type Span = (u32, u64, Option<Instant>, Run, Owed);
/// A series, a number, a position, and when that message was written.
type Seam = (u64, u32, u64, Moment, Option<Moment>);

/// A message's id, its conversation, and its recipient's home, class and size.
pub(super) type About = (MessageId, u32, NodeId, Class, u32);
/// Its position, number, bundle and ratchet, the digests before and after it, and its first print.
type OldSealed = (u64, u32, BundleId, Option<u64>, [Print; 2], Print);
/// With whether it is accepted, and expired.
pub(super) type Progress = (Option<OldSealed>, bool, bool);
type OldOutgoing = (About, (Option<Instant>, Instant, Instant, Lifetime), Progress);

/// It leaves each outgoing message without its last field.
pub(super) fn upgrade<S: Storage>(records: &mut Records<S>) -> Result<(), Error> {
    for row in records.rows(Table::Conversation)? {
        let conversation = conversation(records, row)?;
        records.put(Table::Conversation, row, &conversation);
    }
    for row in records.rows(Table::Outgoing)? {
        let (about, times, (sealed, is_accepted, is_expired)): OldOutgoing =
            records.get(Table::Outgoing, row)?;
        let (naming, sealed) =
            sealed.map(|sealed| self::sealed(records, about.1, sealed)).transpose()?.unzip();
        records.put(Table::Outgoing, row, &(about, times, naming, sealed, is_accepted, is_expired));
    }
    for table in [Table::SeriesBegun, Table::PlacesAhead, Table::Seams, Table::PlacesLeft] {
        records.rows(table)?.into_iter().for_each(|row| records.remove(table, row));
    }
    Ok(())
}

fn conversation<S: Storage>(records: &mut Records<S>, row: u64) -> Result<Conversation, Error> {
    let (contact, acquaintance, ours, theirs, (hold, _, awaits_outlook), may_get_version_1, alias): OldConversation =
        records.get(Table::Conversation, row)?;
    let (pair, handle, their_handle, they_know_our_handle, seen_at, told_at) = acquaintance;
    let is_of_this_life = ours.series == records.restore()?;
    Ok(Conversation {
        their_handle,
        they_know_our_handle,
        seen_at,
        told_at,
        sending: sending(records, handle, ours)?,
        inbox: Inbox { is_of_this_life, ..inbox(records, row, theirs)? },
        hold,
        awaits_outlook,
        may_get_version_1,
        alias,
        ..Conversation::new(contact, pair, handle)
    })
}

fn sending<S: Storage>(records: &mut Records<S>, handle: u32, old: OldSending) -> Result<Sending, Error> {
    put_sent(records, handle, (old.series, old.count), old.digest)?;
    Ok(Sending {
        is_confirmed: old.is_confirmed,
        count: old.count,
        last_pos: old.last_pos,
        horizon: old.horizon,
        ratchet: old.ratchet,
        offer_stamp: old.offered_ms,
        offered_ms: old.offered_ms,
        offered_at_count: old.offered_at_count,
        restore: old.restore,
        doubts_handle: old.series != 0 && !old.is_confirmed,
        waiting: old.waiting,
        // A handshake of version 4 is void, so one that told of a restore is made again.
        review_at: old.offer.and(old.restore).map(|_| Instant::ZERO).or(old.review_at),
        former_series: old.series,
        ..Sending::default()
    })
}

fn inbox<S: Storage>(records: &mut Records<S>, row: u64, mut old: OldInbox) -> Result<Inbox, Error> {
    let seams: Vec<Seam> = records.get_or_default(Table::Seams, row)?;
    let lines =
        old.series.iter().flat_map(|(id, spans, _)| spans.iter().flat_map(|span| lines(*id, span, &seams)));
    let lines = lines.map(|line| Line { pos: line.pos.filter(|&pos| pos <= old.last_pos), ..line });
    let mut log = Log::of(lines.collect(), old.last_pos);
    for place in records.get_or_default::<Vec<Place>>(Table::PlacesAhead, row)? {
        log.insert(&Entry::left_at(place));
    }

    let former_series = Vec::from_iter(old.series.iter().map(|&(id, ..)| id));
    let stamp =
        old.offers.iter().find(|(id, _)| Some(id) == former_series.last()).map_or(0, |&(_, stamp)| stamp);
    let ratchets = old.series.pop().map(|(.., ratchets)| ratchets).unwrap_or_default();
    let retired: Vec<(u64, Ratchet)> = records.get_or_default(Table::Retired, row)?;
    let retired =
        retired.into_iter().map(|(_, it)| it).chain(old.series.into_iter().flat_map(|(.., all)| all));
    let retired = Vec::from_iter(retired.map(|ratchet| (NEVER, ratchet)));
    if !retired.is_empty() {
        records.put(Table::Retired, row, &retired);
    }
    let (OldInbox { prints, seals, restore, .. }, offer) =
        (OldInbox { series: Vec::new(), ..old }, (stamp, Print::default()));
    Ok(Inbox { log, ratchets, prints, seals, offer, restore, former_series, ..Inbox::default() })
}

fn lines(series: u64, &(gap_first, gap_pos, missing_at, run, owed): &Span, seams: &[Seam]) -> Vec<Line> {
    let entry = |number| Entry::at(Place { series, number, print: run.digest });
    let line = |first: u32, last, what| {
        let (Entry { mark, name, .. }, pos) = (entry(last), Some(gap_pos + u64::from(first - gap_first)));
        Line { first, last, mark: Some(mark), name, is_even: true, pos, what }
    };
    let expiry = missing_at.map(|at| {
        let then = Readings { device: NEVER, gateway: NEVER, ..Readings::true_at(at) };
        Expiry::new(&then, TimeLeft::exactly(std::time::Duration::ZERO))
    });
    let seam = seams.iter().find(|seam| seam.0 == series && series != 0);
    let written =
        seam.map_or_else(When::default, |&(.., likely, exact)| When { likely, is_dated: false, exact });
    let gap = (gap_first < run.first).then(|| line(gap_first, run.first - 1, What::Gap(expiry)));
    gap.into_iter()
        .chain([line(run.first, run.last, What::Come(Come { owed, written, ..entry(run.first).come }))])
        .collect()
}

fn sealed<S: Storage>(
    records: &mut Records<S>,
    handle: u32,
    (pos, number, bundle, ratchet, [before, after], original): OldSealed,
) -> Result<(Naming, Sealed), Error> {
    let series = records.get::<Conversation>(Table::Conversation, handle.into())?.sending.former_series;
    put_sent(records, handle, (series, number - 1), before)?;
    put_sent(records, handle, (series, number), after)?;
    let ((mark, name), former_prints) = (Place::naming(series, number), Some([original, before ^ after]));
    let sealed = Sealed { pos, number, bundle, ratchet, sealing: Sealing::Known, former_prints };
    Ok((Naming { mark, name, bare_at: None, check: Default::default() }, sealed))
}

fn put_sent<S: Storage>(
    records: &mut Records<S>,
    handle: u32,
    (series, number): (u64, u32),
    digest: Print,
) -> Result<(), Error> {
    if number == 0 {
        Ok(())
    } else {
        records.put_sent(handle, number, Place::naming(series, number).0, digest)
    }
}
