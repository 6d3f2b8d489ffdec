//! What a dispatcher's app does with another dispatcher's word.

use std::time::Duration;

use harbor_bundle::{Instant, Kind, Mailbox, ResidentKey};
use harbor_region::Desk;

use super::desk::Way;
use super::dispatchers::{Audience, key_between};
use super::unseen::ALARM_TIME;
use super::{Arrived, Client, Stop};
use crate::seal::pair_secret;
use crate::state::{DeskCall, Marks, Table};
use crate::wire::{self, ToDispatcher};
use crate::{CallEvent, CallId, Discard, Error, Mark, Storage};

impl<S: Storage> Client<S> {
    /// Only a dispatcher whom the present plan lists is heard.
    pub(super) fn receive_from_dispatcher(&mut self, arrived: Arrived<'_>, hint: u16) -> Result<(), Stop> {
        let mut senders =
            self.desks().iter().filter(|desk| self.is_dispatcher() && Mailbox::of(desk).hint == hint);
        let opened = senders.find_map(|desk| {
            let pair = pair_secret(&self.identity, &ResidentKey(desk.key))?;
            let plain =
                key_between(&pair, &ResidentKey(desk.key)).open_loose(arrived.header, 0, arrived.sealed)?;
            Some((desk.clone(), pair, plain))
        });
        let (now, (desk, pair, plain)) = (arrived.now, opened.ok_or(Discard::Unopened)?);
        match wire::decode(&plain)? {
            ToDispatcher::Call { sealed, age_s, is_spread, may_be_elsewhere } => {
                let age = Duration::from_secs(age_s.into()) + arrived.delivery.age;
                let opened = self.open_call(now, arrived.delivery, &sealed)?;
                self.show_shared_call(arrived, &opened, Way { age, is_spread, may_be_elsewhere })?;
            }
            ToDispatcher::Mine { sealed, marks } => {
                let opened = self.open_call(now, arrived.delivery, &sealed)?;
                super::await_model(opened.text.words.packed())?;
                self.hear_of(now, &desk, opened.id, Some(&marks))?;
                let way = Way { age: arrived.delivery.age, is_spread: false, may_be_elsewhere: false };
                // A node has sent it, and awaits no acknowledgement.
                return self.show_shared_call(arrived, &opened, way);
            }
            ToDispatcher::Has(call) => {
                let call = self.own_id(now, call, None)?;
                self.hear_of(now, &desk, call, None)?
            }
            ToDispatcher::Keeps { call, other, tried } => {
                let call = self.own_id(now, call, Some(other))?;
                self.answer_keeper(now, &desk, call, &tried)?;
                self.hear_of(now, &desk, call, None)?;
                self.hear_kept(now, call, &desk, &tried)?;
            }
            ToDispatcher::Marks(call, marks) => {
                let call = self.own_id(now, call, None)?;
                self.hear_of(now, &desk, call, Some(&marks))?
            }
            ToDispatcher::Replied { call, words, .. } => {
                self.hear_of_reply(arrived, &desk, call, None, words)?
            }
            ToDispatcher::Said { call, nonce, words } => {
                self.hear_of_reply(arrived, &desk, call, Some(nonce), words)?
            }
            ToDispatcher::Seen(calls) => self.hear_of_person(&calls, arrived.delivery.age),
            ToDispatcher::Holds(call) if arrived.delivery.age < ALARM_TIME => {
                let is_shown = self.stored_desk_call(call)?.is_some_and(|record| record.caller.is_some());
                is_shown.then(|| self.tell(CallEvent::WithHolder { call }));
            }
            ToDispatcher::Unseen(call) if arrived.delivery.age < ALARM_TIME => {
                let is_untaken =
                    |record: DeskCall| record.caller.is_some() && self.mark_of(&record.marks) == Mark::New;
                self.stored_desk_call(call)?
                    .is_some_and(is_untaken)
                    .then(|| self.back_colleague_up(now, call));
            }
            ToDispatcher::Holds(_) | ToDispatcher::Unseen(_) => {}
            ToDispatcher::Secrets(secrets) => self.hear_secrets(secrets)?,
            ToDispatcher::CatchUp => {
                self.brief(now, &desk, true)?;
                // It may have overtaken calls that waited with it. Unacknowledged, it comes again.
                if self.is_collecting(now) {
                    return Ok(());
                }
            }
        }
        // A gateway sends what a dispatcher has left for themselves.
        if desk.key != self.card().key.0 {
            self.acknowledge(arrived, Mailbox::of(&desk), &pair);
        }
        Ok(())
    }

    /// Another desk has just got a call that had spread already. Any other is told of as it spreads.
    fn answer_keeper(&mut self, now: Instant, from: &Desk, call: CallId, tried: &[u8]) -> Result<(), Error> {
        let record = self.stored_desk_call(call)?.filter(|it| it.is_spread && !self.is_colleague(from));
        let Some(DeskCall { caller, elsewhere, marks, .. }) = record else { return Ok(()) };
        // The marks may be those of a dispatcher who was revoked before they, or those who passed it on, had read them.
        if !marks.is_empty() {
            let word = ToDispatcher::Marks(call, marks);
            for audience in [Audience::Only(from.key), Audience::Among(tried)] {
                self.tell_dispatchers(now, audience, Kind::Emergency, &word);
            }
        } else if caller.is_some() && elsewhere.is_none() {
            self.tell_dispatchers(now, Audience::Only(from.key), Kind::Normal, &ToDispatcher::Has(call));
        }
        Ok(())
    }

    fn hear_of(
        &mut self,
        now: Instant,
        from: &Desk,
        call: CallId,
        marks: Option<&Marks>,
    ) -> Result<(), Stop> {
        let mut record = self.desk_call(call)?;
        let (is_shown, is_far, before) =
            (record.caller.is_some(), !self.is_colleague(from), record.marks.clone());
        if is_far && record.elsewhere.is_none() {
            record.elsewhere = Some(ResidentKey(from.key));
            if is_shown {
                self.tell(CallEvent::Elsewhere { call, desk: ResidentKey(from.key) });
            }
        }
        if let Some(marks) = marks {
            record.marks.merge(marks);
            // They may have been restored, or have missed a dispatcher whom their plan lacked.
            if record.marks != *marks {
                let word = ToDispatcher::Marks(call, record.marks.clone());
                self.tell_dispatchers(now, Audience::Only(from.key), Kind::Emergency, &word);
            }
        }
        if is_shown && record.marks != before {
            self.tell_marks(call, &record);
            if self.mark_of(&record.marks) == Mark::New && self.mark_of(&before) != Mark::New {
                self.tell(CallEvent::PutBack { call });
            }
            match self.mark_of(&record.marks) {
                Mark::New if !is_far => self.back_colleague_up(now, call),
                Mark::New => {}
                Mark::Taken | Mark::Closed => {
                    // Whoever made the mark may not have known that it has spread, unless another desk had told all.
                    let is_own = from.key == self.card().key.0;
                    if !is_far && record.is_spread && (is_own || record.elsewhere.is_none()) {
                        let word = ToDispatcher::Marks(call, record.marks.clone());
                        self.tell_dispatchers(now, Audience::OtherDesks, Kind::Emergency, &word);
                    }
                    self.stop_passing_on(call, &record)?
                }
            }
        }
        // One that has been put back is on its way, and may pass this desk by.
        let is_astray = marks.is_some_and(|marks| marks.mark() == Mark::New);
        record.is_spread |= !is_shown && (is_far || is_astray);
        self.records.put(Table::DeskCall, call.0, &record);
        if is_far && is_shown {
            self.spread(now, call, false, &ToDispatcher::Has(call))?;
        } else if is_astray && is_shown {
            self.announce_marks(now, call)?;
        }
        Ok(())
    }
}
