//! The compact form of bundles: about four bytes each, on top of the sealed envelope.
//!
//! A batch is a list of one-byte orders. Most add a bundle. The rest change a setting that holds
//! for the bundles after it, so that what neighbours in a batch share is said once.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use harbor_bundle::{Bundle, Envelope, Kind, Lifetime, Mailbox, Obstacle, Route, Standing};
use harbor_region::{ChannelId, LinkId, NodeId, NodeKind, Region};

use super::{Malformed, put_varint, take_bytes, take_varint, varint_bytes};
use crate::track::Track;

/// Orders below this add a bundle whose home is the region's gateway of that rank.
const NEAR_NODE: u8 = 200;
/// From `NEAR_NODE` up to this, the order and one more byte hold the home's number.
const ANY_NODE: u8 = 216;
/// Sets kind, standing and overland.
const STYLE: u8 = 217;
const LIFETIME: u8 = 218;
/// The route of the next bundle alone, which has been sent on or turned back.
const ROUTE: u8 = 219;
/// Sets the age in seconds.
const AGE: u8 = 220;
/// The next bundle is searching, and has met these obstacles. It follows any `ROUTE`.
const SEARCH: u8 = 221;
/// From this on, an order makes the age less by one step, two steps, and so on.
const YOUNGER: u8 = 224;

/// Where a modem's obstacle has its member, a link's has this.
const NO_MEMBER: u8 = u8::MAX;
/// A route's heir and detours have four bits each.
const MOST_HEIR: u8 = 15;
pub const MOST_DETOURS: u8 = 15;
/// An urgent bundle's first seconds aren't worth the bytes.
const LEAST_URGENT_AGE_S: u64 = 4;

/// About what a bundle with this much sealed takes up in a batch.
pub fn packed_bytes(sealed_bytes: u32) -> usize {
    3 + varint_bytes(sealed_bytes as usize) + sealed_bytes as usize
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Settings {
    style: u8,
    lifetime: Lifetime,
    age_s: u32,
}

impl Settings {
    fn first(track: Track) -> Self {
        let kind = [Kind::Emergency, Kind::UrgentReceipt, Kind::Normal, Kind::Bulk][track as usize];
        Self { style: style(kind, Standing::Fresh, true), lifetime: Lifetime::DEFAULT, age_s: 0 }
    }

    /// Ages are rounded down by less than this, which is fine enough to keep the oldest first.
    fn step_s(&self) -> u32 {
        1 + self.age_s / 256
    }
}

fn style(kind: Kind, standing: Standing, overland: bool) -> u8 {
    (kind as u8) << 3 | (standing as u8) << 1 | u8::from(overland)
}

/// Gives gateways, where nearly everyone lives, one-byte names. Nodes are only ever appended to a
/// region, so neighbours with different editions of it still agree.
pub struct Packer {
    gateways: Vec<NodeId>,
    node_count: usize,
}

impl Packer {
    pub fn new(region: &Region) -> Self {
        let gateways = region.node_ids().filter(|&id| region.node(id).kind == NodeKind::Gateway);
        Self { gateways: gateways.take(NEAR_NODE.into()).collect(), node_count: region.nodes.len() }
    }

    /// Packing is tightest when bundles are in the order of this key.
    pub fn order(bundle: &Bundle) -> impl Ord + use<> {
        let Bundle { envelope, route, age } = bundle;
        (style(envelope.kind, route.standing, route.overland), envelope.lifetime, std::cmp::Reverse(*age))
    }

    pub fn pack<'a>(&self, track: Track, bundles: impl IntoIterator<Item = &'a Bundle>) -> Vec<u8> {
        let (mut out, mut settings) = (Vec::new(), Settings::first(track));
        for Bundle { envelope, route, age } in bundles {
            let style = style(envelope.kind, route.standing, route.overland);
            if style != settings.style {
                out.extend([STYLE, style]);
            }
            if envelope.lifetime != settings.lifetime {
                out.extend([LIFETIME, envelope.lifetime.0]);
            }
            (settings.style, settings.lifetime) = (style, envelope.lifetime);
            if !track.is_urgent() || age.as_secs() >= LEAST_URGENT_AGE_S || settings.age_s > 0 {
                put_age(&mut out, &mut settings, age.as_secs().try_into().unwrap_or(u32::MAX));
            }
            if (route.target, route.heir, route.redirects, route.detours) != (envelope.to.home, 0, 0, 0) {
                out.push(ROUTE);
                out.put_u16(route.target.0);
                out.extend([
                    route.heir.min(MOST_HEIR) << 4 | route.detours.min(MOST_DETOURS),
                    route.redirects,
                ]);
            }
            if let Some(obstacles) = &route.search {
                put_search(&mut out, obstacles);
            }
            self.put_home(&mut out, envelope.to.home);
            out.put_u16(envelope.to.hint);
            put_varint(&mut out, envelope.sealed.len() as u32);
            out.extend_from_slice(&envelope.sealed);
        }
        out
    }

    pub fn unpack(&self, track: Track, mut bytes: Bytes) -> Result<Vec<Bundle>, Malformed> {
        let (mut bundles, mut settings, mut route) = (Vec::new(), Settings::first(track), None);
        let mut search = None;
        while let Ok(order) = bytes.try_get_u8() {
            match order {
                ..=ANY_NODE => {
                    let home = self.take_home(order, &mut bytes)?;
                    bundles.push(take_bundle(&mut bytes, settings, home, route.take(), search.take())?);
                }
                STYLE => settings.style = bytes.try_get_u8()?,
                LIFETIME => settings.lifetime = Lifetime(bytes.try_get_u8()?),
                ROUTE => {
                    let (target, counts) = (self.known(bytes.try_get_u16()?)?, bytes.try_get_u8()?);
                    let redirects = bytes.try_get_u8()?;
                    route = Some(Route {
                        heir: counts >> 4,
                        detours: counts & MOST_DETOURS,
                        redirects,
                        ..Route::to(target)
                    });
                }
                SEARCH => search = Some(take_search(&mut bytes)?),
                AGE => settings.age_s = take_varint(&mut bytes)?,
                YOUNGER.. => {
                    let steps = u32::from(order - YOUNGER + 1);
                    settings.age_s = settings.age_s.saturating_sub(steps * settings.step_s());
                }
                _ => return Err(Malformed::Invalid("order")),
            }
        }
        Ok(bundles)
    }

    fn put_home(&self, out: &mut Vec<u8>, home: NodeId) {
        let [high, low] = home.0.to_be_bytes();
        match self.gateways.binary_search(&home) {
            Ok(rank) => out.push(rank as u8),
            Err(_) if high < ANY_NODE - NEAR_NODE => out.extend([NEAR_NODE + high, low]),
            Err(_) => out.extend([ANY_NODE, high, low]),
        }
    }

    fn take_home(&self, order: u8, bytes: &mut Bytes) -> Result<NodeId, Malformed> {
        match order {
            ..NEAR_NODE => self.gateways.get(usize::from(order)).copied().ok_or(Malformed::Invalid("node")),
            ANY_NODE => self.known(bytes.try_get_u16()?),
            _ => self.known(u16::from_be_bytes([order - NEAR_NODE, bytes.try_get_u8()?])),
        }
    }

    fn known(&self, number: u16) -> Result<NodeId, Malformed> {
        (usize::from(number) < self.node_count).then_some(NodeId(number)).ok_or(Malformed::Invalid("node"))
    }
}

fn put_age(out: &mut Vec<u8>, settings: &mut Settings, age_s: u32) {
    let step_s = settings.step_s();
    if age_s >= settings.age_s && age_s - settings.age_s < step_s {
        return;
    }
    let steps = settings.age_s.saturating_sub(age_s).div_ceil(step_s);
    if (1..=u32::from(u8::MAX - YOUNGER) + 1).contains(&steps) {
        out.push(YOUNGER + (steps - 1) as u8);
        settings.age_s = settings.age_s.saturating_sub(steps * step_s);
    } else {
        out.push(AGE);
        put_varint(out, age_s);
        settings.age_s = age_s;
    }
}

fn put_search(out: &mut Vec<u8>, obstacles: &[Obstacle]) {
    out.extend([SEARCH, obstacles.len() as u8]);
    for obstacle in obstacles {
        let (member, number) = match *obstacle {
            Obstacle::Link(link) => (NO_MEMBER, link.0),
            Obstacle::Modem(channel, member) => (member, channel.0),
        };
        out.push(member);
        put_varint(out, number.into());
    }
}

fn take_search(bytes: &mut Bytes) -> Result<Vec<Obstacle>, Malformed> {
    let count = usize::from(bytes.try_get_u8()?);
    if count > Obstacle::MOST {
        return Err(Malformed::Invalid("obstacles"));
    }
    let take = |_| {
        let member = bytes.try_get_u8()?;
        let number = take_varint(bytes)?.try_into().map_err(|_| Malformed::Invalid("obstacles"))?;
        Ok(match member {
            NO_MEMBER => Obstacle::Link(LinkId(number)),
            _ => Obstacle::Modem(ChannelId(number), member),
        })
    };
    (0..count).map(take).collect()
}

fn take_bundle(
    bytes: &mut Bytes,
    settings: Settings,
    home: NodeId,
    route: Option<Route>,
    search: Option<Vec<Obstacle>>,
) -> Result<Bundle, Malformed> {
    let kind = *Kind::ALL.get(usize::from(settings.style >> 3)).ok_or(Malformed::Invalid("kind"))?;
    let standing =
        *Standing::ALL.get(usize::from(settings.style >> 1 & 3)).ok_or(Malformed::Invalid("standing"))?;
    let to = Mailbox { home, hint: bytes.try_get_u16()? };
    let length = take_varint(bytes)? as usize;
    let envelope = Envelope { to, kind, lifetime: settings.lifetime, sealed: take_bytes(bytes, length)? };
    if !envelope.is_within_limits() {
        return Err(Malformed::Invalid("length"));
    }
    let route =
        Route { standing, overland: settings.style & 1 != 0, search, ..route.unwrap_or(Route::to(home)) };
    Ok(Bundle { envelope, route, age: Duration::from_secs(settings.age_s.into()) })
}
