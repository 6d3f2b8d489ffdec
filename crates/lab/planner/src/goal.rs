//! The test that a network must pass to carry the storm.

use crate::Waits;

/// The network's own aim for 99 emergencies in 100.
pub const EMERGENCY_P99_S: f64 = 5.0;
/// Half of the texts, and 99 in 100 of them. After an hour people stop waiting, and go to look.
pub const TEXT_MEDIAN_S: f64 = 600.0;
pub const TEXT_P99_S: f64 = 3600.0;
/// Another storm's p99 can be a third longer by chance, so a design aims this far inside the test.
const MARGIN: f64 = 0.75;

impl Waits {
    /// The worst of the three waits, as a multiple of what the test allows.
    pub fn strain(&self) -> f64 {
        (self.emergency_p99_s / EMERGENCY_P99_S).max(self.text_strain())
    }

    pub(crate) fn text_strain(&self) -> f64 {
        (self.text_median_s / TEXT_MEDIAN_S).max(self.text_p99_s / TEXT_P99_S)
    }

    pub fn passes(&self) -> bool {
        self.strain() <= 1.0
    }

    pub fn passes_with_margin(&self) -> bool {
        self.strain() <= MARGIN
    }
}
