//! A node's battery meter, read through the gauge that real nodes have.

use std::time::Duration;

use harbor_bundle::Instant;
use harbor_power::{Gauge, Level, Reading};
use harbor_stack::Machine;

/// While a meter says the same, only the gauge's timers can change anything, and they are coarse.
pub(crate) const READ_EVERY: Duration = Duration::from_secs(60);
/// A real node reads it several times meanwhile, which the gauge needs to believe a change.
const READINGS: usize = 3;

pub(crate) fn reading(percent: u8, is_draining: bool) -> Reading {
    Reading { level: Level::Percent(percent.into()), is_draining: Some(is_draining), time_left: None }
}

/// What a node that has this reading, if any, is told of its machine.
pub(crate) fn judge(gauge: &mut Gauge, now: Instant, reading: Option<Reading>) -> Machine {
    let judged = (0..READINGS).filter_map(|_| gauge.handle(now - Instant::ZERO, reading?).ok());
    judged.fold(Machine::default(), |machine, (battery, reserve)| Machine {
        battery: Some(battery),
        reserve,
        ..machine
    })
}
