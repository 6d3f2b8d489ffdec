//! The starts of radio neighbours that have no mirror, which may have lost the mail that this node gave them.
//!
//! A node can't tell that its disk is an older one, and a brief outage fails no hop. So whoever has given it mail tells
//! the region of its next start, and origins send again. A node that was given nothing starts with no news at all.

use std::collections::BTreeMap;
use std::time::Duration;

use harbor_bundle::Instant;

use crate::graph::Hop;

/// A start is news for this long, and is said again meanwhile for those who missed it.
pub(crate) const TOLD_FOR: Duration = Duration::from_secs(600);
/// News of an outage that is no older than this already has the same effect.
pub(crate) const SAME_START: Duration = Duration::from_secs(20);
/// Neighbours that start within this time of a node's own start may be the whole region, which is too much to tell on a guess.
const TOGETHER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Starts {
    /// The hops by which mail has gone, or may have, and from when a start at the far end counts.
    entrusted: BTreeMap<Hop, Instant>,
    /// The starts that are still news, and when each was heard.
    heard: BTreeMap<Hop, Instant>,
}

impl Starts {
    pub fn note_mail(&mut self, hop: Hop) {
        self.entrusted.insert(hop, Instant::ZERO);
    }

    /// This node has forgotten whether mail went by the hop.
    pub fn suppose_mail(&mut self, now: Instant, hop: Hop) {
        self.entrusted.insert(hop, now + TOGETHER);
    }

    /// True if the start must be told. `is_told` if another neighbour just has, which is enough where mail is only supposed.
    pub fn hear(&mut self, now: Instant, hop: Hop, is_told: bool) -> bool {
        let Some(&from) = self.entrusted.get(&hop).filter(|&&from| from <= now) else { return false };
        self.entrusted.remove(&hop);
        let is_news = from == Instant::ZERO || !is_told;
        self.heard.extend(is_news.then_some((hop, now)));
        is_news
    }

    pub fn is_news(&self, now: Instant, hop: Hop) -> bool {
        self.heard.get(&hop).is_some_and(|&at| now - at < TOLD_FOR)
    }
}
