//! Works out one node's configuration from the addresses and modems in the region file.

use std::path::{Path, PathBuf};

use harbor_config::{self as config, Config, Listen};
use harbor_region::input::{self, Value};
use harbor_region::{Modem, NodeId, Plan, Site};

pub(crate) const PLAN_FILE: &str = "region.plan";
pub(crate) const KEY_FILE: &str = "node.key";

/// Its paths are relative, so the node's folder may be put anywhere.
pub(crate) fn configure(plan: &Plan, node: NodeId) -> Config {
    let region = &plan.region;
    let site = &region.node(node).site;
    let dialled = region.links.iter().filter(|link| link.a == node && !region.node(link.b).revoked);
    let dial =
        dialled.filter_map(|link| Some((link.name.clone(), region.node(link.b).site.address.clone()?)));
    let named = |each: &Modem| (region.channels[each.channel.index()].name.clone(), each.into());
    Config {
        region: PLAN_FILE.into(),
        for_plan: Some(plan.serial),
        key: KEY_FILE.into(),
        data: "data".into(),
        listen: listeners(site),
        dial: dial.collect(),
        foreign: Vec::new(),
        modem: site.modems.iter().map(named).collect(),
        clock: config::Clock::default(),
    }
}

/// As an earlier configuration states it. A node that lost this setting would start without its mail.
pub(crate) fn data_folder(config: &Path) -> Option<PathBuf> {
    let read = |text: &str| {
        Ok(Value::from_toml(&input::plain_spaces(text))?.fields()?.require("data")?.text()?.into())
    };
    input::load(config, harbor_region::LARGEST_REGION_MIB, read).ok()
}

pub(crate) fn listeners(site: &Site) -> Listen {
    let defaults = Listen::default();
    let (apps, status) = (site.apps.unwrap_or(defaults.apps), site.status.unwrap_or(defaults.status));
    Listen { links: config::links_listener(site), apps: site.widened(apps), status }
}
