//! What a caller believes from a dispatcher whom her plan has dropped, and whose own app may not know that yet.
//!
//! Only her app's own count says when the drop is certain to have happened, as the plan's date is from another clock.

use std::time::Duration;

use harbor_bundle::{Instant, Mailbox};
use harbor_region::Plan;

use super::{Arrived, Client};
use crate::state::{LEFT_ROW, Table};
use crate::wire::Written;
use crate::{Error, Storage};

/// As many as a plan can list.
const MOST_LEAVERS: usize = 256;
/// Dates and ages are in whole seconds.
const ROUNDING: Duration = Duration::from_secs(1);

/// A dropped dispatcher, by how long this app has known of it.
#[derive(Clone, Copy)]
pub(super) struct Leaver(Duration);

impl Leaver {
    /// A count errs low, so by itself it only rules out what a listed dispatcher can say again.
    pub fn may_have_sent_since(self, arrived: Arrived<'_>) -> bool {
        arrived.delivery.age <= self.0 + ROUNDING
    }

    pub fn wrote_since(self, arrived: Arrived<'_>, written: Written, unix: Option<Instant>) -> bool {
        let by_date = unix.and_then(|unix| written.most_age(unix));
        self.may_have_sent_since(arrived) && by_date.is_some_and(|age| age <= self.0 + ROUNDING)
    }
}

impl<S: Storage> Client<S> {
    /// Call before taking up `next`. A call that is made after that has a key which they lack.
    pub(super) fn note_leavers(&mut self, now: Instant, next: &Plan) -> Result<(), Error> {
        let left = self.desks().iter().filter(|old| next.region.desks.iter().all(|it| it.key != old.key));
        let left = Vec::from_iter(left.map(|desk| (Mailbox::of(desk).hint, now)));
        if !left.is_empty() && !self.calls.own.is_empty() {
            let all = [self.records.get_or_default(Table::Dispatch, LEFT_ROW)?, left].concat();
            self.records.put(Table::Dispatch, LEFT_ROW, &&all[all.len().saturating_sub(MOST_LEAVERS)..]);
        }
        Ok(())
    }

    /// `None` also for a newcomer whom our plan has yet to list.
    pub(super) fn leaver(&self, now: Instant, hint: u16) -> Result<Option<Leaver>, Error> {
        if self.desks().iter().any(|desk| Mailbox::of(desk).hint == hint) {
            return Ok(None);
        }
        let left: Vec<(u16, Instant)> = self.records.get_or_default(Table::Dispatch, LEFT_ROW)?;
        Ok(left.into_iter().rfind(|&(it, _)| it == hint).map(|(_, known_at)| Leaver(now - known_at)))
    }
}
