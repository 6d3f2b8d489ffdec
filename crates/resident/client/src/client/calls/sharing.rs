//! Keeping the queues of dispatchers alike: as a call comes, after a restore, and when the plan changes.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey};
use harbor_region::{Desk, NodeId};

use super::desk::{Opened, Way};
use super::dispatchers::Audience;
use super::{Arrived, Client, Stop};
use crate::seal::{Key, TAG_BYTES};
use crate::state::{CallCopy, DeskCall, Letter, OUTSET_ROW, Outset, RESTORED_ROW, Table, initials};
use crate::wire::{self, CallHeader, Sharing, ToCaller, ToDispatcher};
use crate::{CallEvent, CallId, Discard, Draft, Error, Mark, Purpose, Storage};

const SHARED: &[u8] = b"shared";

impl<S: Storage> Client<S> {
    /// It is sealed with the call's own secret, so it still opens once its sender has been revoked.
    pub(super) fn share_call(
        &mut self,
        now: Instant,
        (audience, kind): (Audience<'_>, Kind),
        record: &DeskCall,
        copy: &CallCopy,
    ) {
        let Some((_, secret)) = &record.caller else { return };
        let from = self.card().mailbox();
        let plain = wire::encode(&Sharing {
            home: from.home.0.to_be_bytes(),
            hint: from.hint.to_be_bytes(),
            age_s: u32::try_from((now - copy.sent).as_secs()).unwrap_or(u32::MAX).to_be_bytes(),
            is_spread: record.is_spread,
            may_be_elsewhere: copy.may_be_elsewhere || record.is_spread,
        });
        for (key, to) in self.audience(audience) {
            let (header, bound) = (CallHeader::Shared.encode(), [&key.0[..], &copy.sealed].concat());
            let sharing = Key::derive(secret, SHARED).seal_loose(&bound, 0, &plain).split_off(bound.len());
            let sealed = [&header[..], &sharing, &copy.sealed].concat().into();
            let envelope = Envelope { to, kind, lifetime: Lifetime::DEFAULT, sealed };
            self.stats.spend(Purpose::Dispatch, envelope.sealed.len());
            self.send_letter(now, envelope, secret, None);
        }
    }

    pub(super) fn receive_shared_call(&mut self, arrived: Arrived<'_>) -> Result<(), Stop> {
        let (sharing, call) =
            arrived.sealed.split_at_checked(TAG_BYTES + Sharing::BYTES).ok_or(Discard::Malformed)?;
        let opened = self.open_call(arrived.now, arrived.delivery, call)?;
        let bound = [&self.card().key.0[..], call].concat();
        let plain = Key::derive(&opened.secret, SHARED).open_loose(&bound, 0, sharing);
        let Sharing { home, hint, age_s, is_spread, may_be_elsewhere } =
            wire::decode(&plain.ok_or(Discard::Unopened)?)?;
        let age = Duration::from_secs(u32::from_be_bytes(age_s).into()) + arrived.delivery.age;
        self.show_shared_call(arrived, &opened, Way { age, is_spread, may_be_elsewhere })?;
        let from = Mailbox { home: NodeId(u16::from_be_bytes(home)), hint: u16::from_be_bytes(hint) };
        self.acknowledge(arrived, from, &opened.secret);
        Ok(())
    }

    /// A colleague has answered it, so the caller hears from here only if their name is missing.
    pub(super) fn show_shared_call(
        &mut self,
        arrived: Arrived<'_>,
        opened: &Opened,
        way: Way,
    ) -> Result<(), Stop> {
        let (answer, is_new) = self.show_call(arrived.now, opened, way)?;
        if answer == ToCaller::ShownUnnamed {
            self.answer_call(arrived.delivery, opened, &answer);
        }
        if is_new && self.mark_of(&self.shown_call(opened.id)?.marks) == Mark::New {
            self.back_colleague_up(arrived.now, opened.id);
            self.tell_if_holder(arrived.now, opened.id, opened.text.follows)?;
        }
        Ok(())
    }

    /// It reads the keys of all records, so it is only for what is rare.
    fn shown_calls(&self) -> Result<Vec<(CallId, DeskCall)>, Error> {
        let mut calls = Vec::new();
        for row in self.records.rows(Table::DeskCall)? {
            let record: DeskCall = self.records.get(Table::DeskCall, row)?;
            calls.extend(record.caller.is_some().then_some((CallId(row), record)));
        }
        Ok(calls)
    }

    /// Those that are open, and those of the last days. The oldest comes first.
    pub(super) fn current_calls(&self, now: Instant) -> Result<Vec<(CallId, DeskCall, CallCopy)>, Error> {
        let mut calls = Vec::new();
        for (call, record) in self.shown_calls()? {
            let copy = self.records.find(Table::CallCopy, call.0)?.filter(|copy: &CallCopy| {
                self.mark_of(&record.marks) != Mark::Closed || now - copy.sent < Draft::DEFAULT_LIFETIME
            });
            calls.extend(copy.map(|copy| (call, record, copy)));
        }
        calls.sort_by_key(|(.., copy)| copy.sent);
        Ok(calls)
    }

    /// Tells a dispatcher what they would know if they had been listed, and had kept their records, all along.
    pub(super) fn brief(&mut self, now: Instant, desk: &Desk, with_closed: bool) -> Result<(), Error> {
        let (to, is_colleague) = (Audience::Only(desk.key), self.is_colleague(desk));
        self.pass_secrets_on(now, to)?;
        for (call, record, copy) in self.current_calls(now)? {
            let is_closed = self.mark_of(&record.marks) == Mark::Closed;
            let is_theirs =
                is_colleague || !is_closed && self.holders(&record.marks).contains(&ResidentKey(desk.key));
            let kind = if is_closed || !is_theirs { Kind::Normal } else { Kind::Emergency };
            if is_theirs || record.is_spread {
                let word = match record.marks.is_empty() {
                    true => (!is_colleague).then_some(ToDispatcher::Has(call)),
                    false => Some(ToDispatcher::Marks(call, record.marks.clone())),
                };
                word.iter().for_each(|word| _ = self.tell_dispatchers(now, to, kind, word));
            }
            if is_theirs && (with_closed || !is_closed) {
                self.share_call(now, (to, kind), &record, &copy);
            }
        }
        Ok(())
    }

    /// Another copy of this app may have worked the desk since these records were written.
    pub(super) fn doubt_queue(&mut self, now: Instant) -> Result<(), Error> {
        self.records.put(Table::Dispatch, RESTORED_ROW, &self.version_at(now));
        let outset: Outset = self.records.get_or_default(Table::Dispatch, OUTSET_ROW)?;
        self.records.put(Table::Dispatch, OUTSET_ROW, &Outset { is_behind: true, ..outset });
        Ok(())
    }

    /// Puts right what this dispatcher did, or missed, under an earlier plan or before a restore.
    pub(super) fn review_queue(&mut self, now: Instant) -> Result<(), Error> {
        let Some(plan) = self.plan.clone().filter(|_| self.is_dispatcher()) else { return Ok(()) };
        let (desks, nodes) = (&plan.region.desks, plan.region.nodes.len());
        let old: Outset = self.records.get_or_default(Table::Dispatch, OUTSET_ROW)?;
        let new =
            Outset { dispatchers: desks.iter().map(|desk| desk.key).collect(), nodes, is_behind: false };
        if new == old {
            return Ok(());
        }
        self.records.put(Table::Dispatch, OUTSET_ROW, &new);
        if new.dispatchers != old.dispatchers {
            // The gateway hears only dispatchers whom its plan lists.
            self.calls.must_tell_all = true;
            self.review_holders(now, &old)?;
            self.repeat_closes(now, &old)?;
        }
        if old.is_behind {
            return self.catch_up(now);
        }
        if old.dispatchers.is_empty() {
            return self.announce_unheard_marks(now);
        }
        for (call, _, copy) in self.current_calls(now)? {
            if let Some((gateway, fix)) = copy.unplaced.filter(|(gateway, _)| gateway.index() < nodes) {
                let position = fix.and_then(|fix| fix.spot(self.origin(), self.node(gateway)));
                self.tell(CallEvent::Placed { call, gateway, position });
                self.records.put(Table::CallCopy, call.0, &CallCopy { unplaced: None, ..copy });
            }
        }
        let mut newcomers = desks.iter().filter(|desk| !old.dispatchers.contains(&desk.key));
        newcomers.try_for_each(|desk| self.brief(now, desk, false))
    }

    /// An earlier release told no other desk of a mark that its caller had not read, though her node repeats the call.
    fn announce_unheard_marks(&mut self, now: Instant) -> Result<(), Error> {
        let mut unheard = BTreeSet::new();
        for &(_, row) in &self.calls.letters {
            unheard.extend(self.records.find(Table::Letter, row)?.map(|letter: Letter| letter.envelope.to));
        }
        for (call, DeskCall { caller, marks, .. }) in self.shown_calls()? {
            if !marks.is_empty() && caller.is_some_and(|(mailbox, _)| unheard.contains(&mailbox)) {
                self.announce_marks(now, call)?;
            }
        }
        Ok(())
    }

    /// The plan's dispatchers have changed, and with them the takes that count.
    fn review_holders(&mut self, now: Instant, old: &Outset) -> Result<(), Error> {
        for (call, record) in self.shown_calls()? {
            if record.marks.mark() != Mark::Taken {
                continue;
            }
            let was_held = old.dispatchers.is_empty()
                || record.marks.mark_among(old.dispatchers.iter().copied()) != Mark::New;
            self.tell_marks(call, &record);
            match self.mark_of(&record.marks) {
                Mark::New if was_held => {
                    // A restored desk first gives the others time to say what became of the call.
                    match old.is_behind {
                        true => self.back_colleague_up(now, call),
                        false => self
                            .change_marks(now, call, |marks, me, unix_s| marks.set(me, Mark::New, unix_s))?,
                    }
                    self.tell(CallEvent::PutBack { call });
                }
                Mark::New => {}
                Mark::Taken | Mark::Closed => self.stop_passing_on(call, &record)?,
            }
        }
        Ok(())
    }

    /// A dispatcher who has gone is heard no more, so those who had yet to read of her closes hear of them from here.
    fn repeat_closes(&mut self, now: Instant, old: &Outset) -> Result<(), Error> {
        let gone = old.dispatchers.iter().filter(|&key| self.desks().iter().all(|desk| desk.key != *key));
        let gone = Vec::from_iter(gone.map(|&key| initials(&ResidentKey(key))));
        for (call, DeskCall { marks, is_spread, .. }, _) in self.current_calls(now)? {
            if marks.mark() == Mark::Closed && marks.holders().any(|by| gone.contains(&by)) {
                let word = ToDispatcher::Marks(call, marks);
                for audience in
                    [Audience::Colleagues].into_iter().chain(is_spread.then_some(Audience::OtherDesks))
                {
                    self.tell_dispatchers(now, audience, Kind::Normal, &word);
                }
            }
        }
        Ok(())
    }

    /// Whoever knows later marks than these answers with them.
    pub(super) fn catch_up(&mut self, now: Instant) -> Result<(), Error> {
        self.tell_dispatchers(now, Audience::Colleagues, Kind::Emergency, &ToDispatcher::CatchUp);
        self.tell_dispatchers(now, Audience::OtherDesks, Kind::Normal, &ToDispatcher::CatchUp);
        for (call, DeskCall { marks, .. }) in self.shown_calls()? {
            if marks.mark() != Mark::Closed {
                self.tell_dispatchers(
                    now,
                    Audience::Colleagues,
                    Kind::Emergency,
                    &ToDispatcher::Marks(call, marks),
                );
            }
        }
        Ok(())
    }
}
