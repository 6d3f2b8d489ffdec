//! A node's real addresses and modems. The lab ignores them, and supplies its own.

use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};

use serde::{Deserialize, Serialize};

use crate::{ChannelId, Tuning, Wiring};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// The `host:port` that other nodes dial.
    pub address: Option<String>,
    /// Where the node listens for other nodes, if that is not `address`, as behind NAT.
    pub listen: Option<SocketAddr>,
    /// Where it listens for residents' apps.
    pub apps: Option<SocketAddr>,
    /// Where it serves its status and metrics.
    pub status: Option<SocketAddr>,
    pub modems: Vec<Modem>,
}

impl Site {
    /// A listener on every interface is dialled at the host of `address`. If that is IPv6, `0.0.0.0` would not hear it.
    pub fn widened(&self, listener: SocketAddr) -> SocketAddr {
        let is_ipv6 = self.address.as_ref().is_some_and(|address| address.parse::<SocketAddrV6>().is_ok());
        if is_ipv6 && listener.ip().is_unspecified() {
            (Ipv6Addr::UNSPECIFIED, listener.port()).into()
        } else {
            listener
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Modem {
    pub channel: ChannelId,
    pub port: Port,
    pub dialect: Dialect,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Port {
    Serial {
        device: String,
        baud: u32,
    },
    Tcp(String),
    /// An SX1262 on a board that [`Wiring::hats`] names.
    Hat(String),
    Spi(Box<Wiring>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Dialect {
    Kiss,
    /// KISS with ACKMODE, in which the modem reports each frame once it is sent.
    KissAckmode,
    RNode(Tuning),
    /// Whatever the channel names as its modem.
    OfChannel,
}
