//! The order in which texts get the air. Relays only sort by due time, so the origin decides it, with a deferral.
//!
//! A sender's first text has none. In a *rush* their *later* ones yield to everybody's first, and then the cheapest go
//! first, which gets the most texts there soonest. Those deferrals are bounded, so nothing starves. Under a steady load
//! the oldest go first, as any other order would have the same few wait for every lull.

use std::time::Duration;

use harbor_bundle::app::Train;
use harbor_bundle::{Allowance, Deferral, Instant, Mailbox};
use harbor_routing::Journey;
use harbor_store::{Disk, Key};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::custody::{Move, Sender};
use crate::transit::journey;

/// A storm's first texts have crossed by then.
const LATER: Duration = Duration::from_secs(1024);
/// For each byte that a text takes on each metered hop, and the most that this adds up to.
const EACH_BYTE: Duration = Duration::from_secs(2);
const DEAREST: Duration = Duration::from_secs(512);
/// Texts pass each other only within a round of this length. Otherwise a rush's dearest would wait for all that follows it.
const ROUND: Duration = Duration::from_secs(150);
/// A rush is more than this from each attached app, which is ten times a usual day's texts by air.
const RUSH_TEXTS_PER_S: f64 = 0.003;
/// It must run ahead of that by so many texts and seconds, and a few apps count as so many more. Anyone may chat.
const RUSH_TEXTS: f64 = 5.0;
const RUSH_S: f64 = 10.0;
const SPARE_APPS: usize = 5;
/// Under 1 MiB. Texts of any further conversation count as the dearest.
const MOST_CONVERSATIONS: usize = 28_000;

#[derive(Default)]
pub struct Order {
    /// Texts at the pace of a rush, and when they were last seen to be ahead of it.
    pace: Allowance,
    rushed_at: Option<Instant>,
    round_ends: Instant,
    /// When the last text falls due, of the rounds before this one and of all.
    last_due: [Instant; 2],
    /// The same for each conversation, until then.
    conversations: FxHashMap<(Sender, Mailbox), Instant>,
    /// When this node's texts that are too long for a train would have left, had they the air to themselves.
    long_texts_gone: Instant,
}

impl Order {
    /// Counts a text for the air, with so many apps attached. Drafts that waited in a closed app make no rush.
    pub fn note_text(&mut self, now: Instant, age: Duration, apps: usize) {
        let gap_s = 1.0 / (RUSH_TEXTS_PER_S * (apps + SPARE_APPS) as f64);
        let burst = Duration::from_secs_f64(RUSH_TEXTS * gap_s + RUSH_S);
        if age < ROUND / 4 {
            self.pace.spend(now, Duration::from_secs_f64(gap_s));
            self.pace.forgive_beyond(now, burst + ROUND / 4);
        }
        if self.pace.owed(now) > burst {
            self.rushed_at = Some(now);
        }
    }

    /// The least deferral of a later text that is submitted now.
    pub fn admit<D>(&mut self, cx: &mut Context<D>, text: Journey) -> Duration {
        if self.round_ends <= cx.now {
            // Rounds that follow a rush keep their order, and their deferrals still shrink to nothing.
            (self.round_ends, self.last_due) =
                (cx.now + ROUND, [self.last_due[1], self.last_due[1] + ROUND / 2]);
            self.conversations.retain(|_, due| *due > cx.now);
            self.conversations.shrink_to(2 * self.conversations.len());
        }
        if self.rushed_at != Some(cx.now) {
            return self.last_due[1] - cx.now;
        }
        self.last_due[1] = self.last_due[1].max(cx.now + LATER + price(cx, text, 1));
        LATER.max(self.last_due[0] - cx.now)
    }

    /// Counts a later text that has joined no train.
    pub fn note_lone_text<D: Disk>(&mut self, cx: &mut Context<D>, key: Key) {
        let Some(entry) = cx.custody.index.get(key) else { return };
        let text = journey(cx, key, &entry);
        if text.sealed_bytes as usize > Train::LARGEST_BYTES
            && let Some(step) = cx.routes.route(cx.now, text)
        {
            let sending_s =
                f64::from(text.sealed_bytes) / cx.routes.graph().segment(step.hop.from).bytes_per_s;
            self.long_texts_gone = self.long_texts_gone.max(cx.now) + Duration::from_secs_f64(sending_s);
        }
    }

    /// How much of the backlog a short text that was submitted at `since` is known to pass.
    pub fn passed_backlog(&self, now: Instant, since: Instant) -> Duration {
        if self.rushed_at >= Some(since) { self.long_texts_gone - now } else { Duration::ZERO }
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
        let Some(entry) = cx.custody.index.get(key).filter(|_| self.rushed_at >= Some(since)) else { return };
        let (age, envelope) = (entry.age(cx.custody.clock.second(cx.now)), journey(cx, key, &entry));
        let before = self.conversations.get(&(sender, entry.to)).copied();
        let is_tracked = before.is_some() || self.conversations.len() < MOST_CONVERSATIONS;
        let by_price = since + LATER + if is_tracked { price(cx, envelope, texts) } else { DEAREST };
        let due = by_price.max(before.unwrap_or_default());
        let deferral = Deferral::at_least(entry.deferral.duration().max(due + age - cx.now));
        cx.custody.apply(entry.tag(key), Move::Defer(deferral));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The first and last seconds at which there is a rush, if each app sends so many texts an hour for two minutes, and
    /// then three an hour.
    fn rush(apps: usize, each_hour: f64) -> Option<[u64; 2]> {
        let (mut order, mut at_s, mut seen) = (Order::default(), 0.0, Vec::new());
        while at_s < 3600.0 {
            let now = Instant::ZERO + Duration::from_secs_f64(at_s);
            order.note_text(now, Duration::ZERO, apps);
            seen.extend((order.rushed_at == Some(now)).then_some(at_s as u64));
            at_s += 3600.0 / apps as f64 / if at_s < 120.0 { each_hour } else { 3.0 };
        }
        Some([*seen.first()?, *seen.last()?])
    }

    #[test]
    fn a_burst_is_a_rush_in_a_house_or_a_shelter_and_a_busy_day_is_not() {
        for (apps, within_s) in [(8, 60), (300, 5), (5000, 5)] {
            assert!(rush(apps, 90.0).is_some_and(|[first, last]| first < within_s && last < 200), "{apps}");
            assert_eq!(rush(apps, 3.0), None);
        }
    }
}
