//! `harbor app postcard`.

use std::time::{Duration, Instant};

use harbor_desktop::Session;
use harbor_desktop::api::{
    Command, Content, Conversation, Fate, Item, Label, MOST_OFFICES_TRIED, Message, State,
};

use super::send::{DEFAULT_TIMEOUT_S, TIMED_OUT, read_text};
use super::{Exit, mail, print};
use crate::output::complain;

#[derive(clap::Args)]
pub struct Args {
    /// An email address, or a phone number. Begin a foreign number with + and its country code
    to: String,
    /// The words [default: standard input]
    text: Option<String>,
    /// From now on, the office says how to answer in this language as well as in English
    #[arg(long, value_parser = ["en", "es", "ht", "zh"])]
    language: Option<String>,
    /// Wait until an office has handed it to a mail server or an SMS gateway, and not only until a node has saved it
    #[arg(long)]
    until_handed: bool,
    /// Stop waiting after this long. The postcard is kept, and goes whenever the app runs
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout_s: u32,
}

pub(super) fn run(session: &mut Session, args: Args) -> anyhow::Result<Exit> {
    session.me()?;
    let content = Content::Text(read_text(args.text)?);
    if session.status().post_offices.is_empty() {
        mail::await_plan(session, false)?;
    }
    let Conversation { key, .. } = session
        .call(&Command::OpenPostcards { who: args.to, language: args.language.unwrap_or_default() })?;
    let mut message: Message =
        session.call(&Command::Send { contact: key.clone(), label: Label::random(), content })?;
    let (mut seen, deadline) =
        (message.revision, Instant::now() + Duration::from_secs(args.timeout_s.into()));
    let exit = loop {
        let most_tries = session.status().post_offices.len().min(MOST_OFFICES_TRIED);
        match (&message.item, message.state) {
            (Some(Item::Postcard { fate: Some(Fate::Handed), .. }), _) => break Exit::Done,
            (Some(Item::Postcard { fate: Some(Fate::NoWay), offices, .. }), _)
                if offices.len() < most_tries => {}
            (_, State::Refused) => break Exit::Refused,
            (_, State::Expired) => break Exit::Expired,
            (_, State::Saved | State::Delivered) if !args.until_handed => break Exit::Done,
            (_, State::Waiting | State::Saved | State::Delivered) => {}
            _ => break Exit::Failed,
        }
        let changes = session.next_changes(Some(&key), &mut seen, Some(deadline))?;
        if changes.is_empty() {
            complain(TIMED_OUT);
            break Exit::TimedOut;
        }
        message = changes.into_iter().find(|it| it.id == message.id).unwrap_or(message);
    };
    print([message]).and(Ok(exit))
}
