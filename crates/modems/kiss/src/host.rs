//! The host's side of one connection to one modem.

use std::collections::VecDeque;

use harbor_bundle::Instant;
use harbor_modem::{Driver, Fault, ModemCommand, ModemEvent, ReceiverFault, Spec};
use harbor_region::{Channel, ModemKind};

use crate::direwolf::Direwolf;
use crate::framing::{self, Frame, Reader};
use crate::meshcore::MeshCore;
use crate::rnode::RNode;
use crate::tnc::Tnc;

/// Any of these means that the modem must be set up afresh.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KissError {
    #[error("the modem uses {setting} = {used}, not the {wanted} that the channel needs")]
    Setting { setting: &'static str, wanted: u32, used: u32 },
    #[error("the modem doesn't answer; check the port, and that it runs {0}")]
    Absent(&'static str),
    #[error("the modem has stopped answering")]
    Hung,
    #[error("the modem takes frames but reports none as sent; it has hung, or lacks ACKMODE")]
    Unreported,
    #[error("the modem takes frames but sends none")]
    Mute,
    #[error("the modem's radio is off")]
    RadioOff,
    #[error("the modem restarted")]
    Restarted,
    #[error("the modem failed to transmit")]
    TransmitFailed,
    #[error("the modem reports error {0}")]
    Reported(u8),
    #[error(transparent)]
    Receiver(ReceiverFault),
}

/// What a protocol has to say to its modem and its node.
#[derive(Default)]
pub(crate) struct Outbox {
    bytes: Vec<u8>,
    pub events: VecDeque<ModemEvent>,
    pub has_sent: bool,
}

impl Outbox {
    pub fn write(&mut self, command: u8, parts: &[&[u8]]) {
        framing::write(&mut self.bytes, command, parts);
    }
}

/// One kind of modem's commands.
pub(crate) trait Protocol: Send {
    fn handle_command(&mut self, now: Instant, command: ModemCommand, out: &mut Outbox);
    fn handle_frame(&mut self, now: Instant, frame: Frame, out: &mut Outbox) -> Result<(), KissError>;
    fn drive(&mut self, now: Instant, out: &mut Outbox) -> Result<(), KissError>;
    fn deadline(&self) -> Option<Instant>;
    /// Does nothing for a modem that has no such command.
    fn restart(&self, _: &mut Outbox) {}
}

pub struct Host {
    protocol: Box<dyn Protocol>,
    reader: Reader,
    out: Outbox,
}

impl Host {
    /// `seed` should be random: the modem may still hold frames from before a restart.
    pub fn new(now: Instant, channel: &Channel, seed: u64) -> Self {
        let (spec, mut out) = (Spec::of(channel), Outbox::default());
        let protocol: Box<dyn Protocol> = match (spec.kind, channel.lora()) {
            (ModemKind::RNode, Some(tuning)) => Box::new(RNode::new(now, channel, tuning)),
            (ModemKind::MeshCore, Some(tuning)) => Box::new(MeshCore::new(now, channel, tuning, seed)),
            (ModemKind::Direwolf, _) => Box::new(Direwolf::new(now, spec)),
            _ => Box::new(Tnc::new(now, spec, seed as u16, &mut out)),
        };
        Self { protocol, reader: Reader::default(), out }
    }

    pub fn handle_bytes(&mut self, now: Instant, bytes: &[u8]) -> Result<(), KissError> {
        let mut frames = bytes.iter().filter_map(|&byte| self.reader.push(byte));
        frames.try_for_each(|frame| self.protocol.handle_frame(now, frame, &mut self.out))
    }

    /// The bytes to write to the modem. After a fault they may hold a command that restarts it.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.out.bytes)
    }

    /// How many framing errors there were since the last call.
    pub fn take_malformed(&mut self) -> u64 {
        std::mem::take(&mut self.reader.malformed)
    }
}

impl Driver for Host {
    fn handle_command(&mut self, now: Instant, command: ModemCommand) {
        self.protocol.handle_command(now, command, &mut self.out);
    }

    fn drive(&mut self, now: Instant) -> Result<(), Fault> {
        self.protocol.drive(now, &mut self.out).map_err(|error| match error {
            KissError::Receiver(fault) => fault.into(),
            error => error.into(),
        })
    }

    fn restart(&mut self) {
        self.protocol.restart(&mut self.out);
    }

    fn has_sent(&self) -> bool {
        self.out.has_sent
    }

    fn deadline(&self) -> Option<Instant> {
        self.protocol.deadline()
    }

    fn poll_event(&mut self) -> Option<ModemEvent> {
        self.out.events.pop_front()
    }
}
