//! Lets a part sleep through the turns that are none of its business.
//!
//! A part is woken by its own input, by its deadline, or by a change of the [`Scene`]. Chores that set no deadline, such as the
//! scrub, get their turn once in [`LONGEST`] if anything wakes the node.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_store::Disk;

use crate::context::Context;

const LONGEST: Duration = Duration::from_secs(1);

/// What parts look at without being told that it has changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Scene {
    epoch: u64,
    facts_learnt: u64,
    ties: u64,
    lost_records: u64,
}

impl Scene {
    /// `None` while the store is in trouble, which no part sleeps through.
    pub fn of<D: Disk>(cx: &mut Context<D>) -> Option<Self> {
        cx.custody.is_untroubled().then(|| Self {
            epoch: cx.routes.epoch(),
            facts_learnt: cx.routes.facts_learnt(),
            ties: cx.ties.revision,
            lost_records: cx.custody.lost_records(),
        })
    }
}

#[derive(Default)]
pub struct Nap {
    /// The part's last turn, and how things stood before it.
    pub began: Instant,
    scene: Option<Scene>,
    /// The part's own, as of the end of that turn.
    pub deadline: Option<Instant>,
}

impl Nap {
    pub fn after(turn: Instant, scene: Option<Scene>, deadline: Option<Instant>) -> Self {
        Self { began: turn, scene, deadline }
    }

    pub fn lasts(&self, now: Instant, scene: Option<Scene>) -> bool {
        scene.is_some()
            && scene == self.scene
            && now - self.began < LONGEST
            && self.deadline.is_none_or(|due| now < due)
    }
}
