//! A call's way in at a desk: open it with nothing but the dispatchers' secret, show it once, and answer.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Delivery;
use harbor_bundle::{Call, Envelope, Instant, Kind, Lifetime, Mailbox};

use super::dispatchers::Audience;
use super::sealing::{NONCES, unseal};
use super::unseen::tried_by;
use super::{Arrived, CALL, Client, Stop, TO_CALLER};
use crate::seal::{Key, Secret, Ticket};
use crate::state::{CallCopy, Caller, DeskCall, Table};
use crate::wire::{self, CallHeader, CallText, ReturnAddress, ToCaller, ToDispatcher};
use crate::{CallEvent, CallId, Discard, Error, Mark, Purpose, ShownCall, Storage};

/// Of calls and of callers' mailboxes together: ten times what the largest region could bring.
const MOST_ROWS: usize = 1 << 21;
/// Honest apps share a mailbox once in a thousand times. This bounds the tries at another's ticket.
const MOST_TICKETS: usize = 4;
/// Of each mailbox, for a caller who was restored.
const MOST_RECALLED: usize = 16;
/// Above a ticket's number.
const NAMELESS: u64 = 1 << 48;
/// A bundle's age may be low by this much.
const AGE_ERROR: Duration = Duration::from_secs(5);

/// Where calls are late the air is full, so even their answers wait this long to share frames.
const COMPANY_TIME: Duration = Duration::from_secs(12);

/// An authentic call.
pub(super) struct Opened {
    pub id: CallId,
    /// Its id under the other release. It may be the same.
    pub other: CallId,
    pub whole: Bytes,
    pub role: usize,
    pub secret: Secret,
    pub mailbox: Mailbox,
    pub ticket: Ticket,
    /// It came with a key, and whether that may earn it the ticket.
    pub keyed: Option<bool>,
    /// Its caller's number, if a dispatcher has sealed it in their place. Its ticket then means nothing.
    pub retold_caller: Option<u64>,
    pub text: CallText,
}

/// How a call came to this dispatcher.
#[derive(Clone, Copy)]
pub(super) struct Way {
    pub age: Duration,
    pub is_spread: bool,
    pub may_be_elsewhere: bool,
}

fn row_of(Mailbox { home, hint }: Mailbox) -> u64 {
    u64::from(home.0) << 16 | u64::from(hint)
}

impl<S: Storage> Client<S> {
    pub(super) fn receive_call(
        &mut self,
        now: Instant,
        delivery: &Delivery,
        call: &Call,
    ) -> Result<(), Stop> {
        let opened = self.open_call(now, delivery, &call.sealed)?;
        let (id, tried) = (opened.id, tried_by(call));
        let has_others = self.desks().iter().any(|desk| !self.is_colleague(desk));
        // Our plan may be older than that of the node which sent it on.
        let is_far =
            |&place: &u8| self.desks().get(usize::from(place)).is_none_or(|desk| !self.is_colleague(desk));
        let is_spread = tried.iter().any(is_far);
        // A node sends on a call that has waited long anywhere, or at all for a dispatcher who was away.
        let is_late = delivery.age + AGE_ERROR >= Call::UNANSWERED.min(self.link.attached_for(now));
        let way = Way { age: delivery.age, is_spread, may_be_elsewhere: is_spread || has_others && is_late };
        let (answer, is_new) = self.show_call(now, &opened, way)?;
        self.answer_call(delivery, &opened, &answer);
        // Nodes keep a copy for each dispatcher whom they have tried, and try others while this one is away.
        let has_waited = delivery.age > self.link.attached_for(now);
        if !is_spread && has_others && (has_waited || !tried.is_empty()) {
            self.announce_marks(now, id)?;
        }
        let record = self.shown_call(id)?;
        if is_new {
            let copy = self.records.get(Table::CallCopy, id.0)?;
            self.share_call(now, (Audience::Colleagues, Kind::Emergency), &record, &copy);
            self.tell_if_holder(now, id, opened.text.follows)?;
        } else {
            self.send_marks_to_caller(now, id, &record);
            if self.mark_of(&record.marks) == Mark::New && !self.calls.chores.contains_key(&id) {
                self.tell_dispatchers(now, Audience::Colleagues, Kind::Emergency, &ToDispatcher::Unseen(id));
            }
        }
        let keeps = ToDispatcher::Keeps { call: id, other: opened.other, tried: tried.clone() };
        self.tell_dispatchers(now, Audience::Among(&tried), Kind::Emergency, &keeps);
        if is_spread {
            self.spread(now, id, is_new, &keeps)?;
        }
        let is_own = self.calls.own.values().filter_map(|own| own.sealed.as_ref()).any(|own| own.call == id);
        Ok(match is_own && is_new && self.mark_of(&record.marks) == Mark::New {
            true => self.hand_over(now, id, &tried),
            false => self.await_person(now, id, tried),
        }?)
    }

    pub(super) fn answer_call(&mut self, delivery: &Delivery, opened: &Opened, answer: &ToCaller) {
        let kind = if delivery.urgent { Kind::UrgentReceipt } else { Kind::Receipt };
        let envelope = self.seal_to_caller(opened.id, (opened.mailbox, &opened.secret), kind, answer);
        // The caller has been waiting since the call, so the answer is overdue by that time.
        self.post_aged(envelope, opened.text.gateway, delivery.age.min(Call::ANSWER_OVERDUE - COMPANY_TIME));
    }

    pub(super) fn open_call(
        &self,
        now: Instant,
        delivery: &Delivery,
        whole: &[u8],
    ) -> Result<Opened, Discard> {
        let mut sealed = whole;
        let header = CallHeader::take_call(&mut sealed)?;
        let arrived = Arrived::new(now, delivery, whole, sealed)?;
        for (index, role) in self.calls.roles.iter().enumerate() {
            if let Some(opened) = self.open_retold((index, role), whole)? {
                return Ok(opened);
            }
            let secret = match header {
                CallHeader::Ticketed(ticket) => role.grant(ticket).secret(),
                CallHeader::Keyed(public) => role.hear(public).ok_or(Discard::Unopened)?,
                _ => return Err(Discard::Malformed),
            };
            let Some((plain, form)) = unseal(&Key::derive(&secret, CALL), arrived.header, sealed) else {
                continue;
            };
            let mut rest = &plain[..];
            let (mailbox, ticket, keyed) = if let CallHeader::Ticketed(ticket) = header {
                (role.mailbox_of(ticket), ticket, None)
            } else {
                let mailbox = ReturnAddress::take(&mut rest)?.mailbox;
                let (ticket, may_grant) = role.ticket_for(&secret, mailbox);
                (mailbox, ticket, Some(may_grant))
            };
            let text = CallText::decode(rest, form)?;
            let (id, whole) = (CallId::of(mailbox, &text, sealed), Bytes::copy_from_slice(whole));
            // An earlier release may have shown it here, by its tag.
            let by_tag = CallId::starting(sealed);
            let (id, other) =
                if !self.is_shown(id) && self.is_shown(by_tag) { (by_tag, id) } else { (id, by_tag) };
            return Ok(Opened {
                id,
                other,
                whole,
                role: index,
                secret,
                mailbox,
                ticket,
                keyed,
                retold_caller: None,
                text,
            });
        }
        Err(Discard::Unopened)
    }

    pub(super) fn is_shown(&self, id: CallId) -> bool {
        matches!(self.stored_desk_call(id), Ok(Some(it)) if it.caller.is_some())
    }

    /// Returns the answer that it is owed, and whether it is new here.
    pub(super) fn show_call(
        &mut self,
        now: Instant,
        opened: &Opened,
        way: Way,
    ) -> Result<(ToCaller, bool), Stop> {
        let &Opened { id, role, ref secret, mailbox, ticket, keyed, ref text, .. } = opened;
        super::await_model(text.words.packed())?;
        let mut record = self.desk_call(id)?;
        // A call with a key has all that there is to know of its caller.
        let mut name = text.name.clone().or(keyed.map(|_| String::new()));
        let is_theirs = opened.retold_caller.is_none()
            && self.edit_caller(role, mailbox, ticket, keyed.map(|_| secret), |caller| {
                // Only earlier releases left out an empty name. For any other call, ours is out of date.
                let known =
                    caller.name.clone().filter(|known| !(known.is_empty() && NONCES.contains(&text.nonce)));
                name = name.take().or(known);
                caller.is_awaited |= name.is_none();
            })?;
        let answer = match keyed {
            Some(true) if is_theirs => ToCaller::ShownAndGranted(self.calls.roles[role].grant(ticket)),
            _ if name.is_none() => ToCaller::ShownUnnamed,
            _ => ToCaller::Shown,
        };
        self.note_for_gateway(id);
        self.note_other_id(id, opened.other, &mut record)?;
        let was_shown = record.caller.replace((mailbox, secret.clone())).is_some();
        if was_shown && self.records.find::<CallCopy>(Table::CallCopy, id.0)?.is_some() {
            return Ok((answer, false));
        }
        let gateway = text.gateway.unwrap_or(mailbox.home);
        let caller = opened
            .retold_caller
            .map_or_else(|| self.number_caller(opened, name.as_deref() == Some("")), Ok)?;
        let copy = CallCopy {
            sealed: opened.whole.clone(),
            sent: Instant::ZERO + (now - Instant::ZERO).saturating_sub(way.age),
            caller,
            may_be_elsewhere: way.may_be_elsewhere,
            unplaced: self.node(gateway).is_none().then_some((gateway, text.position)),
            passed: None,
        };
        self.records.put(Table::CallCopy, id.0, &copy);
        self.note_call_of(mailbox, id)?;
        // An earlier release showed it, and kept no copy.
        if was_shown {
            return Ok((answer, false));
        }
        self.tell(CallEvent::Shown(Box::new(ShownCall {
            call: id,
            follows: text.follows,
            caller,
            name: name.filter(|name| !name.is_empty()),
            position: text.position.and_then(|fix| fix.spot(self.origin(), self.node(gateway))),
            gateway,
            words: text.words.clone(),
            // A date that is yet to come is from a clock that was fast.
            age: Some(text.written.age(self.true_time(now), way.age))
                .filter(|age| !age.is_zero())
                .unwrap_or(way.age),
            is_walk_up: text.is_walk_up,
            may_be_elsewhere: way.may_be_elsewhere || record.is_spread,
        })));
        if let Some(desk) = record.elsewhere {
            self.tell(CallEvent::Elsewhere { call: id, desk });
        }
        if !record.marks.is_empty() {
            self.tell_marks(id, &record);
        }
        record.is_spread |= way.is_spread;
        self.records.put(Table::DeskCall, id.0, &record);
        Ok((answer, true))
    }

    /// Words that follow a call belong with it, under whichever key they come. Any other call without a name stands
    /// apart from those that have one.
    fn number_caller(&self, opened: &Opened, is_nameless: bool) -> Result<u64, Error> {
        if let Some(first) = opened.text.follows
            && let Some(DeskCall { caller: Some((mailbox, _)), .. }) = self.stored_desk_call(first)?
            && mailbox == opened.mailbox
        {
            let copy: Option<CallCopy> = self.records.find(Table::CallCopy, first.0)?;
            return Ok(copy.map_or(opened.ticket.number(), |copy| copy.caller));
        }
        Ok(if is_nameless {
            self.nameless_number(opened.role, opened.ticket)
        } else {
            opened.ticket.number()
        })
    }

    fn nameless_number(&self, role: usize, ticket: Ticket) -> u64 {
        NAMELESS | Ticket(self.calls.roles[role].grant(ticket).secret().tag(b"nameless", &[])).number()
    }

    /// Whether these are one caller's two numbers, with her name and without.
    pub(super) fn are_one_caller(&self, one: u64, other: u64) -> bool {
        let [_, _, named @ ..] = one.min(other).to_be_bytes();
        (0..self.calls.roles.len()).any(|role| self.nameless_number(role, Ticket(named)) == one.max(other))
    }

    /// The latest from this mailbox, oldest first.
    pub(super) fn calls_of(&self, mailbox: Mailbox) -> Result<Vec<CallId>, Error> {
        self.records.get_or_default(Table::CallsOf, row_of(mailbox))
    }

    pub(super) fn note_call_of(&mut self, mailbox: Mailbox, id: CallId) -> Result<(), Error> {
        let mut calls = self.calls_of(mailbox)?;
        calls.push(id);
        self.records.put(
            Table::CallsOf,
            row_of(mailbox),
            &&calls[calls.len().saturating_sub(MOST_RECALLED)..],
        );
        Ok(())
    }

    /// A call that is not known yet takes a row, once it is stored.
    pub(super) fn desk_call(&mut self, id: CallId) -> Result<DeskCall, Stop> {
        match self.stored_desk_call(id)? {
            Some(record) => Ok(record),
            None if id.0 >> 56 == 0 && self.take_desk_row() => Ok(DeskCall::default()),
            None => Err(Discard::OverLimit.into()),
        }
    }

    pub(super) fn stored_desk_call(&self, id: CallId) -> Result<Option<DeskCall>, Error> {
        if id.0 >> 56 == 0 { self.records.find(Table::DeskCall, id.0) } else { Ok(None) }
    }

    fn take_desk_row(&mut self) -> bool {
        let has_room = self.calls.desk_rows < MOST_ROWS;
        self.calls.desk_rows += usize::from(has_room);
        has_room
    }

    /// False, with no edit, if the ticket is another app's or there is no room for it. `secret` is that of an app
    /// which asks for the ticket, and doesn't have it.
    pub(super) fn edit_caller(
        &mut self,
        role: usize,
        mailbox: Mailbox,
        ticket: Ticket,
        secret: Option<&Secret>,
        edit: impl FnOnce(&mut Caller),
    ) -> Result<bool, Error> {
        let (row, owner) = (self.calls.roles[role].row_of(mailbox), secret.map(|it| it.tag(b"owner", &[])));
        let mut callers: Vec<Caller> = self.records.get_or_default(Table::Callers, row)?;
        let place = callers.iter().position(|caller| caller.ticket == ticket).unwrap_or(callers.len());
        if place == MOST_TICKETS || callers.is_empty() && !self.take_desk_row() {
            return Ok(false);
        }
        callers.extend((place == callers.len()).then_some(Caller {
            ticket,
            owner,
            name: None,
            stamp_ms: 0,
            is_awaited: false,
        }));
        let caller = &mut callers[place];
        if owner.is_some_and(|owner| *caller.owner.get_or_insert(owner) != owner) {
            return Ok(false);
        }
        edit(caller);
        self.records.put(Table::Callers, row, &callers);
        Ok(true)
    }

    pub(super) fn seal_to_caller(
        &mut self,
        call: CallId,
        (to, secret): (Mailbox, &Secret),
        kind: Kind,
        word: &ToCaller,
    ) -> Envelope {
        let plain = wire::encode(&(self.card().mailbox().hint.to_be_bytes(), word));
        let context = if word.call().is_some() { 0 } else { call.0 };
        let sealed =
            Key::derive(secret, TO_CALLER).seal_loose(&CallHeader::ToCaller.encode(), context, &plain);
        self.stats.spend(Purpose::Answer, sealed.len());
        Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed }
    }
}
