//! How much may be under way. Sockets and routers buffer megabytes, and an emergency can't pass what is
//! in them, so other packets leave only as fast as pings among them are answered.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;

/// The window grows while pings are answered within this time, and shrinks while they are not.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// It shrinks no further than this, as the delay may be the path's own.
const MODEST_BYTES: usize = 8 << 10;
/// Unless answers take this long. Then many windows fill one queue, and other apps' pings and handshakes wait in it.
const CROWDED_DELAY: Duration = Duration::from_secs(1);
/// A path may take that long by itself. It is taken to, while answers come within a part of the quickest so far.
/// That part is small, as a latecomer takes a crowd's queue for its path.
const LONGEST_PATH: Duration = Duration::from_secs(4);
const PATH_SLACK_PART: u32 = 10;
const LEAST_BYTES: usize = 512;
/// A crowd may all begin at once.
const FIRST_BYTES: usize = 2 * LEAST_BYTES;
/// It bounds the wait when a fast link turns slow at a stroke.
const MOST_BYTES: usize = 256 << 10;
const PING_EVERY_BYTES: usize = MODEST_BYTES / 2;

pub struct Window {
    limit_bytes: usize,
    unconfirmed_bytes: usize,
    bytes_since_ping: usize,
    /// When each unanswered ping left, and how many bytes its answer confirms.
    pings: VecDeque<(Instant, usize)>,
    last_pong: Instant,
    quickest: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self {
            limit_bytes: FIRST_BYTES,
            unconfirmed_bytes: 0,
            bytes_since_ping: 0,
            pings: VecDeque::new(),
            last_pong: Instant::ZERO,
            quickest: Duration::MAX,
        }
    }

    pub fn has_room(&self) -> bool {
        self.unconfirmed_bytes < self.limit_bytes
    }

    /// A list waits for this, however wide the window. One that was wide for a link that has turned slow would otherwise fill
    /// with lists that are out of date.
    pub fn has_little_under_way(&self) -> bool {
        self.unconfirmed_bytes < MODEST_BYTES
    }

    /// Two pieces fill the window, so that one travels while the other is answered. On a long path they are small,
    /// or a piece's own sending time would pass for a queue.
    pub fn piece_bytes(&self) -> usize {
        if self.is_long_path() { LEAST_BYTES.min(self.limit_bytes / 2) } else { self.limit_bytes / 2 }
    }

    fn is_long_path(&self) -> bool {
        (CROWDED_DELAY - CROWDED_DELAY / PATH_SLACK_PART..=LONGEST_PATH).contains(&self.quickest)
    }

    pub fn spend(&mut self, bytes: usize) {
        self.unconfirmed_bytes += bytes;
        self.bytes_since_ping += bytes;
    }

    /// A full window always has a ping in it.
    pub fn wants_ping(&self) -> bool {
        self.bytes_since_ping >= PING_EVERY_BYTES.min(self.piece_bytes())
    }

    pub fn ping(&mut self, now: Instant) {
        self.pings.push_back((now, std::mem::take(&mut self.bytes_since_ping)));
    }

    /// `None` if fewer pings were sent.
    pub fn hear_pongs(&mut self, now: Instant, count: u32) -> Option<()> {
        for _ in 0..count {
            let (sent, bytes) = self.pings.pop_front()?;
            self.unconfirmed_bytes -= bytes;
            self.quickest = self.quickest.min(now - sent);
            let shrunk = self.limit_bytes.saturating_sub(bytes);
            let limit = match now - sent {
                delay if delay <= TARGET_DELAY => self.limit_bytes + bytes,
                delay if delay <= self.crowded_delay() => {
                    shrunk.max(MODEST_BYTES.min(self.limit_bytes + bytes / 4))
                }
                _ => shrunk,
            };
            self.limit_bytes = limit.clamp(LEAST_BYTES, MOST_BYTES);
            self.last_pong = now;
        }
        Some(())
    }

    fn crowded_delay(&self) -> Duration {
        if self.is_long_path() { self.quickest + self.quickest / PATH_SLACK_PART } else { CROWDED_DELAY }
    }

    /// Since when a pong has been awaited.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.pings.front().map(|&(sent, _)| sent.max(self.last_pong))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Busy windows share one queue for two minutes. Returns the longest wait in it, and the windows.
    fn share(crowd: usize, rate_bps: u32, round_trip: Duration) -> (Duration, Vec<Window>) {
        let (longest, windows, _) = play(crowd, rate_bps, round_trip, 120, Duration::MAX);
        (longest, windows)
    }

    /// The same, with the bytes that were sent. Each `stay`, a newcomer takes the place of the oldest.
    fn play(
        crowd: usize,
        rate_bps: u32,
        round_trip: Duration,
        span_s: u64,
        stay: Duration,
    ) -> (Duration, Vec<Window>, usize) {
        let (mut sent_bytes, mut newcomers) = (0, 0);
        let mut windows = Vec::from_iter((0..crowd).map(|_| Window::new()));
        let (mut now, mut free_at) = (Instant::ZERO, Instant::ZERO);
        let (mut pongs, mut longest) = (VecDeque::new(), Duration::ZERO);
        while now < Instant::ZERO + Duration::from_secs(span_s) {
            if (now - Instant::ZERO) / (newcomers as u32 + 1) >= stay {
                windows[newcomers % crowd] = Window::new();
                pongs.retain(|&(_, place)| place != newcomers % crowd);
                newcomers += 1;
            }
            for (place, window) in windows.iter_mut().enumerate() {
                while window.has_room() {
                    let bytes = window.piece_bytes();
                    window.spend(bytes);
                    sent_bytes += bytes;
                    free_at = free_at.max(now) + Duration::from_secs(8 * bytes as u64) / rate_bps;
                    longest = longest.max(free_at - now);
                    if window.wants_ping() {
                        window.ping(now);
                        pongs.push_back((free_at + round_trip, place));
                    }
                }
            }
            let (due, place) = pongs.pop_front().expect("a full window has a ping in it");
            now = due;
            windows[place].hear_pongs(now, 1).unwrap();
        }
        (longest, windows, sent_bytes)
    }

    #[test]
    fn a_crowd_leaves_time_for_other_apps_pings() {
        for rate_bps in [48_000, 64_000, 100_000, 500_000] {
            let (longest, _) = share(12, rate_bps, Duration::from_millis(10));
            assert!(longest < Duration::from_secs(4), "{longest:?} at {rate_bps} bit/s");
        }
    }

    #[test]
    fn latecomers_who_take_a_crowds_queue_for_their_path_still_leave_time_for_pings() {
        for (rate_bps, stay_s) in
            [48_000, 64_000, 100_000].into_iter().flat_map(|it| [2, 5, 15, 60].map(|s| (it, s)))
        {
            let (longest, ..) =
                play(12, rate_bps, Duration::from_millis(10), 1200, Duration::from_secs(stay_s));
            assert!(longest < Duration::from_secs(4), "{longest:?} at {rate_bps} bit/s");
        }
    }

    #[test]
    fn a_path_of_over_a_second_carries_many_pieces_in_each_round_trip() {
        for (rate_bps, trip_ms) in
            [64_000, 1_000_000].into_iter().flat_map(|it| [950, 1100, 1600, 3000].map(|ms| (it, ms)))
        {
            let (_, _, bytes) = play(1, rate_bps, Duration::from_millis(trip_ms), 300, Duration::MAX);
            let each_trip = bytes as u64 * trip_ms / 300_000;
            assert!(each_trip > 2000, "{each_trip} B in {trip_ms} ms at {rate_bps} bit/s");
        }
    }

    #[test]
    fn a_long_path_is_not_taken_for_a_crowd() {
        let (_, windows) = share(1, 1_000_000, Duration::from_millis(700));
        assert_eq!(windows[0].limit_bytes, MODEST_BYTES);
    }
}
