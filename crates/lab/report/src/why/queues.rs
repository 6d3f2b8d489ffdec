//! When each link had more mail than it could send. No run records that, so it follows from the links' rates, and from
//! the ways of a sample of the mail that was shown.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use harbor_check::Trip;
use harbor_region::{LinkId, NodeId};

use super::ways::{Means, Ways, sending_s};
use harbor_check::past::{Part, Past};

/// Each takes a search of the region.
const MOST_SAMPLED: usize = 500;

/// A link, and the end that sends.
type Direction = (LinkId, NodeId);

pub struct Queues<'a> {
    past: &'a Past<'a>,
    trips: Vec<&'a Trip>,
    mean_body_bytes: usize,
    spans_s: OnceCell<BTreeMap<Direction, Vec<Range<f64>>>>,
}

impl<'a> Queues<'a> {
    pub fn of(past: &'a Past, trips: impl Iterator<Item = &'a Trip>) -> Self {
        let trips = Vec::from_iter(trips.filter(|trip| trip.wait_s.is_finite()));
        let bytes: usize = trips.iter().map(|trip| past.body_bytes(trip)).sum();
        Self { past, mean_body_bytes: bytes / trips.len().max(1), trips, spans_s: OnceCell::new() }
    }

    /// It may leave out those that are shorter than `least_s`.
    pub fn spans_s(&self, ways: &Ways, direction: Direction, least_s: f64) -> &[Range<f64>] {
        let link = &self.past.scenario.region.links[direction.0.index()];
        if self.trips.len() as f64 * sending_s(link, self.mean_body_bytes) < least_s {
            return &[];
        }
        self.spans_s.get_or_init(|| self.replay(ways)).get(&direction).map_or(&[], Vec::as_slice)
    }

    fn replay(&self, ways: &Ways) -> BTreeMap<Direction, Vec<Range<f64>>> {
        let (past, step) = (self.past, self.trips.len().div_ceil(MOST_SAMPLED).max(1));
        let mut offers = BTreeMap::<_, Vec<_>>::new();
        for trip in self.trips.iter().step_by(step) {
            for hop in ways.quickest(trip, |_| true).into_iter().flat_map(|way| way.hops) {
                let Means::Path(Part::Link(link)) = hop.means else { continue };
                let each_s = sending_s(&past.scenario.region.links[link.index()], past.body_bytes(trip));
                let offer =
                    Offer { within_s: hop.wait_s.end..past.wait_s(trip).end, takes_s: step as f64 * each_s };
                offers.entry((link, hop.ends[0])).or_default().push(offer);
            }
        }
        offers.into_iter().map(|(direction, offers)| (direction, backlogs_s(offers))).collect()
    }
}

/// One message of the sample, and those that it stands for.
struct Offer {
    /// From when it could take the link until it was shown.
    within_s: Range<f64>,
    takes_s: f64,
}

/// The spans in which several followed each other with no pause.
fn backlogs_s(mut offers: Vec<Offer>) -> Vec<Range<f64>> {
    offers.sort_by(|a, b| a.within_s.start.total_cmp(&b.within_s.start));
    let mut spans = Vec::<(Range<f64>, bool)>::new();
    for Offer { within_s, takes_s } in offers {
        let end_s = |start_s: f64| (start_s + takes_s).min(within_s.end).max(start_s);
        match spans.last_mut().filter(|(span_s, _)| within_s.start < span_s.end) {
            Some((span_s, is_shared)) => (span_s.end, *is_shared) = (end_s(span_s.end), true),
            None => spans.push((within_s.start..end_s(within_s.start), false)),
        }
    }
    spans.into_iter().filter_map(|(span_s, is_shared)| is_shared.then_some(span_s)).collect()
}
