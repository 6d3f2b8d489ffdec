//! A call's way in at a desk: open it with nothing but the dispatchers' secret, join it to the table, and answer.

use std::time::Duration;

use bytes::Bytes;
use harbor_bundle::app::Delivery;
use harbor_bundle::{Call, Envelope, Instant, Kind, Lifetime, Mailbox};
use harbor_calls::{Marks, Name, Word};
use harbor_region::NodeId;

use super::sealing::{NONCES, unseal};
use super::table::{Cause, Shown, name_of};
use super::{CALL, Client, Stop, TO_CALLER, earlier_by};
use crate::seal::{Key, Secret, Ticket};
use crate::state::{Caller, Doubted, Table};
use crate::wire::{self, CallHeader, CallText, Remark, ReturnAddress, ToCaller, Written};
use crate::{CallId, Discard, Error, Mark, MessageId, Purpose, Storage};

/// Of calls and of callers' mailboxes together: ten times what the largest region could bring.
const MOST_ROWS: usize = 1 << 21;
/// Honest apps share a mailbox once in a thousand times. This bounds the tries at another's ticket.
const MOST_TICKETS: usize = 4;
/// Of each mailbox, for a caller who was restored.
const MOST_RECALLED: usize = 16;
/// Above a mailbox's row.
const FORGETFUL: u64 = 1 << 32;
const ENROLLED: u64 = 2 << 32;
/// Above a ticket's number.
const NAMELESS: u64 = 1 << 48;
/// A bundle's age may be low by this much.
const AGE_ERROR: Duration = Duration::from_secs(5);

/// Where calls are late the air is full, so even their answers wait this long to share frames.
const COMPANY_TIME: Duration = Duration::from_secs(12);

/// Time for a gateway to hear over IP that another desk has dealt with a word, which then sounds no alarm here.
pub(super) const DOUBT_TIME: Duration = Duration::from_millis(500);

/// An authentic word.
pub(super) struct Opened {
    pub id: CallId,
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

impl Opened {
    pub fn is_nameless(&self) -> bool {
        self.text.name.as_ref().map_or(self.keyed.is_some(), String::is_empty)
    }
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
        if !delivery.envelope.is_within_limits() {
            return Err(Discard::Malformed.into());
        }
        let opened = self.open_call(&call.sealed).inspect_err(|_| self.note_unopened(now))?;
        super::await_model(opened.text.words.packed())?;
        let (word, sent) = (name_of(opened.id), earlier_by(now, delivery.age));
        let (name, shown) = (self.call_for(word, opened.text.follows)?, self.shown_word(word)?);
        if shown.is_none() && self.calls.desk_rows >= MOST_ROWS {
            return Err(Discard::OverLimit.into());
        }
        let is_dated = matches!(opened.text.written, Written::Whole(_));
        let age = (shown.is_none() && !is_dated).then_some(delivery.age);
        let mut part = self.part_with(now, opened.id, call.sealed.clone(), age);
        let other_date = age.and_then(|age| self.other_date(now, opened.id, age));
        let remarks = other_date.into_iter().chain(opened.text.is_shared.then_some(Remark::Late));
        part.replies.extend(remarks.filter_map(|remark| self.seal_remark(&remark)));
        let tried = self.desks().iter().enumerate().filter(|&(place, _)| call.has_tried(place));
        tried.for_each(|(_, desk)| part.note_tried(desk.home));
        let kind = if delivery.urgent { Kind::UrgentReceipt } else { Kind::Receipt };
        if shown.is_none() {
            self.note_arrival(now, &opened, (delivery.age, kind), &mut part);
        }
        self.join(now, name, &part, Cause::Delivery(word, sent, kind))?;
        // Any other is answered as it is shown.
        if let Some(shown) = shown {
            let (_, answer) = self.name_word(&mut self.kept(name)?.call, &opened)?;
            self.answer_call(&opened, &answer, kind, delivery.age);
            self.send_marks_to_caller(now, &shown);
        }
        if self.leaves_with_nodes(name, word)? { Err(Discard::Unopened.into()) } else { Ok(()) }
    }

    /// The part of a call that is one sealing of this word, with its age if that is worth saying.
    pub(super) fn part_with(
        &self,
        now: Instant,
        id: CallId,
        sealed: Bytes,
        age: Option<Duration>,
    ) -> harbor_calls::Call {
        let unix_s = age.map(|age| self.reckoned_s_before(now, age));
        harbor_calls::Call::of_word(name_of(id), Word { sealed: [sealed].into(), unix_s, ..Word::default() })
    }

    /// Adds what follows from a word's first coming here.
    fn note_arrival(
        &mut self,
        now: Instant,
        opened: &Opened,
        (age, answer): (Duration, Kind),
        part: &mut harbor_calls::Call,
    ) {
        let (word, here) = (name_of(opened.id), self.own_desk());
        let has_been_elsewhere = part.stops.keys().any(|stop| stop.desk != here);
        // A node sends on a call that has waited long anywhere, or at all for a dispatcher who was away.
        let is_late = age + AGE_ERROR >= Call::UNANSWERED.min(self.link.attached_for(now));
        if is_late && !has_been_elsewhere && self.desks().iter().any(|desk| desk.home != here) {
            part.replies.extend(self.seal_remark(&Remark::Late));
        }
        // No gateway has noted where a copy went under an earlier release, or knows where a restored caller's call is.
        // One that has lain for weeks on a phone or a stick may have been closed at any desk.
        let is_old = opened.text.age(Some(self.reckoned(now)), age) >= super::caller::MEMORY;
        let is_sought = is_old
            || opened.text.form == CallText::RESTORED
            || is_late && opened.text.form == CallText::EARLIER;
        if is_sought {
            part.join(&self.tried_everywhere());
        }
        let is_from_afar = has_been_elsewhere && (age >= Call::UNANSWERED || opened.text.follows.is_some())
            || is_sought && opened.text.form != CallText::USUAL;
        if is_from_afar || !self.calls.sync.is_even {
            let doubted =
                Doubted { sent: earlier_by(now, age), answer, until: now + DOUBT_TIME, is_from_afar };
            self.calls.sync.doubted.entry(word).or_insert(doubted);
        }
        if self.is_own_call(opened.id) {
            part.join(&self.declined(word));
        } else {
            part.shown_at.insert(here);
        }
    }

    /// A dispatcher who calls needs somebody else, just as if she had put it back.
    pub(super) fn declined(&self, word: Name) -> harbor_calls::Call {
        let mut marks = Marks::default();
        marks.set(self.initials(), Mark::New, 0);
        self.signed(word, marks)
    }

    pub(super) fn is_own_call(&self, id: CallId) -> bool {
        self.calls.own.values().any(|own| own.is_known_as(id))
    }

    pub(super) fn answer_call(&mut self, opened: &Opened, answer: &ToCaller, kind: Kind, age: Duration) {
        if self.is_last_resort() {
            return;
        }
        let envelope = self.seal_to_caller(opened.id, (opened.mailbox, &opened.secret), kind, answer);
        // The caller has been waiting since the call, so the answer is overdue by that time.
        self.post_aged(envelope, opened.text.gateway, age.min(Call::ANSWER_OVERDUE - COMPANY_TIME));
    }

    /// A word of the table, if any of its sealings is truly that word and can be read here.
    pub(super) fn open_word(&self, name: Name, word: &Word) -> Option<Opened> {
        let mut opened = word.sealed.iter().filter_map(|sealed| self.open_call(sealed).ok());
        opened.find(|it| name_of(it.id) == name && super::await_model(it.text.words.packed()).is_ok())
    }

    pub(super) fn open_call(&self, whole: &[u8]) -> Result<Opened, Discard> {
        let mut sealed = whole;
        let header = CallHeader::take_call(&mut sealed)?;
        let clear = &whole[..whole.len() - sealed.len()];
        for (index, role) in self.calls.roles.iter().enumerate() {
            if let Some(opened) = self.open_retold((index, role), whole)? {
                return Ok(opened);
            }
            let open = |secret: Secret| Some((unseal(&Key::derive(&secret, CALL), clear, sealed)?, secret));
            let opened = match header {
                CallHeader::Ticketed(ticket) => role.mailboxes_of(ticket).find_map(|mailbox| {
                    Some((open(role.grant(ticket, mailbox.home).secret())?, Some((mailbox, ticket))))
                }),
                CallHeader::Keyed(public) => {
                    open(role.hear(public).ok_or(Discard::Unopened)?).map(|opened| (opened, None))
                }
                _ => return Err(Discard::Malformed),
            };
            let Some((((plain, form), secret), ticketed)) = opened else { continue };
            let mut rest = &plain[..];
            let (mailbox, ticket, keyed) = if let Some((mailbox, ticket)) = ticketed {
                (mailbox, ticket, None)
            } else {
                let mailbox = ReturnAddress::take(&mut rest)?.mailbox;
                let (ticket, may_grant) = role.ticket_for(&secret, mailbox);
                (mailbox, ticket, Some(may_grant))
            };
            let text = CallText::decode(rest, form)?;
            // 0.3.0 may have shown it here, by its tag.
            let by_tag = CallId::starting(sealed);
            let is_by_tag = matches!(self.shown_word(name_of(by_tag)), Ok(Some(_)));
            let id = if is_by_tag { by_tag } else { CallId::of(mailbox, &text, sealed) };
            return Ok(Opened { id, role: index, secret, mailbox, ticket, keyed, retold_caller: None, text });
        }
        Err(Discard::Unopened)
    }

    /// Her name, unless that has yet to come, and the answer that she is owed.
    pub(super) fn identify_caller(&mut self, opened: &Opened) -> Result<(Option<String>, ToCaller), Error> {
        let &Opened { role, ref secret, mailbox, ticket, keyed, ref text, .. } = opened;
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
            Some(true) if is_theirs => {
                ToCaller::ShownAndGranted(self.calls.roles[role].grant(ticket, mailbox.home))
            }
            _ if name.is_none() => ToCaller::ShownUnnamed,
            _ => ToCaller::Shown,
        };
        Ok((name, answer))
    }

    /// A call without a name stands apart from those that have one.
    pub(super) fn number_caller(&self, opened: &Opened, is_nameless: bool) -> u64 {
        opened.retold_caller.unwrap_or_else(|| match is_nameless {
            true => self.nameless_number(opened.role, opened.ticket),
            false => opened.ticket.number(),
        })
    }

    fn nameless_number(&self, role: usize, ticket: Ticket) -> u64 {
        NAMELESS
            | Ticket(self.calls.roles[role].grant(ticket, NodeId(0)).secret().tag(b"nameless", &[])).number()
    }

    /// She has two numbers, with her name and without.
    pub(super) fn are_one_caller(&self, one: &Shown, other: &Shown) -> bool {
        let (low, high) = (one.caller.min(other.caller), one.caller.max(other.caller));
        let [_, _, named @ ..] = low.to_be_bytes();
        let is_nameless = |role| self.nameless_number(role, Ticket(named)) == high;
        one.mailbox == other.mailbox && (low == high || (0..self.calls.roles.len()).any(is_nameless))
    }

    /// The latest from this mailbox, oldest first.
    pub(super) fn words_from(&self, mailbox: Mailbox) -> Result<Vec<Shown>, Error> {
        let ids: Vec<CallId> = self.records.get_or_default(Table::CallsOf, row_of(mailbox))?;
        let words = ids.into_iter().filter_map(|id| self.shown_word(name_of(id)).transpose());
        let mut words: Vec<Shown> = words.collect::<Result<_, _>>()?;
        words.sort_by_key(|word| word.sent);
        Ok(words)
    }

    pub(super) fn note_call_of(&mut self, mailbox: Mailbox, id: CallId) -> Result<(), Error> {
        let mut calls: Vec<CallId> = self.records.get_or_default(Table::CallsOf, row_of(mailbox))?;
        calls.push(id);
        self.records.put(
            Table::CallsOf,
            row_of(mailbox),
            &&calls[calls.len().saturating_sub(MOST_RECALLED)..],
        );
        Ok(())
    }

    pub(super) fn note_forgetful(
        &mut self,
        mailbox: Mailbox,
        at: Instant,
        stamp_ms: u64,
    ) -> Result<(), Error> {
        let earlier = self.forgetting_of(mailbox)?;
        if earlier.is_some() || self.take_desk_row() {
            let at = earlier.map_or(at, |(earlier, _)| at.max(earlier));
            self.records.put(Table::CallsOf, FORGETFUL | row_of(mailbox), &(at, stamp_ms as u16));
        }
        Ok(())
    }

    /// When an app of this mailbox last said that it may have forgotten its calls, and the end of its stamp.
    pub(super) fn forgetting_of(&self, mailbox: Mailbox) -> Result<Option<(Instant, u16)>, Error> {
        self.records.find(Table::CallsOf, FORGETFUL | row_of(mailbox))
    }

    pub(super) fn note_enrolled_since_restore(&mut self, mailbox: Mailbox) {
        self.records.put(Table::CallsOf, ENROLLED | row_of(mailbox), &self.restore);
    }

    /// A backup may have a name that its caller has since replaced.
    pub(super) fn may_have_old_name(&self, mailbox: Mailbox) -> Result<bool, Error> {
        Ok(self.was_restored()
            && self.records.find(Table::CallsOf, ENROLLED | row_of(mailbox))? != Some(self.restore))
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

    /// Sends a letter about this word, as a text if it is too long for its kind. Returns its row.
    pub(super) fn write_to_caller(
        &mut self,
        now: Instant,
        about: &Shown,
        kind: Kind,
        word: &ToCaller,
        label: Option<MessageId>,
    ) -> u64 {
        let mut envelope = self.seal_to_caller(about.id, (about.mailbox, &about.secret), kind, word);
        if !envelope.is_within_limits() {
            envelope.kind = Kind::Normal;
        }
        self.send_letter(now, envelope, &about.secret, label)
    }

    pub(super) fn seal_to_caller(
        &mut self,
        call: CallId,
        (to, secret): (Mailbox, &Secret),
        kind: Kind,
        word: &ToCaller,
    ) -> Envelope {
        let mut plain = wire::encode(&(self.card().mailbox().hint.to_be_bytes(), word));
        // An app that was restored again needs what nodes have already carried to the one before.
        if let (ToCaller::Yours { .. } | ToCaller::SaidBefore { .. }, Ok(Some((_, stamp)))) =
            (word, self.forgetting_of(to))
        {
            plain.extend(stamp.to_be_bytes());
        }
        let context = if word.call().is_some() { 0 } else { call.0 };
        let sealed =
            Key::derive(secret, TO_CALLER).seal_loose(&CallHeader::ToCaller.encode(), context, &plain);
        self.stats.spend(Purpose::Answer, sealed.len());
        Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed }
    }
}
