//! The signed plan: the compact file that every node loads in place of `region.toml`.
//!
//! It is `HARBORPL`, a version byte, the region's founding key, the postcard encoding of the handovers since, any
//! revocations of nodes, the serial, the region, the nodes' keys, the retired keys, the key for calls, any bridges to those of
//! earlier operators' keys, any lifetime and treaties and anything [`Former`], and then the operator's Ed25519 signature over all of that.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use ed25519_dalek::{Signature, Signer, SigningKey};
use serde::Deserialize;

use crate::plan::{Dispatch, Former, Past};
use crate::{Channel, FileError, Link, Node, NodeId, NodeKeys, Plan, Region, Succession, old_versions};

pub(crate) const MAGIC: &[u8; 8] = b"HARBORPL";
/// Version 2 added each channel's [`crate::Radio`], version 3 handovers, alerters, the origin and calls, version 4
/// the [`Past`], and version 5 its revocations, the lifetime and treaties. All are read.
const VERSION: u8 = 5;
const VERSION_WITHOUT_REVOCATIONS: u8 = 4;
/// That last part has a version of its own. Release 0.5.0 passes over it, and so goes on taking plans and their alerters.
const FORMER_VERSION: u8 = 1;
/// No plan is larger than the largest region file and a key for each node.
const LARGEST_BYTES: u64 = 40 << 20;

/// An operator's public key. Each node's key file pins the region's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OperatorId(pub [u8; 32]);

/// The operator's secret. It signs plans, and never goes onto a node.
pub struct OperatorKey {
    pub(crate) signing: SigningKey,
    pub(crate) gossip: [u8; 32],
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("this is not a signed plan; `harbor region sign` makes one")]
    NotAPlan,
    #[error("the plan has format version {0}, and this program reads versions 1 to {VERSION}")]
    Version(u8),
    #[error("the plan is damaged, or was not signed by this region's operator")]
    Signature,
    #[error("the plan is signed but malformed")]
    Malformed,
    #[error("the plan has serial {offered}, which is not above the current {current}")]
    Stale { offered: u64, current: u64 },
    #[error("node {0:?} was moved, renamed or removed; nodes keep their places, so mark it `revoked = true`")]
    NodeMoved(String),
    #[error("this is not the key that the plan allows to replace the operator's")]
    Handover,
    #[error("it trusts a key of {0} that was revoked or replaced")]
    Retired(String),
    #[error("it was signed from a folder that lacked an earlier plan, and may undo what that one revoked")]
    Behind,
}

impl OperatorId {
    /// The founding key that a plan names. Anyone can make that claim, so it serves only to pin a key on
    /// first use.
    pub fn claimed_by(plan: &[u8]) -> Result<Self, PlanError> {
        Ok(split_header(plan)?.1)
    }
}

impl OperatorKey {
    pub fn new(secret: [u8; 32]) -> Self {
        let gossip = blake3::derive_key("harbor region gossip 1", &secret);
        Self { signing: SigningKey::from_bytes(&secret), gossip }
    }

    /// Another key for the same region, whose nodes keep their gossip key.
    pub fn successor(&self, secret: [u8; 32]) -> Self {
        Self { gossip: self.gossip, ..Self::new(secret) }
    }

    pub fn id(&self) -> OperatorId {
        OperatorId(self.signing.verifying_key().to_bytes())
    }

    /// Keys for a new node, with the gossip key that all of this operator's nodes share.
    pub fn node_keys(&self, secret: [u8; 32]) -> NodeKeys {
        NodeKeys::new(secret, self.gossip)
    }

    /// Keys that prove to a node that the operator is asking.
    pub fn watching_keys(&self) -> NodeKeys {
        self.node_keys(self.signing.to_scalar_bytes())
    }

    pub fn sign(&self, plan: &Plan) -> Vec<u8> {
        let Succession { founder, handovers } = &plan.succession;
        let header = |version| [&MAGIC[..], &[version], &founder.unwrap_or(self.id()).0].concat();
        let Region { lifetime_days, treaties, .. } = &plan.region;
        let former = Some(&plan.former).filter(|&former| *former != Former::default());
        let extras = (lifetime_days.is_some() || treaties.is_some() || former.is_some())
            .then_some((lifetime_days, treaties));
        let header = match plan.past.revocations.is_empty() && extras.is_none() {
            true => postcard::to_extend(handovers, header(VERSION_WITHOUT_REVOCATIONS)),
            false => postcard::to_extend(&(handovers, &plan.past.revocations), header(VERSION)),
        };
        let dispatch = self.dispatch_for(plan);
        let body = (plan.serial, &plan.region, &plan.keys, &plan.past, &dispatch);
        let encoded = header.and_then(|header| match extras {
            None if dispatch.bridges.is_empty() => postcard::to_extend(&body, header),
            None => postcard::to_extend(&(body, &dispatch.bridges), header),
            Some(extras) => postcard::to_extend(&(body, &dispatch.bridges, extras), header),
        });
        let encoded = encoded.and_then(|bytes| match former {
            Some(it) => postcard::to_extend(&(FORMER_VERSION, it), bytes),
            None => Ok(bytes),
        });
        let mut bytes = encoded.expect("a plan holds only types that postcard encodes");
        bytes.extend(self.signing.sign(&bytes).to_bytes());
        bytes
    }
}

/// A plan whose signature holds, and whose region is yet to be decoded.
struct Verified<'a> {
    version: u8,
    succession: Succession,
    revocations: BTreeSet<(NodeId, Option<u32>)>,
    body: &'a [u8],
}

impl<'a> Verified<'a> {
    fn of(bytes: &'a [u8], founder: &OperatorId) -> Result<Self, PlanError> {
        let (signed, signature) = bytes.split_last_chunk().ok_or(PlanError::NotAPlan)?;
        let (version, _, body) = split_header(signed)?;
        let (handovers, body) = match version {
            1 | 2 => (Vec::new(), body),
            _ => postcard::take_from_bytes(body).map_err(|_| PlanError::Signature)?,
        };
        let succession = Succession::check(*founder, handovers)?;
        succession.operator().unwrap_or(*founder).verify(signed, &Signature::from_bytes(signature))?;
        let (revocations, body) = match version {
            ..=VERSION_WITHOUT_REVOCATIONS => (Default::default(), body),
            _ => postcard::take_from_bytes(body).map_err(|_| PlanError::Malformed)?,
        };
        Ok(Self { version, succession, revocations, body })
    }
}

/// Is read as a node is, and takes no room.
#[derive(Deserialize)]
#[serde(from = "Node")]
struct SkippedNode;

impl From<Node> for SkippedNode {
    fn from(_: Node) -> Self {
        Self
    }
}

impl Plan {
    pub fn load(path: &Path, founder: &OperatorId) -> Result<Self, FileError> {
        Ok(Self::load_signed(path, founder)?.1)
    }

    /// The file's bytes too.
    pub fn load_signed(path: &Path, founder: &OperatorId) -> Result<(Vec<u8>, Self), FileError> {
        let mut bytes = Vec::new();
        let read = File::open(path).and_then(|file| file.take(LARGEST_BYTES).read_to_end(&mut bytes));
        read.map_err(|error| FileError::new(error).in_file(path))?;
        let plan = Self::open(&bytes, founder).map_err(|error| FileError::new(error).in_file(path))?;
        Ok((bytes, plan))
    }

    /// `founder` is the region's first key. Signatures are checked before the region is decoded.
    pub fn open(bytes: &[u8], founder: &OperatorId) -> Result<Self, PlanError> {
        let Verified { version, succession, revocations, body } = Verified::of(bytes, founder)?;
        let mut former = Former::default();
        let with_defaults = |old| (old, Past::default(), Dispatch::default());
        let ((serial, region, keys), past, dispatch) = match version {
            1 => old_versions::read::<old_versions::FirstChannel>(body).map(with_defaults),
            2 => old_versions::read::<Channel>(body).map(with_defaults),
            3 => postcard::from_bytes(body).map(|(old, dispatch)| (old, Past::default(), dispatch)),
            _ => postcard::take_from_bytes(body).and_then(|((old, past, dispatch), rest)| {
                let (bridges, rest) =
                    if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest)? };
                let (serial, region, keys): (_, Region, _) = old;
                let ((lifetime_days, treaties), rest) =
                    if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest)? };
                if let [FORMER_VERSION, rest @ ..] = rest {
                    former = postcard::from_bytes(rest)?;
                }
                let region = Region { lifetime_days, treaties, ..region };
                Ok(((serial, region, keys), past, Dispatch::with_bridges(dispatch, bridges)))
            }),
        }
        .map_err(|_| PlanError::Malformed)?;
        let is_sound = keys.len() == region.nodes.len()
            && names_only_its_own_nodes(&region)
            && region.check_treaties().is_ok();
        if !is_sound || !succession.serials().contains(&serial) {
            return Err(PlanError::Malformed);
        }
        let mut plan = Self::new(region, keys);
        (plan.serial, plan.succession, plan.past, plan.dispatch) = (serial, succession, past, dispatch);
        (plan.past.revocations, plan.former) = (revocations, former);
        Ok(plan)
    }

    /// Only a plan's serial and channels, which take a small part of its memory.
    pub fn open_channels(bytes: &[u8], founder: &OperatorId) -> Result<(u64, Vec<Channel>), PlanError> {
        let Verified { version, body, .. } = Verified::of(bytes, founder)?;
        if version == 1 {
            return Self::open(bytes, founder).map(|plan| (plan.serial, plan.region.channels));
        }
        let (serial, .., channels): (u64, &str, Vec<SkippedNode>, Vec<Link>, _) =
            postcard::from_bytes(body).map_err(|_| PlanError::Malformed)?;
        Ok((serial, channels))
    }

    /// Whether this plan is newer than `current`, and not by a key that `current` has done away with.
    pub fn outranks(&self, current: &Self) -> Result<(), PlanError> {
        if self.serial <= current.serial {
            return Err(PlanError::Stale { offered: self.serial, current: current.serial });
        }
        self.succession.continues(&current.succession).then_some(()).ok_or(PlanError::Signature)
    }

    /// Whether this plan may replace `current`: it outranks it, undoes no revocation, and every node has kept its number,
    /// which contact cards and stored bundles hold. A new key that overrules may drop the nodes that a thief added, and any
    /// plan those whose keys it has retired, as two folders may have given one number to two nodes.
    pub fn succeeds(&self, current: &Self) -> Result<(), PlanError> {
        self.outranks(current)?;
        let has_new_key = !self.succession.serials().contains(&current.serial)
            && self.succession.operator() != current.succession.operator();
        let is_free = has_new_key && !self.accounts_for(current);
        let is_retired = |id| current.key(id).is_some_and(|key| self.has_retired(key));
        if let Some(id) = self.displaced(current).find(|&id| !is_free && !is_retired(id)) {
            return Err(PlanError::NodeMoved(current.region.node(id).name.clone()));
        }
        self.remembers(current)
    }

    pub fn keeps_nodes_of(&self, earlier: &Self) -> Result<(), PlanError> {
        let moved = self.displaced(earlier).next();
        moved.map_or(Ok(()), |id| Err(PlanError::NodeMoved(earlier.region.node(id).name.clone())))
    }

    /// The nodes of `earlier` that this plan doesn't have in the same place.
    pub(crate) fn displaced(&self, earlier: &Self) -> impl Iterator<Item = NodeId> {
        earlier.region.node_ids().filter(|&id| {
            self.region.nodes.get(id.index()).is_none_or(|new| new.name != earlier.region.node(id).name)
        })
    }

    /// The node that holds these keys, unless it is revoked or unknown.
    pub fn node_with(&self, keys: &NodeKeys) -> Option<NodeId> {
        let public = keys.public();
        self.region.node_ids().find(|&node| self.key(node) == Some(&public))
    }
}

fn split_header(bytes: &[u8]) -> Result<(u8, OperatorId, &[u8]), PlanError> {
    let (&version, rest) =
        bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first).ok_or(PlanError::NotAPlan)?;
    if !(1..=VERSION).contains(&version) {
        return Err(PlanError::Version(version));
    }
    let (operator, body) = rest.split_first_chunk().ok_or(PlanError::NotAPlan)?;
    Ok((version, OperatorId(*operator), body))
}

fn names_only_its_own_nodes(region: &Region) -> bool {
    let ends = region.links.iter().flat_map(|link| [link.a, link.b]);
    let members = region.channels.iter().flat_map(|channel| channel.members.iter().copied());
    let homes = region.desks.iter().map(|desk| desk.home);
    ends.chain(members).chain(homes).all(|node| node.index() < region.nodes.len())
}
