//! Where each name belongs, and whether the node there can still be taken to have what was placed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::app::Outlook;
use harbor_region::{NodeId, NodeKind, Plan};

use super::Surroundings;
use super::letters::is_idle;
use super::table::Held;
use crate::{Body, Name};

/// A node can't tell that its disk has gone back in time. So all is placed again this often, by IP and by radio.
const RENEW_BY_IP: Duration = Duration::from_secs(3600);
const RENEW_BY_AIR: Duration = Duration::from_secs(72 * 3600);
/// A node that has been down usually has its disk. By radio its rows go again only on idle air, once the news has
/// settled, and not for each time that it has.
const SETTLING: Duration = Duration::from_secs(300);
const REST_BY_AIR: Duration = Duration::from_secs(12 * 3600);

/// Only the gateways nearest the middle of a region are shelves, so that no look-up crosses all of it twice.
const GATEWAYS_A_SHELF: usize = 4;
const FEWEST_SHELVES: usize = 10;

pub struct Keepers {
    pub me: NodeId,
    shelves: Vec<NodeId>,
    /// For each shelf in use: its keeper, and the next after this node.
    chosen: BTreeMap<NodeId, [Option<NodeId>; 2]>,
    trust: BTreeMap<NodeId, Trust>,
}

struct Trust {
    loss: Option<i64>,
    suspected_at: Option<Duration>,
    /// What was placed there before this is placed again.
    since: Duration,
    rests_until: Duration,
}

impl Keepers {
    pub fn new(me: NodeId) -> Self {
        Self { me, shelves: Vec::new(), chosen: BTreeMap::new(), trust: BTreeMap::new() }
    }

    /// Where this node has to place the row. If it is the keeper itself, what its own apps wrote needs a second disk.
    pub fn target(&mut self, around: &mut impl Surroundings, held: &Held) -> Option<NodeId> {
        if !held.is_kept() {
            return None;
        }
        let (me, shelf) = (self.me, self.shelf(around.plan(), held.row.name)?);
        match *self.chosen.entry(shelf).or_insert_with(|| choose(around, me, shelf)) {
            [keeper, second] if keeper == Some(me) => {
                second.filter(|_| held.is_own && !matches!(held.row.body, Body::Ask(_)))
            }
            [keeper, _] => keeper,
        }
    }

    pub fn has(&mut self, around: &impl Surroundings, node: NodeId, held: &Held) -> bool {
        let (loss, since) = (around.last_loss(node), Duration::ZERO);
        let trust =
            self.trust.entry(node).or_insert(Trust { loss, suspected_at: None, since, rests_until: since });
        held.placed.is_some_and(|(at, second)| at == node && second >= trust.since.as_secs())
    }

    /// True if any row may have to be placed again.
    pub fn review(&mut self, around: &mut impl Surroundings) -> bool {
        let mut has_changed = false;
        for (&shelf, chosen) in &mut self.chosen {
            let now_chosen = choose(around, self.me, shelf);
            has_changed |= std::mem::replace(chosen, now_chosen) != now_chosen;
        }
        for (&node, trust) in &mut self.trust {
            has_changed |= trust.review(around, node);
        }
        has_changed
    }

    /// The gateway that scores highest for the name, so that a new or a revoked one moves only its own share.
    fn shelf(&mut self, plan: &Plan, name: Name) -> Option<NodeId> {
        if self.shelves.is_empty() {
            self.shelves = shelves(plan);
        }
        self.shelves.iter().copied().max_by_key(|&node| score(name, node))
    }
}

impl Trust {
    fn review(&mut self, around: &mut impl Surroundings, node: NodeId) -> bool {
        let (now, loss, outlook) = (around.now(), around.last_loss(node), around.outlook(node));
        if std::mem::replace(&mut self.loss, loss) != loss {
            self.suspected_at.get_or_insert(now);
        }
        let is_fast = outlook == Outlook::Fast;
        let is_due =
            |at: &mut Duration| is_fast || is_idle(outlook) && now >= self.rests_until.max(*at + SETTLING);
        let since = if self.suspected_at.take_if(is_due).is_some() {
            self.rests_until = if is_fast { self.rests_until } else { now + REST_BY_AIR };
            now
        } else {
            let period_s = if is_fast { RENEW_BY_IP } else { RENEW_BY_AIR }.as_secs();
            Duration::from_secs(now.as_secs() / period_s * period_s).max(self.since)
        };
        std::mem::replace(&mut self.since, since) != since
    }
}

fn choose(around: &mut impl Surroundings, me: NodeId, shelf: NodeId) -> [Option<NodeId>; 2] {
    [around.first_heir(shelf, None), around.first_heir(shelf, Some(me))]
}

/// A gateway that only a window reaches would keep its names' askers waiting for hours.
fn shelves(plan: &Plan) -> Vec<NodeId> {
    let region = &plan.region;
    let linked = region.links.iter().filter(|link| region.is_steady(link)).flat_map(|link| [link.a, link.b]);
    let joined: BTreeSet<_> =
        linked.chain(region.channels.iter().flat_map(|it| it.members.iter().copied())).collect();
    let fitness = |node: NodeId| {
        (plan.key(node).is_some(), region.node(node).kind == NodeKind::Gateway, joined.contains(&node))
    };
    let best = region.node_ids().map(fitness).max();
    let mut fit = Vec::from_iter(region.node_ids().filter(|&node| Some(fitness(node)) == best));
    // Whole metres, so that every kind of machine agrees.
    let metres =
        |node: NodeId| [region.node(node).x_km, region.node(node).y_km].map(|km| (km * 1000.0) as i128);
    let (count, [east, north]) =
        (fit.len(), [0, 1].map(|axis| fit.iter().map(|&it| metres(it)[axis]).sum::<i128>()));
    fit.sort_by_key(|&node| {
        let [x, y] = metres(node).map(|it| it * count as i128);
        (x - east).pow(2) + (y - north).pow(2)
    });
    fit.truncate(FEWEST_SHELVES.max(count / GATEWAYS_A_SHELF));
    fit
}

/// The name is a hash already, so SplitMix64's finisher is enough.
fn score(name: Name, node: NodeId) -> u64 {
    let mixed =
        u64::from_le_bytes(name.0).wrapping_add(0x9E37_79B9_7F4A_7C15_u64.wrapping_mul(node.number().into()));
    let mixed = (mixed ^ mixed >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    mixed ^ mixed >> 31
}
