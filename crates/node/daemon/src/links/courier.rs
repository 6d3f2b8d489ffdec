//! Carries plans over a link that won't come up, as its ends' plans may be why: one of them was off while a key was
//! replaced, or the link was renamed, added or moved.
//!
//! The end that dials, or one that has moved or is yet to be dialled, opens connections of its own to the other's port for links. They speak as `harbor watch` does, under
//! the key that all nodes share. A plan proves itself, so neither end need trust the other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use harbor_region::delta::LARGEST_SPREAD_PLAN_BYTES;
use harbor_region::{LinkId, NodeKeys};
use harbor_stack::Input;
use harbor_status::overview::{self, Overview};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::Remote;
use crate::event::Event;
use crate::names::Names;
use crate::setup::Setup;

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
/// With room for the tags.
const LARGEST_ANSWER_BYTES: usize = LARGEST_SPREAD_PLAN_BYTES + (64 << 10);

#[derive(Clone)]
pub(crate) struct Courier {
    remote: Remote,
    keys: NodeKeys,
    names: Names,
    visits: Arc<Semaphore>,
}

/// The serials at this end and the other when a plan last crossed, and when that was.
type Carried = Option<([u64; 2], Instant)>;

/// Waits for the first byte of a connection that was accepted.
pub(crate) async fn is_visit(stream: &TcpStream) -> bool {
    let mut first = [0];
    overview::is_asking(stream).await || stream.peek(&mut first).await.is_ok_and(|_| first == [ASK_ME])
}

impl Courier {
    pub fn new(remote: Remote, keys: NodeKeys, names: Names) -> Self {
        Self { remote, keys, names, visits: Arc::new(Semaphore::new(VISITS_AT_ONCE)) }
    }

    /// For a connection that [`is_visit`]. If it fails, the neighbour comes again.
    pub async fn receive(&self, mut stream: TcpStream) -> anyhow::Result<()> {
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
                let asked = self.ask(self.connect(address).await?, u64::MAX, 1 << 10).await?;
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

    async fn ask(&self, stream: TcpStream, serial: u64, most_bytes: usize) -> anyhow::Result<Overview> {
        Ok(overview::ask(stream, &self.keys, (serial, &Default::default()), most_bytes).await?.overview)
    }

    async fn give(&self, stream: TcpStream) -> anyhow::Result<()> {
        let plan = async {
            let Setup { plan, keepsake, .. } = self.remote.ask(Event::Setup).await?;
            Ok((
                Overview {
                    plan_serial: plan.serial,
                    held_serial: None,
                    borders: Vec::new(),
                    signed_plan: Some(keepsake.signed),
                    heard: Vec::new(),
                },
                plan,
            ))
        };
        overview::answer(stream, &self.keys, plan).await
    }

    async fn take(&self, stream: TcpStream) -> anyhow::Result<()> {
        let newest = self.remote.report().await?.node.bulletins.newest_plan.unwrap_or(0);
        let answer = self.ask(stream, newest, LARGEST_ANSWER_BYTES).await?;
        let signed = answer.signed_plan.context("it has no newer plan")?;
        self.remote
            .0
            .send(Event::Input(Input::OfferedPlan(signed)))
            .await
            .ok()
            .context("the node has stopped")
    }
}
