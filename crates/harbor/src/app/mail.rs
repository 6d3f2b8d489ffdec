//! `harbor app list`, `follow` and `status`.

use std::time::{Duration, Instant};

use harbor_desktop::Session;
use harbor_desktop::api::{Command, Conversation, Message, PLAN_WAIT, Pace, Status};

use super::{Exit, print};
use crate::output::complain;

/// A gateway that is in reach answers within this, as the app gives up a dial that takes longer.
const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// Over a long path it then takes the app within this, which is the link's own patience for a proof and a greeting.
const ATTACH_WAIT: Duration = Duration::from_secs(15);
/// Mail that follows a resident from another gateway comes a moment after they attach.
const LULL: Duration = Duration::from_millis(300);
/// A host first gathers word of its visitors for half a second, and their mail then crosses a border.
const LULL_AT_HOST: Duration = Duration::from_secs(2);
/// Mail may never stop coming.
const LONGEST_FETCH: Duration = Duration::from_secs(10);
/// The largest file takes this long at about 100 kbit/s.
const LONGEST_COLLECTION: Duration = Duration::from_secs(600);
const ASK_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct FollowArgs {
    /// Only this conversation
    pub contact: Option<String>,
    /// Start after this revision: the last that an earlier run printed, or 0 for all [default: now]
    #[arg(long, value_name = "REVISION")]
    after: Option<i64>,
    /// Stop after printing this many lines
    #[arg(long, value_name = "LINES")]
    count: Option<usize>,
    /// Stop after this long, with exit code 6
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
}

pub(super) fn follow(session: &mut Session, args: FollowArgs) -> anyhow::Result<Exit> {
    session.me()?;
    session.stay();
    let deadline = args.timeout_s.map(|seconds| Instant::now() + Duration::from_secs(seconds.into()));
    let (mut seen, mut left) =
        (args.after.unwrap_or(session.present_revision()), args.count.unwrap_or(usize::MAX));
    let contact = args.contact.map(|it| resolved(session, it)).transpose()?;
    let mut was_displaced = false;
    while left > 0 {
        let is_news = |status: &Status| is_displaced(status) != was_displaced;
        let changes = session.next_changes_unless(contact.as_deref(), &mut seen, deadline, is_news)?;
        if is_news(session.status()) {
            was_displaced = tell_if_displaced(session);
        } else if changes.is_empty() {
            return Ok(Exit::TimedOut);
        }
        if !print(changes.iter().take(left))? {
            break;
        }
        left = left.saturating_sub(changes.len());
    }
    Ok(Exit::Done)
}

/// Any member may rename a group while a command runs. A person's name is the resident's own, and follows them to a new card.
fn resolved(session: &mut Session, contact: String) -> anyhow::Result<String> {
    let conversation: Conversation = session.call(&Command::Open { contact: contact.clone() })?;
    Ok(if conversation.group.is_some() { conversation.key } else { contact })
}

/// The gateway is told as soon as the app is attached.
pub(super) fn cancel(session: &mut Session, message: i64) -> anyhow::Result<Exit> {
    print([session.call::<Message>(&Command::Cancel { message })?])?;
    await_gateway(session).and(Ok(Exit::Done))
}

/// Each is said once. A device that can't store that says it again.
fn tell_of_restore(session: &mut Session) {
    let status = session.status();
    let notices = [
        (
            status.has_unopened_mail,
            harbor_engine::api::UNOPENED_MEMO,
            "Some mail could not be opened since the restore. Its senders' apps send it again when they are next open.",
        ),
        (
            status.may_lack_blocks,
            harbor_engine::api::NO_ROSTER_MEMO,
            "Blocks that you made since your backup may be missing, as no gateway has told this app of them yet.",
        ),
    ];
    for (_, key, words) in notices.into_iter().filter(|it| it.0) {
        complain(words);
        _ = session.call::<()>(&Command::SetMemo { key: key.into(), text: String::new() });
    }
}

pub(super) fn list(session: &mut Session, contact: Option<String>) -> anyhow::Result<Exit> {
    let exit = fetch(session)?;
    tell_if_displaced(session);
    tell_of_restore(session);
    match contact {
        Some(contact) => resolved(session, contact).and_then(|contact| list_messages(session, &contact))?,
        None => list_conversations(session)?,
    }
    Ok(exit)
}

fn list_conversations(session: &mut Session) -> anyhow::Result<()> {
    let all = Command::Conversations { search: String::new(), skip: None, without_emergencies: false };
    print(&session.call::<Vec<Conversation>>(&all)?).map(drop)
}

fn list_messages(session: &mut Session, contact: &str) -> anyhow::Result<()> {
    let (mut pages, mut before) = (Vec::new(), None);
    loop {
        let page: Vec<Message> = session.call(&Command::Messages { contact: contact.into(), before })?;
        let Some(oldest) = page.first() else { return print(pages.iter().rev().flatten()).map(drop) };
        before = Some(oldest.id);
        pages.push(page);
    }
}

pub(super) fn status(session: &mut Session) -> anyhow::Result<Exit> {
    session.me()?;
    let is_online = await_gateway(session)?;
    print([session.status()])?;
    Ok(if is_online { Exit::Done } else { Exit::TimedOut })
}

/// Waits for the gateway's word on the network too. An app that has long been running has been looking for a gateway, so
/// there is nothing to wait for.
fn await_gateway(session: &mut Session) -> anyhow::Result<bool> {
    let is_enough = |status: &Status| !matches!(status.network.pace, Pace::Offline | Pace::Unknown);
    // Only the host knows whether a gateway has answered. If it gives up, this session takes its place.
    let gives_up = Instant::now() + (ANSWER_WAIT + ATTACH_WAIT).saturating_sub(session.uptime());
    while !session.is_host() && session.is_passing() && Instant::now() < gives_up {
        if session.wait_until(Some(Instant::now() + ASK_EVERY), is_enough)? {
            break;
        }
    }
    let wait = if session.is_host() { ANSWER_WAIT } else { Duration::ZERO };
    await_attachment(session, wait, is_enough)
}

/// Whether there is a gateway. It waits past `wait` only for one that has answered, and has not turned the app away.
fn await_attachment(
    session: &mut Session,
    wait: Duration,
    is_enough: fn(&Status) -> bool,
) -> anyhow::Result<bool> {
    if !session.wait_until(Some(Instant::now() + wait), is_enough)? && session.is_answered() {
        let is_over = |status: &Status| status.gateway.is_some() || status.turned_away.is_some();
        session.wait_until(Some(Instant::now() + ATTACH_WAIT), is_over)?;
    }
    Ok(session.status().gateway.is_some())
}

/// Takes the newer plan that a gateway in reach may have. It waits longer if the app's own plan has no desk to send to.
pub(super) fn await_plan(session: &mut Session, has_desk: bool) -> anyhow::Result<()> {
    // An app that another has only just started has not finished looking either.
    let wait = if session.is_host() { ANSWER_WAIT } else { ANSWER_WAIT.saturating_sub(session.uptime()) };
    if await_attachment(session, wait, |status| status.gateway.is_some())? {
        let is_current =
            |status: &Status| status.gateway_plan.is_some() && status.plan >= status.gateway_plan;
        let wait = if has_desk { PLAN_WAIT } else { LONGEST_FETCH };
        session.wait_until(Some(Instant::now() + wait), is_current)?;
    }
    Ok(())
}

fn is_displaced(status: &Status) -> bool {
    status.network.pace == Pace::Displaced
}

/// True if it is.
pub(super) fn tell_if_displaced(session: &Session) -> bool {
    let status = session.status();
    if is_displaced(status) {
        complain(format_args!("{}. `harbor app use-here` takes it back.", status.network.text));
    }
    is_displaced(status)
}

fn timed_out() -> Exit {
    complain("Timed out. More mail may be waiting at the gateway.");
    Exit::TimedOut
}

/// Collects the mail that came while the app was not running. It times out if a gateway has more than would come.
pub(super) fn fetch(session: &mut Session) -> anyhow::Result<Exit> {
    session.me()?;
    let exit = collect(session)?;
    if is_desk(session.status()) && session.status().leaves_emergencies {
        complain("This device is full, so no calls can reach this desk. Free some room.");
        return Ok(Exit::TimedOut);
    }
    Ok(exit)
}

fn is_desk(status: &Status) -> bool {
    status.me.as_ref().is_some_and(|me| me.is_desk)
}

/// A desk's calls reach neither a full device nor another county.
fn can_finish_collecting(status: &Status) -> bool {
    !(is_desk(status) && (status.leaves_emergencies || status.host.is_some()))
}

fn collect(session: &mut Session) -> anyhow::Result<Exit> {
    if !session.is_passing() {
        return Ok(Exit::Done);
    }
    if !await_gateway(session)? {
        let is_late = session.is_answered() && session.status().turned_away.is_none();
        return Ok(if is_late { timed_out() } else { Exit::Done });
    }
    let (mut seen, gives_up) = (session.status().revision, Instant::now() + LONGEST_FETCH);
    let lull = if session.status().host.is_some() { LULL_AT_HOST } else { LULL };
    while !session.next_changes(None, &mut seen, Some(gives_up.min(Instant::now() + lull)))?.is_empty() {}
    let gives_up = Instant::now() + LONGEST_COLLECTION;
    while can_finish_collecting(session.status()) && !session.call::<bool>(&Command::Collect)? {
        if Instant::now() > gives_up || !await_gateway(session)? {
            return Ok(timed_out());
        }
        std::thread::sleep(ASK_EVERY);
    }
    Ok(Exit::Done)
}
