//! An RNode, after `serial_callback` in its firmware.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_kiss::framing::Frame;
use harbor_modem::{ModemCommand, Window};
use harbor_region::Tuning;

use crate::device::{Device, Stimulus, Surroundings, UNTUNED};

const STATISTICS_EVERY: Duration = Duration::from_secs(1);
const MOST_POWER_DBM: u8 = 22;

pub(crate) struct RNode {
    tuning: Tuning,
    /// `None` while its radio is off.
    statistics_at: Option<Instant>,
}

impl RNode {
    pub fn new() -> Self {
        Self { tuning: UNTUNED, statistics_at: None }
    }

    fn is_on_air(&self, around: &Surroundings) -> bool {
        self.statistics_at.is_some() && around.is_tuned(self.tuning)
    }

    fn take(&mut self, Frame { command, data }: Frame, around: &mut Surroundings) {
        let tuning = &mut self.tuning;
        let mut set_word = |word: &mut u32, bytes| {
            // Zero only asks.
            *word = Some(u32::from_be_bytes(bytes)).filter(|&new| new > 0).unwrap_or(*word);
            around.say(command, &[&word.to_be_bytes()]);
        };
        let (setting, value) = match (command, &data[..]) {
            (0x01, &[a, b, c, d]) => return set_word(&mut tuning.frequency_hz, [a, b, c, d]),
            (0x02, &[a, b, c, d]) => {
                let asked = u32::from_be_bytes([a, b, c, d]);
                let width = if asked > 0 && self.statistics_at.is_some() { chip_width(asked) } else { asked };
                return set_word(&mut tuning.bandwidth_hz, width.to_be_bytes());
            }
            (0x03, [0xFF]) => return around.say(command, &[&[tuning.power_dbm]]),
            (0x04, [0xFF]) => return around.say(command, &[&[tuning.spreading_factor]]),
            (0x05, [0xFF]) => return around.say(command, &[&[tuning.coding_rate]]),
            (0x03, &[power]) => (&mut tuning.power_dbm, power.min(MOST_POWER_DBM)),
            (0x04, &[factor]) => (&mut tuning.spreading_factor, factor.clamp(5, 12)),
            (0x05, &[rate]) => (&mut tuning.coding_rate, rate.clamp(5, 8)),
            (0x06, &[state]) => {
                if state <= 1 {
                    let is_on = state == 1 && tuning.frequency_hz > 0 && tuning.spreading_factor > 0;
                    if is_on {
                        tuning.bandwidth_hz = chip_width(tuning.bandwidth_hz);
                    }
                    self.statistics_at = is_on.then_some(around.now + STATISTICS_EVERY);
                }
                return around.say(0x06, &[&[self.statistics_at.is_some().into()]]);
            }
            (0x00, [_, ..]) if self.is_on_air(around) => return around.command(ModemCommand::Transmit(data)),
            (0x55, [0xF8]) => return around.restarts = true,
            _ => return,
        };
        *setting = value;
        around.say(command, &[&[value]]);
    }

    fn tell_statistics(&mut self, around: &mut Surroundings) {
        let recent = around.air.recent_airtime(around.now, around.member);
        let share = (recent.div_duration_f64(2 * Window::BIN) * 10_000.0) as u16;
        around.say(0x25, &[&share.to_be_bytes(), &[0; 8], &[0xFF]]);
        self.statistics_at = Some(around.now + STATISTICS_EVERY);
    }
}

/// The firmware rounds a width up to one that its chip has.
fn chip_width(asked_hz: u32) -> u32 {
    Tuning::BANDWIDTHS_HZ.into_iter().map(|width| width.0).find(|&hz| hz >= asked_hz).unwrap_or(500_000)
}

impl Device for RNode {
    fn handle(&mut self, stimulus: Stimulus, around: &mut Surroundings) {
        match stimulus {
            Stimulus::Message(frame) => self.take(frame, around),
            Stimulus::Heard(frame, reception) if self.is_on_air(around) => {
                around.say(0x23, &[&[(reception.rssi_dbm + 157.0) as u8]]);
                around.say(0x24, &[&[(reception.snr_db * 4.0) as i8 as u8]]);
                around.say(0x00, &[&frame]);
            }
            Stimulus::Left if self.statistics_at.is_some() => self.tell_statistics(around),
            Stimulus::Timer => self.tell_statistics(around),
            _ => {}
        }
    }

    fn deadline(&self) -> Option<Instant> {
        self.statistics_at
    }
}
