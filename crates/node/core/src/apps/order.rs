//! The order in which texts get the air. Relays only sort by due time, so the origin decides it, with a deferral.
//!
//! A sender's first text has none. Their *later* ones yield to everybody's first, and then the cheapest go first, which
//! gets the most texts there soonest. Those deferrals are bounded, so nothing starves.

use std::time::Duration;

use harbor_bundle::{Deferral, Instant, Mailbox};
use harbor_routing::Journey;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::Sender;
use crate::transit::journey;

/// A storm's first texts have crossed by then.
const LATER: Duration = Duration::from_secs(1024);
/// For each byte that a text takes on each metered hop, and the most that this adds up to.
const EACH_BYTE: Duration = Duration::from_secs(4);
const DEAREST: Duration = Duration::from_secs(1024);
/// Texts pass each other only within a round of this length. Otherwise a rush's dearest would wait for all that follows it.
const ROUND: Duration = Duration::from_secs(150);
/// Under 1 MiB. Texts of any further conversation count as the dearest.
const MOST_CONVERSATIONS: usize = 28_000;

#[derive(Default)]
pub struct Order {
    round_ends: Instant,
    /// When the last text falls due, of the rounds before this one and of all.
    last_due: [Instant; 2],
    /// The same for each conversation, while a new text could still fall due before that.
    conversations: FxHashMap<(Sender, Mailbox), Instant>,
}

impl Order {
    /// The least deferral of a later text that is submitted now.
    pub fn admit<D>(&mut self, cx: &mut Context<D>, text: Journey) -> Duration {
        if self.round_ends <= cx.now {
            (self.round_ends, self.last_due[0]) = (cx.now + ROUND, self.last_due[1]);
            self.conversations.retain(|_, due| *due + ROUND > cx.now + LATER);
            self.conversations.shrink_to(2 * self.conversations.len());
        }
        self.last_due[1] = self.last_due[1].max(cx.now + LATER + price(cx, text, 1));
        LATER.max(self.last_due[0] - cx.now)
    }

    /// Gives an envelope of so many later texts, submitted from `since` on, its place as it sets out.
    /// That is not stored, as it only saves time.
    pub fn rank<D: Disk>(
        &mut self,
        cx: &mut Context<D>,
        (sender, since): (Sender, Instant),
        key: Key,
        texts: usize,
    ) {
        let Some(entry) = cx.custody.index.get(key) else { return };
        let (age, envelope) = (entry.age(cx.custody.clock.second(cx.now)), journey(cx, key, &entry));
        let before = self.conversations.get(&(sender, entry.to)).copied();
        let is_tracked = before.is_some() || self.conversations.len() < MOST_CONVERSATIONS;
        let by_price = since + LATER + if is_tracked { price(cx, envelope, texts) } else { DEAREST };
        let due = by_price.max(before.unwrap_or_default());
        let deferral = Deferral::at_least(entry.deferral.duration().max(due + age - cx.now));
        cx.custody.index.update(key, |entry| entry.deferral = deferral);
        if is_tracked {
            self.conversations.insert((sender, entry.to), cx.now + deferral.duration().saturating_sub(age));
        }
    }
}

/// What each text in an envelope costs the air, as a deferral.
fn price<D>(cx: &mut Context<D>, envelope: Journey, texts: usize) -> Duration {
    // A keeper that IP reaches may send it on by air.
    let hops = cx.routes.route(cx.now, envelope).map_or(0, |step| step.metered_hops).max(1);
    (EACH_BYTE * envelope.sealed_bytes * hops.into() / texts as u32).min(DEAREST)
}
