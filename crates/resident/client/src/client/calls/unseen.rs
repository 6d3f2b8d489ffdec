//! Passing on the calls that a desk shows while nobody is there to see them.
//!
//! Each new call is kept as a letter for the next desk, and any sign of a person drops all such letters. A desk that is
//! only busy passes nothing on, as that would multiply the calls on the air just when they are most.

use std::time::Duration;

use harbor_bundle::{Call, Envelope, Instant, MOST_DISPATCHERS, Mailbox};
use harbor_region::Desk;

use super::Client;
use super::letters::row_of;
use crate::seal::Secret;
use crate::state::{DeskCall, Letter, Table, Watch};
use crate::wire::CallHeader;
use crate::{CallEvent, CallId, Error, Storage};

/// Time enough to cross a room, or to end a sentence on the telephone.
const ALARM_TIME: Duration = Duration::from_secs(60);

fn proof_of(secret: &Secret, call: CallId) -> [u8; 16] {
    secret.tag(b"pass on", &call.0.to_be_bytes())
}

impl<S: Storage> Client<S> {
    /// A person is at this desk, and can see the calls that it has shown. If none is within a minute of a call, that
    /// goes on to the next desk, and so does each later one at once.
    pub fn attend(&mut self) -> Result<(), Error> {
        self.calls.watch = Watch::Attended;
        while let Some(&row) = self.calls.unseen.first() {
            self.drop_letter(row)?;
        }
        Ok(())
    }

    /// `call` is new here, and came in `envelope` from a node.
    pub(super) fn await_person(
        &mut self,
        now: Instant,
        (id, mut call): (CallId, Call),
        envelope: &Envelope,
        age: Duration,
    ) -> Result<(), Error> {
        let Some(DeskCall { caller: Some((_, secret)), elsewhere, marks, .. }) = self.stored_desk_call(id)?
        else {
            return Ok(());
        };
        let desks = || self.desks().iter().enumerate().take(MOST_DISPATCHERS);
        desks().filter(|(_, desk)| self.is_colleague(desk)).for_each(|(index, _)| call.note_tried(index));
        let untried = || desks().filter(|&(index, _)| !call.has_tried(index)).map(|(_, desk)| desk);
        let has_gone_on = untried().any(|desk| elsewhere.is_some_and(|other| other.0 == desk.key));
        let next = untried().min_by_key(|desk| self.distance_m(desk)).map(Mailbox::of);
        let onward = next.map(|to| call.readdress(envelope, to)).filter(Envelope::is_within_limits);
        let Some(envelope) = onward.filter(|_| marks.is_empty() && !has_gone_on) else { return Ok(()) };
        let sent =
            Instant::ZERO + (now - Instant::ZERO).saturating_sub(age.min(envelope.lifetime.duration() / 2));
        let letter = Letter { envelope, sent, proof: proof_of(&secret, id), label: None, is_saved: false };
        self.calls.unseen.insert(row_of(letter.proof));
        self.keep_letter(now, letter);
        match self.calls.watch {
            Watch::Attended => self.calls.watch = Watch::Alarmed(now + ALARM_TIME),
            Watch::Alarmed(_) => {}
            Watch::Unattended => self.tell(CallEvent::PassedOn { call: id }),
        }
        Ok(())
    }

    /// Another desk has spoken of a call. If it is one that the call had yet to reach, that desk sees to it from now on.
    pub(super) fn stop_passing_on(
        &mut self,
        id: CallId,
        record: &DeskCall,
        from: &Desk,
    ) -> Result<(), Error> {
        let row = record.caller.as_ref().map(|(_, secret)| row_of(proof_of(secret, id)));
        let Some(row) = row.filter(|row| self.calls.unseen.contains(row)) else { return Ok(()) };
        let letter: Letter = self.records.get(Table::Letter, row)?;
        let index = self.desks().iter().position(|desk| desk.key == from.key);
        let was_tried =
            Call::of(&letter.envelope).zip(index).is_some_and(|(call, index)| call.has_tried(index));
        if was_tried && record.marks.is_empty() { Ok(()) } else { self.drop_letter(row) }
    }

    pub(super) fn watch_desk(&mut self, now: Instant) -> Result<(), Error> {
        match self.calls.watch {
            // The app has started again, with calls that nobody had seen.
            Watch::Attended if !self.calls.unseen.is_empty() => {
                self.calls.watch = Watch::Alarmed(now + ALARM_TIME)
            }
            Watch::Alarmed(until) if until <= now => {
                self.calls.watch = Watch::Unattended;
                let rows = Vec::from_iter(self.calls.unseen.iter().copied());
                for &row in &rows {
                    let letter: Letter = self.records.get(Table::Letter, row)?;
                    let Some(call) = Call::of(&letter.envelope) else { continue };
                    let mut sealed = &call.sealed[..];
                    if CallHeader::take_call(&mut sealed).is_ok() {
                        self.tell(CallEvent::PassedOn { call: CallId::of(sealed) });
                    }
                }
                self.resubmit_letters(now, rows)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn distance_m(&self, desk: &Desk) -> Option<u64> {
        let (here, there) = (self.node(self.card().home)?, self.node(desk.home)?);
        Some((1e3 * (here.x_km - there.x_km).hypot(here.y_km - there.y_km)) as u64)
    }
}
