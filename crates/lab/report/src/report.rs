//! The report: one page that needs no other file, no script and no network.

use harbor_bundle::Class;
use harbor_check::{Breach, Cohort, Promise, Report};
use harbor_region::Region;
use harbor_scenario::{FileError, Scenario, Step, Summary};
use indicatif::BinaryBytes;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::charts::{self, Backlog};
use crate::faults::{Course, Faults};
use crate::map::Scene;
use crate::parts::{card, tiles};
use crate::{STYLE, words};

/// A second line of defence behind the templates' escaping: nothing runs, and nothing is fetched.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";
/// Half of the page's width.
const BACKLOG_SIZE: (f64, f64) = (520.0, 300.0);

const MAP_NOTE: &str = "Point at a node, link or channel for its figures.";
const WAITS_NOTE: &str = "The share of messages shown within each time from their send. An island is what \
    stays joined without fiber or radio. Refusals, and senders who abuse the emergency flag, are left out.";
const BACKLOG_NOTE: &str = "Bundles that had yet to leave the nodes that held them.";
const AIRTIME_NOTE: &str = "Summed over all channels. Grey is the protocol's overhead.";
const PROMISES_NOTE: &str = "Checked against what residents' apps saw, and nothing inside the nodes.";

/// Draws the run of `scenario` that left this summary and this check. It reads the timeline once.
pub fn page(scenario: &Scenario, summary: &Summary, check: &Report) -> Result<String, FileError> {
    let (region, mut course, mut suffered) = (&scenario.region, Course::default(), Faults::default());
    for step in scenario.timeline()? {
        let Step { at, action } = step?;
        if at.as_secs_f64() > summary.ended_s {
            break;
        }
        course.follow(at.as_secs_f64(), &action);
        suffered.suffer(&action);
    }
    let backlog = Backlog { samples: &summary.backlog, cuts_s: &course.cuts_s, span_s: 0.0..summary.ended_s };
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta http-equiv="Content-Security-Policy" content=(POLICY);
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (region.name) ": run report" }
                style { (PreEscaped(STYLE)) }
            }
            body { main {
                (heading(scenario, summary, check))
                (headlines(check))
                (card("Map", MAP_NOTE, map(region, summary, &suffered)))
                (card("Waits by class", WAITS_NOTE, charts::waits(&check.figures.curves)))
                div.pair {
                    (card("Backlog over time", BACKLOG_NOTE, charts::backlog(backlog, BACKLOG_SIZE)))
                    (card("Airtime by purpose", AIRTIME_NOTE, charts::airtime(region, summary)))
                }
                (card("The promises", PROMISES_NOTE, promises(check)))
            } }
        }
    };
    Ok(page.into_string())
}

fn heading(scenario: &Scenario, summary: &Summary, check: &Report) -> Markup {
    html! {
        header {
            div {
                h1 { (scenario.region.name) }
                p.note {
                    (words::counted(scenario.region.nodes.len() as u64, "node")) " and "
                    (words::counted(scenario.residents.len() as u64, "resident")) ", played for "
                    (words::span(summary.ended_s))
                }
            }
            @let verdict = check.verdict();
            p.badge.(if verdict == harbor_check::Verdict::Held { "good" } else { "bad" }) { (verdict) }
        }
    }
}

fn headlines(check: &Report) -> Markup {
    let counts = [
        ("Sent", "sent"),
        ("Delivered", "delivered"),
        ("Refused", "refused"),
        ("Expired", "expired"),
        ("Not yet settled", "unsettled"),
    ];
    let counts =
        counts.map(|(label, name)| (label, words::count(check.figures.get(name).unwrap_or(0.0) as u64)));
    let emergencies = check.figures.curves.get(&Cohort { class: Class::Emergency, is_local: false });
    let wait =
        emergencies.map(|curve| ("Emergency p99, between islands", words::span(curve.percentiles_s[98])));
    tiles(counts.into_iter().chain(wait))
}

fn map(region: &Region, summary: &Summary, faults: &Faults) -> Markup {
    let airtimes_s = region
        .channels
        .iter()
        .map(|channel| summary.channels.get(&channel.name).map_or(0.0, |it| it.airtime_s));
    let stores =
        region.nodes.iter().map(|node| summary.nodes.get(&node.name).map_or(0, |it| it.peak_store_bytes));
    let scene = Scene {
        region,
        faults,
        busy: airtimes_s.map(|airtime_s| airtime_s / summary.ended_s.max(1.0)).collect(),
        loads: stores.map(|bytes| (bytes, format!("stored at most {}", BinaryBytes(bytes)))).collect(),
        full_load: 0,
        meanings: ["peak store", "cut for a time", "down for a time"],
    };
    scene.draw()
}

fn promises(check: &Report) -> Markup {
    html! {
        ol.pair.promises {
            @for promise in Promise::ALL {
                li {
                    @if check.breaches_of(promise).next().is_none() {
                        span.badge.good { "held" }
                    } @else {
                        span.badge.bad { "broken" }
                    }
                    div {
                        strong { (promise) }
                        p.note { (meaning(promise)) }
                        @for (fault, Breach { count, example }) in check.breaches_of(promise) {
                            p.breach { (words::count(*count)) " × " (fault) ", such as " (example) }
                        }
                    }
                }
            }
        }
        details {
            summary { "All the figures of " code { "harbor check" } }
            pre.scroll tabindex="0" { (check) }
        }
    }
}

fn meaning(promise: Promise) -> &'static str {
    match promise {
        Promise::Durable => "An accepted message is delivered, or reported expired at its lifetime.",
        Promise::ExactlyOnce => "Each message is shown once, whatever carriers and retries brought it.",
        Promise::Ordered => "Messages stand in send order, and each gap is marked pending or missing.",
        Promise::Authentic => "Everything shown is what somebody sent, byte for byte.",
        Promise::NeverLostToOverload => "Only bulk is refused for overload, and a refusal leaves no gap.",
    }
}
