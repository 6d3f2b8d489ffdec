//! The map: radio channels coloured by how full they are, links as lines, and nodes with a halo for their load.
//!
//! Zoom needs no script: a radio button sets the drawing's width, and the style sheet shrinks the marks to match.

mod layout;
mod legend;
mod shapes;

use std::collections::BTreeSet;

use harbor_region::{LinkId, Medium, NodeId, NodeKind, Region, word_for};
use maud::{Markup, html};

use self::layout::{Layout, Point, WIDTH, ZOOMS};
use self::shapes::{Shape, Shapes};
use crate::parts::{heat, points, round_step, tenth};
use crate::words;

/// About the radius of a full halo, in marks.
const HALO: f64 = 4.2;
/// How far a channel's area reaches past its members, in marks.
const CHANNEL_RIM: f64 = 1.6;
/// A node gets a ring when one of its modems has spent this much of its duty.
const RINGED_DUTY: f64 = 0.65;

const UNKNOWN: &str = "no recent news";

/// What to show on a region. Each list is in the region's order.
pub struct Scene<'a> {
    pub region: &'a Region,
    /// Tells this map's elements from those of another on the same page.
    pub id: &'a str,
    pub nodes: Vec<NodeLook>,
    pub channels: Vec<ChannelLook>,
    pub cut_links: BTreeSet<LinkId>,
    pub proposals: Vec<Proposal>,
    /// The load that fills a halo, unless some node has more.
    pub full_load: u64,
    /// For the legend: what a halo, a cut path and a crossed-out node mean here.
    pub meanings: [&'a str; 3],
}

#[derive(Clone, Debug, Default)]
pub struct NodeLook {
    pub load: u64,
    /// The share of its allowance that its hardest-pressed modem has spent.
    pub duty: f64,
    pub is_down: bool,
    /// Nothing recent can be known of it, so it may be up or down.
    pub is_unknown: bool,
    /// It is drawn though the region has revoked it.
    pub is_still_trusted: bool,
    /// For its tooltip.
    pub words: String,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ChannelLook {
    /// The share of the time for which it carries frames, if that is known.
    pub busy: Option<f64>,
    /// The share of its allowance that its hardest-pressed modem has spent.
    pub duty: f64,
    pub is_cut: bool,
}

/// A path that the region does not have yet.
#[derive(Clone, Debug)]
pub struct Proposal {
    pub ends: [NodeId; 2],
    /// A character or two, written on the line.
    pub label: String,
    pub words: String,
}

impl ChannelLook {
    /// How close it is to running out of time or of duty.
    pub fn strain(&self) -> f64 {
        self.duty.max(self.busy.unwrap_or(0.0))
    }
}

impl<'a> Scene<'a> {
    pub(crate) fn shows(&self, node: NodeId) -> bool {
        !self.region.node(node).revoked || self.nodes[node.index()].is_still_trusted
    }

    /// An idle region in good order.
    pub fn of(region: &'a Region) -> Self {
        Self {
            region,
            id: "map",
            nodes: vec![NodeLook::default(); region.nodes.len()],
            channels: vec![ChannelLook::default(); region.channels.len()],
            cut_links: BTreeSet::new(),
            proposals: Vec::new(),
            full_load: 0,
            meanings: ["bundles waiting", "cut", "down"],
        }
    }

    pub fn draw(&self) -> Markup {
        let layout = Layout::of(self.region);
        let shapes = Shapes::of(self.region, &layout);
        // For `underlay.js`.
        let ((east_km, north_km), width_km) = (layout.middle_km, WIDTH / layout.units_per_km);
        let earth = self
            .region
            .origin
            .map(|it| format!("{} {} {east_km} {north_km} {width_km}", it.latitude, it.longitude));
        html! {
            div.zoomable {
                div.zoom role="radiogroup" aria-label="Zoom" {
                    @for zoom in ZOOMS {
                        label { input type="radio" name={ (self.id) "-zoom" } value=(zoom) checked[zoom == 1]; (zoom) "×" }
                    }
                }
                div.scroll.viewport tabindex="0" {
                    svg.map viewBox={ "0 0 " (WIDTH) " " (layout.height) } data-earth=[earth] role="img" aria-label="Map of the region" {
                        (self.layers(&layout, &shapes))
                    }
                }
            }
            (legend::of(self, &shapes))
        }
    }

    pub(crate) fn anchor(&self, node: NodeId) -> String {
        format!("{}-node-{}", self.id, node.0)
    }

    /// From the bottom up.
    fn layers(&self, layout: &Layout, shapes: &Shapes) -> Markup {
        let region = self.region;
        let nodes = || region.node_ids().filter(|&id| self.shows(id));
        let full_load = self.nodes.iter().map(|node| node.load).fold(self.full_load.max(1), u64::max);
        let mut links = Vec::from_iter((0..region.links.len() as u16).map(LinkId));
        links.retain(|id| {
            [region.links[id.index()].a, region.links[id.index()].b].iter().all(|&end| self.shows(end))
        });
        links.sort_by_key(|id| region.links[id.index()].medium != Medium::Fiber);
        // A trunk is wider than a link, and would hide one that is cut beside it.
        let (cut, links): (Vec<_>, Vec<_>) = links.into_iter().partition(|id| self.cut_links.contains(id));
        let channels = |as_area| {
            let wanted = shapes.channels.iter().enumerate();
            wanted.filter(move |(_, shape)| matches!(shape, Shape::Area(_)) == as_area)
        };
        html! {
            g.bands stroke-width=(tenth(CHANNEL_RIM * layout.mark)) {
                @for &ends in &shapes.bands { polyline points=(points(ends)) {} }
            }
            g stroke-width=(tenth(2.0 * CHANNEL_RIM * layout.mark)) {
                @for (index, shape) in channels(true) { (self.channel(layout, index, shape)) }
            }
            @for id in nodes().filter(|id| self.nodes[id.index()].load > 0) { (self.halo(layout, id, full_load)) }
            g stroke-width=(tenth(0.3 * layout.mark)) { @for id in links { (self.link(layout, id)) } }
            g stroke-width=(tenth(0.3 * layout.mark)) {
                @for (index, shape) in channels(false) { (self.channel(layout, index, shape)) }
                @for id in cut { (self.link(layout, id)) }
            }
            g stroke-width=(tenth(0.22 * layout.mark)) { @for id in nodes() { (self.node(layout, id)) } }
            @for name in layout.names(region, nodes().collect()) {
                g.name data-zoom=(name.least_zoom) transform=(moved_to(layout.place(name.node))) {
                    text.steady x=(tenth(name.offset.0)) y=(tenth(name.offset.1)) { (region.node(name.node).name) }
                }
            }
            @for proposal in &self.proposals { (propose(layout, proposal)) }
            (scale_bar(layout))
        }
    }

    fn channel(&self, layout: &Layout, index: usize, shape: &Shape) -> Markup {
        let (channel, look) = (&self.region.channels[index], self.channels[index]);
        let duty = |node: NodeId| self.nodes[node.index()].duty;
        html! {
            g.air.cut[look.is_cut] data-heat=(heat(look.strain())) {
                title {
                    (channel.name) ": " (words::counted(channel.members.len() as u64, "modem"))
                    @if let Some(busy) = look.busy { ", on the air " (words::percent(busy)) " of the time" }
                    ", up to " (words::percent(look.duty)) " of a modem's duty spent"
                    @if look.is_cut { ", " (self.meanings[1]) }
                }
                @match shape {
                    Shape::Area(outline) => polygon.channel points=(points(outline.iter().copied())) {}
                    Shape::Trunk { spans, spokes } => {
                        @for &ends in spokes { polyline.spoke points=(points(ends)) {} }
                        @for &ends in spans { polyline.trunk points=(points(ends)) {} }
                    }
                    Shape::Web(hops) => @for &[a, b] in hops {
                        polyline.spoke data-heat=(heat(duty(a).min(duty(b)).max(look.busy.unwrap_or(0.0))))
                            points=(points([layout.place(a), layout.place(b)])) {}
                    }
                }
            }
        }
    }

    fn halo(&self, layout: &Layout, id: NodeId, full_load: u64) -> Markup {
        let share = self.nodes[id.index()].load as f64 / full_load as f64;
        let hidden = half_width(self.region.node(id).kind, layout.mark);
        let radius = hidden.hypot(HALO * layout.mark * share.sqrt());
        html! { g transform=(moved_to(layout.place(id))) { circle.halo.mark r=(tenth(radius)) {} } }
    }

    fn link(&self, layout: &Layout, id: LinkId) -> Markup {
        let link = &self.region.links[id.index()];
        let (medium, is_cut) = (word_for(&Medium::WORDS, link.medium), self.cut_links.contains(&id));
        let is_unseen = [link.a, link.b].iter().any(|end| self.nodes[end.index()].is_unknown);
        let line = points([link.a, link.b].map(|end| layout.place(end)));
        html! {
            @if is_cut { polyline.clearing points=(line) {} }
            polyline.link.(medium).cut[is_cut].windowed[link.window.is_some()].unseen[is_unseen && !is_cut]
                points=(line) {
                title { (link.name) ": " (medium) @if is_cut { ", " (self.meanings[1]) } }
            }
        }
    }

    fn node(&self, layout: &Layout, id: NodeId) -> Markup {
        let (node, look) = (self.region.node(id), &self.nodes[id.index()]);
        let size = half_width(node.kind, layout.mark);
        html! {
            g id=(self.anchor(id)) class=[look.is_unknown.then_some("unknown")] transform=(moved_to(layout.place(id))) {
                title {
                    (node.name) ": " (word_for(&NodeKind::WORDS, node.kind))
                    @if !look.words.is_empty() { ", " (look.words) }
                    @if look.is_down { ", " (self.meanings[2]) }
                    @if look.is_unknown { ", " (UNKNOWN) }
                }
                circle.found.steady r="16" {}
                @if look.duty >= RINGED_DUTY {
                    circle.ring.mark data-heat=(heat(look.duty)) r=(tenth(size + 0.5 * layout.mark)) {}
                }
                (mark(node.kind, layout.mark, look.is_down))
            }
        }
    }
}

fn moved_to((x, y): Point) -> String {
    format!("translate({} {})", tenth(x), tenth(y))
}

fn half_width(kind: NodeKind, mark: f64) -> f64 {
    if kind == NodeKind::Radio { 0.55 * mark } else { mark }
}

/// A node's shape, around the origin.
fn mark(kind: NodeKind, size: f64, is_down: bool) -> Markup {
    let size = tenth(half_width(kind, size));
    html! {
        @if is_down {
            @let arm = size.max(2.2);
            path.node.mark.down d={ "M" (-arm) " " (-arm) "L" (arm) " " (arm) "M" (-arm) " " (arm) "L" (arm) " " (-arm) } {}
        } @else if kind == NodeKind::Relay {
            rect.node.mark x=(-size) y=(-size) width=(2.0 * size) height=(2.0 * size) rx="1" {}
        } @else {
            circle.node.mark.radio[kind == NodeKind::Radio] r=(size) {}
        }
    }
}

fn propose(layout: &Layout, proposal: &Proposal) -> Markup {
    let [a, b] = proposal.ends.map(|end| layout.place(end));
    html! {
        g.proposal {
            title { (proposal.words) }
            polyline points=(points([a, b])) {}
            g transform=(moved_to((a.0.midpoint(b.0), a.1.midpoint(b.1)))) {
                circle.steady r="9" {}
                text.steady { (proposal.label) }
            }
        }
    }
}

fn scale_bar(layout: &Layout) -> Markup {
    let length_km = round_step(WIDTH / 20.0 / layout.units_per_km);
    let (length, y) = (tenth(length_km * layout.units_per_km), layout.height - 10.0);
    html! {
        path.scale d={ "M10 " (y - 4.0) "v4h" (length) "v-4" } {}
        g transform=(moved_to((length + 16.0, y))) { text.steady { (length_km as f32) " km" } }
    }
}
