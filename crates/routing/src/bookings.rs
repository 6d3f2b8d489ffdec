//! The time that is booked in the calls of one window, and the turn that one more bundle would get.
//!
//! The carrier goes on with a bundle at the next call, so a turn may span many. It also lets a more
//! urgent lane pass, so each lane waits only for itself and those above it.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Lane;
use harbor_region::Link;

use crate::calendar::{Call, MAX_MICROS, micros};

/// Bounds the work and memory that a backlog can cause. It is six weeks of hourly calls. Later calls are
/// taken to be free.
const MAX_CALLS_AHEAD: usize = 1024;

/// The share of a link's rate that is left after TCP and IP headers.
const GOODPUT_PERCENT: u128 = 95;

/// What BPv7 and TCPCL add to each bundle, about.
const FRAMING_BYTES: u128 = 100;

/// A call starts with a wait for the next dial, and then round trips for TCP, the handshake and link state.
const DIAL_MICROS: i64 = 500_000;
const OPENING_ROUND_TRIPS: i64 = 5;

/// One bundle's time on one window.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// The calls in which it starts and ends.
    pub first: Call,
    pub last: Call,
    pub start: i64,
    pub end: i64,
}

/// Those of one direction. For the start of each call: when all that each lane waits for will have left.
#[derive(Default)]
pub(crate) struct Bookings(BTreeMap<i64, [i64; Lane::ALL.len()]>);

impl Bookings {
    pub const NONE: &Self = &Self(BTreeMap::new());

    /// The earliest turn from `time` on, in `first` and the calls after it. Every bundle gets one, however
    /// late: a node that found a way for a text and none for a photo would take the target for dead and alive.
    pub fn turn(&self, link: &Link, lane: Lane, bytes: u32, first: Call, time: i64) -> Turn {
        let (whole, opening) = (sending_micros(link, bytes), opening_micros(link));
        let (mut left, mut begun, mut last) = (whole, None, first);
        for call in calls(first) {
            last = call;
            let free = self.free_at(lane, call).max(time);
            if free >= call.end {
                continue;
            }
            let (first, start) = *begun.get_or_insert((call, free));
            if free + left <= call.end {
                return Turn { first, last, start, end: free + left };
            }
            left = whole.min(left - (call.end - free) + opening);
        }
        let (first, start) = begun.unwrap_or((last, last.end));
        let more_calls = 1 + left / (last.end - last.start - opening).max(1);
        let end = last.end.saturating_add(more_calls.saturating_mul(last.next().start - last.start));
        Turn { first, last, start, end: end.min(2 * MAX_MICROS) }
    }

    /// What it pushes out of a call is not moved to the next. That waits until all is booked again.
    pub fn book(&mut self, lane: Lane, turn: Turn) {
        for call in calls(turn.first).take_while(|call| call.start <= turn.last.start) {
            let (start, end) = (self.free_at(lane, call).max(turn.start), turn.end.min(call.end));
            let busy = self.0.entry(call.start).or_insert([call.start; _]);
            for until in &mut busy[lane as usize..] {
                *until = (start.max(*until) + (end - start).max(0)).min(call.end);
            }
        }
    }

    pub fn forget_before(&mut self, now: i64) {
        self.0.retain(|_, busy| busy.iter().any(|&until| until > now));
    }

    fn free_at(&self, lane: Lane, call: Call) -> i64 {
        self.0.get(&call.start).map_or(call.start, |busy| busy[lane as usize])
    }
}

/// How long a bundle takes to cross an idle link, from the start of a call if the link has windows.
pub fn least_crossing_time(link: &Link, bytes: u32) -> Duration {
    let mut span = sending_micros(link, bytes);
    if let Some(window) = &link.window {
        let first = Call::at(window, 0);
        span = Bookings::NONE.turn(link, Lane::Bulk, bytes, first, first.start).end - first.start;
    }
    Duration::from_micros(span.unsigned_abs())
}

pub(crate) fn sending_micros(link: &Link, bytes: u32) -> i64 {
    let bits = 8 * (u128::from(bytes) + FRAMING_BYTES);
    let micros = bits * 1_000_000 * 100 / (u128::from(link.rate_bps.max(1)) * GOODPUT_PERCENT);
    micros.min(MAX_MICROS as u128) as i64
}

fn opening_micros(link: &Link) -> i64 {
    DIAL_MICROS + 2 * OPENING_ROUND_TRIPS * micros(link.delay)
}

fn calls(first: Call) -> impl Iterator<Item = Call> {
    std::iter::successors(Some(first), |call| Some(call.next()))
        .take(MAX_CALLS_AHEAD)
        .take_while(|call| call.start < 2 * MAX_MICROS)
}
