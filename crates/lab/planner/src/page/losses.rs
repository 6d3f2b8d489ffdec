//! The card that says what the loss of each site does.

use harbor_draw::{Row, Scene, node_table, parts, words};
use maud::{Markup, html};

use super::{caveat, span};
use crate::search::NOTABLE_SLOWDOWN;
use crate::{Findings, Loss};

const NOTE: &str = "The site dies as the fiber is cut, and its residents move to the nearest other. Who is cut off \
    follows from the map. The change in the mean wait is the flow model's estimate, and the worst were also simulated.";
const HEADINGS: [&str; 6] = [
    "Residents who move",
    "Others cut off",
    "Mean wait, estimated",
    "Mean wait, simulated",
    "Emergency p99",
    "Text p99",
];

pub fn card(findings: &Findings, scene: &Scene) -> Markup {
    let row = |loss: &Loss| {
        let mut cells = vec![
            html! { (words::count(findings.residents[loss.outage.site.index()].into())) },
            html! { span.bad[loss.cut_off > 0] { (words::count(loss.cut_off)) } },
            change(loss.slowdown),
        ];
        if let Some(waits) = loss.simulated {
            cells.push(change(waits.score_s.max(1.0) / findings.before.score_s.max(1.0)));
            cells.extend(
                [waits.emergency_p99_s, waits.text_p99_s].map(|wait_s| html! { (span(findings, wait_s)) }),
            );
        }
        cells.resize(HEADINGS.len(), html! {});
        Row { node: loss.outage.site, cells }
    };
    let stranded: Vec<_> = findings.stranded.iter().map(|&node| &*findings.region.node(node).name).collect();
    let body = html! {
        @if !stranded.is_empty() { p.bad { "With every site standing, the cut already strands " (stranded.join(", ")) "." } }
        (node_table(scene, &HEADINGS, findings.losses.iter().map(row)))
        @if let Some(caveat) = caveat(findings) { p.note { (caveat) } }
    };
    parts::card("The loss of one site", NOTE, body)
}

fn change(ratio: f64) -> Markup {
    html! {
        @if ratio >= NOTABLE_SLOWDOWN { (words::percent(ratio - 1.0)) " longer" } @else { span.note { "no longer" } }
    }
}
