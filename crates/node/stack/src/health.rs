//! This node's health record, made from its status and from what only its driver knows.

use std::time::Duration;

use harbor_health::{Battery, Notes, Record, Rounded};
use harbor_region::Plan;

use crate::Status;

/// What the driver knows of the machine. A node spreads its health, and checks its modems' hearing, only once it has been told this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Machine {
    /// Of [`harbor_health::Trouble::bit`].
    pub troubles: u16,
    /// How full the file system is that holds the store.
    pub disk_percent: u8,
    pub battery: Option<Battery>,
    pub reserve: crate::Reserve,
    /// As in [`Record::hindrance`].
    pub hindrance: u8,
    /// The last answer of [`crate::Stack::waiting_replies`].
    pub replies: u64,
    /// What they say of releases.
    pub notes: Notes,
}

pub(crate) fn record(status: &Status, machine: Machine, plan: &Plan, uptime: Duration) -> Record {
    let release =
        [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
    let row = |code| plan.region.counties().iter().position(|county| county.code == code);
    let quota_percent = 100 * status.store.live_bytes / status.store.quota_bytes.max(1);
    Record {
        release: release.map(|part| part.parse().unwrap_or(u8::MAX)),
        plan: plan.serial as u32,
        troubles: machine.troubles,
        emergencies: status.waiting[0].saturating_sub(machine.replies),
        waiting: status.waiting.iter().sum(),
        duty_percent: (100.0 * status.radio.duty_used.values().copied().fold(0.0, f64::max)).round() as u8,
        disk_percent: machine.disk_percent.max(quota_percent.min(100) as u8),
        battery: machine.battery,
        uptime,
        hindrance: machine.hindrance,
        backlogs: Record::largest_backlogs(
            status.borders.iter().filter_map(|it| Some((row(it.county)?, it.waiting))),
        ),
        silences: Record::silences(
            plan.region
                .counties()
                .iter()
                .enumerate()
                .filter_map(|(row, county)| Some((row, *status.radio.counties_silent_s.get(&county.name)?))),
        ),
        notes: Notes {
            riding: [status.riding.iter().sum(), status.riding[0]].map(Rounded::of),
            ..machine.notes
        },
        links_down: Record::link_bits(status.links.iter().map(|link| !link.up)),
    }
}
