//! A site's battery and solar panel, and where its node reads the charge.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::input::{Fields, FileError, Value};
use crate::{Medium, NodeId, NodeKind, Region};

pub(crate) const CHEMISTRIES: [(&str, Chemistry); 2] =
    [("lifepo4", Chemistry::LiFePo4), ("lead-acid", Chemistry::LeadAcid)];
const LONGEST_PATH_BYTES: usize = 255;

/// What each part of a site draws on average, in watts. The satellite terminal is a small one.
const COMPUTER_W: f64 = 2.5;
const MODEM_W: f64 = 0.1;
const WIFI_W: f64 = 5.0;
const SATELLITE_W: f64 = 30.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Supply {
    /// What a full battery gives before the node goes dark.
    pub battery_wh: Option<f64>,
    /// The panel's rating.
    pub panel_w: Option<f64>,
    /// All that the battery feeds. See [`Region::load_w`].
    pub load_w: Option<f64>,
    /// It turns a voltage into a charge, for a meter that tells no percentage.
    pub chemistry: Option<Chemistry>,
    /// A serial port, a folder of the kernel's or a file. With none, the node looks among the kernel's power supplies.
    pub meter: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Chemistry {
    LiFePo4,
    LeadAcid,
}

impl Supply {
    const BATTERIES_WH: RangeInclusive<f64> = 1.0..=1e6;
    const PANELS_W: RangeInclusive<f64> = 0.0..=1e5;
    const LOADS_W: RangeInclusive<f64> = 0.1..=1e4;

    pub(crate) fn read_all(file: Fields) -> Result<Vec<(Self, Vec<NodeId>)>, FileError> {
        let each = file.each("node", |table| {
            let node = table.fields()?;
            let has_own =
                node.get("guest").is_some() || node.optional("generator", Value::flag)? == Some(true);
            Self::read(node, if has_own { node } else { file })
        })?;
        let mut all = Vec::<(Self, Vec<NodeId>)>::new();
        for (id, supply) in (0..).map(NodeId).zip(each).filter(|it| it.1 != Self::default()) {
            match all.iter_mut().find(|it| it.0 == supply) {
                Some((_, sites)) => sites.push(id),
                None => all.push((supply, vec![id])),
            }
        }
        Ok(all)
    }

    /// What a node leaves out is as the top of the file has it.
    fn read<'v, 'a>(node: Fields<'v, 'a>, file: Fields<'v, 'a>) -> Result<Self, FileError> {
        let stating = |key| if node.get(key).is_some() { node } else { file };
        let number = |key, range| stating(key).optional(key, |value| value.number(range));
        let meter = stating("charge_from").optional("charge_from", |value| match value.text()?.trim() {
            path if path.starts_with('/') && path.len() <= LONGEST_PATH_BYTES => Ok(path.to_owned()),
            _ => Err(value.expected("a whole path, such as \"/dev/ttyUSB1\"")),
        })?;
        let supply = Self {
            battery_wh: number("battery_wh", Self::BATTERIES_WH)?,
            panel_w: number("panel_w", Self::PANELS_W)?,
            load_w: number("load_w", Self::LOADS_W)?,
            chemistry: stating("battery_type").optional("battery_type", |value| value.word(&CHEMISTRIES))?,
            meter,
        };
        if supply.panel_w.is_some() && supply.battery_wh.is_none() {
            return Err(stating("panel_w")
                .require("panel_w")?
                .error("a panel gives nothing at night, so state \"battery_wh\" too"));
        }
        Ok(supply)
    }
}

impl Region {
    pub fn supply(&self, node: NodeId) -> Option<&Supply> {
        self.supplies.iter().find(|(_, sites)| sites.binary_search(&node).is_ok()).map(|it| &it.0)
    }

    /// What a site draws: as it states, or else a guess from its computer, modems, links and access point.
    pub fn load_w(&self, node: NodeId) -> f64 {
        let guess = || {
            let links = self.links.iter().filter(|link| [link.a, link.b].contains(&node));
            let (mut wifi, mut has_satellite) =
                (usize::from(self.node(node).kind == NodeKind::Gateway), false);
            for link in links {
                wifi += usize::from(link.medium == Medium::Wifi);
                has_satellite |= link.medium == Medium::Satellite;
            }
            let modems = self.channels.iter().filter(|channel| channel.members.contains(&node)).count();
            COMPUTER_W
                + MODEM_W * modems as f64
                + WIFI_W * wifi as f64
                + SATELLITE_W * f64::from(has_satellite)
        };
        self.supply(node).and_then(|supply| supply.load_w).unwrap_or_else(guess)
    }
}
