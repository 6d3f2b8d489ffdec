//! Addresses that can't be dialled or listened on, and gateways that no resident could find.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use harbor_region::{NodeId, NodeKind, Site};

use super::Auditor;
use crate::configure::listeners;

impl<'a> Auditor<'a> {
    pub(super) fn addresses(&mut self) {
        self.dialling();
        self.listening();
        self.attaching();
    }

    fn site(&self, node: NodeId) -> &'a Site {
        &self.region.node(node).site
    }

    fn dialling(&mut self) {
        let links = || self.region.links.iter().filter(|link| !self.region.node(link.a).revoked);
        let dialled = self.live(links().map(|link| link.b));
        let from_afar = self.live(links().filter(|link| is_afar(self.site(link.a))).map(|link| link.b));
        let among = |nodes: &[NodeId], test: fn(&Site) -> bool| {
            Vec::from_iter(nodes.iter().copied().filter(|&node| test(self.site(node))))
        };
        let unaddressed = among(&dialled, |site| site.address.is_none());
        let hidden =
            among(&dialled, |site| site.listen.is_none() && is_afar(site) && dialled_at(site).is_none());
        let shut =
            among(&dialled, |site| is_afar(site) && site.listen.is_some_and(|at| at.ip().is_loopback()));
        let local = among(&from_afar, is_local);
        let portless =
            among(&dialled, |site| site.address.as_ref().is_some_and(|address| address.ends_with(":0")));
        self.warn_of(&portless, "nobody can dial port 0, in the \"address\" of");
        self.warn_of(&unaddressed, "a link has no \"address\" to dial for its end b at");
        self.warn_of(&hidden, "a host name needs \"listen\" too, or the node listens only on loopback, at");
        self.warn_of(&shut, "\"listen\" is on loopback, so no other machine can dial the \"address\" of");
        self.warn_of(&local, "another machine would dial itself, at the loopback \"address\" of");

        let is_nowhere = |at: SocketAddr| {
            at.ip().is_unspecified() || at.ip().is_multicast() || at.ip() == IpAddr::from([255; 4])
        };
        let nowhere = self.those(|node| dialled_at(self.site(node)).is_some_and(is_nowhere));
        self.refuse(&nowhere, "\"address\" is what other nodes dial, so it must be one machine's (0.0.0.0 belongs in \"listen\"), at");

        let is_link_local =
            |at| matches!(at, SocketAddr::V6(at) if at.ip().is_unicast_link_local() && at.scope_id() == 0);
        let link_local = self.those(|node| {
            dialled_at(self.site(node)).into_iter().chain(self.site(node).apps).any(is_link_local)
        });
        self.refuse(&link_local, "an address in fe80::/10 can't be dialled without naming an interface, so give one such as fd20::5 to");

        let mut by_address = BTreeMap::<_, Vec<_>>::new();
        for node in dialled {
            // One IPv6 address can be spelt in many ways.
            let site = self.site(node);
            let spelt =
                dialled_at(site).map(|at| at.to_string()).or(site.address.as_deref().map(str::to_lowercase));
            spelt.into_iter().for_each(|address| by_address.entry(address).or_default().push(node));
        }
        for nodes in by_address.values().filter(|nodes| nodes.len() > 1) {
            self.warn_of(nodes, "the same \"address\" is given for");
        }
    }

    fn listening(&mut self) {
        let sockets = |node| {
            let listen = listeners(self.site(node));
            [listen.links, listen.apps, listen.status]
        };
        let clashes_alone = |node| {
            let [links, apps, status] = sockets(node);
            clash(links, apps) || clash(links, status) || clash(apps, status)
        };
        let alone = self.those(clashes_alone);
        // Nodes that are dialled on loopback share one machine.
        let mut by_port = BTreeMap::<_, Vec<_>>::new();
        for node in self.those(|node| is_local(self.site(node))) {
            sockets(node).into_iter().for_each(|at| by_port.entry(at.port()).or_default().push((node, at)));
        }
        let sharing = by_port.values().flat_map(|users| {
            let clashes = |(node, at): &&(NodeId, SocketAddr)| {
                users.iter().any(|other| other.0 != *node && clash(*at, other.1))
            };
            users.iter().filter(clashes).map(|user| user.0)
        });
        let sharing = self.live(sharing);
        self.refuse(&alone, "\"address\", \"apps\" and \"status\" each need a port of their own, at");
        self.warn_of(
            &sharing,
            "nodes on one machine need their own ports for \"address\", \"apps\" and \"status\", unlike",
        );
    }

    fn attaching(&mut self) {
        let region = self.region;
        let homes = self.those(|node| region.node(node).kind != NodeKind::Relay);
        if homes.iter().all(|&node| self.site(node).apps.is_none()) {
            return self
                .found
                .warnings
                .push("no gateway or radio node has an \"apps\" address, so no resident can attach".into());
        }
        let among = |test: &dyn Fn(NodeId, &Site) -> bool| {
            Vec::from_iter(homes.iter().copied().filter(|&node| test(node, self.site(node))))
        };
        let is_needed = |node| {
            region.node(node).kind == NodeKind::Gateway || region.desks.iter().any(|desk| desk.home == node)
        };
        let closed = among(&|node, site| site.apps.is_none() && is_needed(node));
        let nameless =
            among(&|_, site| site.apps.is_some_and(|at| at.ip().is_unspecified()) && site.address.is_none());
        let local = among(&|_, site| site.apps.is_some_and(|at| at.ip().is_loopback()) && is_afar(site));
        self.warn_of(&closed, "with no \"apps\" address, residents can't attach at");
        self.warn_of(&nameless, "with no \"address\", residents learn a node's host only from \"apps\", so unless it has a Pi's kit, write its IP address there in place of the wildcard, at");
        self.warn_of(&local, "\"apps\" is on loopback, so no resident's device can attach at");
    }
}

fn dialled_at(site: &Site) -> Option<SocketAddr> {
    site.address.as_ref()?.parse().ok()
}

fn is_local(site: &Site) -> bool {
    let is_named =
        site.address.as_ref().is_some_and(|address| address.to_lowercase().starts_with("localhost:"));
    is_named || dialled_at(site).is_some_and(|at| at.ip().is_loopback())
}

fn is_afar(site: &Site) -> bool {
    site.address.is_some() && !is_local(site)
}

/// Port 0 is any that is free.
fn clash(a: SocketAddr, b: SocketAddr) -> bool {
    a.port() == b.port()
        && a.port() != 0
        && (a.ip() == b.ip() || a.ip().is_unspecified() || b.ip().is_unspecified())
}
