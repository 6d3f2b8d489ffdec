//! Apps' answers to files that they were shown without custody.
//!
//! Whoever brought such a file keeps it, and has that much less room. Once it has had the round that would have ended a
//! stored copy, their next offer needs no room here. Forgetting an answer only has the file shown again.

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

/// Oldest first.
#[derive(Default)]
pub struct Previews(VecDeque<Turn>);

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
        self.0.retain(|turn| now < turn.until && (turn.file, turn.resident) != (file, resident));
        if self.0.len() == MOST_TURNS {
            self.0.pop_front();
        }
        self.0.push_back(Turn { number, file, resident, is_taken: None, until: now + TURN_LIFE });
    }

    pub(super) fn hear_answer(&mut self, number: u64, is_taken: bool) {
        if let Some(turn) = self.0.iter_mut().find(|turn| turn.number == number) {
            turn.is_taken = Some(is_taken);
        }
    }
}

impl Apps {
    /// True if a file that is bound for this node may be let go: each claimant has answered for it, and one has taken it.
    /// That ends one copy. A later one is shown again, as it may have come for want of a receipt.
    pub fn close_preview<D: Disk>(&mut self, cx: &mut Context<D>, bundle: &Bundle) -> bool {
        let (turns, to) = (&mut self.previews.0, bundle.envelope.to);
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
        for app in cx.directory.claimants(to).filter_map(|claimant| claimant.app) {
            if let Some(session) = self.sessions.get_mut(app) {
                session.window.forget_preview(Fingerprint::of(file));
            }
        }
        true
    }
}
