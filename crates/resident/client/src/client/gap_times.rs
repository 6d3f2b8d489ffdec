//! When a gap turns missing. That follows from the age of the message that reveals it.
//!
//! The nodes count no time on a node that is down, and a date is from another clock. Where the two differ much, the
//! likelier is used. If the gap is still open shortly before the earlier time, we ask what that clock reads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use harbor_bundle::{Instant, Lifetime};
use serde::{Deserialize, Serialize};

use super::Client;
use super::receive::Incoming;
use crate::state::{Conversation, Records, Table};
use crate::wire::{GapExpiry, Written};
use crate::{Error, RecordKey, Storage, Trust};

/// A date that needs nodes to have been down for longer is more likely from a wrong clock.
const LONGEST_OUTAGE: Duration = Duration::from_secs(36 * 3600);
/// A smaller difference is not worth a handshake.
const LEAST_DISPUTE: Duration = Duration::from_secs(3600);
/// Time for an answer, also by radio.
const NOTICE: Duration = Duration::from_secs(3 * 3600);
const MOST_DISPUTES_EACH: usize = 16;

/// When a gap is missing: by the count, by the date, and by the likelier.
#[derive(Clone, Copy)]
pub struct GapTimes {
    by_count: Instant,
    by_date: Instant,
    pub likelier: Instant,
}

#[derive(Clone, Serialize, Deserialize)]
struct Dispute {
    series: u64,
    numbers: Range<u32>,
    by_count: Instant,
    by_date: Instant,
    ask_at: Option<Instant>,
}

/// By handle.
#[derive(Default)]
pub struct Disputes(BTreeMap<u32, Vec<Dispute>>);

impl Disputes {
    pub fn load<S: Storage>(records: &Records<S>, keys: &[RecordKey]) -> Result<Self, Error> {
        let disputes = |row| Ok((row as u32, records.get(Table::Disputes, row)?));
        Table::Disputes.rows(keys).map(disputes).collect::<Result<_, _>>().map(Self)
    }

    pub fn deadline(&self) -> Option<(Instant, u32)> {
        let each = self
            .0
            .iter()
            .flat_map(|(&handle, all)| all.iter().filter_map(move |it| Some((it.ask_at?, handle))));
        each.min()
    }
}

impl<S: Storage> Client<S> {
    /// `age` is the message's own, as it is shown.
    pub(super) fn gap_times(
        &self,
        incoming: &Incoming<'_>,
        code: Option<GapExpiry>,
        written: Option<Written>,
        age: Duration,
    ) -> GapTimes {
        let (lifetime, unix) = (incoming.delivery.envelope.lifetime, self.true_time(incoming.now));
        // Nothing vouches for the count. A date comes round again only after the usual lifetime.
        let dating = written.zip(unix).filter(|_| lifetime <= Lifetime::DEFAULT);
        let dated =
            dating.and_then(|(written, unix)| written.most_age(unix)).map_or(age, |most| age.min(most));
        let counted = incoming.delivery.age.min(dated);
        let after = |age| {
            let patience = match code.zip(unix) {
                Some((code, unix)) if written.is_none() => code.left_in_version_1(unix, lifetime),
                _ => GapExpiry::after_writing(written.and(code), lifetime).saturating_sub(age),
            };
            incoming.now + patience.min(Lifetime::LONGEST.duration())
        };
        let is_believed = dated < counted + LONGEST_OUTAGE || matches!(written, Some(Written::Whole(_)));
        GapTimes {
            by_count: after(counted),
            by_date: after(dated),
            likelier: after(if is_believed { dated } else { counted }),
        }
    }

    /// These numbers have just become a gap.
    pub(super) fn dispute_gap(
        &mut self,
        now: Instant,
        handle: u32,
        series: u64,
        numbers: Range<u32>,
        times: GapTimes,
    ) {
        let GapTimes { by_count, by_date, .. } = times;
        if by_count - by_date >= LEAST_DISPUTE {
            let mut all = self.disputes.0.remove(&handle).unwrap_or_default();
            let ask_at = Some(now + (by_date - now).saturating_sub(NOTICE));
            all.push(Dispute { series, numbers, by_count, by_date, ask_at });
            all.drain(..all.len().saturating_sub(MOST_DISPUTES_EACH));
            self.put_disputes(handle, all);
        }
    }

    pub(super) fn ask_about_gaps(&mut self, now: Instant) -> Result<(), Error> {
        while let Some((_, handle)) = self.disputes.deadline().filter(|&(at, _)| at <= now) {
            let mut all = self.disputes.0.remove(&handle).unwrap_or_default();
            self.with(handle, |client, conversation| {
                let (contact, inbox) = (&conversation.contact, &conversation.inbox);
                let can_ask = contact.trust != Trust::Blocked && !contact.card.key.is_stand_in();
                let is_open = |it: &Dispute| {
                    inbox
                        .index_of(it.series)
                        .is_some_and(|index| inbox.series[index].is_pending_among(&it.numbers))
                };
                all.retain(|it| can_ask && is_open(it));
                if all.iter().any(|it| it.ask_at.is_some_and(|at| at <= now)) {
                    client.offer(now, conversation, false);
                    all.iter_mut().for_each(|it| it.ask_at = None);
                }
                Ok(())
            })?;
            self.put_disputes(handle, all);
        }
        Ok(())
    }

    /// An answer has said whether their clock is right.
    pub(super) fn settle_disputes(&mut self, conversation: &mut Conversation, is_right: bool) {
        let Some(all) = self.disputes.0.remove(&conversation.handle) else { return };
        for Dispute { series, numbers, by_count, by_date, .. } in all {
            if let Some(index) = conversation.inbox.index_of(series) {
                conversation.inbox.series[index]
                    .await_until(&numbers, if is_right { by_date } else { by_count });
            }
        }
        self.put_disputes(conversation.handle, Vec::new());
    }

    fn put_disputes(&mut self, handle: u32, all: Vec<Dispute>) {
        if all.is_empty() {
            return self.records.remove(Table::Disputes, handle.into());
        }
        self.records.put(Table::Disputes, handle.into(), &all);
        self.disputes.0.insert(handle, all);
    }
}
