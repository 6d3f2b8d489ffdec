//! Whom an alert is for. An app knows its node and not its own position, so an area is a set of nodes.

use std::collections::BTreeSet;

use harbor_region::{NodeId, NodeKind, Region};
use serde::{Deserialize, Serialize};

pub type Nodes = BTreeSet<NodeId>;

/// The nodes that can be warned. A revoked one can, as residents keep it as their home.
pub fn warnable(region: &Region) -> impl Iterator<Item = NodeId> {
    region.node_ids().filter(|&node| region.node(node).kind != NodeKind::Relay && !region.is_guest(node))
}

/// Runs of node numbers, each as its first and its last. With none, it is the whole region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Area(Vec<[u16; 2]>);

impl Area {
    pub fn is_region(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.is_region() || self.0.iter().any(|&[first, last]| (first.into()..=last.into()).contains(&node.0))
    }

    pub fn among(&self, nodes: &Nodes) -> Nodes {
        nodes.iter().copied().filter(|&node| self.contains(node)).collect()
    }

    /// Those of its listed nodes that `other` lacks, if there are any.
    pub fn without(&self, other: &Self) -> Option<Self> {
        let nodes = self.0.iter().flat_map(|&[first, last]| first..=last).map(NodeId::numbered);
        Some(Self::from_iter(nodes.filter(|&node| !other.contains(node)))).filter(|rest| !rest.is_region())
    }
}

impl FromIterator<NodeId> for Area {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let nodes = Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().map(NodeId::number)));
        Self(nodes.chunk_by(|a, b| a + 1 == *b).map(|run| [run[0], run[run.len() - 1]]).collect())
    }
}
