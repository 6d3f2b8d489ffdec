//! The process's two clocks.

use std::time::{Duration, SystemTime};

use harbor_bundle::Instant;
use harbor_region::Window;

use crate::config;

/// The monotonic clock, on which all of the node's timers run.
#[derive(Clone, Copy)]
pub(crate) struct Uptime(tokio::time::Instant);

impl Uptime {
    pub fn start() -> Self {
        Self(tokio::time::Instant::now())
    }

    pub fn now(self) -> Instant {
        Instant::ZERO + self.0.elapsed()
    }

    /// Sleeps for ever if there is no deadline, and not until the timer's next tick if it has passed.
    pub async fn sleep_until(self, deadline: Option<Instant>) {
        match deadline.map(|deadline| deadline - self.now()) {
            Some(Duration::ZERO) => {}
            Some(wait) => tokio::time::sleep(wait).await,
            None => std::future::pending().await,
        }
    }
}

/// Notices when the wall clock steps or drifts away from the monotonic one.
#[derive(Default)]
pub(crate) struct PlanClock {
    /// Plan time less uptime, when the node was last told.
    told_offset_s: Option<f64>,
}

impl PlanClock {
    /// Windows last tens of seconds or more, so a smaller error isn't worth new routes.
    const TOLERANCE_S: f64 = 0.5;

    /// The plan time, if it is not what the node would expect.
    pub fn poll(&mut self, now: Instant, clock: config::Clock) -> Option<Duration> {
        let plan_s = plan_s(clock);
        let offset_s = plan_s - now.as_secs_f64();
        if self.told_offset_s.is_some_and(|told_s| (told_s - offset_s).abs() < Self::TOLERANCE_S) {
            return None;
        }
        self.told_offset_s = Some(offset_s);
        Some(Duration::try_from_secs_f64(plan_s).unwrap_or_default())
    }
}

fn plan_s(clock: config::Clock) -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() + clock.shift_s - clock.plan_epoch_s
}

pub(crate) fn is_open(window: Window, clock: config::Clock) -> bool {
    let since_opening_s =
        (plan_s(clock) - window.offset.as_secs_f64()).rem_euclid(window.every.as_secs_f64());
    since_opening_s < window.open.as_secs_f64()
}
