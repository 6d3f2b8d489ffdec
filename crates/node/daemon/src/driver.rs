//! The loop that owns the node: a batch of inputs, one `drive`, and then all of the outputs.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use harbor_bundle::Instant;
use harbor_driver::Acquaintance;
use harbor_modem::{ModemEvent, Spec};
use harbor_region::ChannelId;
use harbor_stack::{Adoption, Input, LinkStatus, Output, Stack};
use harbor_status::overview::Overview;
use harbor_status::{ModemReport, Report};
use tokio::sync::{Notify, mpsc, oneshot};

use crate::clock::{PlanClock, Uptime, is_open};
use crate::config::Listen;
use crate::data::remnants::RemnantsFile;
use crate::data::second::Second;
use crate::data::second_alerts::SecondAlerts;
use crate::data::{DataFolder, orphans, spare};
use crate::event::{Event, Events, QUEUED_EVENTS};
use crate::imports::Imports;
use crate::links::{Courier, Links};
use crate::listener::Listener;
use crate::local::LocalSocket;
use crate::logbook::Logbook;
use crate::modem::ModemHandle;
use crate::names::Names;
use crate::problems::{Concern, Problems};
use crate::setup::{Setup, Worked};
use crate::updates::Updates;
use crate::{apps, http, links, rounds, stick};

/// The longest that one batch keeps taking inputs, while the node keeps up. Modems wait meanwhile, and their slots are 10 ms.
const BATCH_TIME: Duration = Duration::from_millis(1);

/// The runtime that a daemon is meant for: one thread, and a few more only while they block.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    // Sockets are polled after this many tasks have run, so that busy ones can't hide a modem.
    const EVENT_INTERVAL: u32 = 16;
    // A sync, a reload, and writes of small files.
    const BLOCKING_THREADS: usize = 16;
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .event_interval(EVENT_INTERVAL)
        .max_blocking_threads(BLOCKING_THREADS)
        .build()
}

pub struct Daemon {
    node: Stack<DataFolder>,
    setup: Setup,
    /// What the setup lacks.
    gaps: Vec<Concern>,
    adopting: Arc<Concern>,
    copying: Arc<Concern>,
    /// For links, apps and status.
    listeners: [Listener; 3],
    folder_replaced: Arc<Notify>,
    uptime: Uptime,
    plan_clock: PlanClock,
    links: Links,
    updates: Updates,
    worked: Worked,
    remnants: RemnantsFile,
    radio_remnants: RemnantsFile,
    second: Second,
    second_alerts: SecondAlerts,
    logbook: Logbook,
    problems: Problems,
    door: Arc<apps::Door>,
    modems: BTreeMap<ChannelId, ModemHandle>,
    attached: BTreeSet<ChannelId>,
    /// For the file carrier's answer to the input that it has.
    file_reply: Option<oneshot::Sender<harbor_file::Output>>,
    least_sync_time: Duration,
    events: (Events, mpsc::Receiver<Event>),
    /// From modems and finished syncs, which never queue behind links and apps.
    prompt: (mpsc::Sender<Input>, mpsc::Receiver<Input>),
}

/// Asks things of a running [`Daemon`].
#[derive(Clone)]
pub struct Remote(pub(crate) Events);

impl Remote {
    pub async fn report(&self) -> anyhow::Result<Report> {
        self.ask(Event::Report).await
    }

    /// Reads the configuration and the signed plan again. If that fails, nothing changes.
    pub async fn reload(&self) -> anyhow::Result<()> {
        let held = self.ask(Event::HeldPlans).await?;
        self.change_setup(move |setup| setup.reload(&held)).await
    }

    async fn change_setup(
        &self,
        change: impl FnOnce(&Setup) -> anyhow::Result<Setup> + Send + 'static,
    ) -> anyhow::Result<()> {
        let current = self.ask(Event::Setup).await?;
        let new = tokio::task::spawn_blocking(move || change(&current)).await??;
        self.ask(|done| Event::Reloaded(Box::new(new), done)).await
    }

    pub(crate) async fn ask<T>(
        &self,
        question: impl FnOnce(oneshot::Sender<T>) -> Event,
    ) -> anyhow::Result<T> {
        let (reply, answer) = oneshot::channel();
        let _ = self.0.send(question(reply)).await;
        answer.await.context("the node has stopped")
    }
}

impl Daemon {
    /// Opens the store and starts listening. Call it inside a tokio runtime.
    ///
    /// It fails only without a configuration, a key and a plan, or if the node is already running.
    pub fn open(config: &Path) -> anyhow::Result<Self> {
        harbor_system::map_large_blocks_apart();
        Self::open_on(Setup::load(config)?)
    }

    fn open_on(setup: Setup) -> anyhow::Result<Self> {
        let mut seed = [0; 32];
        getrandom::fill(&mut seed)?;
        let config = harbor_stack::Config {
            plan: setup.plan.clone(),
            atlas: setup.atlas.clone(),
            id: setup.id,
            keys: setup.keys.clone(),
            seed,
            foreign_links: setup.foreign.clone(),
        };
        let uptime = Uptime::start();
        let (problems, folder_replaced, data) = (Problems::default(), Arc::default(), &setup.config.data);
        let open = |folder| Stack::open(config.clone(), folder, uptime.now());
        let mut node = DataFolder::open(&setup.config, &problems, &folder_replaced, open)?;
        if let Some(other) = setup.in_view_of(&node.held_plans())? {
            drop(node);
            return Self::open_on(other);
        }
        let later = setup.catch_up([node.held_plans(), links::ask_neighbours(&setup)].concat());
        let (remnants, held) = RemnantsFile::open(spare::remnants(data));
        node.restore_remnants(uptime.now(), &held);
        let (radio_remnants, held) = RemnantsFile::open(spare::radio_remnants(data));
        node.restore_radio_remnants(uptime.now(), &held);

        let events = mpsc::channel(QUEUED_EVENTS);
        let (wanted, remote) = (setup.config.listen, Remote(events.0.clone()));
        let door = apps::Door::new(&setup, events.0.clone())?;
        let (to_links, to_apps, to_status) = (events.0.clone(), door.clone(), remote.clone());
        let channels = problems.concern("listener", "phones");
        let listeners = [
            Listener::spawn(&problems, "links", wanted.links, |socket| links::serve(socket, to_links)),
            Listener::spawn(&problems, "apps", wanted.apps, |socket| apps::serve(socket, to_apps, channels)),
            Listener::spawn(&problems, "status", wanted.status, |socket| http::serve(socket, to_status)),
        ];
        tokio::spawn(stick::serve(
            LocalSocket::of(&setup.config),
            problems.concern("listener", "files"),
            Imports::open(data),
            remote,
        ));
        tokio::spawn(orphans::take_in(Remote(events.0.clone()), setup.config.clone()));
        let names = Names::open(spare::addresses(data), problems.clone());
        let updates = Updates::spawn(&setup, Remote(events.0.clone()), names.clone(), problems.clone());
        tokio::spawn(rounds::make(Remote(events.0.clone()), problems.clone(), data.clone(), updates.clone()));
        let courier =
            Courier::new(Remote(events.0.clone()), setup.keys.clone(), names.clone(), updates.clone());
        tokio::spawn(courier.clone().make_rounds());
        let worked = Worked::open(data);
        let copying = problems.concern("plan", "copy").into();
        let (second_alerts, alerts) = SecondAlerts::open(&setup.config);

        let mut daemon = Self {
            node,
            second_alerts,
            adopting: problems.concern("plan", "newest").into(),
            gaps: setup.report_on(&problems, &copying),
            copying,
            second: Second::spawn(&setup, events.0.clone(), &problems)?,
            setup,
            listeners,
            folder_replaced,
            uptime,
            plan_clock: PlanClock::default(),
            links: Links::new(events.0.clone(), names, courier, problems.clone()),
            updates,
            worked,
            remnants,
            radio_remnants,
            logbook: Logbook::default(),
            problems,
            door,
            modems: BTreeMap::new(),
            attached: BTreeSet::new(),
            file_reply: None,
            least_sync_time: Duration::ZERO,
            events,
            prompt: mpsc::channel(QUEUED_EVENTS),
        };
        let (listen, setup) = (daemon.listen(), &daemon.setup);
        tracing::info!(node = setup.name(), serial = setup.plan.serial, %listen.links, %listen.apps, %listen.status, "started");
        daemon.worked.add_addresses(&mut daemon.setup);
        daemon.updates.take_up(&daemon.setup);
        daemon.worked.channels().into_iter().for_each(|channels| daemon.node.restore_channels(channels));
        daemon.handle_input(daemon.setup.signed_plan(true));
        daemon.setup.offered_plan().into_iter().for_each(|plan| daemon.handle_input(plan));
        match later {
            Some(setup) => daemon.take_up(setup),
            None => daemon.open_modems(&[]),
        }
        daemon.node.restore_alerts(daemon.uptime.now(), &alerts);
        harbor_system::release_freed_memory();
        Ok(daemon)
    }

    /// Ends when the data folder has come back or been changed, so that only a new [`Daemon`] can use it.
    pub fn folder_replaced(&self) -> impl Future<Output = ()> + use<> {
        self.folder_replaced.clone().notified_owned()
    }

    /// What is left to do when the node is stopped, once this and its runtime are gone. It blocks for a few seconds at most.
    pub fn closing(&self) -> impl FnOnce() + use<> {
        let config = self.setup.config.clone();
        move || crate::data::put_away(&config)
    }

    /// Makes each sync take at least this long, so that a benchmark can stand in for a slow disk.
    pub fn slow_syncs_to(&mut self, least: Duration) {
        self.least_sync_time = least;
    }

    pub fn remote(&self) -> Remote {
        Remote(self.events.0.clone())
    }

    /// `end` is polled only when it is woken itself, and not with each of the node's turns.
    pub async fn run_until<T>(self, end: impl Future<Output = T>) -> T {
        let mut end = FuturesUnordered::from_iter([end]);
        tokio::select! {
            biased;
            Some(outcome) = end.next() => outcome,
            never = self.run() => match never {},
        }
    }

    /// It may be dropped at any moment, as nothing is acknowledged before it is on disk.
    pub async fn run(mut self) -> Infallible {
        loop {
            let began = self.uptime.now();
            self.drive();
            // Inputs get as long as the drive took. Otherwise a slow node would work out its routes afresh for each
            // piece of news, while its peers' heartbeats lay unread.
            let batch_time = BATCH_TIME.max(self.uptime.now() - began);
            let deadline = self.node.deadline();
            // Lets the sockets' tasks write, and read more. Waiting does that too, and with one system call fewer.
            if deadline.is_some_and(|due| due <= self.uptime.now())
                || !(self.prompt.1.is_empty() && self.events.1.is_empty() && self.door.inbox.is_idle())
            {
                tokio::task::yield_now().await;
            }
            tokio::select! {
                biased;
                Some(input) = self.prompt.1.recv() => self.handle_input(input),
                Some(event) = self.events.1.recv() => self.handle_event(event),
                () = self.door.inbox.stirred() => {}
                () = self.uptime.sleep_until(deadline) => {}
            }
            let batch_ends = self.uptime.now() + batch_time;
            while let Ok(input) = self.prompt.1.try_recv() {
                self.handle_input(input);
            }
            while let Ok(event) = self.events.1.try_recv() {
                self.handle_event(event);
                if self.uptime.now() >= batch_ends {
                    break;
                }
            }
            self.hear_apps(batch_time);
        }
    }

    fn hear_apps(&mut self, batch_time: Duration) {
        let batch_ends = self.uptime.now() + batch_time;
        while let Some((connection, said)) = self.door.inbox.pop() {
            self.handle_input(Input::App(connection, said.packet));
            if self.uptime.now() >= batch_ends {
                break;
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Input(input) => self.handle_input(input),
            Event::LinkOpened { stream, dialled } => {
                let link = dialled.as_ref().map(|(link, _)| *link);
                let connection = self.links.open(stream, dialled);
                self.logbook.stir(self.uptime.now());
                self.handle_input(Input::Stream(harbor_stream::Input::Opened { connection, dialled: link }));
            }
            Event::File(input, reply) => {
                self.file_reply = Some(reply);
                self.handle_input(Input::File(input));
            }
            Event::Orphans(bundles, reply) => {
                drop(reply.send(self.node.take_orphans(self.uptime.now(), bundles)))
            }
            Event::OrphanRecords(records, reply) => {
                _ = reply.send(self.node.take_orphan_records(self.uptime.now(), &records))
            }
            Event::Bells((topics, reply)) => {
                _ = reply.send(self.node.waiting_for_bells(self.uptime.now(), &topics))
            }
            Event::Durable(reply) => drop(reply.send(self.node.durable())),
            Event::Report(reply) => {
                // The node's own rounds ask often enough for this.
                self.worked.note_dialled(&self.setup, |link| self.node.is_link_up(link));
                drop(reply.send(self.report(self.uptime.now())))
            }
            Event::Overview(reply) => {
                let (Setup { plan, keepsake, .. }, heard) = (&self.setup, self.node.heard(self.uptime.now()));
                let status = self.node.status(self.uptime.now());
                let (plan_serial, held_serial) = (plan.serial, status.bulletins.newest_plan);
                let _ = reply.send(Overview {
                    plan_serial,
                    held_serial,
                    signed_plan: Some(keepsake.signed.clone()),
                    borders: status.borders.iter().map(|border| (border.county, border.state)).collect(),
                    heard,
                });
            }
            Event::Setup(reply) => drop(reply.send(self.setup.clone())),
            Event::HeldPlans(reply) => drop(reply.send(self.node.held_plans())),
            Event::Reloaded(setup, done) => {
                self.take_up(*setup);
                let _ = done.send(());
            }
        }
    }

    fn handle_input(&mut self, input: Input) {
        match &input {
            Input::Stream(harbor_stream::Input::Closed { connection }) => {
                self.close_link(*connection);
                self.logbook.stir(self.uptime.now());
            }
            Input::Modem(channel, ModemEvent::Attached) => drop(self.attached.insert(*channel)),
            Input::Modem(channel, ModemEvent::Detached) => drop(self.attached.remove(channel)),
            _ => {}
        }
        let is_synced = matches!(input, Input::Synced { ok: true });
        self.node.handle(self.uptime.now(), input);
        if is_synced && !self.node.is_store_failing() {
            self.node.disk_mut().note_store_is_well();
        }
    }

    fn drive(&mut self) {
        let now = self.uptime.now();
        if let Some(plan_time) = self.plan_clock.poll(now, self.setup.config.clock) {
            self.node.handle(now, Input::PlanTime(plan_time));
            self.node.handle(now, Input::WallClock(std::time::UNIX_EPOCH.elapsed().unwrap_or_default()));
        }
        self.node.handle(now, Input::UnsentBytes(self.door.turns.unsent_bytes()));
        self.node.drive(now);
        if let Some(bytes) = self.node.poll_remnants(now) {
            self.remnants.replace(bytes);
        }
        if let Some(bytes) = self.node.poll_radio_remnants(now) {
            self.radio_remnants.replace(bytes);
        }
        if let Some(records) = self.node.poll_alerts(now) {
            self.second_alerts.replace(records);
            let alerts = crate::phones::public(self.node.public_alerts(now));
            self.door.place.send_modify(|place| place.alerts = alerts);
        }
        if let Some(notices) = self.node.poll_notices().and_then(|it| serde_json::to_vec(&it).ok()) {
            self.door.place.send_modify(|place| place.notices = notices.into());
        }
        while let Some(letter) = self.node.poll_second_folder() {
            self.second.send(letter);
        }
        self.logbook.look(now, || self.node.status(now).links);
        if let Some(answer) = self.node.poll_file_answer() {
            let _ = self.file_reply.take().map(|reply| reply.send(answer));
        }
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Stream(harbor_stream::Output::Dial(link)) => {
                    if let Some(addresses) = self.setup.dial.get_mut(&link) {
                        let address = addresses[0].clone();
                        addresses.rotate_left(1);
                        let spec = &self.setup.plan.region.links[link.index()];
                        let is_due = !self.setup.plan.region.node(spec.b).revoked && self.is_link_due(spec);
                        self.links.dial(link, spec, address, is_due);
                    }
                }
                Output::Stream(harbor_stream::Output::Write { connection, bytes }) => {
                    self.links.write(connection, bytes)
                }
                Output::Stream(harbor_stream::Output::Close { connection }) => self.close_link(connection),
                Output::Modem(channel, command) => {
                    if let Some(modem) = self.modems.get(&channel) {
                        modem.command(command);
                    }
                }
                Output::App(connection, mut packet) => {
                    if let Some(writer) = self.door.inbox.writer(connection) {
                        self.door.turns.hand_over(&mut packet.body);
                        let _ = writer.send(packet);
                    }
                }
                Output::Sync => self.sync(),
                Output::Plan(adoption) => self.adopt(adoption),
            }
        }
        self.node.disk_mut().flush();
        for (link, address) in self.links.take_proven(|link| self.node.is_link_up(link)) {
            self.worked.note_address(&self.setup, link, address);
        }
        self.node.poll_worked_channels().into_iter().for_each(|channels| self.worked.note_channels(channels));
    }

    fn close_link(&mut self, connection: harbor_stream::Connection) {
        // Another version is a problem of its own.
        self.links.close(connection, |link| self.node.is_link_up(link) || self.node.has_other_version(link));
    }

    fn is_link_due(&self, link: &harbor_region::Link) -> bool {
        let is_open = |window| is_open(window, self.setup.config.clock);
        self.setup.plan.region.is_steady(link) || link.window.is_some_and(is_open)
    }

    fn note_sessions(&mut self, links: &[LinkStatus]) {
        let Setup { plan, dial, .. } = &self.setup;
        for &link in dial.keys().filter(|&&link| self.node.is_link_up(link)) {
            let spec = &plan.region.links[link.index()];
            let is_due = self.is_link_due(spec);
            let unheard = links
                .iter()
                .find(|it| it.name == spec.name && is_due && it.unheard && it.peer_version.is_none());
            self.links.note_session(link, spec, unheard.map(|it| &*it.peer));
        }
    }

    fn sync(&mut self) {
        let (inputs, least, began) = (self.prompt.0.clone(), self.least_sync_time, std::time::Instant::now());
        self.node.disk_mut().sync(move |ok| {
            std::thread::sleep(least.saturating_sub(began.elapsed()));
            let _ = inputs.blocking_send(Input::Synced { ok });
        });
    }

    fn adopt(&self, adoption: Adoption) {
        let (remote, concern) = (self.remote(), self.adopting.clone());
        tokio::spawn(async move {
            match remote.change_setup(|setup| setup.adopt(adoption)).await {
                Ok(()) => concern.clear(),
                Err(error) => {
                    concern.raise(format_args!("a newer plan has come, and is not taken up: {error:#}"))
                }
            }
        });
    }

    fn take_up(&mut self, setup: Setup) {
        // A newer plan has been taken up while this one was being worked out.
        if setup.plan.serial < self.setup.plan.serial {
            return;
        }
        let old = std::mem::replace(&mut self.setup, setup);
        self.worked.add_addresses(&mut self.setup);
        self.updates.take_up(&self.setup);
        self.gaps = self.setup.report_on(&self.problems, &self.copying);
        self.links.forget_problems();
        self.door.place.send_modify(|place| crate::phones::renew(place, &self.setup));
        self.door.plan_serial.store(self.setup.plan.serial, Ordering::Relaxed);
        let is_new_plan = !Arc::ptr_eq(&old.plan, &self.setup.plan);
        if is_new_plan || old.modems != self.setup.modems {
            // Channels may have new numbers, so nothing said under the old ones may reach the new plan.
            let known = std::mem::take(&mut self.modems).into_values().map(|it| it.acquaintance.clone());
            let known = Vec::from_iter(known);
            while let Ok(input) = self.prompt.1.try_recv() {
                self.handle_input(input);
            }
            for channel in self.attached.clone() {
                self.handle_input(Input::Modem(channel, ModemEvent::Detached));
            }
            if is_new_plan {
                let Setup { plan, atlas, foreign, .. } = &self.setup;
                self.handle_input(Input::Plan(plan.clone(), atlas.clone(), foreign.clone()));
                self.handle_input(self.setup.signed_plan(false));
            }
            self.drive();
            self.open_modems(&known);
        }
        self.setup.offered_plan().into_iter().for_each(|plan| self.handle_input(plan));
        harbor_system::release_freed_memory();
        tracing::info!(serial = self.setup.plan.serial, "reloaded");
    }

    fn open_modems(&mut self, known: &[Acquaintance]) {
        for (&id, modem) in &self.setup.modems {
            let (channel, inputs) = (&self.setup.plan.region.channels[id.index()], self.prompt.0.clone());
            let known = known.iter().find(|it| *it.port() == modem.port).cloned();
            let modem = (modem, known.unwrap_or_else(|| modem.port.clone().into()));
            self.modems.insert(
                id,
                ModemHandle::spawn(&self.setup.config, id, channel, modem, inputs, &self.problems),
            );
        }
    }

    fn listen(&self) -> Listen {
        let [links, apps, status] = self.listeners.each_ref().map(Listener::address);
        Listen { links, apps, status }
    }

    fn report(&mut self, now: Instant) -> Report {
        let waiting_replies = self.node.waiting_replies(now);
        let stuck_emergency = self.node.stuck_emergency(now);
        let node = self.node.status(now);
        self.second.review(node.mirror.is_some());
        self.note_sessions(&node.links);
        let region = &self.setup.plan.region;
        let modem = |id: &ChannelId| ModemReport {
            channel: region.channels[id.index()].name.clone(),
            attached: self.attached.contains(id),
            duty_estimated: !Spec::of(&region.channels[id.index()]).reports_end(),
        };
        Report {
            version: env!("CARGO_PKG_VERSION").into(),
            region: region.name.clone(),
            plan_serial: self.setup.plan.serial,
            uptime_s: now.as_secs_f64(),
            listen: self.listen(),
            app_connections: self.door.inbox.connections() as u64,
            modems: self.modems.keys().map(modem).collect(),
            problems: self.problems.list(),
            stuck_emergency,
            waiting_replies,
            update: self.updates.notes().borrow().update,
            node,
        }
    }
}
