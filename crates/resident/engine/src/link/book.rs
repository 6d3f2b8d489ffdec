//! Where gateways may be, with no DNS: the plan's addresses, and what this device has learnt.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use harbor_region::{NodeId, Plan, Site};
use serde::{Deserialize, Serialize};

use crate::api::Problem;

/// Every gateway with a Wi-Fi of its own takes this address there.
pub const SHARED_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 73, 0, 1);
const DEFAULT_PORT: u16 = 4557;
const MOST_TYPED: usize = 3;
const MOST_FORMER_A_NODE: usize = 3;
const MOST_ADDRESSES_A_FAMILY: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// `HOST:PORT`.
    pub address: String,
    pub is_home: bool,
    pub is_likely: bool,
    /// Nothing names it: it is the shared address. A driver that knows that it is on another network
    /// should leave it alone.
    pub is_guess: bool,
}

/// It is all hearsay. Whatever answers must still prove a key of the plan.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Book {
    /// The newest first.
    typed: Vec<String>,
    pub last: Option<String>,
    resolved: BTreeMap<String, Vec<SocketAddr>>,
    /// What earlier plans had for each node, the newest first. A plan may be mistaken, or its node may have yet to move.
    #[serde(default)]
    former: BTreeMap<NodeId, Vec<String>>,
}

impl Book {
    /// Takes an address as it stands on a poster, or as the link in its QR code.
    pub fn add_typed(&mut self, text: &str) -> Result<(), Problem> {
        let text = text.trim().to_lowercase();
        let link = text.strip_prefix("http://");
        let host = link.unwrap_or(&text).split(['/', '#']).next().unwrap_or_default();
        let host = &*host.parse::<Ipv6Addr>().map_or(host.into(), |bare| format!("[{bare}]"));
        let (host, port) = match host.rsplit_once(':').filter(|_| !host.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok()),
            None => (host, Some(if link.is_some() { 80 } else { DEFAULT_PORT })),
        };
        let is_name = (1..=253).contains(&host.len())
            && host.chars().all(|it| it.is_ascii_alphanumeric() || ".-".contains(it));
        let address = port.map(|port: u16| format!("{host}:{port}"));
        let address = address.filter(|address| is_name || address.parse::<SocketAddr>().is_ok());
        let address = address
            .ok_or_else(|| Problem::invalid("this is not a gateway's address, such as 10.73.0.1:4557"))?;
        self.typed.retain(|other| *other != address);
        self.typed.insert(0, address);
        self.typed.truncate(MOST_TYPED);
        Ok(())
    }

    /// A name that no longer resolves keeps what it had.
    pub fn add_resolved(&mut self, plan: &Plan, name: String, mut addresses: Vec<SocketAddr>) {
        addresses.sort_unstable();
        addresses.dedup();
        // The device may have only one of IPv4 and IPv6.
        let families = addresses.chunk_by(|a, b| a.is_ipv4() == b.is_ipv4());
        let addresses =
            Vec::from_iter(families.flat_map(|all| all.iter().copied().take(MOST_ADDRESSES_A_FAMILY)));
        if !addresses.is_empty() {
            self.resolved.insert(name, addresses);
        }
        let current: BTreeSet<_> = names(plan).collect();
        self.resolved.retain(|name, _| current.contains(name));
    }

    /// The app has gone from one plan to another.
    pub fn add_former(&mut self, old: &Plan, new: &Plan) {
        let planned = |node: NodeId| new.region.nodes.get(node.index()).and_then(|it| app_address(&it.site));
        for (node, site) in live_sites(old) {
            let Some(address) = app_address(site).filter(|it| planned(node).as_ref() != Some(it)) else {
                continue;
            };
            let former = self.former.entry(node).or_default();
            former.retain(|other| *other != address);
            former.insert(0, address);
            // However many mistakes follow each other, the one that worked stays.
            if former.len() > MOST_FORMER_A_NODE {
                let unused = former.iter().rposition(|it| self.last.as_ref() != Some(it));
                former.remove(unused.unwrap_or_default());
            }
        }
    }

    pub fn knows(&self, name: &str) -> bool {
        self.resolved.contains_key(name)
    }

    /// The home first, then what has worked or was typed, and then the nearest to where the app last was.
    pub fn candidates(&self, plan: &Plan, home: NodeId, near: NodeId) -> Vec<Candidate> {
        let mut nodes: Vec<_> = live_sites(plan).collect();
        let is_known = |node: NodeId| node.index() < plan.region.nodes.len();
        nodes.sort_by_cached_key(|&(node, _)| {
            is_known(near).then(|| (plan.region.distance_km(near, node) * 1000.0) as u64)
        });
        let of_site = |&(node, site): &(NodeId, &Site)| {
            let address = app_address(site);
            let known = address.iter().flat_map(|name| self.resolved.get(name)).flatten();
            let former = self.former.get(&node).into_iter().flatten().cloned();
            Vec::from_iter(known.map(SocketAddr::to_string).chain(address.clone()).chain(former))
        };
        let at_home: Vec<_> = nodes.iter().filter(|&&(node, _)| node == home).flat_map(of_site).collect();
        let planned: Vec<_> = nodes.iter().flat_map(of_site).collect();
        let on_every_interface = nodes.iter().filter_map(|(_, site)| site.apps);
        let on_every_interface =
            on_every_interface.filter(|apps| apps.ip().is_unspecified() || apps.ip() == SHARED_ADDRESS);
        let shared: Vec<_> =
            on_every_interface.map(|apps| format!("{SHARED_ADDRESS}:{}", apps.port())).collect();
        let is_named = |address: &String| planned.contains(address) || self.typed.contains(address);
        let last = self.last.iter().filter(|last| is_named(last));
        let likely: Vec<_> = at_home.iter().chain(&self.typed).chain(last).chain(&shared).collect();

        let mut seen = BTreeSet::new();
        let describe = |address: &String| Candidate {
            address: address.clone(),
            is_home: at_home.contains(address),
            is_likely: likely.contains(&address),
            is_guess: !is_named(address),
        };
        likely.iter().copied().chain(&planned).filter(|&address| seen.insert(address)).map(describe).collect()
    }
}

/// The gateways' addresses that need DNS.
pub fn names(plan: &Plan) -> impl Iterator<Item = String> {
    live_sites(plan)
        .filter_map(|(_, site)| app_address(site))
        .filter(|address| address.parse::<SocketAddr>().is_err())
}

fn live_sites(plan: &Plan) -> impl Iterator<Item = (NodeId, &Site)> {
    plan.region
        .node_ids()
        .filter(|&node| plan.key(node).is_some())
        .map(|node| (node, &plan.region.node(node).site))
}

/// A node that listens on every interface is reached at the host that other nodes dial.
fn app_address(site: &Site) -> Option<String> {
    let apps = site.apps?;
    if !apps.ip().is_unspecified() {
        return Some(apps.to_string());
    }
    let (host, _) = site.address.as_ref()?.rsplit_once(':')?;
    Some(format!("{host}:{}", apps.port()))
}

#[cfg(test)]
mod tests {
    use harbor_region::Region;

    use super::*;

    const REGION: &str = r#"
        name = "Sound"
        node = [
            { name = "quay", kind = "gateway", x_km = 0, y_km = 0, storage_mib = 64, address = "quay.example:4556", apps = "0.0.0.0:4557" },
            { name = "hill", kind = "gateway", x_km = 9, y_km = 0, storage_mib = 64, apps = "192.0.2.2:4557" },
            { name = "mill", kind = "gateway", x_km = 1, y_km = 0, storage_mib = 64, apps = "192.0.2.3:4557" },
        ]"#;

    #[test]
    fn a_name_is_found_without_dns_once_it_has_resolved() -> Result<(), Box<dyn std::error::Error>> {
        let (plan, mut book) = (Plan::unkeyed(Region::parse(REGION)?), Book::default());
        book.add_resolved(&plan, "quay.example:4557".into(), vec!["192.0.2.1:4557".parse()?]);
        book.add_resolved(&plan, "quay.example:4557".into(), Vec::new());
        let candidates = book.candidates(&plan, NodeId(0), NodeId(0));
        assert_eq!(
            Vec::from_iter(candidates.iter().map(|it| (&*it.address, it.is_home, it.is_likely, it.is_guess))),
            [
                ("192.0.2.1:4557", true, true, false),
                ("quay.example:4557", true, true, false),
                ("10.73.0.1:4557", false, true, true),
                ("192.0.2.3:4557", false, false, false),
                ("192.0.2.2:4557", false, false, false),
            ]
        );
        Ok(())
    }

    #[test]
    fn the_address_that_worked_outlasts_any_number_of_mistaken_plans()
    -> Result<(), Box<dyn std::error::Error>> {
        let plan = |host: u8| {
            Region::parse(&REGION.replace("192.0.2.2", &format!("192.0.2.{host}"))).map(Plan::unkeyed)
        };
        let mut book = Book { last: Some("192.0.2.10:4557".into()), ..Book::default() };
        for host in 10..20 {
            book.add_former(&plan(host)?, &plan(host + 1)?);
        }
        let book: Book = serde_json::from_str(&serde_json::to_string(&book)?)?;
        let at_home = book.candidates(&plan(20)?, NodeId(1), NodeId(1)).into_iter().filter(|it| it.is_home);
        assert_eq!(
            Vec::from_iter(at_home.map(|it| it.address)),
            [20, 19, 18, 10].map(|host| format!("192.0.2.{host}:4557"))
        );
        Ok(serde_json::from_str::<Book>(r#"{"typed":[],"last":null,"resolved":{}}"#).map(drop)?)
    }

    #[test]
    fn an_address_is_taken_as_people_type_or_scan_it() {
        for (text, address) in [
            (" 10.73.0.1 ", Some("10.73.0.1:4557")),
            ("HTTP://10.73.0.1:8080/poster", Some("10.73.0.1:8080")),
            ("http://10.73.0.1/", Some("10.73.0.1:80")),
            ("[fd00::1]", Some("[fd00::1]:4557")),
            ("Quay.local:1", Some("quay.local:1")),
            ("", None),
            ("10.73.0.1:99999", None),
            ("ask Jo", None),
        ] {
            let mut book = Book::default();
            assert_eq!(book.add_typed(text).ok().map(|()| &*book.typed[0]), address, "{text}");
        }
    }
}
