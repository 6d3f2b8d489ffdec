//! The parts of this county that no route reaches, and that a neighbour may.

use harbor_bundle::Instant;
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
        let graph = self.graph().clone();
        let chart = graph.chart.as_ref().filter(|_| graph.plan.key(target).is_some())?;
        self.absorb(now);
        if self.parts.as_ref().is_none_or(|Parts(epoch, _)| *epoch != self.epoch()) {
            let own = graph.plan.region.node_ids().filter(|&node| !graph.is_guest(node));
            let parts = parts(chart, own.filter(|&node| self.has_route(now, node)));
            self.parts = Some(Parts(self.epoch(), parts));
        }
        let Parts(_, parts) = self.parts.as_ref()?;
        let part = |node| chart.district_of(node).and_then(|district| parts.get(district).copied());
        matches!(part(target)?, Part::Silent | Part::Beyond).then_some(())?;
        let mut nodes = [target].into_iter().chain(graph.plan.heirs(home).iter().copied());
        let node =
            nodes.find(|&node| part(node) == Some(Part::Beyond)).unwrap_or(target).in_county(chart.code);
        self.has_route(now, node).then_some(node)
    }
}
