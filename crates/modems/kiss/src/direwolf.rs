//! Direwolf: a plain KISS TNC that says, when asked, how many bytes it has yet to send.
//!
//! A frame has left once the estimate says so and Direwolf no longer holds it. So one that a busy channel keeps back is
//! counted against the duty when it really goes.

use std::collections::VecDeque;
use std::time::Duration;

use harbor_bundle::Instant;
use harbor_modem::{ModemCommand, ModemEvent, Spec};

use crate::framing::Frame;
use crate::host::{KissError, Outbox, Protocol};
use crate::pulse::Pulse;
use crate::tnc::Tnc;

const HARDWARE: u8 = 0x06;
/// The question, and the start of its answer.
const HELD_BYTES: &[u8] = b"TXBUF:";
/// While it holds a frame that should have left.
const ASK_EVERY: Duration = Duration::from_millis(100);
/// It drops a frame that has waited for a minute, so a queue that stays as long as it was for this long has hung.
const STUCK: Duration = Duration::from_secs(90);

pub(crate) struct Direwolf {
    spec: Spec,
    /// It starts once the modem holds nothing from an earlier connection.
    tnc: Option<Tnc>,
    /// The most that the modem has held of that.
    leftover_bytes: usize,
    /// The padded size of each frame that the modem has not yet shown to be gone.
    held: VecDeque<usize>,
    /// How many frames are gone but not yet due by the estimate, and the reverse.
    gone: usize,
    due: usize,
    /// How many of `held` were given before the oldest question that has no answer.
    asked_about: Option<usize>,
    pulse: Pulse,
    /// Its last answer, and since when it has given that.
    standing: (usize, Instant),
}

impl Direwolf {
    pub fn new(now: Instant, spec: Spec) -> Self {
        let pulse = Pulse::new(now, Duration::ZERO);
        let (held, standing) = (VecDeque::new(), (0, now));
        Self { spec, tnc: None, leftover_bytes: 0, held, gone: 0, due: 0, asked_about: None, pulse, standing }
    }

    fn handle_answer(&mut self, now: Instant, bytes: usize, out: &mut Outbox) -> Result<(), KissError> {
        let Some(asked_about) = self.asked_about.take() else { return Ok(()) };
        self.pulse.handle_answer(now);
        // It sends in order, so those that it still holds are the newest.
        let mut known_bytes: usize = self.held.iter().take(asked_about).sum();
        for _ in 0..asked_about {
            let Some(size) = self.held.pop_front_if(|size| known_bytes - *size >= bytes) else { break };
            (known_bytes, self.gone, self.standing.1) = (known_bytes - size, self.gone + 1, now);
        }
        if bytes == 0 || bytes != self.standing.0 {
            self.standing = (bytes, now);
        }
        if self.tnc.is_none() {
            self.leftover_bytes = self.leftover_bytes.max(bytes);
            if bytes == 0 {
                self.tnc = Some(Tnc::new(now, self.spec, 0, out));
                out.events.extend(self.leftover_airtime().map(ModemEvent::SentLate));
            }
        }
        self.report(out);
        if self.due > 0 || self.tnc.is_none() {
            self.pulse.due = now + ASK_EVERY;
        }
        if now - self.standing.1 >= STUCK { Err(KissError::Mute) } else { Ok(()) }
    }

    /// At most, as it doesn't say how many frames those bytes were.
    fn leftover_airtime(&self) -> Option<Duration> {
        let most = self.spec.frames_held().max(self.leftover_bytes.div_ceil(self.spec.most_bytes));
        let frames = self.leftover_bytes.div_ceil(self.spec.least_bytes).min(most);
        (frames > 0).then(|| self.spec.airtime(self.leftover_bytes.div_ceil(frames)) * frames as u32)
    }

    fn report(&mut self, out: &mut Outbox) {
        let left = self.gone.min(self.due);
        (self.gone, self.due) = (self.gone - left, self.due - left);
        out.has_sent |= left > 0;
        out.events.extend(std::iter::repeat_n(ModemEvent::Left, left));
    }
}

impl Protocol for Direwolf {
    fn handle_command(&mut self, now: Instant, command: ModemCommand, out: &mut Outbox) {
        let Some(tnc) = &mut self.tnc else { return };
        if let ModemCommand::Transmit(frame) = &command {
            self.held.push_back(self.spec.padded_bytes(frame.len()));
        }
        tnc.handle_command(now, command, out);
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame, out: &mut Outbox) -> Result<(), KissError> {
        let count = |text| str::from_utf8(text).ok()?.parse::<u16>().ok();
        match (frame.command, &mut self.tnc) {
            (HARDWARE, _) => {
                let answer = frame.data.strip_prefix(HELD_BYTES).and_then(count);
                answer.map_or(Ok(()), |bytes| self.handle_answer(now, bytes.into(), out))
            }
            (_, Some(tnc)) => tnc.handle_frame(now, frame, out),
            (_, None) => Ok(()),
        }
    }

    fn drive(&mut self, now: Instant, out: &mut Outbox) -> Result<(), KissError> {
        let presumed = self.tnc.as_mut().map_or(0, |tnc| tnc.presume_left(now));
        self.due += presumed;
        self.report(out);
        if presumed > 0 && self.due > 0 && self.asked_about.is_none() {
            self.pulse.due = now;
        }
        let silence = if self.tnc.is_some() { KissError::Hung } else { KissError::Absent("Direwolf") };
        if self.pulse.poll(now).map_err(|_| silence)? {
            out.write(HARDWARE, &[HELD_BYTES]);
            // An answer may be to any question that was repeated.
            self.asked_about.get_or_insert(self.held.len());
        }
        Ok(())
    }

    fn deadline(&self) -> Option<Instant> {
        self.tnc.iter().filter_map(Tnc::deadline).chain([self.pulse.due]).min()
    }
}
