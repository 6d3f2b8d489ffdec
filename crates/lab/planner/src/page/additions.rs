//! The card that says what to add.

use harbor_draw::parts;
use maud::{Markup, html};

use super::{caveat, span, table};
use crate::{Addition, Findings, Waits};

const NOTE: &str = "Each was simulated on top of those above it, and is the best that was tried there. The gain is in \
    the mean wait, where an emergency counts as twenty texts.";
const HEADINGS: [&str; 5] = ["Addition", "Emergency p99", "Text median", "Text p99", "Gain"];

pub fn card(findings: &Findings) -> Markup {
    let Findings { region, before, steps, fruitless, .. } = findings;
    let befores: Vec<_> = [*before].into_iter().chain(steps.iter().map(|step| step.waits)).collect();
    let chosen = (1..).zip(steps).zip(&befores).map(|((number, step), before)| {
        row(
            findings,
            &format!("{number}. {}", step.addition.describe(&step.grown)),
            step.waits,
            Some(*before),
        )
    });
    let last = steps.last().map_or(region, |step| &step.grown);
    let others = |tried: &[(Addition, Waits)], before| {
        table(
            &HEADINGS,
            tried
                .iter()
                .map(|(addition, waits)| row(findings, &addition.describe(last), *waits, Some(before))),
        )
    };
    let body = html! {
        (table(&HEADINGS, [row(findings, "The region as it is", *before, None)].into_iter().chain(chosen)))
        @if let Some(caveat) = caveat(findings) { p.note { (caveat) } }
        @for ((number, step), before) in (1..).zip(steps).zip(&befores) {
            details {
                summary { "Step " (number) ": what to write in the region file, and what else was tried" }
                pre.scroll tabindex="0" { (step.addition.recipe(&step.grown)) }
                @if !step.runners_up.is_empty() { (others(&step.runners_up, *before)) }
            }
        }
        @if !fruitless.is_empty() {
            details {
                summary { "Nothing more that was tried gains enough to be told from chance" }
                (others(fruitless, befores[steps.len()]))
            }
        } @else if steps.len() < findings.options.steps {
            p.note { "No other link or modem within reach would shorten a route." }
        }
    };
    parts::card("What to add next", NOTE, body)
}

fn row(findings: &Findings, what: &str, waits: Waits, before: Option<Waits>) -> Markup {
    let gain = before.map(|before| (100.0 * (1.0 - waits.score_s / before.score_s.max(1e-3))).round() + 0.0);
    html! {
        th scope="row" { span.prose { (what) } }
        @for wait_s in [waits.emergency_p99_s, waits.text_median_s, waits.text_p99_s] { td { (span(findings, wait_s)) } }
        td { @if let Some(gain) = gain { (gain) "%" } }
    }
}
