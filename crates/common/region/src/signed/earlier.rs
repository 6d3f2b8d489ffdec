//! The plans that releases up to 0.6.0 signed, whose parts follow each other with no tags.
//!
//! Version 2 added each channel's [`Radio`], version 3 handovers, alerters, the origin and calls, version 4 the keys that
//! were retired, and version 5 revocations, the lifetime and treaties.

use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::sections::Contents;
use crate::{Alerter, Channel, Desk, Link, Node, NodeId, Position, Radio};

/// Begins the last part of version 5, if it has that. Any other is passed over.
const FORMER_VERSION: u8 = 1;

#[derive(Deserialize)]
struct Map<C> {
    name: String,
    nodes: Vec<Node>,
    links: Vec<Link>,
    channels: Vec<C>,
    desks: Vec<Desk>,
}

#[derive(Deserialize)]
struct FirstChannel {
    name: String,
    rate_bps: u32,
    frame_bytes: usize,
    overhead: Duration,
    loss: f64,
    burst: f64,
    duty: f64,
    duty_window: Duration,
    range_km: Option<f64>,
    members: Vec<NodeId>,
}

/// `body` is what follows the handovers.
pub(super) fn read(version: u8, mut body: &[u8]) -> postcard::Result<Contents> {
    let (rest, mut plan) = (&mut body, Contents::default());
    let revocations = if version >= 5 { take(rest)? } else { Default::default() };
    plan.serial = take(rest)?;
    plan.region = match version {
        1 => take::<Map<FirstChannel>>(rest)?.into(),
        _ => take::<Map<Channel>>(rest)?.into(),
    };
    let region = &mut plan.region;
    if version >= 3 {
        (region.alerters, region.origin, region.bars_walk_up_chat) =
            take::<(Vec<Alerter>, Option<Position>, bool)>(rest)?;
    }
    plan.keys = take(rest)?;
    if version >= 4 {
        plan.past = take(rest)?;
        plan.past.revocations = revocations;
    }
    if version >= 3 {
        plan.dispatch = take(rest)?;
    }
    if !rest.is_empty() {
        plan.dispatch.bridges = take(rest)?;
    }
    if !rest.is_empty() {
        (region.lifetime_days, region.treaties) = take(rest)?;
    }
    if let [FORMER_VERSION, former @ ..] = rest {
        plan.former = postcard::from_bytes(former)?;
    }
    Ok(plan)
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> postcard::Result<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes)?;
    Ok(value)
}

impl<C: Into<Channel>> From<Map<C>> for crate::Region {
    fn from(Map { name, nodes, links, channels, desks }: Map<C>) -> Self {
        let channels = channels.into_iter().map(C::into).collect();
        Self { name, nodes, links, channels, desks, ..Self::default() }
    }
}

impl From<FirstChannel> for Channel {
    fn from(old: FirstChannel) -> Self {
        Self {
            name: old.name,
            rate_bps: old.rate_bps,
            frame_bytes: old.frame_bytes,
            overhead: old.overhead,
            loss: old.loss,
            burst: old.burst,
            duty: old.duty,
            duty_window: old.duty_window,
            range_km: old.range_km,
            members: old.members,
            radio: Radio::default(),
        }
    }
}
