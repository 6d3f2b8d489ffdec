//! What a plan says of the other counties that its mail can reach.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Channel, CountyCode, NodeId, PublicKey, Region, Sketch, Vouchers};

/// Of each neighbour's nodes at a border, so many are a home's heirs.
const BORDER_HEIRS: usize = 4;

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

/// A county's row. But for its vouchers, it reads the same in every plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct County {
    pub code: CountyCode,
    pub name: String,
    pub founder: [u8; 32],
    pub refuge: Vec<NodeId>,
    pub sketch: Sketch,
    pub vouchers: Vouchers,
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

impl Treaties {
    pub fn new(code: CountyCode) -> Self {
        Self { code, refuge: Vec::new(), counties: Vec::new(), guests: Vec::new() }
    }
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

    /// The refuge of a home's county, in order. Starting at a different one for each home spreads a county's mail.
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

    /// Those who stand in for a home in another county, in order and county by county: its refuge, and then its
    /// neighbours' nodes at its borders. Its mail and its evacuees' notes would wait at those anyway, but each at another.
    pub fn heirs_abroad(&self, home: NodeId) -> Vec<NodeId> {
        let Some((own, row)) = self.code().zip(home.county().and_then(|code| self.county(code))) else {
            return Vec::new();
        };
        let beyond = row.sketch.ties.iter().map(|tie| tie.to).filter(|node| node.is_abroad());
        let mut heirs = self.refuge_of(home);
        for nodes in Vec::from_iter(BTreeSet::from_iter(beyond)).chunk_by(|a, b| a.county() == b.county()) {
            let in_turn = nodes.iter().cycle().skip(usize::from(home.number()) % nodes.len());
            for node in in_turn.take(BORDER_HEIRS).map(|node| node.seen_from(own)) {
                let last = heirs.iter().rposition(|heir| heir.county() == node.county());
                if !heirs.contains(&node) {
                    heirs.insert(last.map_or(heirs.len(), |last| last + 1), node);
                }
            }
        }
        heirs
    }
}
