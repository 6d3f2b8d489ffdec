//! `harbor app notice`.

use std::time::{Duration, Instant};

use anyhow::ensure;
use harbor_desktop::Session;
use harbor_desktop::api::{Command, Notice, NoticeDraft, NoticeKind};

use super::{Exit, print};
use crate::output::complain;

/// A gateway in reach answers well within this.
const TIMEOUT: Duration = Duration::from_secs(30);
const DEFAULT_LASTS_HOURS: f64 = 24.0;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Print the notices that are up, as lines of JSON, the nearest first
    List,
    /// Post a notice, in place of any of the same kind for the same place. The plan must let this app post
    Post {
        #[command(flatten)]
        topic: Topic,
        /// Anything more that people should know
        #[arg(default_value = "", hide_default_value = true)]
        text: String,
        /// When the place is open, such as "8 am to 6 pm"
        #[arg(long, default_value = "", hide_default_value = true)]
        open: String,
        /// How many hours the notice stays up, at most 168
        #[arg(long, default_value_t = DEFAULT_LASTS_HOURS)]
        hours: f64,
        /// A gateway near the place, by which residents' lists are sorted
        #[arg(long, value_name = "NODE")]
        near: Option<String>,
    },
    /// Take a notice down
    Remove(Topic),
}

#[derive(clap::Args)]
pub struct Topic {
    kind: Kind,
    /// The place [default: the only one that this app may post for]
    #[arg(long, default_value = "", hide_default_value = true)]
    place: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Water,
    Food,
    Fuel,
    Shelter,
    RoadClosed,
    Other,
}

impl Topic {
    fn takedown(self) -> NoticeDraft {
        let kind = match self.kind {
            Kind::Water => NoticeKind::Water,
            Kind::Food => NoticeKind::Food,
            Kind::Fuel => NoticeKind::Fuel,
            Kind::Shelter => NoticeKind::Shelter,
            Kind::RoadClosed => NoticeKind::RoadClosed,
            Kind::Other => NoticeKind::Other,
        };
        NoticeDraft {
            kind,
            place: self.place,
            near: None,
            hours: String::new(),
            text: String::new(),
            lifetime_s: 0,
        }
    }
}

pub(super) fn run(session: &mut Session, args: Args) -> anyhow::Result<Exit> {
    session.me()?;
    if !matches!(args, Args::List) {
        session.call::<()>(&Command::UseHere)?;
    }
    // The gateway may have a later plan, or a later version of the notice.
    let is_caught_up =
        session.wait_until(Some(Instant::now() + TIMEOUT / 6), |status| status.notices.is_whole)?;
    let draft = match args {
        Args::List => return list(session, is_caught_up),
        Args::Remove(topic) => topic.takedown(),
        Args::Post { topic, text, open, hours, near } => {
            ensure!(hours > 0.0, "--hours must be more than 0");
            NoticeDraft {
                near,
                hours: open,
                text,
                lifetime_s: (hours * 3600.0).ceil() as u32,
                ..topic.takedown()
            }
        }
    };
    session.call::<()>(&Command::PostNotice { draft })?;
    if session.wait_until(Some(Instant::now() + TIMEOUT), |status| status.notices.waiting == 0)? {
        return Ok(Exit::Done);
    }
    complain("Timed out: no gateway has taken it yet. The notice is kept, and goes whenever the app runs.");
    Ok(Exit::TimedOut)
}

fn list(session: &mut Session, is_caught_up: bool) -> anyhow::Result<Exit> {
    print(&session.call::<Vec<Notice>>(&Command::Notices)?)?;
    if !is_caught_up {
        complain("No gateway is in reach, so there may be newer notices.");
    }
    Ok(if is_caught_up { Exit::Done } else { Exit::TimedOut })
}
