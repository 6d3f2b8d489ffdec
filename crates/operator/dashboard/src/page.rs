//! A survey as a map and a table.

use harbor_draw::frame::Mood;
use harbor_draw::parts::{card, gauge, tiles};
use harbor_draw::{NodeLook, Row, Scene, frame, node_table, words};
use harbor_health::{Record, Stage};
use maud::{Markup, html};

use crate::survey::{Sighting, State, Survey};

/// So that one bundle doesn't look like a flood.
const FULL_HALO_BUNDLES: u64 = 100;
/// The map shows the rest.
const MOST_LINKS_NAMED: usize = 20;
const HEADINGS: [&str; 10] =
    ["State", "Heard", "Waiting", "Emergencies", "Duty", "Disk", "Battery", "Up for", "Plan", "Version"];
const MAP_NOTE: &str = "Each node and link as it was last reported. A channel has the colour of the most duty that any of \
    its members has spent.";
const NODES_NOTE: &str = "Every figure in a row is as old as its report. A late node has missed a turn on the air, and an \
    overdue one three. Old news has come over several radio hops, which can take hours. A count of over 16 that came by \
    radio is within 4%.";
const BORDERS_NOTE: &str =
    "The bundles that wait to cross each border, or have no way to that county, as the nodes last reported.";
const REMARKS_NOTE: &str = "What each node last reported. A truck carries copies, so its loss loses nothing.";
const ATTENTION_NOTE: &str = "The most urgent first. A name leads to its node on the map.";

/// `is_lost` if the gateway has stopped answering.
pub fn draw(survey: &Survey, is_lost: bool) -> String {
    let scene = scene(survey);
    let records = || survey.nodes.iter().filter_map(|node| node.record);
    let revoked = Vec::from_iter(survey.revoked());
    let up = survey.nodes.iter().filter(|node| node.is_current()).count();
    let content = html! {
        p.note {
            @if let Some(source) = survey.source { "As " (source) " knows it." }
            @else { "The gateway that was asked has been revoked, and is not believed." }
            @if !revoked.is_empty() { " Revoked: " (revoked.join(", ")) "." }
        }
        @if let Some(words) = survey.release_words() { p { (words) } }
        (tiles([
            ("Reporting", format!("{up} of {}", survey.nodes.len())),
            ("Unreachable or overdue", words::count(survey.count(State::Overdue) + survey.count(State::Unreachable))),
            ("Cut off", words::count(survey.count(State::CutOff))),
            ("Old or no news", words::count(survey.count(State::Old) + survey.unheard())),
            ("Bundles waiting", words::count(records().map(|record| record.waiting).sum())),
            ("Emergencies waiting", words::count(records().map(|record| record.emergencies).sum())),
        ]))
        div.attention { (attention(survey, &scene)) }
        (remarks(survey, &scene))
        @if !survey.borders.is_empty() { (card("Borders", BORDERS_NOTE, borders(survey))) }
        (card("Map", MAP_NOTE, scene.draw()))
        (card("Nodes", NODES_NOTE, node_table(&scene, &HEADINGS, survey.nodes.iter().map(row))))
    };
    let state = match is_lost {
        true => format!("No gateway has answered for {}", words::span(survey.since.as_secs().max(1) as f64)),
        false => survey.headline(),
    };
    frame::scene(&survey.plan.region.name, if is_lost { Mood::Bad } else { survey.mood() }, &state, content)
}

fn scene<'a>(survey: &Survey<'a>) -> Scene<'a> {
    let region = &survey.plan.region;
    let meanings = ["bundles waiting", "down", "unreachable or overdue"];
    let mut scene = Scene {
        full_load: FULL_HALO_BUNDLES,
        meanings,
        cut_links: survey.cut_links.clone(),
        ..Scene::of(region)
    };
    for sighting in &survey.nodes {
        let record = sighting.record.unwrap_or_default();
        let words = sighting
            .age
            .map(|_| format!("{} waiting {}", words::count(record.waiting), sighting.age_words()));
        scene.nodes[sighting.node.index()] = NodeLook {
            load: record.waiting,
            duty: f64::from(record.duty_percent) / 100.0,
            is_down: sighting.state <= State::Unreachable,
            is_unknown: [State::CutOff, State::Unheard, State::Old].contains(&sighting.state),
            is_still_trusted: survey.rollout.still_trusted.contains(&sighting.node),
            words: words.unwrap_or_default(),
        };
    }
    for (channel, look) in region.channels.iter().zip(&mut scene.channels) {
        look.duty = channel.members.iter().map(|member| scene.nodes[member.index()].duty).fold(0.0, f64::max);
    }
    scene
}

fn attention(survey: &Survey, scene: &Scene) -> Markup {
    let worried = Vec::from_iter(survey.nodes.iter().filter(|node| !node.worries.is_empty()));
    let row = |it: &&Sighting| Row {
        node: it.node,
        cells: vec![state(it), html! { span.prose { (it.worries.join("; ")) } }],
    };
    let region = &survey.plan.region;
    let links = survey.cut_links.iter().map(|link| &region.links[link.index()].name);
    let body = html! {
        @for notice in &survey.rollout.notices { p.breach { (notice) } }
        @if !survey.cut_links.is_empty() { p.breach { "Links down: " (words::some(links, MOST_LINKS_NAMED)) "." } }
        @if !worried.is_empty() { (node_table(scene, &["State", "Why"], worried.iter().map(row))) }
    };
    html! { @if !body.0.is_empty() { (card("Needs attention", ATTENTION_NOTE, body)) } }
}

fn remarks(survey: &Survey, scene: &Scene) -> Markup {
    let row = |it: &Sighting| {
        let remarks = Some(it.remarks()).filter(|remarks| !remarks.is_empty())?;
        Some(Row {
            node: it.node,
            cells: vec![html! { (it.age_words()) }, html! { span.prose { (remarks.join("; ")) } }],
        })
    };
    let rows = Vec::from_iter(survey.nodes.iter().filter_map(row));
    html! { @if !rows.is_empty() { (card("Under way", REMARKS_NOTE, node_table(scene, &["Heard", "What"], rows.into_iter()))) } }
}

fn borders(survey: &Survey) -> Markup {
    html! {
        table {
            thead { tr { @for heading in ["County", "State", "Waiting"] { th scope="col" { (heading) } } } }
            tbody {
                @for border in &survey.borders {
                    tr {
                        th scope="row" { (border.county) }
                        td { span.bad[border.is_down()] { (border.state_words()) } }
                        td { (words::count(border.waiting)) }
                    }
                }
            }
        }
    }
}

fn state(sighting: &Sighting) -> Markup {
    let (is_bad, is_doubtful) = (sighting.state <= State::Unreachable, sighting.state <= State::Late);
    html! { span.bad[is_bad].warning[is_doubtful && !is_bad] { (sighting.state_words()) } }
}

fn row(sighting: &Sighting) -> Row {
    let mut cells = vec![state(sighting), html! { (sighting.age_words()) }];
    cells.extend(
        sighting.record.as_ref().map(|record| figures(record, sighting.has_latest_plan)).unwrap_or_default(),
    );
    Row { node: sighting.node, cells }
}

fn figures(record: &Record, has_latest_plan: bool) -> [Markup; 8] {
    let [major, minor, patch] = record.release;
    [
        html! { (words::count(record.waiting)) },
        html! { (words::count(record.emergencies)) },
        gauge(f64::from(record.duty_percent) / 100.0),
        gauge(f64::from(record.disk_percent) / 100.0),
        html! { @if let Some(battery) = record.battery { (harbor_status::battery_words(battery)) } },
        html! { @if record.uptime.is_zero() { "under 1 min" } @else { (words::span(record.uptime.as_secs_f64())) } },
        html! { @if has_latest_plan { "latest" } @else { span.bad { "another" } } },
        html! { (major) "." (minor) "." (patch) @if record.notes.update.stage == Stage::Running { ", release " (record.notes.update.number) } },
    ]
}
