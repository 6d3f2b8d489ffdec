//! When each resident's app was attached to a node, by the timeline.

use harbor_scenario::ResidentId;
use rustc_hash::FxHashMap;

use crate::ledger::{Entry, Micros, NEVER};

/// Each move, and whether it was to a node. An app that has made none is at its home.
#[derive(Default)]
pub(crate) struct Presence(FxHashMap<ResidentId, Vec<(Micros, bool)>>);

impl Presence {
    pub fn note_move(&mut self, at: Micros, who: ResidentId, is_attached: bool) {
        self.0.entry(who).or_default().push((at, is_attached));
    }

    /// When the sender's app, and then the recipient's, was next attached. `None` if one never was, or nobody ever moves.
    pub fn in_reach_at(&self, entry: &Entry) -> Option<Micros> {
        let at = self.next_attached(entry.to, self.next_attached(entry.from, entry.sent));
        (!self.0.is_empty() && at != NEVER).then_some(at)
    }

    pub fn ends_attached(&self, who: ResidentId) -> bool {
        self.0.get(&who).and_then(|moves| moves.last()).is_none_or(|&(_, is_attached)| is_attached)
    }

    /// From when the app is attached to the end.
    pub fn attached_since(&self, who: ResidentId) -> Micros {
        let last_left =
            self.0.get(&who).and_then(|moves| moves.iter().rfind(|(_, is_attached)| !is_attached));
        last_left.map_or(0, |&(at, _)| self.next_attached(who, at))
    }

    fn next_attached(&self, who: ResidentId, from: Micros) -> Micros {
        let moves = self.0.get(&who).map_or(&[][..], Vec::as_slice);
        let (past, later) = moves.split_at(moves.partition_point(|&(at, _)| at <= from));
        if past.last().is_none_or(|&(_, is_attached)| is_attached) {
            return from;
        }
        later.iter().find(|(_, is_attached)| *is_attached).map_or(NEVER, |&(at, _)| at)
    }
}
