//! All that a region file says, with the parts that only the operator's own tools need.

use std::collections::BTreeMap;
use std::path::Path;

use crate::input::{self, Fields, FileError, Value};
use crate::{
    Antenna, Axis, Link, Medium, NodeId, NodeKind, Plan, Position, Premises, Region, Role, desk_key,
};

/// Room for the most nodes and links that a region may have, with comments.
pub const LARGEST_REGION_MIB: u64 = 32;
/// At one node. The whole network is designed for a tenth of this.
pub const MOST_RESIDENTS: u32 = 1_000_000;

/// Only `region` is signed, so residents never learn a site's population from a plan.
#[derive(Clone, Debug, PartialEq)]
pub struct Survey {
    pub region: Region,
    /// For each node, or for none if the file has a flat grid.
    pub positions: Vec<Position>,
    /// For each node.
    pub residents: Vec<Option<u32>>,
    /// For each node.
    pub premises: Vec<Premises>,
    /// Those from which desks and alerters were listed, by their keys. `sign` checks them.
    pub cards: BTreeMap<[u8; 32], String>,
    /// The keys of desks and alerters that are void for good.
    pub revoked: Vec<(Role, [u8; 32])>,
    /// In a scenario, who runs each node. Empty if one operator runs them all.
    pub counties: Vec<String>,
    /// Whether `sign` and `design` give side turns to the channels that state none.
    pub side_turns: Option<bool>,
}

pub(crate) const REVOKED_LISTS: [(&str, Role); 2] =
    [("revoked_desks", Role::Desk), ("revoked_alerters", Role::Alerter)];

impl From<Region> for Survey {
    fn from(region: Region) -> Self {
        let residents = vec![None; region.nodes.len()];
        Self::new(region, Vec::new(), residents)
    }
}

impl Survey {
    pub fn load(path: &Path) -> Result<Self, FileError> {
        input::load(path, LARGEST_REGION_MIB, Self::parse)
    }

    pub fn parse(text: &str) -> Result<Self, FileError> {
        let text = input::plain_spaces(text);
        let root = Value::from_toml(&text)?;
        let region = Region::read(&root)?;
        let (file, mut positions) = (root.fields()?, Vec::new());
        let any_place = file.each("node", |table| position(table.fields()?))?.into_iter().flatten().next();
        let is_on_earth = any_place.is_some();
        if let Some(origin) = file.get("origin").filter(|_| is_on_earth) {
            return Err(origin.error(
                "\"origin\" is for a flat grid, and these nodes have \"latitude\" and \"longitude\"",
            ));
        }
        let residents = file.each("node", |table| {
            let fields = table.fields()?;
            if is_on_earth {
                let complaint =
                    || fields.error("\"latitude\" and \"longitude\" are missing, and other nodes have them");
                // A rented server has no place that matters.
                let assumed = any_place.filter(|_| may_be_anywhere(&region, NodeId::at(positions.len())));
                positions.push(position(fields)?.or(assumed).ok_or_else(complaint)?);
            }
            fields.optional("residents", |value| Ok(value.whole(0..=MOST_RESIDENTS.into())? as u32))
        })?;
        if is_on_earth {
            let (first, mut nodes) = (anchor(&region, &positions), region.node_ids());
            file.each("node", |table| {
                let Some(node) = nodes.next() else { return Ok(()) };
                let near =
                    positions[node.index()].check_near(positions[first.index()], &region.node(first).name);
                near.or_else(
                    |cause| if may_be_anywhere(&region, node) { Ok(()) } else { Err(table.error(cause)) },
                )
            })?;
        }
        Antenna::read(file, file)?;
        let premises = file.each("node", |table| Premises::read(table.fields()?, file))?;
        let mut revoked = Vec::new();
        for (list, role) in REVOKED_LISTS {
            revoked.extend(file.each(list, |key| Ok((role, desk_key::read(key, role.word())?)))?);
        }
        let mut cards = BTreeMap::new();
        let alerters = Vec::from_iter(region.alerters.iter().map(|alerter| alerter.key));
        // Of one who is both, the desk's card is kept, as its home matters.
        for (table, keys) in [("alerter", alerters), ("desk", region.desks.iter().map(|it| it.key).collect())]
        {
            let found = file.each(table, |table| {
                Ok(table.fields()?.get("card").and_then(|it| Some(it.text().ok()?.to_owned())))
            })?;
            cards.extend(keys.into_iter().zip(found).filter_map(|(key, card)| Some((key, card?))));
        }
        let is_divided =
            file.each("node", |table| Ok(table.fields()?.get("county").is_some()))?.contains(&true);
        let county = |table: &Value| {
            let fields = table.fields()?;
            let county = fields
                .get("county")
                .ok_or_else(|| fields.error("\"county\" is missing, and other nodes have it"))?;
            Ok(county.text()?.trim().to_owned())
        };
        let counties = if is_divided { file.each("node", county)? } else { Vec::new() };
        let side_turns = file.optional("side_turns", Value::flag)?;
        Ok(Self { counties, premises, cards, revoked, side_turns, ..Self::new(region, positions, residents) })
    }

    /// All of a region file that its plan holds. It has latitudes and longitudes if those give the plan's own grid.
    pub fn of_plan(plan: &Plan) -> Self {
        let flat = Self::from(plan.region.clone());
        let Some(origin) = plan.region.origin else { return flat };
        let at = |place_km| if place_km == [0.0; 2] { origin } else { origin.at(place_km).rounded() };
        let positions = plan.region.nodes.iter().map(|node| at([node.x_km, node.y_km])).collect();
        let on_earth = Self::new(plan.region.clone(), positions, flat.residents.clone());
        if Region::parse(&on_earth.to_toml()).is_ok_and(|read| read == plan.region) { on_earth } else { flat }
    }

    /// Puts the nodes on a grid whose origin is the first, as that one is never moved or removed. A far relay is passed over.
    pub fn new(mut region: Region, positions: Vec<Position>, residents: Vec<Option<u32>>) -> Self {
        if !positions.is_empty() {
            let origin = positions[anchor(&region, &positions).index()];
            region.origin = Some(origin);
            for (node, position) in region.nodes.iter_mut().zip(&positions) {
                [node.x_km, node.y_km] = position.on_grid(origin);
            }
        }
        let premises = vec![Premises::default(); region.nodes.len()];
        Self {
            premises,
            side_turns: None,
            region,
            positions,
            residents,
            cards: BTreeMap::new(),
            revoked: Vec::new(),
            counties: Vec::new(),
        }
    }
}

/// A relay that is dialled by its address, and has no radio or Wi-Fi, may be a server in another part of the world.
fn may_be_anywhere(region: &Region, node: NodeId) -> bool {
    let is_wifi = |link: &Link| link.medium == Medium::Wifi && [link.a, link.b].contains(&node);
    region.node(node).kind == NodeKind::Relay
        && region.node(node).site.address.is_some()
        && !region.links.iter().any(is_wifi)
        && region.channels.iter().all(|channel| !channel.members.contains(&node))
}

/// The first node that is not a far relay.
fn anchor(region: &Region, positions: &[Position]) -> NodeId {
    let local = region.node_ids().find(|&node| !may_be_anywhere(region, node)).unwrap_or(NodeId(0));
    let is_near = |node: &NodeId| positions[node.index()].check_near(positions[local.index()], "").is_ok();
    region.node_ids().find(is_near).unwrap_or(local)
}

fn position(fields: Fields) -> Result<Option<Position>, FileError> {
    if fields.get("latitude").or(fields.get("longitude")).is_none() {
        return Ok(None);
    }
    if let Some(km) = fields.get("x_km").or(fields.get("y_km")) {
        return Err(
            km.error("a node has \"latitude\" and \"longitude\", or \"x_km\" and \"y_km\", but not both")
        );
    }
    let read = |axis: Axis| axis.read(fields.require(axis.word())?);
    Ok(Some(Position { latitude: read(Axis::Latitude)?, longitude: read(Axis::Longitude)? }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_relay_that_is_dialled_may_leave_its_place_out() {
        let places = ["relay", "gateway"].map(|kind| {
            let text = format!(
                r#"node = [
                    {{ name = "rented", kind = "{kind}", storage_mib = 64, address = "192.0.2.1:4556" }},
                    {{ name = "hall", kind = "gateway", storage_mib = 64, latitude = 41.5, longitude = -70.6 }},
                ]"#
            );
            Survey::parse(&text).map(|survey| survey.positions[0].latitude).ok()
        });
        assert_eq!(places, [Some(41.5), None]);
    }
}
