//! `harbor app bell`: what to give ntfy, so that it rings while this app is closed.

use harbor_desktop::Session;
use harbor_desktop::api::{Bell, Command};

use super::{Exit, mail, print};

pub(super) fn run(session: &mut Session, language: String, is_off: bool) -> anyhow::Result<Exit> {
    session.me()?;
    mail::await_plan(session, false)?;
    if is_off {
        session.call::<()>(&Command::StopBell)?;
    } else {
        print(&[session.call::<Bell>(&Command::Bell { language })?])?;
    }
    Ok(Exit::Done)
}
