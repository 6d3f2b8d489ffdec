//! The layout of storage, and the writes that await the next commit.

use harbor_bundle::{ResidentKey, Whereabouts};
use harbor_region::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::{Error, Event, RecordKey, Storage, Writes};

/// The first byte of the profile. It covers the encoding of every record.
const VERSION: u8 = 6;
/// A key is a table's number above a row's.
const ROW_BITS: u32 = 56;
/// A row of the profile's table that only an app which has been restored has.
const RESTORE_ROW: u64 = 1;
/// And one that only an app on a real device has.
const CLOCK_ROW: u64 = 2;
/// The latest restore after which some mail did not open.
const UNOPENED_ROW: u64 = 8;
/// How many conversations there were at the upgrade to version 6.
const UPGRADED_ROW: u64 = 24;

#[derive(Clone, Copy)]
pub enum Table {
    Profile,
    /// By handle.
    Conversation,
    /// These three go by an outgoing message's serial. They are apart so that a change of its state
    /// doesn't rewrite a large body.
    Outgoing,
    Body,
    Envelope,
    /// These two go by the handle of a contact who has ever been blocked: when that was, and what came from them then.
    Blocks,
    Blocked,
    /// [`super::Calls`] describes these.
    OwnCall = 8,
    Letter,
    DeskCall,
    Callers,
    Dispatch,
    /// By the handle that it had, a conversation that a restore has undone.
    Forgotten,
    /// A dispatcher's table of calls. These three go by a name, and the last only says which calls her gateway is told of.
    Call = 20,
    Word,
    LiveCall,
    /// By the row of its letter, a reply that the caller has yet to confirm.
    Reply,
    CallCopy = 24,
    Chore,
    SentReplies,
    /// By a mailbox, its latest words.
    CallsOf,
    HeardReplies,
    Standby,
    OtherId,
    LeftWith,
    /// By its id. The number leaves room for the tables above to grow.
    Alert = 32,
    /// By handle, the prints that have left a conversation's record.
    EarlierPrints = 40,
    /// Only version 4 had these four, `Seams` and `PlacesLeft`.
    SeriesBegun,
    PlacesAhead,
    Locked,
    Disputes,
    /// What is left of the keys of a contact's latest numbers, and by handle the ratchets that they have left.
    Used,
    Retired,
    Seams,
    /// By serial, in place of a large message's envelope.
    Recipe = 48,
    PlacesLeft,
    /// By handle, a mark that some prints have been forgotten.
    LostPrints,
    /// By handle and number, the marks and digests of our messages.
    Sent,
    /// In order of writing, the envelopes whose release a node has yet to hear.
    Release = 56,
    /// By its id.
    Group = 60,
    /// By handle, what others have said of a contact's card.
    Rumour,
    /// By the serial of a check-in, the label of the one that has replaced it.
    ReplacedBy,
    /// By handle, a stamp that rises with each block and unblock.
    BlockStamp,
    /// By handle, how many messages had been discarded when a backup or a roster brought a block back.
    BlockedInBackup,
    /// By the start of a contact's key, the blocks that only a roster has told of.
    RecalledBlocks,
    /// One row about the messages that the roster lists, and one for the pace of those lists.
    Traces,
    /// One row, with the latest choices of who is in the resident's family.
    Family,
    /// It has one row.
    Pass = 72,
}

impl Table {
    /// Only 0.4.0 and earlier wrote these. They are emptied into the table of calls.
    pub const OF_EARLIER_DESKS: [Self; 8] = [
        Self::DeskCall,
        Self::CallCopy,
        Self::Chore,
        Self::SentReplies,
        Self::HeardReplies,
        Self::Standby,
        Self::OtherId,
        Self::LeftWith,
    ];

    pub fn key(self, row: u64) -> RecordKey {
        (self as u64) << ROW_BITS | row
    }

    /// This table's rows among the keys.
    pub fn rows(self, keys: &[RecordKey]) -> impl Iterator<Item = u64> {
        keys.iter().filter(move |&key| key >> ROW_BITS == self as u64).map(move |key| key - self.key(0))
    }
}

/// Where the resident has been.
#[derive(Serialize, Deserialize)]
pub struct Profile {
    pub owner: ResidentKey,
    pub note: Option<Box<Whereabouts>>,
    pub previous: Option<NodeId>,
    /// The network may hold a later note than ours, so the next attachment signs a new one.
    pub note_is_doubtful: bool,
    /// Another device has the identity.
    pub is_displaced: bool,
}

pub struct Records<S> {
    pub storage: S,
    writes: Writes,
}

impl<S: Storage> Records<S> {
    pub fn new(storage: S) -> Self {
        Self { storage, writes: Writes::new() }
    }

    /// Reads the profile, or writes a new one.
    pub fn profile(&mut self, owner: ResidentKey) -> Result<Profile, Error> {
        let Some(bytes) = self.storage.get(Table::Profile.key(0))? else {
            let profile =
                Profile { owner, note: None, previous: None, note_is_doubtful: false, is_displaced: false };
            self.put_profile(&profile);
            return Ok(profile);
        };
        let version = bytes.first().copied().unwrap_or(VERSION);
        match version {
            1 => super::version_1::upgrade(self)?,
            2 => super::version_2::upgrade(self)?,
            3..=VERSION => {}
            _ => return Err(Error::Version(version)),
        }
        if version < 4 {
            super::version_3::upgrade(self)?;
        }
        if version < 5 {
            super::version_4::upgrade(self)?;
        }
        let (_, profile): (u8, Profile) = self.get(Table::Profile, 0)?;
        if version < 6 {
            self.put(Table::Profile, UPGRADED_ROW, &self.rows(Table::Conversation)?.len());
            self.put_profile(&profile);
        }
        if profile.owner == owner { Ok(profile) } else { Err(Error::WrongIdentity) }
    }

    pub fn put_profile(&mut self, profile: &Profile) {
        self.put(Table::Profile, 0, &(VERSION, profile));
    }

    pub fn restore(&self) -> Result<u64, Error> {
        Ok(self.get_optional(RESTORE_ROW)?.unwrap_or(0))
    }

    /// Whether an envelope of version 5 may come under one of this conversation's ratchets.
    pub fn is_from_version_5(&self, handle: u32) -> Result<bool, Error> {
        Ok(self.get_optional(UPGRADED_ROW)? > Some(handle))
    }

    /// True the first time for each restore.
    pub fn note_unopened(&mut self, restore: u64) -> Result<bool, Error> {
        let is_news = self.get_optional(UNOPENED_ROW)? != Some(restore);
        if is_news {
            self.put(Table::Profile, UNOPENED_ROW, &restore);
        }
        Ok(is_news)
    }

    pub fn clock(&self) -> Result<Option<Clock>, Error> {
        let mut clock: Option<Clock> = self.get_optional(CLOCK_ROW)?;
        // Up to version 5, nothing follows it.
        if let Ok(Some((_, in_boot))) = self.get_optional::<(Clock, _)>(CLOCK_ROW) {
            clock.iter_mut().for_each(|clock| clock.last_in_boot = in_boot);
        }
        Ok(clock)
    }

    fn get_optional<T: DeserializeOwned>(&self, row: u64) -> Result<Option<T>, Error> {
        self.find(Table::Profile, row)
    }

    pub fn put_restore(&mut self, restore: u64) {
        self.put(Table::Profile, RESTORE_ROW, &restore);
    }

    pub fn get<T: DeserializeOwned>(&self, table: Table, row: u64) -> Result<T, Error> {
        self.find(table, row)?.ok_or(Error::Damaged(table.key(row)))
    }

    pub fn get_or_default<T: DeserializeOwned + Default>(&self, table: Table, row: u64) -> Result<T, Error> {
        Ok(self.find(table, row)?.unwrap_or_default())
    }

    pub fn find<T: DeserializeOwned>(&self, table: Table, row: u64) -> Result<Option<T>, Error> {
        let key = table.key(row);
        let decode = |bytes: &[u8]| postcard::from_bytes(bytes).map_err(|_| Error::Damaged(key));
        match self.writes.get(&key) {
            Some(written) => written.as_deref().map(decode).transpose(),
            None => self.storage.get(key)?.as_deref().map(decode).transpose(),
        }
    }

    /// With those that have yet to be committed. It reads the keys of all records.
    pub fn rows(&self, table: Table) -> Result<Vec<u64>, Error> {
        let mut keys = self.storage.keys()?;
        keys.retain(|key| !self.writes.contains_key(key));
        keys.extend(self.writes.iter().filter(|(_, written)| written.is_some()).map(|(&key, _)| key));
        keys.sort();
        Ok(table.rows(&keys).collect())
    }

    pub fn put(&mut self, table: Table, row: u64, value: &impl Serialize) {
        // Most records fit on the stack, which is much faster than growing a vector.
        let bytes = postcard::to_slice(value, &mut [0; 1024]).map(|bytes| bytes.to_vec());
        let bytes = bytes.or_else(|_| postcard::to_allocvec(value)).expect("a vector always has room");
        self.writes.insert(table.key(row), Some(bytes));
    }

    /// Adds encoded fields to the end of a record.
    pub fn append(&mut self, table: Table, row: u64, fields: &[u8]) -> Result<(), Error> {
        let key = table.key(row);
        let stored = match self.writes.remove(&key) {
            Some(written) => written,
            None => self.storage.get(key)?,
        };
        let bytes = stored.ok_or(Error::Damaged(key))?;
        self.writes.insert(key, Some([&bytes, fields].concat()));
        Ok(())
    }

    pub fn remove(&mut self, table: Table, row: u64) {
        self.writes.insert(table.key(row), None);
    }

    /// The clock joins any other write, so no stored time is later than it, and an idle app writes nothing.
    pub fn commit(&mut self, clock: Option<&mut Clock>, events: &[Event]) -> Result<(), Error> {
        if let Some(clock) = clock
            && (clock.take_news() || !self.writes.is_empty())
        {
            self.put(Table::Profile, CLOCK_ROW, &(&*clock, clock.in_boot()));
        }
        if !self.writes.is_empty() || !events.is_empty() {
            self.storage.commit(std::mem::take(&mut self.writes), events)?;
        }
        Ok(())
    }
}
