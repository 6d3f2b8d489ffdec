//! The alerts that a gateway shows to anyone.

use std::time::{Instant, UNIX_EPOCH};

use serde_json::{Value, json};

use super::Place;

/// One that is in force at this gateway.
pub struct PublicAlert {
    /// By its counted age, whatever any wall clock says.
    pub ends_at: Instant,
    /// As the first screen reads it.
    pub card: Value,
}

/// `run` tells a page that the gateway has restarted.
pub fn alerts(place: &Place, run: u128) -> Vec<u8> {
    let live = place.alerts.iter().filter(|it| Instant::now() < it.ends_at);
    let board = json!({
        "run": run.to_string(),
        "unix_s": UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        "can_call": place.can_call,
        "alerts": Vec::from_iter(live.map(|it| &it.card)),
    });
    board.to_string().into_bytes()
}
