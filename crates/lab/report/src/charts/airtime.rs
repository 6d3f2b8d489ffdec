//! Airtime by purpose.
//!
//! The emulator counts frames and seconds, and nodes count bytes by purpose. So preambles are exact,
//! and the rest of the time is shared out by bytes, which is exact if all channels have one rate.

use harbor_region::Region;
use harbor_scenario::Summary;
use maud::{Markup, html};

use harbor_draw::parts::{nothing, tenth};
use harbor_draw::words;

/// The purposes that carry residents' mail, named as in the style sheet. All others are overhead.
const MAIL: [(&str, &str); 4] =
    [("emergency", "emergency"), ("text", "normal"), ("bulk", "bulk"), ("receipt", "receipt")];

pub fn airtime(region: &Region, summary: &Summary) -> Markup {
    let (mut total_s, mut preambles_s) = (0.0, 0.0);
    for channel in &region.channels {
        if let Some(counted) = summary.channels.get(&channel.name) {
            total_s += counted.airtime_s;
            preambles_s += counted.frames as f64 * channel.overhead.as_secs_f64();
        }
    }
    if total_s <= 0.0 {
        return nothing("No radio transmitted.");
    }
    let bytes: f64 = summary.air_bytes.values().map(|&bytes| bytes as f64).sum();
    let used = summary.air_bytes.iter().filter(|(_, share)| **share > 0);
    let mut rows = Vec::from_iter(
        used.map(|(purpose, &share)| (&**purpose, (total_s - preambles_s) * share as f64 / bytes)),
    );
    if rows.is_empty() {
        rows.push(("frames", total_s - preambles_s));
    }
    rows.push(("modem preambles", preambles_s));
    rows.sort_by(|a, b| b.1.total_cmp(&a.1));
    html! {
        table.bars {
            @for &(purpose, spent_s) in &rows {
                @let class = MAIL.iter().find(|mail| mail.0 == purpose).map_or("overhead", |mail| mail.1);
                tr {
                    th scope="row" { (purpose) }
                    td.bar {
                        @let length = tenth(100.0 * spent_s / rows[0].1);
                        svg aria-hidden="true" {
                            rect.area.(class) width={ (length) "%" } height="100%" rx="2" {}
                        }
                    }
                    td { (words::span(spent_s)) }
                    td { (words::percent(spent_s / total_s)) }
                }
            }
        }
    }
}
