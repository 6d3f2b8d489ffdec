//! How late a ferry runs. It can't be at two ports at once, so one that was long away from a port and then came back
//! is not given up for being as long away from the next. Nor is one that lay long in a port, for doing so again.

use std::time::Duration;

use harbor_bundle::Instant;
use rustc_hash::FxHashMap;

use crate::graph::{Graph, Hop};
use crate::links::{Fact, Since, State};

/// A ferry may be this many times as slow as on its last round.
const MARGIN: i64 = 2;

#[derive(Default)]
struct Berth {
    arrived_at: Option<Since>,
    left_at: Option<Since>,
    /// How long the link was down before its last call, if that was longer than its timetable excuses.
    absence_s: i64,
    /// How long its last call kept the ferry from all others, if that was longer than a period.
    stay_s: i64,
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

fn rest_of_voyage(graph: &Graph, hop: Hop) -> impl Iterator<Item = Hop> {
    voyage(graph, hop).filter(move |&other| other != hop && other != hop.reversed())
}

impl Calls {
    pub fn note(&mut self, graph: &Graph, hop: Hop, before: Option<State>, fact: Fact) {
        let layout = graph.layout(hop.from);
        let Some(window) = layout.window() else { return };
        let elsewhere_at = rest_of_voyage(graph, hop).filter_map(|hop| self.0.get(&hop)?.arrived_at).max();
        let berth = self.0.entry(hop).or_default();
        if !fact.state.is_up() {
            if before.is_none_or(State::is_up) {
                berth.left_at = Some(fact.since);
                let arrived_at = berth.arrived_at.filter(|&at| Some(at) >= elsewhere_at);
                let stay_s = arrived_at.map_or(0, |at| i64::from(fact.since) - i64::from(at));
                berth.stay_s = if stay_s > window.every.as_secs() as i64 { stay_s } else { 0 };
            }
        } else if let Some(left_at) = berth.left_at.take() {
            let away = Duration::from_secs(fact.since.saturating_sub(left_at).try_into().unwrap_or(0));
            // A shorter gap is within one call.
            if away >= window.every.saturating_sub(window.open) / 2 {
                berth.absence_s = if away > layout.grace() { away.as_secs() as i64 } else { 0 };
                berth.arrived_at = Some(fact.since);
            }
        }
        if fact.state.is_up() {
            berth.arrived_at.get_or_insert(fact.since);
        }
    }

    /// When a hop that has been down since then counts as gone.
    pub fn end_of_grace(&self, graph: &Graph, hop: Hop, down_since: Since) -> Instant {
        let others = rest_of_voyage(graph, hop).filter_map(|hop| self.0.get(&hop));
        let absences = others.map(|berth| (berth.absence_s + berth.stay_s) * MARGIN);
        let grace_s = absences.fold(graph.layout(hop.from).grace().as_secs() as i64, i64::max);
        Instant::ZERO + Duration::from_secs((i64::from(down_since) + grace_s).try_into().unwrap_or(0))
    }
}
