//! Which machine plays what, and on which ports.
//!
//! On one machine, everything takes a free loopback port. On several, each works out the same
//! addresses from the same [`Spread`].

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use harbor_bundle::Instant;
use harbor_daemon::config::Listen;
use harbor_region::{ChannelId, LinkId, NodeId, Region};
use itertools::Itertools;
use tokio::sync::watch;

const ANY_LOOPBACK_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Where a node listens now, or `None` while it is down.
pub(crate) type Location = watch::Receiver<Option<Listen>>;

/// A run on several machines. All are given the same, except for `here`.
#[derive(Clone, Debug)]
pub struct Spread {
    /// This machine. Each machine is a host name or an address by which the others reach it.
    pub here: String,
    /// These share the apps, by their homes. The first is the hub, which gathers the record.
    pub apps_on: Vec<String>,
    /// These share the links and the channels. One that also has nodes takes theirs.
    pub emulator_on: Vec<String>,
    /// These share the nodes, in blocks in the order of the region file.
    pub nodes_on: Vec<String>,
    pub first_port: u16,
    /// The scenario's time zero, as Unix time.
    pub zero: Duration,
}

/// Something that listens, and where.
#[derive(Clone, Copy)]
pub(crate) struct Spot<T> {
    pub is_here: bool,
    pub at: T,
}

#[derive(Clone)]
pub(crate) struct Machine {
    pub name: String,
    pub is_here: bool,
    pub has_apps: bool,
    /// Where it takes the others' letters, if it has apps.
    pub address: SocketAddr,
}

pub(crate) struct Layout {
    pub has_apps: bool,
    /// Those with apps come first. It is empty for a run on one machine.
    pub machines: Vec<Machine>,
    /// `None` if time zero is whenever all is ready.
    pub zero: Option<Instant>,
    pub nodes: Vec<Spot<Listen>>,
    /// What end `a` dials.
    pub links: Vec<Spot<SocketAddr>>,
    /// By channel, the modem of each member.
    pub modems: Vec<Spot<Vec<SocketAddr>>>,
}

impl Layout {
    pub fn one_machine(region: &Region) -> Self {
        let any = ANY_LOOPBACK_PORT;
        let modems = region.channels.iter().map(|channel| vec![any; channel.members.len()]);
        Self {
            has_apps: true,
            machines: Vec::new(),
            zero: None,
            nodes: vec![
                Spot { is_here: true, at: Listen { links: any, apps: any, status: any } };
                region.nodes.len()
            ],
            links: vec![Spot { is_here: true, at: any }; region.links.len()],
            modems: modems.map(|at| Spot { is_here: true, at }).collect(),
        }
    }

    pub fn spread(region: &Region, spread: &Spread) -> anyhow::Result<Self> {
        let Spread { here, apps_on, emulator_on, nodes_on, first_port, .. } = spread;
        let roles = [apps_on, emulator_on, nodes_on];
        ensure!(
            roles.iter().all(|it| !it.is_empty()),
            "the apps, the nodes and the emulator each need a machine"
        );
        let names = Vec::from_iter(roles.into_iter().flatten().unique());
        ensure!(names.contains(&here), "{here:?} has no part in this run");
        let ips: BTreeMap<_, _> =
            names.iter().map(|&name| resolve(name).map(|ip| (name, ip))).try_collect()?;

        let mut ports = BTreeMap::<IpAddr, usize>::new();
        let mut next_port = |name: &String| {
            let taken = ports.entry(ips[name]).or_default();
            *taken += 1;
            SocketAddr::new(ips[name], (usize::from(*first_port) + *taken - 1) as u16)
        };
        let machines = Vec::from_iter(names.iter().map(|&name| Machine {
            name: name.clone(),
            is_here: name == here,
            has_apps: apps_on.contains(name),
            address: next_port(name),
        }));
        let host = |node: NodeId| &nodes_on[node.index() * nodes_on.len() / region.nodes.len()];
        let nodes = Vec::from_iter(region.node_ids().map(host).map(|name| Spot {
            is_here: name == here,
            at: Listen { links: next_port(name), apps: next_port(name), status: ANY_LOOPBACK_PORT },
        }));
        let player = |users: &[NodeId], index: usize, count: usize| {
            let hosts = users.iter().copied().map(host).filter(|name| emulator_on.contains(name)).counts();
            let nearest = hosts.into_iter().max_by_key(|&(name, users)| (users, name));
            nearest.map_or(&emulator_on[index * emulator_on.len() / count], |(name, _)| name)
        };
        let links = Vec::from_iter(region.links.iter().enumerate().map(|(index, link)| {
            let name = player(&[link.a, link.b], index, region.links.len());
            Spot { is_here: name == here, at: next_port(name) }
        }));
        let modems = Vec::from_iter(region.channels.iter().enumerate().map(|(index, channel)| {
            let name = player(&channel.members, index, region.channels.len());
            Spot { is_here: name == here, at: channel.members.iter().map(|_| next_port(name)).collect() }
        }));
        let needed = ports.into_values().max().unwrap_or(0);
        let fits = *first_port > 0 && usize::from(*first_port) + needed <= usize::from(u16::MAX);
        ensure!(fits, "a machine needs {needed} ports, which don't fit from port {first_port}");
        let (has_apps, zero) = (apps_on.contains(here), Some(Instant::ZERO + spread.zero));
        Ok(Self { has_apps, machines, zero, nodes, links, modems })
    }

    /// A node starts even if its port is taken, and keeps trying for it, so nothing else would tell.
    pub fn check_ports(&self) -> anyhow::Result<()> {
        let own = self.machines.iter().filter(|it| it.is_here && it.has_apps).map(|it| it.address);
        let nodes = self.nodes.iter().filter(|it| it.is_here).flat_map(|it| [it.at.links, it.at.apps]);
        let links = self.links.iter().filter(|it| it.is_here).map(|it| it.at);
        let modems = self.modems.iter().filter(|it| it.is_here).flat_map(|it| it.at.iter().copied());
        for address in own.chain(nodes).chain(links).chain(modems).filter(|it| it.port() != 0) {
            match TcpListener::bind(address) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    bail!("another program has {address}; give every machine another --first-port")
                }
                bound => drop(bound.with_context(|| format!("cannot listen on {address}"))?),
            }
        }
        Ok(())
    }

    pub fn machines_with_apps(&self) -> usize {
        self.machines.iter().filter(|machine| machine.has_apps).count().max(1)
    }

    /// Whether this machine has the apps of those who live there. The first node's are the hub's.
    pub fn has_apps_of(&self, home: NodeId) -> bool {
        let machine = self.machines.get(home.index() * self.machines_with_apps() / self.nodes.len());
        machine.is_none_or(|machine| machine.is_here)
    }

    pub fn nodes_here(&self) -> impl Iterator<Item = NodeId> {
        (0..).map(NodeId).zip(&self.nodes).filter(|(_, spot)| spot.is_here).map(|(id, _)| id)
    }

    pub fn link(&self, link: LinkId) -> SocketAddr {
        self.links[link.index()].at
    }

    pub fn modem(&self, channel: ChannelId, member: usize) -> SocketAddr {
        self.modems[channel.index()].at[member]
    }

    /// A node on this machine is located once it has started. Any other is presumed to be up.
    pub fn locations(&self) -> Vec<watch::Sender<Option<Listen>>> {
        self.nodes.iter().map(|spot| watch::Sender::new((!spot.is_here).then_some(spot.at))).collect()
    }
}

/// The lowest address, so that every machine picks the same one.
fn resolve(name: &str) -> anyhow::Result<IpAddr> {
    let unknown = || format!("cannot find the address of {name:?}");
    (name, 0).to_socket_addrs().with_context(unknown)?.map(|address| address.ip()).min().with_context(unknown)
}
