//! `harbor app`: the resident's page, and the same app for scripts.

mod alert;
mod bell;
mod calls;
mod family;
mod group;
mod mail;
mod map;
mod notice;
mod postcard;
mod publish;
mod register;
mod send;

use std::fs::File;
use std::io::{ErrorKind, IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harbor_desktop::api::{
    Base64, Cause, Command, Conversation, Detour, LARGEST_BACKUP_BYTES, Party, Problem, Status, Trust, Visit,
};
use harbor_desktop::{Folder, Page, Session};

use crate::files;
use crate::output::{complain, say, warn};

const EXIT_CODES: &str = "Exit codes: 0 done, 1 failed, 2 wrong usage, 3 no such contact, file or identity, \
    4 refused, 5 expired, 6 timed out";

/// For a search of the likely addresses, and the download of a plan.
const VISIT_WAIT: Duration = Duration::from_secs(15);

/// From the app's start: for a gateway on the same Wi-Fi to answer, and for one that has to show that it is a host.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
const VOUCHER_WAIT: Duration = Duration::from_secs(5);

/// What a script can tell apart, besides clap's 2.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Exit {
    Done = 0,
    Failed = 1,
    NotFound = 3,
    Refused = 4,
    Expired = 5,
    TimedOut = 6,
}

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct Args {
    /// The private folder for keys and history [default: `harbor` in the user's data folder]
    #[arg(long, global = true)]
    folder: Option<PathBuf>,
    /// The region's signed plan, from its operator. Give it once, and again when there is a new one
    #[arg(long, global = true, value_name = "PLAN")]
    region: Option<PathBuf>,
    /// The operator has lost the region's key, and made that plan with a new one. Be sure that it is theirs
    #[arg(long, global = true, requires = "region")]
    trust_new_operator: bool,
    /// Also look for a gateway at this address, as it stands on its poster
    #[arg(long, global = true, value_name = "ADDRESS")]
    gateway: Option<String>,
    /// Run the command as a visitor of another region's network whose gateway is in reach, under an identity of its own
    #[arg(long, global = true)]
    visit: bool,
    /// With no command, serve the page on this loopback port [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    #[command(subcommand)]
    script: Option<Script>,
}

#[derive(clap::Subcommand)]
enum Script {
    /// Make an identity, and print its card
    Init {
        /// The name on your card
        name: String,
        /// The node where your mail waits, usually the one nearest to where you live
        home: String,
    },
    /// Print your contact card
    Card,
    /// Add, accept or rename a contact
    Add {
        card: String,
        /// Your name for them [default: the one on the card]
        #[arg(long)]
        name: Option<String>,
        /// Take the name from a contact with another key
        #[arg(long)]
        replace: bool,
    },
    /// Mark a contact as accepted, verified or blocked
    Trust {
        contact: String,
        #[arg(value_parser = ["accepted", "verified", "blocked"])]
        level: String,
    },
    /// Choose whether your first message to somebody tells them your name. At first it does
    GiveName {
        #[arg(value_parser = ["yes", "no"])]
        choice: String,
    },
    /// Agree to private texts where one of you has a walk-up identity, whose gateway could read them
    Agree { contact: String },
    /// Send a text, a file, a position or a card, and print the message once it is saved
    Send(send::Args),
    /// Tell your family that you are safe, or that you need supplies
    CheckIn(family::CheckInArgs),
    /// Print each relative's latest word as a line of JSON, choose your family, or ask after them
    Family {
        #[command(subcommand)]
        action: Option<family::Action>,
    },
    /// Post that you are safe under your phone number, or find someone by theirs. Alone, print your records and look-ups
    Register(register::Args),
    /// Write to an email address or a phone number, through a post office that can read it. `list` with that address prints the answers
    Postcard(postcard::Args),
    /// Make, change or leave a group, and print it. `send --to` and `list` take its name
    #[command(subcommand)]
    Group(group::Args),
    /// List, issue or cancel public alerts
    #[command(subcommand)]
    Alert(alert::Args),
    /// List, post or take down notices of water, food, fuel, shelter and closed roads
    #[command(subcommand)]
    Notice(notice::Args),
    /// Spread the plan of --region to the whole network, through the gateway in reach
    Publish,
    /// Call for help, and print the call once a desk shows it
    Call(calls::CallArgs),
    /// At a desk, print the open calls as lines of JSON, by rank and then the oldest first
    Calls {
        /// And the closed ones
        #[arg(long)]
        all: bool,
    },
    /// At a desk, take calls, close them, or put them back
    Mark(calls::MarkArgs),
    /// At a desk, change where calls stand in the queue
    Rank(calls::RankArgs),
    /// At a desk, add a note to a call, for dispatchers only
    Note(calls::NoteArgs),
    /// At a desk, give a call to a crew
    Crew(calls::CrewArgs),
    /// In a crew, answer a job
    Job(calls::JobArgs),
    /// At a desk, print every event of each caller's calls, as lines of JSON
    CallLog,
    /// At a desk, keep a copy of the county's road map, and draw the plot on it
    Map(map::Args),
    /// Print the conversations, or the messages of one, as lines of JSON
    List { contact: Option<String> },
    /// Print each message as it comes or changes state, as lines of JSON
    Follow(mail::FollowArgs),
    /// Write the file of the message with this id
    Save { message: i64, out: PathBuf },
    /// Print who you are and what the network can do, as JSON; exit with 6 if no gateway is in reach
    Status,
    /// Have gateways ring by ntfy's protocol for alerts, a desk's answers and new mail, and print what to subscribe to
    Bell {
        #[arg(long, default_value = "en", value_parser = ["en", "es", "ht", "zh"])]
        language: String,
        /// Make the topic useless for mail. The next one is new
        #[arg(long, conflicts_with = "language")]
        off: bool,
    },
    /// Take your identity back from another device that has it
    UseHere,
    /// Stop sending the message with this id
    Cancel { message: i64 },
    /// Write a backup, sealed with the passphrase on standard input
    Backup {
        out: PathBuf,
        /// Leave out photos and files
        #[arg(long)]
        without_files: bool,
    },
    /// Fill a new folder from a backup, with the passphrase on standard input
    Restore { backup: PathBuf },
}

impl Script {
    /// The arguments that may be contact cards.
    fn contacts(&self) -> &[String] {
        match self {
            Self::Add { card: who, .. } | Self::Trust { contact: who, .. } | Self::Agree { contact: who } => {
                std::slice::from_ref(who)
            }
            Self::List { contact } => contact.as_slice(),
            Self::Follow(args) => args.contact.as_slice(),
            Self::Send(args) => &args.to,
            Self::Group(args) => args.newcomers(),
            Self::CheckIn(args) => &args.to,
            Self::Family { action: Some(action) } => action.contacts(),
            _ => &[],
        }
    }

    fn prints_calls(&self) -> bool {
        match self {
            Self::Calls { .. } | Self::CallLog | Self::List { contact: None } => true,
            Self::Follow(args) => args.contact.is_none(),
            _ => false,
        }
    }
}

/// What `--region` and `--trust-new-operator` say.
#[derive(Clone, Copy)]
struct GivenPlan<'a> {
    path: Option<&'a Path>,
    is_founded_anew: bool,
}

impl GivenPlan<'_> {
    fn set(self, session: &mut Session) -> anyhow::Result<()> {
        let Some(path) = self.path else { return Ok(()) };
        let plan = read(path)?;
        let set = session.call::<()>(&match self.is_founded_anew {
            true => Command::TrustNewOperator { plan },
            false => Command::SetRegion { plan },
        });
        set.with_context(|| format!("cannot use {}", path.display()))
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let default = || dirs::data_local_dir().map(|data| data.join("harbor"));
    let folder =
        Folder::open(&args.folder.or_else(default).context("there is no home folder; pass --folder")?)?;
    let mut session = match &args.script {
        Some(Script::Backup { .. }) => Session::open_offline(&folder)?,
        script => Session::open_for(&folder, script.as_ref().is_none_or(Script::prints_calls))?,
    };
    let region = GivenPlan { path: args.region.as_deref(), is_founded_anew: args.trust_new_operator };
    let look = |session: &mut Session| {
        args.gateway.map_or(Ok(()), |address| session.call(&Command::AddGateway { address }))
    };
    let outcome =
        region.set(&mut session).and_then(|()| look(&mut session)).and_then(|()| match args.script {
            Some(Script::Map(args)) => map::run(&mut session, &folder, args).map(|()| Exit::Done),
            Some(script) if args.visit => {
                visit(&mut session).and_then(|()| run_script(&mut session, script, region))
            }
            Some(script) => run_script(&mut session, script, region).inspect(|_| tell_of_detour(&session)),
            None => serve(&mut session, &folder, args.port.unwrap_or(0)),
        });
    let exit =
        outcome.or_else(|error| match error.downcast_ref::<Problem>().map(|problem| problem.cause) {
            Some(Cause::NotFound | Cause::NoIdentity) => {
                complain(format_args!("error: {error:#}"));
                Ok(Exit::NotFound)
            }
            _ => Err(error),
        })?;
    Ok(ExitCode::from(exit as u8))
}

fn visit(session: &mut Session) -> anyhow::Result<()> {
    let (name, has_treaty) = session.visit(Instant::now() + VISIT_WAIT)?;
    match has_treaty {
        true => {
            complain(format_args!("You are a visitor of {name:?}, which has a treaty with your own network."))
        }
        false => complain(format_args!(
            "You are a visitor of a network that calls itself {name:?}. Your own does not vouch for it."
        )),
    }
    Ok(())
}

/// Help comes from the desks where the resident is, which an app that has just started may be about to learn.
fn await_place(session: &mut Session) -> anyhow::Result<()> {
    if session.status().counties.is_empty() {
        // Only a voucher can make a host of what is in reach, so the wait is short unless something has answered.
        let is_over = |status: &Status| status.gateway.is_some() || status.turned_away.is_some();
        let started = Instant::now() - session.uptime().min(VOUCHER_WAIT);
        if !session.wait_until(Some(started + ANSWER_WAIT), is_over)?
            && (session.is_answered() || session.status().detour.is_some())
        {
            session.wait_until(Some(started + VOUCHER_WAIT), is_over)?;
        }
    } else {
        mail::await_plan(session, true)?;
    }
    Ok(())
}

fn is_for_desks(session: &mut Session, contact: &str) -> bool {
    session
        .call::<Conversation>(&Command::Open { contact: contact.into() })
        .is_ok_and(|it| it.party == Party::Dispatch)
}

fn turn_to_desks(session: &mut Session) -> anyhow::Result<()> {
    await_place(session)?;
    let here = session.status().visits.iter().find(|it| it.is_here && it.has_treaty).cloned();
    if let Some(host) = here {
        follow_call(session, if host.takes_calls { &host.network } else { "" });
    }
    Ok(())
}

/// Takes the session to the network whose desks get a call, and says which that is.
fn follow_call(session: &mut Session, network: &str) {
    match session.enter(network) {
        Some(Visit { name, .. }) => complain(format_args!(
            "You are in {name:?}, which has a treaty with your own network. The call goes to its desks. `harbor app list --visit` shows their answers."
        )),
        None => complain(format_args!(
            "The call goes to the desks of your own network, {:?}.",
            session.status().region.as_deref().unwrap_or_default()
        )),
    }
}

fn tell_of_detour(session: &Session) {
    match &session.status().detour {
        Some(Detour::Visit { name, .. }) => complain(format_args!(
            "The gateway in reach is of another network, which calls itself {name:?}. `harbor app call --visit` calls its desk."
        )),
        Some(Detour::Page { address, .. }) => complain(format_args!(
            "The gateway in reach is of another version. To call for help, open http://{address}/ in a browser."
        )),
        None => {}
    }
}

fn serve(session: &mut Session, folder: &Folder, port: u16) -> anyhow::Result<Exit> {
    session.stay();
    let page = Page::serve(folder, port)?;
    say!("Open this link, and keep it to yourself. It works until you stop the app with Ctrl-C.\n")?;
    say!("  {}", page.link())?;
    session.wait_until(None, |_| false)?;
    Ok(Exit::Done)
}

/// A card that the app's plan refuses may be from a node that was added since. Its gateway then has the newer plan.
fn await_plan_for_cards(session: &mut Session, contacts: &[String]) -> anyhow::Result<()> {
    let mut cards = contacts.iter().filter(|text| harbor_desktop::parse_card(text, None).is_ok());
    let is_doubtful = session.me().is_ok()
        && cards.any(|text| {
            session.call::<serde_json::Value>(&Command::ReadCard { text: text.clone() }).is_err()
        });
    if is_doubtful { mail::await_plan(session, false) } else { Ok(()) }
}

fn run_script(session: &mut Session, script: Script, region: GivenPlan) -> anyhow::Result<Exit> {
    await_plan_for_cards(session, script.contacts())?;
    if matches!(script, Script::Call(_) | Script::Send(_)) && script.contacts().is_empty() {
        turn_to_desks(session)?;
    } else if matches!(script, Script::Send(_))
        && script.contacts().iter().any(|it| is_for_desks(session, it))
    {
        await_place(session)?;
    }
    match script {
        Script::Send(args) => return send::run(session, args),
        Script::CheckIn(args) => return family::check_in(session, args),
        Script::Family { action } => return family::run(session, action),
        Script::Register(args) => return register::run(session, args),
        Script::Postcard(args) => return postcard::run(session, args),
        Script::Group(args) => return group::run(session, args),
        Script::Alert(args) => return alert::run(session, args),
        Script::Notice(args) => return notice::run(session, args),
        Script::Publish => return publish::run(session, region.path),
        Script::Call(args) => return calls::call(session, args),
        Script::Calls { all } => return calls::list(session, all),
        Script::Mark(args) => return calls::mark(session, args),
        Script::Rank(args) => return calls::rank(session, args),
        Script::Note(args) => return calls::note(session, args),
        Script::Crew(args) => return calls::crew(session, args),
        Script::Job(args) => return calls::job(session, args),
        Script::Map(_) => unreachable!("it is run with its folder"),
        Script::Bell { language, off } => return bell::run(session, language, off),
        Script::CallLog => return calls::log(session),
        Script::Follow(args) => return mail::follow(session, args),
        Script::Status => return mail::status(session),
        Script::List { contact } => return mail::list(session, contact),
        Script::Init { name, home } => {
            session.call::<()>(&Command::CreateIdentity { name, home, is_walk_up: false })?;
            print_card(session)?;
        }
        Script::Card => print_card(session)?,
        Script::Add { card, name, replace } => {
            let name = name.unwrap_or_default();
            print([session.call::<Conversation>(&Command::AddContact { card, name, replace })?])?;
        }
        Script::Trust { contact, level } => {
            let trust: Trust = serde_json::from_value(level.into())?;
            session.call::<()>(&Command::SetTrust { contact, trust })?;
        }
        Script::Agree { contact } => {
            session.call::<()>(&Command::Agree { contact: contact.clone() })?;
            print([session.call::<Conversation>(&Command::Open { contact })?])?;
        }
        Script::GiveName { choice } => {
            session.call::<()>(&Command::GiveName { is_given: choice == "yes" })?
        }
        Script::UseHere => session.call::<()>(&Command::UseHere)?,
        Script::Cancel { message } => return mail::cancel(session, message),
        Script::Save { message, out } => save(&out, session.call(&Command::File { message })?)?,
        Script::Backup { out, without_files } => {
            let command = Command::Backup { passphrase: passphrase()?, with_files: !without_files };
            save(&out, session.call(&command)?)?;
        }
        Script::Restore { backup } => {
            session.call::<()>(&Command::Restore { backup: read(&backup)?, passphrase: passphrase()? })?;
            // Only now is there an identity, whose region the plan may or may not follow.
            if let Err(error) = region.set(session) {
                warn(format_args!("the app keeps the backup's plan, and {error:#}"));
            }
            print_card(session)?;
        }
    }
    Ok(Exit::Done)
}

fn print_card(session: &Session) -> anyhow::Result<()> {
    say!("{}", session.me()?.card)?;
    Ok(())
}

/// Prints a line of JSON for each value. False if nobody reads them any more.
fn print<T: serde::Serialize>(values: impl IntoIterator<Item = T>) -> anyhow::Result<bool> {
    // JSON escapes the C0 controls. The C1 controls can steer a terminal too.
    let escape = |c: char| if c.is_control() { format!("\\u{:04x}", u32::from(c)) } else { c.into() };
    for value in values {
        let mut line = serde_json::to_string(&value)?;
        // Escaping makes a string of each character.
        if line.contains(char::is_control) {
            line = line.chars().map(escape).collect();
        }
        if !say!("{line}")? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn passphrase() -> anyhow::Result<String> {
    if std::io::stdin().is_terminal() {
        return Ok(rpassword::prompt_password("Passphrase: ")?);
    }
    Ok(std::io::stdin().lines().next().context("there is no passphrase on standard input")??)
}

/// No command takes anything larger than a backup.
fn read(path: &Path) -> anyhow::Result<Base64> {
    let mut bytes = Vec::new();
    let read =
        File::open(path).and_then(|file| file.take(LARGEST_BACKUP_BYTES as u64 + 1).read_to_end(&mut bytes));
    let read = read.map_err(|error| match error.kind() {
        ErrorKind::NotFound => Problem::new(Cause::NotFound, error).into(),
        _ => anyhow::Error::from(error),
    });
    let length = read.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(length <= LARGEST_BACKUP_BYTES, "{} is too large", path.display());
    Ok(Base64(bytes))
}

/// Never replaces a file.
fn save(path: &Path, Base64(bytes): Base64) -> anyhow::Result<()> {
    files::write_new(path, files::PRIVATE, &bytes).with_context(|| format!("cannot write {}", path.display()))
}
