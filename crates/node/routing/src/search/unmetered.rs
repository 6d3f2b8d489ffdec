//! What a link costs: its time, and how far it can be counted on.

use super::{BLOCKED, DEAREST, Label, Search, Terms, View};
use crate::calendar::{Call, micros};
use crate::graph::{Hop, Layout};
use crate::links::{State, second};
use crate::loads::Tier;

/// Any steady path beats an unstable link, which still serves when it is the only way.
const UNSTABLE: u64 = 2_000_000;
/// For a file that would pass a node with no room for it. Any path of links is better, so its time on those is added.
const CROWDED: u64 = 300_000_000;
/// That stops at about the slowest link that a plan may have, as a usual radio is not better.
const CROWDED_S_PER_BYTE: f64 = 0.008;
/// Anything smaller may well find room, and would be cheap enough to take the air.
const CROWDING_BYTES: u32 = 16 << 10;
/// Fiber that is probably cut, or a link whose far side is. It is tried when nothing else is left.
const DOUBTFUL: u64 = 1 << 52;
/// Others' bookings of a window are old news, so a node leaves this margin on them.
const BOOKING_MARGIN: f64 = 1.15;

impl Search<'_> {
    pub(super) fn follow(&mut self, hop: Hop, layout: &Layout, label: Label) {
        let View { graph, loads, suspects, topology, now, is_fiber_failing, .. } = *self.view;
        let (links, plan_micros) = (&topology.links, topology.clock.read(now));
        if self.found.cost(graph.port(hop.to).node) <= label.cost {
            return;
        }
        let is_urgent = self.class.tier == Tier::Urgent;
        let is_seen = self.view.sight[graph.port(hop.from).node.index()] && links.state(hop).is_some();
        let is_live = is_seen && links.is_live(hop);
        if self.class.terms == Terms::Windowless && layout.window().is_some() && !is_live {
            return;
        }
        // Only a neighbour's word is fresh. It tells of all the cuts that it can see beyond.
        let island = |port| graph.plan.island_of(graph.port(port).node);
        let word = label.word.or_else(|| {
            let speaker = (label.metered_hops == 1 && layout.is_fragile()).then(|| island(hop.from))?;
            let said = links.state(hop).filter(|state| state.is_word());
            topology.sightlines.get(now, speaker).map(|_| State::Survived).or(said).zip(Some(speaker))
        });
        let hearsay = word.filter(|_| !is_seen && layout.is_fragile());
        let sightline = hearsay.and_then(|(_, speaker)| topology.sightlines.get(now, speaker));
        // A lone relay that goes unmentioned may still lead to a node that is shown.
        let end = graph.port(hop.to).node;
        let is_ruled_out = sightline
            .is_some_and(|it| it.shows(graph, end).map_or_else(|| graph.lands.is_settled(end), |it| !it));
        let is_up = is_live || matches!(hearsay, Some((State::Restored, _)));
        // The neighbour's own links are told at once, and any other may have been mended unheard.
        let is_outdated = |since| {
            !is_ruled_out && label.word.is_some() && sightline.is_some_and(|it| since < second(it.heard_at))
        };
        let down_since = self.said_of(hop).0.filter(|&since| !is_up && !is_outdated(since));
        let Some(mut penalty) = self.outage(hop, down_since) else { return };
        let is_unheard = links.state(hop) == Some(State::Unheard);
        if is_seen && !is_live && !is_unheard && layout.window().is_none() {
            penalty = BLOCKED;
        }
        let is_blocked = penalty == BLOCKED;
        let is_unproven = !is_seen && word.is_none();
        let is_doubted = layout.is_fragile()
            && (topology.fiber.is_in_doubt() && is_unproven
                || is_ruled_out
                || is_fiber_failing && (is_unproven || is_urgent));
        if is_doubted || is_unheard || is_urgent && suspects.contains_key(&hop) {
            penalty += DOUBTFUL;
        }
        if [hop, hop.reversed()]
            .iter()
            .any(|&hop| matches!(links.state(hop), Some(State::Unstable | State::Ailing)))
        {
            penalty += UNSTABLE;
        }
        if self.class.timed_bytes > CROWDING_BYTES
            && graph.port(hop.from).node != self.view.me
            && links.state(hop) == Some(State::Crowded)
        {
            let links_s = f64::from(self.class.timed_bytes) * graph.links_s_per_byte.min(CROWDED_S_PER_BYTE);
            penalty += CROWDED + (1e6 * links_s) as u64;
        }
        let mut span = (1e6 * self.sending_s(layout)) as i64;
        let window =
            layout.window().filter(|window| !is_live || Call::explaining(window, plan_micros).is_some());
        if let Some(window) = window {
            let time = plan_micros + (1e6 * f64::from(label.travel_s + label.backlog_s)) as i64;
            let margin = if graph.port(hop.from).node == self.view.me { 1.0 } else { BOOKING_MARGIN };
            let work = span + (1e6 * margin * loads.load(hop.from).waiting_s(self.class.tier)) as i64;
            span = Call::at(&window, time).finish(time, work, layout.spec.delay) - time;
        }
        let span = (span + micros(layout.spec.delay)).clamp(1, DEAREST as i64 * 16);
        let next = Label {
            cost: label.cost
                + penalty
                + self.tolls()[1] * u64::from(label.metered_hops == 0)
                + span.unsigned_abs(),
            travel_s: label.travel_s + span as f32 / 1e6,
            first_links: label.first_links.saturating_add((label.metered_hops == 0).into()),
            has_window: label.has_window || window.is_some(),
            counts_on_fiber: label.counts_on_fiber || layout.is_fragile() && !is_doubted,
            word,
            ..label
        };
        self.relax(hop, next, is_blocked);
    }
}
