//! The emergency button as a resident's app works it.

use harbor_client::{Body, CallDraft, MessageId as Label, Spot};
use harbor_region::Node;
use harbor_scenario::ResidentId;

/// Residents stand within this of their node, east and north.
const SPREAD_M: u32 = 1500;

/// The resident consents to all, and their device has a position.
pub(crate) fn draft(id: Label, words: Body, (who, name): (ResidentId, &str), near: &Node) -> CallDraft {
    let metres = |km: f64, stride: u32| {
        (km * 1e3) as i32 + (who.0.wrapping_mul(stride) % (2 * SPREAD_M)) as i32 - SPREAD_M as i32
    };
    let position = Some(Spot { east_m: metres(near.x_km, 701), north_m: metres(near.y_km, 1303) });
    CallDraft { id, words, name: name.to_owned(), position, follows: None }
}
