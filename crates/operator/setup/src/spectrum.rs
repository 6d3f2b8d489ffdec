//! Which frequencies a region's channels are on, and where there is room for another.

use harbor_region::{Antenna, Channel, ChannelId, Dialect, NodeId, Region, Tuning};

use crate::law::transmitters;
use crate::tunings::{lawful, range_scale, usual_frequencies_hz};

/// In a band with rules unknown, neighbours keep this many bandwidths apart.
const OTHER_SPACING: u32 = 2;
const OTHER_CHANNELS: u32 = 8;

/// Each member's own tuning, where the channel leaves that to them.
pub(crate) fn own_tunings(region: &Region, id: ChannelId) -> Vec<(NodeId, Tuning)> {
    let members = region.channels[id.index()].members.iter().filter(|&&node| !region.node(node).revoked);
    let modems =
        members.flat_map(|&node| region.node(node).site.modems.iter().map(move |modem| (node, modem)));
    let tunings = modems.filter_map(|(node, modem)| match modem.dialect {
        Dialect::RNode(tuning) if modem.channel == id => Some((node, tuning)),
        _ => None,
    });
    tunings.collect()
}

pub(crate) fn tuning_of(region: &Region, id: ChannelId) -> Option<Tuning> {
    region.channels[id.index()].lora().or_else(|| Some(own_tunings(region, id).first()?.1))
}

pub(crate) fn overlap(a: &Tuning, b: &Tuning) -> bool {
    2 * u64::from(a.frequency_hz.abs_diff(b.frequency_hz)) < u64::from(a.bandwidth_hz + b.bandwidth_hz)
}

/// A member of each channel, if any two are near enough to hear each other.
pub(crate) fn in_earshot(region: &Region, channels: [&Channel; 2]) -> Option<[NodeId; 2]> {
    let reach_km = region.reach_km(channels[0]).max(region.reach_km(channels[1]));
    pairs(region, channels).find(|&[a, b]| region.distance_km(a, b) <= reach_km)
}

fn pairs<'a>(region: &'a Region, [a, b]: [&'a Channel; 2]) -> impl Iterator<Item = [NodeId; 2]> {
    let live =
        |channel: &'a Channel| channel.members.iter().copied().filter(|&node| !region.node(node).revoked);
    live(a).flat_map(move |a| live(b).map(move |b| [a, b]))
}

/// Moves a channel that is not yet in the region to the best frequency of its band that no channel
/// in earshot has, with the power, duty and range that it has there. `None` if all are taken. A channel that
/// states no tuning is left as it is. `antenna` is the strongest of its members.
pub fn on_free_frequency(region: &Region, mut channel: Channel, antenna: Antenna) -> Option<Channel> {
    let (Some(like), Some(band)) = (channel.lora(), channel.radio.band) else { return Some(channel) };
    let near = (0..)
        .map(ChannelId)
        .zip(&region.channels)
        .filter(|(_, other)| in_earshot(region, [&channel, other]).is_some());
    let taken: Vec<_> = near.filter_map(|(id, _)| tuning_of(region, id)).collect();
    let frequencies_hz = usual_frequencies_hz(band).unwrap_or_else(|| {
        (0..OTHER_CHANNELS).map(|step| like.frequency_hz + step * OTHER_SPACING * like.bandwidth_hz).collect()
    });
    let in_use = channel.members.iter().flat_map(|&member| transmitters(region, member));
    let in_use = Vec::from_iter(in_use.map(|modem| modem.sub_band.whole()));
    let (tuning, duty) = frequencies_hz
        .into_iter()
        .filter_map(|frequency_hz| lawful(&channel, Tuning { frequency_hz, ..like }, antenna))
        .filter(|(tuning, _)| !taken.iter().any(|other| overlap(tuning, other)))
        .min_by_key(|(tuning, _)| band.part_for(tuning).is_some_and(|it| in_use.contains(&it.whole())))?;
    channel.range_km = channel.range_km.map(|km| to_ten_metres(km * range_scale(&tuning, &like)));
    (channel.radio.tuning, channel.radio.sides, channel.duty) = (Some(tuning), None, duty);
    Some(channel)
}

/// Rounded up, so that a hop that was in range stays so.
pub(crate) fn to_ten_metres(km: f64) -> f64 {
    (km * 100.0 - 1e-6).ceil() / 100.0
}
