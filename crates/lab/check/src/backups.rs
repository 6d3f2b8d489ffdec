//! Takes each restored app's part of the ledger and of the screens back to what its backup held.

use std::collections::BTreeMap;

use harbor_scenario::{Place, ResidentId};
use rustc_hash::FxHashMap;

use crate::ledger::{Entry, Memory, Micros, clearly_before};
use crate::recipient::{Mark, Sight};

#[derive(Default)]
pub(crate) struct Backups(FxHashMap<ResidentId, Backup>);

struct Backup {
    at: Micros,
    /// What the app will know of each of its sends once it is restored, in send order.
    memories: Vec<Memory>,
    /// The marks from this one on are in no backup, and have not been undone.
    first_new_mark: usize,
}

impl Backups {
    pub fn make(&mut self, who: ResidentId, at: Micros, entries: &[Entry], marks: &[Mark]) {
        let memory = |entry: &Entry| {
            let is_unanswered = !entry.memory.is_accepted && !entry.memory.is_settled;
            Memory { may_withhold: is_unanswered && !clearly_before(at, entry.sent), ..entry.memory }
        };
        let memories = entries.iter().filter(|entry| entry.from == who).map(memory).collect();
        self.0.insert(who, Backup { at, memories, first_new_mark: marks.len() });
    }

    pub fn restore(&mut self, who: ResidentId, at: Micros, entries: &mut [Entry], marks: &mut Vec<Mark>) {
        let Some(backup) = self.0.get_mut(&who) else { return };
        for (entry, memory) in entries.iter_mut().filter(|entry| entry.from == who).zip(&backup.memories) {
            entry.memory = *memory;
            entry.lives =
                entry.lives.saturating_add((memory.pos.is_none() && entry.sent <= backup.at).into());
            if memory.may_withhold && entry.is_refused() {
                entry.revived = entry.revived.min(at);
            }
        }
        // The rest are what the app has written by itself since.
        for entry in entries.iter_mut().filter(|entry| entry.from == who).skip(backup.memories.len()) {
            entry.forgotten = entry.forgotten.min(at);
        }
        let mut undone = BTreeMap::<ResidentId, usize>::new();
        for mark in marks[backup.first_new_mark..].iter().filter(|mark| mark.place.to == who) {
            *undone.entry(mark.place.from).or_default() += 1;
        }
        marks.extend(undone.into_iter().map(|(from, marks)| Mark {
            place: Place { from, to: who, pos: 0 },
            at,
            sight: Sight::Undone { marks },
        }));
        backup.first_new_mark = marks.len();
    }
}
