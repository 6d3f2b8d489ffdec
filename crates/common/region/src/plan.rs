//! What every node works out from the region alike.

mod dispatch;
mod former;
mod past;

use std::sync::OnceLock;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::deputy::Added;
use crate::map::index_type;
use crate::{Link, NodeId, NodeKeys, PublicKey, Region, Succession, heirs};
pub(crate) use dispatch::Dispatch;
pub(crate) use former::Former;
pub(crate) use past::Past;
pub use past::{Holder, Role};

index_type! {
    /// A set of nodes that reach each other without fiber, radio or windows. Most have one node.
    IslandId
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub region: Region,
    /// Rises with each signing. A node never goes back to a lower one.
    pub serial: u64,
    pub succession: Succession,
    pub(crate) dispatch: Dispatch,
    pub(crate) past: Past,
    pub(crate) former: Former,
    pub(crate) added: Added,
    pub(crate) keys: Vec<Option<PublicKey>>,
    /// Worked out on first use, as a node asks about few homes.
    heirs: Vec<OnceLock<Box<[NodeId]>>>,
    island_of: Vec<IslandId>,
    islands: Vec<Vec<NodeId>>,
}

impl Region {
    /// The sets of nodes that such links join, each sorted, and before that each node's set.
    pub fn components(&self, joins: impl Fn(&Link) -> bool) -> (Vec<usize>, Vec<Vec<NodeId>>) {
        let mut neighbours = vec![Vec::new(); self.nodes.len()];
        for link in self.links.iter().filter(|link| joins(link)) {
            neighbours[link.a.index()].push(link.b);
            neighbours[link.b.index()].push(link.a);
        }
        let mut set_of = vec![None; self.nodes.len()];
        let mut sets = Vec::new();
        for first in self.node_ids() {
            let (mut members, mut open) = (Vec::new(), vec![first]);
            while let Some(node) = open.pop() {
                if set_of[node.index()].is_none() {
                    set_of[node.index()] = Some(sets.len());
                    members.push(node);
                    open.extend(&neighbours[node.index()]);
                }
            }
            if !members.is_empty() {
                members.sort_unstable();
                sets.push(members);
            }
        }
        (set_of.into_iter().flatten().collect(), sets)
    }
}

impl Plan {
    /// `keys` has an entry for each node, and `None` for a revoked one.
    pub fn new(region: Region, mut keys: Vec<Option<PublicKey>>) -> Self {
        assert_eq!(keys.len(), region.nodes.len());
        for (key, node) in keys.iter_mut().zip(region.node_ids()) {
            key.take_if(|_| region.node(node).revoked || region.is_guest(node));
        }
        let is_live = |node: NodeId| keys[node.index()].is_some();
        let (island_of, islands) =
            region.components(|link| region.is_lasting(link) && is_live(link.a) && is_live(link.b));
        let island_of = island_of.into_iter().map(|island| IslandId(island as u16)).collect();
        let heirs = vec![OnceLock::new(); keys.len()];
        let (succession, dispatch, past, former, added) = Default::default();
        Self { region, serial: 0, succession, dispatch, past, former, added, keys, heirs, island_of, islands }
    }

    /// This plan with another region and keys, and with no note of what that drops.
    pub fn amended(&self, region: Region, keys: Vec<Option<PublicKey>>) -> Self {
        let (succession, dispatch, past) =
            (self.succession.clone(), self.dispatch.clone(), self.past.clone());
        Self {
            serial: self.serial,
            succession,
            dispatch,
            past,
            former: self.former.clone(),
            ..Self::new(region, keys)
        }
    }

    /// A plan whose keys all come from a seed, for the lab and for tests.
    pub fn with_seeded_keys(region: Region, seed: u64) -> (Self, Vec<NodeKeys>) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let gossip = rng.random();
        let secrets: Vec<_> = region.node_ids().map(|_| NodeKeys::new(rng.random(), gossip)).collect();
        (Self::new(region, secrets.iter().map(|keys| Some(keys.public())).collect()), secrets)
    }

    /// A plan for studying a region's islands and heirs. Its keys are blank.
    pub fn unkeyed(region: Region) -> Self {
        let keys = vec![Some(PublicKey([0; 32])); region.nodes.len()];
        Self::new(region, keys)
    }

    pub fn walk_up_chat(&self) -> bool {
        !self.region.bars_walk_up_chat
    }

    /// `None` for a node that is revoked, a guest, or not in the region.
    pub fn key(&self, node: NodeId) -> Option<&PublicKey> {
        self.keys.get(node.index())?.as_ref()
    }

    /// The key of a node that may be handed mail: one of this region's, or a guest whose treaty stands.
    pub fn peer_key(&self, node: NodeId) -> Option<&PublicKey> {
        let guest = || self.region.guest(node).filter(|_| !self.region.node(node).revoked);
        self.key(node).or_else(|| guest().map(|guest| &guest.key))
    }

    /// How a node and its peer number each other on the wire. Two counties share no numbers, so across a border they
    /// take the two highest, in the order of their keys.
    pub fn wire_names(&self, node: NodeId, peer: NodeId) -> [NodeId; 2] {
        let is_first = self.key(node).map(|key| key.0) < self.peer_key(peer).map(|key| key.0);
        let across = [is_first, !is_first].map(|is_first| NodeId::numbered(u16::MAX - u16::from(is_first)));
        if self.region.is_guest(peer) { across } else { [node, peer] }
    }

    /// Where mail for a home waits, in order of preference. The home comes first, even if it is
    /// revoked, and there are at most 16. Empty for a node that is not in the region.
    pub fn heirs(&self, home: NodeId) -> &[NodeId] {
        self.heirs.get(home.index()).map_or(&[], |heirs| heirs.get_or_init(|| heirs::of(self, home).into()))
    }

    /// The first of [`Self::heirs`] that stands. Nodes that are cut off from all of those choose one of their own.
    /// A home abroad stands for all of its county, which finds its heir, so only other counties' nodes come after it.
    pub fn first_heir(&self, home: NodeId, mut stands: impl FnMut(NodeId) -> bool) -> Option<NodeId> {
        if home.is_abroad() {
            return Some(home).filter(|&home| stands(home)).or_else(|| {
                let heirs = self.region.heirs_abroad(home);
                heirs.iter().copied().find(|&node| stands(node)).or_else(|| {
                    // Its mail and its evacuees' notes still come to this county, and must meet at one node.
                    let own = heirs.into_iter().find(|node| !node.is_abroad())?;
                    self.first_heir_within(own, stands)
                })
            });
        }
        self.first_heir_within(home, stands)
    }

    fn first_heir_within(&self, home: NodeId, mut stands: impl FnMut(NodeId) -> bool) -> Option<NodeId> {
        let listed = Some(self.heirs(home)).filter(|heirs| !heirs.is_empty())?;
        let first = listed.iter().copied().find(|&node| stands(node));
        first.or_else(|| heirs::by_distance(self, home, &mut stands).first().copied()).or_else(|| {
            // Neighbours hand a county its mail for as long as any node of it answers, if only a relay.
            self.region.treaties.as_ref()?;
            self.region.node_ids().find(|&node| self.key(node).is_some() && stands(node))
        })
    }

    pub fn island_of(&self, node: NodeId) -> IslandId {
        self.island_of[node.index()]
    }

    /// The members of each island, indexed by [`IslandId`].
    pub fn islands(&self) -> &[Vec<NodeId>] {
        &self.islands
    }
}
