//! Fills in the modems' ports and the addresses that a region's channels and links call for.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use harbor_config::Listen;
use harbor_region::{Channel, ChannelId, Dialect, Modem, ModemKind, NodeKind, Port, Region};

use crate::import::OWN_WIFI;

const BAUD: u32 = 115_200;
/// The usual board for one SX1262, and the one known board that holds two.
const ONE_HAT: &str = "waveshare";
const TWO_HATS: [&str; 2] = ["rak6421", "rak6421-slot2"];
/// A Raspberry Pi has this many sockets.
const USB_SOCKETS: usize = 4;
/// Private, and apart from the network that each node offers to phones.
const LINK_NETWORK: [u8; 2] = [10, 20];

/// How many modems of this kind one node can have on ports that [`fill_in`] knows.
pub fn most_modems(kind: ModemKind) -> usize {
    if kind == ModemKind::Sx1262 { TWO_HATS.len() } else { USB_SOCKETS }
}

/// For a region that is not built yet. Gives each member of a channel a modem, each end of a link an address, and each
/// home a place for apps.
pub fn fill_in(region: &mut Region) {
    add_modems(region);
    let (ports, mut free) = (Listen::default(), free_addresses(region));
    let linked: BTreeSet<_> = region.links.iter().flat_map(|link| [link.a, link.b]).collect();
    for (id, node) in region.node_ids().zip(&mut region.nodes).filter(|(_, node)| !node.revoked) {
        let (site, own) = (&mut node.site, SocketAddr::from((OWN_WIFI, ports.apps.port())));
        if site.address.is_none() && linked.contains(&id) {
            site.address = free.next();
            site.apps.take_if(|apps| *apps == own);
        }
        if node.kind != NodeKind::Relay {
            let everywhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, own.port()));
            site.apps.get_or_insert(if site.address.is_some() { everywhere } else { own });
        }
    }
}

/// For a built region, whose links from `first_new` on are not. Gives an address only to a node that has none, and that
/// a link dials.
pub fn add_addresses(region: &mut Region, first_new: usize) {
    let mut free = free_addresses(region);
    for (index, link) in region.links.iter_mut().enumerate() {
        let [a, b] = [link.a, link.b].map(|end| &region.nodes[end.index()]);
        if b.site.address.is_some() || a.revoked || b.revoked {
            continue;
        }
        if a.site.address.is_some() && index >= first_new {
            (link.a, link.b) = (link.b, link.a);
        } else {
            region.nodes[link.b.index()].site.address = free.next();
        }
    }
}

fn free_addresses(region: &Region) -> impl Iterator<Item = String> + use<> {
    let hosts = region.nodes.iter().filter_map(|node| node.site.address.as_ref()?.parse().ok());
    let taken: BTreeSet<_> = hosts.map(|address: SocketAddr| address.ip()).collect();
    let ([first, second], port) = (LINK_NETWORK, Listen::default().links.port());
    let all = (0..=u8::MAX).flat_map(move |third| (1..u8::MAX).map(move |last| [first, second, third, last]));
    all.map(IpAddr::from)
        .filter(move |ip| !taken.contains(ip))
        .map(move |ip| SocketAddr::new(ip, port).to_string())
}

/// No port that the region has is changed. Only its builder knows the pins of a third SX1262, or of a second beside a
/// board that holds one, so those are left for the audit to ask for.
pub fn add_modems(region: &mut Region) {
    add_modems_on(region, |_, _| true)
}

pub(crate) fn add_modems_on(region: &mut Region, is_wanted: impl Fn(&Region, &Channel) -> bool) {
    let built = Vec::from_iter(region.nodes.iter().map(|node| node.site.modems.len()));
    for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
        for member in &channel.members {
            if region.is_guest(*member) || !is_wanted(region, channel) {
                continue;
            }
            let modems = &mut region.nodes[member.index()].site.modems;
            if modems.iter().any(|modem| modem.channel == id) {
                continue;
            }
            let dialect =
                if channel.radio.modem.is_some() { Dialect::OfChannel } else { Dialect::KissAckmode };
            let port = match channel.radio.kind() {
                ModemKind::Sx1262 => next_hat(modems, built[member.index()]),
                ModemKind::MeshCore => next_serial(modems, "ttyACM"),
                _ => next_serial(modems, "ttyUSB"),
            };
            modems.extend(port.map(|port| Modem { channel: id, port, dialect }));
        }
    }
}

/// A second SX1262 can't share the first one's pins, so both go on the board that holds two, unless the first is among the `built`.
fn next_hat(modems: &mut [Modem], built: usize) -> Option<Port> {
    let is_on_spi = |(_, modem): &(usize, &mut Modem)| matches!(modem.port, Port::Hat(_) | Port::Spi(_));
    let [first, second] = TWO_HATS.map(|hat| Port::Hat(hat.into()));
    match &mut Vec::from_iter(modems.iter_mut().enumerate().filter(is_on_spi))[..] {
        [] => Some(Port::Hat(ONE_HAT.into())),
        [(_, only)] if only.port == second => Some(first),
        [(place, only)] if *place >= built || only.port == first => {
            only.port = first;
            Some(second)
        }
        _ => None,
    }
}

fn next_serial(modems: &[Modem], stem: &str) -> Option<Port> {
    let is_free = |name: &String| {
        !modems.iter().any(|modem| matches!(&modem.port, Port::Serial { device, .. } if device == name))
    };
    let device = (0..=modems.len()).map(|index| format!("/dev/{stem}{index}")).find(is_free)?;
    Some(Port::Serial { device, baud: BAUD })
}
