//! Fits a configuration to the plan that runs, which may be later than the one that it was written for.
//!
//! What the configuration says holds, under whatever name its link or channel has now. What the plan has added or changed
//! since is taken from the plan. So it makes no difference whether that plan was installed, copied or published.

use std::collections::BTreeMap;

use harbor_region::{ChannelId, LinkId, NodeId, Region, same_channel, same_link};

use crate::Config;
use crate::config::{Modem, links_listener};

pub(crate) struct Fitting<'a> {
    pub config: &'a Config,
    pub me: NodeId,
    /// As it was when the configuration was written, if the node still knows.
    pub basis: Option<&'a Region>,
    pub region: &'a Region,
}

fn own_link(region: &Region, me: NodeId, name: &str) -> Option<LinkId> {
    let mut links = (0..).map(LinkId).zip(&region.links);
    links.find(|(_, link)| link.name == name && (link.a == me || link.b == me)).map(|(id, _)| id)
}

fn own_channel(region: &Region, me: NodeId, name: &str) -> Option<ChannelId> {
    let mut channels = (0..).map(ChannelId).zip(&region.channels);
    channels.find(|(_, channel)| channel.name == name && channel.members.contains(&me)).map(|(id, _)| id)
}

/// The first link or channel that the configuration names, and the node lacks in this region.
pub(crate) fn unknown_name<'a>(
    config: &'a Config,
    region: &Region,
    me: NodeId,
) -> Option<(&'static str, &'a String)> {
    let link = config.dial.keys().chain(&config.foreign).find(|name| own_link(region, me, name).is_none());
    let channel = config.modem.keys().find(|name| own_channel(region, me, name).is_none());
    link.map(|name| ("link", name)).or(channel.map(|name| ("channel", name)))
}

impl Fitting<'_> {
    pub fn foreign(&self) -> Vec<LinkId> {
        self.config.foreign.iter().filter_map(|name| self.link(name)).collect()
    }

    /// Whether the node is in the plan's own network. A configuration that was written by hand may be for another, as the
    /// lab's are. One that doesn't name its plan shows it by listening and dialling where that plan says.
    pub fn has_planned_addresses(&self) -> bool {
        let basis = self.basis.unwrap_or(self.region);
        let address = |node: NodeId| basis.nodes.get(node.index())?.site.address.as_ref();
        let site = basis.nodes.get(self.me.index()).map(|own| &own.site);
        let site = site.filter(|site| site.listen.is_some() || site.address.is_some());
        let is_planned = |(name, dialled): (&String, &String)| {
            own_link(basis, self.me, name).and_then(|id| address(basis.links[id.index()].b)) == Some(dialled)
        };
        let listens_as_planned = site
            .map(|site| links_listener(site).port())
            .is_some_and(|it| it != 0 && it == self.config.listen.links.port());
        self.config.for_plan.is_some() || listens_as_planned && self.config.dial.iter().all(is_planned)
    }

    /// Any address that the plan has given a link since, and then the configured one.
    pub fn dial(&self) -> BTreeMap<LinkId, Vec<String>> {
        let (mut dial, foreign) = (BTreeMap::<_, Vec<_>>::new(), self.foreign());
        for (id, link) in (0..).map(LinkId).zip(&self.region.links) {
            let Some(address) = self.region.node(link.b).site.address.as_ref() else { continue };
            let is_wanted = !self.region.node(link.b).revoked || self.has_planned_addresses();
            if link.a == self.me
                && is_wanted
                && !foreign.contains(&id)
                && self.earlier_address(id) != Some(address)
            {
                dial.entry(id).or_default().push(address.clone());
            }
        }
        for (name, address) in &self.config.dial {
            let addresses = self.link(name).map(|link| dial.entry(link).or_default());
            addresses
                .filter(|addresses| !addresses.contains(address))
                .into_iter()
                .for_each(|it| it.push(address.clone()));
        }
        dial
    }

    /// The configured modems, and any that the plan has put on other ports and channels since.
    pub fn modems(&self) -> BTreeMap<ChannelId, Modem> {
        let configured = self.config.modem.iter();
        let mut modems = BTreeMap::from_iter(
            configured.filter_map(|(name, it)| Some((self.channel(name, it)?, it.clone()))),
        );
        let earlier = self.basis.and_then(|basis| basis.nodes.get(self.me.index()));
        for planned in &self.region.node(self.me).site.modems {
            let is_old =
                earlier.is_some_and(|node| node.site.modems.iter().any(|old| old.port == planned.port));
            if !is_old && modems.values().all(|modem| modem.port != planned.port) {
                modems.entry(planned.channel).or_insert_with(|| planned.into());
            }
        }
        modems
    }

    fn link(&self, name: &str) -> Option<LinkId> {
        match self.basis.and_then(|basis| Some((basis, own_link(basis, self.me, name)?))) {
            Some((basis, id)) => same_link(id, &basis.links, &self.region.links),
            None => own_link(self.region, self.me, name),
        }
    }

    /// The address that the writer of the configuration had for a link, and may have replaced or left out on purpose.
    fn earlier_address(&self, id: LinkId) -> Option<&String> {
        let basis = self.basis?;
        let link = &basis.links[same_link(id, &self.region.links, &basis.links)?.index()];
        let peer = basis.node(link.b);
        peer.site.address.as_ref().filter(|_| link.a == self.me && !peer.revoked)
    }

    fn channel(&self, name: &str, modem: &Modem) -> Option<ChannelId> {
        let of_port = |region: &Region| {
            let planned = &region.nodes.get(self.me.index())?.site.modems;
            planned.iter().find(|it| it.port == modem.port).map(|it| it.channel)
        };
        let found = match self.basis.and_then(|basis| Some((basis, own_channel(basis, self.me, name)?))) {
            Some((basis, id)) => {
                let moved = of_port(self.region).filter(|_| of_port(basis) == Some(id));
                moved.or_else(|| same_channel(id, &basis.channels, &self.region.channels))
            }
            None => own_channel(self.region, self.me, name),
        };
        found
            .filter(|id| self.region.channels.get(id.index()).is_some_and(|it| it.members.contains(&self.me)))
    }
}
