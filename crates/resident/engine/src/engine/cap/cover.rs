//! What a message's outline covers of the ground around each node, where that node's residents may be.
//!
//! A warning reaches a node that is near any of it, so cancellations lift it there only once they leave none of it near.
//! That ground is cut into cells, which are much smaller to keep than an outline, and simple to subtract.

use std::collections::{BTreeMap, BTreeSet};

use harbor_cap::Info;
use harbor_region::NodeId;
use serde::{Deserialize, Serialize};

use super::parts;
use crate::api::Problem;
use crate::engine::{Region, area};

const CELL_KM: f64 = 0.1;
/// A warning takes the cells whose centres are this near, so that the least speck of it takes one.
const WARNING_MARGIN_KM: f64 = 0.075;
/// A cancellation takes a little more, so that no sliver is left where it follows the warning's edge.
const LIFTING_MARGIN_KM: f64 = 0.1;
/// From a node to its farthest cell, which makes up for that margin.
const REACH_CELLS: i32 = ((area::MARGIN_KM + LIFTING_MARGIN_KM) / CELL_KM) as i32 + 1;
const SIDE_CELLS: i32 = 2 * REACH_CELLS + 1;
/// Cells are numbered row by row.
pub const OWN_CELL: u16 = (SIDE_CELLS * SIDE_CELLS / 2) as u16;

/// For each node that has any, runs of cells, each as its first and its last. A run may pass over cells that are out
/// of reach, so a node that is wholly covered has one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Cover(BTreeMap<NodeId, Vec<[u16; 2]>>);

impl Cover {
    pub fn of(region: &Region, infos: &[Info], is_cancellation: bool) -> Result<Self, Problem> {
        let margin_km = if is_cancellation { LIFTING_MARGIN_KM } else { WARNING_MARGIN_KM };
        let mut cells = BTreeMap::<NodeId, BTreeSet<u16>>::new();
        for (place, info) in infos.iter().enumerate() {
            // Each language repeats the outline.
            if infos[..place].iter().any(|other| other.shapes == info.shapes) {
                continue;
            }
            let shapes = parts::shapes(info);
            let near = area::zones(region, &shapes, f64::from(REACH_CELLS) * CELL_KM + margin_km)?;
            for (zone, near) in area::zones(region, &shapes, margin_km)?.iter().zip(near) {
                for node in region.warnable().filter(|&node| near.contains(area::place(region, node))) {
                    cells.entry(node).or_default().extend(cells_in(zone, area::place(region, node)));
                }
            }
        }
        Ok(cells.into_iter().collect())
    }

    pub fn at(&self, node: NodeId) -> impl Iterator<Item = u16> {
        self.0.get(&node).into_iter().flatten().flat_map(|&[first, last]| first..=last).filter(is_in_reach)
    }

    pub fn is_whole(&self, node: NodeId) -> bool {
        // The first and the last cell in reach are in the middle of their rows.
        let ends = [REACH_CELLS as u16, 2 * OWN_CELL - REACH_CELLS as u16];
        self.0.get(&node).is_some_and(|runs| *runs == [ends])
    }

    pub fn has(&self, node: NodeId, cell: u16) -> bool {
        self.0.get(&node).into_iter().flatten().any(|&[first, last]| (first..=last).contains(&cell))
    }
}

impl FromIterator<(NodeId, BTreeSet<u16>)> for Cover {
    fn from_iter<I: IntoIterator<Item = (NodeId, BTreeSet<u16>)>>(cells: I) -> Self {
        let runs = |cells| {
            let cells = Vec::from_iter(cells);
            cells
                .chunk_by(|a, b| !(a + 1..*b).any(|cell| is_in_reach(&cell)))
                .map(|run| [run[0], run[run.len() - 1]])
                .collect()
        };
        Self(cells.into_iter().map(|(node, cells)| (node, runs(cells))).collect())
    }
}

/// Those that are within reach of a node.
pub fn all_cells() -> impl Iterator<Item = u16> {
    (0..=2 * OWN_CELL).filter(is_in_reach)
}

fn is_in_reach(&cell: &u16) -> bool {
    is_within_reach([i32::from(cell) / SIDE_CELLS, i32::from(cell) % SIDE_CELLS].map(|it| it - REACH_CELLS))
}

fn is_within_reach([north, east]: [i32; 2]) -> bool {
    north.pow(2) + east.pow(2) <= REACH_CELLS.pow(2)
}

fn cells_in(zone: &area::Zone, [x, y]: [f64; 2]) -> Vec<u16> {
    let (zone, mut cells) = (zone.band(y, f64::from(REACH_CELLS + 1) * CELL_KM), Vec::new());
    for north in -REACH_CELLS..=REACH_CELLS {
        let y = y + f64::from(north) * CELL_KM;
        let row = zone.band(y, 0.0);
        let is_in =
            |&east: &i32| is_within_reach([north, east]) && row.contains([x + f64::from(east) * CELL_KM, y]);
        let easts = (-REACH_CELLS..=REACH_CELLS).filter(is_in);
        cells.extend(easts.map(|east| (i32::from(OWN_CELL) + north * SIDE_CELLS + east) as u16));
    }
    cells
}
