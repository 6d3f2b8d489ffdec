//! The state machine that a driver runs, and the order in which its parts get their turns.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use harbor_bundle::Instant;
use harbor_radio::Atlas;
use harbor_region::{NodeId, Plan};
use harbor_store::Disk;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::apps::{Mailroom, Police, Postponed, Reservations, Sessions, Trays};
use crate::custody::Custody;
use crate::promises::{Promise, Promises};
use crate::status::Tally;
use crate::transit::{Door, Network, News, Queues};
use crate::upkeep::{Patrol, Repair};
use crate::whereabouts::{Announcements, Directory, Gossip};
use crate::{Config, Input, Output};

/// Carriers may answer an offer at once. After this many rounds of that, `drive` returns for a while.
const MAX_ROUNDS: usize = 3;

/// A relay, a gateway or a radio node. They differ only in their links and modems.
pub struct Node<D> {
    pub(crate) id: NodeId,
    pub(crate) plan: Arc<Plan>,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) custody: Custody<D>,
    pub(crate) promises: Promises,

    pub(crate) sessions: Sessions,
    pub(crate) reservations: Reservations,
    pub(crate) postponed: Postponed,
    pub(crate) police: Police,
    pub(crate) mailroom: Mailroom,
    pub(crate) trays: Trays,

    pub(crate) network: Network,
    pub(crate) queues: Queues,

    pub(crate) directory: Directory,
    pub(crate) gossip: Gossip,
    pub(crate) announcements: Announcements,

    pub(crate) patrol: Patrol,
    pub(crate) repair: Repair,
    pub(crate) next_tidy: Instant,

    pub(crate) tally: Tally,
    pub(crate) outputs: VecDeque<Output>,
    /// The radio's count of openings when the patrol was last told.
    openings: u64,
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
            Custody::open(disk, store_config, now, |key, bytes| match directory.replay(key, bytes) {
                Some(superseded) => needless.extend(superseded),
                // It may be a later version's, so it stays.
                None => tally.drop("unknown_record"),
            })
            .map_err(io::Error::other)?;
        needless.into_iter().for_each(|key| custody.store.remove(key));
        let mut police = Police::default();
        police.set_desks(&plan.region.desks);
        Ok(Self {
            id,
            plan,
            network: Network::new(now, config, &mut rng),
            rng,
            custody,
            promises: Promises::new(),
            sessions: Sessions::default(),
            reservations: Reservations::default(),
            postponed: Postponed::default(),
            police,
            mailroom: Mailroom::default(),
            trays: Trays::default(),
            queues: Queues::default(),
            directory,
            gossip: Gossip::default(),
            announcements: Announcements::new(now),
            patrol: Patrol::default(),
            repair: Repair::new(now),
            next_tidy: now,
            tally,
            outputs: VecDeque::new(),
            openings: 0,
            unfinished: true,
        })
    }

    pub fn handle(&mut self, now: Instant, input: Input) {
        match input {
            Input::Stream(input) => self.network.streams.handle(now, input),
            Input::Modem(channel, event) => self.network.handle_modem(now, channel, event),
            Input::File(input) => self.network.files.handle(input),
            Input::App(connection, packet) => self.handle_app(now, connection, packet),
            Input::AppClosed(connection) => self.handle_app_closed(connection),
            Input::Malformed(reason) => self.tally.drop(reason),
            Input::Synced { ok } => self.handle_synced(now, ok),
            Input::PlanTime(reading) => self.network.handle_plan_time(now, reading),
            Input::Plan(plan, atlas) => self.set_plan(now, plan, atlas),
        }
    }

    /// Call it after `open`, after each batch of inputs, and at the deadline. Then drain the outputs.
    pub fn drive(&mut self, now: Instant) {
        self.listen(now);
        self.reservations.drop_stale(now);
        self.recall_postponed(now);
        self.recall_after_corruption(now);
        self.announce(now);
        self.patrol(now);
        for _ in 0..MAX_ROUNDS {
            self.forward(now);
            self.deliver(now);
            self.gossip(now);
            self.keep_promises(now);
            self.network.drive_carriers(now, &mut self.custody);
            self.drive_files(now);
            self.unfinished = self.listen(now);
            if !self.unfinished {
                break;
            }
        }
        self.commit(now);
        self.tidy(now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let Network { streams, radio, .. } = &mut self.network;
        let modem = radio.poll_modem().map(|(channel, command)| Output::Modem(channel, command));
        modem.or_else(|| self.outputs.pop_front()).or_else(|| streams.poll_output().map(Output::Stream))
    }

    /// It is in the past while a long job is being done in slices.
    pub fn deadline(&self) -> Option<Instant> {
        if self.unfinished || self.has_routing_to_do() {
            return Some(Instant::ZERO);
        }
        let deadlines = [
            self.network.deadline(),
            self.commit_deadline(),
            self.patrol_deadline(),
            self.reservations.deadline(),
            self.postponed.deadline(),
            self.recall_deadline(),
            self.trays.deadline(),
            self.announcements.deadline(),
            self.gossip.deadline(),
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

    /// Acts on all that the carriers and the router have to say. True if there was anything.
    fn listen(&mut self, now: Instant) -> bool {
        let mut heard = false;
        while let Some(news) = self.network.poll_news(now) {
            heard = true;
            match news {
                News::Met(link) => self.greet(link),
                News::Doubt => self.hedge(),
                News::Whereabouts(link, message) => self.hear_gossip(now, link, &message),
                News::Malformed => self.tally.drop("malformed_control"),
                News::ForRouter => {}
            }
        }
        self.network.router.handle_ailing(self.custody.store.stats().failing);
        if self.network.drive_router(now) {
            heard = true;
            self.queues.reroute();
            self.patrol.routes_changed();
            self.repair.set_reach(self.custody.clock.second(now), self.network.router.routes().reachable());
        }
        if std::mem::replace(&mut self.openings, self.network.radio.openings()) != self.openings {
            self.patrol.radio_opened();
        }
        while let Some((door, event)) = self.network.poll_event() {
            heard = true;
            self.handle_carrier_event(now, door, event);
        }
        heard
    }

    fn set_plan(&mut self, now: Instant, plan: Arc<Plan>, atlas: Arc<Atlas>) {
        self.listen(now);
        self.police.set_desks(&plan.region.desks);
        self.network.set_plan(now, plan.clone(), atlas, &mut self.rng);
        self.plan = plan;
        // The old radio's senders still hold what it had not acknowledged.
        self.promises.retain(|(_, promise)| !matches!(promise, Promise::ToNode(Door::Radio, _)));
        self.patrol.radio_replaced();
    }
}
