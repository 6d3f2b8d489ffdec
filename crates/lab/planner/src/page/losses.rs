//! The card that says what the loss of each site does.

use harbor_draw::{Row, Scene, node_table, parts, words};
use maud::{Markup, html};

use super::verdict::help;
use super::{caveat, span};
use crate::losses::NOTABLE_SLOWDOWN;
use crate::{Findings, Loss};

const NOTE: &str = "The site dies as the fiber is cut, and its residents move to the nearest other. Who is cut off \
    follows from the map. The change in the others' wait is a flow model's estimate, and the worst were also simulated.";

pub fn card(findings: &Findings, scene: &Scene) -> Markup {
    let (cut_off, desks) =
        (format!("Cut off from {}", help(findings)), findings.ground.survey.dispatch_sites());
    let mut headings = vec!["Residents who move", &cut_off, "Mean wait, estimated"];
    let is_simulated = findings.losses.iter().any(|loss| loss.simulated.is_some());
    headings.extend(["99 in 100 emergencies", "99 in 100 texts"].iter().filter(|_| is_simulated));
    let row = |loss: &Loss| {
        let mut cells = vec![
            html! { (words::count(findings.ground.residents_at(&[loss.outage.site]))) },
            html! { span.bad[loss.cut_off > 0] { (words::count(loss.cut_off)) } },
            change(loss.slowdown),
        ];
        let waits_s = loss.simulated.iter().flat_map(|waits| [waits.emergency_p99_s, waits.text_p99_s]);
        cells.extend(waits_s.map(|wait_s| html! { (span(findings, wait_s)) }));
        cells.resize(headings.len(), html! {});
        Row { node: loss.outage.site, cells }
    };
    let body = html! {
        @if let [only] = desks[..] {
            p.warning { "Dispatch is only at " (scene.region.node(only).name) ". If that site is lost, nobody can call for help." }
        }
        (node_table(scene, &headings, findings.losses.iter().map(row)))
        @if let Some(caveat) = caveat(findings).filter(|_| is_simulated) { p.note { (caveat) } }
    };
    parts::card("The loss of one site", NOTE, body)
}

fn change(ratio: f64) -> Markup {
    html! {
        @if ratio >= NOTABLE_SLOWDOWN { (words::percent(ratio - 1.0)) " longer" } @else { span.note { "about the same" } }
    }
}
