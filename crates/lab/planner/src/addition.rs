//! What an operator could buy next.

use harbor_region::{Antenna, Channel, ChannelId, Link, Medium, NodeId, Region};
use harbor_setup::{excesses, most_modems, on_free_frequency};

use crate::Ground;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Addition {
    Wifi([NodeId; 2]),
    /// A modem at each end, on a frequency of their own.
    Trunk([NodeId; 2]),
    /// One more modem, on a channel that exists. `toward` is the nearest member on another island.
    Modem {
        node: NodeId,
        channel: ChannelId,
        toward: NodeId,
    },
}

impl Addition {
    pub fn ends(self) -> [NodeId; 2] {
        match self {
            Self::Wifi(ends) | Self::Trunk(ends) => ends,
            Self::Modem { node, toward, .. } => [node, toward],
        }
    }

    pub fn price(self, ground: &Ground) -> f64 {
        let prices = &ground.options.prices;
        match self {
            Self::Wifi(ends) => prices.of_wifi(ground.km(ends)),
            Self::Trunk(_) => 2.0 * prices.modem,
            Self::Modem { .. } => prices.modem,
        }
    }

    /// The region with it, at the end of its list as a running network needs. `None` if it is there
    /// already, or there is no frequency or port for it, or the radio rules forbid it.
    pub fn added_to(self, region: &Region, ground: &Ground) -> Option<Region> {
        let (mut grown, ends) = (region.clone(), self.ends());
        let has_room = |site: &NodeId| {
            let count = region.channels.iter().filter(|channel| channel.members.contains(site)).count();
            ground.spectrum.as_ref().is_none_or(|spectrum| count < most_modems(spectrum.modem()))
        };
        let antenna = |site: NodeId| ground.survey.premises[site.index()].antenna;
        match self {
            Self::Wifi(_) => {
                let (island_of, _) = region.components(|link| region.is_lasting(link));
                (island_of[ends[0].index()] != island_of[ends[1].index()]).then_some(())?;
                grown.links.push(Link::usual(region.unused_name(ends), ends, Medium::Wifi));
            }
            Self::Trunk(_) => {
                ends.iter().all(has_room).then_some(())?;
                let stronger = Antenna::strongest(ends.map(antenna));
                grown.channels.push(match &ground.spectrum {
                    Some(spectrum) => spectrum.trunk(
                        region,
                        ends,
                        ground.stretch(ends),
                        stronger,
                        ground.permit_of(&ends),
                    )?,
                    None => trunk_like_its_neighbour(region, ends, stronger)?,
                });
            }
            Self::Modem { node, channel, .. } => {
                let members = &mut grown.channels[channel.index()].members;
                (has_room(&node) && !members.contains(&node)).then(|| members.push(node))?;
            }
        }
        let count =
            |region, site: NodeId| excesses(region, site, &ground.survey.premises[site.index()]).len();
        ends.iter().all(|&end| count(&grown, end) <= count(region, end)).then_some(grown)
    }

    pub fn describe(self, region: &Region) -> String {
        let [a, b] = self.ends();
        let (km, [a, b]) = (region.distance_km(a, b), [a, b].map(|end| &region.node(end).name));
        match self {
            Self::Wifi(_) => format!("A Wi-Fi link from {a} to {b} ({km:.1} km)"),
            Self::Trunk(_) => format!("Two modems on a new frequency, at {a} and {b} ({km:.1} km)"),
            Self::Modem { channel, .. } => {
                format!("A modem at {a}, on the channel {}", region.channels[channel.index()].name)
            }
        }
    }
}

/// Where nothing is known of tunings, a trunk has the settings of a channel at one of its ends.
fn trunk_like_its_neighbour(region: &Region, ends: [NodeId; 2], antenna: Antenna) -> Option<Channel> {
    let local = region.channels.iter().find(|channel| ends.iter().any(|end| channel.members.contains(end)));
    let like = local.or(region.channels.first())?.clone();
    on_free_frequency(
        region,
        Channel { name: region.unused_name(ends), range_km: None, members: ends.into(), ..like },
        antenna,
    )
}
