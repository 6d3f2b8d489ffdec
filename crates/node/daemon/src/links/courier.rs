//! Carries plans over a link that won't come up, as its ends' plans may be why: one of them was off while a key was
//! replaced, or the link was renamed, added or moved.
//!
//! The end that dials, or one that has moved or is yet to be dialled, opens connections of its own to the other's port for links. They speak as `harbor watch` does, under
//! the key that all nodes share. A plan proves itself, so neither end need trust the other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::future::join_all;
use harbor_region::delta::LARGEST_SPREAD_PLAN_BYTES;
use harbor_region::{LinkId, NodeKeys, Plan};
use harbor_stack::Input;
use harbor_status::overview::{self, Overview};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::Remote;
use crate::data::spare;
use crate::event::Event;
use crate::names::Names;
use crate::problems::Problems;
use crate::setup::Setup;
use crate::updates::{self, Updates};

/// The first byte from a neighbour that has a plan to give, and wants to be asked. No TCPCL or question begins with it.
const ASK_ME: u8 = 1;
/// A link that is only starting is up by then.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_secs(15);
/// To connect, or for a turn.
const PATIENCE: Duration = Duration::from_secs(8);
/// A plan that was carried and changed nothing has been refused, or lost in a crash.
const REPEAT_AFTER: Duration = Duration::from_secs(600);
/// Anyone may connect, and each may bring a plan's worth of bytes.
const VISITS_AT_ONCE: usize = 2;
/// A start waits so long for a neighbour's serial, and then for its plan. Emergencies wait too, and a plan that needs longer
/// comes like any other.
const START_PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(20)];
const SHORT_ANSWER_BYTES: usize = 1 << 10;
/// With room for the tags.
const LARGEST_ANSWER_BYTES: usize = LARGEST_SPREAD_PLAN_BYTES + (64 << 10);

#[derive(Clone)]
pub(crate) struct Courier {
    remote: Remote,
    keys: NodeKeys,
    names: Names,
    updates: Updates,
    visits: Arc<Semaphore>,
}

/// The serials at this end and the other when a plan last crossed, and when that was.
type Carried = Option<([u64; 2], Instant)>;

/// Waits for the first byte of a connection that was accepted.
pub(crate) async fn is_visit(stream: &TcpStream) -> bool {
    let mut first = [0];
    overview::is_asking(stream).await
        || updates::is_calling(stream).await
        || stream.peek(&mut first).await.is_ok_and(|_| first == [ASK_ME])
}

/// Any later plans that the neighbours run. A node can't tell that its disks are old, so each start asks before it
/// trusts anyone. It blocks, and needs nothing of the caller's runtime.
pub(crate) fn ask_neighbours(setup: &Setup) -> Vec<Bytes> {
    let names = Names::open(spare::addresses(&setup.config.data), Problems::default());
    let question = async |address: &str, serial, most_bytes| {
        ask(names.connect(address).await.ok()?, &setup.keys, serial, most_bytes).await.ok()
    };
    let fetch = async |address: &String| {
        let theirs =
            timeout(START_PATIENCE[0], question(address, u64::MAX, SHORT_ANSWER_BYTES)).await.ok()??;
        (theirs.plan_serial > setup.plan.serial).then_some(())?;
        timeout(START_PATIENCE[1], question(address, setup.plan.serial, LARGEST_ANSWER_BYTES))
            .await
            .ok()??
            .signed_plan
    };
    let ask_all = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?;
        let plans = runtime.block_on(join_all(setup.neighbours_addresses().into_iter().map(&fetch)));
        // A name's look-up may never end.
        runtime.shutdown_background();
        Some(plans)
    };
    let plans = std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, ask_all).ok()?.join().ok()?
    });
    plans.into_iter().flatten().flatten().collect()
}

async fn ask(stream: TcpStream, keys: &NodeKeys, serial: u64, most_bytes: usize) -> anyhow::Result<Overview> {
    Ok(overview::ask(stream, keys, (serial, &Default::default()), most_bytes).await?.overview)
}

/// For a command that holds the gossip key: the plan that the node with this port for links runs, if that is later than `serial`.
pub async fn fetch_plan(address: &str, keys: &NodeKeys, serial: u64) -> anyhow::Result<Option<Bytes>> {
    let stream = timeout(PATIENCE, TcpStream::connect(address)).await.context("no answer")??;
    Ok(ask(stream, keys, serial, LARGEST_ANSWER_BYTES).await?.signed_plan)
}

/// The reverse. The node says nothing of whether it takes the plan.
pub async fn offer_plan(
    address: &str,
    keys: &NodeKeys,
    signed: Bytes,
    plan: Arc<Plan>,
) -> anyhow::Result<()> {
    let mut stream = timeout(PATIENCE, TcpStream::connect(address)).await.context("no answer")??;
    stream.write_u8(ASK_ME).await?;
    overview::answer(stream, keys, async { Ok(only_plan(signed, plan)) }).await
}

fn only_plan(signed: Bytes, plan: Arc<Plan>) -> (Overview, Arc<Plan>) {
    let (borders, heard) = Default::default();
    (
        Overview { plan_serial: plan.serial, held_serial: None, borders, signed_plan: Some(signed), heard },
        plan,
    )
}

impl Courier {
    pub fn new(remote: Remote, keys: NodeKeys, names: Names, updates: Updates) -> Self {
        Self { remote, keys, names, updates, visits: Arc::new(Semaphore::new(VISITS_AT_ONCE)) }
    }

    /// For a connection that [`is_visit`]. If it fails, the neighbour comes again.
    pub async fn receive(&self, mut stream: TcpStream) -> anyhow::Result<()> {
        if updates::is_calling(&stream).await {
            return self.updates.answer(stream).await;
        }
        let _turn = timeout(PATIENCE, self.visits.acquire()).await??;
        if overview::is_asking(&stream).await {
            return self.give(stream).await;
        }
        stream.read_u8().await?;
        self.take(stream).await
    }

    pub async fn make_rounds(self) -> anyhow::Result<()> {
        let mut carried = BTreeMap::<LinkId, Carried>::new();
        sleep(FIRST_PAUSE).await;
        loop {
            let setup = self.remote.ask(Event::Setup).await?;
            let mut known = BTreeMap::from_iter(setup.dial.iter().chain(&setup.left_behind));
            known.retain(|&&link, _| setup.peer(link).is_none_or(|peer| !setup.plan.region.is_guest(peer)));
            if !known.is_empty() {
                let status = self.remote.report().await?.node;
                let newest = status.bulletins.newest_plan.unwrap_or(setup.plan.serial);
                let is_down = |link: &LinkId| {
                    let name = &setup.plan.region.links[link.index()].name;
                    !setup.foreign.contains(link) && status.links.iter().any(|it| it.name == *name && !it.up)
                };
                known.keys().for_each(|&&link| _ = carried.entry(link).or_default());
                let down = carried.iter_mut().filter(|(link, _)| known.contains_key(link) && is_down(link));
                join_all(
                    down.map(|(&link, carried)| self.call_on(&setup, (link, known[&link]), newest, carried)),
                )
                .await;
            }
            drop(setup);
            sleep(PAUSE).await;
        }
    }

    /// `newest` is the latest plan that this node holds, which it may not run.
    async fn call_on(
        &self,
        setup: &Setup,
        (link, addresses): (LinkId, &[String]),
        newest: u64,
        carried: &mut Carried,
    ) {
        // A revoked neighbour may have been reinstated by a plan that this node has missed. It is given nothing.
        let is_trusted = setup.peer(link).is_some_and(|peer| setup.plan.key(peer).is_some());
        for address in addresses {
            let visit = async {
                let asked =
                    ask(self.connect(address).await?, &self.keys, u64::MAX, SHORT_ANSWER_BYTES).await?;
                let serials = [newest, asked.plan_serial];
                if carried.is_some_and(|(last, at)| last == serials && at.elapsed() < REPEAT_AFTER) {
                    return Ok(());
                } else if asked.plan_serial > newest {
                    self.take(self.connect(address).await?).await?;
                } else if asked.plan_serial < setup.plan.serial && is_trusted {
                    let mut stream = self.connect(address).await?;
                    stream.write_u8(ASK_ME).await?;
                    self.give(stream).await?;
                }
                *carried = Some((serials, Instant::now()));
                anyhow::Ok(())
            };
            if let Err(error) = visit.await {
                tracing::debug!(address, %error, "no plan was exchanged");
            }
        }
    }

    async fn connect(&self, address: &str) -> anyhow::Result<TcpStream> {
        Ok(timeout(PATIENCE, self.names.connect(address)).await??)
    }

    async fn give(&self, stream: TcpStream) -> anyhow::Result<()> {
        let plan = async {
            let Setup { plan, keepsake, .. } = self.remote.ask(Event::Setup).await?;
            Ok(only_plan(keepsake.signed, plan))
        };
        overview::answer(stream, &self.keys, plan).await
    }

    async fn take(&self, stream: TcpStream) -> anyhow::Result<()> {
        let newest = self.remote.report().await?.node.bulletins.newest_plan.unwrap_or(0);
        let answer = ask(stream, &self.keys, newest, LARGEST_ANSWER_BYTES).await?;
        let signed = answer.signed_plan.context("it has no newer plan")?;
        self.remote
            .0
            .send(Event::Input(Input::OfferedPlan(signed)))
            .await
            .ok()
            .context("the node has stopped")
    }
}
