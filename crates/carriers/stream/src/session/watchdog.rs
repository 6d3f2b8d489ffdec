//! Says from the peer's silence whether a link is up, suspect or dead. A cut gives no other sign.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::ContactState;

use super::{Peer, sender};
use crate::Fault;
use crate::neighbour::Neighbour;

/// How late a heartbeat may be: on any link, for a busy machine's sake, and for loss on the worst link.
const LEAST_LATENESS: Duration = Duration::from_secs(1);
const MOST_LATENESS: Duration = Duration::from_secs(7);
/// TCP resends a lone packet after this and a round trip, and doubles that at each further loss.
const RESEND_TIMEOUT: Duration = Duration::from_millis(200);
/// A full queue drops packets on any link, and TCP then hands over nothing for up to so many round trips.
const RECOVERY_TRIPS: u32 = 3;
/// The accepted chance that loss alone makes one heartbeat too late: once in 1.5 years for a link.
const FALSE_ALARM_CHANCE: f64 = 2e-8;
/// Nothing of a packet is heard until all of it has come, which on a slow link takes over a second.
const PACKET_BYTES: usize = 1500;
/// How late the answer to an urgent bundle may be. It allows for one resent packet.
const OVERDUE: Duration = Duration::from_millis(250);
/// Heartbeats are not authenticated and say nothing of the peer's disk, so answers must come too.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// A timer that runs this late shows that we were not running, and may have bytes left to read.
const OVERSLEPT: Duration = Duration::from_millis(50);

/// The transfers that have had no answer.
pub struct Awaited {
    pub bytes: usize,
    /// Since when nothing has been answered.
    pub since: Option<Instant>,
    pub urgent_since: Option<Instant>,
}

/// When the peer's sealed transfers last came. Unlike heartbeats, nobody else can write them.
#[derive(Clone, Copy, Default)]
pub struct Proofs {
    pub any: Instant,
    /// Of those that fill its windows. Its answers queue behind them, for as long as the link really takes. So do a
    /// foreign relay's behind a long transfer, each of whose segments counts.
    pub load: Instant,
}

/// A deadline for the peer, which is put off once if it was we who missed it.
#[derive(Default)]
struct Alarm {
    put_off_until: Option<Instant>,
    has_rung: bool,
}

impl Alarm {
    /// When to look again, or `None` if the peer has missed the deadline.
    fn pending(&mut self, now: Instant, due: Instant) -> Option<Instant> {
        if self.put_off_until.is_none() && now - due > OVERSLEPT && !self.has_rung {
            self.put_off_until = Some(now + OVERDUE);
        }
        let due = self.put_off_until.map_or(due, |until| until.max(due));
        self.has_rung |= now >= due;
        (!self.has_rung).then_some(due)
    }
}

pub struct Watchdog {
    pub last_heard: Instant,
    /// False for a foreign peer that has turned heartbeats off.
    has_heartbeat: bool,
    longest_silence: Duration,
    /// What each end has asked for. It keeps a link from going down, and never from being suspect.
    pub own_grace_s: u8,
    pub peers_grace_s: u8,
    /// How often a transfer is sent whole before it is answered.
    legs: u32,
    /// How long a sound peer that owes an urgent answer may take over its next transfer.
    next_proof: Duration,
    last_proof: Instant,
    silence: Alarm,
    missed_beat: Alarm,
    missed_answer: Alarm,
}

impl Watchdog {
    pub fn new(now: Instant, neighbour: &Neighbour, peer: Peer) -> Self {
        // The stall after as many losses in a row as chance will bring.
        let (mut stall, mut timeout) = (Duration::ZERO, RESEND_TIMEOUT + neighbour.round_trip());
        let mut chance = neighbour.spec.loss;
        while chance > FALSE_ALARM_CHANCE && stall < MOST_LATENESS {
            (stall, timeout, chance) = (stall + timeout, timeout * 2, chance * neighbour.spec.loss);
        }
        let recovery = (neighbour.round_trip() + neighbour.sending_time(PACKET_BYTES)) * RECOVERY_TRIPS;
        Self {
            // The peer's session may begin a round trip after ours.
            last_heard: now + neighbour.round_trip(),
            has_heartbeat: !matches!(peer, Peer::Foreign { has_heartbeat: false, .. }),
            longest_silence: longest_gap(neighbour)
                + (stall + OVERSLEPT).clamp(LEAST_LATENESS, MOST_LATENESS).max(recovery),
            own_grace_s: 0,
            peers_grace_s: 0,
            legs: if peer == Peer::Own { 1 } else { 2 },
            silence: Alarm::default(),
            next_proof: neighbour.sending_time(sender::piece_bytes(sender::window_bytes(neighbour))),
            last_proof: Instant::ZERO,
            missed_beat: Alarm::default(),
            missed_answer: Alarm::default(),
        }
    }

    pub fn hear(&mut self, now: Instant) {
        self.last_heard = now;
        (self.silence, self.missed_beat) = Default::default();
    }

    /// The link's state, and when to check again.
    pub fn check(
        &mut self,
        now: Instant,
        neighbour: &Neighbour,
        awaited: Awaited,
        proofs: Proofs,
    ) -> Result<(ContactState, Option<Instant>), Fault> {
        if std::mem::replace(&mut self.last_proof, proofs.any) != proofs.any || awaited.urgent_since.is_none()
        {
            self.missed_answer = Alarm::default();
        }
        let grace = Duration::from_secs(self.own_grace_s.max(self.peers_grace_s).into());
        // A peer may rest until something of ours reaches it. From then on it beats until it has answered.
        let rested = self.last_heard + neighbour.rest();
        let woken = awaited
            .since
            .map_or(rested, |since| (since + neighbour.round_trip()).clamp(self.last_heard, rested));
        let mut due = None;
        if self.has_heartbeat {
            let silent_at = woken + self.longest_silence + grace;
            due = Some(self.silence.pending(now, silent_at).ok_or(Fault::Silent)?);
        }
        let Some(since) = awaited.since else { return Ok((ContactState::Up, due)) };
        let journey = neighbour.round_trip() + neighbour.sending_time(awaited.bytes);
        // The heartbeat's tick looks at this often enough.
        let patience = ANSWER_TIMEOUT.max(self.longest_silence) + grace;
        if now >= since.max(proofs.load) + journey * self.legs + patience {
            return Err(Fault::Stalled);
        }
        let Some(sent) = awaited.urgent_since else { return Ok((ContactState::Up, due)) };
        let overdue_at = sent.max(proofs.any) + journey + self.next_proof + OVERDUE;
        let mut trusted_until = self.missed_answer.pending(now, overdue_at);
        if self.has_heartbeat {
            // Where a heartbeat is missing already, the emergency need not wait for its own answer.
            let missed_at = sent.max(woken + longest_gap(neighbour) + OVERDUE);
            trusted_until = trusted_until.min(self.missed_beat.pending(now, missed_at));
        }
        Ok(match trusted_until {
            Some(at) => (ContactState::Up, Some(due.map_or(at, |due| due.min(at)))),
            None => (ContactState::Suspect, due),
        })
    }
}

/// The longest silence of a sound link that loses nothing: a full packet starts just as a heartbeat is due.
fn longest_gap(neighbour: &Neighbour) -> Duration {
    neighbour.keepalive() + neighbour.sending_time(PACKET_BYTES)
}
