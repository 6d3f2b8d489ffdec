//! The planner, on regions that are small enough to simulate many times.

mod design;
mod growth;
mod power;
mod spectrum;

use std::num::NonZero;
use std::time::Duration;

use harbor_planner::{Options, Prices};

fn options() -> Options {
    Options {
        seed: 1,
        cut: Duration::from_hours(2),
        steps: None,
        spares: 0,
        afresh: false,
        retune: None,
        wifi_km: 15.0,
        radio_km: None,
        prices: Prices {
            node: 100.0,
            modem: 150.0,
            wifi: 150.0,
            wifi_km: 50.0,
            battery_wh: 0.5,
            panel_w: 2.0,
        },
        dark_days: 5,
        budget: None,
        shortening: None,
        jobs: NonZero::new(2).expect("it is not zero"),
    }
}
