//! Reads each row as a site.

use harbor_region::input::{Names, closest, quoted, same_word};
use harbor_region::{Antenna, Axis, Band, FileError, NodeKind, Position, Premises, Region};

use super::cells::{self, items};
use super::columns::{Column, Header};
use super::remarks::{self, Signs};
use super::sheet::{MOST_SITES, Origin, Sheet};

pub struct Site<'a> {
    pub origin: Origin,
    pub row: &'a [String],
    pub name: String,
    pub position: Position,
    pub kind: NodeKind,
    pub residents: Option<u32>,
    pub premises: Premises,
    pub host: &'a str,
    pub channels: Vec<&'a str>,
}

/// A column "kind" that never names a kind of node says what the buildings are.
pub fn forget_other_kinds(sheet: &mut Sheet) {
    if !sheet.rows.iter().any(|(_, row)| named_kind(sheet.header.cell(row, Column::Kind)).is_some()) {
        sheet.header.forget(Column::Kind);
    }
}

pub fn sites<'a>(
    sheet: &'a Sheet,
    antenna: Antenna,
    notes: &mut Vec<String>,
) -> Result<Vec<Site<'a>>, FileError> {
    let (header, mut names, mut sites) = (&sheet.header, Names::new("site", MOST_SITES), Vec::new());
    let rows = sheet.rows.iter().map(|(_, row)| &row[..]).filter(|row| !is_remark(header, row));
    notes.extend(header.check(rows).map_err(FileError::new)?);
    if !header.has(Column::Name) {
        return Err(FileError::new("there is no column \"name\""));
    }
    let mut faults = Vec::new();
    for (origin, row) in &sheet.rows {
        if is_remark(header, row) {
            let text = row.iter().find(|cell| !cell.is_empty()).map_or("", String::as_str);
            notes.push(origin.error(format!("skipped {}, which is not a site", quoted(text))).to_string());
        } else if !filled(row).eq(filled(header.headings())) {
            let named = site(header, *origin, row, antenna).and_then(|site| match names.get(&site.name) {
                Some(_) => Err(format!("there is already a site named {}", quoted(&site.name))),
                None => names.add(&site.name).map(|()| site),
            });
            match named {
                Ok(site) => sites.push(site),
                Err(cause) => faults.push((*origin, header.cell(row, Column::Name), cause)),
            }
        }
    }
    refuse_all(faults)?;
    // A relay that is dialled by its address may be a server anywhere.
    let is_local = |site: &&Site| site.kind != NodeKind::Relay || site.host.is_empty();
    let first = sites.iter().find(is_local).or(sites.first());
    let first = first.ok_or_else(|| FileError::new("there are no sites below the header"))?;
    refuse_all(sites.iter().filter(is_local).filter_map(|site| {
        Some((site.origin, &*site.name, site.position.check_near(first.position, &first.name).err()?))
    }))?;
    let is_other = |site: &&Site| {
        let text = header.cell(site.row, Column::Kind);
        !text.is_empty() && named_kind(text).is_none()
    };
    notes.extend(sites.iter().find(is_other).map(|site| {
        let kind = quoted(header.cell(site.row, Column::Kind));
        format!("a site whose kind is not gateway, radio or relay, such as {kind}, is taken for a gateway")
    }));
    notes.extend(header.has(Column::Elevation).then(|| {
        let heading = quoted(header.heading(Column::Elevation));
        format!("{heading} is not used, as it doesn't tell a hilltop from a high valley; give each hilltop its \"range\"")
    }));
    Ok(sites)
}

/// Names every row that is at fault, so that one round of corrections will do.
pub fn refuse_all<'a>(faults: impl IntoIterator<Item = (Origin, &'a str, String)>) -> Result<(), FileError> {
    let errors = faults.into_iter().map(|(origin, name, cause)| match name {
        "" => origin.error(cause),
        name => origin.error(format!("{cause} (the site {})", quoted(name))),
    });
    let join = |all: FileError, next| FileError { cause: all.cause + &format!("\n{next}"), ..all };
    errors.reduce(join).map_or(Ok(()), Err)
}

/// A whole county can lose its minus signs, and only the band then shows it.
pub fn check_hemisphere(header: &Header, site: &Site, band: Band) -> Result<(), FileError> {
    let Position { latitude, longitude } = site.position;
    // The Marianas, Wake and the last of the Aleutians do lie east.
    let is_pacific =
        longitude >= 165.0 || (144.0..147.0).contains(&longitude) && (13.0..21.0).contains(&latitude);
    let is_meant = header.angle(site.row, Axis::Longitude).contains(['E', 'e', '+']);
    if band != Band::Us915 || longitude <= 0.0 || is_pacific || is_meant {
        return Ok(());
    }
    Err(site.origin.error(format!(
        "the longitude {longitude} is east of Greenwich, and us915 is an American band; write -{longitude}, or head the column \"Longitude (W)\""
    )))
}

fn filled(row: &[String]) -> impl Iterator<Item = &String> {
    row.iter().filter(|cell| !cell.is_empty())
}

/// A heading, a footnote, a total, or a row of units.
fn is_remark(header: &Header, row: &[String]) -> bool {
    let (name, filled) = (header.cell(row, Column::Name), Vec::from_iter(filled(row)));
    let is_total = |cell: &str| {
        ["total", "totals", "sum"].iter().any(|word| same_word(cell.trim_end_matches(':'), word))
    };
    let is_nameless = items(name).is_empty() || name.starts_with(['(', '[']);
    let has_digits = filled.iter().any(|cell| cell.contains(|c: char| c.is_ascii_digit()));
    filled.len() == 1
        || is_total(name)
        || is_nameless && (!has_digits || filled.iter().any(|cell| is_total(cell)))
}

fn site<'a>(header: &Header, origin: Origin, row: &'a [String], usual: Antenna) -> Result<Site<'a>, String> {
    let cell = |column| header.cell(row, column);
    let position = position(header, row)?;
    let places = [Axis::Latitude, Axis::Longitude].map(|axis| header.angle(row, axis)).concat();
    let point = if places.contains(',') && !places.contains('.') { ',' } else { '.' };
    let (kind, residents) = (kind(cell(Column::Kind))?, cells::residents(cell(Column::Residents), point)?);
    let length = |column, unit, range| {
        cells::length(
            cell(column),
            point,
            &remarks::words(&header.heading(column).replace(['"', '″'], " in ")),
            unit,
            range,
        )
        .map_err(|cause| format!("{} {cause}", quoted(header.heading(column))))
    };
    let dispatch = cell(Column::Dispatch);
    let decibels = |column, range| cells::decibels(cell(column), header.heading(column), range);
    let premises = Premises {
        permit: Default::default(),
        antenna: Some(Antenna {
            gain_dbi: decibels(Column::Gain, Antenna::GAINS_DBI)?.unwrap_or(usual.gain_dbi),
            cable_loss_db: decibels(Column::CableLoss, Antenna::LOSSES_DB)?.unwrap_or(usual.cable_loss_db),
        }),
        is_dispatch: cells::yes_or_no(dispatch)
            .ok_or_else(|| format!("dispatch must be yes, no or empty, not {}", quoted(dispatch)))?,
        height_m: length(Column::Height, "m", Premises::HEIGHTS_M)?,
        range_km: length(Column::Range, "km", Premises::RANGES_KM)?,
        revocation: None,
    };
    if kind == NodeKind::Relay && (premises.is_dispatch || residents.is_some_and(|count| count > 0)) {
        return Err("a relay only forwards, so it has no residents and no desk".into());
    }
    // A name may be wrapped within its cell.
    let name = Vec::from_iter(cell(Column::Name).split_whitespace()).join(" ");
    let host = Some(cell(Column::Address)).filter(|host| !items(host).is_empty()).unwrap_or_default();
    let channels = items(cell(Column::Channels));
    let site = Site { origin, row, name, position, kind, residents, premises, host, channels };
    if !host.is_empty() {
        let alone =
            Region { name: "site".into(), nodes: vec![super::wiring::node(&site)], ..Region::default() };
        Region::parse(&alone.to_toml()).map_err(|error| error.cause)?;
    }
    Ok(site)
}

fn position(header: &Header, row: &[String]) -> Result<Position, String> {
    if [Axis::Latitude, Axis::Longitude].into_iter().all(|axis| header.has(Column::Angle(axis))) {
        let heading = |axis| header.heading(Column::Angle(axis));
        let read = |axis| angle(&header.angle(row, axis), axis, heading(axis), heading(Axis::Longitude));
        return Ok(Position { latitude: read(Axis::Latitude)?, longitude: read(Axis::Longitude)? });
    }
    let heading = header.heading(Column::Position);
    Position::parse_by(header.cell(row, Column::Position), |first, second| {
        let (latitude, longitude) =
            if remarks::has_longitude_first(heading) { (second, first) } else { (first, second) };
        let read = |text, axis| angle(text, axis, heading, heading).ok();
        Some(Position {
            latitude: read(latitude, Axis::Latitude)?,
            longitude: read(longitude, Axis::Longitude)?,
        })
    })
}

fn angle(text: &str, axis: Axis, heading: &str, of_longitude: &str) -> Result<f64, String> {
    let (degrees, [plus, minus]) =
        (axis.parse(text)?, if axis == Axis::Latitude { ['N', 'S'] } else { ['E', 'W'] });
    // Only one that has no point of the compass can take one.
    let is_bare = axis.parse(&format!("{}{minus}", text.trim())).is_ok();
    match remarks::signs(heading, of_longitude, axis, text) {
        Signs::AllNegative if is_bare => Ok(-degrees.abs()),
        Signs::Reversed if is_bare => Ok(-degrees),
        Signs::Unclear if is_bare && degrees > 0.0 => Err(format!(
            "under {}, {} could be {plus} or {minus}; head the column \"{word} ({plus})\" or \"{word} ({minus})\"",
            quoted(heading),
            quoted(text),
            word = axis.word()
        )),
        _ => Ok(degrees),
    }
}

fn named_kind(text: &str) -> Option<NodeKind> {
    let is_named = |word: &str| same_word(text, word) || same_word(text, &format!("{word} node"));
    NodeKind::WORDS.into_iter().find(|kind| is_named(kind.0)).map(|kind| kind.1)
}

fn kind(text: &str) -> Result<NodeKind, String> {
    match (named_kind(text), closest(text, NodeKind::WORDS.map(|kind| kind.0))) {
        (None, Some(word)) => Err(format!(
            "the kind must be gateway, radio or relay, not {}; did you mean {word:?}?",
            quoted(text)
        )),
        (kind, _) => Ok(kind.unwrap_or(NodeKind::Gateway)),
    }
}
