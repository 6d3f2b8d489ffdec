//! Calls that an earlier release showed. It kept no sealed copy, so this dispatcher seals one from what she was shown.
//!
//! For nodes that is a call like any other. It has the id and the secret of the first, which only a dispatcher may choose.

use bytes::Bytes;
use harbor_bundle::Instant;

use super::desk::Opened;
use super::{Arrived, Client};
use crate::seal::{Role, Ticket};
use crate::state::{CallCopy, Table};
use crate::wire::{self, CallHeader, CallText, Fix, Retold, Written};
use crate::{CallId, Discard, Error, ShownCall, Storage};

/// It stands in the header, and says nothing.
const TICKET: Ticket = Ticket([0; 6]);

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
        let (mailbox, secret) = self.shown_call(call)?.caller.ok_or(Error::UnknownCall)?;
        let earlier = |time: Instant| Instant::ZERO + (time - Instant::ZERO).saturating_sub(age);
        let text = CallText {
            nonce: 0,
            is_walk_up,
            written: self.true_time(now).map_or(Written::Unknown, |unix| Written::whole(earlier(unix))),
            gateway: Some(gateway),
            name: Some(super::enrolment::cut_short(&name.unwrap_or_default()).to_owned()),
            position: position.map(|spot| Fix::of(spot, None)),
            follows: None,
            words,
        };
        let plain = [wire::encode(&Retold { call, mailbox, secret, caller }), text.encode()].concat();
        let sealed =
            self.calls.roles[0].retelling_key().seal_loose(&CallHeader::Ticketed(TICKET).encode(), 0, &plain);
        let copy =
            CallCopy { sealed, sent: earlier(now), caller, may_be_elsewhere, unplaced: None, passed: None };
        self.records.put(Table::CallCopy, call.0, &copy);
        self.note_for_gateway(call);
        Ok(())
    }

    /// `None` unless it is such a copy, under this one of the dispatchers' secrets.
    pub(super) fn open_retold(
        &self,
        arrived: Arrived<'_>,
        (index, role): (usize, &Role),
        whole: &[u8],
    ) -> Result<Option<Opened>, Discard> {
        let is_retold = arrived.header == CallHeader::Ticketed(TICKET).encode();
        let plain = is_retold.then(|| role.retelling_key().open_loose(arrived.header, 0, arrived.sealed));
        let Some(plain) = plain.flatten() else { return Ok(None) };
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
            text: CallText::decode(rest)?,
        }))
    }
}
