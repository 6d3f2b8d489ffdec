//! A connection to each neighbour for releases. The end that dials the link dials this too, whether or not the link comes up.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use harbor_region::NodeId;
use harbor_release::Shelf;
use harbor_release::exchange::{self, Party, Unstored};
use tokio::net::TcpStream;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::names::Names;
use crate::problems::{Concern, Problems};
use crate::setup::Setup;

/// On most links, and on one that is paid for by the byte.
const DIAL_EVERY: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(60)];
const DIAL_PATIENCE: Duration = Duration::from_secs(8);
/// After a full disk has ended a call.
const UNSTORED_PAUSE: Duration = Duration::from_secs(300);
/// A neighbour repeats its standing each minute.
const HEARSAY_LIFE: Duration = Duration::from_secs(180);

/// What the calls and the staging tell each other.
#[derive(Clone, Default)]
pub(super) struct Hearsay(Arc<Mutex<Heard>>);

#[derive(Default)]
struct Heard {
    went_back: u16,
    fallen: BTreeMap<NodeId, Instant>,
}

impl Hearsay {
    fn lock(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// See [`Party::went_back`].
    pub fn set_went_back(&self, number: u16) {
        self.lock().went_back = number;
    }

    /// The neighbours that have lately said so.
    pub fn fallen(&self) -> Vec<NodeId> {
        let fallen = &mut self.lock().fallen;
        fallen.retain(|_, at| at.elapsed() < HEARSAY_LIFE);
        fallen.keys().copied().collect()
    }
}

#[derive(Clone)]
struct Caller {
    me: NodeId,
    gossip: [u8; 32],
    shelf: Arc<Shelf>,
    hearsay: Hearsay,
    unstored: Arc<Concern>,
}

impl Caller {
    /// Says whether this node's own disk has ended it.
    async fn talk(&self, stream: TcpStream, bytes_per_s: Option<u32>) -> bool {
        let _ = stream.set_nodelay(true);
        let party =
            || Party { node: Some(self.me.number()), went_back: self.hearsay.lock().went_back, bytes_per_s };
        let outcome = exchange::run(stream, &self.gossip, &self.shelf, party, |held, theirs| {
            if let Some(node) = theirs.party.node.map(NodeId::numbered) {
                let fallen = &mut self.hearsay.lock().fallen;
                _ = if theirs.party.went_back > 0 {
                    fallen.insert(node, Instant::now())
                } else {
                    fallen.remove(&node)
                };
            }
            if held.number() >= theirs.release {
                self.unstored.clear();
            }
            false
        })
        .await;
        let unstored = outcome.err().filter(|error| error.is::<Unstored>());
        unstored.inspect(|error| self.unstored.raise(format_args!("{error:#}"))).is_some()
    }
}

/// The addresses of one link, its rate, and whether it is metered.
type Line = (Vec<String>, u64, bool);

pub(super) struct Calls {
    caller: Caller,
    names: Names,
    tasks: JoinSet<()>,
    dialling: BTreeMap<Line, AbortHandle>,
}

impl Calls {
    pub fn new(setup: &Setup, shelf: Arc<Shelf>, names: Names, problems: Problems) -> Self {
        let (gossip, unstored) = (*setup.keys.gossip(), problems.concern("release_files", "releases").into());
        let caller = Caller { me: setup.id, gossip, shelf, hearsay: Hearsay::default(), unstored };
        Self { caller, names, tasks: JoinSet::new(), dialling: BTreeMap::new() }
    }

    pub fn hearsay(&self) -> Hearsay {
        self.caller.hearsay.clone()
    }

    pub fn answer(&mut self, stream: TcpStream) {
        while self.tasks.try_join_next().is_some() {}
        let caller = self.caller.clone();
        self.tasks.spawn(async move { _ = caller.talk(stream, None).await });
    }

    /// Another county has its own releases, and a foreign relay speaks only bundles.
    pub fn take_up(&mut self, setup: &Setup) {
        let is_ours = |link| setup.peer(link).is_some_and(|peer| setup.plan.key(peer).is_some());
        let dialled = setup.dial.iter().filter(|&(link, _)| is_ours(*link) && !setup.foreign.contains(link));
        let mut old = std::mem::take(&mut self.dialling);
        for (link, addresses) in dialled {
            let (link, mut addresses) = (&setup.plan.region.links[link.index()], addresses.clone());
            addresses.sort();
            let line = (addresses, link.rate_bps, link.is_metered());
            let (caller, names) = (self.caller.clone(), self.names.clone());
            self.dialling.entry(line).or_insert_with_key(|line| {
                old.remove(line)
                    .unwrap_or_else(|| self.tasks.spawn(keep_calling(caller, names, line.clone())))
            });
        }
        old.into_values().for_each(|task| task.abort());
    }
}

async fn keep_calling(caller: Caller, names: Names, (addresses, rate_bps, is_metered): Line) {
    // Half of the link is left to mail.
    let bytes_per_s = Some((rate_bps / 16).try_into().unwrap_or(u32::MAX));
    let mut pause = DIAL_EVERY[0];
    for address in addresses.iter().cycle() {
        let began = Instant::now();
        if let Ok(Ok(stream)) = timeout(DIAL_PATIENCE, names.connect(address)).await
            && caller.talk(stream, bytes_per_s).await
        {
            sleep(UNSTORED_PAUSE).await;
        }
        // A call that had lasted has most likely been ended by a restart.
        pause = if began.elapsed() > DIAL_EVERY[1] { DIAL_EVERY[0] } else { pause };
        sleep(pause).await;
        pause = (2 * pause).min(DIAL_EVERY[usize::from(is_metered)]);
    }
}
