//! A small signed region in a temporary folder, and real processes for its nodes.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use harbor_daemon::config::Listen;
use harbor_daemon::{Config, Report};
use harbor_region::{KeyFile, NodeId, NodeKeys, OperatorId, OperatorKey, Plan, Region};
use harbor_run::Usage;
use tempfile::TempDir;

use crate::PATIENCE;

const PLAN_FILE: &str = "region.plan";
const POLL_EVERY: Duration = Duration::from_millis(20);

pub struct Rig {
    pub plan: Arc<Plan>,
    pub keys: Vec<NodeKeys>,
    /// Nodes that start from now on take at least this long for a sync.
    pub least_sync_ms: u16,
    operator: OperatorId,
    program: PathBuf,
    folder: TempDir,
}

pub(crate) fn fresh_secret() -> anyhow::Result<[u8; 32]> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)?;
    Ok(secret)
}

impl Rig {
    /// Makes gateways with these names, numbered in order, and a fast link `A-B` for each pair `[A, B]`.
    /// `program` is the `harbor` command. The files go in a new folder in `parent`, until this is dropped.
    pub fn new(program: &Path, parent: &Path, nodes: &[&str], links: &[[&str; 2]]) -> anyhow::Result<Self> {
        let mut text = "name = 'rig'\n".to_owned();
        for (x_km, name) in nodes.iter().enumerate() {
            text += &format!("[[node]]\nname = '{name}'\nkind = 'gateway'\n");
            text += &format!("x_km = {x_km}\ny_km = 0\nstorage_mib = 2048\n");
        }
        for [a, b] in links {
            text += &format!("[[link]]\nname = '{a}-{b}'\na = '{a}'\nb = '{b}'\n");
            text += "carrier = 'fiber'\nrate_bps = 1000000000\ndelay_ms = 1\nloss = 0\n";
        }
        let operator = OperatorKey::new(fresh_secret()?);
        let keys = nodes.iter().map(|_| Ok(operator.node_keys(fresh_secret()?)));
        let keys: Vec<_> = keys.collect::<anyhow::Result<_>>()?;
        let plan = Plan::new(Region::parse(&text)?, keys.iter().map(|keys| Some(keys.public())).collect());
        let folder = TempDir::with_prefix_in("harbor-rig-", parent)
            .with_context(|| format!("cannot make a folder in {}", parent.display()))?;
        harbor_daemon::config::mark_as_scratch(folder.path())?;
        fs::write(folder.path().join(PLAN_FILE), operator.sign(&plan))?;
        Ok(Self {
            plan: Arc::new(plan),
            keys,
            least_sync_ms: 0,
            operator: operator.id(),
            program: program.into(),
            folder,
        })
    }

    pub fn config_path(&self, node: NodeId) -> PathBuf {
        self.folder.path().join(format!("{}.toml", node.0))
    }

    /// The size and the time of the last change of each of a node's files.
    pub(crate) fn files(&self, node: NodeId) -> anyhow::Result<BTreeMap<PathBuf, (u64, SystemTime)>> {
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(self.folder.path().join(node.0.to_string()))? {
            let (path, about) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
            files.insert(path, (about.len(), about.modified()?));
        }
        Ok(files)
    }

    /// Returns once the node listens, on free ports. A node that ran before finds its store again.
    pub fn start(&self, node: NodeId, adjust: impl FnOnce(&mut Config)) -> anyhow::Result<NodeProcess> {
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let mut config = Config {
            for_plan: None,
            region: PLAN_FILE.into(),
            key: format!("{}.key", node.0).into(),
            data: node.0.to_string().into(),
            listen: Listen { links: any, apps: any, status: any },
            dial: Default::default(),
            foreign: Vec::new(),
            modem: Default::default(),
            clock: Default::default(),
        };
        adjust(&mut config);
        let (name, keys) = (self.plan.region.node(node).name.clone(), self.keys[node.index()].clone());
        let key_file = KeyFile { node: name, keys, operator: self.operator };
        fs::write(self.folder.path().join(&config.key), key_file.to_toml())?;
        fs::write(self.config_path(node), config.to_toml()?)?;

        let mut child = Command::new(&self.program)
            .arg("node")
            .arg(self.config_path(node))
            .args(["--log", "error", "--supervisor", &std::process::id().to_string()])
            .args(["--least-sync-ms", &self.least_sync_ms.to_string()])
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {}", self.program.display()))?;
        let mut reports = BufReader::new(child.stdout.take().expect("it was piped")).lines();
        let mut process = NodeProcess { child, listen: config.listen, plan: self.plan.clone() };
        let first = reports.next().context("the node stopped as it started")??;
        process.listen = serde_json::from_str::<Report>(&first)?.listen;
        // A node stops if nobody reads its reports.
        std::thread::spawn(move || reports.map_while(Result::ok).count());
        Ok(process)
    }
}

/// Dropping it kills the node, as a crash would.
pub struct NodeProcess {
    child: Child,
    pub listen: Listen,
    pub(crate) plan: Arc<Plan>,
}

impl NodeProcess {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// `None` where the system doesn't tell.
    pub fn usage(&self) -> Option<Usage> {
        harbor_run::usage(self.child.id())
    }

    /// Returns once the node has an IP path to this many nodes, itself included.
    pub async fn await_reach(&self, nodes: u64) -> anyhow::Result<()> {
        let poll = async {
            while self.report()?.node.reachable_nodes < nodes {
                tokio::time::sleep(POLL_EVERY).await;
            }
            Ok(())
        };
        tokio::time::timeout(PATIENCE, poll).await.context("the links never came up")?
    }

    pub fn report(&self) -> anyhow::Result<Report> {
        harbor_daemon::fetch_report(&self.listen.status.to_string())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
