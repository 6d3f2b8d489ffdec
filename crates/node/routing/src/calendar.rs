//! When a planned window opens and closes. Times are microseconds on the plan's clock.

use std::time::Duration;

use harbor_region::Window;

/// A link that is still down this far into its window has missed the call. It allows for a few
/// attempts to dial.
const LATE_MICROS: i64 = 15_000_000;

/// A link looks up for a while after it has closed, until heartbeats go missing. One that is up
/// this long after its window has really stayed open.
const LINGER_MICROS: i64 = 5_000_000;

/// A call starts with a wait for the next dial, and then the handshake and link state take about two bundles' time.
const DIAL_MICROS: i64 = 500_000;

/// Over 4,000 years: clocks and spans are held within this, so that their sums can't overflow.
pub(crate) const MAX_MICROS: i64 = 1 << 57;

pub(crate) fn micros(span: Duration) -> i64 {
    span.as_micros().min(MAX_MICROS as u128) as i64
}

/// One opening of a window.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub start: i64,
    pub end: i64,
    every: i64,
}

impl Call {
    /// The first call that ends after `time`.
    pub fn at(window: &Window, time: i64) -> Self {
        let (every, open, offset) = (micros(window.every).max(1), micros(window.open), micros(window.offset));
        let mut number = (time - offset - open).div_euclid(every) + 1;
        // A clock before the plan's zero is wrong, and must not put the first call decades away.
        if time >= 0 {
            number = number.max(0);
        }
        let start = offset + number * every;
        Self { start, end: start + open, every }
    }

    /// The call that explains a link seen up at `time`, if any does.
    pub fn explaining(window: &Window, time: i64) -> Option<Self> {
        Some(Self::at(window, time - LINGER_MICROS)).filter(|call| call.start <= time + LINGER_MICROS)
    }

    /// The next moment after `time` at which the link's state may come to contradict the plan.
    pub fn next_check(window: &Window, time: i64) -> i64 {
        let (lingering, call) = (Self::at(window, time - LINGER_MICROS), Self::at(window, time));
        let moments = [call.start, Self::late_after(window, time), call.start + call.every];
        moments.into_iter().filter(|&moment| moment > time).fold(lingering.end + LINGER_MICROS, i64::min)
    }

    /// When `work` microseconds of sending will be done, from `time` on. The carrier goes on with a bundle at
    /// the next call, so that may take many.
    pub fn finish(self, time: i64, work: i64, delay: Duration) -> i64 {
        let start = time.max(self.start);
        let left_over = start + work - self.end;
        if left_over <= 0 {
            return start + work;
        }
        let opening = DIAL_MICROS + 2 * micros(delay);
        let each = (self.end - self.start - opening).max((self.end - self.start) / 2).max(1);
        let calls = 1 + (left_over - 1) / each;
        self.start.saturating_add(calls.saturating_mul(self.every)).min(MAX_MICROS)
            + opening
            + left_over % each
    }

    /// Whether a link that has been down for all this while has missed a call. There is none before the plan's zero,
    /// unless the clock still reads so, and is therefore wrong.
    pub fn is_missed(window: &Window, down_since: i64, time: i64) -> bool {
        Self::late_after(window, if time >= 0 { down_since.max(0) } else { down_since }) <= time
    }

    /// The first moment after `time` at which a link that is still down has missed a call.
    fn late_after(window: &Window, time: i64) -> i64 {
        let call = Self::at(window, time);
        let late = call.start + LATE_MICROS.min((call.end - call.start) / 2);
        if late > time { late } else { late + call.every }
    }
}
