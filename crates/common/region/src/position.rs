//! Latitude and longitude as people write them, and the flat grid that they are drawn on.

use geographiclib_rs::{DirectGeodesic, Geodesic, InverseGeodesic};
use serde::{Deserialize, Serialize};

use crate::input::{FileError, Value, quoted};

/// About a centimetre, so that thirds of a minute don't fill a file with digits.
const STEPS_A_DEGREE: f64 = 1e7;

/// In degrees of WGS 84, north and east.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub latitude: f64,
    pub longitude: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    Latitude,
    Longitude,
}

impl Position {
    /// From the grid's origin. Out to here the grid stretches no distance by over 1%, and a site
    /// that is farther has more likely lost a sign.
    pub const FARTHEST_KM: f64 = 1500.0;

    /// Kilometres east and north, by the azimuthal equidistant projection, to the metre.
    pub fn on_grid(self, origin: Self) -> [f64; 2] {
        let (metres, azimuth, _, _): (f64, f64, f64, f64) =
            Geodesic::wgs84().inverse(origin.latitude, origin.longitude, self.latitude, self.longitude);
        <[f64; 2]>::from(azimuth.to_radians().sin_cos()).map(|share| (metres * share).round() / 1e3 + 0.0)
    }

    /// The place at these kilometres on the grid whose origin this is.
    pub fn at(self, [x_km, y_km]: [f64; 2]) -> Self {
        let (azimuth, metres) = (x_km.atan2(y_km).to_degrees(), 1e3 * x_km.hypot(y_km));
        let (latitude, longitude) = Geodesic::wgs84().direct(self.latitude, self.longitude, azimuth, metres);
        Self { latitude, longitude }
    }

    /// To about a millimetre, which a file can show and a grid can't tell.
    pub fn rounded(self) -> Self {
        let [latitude, longitude] =
            [self.latitude, self.longitude].map(|degrees| (degrees * 1e8).round() / 1e8);
        Self { latitude, longitude }
    }

    pub fn km_to(self, other: Self) -> f64 {
        let [x_km, y_km] = other.on_grid(self);
        x_km.hypot(y_km)
    }

    /// Says what is wrong if this is too far from `other`, which is where `other_name` is.
    pub fn check_near(self, other: Self, other_name: &str) -> Result<(), String> {
        let (km, name) = (self.km_to(other), quoted(other_name));
        if km <= Self::FARTHEST_KM {
            return Ok(());
        }
        Err(format!(
            "this is {km:.0} km from {name}; has one of them lost a minus sign, or swapped latitude and longitude?"
        ))
    }

    /// A latitude and then a longitude in one piece of text, as online maps give them.
    pub fn parse(text: &str) -> Result<Self, String> {
        Self::parse_by(text, |first, second| {
            Some(Self {
                latitude: Axis::Latitude.parse(first).ok()?,
                longitude: Axis::Longitude.parse(second).ok()?,
            })
        })
    }

    /// As a resident types or pastes it, which may be a `geo:` link. What may be half of a position is refused.
    pub fn parse_typed(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if let Some((_, link)) = text.split_once(':').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("geo"))
        {
            return Self::in_link(link).ok_or_else(|| "this link has no latitude and longitude".to_owned());
        }
        if Axis::Longitude.parse(text.trim_matches(['(', ')'])).is_ok() {
            return Err("this may be only a latitude; type both numbers, such as 41.49, -71.31".to_owned());
        }
        Self::parse(text).map_err(|_| "type a latitude and a longitude, such as 41.49, -71.31".to_owned())
    }

    /// With `q=`, a map program marks that place, and the link's own is only where to search.
    fn in_link(link: &str) -> Option<Self> {
        let link = link.to_lowercase().replace("%2c", ",").replace("%20", " ").replace("%28", "(");
        let place = link.split(['?', '&']).find_map(|it| it.strip_prefix("q=")).unwrap_or(&link);
        let mut numbers = place.split(['?', ';', '(']).next()?.split(',');
        let mut next =
            |axis: Axis| axis.parse(numbers.next().filter(|it| it.trim().parse::<f64>().is_ok())?).ok();
        let position = Self { latitude: next(Axis::Latitude)?, longitude: next(Axis::Longitude)? };
        let is_on_earth = !link.contains(";crs=") || link.contains(";crs=wgs84");
        Some(position).filter(|it| is_on_earth && (it.latitude, it.longitude) != (0.0, 0.0))
    }

    /// The one way to cut the text in two that `read` can make sense of.
    pub fn parse_by(text: &str, read: impl Fn(&str, &str) -> Option<Self>) -> Result<Self, String> {
        let inner = text.trim().trim_start_matches('(').trim_end_matches(')');
        let split_at = |(at, gap): (usize, &str)| {
            read(inner[..at].trim_end_matches([',', ';', ' ']), &inner[at + gap.len()..])
        };
        let mut readings: Vec<_> = inner.match_indices([',', ';', '/', ' ']).filter_map(split_at).collect();
        readings.dedup();
        match readings[..] {
            [only] => Ok(only),
            _ => Err(format!(
                "{} is not plainly a latitude and a longitude, such as 41.52, -70.67",
                quoted(text)
            )),
        }
    }
}

impl Axis {
    pub fn word(self) -> &'static str {
        if self == Self::Latitude { "latitude" } else { "longitude" }
    }

    /// The sign that a point of the compass gives this axis.
    pub fn sign_of(self, word: &str) -> Option<f64> {
        match (self, &*word.to_lowercase()) {
            (Self::Latitude, "n" | "north") | (Self::Longitude, "e" | "east") => Some(1.0),
            (Self::Latitude, "s" | "south") | (Self::Longitude, "w" | "west") => Some(-1.0),
            _ => None,
        }
    }

    /// Decimal degrees with a point or a comma, or degrees, minutes and seconds, with a sign or a
    /// point of the compass.
    pub fn parse(self, text: &str) -> Result<f64, String> {
        let (most, example) = match self {
            Self::Latitude => (90.0, "41.52 or 41°31'12\"N"),
            Self::Longitude => (180.0, "-70.67 or 70°40'12\"W"),
        };
        let degrees = text.trim().parse().ok().or_else(|| self.degrees(text.trim()));
        degrees.filter(|degrees| degrees.abs() <= most).ok_or_else(|| {
            format!("{} is not a {} from -{most} to {most}, such as {example}", quoted(text), self.word())
        })
    }

    pub(crate) fn read(self, value: &Value) -> Result<f64, FileError> {
        let text = value
            .text()
            .map(str::to_owned)
            .or_else(|_| value.number(-180.0..=180.0).map(|it| it.to_string()))?;
        self.parse(&text).map_err(|cause| value.error(cause))
    }

    fn degrees(self, text: &str) -> Option<f64> {
        // In "41d 31m 12s" the s is for seconds, and in "41d 31m 12sS" only the first is.
        let text = match text.split_once('m') {
            Some((before, after)) if after.contains(|c: char| c.is_ascii_digit()) => {
                format!("{before}'{}", after.replacen('s', "\"", 1))
            }
            _ => text.replace('m', "'"),
        };
        let bare = text.trim_matches(|c: char| c.is_ascii_alphabetic());
        let compass = text.replacen(bare, "", 1);
        let unsigned = bare.trim().trim_start_matches(['+', '-', '−', '–']);
        let sign = match (&bare.trim()[..bare.trim().len() - unsigned.len()], &*compass) {
            ("" | "+", "") => 1.0,
            ("" | "+", compass) => self.sign_of(compass)?,
            (minus, compass)
                if minus.chars().count() == 1 && (compass.is_empty() || self.sign_of(compass)? < 0.0) =>
            {
                -1.0
            }
            _ => return None,
        };
        let is_mark = |c: char| c.is_whitespace() || "°º˚d:'′’‘´\"″”“".contains(c);
        let parts: Vec<_> = unsigned.split(is_mark).filter(|part| !part.is_empty()).collect();
        let mut degrees = 0.0;
        for (index, part) in parts.iter().enumerate() {
            let is_last = index + 1 == parts.len();
            let is_plain = part.chars().all(|c| c.is_ascii_digit() || is_last && ".,".contains(c));
            let number: f64 =
                part.replace(',', ".").parse().ok().filter(|&it| is_plain && (index == 0 || it < 60.0))?;
            degrees += number / 60f64.powi(index as i32);
        }
        (1..=3).contains(&parts.len()).then_some((sign * degrees * STEPS_A_DEGREE).round() / STEPS_A_DEGREE)
    }
}
