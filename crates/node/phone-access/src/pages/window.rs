//! How many bytes all downloads together may have in flight.
//!
//! It grows until round trips lengthen, which means that the Wi-Fi's queue is filling, as in LEDBAT (RFC 6817).
//! So downloads fill a link of any rate and length, and mail finds a short queue.

use std::time::{Duration, Instant};

/// Downloads may add a round trip's own length to it, within these bounds. A text makes two before it is saved.
const TARGET_DELAY: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(25)];
/// Two segments, as a phone is slow to acknowledge one alone. They take 5 ms at 5 Mbit/s.
pub const LEAST_PIECE_BYTES: usize = 2 * 1448;
/// The least window carries 4 Mbit/s, within the next bounds, and so makes no queue on a link that is faster.
const LEAST_BYTES_PER_S: f64 = 500e3;
const LEAST_BYTES: [f64; 2] = [LEAST_PIECE_BYTES as f64, 5.0 * LEAST_PIECE_BYTES as f64];
const FIRST_BYTES: f64 = 4.0 * LEAST_BYTES[1];
/// A gigabit a second, with a round trip of 130 ms.
const MOST_BYTES: f64 = (16 << 20) as f64;
/// A phone that joins while the queue is full takes that for its own distance, and the queue would grow
/// with each. So a full window pauses this often, for long enough that the queue empties.
const PAUSE_EVERY: Duration = Duration::from_secs(1);
const PAUSE: Duration = TARGET_DELAY[1].saturating_mul(2);
/// After this long with nothing acknowledged, what was learnt of the link may no longer hold.
const MEMORY: Duration = Duration::from_secs(2);
/// How soon the estimate of others' delay follows a fall.
const AMBIENT_ROUND_TRIPS: f64 = 4.0;
/// The kernel smooths its round trips, so a queue of ours shows for about this long after it has gone.
const SMOOTHING: Duration = Duration::from_millis(150);
/// When others' traffic ends, ours takes its place in the queue unseen. So the estimate is made afresh this often.
const AMBIENT_LIFE: Duration = Duration::from_secs(30);

pub struct Ack {
    pub bytes: usize,
    pub round_trip: Duration,
    /// The shortest that this phone has had.
    pub least: Duration,
    /// A phone delays the acknowledgement of a last segment, so its lateness is no sign of a queue.
    pub is_last: bool,
}

pub struct Window {
    bytes: f64,
    least_bytes: f64,
    /// Delay that stayed when the window was at its least, and so is not ours. On a crowded Wi-Fi, the shortest
    /// round trip is a lucky one.
    ambient: Duration,
    ambient_until: Instant,
    /// Since when the window has been at its least, and the delay long all the same.
    least_since: Option<Instant>,
    is_full: bool,
    heard_at: Instant,
    paused_at: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: FIRST_BYTES,
            least_bytes: LEAST_BYTES[1],
            ambient: Duration::ZERO,
            ambient_until: now,
            least_since: None,
            is_full: false,
            heard_at: now,
            paused_at: now - PAUSE,
        }
    }

    /// In one round trip, the window at most doubles or halves.
    pub fn handle_ack(&mut self, now: Instant, Ack { bytes, round_trip, least, is_last }: Ack) {
        let delay = round_trip.saturating_sub(least);
        let unloaded = least + self.ambient;
        // A long round trip also varies more, for reasons that are not ours.
        let target = unloaded.clamp(TARGET_DELAY[0], TARGET_DELAY[1]).max(unloaded / 2);
        self.least_bytes = least_bytes(unloaded);
        self.learn_ambient(now, bytes, delay, round_trip, target);
        let slack = 1.0 - delay.saturating_sub(self.ambient).div_duration_f64(target);
        let gain = slack.clamp(if is_last { 0.0 } else { -0.5 }, if self.is_full { 1.0 } else { 0.0 });
        self.bytes = (self.bytes + gain * bytes as f64).clamp(self.least_bytes, MOST_BYTES);
        self.heard_at = now;
    }

    fn learn_ambient(
        &mut self,
        now: Instant,
        bytes: usize,
        delay: Duration,
        round_trip: Duration,
        target: Duration,
    ) {
        if now >= self.ambient_until {
            self.ambient = Duration::ZERO;
        }
        let round_trips = (bytes as f64 / self.bytes).min(1.0);
        self.ambient -= self.ambient.saturating_sub(delay).mul_f64(round_trips / AMBIENT_ROUND_TRIPS);
        if self.bytes >= self.least_bytes + LEAST_BYTES[0] || delay <= self.ambient + target {
            self.least_since = None;
        } else if now >= *self.least_since.get_or_insert(now) + SMOOTHING.max(2 * round_trip) {
            // A queue of ours would have emptied in the first round trip, and shown that in the second.
            (self.ambient, self.bytes, self.least_since) = (delay, 4.0 * least_bytes(round_trip), None);
            self.ambient_until = now + AMBIENT_LIFE;
        }
    }

    /// Whether some download was left waiting for room. A window that is not used has proved nothing.
    pub fn handle_demand(&mut self, now: Instant, is_unmet: bool) {
        if now < self.paused_at + PAUSE {
            return;
        }
        self.is_full = is_unmet;
        if is_unmet && now >= self.paused_at + PAUSE_EVERY {
            self.paused_at = now;
        }
    }

    pub fn bytes(&mut self, now: Instant) -> usize {
        if now >= self.heard_at + MEMORY {
            *self = Self::new(now);
        }
        if now < self.paused_at + PAUSE { 0 } else { self.bytes as usize }
    }
}

fn least_bytes(round_trip: Duration) -> f64 {
    (LEAST_BYTES_PER_S * round_trip.as_secs_f64()).clamp(LEAST_BYTES[0], LEAST_BYTES[1])
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The share of a link that endless downloads use, and its longest queue, once they have settled.
    fn fill(bits_per_s: f64, usual: Duration, least: Duration) -> (f64, Duration) {
        const SEGMENT_BYTES: usize = 1448;
        let each = Duration::from_secs_f64(8.0 * SEGMENT_BYTES as f64 / bits_per_s);
        let start = Instant::now();
        let (mut window, mut flying, mut free_at) = (Window::new(start), VecDeque::new(), start);
        let (mut busy, mut longest) = (Duration::ZERO, Duration::ZERO);
        for ms in 0..20_000 {
            let now = start + Duration::from_millis(ms);
            while let Some((sent, _)) = flying.pop_front_if(|&mut (_, back)| back <= now) {
                window.handle_ack(
                    now,
                    Ack { bytes: SEGMENT_BYTES, round_trip: now - sent, least, is_last: false },
                );
            }
            while (flying.len() + 1) * SEGMENT_BYTES <= window.bytes(now) {
                free_at = free_at.max(now) + each;
                flying.push_back((now, free_at + usual));
                if ms >= 10_000 {
                    (busy, longest) = (busy + each, longest.max(free_at - now));
                }
            }
            window.handle_demand(now, true);
        }
        (busy.as_secs_f64() / 10.0, longest)
    }

    #[test]
    fn it_fills_any_link_and_keeps_its_queue_short() {
        let steady =
            [(5e6, 2), (5e6, 30), (100e6, 2), (100e6, 30), (20e6, 200)].map(|(rate, ms)| (rate, ms, ms));
        let crowded = [(20e6, 200, 5), (5e6, 100, 2), (50e6, 8, 2), (50e6, 12, 2), (50e6, 50, 30)];
        for (bits_per_s, usual_ms, least_ms) in steady.into_iter().chain(crowded) {
            let [usual, least] = [usual_ms, least_ms].map(Duration::from_millis);
            let (used, longest) = fill(bits_per_s, usual, least);
            assert!(used > 0.85, "{used} of {bits_per_s} at {usual:?}");
            let most = 3 * usual.clamp(TARGET_DELAY[0], TARGET_DELAY[1]) + usual;
            assert!(longest < most, "{longest:?} on {bits_per_s} at {usual:?}");
        }
    }
}
