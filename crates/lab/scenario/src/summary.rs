//! `summary.json`: what the emulator and the nodes counted.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use harbor_bundle::Lane;
use harbor_region::{FileError, input};
use serde::{Deserialize, Serialize};

use crate::AirCourse;

pub const SUMMARY_FILE: &str = "summary.json";
/// Far more than the largest region's counters take.
const LARGEST_FILE_MIB: u64 = 256;
/// A backlog under this part of its peak is a line along a chart's foot.
const NOTABLE_BACKLOG_DIVISOR: u64 = 50;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub ended_s: f64,
    /// The [`crate::Scenario::fingerprint`] of what was played.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scenario: Option<String>,
    /// Bytes put on the air by all nodes, by purpose.
    #[serde(default)]
    pub air_bytes: BTreeMap<String, u64>,
    /// What all nodes dropped, by reason.
    #[serde(default)]
    pub drops: BTreeMap<String, u64>,
    /// Bytes sealed by all apps, by purpose.
    #[serde(default)]
    pub sealed_bytes: BTreeMap<String, u64>,
    /// The nodes' other counters, summed.
    #[serde(default)]
    pub counts: BTreeMap<String, u64>,
    pub channels: BTreeMap<String, ChannelSummary>,
    pub nodes: BTreeMap<String, NodeSummary>,
    #[serde(default)]
    pub backlog: Vec<BacklogSample>,
    #[serde(default)]
    pub holdings: Vec<HoldingsSample>,
    #[serde(default)]
    pub air: AirCourse,
}

/// As the emulator counted it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ChannelSummary {
    pub frames: u64,
    pub bytes: u64,
    pub airtime_s: f64,
    pub collided: u64,
    /// How many modems passed the duty allowance of a sub-band in some window.
    pub over_duty: u64,
    /// By the node's name.
    pub modems: BTreeMap<String, ModemSummary>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ModemSummary {
    pub airtime_s: f64,
    /// The most that it sent in any duty window.
    pub peak_duty_s: f64,
    /// The same on side frequencies that have an allowance of their own, which the other then leaves out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peak_side_duty_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeSummary {
    /// All that the node remembers of bundles that it no longer holds.
    pub peak_dedup_bytes: u64,
    pub peak_store_bytes: u64,
    pub end_store_bytes: u64,
    /// The most bundles that had yet to leave it at any sample.
    pub peak_queued: u64,
    /// The same, with those that waited for a recipient or had no route.
    pub peak_waiting: u64,
    /// Of the newest plan that it held at the end, if one was published.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plan_serial: Option<u64>,
    /// All that it wrote to its disk, which is what wears flash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub written_bytes: Option<u64>,
    /// Only from real processes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peak_rss_bytes: Option<u64>,
    /// Only from real processes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_s: Option<f64>,
}

/// What all running nodes kept at one time, summed. It shows whether they recover from a storm.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HoldingsSample {
    pub t: f64,
    /// Whether leaving, in a mailbox or kept for repair.
    pub bundles: u64,
    /// The records in the stores, and the size of the files that hold them.
    pub live_bytes: u64,
    pub disk_bytes: u64,
    /// The memory that the indexes of bundles and their queues have reserved.
    pub table_bytes: u64,
    pub dedup_bytes: u64,
}

/// The bundles that all nodes held for someone else at one time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BacklogSample {
    pub t: f64,
    /// On running nodes, by class.
    pub bundles: BTreeMap<String, u64>,
    /// On nodes that are down, as they last reported.
    #[serde(default)]
    pub stranded: u64,
    /// Of all those, the ones that were bound for another node.
    #[serde(default)]
    pub queued: u64,
}

impl BacklogSample {
    /// Sums the nodes' queues, which are each in the order of [`Lane::ALL`].
    pub fn of(t: f64, queues: impl IntoIterator<Item = [u64; Lane::ALL.len()]>) -> Self {
        let mut sums = [0; Lane::ALL.len()];
        for queue in queues {
            sums.iter_mut().zip(queue).for_each(|(sum, count)| *sum += count);
        }
        let mut bundles = BTreeMap::new();
        for (lane, sum) in Lane::ALL.into_iter().zip(sums) {
            let class = match lane {
                Lane::Emergency => "emergency",
                Lane::Text => "normal",
                Lane::Bulk => "bulk",
                Lane::UrgentReceipt | Lane::Receipt => "receipt",
            };
            *bundles.entry(class.to_owned()).or_default() += sum;
        }
        Self { t, bundles, stranded: 0, queued: 0 }
    }

    pub fn total(&self) -> u64 {
        self.bundles.values().sum::<u64>() + self.stranded
    }
}

impl Summary {
    /// Reads the summary in the folder `out`.
    pub fn load(out: &Path) -> Result<Self, FileError> {
        input::load(&out.join(SUMMARY_FILE), LARGEST_FILE_MIB, |text| {
            serde_json::from_str(text).map_err(FileError::new)
        })
    }

    /// How much of the run is worth drawing: a little past the last time that the backlog was worth seeing.
    pub fn eventful_s(&self) -> f64 {
        self.notable_until_s(BacklogSample::total)
    }

    /// The same for the air, which mail in a mailbox has no use for.
    pub fn busy_s(&self) -> f64 {
        self.notable_until_s(|sample| sample.queued)
    }

    fn notable_until_s(&self, count: fn(&BacklogSample) -> u64) -> f64 {
        let least = self.backlog.iter().map(count).max().unwrap_or(0) / NOTABLE_BACKLOG_DIVISOR;
        let last_s = self.backlog.iter().rfind(|sample| count(sample) >= least).map(|sample| sample.t);
        last_s
            .map(|last_s| 1.25 * last_s + 60.0)
            .filter(|&until_s| until_s < self.ended_s)
            .unwrap_or(self.ended_s)
    }

    pub fn save(&self, out: &Path) -> io::Result<()> {
        std::fs::write(out.join(SUMMARY_FILE), serde_json::to_string_pretty(self)? + "\n")
    }
}
