//! `harbor app call`, `calls` and `mark`, and the other commands that work a call.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use harbor_desktop::Session;
use harbor_desktop::api::{
    CallDetails, CallerLog, Command, Degrees, Label, Mark, Message, PAGE_ROWS, Stage, State,
};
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
    /// Say that a life is at risk, or name a need that can wait
    #[arg(long, value_parser = ["life", "medicine", "supplies", "transport", "information"])]
    need: Option<String>,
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

#[derive(clap::Args)]
pub struct RankArgs {
    #[arg(value_parser = ["life", "usual", "lesser"])]
    rank: String,
    /// The `id` of each call
    #[arg(required = true)]
    calls: Vec<i64>,
}

#[derive(clap::Args)]
pub struct NoteArgs {
    /// The call's `id`
    call: i64,
    /// In up to 400 bytes [default: standard input]
    text: Option<String>,
}

#[derive(clap::Args)]
pub struct CrewArgs {
    /// The call's `id`
    call: i64,
    /// The contact who gets its words and its place
    crew: String,
}

#[derive(clap::Args)]
pub struct JobArgs {
    #[arg(value_parser = ["on-our-way", "done"])]
    answer: String,
    /// The `id` of the message that has the job
    job: i64,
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
    let need = serde_json::from_value(args.need.into())?;
    // Whoever has her open call at home may be on the way to her. Only a choice that is made now keeps these words from them.
    let details = CallDetails { need, tells_own_desk: (!args.without_name).then_some(true), age_s: 0 };
    let command =
        Command::Call { label: Label::random(), words: read_text(args.words)?, with_name, position, details };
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

/// In order of writing. The open ones alone are a queue, so their callers' ranks come first.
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
    if session.status().has_unopened_call {
        complain("A call has come that this app can't open. It has asked your county for a newer plan.");
    }
    let mut calls = Vec::<Message>::new();
    loop {
        let after = calls.last().map_or(0, |call| call.id);
        let page: Vec<Message> = session.call(&Command::Calls { with_closed, after })?;
        if page.is_empty() {
            break;
        }
        calls.extend(page);
    }
    let mut ranks = HashMap::new();
    for (contact, call) in
        calls.iter().filter(|_| !with_closed).filter_map(|it| Some((&it.contact, it.call.as_ref()?)))
    {
        let rank = ranks.entry(contact.clone()).or_insert(call.rank);
        *rank = call.rank.min(*rank);
    }
    calls.sort_by_key(|it| {
        (
            ranks.get(&it.contact).copied(),
            it.written_at_ms - it.call.as_ref().map_or(0, |call| call.clock_ahead_ms),
        )
    });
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

pub(super) fn rank(session: &mut Session, RankArgs { rank, calls }: RankArgs) -> anyhow::Result<Exit> {
    let exit = super::mail::fetch(session)?;
    session
        .call::<()>(&Command::RankCalls { messages: calls, rank: serde_json::from_value(rank.into())? })
        .map(|()| exit)
}

pub(super) fn note(session: &mut Session, NoteArgs { call, text }: NoteArgs) -> anyhow::Result<Exit> {
    let exit = super::mail::fetch(session)?;
    session.call::<()>(&Command::NoteCall { message: call, text: read_text(text)? }).map(|()| exit)
}

pub(super) fn crew(session: &mut Session, CrewArgs { call, crew }: CrewArgs) -> anyhow::Result<Exit> {
    super::mail::fetch(session)?;
    let job = session.call(&Command::SendCrew { message: call, crew, label: Label::random() })?;
    await_saving(session, job)
}

pub(super) fn job(session: &mut Session, JobArgs { answer, job }: JobArgs) -> anyhow::Result<Exit> {
    let is_done = answer == "done";
    let words = if is_done { "Done" } else { "On our way" }.into();
    let answer =
        session.call(&Command::AnswerJob { message: job, is_done, words, label: Label::random() })?;
    await_saving(session, answer)
}

fn await_saving(session: &mut Session, mut message: Message) -> anyhow::Result<Exit> {
    let (deadline, mut seen) =
        (Instant::now() + Duration::from_secs(DEFAULT_TIMEOUT_S.into()), message.revision);
    while message.state == State::Waiting && Instant::now() < deadline {
        let changes = session.next_changes(Some(&message.contact), &mut seen, Some(deadline))?;
        message = changes.into_iter().rfind(|change| change.id == message.id).unwrap_or(message);
    }
    print([&message])?;
    Ok(match message.state {
        State::Saved | State::Delivered => Exit::Done,
        State::Waiting => {
            complain(TIMED_OUT);
            Exit::TimedOut
        }
        _ => Exit::Refused,
    })
}

pub(super) fn log(session: &mut Session) -> anyhow::Result<Exit> {
    let exit = super::mail::fetch(session)?;
    for skip in (0..).step_by(PAGE_ROWS) {
        let page: Vec<CallerLog> = session.call(&Command::CallLog { skip })?;
        print(&page)?;
        if page.len() < PAGE_ROWS {
            break;
        }
    }
    Ok(exit)
}
