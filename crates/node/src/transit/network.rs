//! The carriers and the router, kept in step: what the links do, the router learns, and what the
//! router reaches, the radio is told.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use harbor_bundle::{Instant, Lane};
use harbor_carrier::{Arrival, Carrier, Event, Shelf, Verdict};
use harbor_file::Files;
use harbor_radio::{ModemEvent, Radio};
use harbor_region::{ChannelId, LinkId, Medium, NodeId, Plan};
use harbor_routing::{Avoid, Router, Routes};
use harbor_stream::{LinkEvent, LinkState, Streams};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use rustc_hash::FxHashMap;

use super::crossing::Lands;
use crate::Config;

/// The first byte of a control message says whom it is for.
pub const FOR_ROUTER: u8 = 0;
const FOR_WHEREABOUTS: u8 = 1;

/// Heartbeats settle a suspected cut within this time.
const HEARSAY_LIFE: Duration = Duration::from_millis(2500);

/// The carrier by which a bundle came in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ingress {
    Link,
    Radio,
    File,
}

/// What the rest of the node needs to hear of its links.
pub enum News {
    Met(LinkId),
    /// Urgent bundles that are out on an avoided link should leave by another way too.
    Doubt,
    Whereabouts(LinkId, Bytes),
    /// The router has dealt with it.
    ForRouter,
    Malformed,
}

pub struct Network {
    pub(super) config: Config,
    pub streams: Streams,
    pub radio: Radio,
    pub files: Files,
    pub router: Router,
    modems: BTreeSet<ChannelId>,
    pub bulk_on_air: u64,
    /// The homes whose mail has come to this node as their heir.
    pub(super) stands_in: BTreeSet<NodeId>,
    /// Worked out when first needed.
    pub(super) lands: Option<Lands>,
    /// The last reading of the plan's clock, and when it was made.
    plan_time: Option<(Instant, Duration)>,
    /// What urgent bundles go around, while a cut is suspected but not yet known.
    avoid: Avoid,
    /// A neighbour's doubt of the fiber is shared until then.
    hearsay_until: Option<Instant>,
    /// The router's count of changes when the radio was last told the reach.
    told_radio: Option<u64>,
    /// Targets that have had no way, and since when if that is still so.
    pub(super) outages: FxHashMap<NodeId, Option<Instant>>,
    /// For the homes whose heir this node has been: until when only an IP path shows that one is back.
    pub(super) given_up: FxHashMap<NodeId, Instant>,
}

impl Network {
    pub fn new(now: Instant, config: Config, rng: &mut ChaCha20Rng) -> Self {
        let mut streams =
            Streams::new(config.plan.clone(), config.id, config.keys.clone(), rng.random(), now);
        config.foreign_links.iter().for_each(|&link| streams.set_foreign(link));
        Self {
            streams,
            radio: new_radio(now, &config, rng),
            files: Files::new(config.plan.clone(), config.id, config.keys.clone()),
            router: Router::new(config.plan.clone(), config.id),
            config,
            modems: BTreeSet::new(),
            bulk_on_air: 0,
            stands_in: BTreeSet::new(),
            lands: None,
            plan_time: None,
            avoid: Avoid::default(),
            hearsay_until: None,
            told_radio: None,
            outages: FxHashMap::default(),
            given_up: FxHashMap::default(),
        }
    }

    /// Sessions on unchanged links carry on. The radio starts afresh, and forgets all its tickets.
    pub fn set_plan(
        &mut self,
        now: Instant,
        plan: Arc<Plan>,
        atlas: Arc<harbor_radio::Atlas>,
        rng: &mut ChaCha20Rng,
    ) {
        (self.config.plan, self.config.atlas) = (plan.clone(), atlas);
        self.streams.set_plan(now, plan.clone());
        self.files.set_plan(plan.clone());
        self.lands = None;
        self.radio = new_radio(now, &self.config, rng);
        self.modems.iter().for_each(|&channel| self.radio.handle_modem(now, channel, ModemEvent::Attached));
        self.router = Router::new(plan, self.config.id);
        if let Some((read_at, reading)) = self.plan_time {
            self.handle_plan_time(now, reading + (now - read_at));
        }
        for link in self.links().collect::<Vec<_>>() {
            self.tell_router(now, link, self.streams.state(link));
        }
        (self.avoid, self.told_radio) = (Avoid::default(), None);
    }

    pub fn handle_modem(&mut self, now: Instant, channel: ChannelId, event: ModemEvent) {
        match event {
            ModemEvent::Attached => _ = self.modems.insert(channel),
            ModemEvent::Detached => _ = self.modems.remove(&channel),
            _ => {}
        }
        self.radio.handle_modem(now, channel, event);
    }

    pub fn handle_plan_time(&mut self, now: Instant, reading: Duration) {
        self.plan_time = Some((now, reading));
        self.router.handle_plan_time(now, reading.as_micros().try_into().unwrap_or(i64::MAX));
    }

    /// This node's own links.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        let links = (0..).map(LinkId).zip(&self.config.plan.region.links);
        links.filter(|(_, link)| link.a == self.config.id || link.b == self.config.id).map(|(id, _)| id)
    }

    pub fn peer(&self, link: LinkId) -> NodeId {
        let link = &self.config.plan.region.links[link.index()];
        if link.a == self.config.id { link.b } else { link.a }
    }

    pub fn send_whereabouts(&mut self, neighbour: NodeId, message: &[u8]) -> bool {
        let is_up =
            |link: &LinkId| self.peer(*link) == neighbour && self.streams.state(*link) != LinkState::Down;
        let links: Vec<_> = self.links().filter(is_up).collect();
        links.iter().for_each(|&link| self.send_control(link, FOR_WHEREABOUTS, message));
        !links.is_empty()
    }

    /// Drain this before [`Self::poll_event`], so that returned bundles avoid a dead link.
    pub fn poll_news(&mut self, now: Instant) -> Option<News> {
        Some(match self.streams.poll_link_event()? {
            LinkEvent::Changed { link, from, to } => self.handle_link(now, link, from, to),
            LinkEvent::Control { link, message } => match message.split_first() {
                Some((&FOR_ROUTER, body)) if self.router.handle_message(now, link, body).is_ok() => {
                    News::ForRouter
                }
                Some((&FOR_WHEREABOUTS, body)) => News::Whereabouts(link, message.slice_ref(body)),
                _ => News::Malformed,
            },
        })
    }

    pub fn poll_event(&mut self) -> Option<(Ingress, Event)> {
        let by_link = self.streams.poll_event().map(|event| (Ingress::Link, event));
        by_link.or_else(|| self.radio.poll_event().map(|event| (Ingress::Radio, event))).or_else(|| {
            // What becomes of a copy on a stick changes nothing here.
            let mut events = std::iter::from_fn(|| self.files.poll_event());
            events.find(|event| matches!(event, Event::Arrived { .. })).map(|event| (Ingress::File, event))
        })
    }

    pub fn settle(&mut self, now: Instant, ingress: Ingress, arrival: Arrival, verdict: Verdict) {
        match ingress {
            Ingress::Link => self.streams.settle(now, arrival, verdict),
            Ingress::Radio => self.radio.settle(now, arrival, verdict),
            Ingress::File => self.files.settle(now, arrival, verdict),
        }
    }

    /// Brings the routes up to date. True if they have changed.
    pub fn drive_router(&mut self, now: Instant) -> bool {
        self.router.drive(now);
        while let Some((link, message)) = self.router.poll_message() {
            self.send_control(link, FOR_ROUTER, &message);
        }
        if self.hearsay_until.take_if(|until| *until <= now).is_some() {
            self.review_doubts(now);
        }
        let changes = Some(self.router.changes());
        let changed = std::mem::replace(&mut self.told_radio, changes) != changes;
        if changed {
            self.tell_radio(now);
        }
        changed
    }

    pub fn drive_carriers(&mut self, now: Instant, shelf: &mut dyn Shelf) {
        self.streams.drive(now, shelf);
        self.radio.drive(now, shelf);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.streams.deadline(),
            self.radio.deadline(),
            self.files.deadline(),
            self.router.deadline(),
            self.hearsay_until,
        ];
        deadlines.into_iter().flatten().min()
    }

    /// The routes that this lane takes now. Urgent bundles don't wait for a cut to be certain.
    pub fn routes(&mut self, lane: Lane) -> &Routes {
        if lane.is_urgent() && self.avoid != Avoid::default() {
            self.router.routes_avoiding(&self.avoid)
        } else {
            self.router.routes()
        }
    }

    pub fn avoids(&self, link: LinkId) -> bool {
        let medium = self.config.plan.region.links.get(link.index()).map(|link| link.medium);
        self.avoid.links.contains(&link) || medium.is_some_and(|medium| self.avoid.media.contains(&medium))
    }

    /// Takes a neighbour's word that the fiber may be cut.
    pub fn share_doubt(&mut self, now: Instant) {
        if self.hearsay_until.is_none() {
            self.hearsay_until = Some(now + HEARSAY_LIFE);
            self.review_doubts(now);
        }
    }

    fn handle_link(&mut self, now: Instant, link: LinkId, from: LinkState, to: LinkState) -> News {
        self.tell_router(now, link, to);
        if from == LinkState::Suspect && to == LinkState::Down && self.avoid.media.contains(&Medium::Fiber) {
            // The router may still believe in a neighbour's fiber, which went with ours.
            self.hearsay_until = Some(now + HEARSAY_LIFE);
        }
        if from == LinkState::Suspect || to == LinkState::Suspect {
            self.review_doubts(now);
        }
        match (from, to) {
            (LinkState::Down, LinkState::Up) => News::Met(link),
            (_, LinkState::Suspect) => News::Doubt,
            _ => News::ForRouter,
        }
    }

    /// A cut takes all fiber at once, so one suspect fiber link puts all of it in doubt.
    fn review_doubts(&mut self, now: Instant) {
        let links: Vec<_> =
            self.links().filter(|&link| self.streams.state(link) == LinkState::Suspect).collect();
        let is_fiber = |link: &LinkId| self.config.plan.region.links[link.index()].medium == Medium::Fiber;
        let doubts_fiber = self.hearsay_until.is_some() || links.iter().any(is_fiber);
        self.avoid = Avoid { links, media: doubts_fiber.then_some(Medium::Fiber).into_iter().collect() };
        self.tell_radio(now);
    }

    fn tell_router(&mut self, now: Instant, link: LinkId, state: LinkState) {
        let state = match state {
            LinkState::Down => harbor_routing::LinkState::Down,
            _ if self.config.foreign_links.contains(&link) => harbor_routing::LinkState::Foreign,
            LinkState::Up | LinkState::Suspect => harbor_routing::LinkState::Up,
        };
        self.router.handle_link(now, link, state);
    }

    /// The radio is told the reach of urgent bundles, so that it finds them a way that needs no doubtful link.
    fn tell_radio(&mut self, now: Instant) {
        let reach = self.routes(Lane::Emergency).reachable().to_vec();
        self.radio.set_reach(now, &reach);
        let routes = self.router.routes();
        self.outages.retain(|&target, _| routes.next_hop(target).is_none());
    }

    fn send_control(&mut self, link: LinkId, addressee: u8, body: &[u8]) {
        let mut message = Vec::with_capacity(1 + body.len());
        message.put_u8(addressee);
        message.put_slice(body);
        self.streams.send_control(link, message.into());
    }
}

fn new_radio(now: Instant, config: &Config, rng: &mut ChaCha20Rng) -> Radio {
    Radio::new(now, config.plan.clone(), config.atlas.clone(), config.id, config.keys.clone(), rng.random())
}
