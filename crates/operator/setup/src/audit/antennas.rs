//! Sites that pass a limit of the radio rules, or that may with an antenna which the file leaves unsaid.

use std::collections::BTreeMap;

use harbor_region::{Antenna, NodeId, Premises};

use super::Auditor;
use crate::law::{excesses, transmitters};

/// The long fibreglass antenna that is often sold for gateways.
const COMMON: Antenna = Antenna { gain_dbi: 6.0, cable_loss_db: 1.0 };

impl Auditor<'_> {
    pub(super) fn antennas(&mut self, premises: &[Premises]) {
        let (region, antenna) = (self.region, |site: NodeId| premises[site.index()].antenna);
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for site in self.live(region.node_ids()) {
            for excess in excesses(region, site, &premises[site.index()]) {
                alike.entry((excess.is_certain, excess.complaint)).or_default().push(site);
            }
        }
        for ((is_certain, complaint), sites) in alike {
            match is_certain {
                true => self.refuse(&sites, &complaint),
                false => self.warn_of(&sites, &format!("unless its \"band\" is \"other\", {complaint}")),
            }
        }
        let is_near_limit =
            |site| transmitters(region, site).iter().any(|it| it.excess_power(Some(COMMON)).is_some());
        self.warn_of(
            &self.those(|site| antenna(site).is_none() && is_near_limit(site)),
            "an antenna with gain may pass the limit on power, so state \"antenna_dbi\" for",
        );
    }
}
