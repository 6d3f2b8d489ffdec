//! Waits by place: who waited, and for mail from where.

use std::collections::BTreeMap;

use harbor_bundle::Class;
use harbor_check::Trip;
use harbor_draw::parts::nothing;
use harbor_draw::{Scene, words};
use harbor_region::{Districts, Region};
use maud::{Markup, html};

/// A grid of more would not fit a page.
const MOST_IN_GRID: usize = 32;
/// The waits at which each colour of the grid begins, after the first.
const HEATS_S: [f64; 4] = [10.0, 60.0, 600.0, 3600.0];
const HEADINGS: [&str; 6] = [
    "Emergencies from it, p99",
    "Texts from it, p99",
    "Texts to it, p99",
    "Within it, p99",
    "Never shown",
    "Members",
];

#[derive(Clone, Default)]
struct Waits(Vec<f32>);

impl Waits {
    /// By nearest rank, like the checker's.
    fn percentile_s(&self, percent: usize) -> Option<f64> {
        let rank = (self.0.len() * percent).div_ceil(100).checked_sub(1)?;
        Some(f64::from(*self.0.clone().select_nth_unstable_by(rank, f32::total_cmp).1))
    }

    fn p99(&self) -> Markup {
        html! { (self.percentile_s(99).map_or("–".into(), words::span)) }
    }
}

#[derive(Clone, Default)]
struct Place {
    calls: Waits,
    emergencies: Waits,
    texts_out: Waits,
    texts_in: Waits,
    within: Waits,
    unshown: u64,
}

/// Bulk is left out.
pub fn places<'a>(scene: &Scene, trips: impl IntoIterator<Item = &'a Trip>) -> Markup {
    let districts = Districts::of(scene.region);
    let (mut places, mut pairs) =
        (vec![Place::default(); districts.names.len()], BTreeMap::<_, Waits>::new());
    for trip in trips {
        let (from, to) = (districts.containing(trip.from), districts.containing(trip.to));
        match trip.class {
            Class::Bulk => continue,
            _ if trip.recipient.is_none() => places[from].calls.0.push(trip.wait_s),
            _ if from == to => places[from].within.0.push(trip.wait_s),
            Class::Emergency => places[from].emergencies.0.push(trip.wait_s),
            Class::Normal => {
                places[from].texts_out.0.push(trip.wait_s);
                places[to].texts_in.0.push(trip.wait_s);
                pairs.entry((from, to)).or_default().0.push(trip.wait_s);
            }
        }
        places[from].unshown += u64::from(trip.wait_s.is_infinite());
    }
    let slowness = |place: &Place| {
        let waits = [&place.calls, &place.emergencies, &place.texts_out, &place.texts_in, &place.within];
        (place.unshown > 0, waits.map(|waits| waits.percentile_s(99).map(f64::to_bits)))
    };
    let mut order =
        Vec::from_iter((0..places.len()).filter(|&index| slowness(&places[index]).1 != [None; 5]));
    if order.is_empty() {
        return nothing("No emergency or text was taken for sending.");
    }
    order.sort_by_cached_key(|&index| std::cmp::Reverse(slowness(&places[index])));
    let has_calls = places.iter().any(|place| !place.calls.0.is_empty());
    html! {
        div.scroll.tall tabindex="0" {
            table.compact {
                thead { tr {
                    th scope="col" { "District" }
                    @if has_calls { th scope="col" { "Calls from it, p99" } }
                    @for heading in HEADINGS { th scope="col" { (heading) } }
                } }
                @for &index in &order {
                    @let place = &places[index];
                    tr {
                        th scope="row" { (districts.names[index]) }
                        @if has_calls { td { (place.calls.p99()) } }
                        td { (place.emergencies.p99()) }
                        td { (place.texts_out.p99()) }
                        td { (place.texts_in.p99()) }
                        td { (place.within.p99()) }
                        td.bad[place.unshown > 0] { (words::count(place.unshown)) }
                        td { (members(scene.region, &districts, index)) }
                    }
                }
            }
        }
        @if !pairs.is_empty() { (grid(&districts, &order[..order.len().min(MOST_IN_GRID)], &pairs)) }
    }
}

fn members(region: &Region, districts: &Districts, district: usize) -> Markup {
    let members = region.node_ids().filter(|&node| districts.containing(node) == district);
    let names =
        Vec::from_iter(members.map(|node| region.node(node)).filter(|it| !it.revoked).map(|it| &*it.name));
    html! {
        details { summary { (words::counted(names.len() as u64, "node")) } span.prose { (names.join(", ")) } }
    }
}

fn grid(districts: &Districts, order: &[usize], pairs: &BTreeMap<(usize, usize), Waits>) -> Markup {
    let cell = |pair| match pairs.get(&pair).and_then(|waits| Some((waits.0.len(), waits.percentile_s(90)?)))
    {
        Some((count, wait_s)) => html! {
            td data-heat=(HEATS_S.partition_point(|&least_s| least_s <= wait_s)) title=(words::counted(count as u64, "text")) {
                (words::span(wait_s))
            }
        },
        None => html! { td {} },
    };
    html! {
        details {
            summary { "From where to where: the wait within which nine texts in ten were shown" }
            div.scroll tabindex="0" {
                table.matrix {
                    thead { tr {
                        th scope="col" { "From ↓ to →" }
                        @for &to in order { th scope="col" { (districts.names[to]) } }
                    } }
                    @for &from in order {
                        tr { th scope="row" { (districts.names[from]) } @for &to in order { (cell((from, to))) } }
                    }
                }
            }
        }
    }
}
