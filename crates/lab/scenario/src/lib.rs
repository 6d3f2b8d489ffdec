//! Scenario folders, and the history and summary that playing one leaves.
//!
//! A [`Scenario`] is a region, its residents, and a timeline of [`Step`]s. Playing it leaves a
//! history of [`Event`]s and a [`Summary`]. Every name is resolved to a number on the way in, and
//! the long files are streamed. docs/reference/scenarios.md describes the formats.

mod air;
mod alerts;
mod group;
mod history;
mod lines;
mod message;
mod people;
mod scenario;
mod summary;
mod timeline;

pub use air::{AirCourse, AirLog, ModemCourse};
pub use group::{AppMessage, Deed, GroupStep, Listing};
pub use harbor_region::FileError;
pub use history::{Event, HISTORY_FILE, History, HistoryWriter, Place, Reason, What};
pub use message::{Body, CheckIn, Digest, Message, MessageId, Notice};
pub use people::{Resident, ResidentId, read_residents};
pub use scenario::{Outline, REGION_FILE, RESIDENTS_FILE, Scenario};
pub use summary::{
    BacklogSample, ChannelSummary, HoldingsSample, ModemSummary, NodeSummary, SUMMARY_FILE, Summary,
};
pub use timeline::{Action, DiskState, Paths, StartDisk, Step, Timeline};
