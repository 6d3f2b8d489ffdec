//! Which side frequencies are best used where. Every node works that out alike from the plan.
//!
//! A gateway is at one end of most turns, and is in only one at a time. So each of its modems has a frequency of its own,
//! which is as far as can be from the others that have it. Those turns then need no knowledge of what others are doing.

use harbor_region::{ChannelId, NodeId, NodeKind, Region};

/// Nearer than this, two modems disturb each other no more.
const LEAST_KM: f64 = 0.5;
/// Members of one channel have partners all over its area, so they count as no further apart than this.
const CHANNEL_KM: f64 = 3.0;

#[derive(Default)]
pub struct Palette(Vec<Owner>);

struct Owner {
    modem: (ChannelId, NodeId),
    frequency_hz: u32,
    side: u8,
}

impl Palette {
    pub fn new(region: &Region) -> Self {
        let mut palette = Self::default();
        for (id, channel) in (0..).map(ChannelId).zip(&region.channels) {
            let Some(sides) = channel.sides() else { continue };
            for &node in channel.members.iter().filter(|&&node| region.node(node).kind == NodeKind::Gateway) {
                let Some(&side) = palette.order(region, id, node).first() else { continue };
                let frequency_hz = sides.frequencies_hz[usize::from(side) - 1];
                palette.0.push(Owner { modem: (id, node), frequency_hz, side });
            }
        }
        palette
    }

    pub fn own(&self, channel: ChannelId, node: NodeId) -> Option<u8> {
        let first = self.0.partition_point(|owner| owner.modem.0 < channel);
        let mut owners = self.0[first..].iter().take_while(|owner| owner.modem.0 == channel);
        owners.find(|owner| owner.modem.1 == node).map(|owner| owner.side)
    }

    /// The channel's sides, with those first whose owners are weakest here.
    pub fn order(&self, region: &Region, channel: ChannelId, node: NodeId) -> Vec<u8> {
        let strength = |owner: &Owner| {
            let most_km = if owner.modem.0 == channel && region.channels[channel.index()].range_km.is_none() {
                CHANNEL_KM
            } else {
                f64::MAX
            };
            region.distance_km(node, owner.modem.1).clamp(LEAST_KM, most_km).powi(-3)
        };
        let noise =
            |hz: u32| self.0.iter().filter(|owner| owner.frequency_hz == hz).map(strength).sum::<f64>();
        let frequencies =
            region.channels[channel.index()].sides().into_iter().flat_map(|it| &it.frequencies_hz);
        let mut sides = Vec::from_iter((1..).zip(frequencies.map(|&hz| noise(hz))));
        sides.sort_by(|a, b| a.1.total_cmp(&b.1));
        sides.into_iter().map(|(side, _)| side).collect()
    }
}
