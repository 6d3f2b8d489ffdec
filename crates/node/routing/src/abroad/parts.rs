//! The parts of this county that no route reaches, and that a neighbour may.

use harbor_bundle::Instant;
use harbor_bundle::app::Outlook;
use harbor_region::{Bond, NodeId};

use super::chart::Chart;
use crate::Router;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Reached,
    /// No border leads there either.
    Enclosed,
    /// Radios or lasting links should lead there, so it is likely to be what has failed.
    Silent,
    Beyond,
}

/// By district, as of one of the router's epochs.
pub(crate) struct Parts(u64, Vec<Part>);

fn parts(chart: &Chart, reached: impl Iterator<Item = NodeId>) -> Vec<Part> {
    let own = chart.own_districts();
    let mut parts = vec![Part::Enclosed; own];
    reached.filter_map(|node| chart.district_of(node)).for_each(|district| parts[district] = Part::Reached);
    let mut open = Vec::from_iter((0..own).filter(|&it| chart.ties(it).iter().any(|&(to, _)| to >= own)));
    while let Some(district) = open.pop() {
        if parts[district] == Part::Enclosed {
            let ties = || chart.ties(district).iter().filter(|&&(to, _)| to < own);
            let is_silent = ties().any(|&(to, by)| by != Bond::Fiber && parts[to] == Part::Reached);
            parts[district] = if is_silent { Part::Silent } else { Part::Beyond };
            open.extend(ties().map(|&(to, _)| to));
        }
    }
    parts
}

impl Router {
    /// If the whole district of one of this county's nodes is cut off, the full name of a node that a neighbour may reach
    /// in its place: that one, or an heir of the home.
    pub fn way_round(&mut self, now: Instant, target: NodeId, home: NodeId) -> Option<NodeId> {
        matches!(self.part(now, target)?, Part::Silent | Part::Beyond).then_some(())?;
        let graph = self.graph().clone();
        let mut nodes = [target].into_iter().chain(graph.plan.heirs(home).iter().copied());
        let node = nodes.find(|&node| self.part(now, node) == Some(Part::Beyond)).unwrap_or(target);
        Some(node.in_county(graph.chart.as_ref()?.code)).filter(|&node| self.has_route(now, node))
    }

    /// The full name of such a node itself, unless it has probably failed and looking for it would take the air.
    pub fn name_in_other_part(&mut self, now: Instant, node: NodeId) -> Option<NodeId> {
        let name = node.in_county(self.graph().chart.as_ref()?.code);
        if self.has_route(now, node) {
            return None;
        }
        match self.part(now, node)? {
            Part::Beyond => self.has_route(now, name),
            Part::Silent => self.outlook(now, name) == Outlook::Fast,
            Part::Reached | Part::Enclosed => false,
        }
        .then_some(name)
    }

    fn part(&mut self, now: Instant, node: NodeId) -> Option<Part> {
        let graph = self.graph().clone();
        let chart = graph.chart.as_ref().filter(|_| graph.plan.key(node).is_some())?;
        self.absorb(now);
        if self.parts.as_ref().is_none_or(|Parts(epoch, _)| *epoch != self.epoch()) {
            let own = graph.plan.region.node_ids().filter(|&node| !graph.is_guest(node));
            let parts = parts(chart, own.filter(|&node| self.has_route(now, node)));
            self.parts = Some(Parts(self.epoch(), parts));
        }
        self.parts.as_ref()?.1.get(chart.district_of(node)?).copied()
    }
}
