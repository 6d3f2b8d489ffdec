//! Feeds systemd's watchdog, which restarts a node that hangs.

use std::convert::Infallible;
use std::sync::mpsc::{self, RecvTimeoutError};

use harbor_daemon::Remote;
use sd_notify::NotifyState;

/// So that one late answer is no reason for a restart.
const FEEDS_A_PERIOD: u32 = 4;

/// Only an answer from the node's own loop counts as a sign of life. A failing disk or modem doesn't stop that, as the
/// node still carries emergencies without them.
pub async fn feed(remote: &Remote) -> Infallible {
    let Some(period) = sd_notify::watchdog_enabled() else { return std::future::pending().await };
    // It has a thread of its own, as a hung disk may take all of the runtime's.
    let (answers, answered) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        answered.iter().for_each(|()| _ = sd_notify::notify(&[NotifyState::Watchdog]))
    });
    loop {
        if remote.report().await.is_ok() {
            let _ = answers.try_send(());
        }
        tokio::time::sleep(period / FEEDS_A_PERIOD).await;
    }
}

/// Reading a large store from a slow card takes longer than any watchdog's period, and a restart would only begin it again.
/// A read that hangs is given up by the store itself.
pub fn feed_during<T>(start: impl FnOnce() -> T) -> T {
    let (_starting, started) = mpsc::channel::<Infallible>();
    if let Some(period) = sd_notify::watchdog_enabled() {
        std::thread::spawn(move || {
            while started.recv_timeout(period / FEEDS_A_PERIOD) == Err(RecvTimeoutError::Timeout) {
                let _ = sd_notify::notify(&[NotifyState::Watchdog]);
            }
        });
    }
    start()
}
