//! Passing on the calls that no person has.
//!
//! Every dispatcher who gets an untaken call gives it a minute, and a sign of a person at their desk ends that. A desk
//! that is only busy passes nothing on, as that would multiply the calls on the air just when they are most. A call
//! that goes on is a letter, until the desk that gets it says that it keeps it from there.

use std::time::Duration;

use harbor_bundle::app::ToNode;
use harbor_bundle::{Call, Envelope, Instant, Kind, Lifetime, MOST_DISPATCHERS, Mailbox};
use harbor_region::Desk;

use super::Client;
use super::dispatchers::Audience;
use super::letters::row_of;
use crate::seal::Secret;
use crate::state::{CallCopy, Chore, DeskCall, Letter, Table};
use crate::wire::ToDispatcher;
use crate::{CallEvent, CallId, Error, Mark, Storage};

/// Time enough to cross a room, or to end a sentence on the telephone.
pub(super) const ALARM_TIME: Duration = Duration::from_secs(60);
/// The colleague who got the call goes first, so that as a rule only one of them passes it on.
const COLLEAGUES_TIME: Duration = Duration::from_secs(75);
/// Longer than an app waits for its gateway's plan, after which it reads the marks that waited.
pub(super) const COLLECTING_TIME: Duration = Duration::from_secs(5);
/// As many as fit an emergency.
const MOST_SEEN: usize = 40;

fn proof_of(secret: &Secret, call: CallId) -> [u8; 16] {
    secret.tag(b"pass on", &call.0.to_be_bytes())
}

/// The places in the plan of the dispatchers whom a call has been sent to.
pub(super) fn tried_by(call: &Call) -> Vec<u8> {
    (0..=u8::MAX).filter(|&index| call.has_tried(index.into())).collect()
}

impl<S: Storage> Client<S> {
    /// A person is at this desk, and can see the calls that it has shown. If none is within a minute of a call, that
    /// goes on to the next desk, and so does each later one at once.
    pub fn attend(&mut self, now: Instant) {
        let was_unattended = std::mem::take(&mut self.calls.is_unattended);
        let unseen = self.calls.chores.iter().filter(|(_, (_, chore))| matches!(chore, Chore::PassOn { .. }));
        let unseen = Vec::from_iter(unseen.map(|(&call, _)| call));
        unseen.iter().for_each(|&call| self.drop_chore(call));
        for calls in unseen.chunks(MOST_SEEN).chain((was_unattended && unseen.is_empty()).then_some(&[][..]))
        {
            self.tell_dispatchers(
                now,
                Audience::Colleagues,
                Kind::Emergency,
                &ToDispatcher::Seen(calls.to_vec()),
            );
        }
    }

    /// A colleague's word that they were there says nothing once it is old.
    pub(super) fn hear_of_person(&mut self, calls: &[CallId], age: Duration) {
        if age < ALARM_TIME {
            self.calls.is_unattended = false;
            calls.iter().for_each(|&call| self.end_minute(call));
        }
    }

    /// A node has brought the call, for the first time or again, so it is this desk's to see to.
    pub(super) fn await_person(&mut self, now: Instant, id: CallId, mut tried: Vec<u8>) -> Result<(), Error> {
        let record = self.shown_call(id)?;
        if self.mark_of(&record.marks) != Mark::New {
            return Ok(());
        }
        if let Some((_, onward)) = self.onward_letter(id, &record)? {
            if tried.iter().all(|index| onward.contains(index)) {
                return Ok(());
            }
            tried.extend(onward);
            return self.pass_on(now, id, &tried);
        }
        let mut due = if self.calls.is_unattended { now } else { now + ALARM_TIME };
        if let Some((at, Chore::PassOn { tried: earlier })) = self.calls.chores.get(&id) {
            due = due.min(*at);
            tried.extend(earlier);
            tried.sort_unstable();
            tried.dedup();
        }
        self.set_chore(id, due, Chore::PassOn { tried });
        Ok(())
    }

    /// A colleague has shared the call or put it back, and may not last to pass it on.
    pub(super) fn back_colleague_up(&mut self, now: Instant, id: CallId) {
        if !matches!(self.calls.chores.get(&id), Some((_, Chore::PassOn { .. }))) {
            self.set_chore(id, now + COLLEAGUES_TIME, Chore::PassOn { tried: Vec::new() });
        }
    }

    /// Sends the call to the closest desk that it has not been to.
    fn pass_on(&mut self, now: Instant, id: CallId, tried: &[u8]) -> Result<(), Error> {
        self.note_passed(id, Some(now))?;
        let colleagues = self.places_of(|desk| self.is_colleague(desk));
        self.send_on(now, id, &[tried, &colleagues].concat())
    }

    /// This dispatcher can't work the call, and may be about to stop. Nodes find a colleague, or else another desk.
    pub(super) fn hand_over(&mut self, now: Instant, id: CallId, tried: &[u8]) -> Result<(), Error> {
        let me = self.card().key.0;
        self.send_on(now, id, &[tried, &self.places_of(|desk| desk.key == me)].concat())
    }

    fn places_of(&self, is_it: impl Fn(&Desk) -> bool) -> Vec<u8> {
        (0..=u8::MAX).zip(self.desks()).filter(|(_, desk)| is_it(desk)).map(|(index, _)| index).collect()
    }

    fn send_on(&mut self, now: Instant, id: CallId, tried: &[u8]) -> Result<(), Error> {
        let record = self.shown_call(id)?;
        self.drop_onward(id, &record)?;
        let copy: Option<CallCopy> = self.records.find(Table::CallCopy, id.0)?;
        let (Some(copy), Some((_, secret))) = (copy, record.caller) else { return Ok(()) };
        let desks = self.desks().iter().enumerate().take(MOST_DISPATCHERS);
        let untried = desks.filter(|&(index, _)| !tried.contains(&(index as u8))).map(|(_, desk)| desk);
        let Some(next) = untried.min_by_key(|desk| (!self.is_colleague(desk), self.distance_m(desk))) else {
            return Ok(());
        };
        let (to, leaves_desk, lifetime) = (Mailbox::of(next), !self.is_colleague(next), Lifetime::DEFAULT);
        let envelope = Envelope { to, kind: Kind::Emergency, lifetime, sealed: copy.sealed };
        let Some(mut call) = Call::of(&envelope) else { return Ok(()) };
        tried.iter().for_each(|&index| call.note_tried(index.into()));
        let envelope = call.readdress(&envelope, to);
        if envelope.is_within_limits() {
            let age = (now - copy.sent).min(lifetime.duration() / 2);
            let (sent, proof) =
                (Instant::ZERO + (now - Instant::ZERO).saturating_sub(age), proof_of(&secret, id));
            self.keep_letter(now, Letter { envelope, sent, proof, label: None, is_saved: false });
            self.announce_marks(now, id)?;
            if leaves_desk {
                self.tell(CallEvent::PassedOn { call: id });
            }
        }
        Ok(())
    }

    /// The row of the letter that passes the call on, and whom that has tried.
    fn onward_letter(&self, id: CallId, record: &DeskCall) -> Result<Option<(u64, Vec<u8>)>, Error> {
        let Some((_, secret)) = &record.caller else { return Ok(None) };
        let row = row_of(proof_of(secret, id));
        let letter: Option<Letter> = self.records.find(Table::Letter, row)?;
        Ok(letter.and_then(|letter| Call::of(&letter.envelope)).map(|call| (row, tried_by(&call))))
    }

    /// Another dispatcher has the call by way of all these. That relieves us only if it went on from here, or two
    /// desks could each leave it to the other.
    pub(super) fn hear_kept(
        &mut self,
        now: Instant,
        id: CallId,
        from: &Desk,
        theirs: &[u8],
    ) -> Result<(), Error> {
        let record = self.stored_desk_call(id)?.unwrap_or_default();
        let is_among_theirs = |ours: &[u8]| ours.iter().all(|index| theirs.contains(index));
        if let Some((row, ours)) = self.onward_letter(id, &record)?
            && is_among_theirs(&ours)
        {
            self.drop_letter(row)?;
            return self.back_next_desk_up(now, id, from, theirs, ours);
        }
        // It has gone on from the next desk too, which backs that one up.
        let has_gone_further = record.elsewhere.is_some_and(|next| next.0 != from.key)
            && !self.is_colleague(from)
            && matches!(self.calls.chores.get(&id), Some((_, Chore::PassOn { tried }))
                if is_among_theirs(tried) && theirs.len() > tried.len())
            && self.records.find(Table::CallCopy, id.0)?.is_some_and(|copy: CallCopy| copy.passed.is_some());
        // A colleague has passed it on before our own time was up.
        let is_relieved = matches!(self.calls.chores.get(&id), Some((_, Chore::PassOn { tried })) if tried.is_empty())
            && !self.is_colleague(from)
            && is_among_theirs(&self.places_of(|desk| self.is_colleague(desk)));
        if is_relieved || has_gone_further {
            self.drop_chore(id);
        }
        Ok(())
    }

    /// The device that has it now may die. So it goes again while some desk has not had it, and nodes take it past
    /// one that has gone dark.
    fn back_next_desk_up(
        &mut self,
        now: Instant,
        id: CallId,
        next: &Desk,
        theirs: &[u8],
        tried: Vec<u8>,
    ) -> Result<(), Error> {
        let been_to = theirs
            .iter()
            .filter_map(|&place| self.desks().get(usize::from(place)))
            .chain(std::iter::once(next));
        let has_more = self.desks().iter().any(|desk| been_to.clone().all(|it| it.home != desk.home));
        let copy: Option<CallCopy> = self.records.find(Table::CallCopy, id.0)?;
        let is_live = copy.is_some_and(|copy| now - copy.sent < Lifetime::DEFAULT.duration());
        if has_more && !self.is_colleague(next) && is_live {
            self.set_chore(id, now + COLLEAGUES_TIME, Chore::PassOn { tried });
        }
        Ok(())
    }

    /// The call has been marked.
    pub(super) fn stop_passing_on(&mut self, id: CallId, record: &DeskCall) -> Result<(), Error> {
        self.note_passed(id, None)?;
        self.drop_onward(id, record)
    }

    fn note_passed(&mut self, id: CallId, passed: Option<Instant>) -> Result<(), Error> {
        if let Some(copy) =
            self.records.find(Table::CallCopy, id.0)?.filter(|it: &CallCopy| it.passed != passed)
        {
            self.records.put(Table::CallCopy, id.0, &CallCopy { passed, ..copy });
        }
        Ok(())
    }

    /// A call goes on again only once its age has doubled. On slow radios each repeat of it would otherwise make more.
    fn rest_until(&self, id: CallId) -> Result<Option<Instant>, Error> {
        let copy: Option<CallCopy> = self.records.find(Table::CallCopy, id.0)?;
        Ok(copy.and_then(|copy| copy.passed.map(|passed| passed + (passed - copy.sent).max(ALARM_TIME))))
    }

    fn drop_onward(&mut self, id: CallId, record: &DeskCall) -> Result<(), Error> {
        self.end_minute(id);
        self.onward_letter(id, record)?.map_or(Ok(()), |(row, _)| self.drop_letter(row))
    }

    fn end_minute(&mut self, call: CallId) {
        if matches!(self.calls.chores.get(&call), Some((_, Chore::PassOn { .. }))) {
            self.drop_chore(call);
        }
    }

    pub(super) fn set_chore(&mut self, call: CallId, due: Instant, chore: Chore) {
        self.drop_chore(call);
        self.records.put(Table::Chore, call.0, &(due, &chore));
        self.calls.chores.insert(call, (due, chore));
        self.calls.chore_times.insert((due, call));
    }

    fn drop_chore(&mut self, call: CallId) {
        if let Some((due, _)) = self.calls.chores.remove(&call) {
            self.calls.chore_times.remove(&(due, call));
            self.records.remove(Table::Chore, call.0);
        }
    }

    /// An app that runs only for moments must get to its chores too, so it asks whether all its mail has come.
    pub(in crate::client) fn ask_if_collected(&mut self, now: Instant) {
        if self.is_dispatcher() && self.is_collecting(now) {
            self.tell_node(ToNode::AskBacklog);
        }
    }

    pub(super) fn is_collecting(&self, now: Instant) -> bool {
        self.calls.collects_until.is_some_and(|until| until > now)
    }

    /// They wait for the plan, which says who the desks are, and for the marks that came while the app was away.
    pub(super) fn next_chore(&self) -> Option<(Instant, CallId)> {
        let &(due, call) =
            self.calls.chore_times.first().filter(|_| self.is_dispatcher() && self.link.is_attached())?;
        Some((self.calls.collects_until.map_or(due, |until| due.max(until)), call))
    }

    pub(super) fn do_chores(&mut self, now: Instant) -> Result<(), Error> {
        while let Some((_, call)) = self.next_chore().filter(|&(due, _)| due <= now) {
            let (_, chore) = self.calls.chores[&call].clone();
            self.drop_chore(call);
            match chore {
                Chore::PassOn { .. }
                    if let Some(until) = self.rest_until(call)?.filter(|&until| until > now) =>
                {
                    self.set_chore(call, until, chore)
                }
                Chore::PassOn { tried } => {
                    self.calls.is_unattended = true;
                    self.pass_on(now, call, &tried)?;
                }
                Chore::Announce { letter } => self.announce_if_unheard(now, call, letter)?,
            }
        }
        Ok(())
    }

    fn distance_m(&self, desk: &Desk) -> Option<u64> {
        let (here, there) = (self.node(self.card().home)?, self.node(desk.home)?);
        Some((1e3 * (here.x_km - there.x_km).hypot(here.y_km - there.y_km)) as u64)
    }
}
