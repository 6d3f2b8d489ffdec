//! What the operator's tools want to know of a site, and nodes never do.

use std::ops::RangeInclusive;

use crate::input::{Fields, FileError, Value, same_word};
use crate::{Antenna, NodeId, Permit, Survey};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Premises {
    /// A desk is or will be here. Planning needs no desk's key.
    pub is_dispatch: bool,
    /// Of its antenna, above the land around it.
    pub height_m: Option<f64>,
    /// How far it hears an ordinary site, at the band's default tuning.
    pub range_km: Option<f64>,
    /// Of several, the one with the most gain.
    pub antenna: Option<Antenna>,
    pub permit: Permit,
    /// Tells one revocation of its node from another, so that an old copy of the file repeats none.
    pub revocation: Option<u32>,
}

impl Premises {
    /// No summit stands higher, and no hop is longer.
    pub const HEIGHTS_M: RangeInclusive<f64> = 0.0..=9000.0;
    pub const RANGES_KM: RangeInclusive<f64> = 0.0..=1000.0;
    /// The antenna of an ordinary site, which a stated range is for.
    pub const ORDINARY_HEIGHT_M: f64 = 10.0;
    /// However high a site stands, its signal still fades.
    const MOST_GAIN_BY_HEIGHT: f64 = 3.0;

    /// How many times farther two sites hear each other than two ordinary ones do.
    pub fn advantage(ends: [&Self; 2], ordinary_km: f64) -> f64 {
        // Each end brings half of the range, and a higher antenna sees farther by the root of its height.
        let by_height = |metres: f64| {
            (metres / Self::ORDINARY_HEIGHT_M).sqrt().midpoint(1.0).min(Self::MOST_GAIN_BY_HEIGHT)
        };
        let [a, b] = ends
            .map(|it| it.range_km.map(|km| km / ordinary_km).or(it.height_m.map(by_height)).unwrap_or(1.0));
        if a.min(b) < 1.0 { a.min(b).max(f64::MIN_POSITIVE) } else { a + b - 1.0 }
    }

    pub(crate) fn read<'v, 'a>(fields: Fields<'v, 'a>, file: Fields<'v, 'a>) -> Result<Self, FileError> {
        let is_dispatch = fields.optional("dispatch", Value::flag)?.unwrap_or(false);
        if is_dispatch && same_word(fields.require("kind")?.text()?, "relay") {
            return Err(fields.require("dispatch")?.error("a relay only forwards, so no desk can be there"));
        }
        let declares = |key| fields.get(key).or(file.get(key)).map_or(Ok(false), Value::flag);
        let permit = match (declares("adaptive_power")?, declares("access_point")?) {
            (false, false) => Permit::Plain,
            (false, true) => return Err(fields.error("\"access_point\" counts only with \"adaptive_power\"")),
            (true, false) => Permit::AdaptivePower,
            (true, true) => Permit::AccessPoint,
        };
        Ok(Self {
            permit,
            is_dispatch,
            antenna: Antenna::read(fields, file)?,
            revocation: fields
                .optional("revocation", |value| Ok(value.whole(0..=u32::MAX.into())? as u32))?,
            height_m: fields.optional("height_m", |value| value.number(Self::HEIGHTS_M))?,
            range_km: fields.optional("range_km", |value| value.number(Self::RANGES_KM))?,
        })
    }
}

impl Survey {
    /// The live nodes that are a desk's home or are marked for dispatch.
    pub fn dispatch_sites(&self) -> Vec<NodeId> {
        let region = &self.region;
        let has_desk = |site| region.desks.iter().any(|desk| desk.home == site);
        let sites =
            region.node_ids().filter(|&site| self.premises[site.index()].is_dispatch || has_desk(site));
        sites.filter(|&site| !region.node(site).revoked).collect()
    }
}
