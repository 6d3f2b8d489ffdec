//! The link emulator. Nodes reach each other only through it, and see only sockets and modems.

mod alone;
mod channel;
mod link;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};

use anyhow::Context;
use harbor_bundle::Instant;
use harbor_devices::Rack;
use harbor_physics::{Profile, Propagation, Spectrum, Wire};
use harbor_region::{ChannelId, LinkId, NodeId, Region};
use harbor_scenario::{Action, Paths};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

pub use self::alone::Channels;
pub(crate) use self::channel::ChannelRecord;
use self::channel::{ChannelHandle, Commons};
use self::link::Link;
use crate::clock::Clock;
use crate::layout::{Layout, Location};
use crate::watch::{News, Watcher};

/// All links together move a few tens of megabytes a second at most.
const MOST_LINK_THREADS: usize = 4;

#[derive(Clone, Copy)]
enum Change {
    /// With `from`, only what that node sends is affected.
    Cut {
        cut: bool,
        from: Option<NodeId>,
    },
    Loss(f64),
    Duplicate(f64),
    Power {
        node: NodeId,
        on: bool,
    },
    Zero(Instant),
}

/// The links and channels of this machine.
pub(crate) struct Emulator {
    links: BTreeMap<LinkId, mpsc::UnboundedSender<Change>>,
    channels: BTreeMap<ChannelId, ChannelHandle>,
    links_of: BTreeMap<NodeId, Vec<LinkId>>,
    spectrum: Option<Spectrum>,
    _link_threads: Runtime,
}

impl Emulator {
    /// Takes its ports, which it holds to the end, and writes them into the layout.
    pub fn start(
        clock: Clock,
        region: &Region,
        (seed, paths): (u64, Option<Propagation>),
        layout: &mut Layout,
        locations: &[Location],
        watcher: &Watcher,
    ) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads((crate::cores() / 2).clamp(1, MOST_LINK_THREADS))
            .thread_name("links")
            .enable_all()
            .build()?;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut links, mut links_of) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for ((id, link), spot) in (0..).map(LinkId).zip(&region.links).zip(&mut layout.links) {
            let wire = Wire::new(link, rng.random());
            if spot.is_here {
                let _inside = runtime.enter();
                let listener = tokio::net::TcpListener::from_std(listen(&mut spot.at)?)?;
                let (changes, receiver) = mpsc::unbounded_channel();
                let end_b = locations[link.b.index()].clone();
                runtime.spawn(Link::run(clock, wire, [link.a, link.b], listener, end_b, receiver));
                links.insert(id, changes);
                [link.a, link.b].into_iter().for_each(|node| links_of.entry(node).or_default().push(id));
            }
        }

        let (mut channels, commons) = (BTreeMap::new(), Commons::new(region, paths, seed));
        for (id, spot) in (0..).map(ChannelId).zip(&mut layout.modems).filter(|(_, spot)| spot.is_here) {
            let listeners = spot.at.iter_mut().map(listen).collect::<anyhow::Result<_>>()?;
            let channel = &region.channels[id.index()];
            let (rack, members) =
                (Rack::new(region, id, Profile::of(channel), seed), channel.members.clone());
            let watcher = watcher.clone();
            let on_frame = move |frame: &_| watcher(News::Frame(id, frame));
            channels
                .insert(id, ChannelHandle::spawn(clock, (id, rack), &commons, members, listeners, on_frame)?);
        }
        Ok(Self { links, channels, links_of, spectrum: commons.spectrum, _link_threads: runtime })
    }

    pub fn set_zero(&self, zero: Instant) {
        self.links.values().for_each(|link| _ = link.send(Change::Zero(zero)));
    }

    /// Ignores what links and channels don't feel.
    pub fn act(&self, action: &Action) {
        match *action {
            Action::Cut { ref paths, from } => self.change(paths, Change::Cut { cut: true, from }),
            Action::Restore(ref paths) => self.change(paths, Change::Cut { cut: false, from: None }),
            Action::Degrade { ref paths, loss } => self.change(paths, Change::Loss(loss)),
            Action::Duplicate { ref paths, chance } => self.change(paths, Change::Duplicate(chance)),
            Action::Fade { .. } | Action::Jam { .. } => self.spectrum.iter().for_each(|it| it.act(action)),
            Action::Kill(ref nodes) => self.set_power(nodes, false),
            Action::Start { ref nodes, .. } => self.set_power(nodes, true),
            _ => {}
        }
    }

    /// Modems need no telling: each has power for as long as its node is connected to it.
    fn set_power(&self, nodes: &[NodeId], on: bool) {
        for &node in nodes {
            let links = self.links_of.get(&node).cloned().unwrap_or_default();
            self.change(&Paths { links, channels: Vec::new() }, Change::Power { node, on });
        }
    }

    fn change(&self, paths: &Paths, change: Change) {
        paths.links.iter().filter_map(|id| self.links.get(id)).for_each(|link| _ = link.send(change));
        paths
            .channels
            .iter()
            .filter_map(|id| self.channels.get(id))
            .for_each(|channel| channel.change(change));
    }

    pub fn finish(self) -> anyhow::Result<BTreeMap<ChannelId, ChannelRecord>> {
        let finish =
            |(id, channel): (_, ChannelHandle)| Ok((id, channel.finish().context("a channel failed")?));
        self.channels.into_iter().map(finish).collect()
    }
}

fn listen(address: &mut SocketAddr) -> anyhow::Result<TcpListener> {
    let listener = TcpListener::bind(*address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    *address = listener.local_addr()?;
    Ok(listener)
}
