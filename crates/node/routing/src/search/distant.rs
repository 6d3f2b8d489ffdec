//! A distant channel on which all hear all is passed as a whole.
//!
//! Which twin takes a bundle there is for the nodes near it to say. So the search goes on only from the best of each
//! set, and the other members get no label of their own.

use super::{Label, Search, View};
use crate::graph::{Hop, PortId};

/// A channel is distant after this many metered hops.
pub(super) const NEAR_HOPS: u8 = 2;
/// No twin is looked for that would save less than this, in idle hops.
const SLIGHT_PRICE: f64 = 0.05;

impl Search<'_> {
    /// Reaches every member that no fact names.
    pub(super) fn pass(&mut self, from: PortId, label: Label) {
        let View { graph, topology, .. } = *self.view;
        self.channel(from).entry = Some(Label { last: Hop { from, to: from }, ..label });
        for &twins in &graph.layout(from).onward {
            let mut least = f64::MAX;
            for &to in graph.twins[twins].iter().filter(|&&to| to != from && !topology.links.is_named(to)) {
                let surcharge = self.onward_surcharge(to);
                if surcharge.is_none_or(|it| it + SLIGHT_PRICE < least) {
                    self.relax(Hop { from, to }, label, false);
                    least = surcharge.unwrap_or(least);
                }
                if least <= SLIGHT_PRICE {
                    break;
                }
            }
        }
    }

    /// What the other modems of a port's node add to their prices. `None` unless it leads wherever its twins do.
    fn onward_surcharge(&self, port: PortId) -> Option<f64> {
        let View { graph, topology, .. } = *self.view;
        let node = graph.port(port).node;
        if graph.largest_to_relay(node) < self.class.fits || topology.is_ailing(node) {
            return None;
        }
        let is_plain = |it| {
            graph.leads_to_lone_node(Hop { from: it, to: it })
                && graph.port(it).reaches_all
                && !topology.links.is_named(it)
        };
        let others = graph.ports_of(node).iter().filter(|&&other| other != port);
        others.map(|&other| is_plain(other).then(|| self.surcharge(other))).sum()
    }
}
