//! A full shelter floods its gateway with texts. That is then killed, and all of its apps come back at once.
//!
//! Each app writes to someone who is away, as fast as its texts are saved. Some write an emergency in the flood, and another
//! while the gateway is down. The apps dial as real ones do, so they give up on a gateway that is slow to answer, and try again.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use harbor_applink::AppEnd;
use harbor_bundle::Class;
use harbor_client::{Body, Card, Client, Draft, Event, Identity, MemoryStorage, MessageId};
use harbor_region::{NodeId, Plan};
use harbor_run::Usage;
use harbor_socket::{AppConnection, Connection};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::resident::now;
use crate::rig::fresh_secret;
use crate::{PATIENCE, Rig};

const GATEWAY: NodeId = NodeId(0);
const MIRROR: NodeId = NodeId(1);
/// As in the app: how long a try has, and the least and the longest pause before the next.
const TRY_TIMEOUT: Duration = Duration::from_secs(5);
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(5)];
const APPS_TO_A_CALLER: u32 = 50;

#[derive(Clone, Copy)]
pub struct Shelter {
    pub apps: u32,
    /// How many texts each has left at the gateway.
    pub texts: u32,
    pub least_sync_ms: u16,
}

/// What the flood took, or the restart. Each time runs from its start.
#[derive(Default)]
pub struct Phase {
    /// Until every app had attached.
    pub attaching: Duration,
    /// Until every app had heard that each of its messages is on two machines.
    pub serving: Duration,
    /// How long each emergency took to be saved, shortest first. In the flood that is from its writing.
    pub calls: Vec<Duration>,
    /// The messages that were first said to be on one machine.
    pub thin: u64,
    pub lost_links: u32,
    /// Of the gateway, since its start.
    pub usage: Option<Usage>,
}

impl Phase {
    /// By nearest rank, for a `percent` from 1 to 100.
    pub fn call(&self, percent: usize) -> Duration {
        self.calls
            .get((self.calls.len() * percent).div_ceil(100).saturating_sub(1))
            .copied()
            .unwrap_or_default()
    }
}

enum News {
    Attached,
    /// With when it was written.
    Called(Instant),
    /// With how many of its messages were first said to be on one machine.
    Served(u64),
    Lost,
    /// For the gateway to start.
    Waiting,
}

/// `program` is the `harbor` command. The stores go in a temporary folder in `folder`.
pub fn run(program: &Path, folder: &Path, shelter: Shelter) -> Result<[Phase; 2]> {
    crate::apps::claim_files(shelter.apps)?;
    let mut rig = Rig::new(program, folder, &["gateway", "mirror"], &[["gateway", "mirror"]])?;
    rig.least_sync_ms = shelter.least_sync_ms;
    // A real caller's phone doesn't wait for a processor behind thousands of others.
    let callers = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    tokio::runtime::Runtime::new()?.block_on(measure(&rig, shelter, callers.handle()))
}

async fn measure(rig: &Rig, shelter: Shelter, callers: &tokio::runtime::Handle) -> Result<[Phase; 2]> {
    let mirror = rig.start(MIRROR, |_| {})?;
    let dial = [("gateway-mirror".to_owned(), mirror.listen.links.to_string())];
    let gateway = rig.start(GATEWAY, |config| config.dial = dial.clone().into())?;
    gateway.await_reach(2).await?;
    let (news, mut heard) = mpsc::unbounded_channel();
    let door = watch::Sender::new(Some(gateway.listen.apps));
    let (mut apps, has_begun) = (JoinSet::new(), watch::Sender::new(false));
    for place in 0..shelter.apps {
        let app = App {
            client: Client::open(
                Identity::new(fresh_secret()?, GATEWAY),
                MemoryStorage::default(),
                fresh_secret()?,
                now(),
            )?,
            to: Identity::new(fresh_secret()?, GATEWAY).card(),
            place,
            texts: shelter.texts.into(),
            written: 0,
            calls: Vec::new(),
            unsaid: BTreeSet::new(),
            copied: BTreeSet::new(),
            thin: 0,
            is_attached: false,
            has_begun: has_begun.subscribe(),
            news: news.clone(),
        };
        let life = app.live(rig.plan.clone(), door.subscribe());
        match place.is_multiple_of(APPS_TO_A_CALLER) {
            true => apps.spawn_on(life, callers),
            false => apps.spawn(life),
        };
    }
    let mut attached = BTreeSet::new();
    while attached.len() < shelter.apps as usize {
        let (place, news, _) = timeout(PATIENCE, heard.recv()).await?.context("the apps have stopped")?;
        attached.extend(matches!(news, News::Attached).then_some(place));
    }
    has_begun.send_replace(true);
    let flood =
        await_service(shelter, Instant::now(), &mut apps, &mut heard).await.context("in the flood")?;
    let flood = Phase { usage: gateway.usage(), ..flood };
    door.send_replace(None);
    drop(gateway);
    let mut unaware = shelter.apps;
    while unaware > 0 {
        let (_, news, _) = timeout(PATIENCE, heard.recv()).await?.context("the apps have stopped")?;
        unaware -= u32::from(matches!(news, News::Waiting));
    }
    let began = Instant::now();
    let gateway = rig.start(GATEWAY, |config| config.dial = dial.into())?;
    door.send_replace(Some(gateway.listen.apps));
    let outcome = await_service(shelter, began, &mut apps, &mut heard).await.context("after the restart")?;
    Ok([flood, Phase { usage: gateway.usage(), ..outcome }])
}

async fn await_service(
    shelter: Shelter,
    began: Instant,
    apps: &mut JoinSet<Result<Infallible>>,
    heard: &mut UnboundedReceiver<(u32, News, Instant)>,
) -> Result<Phase> {
    let (mut outcome, mut served, mut attached) = (Phase::default(), BTreeSet::new(), BTreeSet::new());
    let mut progressed = began;
    while served.len() < shelter.apps as usize {
        let (place, news, at) = tokio::select! {
            Some(news) = heard.recv() => news,
            Some(failed) = apps.join_next() => match failed?.context("in an app")? {},
            () = tokio::time::sleep_until((progressed + 5 * PATIENCE).into()) => bail!("only {} apps were served", served.len()),
        };
        match news {
            News::Attached if attached.insert(place) => (outcome.attaching, progressed) = (at - began, at),
            News::Served(thin) if served.insert(place) => {
                (outcome.serving, outcome.thin, progressed) = (at - began, outcome.thin + thin, at)
            }
            News::Called(written) => outcome.calls.push(at - written.max(began)),
            News::Lost => outcome.lost_links += 1,
            News::Attached | News::Served(_) | News::Waiting => {}
        }
    }
    outcome.calls.sort_unstable();
    Ok(outcome)
}

struct App {
    client: Client,
    to: Card,
    place: u32,
    texts: u64,
    /// Texts are numbered from 0, and emergencies follow the last. With each of those is when it was written.
    written: u64,
    calls: Vec<Instant>,
    /// The new messages that have yet to be counted, and all that are said to be on two machines on this attachment.
    unsaid: BTreeSet<MessageId>,
    copied: BTreeSet<MessageId>,
    thin: u64,
    is_attached: bool,
    has_begun: watch::Receiver<bool>,
    news: UnboundedSender<(u32, News, Instant)>,
}

impl App {
    /// `door` has the gateway's address while it runs.
    async fn live(
        mut self,
        plan: Arc<Plan>,
        mut door: watch::Receiver<Option<SocketAddr>>,
    ) -> Result<Infallible> {
        let mut pause = PAUSES[0];
        loop {
            let Some(address) = door.borrow_and_update().map(|address| address.to_string()) else {
                if self.place.is_multiple_of(APPS_TO_A_CALLER) {
                    self.write(Class::Emergency)?;
                }
                self.tell(News::Waiting);
                door.changed().await?;
                continue;
            };
            let opening = harbor_socket::open(&address);
            if let Ok(Ok(socket)) = timeout(TRY_TIMEOUT, opening).await {
                self.talk(Connection::new(
                    AppEnd::dial(harbor_bundle::Instant::ZERO, fresh_secret()?, plan.clone()),
                    socket,
                ))
                .await?;
                self.client.handle_link_closed();
                self.copied.clear();
                if std::mem::take(&mut self.is_attached) {
                    self.tell(News::Lost);
                    pause = PAUSES[0];
                }
            }
            sleep(pause).await;
            pause = PAUSES[1].min(2 * pause);
        }
    }

    /// Returns when the link is lost.
    async fn talk(&mut self, mut link: AppConnection) -> Result<()> {
        link.link.has_emergency = self.client.has_unsaved_emergency();
        if link.next().await.is_err() {
            return Ok(());
        }
        self.client.handle_link_opened();
        loop {
            self.client.drive(now())?;
            if let Some(event) = self.client.poll_event() {
                self.note(event)?;
                continue;
            }
            std::iter::from_fn(|| self.client.poll_packet())
                .for_each(|packet| link.link.send(&packet.into()));
            let wait = self.client.deadline().map_or(PATIENCE, |deadline| deadline - now());
            tokio::select! {
                heard = link.next() => {
                    let Ok(heard) = heard else { return Ok(()) };
                    heard.into_packet().map(|packet| self.client.handle_packet(now(), packet.body)).transpose()?;
                }
                _ = self.has_begun.changed(), if self.written == 0 => self.write(Class::Normal)?,
                () = sleep(wait) => {}
            }
        }
    }

    fn note(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Attached { .. } => {
                self.is_attached = true;
                self.tell(News::Attached);
            }
            Event::Accepted { id, .. } if let Some(call) = id.0.checked_sub(self.texts) => {
                self.tell(News::Called(self.calls[call as usize]))
            }
            Event::Accepted { id, .. } => {
                let (caller, rest) = (self.place / APPS_TO_A_CALLER, self.place % APPS_TO_A_CALLER);
                if rest == 0 && u64::from(caller) % self.texts == id.0 {
                    self.write(Class::Emergency)?;
                }
                (self.written < self.texts).then(|| self.write(Class::Normal)).transpose()?;
            }
            Event::Counted { id, machines } => {
                self.thin += u64::from(self.unsaid.remove(&id) && machines < 2);
                self.copied.extend((machines >= 2).then_some(id));
                if self.copied.len() as u64 == self.texts + self.calls.len() as u64 {
                    let thin = std::mem::take(&mut self.thin);
                    self.tell(News::Served(thin));
                }
            }
            Event::Refused { .. } | Event::Expired { .. } => bail!("an app heard {event:?}"),
            _ => {}
        }
        Ok(())
    }

    fn write(&mut self, class: Class) -> Result<()> {
        let id = MessageId(if class == Class::Emergency {
            self.texts + self.calls.len() as u64
        } else {
            self.written
        });
        match class {
            Class::Emergency => self.calls.push(Instant::now()),
            _ => self.written += 1,
        }
        self.unsaid.insert(id);
        let text = format!("We are in cot {} at the school. This is message {}.", self.place, id.0);
        let body = Body::pack(class, text.as_bytes());
        Ok(self.client.send(now(), Draft { id, to: self.to, body, lifetime: Draft::DEFAULT_LIFETIME })?)
    }

    fn tell(&self, news: News) {
        let _ = self.news.send((self.place, news, Instant::now()));
    }
}
