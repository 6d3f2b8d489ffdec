//! What callers and dispatchers remember of calls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use harbor_bundle::{BundleId, Envelope, Instant, ResidentKey};
use harbor_calls::Marks;
use harbor_region::Position;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Records, Syncing, Table};
use crate::clock::Readings;
use crate::expiry::Expiry;
use crate::seal::{Grant, Print, Role, Secret, Ticket};
use crate::wire::Reply;
use crate::{CallDraft, CallId, CallState, Error, MessageId, Need, Storage};

/// The rows of [`Table::Dispatch`].
pub const REGISTRATION_ROW: u64 = 0;
pub const ROLES_ROW: u64 = 1;
pub const HEARD_ROW: u64 = 2;
/// The keys that the plan last listed.
pub const DISPATCHERS_ROW: u64 = 3;
pub const FORMER_ROW: u64 = 4;
pub const ERASED_ROW: u64 = 5;
/// The ids and labels of the calls that restores have kept back.
pub const WITHHELD_ROW: u64 = 7;
/// Only a restored app has it: the counted time of its first call since, if it has made one.
pub const RESTORED_ROW: u64 = 9;
/// The hints of the dispatchers who have been told our name.
pub const HOLDERS_ROW: u64 = 12;
/// The keys that plans have stopped listing, the latest last.
pub const DROPPED_ROW: u64 = 15;
/// At a caller, the hints of the dispatchers whom plans have dropped, and when she had each plan.
pub const LEFT_ROW: u64 = 32;

/// The part that is in memory. A dispatcher's calls and callers are read when they are used.
#[derive(Default)]
pub struct Calls {
    /// By row, which rises in the order of calling.
    pub own: BTreeMap<u64, OwnCall>,
    /// When to think again about enrolling.
    pub enrol_at: Option<Instant>,
    /// Each letter's expiry in counted time, its row, and those that no node has saved on this attachment.
    pub letters: BTreeSet<(Instant, u64)>,
    pub unsaved_letters: BTreeMap<BundleId, u64>,
    /// Those of the gaps among the desks' replies, once they have been read.
    pub gap_expiries: Option<Vec<Expiry>>,
    /// When the label of such a gap, or of an unanswered call, may next change.
    pub next_label: Option<Instant>,
    /// The rows of [`Table::LiveCall`].
    pub live: BTreeSet<u64>,
    /// All of [`Table::Reply`].
    pub replies: BTreeMap<u64, Reply>,
    /// Replies that no node has saved wait for this attachment's word on the desks, which comes behind any newer plan.
    pub holds_replies: bool,
    pub sync: Syncing,
    pub has_earlier_records: bool,
    /// This attachment has yet to be told of the resident's own calls that nobody has taken.
    pub must_leave_untaken: bool,
    /// This run has asked the desks what became of its calls of days ago.
    pub has_asked_after_old: bool,
    /// When this run last asked for its calls because of a letter that it couldn't open.
    pub asked_for_calls: Option<Instant>,
    /// Only a dispatcher has any. The latest comes first.
    pub roles: Vec<Role>,
    /// Rows of [`Table::Word`] and [`Table::Callers`] together.
    pub desk_rows: usize,
}

#[derive(Serialize, Deserialize)]
pub struct OwnCall {
    pub draft: CallDraft,
    pub pressed: Instant,
    /// What the wall clock read, unless it was in doubt.
    pub written: Option<Instant>,
    pub sealed: Option<SealedCall>,
    pub state: Option<CallState>,
    /// When it last changed state.
    pub since: Instant,
    /// The dispatcher who last spoke of it.
    pub desk: Option<ResidentKey>,
    /// These two are for the marks and replies of earlier releases.
    pub mark_stamp: u64,
    pub replies: Vec<Print>,
    pub pursuit: Pursuit,
    #[serde(deserialize_with = "if_stored")]
    pub timing: Timing,
    #[serde(deserialize_with = "if_stored")]
    pub is_signed: bool,
    #[serde(deserialize_with = "if_stored")]
    pub need: Option<Need>,
}

/// What times a call.
#[derive(Default, Serialize, Deserialize)]
pub struct Timing {
    /// From when a node has saved it.
    pub expiry: Option<Expiry>,
    /// It says when it was written, so no desk needs its age for that.
    pub is_dated: bool,
}

/// The record of an earlier release ends before it.
pub fn if_stored<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(rest: D) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

/// What a caller's app needs to see a call through to a person.
#[derive(Default, Serialize, Deserialize)]
pub struct Pursuit {
    /// A call of an earlier release has none.
    pub nonce: Option<u32>,
    /// That of the plan's grid, on which the position is.
    pub origin: Option<Position>,
    /// Under keys for calls that the plan has since replaced, or as copies for further dispatchers.
    pub earlier: Vec<SealedCall>,
    pub shown_by: Vec<ResidentKey>,
    pub marks: Marks,
    /// When it next goes again, or while it is on its way again, when that ends.
    pub ask_at: Option<Instant>,
    pub is_asking: bool,
    /// It may have been closed since the backup.
    pub is_from_backup: bool,
    /// Another county's desks get it too. A device says so again at each start, while it waits.
    #[serde(skip)]
    pub is_shared: bool,
    /// It was sealed before that was known.
    #[serde(skip)]
    pub must_say_shared: bool,
}

/// A reply that a caller knows of, by its position.
#[derive(Serialize, Deserialize)]
pub enum Heard {
    Shown(u64),
    /// As an earlier release stored one that is pending, with the steady time of its end.
    PendingUntil(u64, Instant),
    Missing(u64),
    Pending(u64, Expiry),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SealedCall {
    pub call: CallId,
    pub secret: Secret,
    /// The plan's key for calls at that time.
    pub call_key: [u8; 32],
    pub envelope: Envelope,
    pub at: Instant,
}

/// What has passed between this app and the desks ahead of any call.
#[derive(Default, Serialize, Deserialize)]
pub struct Registration {
    pub name: String,
    /// When it was set. Dispatchers keep the latest that they hear of.
    pub stamp_ms: u64,
    /// With the plan's key for calls that it belongs to.
    pub grant: Option<([u8; 32], Grant)>,
    /// Stands for the name and the dispatchers of the latest enrolment.
    pub told: Option<[u8; 16]>,
    /// One of them has answered it.
    pub is_confirmed: bool,
}

/// An envelope that is submitted until it is acknowledged. Its row is the start of `proof`.
#[derive(Serialize, Deserialize)]
pub struct Letter {
    pub envelope: Envelope,
    /// In counted time.
    pub sent: Instant,
    pub proof: [u8; 16],
    pub label: Option<MessageId>,
    pub is_saved: bool,
    /// It is a reply that has been written to a gateway, which may have it although it has not said so.
    #[serde(deserialize_with = "if_stored")]
    pub has_left: bool,
}

/// A dispatcher's record of one of a mailbox's tickets.
#[derive(Serialize, Deserialize)]
pub struct Caller {
    pub ticket: Ticket,
    /// Stands for the secret of the app that it was granted to, if this dispatcher knows that.
    pub owner: Option<[u8; 16]>,
    pub name: Option<String>,
    pub stamp_ms: u64,
    /// A call of theirs was shown without its name.
    pub is_awaited: bool,
}

impl Calls {
    pub fn load<S: Storage>(records: &Records<S>, keys: &[u64]) -> Result<Self, Error> {
        let mut calls = Self::default();
        for row in Table::OwnCall.rows(keys) {
            calls.own.insert(row, records.get(Table::OwnCall, row)?);
        }
        for row in Table::Letter.rows(keys) {
            let letter: Letter = records.get(Table::Letter, row)?;
            calls.letters.insert((letter.expiry(), row));
        }
        for row in Table::Reply.rows(keys) {
            calls.replies.insert(row, records.get(Table::Reply, row)?);
        }
        calls.live = Table::LiveCall.rows(keys).collect();
        calls.has_earlier_records = Table::DeskCall.rows(keys).next().is_some();
        calls.desk_rows = Table::Word.rows(keys).chain(Table::Callers.rows(keys)).count();
        Ok(calls)
    }
}

impl Letter {
    pub fn may_be_known(&self) -> bool {
        self.is_saved || self.has_left
    }
}

impl OwnCall {
    pub fn age(&self, now: Instant, wall: Instant) -> Duration {
        self.written.map_or(Duration::ZERO, |written| wall - written).max(now - self.pressed)
    }

    /// How much time wall clocks alone have told of since a node saved it.
    pub fn guessed(&self, now: &Readings) -> Duration {
        self.timing.expiry.map_or(Duration::ZERO, |expiry| expiry.guessed(now))
    }

    /// It has set out, and still awaits its first answer.
    pub fn on_its_way(&self) -> Option<&SealedCall> {
        self.sealed
            .as_ref()
            .filter(|_| matches!(self.state, None | Some(CallState::Saved | CallState::NobodyYet)))
    }

    /// It awaits an answer, for the first time or again.
    pub fn unanswered(&self) -> Option<&SealedCall> {
        self.on_its_way().or(self.sealed.as_ref().filter(|_| self.pursuit.is_asking))
    }
}

impl SealedCall {
    /// An envelope rounds the usual one up.
    pub fn lifetime(&self) -> Duration {
        let lifetime = self.envelope.lifetime;
        if lifetime == harbor_bundle::Lifetime::DEFAULT {
            crate::Draft::DEFAULT_LIFETIME
        } else {
            lifetime.duration()
        }
    }
}

impl Heard {
    pub fn pos(&self) -> u64 {
        let (Self::Shown(pos) | Self::PendingUntil(pos, _) | Self::Pending(pos, _) | Self::Missing(pos)) =
            self;
        *pos
    }

    pub fn expiry(&self) -> Option<Expiry> {
        if let Self::Pending(_, expiry) = self { Some(*expiry) } else { None }
    }
}

impl Letter {
    pub fn expiry(&self) -> Instant {
        self.sent + self.envelope.lifetime.duration()
    }
}
