//! How late a ferry runs. It can't be at two ports at once, so one that was long away from a port and then came back
//! is not given up for being as long away from the next.

use std::time::Duration;

use harbor_bundle::Instant;
use rustc_hash::FxHashMap;

use crate::graph::{Graph, Hop};
use crate::links::{Fact, Since, State};

/// A ferry may be this many times as slow as on its last round.
const MARGIN: i64 = 2;

#[derive(Default)]
struct Berth {
    left_at: Option<Since>,
    /// How long the link was down before its last call, if that was longer than its timetable excuses.
    absence_s: i64,
}

/// By hop of a link with a window.
#[derive(Default)]
pub(crate) struct Calls(FxHashMap<Hop, Berth>);

/// Both ways of every link with a window at an end of this one that has several. None if it has no window itself.
pub(crate) fn voyage(graph: &Graph, hop: Hop) -> impl Iterator<Item = Hop> {
    let has_window = |port| graph.layout(port).window().is_some();
    let berths =
        move |end| graph.ports_of(graph.port(end).node).iter().copied().filter(move |&it| has_window(it));
    let ferries =
        [hop.from, hop.to].into_iter().filter(move |&end| has_window(end) && berths(end).nth(1).is_some());
    let hops =
        ferries.flat_map(berths).flat_map(|from| graph.neighbours(from).map(move |to| Hop { from, to }));
    hops.flat_map(|hop| [hop, hop.reversed()])
}

impl Calls {
    pub fn note(&mut self, graph: &Graph, hop: Hop, before: Option<State>, fact: Fact) {
        let layout = graph.layout(hop.from);
        let Some(window) = layout.window() else { return };
        let berth = self.0.entry(hop).or_default();
        if !fact.state.is_up() {
            if before.is_none_or(State::is_up) {
                berth.left_at = Some(fact.since);
            }
        } else if let Some(left_at) = berth.left_at.take() {
            let away = Duration::from_secs(fact.since.saturating_sub(left_at).try_into().unwrap_or(0));
            // A shorter gap is within one call.
            if away >= window.every.saturating_sub(window.open) / 2 {
                berth.absence_s = if away > layout.grace() { away.as_secs() as i64 } else { 0 };
            }
        }
    }

    /// When a hop that has been down since then counts as gone.
    pub fn end_of_grace(&self, graph: &Graph, hop: Hop, down_since: Since) -> Instant {
        let others = voyage(graph, hop).filter(|&other| other != hop && other != hop.reversed());
        let absences = others.filter_map(|hop| Some(self.0.get(&hop)?.absence_s * MARGIN));
        let grace_s = absences.fold(graph.layout(hop.from).grace().as_secs() as i64, i64::max);
        Instant::ZERO + Duration::from_secs((i64::from(down_since) + grace_s).try_into().unwrap_or(0))
    }
}
