//! Works out one node's configuration from the addresses and modems in the region file.

use std::path::Path;

use harbor_config::{self as config, Config, Listen};
use harbor_region::input::{self, Value};
use harbor_region::{Link, LinkId, Modem, NodeId, Plan, Site, same_link};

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

/// Takes from the node's earlier file what no region file can state: where its mail is, and which of its links have
/// another make of bundle node in the middle. A misspelt key elsewhere in that file costs neither.
/// `former` are the links of the plan that it was written for, as one may have been renamed since.
pub(crate) fn keep_own_settings(
    config: &mut Config,
    earlier: &Path,
    former: &[Link],
    plan: &Plan,
    node: NodeId,
) {
    let links = &plan.region.links;
    let name_now = |name: &str| {
        let named =
            |links: &[Link]| (0..).map(LinkId).zip(links).find(|(_, it)| it.name == name).map(|it| it.0);
        let link = &links[named(former).map_or(named(links), |id| same_link(id, former, links))?.index()];
        [link.a, link.b].contains(&node).then(|| link.name.clone())
    };
    let keep = |text: &str| {
        let text = input::plain_spaces(text);
        let file = Value::from_toml(&text)?;
        let fields = file.fields()?;
        if let Some(data) = fields.get("data") {
            config.data = data.text()?.into();
        }
        for link in fields.each("foreign", Value::text)? {
            if let Some((name, relay)) = name_now(link).zip(fields.require("dial")?.fields()?.get(link)) {
                config.dial.insert(name.clone(), relay.text()?.into());
                config.foreign.push(name);
            }
        }
        Ok(())
    };
    // A new node has no such file.
    let _ = input::load(earlier, harbor_region::LARGEST_REGION_MIB, keep);
}

pub(crate) fn listeners(site: &Site) -> Listen {
    let defaults = Listen::default();
    let (apps, status) = (site.apps.unwrap_or(defaults.apps), site.status.unwrap_or(defaults.status));
    Listen { links: config::links_listener(site), apps: site.widened(apps), status }
}
