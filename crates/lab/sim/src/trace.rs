//! A line for each frame on one channel, for studying channel access.

use std::io::{self, BufWriter, Write};

use harbor_bundle::Instant;
use harbor_physics::Transmission;
use harbor_region::{ChannelId, NodeId, Region};

use crate::{Tap, ZERO};

/// Writes one JSON object a line, in the order in which frames end.
pub struct ChannelTrace<'a, W: Write> {
    region: &'a Region,
    channel: ChannelId,
    out: BufWriter<W>,
    failure: io::Result<()>,
}

impl<'a, W: Write> ChannelTrace<'a, W> {
    pub fn new(region: &'a Region, channel: ChannelId, out: W) -> Self {
        Self { region, channel, out: BufWriter::new(out), failure: Ok(()) }
    }

    /// Reports the first write that failed.
    pub fn finish(mut self) -> io::Result<()> {
        self.failure.and_then(|()| self.out.flush())
    }
}

impl<W: Write> Tap for ChannelTrace<'_, W> {
    fn transmitted(&mut self, channel: ChannelId, from: NodeId, sent: &Transmission) {
        if channel != self.channel || self.failure.is_err() {
            return;
        }
        let seconds = |time: Instant| time.as_secs_f64() - ZERO.as_secs_f64();
        self.failure = writeln!(
            self.out,
            r#"{{"start":{:.6},"end":{:.6},"sender":{},"bytes":{},"side":{},"rung":{},"collided":{},"frame":"{}"}}"#,
            seconds(sent.start),
            seconds(sent.end),
            serde_json::Value::from(&*self.region.node(from).name),
            sent.frame.len(),
            sent.dial.side,
            sent.dial.rung,
            sent.collided,
            hex::encode(&sent.frame),
        );
    }
}
