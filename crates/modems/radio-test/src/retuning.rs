//! What came of turns away from home: how long a retune takes, and how quick a rate the link bears.

use std::fmt;
use std::time::Duration;

use harbor_modem::Dial;
use harbor_region::Tuning;

use crate::Report;
use crate::report::{ms, spread};

/// A link must have this much more signal than a rate needs, or its fades take many frames.
const MARGIN_DB: f32 = 5.0;

/// The short frames that went on one dial, each just after both modems had left home for it.
#[derive(Clone, Debug)]
pub struct Away {
    pub dial: Dial,
    pub tuning: Tuning,
    pub sent: usize,
    /// As in a [`crate::Direction`].
    pub delays: Vec<Duration>,
}

impl Report {
    /// How much later a frame starts if its modem must retune first.
    pub fn retune(&self) -> Option<Duration> {
        let away = spread(self.aways.iter().flat_map(|away| away.delays.iter().copied()))?;
        let home = spread(self.directions.iter().flat_map(|way| way.short_delays.iter().copied()))?;
        Some(away[1].saturating_sub(home[1]))
    }

    /// The quickest that lost few frames, and for which the weaker direction has signal to spare.
    pub fn quickest(&self) -> Option<&Away> {
        let snr_db = |way: &crate::Direction| Some(spread(way.receptions.iter().map(|it| it.snr_db))?[1]);
        let weaker_db = self.directions.iter().filter_map(snr_db).reduce(f32::min)?;
        let has_margin = |away: &Away| weaker_db >= self.spec.needed_snr_db(away.dial) + MARGIN_DB;
        let works =
            |away: &&Away| 2 * away.delays.len() > away.sent && (away.dial.rung == 0 || has_margin(away));
        self.aways.iter().take_while(works).last()
    }

    pub(crate) fn write_retuning(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(first) = self.aways.first() else { return Ok(()) };
        let count = |away: &Away| format!("{} at SF{}", away.delays.len(), away.tuning.spreading_factor);
        let (counts, mhz) =
            (Vec::from_iter(self.aways.iter().map(count)), f64::from(first.tuning.frequency_hz) / 1e6);
        writeln!(
            f,
            "Just after a retune to {mhz} MHz, of {} frames they heard {}.",
            first.sent,
            counts.join(", ")
        )?;
        let most = self.spec.timing.retune.most(0) + self.spec.slot / 4;
        match (self.quickest(), self.retune()) {
            (Some(_), Some(retune)) if retune > most => {
                writeln!(f, "A retune takes {} ms, which is too slow for side turns.", ms(retune))
            }
            (Some(Away { tuning, .. }), _) => {
                writeln!(
                    f,
                    "This link's quickest rate is SF{}, or {} bit/s.",
                    tuning.spreading_factor,
                    tuning.rate_bps()
                )
            }
            (None, _) => writeln!(f, "These modems don't follow a retune, so they can't take side turns."),
        }
    }
}
