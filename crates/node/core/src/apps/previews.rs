//! Apps' answers to files that they were shown without custody.
//!
//! Whoever brought such a file keeps it, and has that much less room. Once it has had the round that would have ended a
//! stored copy, their next offer needs no room here. Forgetting an answer only has the file shown again.
//!
//! A file that is too large ever to wait in this store waits in memory, or its recipient would have to be attached at
//! the moment of an offer.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::{Bundle, BundleId, Instant, Kind};
use harbor_store::Disk;

use super::Apps;
use super::aside::is_vouched;
use crate::context::Context;
use crate::custody::{Course, Fingerprint, Sender};

/// A neighbour tries again within half of this.
const TURN_LIFE: Duration = Duration::from_secs(3600);
const MOST_TURNS: usize = 256;

/// Of files that wait in memory. Past it the oldest goes, until it is offered again.
const MOST_WAITING_BYTES: usize = 64 << 20;

/// Each list has its oldest first.
#[derive(Default)]
pub struct Previews {
    turns: VecDeque<Turn>,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    id: BundleId,
    file: Bundle,
    since: Instant,
}

struct Turn {
    /// The delivery's.
    number: u64,
    file: BundleId,
    resident: Sender,
    /// `None` until they answer.
    is_taken: Option<bool>,
    until: Instant,
}

impl Previews {
    pub(super) fn begin_turn(&mut self, now: Instant, number: u64, file: BundleId, resident: Sender) {
        self.turns.retain(|turn| now < turn.until && (turn.file, turn.resident) != (file, resident));
        if self.turns.len() == MOST_TURNS {
            self.turns.pop_front();
        }
        self.turns.push_back(Turn { number, file, resident, is_taken: None, until: now + TURN_LIFE });
    }

    pub(super) fn hear_answer(&mut self, number: u64, is_taken: bool) {
        if let Some(turn) = self.turns.iter_mut().find(|turn| turn.number == number) {
            turn.is_taken = Some(is_taken);
        }
    }
}

impl Apps {
    /// Shows each waiting file to those of its claimants who are attached and have yet to answer for it.
    pub(super) fn review_oversized<D: Disk>(&mut self, cx: &mut Context<D>) {
        let waiting = &mut self.previews.waiting;
        for file in std::mem::take(&mut cx.changes.oversized) {
            let id = file.envelope.id();
            waiting.retain(|it| it.id != id);
            waiting.push_back(Waiting { id, file, since: cx.now });
            while waiting.iter().map(|it| it.file.envelope.sealed.len()).sum::<usize>() > MOST_WAITING_BYTES {
                waiting.pop_front();
            }
        }
        for Waiting { id, file, since } in std::mem::take(waiting) {
            let age = file.age + (cx.now - since);
            let turn =
                |resident| self.previews.turns.iter().find(|it| (it.file, it.resident) == (id, resident));
            let claimants = Vec::from_iter(cx.directory.claimants(file.envelope.to));
            let answers =
                Vec::from_iter(claimants.iter().map(|it| turn(it.id).and_then(|turn| turn.is_taken)));
            let is_done = answers.contains(&Some(true)) && !answers.contains(&None);
            if is_done || age >= file.envelope.lifetime.duration() {
                continue;
            }
            let is_owed = |app| self.sessions.get(app).is_some_and(|it| !it.window.has_previewed(cx.now, id));
            if claimants
                .iter()
                .zip(answers)
                .any(|(it, answer)| answer.is_none() && it.app.is_some_and(is_owed))
            {
                self.preview(cx, id, &Bundle { age, ..file.clone() });
            }
            self.previews.waiting.push_back(Waiting { id, file, since });
        }
    }

    /// True if a file that is bound for this node may be let go: each claimant has answered for it, and one has taken it.
    /// That ends one copy. A later one is shown again, as it may have come for want of a receipt.
    pub fn close_preview<D: Disk>(&mut self, cx: &mut Context<D>, bundle: &Bundle) -> bool {
        let (turns, to) = (&mut self.previews.turns, bundle.envelope.to);
        turns.retain(|turn| cx.now < turn.until);
        if turns.is_empty() || bundle.envelope.kind != Kind::Bulk || cx.custody.store_stats().failing {
            return false;
        }
        let file = bundle.envelope.id();
        let answer =
            |resident| turns.iter().find(|turn| (turn.file, turn.resident) == (file, resident))?.is_taken;
        let answers: Option<Vec<_>> = cx.directory.claimants(to).map(|it| answer(it.id)).collect();
        if !answers.is_some_and(|it| it.contains(&true)) || !is_vouched(cx, to, Course::of(&bundle.route)) {
            return false;
        }
        turns.retain(|turn| turn.file != file);
        self.previews.waiting.retain(|it| it.id != file);
        for app in cx.directory.claimants(to).filter_map(|claimant| claimant.app) {
            if let Some(session) = self.sessions.get_mut(app) {
                session.window.forget_preview(Fingerprint::of(file));
            }
        }
        true
    }
}
