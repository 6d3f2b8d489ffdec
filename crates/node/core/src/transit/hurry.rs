//! Texts with no holder behind them: this node has no mirror, and they were written here or the hop before has died.
//! While nodes are dying nearby they go first, as the next hop gives them a holder again. That costs no air.

use std::cell::RefCell;
use std::time::Duration;

use harbor_bundle::{Instant, Lane};
use harbor_store::{Disk, Key};
use rustc_hash::FxHashSet;

use super::manifests::Manifests;
use crate::context::Context;
use crate::custody::{Entry, Fingerprint};

/// About as long as a storm's backlog.
const LEAD: Duration = Duration::from_secs(1800);
/// Storms and dark nights take nodes one after another.
const DANGER: Duration = Duration::from_secs(2 * 3600);
const REVIEW_EVERY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Hurry {
    texts: FxHashSet<(Key, Fingerprint)>,
    dead_neighbours: usize,
    danger_until: Instant,
    /// While texts wait at a node with no mirror.
    next_review: Option<Instant>,
}

impl Hurry {
    pub fn lead(&self, key: Key, entry: &Entry) -> Duration {
        if self.texts.contains(&(key, entry.fingerprint)) { LEAD } else { Duration::ZERO }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_review
    }

    pub fn review<D: Disk>(&mut self, cx: &mut Context<D>, manifests: &Manifests) {
        let now = cx.now;
        if cx.ties.mirror().is_some() || cx.custody.index.census().leaving[Lane::Text as usize] == 0 {
            (self.texts, self.next_review) = Default::default();
            return;
        }
        if now < *self.next_review.get_or_insert(now + REVIEW_EVERY) {
            return;
        }
        self.next_review = Some(now + REVIEW_EVERY);
        if std::mem::replace(&mut self.dead_neighbours, dead_neighbours(cx)) < self.dead_neighbours {
            self.danger_until = now + DANGER;
        }
        self.texts.retain(|&(key, text)| cx.custody.index.get(key).is_some_and(|it| it.fingerprint == text));
        if now >= self.danger_until {
            return;
        }
        let backed = manifests.bringers().filter(|&(_, node)| cx.routes.has_route(now, node));
        let (backed, lone) = (FxHashSet::from_iter(backed.map(|(key, _)| key)), RefCell::new(Vec::new()));
        cx.routes.withdraw(Lane::Text, |ticket| {
            let text = cx.custody.redeem(ticket).map(|(key, entry)| (key, entry.fingerprint));
            let text = text.filter(|text| !backed.contains(&text.0) && !self.texts.contains(text));
            text.inspect(|&text| lone.borrow_mut().push(text)).is_some()
        });
        for (key, text) in lone.into_inner() {
            cx.tally.count("hurried");
            self.texts.insert((key, text));
            cx.custody.requeue(key);
        }
    }
}

/// Of those that share a metered segment with this node.
pub fn dead_neighbours<D>(cx: &mut Context<D>) -> usize {
    let (graph, me) = (cx.routes.graph().clone(), cx.me);
    let ports = graph.ports_of(me).iter().filter(|&&port| graph.is_metered(port));
    let members = ports.flat_map(|&port| &graph.segment(port).members);
    members.filter(|&&node| !cx.routes.has_route(cx.now, node)).count()
}
