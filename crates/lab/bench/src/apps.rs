//! One gateway with a crowd of apps, each on its own connection, and a slow disk.
//!
//! The apps stand in a ring, and each writes to the next. They keep to a timetable whatever the
//! gateway does, and waits count from the timetable, so a gateway that falls behind can't hide it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use harbor_bundle::Class;
use harbor_client::{Card, Event, Identity};
use harbor_region::NodeId;
use harbor_run::Usage;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::task::JoinSet;

use crate::rig::fresh_secret;
use crate::{NodeProcess, PATIENCE, Resident, Rig};

const GATEWAY: NodeId = NodeId(0);
/// For the runtime, the gateway's pipe and its status port.
const SPARE_FILES: u64 = 64;
/// For every app's task to be started before its first message is due.
const LEAD: Duration = Duration::from_millis(200);
/// A gateway delivers to its own apps before the sync, and a receipt proves acceptance too. So apps
/// read their mail this long after two syncs would have ended, and the waits are the disk's.
const READING_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Crowd {
    /// At least two.
    pub apps: u32,
    /// How many messages each app sends.
    pub rounds: u32,
    /// Of all apps together.
    pub messages_per_s: u32,
    pub least_sync_ms: u16,
    /// They come by data channels, as prepared phones do.
    pub has_channels: bool,
}

pub struct Outcome {
    /// From each message's time until its app heard that it was saved, shortest first.
    pub accept_waits: Vec<Duration>,
    /// From the first message's time until the last was saved.
    pub accepting: Duration,
    /// And until the last receipt was back.
    pub settling: Duration,
    pub usage: Option<Usage>,
}

impl Outcome {
    /// By nearest rank, for a `percent` from 1 to 100.
    pub fn accept_wait(&self, percent: usize) -> Duration {
        self.accept_waits[(self.accept_waits.len() * percent).div_ceil(100) - 1]
    }
}

/// `program` is the `harbor` command. The gateway's store goes in a temporary folder in `folder`.
pub fn run(program: &Path, folder: &Path, crowd: Crowd) -> Result<Outcome> {
    claim_files(crowd.apps)?;
    let mut rig = Rig::new(program, folder, &["gateway"], &[])?;
    rig.least_sync_ms = crowd.least_sync_ms;
    let gateway = rig.start(GATEWAY, |_| {})?;
    tokio::runtime::Runtime::new()?.block_on(measure(&gateway, crowd))
}

pub(crate) fn claim_files(apps: u32) -> Result<()> {
    let files = u64::from(apps) + SPARE_FILES;
    let limit = rlimit::increase_nofile_limit(files)?;
    ensure!(limit >= files, "this needs {files} open files, and the limit is {limit}; raise `ulimit -Hn`");
    Ok(())
}

async fn measure(gateway: &NodeProcess, crowd: Crowd) -> Result<Outcome> {
    let mut attaching = JoinSet::new();
    for _ in 0..crowd.apps {
        attaching.spawn(Resident::attach_by(
            crowd.has_channels,
            Identity::new(fresh_secret()?, GATEWAY),
            gateway,
        ));
    }
    let residents: Vec<_> = attaching.join_all().await.into_iter().collect::<Result<_>>()?;
    let connections = gateway.report()?.app_connections;
    ensure!(connections == u64::from(crowd.apps), "the gateway counts {connections} connections");

    let mut cards = Vec::from_iter(residents.iter().map(Resident::card));
    cards.rotate_left(1);
    let (zero, mut talking) = (Instant::now() + LEAD, JoinSet::new());
    let (finished, mut accounts) = mpsc::unbounded_channel();
    for (place, (resident, next)) in (0..).zip(residents.into_iter().zip(cards)) {
        talking.spawn(Seat { crowd, zero, place, next }.talk(resident, finished.clone()));
    }
    let (mut accept_waits, mut last_accepted) = (Vec::new(), zero);
    for _ in 0..crowd.apps {
        let account = tokio::select! {
            Some(account) = accounts.recv() => account,
            Some(failed) = talking.join_next() => match failed?.context("in an app")? {},
        };
        for (due, at) in account {
            accept_waits.push(at - due);
            last_accepted = last_accepted.max(at);
        }
    }
    let settling = zero.elapsed();
    accept_waits.sort_unstable();
    Ok(Outcome { accept_waits, accepting: last_accepted - zero, settling, usage: gateway.usage() })
}

/// When each of an app's messages was due, and when it was saved.
type Account = Vec<(Instant, Instant)>;

/// One app's part in the timetable.
struct Seat {
    crowd: Crowd,
    zero: Instant,
    place: u32,
    next: Card,
}

impl Seat {
    fn due(&self, round: u64) -> Instant {
        let number = round * u64::from(self.crowd.apps) + u64::from(self.place);
        self.zero + Duration::from_secs(number) / self.crowd.messages_per_s
    }

    /// Gives its account once all its messages have their receipts, and all of the previous app's are
    /// shown. It goes on even then, as it may still owe receipts.
    async fn talk(self, mut resident: Resident, finished: UnboundedSender<Account>) -> Result<Infallible> {
        let (rounds, previous) =
            (u64::from(self.crowd.rounds), (self.place + self.crowd.apps - 1) % self.crowd.apps);
        let (mut sent, mut delivered, mut accepted) = (0, 0, Vec::new());
        let mut unshown = BTreeSet::from_iter(1..=rounds);
        let mut finished = Some(finished);
        resident.reading_delay = READING_DELAY + 2 * Duration::from_millis(self.crowd.least_sync_ms.into());
        loop {
            if let Some(finished) = finished.take_if(|_| delivered == rounds && unshown.is_empty()) {
                let _ = finished.send(std::mem::take(&mut accepted));
            }
            let until = if sent < rounds { self.due(sent) } else { Instant::now() + PATIENCE };
            match resident.next_event(until).await? {
                Some(Event::Accepted { id, .. }) => accepted.push((self.due(id.0), Instant::now())),
                Some(Event::Delivered { .. }) => delivered += 1,
                Some(Event::Shown { pos, body, .. }) => {
                    ensure!(unshown.remove(&pos), "a message was shown twice, or in the wrong place");
                    ensure!(body.unpack()? == text(previous, pos).as_bytes(), "a message was altered");
                }
                Some(event @ (Event::Refused { .. } | Event::Expired { .. })) => {
                    bail!("an app heard {event:?}")
                }
                Some(_) => {}
                None if sent == rounds => ensure!(finished.is_none(), "a message or its receipt never came"),
                None => {
                    sent += 1;
                    resident.write(self.next, Class::Normal, text(self.place, sent).as_bytes())?;
                }
            }
        }
    }
}

fn text(place: u32, pos: u64) -> String {
    format!("We are fine, in cot {place} at the shelter. This is message {pos}.")
}
