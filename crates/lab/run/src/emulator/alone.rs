//! A region's radio channels by themselves, for nodes that an operator starts by hand.

use std::net::SocketAddr;

use anyhow::Context;
use harbor_physics::Air;
use harbor_region::input::quoted;
use harbor_region::{ChannelId, NodeId, Port, Region};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::channel::ChannelHandle;
use super::listen;
use crate::clock::Clock;

/// The channels last for as long as this does.
pub struct Channels {
    _handles: Vec<ChannelHandle>,
}

impl Channels {
    /// Plays each modem at the loopback port that the region gives it.
    pub fn serve(region: &Region) -> anyhow::Result<Self> {
        let (clock, lab, mut handles) = (Clock::new(), region.in_lab(), Vec::new());
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            let listener = |&node: &NodeId| {
                let node = region.node(node);
                let address = node.site.modems.iter().find_map(|modem| match &modem.port {
                    Port::Tcp(address) if modem.channel == id => address.parse::<SocketAddr>().ok(),
                    _ => None,
                });
                let complaint = || format!("{} has no modem on a loopback port", quoted(&node.name));
                listen(&mut address.filter(|address| address.ip().is_loopback()).with_context(complaint)?)
            };
            let listeners = channel.members.iter().map(listener).collect::<anyhow::Result<_>>()?;
            let (air, rng) = (Air::new(&lab, id, 0), ChaCha8Rng::seed_from_u64(id.0.into()));
            handles.push(ChannelHandle::spawn(clock, air, rng, channel.members.clone(), listeners, |_| {})?);
        }
        Ok(Self { _handles: handles })
    }
}
