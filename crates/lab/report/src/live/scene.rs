//! How the live page shows a run.

use std::cmp::Reverse;

use harbor_draw::frame::Mood;
use harbor_draw::parts::{card, gauge, tiles};
use harbor_draw::{Row, Scene, frame, node_table, words};
use harbor_region::{LinkId, Medium, NodeId, Region};
use harbor_run::Stage;
use harbor_scenario::AirCourse;
use maud::{Markup, html};

use super::Ending;
use super::view::View;
use crate::charts::{self, Backlog};

const SHORTEST_CHART_S: f64 = 60.0;
/// So that one bundle doesn't look like a flood.
const FULL_HALO_BUNDLES: u64 = 10;
/// A channel's colour is its mean over this many of the latest steps, of which the last is unfinished.
const BUSY_STEPS: usize = 3;

pub fn draw(mut view: View, region: &Region) -> String {
    view.samples.make_contiguous();
    let air = view.air.clone().course(region, view.at_s);
    let scene = scene(&view, region, &air);
    let (mood, state) = state(&view, &scene);
    let content = html! {
        p.note hidden[!view.is_over] data-last[view.is_over] { "This is how the run ended. The page no longer changes." }
        @if let (true, Ending::Failed(reason)) = (view.is_over, &view.ending) { p.breach { "Why: " (reason) } }
        (tiles([
            ("Time", words::clock(view.at_s)),
            ("Messages saved", words::count(view.accepted)),
            ("Messages shown", words::count(view.shown)),
            ("Bundles waiting", words::count(scene.nodes.iter().map(|node| node.load).sum())),
            ("Emergencies waiting", words::count(view.nodes.iter().map(|node| node.waiting[0]).sum())),
            ("Radio frames", words::count(view.frames)),
        ]))
        section.card aria-label="Map" { (scene.draw()) }
        (card("Backlog", "Bundles that nodes hold for someone else, with or without a route.", backlog(&view)))
        (charts::strain(&scene, &air))
        (card("Nodes", "Those in trouble first. A name leads to its node on the map.", nodes(&view, &scene)))
    };
    frame::scene(&region.name, mood, &state, content)
}

fn scene<'a>(view: &View, region: &'a Region, air: &AirCourse) -> Scene<'a> {
    let mut scene = Scene { full_load: FULL_HALO_BUNDLES, ..Scene::of(region) };
    for (index, (node, look)) in view.nodes.iter().zip(&mut scene.nodes).enumerate() {
        (look.load, look.is_down) = (node.waiting.iter().sum(), view.is_down(index));
        look.duty = node.duty.values().copied().fold(0.0, f64::max);
        look.words =
            format!("{}, {} waiting", words::counted(node.apps, "app"), words::counted(look.load, "bundle"));
    }
    for (channel, look) in region.channels.iter().zip(&mut scene.channels) {
        let latest = air.channels.get(&channel.name).into_iter().flatten().rev().take(BUSY_STEPS);
        let span_s = (BUSY_STEPS as f64 * air.step_s - (-view.at_s).rem_euclid(air.step_s)).min(view.at_s);
        let busy_s = latest.fold(0.0, |sum, &percent| sum + air.step_s * f64::from(percent) / 100.0);
        look.busy = Some((busy_s / span_s.max(1.0)).min(1.0));
        let duties = channel.members.iter().filter_map(|id| view.nodes[id.index()].duty.get(&channel.name));
        look.duty = duties.copied().fold(0.0, f64::max);
    }
    view.course.now.show(&mut scene);
    // A link that both of its running ends find down is cut, whether or not the timeline says so.
    let finds_down =
        |end: NodeId, name| !view.is_down(end.index()) && view.nodes[end.index()].links_down.contains(name);
    let links = (0..).map(LinkId).zip(&region.links).filter(|(_, link)| link.window.is_none());
    let down = links.filter(|(_, link)| finds_down(link.a, &link.name) && finds_down(link.b, &link.name));
    if view.stage == Stage::Playing {
        scene.cut_links.extend(down.map(|(id, _)| id));
    }
    scene
}

fn backlog(view: &View) -> Markup {
    let samples = view.samples.as_slices().0;
    let start_s = samples.first().map_or(0.0, |sample| sample.t.floor());
    let cuts_s = Vec::from_iter(view.course.cuts_s.iter().map(|cut| cut.start..cut.end.min(view.at_s)));
    let span_s = start_s..view.at_s.max(start_s + SHORTEST_CHART_S);
    charts::backlog(Backlog { samples, cuts_s: &cuts_s, span_s }, (1100.0, 170.0))
}

fn nodes(view: &View, scene: &Scene) -> Markup {
    let mut nodes = Vec::from_iter(scene.region.node_ids());
    nodes.sort_by_key(|id| {
        Reverse((scene.nodes[id.index()].is_down, !view.nodes[id.index()].problems.is_empty()))
    });
    let row = |id: NodeId| {
        let (node, look) = (&view.nodes[id.index()], &scene.nodes[id.index()]);
        let problems = node.problems.iter().map(|it| format!("{} {}: {}", it.part, it.name, it.cause));
        let cells = vec![
            html! { @if look.is_down { span.bad { "down" } } @else if node.heard_s.is_some() { "up" } @else { "unheard" } },
            html! { (words::count(node.apps)) },
            html! { (words::count(look.load)) },
            gauge(look.duty),
            html! { span.prose { (Vec::from_iter(problems).join("; ")) } },
        ];
        Row { node: id, cells }
    };
    node_table(scene, &["State", "Apps", "Waiting", "Duty", "Problems"], nodes.into_iter().map(row))
}

/// Whether all is well, and the words for it.
fn state(view: &View, scene: &Scene) -> (Mood, String) {
    let running = || view.nodes.iter().zip(&scene.nodes).filter(|(_, look)| !look.is_down);
    let with = |part| running().filter(|(node, _)| node.problems.iter().any(|it| it.part == part)).count();
    let is_fiber =
        scene.cut_links.iter().all(|link| scene.region.links[link.index()].medium == Medium::Fiber);
    let troubles = [
        (scene.cut_links.len(), if is_fiber { "fiber link" } else { "link" }, "cut"),
        (scene.channels.iter().filter(|channel| channel.is_cut).count(), "channel", "cut"),
        (scene.nodes.iter().filter(|node| node.is_down).count(), "node", "down"),
        (with("emergency"), "node", "with a stuck emergency"),
        (with("store"), "node", "with a failing disk"),
        (with("room"), "node", "too full for texts"),
    ];
    let troubles = troubles.into_iter().filter(|trouble| trouble.0 > 0);
    let troubles = Vec::from_iter(
        troubles.map(|(count, noun, fate)| format!("{} {fate}", words::counted(count as u64, noun))),
    );
    let troubles = troubles.join(", ");
    match (view.is_over.then_some(&view.ending), view.stage) {
        (Some(Ending::Failed(_)), _) => (Mood::Bad, "The run failed".into()),
        (Some(Ending::Stopped), _) => (Mood::Doubtful, "The run was stopped before its end".into()),
        (Some(Ending::Played), _) if troubles.is_empty() => (Mood::Good, "The run is over".into()),
        (Some(Ending::Played), _) => (Mood::Doubtful, format!("The run is over, and leaves {troubles}")),
        (None, Stage::MakingApps) => (Mood::Good, "Making the residents' apps".into()),
        (None, Stage::Starting) => (Mood::Good, "Starting the nodes".into()),
        (None, Stage::Stopping) => (Mood::Doubtful, "Stopping the nodes".into()),
        (None, Stage::Playing) if troubles.is_empty() => (Mood::Good, "Nothing is cut".into()),
        (None, Stage::Playing) => (Mood::Bad, troubles),
    }
}
