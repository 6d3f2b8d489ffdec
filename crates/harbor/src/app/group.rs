//! `harbor app group`.

use std::time::{Duration, Instant};

use harbor_desktop::Session;
use harbor_desktop::api::{Command, Conversation, Label};

use super::send::DEFAULT_TIMEOUT_S;
use super::{Exit, print};
use crate::output::complain;

const ASK_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Make a group. Its members learn each other's cards, and your names for them
    Make {
        name: String,
        /// Each a contact's name, key or card
        members: Vec<String>,
    },
    /// Give it another name, for every member
    Rename { group: String, name: String },
    /// Add members. They get only what is written from now on
    Add {
        group: String,
        #[arg(required = true)]
        members: Vec<String>,
    },
    /// Remove members
    Remove {
        group: String,
        #[arg(required = true)]
        members: Vec<String>,
    },
    /// Leave it. Its messages stay on this device
    Leave { group: String },
}

impl Args {
    pub(super) fn newcomers(&self) -> &[String] {
        if let Self::Make { members, .. } | Self::Add { members, .. } = self { members } else { &[] }
    }
}

/// The app may not run again soon, so this waits until a gateway has the word for each member.
pub(super) fn run(session: &mut Session, args: Args) -> anyhow::Result<Exit> {
    super::mail::fetch(session)?;
    let edit = |group, name, add, remove| Command::EditGroup { group, name, add, remove };
    let mut conversation: Conversation = session.call(&match args {
        Args::Make { name, members } => Command::MakeGroup { label: Label::random(), name, members },
        Args::Rename { group, name } => edit(group, Some(name), Vec::new(), Vec::new()),
        Args::Add { group, members } => edit(group, None, members, Vec::new()),
        Args::Remove { group, members } => edit(group, None, Vec::new(), members),
        Args::Leave { group } => Command::LeaveGroup { group },
    })?;
    let deadline = Instant::now() + Duration::from_secs(DEFAULT_TIMEOUT_S.into());
    while conversation.group.as_ref().is_some_and(|group| group.is_unsaved) {
        if Instant::now() > deadline {
            complain("Timed out. The change is kept, and the members hear of it whenever the app runs.");
            return print([conversation]).and(Ok(Exit::TimedOut));
        }
        session.wait_until(Some(Instant::now() + ASK_EVERY), |_| false)?;
        conversation = session.call(&Command::Open { contact: conversation.key })?;
    }
    print([conversation]).and(Ok(Exit::Done))
}
