//! The links that a sheet states, in its columns or as lines on a map.

use std::collections::BTreeMap;

use harbor_region::input::{Names, quoted};
use harbor_region::{FileError, Medium, NodeId, Position};

use super::cells::{items, yes_or_no};
use super::columns::Column;
use super::sheet::{Origin, Sheet};
use super::sites::{Site, refuse_all};

/// How near a drawn line's end must be to its site.
const SNAP_KM: f64 = 0.2;
/// Each costs a search for the likeliest name, and so many mean that the column holds something else.
const MOST_UNKNOWN_NAMES: usize = 100;
const LINK_COLUMNS: [(Column, Medium); 3] =
    [(Column::Fiber, Medium::Fiber), (Column::Wifi, Medium::Wifi), (Column::Satellite, Medium::Satellite)];

pub struct Tie {
    pub ends: [NodeId; 2],
    pub medium: Medium,
    pub rate_bps: Option<u64>,
}

pub fn ties(sheet: &Sheet, sites: &[Site], notes: &mut Vec<String>) -> Result<Vec<Tie>, FileError> {
    let (names, mut ties) = (Names::of("site", sites.iter().map(|site| &*site.name)), Vec::new());
    let mut tie = |origin: Origin, ends: [usize; 2], medium, rate_bps| {
        ties.push(Tie { ends: ends.map(NodeId::at), medium, rate_bps });
        if ends[0] == ends[1] { Err(origin.error("a site can't have a link to itself")) } else { Ok(()) }
    };
    let heading = |column| quoted(sheet.header.heading(column));
    let (mut connected, mut faults) = (LINK_COLUMNS.map(|_| Vec::new()), Vec::new());
    for (here, site) in sites.iter().enumerate() {
        for ((column, medium), connected) in LINK_COLUMNS.into_iter().zip(&mut connected) {
            let cell = sheet.header.cell(site.row, column);
            let others = match (names.get(cell), yes_or_no(cell)) {
                (Some(_), _) => vec![cell],
                (None, Some(has_one)) => {
                    connected.extend(has_one.then_some(here));
                    Vec::new()
                }
                (None, None) => items(cell),
            };
            let complain = |cause| {
                format!("{} lists the sites that this one is linked to, and {cause}", heading(column))
            };
            for other in others {
                match names.find(other) {
                    Ok(there) => tie(site.origin, [here, there], medium, None)?,
                    Err(cause) => faults.push((site.origin, &*site.name, complain(cause))),
                }
                if faults.len() == MOST_UNKNOWN_NAMES {
                    refuse_all(faults.drain(..))?;
                }
            }
        }
    }
    refuse_all(faults)?;
    // A yes means a line to the provider, over which any two such sites reach each other.
    for ((column, medium), connected) in LINK_COLUMNS.into_iter().zip(connected) {
        let dispatch = connected.iter().find(|&&site| sites[site].premises.is_dispatch);
        let Some(&hub) = dispatch.or(connected.first()) else { continue };
        if medium == Medium::Wifi {
            notes.push(format!("a yes under {} names no other site, so it makes no link", heading(column)));
            continue;
        }
        notes.push(format!(
            "each site with a yes under {} is linked to {}",
            heading(column),
            quoted(&sites[hub].name)
        ));
        for &site in connected.iter().filter(|&&site| site != hub) {
            tie(sites[site].origin, [site, hub], medium, None)?;
        }
    }
    let spots = Vec::from_iter(sites.iter().map(|site| site.position.on_grid(sites[0].position)));
    let nearest = |position: Position| {
        let [x, y] = position.on_grid(sites[0].position);
        let squares = spots.iter().map(|spot| (spot[0] - x).powi(2) + (spot[1] - y).powi(2));
        let near = squares.enumerate().filter(|(_, square)| *square <= SNAP_KM * SNAP_KM);
        let site = near.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(site, _)| site);
        site.ok_or_else(|| format!("no site is within {SNAP_KM} km of one end of this line"))
    };
    for line in &sheet.lines {
        let [a, b] = line.ends.each_ref().map(|(position, name)| {
            let site = name.as_ref().map_or_else(|| nearest(*position), |name| names.find(name));
            site.map_err(|cause| line.origin.error(cause))
        });
        tie(line.origin, [a?, b?], line.medium, line.rate_bps)?;
    }
    // A link may be stated twice, and is made once.
    let mut rates = BTreeMap::new();
    let link = |Tie { ends: [a, b], medium, .. }: &Tie| (*a.min(b), *a.max(b), *medium as u8);
    for (tie, rate_bps) in ties.iter().filter_map(|tie| Some((tie, tie.rate_bps?))) {
        if *rates.entry(link(tie)).or_insert(rate_bps) != rate_bps {
            let [a, b] = tie.ends.map(|end| quoted(&sites[end.index()].name));
            notes.push(format!("skipped a second line between {a} and {b}, with a rate_bps of {rate_bps}"));
        }
    }
    ties.iter_mut().for_each(|tie| tie.rate_bps = rates.get(&link(tie)).copied());
    Ok(ties)
}
