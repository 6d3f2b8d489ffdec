//! The card that says what the plan is, and what it was chosen from.

use harbor_draw::{parts, words};
use harbor_region::{Link, Region};
use maud::{Markup, html};

use super::equipment::{new_equipment, new_price};
use super::{caveat, money, row_heading, span, table};
use crate::design::Ladder;
use crate::growth::Growth;
use crate::{Addition, Findings, Method, Waits, prices};

const DESIGNED: &str = "The region's links are kept, and its radio channels are laid out anew. These designs were \
    simulated. The chosen design is the cheapest that passes the test with room for chance, or else the nearest to passing.";
const GROWN: &str = "All of the region's equipment is kept. Each addition gained the most, or with a budget the most for its price, on top of \
    those before it. The gain is in the mean wait, where an emergency counts as twenty texts.";

pub fn card(findings: &Findings) -> Markup {
    let Some(planned) = &findings.planned else { return html! {} };
    let (note, tried) = match &planned.method {
        Method::Designed(ladder) => (DESIGNED, designs(findings, ladder)),
        Method::Grown(growth) => (GROWN, additions(findings, growth)),
    };
    let body = html! {
        (tried)
        @if let Some(caveat) = caveat(findings) { p.note { (caveat) } }
        br;
        p { (new_equipment(findings)) " The page ends with the list of parts." }
    };
    parts::card("The design", note, body)
}

fn spare_links(findings: &Findings) -> &[Link] {
    let links = &findings.best().region.links;
    &links[links.len() - findings.planned.as_ref().map_or(0, |planned| planned.spares)..]
}

/// The row that is called the plan has the figures of the top of the page.
fn designs(findings: &Findings, ladder: &Ladder) -> Markup {
    let row = |name: Markup, price: f64, region: &Region, waits: Waits| {
        html! {
            th scope="row" { (name) }
            td { (money(price)) }
            td { (prices::wifi(&region.links).count()) }
            td { (prices::modems(region)) }
            @for wait_s in [waits.emergency_p99_s, waits.text_median_s, waits.text_p99_s] { td { (span(findings, wait_s)) } }
        }
    };
    let (best, spares) = (findings.best(), spare_links(findings).len() as u64);
    let difference = match spares {
        0 => (findings.shortening > 1).then(|| "in the whole storm".to_owned()),
        _ => Some(format!("with {}", words::counted(spares, "redundant link"))),
    };
    let last = difference.as_ref().map(|difference| {
        row(
            html! { strong { "The design" } ", " (difference) },
            new_price(findings),
            &best.region,
            best.waits(),
        )
    });
    let rows = ladder.designs.iter().enumerate().map(|(index, design)| {
        let name = match index.cmp(&ladder.chosen) {
            std::cmp::Ordering::Less => html! { "Cheaper" },
            std::cmp::Ordering::Equal if difference.is_some() => html! { "Chosen" },
            std::cmp::Ordering::Equal => html! { strong { "The design" } },
            std::cmp::Ordering::Greater => html! { "Dearer" },
        };
        row(name, design.price, &design.region, design.waits)
    });
    table(
        &[
            "Design",
            "Price",
            "Wi-Fi links",
            "Modems",
            "99 in 100 emergencies",
            "Half of the texts",
            "99 in 100 texts",
        ],
        rows.chain(last),
    )
}

fn additions(findings: &Findings, growth: &Growth) -> Markup {
    let rows = (1..).zip(&growth.steps).map(|(number, step)| {
        html! {
            (row_heading(&format!("{number}. {}", step.addition.describe(&findings.best().region))))
            td { (money(step.addition.price(&findings.ground))) }
            td { (step.gain.map_or("connects".into(), |gain| words::percent(gain.max(0.0)))) }
        }
    });
    let spares = spare_links(findings).iter().map(|link| Addition::Wifi([link.a, link.b])).map(|spare| {
        html! {
            (row_heading(&spare.describe(&findings.best().region)))
            td { (money(spare.price(&findings.ground))) }
            td { "redundant" }
        }
    });
    let retuning = growth.retuning.iter().map(|it| {
        html! { (row_heading(it.describe().trim_end_matches(','))) td { (money(0.0)) } td { (words::percent(it.gain)) } }
    });
    let rows = Vec::from_iter(retuning.chain(rows).chain(spares));
    html! {
        @if !rows.is_empty() { (table(&["Addition", "Price", "Gain"], rows)) }
        @if let Some(retuning) = &growth.retuning { p.warning { (retuning.caveats()) } }
    }
}
