//! An operator and a dispatcher at the command line, on two real nodes that nobody visits after they are set up.

mod ports;

use std::fs;
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde_json::Value;
use tempfile::TempDir;

/// Only a broken network makes a test wait this long.
const PATIENCE: Duration = Duration::from_secs(120);
const FLOOD: &str = include_str!("../../operator/cap/tests/flood.xml");

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The quay is inside the sample's polygon, and the hill is 20 km away. The address is of the hill's status.
struct County(TempDir, SocketAddr);

impl County {
    fn new() -> Result<Self> {
        let ports = (0..6).map(|_| ports::free_port()).collect::<Result<Vec<_>, _>>()?;
        let node = |name, latitude, ports: &[SocketAddr]| {
            let [address, apps, status] = [0, 1, 2].map(|place| ports[place]);
            format!(
                "[[node]]\nname = '{name}'\nkind = 'gateway'\nstorage_mib = 64\nlatitude = {latitude}\n\
                 longitude = -70.67\naddress = '{address}'\napps = '{apps}'\nstatus = '{status}'\n"
            )
        };
        let link = "[[link]]\nname = 'wifi'\na = 'hill'\nb = 'quay'\ncarrier = 'wifi'\nrate_bps = 1000000\n";
        let county = Self(tempfile::tempdir()?, ports[5]);
        harbor_daemon::config::mark_as_scratch(county.0.path())?;
        county.write(
            "region.toml",
            node("quay", 41.51, &ports[..3]) + &node("hill", 41.7, &ports[3..]) + link,
        )?;
        county.run("region keys region.toml deploy")?;
        county.run("region sign region.toml deploy")?;
        Ok(county)
    }

    fn write(&self, name: &str, text: String) -> Result<()> {
        Ok(fs::write(self.0.path().join(name), text)?)
    }

    /// Words are split at spaces.
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_harbor"));
        command.current_dir(&self.0).args(words.split(' '));
        command
    }

    fn run(&self, words: &str) -> Result<String> {
        let output = self.command(words).output()?;
        ensure!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    fn start(&self, name: &str) -> Result<Node> {
        Ok(Node(self.command(&format!("node deploy/nodes/{name}/node.toml")).stderr(Stdio::null()).spawn()?))
    }

    /// Signs, and leaves the nodes' own files as they were installed.
    fn change(&self, words: &str) -> Result<()> {
        let paths =
            ["quay", "hill"].map(|name| self.0.path().join(format!("deploy/nodes/{name}/region.plan")));
        let installed = fs::read(&paths[0])?;
        self.run(words)?;
        paths.iter().try_for_each(|path| fs::write(path, &installed))?;
        self.run("app --folder desk --region deploy/region.plan publish").map(drop)
    }

    fn await_output(&self, words: &str, holds: impl Fn(&[Value]) -> bool) -> Result<()> {
        let started = Instant::now();
        loop {
            let said = self.run(words).unwrap_or_default();
            let values =
                serde_json::Deserializer::from_str(&said).into_iter().collect::<Result<Vec<_>, _>>()?;
            if !values.is_empty() && holds(&values) {
                return Ok(());
            }
            ensure!(started.elapsed() < PATIENCE, "{words}: {said}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    fn await_newest(&self, app: &str, key: &str, value: impl Into<Value> + Copy) -> Result<()> {
        self.await_output(&format!("app --folder {app} alert list"), |alerts| alerts[0][key] == value.into())
    }
}

#[test]
fn alerters_and_keys_change_by_plans_that_spread_and_cap_files_are_followed() -> Result<()> {
    let county = County::new()?;
    let (quay, hill) = (county.start("quay")?, county.start("hill")?);
    let [desk, ..] = [("desk", "hill"), ("ana", "quay"), ("ben", "hill")].map(|(name, home)| {
        county.run(&format!("app --folder {name} --region deploy/region.plan init {name} {home}"))
    });
    assert!(
        county.run("app --folder desk alert send Early").unwrap_err().to_string().contains("as an alerter")
    );
    ensure!(county.command("region alerter region.toml County").arg(desk?).output()?.status.success());
    county.change("region sign region.toml deploy")?;

    // With no expiry it lasts for a day. Ana's app has never been given the plan that names the desk.
    let flood = FLOOD.replace("2027-03-14T18:30:00-05:00", "");
    county.write("flood.xml", flood.clone())?;
    assert_eq!(
        county.run("app --folder desk alert cap flood.xml")?,
        county.run("app --folder desk alert cap flood.xml")?
    );
    county.await_newest("ana", "is_here", true)?;
    county.await_newest("ben", "is_here", false)?;
    let references =
        "<references>warnings@cove.example,cove-2027-0042,2027-03-14T12:30:00-05:00</references><info>";
    county.write(
        "over.xml",
        flood.replace("0042", "0043").replace(">Alert<", ">Cancel<").replacen("<info>", references, 1),
    )?;
    county.run("app --folder desk alert cap over.xml")?;
    county.await_newest("ana", "state", "cancelled")?;
    county.write("old.xml", FLOOD.replace("0042", "0007").replace("2027-03-14T18", "2020-03-14T18"))?;
    assert!(county.run("app --folder desk alert cap old.xml").unwrap_err().to_string().contains("expired"));

    county.change("region spare-key deploy spare.key")?;
    fs::remove_file(county.0.path().join("deploy/operator.key"))?;
    county.change("region replace-key deploy --spare spare.key")?;
    county.run("app --folder desk alert send Stolen --hours 2 --also es Robada")?;
    county.await_newest("ana", "state", "current")?;
    county.run("region revoke region.toml County --alerter")?;
    county.change("region sign region.toml deploy")?;
    county.await_newest("ana", "state", "withdrawn")?;

    // The running node takes the last plan up, and starts on it again without complaint.
    let serial: Value =
        serde_json::from_str::<Value>(&county.run("app --folder ana status")?)?["plan"].clone();
    assert!(serial.as_u64() > Some(2 * UNIX_EPOCH.elapsed()?.as_secs()));
    let status = format!("status {} --json", county.1);
    let is_on_it = |report: &[Value]| {
        let has_complaint =
            report[0]["problems"].as_array().is_some_and(|all| all.iter().any(|it| it["part"] == "plan"));
        report[0]["plan_serial"] == serial && !has_complaint
    };
    county.await_output(&status, is_on_it)?;
    drop((hill, quay));
    let _hill = county.start("hill")?;
    county.await_output(&status, is_on_it)
}

#[test]
fn a_shelters_manager_posts_for_her_own_place_until_she_is_taken_off_the_list() -> Result<()> {
    let county = County::new()?;
    let _nodes = [county.start("quay")?, county.start("hill")?];
    let init = |name, home| {
        county.run(&format!("app --folder {name} --region deploy/region.plan init {name} {home}"))
    };
    let [_, maria, _] = [init("desk", "hill")?, init("maria", "hill")?, init("ana", "quay")?];
    let maria = maria.rsplit(' ').next().unwrap_or_default();
    let post = "app --folder maria notice post water --open 8-18 --near hill Jugs";
    ensure!(county.run(post).is_err());
    county.run(&format!("region notice-poster region.toml Maria {maria} --place School"))?;
    county.change("region sign region.toml deploy")?;
    county.run(post)?;
    let is_up = |all: &[Value]| all.len() == 1 && all[0]["place"] == "School" && all[0]["from"] == "Maria";
    county.await_output("app --folder ana notice list", is_up)?;
    for refused in ["notice post food --place Mill", "notice remove fuel", "alert send Leave"] {
        ensure!(county.run(&format!("app --folder maria {refused}")).is_err(), "{refused}");
    }

    county.run("region notice-poster region.toml Maria --remove")?;
    county.change("region sign region.toml deploy")?;
    county.await_output("app --folder ana status", |status| status[0]["notices"]["count"] == 0)
}
