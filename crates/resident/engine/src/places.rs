//! Where a caller or a contact is: on the Earth, as their device says, and on the plan's grid, as a call says.

use harbor_client::Spot;
use harbor_region::{NodeId, Position, Region};

use crate::api::{Bearing, Degrees, Place};

const METRES_A_KM: f64 = 1000.0;

/// `None` if the plan has no place on Earth, or this is nowhere near it.
pub fn spot(region: &Region, Degrees { latitude, longitude }: Degrees) -> Option<Spot> {
    let [east_km, north_km] = Position { latitude, longitude }.on_grid(region.origin?);
    let [east_m, north_m] = [east_km, north_km].map(|km| (km * METRES_A_KM) as i32);
    (east_km.hypot(north_km) <= Position::FARTHEST_KM).then_some(Spot { east_m, north_m })
}

pub fn bearing(from: Degrees, to: Degrees) -> Bearing {
    let [from, to] = [from, to].map(|Degrees { latitude, longitude }| Position { latitude, longitude });
    let [east_km, north_km] = to.on_grid(from);
    let km = (east_km.hypot(north_km) * METRES_A_KM).round() / METRES_A_KM;
    Bearing { km, degrees: (east_km.atan2(north_km).to_degrees().round() + 360.0) as u16 % 360 }
}

pub fn of_spot(region: &Region, Spot { east_m, north_m }: Spot) -> Place {
    place(region, [east_m, north_m].map(|metres| f64::from(metres) / METRES_A_KM))
}

pub fn spot_of(Place { east_km, north_km, .. }: Place) -> Spot {
    let [east_m, north_m] = [east_km, north_km].map(|km| (km * METRES_A_KM).round() as i32);
    Spot { east_m, north_m }
}

pub fn of_node(region: &Region, node: NodeId) -> Option<(String, Place)> {
    region.nodes.get(node.index()).map(|node| (node.name.clone(), place(region, [node.x_km, node.y_km])))
}

fn place(region: &Region, [east_km, north_km]: [f64; 2]) -> Place {
    let position = region.origin.map(|origin| origin.at([east_km, north_km]));
    let degrees = position.map(|Position { latitude, longitude }| Degrees { latitude, longitude });
    Place { east_km, north_km, degrees }
}
