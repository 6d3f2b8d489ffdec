//! Finds the districts in a region that someone else drew.

use harbor_region::{Districts, NodeKind, Region};

use super::{District, Land, borders};

impl Land {
    pub fn of(region: Region) -> Self {
        let found = Districts::of(&region);
        let mut districts = vec![District::default(); found.names.len()];
        for id in region.node_ids().filter(|&id| !region.node(id).revoked) {
            match region.node(id).kind {
                NodeKind::Gateway => districts[found.containing(id)].gateways.push(id),
                NodeKind::Radio => districts[found.containing(id)].radios.push(id),
                NodeKind::Relay => {}
            }
        }
        districts.retain(|district| !district.homes().is_empty());
        let centre = |district: &District| {
            let spots = Vec::from_iter(
                district.homes().into_iter().map(|id| [region.node(id).x_km, region.node(id).y_km]),
            );
            [0, 1].map(|axis| spots.iter().map(|spot| spot[axis]).sum::<f64>() / spots.len() as f64)
        };
        for [a, b] in borders(&Vec::from_iter(districts.iter().map(centre))) {
            districts[a].neighbours.push(b);
            districts[b].neighbours.push(a);
        }
        Self { region, districts, ..Self::empty() }
    }
}
