//! How far fiber is counted on. A disaster takes it all at once and in silence, so after the first sign of a cut
//! a link needs a positive word: it is in sight and up, or its owner has said that it outlived the cut.

use std::time::Duration;

use harbor_bundle::Instant;

use crate::links::State;

/// Heartbeats find a cut link within this time. Links that went with the first take as long again.
const DETECTION: Duration = Duration::from_millis(2500);
/// A bundle's warning stands in for link state that this node has missed, until the next batch has had time to come.
const RUMOUR: Duration = Duration::from_secs(30);
/// By then the air has said again any cut that a node still believes in, and has had it corrected.
const RESTORED_FOR: Duration = Duration::from_secs(2 * 3600);

#[derive(Default)]
pub(crate) struct Fiber {
    /// Whether link state had any down at the last review, and when that last changed.
    is_cut: bool,
    changed_at: Option<Instant>,
    rumour_until: Option<Instant>,
    /// Some of this island's has just gone down, so the rest may only look up.
    pub failing_until: Option<Instant>,
    /// What this node says of its own fiber that is up, if that is more than that it is up.
    pub word: Option<State>,
}

impl Fiber {
    pub fn is_in_doubt(&self) -> bool {
        self.is_cut || self.rumour_until.is_some()
    }

    /// True if that is the first sign of a cut.
    pub fn hear_rumour(&mut self, now: Instant) -> bool {
        !self.is_cut && self.rumour_until.replace(now + RUMOUR).is_none()
    }

    pub fn hear_failing(&mut self, now: Instant) {
        self.failing_until.get_or_insert(now + DETECTION);
    }

    /// True if the doubt or the word has changed.
    pub fn review(&mut self, now: Instant, is_cut: bool) -> bool {
        let before = (self.is_in_doubt(), self.word);
        if std::mem::replace(&mut self.is_cut, is_cut) != is_cut {
            self.changed_at = Some(now);
        }
        self.rumour_until.take_if(|until| *until <= now || is_cut);
        self.word = self.changed_at.and_then(|at| match is_cut {
            true => (now - at >= 2 * DETECTION).then_some(State::Survived),
            false => (now - at < RESTORED_FOR).then_some(State::Restored),
        });
        self.failing_until.take_if(|until| *until <= now).is_some()
            || before != (self.is_in_doubt(), self.word)
    }

    /// The word that all is restored lapses at whichever review comes next.
    pub fn deadline(&self) -> Option<Instant> {
        let settling = self.changed_at.filter(|_| self.is_cut && self.word.is_none());
        [self.failing_until, settling.map(|at| at + 2 * DETECTION), self.rumour_until]
            .into_iter()
            .flatten()
            .min()
    }
}
