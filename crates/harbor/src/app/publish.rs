//! `harbor app publish`.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_desktop::Session;
use harbor_desktop::api::Command;

use super::Exit;
use crate::output::{complain, say};

/// A plan crosses poor Wi-Fi well within this.
const TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn run(session: &mut Session) -> anyhow::Result<Exit> {
    session.me()?;
    let (serial, deadline) =
        (session.status().plan.context("the app has no plan")?, Instant::now() + TIMEOUT);
    if !session.wait_until(Some(deadline), |status| status.gateway_plan.is_some())? {
        complain("No gateway is in reach, so nothing was published.");
        return Ok(Exit::TimedOut);
    }
    session.call::<()>(&Command::PublishPlan)?;
    let gateway = session.status().gateway.clone().unwrap_or_default();
    if !session.wait_until(Some(deadline), |status| status.is_published.is_some())? {
        complain(format_args!(
            "Timed out: {gateway} has not said that plan {serial} is on its disk. Publish it again."
        ));
        return Ok(Exit::TimedOut);
    }
    let newest = session.status().gateway_plan.unwrap_or(serial);
    ensure!(newest <= serial, "{gateway} has the later plan {newest}, so plan {serial} changes nothing");
    let is_taken = session.status().is_published == Some(true);
    ensure!(is_taken, "the gateway has not taken plan {serial}; was it signed by the region's present key?");
    say!("{gateway} has plan {serial}, and passes it on.")?;
    Ok(Exit::Done)
}
