//! Whether the neighbour is there, beyond a foreign relay. The relay's heartbeats and acknowledgements speak only
//! for the relay, so each end probes the other, and goes by what that confirms.

use std::time::Duration;

use harbor_bundle::Instant;

use super::writer::Writer;
use crate::neighbour::Neighbour;
use crate::wire::payload::{Payload, Salt};

const SHORTEST_INTERVAL: Duration = Duration::from_secs(2);
/// A probe and a confirmation, with their headers. They take at most one part in so many of the link.
const PROBING_BYTES: usize = 500;
const PROBING_SHARE: u32 = 10;
const MISSED_PROBES: u32 = 3;

pub struct Beyond {
    /// Sets this session's transfers apart from all earlier ones, which the relay may still have.
    salt: Salt,
    interval: Duration,
    next_probe: Instant,
    last_heard: Instant,
    /// The newest transfer that has been confirmed. The relay can repeat what was said of older ones.
    newest: Option<u64>,
    /// A session starts out hopeful, so that what waited for it is confirmed like the rest.
    pub is_heard: bool,
}

impl Beyond {
    pub fn new(now: Instant, neighbour: &Neighbour, salt: Salt) -> Self {
        let interval = (neighbour.sending_time(PROBING_BYTES) * PROBING_SHARE).max(SHORTEST_INTERVAL);
        Self { salt, interval, next_probe: now + interval, last_heard: now, newest: None, is_heard: true }
    }

    /// False if the transfer was another session's.
    pub fn hear(&mut self, now: Instant, salt: Salt, transfer: u64) -> bool {
        if salt == self.salt && self.newest < Some(transfer) {
            (self.newest, self.last_heard, self.is_heard) = (Some(transfer), now, true);
        }
        salt == self.salt
    }

    /// The heartbeat's tick calls this often enough. The relay passes on only whole bundles, so what is under way
    /// takes its time twice.
    pub fn drive(&mut self, now: Instant, neighbour: &Neighbour, awaited_bytes: usize, writer: &mut Writer) {
        let journey = neighbour.round_trip()
            + neighbour.sending_time(awaited_bytes) * 2
            + crate::pace::relay_slack(&neighbour.spec);
        self.is_heard &= now < self.last_heard + self.interval * MISSED_PROBES + journey;
        if now >= self.next_probe {
            self.next_probe = now + self.interval;
            writer.transfer(&Payload::Probe);
        }
    }
}
