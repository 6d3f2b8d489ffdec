//! A message's way out: queued, admitted, [sealed](super::seal), accepted, and perhaps expired.

use std::time::Duration;

use harbor_bundle::app::{Outlook, Refusal, StandingLeave, Submit, ToNode};
use harbor_bundle::{Class, Instant, Lifetime, Mailbox, ReaderCheck};
use harbor_region::NodeId;

use super::Client;
use crate::expiry::{Expiry, TimeLeft};
use crate::seal::Recipe;
use crate::state::{Conversation, Outgoing, Sealing, Table};
use crate::wire::Cancelled;
use crate::{Body, Draft, Error, Event, FamilyEvent, GroupEvent, InGroup, Lateness, MessageId, Storage};

/// An expired message is forgotten when another expires this many numbers later.
const EXPIRED_REACH: u32 = 4096;
/// A guess at how soon a full outbox has room again.
const FULL_RETRY: Duration = Duration::from_secs(60);

impl<S: Storage> Client<S> {
    /// Takes a message, with or without a node. Events tell what becomes of it.
    pub fn send(&mut self, now: Instant, draft: Draft) -> Result<(), Error> {
        self.take_back_identity(now)?;
        let handle = self.handle_for(draft.to)?;
        let left = draft.lifetime.min(Lifetime::LONGEST.duration());
        let message = Outgoing {
            id: draft.id,
            handle,
            to_home: draft.to.home,
            class: draft.body.class,
            body_bytes: draft.body.packed().len() as u32,
            written: self.wall_unless_doubted(now),
            sent: now,
            expiry: now + left,
            lifetime: Lifetime::at_least(draft.lifetime),
            naming: Some(self.name_draft(now, handle, &draft)?),
            sealed: None,
            is_accepted: false,
            is_expired: false,
            by_clocks: self
                .clock
                .as_ref()
                .map(|clock| Expiry::new(&clock.readings(now), TimeLeft::exactly(left))),
        };
        let serial = match (&draft.body.packed, self.outbox.next_serial(message.class)) {
            (None, _) => Err(Refusal::Invalid),
            (_, None) => Err(Refusal::Quota { retry_after: FULL_RETRY }),
            (_, Some(serial)) => Ok(serial),
        };
        if let Ok(serial) = serial {
            self.replace_drafts(&message, &draft.body)?;
            self.records.put(Table::Body, serial, &draft.body);
            self.outbox.put(&mut self.records, serial, message);
            self.looks.at_new_message(serial, &message);
            match self.may_skip_admission(serial, &message) {
                true => self.link.unasked = Some(serial),
                false => self.ask_admission(serial, &message, draft.to.mailbox()),
            }
        }
        let is_tiding = draft.body.is_tiding();
        self.events.push(Event::Queued { draft, at: now });
        if is_tiding {
            let mark = self.naming_of(&message).mark.bits();
            self.events.push(Event::Family(FamilyEvent::Sent { id: message.id, mark }));
        }
        if let Err(refusal) = serial {
            self.events.push(Event::Refused { id: message.id, refusal });
        }
        Ok(())
    }

    /// No draft may be held back then, as one that stands before it must get its number first.
    pub fn has_unsealed_emergency(&self) -> bool {
        self.outbox.drafts().any(|it| self.outbox.get(it).is_some_and(|it| it.class == Class::Emergency))
    }

    /// It passes no draft, as positions follow the order of sending.
    fn may_skip_admission(&self, serial: u64, message: &Outgoing) -> bool {
        let is_unsaved = |last| self.outbox.get(last).is_some_and(|it| !it.is_accepted && !it.is_expired);
        message.class == Class::Normal
            && message.body_bytes <= StandingLeave::LARGEST_BODY_BYTES
            && self.link.leave.as_ref().is_some_and(|leave| leave.covers(message.to_home))
            && !self.link.unasked.is_some_and(is_unsaved)
            && self.outbox.drafts().all(|draft| draft == serial)
    }

    /// Seals the text that needs no answer, as if the node had given the usual ones.
    pub(super) fn use_leave(&mut self, now: Instant) -> Result<(), Error> {
        let Some((serial, to_home)) = self.unasked_draft() else { return Ok(()) };
        self.hear_outlook(now, to_home, Outlook::Fast);
        self.handle_admitted(now, serial)
    }

    pub(super) fn unasked_draft(&self) -> Option<(u64, NodeId)> {
        let serial = self.link.unasked?;
        let draft = self.outbox.get(serial).filter(|it| it.sealed.is_none() && !it.is_expired)?;
        Some((serial, draft.to_home))
    }

    /// A node answers in order, so positions follow the order of sending.
    fn ask_admission(&mut self, serial: u64, message: &Outgoing, to: Mailbox) {
        if message.class != Class::Bulk {
            self.ask_outlook(to.home);
        }
        self.tell_node(ToNode::Admit {
            request: serial,
            class: message.class,
            body_bytes: message.body_bytes,
            to,
            lifetime: message.lifetime,
        });
    }

    pub(super) fn handle_refused(
        &mut self,
        now: Instant,
        serial: u64,
        refusal: Refusal,
    ) -> Result<(), Error> {
        let Some(message @ Outgoing { id, handle, sealed: None, is_expired: false, .. }) =
            self.outbox.get(serial)
        else {
            return Ok(());
        };
        // Another life has sent it, so it is too late to say that it will not be sent. It is shown once.
        if self.forgotten_verdict(serial, id) == Some(None) {
            return self.handle_admitted(now, serial);
        }
        // A refusal lets a person choose again, and no person wrote this. It waits for room as any sealed message does.
        // But it passes no draft. It then fails, and its group makes up for it.
        if matches!(refusal, Refusal::Quota { .. })
            && self.outbox.drafts_for(handle).next() == Some(serial)
            && let Some(InGroup::Upkeep(_)) = self.in_group(serial)?
        {
            return self.handle_admitted(now, serial);
        }
        self.refuse(now, serial, &message, refusal);
        Ok(())
    }

    fn refuse(
        &mut self,
        now: Instant,
        serial: u64,
        message @ &Outgoing { id, .. }: &Outgoing,
        refusal: Refusal,
    ) {
        self.note_verdict(now, message, Some(refusal));
        self.outbox.remove(&mut self.records, serial);
        self.events.push(Event::Refused { id, refusal });
        self.events.staged.extend((serial < self.first_serial).then_some(Event::MayHaveGone { id }));
    }

    pub(super) fn handle_admitted(&mut self, now: Instant, serial: u64) -> Result<(), Error> {
        match self.outbox.get(serial).filter(|message| !message.is_expired) {
            Some(draft @ Outgoing { sealed: None, id, handle, .. })
                if self.is_for_former_member(serial, handle)?
                    || self.is_for_recalled_block(serial, &draft)? =>
            {
                self.cancel(now, id).map(drop)
            }
            // The resident has been told that it will not be sent, and may have sent something else.
            Some(message @ Outgoing { sealed: None, id, .. })
                if let Some(Some(refusal)) = self.forgotten_verdict(serial, id) =>
            {
                self.tell_node(ToNode::Forgo(serial));
                self.refuse(now, serial, &message, refusal);
                Ok(())
            }
            Some(message @ Outgoing { sealed: None, .. }) if now < message.expiry => {
                self.note_verdict(now, &message, None);
                self.with(message.handle, |client, conversation| {
                    client.seal(now, conversation, serial, message)
                })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn resubmit(&mut self, now: Instant, serial: u64, message: &Outgoing) -> Result<(), Error> {
        let Some(sealed) = message.sealed else {
            let key = self.book.read(&self.records, message.handle, |known| known.contact.card.key)?;
            self.ask_admission(serial, message, key.mailbox(message.to_home));
            return Ok(());
        };
        self.cover_spared(message)?;
        let envelope = match self.records.find::<Recipe>(Table::Recipe, serial)? {
            Some(recipe) => recipe.envelope(self.records.get::<Body>(Table::Body, serial)?.packed()),
            None => self.records.get(Table::Envelope, serial)?,
        };
        let (seen_at, key) =
            self.book.read(&self.records, message.handle, |known| (known.seen_at, known.contact.card.key))?;
        let reader = Some(ReaderCheck::of(sealed.bundle, &key));
        // The node that accepted the message may never have had the envelope that replaced it.
        let (age, again) = (now - message.sent, message.is_accepted && sealed.sealing != Sealing::Again);
        self.tell_node(ToNode::Submit(Submit {
            request: None,
            envelope,
            age,
            again,
            seen_at,
            train: None,
            reader,
        }));
        Ok(())
    }

    /// A message that was spared lives longer than the next one would tell its recipient to wait for it.
    fn cover_spared(&mut self, message: &Outgoing) -> Result<(), Error> {
        let is_covered = |known: &Conversation| known.sending.horizon.covers(message.expiry);
        if message.is_accepted || self.book.read(&self.records, message.handle, is_covered)? {
            return Ok(());
        }
        self.with(message.handle, |_, conversation| {
            conversation.sending.horizon.cover(message.sent, message.expiry);
            Ok(())
        })
    }

    pub(super) fn accept(&mut self, now: Instant, serial: u64) -> Result<(), Error> {
        if let Some(message @ Outgoing { sealed: Some(sealed), is_accepted: false, .. }) =
            self.outbox.get(serial)
        {
            let by_clocks = message.by_clocks.map(|it| it.renewed(&self.readings(now), message.expiry - now));
            self.outbox.put(&mut self.records, serial, Outgoing { is_accepted: true, by_clocks, ..message });
            self.events.push(Event::Accepted { id: message.id, pos: sealed.pos });
            self.replace_sealed(serial, message.handle, sealed.number)?;
        }
        Ok(())
    }

    /// Stops sending a message. False if it is settled already.
    pub fn cancel(&mut self, now: Instant, id: MessageId) -> Result<bool, Error> {
        let Some((serial, message)) = self.outbox.find_unexpired(now, id) else {
            return Ok(false);
        };
        self.events.push(Event::Cancelled { id });
        if message.sealed.is_none() && id >= MessageId::FIRST_OF_GROUPS {
            self.events.push(Event::Group(GroupEvent::Unsent { id }));
        }
        self.abandon(serial, message);
        // The next message tells them not to wait for this one.
        let mark = self.naming_of(&message).mark;
        self.with(message.handle, |_, Conversation { sending, .. }| {
            let numbers = message.sealed.iter().map(|sealed| sealed.number);
            numbers.for_each(|number| {
                sending.note_cancelled(Cancelled { first: number, last: number, mark, is_replaced: false })
            });
            Ok(true)
        })
    }

    pub(super) fn expire_due(&mut self, now: Instant) {
        while let Some((_, serial)) = self.outbox.deadline().filter(|&(at, _)| at <= now)
            && let Some(message) = self.outbox.get(serial)
        {
            self.tell_of_message(&message, Lateness::Ended);
            self.abandon(serial, message);
        }
    }

    pub(super) fn abandon(&mut self, serial: u64, message: Outgoing) {
        if message.class == Class::Bulk && !message.is_accepted {
            self.tell_node(ToNode::Forgo(serial));
        }
        let Some(sealed) = message.sealed else {
            return self.outbox.remove(&mut self.records, serial);
        };
        self.outbox.put(&mut self.records, serial, Outgoing { is_expired: true, ..message });
        self.release(sealed.bundle);
        let distant = self.outbox.among(message.handle, 0..=sealed.number.saturating_sub(EXPIRED_REACH));
        let forgotten: Vec<_> =
            distant.filter(|(_, old, _)| old.is_expired).map(|(serial, ..)| serial).collect();
        forgotten.into_iter().for_each(|serial| self.outbox.remove(&mut self.records, serial));
    }
}
