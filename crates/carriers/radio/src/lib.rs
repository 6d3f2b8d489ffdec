//! The radio carrier: all of one node's modems, and routing across the channels beyond them.
//!
//! A bundle waits in a `queue` for its target. `route` says which neighbour is next, and `dispatch`
//! gathers the oldest bundles for that neighbour. A `station` wins the channel for them, `wire` packs
//! and seals them into a batch, and `link` resends its pieces until they are on the neighbour's disk.

mod atlas;
mod dispatch;
mod link;
mod queue;
mod route;
mod station;
mod stats;
mod track;
mod wire;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::{Instant, Lane, Obstacle, Standing};
use harbor_carrier::{Arrival, Carrier, Event, Parcel, Shelf, Verdict};
pub use harbor_modem::{ModemCommand, ModemEvent};
use harbor_region::{ChannelId, NodeId, NodeKeys, Plan};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::atlas::Atlas;
use self::dispatch::Dispatch;
use self::queue::Flow;
pub use self::route::Leg;
use self::route::{Routes, Scope};
use self::station::{Common, Station};
pub use self::stats::Stats;
use self::stats::Tally;
use self::track::Track;
pub use self::wire::VERSION as WIRE_VERSION;
use self::wire::frame::Room;
use self::wire::seal::Key;

/// While bundles wait, beliefs and duty allowances are looked at again this often.
const REVIEW_EVERY: Duration = Duration::from_secs(4);
/// A gateway that is short of duty passes at most so many frames' worth to a sibling so often,
/// which gives the sibling time to say that it has had enough.
const SHARE_EVERY: Duration = Duration::from_secs(30);
const SHARE_FRAMES: usize = 60;

/// How a bundle gets to a target that no IP path reaches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// Offer it to this node's radio.
    Here,
    /// Carry it over IP to this node, which offers it to its own radio.
    Exit(NodeId),
    /// The target has stopped answering, or no working radio leads to it.
    Blocked,
}

/// Every node has one, also a node without a modem, which only asks it the way.
pub struct Radio {
    common: Common,
    stations: Vec<Station>,
    review_at: Instant,
    /// There has been a review since the stations were last driven.
    is_reviewed: bool,
    share_at: Instant,
    /// Some bundle has been told that its way is blocked, and waits for an outage to lapse.
    has_blocked: bool,
}

impl Radio {
    pub fn new(
        now: Instant,
        plan: Arc<Plan>,
        atlas: Arc<Atlas>,
        me: NodeId,
        keys: NodeKeys,
        seed: [u8; 32],
    ) -> Self {
        let modems = atlas.modems(me).len();
        let mut common = Common {
            dispatch: Dispatch::new(Routes::new(now, plan, atlas, me)),
            gossip_key: Key::gossip(&keys),
            keys,
            rng: ChaCha8Rng::from_seed(seed),
            commands: VecDeque::new(),
            air_bytes: Tally::default(),
            drops: Tally::default(),
        };
        let stations = (0..modems).map(|modem| Station::new(now, modem, &mut common)).collect();
        Self { common, stations, review_at: now, is_reviewed: false, share_at: now, has_blocked: false }
    }

    pub fn handle_modem(&mut self, now: Instant, channel: ChannelId, event: ModemEvent) {
        if let Some(station) = self.stations.iter_mut().find(|station| station.id == channel) {
            station.handle(now, event, &mut self.common);
        }
    }

    pub fn poll_modem(&mut self) -> Option<(ChannelId, ModemCommand)> {
        self.common.commands.pop_front()
    }

    /// Says which nodes an IP path reaches now, indexed by node. Queued bundles that now have a
    /// better way come back as [`Event::Returned`].
    pub fn set_reach(&mut self, _now: Instant, reachable: &[bool]) {
        let dispatch = &mut self.common.dispatch;
        let routes = &dispatch.routes;
        let is_gained = |&node: &NodeId| reachable.get(node.index()) == Some(&true) && !routes.reaches(node);
        let gained: Vec<_> = routes.plan.region.node_ids().filter(is_gained).collect();
        dispatch.routes.set_reach(reachable);
        if gained.is_empty() {
            return;
        }
        let flows: Vec<_> = dispatch.queues.iter().map(|(flow, _)| flow).collect();
        let mut is_nearer = |target: NodeId, is_urgent: bool| {
            let [here, anywhere] =
                [Scope::Overland, Scope::Reach].map(|scope| dispatch.routes.step(scope, is_urgent, target));
            gained.binary_search(&target).is_ok()
                || anywhere.is_some_and(|step| here.is_none_or(|here| step.hops < here.hops))
        };
        let flows: Vec<_> =
            flows.into_iter().filter(|flow| is_nearer(flow.target, flow.track.is_urgent())).collect();
        flows.into_iter().for_each(|flow| dispatch.give_back_all(flow));
        for station in &mut self.stations {
            station.abandon(&mut self.common, |batch| {
                !batch.label.track.is_urgent()
                    && batch.parcels.iter().any(|parcel| gained.contains(&parcel.flow.target))
            });
        }
    }

    /// `overland` is as in the bundle's route.
    pub fn way(&mut self, now: Instant, target: NodeId, lane: Lane, overland: bool) -> Way {
        self.review(now);
        let (scope, dispatch) = (self.scope(overland), &mut self.common.dispatch);
        let best = dispatch.routes.step(scope, lane.is_urgent(), target);
        let best = best.filter(|step| step.exit.node != dispatch.routes.me);
        if let Some(step) = best.filter(|step| !step.is_blocked && !step.is_hopeless) {
            return Way::Exit(step.exit.node);
        }
        // Siblings that have all found a neighbour silent must not refer its mail to each other.
        match dispatch.routes.step_of(Flow {
            track: Track::of(lane, Standing::Fresh, 0),
            target,
            overland,
            is_direct: false,
        }) {
            Some(step) if step.is_blocked => dispatch.want(step),
            Some(step) if !step.is_hopeless => return Way::Here,
            _ => {}
        }
        self.has_blocked = true;
        Way::Blocked
    }

    /// How a searching bundle leaves this node, if it can. Adds the obstacles that lie on its way.
    pub fn leg(&mut self, now: Instant, target: NodeId, obstacles: &mut Vec<Obstacle>) -> Option<Leg> {
        self.review(now);
        let leg = self.common.dispatch.routes.leg(target, obstacles);
        self.has_blocked |= leg.is_none();
        leg
    }

    /// Offers a parcel for a [`Leg::Air`].
    pub fn offer_to_neighbour(&mut self, now: Instant, neighbour: NodeId, parcel: Parcel) {
        self.common.dispatch.offer(now, neighbour, true, parcel);
    }

    /// Rises whenever a target that was [`Way::Blocked`] is worth asking about again.
    pub fn openings(&self) -> u64 {
        self.common.dispatch.routes.outages.openings()
    }

    /// About how long an ordinary text would take to the target, given the backlogs on its way.
    pub fn wait(&mut self, now: Instant, target: NodeId) -> Option<Duration> {
        self.review(now);
        let scope = self.scope(false);
        let dispatch = &mut self.common.dispatch;
        let step = dispatch.routes.step(scope, false, target).filter(|step| !step.is_blocked)?;
        let modem = usize::from(step.exit.modem);
        let station = self.stations.get(modem).filter(|_| step.exit.node == dispatch.routes.me);
        let own = station.map(|station| station.wait_for(now, dispatch.work(modem).text_bytes));
        Some(step.backlog.duration().max(own.unwrap_or_default()) + Duration::from_secs(step.hops.into()))
    }

    /// Whether lasting IP paths lead out of this node's island.
    pub fn is_wide(&self) -> bool {
        self.common.dispatch.routes.is_wide()
    }

    /// Whether this node's island, or one that it hears, has such paths.
    pub fn knows_of_fiber(&self) -> bool {
        self.is_wide() || self.common.dispatch.routes.neighbours.knows_wide_island()
    }

    /// The longest backlog known on any channel of the region, as airtime.
    pub fn busiest_backlog(&self, now: Instant) -> Duration {
        self.common.dispatch.routes.backlogs.longest(now)
    }

    /// About how many bytes of bundles a second this node's slowest channel carries, within its duty.
    pub fn sustained_bytes_per_s(&self) -> f64 {
        let rate =
            |station: &Station| station.channel.duty * 1000.0 / station.airtime_for(1000).as_secs_f64();
        self.stations.iter().map(rate).reduce(f64::min).unwrap_or(0.0)
    }

    /// Gives back the memory of a backlog that has cleared.
    pub fn shrink(&mut self) {
        let events = &mut self.common.dispatch.events;
        events.shrink_to(2 * events.len());
    }

    pub fn stats(&self, now: Instant) -> Stats {
        let used = |station: &Station| (station.channel.name.clone(), station.duty.share_used(now));
        Stats {
            air_bytes: self.common.air_bytes.to_map(),
            drops: self.common.drops.to_map(),
            duty_used: self.stations.iter().map(used).collect(),
            queued: self.common.dispatch.queues.counts(),
        }
    }

    fn scope(&self, overland: bool) -> Scope {
        let routes = &self.common.dispatch.routes;
        if routes.has_ip_path() { Scope::Reach } else { routes.scope(overland) }
    }

    fn review(&mut self, now: Instant) {
        if now < self.review_at {
            return;
        }
        (self.review_at, self.is_reviewed) = (now + REVIEW_EVERY, true);
        self.common.dispatch.routes.review(now);
        self.stations.iter().for_each(|station| station.sum_backlogs(now, &mut self.common));
        if self.common.dispatch.routes.has_ip_path() {
            self.share_with_siblings(now);
        }
    }

    fn share_with_siblings(&mut self, now: Instant) {
        if now >= self.share_at {
            self.share_at = now + SHARE_EVERY;
            let frame_bytes = self.stations.iter().map(|station| station.channel.frame_bytes).min();
            self.common.dispatch.share_out(false, SHARE_FRAMES * frame_bytes.unwrap_or(0));
        }
        for station in self.stations.iter_mut().filter(|station| station.room >= Room::Crowded) {
            station.abandon_unaffordable(now, &mut self.common);
            self.common.dispatch.share_out(true, usize::MAX);
        }
    }

    /// A gateway tells each channel how much more it could send there. A bridge tells each channel
    /// how much more it could send on.
    fn assess_room(&mut self) {
        let routes = &self.common.dispatch.routes;
        let speaks_for_others = self.stations.len() > 1 && !routes.atlas.is_wired(routes.me);
        let is_cut_off = !self.knows_of_fiber();
        let mut two_best = [(Room::Spent, usize::MAX); 2];
        for (modem, station) in self.stations.iter_mut().enumerate() {
            station.duty.expect_texts(is_cut_off);
            station.room = station.own_room(&self.common);
            self.common.dispatch.routes.set_drained(modem, station.duty.is_drained());
            two_best[1] = two_best[1].min((station.room, modem));
            two_best.sort_unstable();
        }
        for (modem, station) in self.stations.iter_mut().enumerate().filter(|_| speaks_for_others) {
            station.room = two_best[usize::from(two_best[0].1 == modem)].0;
        }
        self.common.dispatch.routes.set_room(two_best[0].0);
    }
}

impl Carrier for Radio {
    /// The bundle's target, however distant. The radio picks the next hop as each batch leaves.
    type Hop = NodeId;

    fn offer(&mut self, now: Instant, target: NodeId, parcel: Parcel) {
        self.common.dispatch.offer(now, target, false, parcel);
    }

    fn settle(&mut self, _now: Instant, arrival: Arrival, verdict: Verdict) {
        let (modem, serial, place) = Station::name_of(arrival);
        if let Some(station) = self.stations.get_mut(modem) {
            station.inbound.settle(serial, place, verdict);
            station.is_stirred = true;
        }
    }

    fn drive(&mut self, now: Instant, shelf: &mut dyn Shelf) {
        self.review(now);
        self.common.dispatch.survey();
        let is_news = self.common.dispatch.take_has_new_work() | std::mem::take(&mut self.is_reviewed);
        if is_news {
            self.assess_room();
        }
        for station in &mut self.stations {
            station.is_stirred |= is_news;
            station.drive(now, &mut self.common, shelf);
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.common.dispatch.events.pop_front()
    }

    fn deadline(&self) -> Option<Instant> {
        let dispatch = &self.common.dispatch;
        let is_busy = !dispatch.queues.is_empty() || self.stations.iter().any(Station::is_busy);
        let lapse = self.has_blocked.then(|| dispatch.routes.outages.deadline()).flatten();
        let review = is_busy.then_some(self.review_at).or(lapse.map(|lapse| lapse.max(self.review_at)));
        self.stations.iter().filter_map(Station::deadline).chain(review).min()
    }
}
