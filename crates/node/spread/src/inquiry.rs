//! Asking the neighbours on one link or channel for the ages of marks, and answering them.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;

use crate::timeline::{Mark, Timeline};
use crate::wire::Message;

/// The pauses after each question but the last. Where no witness stayed up, the channel then falls silent.
const PAUSES_S: [u64; 4] = [20, 100, 600, 3000];
/// A question stays open for this long, as this node may have to ask others first.
const OPEN_FOR: Duration = Duration::from_secs(3600);
const MOST_OPEN: usize = 512;
/// What a message takes with no marks, and the most that a mark adds to a question and to an answer.
const HEADER_BYTES: usize = 4;
const QUESTION_BYTES: usize = 7;
const ANSWER_BYTES: usize = 12;

#[derive(Default)]
pub struct Inquiry {
    asks_at: Option<Instant>,
    tries: usize,
    /// Where the next question begins, if they don't all fit in one.
    turn: usize,
    /// Each with the time from which this node may answer it.
    open: Vec<(Mark, Instant)>,
}

impl Inquiry {
    pub fn begin(&mut self, at: Instant) {
        (self.asks_at, self.tries) = (Some(self.asks_at.map_or(at, |set| set.min(at))), 0);
    }

    /// Those who know an answer take turns by `answers_at`, and one who hears it given keeps quiet.
    pub fn hear(&mut self, answers_at: Instant, asked: &[Mark], answered: &[(Mark, u32)]) {
        self.open.retain(|(mark, _)| !asked.contains(mark) && answered.iter().all(|it| it.0 != *mark));
        self.open.extend(asked.iter().map(|&mark| (mark, answers_at)));
        self.open.drain(..self.open.len().saturating_sub(MOST_OPEN));
    }

    pub fn drive(&mut self, now: Instant, has_questions: impl FnOnce() -> bool) {
        self.open.retain(|&(_, at)| now < at + OPEN_FOR);
        self.asks_at.take_if(|_| !has_questions());
    }

    /// When it next has something to say, which may be in the past.
    pub fn due_at(&self, now: Instant, timeline: &Timeline) -> Option<Instant> {
        let known = self.open.iter().filter(|&&(mark, _)| timeline.age_s(now, mark).is_some());
        known.map(|&(_, at)| at).chain(self.asks_at).min()
    }

    pub fn message(
        &mut self,
        now: Instant,
        timeline: &Timeline,
        wanted: &[Mark],
        most_bytes: usize,
    ) -> Option<Bytes> {
        let room_bytes = most_bytes.checked_sub(HEADER_BYTES)?;
        let known = self.open.iter().filter_map(|&(mark, _)| Some((mark, timeline.age_s(now, mark)?)));
        let ages = Vec::from_iter(known.take(room_bytes / ANSWER_BYTES));
        let room = (room_bytes - ages.len() * ANSWER_BYTES) / QUESTION_BYTES;
        let count = if self.asks_at.is_some_and(|at| at <= now) { wanted.len().min(room) } else { 0 };
        let asked =
            Vec::from_iter(wanted.iter().copied().cycle().skip(self.turn % wanted.len().max(1)).take(count));
        if count > 0 {
            self.asks_at = PAUSES_S.get(self.tries).map(|&pause_s| now + Duration::from_secs(pause_s));
            (self.tries, self.turn) = (self.tries + 1, self.turn + count);
        }
        self.hear(now, &[], &ages);
        (count > 0 || !ages.is_empty()).then(|| Message::Marks { asked, ages }.encode())
    }
}
