//! Feeds systemd's watchdog, which restarts a node that hangs.

use std::convert::Infallible;

use harbor_daemon::Remote;
use sd_notify::NotifyState;

/// So that one late answer is no reason for a restart.
const FEEDS_A_PERIOD: u32 = 4;

/// Only an answer from the node's own loop counts as a sign of life. A failing disk or modem doesn't stop that, as the
/// node still carries emergencies without them.
pub async fn feed(remote: &Remote) -> Infallible {
    let Some(period) = sd_notify::watchdog_enabled() else { return std::future::pending().await };
    loop {
        if remote.report().await.is_ok() {
            let _ = tokio::task::spawn_blocking(|| sd_notify::notify(&[NotifyState::Watchdog])).await;
        }
        tokio::time::sleep(period / FEEDS_A_PERIOD).await;
    }
}
