//! The planner's page: the verdict, what to add, the map, who waits, what is full, and weak sites.

mod additions;
mod losses;

use harbor_draw::parts::{card, nothing, tiles};
use harbor_draw::{Proposal, frame, words};
use harbor_report::{charts, scene_of};
use maud::{Markup, html};

use crate::Findings;
use crate::losses::residents_at;

/// The network's own target for 99 emergencies in 100.
const EMERGENCY_TARGET_S: f64 = 10.0;
const LIMITS_SHOWN: usize = 5;

const MAP_NOTE: &str = "Each channel and node at its fullest. The numbered lines are the additions above.";
const WAITS_NOTE: &str = "The share of messages shown within each time from their send. An island is what \
    stays joined without fiber or radio. Mail within one needs no radio, and is not played.";
const PLACES_NOTE: &str =
    "A district is an island's gateways with the radio nodes nearest to them. The slowest come first.";
const LIMITS_NOTE: &str = "What was full for longest while texts waited, with the most mail behind it. A channel is \
    full when it is on the air for half of the time, and a modem when it has \
    spent 80% of its duty, or over a third while its channel has time to spare.";

pub fn page(findings: &Findings) -> String {
    let Findings { region, today, steps, .. } = findings;
    let mut scene = scene_of(region, &today.summary);
    let proposals = (1..).zip(steps).map(|(number, step)| Proposal {
        ends: step.addition.ends(),
        label: format!("{number}"),
        words: step.addition.describe(&step.grown),
    });
    scene.proposals = proposals.collect();
    let content = html! {
        (heading(findings))
        (headlines(findings))
        (additions::card(findings))
        (card("Map", MAP_NOTE, scene.draw()))
        (card("How long messages wait", WAITS_NOTE, charts::waits(&today.figures.curves)))
        (card("From where to where", PLACES_NOTE, charts::places(&scene, &today.figures.trips)))
        (card("What the limit is", LIMITS_NOTE, limits(findings)))
        (charts::strain(&scene, &today.summary.air))
        (losses::card(findings, &scene))
        (card("What was assumed", "No radio hardware was measured, and nothing here knows the terrain.", assumptions(findings)))
    };
    frame::standalone(&format!("{}: storm plan", region.name), content)
}

/// The findings in a few sentences, for a terminal.
pub fn verdict(findings: &Findings) -> Vec<String> {
    let waits = |waits: crate::Waits| {
        let [emergency, median, p99] = [waits.emergency_p99_s, waits.text_median_s, waits.text_p99_s]
            .map(|wait_s| span(findings, wait_s));
        format!("emergency p99 {emergency}, text median {median}, text p99 {p99}")
    };
    let mut lines =
        vec![format!("{}. Between islands: {}.", standing(findings).1, waits(findings.today.waits))];
    lines.extend(findings.limits.first().map(|limit| format!("The limit is {limit}.")));
    if let Some(caveat) = caveat(findings).filter(|_| !findings.steps.is_empty()) {
        lines
            .push(format!("Additions follow. {caveat}\n0. The region as it is: {}.", waits(findings.before)));
    }
    for (number, step) in (1..).zip(&findings.steps) {
        lines.push(format!("{number}. {}: {}.", step.addition.describe(&step.grown), waits(step.waits)));
    }
    lines
}

/// The storm ends with the cut, so nothing is known of a longer wait.
fn span(findings: &Findings, wait_s: f64) -> String {
    if wait_s.is_finite() {
        words::span(wait_s)
    } else {
        format!("over {}", words::span(findings.options.cut.as_secs_f64()))
    }
}

fn caveat(findings: &Findings) -> Option<String> {
    let times = findings.shortening;
    (times > 1).then(|| {
        format!(
            "To save time, these were compared in a storm {times} times shorter, and its waits scaled back. Those run \
            long, so read them only against each other. With --shorten 1, each plays the whole storm."
        )
    })
}

/// Its mood for the style sheet, and its words.
fn standing(findings: &Findings) -> (&'static str, String) {
    let (waits, cut) = (findings.today.waits, words::span(findings.options.cut.as_secs_f64()));
    match residents_at(&findings.stranded, &findings.residents) {
        stranded @ 1.. => ("bad", format!("A fiber cut strands {}", words::counted(stranded, "resident"))),
        0 if waits.emergency_p99_s > EMERGENCY_TARGET_S => {
            ("bad", format!("Emergencies take over {EMERGENCY_TARGET_S} s"))
        }
        0 if waits.text_p99_s.is_infinite() => ("warning", format!("Texts take over {cut}")),
        0 => ("good", "It carries the storm".into()),
    }
}

fn heading(findings: &Findings) -> Markup {
    let (region, (mood, standing)) = (&findings.region, standing(findings));
    let residents = findings.residents.iter().copied().map(u64::from).sum();
    html! {
        header {
            div {
                h1 { (region.name) }
                p.note {
                    (words::counted(region.nodes.len() as u64, "node")) " and " (words::counted(residents, "resident"))
                    ", with the fiber cut for " (words::span(findings.options.cut.as_secs_f64()))
                }
            }
            p.badge.(mood) { (standing) }
        }
    }
}

fn headlines(findings: &Findings) -> Markup {
    let waits = findings.today.waits;
    let worst_loss = findings.losses.first().map_or(0, |loss| loss.cut_off);
    tiles([
        ("Emergency p99, between islands", span(findings, waits.emergency_p99_s)),
        ("Text median, between islands", span(findings, waits.text_median_s)),
        ("Text p99: one in 100 waits longer", span(findings, waits.text_p99_s)),
        ("Still waiting when the fiber returns", words::count(waits.never_shown as u64)),
        ("Most residents cut off by one site's loss", words::count(worst_loss)),
    ])
}

fn limits(findings: &Findings) -> Markup {
    if findings.limits.is_empty() {
        return nothing("No channel ran out of time, and no modem of duty.");
    }
    let rows = findings.limits.iter().take(LIMITS_SHOWN).map(|limit| html! {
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

fn assumptions(findings: &Findings) -> Markup {
    let (options, lab) = (&findings.options, findings.region.in_lab());
    let mut kinds: Vec<_> = lab.channels.iter().map(|channel| channel.radio.kind().word()).collect();
    kinds.sort_unstable();
    kinds.dedup();
    html! {
        p {
            "As the fiber is cut, each resident writes six texts in two minutes, and then two an hour for an hour. "
            "One in 200 is an emergency, and one in 100 a photo. Of a resident's contacts, 55% are in their own district and 30% in the next. "
            @if findings.region.desks.is_empty() { "The region lists no desk, so emergencies go to contacts. " }
            @else { "Two emergencies in five go to the nearest desk. " }
            @if !kinds.is_empty() { "Radios are models of the kind " (kinds.join(" and ")) ", and their range is a circle. " }
            "A new Wi-Fi link may span " (options.wifi_km) " km and a new radio hop " (options.radio_km) " km, with a clear line of sight. "
            "This is the storm of seed " (options.seed) ". Another seed shows how much is chance."
        }
    }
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
