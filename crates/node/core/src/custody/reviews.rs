//! When entries need another look. A time for each would take too much memory, so neighbouring keys share one.

use std::collections::VecDeque;
use std::ops::Range;

use harbor_store::Key;

use super::Second;

const KEYS_A_RUN: usize = 64;

#[derive(Default)]
pub struct Reviews {
    runs: Vec<Second>,
    /// The earliest of them. At first it is in the past, as the entries that a start has found have asked for none.
    next: Second,
}

impl Reviews {
    pub fn ask(&mut self, key: Key, second: Second) {
        let run = key.index() / KEYS_A_RUN;
        if self.runs.len() <= run {
            self.runs.resize(run + 1, Second::NEVER);
        }
        self.runs[run] = self.runs[run].min(second);
        self.next = self.next.min(second);
    }

    pub fn next(&self) -> Second {
        self.next
    }

    pub(super) fn of(&self, key: Key) -> Second {
        self.runs.get(key.index() / KEYS_A_RUN).copied().unwrap_or(Second::NEVER)
    }

    /// The keys that are due by then, in order. Whoever looks at them asks again for each review that is still wanted.
    pub fn take(&mut self, by: Second) -> VecDeque<Range<usize>> {
        let due = self.runs.iter_mut().enumerate().filter(|(_, it)| **it <= by).map(|(run, it)| {
            *it = Second::NEVER;
            run * KEYS_A_RUN..(run + 1) * KEYS_A_RUN
        });
        let due = due.collect();
        self.next = self.runs.iter().copied().min().unwrap_or(Second::NEVER);
        due
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_the_neighbours_of_a_key_that_is_due_are_looked_at() {
        let at = |second| Second::after(Duration::from_secs(second));
        let mut reviews = Reviews::default();
        (0..100_000).for_each(|key| reviews.ask(Key(key), at(900)));
        [(70, 10), (6400, 12), (6401, 11)].into_iter().for_each(|(key, s)| reviews.ask(Key(key), at(s)));
        assert_eq!(reviews.take(at(11)), [64..128, 6400..6464]);
        assert_eq!(reviews.next(), at(900));
        assert_eq!(reviews.take(at(900)).len(), 100_000usize.div_ceil(KEYS_A_RUN) - 2);
        assert_eq!(reviews.next(), Second::NEVER);
    }
}
