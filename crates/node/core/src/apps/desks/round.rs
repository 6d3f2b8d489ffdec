//! Shown calls in a county that is cut in two. They go round through a neighbour as they would on a stick: whole, and unanswered.
//!
//! Nothing tells a gateway in the other part from one that has died, so this changes no view of who is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_calls::{Digest, Name};
use harbor_region::NodeId;
use harbor_routing::BorderState;

use super::Desks;
use super::carried::carried;
use crate::border::may_be_in_other_part;
use crate::context::Context;

/// A call that has not changed goes again after each of these.
pub const REPEATS: [Duration; 4] = [
    Duration::from_secs(300),
    Duration::from_secs(1200),
    Duration::from_secs(4800),
    Duration::from_secs(19_200),
];

/// What has last gone to each gateway, how often, and when it goes again.
#[derive(Default)]
pub struct Round(BTreeMap<(Name, NodeId), (Digest, usize, Option<Instant>)>);

impl Desks {
    /// Returns when to look again.
    pub(super) fn send_round<D>(&mut self, cx: &mut Context<D>) -> Option<Instant> {
        let mut last = std::mem::take(&mut self.round.0);
        let gateways = self.peers.out_of_reach().chain(self.places.iter().map(|stop| stop.gateway));
        let beyond = BTreeSet::from_iter(gateways.filter(|&node| may_be_in_other_part(cx, node)));
        // A gateway that has only died would be sent whole calls for hours, which no radio can spare.
        if beyond.is_empty() || cx.routes.borders().values().all(|&it| it != BorderState::Ip) {
            return None;
        }
        self.open_to_far_desks(cx, |node| beyond.contains(&node), false);
        for (name, entry) in self.table.iter() {
            for &peer in beyond.iter().filter(|&&peer| entry.replica.is_needed_by(peer)) {
                let known = last.remove(&(name, peer)).filter(|&(digest, ..)| digest == entry.digest);
                let (_, mut times, mut due) = known.unwrap_or((entry.digest, 0, Some(cx.now)));
                if due.is_some_and(|due| due <= cx.now) {
                    let note = carried(cx, name, entry);
                    cx.changes
                        .notes_round
                        .extend(note.map(|note| (peer, super::peers::encode(cx.me, &note))));
                    (times, due) = (times + 1, REPEATS.get(times).map(|&gap| cx.now + gap));
                }
                self.round.0.insert((name, peer), (entry.digest, times, due));
            }
        }
        self.round.0.values().filter_map(|&(.., due)| due).min()
    }
}
