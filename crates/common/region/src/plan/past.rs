//! What a plan remembers of those before it. The operator's folder can be restored from a backup, so each node and app
//! checks a new plan against its own, and a key that was revoked or replaced never comes back.
//!
//! A desk, an alerter or a guest that is only left out may come back. Each such *absence* leaves a mark among the retired keys, so
//! that a plan which knows nothing of it is still refused.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Plan;
use crate::input::quoted;
use crate::{NodeId, PlanError, PublicKey};

/// A key in one role. A match only ever refuses, so eight bytes will do.
type Print = [u8; 8];

/// Begins each print that has come from another county's plan, so that none is taken over a second time.
const HEARD: [u8; 3] = *b"far";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    /// The plans from this serial on are accounted for. `None` in the formats that kept no account.
    since: Option<u64>,
    retired: BTreeSet<Print>,
    /// The latest plan in which a link, a channel or a member changed places, or zero.
    renumbered_at: u64,
    /// Each revocation of a node that has been carried out, with its number if it had one. Only signing reads them, so
    /// no plan is refused for lacking one.
    #[serde(skip)]
    pub revocations: BTreeSet<(NodeId, Option<u32>)>,
    /// The latest plan with deputies' additions that the operator had when signing, or zero.
    #[serde(skip)]
    pub last_added: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Node,
    Desk,
    Alerter,
    /// Another county's node at a border.
    Guest,
}

/// A key that a plan trusts.
pub struct Holder<'a> {
    pub role: Role,
    pub name: &'a str,
    pub key: &'a [u8; 32],
}

impl Role {
    pub(crate) fn word(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Desk => "desk",
            Self::Alerter => "alerter",
            Self::Guest => "guest",
        }
    }

    fn print(self, key: &[u8; 32]) -> Print {
        print_of(key, self.word())
    }

    /// Says that the key was left out, after so many earlier times.
    fn absence(self, key: &[u8; 32], count: u64) -> Print {
        print_of(key, &format!("{} absent {count}", self.word()))
    }
}

/// Says that a treaty with this county has ended, after so many earlier ones.
fn ending(founder: &[u8; 32], count: usize) -> Print {
    print_of(founder, &format!("treaty ended {count}"))
}

/// Says that a treaty with this county has begun, after so many have ended. One with no border shows in no trusted key.
fn beginning(founder: &[u8; 32], count: usize) -> Print {
    print_of(founder, &format!("treaty began {count}"))
}

fn print_of(key: &[u8; 32], meaning: &str) -> Print {
    let hash = blake3::keyed_hash(key, meaning.as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// It matches none of this county's own, whatever another puts in its plan.
fn heard(theirs: Print) -> Print {
    let mut print = print_of(&blake3::derive_key("harbor retired abroad 1", &theirs), "heard");
    print[..HEARD.len()].copy_from_slice(&HEARD);
    print
}

impl Past {
    /// What a later plan must list if it drops this holder without revoking them. A node's key never comes back.
    fn next_absence(&self, holder: &Holder) -> Print {
        if holder.role == Role::Node {
            return holder.print();
        }
        let mut marks = (0..).map(|count| holder.role.absence(holder.key, count));
        marks.find(|mark| !self.retired.contains(mark)).expect("the numbers outlast any list")
    }
}

impl Holder<'_> {
    fn print(&self) -> Print {
        self.role.print(self.key)
    }
}

impl fmt::Display for Holder<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "the {} {}", self.role.word(), quoted(self.name))
    }
}

impl Plan {
    /// Voids a key in this role for good. Call it before [`Self::follow`].
    pub fn retire(&mut self, role: Role, key: &[u8; 32]) {
        self.past.retired.insert(role.print(key));
    }

    /// Takes over what another county has retired, which an evacuee may meet there. Its plan doesn't say which were nodes' keys.
    pub fn heed_retired_by(&mut self, theirs: &Self) {
        self.past.retired.extend(theirs.dropped().map(heard));
    }

    /// Whether this plan knows a key of another county's node to be void.
    pub fn voids_abroad(&self, key: &[u8; 32]) -> bool {
        let is_retired = |print| self.past.retired.contains(&print);
        is_retired(Role::Guest.print(key))
            || is_retired(heard(Role::Node.print(key))) && self.trusted().all(|holder| holder.key != key)
    }

    pub fn note_revocation(&mut self, node: NodeId, number: Option<u32>) {
        if !self.has_carried_out(node, number) {
            self.past.revocations.insert((node, number));
        }
    }

    /// Whether this plan or an earlier one noted that revocation. One with no number may be any of its node's.
    pub fn has_carried_out(&self, node: NodeId, number: Option<u32>) -> bool {
        self.past.revocations.range((node, number)..=(node, number.or(Some(u32::MAX)))).next().is_some()
    }

    /// How often the holder of a node's key or an operator's has been shut out. They keep the gossip key.
    pub fn lost_keys(&self) -> usize {
        let is_unnoted = |&node: &NodeId| self.region.node(node).revoked && !self.has_carried_out(node, None);
        let noted = self.past.revocations.iter().map(|&(node, _)| node);
        let nodes = noted.chain(self.region.node_ids().filter(is_unnoted));
        self.succession.handovers.len() + nodes.filter(|&node| !self.region.is_guest(node)).count()
    }

    /// How often a treaty with that county has ended. Release 0.5 kept no count.
    pub fn endings_with(&self, founder: &[u8; 32]) -> usize {
        (0..).take_while(|&count| self.past.retired.contains(&ending(founder, count))).count()
    }

    /// There has been a treaty with that county. It counts as no ending, which that county would take for a new one.
    pub fn note_past_treaty(&mut self, founder: &[u8; 32]) {
        if self.region.counties().iter().all(|county| county.founder != *founder) {
            self.past.retired.insert(print_of(founder, "past treaty"));
        }
    }

    fn beginnings(&self) -> BTreeSet<Print> {
        let founders = self.region.counties().iter().map(|county| &county.founder);
        founders.map(|founder| beginning(founder, self.endings_with(founder))).collect()
    }

    fn dropped(&self) -> impl Iterator<Item = Print> {
        let beginnings = self.beginnings();
        self.past
            .retired
            .iter()
            .copied()
            .filter(move |it| !it.starts_with(&HEARD) && !beginnings.contains(it))
    }

    /// Whether any earlier plan trusted a key that this one doesn't.
    pub fn has_dropped_keys(&self) -> bool {
        self.dropped().next().is_some() || self.succession.operator() != self.succession.founder()
    }

    /// Whether this plan, and so each later one, refuses the holder's key.
    pub fn voids(&self, holder: &Holder) -> bool {
        self.past.retired.contains(&holder.print())
    }

    /// The keys that this plan trusts, and `other` doesn't.
    pub fn trusted_beyond<'a>(&'a self, other: &Self) -> impl Iterator<Item = Holder<'a>> + use<'a> {
        let theirs = other.trusted_prints();
        self.trusted().filter(move |holder| !theirs.contains(&holder.print()))
    }

    /// Call before signing, with each plan that this one may replace, or with none.
    pub fn follow<'a>(&mut self, earlier: impl IntoIterator<Item = &'a Self>) {
        self.past.since.get_or_insert(0);
        for earlier in earlier {
            self.follow_desks_of(earlier);
            let absent = earlier.trusted_beyond(self).filter(|holder| !self.voids(holder));
            let mut absences = Vec::from_iter(absent.map(|holder| earlier.past.next_absence(&holder)));
            let founders =
                |plan: &Self| BTreeSet::from_iter(plan.region.counties().iter().map(|it| it.founder));
            let ended = &founders(earlier) - &founders(self);
            absences.extend(ended.iter().map(|founder| ending(founder, earlier.endings_with(founder))));
            let past = &mut self.past;
            past.since = past.since.max(earlier.past.since.or(Some(earlier.serial)));
            past.retired.extend(earlier.past.retired.iter().chain(&absences));
            let added = earlier.additions().next().map_or(earlier.past.last_added, |_| earlier.serial);
            past.last_added = past.last_added.max(added);
            past.revocations.extend(&earlier.past.revocations);
            past.renumbered_at = past.renumbered_at.max(earlier.past.renumbered_at);
        }
        self.past.retired.extend(self.beginnings());
    }

    /// `copied` has come from the network into the folder that signed `own`. Plans between the two may have kept no
    /// list, so a desk or an alerter that only `own` has is taken to have been dropped by one of those, unless its absence is noted.
    pub fn follow_gap(&mut self, own: &Self, copied: &Self) {
        let accounted_from = |plan: &Self| plan.past.since.unwrap_or(plan.serial);
        if accounted_from(own) < accounted_from(copied) {
            let kept = copied.trusted_prints();
            let is_noted = |holder: &Holder| copied.past.retired.contains(&own.past.next_absence(holder));
            let staff = own
                .trusted()
                .filter(|it| matches!(it.role, Role::Desk | Role::Alerter) && !is_noted(it))
                .map(|it| it.print());
            self.past.retired.extend(staff.filter(|print| !kept.contains(print)));
        }
    }

    /// Has this plan taken whatever earlier ones have revoked, as a thief may have signed those. Its serial must be set.
    pub fn overrule(&mut self) {
        self.past.since = Some(self.serial);
    }

    /// Its serial must be set.
    pub fn mark_renumbered(&mut self) {
        self.past.renumbered_at = self.serial;
    }

    /// The holder of an older plan than this may mistake who is who on a channel.
    pub fn renumbered_at(&self) -> u64 {
        self.past.renumbered_at
    }

    pub fn has_retired(&self, key: &PublicKey) -> bool {
        self.past.retired.contains(&Role::Node.print(&key.0))
    }

    /// Whether an earlier plan listed this dispatcher, and a later one took them off.
    pub fn has_retired_desk(&self, key: &[u8; 32]) -> bool {
        [Role::Desk.print(key), Role::Desk.absence(key, 0)]
            .iter()
            .any(|print| self.past.retired.contains(print))
    }

    /// Fails if this plan trusts a key that `other`, which may be itself, has retired.
    pub fn respects(&self, other: &Self) -> Result<(), PlanError> {
        let found = self.trusted().find(|holder| other.past.retired.contains(&holder.print()));
        found.map_or(Ok(()), |holder| Err(PlanError::Retired(holder.to_string())))
    }

    /// False where this plan overrules `current`, or has no account of its time.
    pub(crate) fn accounts_for(&self, current: &Self) -> bool {
        self.past.since.is_some_and(|since| since <= current.serial)
    }

    pub(crate) fn remembers(&self, current: &Self) -> Result<(), PlanError> {
        if self.past.since > Some(current.serial) {
            return Ok(());
        }
        self.respects(current)?;
        let is_complete = match (self.past.since, current.past.since) {
            (None, ours) => ours.is_none(),
            // With no account to go by, only a plan that was signed from this very one is safe.
            (Some(since), None) if since < current.serial => false,
            // It has missed a plan for which no list accounts: one of an earlier format, or one that overruled.
            (Some(since), Some(ours)) if since < ours => false,
            _ => {
                let is_noted = |holder: Holder| {
                    self.voids(&holder) || self.past.retired.contains(&current.past.next_absence(&holder))
                };
                self.past.retired.is_superset(&current.past.retired)
                    && current.trusted_beyond(self).all(is_noted)
                    && !self.reuses_call_key_of(current)
            }
        };
        is_complete.then_some(()).ok_or(PlanError::Behind)
    }

    pub fn trusted(&self) -> impl Iterator<Item = Holder<'_>> {
        let region = &self.region;
        let nodes = region.nodes.iter().zip(&self.keys);
        let nodes = nodes.filter_map(|(node, key)| Some((Role::Node, &node.name, &key.as_ref()?.0)));
        let desks = region.desks.iter().map(|desk| (Role::Desk, &desk.name, &desk.key));
        let alerters = region.alerters.iter().map(|alerter| (Role::Alerter, &alerter.name, &alerter.key));
        let guests = region
            .guests()
            .iter()
            .filter_map(|it| Some((Role::Guest, &region.node(it.node).name, &self.peer_key(it.node)?.0)));
        nodes.chain(desks).chain(alerters).chain(guests).map(|(role, name, key)| Holder { role, name, key })
    }

    fn trusted_prints(&self) -> BTreeSet<Print> {
        self.trusted().map(|holder| holder.print()).collect()
    }
}
