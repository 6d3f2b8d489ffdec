//! Standard KISS, with or without ACKMODE. The TNC counts the slots, and only its port 0 is used.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Access, Estimate, ModemCommand, ModemEvent, Spec};

use crate::framing::Frame;
use crate::host::{KissError, Outbox, Protocol};
use crate::padding;

const DATA: u8 = 0x00;
const PERSISTENCE: u8 = 0x02;
const SLOT_TIME: u8 = 0x03;
/// To the modem: a two-byte tag and a frame. From the modem: the tag alone, once the frame is sent.
const ACKMODE: u8 = 0x0C;

/// How long an ACKMODE report may take before it counts as lost on the serial line. A frame can
/// rightly wait for many seconds behind emergencies.
const LOST_REPORT: Duration = Duration::from_secs(120);
/// A modem that has a frame to send, and for this long neither sends nor hears any, has hung.
const HUNG: Duration = Duration::from_secs(30);

pub(crate) struct Tnc {
    spec: Spec,
    access: Access,
    /// Without ACKMODE.
    estimate: Estimate,
    /// With ACKMODE: each unsent frame's tag, and when its report counts as lost.
    unsent: VecDeque<(u16, Instant)>,
    next_tag: u16,
    /// Since when the modem has said nothing, though it had a frame that was free to go.
    silent_since: Instant,
}

impl Tnc {
    pub fn new(now: Instant, spec: Spec, first_tag: u16, out: &mut Outbox) -> Self {
        out.events.push_back(ModemEvent::Attached);
        let (estimate, unsent) = (Estimate::new(spec), VecDeque::new());
        Self { spec, access: Access::DEFAULT, estimate, unsent, next_tag: first_tag, silent_since: now }
    }

    /// How many more frames have left by the estimate.
    pub fn presume_left(&mut self, now: Instant) -> usize {
        std::iter::from_fn(|| self.estimate.poll_left(now).then_some(())).count()
    }

    fn hung_at(&self) -> Option<Instant> {
        let allowed = HUNG + 4 * (self.access.mean_kiss_wait() + self.spec.airtime(self.spec.most_bytes));
        (!self.unsent.is_empty()).then(|| self.silent_since + allowed)
    }

    fn report_left(&mut self, frames: usize, out: &mut Outbox) {
        out.events.extend(self.unsent.drain(..frames).map(|_| ModemEvent::Left));
    }
}

impl Protocol for Tnc {
    fn handle_command(&mut self, now: Instant, command: ModemCommand, out: &mut Outbox) {
        if self.unsent.is_empty() || self.access == Access::HELD {
            self.silent_since = now;
        }
        match command {
            ModemCommand::Access(access) => {
                out.write(PERSISTENCE, &[&[access.persistence]]);
                out.write(SLOT_TIME, &[&[access.slot_time()]]);
                self.access = access;
            }
            ModemCommand::Transmit(frame) if self.spec.reports_end() => {
                out.write(ACKMODE, &[&self.next_tag.to_be_bytes(), &frame]);
                self.unsent.push_back((self.next_tag, now + LOST_REPORT));
                self.next_tag = self.next_tag.wrapping_add(1);
            }
            ModemCommand::Transmit(frame) => {
                out.write(DATA, &[&padding::pad(&frame, &self.spec)]);
                self.estimate.handle_given(now, frame.len(), self.access);
            }
            ModemCommand::Withdraw | ModemCommand::Replace(_) | ModemCommand::Tune(_) => {
                out.events.extend(command.refusal())
            }
            ModemCommand::Watch | ModemCommand::Doubt => {}
        }
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame, out: &mut Outbox) -> Result<(), KissError> {
        self.silent_since = now;
        match frame.command {
            DATA if frame.data.is_empty() => {}
            DATA if self.spec.reports_end() => out.events.push_back(ModemEvent::Heard(frame.data, None)),
            DATA => {
                self.estimate.handle_heard(frame.data.len().saturating_sub(self.spec.padding_bytes()));
                out.events
                    .extend(padding::strip(&frame.data, &self.spec).map(|it| ModemEvent::Heard(it, None)));
            }
            ACKMODE => {
                // Frames leave in order, so this also covers any whose reports were lost.
                let place = self.unsent.iter().position(|unsent| frame.data == unsent.0.to_be_bytes()[..]);
                out.has_sent |= place.is_some();
                self.report_left(place.map_or(0, |place| place + 1), out);
            }
            _ => {}
        }
        Ok(())
    }

    fn drive(&mut self, now: Instant, out: &mut Outbox) -> Result<(), KissError> {
        if self.hung_at().is_some_and(|at| at <= now) {
            return Err(KissError::Unreported);
        }
        self.report_left(self.unsent.iter().take_while(|unsent| unsent.1 <= now).count(), out);
        out.events.extend(std::iter::repeat_n(ModemEvent::Left, self.presume_left(now)));
        Ok(())
    }

    fn deadline(&self) -> Option<Instant> {
        let lost = self.unsent.front().map(|unsent| unsent.1);
        [self.estimate.deadline(), lost, self.hung_at()].into_iter().flatten().min()
    }
}
