//! Where the client's durable state lives.

use std::collections::BTreeMap;
use std::error::Error;

use harbor_bundle::Class;

use crate::Event;
use crate::state::{Records, Table};

/// Names a record. It is below 2^63, so it can be an SQLite row id.
pub type RecordKey = u64;
/// New values by key. `None` removes the record.
pub type Writes = BTreeMap<RecordKey, Option<Vec<u8>>>;
pub type StorageError = Box<dyn Error + Send + Sync>;

/// A table of opaque records. They hold secret keys.
pub trait Storage {
    fn get(&self, key: RecordKey) -> Result<Option<Vec<u8>>, StorageError>;

    /// Every key, in rising order.
    fn keys(&self) -> Result<Vec<RecordKey>, StorageError>;

    /// Makes the writes durable, all or none. An app that keeps a history stores what the events say
    /// in the same transaction: the client never repeats an event, and receipts what it has shown.
    fn commit(&mut self, writes: Writes, events: &[Event]) -> Result<(), StorageError>;
}

/// Records in memory, for the lab and for tests. A clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage(BTreeMap<RecordKey, Box<[u8]>>);

impl MemoryStorage {
    /// The size of all keys and values.
    pub fn bytes(&self) -> usize {
        self.0.values().map(|value| size_of::<RecordKey>() + value.len()).sum()
    }
}

impl Storage for MemoryStorage {
    fn get(&self, key: RecordKey) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self.0.get(&key).map(|value| value.to_vec()))
    }

    fn keys(&self) -> Result<Vec<RecordKey>, StorageError> {
        Ok(self.0.keys().copied().collect())
    }

    fn commit(&mut self, writes: Writes, _: &[Event]) -> Result<(), StorageError> {
        for (key, value) in writes {
            match value {
                Some(value) => self.0.insert(key, value.as_slice().into()),
                None => self.0.remove(&key),
            };
        }
        Ok(())
    }
}

/// The records that hold the files in an outbox. A backup may leave them out.
pub fn file_records(storage: impl Storage) -> Result<Vec<RecordKey>, crate::Error> {
    let (records, mut files) = (Records::new(storage), Vec::new());
    for serial in Table::Body.rows(&records.storage.keys()?) {
        // In every version, a body begins with its class.
        if records.get::<Class>(Table::Body, serial)? == Class::Bulk {
            files.extend([Table::Body, Table::Envelope, Table::Recipe].map(|table| table.key(serial)));
        }
    }
    Ok(files)
}
