//! Recognises the header of a list of sites, under the names that people give its columns.

use harbor_region::Axis;
use harbor_region::input::{closest, quoted, same_word};

use super::cells::{items, metres_in};
use super::remarks;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Name,
    Angle(Axis),
    /// The minutes, the seconds or the point of the compass of the angle before it.
    Part(Axis),
    /// Latitude and longitude in one cell.
    Position,
    Kind,
    Residents,
    Address,
    Fiber,
    Wifi,
    Satellite,
    Channels,
    Dispatch,
    Height,
    /// Above the sea.
    Elevation,
    Range,
    Gain,
    CableLoss,
}

impl Column {
    fn is_numeric(self) -> bool {
        use Column::*;
        matches!(self, Angle(_) | Position | Residents | Height | Range)
    }
}

/// In lower case, without spaces or signs. Of two headings for one column, the one listed first wins.
const HEADINGS: [(Column, &[&str]); 17] = [
    (Column::Name, &["name", "sitename", "site", "nodename", "node", "station", "place", "location"]),
    (Column::Angle(Axis::Latitude), &["latitude", "lat", "y", "pointy", "ycoord", "ycoordinate"]),
    (
        Column::Angle(Axis::Longitude),
        &["longitude", "lon", "long", "lng", "x", "pointx", "xcoord", "xcoordinate"],
    ),
    (Column::Position, &["coordinates", "position", "latlon", "latlong", "latlng", "latitudelongitude"]),
    (Column::Kind, &["kind", "nodekind", "nodetype"]),
    (Column::Residents, &["residents", "population", "people", "inhabitants", "pop"]),
    (Column::Address, &["ipaddress", "ip", "host", "hostname"]),
    (Column::Fiber, &["fiberto", "fibreto", "fiber", "fibre"]),
    (Column::Wifi, &["wifito", "wifi"]),
    (Column::Satellite, &["satelliteto", "satellite"]),
    (Column::Channels, &["channels", "channel"]),
    (Column::Dispatch, &["dispatch", "dispatchsite", "dispatchdesk", "dispatcher", "desk"]),
    (Column::Height, &["antennaheight", "mastheight", "towerheight", "height"]),
    (Column::Elevation, &["elevation", "altitude", "elev"]),
    (Column::Range, &["radiorange", "range"]),
    (
        Column::Gain,
        &["antennadbi", "antennagain", "antennagaindbi", "antennagaindbd", "gain", "gaindbi", "gaindbd"],
    ),
    (Column::CableLoss, &["cablelossdb", "cableloss"]),
];
/// Shorter headings are too like other words to call one a slip.
const SHORTEST_MISSPELT: usize = 7;

pub struct Header {
    headings: Vec<String>,
    /// For each heading.
    columns: Vec<Option<Column>>,
}

impl Header {
    /// `None` unless the row has headings for the coordinates.
    pub fn of(row: &[&str]) -> Option<Self> {
        let header = Self::of_any(row);
        let has_both =
            [Axis::Latitude, Axis::Longitude].into_iter().all(|axis| header.has(Column::Angle(axis)));
        (has_both || header.has(Column::Position) && header.has(Column::Name)).then_some(header)
    }

    pub fn of_any(row: &[&str]) -> Self {
        let (stems, mut columns) =
            (Vec::from_iter(row.iter().map(|heading| stem(heading))), vec![None; row.len()]);
        for (column, names) in HEADINGS {
            if let Some(index) = names.iter().find_map(|name| stems.iter().position(|stem| stem == name)) {
                columns[index] = Some(column);
            }
        }
        Self { headings: row.iter().map(|&heading| heading.to_owned()).collect(), columns }
    }

    pub fn has(&self, column: Column) -> bool {
        self.columns.contains(&Some(column))
    }

    pub fn headings(&self) -> &[String] {
        &self.headings
    }

    /// Empty where the row or the header lacks the column.
    pub fn cell<'a>(&self, row: &'a [String], column: Column) -> &'a str {
        let index = self.columns.iter().position(|&one| one == Some(column));
        index.and_then(|index| row.get(index)).map_or("", |cell| cell.trim())
    }

    pub fn heading(&self, column: Column) -> &str {
        self.cell(&self.headings, column)
    }

    pub fn column_at(&self, index: usize) -> Option<Column> {
        *self.columns.get(index)?
    }

    /// A coordinate's cell, and those of its parts.
    pub fn angle(&self, row: &[String], axis: Axis) -> String {
        let is_wanted = |column| [Some(Column::Angle(axis)), Some(Column::Part(axis))].contains(column);
        let cells = self.columns.iter().zip(row).filter(|(column, _)| is_wanted(*column));
        let mut parts = Vec::from_iter(cells.map(|(_, cell)| cell.trim()));
        // Otherwise the seconds would move up to the place of blank minutes.
        let last_number =
            parts.iter().rposition(|part| part.starts_with(|first: char| first.is_ascii_digit()));
        parts[..last_number.unwrap_or(0)]
            .iter_mut()
            .skip(1)
            .filter(|part| part.is_empty())
            .for_each(|part| *part = "0");
        parts.join(" ").trim().to_owned()
    }

    /// Gives every cell a column, and finds the coordinates that take several, as under a merged heading.
    pub fn fit<'a>(&mut self, rows: impl Iterator<Item = &'a [String]> + Clone) {
        let width = rows.clone().map(<[_]>::len).fold(self.headings.len(), usize::max);
        self.headings.resize(width, String::new());
        self.columns.resize(width, None);
        for index in 1..width {
            let Some(Column::Angle(axis) | Column::Part(axis)) = self.columns[index - 1] else { continue };
            let continues = |row: &[String]| {
                let part = row.get(index).map_or("", |part| part.trim());
                let start = self.angle(row, axis);
                !part.is_empty() && !start.is_empty() && axis.parse(&format!("{start} {part}")).is_ok()
            };
            if self.columns[index].is_none()
                && remarks::is_part_of(&self.headings[index], axis)
                && rows.clone().any(continues)
            {
                self.columns[index] = Some(Column::Part(axis));
            }
        }
    }

    /// Makes a row of units a part of the headings above it. False if it is no such row.
    pub fn take_units(&mut self, row: &[String]) -> bool {
        let is_measured = |column: Column| column.is_numeric() || column == Column::Gain;
        let cells = row.iter().enumerate().filter(|(index, cell)| {
            !items(cell).is_empty() && self.column_at(*index).is_some_and(is_measured)
        });
        let (cells, name) = (Vec::from_iter(cells), self.cell(row, Column::Name));
        let is_units = (items(name).is_empty() || name.starts_with(['(', '[']))
            && cells.iter().any(|(_, cell)| remarks::is_unit(cell) && cell.contains(char::is_alphabetic))
            && cells.iter().all(|(_, cell)| {
                !cell.starts_with(|c: char| c.is_ascii_digit() || c == '-') || remarks::is_scaled(cell)
            });
        for (index, unit) in cells.into_iter().filter(|_| is_units) {
            self.headings[index] += &format!(" ({})", unit.trim_matches(['(', ')', '[', ']', ' ']));
        }
        is_units
    }

    /// From now on the column is one that means nothing here.
    pub fn forget(&mut self, column: Column) {
        self.columns.iter_mut().for_each(|one| _ = one.take_if(|one| *one == column));
    }

    /// Says what is passed over, of the headings and of these sites' cells. A heading that is repeated, is misspelt or
    /// scales its numbers is an error.
    pub fn check<'a>(&self, rows: impl Iterator<Item = &'a [String]> + Clone) -> Result<Vec<String>, String> {
        let (mut notes, mut unused) = (Vec::new(), Vec::new());
        for (index, (heading, column)) in self.headings.iter().zip(&self.columns).enumerate() {
            let is_numeric = column.is_some_and(Column::is_numeric);
            if is_numeric && remarks::is_scaled(heading) {
                let wanted = "write them in full, as people, degrees or a length";
                return Err(format!("the numbers under {} are in another scale; {wanted}", quoted(heading)));
            } else if is_numeric && remarks::is_puzzling(heading) {
                notes.push(format!(
                    "part of the remark in {} is not understood, so check how its numbers are read",
                    quoted(heading)
                ));
            } else if column.is_none() && !heading.is_empty() {
                unused.push(self.describe_unused(heading)?);
            } else if column.is_none() {
                let cell = rows.clone().find_map(|row| row.get(index).filter(|cell| !cell.is_empty()));
                unused.extend(cell.map(|cell| format!("one with no heading that has {}", quoted(cell))));
            }
        }
        let unused =
            (!unused.is_empty()).then(|| format!("these columns are not used: {}", unused.join(", ")));
        Ok(unused.into_iter().chain(notes).collect())
    }

    /// Published lists have many columns, and some are bound to be like one of ours. Only a single slip is an error.
    fn describe_unused(&self, heading: &str) -> Result<String, String> {
        let own = stem(heading);
        let is_repeat = |(known, column): (&String, &Option<Column>)| match column {
            // Otherwise they may be degrees and minutes.
            Some(Column::Angle(_))
                if !remarks::names_notation(known) && !remarks::names_notation(heading) =>
            {
                stem(known) == own
            }
            column => column.is_some() && same_word(known, heading),
        };
        if self.headings.iter().zip(&self.columns).any(is_repeat) {
            return Err(format!("the column {} is given twice", quoted(heading)));
        }
        let is_known = HEADINGS.iter().any(|(_, names)| names.contains(&&*own));
        // A header has its coordinates in one form or the other.
        let is_absent = |column| !self.has(column) && !matches!(column, Column::Angle(_) | Column::Position);
        let absent = HEADINGS.iter().filter(|(column, _)| is_absent(*column) && !is_known);
        let absent = absent.flat_map(|(_, names)| names.iter().copied());
        match closest(
            &own,
            absent.filter(|name| name.len() >= SHORTEST_MISSPELT && own.get(..1) == name.get(..1)),
        ) {
            Some(meant) if strsim::osa_distance(&own, meant) == 1 && own.chars().all(char::is_alphabetic) => {
                Err(format!(
                    "unknown column {}; did you mean {meant:?}? If not, give it another name",
                    quoted(heading)
                ))
            }
            Some(meant) => Ok(format!("{} (did you mean {meant:?}?)", quoted(heading))),
            None => Ok(quoted(heading)),
        }
    }
}

/// Without a unit or a remark, as in "Lat. (°N)" or "longitude_deg".
fn stem(heading: &str) -> String {
    const UNITS: [&str; 15] = [
        "in", "deg", "degrees", "decimal", "dd", "dms", "wgs84", "n", "s", "e", "w", "north", "south",
        "east", "west",
    ];
    let heading = heading.split(['(', '[']).next().unwrap_or_default().to_lowercase();
    heading
        .split(|c: char| !c.is_alphanumeric())
        .filter(|word| !UNITS.contains(word) && metres_in(word).is_none())
        .collect()
}
