//! Stopping the app ends a dispatcher's shift. Every change is on disk before it is shown, so nothing else needs doing.

use std::sync::mpsc::channel;
use std::time::Duration;

use harbor_desktop::api::Command;
use harbor_desktop::{Folder, Session};
use tokio::signal::unix::{SignalKind, signal};

/// For the calls to reach the gateway. Any that doesn't goes at the next start.
const SENDING_TIME: Duration = Duration::from_secs(1);
/// An app that hangs must still stop.
const MOST_TIME: Duration = Duration::from_secs(4);

/// SIGHUP is left alone, as `nohup` may have set it to be ignored.
pub fn end_when_stopped(folder: &Folder) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut interrupt, mut terminate) = {
        let _inside = runtime.enter();
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    let folder = folder.clone();
    std::thread::Builder::new().name("shift".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        });
        let (tell, told) = channel();
        std::thread::spawn(move || tell.send(hand_over(&folder)));
        let _ = told.recv_timeout(MOST_TIME);
        std::process::exit(0)
    })?;
    Ok(())
}

fn hand_over(folder: &Folder) -> anyhow::Result<()> {
    let mut session = Session::open_for(folder, false)?;
    if session.call::<usize>(&Command::EndShift)? > 0 {
        if session.status().gateway.is_none() {
            super::complain(format_args!(
                "No gateway is in reach, so the calls that nobody has taken can't go on yet."
            ));
        }
        std::thread::sleep(SENDING_TIME);
    }
    Ok(())
}
