//! `harbor app send`.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use harbor_bundle::Class;
use harbor_desktop::Session;
use harbor_desktop::api::{Command, Consent, Content, Conversation, Label, Message, State, Trust};

use super::{Exit, print, read};
use crate::output::complain;

/// A gateway in reach saves a message well within this.
pub(super) const DEFAULT_TIMEOUT_S: u32 = 30;
pub(super) const TIMED_OUT: &str =
    "Timed out. The message is kept, and goes whenever the app runs: don't send it again.";
pub(super) const DEMOTED: &str =
    "Too many emergencies have been sent. This one travels as an ordinary text, and may be slow.";

#[derive(clap::Args)]
pub struct Args {
    /// The text [default: standard input]
    text: Option<String>,
    /// A contact's name, key or card; may be repeated [default for an emergency: a call to the nearest desk]
    #[arg(long, value_name = "CONTACT", required_unless_present = "emergency")]
    pub(super) to: Vec<String>,
    /// Send it ahead of all other mail. It may have up to 199 bytes
    #[arg(long)]
    emergency: bool,
    /// Send this file in place of a text
    #[arg(long, conflicts_with_all = ["text", "emergency"])]
    file: Option<PathBuf>,
    /// The state to wait for
    #[arg(long, value_enum, default_value_t = Goal::Saved)]
    until: Goal,
    /// Stop waiting after this long. The message is kept, and goes whenever the app runs
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout_s: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Goal {
    /// On this device's disk
    Waiting,
    /// On a node's disk
    Saved,
    /// Confirmed by their app
    Delivered,
}

pub(super) fn run(session: &mut Session, args: Args) -> anyhow::Result<Exit> {
    session.me()?;
    let content = content(&args)?;
    let mut messages = Vec::<Message>::new();
    if let (Content::Emergency(words), []) = (&content, &args.to[..]) {
        let has_desk = !session.status().desks.is_empty();
        super::mail::await_plan(session, has_desk)?;
        messages = session.call(&Command::TextDesks { label: Label::random(), words: words.clone() })?;
        ensure!(!messages.is_empty(), "the region lists no dispatch desk; name a contact with --to");
    }
    let mut contacts = args.to;
    // A mistyped name must stop the send before anyone has it, or a second try would repeat it.
    let mut recipients = BTreeSet::new();
    for contact in std::mem::take(&mut contacts) {
        let conversation: Conversation = session.call(&Command::Open { contact: contact.clone() })?;
        contacts.extend(recipients.insert(conversation.key).then(|| contact.clone()));
        let is_call = conversation.is_desk && args.emergency;
        ensure!(conversation.trust != Trust::Blocked || is_call, "{contact:?} is blocked");
        if !args.emergency {
            match conversation.consent {
                Consent::Needless | Consent::Given => {}
                Consent::Forbidden => {
                    bail!("the plan allows only emergencies to and from a walk-up identity")
                }
                Consent::AwaitsUs => bail!(
                    "you or {contact:?} has a walk-up identity, whose gateway could read this; \
                    each of you must run `harbor app agree` or press Agree first"
                ),
                Consent::AwaitsThem => bail!("{contact:?} has not yet agreed to private texts"),
            }
        }
    }
    let (mut exit, count) = (Exit::Done, contacts.len());
    for contact in contacts {
        let send =
            Command::Send { contact: contact.clone(), label: Label::random(), content: content.clone() };
        // One that fails stops no other, and those that went are printed, so that nobody sends them again.
        match session.call(&send) {
            Ok(message) => messages.push(message),
            Err(error) if count == 1 => return Err(error),
            Err(error) => {
                complain(format_args!("error: not sent to {contact:?}: {error:#}"));
                exit = Exit::Failed;
            }
        }
    }

    let deadline = Instant::now() + Duration::from_secs(args.timeout_s.into());
    let mut seen = messages.first().map_or(0, |first| first.revision);
    while messages.iter().any(|message| outcome(message, args.until) == Exit::TimedOut) {
        let changes = session.next_changes(None, &mut seen, Some(deadline))?;
        if changes.is_empty() {
            complain(TIMED_OUT);
            break;
        }
        for change in changes {
            if let Some(message) = messages.iter_mut().find(|message| message.id == change.id) {
                *message = change;
            }
        }
    }
    if messages.iter().any(|message| message.is_demoted) {
        complain(DEMOTED);
    }
    print(&messages)?;
    let outcomes: Vec<_> = messages.iter().map(|message| outcome(message, args.until)).collect();
    if outcomes.contains(&Exit::Failed) {
        complain("The message was cancelled. If a node had it, it may still arrive.");
        exit = Exit::Failed;
    }
    // Any other code would hide that somebody will never get it.
    Ok(if exit == Exit::Failed { exit } else { outcomes.into_iter().max().unwrap_or(exit) })
}

/// The app may not run again soon, so this waits until a gateway has the agreement.
pub(super) fn agree(session: &mut Session, contact: String) -> anyhow::Result<Exit> {
    session.call::<()>(&Command::Agree { contact: contact.clone() })?;
    let deadline = Instant::now() + Duration::from_secs(DEFAULT_TIMEOUT_S.into());
    loop {
        let seen = session.status().revision;
        let conversation: Conversation = session.call(&Command::Open { contact: contact.clone() })?;
        if !conversation.last.as_ref().is_some_and(|last| last.is_agreement && last.state == State::Waiting) {
            return print([conversation]).and(Ok(Exit::Done));
        }
        if !session.wait_until(Some(deadline), |status| status.revision > seen)? {
            complain("Timed out. The agreement is kept, and goes whenever the app runs.");
            return Ok(Exit::TimedOut);
        }
    }
}

fn content(args: &Args) -> anyhow::Result<Content> {
    if let Some(path) = &args.file {
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        return Ok(Content::File { name, bytes: read(path)? });
    }
    let text = read_text(args.text.clone())?;
    Ok(if args.emergency { Content::Emergency(text) } else { Content::Text(text) })
}

pub(super) fn read_text(given: Option<String>) -> anyhow::Result<String> {
    given.map(Ok).unwrap_or_else(|| {
        let input = std::io::stdin().take(Class::Bulk.largest_body_bytes() as u64);
        let text = std::io::read_to_string(input).context("standard input is not a text; use --file")?;
        Ok(text.trim_end_matches(['\r', '\n']).to_owned())
    })
}

/// What to exit with if the wait ends now.
fn outcome(message: &Message, goal: Goal) -> Exit {
    match (message.state, goal) {
        (State::Refused, _) => Exit::Refused,
        (State::Expired, _) => Exit::Expired,
        (State::Cancelled | State::Withheld | State::Vacant, _) => Exit::Failed,
        (State::Delivered, _) | (State::Saved, Goal::Saved) | (_, Goal::Waiting) => Exit::Done,
        _ => Exit::TimedOut,
    }
}
