//! What a plan says of the other counties that its mail can reach.

use serde::{Deserialize, Serialize};

use crate::{Channel, CountyCode, NodeId, PublicKey, Region, Sketch};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Treaties {
    /// This county's own.
    pub code: CountyCode,
    /// The full names of the gateways that are the last heirs of this county's homes.
    pub refuge: Vec<NodeId>,
    /// Every other county, neighbour or not.
    pub counties: Vec<County>,
    /// In the order of their places.
    pub guests: Vec<Guest>,
}

/// A county's row. It reads the same in every plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct County {
    pub code: CountyCode,
    pub name: String,
    pub founder: [u8; 32],
    pub refuge: Vec<NodeId>,
    pub sketch: Sketch,
}

/// A neighbour's node on one of this region's links or channels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Guest {
    /// Its place in this region's nodes. No address ever names it so.
    pub node: NodeId,
    /// Its full name.
    pub name: NodeId,
    pub key: PublicKey,
}

impl Region {
    /// `None` if it has no treaties.
    pub fn code(&self) -> Option<CountyCode> {
        self.treaties.as_ref().map(|treaties| treaties.code)
    }

    pub fn counties(&self) -> &[County] {
        self.treaties.as_ref().map_or(&[], |treaties| &treaties.counties)
    }

    pub fn county(&self, code: CountyCode) -> Option<&County> {
        self.counties().iter().find(|county| county.code == code)
    }

    /// Revoked ones too.
    pub fn guests(&self) -> &[Guest] {
        self.treaties.as_ref().map_or(&[], |treaties| &treaties.guests)
    }

    pub fn guest(&self, node: NodeId) -> Option<&Guest> {
        self.guests().binary_search_by_key(&node, |guest| guest.node).ok().map(|place| &self.guests()[place])
    }

    pub fn is_guest(&self, node: NodeId) -> bool {
        self.guest(node).is_some()
    }

    /// Whether it has, or once had, members of another county.
    pub fn is_shared(&self, channel: &Channel) -> bool {
        channel.members.iter().any(|&member| self.is_guest(member))
    }

    /// The last heirs of a home, in order. Starting at a different one for each home spreads a county's mail.
    pub fn refuge_of(&self, home: NodeId) -> Vec<NodeId> {
        let Some(treaties) = &self.treaties else { return Vec::new() };
        let gateways: &[NodeId] = match home.county() {
            None => &treaties.refuge,
            Some(code) => self.county(code).map_or(&[], |county| &county.refuge),
        };
        let mut heirs = Vec::from_iter(gateways.iter().map(|gateway| gateway.seen_from(treaties.code)));
        heirs.rotate_left(usize::from(home.number()) % gateways.len().max(1));
        heirs
    }
}
