//! Owns the client and the store. After each batch of inputs it commits, and only then has packets for
//! the link and a new status.

mod afar;
mod alerts;
mod area;
mod bell;
mod calls;
#[cfg(feature = "cap")]
mod cap;
mod collecting;
mod commands;
mod contacts;
mod conversations;
mod family;
mod gateways;
mod groups;
mod held;
mod left;
mod network;
mod notices;
mod passkey;
mod plans;
mod post;
mod region;
mod register;
mod restating;
mod room;
mod sending;
mod setup;
mod walk_up;

use std::collections::VecDeque;
use std::time::Duration;

use harbor_applink::Gateway;
use harbor_bundle::app::{Bulletin, BulletinId, ToApp, ToNode};
use harbor_bundle::{Instant, Kind};
pub use harbor_client::Now;
use harbor_client::{Card, Client, Event};
use serde_json::Value;

use self::network::Network;
use self::region::Region;
use crate::api::{Cause, Command, Handover, Label, Me, Problem, Room, Status};
use crate::link::Book;
use crate::store::{Reserve, Store};
use crate::{Database, places};

/// How often the node is asked what it can do, and a failed disk is tried again.
const TICK: Duration = Duration::from_secs(2);

pub enum Traffic {
    Opened(Gateway),
    /// Why something that answered is of no use to the app.
    TurnedAway(String),
    /// From something that has proved no key, and says that a later plan has it.
    StrangersPlan(bytes::Bytes),
    Packet(ToApp),
    /// This much of a file has been written.
    Progress {
        percent: u8,
    },
    Closed,
}

/// What must be done with the link.
pub enum Order {
    Send(ToNode),
    Close,
}

pub struct Engine {
    store: Store,
    region: Option<Region>,
    name: String,
    me: Option<Card>,
    is_walk_up: bool,
    /// All that this copy holds is in a backup, and it takes no more.
    is_moved_out: bool,
    shares_name: Option<bool>,
    gives_name: bool,
    /// `None` until there is an identity, and after a failure.
    client: Option<Client<Store>>,
    failure: Option<Problem>,
    left: left::Left,
    /// The plan that it last gave a gateway.
    publishing: Option<BulletinId>,
    orders: VecDeque<Order>,
    network: Network,
    held: held::Held,
    register: register::Exchange,
    /// Since when a gateway has had the chance to bring a post office's word.
    post_link_since: Option<Instant>,
    /// `None` until it has been read from the store.
    checked: Option<afar::Checked>,
    notices: notices::Notices,
    shows_calls: bool,
    /// The store's revision when a person was last at this desk.
    attended_revision: i64,
    handover: Option<Handover>,
    reading: Now,
    /// The client's own time, which no step of the wall clock moves.
    now: Instant,
    next_tick: Instant,
    status: Status,
    book: Book,
    machine: Option<Vec<u8>>,
    boot: Option<u64>,
}

impl Engine {
    pub fn open(database: Database, now: Now) -> Result<Self, Problem> {
        Self::with_reserve(database, Box::new(()), now)
    }

    /// It opens even if nothing can be written, so that the history can be read.
    pub fn with_reserve(database: Database, reserve: Box<dyn Reserve>, now: Now) -> Result<Self, Problem> {
        let mut engine = Self {
            store: Store::with_reserve(database, reserve)?,
            region: None,
            name: String::new(),
            me: None,
            is_walk_up: false,
            is_moved_out: false,
            shares_name: None,
            gives_name: false,
            client: None,
            left: left::Left::default(),
            publishing: None,
            failure: None,
            orders: VecDeque::new(),
            network: Network::default(),
            held: held::Held::default(),
            register: register::Exchange::default(),
            post_link_since: None,
            checked: None,
            notices: notices::Notices::default(),
            shows_calls: true,
            attended_revision: 0,
            handover: None,
            machine: None,
            boot: None,
            reading: now,
            now: now.wall,
            next_tick: now.steady,
            status: Status::default(),
            book: Book::default(),
        };
        engine.load_book();
        match engine.step(now, Self::load) {
            Err(problem) if engine.me.is_none() => Err(problem),
            _ => Ok(engine),
        }
    }

    /// A command that the store fails is tried once more, as that may have been the client's own write, and reading
    /// doesn't need the client.
    pub fn handle_command(&mut self, now: Now, command: Command) -> Result<Value, Problem> {
        let is_for_emergency = self.is_for_emergency(&command);
        self.store.set_for_emergency(is_for_emergency);
        let again = (!command.is_bulky()).then(|| command.clone());
        let mut attempt = |command| {
            self.step(now, |engine| {
                if is_for_emergency && engine.failure.is_some() {
                    engine.load()?;
                }
                engine.store.set_optional(true);
                engine.execute(command)
            })
        };
        let outcome = match (attempt(command), again) {
            (Err(problem), Some(command)) if problem.cause == Cause::Storage => attempt(command),
            (outcome, _) => outcome,
        };
        self.store.set_for_emergency(false);
        outcome
    }

    /// The whole batch shares a commit.
    pub fn handle_traffic(&mut self, now: Now, batch: impl IntoIterator<Item = Traffic>) {
        let _ = self.step(now, |engine| batch.into_iter().try_for_each(|each| engine.take_traffic(each)));
    }

    pub fn handle_timeout(&mut self, now: Now) {
        let is_tick = now.steady >= self.next_tick;
        if is_tick {
            self.next_tick = now.steady + TICK;
        }
        let _ = self.step(now, |engine| if is_tick { engine.tick() } else { Ok(()) });
    }

    /// How long after the last input, which came at `now`, [`Self::handle_timeout`] is due.
    pub fn patience(&self, now: Now) -> Duration {
        let client = self.client.as_ref().and_then(Client::deadline).map_or(TICK, |at| at - self.now);
        client.min(self.next_tick - now.steady).min(self.held.deadline().map_or(TICK, |at| at - self.now))
    }

    pub fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    pub fn status(&self) -> &Status {
        &self.status
    }

    /// Nothing that `work` did is told to anyone until it is on disk.
    fn step<T>(
        &mut self,
        now: Now,
        work: impl FnOnce(&mut Self) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        self.set_clock(now);
        let shortage = self.store.shortage();
        let outcome = match work(self) {
            Err(problem) if problem.cause == Cause::Storage => Err(problem),
            outcome => self.drive().and(outcome),
        };
        self.store.set_optional(false);
        if let Some(problem) = outcome.as_ref().err().filter(|problem| problem.cause == Cause::Storage) {
            // The client may be ahead of its disk, so it starts again from the last commit.
            (self.client, self.failure) = (None, Some(problem.clone()));
            self.close_link();
            // What failed is kept out now. Any other failure waits for the next tick.
            if self.store.shortage() != shortage {
                let _ = self.load();
            }
            let _ = self.publish();
        }
        outcome
    }

    fn set_clock(&mut self, now: Now) {
        let last = std::mem::replace(&mut self.reading, now);
        self.now = self.client.as_mut().map_or(self.now, |client| client.read_clocks(now));
        self.store.set_clock(now.wall);
        self.follow_clock(last.wall + (now.steady - last.steady) - now.wall);
    }

    fn tick(&mut self) -> Result<(), Problem> {
        self.store.review_room();
        self.save_plan();
        if self.failure.is_some() {
            self.load()?;
        }
        self.review_left_mail();
        self.review_register();
        self.review_postcards();
        self.ask_outlooks();
        self.review_later_words()
    }

    fn ask_outlooks(&mut self) {
        if let (Some(client), Some(region)) = (&mut self.client, &self.region) {
            self.network
                .homes_to_ask(region, client.card().home)
                .into_iter()
                .for_each(|home| client.ask_outlook(home));
        }
    }

    fn take_traffic(&mut self, traffic: Traffic) -> Result<(), Problem> {
        let (Some(client), Some(region)) = (&mut self.client, &self.region) else {
            self.close_link();
            return Ok(());
        };
        match traffic {
            Traffic::Opened(gateway) => {
                self.now = client.handle_gateway_clock(self.now, gateway.clock);
                self.store.note_link_opened();
                self.status.turned_away = None;
                client.handle_link_opened();
                self.held = held::Held::default();
            }
            Traffic::StrangersPlan(delta) => _ = self.apply_delta(&delta)?,
            Traffic::TurnedAway(why) => self.status.turned_away = Some(why),
            Traffic::Packet(ToApp::Challenge(challenge)) if !region.vouches_for(challenge.node) => {
                self.close_link()
            }
            Traffic::Packet(ToApp::Estimate { to_home, bytes, wait }) => {
                self.network.hear_estimate(to_home, bytes, wait)
            }
            Traffic::Packet(ToApp::Deliver(delivery)) if !self.store.admit(delivery.envelope.kind) => {
                self.left.note(self.now, delivery.envelope.kind == Kind::Bulk)
            }
            Traffic::Packet(ToApp::Calls(_)) if !self.store.admits_emergencies() => {
                self.left.note(self.now, false)
            }
            Traffic::Packet(ToApp::Backlog { unanswered, waiting })
                if self.left.hear_backlog(self.now, unanswered, waiting) =>
            {
                self.close_link()
            }
            Traffic::Packet(packet @ ToApp::Deliver(_)) => {
                self.left.note_taken();
                self.pass_to_client(packet)?
            }
            Traffic::Packet(ToApp::Bulletin(Bulletin::PlanSerial(serial))) => self.hear_of_plan(serial),
            Traffic::Packet(ToApp::Bulletin(Bulletin::Plan { delta, newest })) => {
                self.take_plan(&delta, newest)?
            }
            Traffic::Packet(ToApp::Bulletin(Bulletin::Saved(id))) if self.publishing == Some(id) => {
                self.status.is_published = Some(true)
            }
            Traffic::Packet(ToApp::Bulletin(Bulletin::Declined { id, .. }))
                if self.publishing == Some(id) =>
            {
                self.status.is_published = Some(false)
            }
            Traffic::Packet(ToApp::Register(packet)) => self.hear_register(&packet),
            Traffic::Packet(packet) => self.pass_to_client(packet)?,
            Traffic::Progress { percent } => {
                self.handover = self.store.first_waiting_file()?.map(|message| Handover { message, percent });
            }
            Traffic::Closed => self.forget_link(),
        }
        Ok(())
    }

    fn close_link(&mut self) {
        self.orders.push_back(Order::Close);
        self.forget_link();
    }

    fn forget_link(&mut self) {
        self.handover = None;
        self.left.forget_link();
        self.status.gateway_plan = None;
        self.network.detach();
        self.held = held::Held::default();
        self.client.iter_mut().for_each(Client::handle_link_closed);
    }

    fn drive(&mut self) -> Result<(), Problem> {
        self.release_held()?;
        self.take_mailed_plans()?;
        if let Some(client) = &mut self.client {
            client.set_shows_calls(self.shows_calls && self.store.admits_emergencies());
            client.set_device_full(self.store.room() == Room::OnlyEmergencies);
            client.drive(self.now)?;
        }
        self.log_crews_answers()?;
        let mut has_attached = false;
        if let Some(client) = &mut self.client {
            while let Some(packet) = client.poll_packet() {
                self.orders.push_back(Order::Send(packet));
            }
            while let Some(event) = client.poll_event() {
                has_attached |= matches!(event, Event::Attached { .. });
                self.network.observe(&event);
                self.orders.extend((event == Event::Displaced).then_some(Order::Close));
                if let Event::Delivered { id } = event
                    && let Some(message) = self.store.message_labelled(Label(id.0.cast_signed()))?
                {
                    self.network.hear_receipt(self.now, &message.contact);
                }
            }
        }
        if has_attached {
            self.ask_for_plan();
            self.put_all_rows();
            self.ask_outlooks();
            return self.drive();
        }
        if let Some(handover) = self.handover
            && self.store.first_waiting_file()? != Some(handover.message)
        {
            self.handover = None;
        }
        self.note_alerts_checked();
        self.drive_notices();
        self.drive_bell();
        self.publish()
    }

    /// The status is brought up to date even if the store can't be read.
    fn publish(&mut self) -> Result<(), Problem> {
        let has_memo = |key| self.store.memos_from(key).is_ok_and(|it| !it.is_empty());
        let mut status = Status {
            room: self.store.room(),
            has_unopened_mail: has_memo(crate::api::UNOPENED_MEMO),
            may_lack_blocks: has_memo(crate::api::NO_ROSTER_MEMO),
            leaves_emergencies: !self.store.admits_emergencies(),
            is_moved_out: self.is_moved_out,
            handover: self.handover,
            alerts: self.alerts(),
            awaits_alerts: self.is_at_host() && !self.held.followed.is_whole,
            notices: self.notice_board(),
            failure: self.failure.as_ref().map(Problem::to_string),
            ..self.status.clone()
        };
        if let Some(region) = &self.region {
            status.region = Some(region.name().to_owned());
            status.plan = Some(region.plan.serial);
            status.post_offices =
                region.plan.region.post_offices.iter().map(|it| hex::encode(it.key)).collect();
            status.can_call = region.plan.call_key().is_some();
            status.has_unopened_call = self.client.as_ref().is_some_and(|it| it.has_unopened_call());
            status.takes_positions = region.plan.region.origin.is_some();
            status.gateway = self.network.gateway().map(|node| region.node_name(node));
            status.gateway_position =
                self.network.gateway().and_then(|node| places::of_node(&region.plan.region, node)?.1.degrees);
            let host = self.network.gateway().and_then(|node| region.county_of(node));
            status.host = host.map(|county| hex::encode(county.founder));
            status.counties = region.plan.region.counties().iter().map(|it| it.name.clone()).collect();
            (status.network, status.reach) =
                self.network.describe(self.now, region, |key| self.store.waits(key).unwrap_or_default());
            if self.client.as_ref().is_some_and(Client::is_displaced) {
                status.network = network::displaced();
            }
            if let Some(card) = self.me {
                self.store.note_gateway(self.network.gateway(), card.home);
                status.desks = region.desks_for(card, self.network.gateway().unwrap_or(card.home));
                status.me = Some(Me {
                    key: hex::encode(card.key.0),
                    name: self.name.clone(),
                    home: region.node_name(card.home),
                    card: self.own_card((card, region)),
                    is_desk: region.desk(&card.key).is_some(),
                    is_listed_elsewhere: region
                        .desk(&card.key)
                        .is_some_and(|(_, desk)| desk.home != card.home),
                    is_alerter: self.client.as_ref().is_some_and(Client::is_alerter),
                    is_walk_up: self.is_walk_up,
                    shares_name: self.shares_name,
                    gives_name: self.gives_name,
                });
            }
        }
        self.status = status;
        let revision = self.store.revision()?;
        if revision != self.status.revision {
            (self.status.attention, self.status.revision) = (self.store.attention()?, revision);
        }
        Ok(())
    }

    /// The other device has gone on without us, as if this were its backup.
    fn take_back_identity(&mut self) -> Result<(), Problem> {
        let (now, store, (client, _)) = (self.now, self.store.clone(), self.resident()?);
        if client.is_displaced() {
            store.take_over()?;
            client.take_back_identity(now)?;
            self.is_moved_out = false;
        }
        Ok(())
    }

    /// For the commands that read.
    fn viewer(&self) -> Result<(Card, &Region), Problem> {
        self.me.zip(self.region.as_ref()).ok_or_else(Problem::no_identity)
    }

    /// For the commands that need the client.
    fn resident(&mut self) -> Result<(&mut Client<Store>, &Region), Problem> {
        self.client
            .as_mut()
            .zip(self.region.as_ref())
            .ok_or_else(|| self.failure.clone().unwrap_or_else(Problem::no_identity))
    }
}
