//! `harbor app check-in` and `family`.

use anyhow::ensure;
use harbor_desktop::Session;
use harbor_desktop::api::{Command, Content, Conversation, Item, Relative};

use super::send::{Wait, checked_recipients, deliver};
use super::{Exit, mail, print};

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
    let contacts = recipients(session, args.to, |it| it.conversation.is_family)?;
    ensure!(
        !contacts.is_empty(),
        "you have chosen no family; run `harbor app family add CONTACT`, or pass --to"
    );
    let item = Item::CheckIn {
        needs_supplies: args.supplies,
        people: args.people,
        replaces_need: args.replace_need,
    };
    deliver(
        session,
        contacts,
        &Content::Item { item, words: args.words.unwrap_or_default() },
        Vec::new(),
        args.wait,
    )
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
