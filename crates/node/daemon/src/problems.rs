//! The one place where a node's parts say what is wrong with them. The log, the status and the
//! metrics all show it.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use harbor_status::Problem;

/// A fault may take turns between so many causes, as a link does between its addresses, and each is logged once.
const MOST_CAUSES: usize = 16;

/// Clones share one list.
#[derive(Clone, Default)]
pub(crate) struct Problems(Arc<Mutex<Board>>);

#[derive(Default)]
struct Board {
    concerns: u64,
    open: BTreeMap<u64, Open>,
}

struct Open {
    problem: Problem,
    since: Instant,
    logged: VecDeque<String>,
}

impl Open {
    /// True if the cause is new.
    fn note(&mut self, cause: &str) -> bool {
        cause.clone_into(&mut self.problem.cause);
        let is_new = !self.logged.iter().any(|logged| logged == cause);
        if is_new {
            self.logged.truncate(MOST_CAUSES - 1);
            self.logged.push_front(cause.to_owned());
        }
        is_new
    }
}

impl Problems {
    /// A handle through which one thing reports on itself.
    pub fn concern(&self, part: &'static str, name: impl Into<String>) -> Concern {
        let mut board = self.board();
        board.concerns += 1;
        Concern { problems: self.clone(), id: board.concerns, part, name: name.into() }
    }

    pub fn list(&self) -> Vec<Problem> {
        let aged = |Open { problem, since, .. }: &Open| Problem {
            for_s: since.elapsed().as_secs_f64(),
            ..problem.clone()
        };
        self.board().open.values().map(aged).collect()
    }

    fn board(&self) -> MutexGuard<'_, Board> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Dropping it withdraws its problem without a word, as the thing itself is gone.
pub(crate) struct Concern {
    problems: Problems,
    id: u64,
    part: &'static str,
    name: String,
}

impl Concern {
    /// Call it at every failure: only a new cause is logged.
    pub fn raise(&self, cause: impl Display) {
        let (part, name, cause) = (self.part, &self.name, format!("{cause:#}"));
        let mut board = self.problems.board();
        let open = board.open.entry(self.id).or_insert_with(|| Open {
            problem: Problem { part: part.into(), name: name.clone(), cause: String::new(), for_s: 0.0 },
            since: Instant::now(),
            logged: VecDeque::new(),
        });
        if open.note(&cause) {
            tracing::warn!(part, name, cause, "problem");
        }
    }

    /// Call it at every success: only a recovery is logged.
    pub fn clear(&self) {
        if self.problems.board().open.remove(&self.id).is_some() {
            tracing::info!(part = self.part, name = self.name, "problem over");
        }
    }
}

impl Drop for Concern {
    fn drop(&mut self) {
        self.problems.board().open.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn causes_that_take_turns_are_each_logged_once() {
        let problems = Problems::default();
        let concern = problems.concern("link", "bay");
        concern.raise("the new address");
        let mut board = problems.board();
        let open = board.open.get_mut(&concern.id).unwrap();
        let are_logged =
            ["the old address", "the new address", "the old address"].map(|cause| open.note(cause));
        assert_eq!((are_logged, &*open.problem.cause), ([true, false, false], "the old address"));
    }
}
