//! Feeds systemd's watchdog, which restarts a node that hangs. A node that has a launcher tells that instead.

use std::convert::Infallible;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use harbor_daemon::Remote;
use harbor_release::launcher::{self, Line};
use sd_notify::NotifyState;

/// So that one late answer is no reason for a restart.
const FEEDS_A_PERIOD: u32 = 4;
/// For a launcher, and in the life that a trial began.
const TELL_EVERY: [Duration; 2] = [Duration::from_secs(20), Duration::from_secs(1)];

/// `None` if nobody listens.
fn pause() -> Option<Duration> {
    let is_on_trial = std::env::var_os(launcher::TRIAL_VARIABLE).is_some();
    let for_launcher = launcher::parent().map(|_| TELL_EVERY[usize::from(is_on_trial)]);
    for_launcher.or_else(|| Some(sd_notify::watchdog_enabled()? / FEEDS_A_PERIOD))
}

fn tell(line: Line) {
    line.say();
    let _ = sd_notify::notify(&[NotifyState::Watchdog]);
}

/// Only an answer from the node's own loop counts as a sign of life. A failing disk or modem doesn't stop that, as the
/// node still carries emergencies without them.
pub async fn feed(remote: &Remote) -> Infallible {
    let Some(pause) = pause() else { return std::future::pending().await };
    // It has a thread of its own, as a hung disk may take all of the runtime's.
    let (answers, answered) = mpsc::sync_channel(1);
    std::thread::spawn(move || answered.iter().for_each(tell));
    loop {
        if let Ok(report) = remote.report().await {
            let _ = answers.try_send(Line::Alive { faculties: harbor_daemon::faculties(&report) });
        }
        tokio::time::sleep(pause).await;
    }
}

/// Reading a large store from a slow card takes longer than any watchdog's period, and a restart would only begin it again.
/// A read that hangs is given up by the store itself.
pub fn feed_during<T>(start: impl FnOnce() -> T) -> T {
    let (_starting, started) = mpsc::channel::<Infallible>();
    if let Some(pause) = pause() {
        std::thread::spawn(move || {
            while started.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                tell(Line::Starting);
            }
        });
    }
    start()
}
