//! Two gateways on a fiber, and the apps of those who live there.

use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use harbor_daemon::Daemon;
use harbor_desktop::api::{
    Base64, Cause, Command, Content, Conversation, Label, Message, Problem, State, Status, Trust,
};
use harbor_desktop::{Folder, Session};
use harbor_region::{Desk, KeyFile, NodeId, NodeKeys, OperatorKey, Plan, Region};
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// Only a broken app makes a test wait this long.
const PATIENCE: Duration = Duration::from_secs(60);
pub const EAST: usize = 0;
pub const WEST: usize = 1;

const REGION: &str = r#"
name = "town"
node = [
    { name = "east", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64 },
    { name = "west", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 64 },
]
link = [{ name = "cable", a = "west", b = "east", carrier = "fiber", rate_bps = 100000000 }]
"#;

pub struct Town {
    /// Dropping a runtime stops its node.
    pub nodes: [Option<Runtime>; 2],
    /// What residents are given. Nodes add their addresses as they start.
    pub plan: Plan,
    keys: Vec<NodeKeys>,
    dial: String,
    folder: TempDir,
}

fn operator() -> OperatorKey {
    OperatorKey::new([7; 32])
}

/// All tests' nodes have the same keys, so one that was given a stopped node's port could pass for it. On Linux, which has
/// many loopback addresses, each of these is for one caller only.
fn own_address() -> Ipv4Addr {
    static GIVEN: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    let own = Ipv4Addr::new(127, GIVEN.fetch_add(1, Ordering::Relaxed), high, low);
    if cfg!(target_os = "linux") { own } else { Ipv4Addr::LOCALHOST }
}

impl Town {
    /// No node runs yet.
    pub fn dark() -> Result<Self> {
        let (plan, keys) = Plan::with_seeded_keys(Region::parse(REGION)?, 1);
        let town =
            Self { nodes: [None, None], plan, keys, dial: String::new(), folder: tempfile::tempdir()? };
        harbor_daemon::config::mark_as_scratch(town.folder.path())?;
        town.sign_for_nodes()?;
        Ok(town)
    }

    /// Starts a dark town's nodes with the plan as it is now.
    pub fn start_with_desks(&mut self) -> Result<()> {
        self.sign_for_nodes()?;
        [EAST, WEST].into_iter().try_for_each(|node| self.start(node))
    }

    fn sign_for_nodes(&self) -> Result<()> {
        Ok(fs::write(self.path("plan"), operator().sign(&self.plan))?)
    }

    pub fn new() -> Result<Self> {
        let mut town = Self::dark()?;
        town.start(EAST)?;
        town.start(WEST)?;
        Ok(town)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// West dials east, so east starts first.
    pub fn start(&mut self, index: usize) -> Result<()> {
        let node = self.plan.region.nodes[index].name.clone();
        let (config, any) = (self.path(&format!("{node}.toml")), format!("'{}:0'", own_address()));
        let listen = format!("listen = {{ links = {any}, apps = {any}, status = {any} }}");
        fs::write(
            &config,
            format!("region = 'plan'\nkey = '{node}.key'\ndata = '{node}'\n{listen}\n{}", self.dial),
        )?;
        let key = KeyFile { node, keys: self.keys[index].clone(), operator: operator().id() };
        fs::write(config.with_extension("key"), key.to_toml())?;

        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let report = runtime.block_on(async {
            let daemon = Daemon::open(&config)?;
            let remote = daemon.remote();
            tokio::spawn(daemon.run());
            remote.report().await
        })?;
        self.dial = format!("dial = {{ cable = '{}' }}", report.listen.links);
        self.plan.region.nodes[index].site.apps = Some(report.listen.apps);
        self.nodes[index] = Some(runtime);
        Ok(())
    }

    /// Signs the plan as it is now, with a new serial.
    pub fn update(&mut self) -> Command {
        self.plan.serial += 1;
        Command::SetRegion { plan: Base64(operator().sign(&self.plan)) }
    }

    pub fn open(&self, name: &str) -> Result<App> {
        Ok(App(Session::open(&Folder::open(&self.path(name))?)?))
    }

    pub fn settle(&mut self, name: &str, home: &str) -> Result<App> {
        let mut app = self.open(name)?;
        app.order(self.update())?;
        app.order(Command::CreateIdentity { name: name.into(), home: home.into(), is_walk_up: false })?;
        Ok(app)
    }

    /// A dispatch desk in the east, which the plan names from now on.
    pub fn staff(&mut self, name: &str) -> Result<App> {
        let mut desk = self.settle(name, "east")?;
        self.list_desk(name, &mut desk).and(Ok(desk))
    }

    pub fn list_desk(&mut self, name: &str, desk: &mut App) -> Result<()> {
        let key = hex::FromHex::from_hex(&desk.0.me()?.key)?;
        self.plan.region.desks.push(Desk { name: name.into(), key, home: NodeId(0) });
        desk.order(self.update())
    }

    /// Ana in the east and Ben in the west, with each other's cards.
    pub fn friends(&mut self) -> Result<(App, App)> {
        let (mut ana, mut ben) = (self.settle("Ana", "east")?, self.settle("Ben", "west")?);
        ana.add(&ben, "", false)?;
        ben.add(&ana, "", false)?;
        Ok((ana, ben))
    }
}

pub struct App(pub Session);

impl App {
    pub fn order(&mut self, command: Command) -> Result<()> {
        self.0.call(&command)
    }

    pub fn card(&self) -> Result<String> {
        Ok(self.0.me()?.card.clone())
    }

    pub fn add(&mut self, other: &App, name: &str, replace: bool) -> Result<Conversation> {
        self.0.call(&Command::AddContact { card: other.card()?, name: name.into(), replace })
    }

    pub fn send(&mut self, contact: &str, content: Content) -> Result<Message> {
        self.0.call(&Command::Send { contact: contact.into(), label: Label::random(), content })
    }

    pub fn say(&mut self, contact: &str, text: &str) -> Result<Message> {
        self.send(contact, Content::Text(text.into()))
    }

    /// Returns once the other app has confirmed it.
    pub fn deliver(&mut self, contact: &str, content: Content) -> Result<()> {
        let sent = self.send(contact, content)?;
        self.await_change(|message| message.id == sent.id && message.state == State::Delivered).map(drop)
    }

    pub fn await_change(&mut self, holds: impl Fn(&Message) -> bool) -> Result<Message> {
        let (mut seen, deadline) = (0, Some(Instant::now() + PATIENCE));
        loop {
            let changes = self.0.next_changes(None, &mut seen, deadline)?;
            ensure!(!changes.is_empty(), "no such message came");
            if let Some(message) = changes.into_iter().find(&holds) {
                return Ok(message);
            }
        }
    }

    pub fn await_status(&mut self, holds: impl Fn(&Status) -> bool) -> Result<()> {
        ensure!(self.0.wait_until(Some(Instant::now() + PATIENCE), holds)?, "{:?}", self.0.status());
        Ok(())
    }

    pub fn open(&mut self, contact: &str) -> Result<Conversation> {
        self.0.call(&Command::Open { contact: contact.into() })
    }

    pub fn trust(&mut self, contact: &str, trust: Trust) -> Result<()> {
        self.order(Command::SetTrust { contact: contact.into(), trust })
    }

    pub fn messages(&mut self, contact: &str) -> Result<Vec<Message>> {
        self.0.call(&Command::Messages { contact: contact.into(), before: None })
    }

    pub fn texts(&mut self, contact: &str) -> Result<Vec<String>> {
        Ok(self.messages(contact)?.into_iter().filter_map(|message| message.text).collect())
    }

    pub fn conversations(&mut self) -> Result<Vec<Conversation>> {
        self.0.call(&Command::Conversations {
            search: String::new(),
            skip: Some(0),
            without_emergencies: false,
        })
    }
}

pub fn text(text: &str) -> Content {
    Content::Text(text.into())
}

pub fn emergency(text: &str) -> Content {
    Content::Emergency(text.into())
}

pub fn file(name: &str, bytes: &[u8]) -> Content {
    Content::File { name: name.into(), bytes: Base64(bytes.into()) }
}

pub fn cause<T>(outcome: Result<T>) -> Option<Cause> {
    Some(outcome.err()?.downcast_ref::<Problem>()?.cause)
}
