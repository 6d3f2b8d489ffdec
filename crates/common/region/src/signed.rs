//! The signed plan: the compact file that every node loads in place of `region.toml`.
//!
//! It is `HARBORPL`, a version byte, the region's founding key, the postcard encoding of the handovers since and of the
//! [`sections`], and then the operator's Ed25519 signature over all of that. [Deputies' additions](crate::deputy) may follow.

mod earlier;
mod sections;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use ed25519_dalek::{SIGNATURE_LENGTH, Signature, Signer, SigningKey};
use serde::Serialize;

use self::sections::{Contents, Section};
use crate::{Channel, FileError, NodeId, NodeKeys, Plan, Region, Succession};

pub(crate) const MAGIC: &[u8; 8] = b"HARBORPL";
/// All the [`earlier`] ones are read too.
pub const VERSION: u8 = 6;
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
    #[error("a deputy's addition is not allowed: {0}")]
    Addition(String),
    #[error("the key of the deputy {0:?} has lapsed")]
    Lapsed(String),
    #[error(
        "it lacks the link {0:?}, which a deputy has added; `harbor region recover` takes that in from a node's plan"
    )]
    Unheeded(String),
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
        let sections = sections::write(plan, self.dispatch_for(plan));
        let founder = founder.unwrap_or(self.id()).0;
        let mut bytes = [&MAGIC[..], &[VERSION], &founder, &encode(&(handovers, sections))].concat();
        bytes.extend(self.signing.sign(&bytes).to_bytes());
        bytes
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).expect("a plan holds only types that postcard encodes")
}

/// A plan whose signature holds, and whose region is yet to be decoded.
struct Verified<'a> {
    version: u8,
    succession: Succession,
    body: &'a [u8],
    additions: &'a [u8],
}

impl<'a> Verified<'a> {
    fn of(bytes: &'a [u8], founder: &OperatorId) -> Result<Self, PlanError> {
        let (version, _, body) = split_header(bytes)?;
        let (handovers, body) = match version {
            1 | 2 => (Vec::new(), body),
            _ => postcard::take_from_bytes(body).map_err(|_| PlanError::Signature)?,
        };
        let after_body = match version {
            VERSION => postcard::take_from_bytes::<Vec<Section>>(body).ok().map(|(_, rest)| rest),
            _ => body.last_chunk::<SIGNATURE_LENGTH>().map(|last| &last[..]),
        };
        let after_body = after_body.ok_or(PlanError::Signature)?;
        let (signature, additions) = after_body.split_first_chunk().ok_or(PlanError::Signature)?;
        let succession = Succession::check(*founder, handovers)?;
        let signed = &bytes[..bytes.len() - after_body.len()];
        succession.operator().unwrap_or(*founder).verify(signed, &Signature::from_bytes(signature))?;
        Ok(Self { version, succession, body: &body[..body.len() - after_body.len()], additions })
    }

    /// An earlier version has no sections, and is read whole.
    fn read(&self, is_wanted: impl Fn(u8) -> bool) -> Result<Contents, PlanError> {
        let wanted = |all: Vec<Section<'a>>| all.into_iter().filter(|&(tag, _)| is_wanted(tag));
        match self.version {
            VERSION => postcard::from_bytes(self.body).map(wanted).and_then(sections::read),
            version => earlier::read(version, self.body),
        }
        .map_err(|_| PlanError::Malformed)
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
        let verified = Verified::of(bytes, founder)?;
        let Contents { serial, region, keys, past, dispatch, former } = verified.read(|_| true)?;
        let succession = verified.succession;
        let is_sound = keys.len() == region.nodes.len()
            && names_only_its_own_nodes(&region)
            && region.channels.iter().all(has_airtimes)
            && region.check_treaties().is_ok();
        if !is_sound || !succession.serials().contains(&serial) {
            return Err(PlanError::Malformed);
        }
        let mut plan = Self::new(region, keys);
        (plan.serial, plan.succession, plan.past, plan.dispatch) = (serial, succession, past, dispatch);
        plan.former = former;
        plan.with_additions(bytes, verified.additions)
    }

    /// Only a plan's serial and channels, which take a small part of its memory.
    pub fn open_channels(bytes: &[u8], founder: &OperatorId) -> Result<(u64, Vec<Channel>), PlanError> {
        let is_wanted = |tag| [sections::SERIAL, sections::CHANNELS].contains(&tag);
        let verified = Verified::of(bytes, founder)?;
        if !verified.additions.is_empty() {
            return Self::open(bytes, founder).map(|plan| (plan.serial, plan.region.channels));
        }
        let contents = verified.read(is_wanted)?;
        Ok((contents.serial, contents.region.channels))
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
        if self.operators_serial() < current.operators_serial() {
            return Err(PlanError::Stale {
                offered: self.operators_serial(),
                current: current.operators_serial(),
            });
        }
        if let Some(operators) = current.without_additions() {
            self.heeds_additions_of(current)?;
            return self.succeeds(&operators);
        }
        // It only adds to `current`, which may be of a format that kept no account.
        if self.operators_serial() == current.serial {
            return self.keeps_nodes_of(current);
        }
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
    let homes = region.desks.iter().chain(&region.post_offices).map(|desk| desk.home);
    ends.chain(members).chain(homes).all(|node| node.index() < region.nodes.len())
}

/// Anyone can sign a plan, and [`Channel::airtime`] divides by these numbers or adds them up. The bounds are far above a region
/// file's.
fn has_airtimes(channel: &Channel) -> bool {
    channel.rate_bps > 0
        && channel.frame_bytes <= usize::from(u16::MAX)
        && channel.overhead.as_secs() <= 3600
        && channel.radio.tuning.is_none_or(|tuning| tuning.check().is_ok())
}
