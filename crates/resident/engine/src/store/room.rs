//! Writing on a full device. The driver holds some room back, and a write that fails borrows a little at a time, as
//! far as what it is for allows. What it didn't use goes back at once, or another program would take it.

use std::cell::{Cell, RefCell};

use harbor_bundle::{Class, Kind};
use harbor_client::{CallEvent, Event};
use rusqlite::ErrorCode::{CannotOpen, DiskFull, SystemIoFailure};

use super::Store;
use crate::api::Room;

/// Room on the device that is taken up on purpose.
pub trait Reserve {
    /// Makes it whole if the device has room for that and for the largest file. False if it has not.
    fn top_up(&mut self) -> bool;

    /// The share of it that is left.
    fn left(&self) -> f32;

    /// Gives a little back to the device. False if it had nothing.
    fn spend(&mut self) -> bool;

    /// Takes whatever room there is now, where others could.
    fn take_back(&mut self) {}

    /// Makes it whole if the database's free pages can do that.
    fn refill(&mut self) {
        self.take_back();
    }

    /// Whether it is a part of the database, which must then keep its free pages.
    fn is_in_database(&self) -> bool {
        true
    }

    /// Whether writing over a part of the database takes no new room.
    fn can_overwrite(&self) -> bool {
        true
    }
}

/// For a driver that can hold nothing back.
impl Reserve for () {
    fn top_up(&mut self) -> bool {
        true
    }

    fn left(&self) -> f32 {
        0.0
    }

    fn spend(&mut self) -> bool {
        false
    }
}

/// What a write is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    File,
    Text,
    /// Receipts, marks and the like, which need room for their journal, and keep next to none.
    Upkeep,
    TheirEmergency,
    /// The word that our emergency has arrived, and whatever a link needs, without which none can come.
    Answer,
    OurEmergency,
}

impl Need {
    /// The least of those in the commit, so that no photo rides on a call.
    fn of(events: &[Event]) -> Option<Self> {
        let of_body = |class, emergency| match class {
            Class::Bulk => Self::File,
            Class::Normal => Self::Text,
            Class::Emergency => emergency,
        };
        let needs = events.iter().filter_map(|event| match event {
            Event::Queued { draft, .. } => Some(of_body(draft.body.class(), Self::OurEmergency)),
            Event::Shown { body, .. } => Some(of_body(body.class(), Self::TheirEmergency)),
            Event::Call(CallEvent::Queued { .. }) => Some(Self::OurEmergency),
            // These change a line that is there already, and can't be left with the node.
            Event::Call(
                CallEvent::Progress { .. }
                | CallEvent::ShownElsewhere { .. }
                | CallEvent::Overdue { .. }
                | CallEvent::Demoted { .. }
                | CallEvent::MayBeElsewhere { .. }
                | CallEvent::ReplySaved { .. }
                | CallEvent::ReplyDelivered { .. }
                | CallEvent::ReplyExpired { .. }
                | CallEvent::ReplyRefused { .. }
                | CallEvent::ReplyMissing { .. }
                | CallEvent::ReplyOverdue { .. },
            ) => Some(Self::Answer),
            Event::Call(_) | Event::Alert(_) => Some(Self::TheirEmergency),
            _ => None,
        });
        needs.min()
    }

    /// The share of the reserve that it must leave.
    fn floor(self) -> f32 {
        match self {
            Self::File => 1.0,
            Self::Text => 0.5,
            Self::Upkeep => 0.375,
            Self::TheirEmergency => 0.25,
            Self::Answer => 0.125,
            Self::OurEmergency => f32::NEG_INFINITY,
        }
    }
}

/// Texts go again once the reserve is back at this share, which is well above where they stop.
const RECOVERED_SHARE: f32 = 0.75;
/// Receipts and emergencies that found no room are taken again once they may borrow this much, which is several commits' worth.
const RECEIPTS_SHARE: f32 = 0.125;

/// So many free pages of the database are room for the largest file, however full its device is.
const AMPLE_FREE_BYTES: i64 = 18 << 20;
/// Fewer are soon used again, and are not worth giving back to the device.
const SPARE_FREE_BYTES: i64 = 1 << 20;
/// Moving so many pages needs only a small journal.
const PAGES_A_STEP: u32 = 64;

pub(super) struct Space {
    reserve: RefCell<Box<dyn Reserve>>,
    room: Cell<Room>,
    is_for_emergency: Cell<bool>,
    /// An emergency's receipt has come since the last commit, or a link has opened.
    has_answer: Cell<bool>,
    /// This step has a command, or mail that could have stayed with the node.
    is_optional: Cell<bool>,
    /// The greatest need that has found no room, until the reserve has recovered.
    unmet: Cell<Option<Need>>,
    /// The free bytes that were left when the database last tried to shrink.
    kept_bytes: Cell<i64>,
}

impl Space {
    /// The device may have filled in an earlier run.
    pub(super) fn new(mut reserve: Box<dyn Reserve>) -> Self {
        let room = if reserve.top_up() {
            Room::Ample
        } else {
            reserve.take_back();
            // A reserve that could never be made says nothing of the room for a text.
            let is_low = reserve.left() > 0.0 && reserve.left() <= Need::Text.floor();
            if is_low { Room::OnlyEmergencies } else { Room::NoFiles }
        };
        Self {
            reserve: RefCell::new(reserve),
            room: Cell::new(room),
            is_for_emergency: Cell::new(false),
            has_answer: Cell::new(false),
            is_optional: Cell::new(false),
            unmet: Cell::new(None),
            kept_bytes: Cell::new(0),
        }
    }
}

fn lacks_room(outcome: &rusqlite::Result<()>) -> bool {
    let code = outcome.as_ref().err().and_then(rusqlite::Error::sqlite_error_code);
    matches!(code, Some(DiskFull | SystemIoFailure | CannotOpen))
}

type Change<'a> = &'a mut dyn FnMut() -> rusqlite::Result<()>;

impl Store {
    pub fn room(&self) -> Room {
        self.space.room.get()
    }

    /// While this holds, every write may spend the whole reserve.
    pub fn set_for_emergency(&self, is_for_emergency: bool) {
        self.space.is_for_emergency.set(is_for_emergency);
    }

    /// Only a write that can be refused, or kept out, may count as upkeep. A timer's would end each link in turn.
    pub fn set_optional(&self, is_optional: bool) {
        self.space.is_optional.set(is_optional);
    }

    /// Changes whenever a failed write has shut out more.
    pub fn shortage(&self) -> impl PartialEq + use<> {
        (self.room(), self.space.unmet.get())
    }

    /// Whether to take an envelope of this kind now. The rest is left with the node: a write that fails ends the link,
    /// and the same envelope would end the next.
    pub fn admit(&self, kind: Kind) -> bool {
        let is_admitted = match kind {
            Kind::Bulk => self.room() == Room::Ample,
            Kind::Normal => self.room() != Room::OnlyEmergencies,
            Kind::Receipt => self.can_meet(Need::Upkeep),
            Kind::UrgentReceipt => {
                let is_admitted = self.can_meet(Need::Answer);
                self.space.has_answer.set(is_admitted);
                is_admitted
            }
            Kind::Emergency => self.admits_emergencies(),
            Kind::Note => true,
        };
        if is_admitted && matches!(kind, Kind::Bulk | Kind::Normal | Kind::Receipt) {
            self.set_optional(true);
        }
        is_admitted
    }

    pub fn admits_emergencies(&self) -> bool {
        self.can_meet(Need::TheirEmergency)
    }

    fn can_meet(&self, need: Need) -> bool {
        self.space.unmet.get() < Some(need)
            || self.space.reserve.borrow().left() >= need.floor() + RECEIPTS_SHARE
            // It may need a handshake, and lends it the room.
            || self.has_waiting_emergency()
    }

    /// Timers that the gateway's clock makes due are then written, before the app is attached.
    pub fn note_link_opened(&self) {
        self.space.has_answer.set(true);
    }

    /// What the client's commit of these events is for.
    pub(super) fn take_need(&self, events: &[Event]) -> Need {
        let attaches = events.iter().any(|event| matches!(event, Event::Attached { .. }));
        let keeps_link = self.space.has_answer.take() || attaches || !self.space.is_optional.get();
        let otherwise = if keeps_link { Need::Answer } else { Need::Upkeep };
        Need::of(events).unwrap_or(otherwise)
    }

    /// Looks whether room has been freed.
    pub fn review_room(&self) {
        let _ = self.shrink();
        if self.room() != Room::Ample {
            let mut reserve = self.space.reserve.borrow_mut();
            if reserve.top_up() {
                self.space.room.set(Room::Ample);
            } else {
                let has_pages = self.free_bytes().is_ok_and(|it| it >= AMPLE_FREE_BYTES);
                if has_pages {
                    reserve.refill()
                } else {
                    reserve.take_back()
                }
                if reserve.left() >= RECOVERED_SHARE {
                    self.space.room.set(if has_pages { Room::Ample } else { Room::NoFiles });
                }
            }
        }
        if self.room() != Room::OnlyEmergencies {
            self.space.unmet.set(None);
        }
        if self.room() == Room::Ample {
            let _ = self.wipe();
        }
    }

    fn setting(&self, name: &str) -> rusqlite::Result<i64> {
        self.db.pragma_query_value(None, name, |row| row.get(0))
    }

    fn free_bytes(&self) -> rusqlite::Result<i64> {
        Ok(self.setting("freelist_count")? * self.setting("page_size")?)
    }

    /// Gives the pages of what has been erased back to the device, once they are overwritten.
    pub(super) fn shrink(&self) -> rusqlite::Result<()> {
        let kept = &self.space.kept_bytes;
        kept.set(kept.get().min(self.free_bytes()?));
        if self.space.reserve.borrow().is_in_database() || self.free_bytes()? < kept.get() + SPARE_FREE_BYTES
        {
            return Ok(());
        }
        kept.set(self.free_bytes()?);
        self.wipe()?;
        if self.setting("auto_vacuum")? == 0 {
            // Releases up to 0.6.0 made a database that must be written anew for that, which a full device can't do.
            return if self.room() == Room::Ample { self.db.execute_batch("VACUUM") } else { Ok(()) };
        }
        while self.free_bytes()? > 0 {
            let step = format!("PRAGMA incremental_vacuum({PAGES_A_STEP})");
            self.transact(Need::Upkeep, &mut || self.rows(&step, [], |_| Ok(())).map(drop))?;
        }
        Ok(())
    }

    /// One transaction, which is tried again for as long as room can be made for it.
    pub(super) fn transact(&self, need: Need, change: Change<'_>) -> rusqlite::Result<()> {
        let mut outcome = self.attempt(change);
        if !lacks_room(&outcome) {
            return outcome;
        }
        if self.room() == Room::Ample {
            self.space.room.set(Room::NoFiles);
        }
        if self.borrow(need) {
            outcome = self.attempt(change);
        }
        if lacks_room(&outcome) {
            // Overwriting a photo as it is deleted would take a journal of its size, so that comes afterwards.
            outcome = self.without_overwriting(need, &mut || {
                change()?;
                self.run("INSERT INTO unwiped SELECT NULL WHERE NOT EXISTS (SELECT 1 FROM unwiped)", [])
            });
            if outcome.is_ok() && self.space.reserve.borrow().can_overwrite() {
                let _ = self.wipe();
            }
        }
        if lacks_room(&outcome) && need != Need::File {
            self.space.room.set(Room::OnlyEmergencies);
            self.space.unmet.set(self.space.unmet.get().max(Some(need)));
        }
        self.space.reserve.borrow_mut().take_back();
        outcome
    }

    fn attempt(&self, change: Change<'_>) -> rusqlite::Result<()> {
        let transaction = self.db.unchecked_transaction()?;
        change()?;
        transaction.commit()
    }

    fn without_overwriting(&self, need: Need, change: Change<'_>) -> rusqlite::Result<()> {
        self.db.execute_batch("PRAGMA secure_delete = FAST")?;
        let mut outcome = self.attempt(change);
        while lacks_room(&outcome) && self.borrow(need) {
            outcome = self.attempt(change);
        }
        self.db.execute_batch("PRAGMA secure_delete = ON")?;
        outcome
    }

    fn borrow(&self, need: Need) -> bool {
        let mut reserve = self.space.reserve.borrow_mut();
        let may_spend = match need {
            _ if reserve.left() > need.floor() => true,
            Need::File => false,
            _ if self.space.is_for_emergency.get() => true,
            Need::Text => false,
            _ => self.has_waiting_emergency(),
        };
        may_spend && reserve.spend()
    }

    /// Attaching and sealing are then a part of sending it.
    fn has_waiting_emergency(&self) -> bool {
        let sql = "SELECT id FROM message WHERE state = 'waiting' AND is_emergency LIMIT 1";
        self.value::<i64>(sql, []).is_ok_and(|id| id.is_some())
    }

    /// Fills the free pages with zeros, and frees them again. SQLite journals no free page that it takes up.
    fn wipe(&self) -> rusqlite::Result<()> {
        if self.value::<i64>("SELECT 1 FROM unwiped", [])?.is_none() {
            return Ok(());
        }
        // Each page of a long value begins with the number of the next.
        let page_bytes = self.setting("page_size")? - 4;
        self.without_overwriting(Need::Upkeep, &mut || {
            while let pages @ 1.. = self.setting("freelist_count")? {
                self.run("INSERT INTO unwiped VALUES (zeroblob(?))", [pages.min(4096) * page_bytes])?;
            }
            Ok(())
        })?;
        self.without_overwriting(Need::Upkeep, &mut || self.run("DELETE FROM unwiped", []))
    }
}
