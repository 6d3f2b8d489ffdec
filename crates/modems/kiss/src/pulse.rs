//! Asks a modem a question until it answers, and asks again now and then to see that it still does.

use std::time::Duration;

use harbor_bundle::Instant;

/// Many boards restart when their port is opened, and miss what is sent meanwhile.
const RETRY: Duration = Duration::from_secs(2);
const START: Duration = Duration::from_secs(10);
/// An RNode on Wi-Fi hangs up, and turns its radio off, when its host has sent nothing for 6.5 s.
const REST: Duration = Duration::from_secs(4);

pub(crate) struct Pulse {
    pub due: Instant,
    unanswered: u32,
    most_tries: u32,
}

/// The modem has ignored every try.
pub(crate) struct Silent;

impl Pulse {
    /// The modem may rightly be silent for `busy_for`, beyond the time that it takes to start.
    pub fn new(now: Instant, busy_for: Duration) -> Self {
        Self { due: now, unanswered: 0, most_tries: (START + busy_for).div_duration_f64(RETRY).ceil() as u32 }
    }

    /// Whether to ask now.
    pub fn poll(&mut self, now: Instant) -> Result<bool, Silent> {
        if now < self.due {
            return Ok(false);
        }
        (self.due, self.unanswered) = (now + RETRY, self.unanswered + 1);
        if self.unanswered > self.most_tries { Err(Silent) } else { Ok(true) }
    }

    pub fn handle_answer(&mut self, now: Instant) {
        (self.due, self.unanswered) = (now + REST, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_modem_is_asked_before_an_rnode_on_wifi_would_hang_up() {
        let mut pulse = Pulse::new(Instant::ZERO, Duration::ZERO);
        pulse.handle_answer(Instant::ZERO);
        assert!(matches!(pulse.poll(Instant::ZERO + Duration::from_secs(5)), Ok(true)));
    }
}
