//! The report: one page that needs no other file, no script and no network.

use harbor_bundle::Class;
use harbor_check::{Breach, Cohort, Promise, Report, Sort, Verdict};
use harbor_draw::frame::Mood;
use harbor_draw::parts::{card, gauge, tiles};
use harbor_draw::{Row, Scene, frame, node_table, words};
use harbor_scenario::{FileError, Scenario, Step, Summary};
use indicatif::BinaryBytes;
use maud::{Markup, html};

use crate::charts::{self, Backlog};
use crate::faults::{Course, Faults};
use crate::looks::scene_of;
use crate::why;
use harbor_check::past::Past;

/// Half of the page's width.
const BACKLOG_SIZE: (f64, f64) = (520.0, 300.0);

const MAP_NOTE: &str = "Everything at its worst. Point at a node, link or channel for its figures.";
const PLACES_NOTE: &str = "Calls, emergencies and texts, from send to shown, the slowest first. A district is the gateways of \
    one island and the nodes nearest to them, and is named after its first gateway.";
const WHY_NOTE: &str = "Mail that waited for 10 s or more, in the slowest districts. A sample of each row is traced through \
    the timeline, along its quickest way at that time. Times count from the start of the run.";
const NODES_NOTE: &str = "Those where most waited come first. A name leads to its node on the map.";
const WAITS_NOTE: &str = "The share of messages shown within each time from their send. An island is what \
    stays joined without fiber or radio. Refusals, and senders who abuse the emergency flag, are left out.";
const BACKLOG_NOTE: &str = "Bundles that nodes held for someone else, with or without a route.";
const AIRTIME_NOTE: &str = "Summed over all channels. Grey is the protocol's overhead.";
const PROMISES_NOTE: &str = "Checked against what residents' apps saw, and nothing inside the nodes.";

/// Draws the run of `scenario` that left this summary and this check. It reads the timeline once.
pub fn page(scenario: &Scenario, summary: &Summary, check: &Report) -> Result<String, FileError> {
    let (region, mut course, mut suffered) = (&scenario.region, Course::default(), Faults::default());
    let mut past = Past::new(scenario, summary.ended_s);
    for step in scenario.timeline()? {
        let Step { at, action } = step?;
        if at.as_secs_f64() > summary.ended_s {
            break;
        }
        course.follow(at.as_secs_f64(), &action);
        past.follow(at.as_secs_f64(), &action);
        suffered.suffer(&action);
    }
    let mut scene = scene_of(region, summary);
    suffered.show(&mut scene);
    let until_s = summary.eventful_s();
    let samples = &summary.backlog[..summary.backlog.partition_point(|sample| sample.t <= until_s)];
    let backlog = Backlog { samples, cuts_s: &course.cuts_s, span_s: 0.0..until_s };
    let calm = if until_s < summary.ended_s {
        " It stayed under 2% of its peak for the rest of the run."
    } else {
        ""
    };
    let trips = check.figures.calls.iter().chain(&check.figures.trips);
    let content = html! {
        (heading(scenario, summary, check))
        (headlines(check))
        (card("Map", MAP_NOTE, scene.draw()))
        (card("Waits by class", WAITS_NOTE, charts::waits(&check.figures.curves)))
        (card("Waits by place", PLACES_NOTE, charts::places(&scene, trips)))
        (card("Why they waited", WHY_NOTE, why::table(&past, &summary.air, &check.figures)))
        (charts::strain(&scene, &summary.air))
        div.pair {
            (card("Backlog over time", &[BACKLOG_NOTE, calm].concat(), charts::backlog(backlog, BACKLOG_SIZE)))
            (card("Airtime by purpose", AIRTIME_NOTE, charts::airtime(region, summary)))
        }
        (card("Nodes", NODES_NOTE, nodes(&scene, summary, &past)))
        (card("The promises", PROMISES_NOTE, promises(check)))
    };
    Ok(frame::standalone(&format!("{}: run report", region.name), content))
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
            @let mood = match verdict {
                Verdict::Held => Mood::Good,
                Verdict::Unfinished(_) => Mood::Doubtful,
                _ => Mood::Bad,
            };
            p.badge.(mood.class()) { (verdict) }
        }
    }
}

fn headlines(check: &Report) -> Markup {
    let counts = [
        ("Sent", "sent"),
        ("Delivered", "delivered"),
        ("Refused", "refused"),
        ("Never shown", "unshown"),
        ("Not yet settled", "unsettled"),
    ];
    let counts =
        counts.map(|(label, name)| (label, words::count(check.figures.get(name).unwrap_or(0.0) as u64)));
    let curves = &check.figures.curves;
    let longest = |label, sorts: &[Sort]| {
        let curves = curves.iter().filter(|(cohort, _)| sorts.contains(&cohort.sort));
        Some((label, words::span(curves.map(|(_, curve)| curve.percentiles_s[99]).reduce(f64::max)?)))
    };
    let between = curves.get(&Cohort { sort: Sort::Message(Class::Emergency), is_local: Some(false) });
    let between =
        between.map(|curve| ("Emergency texts' p99, between islands", words::span(curve.percentiles_s[98])));
    let calls = &check.figures.calls;
    let count = |label, count: usize| (!calls.is_empty()).then(|| (label, words::count(count as u64)));
    let urgent = [
        longest("Longest wait of an emergency", &[Sort::Call, Sort::Message(Class::Emergency)]),
        count("Calls", calls.len()),
        count("Calls never shown", calls.iter().filter(|call| call.wait_s.is_infinite()).count()),
        longest("Longest until a caller knew", &[Sort::Answer]),
        between,
    ];
    html! {
        @if urgent[0].is_some() { (tiles(urgent.into_iter().flatten())) }
        (tiles(counts))
    }
}

fn nodes(scene: &Scene, summary: &Summary, past: &Past) -> Markup {
    let mut nodes = Vec::from_iter(scene.region.node_ids());
    nodes.sort_by_key(|id| std::cmp::Reverse(scene.nodes[id.index()].load));
    let row = |node: harbor_region::NodeId| {
        let (look, name) = (&scene.nodes[node.index()], &scene.region.node(node).name);
        let counted = summary.nodes.get(name).cloned().unwrap_or_default();
        let modems = summary.channels.values().filter_map(|channel| channel.modems.get(name));
        let cells = vec![
            html! { (words::count(look.load)) },
            html! { (words::span(modems.fold(0.0, |sum, modem| sum + modem.airtime_s))) },
            gauge(look.duty),
            html! { (BinaryBytes(counted.peak_store_bytes)) },
            html! { span.prose.bad { (why::faults_of(past, node)) } },
        ];
        Row { node, cells }
    };
    node_table(
        scene,
        &["Most waiting", "On the air", "Peak duty", "Peak store", "Faults"],
        nodes.into_iter().map(row),
    )
}

fn promises(check: &Report) -> Markup {
    html! {
        ol.pair.promises {
            @for promise in Promise::ALL {
                li {
                    @if check.breaches_of(promise).next().is_none() {
                        span.badge.good { @if check.unfinished.is_some() { "so far" } @else { "held" } }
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
