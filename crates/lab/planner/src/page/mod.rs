//! The planner's page, in the order of a budget meeting: who can call for help, the plan, the
//! evidence, and what to buy.

mod assumptions;
mod equipment;
mod losses;
mod plan;
mod power;
mod spares;
mod standing;
mod verdict;

use harbor_draw::parts::{card, nothing};
use harbor_draw::{Proposal, frame, words};
use harbor_region::{LinkId, Medium};
use harbor_report::{charts, scene_of};
use maud::{Markup, html};

pub use self::verdict::verdict;
use crate::{Assessment, Findings, Method};

const LIMITS_SHOWN: usize = 5;

const WAITS_NOTE: &str = "The share of messages shown within each time from their send. An island is what \
    stays joined without fiber or radio. Mail within one needs no radio, and is not played.";
const PLACES_NOTE: &str =
    "A district is an island's gateways with the radio nodes nearest to them. The slowest come first.";
const LIMITS_NOTE: &str = "What was full for longest while texts waited, with the most mail behind it. A channel is \
    full when it is on the air for half of the time. Where the law limits duty, a modem is full when it has \
    spent 80% of that, or over a third while its channel has time to spare.";

pub fn page(findings: &Findings) -> String {
    let Assessment { region, trial, .. } = findings.best();
    let mut scene = scene_of(region, &trial.summary);
    let fiber = (0..).map(LinkId).zip(&region.links).filter(|(_, link)| link.medium == Medium::Fiber);
    scene.cut_links.extend(fiber.map(|(id, _)| id));
    let which =
        if findings.planned.is_some() { "This and all that follows is the designed network. " } else { "" };
    let mut map_note = format!(
        "{which}Each channel and node is at its fullest, and even a good channel fills in the burst."
    );
    if let Some(Method::Grown(growth)) = findings.planned.as_ref().map(|planned| &planned.method) {
        scene.proposals.extend((1..).zip(&growth.steps).map(|(number, step)| Proposal {
            ends: step.addition.ends(),
            label: format!("{number}"),
            words: step.addition.describe(region),
        }));
        map_note += " The numbered lines are the additions above.";
    }
    if !findings.gaps.is_empty() {
        map_note += " A question mark is a gap that nothing spans.";
    }
    scene.proposals.extend(findings.gaps.iter().map(|gap| Proposal {
        ends: gap.ends,
        label: "?".into(),
        words: verdict::gap(findings, gap),
    }));
    let content = html! {
        (standing::heading(findings))
        (standing::headlines(findings))
        (standing::card(findings))
        (plan::card(findings))
        (card("Map", &map_note, scene.draw()))
        (losses::card(findings, &scene))
        (spares::card(findings))
        (power::card(findings))
        @if trial.waits.radio_share > 0.0 {
            (card("How long messages wait", WAITS_NOTE, charts::waits(&trial.figures.curves)))
            (card("From where to where", PLACES_NOTE, charts::places(&scene, &trial.figures.trips)))
            (card("What the limit is", LIMITS_NOTE, limits(findings.best())))
            (charts::strain(&scene, &trial.summary.air))
        }
        (assumptions::card(findings))
        (equipment::installation(findings))
        (equipment::parts(findings))
    };
    frame::standalone(&format!("{}: network design", region.name), content)
}

/// The storm ends with the cut, so nothing is known of a longer wait.
fn span(findings: &Findings, wait_s: f64) -> String {
    match wait_s {
        f64::INFINITY => format!("over {}", words::span(findings.ground.options.cut.as_secs_f64())),
        0.0 => "no wait".into(),
        _ => words::span(wait_s),
    }
}

fn money(amount: f64) -> String {
    words::count(amount.round() as u64)
}

fn kilobits(rate_bps: u32) -> String {
    format!("{:.1} kbit/s", f64::from(rate_bps) / 1e3)
}

fn caveat(findings: &Findings) -> Option<String> {
    let times = findings.shortening;
    (times > 1).then(|| {
        format!(
            "To save time, these were compared in a storm {times} times shorter. Its waits run long, so read them \
            only against each other. The design's figures at the top of the page are from the whole storm."
        )
    })
}

fn limits(network: &Assessment) -> Markup {
    if network.limits.is_empty() {
        return nothing("No channel or modem was full.");
    }
    let rows = network.limits.iter().take(LIMITS_SHOWN).map(|limit| html! {
        th scope="row" {
            @if let Some(node) = &limit.modem { "The modem at " (node) span.note { " on " (limit.channel) } }
            @else { "The channel " (limit.channel) }
        }
        td { @if limit.modem.is_some() { "duty" } @else { "time" } }
        td { (words::span(limit.full_s)) }
        td { (words::count(limit.queue)) }
    });
    table(&["What", "Runs out of", "Full for", "Longest queue"], rows)
}

fn row_heading(words: &str) -> Markup {
    html! { th scope="row" { span.prose { (words) } } }
}

fn table(headings: &[&str], rows: impl IntoIterator<Item = Markup>) -> Markup {
    html! {
        div.scroll tabindex="0" {
            table {
                thead { tr { @for heading in headings { th scope="col" { (heading) } } } }
                tbody { @for row in rows { tr { (row) } } }
            }
        }
    }
}
