//! The map's legend. It lists only what the map has.

use harbor_region::{Medium, NodeKind, word_for};
use maud::{Markup, html};

use super::shapes::{Shape, Shapes};
use super::{RINGED_DUTY, Scene, UNKNOWN, mark};
use crate::parts::{heat_scale, swatch};
use crate::words;

const MEDIA: [(Medium, &str); 3] =
    [(Medium::Fiber, "fiber"), (Medium::Wifi, "Wi-Fi"), (Medium::Satellite, "satellite")];

pub(super) fn of(scene: &Scene, shapes: &Shapes) -> Markup {
    let (region, [halo, cut, down]) = (scene.region, scene.meanings);
    let sample = |drawing| html! { svg.swatch.small viewBox="-7 -7 14 14" aria-hidden="true" { (drawing) } };
    let has = |is_kind: fn(&Shape) -> bool| shapes.channels.iter().any(is_kind);
    html! {
        ul.legend {
            @for (word, kind) in NodeKind::WORDS {
                @if region.nodes.iter().any(|node| node.kind == kind) {
                    li { (sample(mark(kind, 5.5, false))) (word) @if kind == NodeKind::Radio { " node" } }
                }
            }
            @for (medium, name) in MEDIA {
                @if region.links.iter().any(|link| link.medium == medium) {
                    li { (swatch(&format!("link {}", word_for(&Medium::WORDS, medium)))) (name) }
                }
            }
            @if region.links.iter().any(|link| link.window.is_some()) {
                li { (swatch("link wifi windowed")) "scheduled link" }
            }
            @if has(|shape| matches!(shape, Shape::Area(_))) {
                li { (sample(html! { circle.channel r="6.5" data-heat="1" {} })) "radio channel" }
            }
            @if !shapes.bands.is_empty() { li { (swatch("bands")) "channels share a node" } }
            @if has(|shape| matches!(shape, Shape::Trunk { .. })) { li { (swatch("air trunk")) "radio trunk" } }
            @if has(|shape| matches!(shape, Shape::Web(_))) { li { (swatch("air spoke")) "nearest radios in range" } }
            @if scene.nodes.iter().any(|node| node.duty >= RINGED_DUTY) {
                li {
                    (sample(html! { circle.ring r="5" data-heat="4" {} }))
                    "a modem is past " (words::percent(RINGED_DUTY)) " of its duty"
                }
            }
            @if scene.nodes.iter().any(|node| node.load > 0) { li { (sample(html! { circle.halo r="6.5" {} })) (halo) } }
            @if !scene.cut_links.is_empty() || scene.channels.iter().any(|channel| channel.is_cut) {
                li { (swatch("link cut")) (cut) }
            }
            @if scene.nodes.iter().any(|node| node.is_down) {
                li { (sample(mark(NodeKind::Gateway, 5.5, true))) (down) }
            }
            @if scene.nodes.iter().any(|node| node.is_unknown) {
                li { (sample(html! { g.hollow { (mark(NodeKind::Gateway, 5.5, false)) } })) (UNKNOWN) }
            }
            @if !scene.proposals.is_empty() { li { (swatch("proposal")) "proposed" } }
        }
        @if !region.channels.is_empty() { (heat_scale("Radio time or duty used")) }
    }
}
