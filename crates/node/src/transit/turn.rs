//! The state of transit and upkeep, and the other parts that they borrow for a turn.

use std::sync::Arc;

use harbor_bundle::Instant;
use harbor_radio::Atlas;
use harbor_region::{NodeId, Plan};
use harbor_store::Disk;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::{Network, News, Queues};
use crate::Config;
use crate::apps::Apps;
use crate::context::Context;
use crate::custody::Custody;
use crate::status::Tally;
use crate::upkeep::{Patrol, Repair};

pub struct Transit {
    plan: Arc<Plan>,
    rng: ChaCha20Rng,
    pub network: Network,
    pub queues: Queues,
    patrol: Patrol,
    repair: Repair,
    next_tidy: Instant,
    /// The radio's count of openings when the patrol was last told.
    openings: u64,
}

pub struct Turn<'a, D> {
    pub id: NodeId,
    pub plan: &'a Plan,
    pub custody: &'a mut Custody<D>,
    pub apps: &'a mut Apps,
    pub tally: &'a mut Tally,
    pub network: &'a mut Network,
    pub queues: &'a mut Queues,
    pub patrol: &'a mut Patrol,
    pub repair: &'a mut Repair,
    pub next_tidy: &'a mut Instant,
    openings: &'a mut u64,
}

impl Transit {
    pub fn new(now: Instant, config: Config, seed: [u8; 32]) -> Self {
        let (plan, mut rng) = (config.plan.clone(), ChaCha20Rng::from_seed(seed));
        let network = Network::new(now, config, &mut rng);
        let (queues, patrol) = Default::default();
        Self { plan, rng, network, queues, patrol, repair: Repair::new(now), next_tidy: now, openings: 0 }
    }

    pub fn turn<'a, D>(
        &'a mut self,
        custody: &'a mut Custody<D>,
        apps: &'a mut Apps,
        tally: &'a mut Tally,
    ) -> Turn<'a, D> {
        let Self { plan, network, queues, patrol, repair, next_tidy, openings, .. } = self;
        Turn {
            id: network.config.id,
            plan,
            custody,
            apps,
            tally,
            network,
            queues,
            patrol,
            repair,
            next_tidy,
            openings,
        }
    }

    pub fn deadline<D: Disk>(&self, custody: &Custody<D>) -> Option<Instant> {
        if custody.unrouted_lane().is_some() || self.queues.link_with_room(&self.network).is_some() {
            return Some(Instant::ZERO);
        }
        self.network.deadline().into_iter().chain(self.patrol.deadline(custody)).min()
    }

    pub fn set_plan(&mut self, now: Instant, plan: Arc<Plan>, atlas: Arc<Atlas>) {
        self.network.set_plan(now, plan.clone(), atlas, &mut self.rng);
        self.plan = plan;
        self.patrol.radio_replaced();
    }
}

impl<D: Disk> Turn<'_, D> {
    pub fn context(&mut self, now: Instant) -> (&mut Apps, Context<'_, D>) {
        (
            self.apps,
            Context { now, me: self.id, custody: self.custody, routes: self.network, tally: self.tally },
        )
    }

    /// Acts on all that the carriers and the router have to say. True if there was anything.
    pub fn listen(&mut self, now: Instant) -> bool {
        std::mem::take(&mut self.custody.released)
            .into_iter()
            .for_each(|entry| self.note_receipt(now, entry));
        let mut heard = false;
        while let Some(news) = self.network.poll_news(now) {
            heard = true;
            match news {
                News::Met(link) => {
                    let peer = self.network.peer(link);
                    let (apps, mut cx) = self.context(now);
                    apps.whereabouts.greet(&mut cx, peer)
                }
                News::Doubt => self.hedge(),
                News::Whereabouts(link, message) => {
                    let peer = self.network.peer(link);
                    let (apps, mut cx) = self.context(now);
                    apps.whereabouts.hear_gossip(&mut cx, peer, &message)
                }
                News::Malformed => self.tally.drop("malformed_control"),
                News::ForRouter => {}
            }
        }
        self.network.router.handle_ailing(self.custody.store.stats().failing);
        if self.network.drive_router(now) {
            heard = true;
            self.queues.reroute(&mut self.custody.unrouted);
            self.patrol.routes_changed();
            self.repair.set_reach(self.custody.clock.second(now), self.network.router.routes().reachable());
        }
        if std::mem::replace(self.openings, self.network.radio.openings()) != *self.openings {
            self.patrol.radio_opened();
        }
        while let Some((ingress, event)) = self.network.poll_event() {
            heard = true;
            self.handle_carrier_event(now, ingress, event);
        }
        heard
    }
}
