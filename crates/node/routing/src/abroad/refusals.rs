//! Guests that take no ordinary mail, as when their disks fail.
//!
//! A guest can't say so itself. So the node that is refused says it of the guest's port, and that holds for a term.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_region::NodeId;

use crate::links::State;
use crate::topology::Topology;
use crate::{Hop, Router};

/// A guest that takes nothing for this long is not just short of room for one mailbox.
const PATIENCE: Duration = Duration::from_secs(15);
pub(crate) const TERM: Duration = Duration::from_secs(900);

/// Since when each hop to a guest has only been refused.
#[derive(Default)]
pub(crate) struct Refusals(BTreeMap<Hop, Instant>);

pub(super) fn is_refusing(now: Instant, Topology { graph, links, .. }: &Topology, guest: NodeId) -> bool {
    let mut facts = graph.ports_of(guest).iter().filter_map(|&port| links.get(Hop { from: port, to: port }));
    links.has_ailing() && facts.any(|fact| fact.state == State::Ailing && fact.age(now) < TERM)
}

impl Router {
    /// The handover of a text or a receipt has ended. By radio, a node whose disk fails may just never answer.
    pub fn handle_answer(&mut self, now: Instant, hop: Hop, is_taken: bool) {
        let (Self { topology, refusals, .. }, port) = (self, Hop { from: hop.to, ..hop });
        if !topology.graph.crosses_border(hop) || topology.links.state(hop).is_some_and(|it| !it.is_up()) {
            return;
        }
        let state = if is_taken {
            refusals.0.remove(&hop);
            (topology.links.state(port) == Some(State::Ailing)).then_some(State::Up)
        } else {
            (now - *refusals.0.entry(hop).or_insert(now) >= PATIENCE).then_some(State::Ailing)
        };
        if let Some(state) = state.filter(|_| !is_refusing(now, topology, topology.graph.port(hop.to).node)) {
            topology.say(now, port, state);
        }
    }
}
