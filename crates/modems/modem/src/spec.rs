//! What a channel's modems can do, and how quickly. Every member works it out alike from the plan.

use std::time::Duration;

use harbor_region::{Airtime, Channel, ModemKind, Sides, Tuning};

use crate::{Dial, Timing, Window};

/// Direwolf drops a frame that is shorter than two AX.25 addresses and a control byte.
const LEAST_AX25_BYTES: usize = 15;
/// KISS's two FENDs and command byte, and an RNode's two reports of the signal.
const MOST_CABLE_FRAMING: usize = 11;
/// An RNode drops, without a word, what would fill this.
const RNODE_QUEUE_BYTES: usize = 6144;

/// An SX1262 stops its oscillator after a scan.
const OSCILLATOR_START: Duration = Duration::from_millis(5);

/// Who decides when a frame goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contention {
    /// The driver holds the frame and counts the wait, so the frame can be taken back.
    Host,
    /// The modem counts the wait, in units of 10 ms and up to 2.55 s.
    Slots,
    /// The modem has a contention window of its own, and then sends all that it holds.
    Own,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spec {
    pub kind: ModemKind,
    /// Waits that differ by this much never collide, between members that hear each other.
    pub slot: Duration,
    pub timing: Timing,
    /// The driver pads a shorter frame to this, and strips the padding from what it hears.
    pub least_bytes: usize,
    pub most_bytes: usize,
    /// `None` unless the modem has its own contention.
    pub window: Option<Window>,
    /// How many side frequencies and how many quicker rates a [`Dial`] may name.
    pub sides: u8,
    pub rungs: u8,
    airtime: Airtime,
    /// `None` unless the modem may retune.
    home: Option<Home>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Home {
    tuning: Tuning,
    slot: Duration,
    /// How much more power a side frequency has.
    side_gain_db: i16,
}

/// A marker, and for Direwolf the bits that make way for its addresses.
fn padding_bytes(kind: ModemKind) -> usize {
    match kind {
        ModemKind::Kiss => 1,
        ModemKind::Direwolf => 3,
        _ => 0,
    }
}

impl Spec {
    pub fn of(channel: &Channel) -> Self {
        let (kind, timing) = (channel.radio.kind(), Timing::of(channel));
        let least_slot_ms = timing.least_slot(channel.frame_bytes).as_micros().div_ceil(1000);
        let slot = channel.radio.slot.unwrap_or(Duration::from_millis(least_slot_ms as u64));
        let plan = channel.sides().zip(channel.lora());
        let rungs = |(sides, tuning): (&Sides, Tuning)| {
            tuning.spreading_factor.saturating_sub(sides.quickest_factor.max(Sides::QUICKEST_FACTOR))
        };
        let home = |(sides, tuning): (&Sides, Tuning)| {
            let side_dbm = sides.apart.map_or(tuning.power_dbm, |apart| apart.power_dbm);
            Home { tuning, slot, side_gain_db: i16::from(side_dbm) - i16::from(tuning.power_dbm) }
        };
        Self {
            kind,
            slot,
            sides: plan.map_or(0, |(sides, _)| sides.frequencies_hz.len() as u8),
            rungs: plan.map_or(0, rungs),
            home: plan.map(home),
            timing,
            least_bytes: match kind {
                ModemKind::Kiss => LEAST_AX25_BYTES,
                ModemKind::Direwolf => LEAST_AX25_BYTES + 1,
                _ => 1,
            },
            most_bytes: channel.frame_bytes.saturating_sub(padding_bytes(kind)),
            window: (kind == ModemKind::RNode).then(|| Window::new(channel.lora().unwrap_or(Tuning::LAB))),
            airtime: channel.airtime_rule(),
        }
    }

    /// Whether its plan gives it anywhere to go.
    pub fn retunes(&self) -> bool {
        self.sides > 0 || self.rungs > 0
    }

    /// Whether its plan takes the modems of one node to deafen each other. Only the lab's plainest radio does not.
    pub fn minds_masts(&self) -> bool {
        self.home.is_some()
    }

    /// The dial itself, or home if the plan has no such dial.
    pub fn allowed(&self, dial: Dial) -> Dial {
        let fits =
            dial.side <= self.sides && dial.rung <= self.rungs && dial.softer_db <= Dial::MOST_SOFTER_DB;
        if fits && self.retunes() { dial } else { Dial::HOME }
    }

    /// The airtime, the time to sense a frame and the slot, on that dial.
    pub fn at(&self, dial: Dial) -> Self {
        let Some(home) = self.home else { return *self };
        let spreading_factor = home.tuning.spreading_factor - self.allowed(dial).rung;
        let tuning = Tuning { spreading_factor, ..home.tuning };
        let sense = Timing::sense_at(&tuning);
        let slot = (home.slot + sense).saturating_sub(Timing::sense_at(&home.tuning)).max(sense);
        let (airtime, timing) = (Airtime::Lora { tuning, kind: self.kind }, Timing { sense, ..self.timing });
        Self { airtime, timing, slot, ..*self }
    }

    /// How much stronger a frame on that dial is than one at home.
    pub fn gain_db(&self, dial: Dial) -> f32 {
        let side_gain_db = self.home.filter(|_| dial.side > 0).map_or(0, |home| home.side_gain_db);
        f32::from(side_gain_db - i16::from(dial.softer_db))
    }

    /// A neighbour that is heard at home with this ratio of signal to noise loses half of its frames on that dial.
    pub fn needed_snr_db(&self, dial: Dial) -> f32 {
        let tuning = match self.at(dial).airtime {
            Airtime::Lora { tuning, .. } => tuning,
            Airtime::Linear { .. } => Tuning::LAB,
        };
        tuning.needed_snr_db() - self.gain_db(dial)
    }

    /// How long a frame of this size holds the channel, with all that the modem and driver add.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.airtime.of(self.padded_bytes(bytes))
    }

    /// What the driver adds even to a long frame.
    pub fn padding_bytes(&self) -> usize {
        padding_bytes(self.kind)
    }

    pub fn padded_bytes(&self, bytes: usize) -> usize {
        (bytes + self.padding_bytes()).max(self.least_bytes)
    }

    pub fn contention(&self) -> Contention {
        match self.kind {
            ModemKind::Sx1262 | ModemKind::MeshCore => Contention::Host,
            ModemKind::Ideal | ModemKind::KissAckmode | ModemKind::Kiss | ModemKind::Direwolf => {
                Contention::Slots
            }
            ModemKind::RNode => Contention::Own,
        }
    }

    pub fn can_withdraw(&self) -> bool {
        self.contention() == Contention::Host
    }

    /// For how long a scan for a frame that is under way stops reception: two symbols, half of one to judge them, the
    /// commands, and the oscillator's start. `None` if it can't scan.
    pub fn scan_time(&self) -> Option<Duration> {
        (self.kind == ModemKind::Sx1262)
            .then(|| self.timing.sense / 2 + self.timing.retune.most(0) + OSCILLATOR_START)
    }

    /// If not, the driver estimates when a frame has left.
    pub fn reports_end(&self) -> bool {
        !self.kind.is_plain_tnc() && self.kind != ModemKind::RNode
    }

    /// How many frames may have been given and not yet have left.
    pub fn frames_held(&self) -> usize {
        if self.kind == ModemKind::RNode {
            ((RNODE_QUEUE_BYTES - 1) / self.most_bytes.max(1)).min(30)
        } else {
            8
        }
    }

    /// At worst, from the end of a frame of this size until its node learns of it.
    pub fn report_lag(&self, bytes: usize) -> Duration {
        self.timing.cable.most(bytes + MOST_CABLE_FRAMING)
    }

    /// At worst, from a frame's end until the first symbol of an answer that asks for no wait. The
    /// answering node's own time is not included.
    pub fn turnaround(&self) -> Duration {
        let loaded = (2 * self.report_lag(self.most_bytes)).max(self.timing.clear.most(0));
        let contention = self.window.map_or(Duration::ZERO, |window| window.longest(Window::LAST_BAND));
        loaded + contention + self.timing.key_up.most(self.most_bytes)
    }
}
