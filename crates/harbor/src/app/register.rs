//! `harbor app register`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use harbor_desktop::Session;
use harbor_desktop::api::{
    Command, Message, MissingPerson, Progress, RegisterChange, RegisterView, SafeList, State,
};
use harbor_region::input;
use harbor_register::Address;

use super::send::DEFAULT_TIMEOUT_S;
use super::{Exit, mail, print};
use crate::output::complain;

const LARGEST_LIST_MIB: u64 = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// Exit with 6 if the register has not answered by then. The app goes on whenever it runs
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT_S)]
    timeout_s: u32,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Say for 30 days that you are safe. Anyone who knows or guesses the number can read it, unless it has a --word
    Post {
        /// Your phone number or email address
        who: String,
        /// Any words to go with it. It gives no place unless these do
        words: Option<String>,
        /// Only those who know this family word can find it. To hide from someone, choose one that they have never known
        #[arg(long)]
        word: Option<String>,
        /// [default: the name on your card]
        #[arg(long)]
        name: Option<String>,
        /// Say "I need supplies" in place of "I'm safe"
        #[arg(long)]
        supplies: bool,
        /// How many people it speaks for
        #[arg(long, value_name = "COUNT")]
        people: Option<u8>,
    },
    /// Post second-hand records from a CSV file with the columns Name, Phone or Email, and Agreed. Ask each person alone
    PostList { file: PathBuf },
    /// Take back what you have posted under these numbers or addresses
    TakeBack {
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Print the records under a number or an address; exit with 3 if there is none yet. Its owner is told of the look-up
    Find {
        who: String,
        /// Also look under this family word
        #[arg(long)]
        word: Option<String>,
        /// Leave these words and your card, which names your home gateway, for anyone who posts under that number and word
        #[arg(long, value_name = "WORDS")]
        message: Option<String>,
        /// Wait for a record until the timeout, if there is none yet
        #[arg(long)]
        until_found: bool,
    },
    /// Report someone as missing to the nearest dispatchers, and look them up. If a life is at risk, use `call`
    Report {
        who: String,
        name: String,
        /// Where they may be, and how to know them
        words: Option<String>,
    },
    /// Print your reports, or at a desk everyone's, as a line of JSON for each number or address. Ask a person before you tell anyone of them
    Missing,
    /// Close the reports under a number or an address
    Close { who: String },
    /// Stop looking for a number or an address, and take back your message
    Forget { who: String },
}

pub(super) fn run(session: &mut Session, Args { action, timeout_s }: Args) -> anyhow::Result<Exit> {
    let timeout = Duration::from_secs(timeout_s.into());
    let own_name = session.me()?.name.clone();
    let mut change = |change| session.call::<()>(&Command::ChangeRegister { change });
    match action {
        None => {
            let exit = mail::fetch(session)?;
            print([session.call::<RegisterView>(&Command::ShowRegister)?]).and(Ok(exit))
        }
        Some(Action::Post { who, words, word, name, supplies: needs_supplies, people }) => {
            let (word, words, name) =
                (word.unwrap_or_default(), words.unwrap_or_default(), name.unwrap_or(own_name));
            change(RegisterChange::Post { who: who.clone(), word, name, needs_supplies, people, words })?;
            await_postings(session, &[who], timeout)
        }
        Some(Action::PostList { file }) => {
            let text = input::load(&file, LARGEST_LIST_MIB, |text| Ok(text.to_owned()))?;
            let list: SafeList =
                session.call(&Command::ReadSafeList { text }).with_context(|| file.display().to_string())?;
            list.left_out.iter().for_each(|(line, why)| {
                complain(format_args!("{}:{line}: not posted: {why}", file.display()))
            });
            for (name, who) in list.people.iter().cloned() {
                session
                    .call::<()>(&Command::ChangeRegister { change: RegisterChange::PostFor { who, name } })?;
            }
            let exit =
                await_postings(session, &Vec::from_iter(list.people.into_iter().map(|it| it.1)), timeout)?;
            Ok(if list.left_out.is_empty() { exit } else { exit.max(Exit::Refused) })
        }
        Some(Action::TakeBack { who }) => {
            who.iter().try_for_each(|who| change(RegisterChange::TakeBack { who: who.clone() }))?;
            await_postings(session, &who, timeout)
        }
        Some(Action::Find { who, word, message, until_found }) => {
            change(RegisterChange::LookUp { who: who.clone(), word: word.unwrap_or_default() })?;
            message
                .map_or(Ok(()), |words| change(RegisterChange::LeaveMessage { who: who.clone(), words }))?;
            find(session, &who, until_found, timeout)
        }
        Some(Action::Report { who, name, words }) => {
            change(RegisterChange::ReportMissing {
                who: who.clone(),
                name,
                words: words.unwrap_or_default(),
            })?;
            change(RegisterChange::LookUp { who: who.clone(), word: String::new() })?;
            await_saved(session, &who, timeout)
        }
        Some(Action::Close { who }) => {
            mail::fetch(session)?;
            session.call::<()>(&Command::ChangeRegister {
                change: RegisterChange::CloseReports { who: who.clone() },
            })?;
            await_saved(session, &who, timeout)
        }
        Some(Action::Missing) => {
            let (exit, is_desk) = (mail::fetch(session)?, session.me()?.is_desk);
            let is_sought = |it: &MissingPerson| !is_desk || !it.is_open || it.look_up == Progress::Done;
            let (people, is_done) =
                await_answer(session, &Command::MissingPeople, timeout, |all: &mut Vec<_>| {
                    all.iter().all(is_sought)
                })?;
            print(people).and(Ok(if is_done { exit } else { Exit::TimedOut }))
        }
        Some(Action::Forget { who }) => {
            change(RegisterChange::StopLooking { who })?;
            mail::fetch(session)
        }
    }
}

fn find(session: &mut Session, who: &str, until_found: bool, timeout: Duration) -> anyhow::Result<Exit> {
    // A look-up that stands from an earlier run must first get what has come since.
    mail::fetch(session)?;
    let address = who.parse::<Address>();
    let (mut view, is_done) =
        await_answer(session, &Command::ShowRegister, timeout, |view: &mut RegisterView| {
            view.look_ups.retain(|it| it.who.parse() == address);
            view.look_ups.iter().all(|it| {
                it.progress == Progress::Done
                    && it.message.as_ref().is_none_or(|(_, progress)| *progress == Progress::Done)
                    && !(until_found && it.records.is_empty())
            })
        })?;
    let look_up = view.look_ups.pop().context("the look-up has been ended meanwhile")?;
    let exit = match (is_done, look_up.records.is_empty()) {
        (false, _) => Exit::TimedOut,
        (true, true) => Exit::NotFound,
        (true, false) => Exit::Done,
    };
    if exit == Exit::NotFound {
        complain(
            "There is no record so far, which says nothing of how they are. The app gets any that comes.",
        );
    }
    print([look_up]).and(Ok(exit))
}

fn await_postings(session: &mut Session, who: &[String], timeout: Duration) -> anyhow::Result<Exit> {
    let addresses =
        std::collections::BTreeSet::from_iter(who.iter().filter_map(|it| it.parse::<Address>().ok()));
    let (view, is_done) =
        await_answer(session, &Command::ShowRegister, timeout, |view: &mut RegisterView| {
            view.postings.retain(|it| it.who.parse().is_ok_and(|it| addresses.contains(&it)));
            view.postings.iter().all(|it| it.progress == Progress::Done)
        })?;
    print(view.postings).and(Ok(if is_done { Exit::Done } else { Exit::TimedOut }))
}

/// The app may not run again soon, so this waits until a gateway has each message about that person.
fn await_saved(session: &mut Session, who: &str, timeout: Duration) -> anyhow::Result<Exit> {
    let mut people: Vec<MissingPerson> = session.call(&Command::MissingPeople)?;
    people.retain(|it| it.who.parse::<Address>() == who.parse());
    let mut exit = Exit::Done;
    for contact in people.iter().flat_map(|it| &it.reports).map(|it| it.contact.clone()) {
        let is_saved = |all: &mut Vec<Message>| all.iter().all(|it| it.state != State::Waiting);
        if exit == Exit::Done
            && !await_answer(session, &Command::Messages { contact, before: None }, timeout, is_saved)?.1
        {
            exit = Exit::TimedOut;
        }
    }
    let people: Vec<MissingPerson> = session.call(&Command::MissingPeople)?;
    let hers = Vec::from_iter(people.into_iter().filter(|it| it.who.parse::<Address>() == who.parse()));
    if hers.is_empty() {
        complain("The gateway has refused the report.");
        exit = Exit::Refused;
    }
    print(hers).and(Ok(exit))
}

/// `is_done` also cuts the answer down to what is to be printed.
fn await_answer<T: serde::de::DeserializeOwned>(
    session: &mut Session,
    command: &Command,
    timeout: Duration,
    is_done: impl Fn(&mut T) -> bool,
) -> anyhow::Result<(T, bool)> {
    let deadline = Instant::now() + timeout;
    loop {
        let seen = (session.status().register, session.status().revision);
        let mut answer = session.call(command)?;
        if is_done(&mut answer) {
            return Ok((answer, true));
        }
        if !session.wait_until(Some(deadline), |status| (status.register, status.revision) != seen)? {
            complain("Timed out. It is kept, and goes on whenever the app runs.");
            return Ok((answer, false));
        }
    }
}
