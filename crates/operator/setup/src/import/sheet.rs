//! A header and rows, from a CSV file, a workbook or GeoJSON.

use std::fmt;
use std::path::Path;

use encoding_rs::Encoding;
use harbor_region::input::{self, Csv, quoted};
use harbor_region::{FileError, LARGEST_REGION_MIB, Medium, Position};

use super::columns::Header;
use super::{features, workbook};

const WORKBOOKS: [&str; 5] = ["xlsx", "xlsm", "xlsb", "xls", "ods"];
/// Five times the size that the network is designed for.
pub const MOST_SITES: usize = 20_000;
/// Far more than any list of sites has. GeoJSON's features may each bring their own.
pub const MOST_COLUMNS: usize = 1000;
/// Room for a heading or a remark beside each site.
pub const MOST_ROWS: usize = 2 * MOST_SITES;

pub struct Sheet {
    pub header: Header,
    pub rows: Vec<(Origin, Vec<String>)>,
    pub lines: Vec<Line>,
    pub notes: Vec<String>,
}

/// Where in the file something was, counted from 1.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Row(usize),
    Feature(usize),
}

/// A link that was drawn on a map.
pub struct Line {
    pub origin: Origin,
    pub medium: Medium,
    /// Where each end is, and the site there if the line names it.
    pub ends: [(Position, Option<String>); 2],
    pub rate_bps: Option<u64>,
}

impl Origin {
    pub fn error(self, cause: impl fmt::Display) -> FileError {
        match self {
            Self::Row(line) => FileError::new(cause).on_line(line),
            Self::Feature(number) => FileError::new(format!("feature {number}: {cause}")),
        }
    }
}

impl Sheet {
    /// `encoding` is for text that is not Unicode.
    pub fn load(path: &Path, encoding: Option<&'static Encoding>) -> Result<Self, FileError> {
        let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
        if path.metadata().map_err(FileError::new)?.len() > LARGEST_REGION_MIB << 20 {
            return Err(FileError::new(format!("the file is over the limit of {LARGEST_REGION_MIB} MiB")));
        }
        let parse = match &*extension {
            "geojson" | "json" => features::sheet,
            _ if WORKBOOKS.contains(&&*extension) => return workbook::sheet(path),
            _ => Self::of_csv,
        };
        if let Some(encoding) = encoding {
            return parse(&encoding.decode(&std::fs::read(path).map_err(FileError::new)?).0);
        }
        input::load(path, LARGEST_REGION_MIB, |text| Ok(parse(text))).map_err(|mut error| {
            // Only a fault in the encoding has a line.
            error.cause.extend(
                error.line.map(|_| ", or name its encoding: Excel's plain CSV is --encoding windows-1252"),
            );
            error
        })?
    }

    pub fn new(mut header: Header, mut rows: Vec<(Origin, Vec<String>)>) -> Self {
        if rows.first().is_some_and(|(_, row)| header.take_units(row)) {
            rows.remove(0);
        }
        header.fit(rows.iter().map(|(_, row)| &row[..]));
        Self { header, rows, lines: Vec::new(), notes: Vec::new() }
    }

    fn of_csv(text: &str) -> Result<Self, FileError> {
        let (header, mut csv) = Csv::below_header(text, Header::of).ok_or_else(no_header)?;
        let above = (1..csv.line()).map(Origin::Row).zip(text.lines());
        let (notes, mut rows) = (Vec::from_iter(above.filter_map(lost_above_header)), Vec::new());
        while let Some((line, cells)) = csv.next_row()? {
            let cells = Vec::from_iter(cells.into_iter().map(String::from));
            if csv.follow_repeated(header.headings()) {
                continue;
            }
            if cells.iter().skip(header.headings().len()).any(|cell| !cell.is_empty()) {
                let cause =
                    "this row has more cells than the header; a cell with the separator in it needs quotes";
                return Err(FileError::new(cause).on_line(line));
            }
            if rows.len() == MOST_ROWS {
                return Err(too_long().on_line(line));
            }
            rows.push((Origin::Row(line), cells));
        }
        Ok(Self { notes, ..Self::new(header, rows) })
    }
}

/// What stands above the header is taken for a title. A row there with two numbers that could be coordinates gets a note.
pub fn lost_above_header((origin, row): (Origin, &str)) -> Option<String> {
    let is_fraction = |it: &&[u8]| {
        it[0].is_ascii_digit() && b".,".contains(&it[1]) && it[2..].iter().all(u8::is_ascii_digit)
    };
    let angles = row.as_bytes().windows(4).filter(is_fraction).count() + row.matches('°').count();
    let note = || format!("skipped {}, which is above the header", quoted(row.trim()));
    (angles >= 2).then(|| origin.error(note()).to_string())
}

pub fn no_header() -> FileError {
    FileError::new("found no header with the columns name, latitude and longitude")
}

pub fn too_long() -> FileError {
    FileError::new(format!("over the limit of {MOST_SITES} sites"))
}
