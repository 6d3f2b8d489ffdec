//! A status: what a member has waiting, and a few facts about the region. False ones cost only time.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use harbor_region::{ChannelId, NodeId};

use super::frame::{Member, Mood};
use super::seal::{Key, TAG_BYTES, Tag};
use super::{Malformed, VERSION, put_varint, take_varint};

/// A status section with no facts in it.
pub const BARE_STATUS_BYTES: usize = 7 + TAG_BYTES;
/// No fact is longer, in a region of under 16,384 channels.
pub const FACT_BYTES: usize = 5;
/// Each list is counted in four bits.
pub const MOST_FACTS: usize = 15;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub backlog: Backlog,
    /// By how many seconds the first bundle that it could send now is overdue.
    pub overdue_s: Option<i16>,
    pub reports: Vec<Report>,
    /// Each with how long to believe it, or with zero if it is over.
    pub outages: Vec<(Port, Span)>,
}

/// A time of up to 17 hours in one byte, to within 5%.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span(pub u8);

/// The airtime that waiting bundles need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// Texts that the duty allowance would let out now, which is what contends for the channel.
    pub pressing: Span,
    /// Texts and receipts, however long they must wait.
    pub all: Span,
}

/// The backlog of all of a channel's members together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub channel: ChannelId,
    pub backlog: Backlog,
    pub age: Span,
}

/// One of a node's ways out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Port {
    pub node: NodeId,
    /// The modem's place among the node's, or [`Port::UPLINK`].
    pub modem: u8,
}

impl Port {
    /// The fiber of the island whose first node this is.
    pub const UPLINK: u8 = u8::MAX;
}

impl Span {
    const STEPS_PER_DOUBLING: f64 = 16.0;

    pub fn of(time: Duration) -> Self {
        // Squaring gives the logarithm in integers, which every platform works out alike.
        let (mut value, mut code) =
            (u128::from(time.as_millis().min(1 << 26) as u64 + 1000) * 65_536 / 1000, 0);
        for _ in 0..5 {
            let doublings = (value >> 16).ilog2();
            code = code * 2 + doublings;
            value = (value >> doublings).pow(2) >> 16;
        }
        Self(code.min(255) as u8)
    }

    pub fn duration(self) -> Duration {
        let (doublings, steps) = (self.0 / 16, f64::from(self.0 % 16) / Self::STEPS_PER_DOUBLING);
        // A parabola through the ends of 2^x on 0..1, good to 0.3%.
        let rise = 1.0 + steps * (0.656 + 0.344 * steps);
        Duration::from_secs_f64(f64::from(1u32 << doublings) * rise - 1.0)
    }
}

impl Status {
    pub fn tag(&self, key: &Key, from: Member, mood: Mood) -> Tag {
        let mut bytes = vec![from, mood.room as u8, mood.is_wide.into()];
        self.put(&mut bytes);
        key.tag(&[&bytes])
    }

    pub(super) fn put(&self, out: &mut Vec<u8>) {
        out.extend([VERSION, self.backlog.pressing.0, self.backlog.all.0]);
        out.put_i16(self.overdue_s.unwrap_or(i16::MIN));
        out.push((self.reports.len() << 4 | self.outages.len()) as u8);
        for Report { channel, backlog, age } in &self.reports {
            put_varint(out, channel.0.into());
            out.extend([backlog.pressing.0, backlog.all.0, age.0]);
        }
        for (port, lasts) in &self.outages {
            out.put_u16(port.node.0);
            out.extend([port.modem, lasts.0]);
        }
    }

    pub(super) fn take(bytes: &mut Bytes) -> Result<Self, Malformed> {
        if bytes.try_get_u8()? != VERSION {
            return Err(Malformed::Invalid("version"));
        }
        let backlog = take_backlog(bytes)?;
        let overdue_s = Some(bytes.try_get_i16()?).filter(|&seconds| seconds != i16::MIN);
        let counts = bytes.try_get_u8()?;
        let mut status = Self { backlog, overdue_s, ..Self::default() };
        for _ in 0..counts >> 4 {
            let channel =
                ChannelId(take_varint(bytes)?.try_into().map_err(|_| Malformed::Invalid("channel"))?);
            status.reports.push(Report {
                channel,
                backlog: take_backlog(bytes)?,
                age: Span(bytes.try_get_u8()?),
            });
        }
        for _ in 0..counts & 15 {
            let port = Port { node: NodeId(bytes.try_get_u16()?), modem: bytes.try_get_u8()? };
            status.outages.push((port, Span(bytes.try_get_u8()?)));
        }
        Ok(status)
    }
}

fn take_backlog(bytes: &mut Bytes) -> Result<Backlog, Malformed> {
    Ok(Backlog { pressing: Span(bytes.try_get_u8()?), all: Span(bytes.try_get_u8()?) })
}
