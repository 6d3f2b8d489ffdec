//! The node processes of this machine.

mod folder;
mod keeper;
mod process;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::Context;
use harbor_bundle::Instant;
use harbor_daemon::Config;
use harbor_daemon::config::{Clock, Listen, Modem, Port};
use harbor_region::{Division, KeyFile, NodeId, Part, Seat};
use harbor_scenario::Action;
use harbor_stack::Status;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{mpsc, watch};

use self::folder::{DISK, Folder, KEY_FILE};
pub(crate) use self::keeper::NodeRecord;
use self::keeper::{Keeper, Order};
use crate::Options;
use crate::layout::Layout;
use crate::watch::{Controls, News, Watcher};

struct Member {
    orders: mpsc::UnboundedSender<Order>,
    status: watch::Receiver<Option<Arc<Status>>>,
}

pub(crate) struct Fleet {
    members: BTreeMap<NodeId, Member>,
    rng: ChaCha8Rng,
    thread: JoinHandle<BTreeMap<NodeId, NodeRecord>>,
}

impl Fleet {
    /// Writes every node's files. No node runs until it is started.
    pub fn create(
        division: &Division,
        options: &Options,
        layout: &Layout,
        keeps_disks: bool,
        locations: &[watch::Sender<Option<Listen>>],
        watcher: &Watcher,
        controls: &Controls,
    ) -> anyhow::Result<Self> {
        let nodes = options.out.join("nodes");
        let rng = ChaCha8Rng::seed_from_u64(!options.seed);
        fs::create_dir_all(&nodes)?;
        for (place, part) in division.parts.iter().enumerate() {
            fs::write(nodes.join(plan_file(place)), part.signed())?;
        }

        let (mut members, mut keepers) = (BTreeMap::new(), Vec::new());
        for id in layout.nodes_here() {
            let (Part { operator, plan, .. }, own_id) = (division.part_of(id), division.seat(id).id);
            if plan.key(own_id).is_none() {
                continue;
            }
            let (region, keys) = (&plan.region, division.keys[id.index()].clone());
            let name = region.node(own_id).name.clone();
            let key = KeyFile { node: name.clone(), keys, operator: operator.id() };
            let folder = Folder::create(&nodes, id, &key)?;
            if !keeps_disks {
                folder.clear(region.channels.iter().filter(|channel| channel.members.contains(&own_id)))?;
            }
            let (orders, receiver) = mpsc::unbounded_channel();
            let keeper = Keeper {
                id,
                program: options.program.clone(),
                folder,
                config: configure(division, layout, id),
                location: locations[id.index()].clone(),
                status: watch::Sender::new(None),
                watcher: watcher.clone(),
                revival: options.revives.then(|| controls.clone()),
                process: None,
                is_stale: false,
                record: NodeRecord::default(),
            };
            members.insert(id, Member { orders, status: keeper.status.subscribe() });
            let (controls, watcher) = (controls.clone(), watcher.clone());
            keepers.push(async move {
                let record = keeper.run(receiver).await.with_context(|| format!("node {name:?} failed"));
                let record = record.inspect_err(|_| watcher(News::Failed(id)));
                Some((id, record.map_err(|error| controls.fail(error)).ok()?))
            });
        }

        // One thread starts every node, and outlives them all. See `Process::spawn`.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let keep_all = async { tokio::task::JoinSet::from_iter(keepers).join_all().await };
        let thread = std::thread::Builder::new()
            .name("fleet".into())
            .spawn(move || runtime.block_on(keep_all).into_iter().flatten().collect())?;
        Ok(Self { members, rng, thread })
    }

    pub fn ids(&self) -> Vec<NodeId> {
        self.members.keys().copied().collect()
    }

    /// Tells the nodes the time from which planned windows count.
    pub fn set_zero(&self, zero: Instant) {
        self.order(&self.ids(), Order::SetEpoch(zero.as_secs_f64()));
    }

    /// Ignores what is not about nodes.
    pub fn act(&mut self, action: &Action) {
        match action {
            Action::Kill(nodes) => self.order(nodes, Order::Kill),
            Action::Start { nodes, disk } => self.order(nodes, Order::Start(*disk)),
            Action::Snapshot(nodes) => self.order(nodes, Order::Snapshot),
            Action::Pause(nodes) => self.order(nodes, Order::Pause),
            Action::Resume(nodes) => self.order(nodes, Order::Resume),
            Action::Clock { nodes, shift_s } => self.order(nodes, Order::ShiftClock(*shift_s)),
            Action::Corrupt(nodes) => {
                for &node in nodes {
                    let place = self.rng.random();
                    self.order(&[node], Order::Corrupt(place));
                }
            }
            _ => {}
        }
    }

    fn order(&self, nodes: &[NodeId], order: Order) {
        // A keeper that has failed has said so to the director.
        nodes.iter().filter_map(|id| self.members.get(id)).for_each(|member| _ = member.orders.send(order));
    }

    /// The latest status of each node that is up.
    pub fn statuses(&self) -> impl Iterator<Item = Arc<Status>> {
        self.members.values().filter_map(|member| member.status.borrow().clone())
    }

    /// How many nodes are not up.
    pub fn starting(&self) -> usize {
        self.members.len() - self.statuses().count()
    }

    /// Stops every node, and waits until they have gone.
    pub fn finish(self) -> BTreeMap<NodeId, NodeRecord> {
        drop(self.members);
        crate::join(self.thread)
    }
}

fn plan_file(county: usize) -> String {
    if county == 0 { "region.plan".into() } else { format!("region-{county}.plan") }
}

/// Every link and modem leads to the emulator.
fn configure(division: &Division, layout: &Layout, node: NodeId) -> Config {
    let (Seat { part, id }, Part { plan, links, channels, .. }) =
        (division.seat(node), division.part_of(node));
    let dialled = links.iter().copied().zip(&plan.region.links).filter(|(_, link)| link.a == id);
    let modems = channels.iter().copied().zip(&plan.region.channels).filter_map(|(channel_id, channel)| {
        let member = channel.members.iter().position(|&member| member == id)?;
        let port = Port::Tcp(layout.modem(channel_id, member).to_string());
        Some((channel.name.clone(), Modem { port, dialect: None }))
    });
    Config {
        for_plan: None,
        region: Path::new("..").join(plan_file(part)),
        key: KEY_FILE.into(),
        data: DISK.into(),
        listen: layout.nodes[node.index()].at,
        dial: dialled.map(|(link_id, link)| (link.name.clone(), layout.link(link_id).to_string())).collect(),
        foreign: Vec::new(),
        modem: modems.collect(),
        clock: Clock::default(),
    }
}
