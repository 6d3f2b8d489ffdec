//! Whether an emergency can't leave this node, and why.

use std::time::Duration;

use harbor_bundle::{Lane, Standing};
use harbor_region::NodeId;
use harbor_routing::{Hindrance, Journey};
use harbor_store::{Disk, Key};
use serde::{Deserialize, Serialize};

use super::Transit;
use crate::context::Context;
use crate::custody::{Entry, Place, Role, Stage};

/// Nearly all emergencies cross the whole region in less, on any modem.
const LATE: Duration = Duration::from_secs(30);

/// The oldest of the emergencies that are late and have yet to leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stuck {
    pub count: u64,
    pub age_s: u64,
    /// The name of the node that it is bound for.
    pub target: String,
    /// In an operator's words, to follow "because".
    pub reason: String,
    pub hindrance: Hindrance,
}

impl Stuck {
    /// The words that follow "because", for a [`Hindrance`]'s number.
    pub fn explain(number: u8) -> &'static str {
        let words = [
            "no link or radio leads there",
            "its neighbour refuses it, and may be full or have an older plan",
            "a modem has used up its duty",
            "a link is closed until its next window",
            "its neighbour has not answered",
        ];
        words.get(usize::from(number).wrapping_sub(1)).unwrap_or(&"of what its status says")
    }
}

impl Transit {
    pub fn stuck<D: Disk>(&self, cx: &mut Context<D>) -> Option<Stuck> {
        let (index, second) = (&cx.custody.index, cx.custody.clock.second(cx.now));
        if index.census().leaving[Lane::Emergency as usize] + index.census().waiting_emergencies == 0 {
            return None;
        }
        // A node that is cut off becomes the heir of every home beyond the cut, and keeps their mail as its own.
        let me = cx.me;
        let is_inherited = |entry: &Entry| {
            matches!(entry.place, Place::Mailbox | Place::Visiting(_))
                && entry.course.stage == Stage::Open
                && entry.to.home != me
                && entry.standing() != Standing::Repair
        };
        let is_late = |entry: &Entry| {
            let is_waiting =
                matches!(entry.place, Place::Parked(_) | Place::Leaving(_)) || is_inherited(entry);
            entry.lane == Lane::Emergency
                && entry.role != Role::Note
                && is_waiting
                && entry.age(second) >= LATE
        };
        let (late, mut count) =
            ((0..index.end() as u32).filter_map(|key| index.get(Key(key))).filter(is_late), 0);
        let oldest = late.inspect(|_| count += 1).max_by_key(|entry| entry.age(second))?;
        let target = if is_inherited(&oldest) { oldest.to.home } else { oldest.course.target };
        let journey = Journey { target, lane: Lane::Emergency, sealed_bytes: 0 };
        let hop = cx.routes.route(cx.now, journey).map(|step| step.hop);
        let hindrance = match hop {
            None => Hindrance::NoWay,
            Some(_) if self.refusals.is_refused(&oldest) => Hindrance::Refusal,
            Some(hop) => cx.routes.hindrance(hop),
        };
        let (graph, nodes) = (cx.routes.graph(), &cx.routes.graph().plan().region.nodes);
        let name = |node: NodeId| nodes.get(node.index()).map_or("an unknown node", |node| &node.name);
        let way = hop
            .map(|hop| format!(" ({} on {})", name(graph.contact(hop).peer), graph.segment(hop.from).name));
        let reason = [Stuck::explain(hindrance as u8), &way.unwrap_or_default()].concat();
        Some(Stuck {
            count,
            age_s: oldest.age(second).as_secs(),
            target: name(target).into(),
            reason,
            hindrance,
        })
    }
}
