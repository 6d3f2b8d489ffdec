//! `harbor app send`.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use harbor_bundle::Class;
use harbor_desktop::Session;
use harbor_desktop::api::{
    Command, Consent, Content, Conversation, Degrees, Item, Label, Message, Placed, State, Trust,
};
use harbor_region::Position;

use super::{Exit, print, read};
use crate::output::complain;

/// A gateway in reach saves a message well within this.
pub(super) const DEFAULT_TIMEOUT_S: u32 = 30;
/// Over IP, a member whose app is open puts a restored list right well within this.
const LIST_WAIT: Duration = Duration::from_secs(30);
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
    /// Send this position, such as "41.49, -71.31". A text is then optional
    #[arg(long, value_name = "POSITION", value_parser = Position::parse_typed, allow_hyphen_values = true)]
    #[arg(conflicts_with_all = ["file", "emergency"])]
    at: Option<Position>,
    /// Pass on this contact's card, with your name for them. A text is then optional
    #[arg(long, value_name = "CONTACT", conflicts_with_all = ["file", "emergency", "at"])]
    card: Option<String>,
    #[command(flatten)]
    wait: Wait,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Wait {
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
    let content = content(session, &args)?;
    let mut messages = Vec::<Message>::new();
    if let (Content::Emergency(words), []) = (&content, &args.to[..]) {
        let has_desk = !session.status().desks.is_empty();
        super::mail::await_plan(session, has_desk)?;
        messages = session.call(&Command::TextDesks { label: Label::random(), words: words.clone() })?;
        ensure!(!messages.is_empty(), "the region lists no dispatch desk; name a contact with --to");
    }
    if !args.emergency {
        catch_up_on_groups(session, &args.to)?;
    }
    let contacts = checked_recipients(session, args.to, args.emergency)?;
    deliver(session, contacts, &content, messages, args.wait)
}

/// Word that a member was removed may be waiting at the gateway, and they must get no copy. So may an invitation.
fn catch_up_on_groups(session: &mut Session, named: &[String]) -> anyhow::Result<()> {
    let open = |session: &mut Session, contact: &String| {
        session.call::<Conversation>(&Command::Open { contact: contact.clone() })
    };
    if named.iter().all(|contact| open(session, contact).is_ok_and(|it| it.group.is_none())) {
        return Ok(());
    }
    super::mail::fetch(session)?;
    let deadline = Instant::now() + LIST_WAIT;
    for contact in named {
        loop {
            let seen = session.status().revision;
            if !open(session, contact)?.group.is_some_and(|group| group.is_from_backup) {
                break;
            }
            let can_hear = session.status().gateway.is_some() && Instant::now() < deadline;
            if !(can_hear && session.wait_until(Some(deadline), |status| status.revision != seen)?) {
                complain(format_args!(
                    "The list of {contact:?} is from a backup, and no member has confirmed it. Someone who was removed may get this."
                ));
                break;
            }
        }
    }
    Ok(())
}

/// A mistyped name must stop the send before anyone has it, or a second try would repeat it.
pub(super) fn checked_recipients(
    session: &mut Session,
    named: Vec<String>,
    is_emergency: bool,
) -> anyhow::Result<Vec<String>> {
    let (mut recipients, mut contacts) = (BTreeSet::new(), Vec::new());
    for contact in named {
        let conversation: Conversation = session.call(&Command::Open { contact: contact.clone() })?;
        // Any member may rename a group meanwhile.
        let resolved = if conversation.group.is_some() { &conversation.key } else { &contact };
        contacts.extend(recipients.insert(conversation.key.clone()).then(|| resolved.clone()));
        for member in conversation.group.iter().flat_map(|it| &it.members).filter(|it| it.is_replaced) {
            complain(format_args!(
                "The group lists the old key of {:?}, which gets no copy. Remove {}, and add the new one.",
                member.name, member.key
            ));
        }
        for member in conversation.group.iter().flat_map(|it| &it.members).filter(|it| it.lacks_treaty) {
            complain(format_args!("No treaty reaches the county of {:?}, so their copy waits.", member.name));
        }
        let is_call = conversation.is_desk && is_emergency;
        ensure!(conversation.trust != Trust::Blocked || is_call, "{contact:?} is blocked");
        match conversation.consent {
            _ if is_emergency => {}
            Consent::Needless | Consent::Given => {}
            Consent::Forbidden => bail!("the plan allows only emergencies to and from a walk-up identity"),
            Consent::AwaitsUs => bail!(
                "you or {contact:?} has a walk-up identity, whose gateway could read this; \
                run `harbor app agree` first"
            ),
        }
    }
    Ok(contacts)
}

/// Sends it to each, and then waits for those messages and any that are sent already, and prints them.
pub(super) fn deliver(
    session: &mut Session,
    contacts: Vec<String>,
    content: &Content,
    mut messages: Vec<Message>,
    wait: Wait,
) -> anyhow::Result<Exit> {
    let (mut exit, count, mut moved) = (Exit::Done, contacts.len(), None);
    for contact in contacts {
        let send =
            Command::Send { contact: contact.clone(), label: Label::random(), content: content.clone() };
        // One that fails stops no other, and those that went are printed, so that nobody sends them again.
        match session.call(&send) {
            Ok(Placed { network: None, message }) => messages.push(message),
            Ok(Placed { network: Some(network), message }) => moved = Some((network, message)),
            Err(error) if count == 1 => return Err(error),
            Err(error) => {
                complain(format_args!("error: not sent to {contact:?}: {error:#}"));
                exit = Exit::Failed;
            }
        }
    }

    let deadline = Instant::now() + Duration::from_secs(wait.timeout_s.into());
    let mut outcomes = await_and_print(session, messages, wait.until, deadline)?;
    if let Some((network, call)) = moved {
        super::follow_call(session, &network);
        outcomes.extend(await_and_print(session, vec![call], wait.until, deadline)?);
    }
    if outcomes.contains(&Exit::Failed) {
        complain("The message was cancelled or replaced. If a node had it, it may still arrive.");
        exit = Exit::Failed;
    }
    // Any other code would hide that somebody will never get it.
    Ok(if exit == Exit::Failed { exit } else { outcomes.into_iter().max().unwrap_or(exit) })
}

fn await_and_print(
    session: &mut Session,
    mut messages: Vec<Message>,
    goal: Goal,
    deadline: Instant,
) -> anyhow::Result<Vec<Exit>> {
    let mut seen = messages.first().map_or(0, |first| first.revision);
    while messages.iter().any(|message| outcome(message, goal) == Exit::TimedOut) {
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
    Ok(messages.iter().map(|message| outcome(message, goal)).collect())
}

fn content(session: &mut Session, args: &Args) -> anyhow::Result<Content> {
    let words = args.text.clone().unwrap_or_default();
    if let Some(Position { latitude, longitude }) = args.at {
        return Ok(Content::Item { item: Item::Position { at: Degrees { latitude, longitude } }, words });
    }
    if let Some(contact) = args.card.clone() {
        let Conversation { name, is_named, card, .. } = session.call(&Command::Open { contact })?;
        return Ok(Content::Item {
            item: Item::Card { name: if is_named { name } else { String::new() }, card },
            words,
        });
    }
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
        (State::Cancelled | State::Replaced | State::Withheld | State::Vacant, _) => Exit::Failed,
        (State::Delivered, _) | (State::Saved, Goal::Saved) | (_, Goal::Waiting) => Exit::Done,
        _ => Exit::TimedOut,
    }
}
