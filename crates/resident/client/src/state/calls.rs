//! What callers and dispatchers remember of calls.

use std::collections::{BTreeMap, BTreeSet};

use harbor_bundle::{BundleId, Call, Envelope, Instant, Mailbox, ResidentKey};
use serde::{Deserialize, Serialize};

use super::{Marks, Records, Table};
use crate::seal::{Grant, Print, Role, Secret, Ticket};
use crate::{CallDraft, CallId, CallState, Error, MessageId, Storage};

/// The rows of [`Table::Dispatch`].
pub const REGISTRATION_ROW: u64 = 0;
pub const ROLES_ROW: u64 = 1;

/// The part that is in memory. A dispatcher's calls and callers are read when they are used.
#[derive(Default)]
pub struct Calls {
    /// By row, which rises in the order of calling.
    pub own: BTreeMap<u64, OwnCall>,
    /// When to think again about enrolling.
    pub enrol_at: Option<Instant>,
    /// Each letter's expiry and row, and those that no node has saved on this attachment.
    pub letters: BTreeSet<(Instant, u64)>,
    pub unsaved_letters: BTreeMap<BundleId, u64>,
    /// The letters that pass on calls which no person here has seen.
    pub unseen: BTreeSet<u64>,
    pub watch: Watch,
    /// Only a dispatcher has any. The latest comes first.
    pub roles: Vec<Role>,
    /// Rows of [`Table::DeskCall`] and [`Table::Callers`] together.
    pub desk_rows: usize,
}

/// Whether a person is at this dispatcher's desk.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Watch {
    #[default]
    Attended,
    /// A call has come, and they have until then to show it.
    Alarmed(Instant),
    Unattended,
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
    pub mark_stamp: u64,
    pub replies: Vec<Print>,
}

#[derive(Serialize, Deserialize)]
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
    pub sent: Instant,
    pub proof: [u8; 16],
    pub label: Option<MessageId>,
    pub is_saved: bool,
}

/// A dispatcher's record of a call, by its id. Other dispatchers' word may come before the call does.
#[derive(Default, Serialize, Deserialize)]
pub struct DeskCall {
    /// Present once it is shown.
    pub caller: Option<(Mailbox, Secret)>,
    /// It has been to more than one desk, so its marks go to all.
    pub is_spread: bool,
    pub elsewhere: Option<ResidentKey>,
    pub marks: Marks,
    pub replies: Vec<Print>,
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
            calls.unseen.extend(Call::of(&letter.envelope).map(|_| row));
        }
        calls.desk_rows = Table::DeskCall.rows(keys).chain(Table::Callers.rows(keys)).count();
        Ok(calls)
    }
}

impl OwnCall {
    /// It has set out, and still awaits its first answer.
    pub fn on_its_way(&self) -> Option<&SealedCall> {
        self.sealed
            .as_ref()
            .filter(|_| matches!(self.state, None | Some(CallState::Saved | CallState::NobodyYet)))
    }
}

impl Letter {
    pub fn expiry(&self) -> Instant {
        self.sent + self.envelope.lifetime.duration()
    }
}
