//! The plans that a timeline publishes, and the nodes that should have the last of them.

use harbor_region::NodeId;
use harbor_scenario::{Action, ResidentId, Scenario, Summary};
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(crate) struct Plans {
    /// Who published each. A run starts on serial 0, so a county's count is also its last serial.
    publishers: Vec<ResidentId>,
    revoked: FxHashSet<NodeId>,
    off: FxHashSet<NodeId>,
}

impl Plans {
    pub fn observe(&mut self, action: &Action) {
        match action {
            Action::Publish { from, revoke } => {
                self.publishers.push(*from);
                self.revoked.extend(revoke);
            }
            Action::Kill(nodes) => self.off.extend(nodes),
            Action::Start { nodes, .. } => self.off.retain(|node| !nodes.contains(node)),
            _ => {}
        }
    }

    pub fn is_empty(&self) -> bool {
        self.publishers.is_empty()
    }

    /// How many nodes that are on and not revoked lack the last plan at the end. `None` if none was published.
    pub fn nodes_behind(&self, scenario: &Scenario, summary: &Summary) -> Option<f64> {
        let region = &scenario.region;
        let expected =
            region.node_ids().filter(|node| !self.revoked.contains(node) && !self.off.contains(node));
        let serial = |node| summary.nodes.get(&region.node(node).name).and_then(|it| it.plan_serial);
        let last = |node| {
            self.publishers.iter().filter(|&&who| scenario.is_one_county(scenario.home(who), node)).count()
        };
        (!self.publishers.is_empty())
            .then(|| expected.filter(|&node| serial(node).unwrap_or(0) < last(node) as u64).count() as f64)
    }
}
