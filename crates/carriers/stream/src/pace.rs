//! How often a link is dialled and spoken on, and how long an answer may take, by what the plan says of it.

use std::time::Duration;

use harbor_region::Link;

/// The shortest heartbeat that TCPCL can negotiate, and the most often that a link is dialled.
pub const TICK: Duration = Duration::from_secs(1);
/// What a dial and its handshake send one way, with TCP's headers and acknowledgements.
const HANDSHAKE_BYTES: usize = 600;
/// A heartbeat's packet, and the acknowledgement of the peer's.
const HEARTBEAT_BYTES: usize = 106;
/// Heartbeats take at most one part in so many of a link, and dials one in so many while it is down.
const HEARTBEAT_SHARE: u32 = 10;
const DIAL_SHARE: u32 = 2;
/// An idle link that is paid for by the byte then takes about 1 MB a day, and a NAT still keeps its mapping.
const METERED_REST: Duration = Duration::from_secs(20);
/// A mark's packet.
const MARK_BYTES: usize = 150;
const SHORTEST_REASSURANCE: Duration = Duration::from_millis(100);
const SHORTEST_DIAL_TIMEOUT: Duration = Duration::from_secs(4);
/// Across a foreign relay each piece takes a round trip, so it is large. But nothing passes it, not even an answer or a
/// heartbeat, so on a slow link it is only what crosses in this time.
const RELAYED_PIECE_BYTES: [u64; 2] = [1 << 10, 128 << 10];
const RELAYED_PIECE_S: u64 = 4;

pub fn sending_time(link: &Link, bytes: usize) -> Duration {
    Duration::from_micros(8_000_000 * bytes as u64 / link.rate_bps.max(1))
}

/// Whole ticks.
pub fn heartbeat(link: &Link) -> Duration {
    in_ticks(sending_time(link, HEARTBEAT_BYTES) * HEARTBEAT_SHARE)
}

/// How much longer than a [`heartbeat`] an end may be silent, while it owes the other nothing.
pub fn rest(link: &Link) -> Duration {
    if link.is_metered() { METERED_REST.saturating_sub(heartbeat(link)) } else { Duration::ZERO }
}

pub fn relayed_piece_bytes(link: &Link) -> usize {
    (link.rate_bps / 8 * RELAYED_PIECE_S).clamp(RELAYED_PIECE_BYTES[0], RELAYED_PIECE_BYTES[1]) as usize
}

/// How much later anything may come through a foreign relay, as it waits behind a piece each way. Whole seconds, so a
/// quick link has none.
pub fn relay_slack(link: &Link) -> Duration {
    Duration::from_secs(sending_time(link, 2 * relayed_piece_bytes(link)).as_secs())
}

/// While an urgent bundle waits for a slow disk, a mark this often keeps the link above suspicion.
pub fn reassurance(link: &Link) -> Duration {
    (sending_time(link, MARK_BYTES) * 2).max(SHORTEST_REASSURANCE)
}

/// Whole ticks. Each dial that gets through starts a handshake, so more of them would only queue behind the first.
pub fn dial_interval(link: &Link) -> Duration {
    in_ticks((sending_time(link, HANDSHAKE_BYTES) * DIAL_SHARE).max(link.delay))
}

/// How long a driver keeps trying one [`crate::Output::Dial`] of this link: a few round trips.
pub fn dial_timeout(link: &Link) -> Duration {
    ((link.delay * 2 + sending_time(link, HANDSHAKE_BYTES)) * 3).max(SHORTEST_DIAL_TIMEOUT)
}

fn in_ticks(span: Duration) -> Duration {
    TICK * span.div_duration_f64(TICK).ceil().max(1.0) as u32
}
