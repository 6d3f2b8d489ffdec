//! The custody log, behind a small disk trait.
//!
//! A [`Store`] keeps opaque records in a log of append-only files. It has no clock and never waits
//! for the disk: it asks its driver for a sync, and says afterwards what has become durable.
//!
//! ```
//! use harbor_store::{Config, MemoryDisk, Store};
//!
//! let config = Config { quota_bytes: 1 << 20, seed: 7 };
//! let mut store = Store::open(MemoryDisk::default(), config, |_key, _record| {})?;
//! let key = store.put(b"a sealed bundle")?;
//! let saved = store.mark();
//!
//! if store.drive(0) {
//!     store.disk_mut().begin_sync();
//!     let succeeded = store.disk_mut().finish_sync();
//!     store.handle_sync(5, succeeded);
//! }
//! assert!(store.durable() >= saved); // Only now may custody be acknowledged.
//! store.remove(key);
//! # Ok::<(), harbor_store::Error>(())
//! ```
//!
//! | module | job |
//! | --- | --- |
//! | `store` | The operations, the quota and group commit; below it, removals, compaction, rescue, recovery and strays |
//! | `index` | Where each key's record is |
//! | `log` | The files, and their ends that are not yet durable |
//! | `format` | File names and frames |
//! | `disk` | The trait, real files, and a disk in memory that can fail |

mod disk;
mod format;
mod index;
mod log;
mod store;
pub mod trial;

pub use disk::{Disk, Faults, FileDisk, FileId, MemoryDisk, Settled, SyncJob, is_named};
pub use format::{
    MAX_RECORD_BYTES, MAX_RECORDS, RECORD_OVERHEAD_BYTES, closed_name, identity, inherited_name, log_order,
};
pub use index::Key;
pub use store::{Config, Error, Mark, Stats, Store, Strays, is_full};
