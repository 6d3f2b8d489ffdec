//! What the equipment costs, in any one currency.

use harbor_region::{Link, Medium, Region};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Prices {
    /// A node's computer, with its case and power supply. Every site has one whatever the design.
    pub node: f64,
    /// With its outdoor antenna and cable.
    pub modem: f64,
    /// Both ends of a Wi-Fi link, and what each kilometre adds in larger dishes and taller masts.
    pub wifi: f64,
    pub wifi_km: f64,
    /// A watt-hour of battery, and a watt of solar panel with its share of the mount and charger.
    pub battery_wh: f64,
    pub panel_w: f64,
}

impl Prices {
    /// Guesses at shop prices in dollars or euros, without labour.
    pub const GUESSED: Self =
        Self { node: 150.0, modem: 200.0, wifi: 120.0, wifi_km: 35.0, battery_wh: 0.3, panel_w: 1.5 };

    pub fn of_wifi(&self, km: f64) -> f64 {
        self.wifi + self.wifi_km * km
    }

    /// Of these Wi-Fi links. Fiber and satellite links are never planned, so they have no price.
    pub fn of_links(&self, region: &Region, links: &[Link]) -> f64 {
        wifi(links).map(|link| self.of_wifi(region.distance_km(link.a, link.b))).sum::<f64>() + 0.0
    }
}

pub fn wifi(links: &[Link]) -> impl Iterator<Item = &Link> {
    links.iter().filter(|link| link.medium == Medium::Wifi)
}

/// How many modems a region has.
pub fn modems(region: &Region) -> usize {
    let members = region.channels.iter().flat_map(|channel| &channel.members);
    members.filter(|&&member| !region.node(member).revoked).count()
}
