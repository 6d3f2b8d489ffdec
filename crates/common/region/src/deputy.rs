//! Deputies, who may add a node or a link while the operator can't sign, and nothing else.
//!
//! A deputy never signs a plan. Each [`Addition`] follows the operator's signature, with a signature of its own over all
//! that comes before it. So whoever opens the file can see that nothing of the operator's has changed.

use std::net::SocketAddr;
use std::time::Duration;

use ed25519_dalek::{Signature, Signer};
use serde::{Deserialize, Serialize};

use crate::input::{FileError, Names, Value, quoted};
use crate::parse::{FARTHEST_KM, MOST_NUMBERED, name};
use crate::{
    Link, Medium, Node, NodeId, NodeKind, OperatorId, OperatorKey, Plan, PlanError, PublicKey, desk_key,
};

pub(crate) const MOST_DEPUTIES: usize = 100;
/// Until the operator's next plan takes them in.
const MOST_ADDITIONS: usize = 64;
/// An addition draws from so many serials, or from four of its deputy's if that is more. It is few, so that a stolen key
/// can't put the serial out of the operator's reach.
const SERIALS: u64 = 64;
/// TCP works within these.
const RATES_BPS: std::ops::RangeInclusive<u64> = 1200..=1_000_000_000_000;
const LONGEST_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deputy {
    pub name: String,
    pub key: [u8; 32],
    /// The Unix time at which the key lapses.
    pub until_s: u64,
}

/// A link, and perhaps the new node that dials it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Addition {
    pub node: Option<NewGateway>,
    pub ends: [NodeId; 2],
    pub medium: Medium,
    pub rate_bps: u64,
    pub delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewGateway {
    pub name: String,
    pub key: PublicKey,
    pub place_km: [f64; 2],
    pub listen: SocketAddr,
    pub apps: SocketAddr,
    pub status: SocketAddr,
}

/// What a deputy signs.
#[derive(Serialize, Deserialize)]
struct Entry {
    deputy: [u8; 32],
    addition: Addition,
}

/// What deputies have added to a plan.
#[derive(Clone, Debug, Default)]
pub(crate) struct Added {
    /// Who added each of its last links.
    by: Vec<Deputy>,
    nodes: usize,
    serials: u64,
}

impl Deputy {
    pub(crate) fn read(table: &Value) -> Result<Self, FileError> {
        let fields = table.fields()?.only(&["name", "key", "until_s"])?;
        let key = desk_key::read(fields.require("key")?, "deputy")?;
        Ok(Self { name: name(fields)?, key, until_s: fields.require("until_s")?.whole(0..=u32::MAX.into())? })
    }

    /// In the same form as a desk's.
    pub fn key_text(&self) -> String {
        desk_key::text(&self.key)
    }
}

impl OperatorKey {
    /// As a deputy. Returns the longer file, which [`Plan::open`] refuses unless this key may add that.
    pub fn add_to(&self, signed: &[u8], addition: Addition) -> Vec<u8> {
        let entry = crate::signed::encode(&Entry { deputy: self.id().0, addition });
        let mut bytes = [signed, &entry].concat();
        bytes.extend(self.signing.sign(&statement(&bytes)).to_bytes());
        bytes
    }
}

/// No plan or handover begins so.
fn statement(file: &[u8]) -> Vec<u8> {
    [&b"harbor addition 1"[..], blake3::hash(file).as_bytes()].concat()
}

impl Plan {
    /// `rest` is the end of `file`, after the operator's signature.
    pub(crate) fn with_additions(mut self, file: &[u8], mut rest: &[u8]) -> Result<Self, PlanError> {
        if rest.is_empty() {
            return Ok(self);
        }
        let mut added = Added::default();
        while !rest.is_empty() {
            let (Entry { deputy, addition }, after) =
                postcard::take_from_bytes(rest).map_err(|_| PlanError::Signature)?;
            let (signature, next) = after.split_first_chunk().ok_or(PlanError::Signature)?;
            let deputies = &self.region.deputies;
            let place = deputies.iter().position(|it| it.key == deputy).ok_or(PlanError::Signature)?;
            OperatorId(deputy)
                .verify(&statement(&file[..file.len() - after.len()]), &Signature::from_bytes(signature))?;
            added.by.push(deputies[place].clone());
            added.nodes += usize::from(addition.node.is_some());
            // Each deputy has serials of their own, so of two deputies' plans one always wins.
            let count = deputies.len() as u64;
            let draw = u64::from(signature[0]) % (SERIALS / count).max(4);
            added.serials = (added.serials.div_ceil(count) + draw) * count + 1 + place as u64;
            if added.by.len() > MOST_ADDITIONS {
                return Err(PlanError::Addition(format!(
                    "deputies may add only {MOST_ADDITIONS} links to one plan"
                )));
            }
            self.add(addition).map_err(PlanError::Addition)?;
            rest = next;
        }
        let mut plan = self.amended(self.region.clone(), self.keys.clone());
        (plan.serial, plan.added) = (self.serial + added.serials, added);
        plan.succession.serials().contains(&plan.serial).then_some(plan).ok_or(PlanError::Malformed)
    }

    /// It leaves islands and heirs as they were.
    fn add(&mut self, Addition { node, ends, medium, rate_bps, delay }: Addition) -> Result<(), String> {
        let ensure = |holds: bool, rule: &str| holds.then_some(()).ok_or_else(|| rule.to_owned());
        ensure(self.region.nodes.len().max(self.region.links.len()) < MOST_NUMBERED, "the region is full")?;
        if let Some(NewGateway { name, key, place_km, listen, apps, status }) = node {
            Names::new("node", 1).add(&name)?;
            let is_new = Names::of("node", self.region.nodes.iter().map(|it| &*it.name)).get(&name).is_none();
            ensure(
                is_new && name.trim() == name,
                &format!("there is already a node named {}", quoted(&name)),
            )?;
            let is_unused = !self.has_retired(&key) && self.trusted().all(|it| *it.key != key.0);
            ensure(is_unused, "the node's key is another's, or is void")?;
            ensure(place_km.iter().all(|km| km.abs() <= FARTHEST_KM), "the node is off the grid")?;
            let mut node = Node::new(name, NodeKind::Gateway, place_km);
            (node.site.listen, node.site.apps, node.site.status) = (Some(listen), Some(apps), Some(status));
            self.region.nodes.push(node);
            self.keys.push(Some(key));
        }
        let are_trusted = ends[0] != ends[1] && ends.iter().all(|&end| self.key(end).is_some());
        ensure(are_trusted, "a link joins two of the region's own nodes, neither of them revoked")?;
        ensure(RATES_BPS.contains(&rate_bps), "a link carries from 1,200 to 10^12 bit/s")?;
        ensure(delay <= LONGEST_DELAY, "a link's delay is at most 10 s")?;
        let link = Link::usual(self.region.unused_name(ends), ends, medium);
        self.region.links.push(Link { rate_bps, delay, ..link });
        Ok(())
    }

    /// The links that deputies have added since the operator signed, each with who added it.
    pub fn additions(&self) -> impl DoubleEndedIterator<Item = (&Link, &Deputy)> {
        let first = self.region.links.len().saturating_sub(self.added.by.len());
        self.region.links[first..].iter().zip(&self.added.by)
    }

    /// That of the plan as the operator signed it.
    pub fn operators_serial(&self) -> u64 {
        self.serial - self.added.serials
    }

    /// Fails if the last deputy to add to it had a key that has lapsed by this Unix time.
    pub fn is_in_time(&self, now_s: u64) -> Result<(), PlanError> {
        let lapsed = self.added.by.last().filter(|deputy| deputy.until_s < now_s);
        lapsed.map_or(Ok(()), |deputy| Err(PlanError::Lapsed(deputy.name.clone())))
    }

    /// The plan as the operator signed it, if deputies have added to that.
    pub fn without_additions(&self) -> Option<Self> {
        self.added.by.first()?;
        let (mut region, nodes) = (self.region.clone(), self.keys.len() - self.added.nodes);
        region.nodes.truncate(nodes);
        region.links.truncate(region.links.len() - self.added.by.len());
        let mut plan = self.amended(region, self.keys[..nodes].to_vec());
        plan.serial = self.operators_serial();
        Some(plan)
    }

    /// An operator who has yet to hear of an addition must not undo it, as it may be a valley's only way out. One who has
    /// dismissed its deputy may. Of two deputies' plans the later wins, as nobody may be there to join them.
    pub(crate) fn heeds_additions_of(&self, current: &Self) -> Result<(), PlanError> {
        if !self.added.by.is_empty() || self.past.last_added >= current.serial || !self.accounts_for(current)
        {
            return Ok(());
        }
        let is_lost = |(link, by): &(&Link, &Deputy)| {
            self.region.deputies.iter().any(|it| it.key == by.key)
                && self.region.links.iter().all(|it| it.name != link.name)
        };
        current
            .additions()
            .find(is_lost)
            .map_or(Ok(()), |(link, _)| Err(PlanError::Unheeded(link.name.clone())))
    }
}
