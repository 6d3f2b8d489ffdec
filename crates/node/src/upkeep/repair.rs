//! End-to-end repair: the sender's node keeps each message, and sends it again until a receipt comes.
//!
//! That covers the loss of any other copy and of the receipt, with no word from the node that lost
//! it. Over IP a needless copy costs nothing, so plain timers do. Over radio, `airtime` has a say.

use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_region::NodeId;
use harbor_store::{Disk, Key};

use super::airtime::Airtime;
use crate::custody::{Entry, Place, Role, Second};
use crate::transit::CALM_BACKLOG;
use crate::transit::Turn;

/// The first wait for a receipt, which doubles with each try up to the longest.
struct Patience {
    first: Duration,
    longest: Duration,
}

const fn patience(first_s: u64, longest_s: u64) -> Patience {
    Patience { first: Duration::from_secs(first_s), longest: Duration::from_secs(longest_s) }
}

/// Each first wait is a few times what a message and its receipt take on an idle network.
const URGENT_BY_IP: Patience = patience(3, 900);
const BY_IP: Patience = patience(10, 900);
const URGENT_BY_RADIO: Patience = patience(20, 3600);
const BY_RADIO: Patience = patience(150, 7200);

/// Enough for all the tries that a few hours by radio add up to.
const FORGIVEN_TRIES: u8 = 4;

/// A large bundle is given the time that it would need on a slow IP link.
const SLOW_LINK_BYTES_PER_S: u32 = 50_000;

/// A bundle that left by IP this shortly before the path broke may be stranded on it.
const CUT_MARGIN: Duration = Duration::from_secs(5);

/// How often the radios are gauged while a repair waits for them.
const GAUGE_EVERY: Duration = Duration::from_secs(15);

/// Bulk yields to all else on every hop, so it gets this many times its own airtime, up to the longest.
const BULK_SLOWNESS: u32 = 60;
const LONGEST_BULK_WAIT: Duration = Duration::from_secs(3 * 3600);

/// It also waits for a calm this many times its airtime, in which a first copy would cross as many hops.
const BULK_HOPS: u32 = 12;

/// Other mail may trickle for ever, so after this long it does without the calm.
const LONGEST_WAIT_FOR_CALM: Duration = Duration::from_secs(6 * 3600);

pub struct Repair {
    /// For each node: whether an IP path reaches it, and since when that has been so.
    reach: Vec<(bool, Second)>,
    pub(super) airtime: Airtime,
}

impl Repair {
    pub fn new(now: Instant) -> Self {
        Self { reach: Vec::new(), airtime: Airtime::new(now) }
    }

    pub fn set_reach(&mut self, now: Second, reachable: &[bool]) {
        self.reach.resize(reachable.len(), (false, Second::default()));
        for (known, &reached) in self.reach.iter_mut().zip(reachable) {
            if known.0 != reached {
                *known = (reached, now);
            }
        }
    }
}

impl Patience {
    fn after(&self, tries: u8) -> Duration {
        (self.first * (1 << tries.min(16))).min(self.longest)
    }
}

impl<D: Disk> Turn<'_, D> {
    pub(crate) fn credit_first_copy(&mut self, key: Key, entry: &Entry) {
        if entry.role == Role::OwnMessage && entry.tries == 0 && entry.course.exit().is_some() {
            self.repair.airtime.credit_first_copy(self.custody.sealed_bytes(key, entry));
        }
    }

    /// Learns from how long a message's receipt took.
    pub(crate) fn note_receipt(&mut self, now: Instant, entry: Entry) {
        if let Entry { place: Place::Kept(since), course, .. } = entry
            && !self.network.reaches(course.target)
        {
            let waited = self.custody.clock.second(now) - since;
            self.repair.airtime.hear_receipt(now, waited, self.network.radio.is_wide());
        }
    }

    pub(super) fn gauge_radios(&mut self, now: Instant) {
        let backlog = self.network.radio.busiest_backlog(now);
        self.repair.airtime.gauge(now, backlog, self.network.radio_bytes_per_s());
    }

    pub(super) fn review_kept(&mut self, now: Instant, key: Key, entry: &Entry, since: Second) {
        let (apps, mut cx) = self.context(now);
        let course = apps.whereabouts.address_repair(&mut cx, entry);
        let due = self.repair_due(now, key, entry, since, course.target);
        if self.custody.clock.second(now) < due {
            return self.custody.review_at(due);
        }
        let (apps, mut cx) = self.context(now);
        if apps.is_disowned(&mut cx, key) {
            self.tally.count("disowned");
            return self.custody.discard(key);
        }
        if self.network.reaches(course.target) {
            self.tally.count("repairs_by_ip");
        } else {
            self.tally.count("repairs_by_radio");
            if entry.lane != Lane::Emergency {
                self.repair.airtime.spend(self.custody.sealed_bytes(key, entry));
            }
        }
        // At the top of its range, the count keeps alternating between odd and even.
        self.custody
            .index
            .update(key, |entry| entry.tries = entry.tries.checked_add(1).unwrap_or(u8::MAX - 1));
        self.custody.send_on(key, course);
    }

    fn repair_due(&mut self, now: Instant, key: Key, entry: &Entry, since: Second, target: NodeId) -> Second {
        let (is_reached, changed) = self.repair.reach.get(target.index()).copied().unwrap_or_default();
        let (bytes, is_urgent) = (self.custody.sealed_bytes(key, entry), entry.lane == Lane::Emergency);
        if is_reached {
            // A path that has just returned first carries the backlog, which holds most first copies.
            // A window returns again and again, so only some of the back-off is forgiven.
            let tries = entry.tries.saturating_sub(if changed > since { FORGIVEN_TRIES } else { 0 });
            let transfer = Duration::from_secs((bytes / SLOW_LINK_BYTES_PER_S).into());
            since.max(changed) + (if is_urgent { URGENT_BY_IP } else { BY_IP }.after(tries) + transfer)
        } else if !is_urgent {
            self.due_by_radio(now, entry, bytes, target, since + BY_RADIO.after(entry.tries))
        } else if entry.course.exit().is_none() && (since..=since + CUT_MARGIN).contains(&changed) {
            changed
        } else {
            let wait = URGENT_BY_RADIO.after(entry.tries);
            since + wait.mul_f64(self.network.radio_slowness()).min(URGENT_BY_RADIO.longest)
        }
    }

    /// Puts off a repair that idle radios would make at `due`, for as long as their backlog explains it.
    fn due_by_radio(
        &mut self,
        now: Instant,
        entry: &Entry,
        bytes: u32,
        target: NodeId,
        due: Second,
    ) -> Second {
        let (second, airtime) = (self.custody.clock.second(now), &mut self.repair.airtime);
        airtime.count_awaited();
        let transfer = self.network.radio_time(bytes).unwrap_or_default();
        let slowed = |times: u32| match entry.lane {
            Lane::Bulk => (transfer * times).min(LONGEST_BULK_WAIT).max(transfer),
            _ => transfer,
        };
        let is_lost = second >= due + slowed(BULK_SLOWNESS)
            && airtime.has_budget(bytes, entry.tries)
            && match entry.lane {
                Lane::Bulk => {
                    airtime.calm_for(now) >= slowed(BULK_HOPS)
                        || second - due >= LONGEST_WAIT_FOR_CALM + transfer
                }
                _ => airtime.is_lost(now, second - due, self.network.radio.knows_of_fiber(), || {
                    self.network.text_wait(now, target) <= CALM_BACKLOG
                }),
            };
        if is_lost { due } else { second + GAUGE_EVERY }
    }
}
