//! The region's IP links, as the router sees them.

use std::time::Duration;

use harbor_carrier::{Capacity, Segment};
use harbor_region::{Link, Medium, Plan};

/// About one sync. It also makes the shorter of two otherwise equal paths win.
const CUSTODY: Duration = Duration::from_millis(1);
/// TCP's least retransmission timeout, which is what a lost packet costs.
const STALL: Duration = Duration::from_millis(200);
const PACKET_BYTES: f64 = 1500.0;
/// The share of a link's rate that is left after TCP and IP headers.
const GOODPUT: f64 = 0.95;

/// One for each link, in the plan's order.
pub fn segments(plan: &Plan) -> Vec<Segment> {
    plan.region.links.iter().map(segment).collect()
}

fn segment(link: &Link) -> Segment {
    let bytes_per_s = GOODPUT * link.rate_bps.max(1) as f64 / 8.0;
    Segment {
        name: link.name.clone(),
        members: vec![link.a, link.b],
        hearers: None,
        delay: link.delay
            + CUSTODY
            + Duration::from_secs_f64(PACKET_BYTES / bytes_per_s)
            + STALL.mul_f64(link.loss),
        bytes_per_s,
        framing: Duration::ZERO,
        turns: harbor_carrier::Turns::PLAIN,
        largest_sealed_bytes: u32::MAX,
        capacity: Capacity::Unmetered { window: link.window, is_fragile: link.medium == Medium::Fiber },
    }
}
