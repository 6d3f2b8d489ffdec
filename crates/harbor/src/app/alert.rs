//! `harbor app alert`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_cap::Outlines;
use harbor_desktop::Session;
use harbor_desktop::api::{Alert, AlertDetails, AlertDraft, AlertState, CapOrder, Command, Shape, Wording};

use super::{Exit, print};
use crate::output::{complain, warn};

/// A gateway in reach answers well within this.
const TIMEOUT: Duration = Duration::from_secs(30);
const DEFAULT_HOURS: f64 = 24.0;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Print the alerts that this app knows, as lines of JSON
    List,
    /// Warn residents, and print the alert once a node has it. The plan must name this app as an alerter
    Send(SendArgs),
    /// Issue, update or cancel an alert as a CAP 1.2 file says
    Cap {
        file: PathBuf,
        /// Warn the whole region, whatever area the file gives
        #[arg(long)]
        everywhere: bool,
        /// The true time, such as 2027-03-14T12:30:00-05:00, for a file whose alerts depend on a clock that is in doubt
        #[arg(long, value_name = "TIME", value_parser = unix_s)]
        now: Option<u32>,
    },
    /// Cancel any alerter's alert, by the `thread` that was printed for it
    Cancel { thread: u32 },
}

#[derive(clap::Args)]
pub struct SendArgs {
    text: String,
    /// The text's language, as a tag such as en or pt-BR
    #[arg(long, default_value = "", hide_default_value = true)]
    language: String,
    /// The same in another language; may be repeated
    #[arg(long, num_args = 2, value_names = ["LANGUAGE", "TEXT"])]
    also: Vec<String>,
    /// How long it lasts, up to 168
    #[arg(long, default_value_t = DEFAULT_HOURS)]
    hours: f64,
    /// When the danger begins, such as 2027-03-14T18:00:00-05:00, if it has yet to
    #[arg(long, value_name = "TIME", value_parser = unix_s)]
    begins: Option<u32>,
    /// Warn only those at this node; may be repeated [default: the whole region]
    #[arg(long, value_name = "NODE")]
    near: Vec<String>,
    /// And those at any node within this distance of one
    #[arg(long, default_value_t = 0.0, requires = "near")]
    km: f64,
    /// Mark it as a drill
    #[arg(long)]
    test: bool,
    /// Replace any alerter's alert, by the `thread` that was printed for it
    #[arg(long, value_name = "THREAD")]
    update: Option<u32>,
}

pub(super) fn run(session: &mut Session, args: Args) -> anyhow::Result<Exit> {
    let is_alerter = session.me()?.is_alerter;
    // Signing would take the identity back too, but before this device has heard what the other one issued.
    if is_alerter && !matches!(args, Args::List) {
        session.call::<()>(&Command::UseHere)?;
    }
    // The gateway may have a later plan, or a later version of an alert.
    let is_caught_up =
        session.wait_until(Some(Instant::now() + TIMEOUT / 6), |status| status.gateway_plan.is_some())?;
    let issued = match args {
        Args::List => return list(session, is_caught_up),
        Args::Send(args) => vec![session.call(&Command::IssueAlert { draft: draft(args) })?],
        Args::Cap { file, everywhere, now } => follow_cap(session, &file, everywhere, now)?,
        Args::Cancel { thread } => vec![session.call(&Command::CancelAlert { thread })?],
    };
    let is_issued =
        |alert: &&Alert| alert.can_revise && issued.iter().any(|it: &Alert| it.thread == alert.thread);
    let is_saved = session.wait_until(Some(Instant::now() + TIMEOUT), |status| {
        !status.alerts.iter().filter(is_issued).any(|alert| alert.is_waiting)
    })?;
    let stands = Vec::from_iter(session.status().alerts.iter().filter(is_issued));
    print(&stands)?;
    for meant in &issued {
        let says = |it: &Alert| (it.thread, it.state == AlertState::Cancelled, it.wordings.clone());
        ensure!(
            stands.iter().any(|alert| says(alert) == says(meant)),
            "the network had a later version of alert {}, which stands; run the command again to replace it",
            meant.thread
        );
    }
    if !is_saved {
        complain("Timed out: no gateway is in reach, or this key is past its allowance.");
        complain("The alert is kept, and goes whenever the app runs: don't send it again.");
    }
    Ok(if is_saved { Exit::Done } else { Exit::TimedOut })
}

fn list(session: &mut Session, is_attached: bool) -> anyhow::Result<Exit> {
    if !session.wait_until(Some(Instant::now() + TIMEOUT / 6), |status| !status.awaits_alerts)? {
        warn(
            "this gateway has no word from your own county, whose alerts may have changed since their checked_s",
        );
    }
    print(&session.status().alerts)?;
    for Alert { thread, .. } in session.status().alerts.iter().filter(|it| it.is_in_question) {
        warn(format_args!(
            "alert {thread} waited for a gateway for a time that this device could not count, so its date may be wrong; \
             if it stands, send it again with --update {thread}, and otherwise cancel it"
        ));
    }
    if !is_attached {
        complain("No gateway is in reach, so there may be newer alerts.");
    }
    Ok(if is_attached { Exit::Done } else { Exit::TimedOut })
}

fn draft(args: SendArgs) -> AlertDraft {
    let others =
        args.also.chunks_exact(2).map(|pair| Wording { language: pair[0].clone(), text: pair[1].clone() });
    AlertDraft {
        thread: args.update,
        wordings: [Wording { language: args.language, text: args.text }].into_iter().chain(others).collect(),
        lifetime_s: (args.hours * 3600.0).ceil() as u32,
        is_test: args.test,
        area: args.near.into_iter().map(|node| Shape::Near { node, km: args.km }).collect(),
        details: AlertDetails { onset_s: args.begins, ..AlertDetails::default() },
    }
}

fn unix_s(time: &str) -> anyhow::Result<u32> {
    let time_s = harbor_cap::unix_s(time).and_then(|time_s| time_s.try_into().ok());
    time_s.context("give a date, a time and a zone, as `date -Iseconds` prints them")
}

fn follow_cap(
    session: &mut Session,
    path: &Path,
    everywhere: bool,
    now_s: Option<u32>,
) -> anyhow::Result<Vec<Alert>> {
    // This names the file beside the line of any fault, and keeps one that is too large out of memory.
    if path.exists() {
        harbor_cap::Message::load(path, if everywhere { Outlines::Overruled } else { Outlines::Needed })?;
    }
    let file = super::read(path)?;
    let order: CapOrder = session
        .call(&Command::ReadCap { file: file.clone(), everywhere, now_s })
        .with_context(|| format!("cannot issue {}", path.display()))?;
    order.issued.iter().for_each(|_| warn("this message has been issued already"));
    order.cautions.iter().for_each(warn);
    let issued = session.call(&Command::IssueCap { file, everywhere, now_s });
    match order.unsure_s {
        Some(_) => issued.with_context(|| format!("cannot issue {} without --now", path.display())),
        None => issued,
    }
}
