//! Backlog over time: the bundles that had yet to leave their nodes, stacked by class.

use std::ops::Range;

use harbor_scenario::BacklogSample;
use maud::{Markup, html};

use super::Plot;
use harbor_draw::parts::{nothing, points, round_step, swatch, tenth};
use harbor_draw::words;

/// From the bottom up: each class's name in a sample and in the style sheet, and its name for people.
const CLASSES: [(&str, &str); 5] = [
    ("emergency", "emergency"),
    ("normal", "text"),
    ("bulk", "bulk"),
    ("receipt", "receipts"),
    (STRANDED, "on nodes that are down"),
];
const STRANDED: &str = "stranded";
const TIME_STEPS_S: [f64; 11] =
    [5.0, 10.0, 30.0, 60.0, 120.0, 300.0, 600.0, 1800.0, 3600.0, 10_800.0, 21_600.0];
const TICK_SPACING: f64 = 75.0;

pub struct Backlog<'a> {
    /// In order of time.
    pub samples: &'a [BacklogSample],
    pub cuts_s: &'a [Range<f64>],
    /// The stretch of time to draw, which holds every sample.
    pub span_s: Range<f64>,
}

/// `size` is the drawing's width and height.
pub fn backlog(Backlog { samples, cuts_s, span_s }: Backlog, size: (f64, f64)) -> Markup {
    if samples.is_empty() || span_s.is_empty() {
        return nothing("The backlog has not been sampled.");
    }
    let (plot, length_s) = (Plot { width: size.0, height: size.1 }, span_s.end - span_s.start);
    let held = |sample: &BacklogSample, class: &str| match class {
        STRANDED => sample.stranded,
        _ => sample.bundles.get(class).copied().unwrap_or(0),
    };
    let stacked =
        |sample, layers| CLASSES[..layers].iter().map(|class| held(sample, class.0) as f64).sum::<f64>();
    let peak = samples.iter().map(|sample| stacked(sample, CLASSES.len())).fold(4.0, f64::max);
    let step = round_step(peak / 5.0);
    let steps = (peak / step).ceil();
    let across = |at_s: f64| ((at_s - span_s.start) / length_s).clamp(0.0, 1.0);
    let edge = |layers| {
        let plot = &plot;
        samples.iter().map(move |sample| plot.at(across(sample.t), stacked(sample, layers) / (steps * step)))
    };

    let least_s = length_s * TICK_SPACING / plot.width;
    let step_s = TIME_STEPS_S.into_iter().find(|&step_s| step_s >= least_s);
    let step_s = step_s.unwrap_or_else(|| 43_200.0 * round_step(least_s / 43_200.0).ceil());
    let times_s =
        ((span_s.start / step_s).ceil() as u64..=(span_s.end / step_s) as u64).map(|n| n as f64 * step_s);
    let cuts_s = Vec::from_iter(cuts_s.iter().filter(|cut| cut.end > span_s.start && cut.start < span_s.end));
    let chart = plot.draw(
        "Bundles waiting in nodes, over time",
        times_s.map(|at_s| (across(at_s), words::span(at_s))).collect(),
        (0..=steps as u32).map(f64::from).map(|n| (n / steps, words::count((n * step) as u64))).collect(),
        html! {
            @for cut in &cuts_s {
                @let (left, top) = plot.at(across(cut.start), 1.0);
                @let (right, bottom) = plot.at(across(cut.end), 0.0);
                rect.outage x=(left) y=(top) width=(tenth(right - left)) height=(tenth(bottom - top)) {}
            }
            @for (layer, (class, _)) in CLASSES.into_iter().enumerate() {
                polygon.area.(class) points=(points(edge(layer + 1).chain(edge(layer).rev()))) {}
            }
        },
    );
    html! {
        (chart)
        ul.legend {
            @for (class, name) in CLASSES {
                @let most = samples.iter().map(|sample| held(sample, class)).max().unwrap_or(0);
                @if most > 0 { li { (swatch(&format!("band {class}"))) (name) ", at most " (words::count(most)) } }
            }
            @if !cuts_s.is_empty() { li { (swatch("band outage")) "a link or channel is cut" } }
        }
    }
}
