//! Calls that an earlier release showed. It kept no sealed copy, so this dispatcher seals one from what she was shown.
//!
//! For nodes that is a call like any other. It has the id and the secret of the first, which only a dispatcher may choose.

use bytes::Bytes;
use harbor_bundle::Instant;

use super::Client;
use super::desk::Opened;
use crate::seal::{Role, Ticket};
use crate::state::{CallCopy, Table};
use crate::wire::{self, CallHeader, CallText, Fix, Retold, Written};
use crate::{CallId, Discard, Error, Mark, ShownCall, Storage};

/// It stands in the header, and says nothing.
const TICKET: Ticket = Ticket([0; 6]);
/// The history has not kept the true one.
pub(super) const RETOLD_NONCE: u32 = 0;
/// The history has its position on the grid.
pub(super) const RETOLD_FORM: u64 = 0;

fn unseal(role: &Role, whole: &[u8]) -> Option<Vec<u8>> {
    let header = CallHeader::Ticketed(TICKET).encode();
    let sealed = whole.strip_prefix(&header[..])?;
    role.retelling_key().open_loose(&header, 0, sealed)
}

impl<S: Storage> Client<S> {
    /// This dispatcher has shown the call, and has nothing that nodes or colleagues could take on.
    pub fn must_retell(&self, call: CallId) -> Result<bool, Error> {
        Ok(self.is_dispatcher()
            && self.stored_desk_call(call)?.is_some_and(|record| record.caller.is_some())
            && self.records.find::<CallCopy>(Table::CallCopy, call.0)?.is_none())
    }

    pub fn retell(&mut self, now: Instant, shown: ShownCall) -> Result<(), Error> {
        let ShownCall {
            call, caller, name, position, gateway, words, age, is_walk_up, may_be_elsewhere, ..
        } = shown;
        let record = self.shown_call(call)?;
        let (mailbox, secret) = record.caller.ok_or(Error::UnknownCall)?;
        let earlier = |time: Instant| Instant::ZERO + (time - Instant::ZERO).saturating_sub(age);
        let text = CallText {
            nonce: RETOLD_NONCE,
            is_walk_up,
            written: self.true_time(now).map_or(Written::Unknown, |unix| Written::whole(earlier(unix))),
            gateway: Some(gateway),
            name: Some(super::enrolment::cut_short(&name.unwrap_or_default()).to_owned()),
            position: position.map(Fix::on_grid),
            follows: None,
            words,
        };
        let plain = [wire::encode(&Retold { call, mailbox, secret, caller }), text.encode()].concat();
        let sealed =
            self.calls.roles[0].retelling_key().seal_loose(&CallHeader::Ticketed(TICKET).encode(), 0, &plain);
        let copy =
            CallCopy { sealed, sent: earlier(now), caller, may_be_elsewhere, unplaced: None, passed: None };
        self.records.put(Table::CallCopy, call.0, &copy);
        // No gateway has had a closed one. It is sealed only for an app that is restored.
        if self.mark_of(&record.marks) != Mark::Closed {
            self.note_for_gateway(call);
        }
        self.note_call_of(mailbox, call)
    }

    /// What such a copy says, for its caller. `None` for a call that she sealed herself.
    pub(super) fn retold_text(&self, whole: &[u8]) -> Option<Bytes> {
        let plain = self.calls.roles.iter().find_map(|role| unseal(role, whole))?;
        let mut rest = &plain[..];
        Retold::take(&mut rest).ok()?;
        Some(Bytes::copy_from_slice(rest))
    }

    /// `None` unless it is such a copy, under this one of the dispatchers' secrets.
    pub(super) fn open_retold(
        &self,
        (index, role): (usize, &Role),
        whole: &[u8],
    ) -> Result<Option<Opened>, Discard> {
        let Some(plain) = unseal(role, whole) else { return Ok(None) };
        let mut rest = &plain[..];
        let Retold { call, mailbox, secret, caller } = Retold::take(&mut rest)?;
        // This desk may have had the call from its caller, under its other id.
        let id = self.other_id(call).ok().flatten().filter(|&id| !self.is_shown(call) && self.is_shown(id));
        Ok(Some(Opened {
            id: id.unwrap_or(call),
            other: call,
            whole: Bytes::copy_from_slice(whole),
            role: index,
            secret,
            mailbox,
            ticket: TICKET,
            keyed: None,
            retold_caller: Some(caller),
            text: CallText::decode(rest, RETOLD_FORM)?,
        }))
    }
}
