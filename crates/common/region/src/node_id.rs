//! How a node is named, in its own county and in others.

use std::fmt;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::{OperatorId, Plan};

/// Tells apart the counties that carry each other's mail. Each states its own in its plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CountyCode(pub NonZeroU16);

/// A node's *number*, which is its place in its own [`crate::Region::nodes`]. Contact cards hold that, so it never
/// changes. The high half is the code of its county, or zero in the county of whoever holds this value. With the
/// code it is the node's *full name*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl CountyCode {
    /// The code of a region that has chosen no other.
    pub fn of(founder: &OperatorId) -> Self {
        Self(NonZeroU16::new(u16::from_be_bytes([founder.0[0], founder.0[1]])).unwrap_or(NonZeroU16::MIN))
    }
}

impl Plan {
    /// Its county's code, which with no treaty is the one that it would have.
    pub fn code(&self) -> Option<CountyCode> {
        self.region.code().or_else(|| self.succession.founder().as_ref().map(CountyCode::of))
    }
}

impl fmt::Display for CountyCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04x}", self.0)
    }
}

impl NodeId {
    /// The node at this place in the holder's own region.
    pub const fn at(place: usize) -> Self {
        Self(place as u16 as u32)
    }

    pub const fn numbered(number: u16) -> Self {
        Self(number as u32)
    }

    /// `county` is a code, or zero for the holder's own.
    pub const fn from_parts(county: u16, number: u16) -> Self {
        Self((county as u32) << u16::BITS | number as u32)
    }

    /// That of a node abroad lies beyond any region.
    pub fn index(self) -> usize {
        self.0 as usize
    }

    pub fn number(self) -> u16 {
        self.0 as u16
    }

    pub fn county(self) -> Option<CountyCode> {
        NonZeroU16::new((self.0 >> u16::BITS) as u16).map(CountyCode)
    }

    pub fn is_abroad(self) -> bool {
        self.county().is_some()
    }

    /// The full name of a node that this county names so.
    pub fn in_county(self, county: CountyCode) -> Self {
        if self.is_abroad() { self } else { Self(u32::from(county.0.get()) << u16::BITS | self.0) }
    }

    /// What this county calls the node with this full name.
    pub fn seen_from(self, county: CountyCode) -> Self {
        if self.county() == Some(county) { Self::numbered(self.number()) } else { self }
    }

    /// What `to` calls the node that `from` names so.
    pub fn across(self, from: CountyCode, to: CountyCode) -> Self {
        self.in_county(from).seen_from(to)
    }
}
