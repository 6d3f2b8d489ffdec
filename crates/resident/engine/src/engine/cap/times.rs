//! What time it is for a CAP file, when any clock may be wrong.
//!
//! One clock ends no warning. Lifetimes count from a time that has surely passed, so that an alert's age can't end it
//! before its file does, and readers' clocks end it when the file says. Where that is not enough to give the right
//! alerts at every time that it may be, the alerter is asked.

use harbor_alert::Nodes;
use harbor_bundle::Instant;
use harbor_cap::{Info, Message};

use super::parts;
use crate::engine::{Engine, Region};

/// The clocks of the tool that wrote a file and of this device may differ by this much.
pub const CLOCK_SLACK_S: i64 = 300;

/// A file that was sent at most this long before what a clock reads bears that clock out.
const FRESH_S: i64 = 3600;

/// Unix times, in rising order.
#[derive(Clone, Copy, Default)]
pub struct Times {
    /// It is at least this late. That is `now_s` at a gateway, and with none it is no later than the file was sent.
    pub passed_s: i64,
    /// The earlier of this device's clock and its gateway's, or as much later as the file or a neighbour bears out.
    pub now_s: i64,
    /// The later of those two clocks.
    pub latest_s: i64,
}

/// As an alert has it.
pub fn narrow(time_s: i64) -> u32 {
    time_s.clamp(0, u32::MAX.into()) as u32
}

/// The span of times that it may be.
#[derive(Clone, Copy)]
pub struct Doubt {
    span_s: [i64; 2],
    /// A block that is effective by then has begun.
    pub begun_s: i64,
    /// There is no gateway to bear this device's clock out.
    is_alone: bool,
    is_fresh: bool,
}

fn unix_s(time: Instant) -> i64 {
    (time - Instant::ZERO).as_secs().cast_signed()
}

impl Engine {
    fn gateways_s(&self) -> Option<i64> {
        self.client.as_ref()?.gateway_time(self.now).map(unix_s)
    }

    pub(super) fn times_by_clocks(&self) -> Times {
        let own_s = unix_s(self.reading.wall);
        let gateways_s = self.gateways_s().unwrap_or(own_s);
        let now_s = own_s.min(gateways_s);
        Times { passed_s: now_s, now_s, latest_s: own_s.max(gateways_s) }
    }

    pub(super) fn times_for(&self, message: &Message, told_s: Option<u32>) -> Times {
        if let Some(now_s) = told_s.map(i64::from) {
            return Times { passed_s: now_s, now_s, latest_s: now_s };
        }
        let Times { now_s: earliest_s, latest_s, .. } = self.times_by_clocks();
        let neighbours_s =
            self.client.as_ref().and_then(|client| client.neighbours_time(self.now)).map(unix_s);
        // A file that was sent after the earlier clock's time shows that one to be slow. The later may yet be fast, so
        // its word can only have a file refused, and ends no warning.
        let is_slow = message.name.sent_s.is_some_and(|sent_s| sent_s > earliest_s + CLOCK_SLACK_S);
        let is_refused =
            is_slow && parts::has_expired(latest_s, &message.infos) && message.references.is_empty();
        let witnesses = neighbours_s.into_iter().chain(is_refused.then_some(latest_s));
        let witnessed_s = witnesses.filter(|&at_s| at_s <= latest_s + CLOCK_SLACK_S).max();
        let now_s = witnessed_s.max(message.name.sent_s).unwrap_or(0).clamp(earliest_s, latest_s);
        let passed_s =
            message.name.sent_s.filter(|_| self.gateways_s().is_none()).map_or(now_s, |it| it.min(now_s));
        Times { passed_s, now_s, latest_s }
    }

    pub(super) fn doubt_for(&self, Times { passed_s, latest_s, .. }: Times, message: &Message) -> Doubt {
        let (is_alone, sent_s) = (self.gateways_s().is_none(), message.name.sent_s);
        let age_s = sent_s.map(|sent_s| self.times_by_clocks().now_s - sent_s);
        let is_fresh = age_s.is_some_and(|age_s| (-CLOCK_SLACK_S..=FRESH_S).contains(&age_s));
        // With no gateway, a file that is dated later shows this device's clock to be slow.
        match sent_s.filter(|&sent_s| is_alone && sent_s > latest_s) {
            Some(sent_s) => {
                Doubt { span_s: [sent_s; 2], begun_s: sent_s + CLOCK_SLACK_S, is_alone, is_fresh }
            }
            None => Doubt { span_s: [passed_s, latest_s], begun_s: latest_s, is_alone, is_fresh },
        }
    }
}

impl Doubt {
    /// The two ends of the span, if the message's `blocks` give different alerts at them.
    pub fn question(
        self,
        region: &Region,
        message: &Message,
        blocks: &[Info],
        areas: &[Option<Nodes>],
    ) -> Option<[i64; 2]> {
        let [early_s, late_s] = self.span_s;
        // One that had expired as it was sent needs no clock for that.
        let is_all_clear = self.is_alone && parts::has_expired(early_s + CLOCK_SLACK_S, blocks);
        if message.is_cancellation || is_all_clear || late_s - early_s <= CLOCK_SLACK_S {
            return None;
        }
        let lasts = |info: &Info| parts::left_s(late_s, info) > 0;
        let differs_at = |node| {
            let here = blocks
                .iter()
                .zip(areas)
                .filter(|(_, area)| area.as_ref().is_none_or(|it| it.contains(&node)));
            let live = here.map(|(info, _)| info).filter(|info| parts::left_s(early_s, info) > 0);
            let begins = live.clone().any(|info| {
                parts::early_minutes(early_s, info).is_some() && parts::early_minutes(late_s, info).is_none()
            });
            // Readers' clocks end an alert, unless their gateway is slow. They can't take some words out of one.
            let is_ended_by_readers = match self.is_alone {
                true => !live.clone().any(lasts) && blocks.iter().any(lasts),
                false => self.is_fresh,
            };
            let is_said_on = |info: &Info| {
                let said = |block| harbor_cap::texts(std::iter::once(block));
                lasts(info) || live.clone().any(|other| lasts(other) && said(other) == said(info))
            };
            begins || !live.clone().all(is_said_on) && !is_ended_by_readers
        };
        region.warnable().any(differs_at).then_some(self.span_s)
    }
}
