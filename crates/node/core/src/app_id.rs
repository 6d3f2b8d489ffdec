//! The names of the apps that are attached to a node.

use crate::AppConnection;

/// One slot of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AppId {
    pub connection: AppConnection,
    pub slot: u32,
}

impl AppId {
    pub const LEAST: Self = Self { connection: AppConnection(u64::MIN), slot: u32::MIN };
    pub const GREATEST: Self = Self { connection: AppConnection(u64::MAX), slot: u32::MAX };
}
