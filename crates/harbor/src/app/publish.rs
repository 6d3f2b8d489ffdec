//! `harbor app publish`.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_desktop::Session;
use harbor_desktop::api::Command;
use harbor_region::{OperatorId, Plan};

use super::Exit;
use crate::output::{complain, say};
use crate::region::CATCH_UP;

/// A plan crosses poor Wi-Fi well within this.
const TIMEOUT: Duration = Duration::from_secs(30);

pub(super) fn run(session: &mut Session, file: Option<&Path>) -> anyhow::Result<Exit> {
    session.me()?;
    // By now the app may have taken a later plan from its gateway, and that is not the one that was meant.
    let serial = match file {
        Some(file) => Plan::load(file, &OperatorId::claimed_by(&std::fs::read(file)?)?)?.serial,
        None => session.status().plan.context("the app has no plan")?,
    };
    let deadline = Instant::now() + TIMEOUT;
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
    let newest = session.status().gateway_plan.max(session.status().plan).unwrap_or(serial);
    ensure!(
        newest <= serial,
        "{gateway} has the later plan {newest}, so plan {serial} changes nothing. {CATCH_UP}"
    );
    let is_taken = session.status().is_published == Some(true);
    ensure!(is_taken, "{gateway} has refused plan {serial}, and its status says why. {CATCH_UP}");
    say!("{gateway} has plan {serial}, and passes it on.")?;
    Ok(Exit::Done)
}
