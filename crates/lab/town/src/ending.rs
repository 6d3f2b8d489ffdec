//! The rule for when a run stops.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_scenario::{MessageId, Outline, ResidentId, What};
use rustc_hash::FxHashSet;

use crate::Note;
use crate::note::Sight;

/// How long a run goes on once nothing is left to happen.
const LINGER: Duration = Duration::from_secs(10);

/// An app may wait for half an hour before it asks the next member for a group's list.
const LINGER_WITH_GROUPS: Duration = Duration::from_secs(1810);

/// A run stops at `end`, or 10 s after only `end` is left and every send is settled, every call answered and every
/// alert shown to all in its county.
pub struct Ending {
    end: Instant,
    linger: Duration,
    unsettled: u64,
    /// Who has seen or written each alert, and how many such pairs there can be.
    alerted: FxHashSet<(MessageId, ResidentId)>,
    all_alerted: usize,
    /// The later of the last step and the last settling.
    latest: Instant,
}

impl Ending {
    pub fn new(outline: &Outline, zero: Instant) -> Self {
        // Nobody reports when a plan has reached every node, so a run with one goes on to its end. So does one with a look-up, which stands.
        let latest =
            zero + if outline.plans > 0 || outline.has_register { outline.end } else { outline.last_step };
        let (alerted, all_alerted) = (outline.alerts.iter().cloned().collect(), outline.alert_readers);
        let linger = if outline.has_groups { LINGER_WITH_GROUPS } else { LINGER };
        Self { end: zero + outline.end, linger, unsettled: outline.sends, alerted, all_alerted, latest }
    }

    /// Give it the notes of all shards, in any order.
    pub fn observe(&mut self, note: &Note) {
        self.unsettled += note.unsettles;
        if let Sight::Other(What::Alerted { id, resident, .. }) = &note.sight
            && self.alerted.insert((id.clone(), *resident))
        {
            self.latest = self.latest.max(note.at);
        }
        if note.settles {
            self.unsettled = self.unsettled.saturating_sub(1);
            self.latest = self.latest.max(note.at);
        }
    }

    /// In place of the notes of another machine's apps, which have settled so many more sends.
    pub fn observe_elsewhere(&mut self, at: Instant, settled: i64) {
        self.unsettled = self.unsettled.saturating_sub_signed(settled);
        self.latest = self.latest.max(at);
    }

    /// Sends that are not yet refused, delivered or expired, counting those still to come.
    pub fn unsettled(&self) -> u64 {
        self.unsettled
    }

    /// Ask again after each note. A restore moves it later, as the app must settle again what it has forgotten.
    pub fn stops_at(&self) -> Instant {
        if self.unsettled == 0 && self.alerted.len() == self.all_alerted {
            self.end.min(self.latest + self.linger)
        } else {
            self.end
        }
    }
}
