//! A KISS TNC. It has ACKMODE unless it is a plain one, which drops short frames and answers `TXBUF:` as Direwolf does.

use std::collections::VecDeque;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_kiss::framing::Frame;
use harbor_modem::{Access, ModemCommand};

use crate::device::{Device, Stimulus, Surroundings};

pub(crate) struct Tnc {
    /// `None` for a TNC with ACKMODE.
    least_bytes: Option<usize>,
    access: Access,
    /// P is followed at once by SLOTTIME, and the two take effect together as in the simulator.
    changed_at: Option<Instant>,
    /// One for each frame in its buffer, with the bytes that Direwolf would count.
    tags: VecDeque<(Option<[u8; 2]>, usize)>,
}

impl Tnc {
    pub fn new(least_bytes: Option<usize>) -> Self {
        Self { least_bytes, access: Access::DEFAULT, changed_at: None, tags: VecDeque::new() }
    }

    fn take(&mut self, Frame { command, data }: Frame, around: &mut Surroundings) {
        match (command, &data[..]) {
            (0x00, _) if data.len() >= self.least_bytes.unwrap_or(1) => self.queue(None, data, around),
            (0x0C, &[a, b, _, ..]) if self.least_bytes.is_none() => {
                self.queue(Some([a, b]), data.slice(2..), around)
            }
            (0x06, b"TXBUF:") if self.least_bytes.is_some() => {
                let bytes: usize = self.tags.iter().map(|&(_, bytes)| bytes).sum();
                around.say(0x06, &[format!("TXBUF:{bytes}").as_bytes()]);
            }
            (0x02, &[persistence]) => {
                (self.access.persistence, self.changed_at) = (persistence, Some(around.now));
            }
            (0x03, &[slot_time]) => {
                self.access = Access::from_kiss(self.access.persistence, slot_time);
                self.changed_at = Some(around.now);
            }
            _ => {}
        }
    }

    fn apply_access(&mut self, around: &mut Surroundings) {
        if self.changed_at.take().is_some() {
            around.command(ModemCommand::Access(self.access));
        }
    }

    fn queue(&mut self, tag: Option<[u8; 2]>, frame: Bytes, around: &mut Surroundings) {
        self.apply_access(around);
        let dropped = around.air.totals().dropped;
        let counted_bytes = if harbor_kiss::padding::has_addresses(&frame) { frame.len() } else { 0 };
        around.command(ModemCommand::Transmit(frame));
        if around.air.totals().dropped == dropped {
            self.tags.push_back((tag, counted_bytes));
        }
    }
}

impl Device for Tnc {
    fn handle(&mut self, stimulus: Stimulus, around: &mut Surroundings) {
        match stimulus {
            Stimulus::Message(frame) => self.take(frame, around),
            Stimulus::Heard(frame, _) => around.say(0x00, &[&frame]),
            Stimulus::Left => self
                .tags
                .pop_front()
                .and_then(|(tag, _)| tag)
                .into_iter()
                .for_each(|tag| around.say(0x0C, &[&tag])),
            Stimulus::Timer => self.apply_access(around),
            Stimulus::Sensed | Stimulus::Faded | Stimulus::Ailment(_) => {}
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.changed_at
    }
}
