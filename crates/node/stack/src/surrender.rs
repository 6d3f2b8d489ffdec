//! A node that has been revoked gives a copy of its mail to the neighbours that refuse it, by their outlets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_carrier::{Carrier, Contact, Event, Ticket, Verdict};
use harbor_node::Node;
use harbor_region::{NodeId, Region};
use harbor_store::Disk;
use harbor_stream::Streams;

use crate::STREAMS;

/// A neighbour that has only missed the plan which reinstates this node has been brought it by then.
const FIRST_WAIT: Duration = Duration::from_secs(30);
/// Between rounds of what no neighbour has taken. The second is the longest, while all of that is refused.
const PAUSES: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(1800)];
/// Less than the store adds to any bundle.
const BUNDLE_BYTES: u64 = 24;

#[derive(Default)]
pub struct Surrender {
    /// What a neighbour has on its disk, of the mail that is still here.
    given: BTreeSet<Ticket>,
    /// The outlet of this round, and what it has yet to be offered.
    round: Option<(Contact, Vec<Ticket>)>,
    rounds: usize,
    /// Rounds in a row in which mail was offered and none was taken.
    failures: u32,
    last_round: Instant,
    /// What each revoked neighbour has left here since the start.
    taken_bytes: BTreeMap<NodeId, u64>,
}

impl Surrender {
    /// Call it before the node's own turn. The links' tick wakes the node often enough.
    pub fn drive<D: Disk>(
        &mut self,
        now: Instant,
        region: &Region,
        streams: &mut Streams,
        node: &mut Node<D>,
    ) {
        while let Some(event) = streams.poll_outlet() {
            match event {
                Event::Arrived { arrival, from, bundle } => {
                    // An honest node holds no more than its store.
                    let taken = self.taken_bytes.entry(from.peer).or_default();
                    let total = *taken + bundle.envelope.sealed.len() as u64 + BUNDLE_BYTES;
                    let most = region.nodes.get(from.peer.index()).map_or(0, |it| it.storage_bytes);
                    if total <= most && node.handle_surrendered(now, (STREAMS, arrival), bundle) {
                        *taken = total;
                    } else {
                        streams.settle(now, arrival, Verdict::Full);
                    }
                }
                Event::Handed(ticket) => (_, self.failures) = (self.given.insert(ticket), 0),
                _ => {}
            }
        }
        let outlets = Vec::from_iter(streams.outlets().filter(|it| now - it.1 >= FIRST_WAIT).map(|it| it.0));
        self.round.take_if(|(outlet, left)| left.is_empty() || !outlets.contains(outlet));
        let pause = (PAUSES[0] * (1 << self.failures.min(8))).min(PAUSES[1]);
        if self.round.is_none() && !outlets.is_empty() && now - self.last_round >= pause {
            let (given, left): (Vec<_>, Vec<_>) =
                node.mail_to_surrender().into_iter().partition(|it| self.given.contains(it));
            self.given = given.into_iter().collect();
            self.failures = if left.is_empty() { 0 } else { self.failures.saturating_add(1) };
            self.round = Some((outlets[self.rounds % outlets.len()], left));
            self.rounds += 1;
        }
        if let Some((outlet, left)) = &mut self.round {
            self.last_round = now;
            while let Some(ticket) = left.pop_if(|_| streams.has_outlet_room(*outlet)) {
                let bundle = (!self.given.contains(&ticket)).then(|| node.copy_to_surrender(now, ticket));
                bundle.flatten().into_iter().for_each(|it| streams.surrender(now, *outlet, ticket, it));
            }
        }
    }
}
