//! The hard stop between the radio carrier and a driver: no frame passes that the law may forbid.
//!
//! Commands go down through it and events come up. A frame that doesn't fit waits here, in order.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::Instant;
use harbor_region::Channel;

use crate::allowances::Allowances;
use crate::{Access, Dial, ModemCommand, ModemEvent, Past, Record, Spec};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GateOutput {
    ToDriver(ModemCommand),
    ToNode(ModemEvent),
    /// Make it durable in place of the last, and then call [`Gate::handle_recorded`].
    Record(Record),
}

/// A `Withdraw` or `Replace` whose answer the node has yet to get.
enum Question {
    /// So many were taken back here. The driver's count is of the frames numbered below `before`.
    Withdraw {
        held: usize,
        before: u64,
    },
    /// Both airtimes are set aside until the driver says which frame stays.
    Replace(Passed),
    Answered(ModemEvent),
}

/// A frame that the driver has.
#[derive(Clone, Copy)]
struct Passed {
    serial: u64,
    dial: Dial,
    airtime: Duration,
}

pub struct Gate {
    spec: Spec,
    allowances: Allowances,
    is_attached: bool,
    /// Direwolf never reads its settings again for a frame that it has, so a frame is parked here.
    is_parked: bool,
    held: VecDeque<(Dial, Bytes)>,
    passed: VecDeque<Passed>,
    /// The last dial that the node has named, and the last that the driver was told.
    dial: Dial,
    passed_dial: Dial,
    serials: u64,
    questions: VecDeque<Question>,
    outputs: VecDeque<GateOutput>,
}

impl Gate {
    pub fn new(now: Instant, channel: &Channel, past: Past) -> Self {
        Self {
            spec: Spec::of(channel),
            allowances: Allowances::new(now, channel, past),
            is_attached: false,
            is_parked: false,
            held: VecDeque::new(),
            passed: VecDeque::new(),
            dial: Dial::HOME,
            passed_dial: Dial::HOME,
            serials: 0,
            questions: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }

    /// Whether the allowance is lowered because the airtime spent before a start is unknown.
    pub fn is_in_doubt(&self) -> bool {
        self.allowances.is_in_doubt()
    }

    /// Commands for a modem that is not attached are dropped.
    pub fn handle_command(&mut self, now: Instant, command: ModemCommand) {
        match command {
            _ if !self.is_attached => {}
            ModemCommand::Access(access) => {
                self.is_parked = self.spec.kind.is_plain_tnc() && access == Access::HELD;
                if !self.is_parked {
                    self.outputs.push_back(GateOutput::ToDriver(command));
                }
            }
            ModemCommand::Transmit(frame) => {
                let has_room = self.held.len() + self.passed.len() < self.spec.frames_held();
                self.held.extend((has_room && self.fits(&frame)).then_some((self.dial, frame)));
            }
            ModemCommand::Tune(dial) => self.dial = self.spec.allowed(dial),
            ModemCommand::Watch | ModemCommand::Doubt => {
                self.outputs.push_back(GateOutput::ToDriver(command))
            }
            ModemCommand::Withdraw => {
                let held = self.held.drain(..).count();
                self.questions.push_back(Question::Withdraw { held, before: self.serials });
                self.outputs.push_back(GateOutput::ToDriver(command));
            }
            ModemCommand::Replace(frame) => self.replace(now, frame),
        }
        self.release(now);
    }

    pub fn handle_event(&mut self, now: Instant, mut event: ModemEvent) {
        match &mut event {
            ModemEvent::Attached | ModemEvent::Detached => {
                self.abandon(now);
                self.is_attached = event == ModemEvent::Attached;
            }
            ModemEvent::Left => self
                .passed
                .pop_front()
                .into_iter()
                .for_each(|frame| self.allowances.of(frame.dial).spend(now, frame.airtime)),
            ModemEvent::SentLate(airtime) => {
                self.allowances.of(Dial::HOME).spend_again(now, *airtime);
                return self.state_duty(now);
            }
            ModemEvent::Withdrawn(count) => {
                let Some(Question::Withdraw { held, before }) = self.questions.pop_front() else { return };
                let end = self.passed.partition_point(|frame| frame.serial < before);
                let withdrawn = self.passed.drain(end.saturating_sub(*count)..end);
                withdrawn.for_each(|frame| self.allowances.of(frame.dial).refund(frame.airtime));
                *count += held;
            }
            ModemEvent::Replaced(is_replaced) => {
                let Some(Question::Replace(Passed { serial, dial, mut airtime })) =
                    self.questions.pop_front()
                else {
                    return;
                };
                if let Some(frame) =
                    self.passed.iter_mut().find(|frame| *is_replaced && frame.serial == serial)
                {
                    std::mem::swap(&mut frame.airtime, &mut airtime);
                }
                self.allowances.of(dial).refund(airtime);
            }
            ModemEvent::Heard(..) | ModemEvent::Garbled | ModemEvent::Sensed | ModemEvent::Sending => {}
            ModemEvent::Duty(_) | ModemEvent::SideDuty(_) => {}
        }
        let is_attachment = event == ModemEvent::Attached;
        self.outputs.push_back(GateOutput::ToNode(event));
        if is_attachment {
            self.state_duty(now);
        }
        self.release(now);
    }

    /// Also after a write has failed, if the older record is gone. A broken disk is no reason to fall silent.
    pub fn handle_recorded(&mut self) {
        self.allowances.each().for_each(|budget| budget.handle_recorded());
    }

    /// The write has failed, and the older record stays.
    pub fn handle_unrecorded(&mut self, now: Instant) {
        self.allowances.each().for_each(|budget| budget.handle_unrecorded(now));
    }

    /// Call it at the deadline and after every other call, until it gives `None`.
    pub fn poll(&mut self, now: Instant) -> Option<GateOutput> {
        if self.outputs.is_empty() {
            if self.allowances.each().fold(false, |has_changed, budget| budget.drive(now) | has_changed)
                && self.is_attached
            {
                self.state_duty(now);
            }
            self.release(now);
        }
        let wanted = self.wanted();
        self.outputs.pop_front().or_else(|| self.allowances.poll_record(now, wanted).map(GateOutput::Record))
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.allowances.deadline(now, self.wanted())
    }

    /// The record for a clean stop, which need not run ahead.
    pub fn close(mut self, now: Instant) -> Record {
        self.abandon(now);
        self.allowances.last_record(now)
    }

    /// The dial and airtime of the next frame to pass.
    fn wanted(&self) -> Option<(Dial, Duration)> {
        self.held.front().map(|(dial, frame)| (*dial, self.spec.at(*dial).airtime(frame.len())))
    }

    fn fits(&self, frame: &Bytes) -> bool {
        (1..=self.spec.most_bytes).contains(&frame.len())
    }

    fn replace(&mut self, now: Instant, frame: Bytes) {
        let dial = self.passed.back().map_or(self.dial, |newest| newest.dial);
        let (airtime, fits) = (self.spec.at(dial).airtime(frame.len()), self.fits(&frame));
        // After a `Withdraw`, only a frame that was given since can be the newest.
        let withdrawn_below = self.questions.iter().filter_map(|question| match question {
            Question::Withdraw { before, .. } => Some(*before),
            _ => None,
        });
        let least_serial = withdrawn_below.max().unwrap_or(0);
        let question = match (self.held.back_mut(), self.passed.back()) {
            (Some(newest), _) if fits => {
                newest.1 = frame;
                Question::Answered(ModemEvent::Replaced(true))
            }
            (None, Some(&Passed { serial, .. }))
                if fits && serial >= least_serial && self.allowances.of(dial).take(now, airtime) =>
            {
                self.outputs.push_back(GateOutput::ToDriver(ModemCommand::Replace(frame)));
                Question::Replace(Passed { serial, dial, airtime })
            }
            _ => Question::Answered(ModemEvent::Replaced(false)),
        };
        self.questions.push_back(question);
    }

    /// Passes on the answers whose turn has come, and the frames that fit.
    fn release(&mut self, now: Instant) {
        while let Some(Question::Answered(event)) =
            self.questions.pop_front_if(|question| matches!(question, Question::Answered(_)))
        {
            self.outputs.push_back(GateOutput::ToNode(event));
        }
        loop {
            let dial = self.held.front().map_or(self.dial, |next| next.0);
            if std::mem::replace(&mut self.passed_dial, dial) != dial {
                self.outputs.push_back(GateOutput::ToDriver(ModemCommand::Tune(dial)));
            }
            let Some((_, airtime)) = self
                .wanted()
                .filter(|&(_, airtime)| !self.is_parked && self.allowances.of(dial).take(now, airtime))
            else {
                return;
            };
            self.passed.push_back(Passed { serial: self.serials, dial, airtime });
            self.serials += 1;
            self.outputs.extend(
                self.held.pop_front().map(|(_, it)| GateOutput::ToDriver(ModemCommand::Transmit(it))),
            );
        }
    }

    /// A modem that has gone may yet send what it was given.
    fn abandon(&mut self, now: Instant) {
        let replacements = self.questions.drain(..).filter_map(|question| match question {
            Question::Replace(frame) => Some(frame),
            _ => None,
        });
        let owed = Vec::from_iter(self.passed.drain(..).chain(replacements));
        let end = now + owed.iter().map(|frame| frame.airtime).sum::<Duration>();
        owed.iter().for_each(|frame| self.allowances.of(frame.dial).spend(end, frame.airtime));
        self.held.clear();
        (self.is_parked, self.dial, self.passed_dial) = (false, Dial::HOME, Dial::HOME);
    }

    fn state_duty(&mut self, now: Instant) {
        self.outputs.extend(self.allowances.statements(now).map(GateOutput::ToNode));
    }
}
