//! The host's side of one connection to one modem.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Access, ModemCommand, ModemEvent};
use harbor_region::Channel;

use crate::framing::{self, Frame, Reader};
use crate::{Dialect, RnodeError, rnode, standard};

/// How long an ACKMODE report may take before it counts as lost on the serial line. A frame can
/// rightly wait for many seconds behind emergencies.
const LOST_REPORT: Duration = Duration::from_secs(120);
/// Many boards restart when their port is opened, and miss what is sent meanwhile.
const SETUP_RETRY: Duration = Duration::from_secs(2);

struct Unsent {
    tag: u16,
    /// When the frame is taken to have left, if the modem has not said so.
    presumed_left: Instant,
}

pub struct Host {
    dialect: Dialect,
    channel: Channel,
    reader: Reader,
    /// What the modem was last told.
    access: Option<Access>,
    /// When to send an RNode its settings, until it says that its radio is on.
    setup_at: Option<Instant>,
    next_tag: u16,
    unsent: VecDeque<Unsent>,
    out: Vec<u8>,
    events: VecDeque<ModemEvent>,
}

impl Host {
    /// `first_tag` should be random: the modem may still hold frames from before a restart.
    pub fn new(now: Instant, dialect: Dialect, channel: Channel, first_tag: u16) -> Self {
        let needs_setup = matches!(dialect, Dialect::Rnode(_));
        Self {
            dialect,
            channel,
            reader: Reader::default(),
            access: None,
            setup_at: needs_setup.then_some(now),
            next_tag: first_tag,
            unsent: VecDeque::new(),
            out: Vec::new(),
            events: (!needs_setup).then_some(ModemEvent::Attached).into_iter().collect(),
        }
    }

    pub fn handle_command(&mut self, now: Instant, command: ModemCommand) {
        match (command, self.dialect) {
            // An RNode would read these two commands as its bandwidth and its power.
            (ModemCommand::Access(_), Dialect::Rnode(_)) => {}
            (ModemCommand::Access(access), _) => {
                framing::write(&mut self.out, standard::PERSISTENCE, &[&[access.persistence]]);
                framing::write(&mut self.out, standard::SLOT_TIME, &[&[access.slot_time()]]);
                self.access = Some(access);
            }
            (command @ (ModemCommand::Withdraw | ModemCommand::Replace(_)), _) => {
                self.events.extend(command.refusal())
            }
            (ModemCommand::Transmit(frame), dialect) => {
                let tag = self.next_tag;
                self.next_tag = tag.wrapping_add(1);
                let presumed_left = if dialect == Dialect::KissAckmode {
                    framing::write(&mut self.out, standard::ACKMODE, &[&tag.to_be_bytes(), &frame]);
                    now + LOST_REPORT
                } else {
                    framing::write(&mut self.out, standard::DATA, &[&frame]);
                    let turn = self.unsent.back().map_or(now, |last| last.presumed_left.max(now));
                    turn + self.mean_contention() + self.channel.airtime(frame.len())
                };
                self.unsent.push_back(Unsent { tag, presumed_left });
            }
        }
    }

    pub fn handle_bytes(&mut self, bytes: &[u8]) -> Result<(), RnodeError> {
        for &byte in bytes {
            if let Some(frame) = self.reader.push(byte) {
                self.handle_frame(frame)?;
            }
        }
        Ok(())
    }

    fn handle_frame(&mut self, frame: Frame) -> Result<(), RnodeError> {
        match (frame.command, self.dialect) {
            (standard::DATA, _) if self.setup_at.is_some() || frame.data.is_empty() => {}
            (standard::DATA, dialect) => {
                if dialect != Dialect::KissAckmode {
                    // The channel was busy for that long, so our own frames were waiting.
                    let busy = self.channel.airtime(frame.data.len());
                    self.unsent.iter_mut().for_each(|unsent| unsent.presumed_left += busy);
                }
                self.events.push_back(ModemEvent::Heard(frame.data));
            }
            (standard::ACKMODE, Dialect::KissAckmode) => {
                // Frames leave in order, so this also covers any whose reports were lost.
                let place = self.unsent.iter().position(|unsent| frame.data == unsent.tag.to_be_bytes()[..]);
                self.report_left(place.map_or(0, |place| place + 1));
            }
            (_, Dialect::Rnode(lora)) => match rnode::read_report(&lora, &frame) {
                Ok(true) if self.setup_at.take().is_some() => self.events.push_back(ModemEvent::Attached),
                Ok(_) => {}
                // Opening the port again would only restart the board again.
                Err(RnodeError::Restarted) if self.setup_at.is_some() => {}
                Err(error) => return Err(error),
            },
            _ => {}
        }
        Ok(())
    }

    /// Runs the timers that are due.
    pub fn drive(&mut self, now: Instant) {
        if let (Some(at), Dialect::Rnode(lora)) = (self.setup_at, &self.dialect)
            && at <= now
        {
            rnode::write_setup(&mut self.out, lora);
            self.setup_at = Some(now + SETUP_RETRY);
        }
        self.report_left(self.unsent.iter().take_while(|unsent| unsent.presumed_left <= now).count());
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.setup_at.or(self.unsent.front().map(|unsent| unsent.presumed_left))
    }

    pub fn poll_event(&mut self) -> Option<ModemEvent> {
        self.events.pop_front()
    }

    /// The bytes to write to the modem.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.out)
    }

    /// How many framing errors there were since the last call.
    pub fn take_malformed(&mut self) -> u64 {
        std::mem::take(&mut self.reader.malformed)
    }

    fn report_left(&mut self, frames: usize) {
        self.events.extend(self.unsent.drain(..frames).map(|_| ModemEvent::Left));
    }

    /// How long p-persistence takes, on average, to seize a clear channel.
    fn mean_contention(&self) -> Duration {
        let access = self.access.unwrap_or(Access::DEFAULT);
        Duration::from_millis(10 * u64::from(access.slot_time()) * 256 / (u64::from(access.persistence) + 1))
    }
}
