//! `harbor app call`, `calls` and `mark`.

use std::time::{Duration, Instant};

use harbor_desktop::Session;
use harbor_desktop::api::{Command, Degrees, Found, Label, Mark, Message, PAGE_ROWS, Stage};
use harbor_region::Position;

use super::send::{DEFAULT_TIMEOUT_S, DEMOTED, TIMED_OUT, read_text};
use super::{Exit, print};
use crate::output::complain;

/// For whether the resident has come to other desks.
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct CallArgs {
    /// What has happened, and where, in up to 199 bytes [default: standard input]
    words: Option<String>,
    /// Keep your name from the desks, now and from now on
    #[arg(long)]
    without_name: bool,
    /// Give it to them again
    #[arg(long, conflicts_with = "without_name")]
    with_name: bool,
    /// Where you are, such as "41.49, -71.31" [default: the desk sees only your gateway]
    #[arg(long, value_name = "POSITION", value_parser = Position::parse_typed, allow_hyphen_values = true)]
    at: Option<Position>,
    /// The stage to wait for
    #[arg(long, value_enum, default_value_t = Goal::Shown)]
    until: Goal,
    /// Stop waiting after this long. The call is kept, and goes on
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout_s: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
enum Goal {
    /// On this device's disk
    Waiting,
    /// On a node's disk
    Saved,
    /// In a desk's queue
    Shown,
    /// Taken or closed by a dispatcher
    Taken,
}

#[derive(clap::Args)]
pub struct MarkArgs {
    #[arg(value_parser = ["new", "taken", "closed"])]
    mark: String,
    /// The `id` of each call
    #[arg(required = true)]
    calls: Vec<i64>,
    /// Even if another dispatcher has it
    #[arg(long)]
    take_over: bool,
}

pub(super) fn call(session: &mut Session, args: CallArgs) -> anyhow::Result<Exit> {
    let has_declined = session.me()?.shares_name == Some(false);
    let with_name = args.with_name || !(args.without_name || has_declined);
    if !session.status().can_call {
        super::mail::await_plan(session, false)?;
    }
    anyhow::ensure!(
        session.status().can_call,
        "this plan has no desk that takes calls; use `harbor app send --emergency`"
    );
    let position = args.at.map(|Position { latitude, longitude }| Degrees { latitude, longitude });
    let command =
        Command::Call { label: Label::random(), words: read_text(args.words)?, with_name, position };
    let mut network = desks_here(session);
    let mut message: Message = session.call(&command)?;
    if position.is_some() && message.call.as_ref().is_some_and(|call| call.position.is_none()) {
        complain("The plan can't place that position, so the call goes without it.");
    }
    let (deadline, mut seen) =
        (Instant::now() + Duration::from_secs(args.timeout_s.into()), message.revision);
    while outcome(&message, args.until) == Exit::TimedOut {
        let look_at = deadline.min(Instant::now() + LOOK_EVERY);
        let changes = session.next_changes(Some(&message.contact), &mut seen, Some(look_at))?;
        let here = desks_here(session);
        if here != network
            && let Some(copy) = copy_in(session, [&here, &network], &message)
        {
            super::follow_call(session, &here);
            (seen, message, network) = (copy.revision, copy, here);
            continue;
        }
        if changes.is_empty() && look_at == deadline {
            complain(TIMED_OUT);
            break;
        }
        message = changes.into_iter().rfind(|change| change.id == message.id).unwrap_or(message);
    }
    if message.is_demoted {
        complain(DEMOTED);
    }
    print([&message])?;
    Ok(outcome(&message, args.until))
}

fn desks_here(session: &Session) -> String {
    session
        .own_status()
        .visits
        .iter()
        .find(|it| it.takes_calls)
        .map(|it| it.network.clone())
        .unwrap_or_default()
}

/// The app makes a waiting call again where the resident arrives. The session is left in the network that it was in.
fn copy_in(session: &mut Session, [here, before]: [&str; 2], call: &Message) -> Option<Message> {
    session.enter(here);
    let lines =
        session.call::<Vec<Message>>(&Command::Messages { contact: call.contact.clone(), before: None });
    session.enter(before);
    let has_words = |it: &Message| {
        it.text.as_ref().zip(call.text.as_ref()).is_some_and(|(all, ours)| all.starts_with(ours))
    };
    lines
        .unwrap_or_default()
        .into_iter()
        .rfind(|it| it.call.is_some() && it.at_ms >= call.at_ms && has_words(it))
}

fn outcome(message: &Message, goal: Goal) -> Exit {
    let reached = match message.call.as_ref().map(|call| call.stage).unwrap_or_default() {
        Stage::Expired => return Exit::Expired,
        Stage::Waiting => Goal::Waiting,
        Stage::Saved | Stage::NobodyYet => Goal::Saved,
        Stage::Shown => Goal::Shown,
        Stage::Taken | Stage::Closed => Goal::Taken,
    };
    if reached >= goal { Exit::Done } else { Exit::TimedOut }
}

/// In order of writing.
pub(super) fn list(session: &mut Session, with_closed: bool) -> anyhow::Result<Exit> {
    let mut exit = super::mail::fetch(session)?;
    if super::mail::tell_if_displaced(session) {
        exit = Exit::TimedOut;
    } else if matches!(exit, Exit::Done) && session.status().gateway.is_none() {
        crate::output::complain("No gateway is in reach, so newer calls may be waiting.");
        exit = Exit::TimedOut;
    } else if matches!(exit, Exit::Done) && session.status().host.is_some() {
        crate::output::complain("This gateway is in another county, so newer calls may be waiting in yours.");
        exit = Exit::TimedOut;
    }
    let mut calls = Vec::new();
    for skip in (0..).step_by(PAGE_ROWS) {
        let page: Vec<Found> = session.call(&Command::Emergencies { only_handled: false, skip })?;
        let is_last = page.len() < PAGE_ROWS;
        calls.extend(page.into_iter().map(|found| found.message).filter(|call| with_closed || call.is_open));
        if is_last {
            break;
        }
    }
    calls.sort_by_key(|it| it.written_at_ms - it.call.as_ref().map_or(0, |call| call.clock_ahead_ms));
    print(calls).map(|_| exit)
}

pub(super) fn mark(
    session: &mut Session,
    MarkArgs { mark, calls, take_over }: MarkArgs,
) -> anyhow::Result<Exit> {
    // A colleague's mark may be waiting at the gateway.
    let exit = super::mail::fetch(session)?;
    let mark: Mark = serde_json::from_value(mark.into())?;
    session.call::<()>(&Command::MarkCalls { messages: calls, mark, take_over, seen: None }).map(|()| exit)
}
