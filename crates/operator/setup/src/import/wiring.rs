//! The equipment that a list of sites leaves unsaid: storage, addresses, links and channels.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use harbor_config::Listen;
use harbor_region::input::{Names, quoted};
use harbor_region::{
    Antenna, Channel, Link, Medium, Node, NodeId, NodeKind, Premises, Radio, Region, Tuning,
};
use petgraph::unionfind::UnionFind;

use super::ImportOptions;
use super::sites::Site;
use super::ties::Tie;
use crate::equip::add_modems;
use crate::law::share_duty;
use crate::spectrum::on_free_frequency;
use crate::tunings::default_tuning;

/// What every node takes on a Wi-Fi network of its own.
pub const OWN_WIFI: Ipv4Addr = Ipv4Addr::new(10, 73, 0, 1);
const ONE_CHANNEL: &str = "mesh";
/// Where one channel can't hold all sites, so many are on both of two that meet.
const SEAM_SITES: usize = 64;
const ASSUMED_LOSS: f64 = 0.05;
const FRAME_BYTES: usize = 200;

pub fn node(site: &Site) -> Node {
    let ports = Listen::default();
    let address = Some(site.host).filter(|host| !host.is_empty()).map(|host| {
        match host.trim_matches(['[', ']']).parse() {
            Ok(ip) => SocketAddr::new(ip, ports.links.port()).to_string(),
            Err(_) if host.contains(':') => host.to_owned(),
            Err(_) => format!("{host}:{}", ports.links.port()),
        }
    });
    // A name may stand for either kind of address, and `[::]` hears both.
    let any = match address.as_ref().is_some_and(|address| address.parse::<SocketAddrV4>().is_ok()) {
        true => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        false => Ipv6Addr::UNSPECIFIED.into(),
    };
    let named = address.as_ref().filter(|address| address.parse::<SocketAddr>().is_err());
    let listen =
        named.and_then(|address| Some(SocketAddr::new(any, address.rsplit_once(':')?.1.parse().ok()?)));
    let apps = SocketAddr::new(if address.is_some() { any } else { OWN_WIFI.into() }, ports.apps.port());
    let apps = (site.kind != NodeKind::Relay).then_some(apps);
    Node {
        site: harbor_region::Site { address, listen, apps, ..Default::default() },
        ..Node::new(site.name.clone(), site.kind, [0.0; 2])
    }
}

/// The shortest links that join each cluster of gateways, and then the shortest that join it
/// again, so that one link may fail.
pub fn wifi_between_neighbours(region: &Region, reach_km: f64) -> Vec<Tie> {
    let gateways: Vec<_> =
        region.node_ids().filter(|&id| region.node(id).kind == NodeKind::Gateway).collect();
    let pairs = gateways
        .iter()
        .enumerate()
        .flat_map(|(index, &a)| gateways[index + 1..].iter().map(move |&b| [a, b]));
    let km = |&[a, b]: &[NodeId; 2]| region.distance_km(a, b);
    let mut pairs: Vec<_> = pairs.filter(|pair| reach_km > 0.0 && km(pair) <= reach_km).collect();
    pairs.sort_by(|a, b| km(a).total_cmp(&km(b)));
    let mut forests = [(); 2].map(|()| UnionFind::new(region.nodes.len()));
    pairs.retain(|[a, b]| forests.iter_mut().any(|forest| forest.union(a.index(), b.index())));
    pairs.into_iter().map(|ends| Tie { ends, medium: Medium::Wifi, rate_bps: None }).collect()
}

/// A link that both of its ends list is made once. The end with no address dials.
pub fn add_links(region: &mut Region, ties: &[Tie]) {
    let mut seen = BTreeSet::new();
    for &Tie { ends: [a, b], medium, rate_bps } in ties {
        if seen.insert((a.min(b), a.max(b), medium as u8)) {
            let has_address = |end| region.node(end).site.address.is_some();
            let ends = if has_address(a) && !has_address(b) { [b, a] } else { [a, b] };
            let usual = Link::usual(region.unused_name(ends), ends, medium);
            region.links.push(Link { rate_bps: rate_bps.unwrap_or(usual.rate_bps), ..usual });
        }
    }
}

/// The channels that the sites name, or else one for them all. The largest get the best frequencies.
pub fn add_channels(region: &mut Region, sites: &[Site], options: &ImportOptions) -> Result<(), String> {
    let is_stated = sites.iter().any(|site| !site.channels.is_empty());
    let (mut names, mut channels) = (Names::new("channel", sites.len().max(100)), Vec::<Channel>::new());
    for (id, site) in (0..).map(NodeId).zip(sites) {
        let unstated = (!is_stated && site.kind != NodeKind::Relay).then_some(ONE_CHANNEL);
        for name in site.channels.iter().copied().chain(unstated) {
            let index = names.get(name).unwrap_or(channels.len());
            if index == channels.len() {
                names.add(name)?;
                channels.push(channel(name, options));
            }
            if channels[index].members.last() != Some(&id) {
                channels[index].members.push(id);
            }
        }
    }
    if let Some(only) = channels.pop_if(|only| !is_stated && only.members.len() > Channel::MOST_MEMBERS) {
        channels = in_strips(region, only);
    }
    channels.sort_by_key(|channel| std::cmp::Reverse(channel.members.len()));
    for mut channel in channels {
        // Whoever names a channel for just two sites has a path in mind, which their heights or ranges must allow.
        if is_stated && let [a, b] = channel.members[..] {
            let ends = [a, b].map(|site| &sites[site.index()].premises);
            channel
                .range_km
                .take_if(|&mut km| region.distance_km(a, b) <= km * Premises::advantage(ends, km));
        }
        let name = quoted(&channel.name);
        let antenna = Antenna::strongest(channel.members.iter().map(|id| sites[id.index()].premises.antenna));
        let channel = on_free_frequency(region, channel, antenna)
            .ok_or_else(|| format!("the band has no frequency left for the channel {name}"))?;
        region.channels.push(channel);
    }
    share_duty(region);
    add_modems(region);
    Ok(())
}

/// Cuts a channel of too many sites into equal strips across the region's length. Each shares a seam with the next.
fn in_strips(region: &Region, mut whole: Channel) -> Vec<Channel> {
    let km = |site, axis: usize| [region.node(site).x_km, region.node(site).y_km][axis];
    let extent = |axis| {
        let all = whole.members.iter().map(|&site| km(site, axis));
        all.clone().fold(f64::MIN, f64::max) - all.fold(f64::MAX, f64::min)
    };
    let (axis, mut sites) = (usize::from(extent(1) > extent(0)), std::mem::take(&mut whole.members));
    sites.sort_by(|&a, &b| km(a, axis).total_cmp(&km(b, axis)));
    let step = sites.len().div_ceil(channels_of_draft(sites.len()));
    let strip = |(index, first): (usize, usize)| Channel {
        name: format!("{} {}", whole.name, index + 1),
        members: sites[first..].iter().copied().take(step + SEAM_SITES).collect(),
        ..whole.clone()
    };
    (0..sites.len()).step_by(step).enumerate().map(strip).collect()
}

/// How many a list of so many sites is given, if it names none.
pub fn channels_of_draft(sites: usize) -> usize {
    if sites <= Channel::MOST_MEMBERS { 1 } else { sites.div_ceil(Channel::MOST_MEMBERS - SEAM_SITES) }
}

fn channel(name: &str, options: &ImportOptions) -> Channel {
    let (frequency_hz, duty) = options.other.unwrap_or((Tuning::LAB.frequency_hz, 1.0));
    let mut channel = Channel {
        name: name.to_owned(),
        rate_bps: 0,
        frame_bytes: FRAME_BYTES,
        overhead: Duration::ZERO,
        loss: ASSUMED_LOSS,
        burst: 1.0,
        duty,
        duty_window: Duration::from_secs(3600),
        range_km: Some(options.range_km),
        members: Vec::new(),
        radio: Radio { band: Some(options.band), ..Radio::default() },
    };
    let tuning = default_tuning(options.band).unwrap_or(Tuning { frequency_hz, ..Tuning::LAB });
    channel.equip(options.modem, Some(tuning));
    channel
}
