//! The state machine that a driver runs, and the order in which its parts get their turns.

use std::io;
use std::sync::Arc;

use harbor_bundle::Instant;
use harbor_bundle::app::ToApp;
use harbor_carrier::Verdict;
use harbor_radio::Atlas;
use harbor_region::{NodeId, Plan};
use harbor_store::Disk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::apps::Apps;
use crate::context::Context;
use crate::custody::{Ack, Custody};
use crate::status::Tally;
use crate::transit::{Ingress, Network, Transit, Turn};
use crate::whereabouts::{Directory, Whereabouts};
use crate::{Config, Input, Output};

/// Carriers may answer an offer at once. After this many rounds of that, `drive` returns for a while.
const MAX_ROUNDS: usize = 3;

/// A relay, a gateway or a radio node. They differ only in their links and modems.
pub struct Node<D> {
    pub(crate) id: NodeId,
    pub(crate) plan: Arc<Plan>,
    pub(crate) custody: Custody<D>,
    pub(crate) apps: Apps,
    pub(crate) transit: Transit,
    pub(crate) tally: Tally,
    wants_sync: bool,
    /// The last `drive` stopped before the carriers had seen all that it did.
    unfinished: bool,
}

impl<D: Disk> Node<D> {
    /// Takes up whatever the disk holds. It fails only if the disk can't be read, or is not a node's.
    pub fn open(config: Config, disk: D, now: Instant) -> io::Result<Self> {
        let (id, plan) = (config.id, config.plan.clone());
        let mut rng = ChaCha20Rng::from_seed(config.seed);
        let quota_bytes = plan.region.node(id).storage_bytes;
        let (mut directory, mut tally) = (Directory::new(id, quota_bytes), Tally::default());
        let mut needless = Vec::new();
        let store_config = harbor_store::Config { quota_bytes, seed: rng.random() };
        let mut custody =
            Custody::open(id, disk, store_config, now, |key, bytes| match directory.replay(key, bytes) {
                Some(superseded) => needless.extend(superseded),
                // It may be a later version's, so it stays.
                None => tally.drop("unknown_record"),
            })
            .map_err(io::Error::other)?;
        needless.into_iter().for_each(|key| custody.store.remove(key));
        let apps = Apps::new(&plan, Whereabouts::new(now, directory), rng.random());
        let transit = Transit::new(now, config, rng.random());
        Ok(Self { id, plan, custody, apps, transit, tally, wants_sync: false, unfinished: true })
    }

    pub fn handle(&mut self, now: Instant, input: Input) {
        match input {
            Input::Stream(input) => self.transit.network.streams.handle(now, input),
            Input::Modem(channel, event) => self.transit.network.handle_modem(now, channel, event),
            Input::File(input) => self.transit.network.files.handle(input),
            Input::App(connection, packet) => {
                let (apps, mut cx) = self.context(now);
                apps.handle(&mut cx, connection, packet);
            }
            Input::AppClosed(connection) => self.apps.handle_closed(connection),
            Input::Malformed(reason) => self.tally.drop(reason),
            Input::Synced { ok } => self.custody.handle_synced(now, ok),
            Input::PlanTime(reading) => self.transit.network.handle_plan_time(now, reading),
            Input::Plan(plan, atlas) => self.set_plan(now, plan, atlas),
        }
    }

    /// Call it after `open`, after each batch of inputs, and at the deadline. Then drain the outputs.
    pub fn drive(&mut self, now: Instant) {
        self.turn().listen(now);
        self.turn().patrol(now);
        for _ in 0..MAX_ROUNDS {
            self.turn().forward(now);
            let (apps, mut cx) = self.context(now);
            apps.drive(&mut cx);
            while let Some(ack) = self.custody.poll_ack() {
                match ack {
                    Ack::ToNode(ingress, arrival) => {
                        self.transit.network.settle(now, ingress, arrival, Verdict::Kept)
                    }
                    Ack::ToApp(app, id) => self.apps.tell(app, ToApp::Saved(id)),
                }
            }
            self.transit.network.drive_carriers(now, &mut self.custody);
            self.turn().drive_files(now);
            self.unfinished = self.turn().listen(now);
            if !self.unfinished {
                break;
            }
        }
        self.wants_sync |= self.custody.commit(now);
        self.turn().tidy(now);
    }

    /// The answer to the last [`Input::File`], once a drive has made it.
    pub fn poll_file_answer(&mut self) -> Option<harbor_file::Output> {
        self.transit.network.files.poll_output()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let Network { streams, radio, .. } = &mut self.transit.network;
        let modem = radio.poll_modem().map(|(channel, command)| Output::Modem(channel, command));
        modem
            .or_else(|| self.apps.poll_output().map(|(connection, packet)| Output::App(connection, packet)))
            .or_else(|| std::mem::take(&mut self.wants_sync).then_some(Output::Sync))
            .or_else(|| streams.poll_output().map(Output::Stream))
    }

    /// It is in the past while a long job is being done in slices.
    pub fn deadline(&self) -> Option<Instant> {
        if self.unfinished {
            return Some(Instant::ZERO);
        }
        let deadlines = [
            self.transit.deadline(&self.custody),
            self.custody.commit_deadline(),
            self.apps.deadline(&self.custody),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// For the driver's syncs and faults. The files must be left to the node.
    pub fn disk_mut(&mut self) -> &mut D {
        self.custody.store.disk_mut()
    }

    /// Stops the node as a crash would.
    pub fn into_disk(self) -> D {
        self.custody.store.into_disk()
    }

    fn turn(&mut self) -> Turn<'_, D> {
        self.transit.turn(&mut self.custody, &mut self.apps, &mut self.tally)
    }

    fn context(&mut self, now: Instant) -> (&mut Apps, Context<'_, D>) {
        self.transit.network.bulk_on_air =
            self.custody.index.census().on_air[harbor_bundle::Lane::Bulk as usize];
        let (custody, tally) = (&mut self.custody, &mut self.tally);
        (&mut self.apps, Context { now, me: self.id, custody, routes: &mut self.transit.network, tally })
    }

    fn set_plan(&mut self, now: Instant, plan: Arc<Plan>, atlas: Arc<Atlas>) {
        self.turn().listen(now);
        self.apps.set_plan(&plan);
        self.transit.set_plan(now, plan.clone(), atlas);
        self.plan = plan;
        // The old radio's senders still hold what it had not acknowledged.
        self.custody.retain_acks(|ack| !matches!(ack, Ack::ToNode(Ingress::Radio, _)));
    }
}
