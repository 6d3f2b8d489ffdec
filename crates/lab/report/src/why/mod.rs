//! Why mail waited: what stood in the way of each district's slow messages, at the time that they waited.
//!
//! `past` replays the timeline, `ways` finds a message's quickest way through that, `queues` works out which links were
//! overloaded, and `causes` names what held it.

mod causes;
mod queues;
mod ways;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::Class;
use harbor_check::{Figures, Trip};
use harbor_draw::parts::nothing;
use harbor_draw::words;
use harbor_region::{Districts, NodeId};
use harbor_scenario::AirCourse;
use maud::{Markup, html};

use self::causes::{Cause, Inquiry};
use self::queues::Queues;
use self::ways::Ways;
use harbor_check::past::{Part, Past};

/// A few hops by radio take less on an idle network.
const SLOW_S: f32 = 10.0;
/// Each takes four searches of the region.
const MOST_TRACED: usize = 12;
const MOST_CAUSES: usize = 4;
/// Of each kind of mail.
const MOST_DISTRICTS: usize = 20;
const HEADINGS: [&str; 4] = ["District", "What waited", "Longest", "Why"];

/// In the order of the table.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mail {
    Calls,
    Emergencies,
    TextsOut,
    TextsIn,
}

pub fn table(past: &Past, air: &AirCourse, figures: &Figures) -> Markup {
    let districts = &Districts::of(&past.scenario.region);
    let mut groups = BTreeMap::<_, Vec<&Trip>>::new();
    for trip in figures.calls.iter().chain(&figures.trips).filter(|trip| trip.wait_s >= SLOW_S) {
        let mut add = |mail, node| groups.entry((mail, districts.containing(node))).or_default().push(trip);
        match trip.class {
            _ if trip.recipient.is_none() => add(Mail::Calls, trip.from),
            Class::Emergency => add(Mail::Emergencies, trip.from),
            Class::Normal => {
                add(Mail::TextsOut, trip.from);
                if districts.containing(trip.from) != districts.containing(trip.to) {
                    add(Mail::TextsIn, trip.to);
                }
            }
            Class::Bulk => {}
        }
    }
    if groups.is_empty() {
        return nothing("No call, emergency or text waited for 10 s.");
    }
    let mut groups = Vec::from_iter(groups);
    groups.iter_mut().for_each(|(_, trips)| trips.sort_by_key(|trip| Reverse(trip.wait_s.to_bits())));
    groups.sort_by_key(|((mail, _), trips)| (*mail, Reverse(trips[0].wait_s.to_bits())));
    let rows = groups.chunk_by(|a, b| a.0.0 == b.0.0).flat_map(|kind| kind.iter().take(MOST_DISTRICTS));
    let [urgent_queues, queues] = [Class::Emergency, Class::Normal].map(|class| {
        let trips = figures.calls.iter().chain(&figures.trips);
        Queues::of(past, trips.filter(|trip| [Class::Emergency, class].contains(&trip.class)))
    });
    let inquiry = Inquiry { past, ways: Ways::new(past), air, districts, urgent_queues, queues };
    html! {
        div.scroll.tall tabindex="0" {
            table.compact.reasons {
                thead { tr { @for heading in HEADINGS { th scope="col" { (heading) } } } }
                @for ((mail, district), trips) in rows {
                    tr {
                        th scope="row" { (districts.names[*district]) }
                        td { (mail.words(trips.len() as u64)) }
                        td { (words::span(trips[0].wait_s.into())) }
                        td { ul.prose { @for reason in reasons(&inquiry, trips) { li { (reason) } } } }
                    }
                }
            }
        }
    }
}

/// What the timeline did to a node, and when.
pub fn faults_of(past: &Past, node: NodeId) -> String {
    let outages = past.outages(Part::Node(node)).iter();
    words::some(outages.map(|outage| Cause::of(past, outage).fate_and_time(past.ended_s)), MOST_CAUSES)
}

/// The trips are sorted, the slowest first. Its causes lead, and then those that the most share.
fn reasons(inquiry: &Inquiry, trips: &[&Trip]) -> Vec<String> {
    let (mut found, mut remarks) = (Vec::<(Cause, BTreeSet<usize>)>::new(), BTreeSet::new());
    for (rank, trip) in trips.iter().step_by(trips.len().div_ceil(MOST_TRACED)).enumerate() {
        let causes = inquiry.causes(trip);
        match causes.as_deref() {
            None => _ = remarks.insert("some had no link or radio that leads to their reader"),
            Some([]) => _ = remarks.insert("for some, no fault or full channel accounts for the wait"),
            Some(_) => {}
        }
        for cause in causes.into_iter().flatten() {
            match found.iter_mut().find_map(|(known, ranks)| known.absorb(&cause).then_some(ranks)) {
                Some(ranks) => _ = ranks.insert(rank),
                None => found.push((cause, [rank].into())),
            }
        }
    }
    found.sort_by_key(|(_, ranks)| Reverse((ranks.contains(&0), ranks.len())));
    let named = found.iter().take(MOST_CAUSES).map(|(cause, _)| cause.sentence(inquiry.past.ended_s));
    let more =
        found.len().checked_sub(MOST_CAUSES + 1).map(|more| words::counted(more as u64 + 1, "rarer cause"));
    named.chain(more).chain(remarks.into_iter().map(String::from)).collect()
}

impl Mail {
    fn words(self, count: u64) -> String {
        let (noun, direction) = match self {
            Self::Calls => ("call", "from"),
            Self::Emergencies => ("emergency text", "from"),
            Self::TextsOut => ("text", "from"),
            Self::TextsIn => ("text", "to"),
        };
        format!("{} {direction} it", words::counted(count, noun))
    }
}
