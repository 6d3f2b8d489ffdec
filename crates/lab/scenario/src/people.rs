//! `residents.csv` and the other lists of people, as spreadsheets save them.

use std::path::Path;

use harbor_region::input::{self, Csv, Names, Value, quoted, same_word};
use harbor_region::{FileError, NodeId, NodeKind, Region};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

/// Four times the population that the network is designed for.
const MOST_RESIDENTS: usize = 2_000_000;
/// Room for several contacts for each of that many residents.
const LARGEST_FILE_MIB: u64 = 256;

/// A resident's place in [`crate::Scenario::residents`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ResidentId(pub u32);

#[derive(Clone, Debug, PartialEq)]
pub struct Resident {
    pub name: String,
    pub home: NodeId,
}

impl ResidentId {
    pub fn index(self) -> usize {
        self.0 as usize
    }

    pub(crate) fn read(value: &Value, residents: &Names) -> Result<Self, FileError> {
        Ok(Self(value.among(residents)? as u32))
    }
}

pub(crate) fn resident_names(residents: &[Resident]) -> Names {
    Names::of("resident", residents.iter().map(|resident| &*resident.name))
}

pub(crate) fn node_names(region: &Region) -> Names {
    Names::of("node", region.nodes.iter().map(|node| &*node.name))
}

/// The residents, and a look-up of their names.
pub fn read_residents(path: &Path, region: &Region) -> Result<(Vec<Resident>, Names), FileError> {
    let (nodes, mut names) = (node_names(region), Names::new("resident", MOST_RESIDENTS));
    let mut residents = Vec::new();
    read_rows(path, ["name", "home"], |[name, home]| {
        names.add(name)?;
        let id = NodeId::at(nodes.find(home)?);
        if region.node(id).kind == NodeKind::Relay {
            return Err(format!("{} is a relay, and a home is a gateway or radio node", quoted(home)));
        }
        residents.push(Resident { name: name.to_owned(), home: id });
        Ok(())
    })?;
    Ok((residents, names))
}

/// A pair that is listed again, either way round, counts once.
pub(crate) fn read_contacts(path: &Path, names: &Names) -> Result<Vec<(ResidentId, ResidentId)>, FileError> {
    let (mut contacts, mut seen) = (Vec::new(), FxHashSet::default());
    read_rows(path, ["a", "b"], |[a_name, b_name]| {
        let (a, b) = (ResidentId(names.find(a_name)? as u32), ResidentId(names.find(b_name)? as u32));
        if a == b {
            return Err(format!("{} is paired with themselves", quoted(a_name)));
        }
        if seen.insert((a.min(b), a.max(b))) {
            contacts.push((a, b));
        }
        Ok(())
    })?;
    Ok(contacts)
}

/// A list that a scenario may lack. A name that is listed again counts once.
pub(crate) fn read_names(path: &Path, names: &Names) -> Result<Vec<ResidentId>, FileError> {
    let (mut listed, mut seen) = (Vec::new(), FxHashSet::default());
    if path.exists() {
        read_rows(path, ["name"], |[name]| {
            let who = ResidentId(names.find(name)? as u32);
            listed.extend(seen.insert(who).then_some(who));
            Ok(())
        })?;
    }
    Ok(listed)
}

fn read_rows<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut take: impl FnMut([&str; N]) -> Result<(), String>,
) -> Result<(), FileError> {
    input::load(path, LARGEST_FILE_MIB, |text| {
        let header = |row: &[&str]| {
            let places = columns.map(|column| row.iter().position(|cell| same_word(cell, column)));
            places.iter().all(Option::is_some).then(|| places.map(Option::unwrap_or_default))
        };
        let (places, mut csv) = Csv::below_header(text, header).ok_or_else(|| {
            let (wanted, first) = (columns.join(","), quoted(text.lines().next().unwrap_or_default()));
            FileError::new(format!("no header has the columns {wanted}; the file begins {first}")).on_line(1)
        })?;
        while let Some((line, row)) = csv.next_row()? {
            let cells = places.map(|place| row.get(place).copied().unwrap_or_default());
            let result = match cells.iter().position(|cell| cell.is_empty()) {
                Some(empty) => Err(format!("the column {:?} is empty", columns[empty])),
                None => take(cells),
            };
            result.map_err(|cause| FileError::new(cause).on_line(line))?;
        }
        Ok(())
    })
}

pub(crate) fn write_rows<'a, const N: usize>(
    path: &Path,
    columns: [&'a str; N],
    rows: impl Iterator<Item = [&'a str; N]>,
) -> std::io::Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    for row in [columns].into_iter().chain(rows) {
        writer.write_record(row)?;
    }
    writer.flush()
}
