//! Places and links whose numbers look to be in the wrong unit.

use std::time::Duration;

use harbor_region::Medium;
use harbor_region::input::quoted;

use super::Auditor;

/// A county spans less than this many degrees.
const COUNTY_DEGREES: f64 = 3.0;
/// Mountain tops aside, the horizon is nearer.
pub(super) const FARTHEST_HOP_KM: f64 = 300.0;
/// Below this TCP resends more than a link carries. Such a rate was more likely meant in Mbit/s.
const SLOWEST_LINK_BPS: u64 = 1200;
/// And beyond this it gives up on answers that are still on their way.
const LONGEST_DELAY: Duration = Duration::from_secs(10);
pub(super) const MOST_LOSS: f64 = 0.9;
/// TCP's handshake, and those of the session inside it.
const HANDSHAKE_DELAYS: u32 = 8;

impl Auditor<'_> {
    pub(super) fn ground(&mut self) {
        let placed = self.region.nodes.iter().map(|node| [node.x_km, node.y_km]);
        let placed: Vec<_> = placed.filter(|&spot| spot != [0.0; 2]).collect();
        let has_range = self.region.channels.iter().any(|channel| channel.range_km.is_some());
        if placed.is_empty() && has_range {
            self.found.warnings.push("no node says where it is, so \"range_km\" has no effect".into());
        }
        if looks_like_degrees(&placed) {
            let remedy = "if they are, write \"latitude\" and \"longitude\", and if not, move the grid's origin nearer";
            self.found.warnings.push(format!("\"x_km\" and \"y_km\" look like degrees; {remedy}"));
        }
    }

    pub(super) fn links(&mut self) {
        let region = self.region;
        for link in
            region.links.iter().filter(|link| !region.node(link.a).revoked && !region.node(link.b).revoked)
        {
            let mut warn = |complaint: String| {
                self.found.warnings.push(format!("link {} {complaint}", quoted(&link.name)))
            };
            let km = region.distance_km(link.a, link.b);
            if link.medium == Medium::Wifi && region.is_steady(link) && km > FARTHEST_HOP_KM {
                warn(format!("is Wi-Fi over {km:.0} km; are its ends' places right?"));
            }
            if link.loss >= MOST_LOSS {
                warn("loses nearly all that it sends; \"loss\" is a share, so 1% is 0.01".into());
            }
            if link.window.is_some_and(|window| {
                window.open < (HANDSHAKE_DELAYS * link.delay).max(Duration::from_secs(1))
            }) {
                warn("has a window too short to connect in".into());
            }
            let mut refuse = |complaint: String| {
                self.found.errors.push(format!("link {} {complaint}", quoted(&link.name)))
            };
            if link.rate_bps < SLOWEST_LINK_BPS {
                refuse(format!(
                    "carries only {} bit/s, and TCP needs {SLOWEST_LINK_BPS}; \"rate_bps\" is in bits, as in 10_000_000",
                    link.rate_bps
                ));
            }
            if link.delay > LONGEST_DELAY {
                refuse(format!(
                    "has a \"delay_ms\" over {}, which TCP can't cross",
                    LONGEST_DELAY.as_millis()
                ));
            }
        }
    }
}

/// Degrees huddle far from the origin, within the range of a globe, and are written finely.
fn looks_like_degrees(spots: &[[f64; 2]]) -> bool {
    let along = |axis: usize| spots.iter().map(move |spot| spot[axis]);
    let extent = |axis| along(axis).fold(f64::MIN, f64::max) - along(axis).fold(f64::MAX, f64::min);
    let (extent, [x, y]) =
        (extent(0).max(extent(1)), [0, 1].map(|axis| along(axis).map(f64::abs).fold(0.0, f64::max)));
    let is_fine = spots.iter().flatten().any(|km| ((km * 100.0).round() - km * 100.0).abs() > 1e-6);
    let is_huddled = extent > 0.0 && extent < if is_fine { COUNTY_DEGREES } else { 1.0 };
    is_huddled && x.max(y) > 5.0 * extent.max(1.0) && x.max(y) <= 180.0 && x.min(y) <= 90.0
}
