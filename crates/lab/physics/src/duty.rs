//! One modem's duty allowance, over a sliding window.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::Window;

pub(crate) struct Duty {
    window: Duration,
    allowance: Duration,
    /// The start and end of each transmission that is still in the window, oldest first.
    spans: VecDeque<(Instant, Instant)>,
    spent: Duration,
}

impl Duty {
    pub(crate) fn new(share: f64, window: Duration) -> Self {
        let allowance = Duration::from_micros((window.as_micros() as f64 * share).round() as u64);
        Self { window, allowance, spans: VecDeque::new(), spent: Duration::ZERO }
    }

    pub(crate) fn allowance(&self) -> Duration {
        self.allowance
    }

    /// Gives the airtime in the window that ends with this transmission, the fullest that it touches.
    pub(crate) fn spend(&mut self, start: Instant, end: Instant) -> Duration {
        self.spans.push_back((start, end));
        self.spent += end - start;
        while let Some((from, to)) = self.spans.pop_front_if(|&mut (_, to)| to + self.window <= end) {
            self.spent -= to - from;
        }
        self.spent - self.spans.front().map_or(Duration::ZERO, |&(from, _)| end - (from + self.window))
    }

    /// The whole airtime of the transmissions that ended in this and the last of an RNode's bins.
    pub(crate) fn recent(&self, now: Instant) -> Duration {
        let bin_us = Window::BIN.as_micros() as u64;
        let from = Instant::from_micros((now.as_micros() / bin_us).saturating_sub(1) * bin_us);
        self.spans.iter().rev().take_while(|span| span.1 >= from).map(|&(start, end)| end - start).sum()
    }

    /// The first moment at which a frame may start, or `None` if it exceeds the whole allowance.
    /// Of all the windows that the frame touches, the one that ends with it is the fullest.
    pub(crate) fn permits_at(&self, airtime: Duration) -> Option<Instant> {
        let mut excess = (self.spent + airtime).saturating_sub(self.allowance);
        if excess.is_zero() {
            return Some(Instant::ZERO);
        }
        for &(start, end) in &self.spans {
            if excess <= end - start {
                return Some(start + excess + self.window.saturating_sub(airtime));
            }
            excess -= end - start;
        }
        None
    }
}
