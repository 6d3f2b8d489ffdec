//! Desks' answers to calls, which yield to emergencies only for a while.
//!
//! An answer sets out as an urgent receipt. Where emergencies leave no lull, or only their own reserve of duty, that
//! would keep a caller in doubt for minutes. So once one is overdue, all that wait at its node join the emergencies
//! together, and share frames.

use std::collections::BTreeMap;

use harbor_bundle::{Call, Instant, Lane};
use harbor_store::{Disk, Key};

use crate::context::Context;
use crate::custody::{Entry, Fingerprint, Place};

/// The answers that this node holds as urgent receipts, by when they are overdue.
#[derive(Default)]
pub struct Answers(BTreeMap<(Instant, Key), Fingerprint>);

impl Answers {
    pub fn deadline(&self) -> Option<Instant> {
        self.0.first_key_value().map(|(&(at, _), _)| at)
    }

    /// Call it before routing, so that one which comes overdue keeps the budget that it came with.
    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>) {
        let second = cx.custody.clock.second(cx.now);
        for key in std::mem::take(&mut cx.custody.watched.answers) {
            if let Some(entry) = cx.custody.index.get(key) {
                let overdue_at = cx.now + Call::ANSWER_OVERDUE.saturating_sub(entry.age(second));
                self.0.insert((overdue_at, key), entry.fingerprint);
            }
        }
        while let Some(first) = self.0.first_entry().filter(|first| first.key().0 <= cx.now) {
            if waiting(cx, first.key().1, *first.get()).is_some() {
                return self.hasten_all(cx);
            }
            first.remove();
        }
    }

    fn hasten_all<D: Disk>(&mut self, cx: &mut Context<D>) {
        for ((_, key), fingerprint) in std::mem::take(&mut self.0) {
            let Some(entry) = waiting(cx, key, fingerprint) else { continue };
            cx.tally.count("answers_hastened");
            cx.custody.index.update(key, |entry| entry.lane = Lane::Emergency);
            if matches!(entry.place, Place::Leaving(_)) {
                cx.custody.requeue(key);
            }
        }
        // A carrier would ask for a turn for them.
        cx.routes.withdraw(Lane::UrgentReceipt, |ticket| cx.custody.redeem(ticket).is_none());
    }
}

fn waiting<D: Disk>(cx: &Context<D>, key: Key, fingerprint: Fingerprint) -> Option<Entry> {
    cx.custody.index.get(key).filter(|entry| {
        (entry.fingerprint, entry.lane) == (fingerprint, Lane::UrgentReceipt)
            && entry.course.target != cx.me
            && matches!(entry.place, Place::Queued | Place::Leaving(_) | Place::Parked(_))
    })
}
