//! What a caller hears from the desks, and what her app does while no person has her call.
//!
//! Once a desk has shown it, gateways move it. Her app leaves it with her own, which acts if the desk's has gone. The app
//! itself sends it again only where every copy may be lost or unreadable: when its desk is revoked, or after a long time.

use std::collections::BTreeSet;
use std::time::Duration;

use harbor_bundle::app::{MOST_UNTAKEN, Submit, ToNode, Untaken};
use harbor_bundle::{Envelope, Instant, Kind, Lifetime, Mailbox, ResidentKey};

use super::replies::Said;
use super::table::name_of;
use super::{Arrived, Client, Stop, TO_CALLER};
use crate::seal::{Key, Print, Secret};
use crate::state::OwnCall;
use crate::wire::{self, Errand, Reply, ToCaller, Written};
use crate::{CallEvent, CallId, CallState, Discard, Draft, Error, Mark, Storage};

/// A call goes again after as long as it has had its stage. This is the least, by when gateways have tried every desk.
const FIRST_ASKING: Duration = Duration::from_secs(30 * 60);
/// A call that nobody has answered goes again at doubling times from its stage, within these limits. The answer may have
/// been lost, and by radio its node would wait up to ten minutes. After the last, that node's repeats are as frequent.
const REMINDERS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(300)];
/// Nodes have the call itself, so a reminder need not last.
const REMINDER_LIFE: Duration = Duration::from_secs(60);

fn state_of(mark: Mark) -> CallState {
    match mark {
        Mark::New => CallState::Shown,
        Mark::Taken => CallState::Taken,
        Mark::Closed => CallState::Closed,
    }
}

impl<S: Storage> Client<S> {
    pub(super) fn listed(&self, key: &ResidentKey) -> Option<Mailbox> {
        self.desks().iter().find(|desk| desk.key == key.0).map(Mailbox::of)
    }

    /// The mailboxes of the others who have shown it, and are still dispatchers.
    fn showing(&self, call: &OwnCall) -> Vec<Mailbox> {
        let others = call.pursuit.shown_by.iter().filter(|&&key| key != self.card().key);
        others.filter_map(|key| self.listed(key)).collect()
    }

    fn is_with_nobody(&self, call: &OwnCall) -> bool {
        match call.state {
            // Once every desk has it, and more than one device, there is nowhere left for it to go.
            Some(CallState::Shown) => {
                let showing = self.showing(call);
                let mut others = self.desks().iter().filter(|desk| desk.key != self.card().key.0);
                showing.len() < 2 || others.any(|desk| showing.iter().all(|it| it.home != desk.home))
            }
            Some(CallState::Taken) => call.desk.is_none_or(|holder| self.listed(&holder).is_none()),
            _ => false,
        }
    }

    pub(super) fn leave_untaken(&mut self) {
        if !self.link.is_attached() || !std::mem::take(&mut self.calls.must_leave_untaken) {
            return;
        }
        let mut calls = Vec::<Untaken>::new();
        for call in self.calls.own.values().rev() {
            let is_untaken = call.state == Some(CallState::Shown) && call.pursuit.ask_at.is_some();
            let desk = self.showing(call).pop().or(call.desk.and_then(|desk| self.listed(&desk)));
            let Some((sealed, desk)) = call.sealed.as_ref().zip(desk).filter(|_| is_untaken) else {
                continue;
            };
            let name =
                name_of(self.followed_by(call).and_then(|it| it.sealed.as_ref()).unwrap_or(sealed).call);
            let word = (name_of(sealed.call), sealed.envelope.sealed.clone());
            match calls.iter_mut().find(|it| it.name == name) {
                Some(untaken) => untaken.words.push(word),
                None => calls.push(Untaken { name, desk, words: vec![word] }),
            }
        }
        calls.truncate(MOST_UNTAKEN);
        self.tell_node(ToNode::Untaken(calls));
    }

    /// A close may have expired while this app was away. A desk that hears from it repeats its marks.
    pub(super) fn ask_after_old_calls(&mut self, now: Instant) -> Result<(), Error> {
        let is_old = |call: &&OwnCall| {
            matches!(call.state, Some(CallState::Shown | CallState::Taken))
                && now - call.since >= Draft::DEFAULT_LIFETIME
        };
        let desks = self.calls.own.values().filter(is_old).filter_map(|call| self.listed(&call.desk?));
        let desks = BTreeSet::from_iter(desks);
        if desks.is_empty() || std::mem::replace(&mut self.calls.has_asked_after_old, true) {
            return Ok(());
        }
        self.enrol_with(desks, Kind::Receipt, None)
    }

    /// Decides whether the call goes again, and when.
    fn review_pursuit(&mut self, now: Instant, call: &mut OwnCall) {
        let Some(end) = call.timing.expiry.map(|expiry| expiry.ends_at(&self.readings(now))) else { return };
        if now >= end || call.pursuit.is_from_backup || !self.is_with_nobody(call) {
            call.pursuit.ask_at = None;
            self.stop_asking(call);
        } else if call.pursuit.is_asking {
            call.pursuit.ask_at = Some(end);
        } else {
            call.pursuit.ask_at.get_or_insert(now + (now - call.since).max(FIRST_ASKING));
        }
    }

    fn stop_asking(&mut self, call: &mut OwnCall) {
        if std::mem::take(&mut call.pursuit.is_asking) {
            call.pursuit.ask_at = None;
            self.release_call(call);
        }
    }

    pub(super) fn release_call(&mut self, call: &OwnCall) {
        let earlier = call.pursuit.earlier.iter();
        earlier.chain(&call.sealed).for_each(|it| self.release(it.envelope.id()));
    }

    /// A call whose dispatcher the new plan has dropped goes again at once.
    pub(super) fn review_pursuits(&mut self, now: Instant) {
        let is_open = |call: &OwnCall| matches!(call.state, Some(CallState::Shown | CallState::Taken));
        self.edit_calls(is_open, |client, call| {
            client.review_holder(now, call);
            client.review_pursuit(now, call);
            if !call.pursuit.is_asking && call.desk.is_some_and(|desk| client.listed(&desk).is_none()) {
                call.pursuit.ask_at = call.pursuit.ask_at.map(|_| now);
            }
        });
    }

    /// A take counts only while the plan lists its dispatcher.
    fn review_holder(&mut self, now: Instant, call: &mut OwnCall) {
        let (marks, before) = (&call.pursuit.marks, (call.state, call.desk));
        // An earlier release kept only who spoke last.
        let is_dropped = call.desk.is_some_and(|desk| self.listed(&desk).is_none());
        if marks.is_empty() && !is_dropped {
            return;
        }
        let mark = self.mark_of(marks);
        if mark != Mark::New {
            call.desk = self.holders(marks).first().copied();
        }
        if before != (Some(state_of(mark)), call.desk) {
            call.pursuit.shown_by.clear();
            self.advance(now, call, state_of(mark));
        }
    }

    pub(super) fn plan_reminder(now: Instant, call: &mut OwnCall) {
        let waited = now - call.since;
        let is_due = call.state == Some(CallState::NobodyYet) && waited < REMINDERS[1];
        call.pursuit.ask_at = is_due.then_some(now + waited + REMINDERS[0]);
    }

    /// Its tag doesn't cover its lifetime, so with another it is a new bundle for nodes and the same call for desks.
    fn remind(&mut self, now: Instant, call: &mut OwnCall) {
        Self::plan_reminder(now, call);
        let Some(sealed) = &call.sealed else { return };
        let age = self.age_of_call(now, call, sealed);
        let envelope =
            Envelope { lifetime: Lifetime::at_least(age + REMINDER_LIFE), ..sealed.envelope.clone() };
        self.tell_node(ToNode::Submit(Submit {
            request: None,
            envelope,
            age,
            again: true,
            seen_at: None,
            train: None,
            reader: None,
        }));
    }

    pub(super) fn pursue_calls(&mut self, now: Instant) {
        let (is_due, mut has_asked) =
            (|call: &OwnCall| call.pursuit.ask_at.is_some_and(|at| at <= now), false);
        self.edit_calls(is_due, |client, call| {
            if call.on_its_way().is_some() {
                return client.remind(now, call);
            }
            // The desk that answered last is the one that must be alive. Those before it have passed the call on.
            if let Some(last) = client.showing(call).pop().filter(|_| !call.pursuit.is_asking) {
                call.sealed.iter_mut().for_each(|sealed| sealed.envelope.to = last);
            }
            call.pursuit.is_asking = true;
            client.review_pursuit(now, call);
            if !client.wants_sealing(call) {
                client.submit_call(now, call);
            }
            has_asked = true;
        });
        if has_asked {
            self.ask_desk_for_calls();
        }
    }

    /// Sends a desk the other words of this one's call, until each is answered.
    fn send_rest(&mut self, now: Instant, word: CallId, desk: Mailbox) {
        let first_of = |call: &OwnCall| call.draft.follows.unwrap_or(call.draft.id);
        let Some(first) = self.calls.own.values().find(|it| it.is_known_as(word)).map(first_of) else {
            return;
        };
        let is_rest = |call: &OwnCall| {
            first_of(call) == first
                && call.state.is_some()
                && call.unanswered().is_none()
                && !call.is_known_as(word)
        };
        self.edit_calls(is_rest, |client, call| {
            call.sealed.iter_mut().for_each(|sealed| sealed.envelope.to = desk);
            call.pursuit.is_asking = true;
            if !client.wants_sealing(call) {
                client.submit_call(now, call);
            }
        });
        self.ask_desk_for_calls();
    }

    fn open_from_desk(&self, arrived: Arrived<'_>) -> Result<Option<FromDesk>, Error> {
        let open = |secret: &Secret, context| {
            Key::derive(secret, TO_CALLER).open_loose(arrived.header, context, arrived.sealed)
        };
        let sealings =
            || self.calls.own.values().rev().flat_map(|call| call.sealed.iter().chain(&call.pursuit.earlier));
        // A restored app has forgotten its later calls, but not what they were sealed with.
        let grant = self.registration()?.grant.map(|(_, grant)| grant.secret());
        let (mut tried, alias) =
            (Vec::new(), std::iter::once_with(|| self.alias_for_desks().map(|it| it.secret)));
        let former = self.former_secrets(arrived.now)?.into_iter().map(|(_, secret)| secret);
        for secret in sealings().map(|it| it.secret.clone()).chain(grant).chain(alias.flatten()).chain(former)
        {
            let print: [u8; 16] = secret.tag(b"print", &[]);
            if !tried.contains(&print) {
                tried.push(print);
                if let Some(plain) = open(&secret, 0) {
                    return Ok(Some(FromDesk { sealing: None, secret, plain }));
                }
            }
        }
        Ok(sealings().find_map(|it| {
            let plain = it.ids().find_map(|id| open(&it.secret, id.0))?;
            Some(FromDesk { sealing: Some((it.call, it.call_key)), secret: it.secret.clone(), plain })
        }))
    }

    pub(super) fn receive_from_desk(&mut self, arrived: Arrived<'_>) -> Result<(), Stop> {
        let Some(FromDesk { sealing, secret, plain }) = self.open_from_desk(arrived)? else {
            self.ask_for_lost_secrets(arrived.now)?;
            return Err(Discard::Unopened.into());
        };
        let (hint, word): ([u8; 2], ToCaller) = wire::decode(&plain)?;
        let id = word.call().or(sealing.map(|(id, _)| id)).ok_or(Discard::Malformed)?;
        let (now, hint) = (arrived.now, u16::from_be_bytes(hint));
        let listed = self.desks().iter().find(|desk| Mailbox::of(desk).hint == hint);
        let (desk, listed) = (listed.map(|desk| ResidentKey(desk.key)), listed.map(Mailbox::of));
        let date = |mut bytes: &[u8]| Written::take(&mut bytes).unwrap_or(Written::Unknown);
        let leaver = self.leaver(now, hint)?;
        let is_by_former = leaver.is_some();
        let said = match &word {
            ToCaller::SaidBefore { reply: Reply { by, nonce, unix_s, words, .. }, after, .. } => {
                let (desk, written) = (self.dispatcher(*by), Written::Whole((*unix_s).into()));
                Some(Said { desk, is_by_former: false, nonce: *nonce, after, written, words })
            }
            ToCaller::Said { nonce, after, written, words, .. } => {
                Some(Said { desk, is_by_former, nonce: *nonce, after, written: date(written), words })
            }
            ToCaller::Reply { nonce, written, words, .. } => {
                let was_shown =
                    self.calls.own.values().any(|it| it.replies.contains(&Print::of(arrived.tag)));
                (!was_shown).then_some(Said {
                    desk,
                    is_by_former,
                    nonce: nonce.to_be_bytes(),
                    after: &[],
                    written: date(written),
                    words,
                })
            }
            _ => None,
        };
        // It gets no acknowledgement, so no desk says that it was delivered.
        match (leaver, &said, &word) {
            (None, ..) | (_, _, ToCaller::Unsaid { .. }) => {}
            (Some(leaver), Some(said), _)
                if leaver.wrote_since(arrived, said.written, self.true_time(now)) =>
            {
                return Ok(self.vacate_reply(said.nonce)?);
            }
            (Some(leaver), None, _) if leaver.may_have_sent_since(arrived) => return Ok(()),
            _ => {}
        }
        said.iter().try_for_each(|said| super::await_model(said.words))?;
        if self.has_forgotten(id)? {
            match word {
                ToCaller::Yours { home, ref sealed, age_min, ref retold, .. } => {
                    let age = Duration::from_secs(60 * u64::from(age_min)) + arrived.delivery.age;
                    self.recall_call(
                        now,
                        (id, &secret, Mailbox { home, hint }),
                        sealed,
                        retold.as_deref(),
                        age,
                    )?
                }
                _ => self.enrol_with(listed, Kind::UrgentReceipt, Some(Errand::Forgot))?,
            }
        }
        match word {
            ToCaller::Shown => {}
            ToCaller::ShownAlone => listed.into_iter().for_each(|desk| self.send_rest(now, id, desk)),
            ToCaller::ShownUnnamed => self.repeat_name(listed, (id, sealing.map(|(_, key)| key)), &secret)?,
            ToCaller::ShownAndGranted(grant) => {
                sealing.into_iter().try_for_each(|(_, call_key)| self.take_grant(call_key, grant))?
            }
            ToCaller::Marked { home, .. }
            | ToCaller::Reply { home, .. }
            | ToCaller::Marks { home, .. }
            | ToCaller::Yours { home, .. }
            | ToCaller::SaidBefore { home, .. }
            | ToCaller::Said { home, .. } => self.acknowledge(arrived, Mailbox { home, hint }, &secret),
            ToCaller::Unsaid { home, nonce, .. } => {
                self.acknowledge(arrived, Mailbox { home, hint }, &secret);
                self.vacate_reply(nonce)?;
            }
        }
        let is_it = |call: &OwnCall| call.is_known_as(id);
        self.edit_calls(is_it, |client, call| {
            client.note_shown(now, call, desk);
            client.note_marks(now, call, desk, &word);
            client.review_pursuit(now, call);
        });
        Ok(said.iter().try_for_each(|said| self.show_reply(arrived, id, said))?)
    }

    fn note_shown(&mut self, now: Instant, call: &mut OwnCall, desk: Option<ResidentKey>) {
        self.stop_asking(call);
        let shown_by = &mut call.pursuit.shown_by;
        shown_by.extend(desk.filter(|desk| !shown_by.contains(desk)));
        let me = self.card().key;
        let has_no_desk = call.desk.is_none_or(|last| last == me || self.listed(&last).is_none());
        if call.on_its_way().is_some() || call.state == Some(CallState::Expired) {
            call.desk = desk;
            self.advance(now, call, CallState::Shown);
        } else if let Some(desk) =
            desk.filter(|&desk| desk != me && has_no_desk && call.state == Some(CallState::Shown))
        {
            call.desk = Some(desk);
            self.tell(CallEvent::ShownElsewhere { id: call.draft.id, desk });
        }
    }

    /// The caller merges marks as dispatchers do, and so comes to see what they all see.
    fn note_marks(&mut self, now: Instant, call: &mut OwnCall, from: Option<ResidentKey>, word: &ToCaller) {
        let before = call.pursuit.marks.clone();
        let mark = match word {
            &ToCaller::Marked { mark, stamp, .. } if stamp > call.mark_stamp && before.is_empty() => {
                (call.mark_stamp, call.desk) = (stamp, from);
                mark
            }
            ToCaller::Marks { marks, .. } | ToCaller::Yours { marks, .. } => {
                call.pursuit.marks.merge(marks);
                let marks = &call.pursuit.marks;
                if *marks == before {
                    return;
                }
                let mark = self.mark_of(marks);
                call.desk = if mark == Mark::New { from } else { self.holders(marks).first().copied() };
                mark
            }
            _ => return,
        };
        if mark == Mark::New {
            // Those who showed it may have gone since.
            (call.pursuit.shown_by, call.pursuit.is_from_backup) = (Vec::new(), false);
        }
        self.advance(now, call, state_of(mark));
    }
}

struct FromDesk {
    /// The call's id and key for calls, if its tag covers that id.
    sealing: Option<(CallId, [u8; 32])>,
    secret: Secret,
    plain: Vec<u8>,
}
