//! When the chip listens and when it sends.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{Dial, Driver, Fault, Hold, ModemCommand, ModemEvent, ReceiverFault, Spec};
use harbor_region::{Channel, Tuning, Wiring};

use crate::chip::{Chip, irq};
use crate::setup::{CHIP_DBM, chip_dbm};
use crate::{Board, ChipError};

const CHECK_EVERY: Duration = Duration::from_secs(10);
/// As often as Meshtastic resets the gain control. The chip is deaf for some 20 ms meanwhile.
const GAIN_RESET_EVERY: Duration = Duration::from_secs(60);
/// So it waits until the channel has been quiet this long, when no answer is on its way.
const QUIET: Duration = Duration::from_secs(1);
/// A frame that overruns its airtime by this much is cut off by the chip.
const CHIP_GRACE: Duration = Duration::from_millis(50);
/// And after this much, its interrupt is not coming.
const HOST_GRACE: Duration = Duration::from_secs(1);
/// The sync word and header that follow a preamble, rounded up.
const HEADER_SYMBOLS: u32 = 13;
/// No frame raises so many interrupts at once, so DIO1 is stuck.
const MOST_INTERRUPTS_AT_ONCE: u32 = 64;

#[derive(Clone, Copy)]
enum State {
    Listening,
    /// Noise raises the preamble flag too, so it counts only until a header must have followed.
    /// A header counts until the longest frame must have ended.
    Receiving {
        until: Instant,
    },
    Scanning {
        until: Instant,
    },
    Sending {
        until: Instant,
    },
}

pub struct Sx1262<B> {
    chip: Chip<B>,
    channel: Channel,
    wiring: Wiring,
    /// The next two are those of this dial.
    dial: Dial,
    spec: Spec,
    tuning: Tuning,
    state: State,
    /// When the last preamble was flagged.
    preamble_at: Instant,
    hold: Hold,
    check_at: Instant,
    gain_reset_at: Instant,
    events: VecDeque<ModemEvent>,
    has_sent: bool,
}

impl<B: Board> Sx1262<B> {
    /// Resets the chip and tunes it. Of the wiring, only what the chip itself must be told is used.
    pub fn new(
        now: Instant,
        board: B,
        channel: &Channel,
        wiring: &Wiring,
        seed: u64,
    ) -> Result<Self, ChipError> {
        let (spec, tuning) = (Spec::of(channel), channel.lora().ok_or(ChipError::Unsupported("channel"))?);
        let mut chip = Chip { board, preamble_symbols: spec.kind.preamble_symbols(&tuning), iq_setup: 0 };
        channel.tuning_on(1).map(|side| chip_dbm(&side, wiring)).transpose()?;
        chip.set_up(&tuning, wiring)?;
        Ok(Self {
            chip,
            channel: channel.clone(),
            dial: Dial::HOME,
            spec,
            tuning,
            wiring: wiring.clone(),
            state: State::Listening,
            preamble_at: now,
            hold: Hold::new(now, &spec, seed),
            check_at: now + CHECK_EVERY,
            gain_reset_at: now + GAIN_RESET_EVERY,
            events: [ModemEvent::Attached].into(),
            has_sent: false,
        })
    }

    pub fn board(&mut self) -> &mut B {
        &mut self.chip.board
    }

    fn header_time(&self) -> Duration {
        self.tuning.symbol() * (u32::from(self.chip.preamble_symbols) + HEADER_SYMBOLS)
    }

    /// A frame that it is receiving is lost.
    fn retune(&mut self, now: Instant) -> Result<(), ChipError> {
        let is_free = !matches!(self.state, State::Sending { .. });
        let Some(dial) = is_free.then(|| self.hold.poll_retune(now)).flatten() else { return Ok(()) };
        self.tuning = dial.tuning(&self.channel).ok_or(ChipError::Unsupported("channel"))?;
        let dbm = chip_dbm(&self.tuning, &self.wiring)? - i16::from(dial.softer_db);
        self.chip.retune(&self.tuning, dbm.max(*CHIP_DBM.start()))?;
        (self.dial, self.spec) = (dial, self.spec.at(dial));
        self.set_clear(now);
        Ok(())
    }

    /// Reads the flags, and acts on them.
    fn attend(&mut self, now: Instant) -> Result<(), ChipError> {
        let snapshot = self.chip.take_snapshot(self.dial)?;
        let has = |flags| snapshot.flags & flags != 0;
        if snapshot.flags & !irq::ALL != 0 {
            return Err(ChipError::Absent);
        }
        if let State::Sending { .. } = self.state {
            if has(irq::TIMEOUT) {
                return Err(ChipError::Unfinished);
            }
            if has(irq::TX_DONE) {
                self.chip.listen()?;
                self.events.push_back(ModemEvent::Left);
                self.has_sent = true;
                self.set_clear(now);
            }
            return Ok(());
        }
        if let State::Scanning { .. } = self.state {
            if has(irq::CAD_DONE) {
                self.chip.listen()?;
                self.hold.end_scan(now, has(irq::CAD_DETECTED));
                self.set_clear(now);
            }
            return Ok(());
        }
        if has(irq::RX_DONE) && !has(irq::CRC_ERROR) {
            let frame = self.chip.read_frame(&snapshot)?;
            self.events
                .extend((!frame.is_empty()).then_some(ModemEvent::Heard(frame, Some(snapshot.reception))));
            self.hold.handle_heard();
        } else if has(irq::RX_DONE | irq::HEADER_ERROR) {
            self.events.push_back(ModemEvent::Garbled);
        }
        // Where a frame's preamble has been seen already, one more belongs to the next frame.
        let has_ended = has(irq::RX_DONE | irq::HEADER_ERROR);
        if has(irq::PREAMBLE) && (!has_ended || matches!(self.state, State::Receiving { .. })) {
            self.preamble_at = now;
            self.set_busy(now, now + self.header_time());
            self.events.extend((self.hold.is_watched && self.hold.is_busy()).then_some(ModemEvent::Sensed));
        } else if has_ended {
            self.set_clear(now);
        }
        if has(irq::HEADER_VALID) && !has_ended {
            self.set_busy(now, self.preamble_at + self.header_time() + self.spec.airtime(u8::MAX.into()));
        }
        Ok(())
    }

    fn set_busy(&mut self, now: Instant, until: Instant) {
        if self.hold.sense_busy(now) {
            self.state = State::Receiving { until };
        }
    }

    fn set_clear(&mut self, since: Instant) {
        self.state = State::Listening;
        self.hold.set_clear(since);
        self.gain_reset_at = self.gain_reset_at.max(since + QUIET);
    }

    /// When the flags must be read, though no interrupt has come.
    fn look_at(&self) -> Option<Instant> {
        match self.state {
            State::Listening => self.hold.scan_at().or(self.hold.due()),
            State::Receiving { until } => (!self.hold.is_empty()).then_some(until),
            State::Scanning { until } | State::Sending { until } => Some(until),
        }
    }

    fn look(&mut self, now: Instant) -> Result<(), ChipError> {
        let was_sending = matches!(self.state, State::Sending { .. });
        self.attend(now)?;
        match self.state {
            State::Sending { .. } => return Err(ChipError::Unfinished),
            State::Scanning { .. } => return Err(ChipError::Lost),
            _ if was_sending => return Err(ChipError::Interrupt),
            State::Receiving { until } if until <= now => self.set_clear(until),
            State::Receiving { .. } => {}
            State::Listening if self.hold.scan_at().is_some_and(|at| at <= now) => {
                self.chip.scan(self.tuning.spreading_factor)?;
                self.state = State::Scanning { until: now + self.header_time() + HOST_GRACE };
            }
            State::Listening => {
                let Some(frame) = self.hold.release(now) else { return Ok(()) };
                let airtime = self.spec.airtime(frame.len());
                self.chip.transmit(&frame, airtime + CHIP_GRACE)?;
                self.state = State::Sending { until: now + airtime + HOST_GRACE };
                self.events.extend(self.hold.is_watched.then_some(ModemEvent::Sending));
            }
        }
        Ok(())
    }

    fn serve_interrupts(&mut self, now: Instant) -> Result<(), ChipError> {
        for _ in 0..MOST_INTERRUPTS_AT_ONCE {
            if !self.chip.board.take_interrupt()? {
                return Ok(());
            }
            self.attend(now)?;
        }
        Err(ChipError::Interrupt)
    }

    /// Not while a frame waits or may be arriving, nor in a turn away from home.
    fn gain_reset_at(&self) -> Option<Instant> {
        match self.state {
            _ if !self.hold.is_empty() || self.dial != Dial::HOME => None,
            State::Listening => Some(self.gain_reset_at),
            State::Receiving { until } => Some(self.gain_reset_at.max(until + QUIET)),
            State::Scanning { .. } | State::Sending { .. } => None,
        }
    }

    fn reset_gain(&mut self, now: Instant) -> Result<(), ChipError> {
        // A valid header raises no interrupt, so only a look tells a frame from noise.
        self.attend(now)?;
        if self.gain_reset_at().is_some_and(|at| at <= now) {
            self.chip.reset_gain(&self.tuning, &self.wiring)?;
            self.gain_reset_at = now + GAIN_RESET_EVERY;
            self.set_clear(now);
        }
        Ok(())
    }

    fn check_at(&self) -> Option<Instant> {
        matches!(self.state, State::Listening | State::Receiving { .. }).then_some(self.check_at)
    }
}

impl<B: Board> Driver for Sx1262<B> {
    fn handle_command(&mut self, now: Instant, command: ModemCommand) {
        self.events.extend(self.hold.handle(now, command));
    }

    fn drive(&mut self, now: Instant) -> Result<(), Fault> {
        self.serve_interrupts(now)?;
        self.retune(now)?;
        if self.look_at().is_some_and(|at| at <= now) {
            self.look(now)?;
        }
        if self.check_at().is_some_and(|at| at <= now) {
            self.chip.check()?;
            self.check_at = now + CHECK_EVERY;
        }
        if self.gain_reset_at().is_some_and(|at| at <= now) {
            self.reset_gain(now)?;
        }
        self.serve_interrupts(now)?;
        self.retune(now)?;
        if self.hold.has_sent_blind() && !matches!(self.state, State::Sending { .. }) {
            return Err(ReceiverFault::NeverClear.into());
        }
        Ok(self.chip.board.flush()?)
    }

    fn has_sent(&self) -> bool {
        self.has_sent
    }

    fn deadline(&self) -> Option<Instant> {
        self.look_at().into_iter().chain(self.check_at()).chain(self.gain_reset_at()).min()
    }

    fn poll_event(&mut self) -> Option<ModemEvent> {
        self.events.pop_front()
    }
}
