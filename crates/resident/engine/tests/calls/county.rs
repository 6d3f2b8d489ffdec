//! Three gateways in a row, and apps whose databases outlast them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use harbor_applink::Gateway;
use harbor_bundle::app::{GatewayClock, Packet, ToApp};
use harbor_bundle::{Instant, Kind, Mailbox};
use harbor_calls::Marks;
use harbor_engine::api::{
    Base64, Call, Command, Content, Conversation, Found, Label, Mark, Message, Problem, Section, Stage, State,
};
use harbor_engine::{Database, Engine, Now, Order, Reserve, Traffic};
use harbor_region::{Desk, LinkId, NodeId, NodeKeys, OperatorKey, Plan, Position, Region};
use harbor_stack::{AppConnection, Atlas, Config, Input, Output, SecondFolder, Stack};
use harbor_store::MemoryDisk;
use harbor_stream::{self as stream, Connection};
use serde::de::DeserializeOwned;

pub const HALL: usize = 0;
pub const QUAY: usize = 1;
pub const HILL: usize = 2;
pub const ORIGIN: Position = Position { latitude: 44.3, longitude: -68.0 };
/// The conversation that holds a resident's calls.
pub const DISPATCH: &str = "Emergency call";
/// How long every pipe and every sync takes.
const DELAY: Duration = Duration::from_millis(2);
const EPOCH: Duration = Duration::from_secs(1_800_000_000);

/// The quay is nearer to the hall than to the hill.
pub const REGION: &str = r#"
name = "county"
node = [
    { name = "hall", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
    { name = "quay", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 64 },
    { name = "hill", kind = "gateway", x_km = 9, y_km = 0, storage_mib = 64 },
]
link = [
    { name = "a", a = "hall", b = "quay", carrier = "fiber", rate_bps = 100000000 },
    { name = "b", a = "hall", b = "hill", carrier = "fiber", rate_bps = 100000000 },
    { name = "c", a = "quay", b = "hill", carrier = "fiber", rate_bps = 100000000 },
]
"#;

pub struct County {
    pub now: Instant,
    /// As the operator has it. [`County::publish`] signs it.
    pub plan: Plan,
    pub operator: OperatorKey,
    /// How far the gateways' clocks are behind, and ahead.
    pub gateways_behind: Duration,
    pub gateways_ahead: Duration,
    /// What nodes start on.
    pub signed: (Arc<Plan>, Vec<u8>),
    keys: Vec<NodeKeys>,
    nodes: Vec<Node>,
    pub apps: Vec<App>,
    pending: VecDeque<(Instant, Delivery)>,
    connections: BTreeMap<Connection, LinkId>,
    last_number: u64,
}

struct Node {
    stack: Option<Stack<MemoryDisk>>,
    disk: MemoryDisk,
    boot: u64,
    second: Option<SecondFolder<MemoryDisk>>,
}

type OpenReserve = dyn Fn(&Database, &str) -> Box<dyn Reserve>;

pub struct App {
    pub name: &'static str,
    pub home: usize,
    pub wall_ahead: Duration,
    /// The next delivery never gets to it, so its gateway keeps that until it attaches again.
    pub misses_next: bool,
    /// Nor does any of this kind.
    pub misses: Option<Kind>,
    /// Sets the device's room as the app opens, given its connection and the database's name.
    pub reserve: Box<OpenReserve>,
    engine: Option<Engine>,
    /// A database in memory lasts while any connection to it does.
    database: (String, Database),
    link: Option<(usize, AppConnection)>,
    due: Instant,
}

enum Delivery {
    Node(usize, u64, Input),
    App(usize, AppConnection, ToApp),
}

impl County {
    pub fn new(region: &str) -> Self {
        let (mut plan, keys) = Plan::with_seeded_keys(Region::parse(region).unwrap(), 1);
        plan.region.origin = Some(ORIGIN);
        let nodes = keys
            .iter()
            .map(|_| Node { stack: None, disk: MemoryDisk::default(), boot: 0, second: None })
            .collect();
        let operator = OperatorKey::new([7; 32]);
        let signed = (Arc::new(plan.clone()), operator.sign(&plan));
        let (now, gateways_behind) = (Instant::ZERO, Duration::ZERO);
        let (apps, pending, connections) = Default::default();
        Self {
            now,
            plan,
            operator,
            gateways_behind,
            gateways_ahead: Duration::ZERO,
            signed,
            keys,
            nodes,
            apps,
            pending,
            connections,
            last_number: 0,
        }
    }

    /// Maria and Dev at the hall, Pat on the hill, and Ana, who lives at the quay. All are running.
    pub fn staffed() -> (Self, [usize; 4]) {
        let mut county = Self::new(REGION);
        let people = [("Maria", HALL), ("Dev", HALL), ("Pat", HILL), ("Ana", QUAY)];
        let people = people.map(|(name, home)| county.settle(name, home));
        people[..3].iter().for_each(|&who| county.list(who));
        county.begin();
        (county, people)
    }

    /// Signs the plan, and starts every node and app.
    pub fn begin(&mut self) {
        self.publish();
        (0..self.nodes.len()).for_each(|node| self.start_node(node));
        self.run_s(6);
        (0..self.apps.len()).for_each(|who| self.start(who));
        self.run_s(2);
    }

    fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn new_database() -> (String, Database) {
        let name = format!("file:/{}?vfs=memdb", Label::random().0);
        let keeper = Database::open(&name).unwrap();
        (name, keeper)
    }

    /// A resident whose app has the plan as it was last signed, and is not running.
    pub fn settle(&mut self, name: &'static str, home: usize) -> usize {
        let (database, who) = (Self::new_database(), self.apps.len());
        self.apps.push(App {
            name,
            home,
            wall_ahead: Duration::ZERO,
            misses_next: false,
            misses: None,
            reserve: Box::new(|_, _| Box::new(())),
            engine: None,
            database,
            link: None,
            due: self.now,
        });
        self.open(who);
        self.order(who, Command::SetRegion { plan: Base64(self.signed.1.clone()) });
        let home = self.plan.region.nodes[home].name.clone();
        self.order(who, Command::CreateIdentity { name: name.into(), home, is_walk_up: false });
        self.stop(who);
        who
    }

    pub fn list(&mut self, who: usize) {
        let was_running = self.is_running(who);
        self.open(who);
        let key = hex::FromHex::from_hex(&self.engine(who).status().me.as_ref().unwrap().key).unwrap();
        let App { name, home, .. } = self.apps[who];
        self.plan.region.desks.push(Desk { name: name.into(), key, home: NodeId::at(home) });
        if !was_running {
            self.stop(who);
        }
    }

    pub fn revoke(&mut self, who: usize) {
        self.plan.region.desks.retain(|desk| desk.name != self.apps[who].name);
        self.publish();
    }

    /// Nodes get it at once, and apps from their nodes.
    pub fn publish(&mut self) {
        self.plan.serial += 1;
        self.plan.follow([&*self.signed.0]);
        self.plan.follow_desks_of(&self.signed.0);
        let signed = self.operator.sign(&self.plan);
        self.signed = (Arc::new(Plan::open(&signed, &OperatorKey::new([7; 32]).id()).unwrap()), signed);
        for node in 0..self.nodes.len() {
            self.give(
                node,
                Input::Plan(self.signed.0.clone(), Arc::new(Atlas::new(&self.signed.0)), Vec::new()),
            );
            self.give(node, self.signed_plan());
        }
    }

    fn signed_plan(&self) -> Input {
        Input::SignedPlan { signed: self.signed.1.clone().into(), installed: None }
    }

    pub fn hand_plan_to(&mut self, who: usize) {
        self.order(who, Command::SetRegion { plan: Base64(self.signed.1.clone()) });
    }

    pub fn start_node(&mut self, node: usize) {
        let (boot, plan) = (self.number(), self.signed.0.clone());
        let config = Config {
            atlas: Arc::new(Atlas::new(&plan)),
            plan,
            id: NodeId::at(node),
            keys: self.keys[node].clone(),
            seed: std::array::from_fn(|place| boot.to_le_bytes()[place % 8]),
            foreign_links: Vec::new(),
        };
        let disk = std::mem::take(&mut self.nodes[node].disk);
        (self.nodes[node].stack, self.nodes[node].boot) =
            (Some(Stack::open(config, disk, self.now).unwrap()), boot);
        self.give(node, self.signed_plan());
        self.give(node, Input::PlanTime(self.now - Instant::ZERO));
        if let Some(mut second) = self.nodes[node].second.take() {
            self.open_second_folder(node, second.store_mut().disk_mut().clone());
        }
    }

    pub fn open_second_folder(&mut self, node: usize, disk: MemoryDisk) {
        let quota_bytes = self.plan.region.nodes[node].storage_bytes;
        self.nodes[node].second = Some(SecondFolder::open(disk, quota_bytes, self.number()).unwrap());
    }

    fn serve_second_folder(&mut self, node: usize) {
        let Node { stack: Some(stack), second: Some(second), .. } = &mut self.nodes[node] else { return };
        while let Some(letter) = stack.poll_second_folder() {
            second.handle_letter(self.now, &letter);
        }
        let (store, now_ms) = (second.store_mut(), self.now.as_micros() / 1000);
        if store.drive(now_ms) {
            store.disk_mut().begin_sync();
            let ok = store.disk_mut().finish_sync();
            store.handle_sync(now_ms, ok);
        }
        second.poll_letters(self.now).into_iter().for_each(|it| self.give(node, Input::SecondFolder(it)));
    }

    pub fn kill_node(&mut self, node: usize) {
        let mut disk = self.nodes[node].stack.take().unwrap().into_disk();
        disk.power_loss(self.now.as_micros());
        self.nodes[node].disk = disk;
        for who in 0..self.apps.len() {
            if self.apps[who].link.is_some_and(|(at, _)| at == node) {
                self.leave(who);
            }
        }
    }

    /// Restarts it with nothing on its disk.
    pub fn wipe_node(&mut self, node: usize) {
        self.restore_node(node, MemoryDisk::default());
    }

    /// All at once, so that no mirror gives anything back. The running apps attach again, but for the hall's.
    pub fn wipe_nodes(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.wipe_node(node));
        self.run_s(6);
        let running = Vec::from_iter(
            (0..self.apps.len()).filter(|&who| self.is_running(who) && self.apps[who].home != HALL),
        );
        running.into_iter().for_each(|who| self.start(who));
    }

    /// Takes a USB stick from one node to another.
    pub fn carry(&mut self, from: usize, to: usize) {
        use harbor_file::{Input, Output};
        self.ask_of_stick(from, Input::Export { to: self.plan.region.nodes[to].name.clone(), all: false });
        while let Output::File { contents, .. } =
            self.ask_of_stick(from, Input::Next(harbor_bundle::Lane::Bulk))
        {
            self.ask_of_stick(to, Input::Import(contents));
        }
        self.run_s(5);
    }

    fn ask_of_stick(&mut self, node: usize, input: harbor_file::Input) -> harbor_file::Output {
        self.give(node, Input::File(harbor_file::Request::Here(input)));
        self.run_s(1);
        self.nodes[node].stack.as_mut().unwrap().poll_file_answer().unwrap()
    }

    /// How many emergencies can't leave a node, and where the oldest is bound.
    pub fn stuck_at(&mut self, node: usize) -> Option<(u64, String)> {
        let stuck = self.nodes[node].stack.as_mut().unwrap().stuck_emergency(self.now)?;
        Some((stuck.count, stuck.target))
    }

    pub fn copy_disk(&mut self, node: usize) -> MemoryDisk {
        self.nodes[node].stack.as_mut().unwrap().disk_mut().clone()
    }

    pub fn restore_node(&mut self, node: usize, disk: MemoryDisk) {
        self.kill_node(node);
        self.nodes[node].disk = disk;
        self.start_node(node);
    }

    fn reading(&self, who: usize) -> Now {
        Now { wall: self.now + EPOCH + self.apps[who].wall_ahead, steady: self.now }
    }

    pub fn engine(&mut self, who: usize) -> &mut Engine {
        self.apps[who].engine.as_mut().unwrap()
    }

    pub fn is_running(&self, who: usize) -> bool {
        self.apps[who].engine.is_some()
    }

    /// Starts the app, with no gateway in reach.
    pub fn open(&mut self, who: usize) {
        if !self.is_running(who) {
            let database = Database::open(&self.apps[who].database.0).unwrap();
            let reserve = (self.apps[who].reserve)(&database, &self.apps[who].database.0);
            self.apps[who].engine = Some(Engine::with_reserve(database, reserve, self.reading(who)).unwrap());
            self.hear_orders(who);
        }
    }

    pub fn start(&mut self, who: usize) {
        self.go(who, self.apps[who].home);
    }

    pub fn go(&mut self, who: usize, node: usize) {
        self.connect(who, node);
        self.run(50 * DELAY);
    }

    pub fn connect(&mut self, who: usize, node: usize) {
        self.open(who);
        self.leave(who);
        let (unix, run) =
            (self.now + (EPOCH + self.gateways_ahead - self.gateways_behind), self.nodes[node].boot);
        let clock = GatewayClock { unix, run, uptime: self.now };
        self.apps[who].link = Some((node, AppConnection(self.number())));
        let gateway = Gateway { node: NodeId::at(node), plan_serial: self.plan.serial, clock };
        self.tell(who, Traffic::Opened(gateway));
    }

    pub fn leave(&mut self, who: usize) {
        if let Some((node, connection)) = self.apps[who].link.take() {
            self.give(node, Input::AppClosed(connection));
            self.tell(who, Traffic::Closed);
        }
    }

    pub fn stop(&mut self, who: usize) {
        self.leave(who);
        self.apps[who].engine = None;
    }

    pub fn run_sql(&self, who: usize, sql: &str) {
        self.apps[who].database.1.execute_batch(sql).unwrap();
    }

    /// Whether any of the client's records has these bytes.
    pub fn records_hold(&self, who: usize, bytes: &[u8]) -> bool {
        let sql = "SELECT count(*) > 0 FROM record WHERE instr(value, ?)";
        self.apps[who].database.1.query_row(sql, [bytes], |row| row.get(0)).unwrap()
    }

    /// Restarts a desk's app with the records that 0.3.0 would have, which lack its calls' sealed copies.
    pub fn forget_what_is_new(&mut self, who: usize) {
        self.downgrade(who, false);
    }

    /// Gives each of a desk's calls the start of its tag as its id, as 0.3.0 did.
    pub fn forget_what_is_new_and_the_ids(&mut self, who: usize) {
        self.downgrade(who, true);
    }

    /// A dispatcher's copies of calls.
    pub fn table_of(&self, who: usize) -> Vec<harbor_calls::Call> {
        let database = &self.apps[who].database.1;
        let mut query = database.prepare("SELECT value FROM record WHERE key >> 56 = 20").unwrap();
        let rows = query.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap();
        rows.map(|row| postcard::from_bytes::<([u8; 8], _)>(&row.unwrap()).unwrap().1).collect()
    }

    /// The one that has these words.
    pub fn value_of(&self, who: usize, words: &str) -> Option<harbor_calls::Call> {
        let sql = "SELECT call_id FROM message WHERE text = ?";
        let id: i64 = self.apps[who].database.1.query_row(sql, [words], |row| row.get(0)).ok()?;
        let name = harbor_calls::name_of(id.cast_unsigned());
        self.table_of(who).into_iter().find(|call| call.words.contains_key(&name))
    }

    pub fn is_attached(&self, who: usize) -> bool {
        self.apps[who].link.is_some()
    }

    fn downgrade(&mut self, who: usize, is_by_tag: bool) {
        type Word = ([u8; 8], Option<(u64, (Mailbox, Vec<u8>), Marks)>);
        self.stop(who);
        let words = BTreeMap::from_iter(self.table_of(who).into_iter().flat_map(|call| call.words));
        let database = &self.apps[who].database.1;
        let mut query = database.prepare("SELECT value FROM record WHERE key >> 56 = 21").unwrap();
        for word in Vec::from_iter(query.query_map([], |row| row.get::<_, Vec<u8>>(0)).unwrap()) {
            let (_, Some((id, caller, marks))): Word = postcard::from_bytes(&word.unwrap()).unwrap() else {
                continue;
            };
            let record =
                postcard::to_allocvec(&(Some(caller), false, None::<()>, marks, Vec::<()>::new())).unwrap();
            let sealed = words[&harbor_calls::name_of(id)].sealed.first().unwrap();
            let tag = &sealed[if sealed[0] == harbor_bundle::Call::KEYED { 33 } else { 7 }..];
            let old = if is_by_tag { u64::from_be_bytes(*tag.first_chunk().unwrap()) >> 8 } else { id };
            let [id, old] = [id, old].map(u64::cast_signed);
            database.execute("INSERT INTO record VALUES ((10 << 56) + ?, ?)", (old, record)).unwrap();
            database.execute("UPDATE message SET call_id = ? WHERE call_id = ?", [old, id]).unwrap();
        }
        drop(query);
        database
            .execute("DELETE FROM record WHERE key >> 56 BETWEEN 20 AND 31 OR key = (12 << 56) + 3", [])
            .unwrap();
        self.open(who);
    }

    /// Restarts a desk's app with its replies as 0.5.0 stored them.
    pub fn forget_positions(&mut self, who: usize) {
        self.stop(who);
        let sql = "UPDATE message SET pos = NULL;
            UPDATE message SET state = 'colleagues', written_at_ms = at_ms WHERE author IS NOT NULL";
        self.apps[who].database.1.execute_batch(sql).unwrap();
        self.start(who);
    }

    /// As if its folder had been put back unnoticed, from before any call.
    pub fn forget_own_calls(&mut self, who: usize) {
        self.stop(who);
        let sql = "DELETE FROM record WHERE key >> 56 = 8; DELETE FROM message WHERE call IS NOT NULL";
        self.run_sql(who, sql);
    }

    pub fn back_up(&mut self, who: usize) -> Base64 {
        self.ask(who, Command::Backup { passphrase: "correct horse".into(), with_files: true }).unwrap()
    }

    /// The device is lost, and a new one has the backup. It has no gateway in reach yet.
    pub fn restore(&mut self, who: usize, backup: Base64) {
        self.restore_with_plan(who, backup, false);
    }

    pub fn restore_with_plan(&mut self, who: usize, backup: Base64, has_plan_first: bool) {
        self.erase_device(who);
        has_plan_first.then(|| self.hand_plan_to(who));
        self.order(who, Command::Restore { backup, passphrase: "correct horse".into() });
    }

    pub fn erase_device(&mut self, who: usize) {
        self.stop(who);
        self.apps[who].database = Self::new_database();
        self.open(who);
    }

    pub fn ask<T: DeserializeOwned>(&mut self, who: usize, command: Command) -> Result<T, Problem> {
        let now = self.reading(who);
        let answer = self.engine(who).handle_command(now, command);
        self.hear_orders(who);
        Ok(serde_json::from_value(answer?).unwrap())
    }

    pub fn order(&mut self, who: usize, command: Command) {
        self.ask::<()>(who, command).unwrap();
    }

    fn tell(&mut self, who: usize, traffic: Traffic) {
        let now = self.reading(who);
        self.engine(who).handle_traffic(now, [traffic]);
        self.hear_orders(who);
    }

    fn hear_orders(&mut self, who: usize) {
        while let Some(order) = self.engine(who).poll_order() {
            match (order, self.apps[who].link) {
                (Order::Send(body), Some((node, connection))) => {
                    self.give(node, Input::App(connection, Packet { slot: 0, body }))
                }
                (Order::Close, _) => self.leave(who),
                _ => {}
            }
        }
        let now = self.reading(who);
        self.apps[who].due = self.now + self.engine(who).patience(now).max(DELAY);
    }

    fn give(&mut self, node: usize, input: Input) {
        self.pending.push_back((self.now + DELAY, Delivery::Node(node, self.nodes[node].boot, input)));
    }

    pub fn run_s(&mut self, seconds: u64) {
        self.run(Duration::from_secs(seconds));
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let nodes = self.nodes.iter().filter_map(|node| {
                let second = node.second.as_ref().and_then(SecondFolder::deadline);
                node.stack.as_ref()?.deadline().into_iter().chain(second).min()
            });
            let apps = self.apps.iter().filter(|app| app.engine.is_some()).map(|app| app.due);
            let next = nodes.chain(apps).chain(self.pending.front().map(|&(at, _)| at)).min();
            let Some(next) = next.filter(|&next| next <= end) else { break };
            self.now = self.now.max(next);
            self.step(self.now);
        }
        self.now = end;
    }

    fn step(&mut self, now: Instant) {
        while let Some((_, delivery)) = self.pending.pop_front_if(|(at, _)| *at <= now) {
            match delivery {
                Delivery::Node(node, boot, mut input) => {
                    let node = &mut self.nodes[node];
                    let Some(stack) = node.stack.as_mut().filter(|_| node.boot == boot) else { continue };
                    if let Input::Synced { ok } = &mut input {
                        *ok = stack.disk_mut().finish_sync();
                    }
                    stack.handle(now, input);
                }
                Delivery::App(node, connection, packet) => {
                    let who = self.apps.iter().position(|app| app.link == Some((node, connection)));
                    let Some(who) = who else { continue };
                    let app = &mut self.apps[who];
                    if !matches!(&packet, ToApp::Deliver(it)
                        if app.misses == Some(it.envelope.kind) || std::mem::take(&mut app.misses_next))
                    {
                        self.tell(who, Traffic::Packet(packet));
                    }
                }
            }
        }
        for node in 0..self.nodes.len() {
            self.nodes[node].stack.iter_mut().for_each(|stack| stack.drive(now));
            while let Some(output) = self.nodes[node].stack.as_mut().and_then(Stack::poll_output) {
                self.carry_out(node, output);
            }
            self.serve_second_folder(node);
        }
        for who in 0..self.apps.len() {
            if self.is_running(who) && self.apps[who].due <= now {
                let reading = self.reading(who);
                self.engine(who).handle_timeout(reading);
                self.hear_orders(who);
            }
        }
    }

    fn carry_out(&mut self, node: usize, output: Output) {
        match output {
            Output::Sync => {
                self.nodes[node].stack.as_mut().unwrap().disk_mut().begin_sync();
                self.give(node, Input::Synced { ok: true });
            }
            Output::Stream(stream::Output::Dial(link)) => {
                let connection = Connection(self.number());
                self.connections.insert(connection, link);
                if self.pipe(node, connection, stream::Input::Opened { connection, dialled: None }) {
                    self.give(node, Input::Stream(stream::Input::Opened { connection, dialled: Some(link) }));
                }
            }
            Output::Stream(stream::Output::Write { connection, bytes }) => {
                self.pipe(node, connection, stream::Input::Received { connection, bytes });
            }
            Output::Stream(stream::Output::Close { connection }) => {
                self.pipe(node, connection, stream::Input::Closed { connection });
            }
            Output::App(connection, Packet { body, .. }) => {
                self.pending.push_back((self.now + DELAY, Delivery::App(node, connection, body)))
            }
            _ => {}
        }
    }

    fn pipe(&mut self, from: usize, connection: Connection, input: stream::Input) -> bool {
        let link = &self.plan.region.links[self.connections[&connection].index()];
        let peer = if link.a.index() == from { link.b } else { link.a }.index();
        let is_up = self.nodes[peer].stack.is_some();
        if is_up {
            self.give(peer, Input::Stream(input));
        }
        is_up
    }
}

/// What people do and see. Each deed is followed by a second in which the network carries it.
impl County {
    pub fn call(&mut self, who: usize, words: &str) -> Message {
        self.call_as(who, words, true)
    }

    pub fn call_as(&mut self, who: usize, words: &str, with_name: bool) -> Message {
        let command = Command::Call {
            label: Label::random(),
            words: words.into(),
            with_name,
            position: None,
            details: Default::default(),
        };
        let message = self.ask(who, command).unwrap();
        self.run_s(1);
        message
    }

    pub fn say(&mut self, who: usize, contact: &str, words: &str) -> Message {
        let (contact, content) = (contact.into(), Content::Text(words.into()));
        let message = self.ask(who, Command::Send { contact, label: Label::random(), content }).unwrap();
        self.run_s(1);
        message
    }

    pub fn reply(&mut self, who: usize, call: &str, words: &str) -> Message {
        let contact = self.shown(who, call).unwrap().contact;
        self.say(who, &contact, words)
    }

    pub fn try_mark(&mut self, who: usize, call: &str, mark: Mark, take_over: bool) -> Result<(), Problem> {
        let messages = vec![self.shown(who, call).unwrap().id];
        let outcome = self.ask(who, Command::MarkCalls { messages, mark, take_over, seen: None });
        self.run_s(1);
        outcome
    }

    pub fn mark(&mut self, who: usize, call: &str, mark: Mark) {
        self.try_mark(who, call, mark, false).unwrap();
    }

    pub fn stop_once_saved(&mut self, who: usize, words: &str) {
        while self.stage(who, words) == Some(Stage::Waiting) {
            self.run(DELAY / 2);
        }
        self.stop(who);
    }

    pub fn touch(&mut self, who: usize) {
        self.order(who, Command::Attend);
        self.run_s(1);
    }

    /// Stays at the desk for this long, and takes nothing.
    pub fn sit(&mut self, who: usize, seconds: u64) {
        (0..seconds).for_each(|_| self.touch(who));
    }

    /// The conversation that has these words is in sight.
    pub fn read(&mut self, who: usize, words: &str) {
        let (contact, revision) =
            (self.shown(who, words).unwrap().contact, self.engine(who).status().revision);
        self.order(who, Command::MarkRead { contact, revision, in_sight: None });
        self.run_s(1);
    }

    /// A desk's calls, in order of arrival.
    pub fn log(&mut self, who: usize) -> Vec<Message> {
        let found: Vec<Found> = self.ask(who, Command::Emergencies { only_handled: false, skip: 0 }).unwrap();
        found.into_iter().map(|found| found.message).collect()
    }

    pub fn shown(&mut self, who: usize, words: &str) -> Option<Message> {
        self.log(who).into_iter().find(|message| message.text.as_deref() == Some(words))
    }

    /// A call's stage and dispatchers, as its caller or a desk sees them.
    pub fn standing(&mut self, who: usize, words: &str) -> Option<(Stage, String)> {
        let own = self.own_lines(who).into_iter().find(|message| message.text.as_deref() == Some(words));
        let Call { stage, by, .. } = own.or_else(|| self.shown(who, words))?.call?;
        Some((stage, by.join(", ")))
    }

    pub fn stage(&mut self, who: usize, words: &str) -> Option<Stage> {
        Some(self.standing(who, words)?.0)
    }

    /// All the texts of the conversation at a desk that has these words.
    pub fn thread(&mut self, who: usize, words: &str) -> Vec<String> {
        let contact = self.shown(who, words).unwrap().contact;
        let lines: Vec<Message> = self.ask(who, Command::Messages { contact, before: None }).unwrap();
        lines.into_iter().filter_map(|line| line.text).collect()
    }

    pub fn own_lines(&mut self, who: usize) -> Vec<Message> {
        self.ask(who, Command::Messages { contact: DISPATCH.into(), before: None }).unwrap_or_default()
    }

    /// What a caller has from the desks, with `?` for a pending line and `-` for a missing one.
    pub fn replies(&mut self, who: usize) -> Vec<String> {
        let line = |message: Message| match message.state {
            State::Received => message.text,
            State::Pending => Some("?".into()),
            State::Missing => Some("-".into()),
            _ => None,
        };
        self.own_lines(who).into_iter().filter_map(line).collect()
    }

    /// The words of each row of a part of a desk's queue.
    pub fn queue(&mut self, who: usize, section: Section) -> Vec<Vec<String>> {
        let rows: Vec<Conversation> = self.ask(who, Command::Queue { section, skip: 0, only: None }).unwrap();
        rows.into_iter().map(|row| row.calls.into_iter().filter_map(|call| call.text).collect()).collect()
    }
}

pub fn by(stage: Stage, names: &str) -> Option<(Stage, String)> {
    Some((stage, names.into()))
}

/// The usual few, or those that `HARBOR_FIRST_SEED` and `HARBOR_SEEDS` ask for. Each is printed as it begins.
pub fn seeds(once_failed: &[u64]) -> impl Iterator<Item = u64> {
    let number = |name, usual| std::env::var(name).map_or(usual, |text: String| text.parse().unwrap());
    let first = number("HARBOR_FIRST_SEED", 0);
    let again = once_failed.iter().copied().filter(move |_| first == 0);
    (first..first + number("HARBOR_SEEDS", 16)).chain(again).inspect(|seed| println!("seed {seed}"))
}
