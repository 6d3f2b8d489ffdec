//! A message that has opened: it goes into its conversation's log, and the resident is told what that changes.

use std::time::Duration;

use harbor_bundle::{Class, Counting};

use super::Client;
use super::open::Opened;
use super::prints::MOST_FINGERPRINTS;
use super::receive::{Incoming, Stop};
use crate::expiry::{Expiry, TimeLeft};
use crate::log::{Change, Come, Entry, Moment, When};
use crate::state::Conversation;
use crate::wire::{Aside, Check, Extras, Fingerprint, Form, Withdrawn, Written};
use crate::{Body, Discard, Error, Event, FamilyEvent, Storage};

/// What names an authentic message.
pub struct Message {
    pub entry: Entry,
    /// Only a [former](super::former) one has several, or any places that it has `left`.
    pub fingerprints: Vec<Fingerprint>,
    pub left: Vec<Entry>,
}

impl<S: Storage> Client<S> {
    pub(super) fn receive_message(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        class: Class,
        number: u32,
    ) -> Result<(), Stop> {
        let opened = self.open_message(conversation, incoming, number)?;
        let mut packed = &opened.plain[..];
        let take_date = if opened.header.stamp.is_some() { Written::take_with_round } else { Written::take };
        let written = opened.expected.is_dated.then(|| take_date(&mut packed)).transpose()?;
        let (mut message, extras) = self.read(conversation, &opened, number, &mut packed)?;
        let body = Body { class, packed: Some(opened.plain.slice_ref(packed)) };
        self.check_blocks(conversation, &message, &body)?;
        if body.awaits_model() {
            return Err(Stop::NoModel);
        }
        let (log, entry) = (&mut conversation.inbox.log, &mut message.entry);
        if !log.has_room_for(number) {
            return Err(Discard::OverLimit.into());
        }
        if entry.is_copy && log.has(number, entry.mark) {
            log.insert(entry);
            self.take_envelope(conversation, incoming, &opened, entry, incoming.delivery.age)?;
            return Err(Discard::Duplicate.into());
        }

        entry.come.written = self.time_of_writing(incoming, written.unwrap_or(Written::Unknown));
        let written = written.map(|date| self.unless_disproved(incoming, date));
        let date = written.unwrap_or(Written::Unknown);
        entry.expiry = Some(self.expiry_of_gap(incoming, extras.gap_expiry, written));
        let (from, entry) = (conversation.contact.card.key, *entry);
        let age = date.age(self.true_time(incoming.now), incoming.delivery.age);
        self.remember(conversation, &message.fingerprints)?;
        let is_restored = entry.come.restored_at.is_some_and(|at| !conversation.inbox.log.knows_restore(at));
        for change in self.enter(conversation, &message, &extras.aside.withdrawn) {
            let Change::Shown(pos) = change else {
                self.tell_of_line(conversation, incoming, &entry, change)?;
                continue;
            };
            self.events.push(Event::Shown { from, pos, body: body.clone(), age });
            if self.may_be_from_block(incoming, conversation, &entry, date)? {
                self.events.push(Event::MayBeFromBlock { from, pos });
            }
            if body.is_tiding() {
                self.events.push(Event::Family(FamilyEvent::Came { from, pos, mark: entry.mark.bits() }));
            }
        }
        let ended = Expiry::new(&self.readings(incoming.now), TimeLeft::exactly(Duration::ZERO));
        for change in conversation.inbox.log.withdraw(&extras.aside.withdrawn, &entry, ended) {
            self.tell_of_line(conversation, incoming, &entry, change)?;
        }
        if conversation.inbox.log.has_open_gaps() {
            self.looks.at_gaps(conversation.handle);
        }
        self.take_envelope(conversation, incoming, &opened, &entry, age)?;
        // A handshake ended while it was a draft. The key that it was written for could confirm a guess at it.
        if let Some(unused) = extras.aside.check.and_then(|it| it.ratchet).filter(|_| !entry.come.is_resealed)
        {
            self.spend_key(
                incoming.now,
                conversation,
                number,
                Some(unused),
                opened.branch_of(&opened.header),
            )?;
        }
        self.take_news(conversation, incoming, &extras)?;
        // The offer that tells of their restore may be lost. The answer to ours says whether they have our key.
        if is_restored && conversation.sending.offer.is_none() && self.relies_on_ratchet(conversation) {
            self.offer(incoming.now, conversation, true);
        }
        Ok(())
    }

    fn relies_on_ratchet(&self, Conversation { handle, sending, .. }: &Conversation) -> bool {
        sending.ratchet.is_some()
            || self.outbox.all_of(*handle).any(|(_, it, sealed)| !it.is_expired && sealed.ratchet.is_some())
    }

    /// `rest` follows the time of writing, and is left as the body.
    fn read(
        &self,
        conversation: &Conversation,
        opened: &Opened,
        number: u32,
        rest: &mut &[u8],
    ) -> Result<(Message, Extras), Stop> {
        let Some(stamp) = opened.header.stamp else {
            let extras = Extras::take(opened.header.extras & !Extras::ASIDE, rest)?;
            return Ok((self.read_former(conversation, opened, number, rest)?, extras));
        };
        let extras = Extras::take(opened.header.extras, rest)?;
        let Aside { is_resealed, restored_at, settled, former, check, .. } = extras.aside;
        let check = check.unwrap_or_else(|| Check::implied(opened.key.ratcheted(), rest));
        let fingerprint = stamp.fingerprint(number, check);
        let come = Come {
            parent: stamp.parent(),
            digest: fingerprint[0],
            is_resealed,
            restored_at,
            ..Come::default()
        };
        let entry = Entry {
            number,
            mark: stamp.mark,
            name: stamp.name(),
            come,
            is_copy: false,
            settled,
            expiry: None,
        };
        let mut message = Message { entry, fingerprints: vec![fingerprint], left: Vec::new() };
        if let Some(former) = former {
            self.add_former_names(conversation, &mut message, former, rest)?;
        }
        message.entry.is_copy |= self.has_fingerprint(conversation, number, &message.fingerprints)?;
        // A ratchet's key opens only once, but a lasting one would open a message whose fingerprint is forgotten.
        let log = &conversation.inbox.log;
        let may_be_forgotten =
            log.top().saturating_sub(number) > MOST_FINGERPRINTS / 2 && log.has(number, stamp.mark);
        if may_be_forgotten
            && !is_resealed
            && opened.key.ratchet().is_none()
            && self.has_lost_prints(conversation)?
        {
            return Err(Discard::Stale.into());
        }
        Ok((message, extras))
    }

    fn unless_disproved(&self, &Incoming { now, delivery, .. }: &Incoming<'_>, date: Written) -> Written {
        let walls = [self.wall(now), self.gateways_wall(now)]
            .into_iter()
            .filter(|_| delivery.counting == Counting::Whole);
        walls.fold(date, |date, wall| date.unless_older_than(delivery.age, wall))
    }

    fn time_of_writing(&self, &Incoming { now, delivery, .. }: &Incoming<'_>, date: Written) -> When {
        // The nodes never count more time than has passed.
        let moment = |unix, wall| Moment::before(now, wall, date.age(unix, delivery.age).max(delivery.age));
        let (unix, gateways) = (self.true_time_at_least(now), self.gateways_wall(now));
        let is_exact =
            matches!(date, Written::Second(..) | Written::Disputed(_)) && date.most_age(gateways).is_some();
        When {
            likely: moment(unix, self.wall(now)),
            is_dated: unix.and_then(|unix| date.most_age(unix)).is_some(),
            exact: is_exact.then(|| moment(Some(gateways), gateways)),
        }
    }

    fn enter(
        &mut self,
        conversation: &mut Conversation,
        Message { entry, left, .. }: &Message,
        withdrawn: &[Withdrawn],
    ) -> Vec<Change> {
        let log = &mut conversation.inbox.log;
        // A restored app says so in every conversation, which is no news to a new contact.
        let is_theirs = entry.come.restored_at.is_some_and(|at| !log.is_blank() && !log.knows_restore(at));
        if is_theirs || (entry.settled > log.top() || log.doubts_place_of(entry)) && !entry.is_copy {
            self.events.push(Event::Restored { contact: conversation.contact.card.key });
        }
        if entry.settled > log.top() && !entry.is_copy {
            self.events.push(Event::Family(FamilyEvent::Forgot { contact: conversation.contact.card.key }));
        }
        let mut entries = [&[*entry], &left[..]].concat();
        let is_awaited = |it: &Entry| log.gaps_among(it.number..=it.number, it.mark).next().is_some();
        if let Some(index) = left.iter().position(is_awaited) {
            entries.swap(0, index + 1);
            (entries[0].is_copy, entries[index + 1].is_copy) = (entry.is_copy, true);
        }
        entries.iter().flat_map(|entry| log.insert_after(entry, withdrawn)).collect()
    }

    fn tell_of_line(
        &mut self,
        conversation: &Conversation,
        incoming: &Incoming<'_>,
        entry: &Entry,
        change: Change,
    ) -> Result<(), Error> {
        let from = conversation.contact.card.key;
        match change {
            Change::Gap(positions) => {
                self.events.push(Event::Pending { from, positions: positions.clone() });
                // Who introduces themselves has had no receipt, and nor has one whom we first met after the restore.
                let is_introduced = matches!(incoming.header.form, Form::Introduction { .. })
                    // Any second envelope has an introduction.
                    && !entry.come.is_resealed;
                // The sender names only her oldest unconfirmed message. A later one may have passed it, and been read.
                let first = u64::from(entry.number).saturating_sub(positions.end - positions.start);
                let begins_at_oldest = entry.settled > 0
                    && first == u64::from(entry.settled) + 1
                    && !self.has_discarded(conversation.handle, entry.settled.saturating_add(1))?;
                let awaited_end = if conversation.inbox.is_of_this_life
                    || is_introduced && (entry.come.restored_at.is_none() || entry.come.is_former)
                {
                    positions.end
                } else {
                    positions.start + u64::from(begins_at_oldest)
                };
                if self.was_restored() && awaited_end > positions.start {
                    self.events.push(Event::Awaited { from, positions: positions.start..awaited_end });
                }
                self.tell_of_discarded_among(conversation, positions)?;
            }
            Change::Divider(pos) => self.events.push(Event::Forked { from, pos }),
            Change::Above(positions, below) => self.events.push(Event::Above { from, positions, below }),
            Change::Vacant(positions) => self.events.push(Event::Vacant { from, positions }),
            Change::Skipped(positions) => self.events.push(Event::Skipped { from, positions }),
            Change::Shown(_) => {}
        }
        Ok(())
    }

    /// Deletes the envelope's key, and sees to its receipt.
    fn take_envelope(
        &mut self,
        conversation: &mut Conversation,
        incoming: &Incoming<'_>,
        opened: &Opened,
        entry: &Entry,
        age: Duration,
    ) -> Result<(), Error> {
        let (seal, inbox) = (conversation.seal_of(incoming.delivery.envelope.id()), &mut conversation.inbox);
        // One that was sealed again always opens, and must do so to get its own kind of receipt.
        if !entry.come.is_resealed {
            inbox.remember_seal(seal);
        }
        if opened.header.stamp.is_none() {
            inbox.note_former_series(opened.expected.series);
        }
        self.spend_key(
            incoming.now,
            conversation,
            entry.number,
            opened.key.ratchet(),
            opened.branch_of(&opened.header),
        )?;
        let owed = self.hold_receipt(conversation, incoming, age);
        conversation.inbox.owe(entry, owed);
        Ok(())
    }
}
