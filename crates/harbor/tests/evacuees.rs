//! Residents of three counties at the command line, on real nodes. The hills are the coast's refuge.
//!
//! ```text
//! quay (coast) --- mill (hills) --- croft (moors)
//! ```

mod ports;

use std::fs;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use harbor_region::{Alerter, Desk, Division, KeyFile, NodeId, OperatorKey, Plan, Region};
use serde_json::Value;
use tempfile::TempDir;

/// Only a broken network makes a test wait this long.
const PATIENCE: Duration = Duration::from_secs(240);
const NODES: [&str; 3] = ["quay", "mill", "croft"];
const COUNTIES: [&str; 3] = ["coast", "hills", "moors"];
const COAST: usize = 0;
const HILLS: usize = 1;
const MOORS: usize = 2;

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct State {
    folder: TempDir,
    division: Division,
    /// Where each gateway takes apps. No plan says so, and so an app reaches only those that it is told of.
    gateways: Vec<String>,
}

impl State {
    fn new() -> Result<Self> {
        let (mut map, mut gateways) = (String::new(), Vec::new());
        for (place, name) in NODES.iter().enumerate() {
            let address = ports::free_port()?;
            map += &format!(
                "[[node]]\nname = '{name}'\nkind = 'gateway'\nstorage_mib = 64\nx_km = {place}\naddress = '{address}'\n"
            );
            gateways.push(ports::free_port()?.to_string());
        }
        for [a, b] in NODES.array_windows() {
            map += &format!(
                "[[link]]\nname = '{a}-{b}'\na = '{a}'\nb = '{b}'\ncarrier = 'wifi'\nrate_bps = 10000000\n"
            );
        }
        let operator = |county| OperatorKey::new([county as u8 + 1; 32]);
        let division = Division::new(Region::parse(&map)?, &COUNTIES.map(String::from), 1, operator);
        let state = Self { folder: tempfile::tempdir()?, division, gateways };
        harbor_daemon::config::mark_as_scratch(state.folder.path())?;
        (0..NODES.len()).try_for_each(|county| state.sign(county, |_| {}))?;
        Ok(state)
    }

    fn sign(&self, county: usize, change: impl FnOnce(&mut Plan)) -> Result<()> {
        let part = &self.division.parts[county];
        let mut plan = Plan::clone(&part.plan);
        plan.serial += 1;
        change(&mut plan);
        Ok(fs::write(self.folder.path().join(COUNTIES[county]), part.operator.sign(&plan))?)
    }

    fn start(&self, county: usize) -> Result<Process> {
        let (node, plan, apps) = (NODES[county], COUNTIES[county], &self.gateways[county]);
        let part = &self.division.parts[county];
        let address_of = |county: usize| {
            self.division.parts[county].plan.region.nodes[0].site.address.clone().unwrap_or_default()
        };
        let links = address_of(county);
        let key = KeyFile {
            node: node.into(),
            keys: self.division.keys[county].clone(),
            operator: part.operator.id(),
        };
        let config = self.folder.path().join(format!("{node}.toml"));
        fs::write(config.with_extension("key"), key.to_toml())?;
        let listen = format!("listen = {{ links = '{links}', apps = '{apps}', status = '127.0.0.1:0' }}");
        let next = NODES.get(county + 1).map(|next| format!("{node}-{next} = '{}'", address_of(county + 1)));
        let dial = format!("dial = {{ {} }}", next.unwrap_or_default());
        fs::write(
            config,
            format!("region = '{plan}'\nkey = '{node}.key'\ndata = '{node}'\n{listen}\n{dial}"),
        )?;
        self.spawn(&format!("node {node}.toml"))
    }

    /// Words are split at spaces.
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.current_dir(&self.folder).args(words.split(' '));
        command
    }

    fn spawn(&self, words: &str) -> Result<Process> {
        Ok(Process(self.command(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?))
    }

    fn attempt(&self, who: &str, words: &str) -> Result<Output> {
        Ok(self.command(&format!("app --folder {who} {words}")).output()?)
    }

    fn app(&self, who: &str, words: &str) -> Result<String> {
        let output = self.attempt(who, words)?;
        ensure!(output.status.success(), "{who} {words}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    /// Returns their card.
    fn settle(&self, who: &str, county: usize) -> Result<String> {
        let card = self.app(who, &format!("--region {} init {who} {}", COUNTIES[county], NODES[county]))?;
        Ok(card.rsplit(' ').next().unwrap_or_default().to_owned())
    }

    /// Their app stays open at this county's gateway.
    fn stay(&self, who: &str, county: usize) -> Result<Process> {
        let app = self.spawn(&format!("app --folder {who} --gateway {}", self.gateways[county]))?;
        // A `status` that came first would host the app itself, which would then start again with no gateway.
        let (socket, deadline) = (self.folder.path().join(who).join("app.sock"), Instant::now() + PATIENCE);
        while std::os::unix::net::UnixStream::connect(&socket).is_err() {
            ensure!(Instant::now() < deadline, "{who}'s app did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        self.await_output(who, "status", |status| !status.contains(r#""gateway":null"#)).and(Ok(app))
    }

    fn await_output(&self, who: &str, words: &str, holds: impl Fn(&str) -> bool) -> Result<String> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let output = String::from_utf8(self.attempt(who, words)?.stdout)?;
            if !output.is_empty() && holds(&output) {
                return Ok(output);
            }
            ensure!(Instant::now() < deadline, "{who} {words}: {output}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    fn deliver(&self, who: &str, to: &str, text: &str) -> Result<()> {
        self.app(who, &format!("send --to {to} --until delivered --timeout-s {} {text}", PATIENCE.as_secs()))
            .map(drop)
    }

    fn texts(&self, who: &str, with: &str) -> Result<Vec<String>> {
        let text =
            |line| Ok(serde_json::from_str::<Value>(line)?["text"].as_str().unwrap_or_default().to_owned());
        self.app(who, &format!("list {with}"))?.lines().map(text).collect()
    }
}

#[test]
fn a_resident_writes_to_a_card_from_any_county_that_treaties_reach() -> Result<()> {
    let state = State::new()?;
    let _nodes = [state.start(COAST)?, state.start(HILLS)?, state.start(MOORS)?];
    let (ana, ben) = (state.settle("ana", COAST)?, state.settle("ben", MOORS)?);
    let _apps = [state.stay("ana", COAST)?, state.stay("ben", MOORS)?];
    assert!(state.app("ana", &format!("add --name Ben {ben}"))?.contains(r#""home":"moors""#));
    state.deliver("ana", "Ben", "hello")?;
    let [theirs] = &Vec::from_iter(state.app("ben", "list")?.lines().map(serde_json::from_str::<Value>))[..]
    else {
        anyhow::bail!("Ben should have one conversation");
    };
    let key = theirs.as_ref().ok().and_then(|it| it["key"].as_str()).unwrap_or_default();
    state.deliver("ben", key, "welcome")?;
    assert_eq!(state.texts("ana", "Ben")?, ["hello", "welcome"]);

    state.sign(HILLS, |plan| plan.region.treaties.iter_mut().for_each(|it| it.counties.truncate(1)))?;
    state.settle("cai", HILLS)?;
    state.app("cai", &format!("add --name Ana {ana}"))?;
    let refusal = state.attempt("cai", &format!("add --name Ben {ben}"))?;
    assert!(!refusal.status.success() && String::from_utf8(refusal.stderr)?.contains("no treaty"));
    Ok(())
}

#[test]
fn an_evacuee_has_her_mail_at_a_host_and_calls_its_desk_and_reads_its_alerts() -> Result<()> {
    let state = State::new()?;
    let key = state.settle("maria", MOORS)?.parse::<harbor_client::PrintedCard>()?.card.key.0;
    state.sign(MOORS, |plan| {
        plan.serial += 1;
        plan.region.desks.push(Desk { name: "Maria".into(), key, home: NodeId(0) });
        plan.region.alerters.push(Alerter { name: "Maria".into(), key });
    })?;
    let _nodes = [state.start(COAST)?, state.start(HILLS)?, state.start(MOORS)?];
    let (ana, eve) = (state.settle("ana", COAST)?, state.settle("eve", COAST)?);
    state.app("maria", "--region moors card")?;
    let _apps = [state.stay("ana", COAST)?, state.stay("maria", MOORS)?];
    state.app("ana", &format!("send --to {eve} where"))?;

    let _eve = state.stay("eve", MOORS)?;
    state.await_output("eve", "list", |list| list.contains("where"))?;
    state.deliver("eve", &ana, "safe")?;
    state.deliver("ana", &eve, "good")?;
    assert_eq!(state.texts("eve", &ana)?, ["where", "safe", "good"]);

    state.app("eve", "call --until saved insulin")?;
    state.await_output("maria", "calls", |calls| calls.contains("insulin"))?;
    state.app("maria", "alert send Boil-the-water")?;
    state.await_output("eve", "status", |status| status.contains(r#""from":"moors: Maria""#)).map(drop)
}

#[test]
fn mail_finds_an_evacuee_by_way_of_the_refuge_when_her_whole_county_is_gone() -> Result<()> {
    let state = State::new()?;
    let _nodes = [state.start(HILLS)?, state.start(MOORS)?];
    let (ana, eve) = (state.settle("ana", COAST)?, state.settle("eve", COAST)?);
    // Neither app is ever open for longer than one command, and never both at once.
    let [hills, moors] = [HILLS, MOORS].map(|county| format!("--gateway {}", state.gateways[county]));
    state.app("ana", &format!("{hills} send --timeout-s {} --to {eve} where", PATIENCE.as_secs()))?;
    state.await_output("eve", &format!("{moors} list"), |list| list.contains("where"))?;
    state.await_output("ana", &format!("list {eve}"), |list| list.contains(r#""state":"delivered""#))?;
    assert_eq!(state.texts("eve", &ana)?, ["where"]);
    Ok(())
}

#[test]
fn a_dispatcher_at_a_host_is_told_that_calls_may_be_waiting_at_home() -> Result<()> {
    let state = State::new()?;
    let key = state.settle("maria", COAST)?.parse::<harbor_client::PrintedCard>()?.card.key.0;
    state.sign(COAST, |plan| {
        plan.serial += 1;
        plan.region.desks.push(Desk { name: "Maria".into(), key, home: NodeId(0) });
    })?;
    state.app("maria", "--region coast card")?;
    let _running = [state.start(HILLS)?, state.stay("maria", HILLS)?];
    let output = state.attempt("maria", "calls")?;
    assert_eq!(output.status.code(), Some(6));
    let said = String::from_utf8(output.stderr)?;
    assert!(said.contains("in another county"), "{said}");
    Ok(())
}
