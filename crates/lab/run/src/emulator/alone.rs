//! A region's radio channels by themselves, for nodes that an operator starts by hand.

use std::net::SocketAddr;

use anyhow::Context;
use harbor_devices::Rack;
use harbor_physics::Profile;
use harbor_region::input::quoted;
use harbor_region::{ChannelId, NodeId, Port, Region};

use super::channel::{ChannelHandle, Commons};
use super::listen;
use crate::clock::Clock;

/// The channels last for as long as this does.
pub struct Channels {
    _handles: Vec<ChannelHandle>,
}

impl Channels {
    /// Plays each modem at the loopback port that the region gives it. A shared channel is played by the county that it belongs to.
    pub fn serve(region: &Region) -> anyhow::Result<Self> {
        let mut lab = region.clone();
        lab.infer_modems();
        let (clock, lab, mut handles) = (Clock::new(), lab.in_lab(), Vec::new());
        let commons = Commons::new(&lab, None, 0);
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            if channel.members.first().is_some_and(|&first| region.is_guest(first)) {
                continue;
            }
            let listener = |&node: &NodeId| {
                let unused = region.is_guest(node).then(|| SocketAddr::from(([127, 0, 0, 1], 0)));
                let node = region.node(node);
                let address = node.site.modems.iter().find_map(|modem| match &modem.port {
                    Port::Tcp(address) if modem.channel == id => address.parse::<SocketAddr>().ok(),
                    _ => None,
                });
                let complaint = || format!("{} has no modem on a loopback port", quoted(&node.name));
                listen(
                    &mut address
                        .filter(|address| address.ip().is_loopback())
                        .or(unused)
                        .with_context(complaint)?,
                )
            };
            let listeners = channel.members.iter().map(listener).collect::<anyhow::Result<_>>()?;
            let rack = Rack::new(&lab, id, Profile::of(&lab.channels[id.index()]), 0);
            handles.push(ChannelHandle::spawn(
                clock,
                (id, rack),
                &commons,
                channel.members.clone(),
                listeners,
                |_| {},
            )?);
        }
        Ok(Self { _handles: handles })
    }
}
