//! A node joined to the carriers that ship with it: IP links, radios and USB sticks.
//!
//! A [`Stack`] is a state machine with no sockets, files or clock. Its driver, which is the daemon or the simulator,
//! hands it each [`Input`], calls [`Stack::drive`], carries out each [`Output`], and comes back at [`Stack::deadline`].

mod bulletins;
mod health;
mod io;
mod rollout;
mod shunning;
mod status;
mod stick;
mod surrender;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use harbor_bundle::{Bundle, Instant};
use harbor_carrier::{Carrier, ContactState, SegmentId};
use harbor_health::{Board, Heard};
use harbor_modem::ModemEvent;
use harbor_node::Node;
use harbor_notices::Notices;
use harbor_radio::Radio;
use harbor_region::{Channel, ChannelId, LinkId, Plan};
use harbor_routing::{CarrierId, Graph};
use harbor_spread::Spread;
use harbor_store::{Disk, Mark};
use harbor_stream::{Foreign, Streams};
use harbor_tap::{Rider, Tapped, Way};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use bulletins::Bulletins;
use rollout::Rollout;
use shunning::{Shunned, Shunning};
use stick::Stick;
use surrender::Surrender;

pub use bulletins::PublicAlert;
pub use harbor_health::HealthStatus;
pub use harbor_node::RECORD_TYPES;
pub use harbor_node::{AppConnection, Books, Orphans, SecondFolder, StoreStatus};
pub use harbor_radio::WIRE_VERSION as RADIO_VERSION;
pub use harbor_routing::Reserve;
pub use harbor_stream::WIRE_VERSION as LINK_VERSION;
pub use health::Machine;
pub use io::{Config, Input, Output};
pub use rollout::Adoption;
pub use status::{LinkStatus, Status};

/// The places of the carriers in the graph, and in [`Stack::drive`].
pub const STREAMS: CarrierId = CarrierId(0);
const RADIO: CarrierId = CarrierId(1);

/// What every node works out from the plan alike. It is costly to make, so nodes in one process share one.
pub struct Atlas {
    pub graph: Arc<Graph>,
    radio: Arc<harbor_radio::Atlas>,
}

impl Atlas {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let segments = vec![harbor_stream::segments(plan), harbor_radio::segments(plan), Vec::new()];
        Self {
            graph: Arc::new(Graph::new(plan.clone(), segments)),
            radio: Arc::new(harbor_radio::Atlas::new(plan)),
        }
    }
}

pub struct Stack<D> {
    config: Config,
    rng: ChaCha20Rng,
    node: Node<D>,
    streams: Streams,
    radio: Radio,
    stick: Stick,
    surrender: Surrender,
    board: RefCell<Board>,
    bulletins: Bulletins,
    rollout: Rollout,
    shunned_links: Shunned,
    shunned_radios: Shunned,
    adoption: Option<Adoption>,
    /// `None` until the driver has told of it.
    machine: Option<Machine>,
    opened: Instant,
    /// The modems that are attached, for the radio of a new plan.
    modems: BTreeSet<ChannelId>,
}

impl<D: Disk> Stack<D> {
    /// Takes up whatever the disk holds. It fails only if the disk can't be read, or is not a node's.
    pub fn open(config: Config, disk: D, now: Instant) -> std::io::Result<Self> {
        let mut rng = ChaCha20Rng::from_seed(config.seed);
        let mut own_stream = rng.clone();
        own_stream.set_stream(1);
        let board_seed = own_stream.random();
        let Config { plan, id, keys, .. } = config.clone();
        let streams = Streams::new(&plan, foreign(&config), id, keys.clone(), rng.random(), now);
        let mut node = Node::open(now, config.atlas.graph.clone(), id, rng.random(), disk)?;
        node.set_keys(&keys);
        node.store_mut().space_syncs();
        let spread = Spread::new(now, config.atlas.graph.clone(), id, own_stream.random(), news_room(&plan));
        let (place, seed) = ((config.atlas.graph.clone(), id), own_stream.random());
        let notices = |stored| Notices::new(now, place, seed, news_room(&plan), stored);
        Ok(Self {
            bulletins: Bulletins::open(now, spread, notices, &mut node),
            rollout: Rollout::new(id),
            shunned_links: Shunned::default(),
            shunned_radios: Shunned::default(),
            adoption: None,
            node,
            streams,
            radio: new_radio(now, &config, &mut rng),
            board: RefCell::new(Board::new(now, config.atlas.graph.clone(), id, &keys, board_seed)),
            machine: None,
            opened: now,
            stick: Stick::new(plan, id, keys, rng.random()),
            surrender: Surrender::default(),
            modems: BTreeSet::new(),
            config,
            rng,
        })
    }

    pub fn handle(&mut self, now: Instant, input: Input) {
        match input {
            Input::Stream(input) => {
                self.streams.handle(now, input);
                if let Some(signed) = self.streams.poll_plan() {
                    self.handle(now, Input::OfferedPlan(signed));
                }
            }
            Input::Modem(channel, event) => {
                match event {
                    ModemEvent::Attached => _ = self.modems.insert(channel),
                    ModemEvent::Detached => _ = self.modems.remove(&channel),
                    _ => {}
                }
                self.radio.handle_modem(now, channel, event);
            }
            Input::File(request) => self.stick.handle(now, request, self.bulletins.spread.get_mut()),
            Input::App(connection, packet) => {
                if let Some(packet) = self.bulletins.handle_app(now, connection, packet) {
                    self.node.handle_app(now, connection, packet);
                }
            }
            Input::AppClosed(connection) => {
                self.bulletins.handle_closed(connection);
                self.node.handle_app_closed(connection);
            }
            Input::SecondFolder(letter) => self.node.handle_second_folder(letter),
            Input::UnsentBytes(bytes) => self.node.handle_unsent_bytes(bytes),
            Input::Malformed(reason) => self.node.handle_malformed(reason),
            Input::Synced { ok } => self.node.handle_synced(now, ok),
            Input::PlanTime(reading) => self.node.handle_plan_time(now, reading),
            Input::WallClock(unix) => self
                .bulletins
                .spread
                .get_mut()
                .handle_wall_clock(now, unix.as_secs().try_into().unwrap_or(u32::MAX)),
            Input::Machine(machine) => {
                self.machine = Some(machine);
                self.node.handle_reserve(machine.reserve);
                self.node.handle_trial(machine.notes.update.is_trying());
                self.radio.watch_hearing(now);
                self.publish_health(now);
            }
            Input::Plan(plan, atlas, foreign_links) => self.set_plan(now, plan, atlas, foreign_links),
            Input::OfferedPlan(signed) => _ = self.bulletins.spread.get_mut().publish(now, signed),
            Input::SignedPlan { signed, installed } => {
                self.bulletins.spread.get_mut().handle_running_plan(now, signed.clone());
                self.streams.set_signed_plan(self.config.plan.serial, signed.clone());
                self.rollout.handle_running(now, signed, installed);
            }
        }
    }

    /// Call it after `open`, after each batch of inputs, and at the deadline. Then drain the outputs.
    pub fn drive(&mut self, now: Instant) {
        if self.board.get_mut().wants_record(now) {
            self.publish_health(now);
        }
        self.board.get_mut().drive(now);
        self.drive_bulletins(now);
        self.surrender.drive(now, &self.config.plan.region, &mut self.streams, &mut self.node);
        loop {
            let riders: &[&RefCell<dyn Rider>] =
                &[&self.bulletins.spread, &self.board, &self.bulletins.notices];
            let region = &self.config.plan.region;
            let streams = Tapped { carrier: &mut self.streams, id: STREAMS, riders, region, now };
            let radio = Tapped { carrier: &mut self.radio, id: RADIO, riders, region, now };
            let mut streams = Shunning(streams, &mut self.shunned_links);
            let mut radio = Shunning(radio, &mut self.shunned_radios);
            self.node.drive(now, &mut [&mut streams, &mut radio, &mut self.stick.files]);
            if !(self.stick.drive(now, &mut self.node, &self.bulletins) | self.drive_bulletins(now)) {
                return;
            }
        }
    }

    /// True if it may have given the store or a carrier something to do.
    fn drive_bulletins(&mut self, now: Instant) -> bool {
        let mut has_news =
            self.bulletins.drive_spread(now, &mut self.node) | self.bulletins.drive_notices(now);
        let spread = self.bulletins.spread.get_mut();
        if let Some(newest) = spread.newest_plan() {
            has_news |= self.node.mail_plans(now, newest, |serial| spread.plan_after(serial));
        }
        while let Some((_, segment)) = self.bulletins.spread.get_mut().poll_answered() {
            self.rollout.handle_answer(ChannelId(segment.0));
        }
        if let Some((signed, plan)) = self.bulletins.drive(now, &mut self.node) {
            let (me, current) = (self.config.id, &*self.config.plan);
            if self.rollout.handle_newer(now, signed, &plan, current) {
                let (links, channels) = (current.region.links.iter(), current.region.channels.iter());
                self.shunned_links.handle_newer(me, (current, &plan), links.map(|it| [it.a, it.b]));
                self.shunned_radios.handle_newer(me, (current, &plan), channels.map(|it| &it.members));
                has_news = true;
            }
            self.stick.handle_newer(*plan);
        }
        self.adoption = self.rollout.poll_adoption(now, || self.rng.random()).or(self.adoption.take());
        self.rollout
            .poll_probes(now, &self.config.plan)
            .into_iter()
            .for_each(|contact| self.radio.probe(now, contact));
        has_news
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let modem = self.radio.poll_modem().map(|(channel, command)| Output::Modem(channel, command));
        modem
            .or_else(|| {
                self.bulletins
                    .poll_output(&mut self.node)
                    .map(|(connection, packet)| Output::App(connection, packet))
            })
            .or_else(|| self.node.poll_sync().then_some(Output::Sync))
            .or_else(|| self.streams.poll_output().map(Output::Stream))
            .or_else(|| self.adoption.take().map(Output::Plan))
    }

    pub fn poll_second_folder(&mut self) -> Option<bytes::Bytes> {
        self.node.poll_second_folder()
    }

    /// The channels as they last worked, whenever that changes. Keep them for [`Self::restore_channels`].
    pub fn poll_worked_channels(&mut self) -> Option<Vec<Channel>> {
        self.rollout.poll_worked()
    }

    /// Call it before the first [`Input::SignedPlan`]. A tuning that differs from these is then on trial.
    pub fn restore_channels(&mut self, worked: Vec<Channel>) {
        self.rollout.restore(worked);
    }

    /// The signed plans that the node has taken, and may not run yet. One that is installed must undo none of them.
    pub fn held_plans(&self) -> Vec<bytes::Bytes> {
        self.bulletins.spread.borrow().held_plans()
    }

    /// Whether the neighbour on a link has answered, but in another wire version.
    pub fn has_other_version(&self, link: LinkId) -> bool {
        self.streams.other_version(link).is_some()
    }

    /// Whether it has a session, if only with a foreign relay.
    pub fn is_link_up(&self, link: LinkId) -> bool {
        self.streams.state(link) != ContactState::Down
    }

    /// The answer to the last [`Input::File`], once a drive has made it.
    pub fn poll_file_answer(&mut self) -> Option<harbor_file::Output> {
        self.stick.poll_output()
    }

    /// It is in the past while a long job is being done in slices.
    pub fn deadline(&self) -> Option<Instant> {
        let deadlines =
            [self.node.deadline(), self.streams.deadline(), self.radio.deadline(), self.stick.deadline()];
        let spread = self.bulletins.spread.borrow().deadline();
        let riders = [
            self.board.borrow().deadline(),
            spread,
            self.bulletins.notices.borrow().deadline(),
            self.bulletins.deadline(),
            self.rollout.deadline(),
        ];
        deadlines.into_iter().chain(riders).flatten().min()
    }

    pub fn stuck_emergency(&mut self, now: Instant) -> Option<harbor_node::Stuck> {
        self.node.stuck_emergency(now)
    }

    pub fn waiting_replies(&mut self, now: Instant) -> u64 {
        self.node.waiting_replies(now)
    }

    pub fn status(&self, now: Instant) -> Status {
        Status { health: self.board.borrow().status(now), ..self.own_status(now) }
    }

    /// For the fault simulator.
    pub fn read_books(&mut self) -> Books {
        self.node.read_books()
    }

    /// Without the health of others, which takes a walk over the whole region.
    pub fn own_status(&self, now: Instant) -> Status {
        let (mut node, mut radio) = (self.node.status(), self.radio.stats(now));
        let bulletins = self.bulletins.spread.borrow().stats(now);
        bulletins::account(&bulletins, self.bulletins.notices.borrow().air_bytes(), &mut radio.air_bytes);
        node.add_drops("stream_", self.streams.faults());
        node.add_drops("file_", self.stick.files.faults());
        node.add_drops("radio_", radio.drops.clone());
        let (region, me) = (&self.config.plan.region, self.config.id);
        let own = (0..).map(LinkId).zip(&region.links).filter(|(_, link)| link.a == me || link.b == me);
        let links = own.map(|(id, link)| LinkStatus {
            name: link.name.clone(),
            peer: region.node(if link.a == me { link.b } else { link.a }).name.clone(),
            up: !matches!(self.streams.state(id), ContactState::Down | ContactState::Unheard)
                && !self.shunned_links.is_on(SegmentId(id.0)),
            unheard: self.streams.state(id) == ContactState::Unheard,
            suspect: self.streams.state(id) == ContactState::Suspect,
            peer_version: self.streams.other_version(id),
            rival_peers: self.streams.has_rival_peers(now, id),
        });
        Status {
            node,
            links: links.collect(),
            radio,
            health: HealthStatus::default(),
            bulletins,
            battery: self.machine.and_then(|machine| machine.battery),
            plan_problems: self
                .bulletins
                .spread
                .borrow()
                .plan_refusal()
                .into_iter()
                .chain(self.rollout.problems())
                .collect(),
        }
    }

    /// See [`Streams::restore_remnants`].
    pub fn restore_remnants(&mut self, now: Instant, file: &[u8]) {
        self.streams.restore_remnants(now, file);
    }

    /// See [`Streams::poll_remnants`].
    pub fn poll_remnants(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.streams.poll_remnants(now)
    }

    /// See [`Radio::restore_remnants`].
    pub fn restore_radio_remnants(&mut self, now: Instant, file: &[u8]) {
        self.radio.restore_remnants(now, file);
    }

    /// See [`Radio::poll_remnants`].
    pub fn poll_radio_remnants(&mut self, now: Instant) -> Option<Vec<u8>> {
        self.radio.poll_remnants(now)
    }

    /// The latest health record that this node holds of each.
    pub fn heard(&self, now: Instant) -> Vec<Heard> {
        self.board.borrow().heard(now)
    }

    /// Takes custody of [`Orphans`]. It says which found room, and the mark at which those are durable.
    pub fn take_orphans(&mut self, now: Instant, bundles: Vec<Bundle>) -> (Vec<bool>, Mark) {
        let taken = bundles.into_iter().map(|bundle| self.node.handle_orphan(now, bundle)).collect();
        (taken, self.node.store_mut().mark())
    }

    pub fn is_store_failing(&mut self) -> bool {
        self.node.store_mut().stats().failing
    }

    /// Takes in the records that are no bundles of [`Orphans`]. They are safe once [`Self::durable`] reaches the mark.
    pub fn take_orphan_records(&mut self, now: Instant, records: &[Vec<u8>]) -> Mark {
        self.node.handle_orphan_records(now, records);
        self.bulletins.take_in(now, records);
        self.node.store_mut().mark()
    }

    /// Ask it after a `drive`. `None` while an alert or a plan is not yet durable.
    pub fn durable(&mut self) -> Option<Mark> {
        let store = self.node.store_mut();
        self.bulletins.are_durable(store).then(|| store.durable())
    }

    /// For the driver's syncs and faults. The files must be left to the node.
    pub fn disk_mut(&mut self) -> &mut D {
        self.node.disk_mut()
    }

    /// Stops the node as a crash would.
    pub fn into_disk(self) -> D {
        self.node.into_disk()
    }

    fn publish_health(&mut self, now: Instant) {
        let record = health::record(
            &self.own_status(now),
            self.machine.unwrap_or_default(),
            &self.config.plan,
            now - self.opened,
        );
        self.board.get_mut().publish(now, record);
    }

    /// Sessions on unchanged links carry on, and the radio starts afresh but for its duty and its files.
    fn set_plan(&mut self, now: Instant, plan: Arc<Plan>, atlas: Arc<Atlas>, foreign_links: Vec<LinkId>) {
        self.drive(now);
        self.node.handle_graph(now, atlas.graph.clone(), &[RADIO]);
        self.board.get_mut().handle_graph(atlas.graph.clone());
        self.bulletins.spread.get_mut().handle_graph(now, atlas.graph.clone(), news_room(&plan));
        self.bulletins.notices.get_mut().handle_graph(now, atlas.graph.clone(), news_room(&plan));
        self.config.foreign_links = foreign_links;
        (self.shunned_links, self.shunned_radios) = Default::default();
        self.streams.set_plan(now, &plan, foreign(&self.config));
        self.stick.set_plan(plan.clone());
        (self.config.plan, self.config.atlas) = (plan, atlas);
        let old = std::mem::replace(&mut self.radio, new_radio(now, &self.config, &mut self.rng));
        self.radio.restore_remnants(now, &old.remnants(now));
        self.machine.inspect(|_| self.radio.watch_hearing(now));
        for &channel in &self.modems {
            for event in [ModemEvent::Attached].into_iter().chain(old.statements(now, channel)) {
                self.radio.handle_modem(now, channel, event);
            }
        }
    }
}

/// Only the radio's segments are metered.
fn news_room(plan: &Plan) -> impl Fn(Way) -> usize {
    |(_, segment)| harbor_radio::news_room_bytes(&plan.region, &plan.region.channels[usize::from(segment.0)])
}

fn foreign(config: &Config) -> Foreign<'_> {
    let news_lifetime = |news: &[u8]| harbor_spread::lifetime(news).max(harbor_routing::lifetime(news));
    Foreign { links: &config.foreign_links, news_lifetime }
}

fn new_radio(now: Instant, config: &Config, rng: &mut ChaCha20Rng) -> Radio {
    Radio::new(
        now,
        config.plan.clone(),
        config.atlas.radio.clone(),
        config.id,
        config.keys.clone(),
        rng.random(),
    )
}
