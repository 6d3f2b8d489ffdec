//! Waits by class: the share of messages that were shown within each time.

use std::collections::BTreeMap;

use harbor_bundle::Class;
use harbor_check::{Cohort, Curve, Sort};
use maud::{Markup, html};

use super::Plot;
use harbor_draw::parts::{nothing, points, swatch};
use harbor_draw::words;

const PLOT: Plot = Plot { width: 560.0, height: 290.0 };
/// The axis is logarithmic, and runs from the first of these to the first that holds every wait.
const TICKS_S: [f64; 9] = [0.001, 0.01, 0.1, 1.0, 10.0, 120.0, 1200.0, 10_800.0, 86_400.0];
const HEADINGS: [&str; 5] = ["Class", "Messages", "Median", "p99", "Longest"];

pub fn waits(curves: &BTreeMap<Cohort, Curve>) -> Markup {
    if curves.is_empty() {
        return nothing("No message was taken for sending.");
    }
    let shown = |curve: &Curve| curve.percentiles_s.into_iter().take_while(|wait_s| wait_s.is_finite());
    let longest_s = curves.values().flat_map(shown).fold(1.0, f64::max);
    let end_s = TICKS_S.into_iter().find(|&tick_s| tick_s >= longest_s).unwrap_or(longest_s);
    let across = |wait_s: f64| (wait_s / TICKS_S[0]).ln().max(0.0) / (end_s / TICKS_S[0]).ln();
    let ticks = TICKS_S.into_iter().filter(|&tick_s| tick_s <= end_s);
    let line = |curve: &Curve| {
        let rising =
            shown(curve).zip(1..).map(|(wait_s, percent)| (across(wait_s), f64::from(percent) / 100.0));
        let start = shown(curve).next().map(|wait_s| (across(wait_s), 0.0));
        let end = (1.0, shown(curve).count() as f64 / 100.0);
        points(start.into_iter().chain(rising).chain([end]).map(|(across, up)| PLOT.at(across, up)))
    };
    let chart = PLOT.draw(
        "The share of messages shown within each wait",
        ticks.map(|tick_s| (across(tick_s), words::span(tick_s))).collect(),
        [0, 25, 50, 75, 100].map(|percent| (f64::from(percent) / 100.0, format!("{percent}%"))).into(),
        html! {
            @for (cohort, curve) in curves.iter().rev() {
                polyline class=(style(cohort)) points=(line(curve)) {}
            }
        },
    );
    html! { div.pair { (chart) (table(curves)) } }
}

fn table(curves: &BTreeMap<Cohort, Curve>) -> Markup {
    html! {
        div.scroll tabindex="0" {
            table {
                tr { @for heading in HEADINGS { th scope="col" { (heading) } } }
                @for (cohort, curve) in curves {
                    tr {
                        th scope="row" {
                            (swatch(&style(cohort)))
                            (names(cohort.sort).1)
                            @if let Some(is_local) = cohort.is_local {
                                span.note { @if is_local { " on one island" } @else { " between islands" } }
                            }
                        }
                        td { (words::count(curve.count as u64)) }
                        @for percent in [50, 99, 100] { td { (words::span(curve.percentiles_s[percent - 1])) } }
                    }
                }
            }
        }
    }
}

fn style(cohort: &Cohort) -> String {
    format!("curve {}{}", names(cohort.sort).0, if cohort.is_local == Some(true) { " local" } else { "" })
}

/// For the style sheet, and for people.
fn names(sort: Sort) -> (&'static str, &'static str) {
    match sort {
        Sort::Call => ("call", "Call"),
        Sort::Answer => ("answer", "Call, until its caller knew"),
        Sort::Alert => ("alert", "Alert, for each resident"),
        Sort::Message(Class::Emergency) => ("emergency", "Emergency"),
        Sort::Message(Class::Normal) => ("normal", "Text"),
        Sort::Message(Class::Bulk) => ("bulk", "Bulk"),
    }
}
