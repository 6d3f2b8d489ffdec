//! What the radio has spent its airtime on, and what it has thrown away.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// Bytes put on the air, by what they were for.
    pub air_bytes: BTreeMap<String, u64>,
    /// Frames and bundles dropped, by reason.
    pub drops: BTreeMap<String, u64>,
    /// The share of each modem's duty allowance that is spent, by channel name.
    pub duty_used: BTreeMap<String, f64>,
    /// Neighbours that were last heard to speak another version of the frames, by name.
    #[serde(default)]
    pub other_versions: BTreeMap<String, u8>,
    /// Another machine has proved to have this node's key in the last hour.
    #[serde(default)]
    pub has_rival: bool,
    /// How long ago a frame last came from each other county that has been heard, by its name.
    #[serde(default)]
    pub counties_silent_s: BTreeMap<String, u64>,
}

/// The bytes of one frame, by purpose.
pub type Account = Vec<(&'static str, usize)>;

/// Sums by name.
#[derive(Clone, Debug, Default)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    pub fn add(&mut self, name: &'static str, amount: usize) {
        if amount > 0 {
            *self.0.entry(name).or_default() += amount as u64;
        }
    }

    pub fn to_map(&self) -> BTreeMap<String, u64> {
        self.0.iter().map(|(&name, &sum)| (name.to_owned(), sum)).collect()
    }
}
