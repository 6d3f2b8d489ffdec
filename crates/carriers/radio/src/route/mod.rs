//! Which neighbour takes a bundle next.
//!
//! Routes are the shortest in airtime over the plan, so all nodes agree on which way is forward
//! without a word. What a node has heard only chooses among them, by backlog and by each twin's
//! room, and steers round modems that have stopped answering. A bundle that such beliefs have led
//! astray goes by the `chart`.

pub mod backlogs;
mod chart;
pub mod neighbours;
pub mod outages;
mod search;

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::{NodeId, Plan};

use self::backlogs::Backlogs;
pub use self::chart::Leg;
use self::neighbours::Neighbours;
use self::outages::Outages;
pub use self::search::{Scope, Step};
use crate::atlas::Atlas;
use crate::queue::Flow;
use crate::wire::frame::Room;
use crate::wire::status::Port;

/// Backlogs change slowly, and a search is worth saving.
const REPRICE_EVERY: Duration = Duration::from_secs(60);

pub struct Routes {
    pub plan: Arc<Plan>,
    pub atlas: Arc<Atlas>,
    pub me: NodeId,
    pub neighbours: Neighbours,
    pub outages: Outages,
    pub backlogs: Backlogs,
    /// By node: whether an IP path reaches it now.
    reach: Vec<bool>,
    has_ip_path: bool,
    is_wide: bool,
    /// How much more this node's own modems could take.
    room: Room,
    /// By modem: whether it has spent most of its duty.
    is_drained: Vec<bool>,
    /// By scope, and then ordinary before urgent.
    trees: [[Option<Vec<Option<Step>>>; 2]; 4],
    memo: chart::Memo,
    priced_at: Instant,
    changed: bool,
}

impl Routes {
    pub fn new(now: Instant, plan: Arc<Plan>, atlas: Arc<Atlas>, me: NodeId) -> Self {
        let modems = atlas.modems(me);
        Self {
            neighbours: Neighbours::new(modems.iter().map(|&(channel, _)| atlas.layout(channel).roles.len())),
            outages: Outages::new(modems.len()),
            backlogs: Backlogs::new(modems.len()),
            reach: plan.region.node_ids().map(|node| node == me).collect(),
            has_ip_path: false,
            is_wide: false,
            room: Room::Open,
            is_drained: vec![false; modems.len()],
            trees: Default::default(),
            memo: Default::default(),
            priced_at: now,
            changed: false,
            plan,
            atlas,
            me,
        }
    }

    pub fn reaches(&self, node: NodeId) -> bool {
        self.reach.get(node.index()).is_some_and(|&reached| reached)
    }

    /// Whether an IP path reaches any other node now.
    pub fn has_ip_path(&self) -> bool {
        self.has_ip_path
    }

    pub fn is_wide(&self) -> bool {
        self.is_wide
    }

    pub fn set_reach(&mut self, reachable: &[bool]) {
        let (plan, me) = (&self.plan, self.me);
        let reaches = |node: NodeId| node == me || reachable.get(node.index()) == Some(&true);
        let reach: Vec<_> = plan.region.node_ids().map(reaches).collect();
        if reach != self.reach {
            // A ferry at the quay is no sign that the fiber is back.
            let is_abroad = |&node: &NodeId| reaches(node) && plan.island_of(node) != plan.island_of(me);
            self.is_wide = self.atlas.grid(me).1.iter().any(is_abroad);
            self.has_ip_path = reach.iter().filter(|&&reached| reached).count() > 1;
            self.reach = reach;
            self.forget();
        }
    }

    pub fn set_room(&mut self, room: Room) {
        if std::mem::replace(&mut self.room, room) != room {
            self.trees[Scope::Reach as usize] = Default::default();
        }
    }

    pub fn set_drained(&mut self, modem: usize, is_drained: bool) {
        if std::mem::replace(&mut self.is_drained[modem], is_drained) != is_drained {
            self.forget_ordinary();
        }
    }

    /// Lets old beliefs lapse, and brings prices up to date now and then.
    pub fn review(&mut self, now: Instant) {
        self.neighbours.expire(now);
        self.outages.expire(now);
        if now - self.priced_at >= REPRICE_EVERY {
            self.priced_at = now;
            if self.backlogs.expire_and_take_changed(now) {
                self.forget_ordinary();
            }
        }
    }

    /// Whether any route may differ from when this was last asked.
    pub fn take_changed(&mut self) -> bool {
        self.absorb();
        std::mem::take(&mut self.changed)
    }

    /// Whether this node sends a bundle overland for good. A gateway does, as it has tried the fiber.
    pub fn marks_overland(&self, overland: bool) -> bool {
        overland || self.atlas.is_wired(self.me)
    }

    /// Where the search for a bundle that leaves by this node's own modems may look.
    pub fn scope(&self, overland: bool) -> Scope {
        let is_hopeless = self.marks_overland(overland) || self.neighbours.knows_only_cut_islands();
        if is_hopeless { Scope::Overland } else { Scope::Seeking }
    }

    /// `None` if the plan has no way there.
    pub fn step(&mut self, scope: Scope, is_urgent: bool, target: NodeId) -> Option<Step> {
        self.absorb();
        if self.trees[scope as usize][usize::from(is_urgent)].is_none() {
            self.trees[scope as usize][usize::from(is_urgent)] = Some(search::tree(self, scope, is_urgent));
        }
        *self.trees[scope as usize][usize::from(is_urgent)].as_ref()?.get(target.index())?
    }

    /// The first hop from one of this node's own modems.
    pub fn step_of(&mut self, flow: Flow) -> Option<Step> {
        let scope = if flow.is_direct { Scope::Neighbours } else { self.scope(flow.overland) };
        self.step(scope, flow.track.is_urgent(), flow.target)
    }

    /// The neighbour's modem that a step from this node goes to.
    pub fn next_port(&self, step: Step) -> Port {
        let (channel, _) = self.atlas.modems(self.me)[usize::from(step.exit.modem)];
        self.atlas.port(&self.plan, channel, step.to)
    }

    /// Forgets the routes that news has outdated.
    fn absorb(&mut self) {
        if self.neighbours.take_changed() | self.outages.take_changed() {
            self.forget();
        }
        if self.neighbours.take_changed_for_ordinary() {
            self.forget_ordinary();
        }
    }

    fn forget_ordinary(&mut self) {
        self.trees.iter_mut().for_each(|[ordinary, _]| *ordinary = None);
        self.memo = Default::default();
        self.changed = true;
    }

    fn forget(&mut self) {
        self.trees = Default::default();
        self.memo = Default::default();
        self.changed = true;
    }
}
