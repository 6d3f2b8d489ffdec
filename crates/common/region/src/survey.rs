//! All that a region file says, with the parts that only the operator's own tools need.

use std::collections::BTreeMap;
use std::path::Path;

use crate::input::{self, Fields, FileError, Value};
use crate::{Antenna, Axis, Position, Premises, Region, Role, desk_key};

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
        let is_on_earth = file.each("node", |table| position(table.fields()?))?.iter().any(Option::is_some);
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
                let position = position(fields)?.ok_or_else(complaint)?;
                positions.push(position);
                position
                    .check_near(positions[0], &region.nodes[0].name)
                    .map_err(|cause| fields.error(cause))?;
            }
            fields.optional("residents", |value| Ok(value.whole(0..=MOST_RESIDENTS.into())? as u32))
        })?;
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
        Ok(Self { counties, premises, cards, revoked, ..Self::new(region, positions, residents) })
    }

    /// Puts the nodes on a grid whose origin is the first, as that one is never moved or removed.
    pub fn new(mut region: Region, positions: Vec<Position>, residents: Vec<Option<u32>>) -> Self {
        region.origin = positions.first().copied().or(region.origin);
        for (node, position) in region.nodes.iter_mut().zip(&positions) {
            [node.x_km, node.y_km] = position.on_grid(positions[0]);
        }
        let premises = vec![Premises::default(); region.nodes.len()];
        Self {
            premises,
            region,
            positions,
            residents,
            cards: BTreeMap::new(),
            revoked: Vec::new(),
            counties: Vec::new(),
        }
    }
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
