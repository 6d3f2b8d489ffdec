//! The wait between the tries of whatever is repeated until it is answered.

use std::time::Duration;

/// A wait that doubles with each failure, up to a limit, and starts over after a success.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    wait: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, wait: first }
    }

    pub fn wait(&self) -> Duration {
        self.wait
    }

    /// Returns the wait as it was, and doubles the next.
    pub fn fail(&mut self) -> Duration {
        let wait = self.wait;
        self.wait = wait.saturating_mul(2).min(self.longest);
        wait
    }

    pub fn reset(&mut self) {
        self.wait = self.first;
    }

    pub fn has_grown(&self) -> bool {
        self.wait > self.first
    }

    pub fn is_longest(&self) -> bool {
        self.wait >= self.longest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_up_to_its_limit_and_starts_over() {
        let mut backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(20));
        assert!(!backoff.has_grown());
        assert_eq!([(); 5].map(|()| backoff.fail().as_secs()), [3, 6, 12, 20, 20]);
        assert!(backoff.has_grown() && backoff.is_longest());
        backoff.reset();
        assert_eq!(backoff.wait(), Duration::from_secs(3));
    }
}
