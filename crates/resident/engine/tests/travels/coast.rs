//! Three counties with a gateway each, and whole devices that move among their Wi-Fi networks.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use harbor_applink::{Gateway, NodeEnd};
use harbor_bundle::Instant;
use harbor_bundle::app::GatewayClock;
use harbor_engine::api::{Base64, Command, GuestCommand, Input, Label, Message, Problem, Status};
use harbor_engine::link::{Action, Device, Lodging, Socket, SocketEvent};
use harbor_engine::{Database, Engine, Now};
use harbor_region::{Alerter, Desk, Division, NodeId, OperatorKey, Plan, Position, Survey};
use harbor_stack::{self as stack, AppConnection, Atlas, Config, Output, Stack};
use harbor_store::MemoryDisk;
use harbor_stream::{self as stream, Connection};
use serde::de::DeserializeOwned;

pub const BAY: usize = 0;
pub const HILL: usize = 1;
/// It has no desk.
pub const MOOR: usize = 2;
pub const DISPATCH: &str = "Emergency call";
const PASSPHRASE: &str = "correct horse";
const TICK: Duration = Duration::from_millis(100);
const EPOCH: Duration = Duration::from_secs(1_800_000_000);

/// No border link comes up unless the coast is [joined](Coast::joined), so a desk has only the calls that were made in its own network.
const MAP: &str = r#"
node = [
    { name = "quay", kind = "gateway", storage_mib = 64, county = "bay" },
    { name = "depot", kind = "gateway", storage_mib = 64, county = "hill", x_km = 5 },
    { name = "mill", kind = "gateway", storage_mib = 64, county = "moor", x_km = 9 },
]
link = [
    { name = "road", a = "quay", b = "depot", carrier = "fiber", rate_bps = 1000000 },
    { name = "lane", a = "quay", b = "mill", carrier = "fiber", rate_bps = 1000000 },
]
"#;

/// By network. A database in memory lasts while any connection to it does.
#[derive(Clone, Default)]
struct Disk(Rc<RefCell<BTreeMap<String, (String, Database)>>>);

impl Lodging for Disk {
    fn open(&mut self, network: &str, now: Now) -> Result<Engine, Problem> {
        let mut files = self.0.borrow_mut();
        let name = format!("file:/{}?vfs=memdb", Label::random().0);
        let (name, _) =
            files.entry(network.into()).or_insert_with(|| (name.clone(), Database::open(name).unwrap()));
        Engine::open(Database::open(&*name)?, now)
    }
}

struct Person {
    disk: Disk,
    device: Device,
    wifi: Option<usize>,
    sockets: BTreeMap<Socket, (usize, AppConnection, NodeEnd)>,
    news: Vec<SocketEvent>,
}

pub struct Coast {
    now: Instant,
    division: Division,
    nodes: Vec<Stack<MemoryDisk>>,
    people: Vec<Person>,
    last_number: u64,
    /// The counties at the ends of each connection, if borders work.
    pipes: Option<BTreeMap<Connection, [usize; 2]>>,
}

fn address(county: usize) -> String {
    format!("127.0.0.1:{}", 1 + county)
}

impl Coast {
    /// The dispatchers of Bay and Hill, who also issue alerts, have their counties' numbers. It returns Ana of Bay too.
    pub fn new() -> (Self, usize) {
        Self::with_pipes(None)
    }

    /// The same, with Bay's borders up.
    pub fn joined() -> (Self, usize) {
        Self::with_pipes(Some(BTreeMap::new()))
    }

    fn with_pipes(pipes: Option<BTreeMap<Connection, [usize; 2]>>) -> (Self, usize) {
        let Survey { region, counties, .. } = Survey::parse(MAP).unwrap();
        let division = Division::new(region, &counties, 1, |part| OperatorKey::new([part as u8; 32]));
        let mut coast = Self {
            now: Instant::ZERO,
            division,
            nodes: Vec::new(),
            people: Vec::new(),
            last_number: 0,
            pipes,
        };
        for county in [BAY, HILL, MOOR] {
            coast.sign(county, |plan| {
                plan.region.nodes[0].site.apps = address(county).parse().ok();
                plan.region.origin = Some(Position { latitude: 44.3, longitude: -68.0 });
            });
        }
        for county in [BAY, HILL] {
            coast.settle(county);
            let key = hex::FromHex::from_hex(coast.status(county).me.unwrap().key).unwrap();
            coast.sign(county, |plan| {
                plan.region.desks.push(Desk { name: format!("Desk {county}"), key, home: NodeId(0) });
                plan.region.alerters.push(Alerter { name: "Office".into(), key });
            });
            coast.hand_plan(county, county);
            coast.people[county].wifi = Some(county);
        }
        coast.nodes =
            Vec::from_iter([BAY, HILL, MOOR].map(|county| coast.boot(county, MemoryDisk::default())));
        let ana = coast.settle(BAY);
        coast.run_s(8);
        (coast, ana)
    }

    fn boot(&self, county: usize, disk: MemoryDisk) -> Stack<MemoryDisk> {
        let part = &self.division.parts[county];
        let config = Config {
            atlas: Arc::new(Atlas::new(&part.plan)),
            plan: part.plan.clone(),
            id: NodeId(0),
            keys: self.division.keys[county].clone(),
            seed: std::array::from_fn(|place| county as u8 ^ self.last_number.to_le_bytes()[place % 8]),
            foreign_links: Vec::new(),
        };
        let mut node = Stack::open(config, disk, self.now).unwrap();
        node.handle(self.now, stack::Input::SignedPlan { signed: part.signed().into(), installed: None });
        node
    }

    /// Its gateway loses its power, and starts again at once.
    pub fn reboot(&mut self, county: usize) {
        let theirs =
            Vec::from_iter((0..self.people.len()).filter(|&who| self.people[who].wifi == Some(county)));
        theirs.into_iter().for_each(|who| self.hang_up(who));
        for (connection, ends) in self.pipes.clone().unwrap_or_default() {
            if ends.contains(&county) {
                let closed = || stack::Input::Stream(stream::Input::Closed { connection });
                ends.into_iter().for_each(|end| self.nodes[end].handle(self.now, closed()));
            }
        }
        let mut disk = self.nodes[county].disk_mut().clone();
        disk.power_loss(self.now.as_micros());
        self.last_number += 1;
        self.nodes[county] = self.boot(county, disk);
    }

    pub fn back_up(&mut self, who: usize) -> Base64 {
        self.ask(who, "", Command::Backup { passphrase: PASSPHRASE.into(), with_files: true })
    }

    /// The county's gateway runs the new plan at once.
    pub fn sign(&mut self, county: usize, change: impl FnOnce(&mut Plan)) {
        let part = &mut self.division.parts[county];
        let mut plan = Plan::clone(&part.plan);
        plan.serial += 1;
        change(&mut plan);
        plan.follow([&*part.plan]);
        part.plan = Plan::open(&part.operator.sign(&plan), &part.operator.id()).unwrap().into();
        if let Some(node) = self.nodes.get_mut(county) {
            node.handle(
                self.now,
                stack::Input::Plan(part.plan.clone(), Atlas::new(&part.plan).into(), Vec::new()),
            );
            node.handle(self.now, stack::Input::SignedPlan { signed: part.signed().into(), installed: None });
        }
    }

    pub fn hand_plan(&mut self, who: usize, county: usize) {
        self.ask(who, "", Command::SetRegion { plan: Base64(self.division.parts[county].signed()) })
    }

    pub fn settle(&mut self, county: usize) -> usize {
        let (disk, who) = (Disk::default(), self.people.len());
        let device = self.device_on(&disk);
        self.people.push(Person { disk, device, wifi: None, sockets: BTreeMap::new(), news: Vec::new() });
        self.hand_plan(who, county);
        let home = self.division.parts[county].plan.region.nodes[0].name.clone();
        self.ask::<()>(
            who,
            "",
            Command::CreateIdentity { name: format!("Person {who}"), home, is_walk_up: false },
        );
        who
    }

    fn device_on(&self, disk: &Disk) -> Device {
        Device::new(disk.clone().open("", self.reading()).unwrap(), Box::new(disk.clone()), 8, self.reading())
    }

    fn reading(&self) -> Now {
        Now { wall: self.now + EPOCH, steady: self.now }
    }

    pub fn unix_s(&self) -> u64 {
        (self.reading().wall - Instant::ZERO).as_secs()
    }

    /// As a resident of Bay names it.
    pub fn network(&self, county: usize) -> String {
        if county == BAY { String::new() } else { hex::encode(self.division.parts[county].operator.id().0) }
    }

    /// Joins a county's Wi-Fi, or none, and waits until the app has settled there.
    pub fn go(&mut self, who: usize, county: Option<usize>) {
        if self.people[who].wifi != county {
            self.hang_up(who);
        }
        self.people[who].wifi = county;
        if let Some(county) = county {
            self.ask::<()>(who, "", Command::AddGateway { address: address(county) });
        }
        self.people[who].news.push(SocketEvent::Moved);
        self.run_s(10);
    }

    fn hang_up(&mut self, who: usize) {
        for (socket, (county, connection, _)) in std::mem::take(&mut self.people[who].sockets) {
            self.nodes[county].handle(self.now, stack::Input::AppClosed(connection));
            self.people[who].news.push(SocketEvent::Closed(socket));
        }
    }

    /// No time passes, so it has no gateway yet.
    pub fn restart(&mut self, who: usize) {
        self.hang_up(who);
        self.people[who].news.clear();
        self.people[who].device = self.device_on(&self.people[who].disk);
    }

    /// Moves the identity to a new device, by way of a backup.
    pub fn restore(&mut self, who: usize) {
        let backup = self.back_up(who);
        self.restore_from(who, backup)
    }

    pub fn restore_from(&mut self, who: usize, backup: Base64) {
        self.people[who].disk = Disk::default();
        self.restart(who);
        self.ask(who, "", Command::Restore { backup, passphrase: PASSPHRASE.into() })
    }

    pub fn status(&self, who: usize) -> Status {
        self.people[who].device.status()
    }

    pub fn ask<T: DeserializeOwned>(&mut self, who: usize, network: &str, command: Command) -> T {
        let (now, input) = match network {
            "" => (self.reading(), Input::Own(command)),
            _ => (self.reading(), Input::Guest(GuestCommand::AsGuest { network: network.into(), command })),
        };
        serde_json::from_value(self.people[who].device.handle_input(now, input).unwrap()).unwrap()
    }

    pub fn visit(&mut self, who: usize, county: usize) {
        let (now, network) = (self.reading(), self.network(county));
        self.people[who].device.handle_input(now, Input::Guest(GuestCommand::Visit { network })).unwrap();
    }

    /// Every line that someone has in a network.
    pub fn lines(&mut self, who: usize, network: &str) -> Vec<Message> {
        self.ask(who, network, Command::Changes { contact: None, after: 0 })
    }

    pub fn texts(&mut self, who: usize, network: &str) -> Vec<String> {
        self.lines(who, network).into_iter().filter_map(|line| line.text).collect()
    }

    pub fn run_s(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += TICK;
            (0..self.people.len()).for_each(|who| self.turn(who));
            (0..self.nodes.len()).for_each(|county| self.drive(county));
        }
    }

    fn turn(&mut self, who: usize) {
        let (reading, now) = (self.reading(), self.now);
        let Person { device, wifi, sockets, news, .. } = &mut self.people[who];
        for (&socket, (.., end)) in sockets.iter_mut() {
            end.handle_timeout(now).ok();
            news.extend(
                std::iter::from_fn(|| end.poll_message(now)).map(|it| SocketEvent::Heard(socket, it)),
            );
        }
        if !news.is_empty() {
            device.handle_socket_events(reading, news.drain(..));
        }
        if device.patience(reading) <= TICK {
            device.handle_timeout(reading);
        }
        while let Some(action) = device.poll_action() {
            match action {
                Action::Dial(socket, to) => match wifi.filter(|&county| address(county) == to.address) {
                    Some(county) => {
                        let clock = GatewayClock { unix: reading.wall, run: county as u64, uptime: now };
                        let gateway = Gateway {
                            node: NodeId(0),
                            plan_serial: self.division.parts[county].plan.serial,
                            clock,
                        };
                        let end = NodeEnd::answer(now, [2; 32], &self.division.keys[county], gateway);
                        self.last_number += 1;
                        sockets.insert(socket, (county, AppConnection(self.last_number), end));
                        news.push(SocketEvent::Opened(socket));
                    }
                    None => news.push(SocketEvent::Closed(socket)),
                },
                Action::Write(socket, record) => {
                    let Some((county, connection, end)) = sockets.get_mut(&socket) else { continue };
                    end.handle_message(now, &record).unwrap();
                    for packet in std::iter::from_fn(|| end.poll_event()).filter_map(|it| it.into_packet()) {
                        self.nodes[*county].handle(now, stack::Input::App(*connection, packet));
                    }
                }
                Action::Close(socket) => {
                    if let Some((county, connection, _)) = sockets.remove(&socket) {
                        self.nodes[county].handle(now, stack::Input::AppClosed(connection));
                    }
                }
                Action::Resolve(_) => {}
            }
        }
    }

    fn drive(&mut self, county: usize) {
        let (node, now, mut across) = (&mut self.nodes[county], self.now, Vec::new());
        node.drive(now);
        for output in Vec::from_iter(std::iter::from_fn(|| node.poll_output())) {
            match output {
                Output::Sync => {
                    node.disk_mut().begin_sync();
                    let ok = node.disk_mut().finish_sync();
                    node.handle(now, stack::Input::Synced { ok });
                }
                Output::App(connection, packet) => {
                    let ends = self.people.iter_mut().flat_map(|person| person.sockets.values_mut());
                    ends.filter(|it| it.1 == connection).for_each(|(.., end)| end.send(&packet));
                }
                Output::Stream(output) => across.push(output),
                _ => {}
            }
        }
        across.into_iter().for_each(|output| self.pipe(county, output));
    }

    fn pipe(&mut self, from: usize, output: stream::Output) {
        let Some(pipes) = &mut self.pipes else { return };
        let (connection, input) = match output {
            stream::Output::Dial(link) => {
                let far = 1 + self.division.parts[from].links[link.index()].index();
                self.last_number += 1;
                let connection = Connection(self.last_number);
                pipes.insert(connection, [BAY, far]);
                let opened = stream::Input::Opened { connection, dialled: Some(link) };
                self.nodes[from].handle(self.now, stack::Input::Stream(opened));
                (connection, stream::Input::Opened { connection, dialled: None })
            }
            stream::Output::Write { connection, bytes } => {
                (connection, stream::Input::Received { connection, bytes })
            }
            stream::Output::Close { connection } => (connection, stream::Input::Closed { connection }),
        };
        let to = pipes[&connection].into_iter().find(|&end| end != from).unwrap();
        self.nodes[to].handle(self.now, stack::Input::Stream(input));
    }
}
