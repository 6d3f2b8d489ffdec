//! What time it is for a CAP file, when any clock may be wrong.
//!
//! One clock ends no warning. Lifetimes count from a time that has surely passed, so that an alert's age can't end it
//! before its file does, and readers' clocks end it when the file says.

use harbor_bundle::Instant;
use harbor_cap::Message;

use super::parts;
use crate::api::Problem;
use crate::engine::Engine;

/// The clocks of the tool that wrote a file and of this device may differ by this much.
pub const CLOCK_SLACK_S: i64 = 300;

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

impl Engine {
    pub(super) fn times_for(&self, message: &Message) -> Times {
        let gateways = self.client.as_ref().and_then(|client| client.gateway_time(self.now));
        let unix_s = |time: Instant| (time - Instant::ZERO).as_secs().cast_signed();
        let [own_s, gateways_s] = [self.reading.wall, gateways.unwrap_or(self.reading.wall)].map(unix_s);
        let (earliest_s, latest_s) = (own_s.min(gateways_s), own_s.max(gateways_s));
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
        let passed_s = message.name.sent_s.filter(|_| gateways.is_none()).map_or(now_s, |it| it.min(now_s));
        Times { passed_s, now_s, latest_s }
    }
}

/// A file that has expired as a whole warns nobody, and would only end what it updates. One that had expired as it was
/// sent needs no clock for that.
pub fn ensure_not_ended_by_clock(
    Times { passed_s, now_s, .. }: Times,
    message: &Message,
) -> Result<(), Problem> {
    let has_expired = |at_s| parts::has_expired(at_s, &message.infos);
    if message.is_cancellation || has_expired(passed_s + CLOCK_SLACK_S) || !has_expired(now_s) {
        return Ok(());
    }
    Err(Problem::invalid(
        "by this machine’s clock it has expired, and would only end a warning; open it again with a gateway in reach, or cancel the alert yourself",
    ))
}
