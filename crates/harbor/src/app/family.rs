//! `harbor app check-in` and `family`.

use anyhow::ensure;
use harbor_desktop::Session;
use harbor_desktop::api::{Command, Content, Conversation, Item, Label, Message, Relative};

use super::send::{Wait, checked_recipients, deliver};
use super::{Exit, mail, print};
use crate::output::complain;

/// The copies of one check-in are all written within this.
const ONE_CHECK_IN_MS: u64 = 10_000;

#[derive(clap::Args)]
pub struct CheckInArgs {
    /// Any words to go with it. Without them it takes the least time on a radio
    words: Option<String>,
    /// Say "I need supplies" in place of "I'm safe"
    #[arg(long)]
    supplies: bool,
    /// How many people it speaks for
    #[arg(long, value_name = "COUNT")]
    people: Option<u8>,
    /// It takes the place of your earlier calls for supplies, which otherwise stand
    #[arg(long)]
    replace_need: bool,
    /// A contact's name, key or card; may be repeated [default: your family]
    #[arg(long, value_name = "CONTACT")]
    pub(super) to: Vec<String>,
    #[command(flatten)]
    wait: Wait,
}

#[derive(clap::Subcommand)]
pub enum Action {
    /// Your check-ins go to these contacts from now on
    Add {
        #[arg(required = true)]
        contacts: Vec<String>,
    },
    /// They no longer do
    Remove {
        #[arg(required = true)]
        contacts: Vec<String>,
    },
    /// Ask "Are you safe?", and print the messages
    Ask {
        /// [default: those of your family who have been silent for 6 hours, unless you have just asked them]
        contacts: Vec<String>,
        #[command(flatten)]
        wait: Wait,
    },
}

impl Action {
    pub(super) fn contacts(&self) -> &[String] {
        let (Self::Add { contacts } | Self::Remove { contacts } | Self::Ask { contacts, .. }) = self;
        contacts
    }
}

pub(super) fn check_in(session: &mut Session, args: CheckInArgs) -> anyhow::Result<Exit> {
    let is_to_family = args.to.is_empty();
    let contacts = recipients(session, args.to, |it| it.conversation.is_family)?;
    ensure!(
        !contacts.is_empty(),
        "you have chosen no family; run `harbor app family add CONTACT`, or pass --to"
    );
    let item = Item::CheckIn {
        needs_supplies: args.supplies,
        people: args.people,
        replaces_need: args.replace_need,
        repeats: None,
    };
    let others =
        if args.replace_need { end_need_for_others(session, &contacts, is_to_family)? } else { Vec::new() };
    let content = Content::Item { item, words: args.words.unwrap_or_default() };
    deliver(session, contacts, &content, others, args.wait)
}

/// Tells those who have the resident's need, and get no check-in, that it is over. A check-in that is only for some says
/// nothing of a need which none of them had.
fn end_need_for_others(
    session: &mut Session,
    contacts: &[String],
    is_to_family: bool,
) -> anyhow::Result<Vec<Message>> {
    let mut keys = Vec::new();
    for contact in contacts {
        keys.push(session.call::<Conversation>(&Command::Open { contact: contact.clone() })?.key);
    }
    let family: Vec<Relative> = session.call(&Command::Family)?;
    let (told, others): (Vec<_>, Vec<_>) =
        family.into_iter().partition(|it| keys.contains(&it.conversation.key));
    let is_ended = |need: &Message| {
        let is_it = |ended: &Message| {
            (&ended.item, &ended.text) == (&need.item, &need.text)
                && (need.text.is_some() || ended.written_at_ms.abs_diff(need.written_at_ms) < ONE_CHECK_IN_MS)
        };
        is_to_family || told.iter().flat_map(|it| &it.our_needs).any(is_it)
    };
    let mut sent = Vec::new();
    for other in others.into_iter().filter(|it| it.our_need.is_some() && it.our_needs.iter().all(is_ended)) {
        let Conversation { key: contact, name, .. } = other.conversation;
        let content = Content::Item { item: Item::NeedEnded, words: String::new() };
        match session.call(&Command::Send { contact, label: Label::random(), content }) {
            Ok(message) => sent.push(message),
            Err(error) => complain(format_args!("{name:?} was not told that your need has ended: {error:#}")),
        }
    }
    Ok(sent)
}

pub(super) fn run(session: &mut Session, action: Option<Action>) -> anyhow::Result<Exit> {
    match action {
        None => {
            let exit = mail::fetch(session)?;
            mail::tell_if_displaced(session);
            print(session.call::<Vec<Relative>>(&Command::Family)?).and(Ok(exit))
        }
        Some(Action::Add { contacts }) => choose(session, contacts, true),
        Some(Action::Remove { contacts }) => choose(session, contacts, false),
        Some(Action::Ask { contacts, wait }) => {
            // Their word may be waiting at the gateway.
            if contacts.is_empty() {
                mail::fetch(session)?;
            }
            let contacts = recipients(session, contacts, |it| it.is_worth_asking)?;
            deliver(
                session,
                contacts,
                &Content::Item { item: Item::Ask, words: String::new() },
                Vec::new(),
                wait,
            )
        }
    }
}

fn choose(session: &mut Session, contacts: Vec<String>, is_family: bool) -> anyhow::Result<Exit> {
    for contact in &contacts {
        session.call::<Conversation>(&Command::Open { contact: contact.clone() })?;
    }
    for contact in contacts {
        session.call::<()>(&Command::SetFamily { contact, is_family })?;
    }
    Ok(Exit::Done)
}

/// Those who are named, or else the relatives that `is_default` picks. Of those, one who can't be written to stops no other.
fn recipients(
    session: &mut Session,
    named: Vec<String>,
    is_default: fn(&Relative) -> bool,
) -> anyhow::Result<Vec<String>> {
    session.me()?;
    if !named.is_empty() {
        return checked_recipients(session, named, false);
    }
    let family: Vec<Relative> = session.call(&Command::Family)?;
    Ok(family.into_iter().filter(is_default).map(|it| it.conversation.key).collect())
}
