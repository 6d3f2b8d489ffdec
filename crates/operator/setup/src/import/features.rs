//! Reads GeoJSON. Points are sites, with their properties as columns, and lines that name a carrier are links.
//!
//! A map's boundaries and roads are most of its file, so nothing is parsed before it is known to be wanted.

use std::collections::{BTreeMap, BTreeSet};

use harbor_region::input::{quoted, same_word};
use harbor_region::{FileError, Medium, Position};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::columns::Header;
use super::sheet::{Line, MOST_COLUMNS, MOST_SITES, Origin, Sheet, too_long};

const MOST_LINES: usize = 4 * MOST_SITES;
const LINE_PROPERTIES: [&str; 4] = ["carrier", "a", "b", "rate_bps"];

/// A collection, a feature or a geometry.
#[derive(Deserialize)]
struct Object<'a> {
    #[serde(rename = "type")]
    kind: String,
    #[serde(borrow, default)]
    features: Vec<&'a RawValue>,
    #[serde(borrow)]
    geometry: Option<Box<Object<'a>>>,
    #[serde(borrow)]
    properties: Option<BTreeMap<String, &'a RawValue>>,
    #[serde(borrow)]
    coordinates: Option<&'a RawValue>,
}

pub fn sheet(text: &str) -> Result<Sheet, FileError> {
    let file: Object = serde_json::from_str(text).map_err(FileError::new)?;
    let features = match &*file.kind {
        "FeatureCollection" => Vec::from_iter(file.features.iter().map(|feature| feature.get())),
        "Feature" => vec![text],
        _ => return Err(FileError::new("a bare geometry names no site; export features")),
    };
    let mut headings = Vec::from(["latitude", "longitude"].map(String::from));
    let (mut rows, mut lines, mut skipped) = (Vec::new(), Vec::new(), 0);
    let (mut by_radio, mut unused) = (0, BTreeSet::new());
    for (origin, feature) in (1..).map(Origin::Feature).zip(features) {
        let feature: Object = serde_json::from_str(feature).map_err(|cause| origin.error(cause))?;
        let carrier = feature.property("carrier");
        let position = |spot| position(spot).map_err(|cause| origin.error(cause));
        match (&feature.spots(carrier.is_some())[..], carrier) {
            ([_], _) if rows.len() == MOST_SITES => return Err(too_long()),
            ([spot], _) => {
                let row = feature.row(position(spot)?, &mut headings);
                rows.push((origin, row.map_err(|cause| origin.error(cause))?));
            }
            (_, Some(carrier)) if same_word(&carrier, "radio") => by_radio += 1,
            ([_, .., _], Some(_)) if lines.len() == MOST_LINES => {
                return Err(origin.error(format!("over the limit of {MOST_LINES} lines")));
            }
            ([first, .., last], Some(carrier)) => {
                let rate_bps = feature.property("rate_bps").map(|text| rate_bps(&text)).transpose();
                lines.push(Line {
                    origin,
                    medium: medium(&carrier).map_err(|cause| origin.error(cause))?,
                    ends: [
                        (position(first)?, feature.property("a")),
                        (position(last)?, feature.property("b")),
                    ],
                    rate_bps: rate_bps.map_err(|cause| origin.error(cause))?,
                });
                let keys = feature.properties.iter().flatten().map(|(key, _)| key);
                let others = keys.filter(|key| !LINE_PROPERTIES.iter().any(|known| same_word(key, known)));
                unused.extend(others.map(|key| quoted(key)).take(MOST_COLUMNS.saturating_sub(unused.len())));
            }
            _ => skipped += 1,
        }
    }
    let header = Header::of_any(&Vec::from_iter(headings.iter().map(String::as_str)));
    let unused = Vec::from_iter(unused).join(", ");
    let notes = [
        (skipped > 0).then(|| {
            format!("skipped {skipped} features that are neither points nor lines with a \"carrier\"")
        }),
        (by_radio > 0)
            .then(|| format!("skipped {by_radio} radio lines, as a site's \"channels\" say what it is on")),
        (!unused.is_empty()).then(|| format!("these properties of lines are not used: {unused}")),
    ];
    Ok(Sheet { header, rows, lines, notes: notes.into_iter().flatten().collect() })
}

impl<'a> Object<'a> {
    /// The one spot of a point, or if `is_link` those of a line.
    fn spots(&self, is_link: bool) -> Vec<&'a RawValue> {
        let Some(Object { kind, coordinates: Some(all), .. }) = self.geometry.as_deref() else {
            return Vec::new();
        };
        let only = || Some(list(all)).filter(|parts| parts.len() == 1).unwrap_or_default();
        match &**kind {
            "Point" => vec![all],
            "MultiPoint" => only(),
            "LineString" if is_link => list(all),
            "MultiLineString" if is_link => only().into_iter().flat_map(list).collect(),
            _ => Vec::new(),
        }
    }

    fn property(&self, key: &str) -> Option<String> {
        let (_, value) = self.properties.iter().flatten().find(|(typed, _)| same_word(typed, key))?;
        Some(cell(value)).filter(|cell| !cell.is_empty())
    }

    /// The geometry says where a site is, whatever its properties say.
    fn row(&self, at: Position, headings: &mut Vec<String>) -> Result<Vec<String>, String> {
        let mut row = vec![at.latitude.to_string(), at.longitude.to_string()];
        for (key, value) in self.properties.iter().flatten() {
            let index = headings.iter().position(|heading| same_word(key, heading)).unwrap_or(headings.len());
            if index == MOST_COLUMNS {
                return Err(format!("over the limit of {MOST_COLUMNS} properties"));
            }
            headings.extend((index == headings.len()).then(|| key.clone()));
            if index >= 2 {
                row.resize(row.len().max(index + 1), String::new());
                row[index] = cell(value);
            }
        }
        Ok(row)
    }
}

/// Empty for anything but an array.
fn list(value: &RawValue) -> Vec<&RawValue> {
    serde_json::from_str(value.get()).unwrap_or_default()
}

fn position(spot: &RawValue) -> Result<Position, &'static str> {
    match serde_json::from_str::<Vec<f64>>(spot.get()).unwrap_or_default()[..] {
        [longitude, latitude, ..] if longitude.abs() <= 180.0 && latitude.abs() <= 90.0 => {
            Ok(Position { latitude, longitude })
        }
        _ => Err("its coordinates are not longitude and latitude; export as WGS 84 (EPSG:4326)"),
    }
}

/// Mapping programs write whole numbers as 64000.0 or 6.4e4.
fn rate_bps(text: &str) -> Result<u64, String> {
    // Nothing is that slow, so "64.000" must have meant thousands.
    const SLOWEST_BPS: f64 = 1000.0;
    let rate = text
        .parse::<f64>()
        .ok()
        .filter(|&rate| rate.fract() == 0.0 && (rate >= SLOWEST_BPS || !text.contains('.')));
    let rate = rate.filter(|&rate| rate >= 1.0).map(|rate| rate as u64);
    rate.ok_or_else(|| {
        format!("\"rate_bps\" must be a whole number of bits a second, such as 64000, not {}", quoted(text))
    })
}

fn medium(carrier: &str) -> Result<Medium, String> {
    let word = carrier.to_lowercase().replace("fibre", "fiber").replace("wi-fi", "wifi");
    let found = Medium::WORDS.into_iter().find(|medium| same_word(&word, medium.0));
    found
        .map(|medium| medium.1)
        .ok_or_else(|| format!("\"carrier\" must be fiber, wifi or satellite, not {}", quoted(carrier)))
}

/// An array becomes a list with semicolons.
fn cell(value: &RawValue) -> String {
    let text = |value: &RawValue| match serde_json::from_str::<Option<String>>(value.get()) {
        Ok(text) => text.unwrap_or_default().trim().to_owned(),
        Err(_) => value.get().to_owned(),
    };
    if value.get().starts_with('[') {
        Vec::from_iter(list(value).into_iter().map(text)).join(";")
    } else {
        text(value)
    }
}
