//! One node's configuration file: where its files, sockets and modems are.
//!
//! Everything that all nodes must agree on is in the signed region instead.

mod scratch;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

pub use harbor_region::Port;
use harbor_region::{Channel, FileError, ModemKind, Site, Tuning, input};
pub use scratch::{is_scratch, mark_as_scratch};
use serde::{Deserialize, Serialize};

/// The port that IANA gives to TCPCL. The app and status ports follow it.
pub const LINKS_PORT: u16 = 4556;
pub const APPS_PORT: u16 = 4557;
pub const STATUS_PORT: u16 = 4558;

/// Room for thousands of links.
const LARGEST_FILE_MIB: u64 = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The signed region file. Relative paths start at the configuration's folder.
    pub region: PathBuf,
    /// The serial of the plan that `dial`, `foreign` and `modem` were written for. Later plans may add to them.
    pub for_plan: Option<u64>,
    /// This node's key file. It says which node this is, and who must have signed the region.
    pub key: PathBuf,
    /// The folder for the custody store.
    pub data: PathBuf,
    #[serde(default)]
    pub listen: Listen,
    /// `HOST:PORT` by link name, for each link of which this node is end `a`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// Links on which another make of bundle node stands in the middle. Both ends dial it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub foreign: Vec<String>,
    /// The modems, by channel name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub modem: BTreeMap<String, Modem>,
    #[serde(default, skip_serializing_if = "Clock::is_plain")]
    pub clock: Clock,
}

/// Where the node listens. Port 0 takes any free port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Listen {
    /// TCPCLv4, for links of which this node is end `b`.
    pub links: SocketAddr,
    /// WebSocket, for residents' apps.
    pub apps: SocketAddr,
    /// HTTP, for `harbor status` and Prometheus.
    pub status: SocketAddr,
}

impl Default for Listen {
    fn default() -> Self {
        let loopback = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        Self { links: loopback(LINKS_PORT), apps: loopback(APPS_PORT), status: loopback(STATUS_PORT) }
    }
}

/// Where the plan has a node listen for links. That is beyond loopback only on an IP address that the operator wrote down.
pub fn links_listener(site: &Site) -> SocketAddr {
    let address = site.address.as_deref().unwrap_or_default();
    site.listen.map(|listen| site.widened(listen)).or_else(|| address.parse().ok()).unwrap_or_else(|| {
        let (default, port) = (Listen::default().links, address.rsplit_once(':'));
        SocketAddr::new(default.ip(), port.and_then(|(_, port)| port.parse().ok()).unwrap_or(default.port()))
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Modem {
    pub port: Port,
    /// Only for a channel that names no modem in the region.
    pub dialect: Option<Dialect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Dialect {
    Kiss,
    KissAckmode,
    Rnode(Tuning),
}

/// How the node reads the time for planned windows. Nothing else depends on the wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Clock {
    /// The Unix time from which the region's `offset_s` values count.
    pub plan_epoch_s: f64,
    /// Added to the system's clock. The lab uses it to give one process the wrong time.
    pub shift_s: f64,
}

/// What the operator's folder calls a node's. Anything but letters, digits, `-` and `_` is escaped, so it is no path.
pub fn folder_name(node: &str) -> String {
    let escape = |c: char| match c {
        _ if c.is_alphanumeric() || c == '-' || c == '_' => c.to_string(),
        _ => format!("%{:02X}", u32::from(c)),
    };
    node.chars().map(escape).collect()
}

impl Modem {
    /// The channel as this node's driver sees it, which differs only if it has a dialect of its own.
    pub fn tuned(&self, channel: &Channel) -> Channel {
        let mut own = channel.clone();
        match self.dialect {
            Some(Dialect::Kiss) => own.equip(ModemKind::Kiss, None),
            Some(Dialect::KissAckmode) => own.equip(ModemKind::KissAckmode, None),
            Some(Dialect::Rnode(tuning)) => own.equip(ModemKind::RNode, Some(tuning)),
            None => {}
        }
        own
    }
}

impl From<&harbor_region::Modem> for Modem {
    fn from(modem: &harbor_region::Modem) -> Self {
        let dialect = match modem.dialect {
            harbor_region::Dialect::Kiss => Some(Dialect::Kiss),
            harbor_region::Dialect::KissAckmode => Some(Dialect::KissAckmode),
            harbor_region::Dialect::RNode(tuning) => Some(Dialect::Rnode(tuning)),
            harbor_region::Dialect::OfChannel => None,
        };
        Self { port: modem.port.clone(), dialect }
    }
}

impl Clock {
    fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

impl Config {
    /// Reads the file, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let parse = |text: &str| {
            let text = input::plain_spaces(text);
            toml::from_str(&text).map_err(|error| FileError::of_toml(&text, &error))
        };
        let mut config: Self = input::load(path, LARGEST_FILE_MIB, parse)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        for path in [&mut config.region, &mut config.key, &mut config.data] {
            *path = folder.join(&path);
        }
        Ok(config)
    }

    /// Fails only for a path that is not UTF-8.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }
}
